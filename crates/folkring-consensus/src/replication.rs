//! The leader's additions to the library's replication: fewer heartbeats, and old entries from disk.

use folkring_role::{Context, DiskLane};
use folkring_wire::sequencer::entry::LogEntry;
use folkring_wire::sequencer::membership::RaftId;
use raft::ProgressState;

use crate::Consensus;
use crate::completion::Completion;

impl Consensus {
    pub(crate) fn get_match_index(&self, raft_id: RaftId) -> u64 {
        self.raft.prs().get(raft_id.0).map_or(0, |progress| progress.matched)
    }

    /// Omits each follower that has acknowledged an entry from after the previous heartbeat.
    pub(crate) fn send_heartbeats(&mut self, context: &mut Context, previous_last_index: u64) {
        let is_current = |raft_id: &RaftId| {
            self.get_match_index(*raft_id) > previous_last_index
                && self.get_peer(*raft_id).is_some_and(|peer| !peer.is_response_recovering)
        };
        let current: Vec<_> = self.membership.list_members().filter(is_current).collect();
        self.run_step(context, |raft| {
            // A voter that has finished its recovery can complete a quorum without a new acknowledgement.
            raft.maybe_commit();
            raft.bcast_heartbeat();
            raft.msgs.retain(|heartbeat| !current.contains(&RaftId(heartbeat.to)));
        });
    }

    /// Resumes probing after a snapshot that may have been lost. The next one waits for a response.
    pub(crate) fn expire_snapshots(&mut self) {
        for (_, progress) in self.raft.mut_prs().iter_mut() {
            if progress.state == ProgressState::Snapshot {
                progress.become_probe();
            }
            progress.recent_active = false;
        }
    }

    /// Starts a disk read for each follower whose next entry is not in memory.
    pub(crate) fn load_old_entries(&mut self, context: &mut Context) {
        for peer in self.peers.values_mut() {
            let follower = peer.sender.raft_id;
            let Some(progress) = self.raft.mut_prs().get_mut(follower.0) else { continue };
            // After a delayed rejection, raft-rs 0.7.0 can probe at or below the match index forever.
            progress.next_idx = progress.next_idx.max(progress.matched + 1);
            let (next_index, is_paused) = (progress.next_idx, progress.is_paused());
            let log = &self.raft.store().log;
            if is_paused || peer.is_loading_entries || log.list_cached_entries(next_index).is_some() {
                continue;
            }
            let Some(reader) = log.create_reader(next_index - 1) else { continue };
            peer.is_loading_entries = true;
            let max_bytes = self.raft.mut_store().log.select_read_bytes(context, follower.node_id());
            context.run_disk_job(DiskLane::Read, move || {
                let output = reader.read_entries(|batch| batch.position.index >= next_index, max_bytes);
                output.map(|(entries, _)| Completion::Loaded { follower, entries })
            });
        }
    }

    pub fn send_loaded_entries(&mut self, context: &mut Context, follower: RaftId, entries: Vec<LogEntry>) {
        context.count_event("sequencer_follower_disk_reads");
        if let Some(peer) = self.peers.get_mut(&follower.node_id()) {
            peer.is_loading_entries = false;
        }
        let indexes = entries.first().map_or(0..0, |first| first.index..first.index + entries.len() as u64);
        self.raft.mut_store().loaded_entries = entries;
        let mut sent_index = 0;
        while self.is_leader()
            && let Some(progress) = self.raft.prs().get(follower.0)
            && progress.next_idx > sent_index
            && indexes.contains(&progress.next_idx)
        {
            sent_index = progress.next_idx;
            self.run_step(context, |raft| raft.send_append(follower.0));
        }
        self.raft.mut_store().loaded_entries = Vec::new();
    }
}
