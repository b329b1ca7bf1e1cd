//! Presents the log and the membership in the forms that the Raft library expects.

use folkring_wire::codec::encode_value;
use folkring_wire::sequencer::entry::LogEntry;
use folkring_wire::sequencer::membership::{Membership, RaftId};
use folkring_wire::sequencer::snapshot::Snapshot;
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfState, Entry};
use raft::{Changer, GetEntriesContext, ProgressTracker, RaftState, StorageError};

use crate::log::EntryLog;

pub(crate) struct RaftStorage {
    pub log: EntryLog,
    /// Consecutive old entries that were just read from disk for one follower.
    pub loaded_entries: Vec<LogEntry>,
}

impl raft::Storage for RaftStorage {
    /// The membership is installed separately, with [`build_tracker`].
    fn initial_state(&self) -> raft::Result<RaftState> {
        let mut state = RaftState::default();
        state.hard_state.term = self.log.vote().term;
        state.hard_state.vote = self.log.vote().voted_for;
        state.hard_state.commit = self.log.applied().index();
        Ok(state)
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let max_bytes = max_size.into().unwrap_or(u64::MAX);
        let entries = match self.log.list_cached_entries(low) {
            Some(cached) => collect_entries(cached, high, max_bytes),
            None => collect_entries(
                self.loaded_entries.iter().skip_while(|entry| entry.index != low),
                high,
                max_bytes,
            ),
        };
        if entries.is_empty() { Err(StorageError::LogTemporarilyUnavailable.into()) } else { Ok(entries) }
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        self.log.get_term(index).ok_or(StorageError::Compacted.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.get_base_index() + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.get_last_index())
    }

    fn snapshot(&self, _request_index: u64, to: u64) -> raft::Result<raft::eraftpb::Snapshot> {
        Ok(convert_snapshot(&self.log.build_base_snapshot(), self.log.vote().raft_id, RaftId(to)))
    }
}

fn collect_entries<'a>(
    entries: impl Iterator<Item = &'a LogEntry>,
    end_index: u64,
    max_bytes: u64,
) -> Vec<Entry> {
    let mut byte_count = 0;
    let is_within_limits = |entry: &&LogEntry| {
        let is_within_limits = entry.index < end_index && byte_count <= max_bytes;
        byte_count += entry.count_bytes() as u64;
        is_within_limits
    };
    entries.take_while(is_within_limits).cloned().map(crate::raft_codec::decode_entry).collect()
}

/// The library refuses a snapshot that does not name its recipient, but ours can be older than the entry that
/// added the recipient. So it names only the two parties, until the real membership is installed from its data.
pub(crate) fn convert_snapshot(snapshot: &Snapshot, from: RaftId, to: RaftId) -> raft::eraftpb::Snapshot {
    let mut converted = raft::eraftpb::Snapshot { data: encode_value(snapshot).into(), ..Default::default() };
    let metadata = converted.mut_metadata();
    (metadata.index, metadata.term) = (snapshot.state.index(), snapshot.state.term);
    metadata.set_conf_state(ConfState::from(([from.0], [to.0])));
    converted
}

/// Builds the library's configuration from a whole membership. Entries carry whole memberships rather than
/// differences, so that a node with an empty disk can apply the log from any point.
pub(crate) fn build_tracker(
    membership: &Membership,
    max_inflight: usize,
    next_index: u64,
) -> ProgressTracker {
    let build_change = |change_type, raft_id: &RaftId| ConfChangeSingle {
        change_type,
        node_id: raft_id.0,
        ..Default::default()
    };
    let Membership { voters, outgoing_voters, learners } = membership;
    let mut tracker = ProgressTracker::new(max_inflight);
    let first_voters = if membership.is_joint() { outgoing_voters } else { voters };
    let voter_changes = first_voters.iter().map(|voter| build_change(ConfChangeType::AddNode, voter));
    let learner_changes =
        learners.iter().map(|learner| build_change(ConfChangeType::AddLearnerNode, learner));
    for change in voter_changes.chain(learner_changes) {
        let (configuration, changes) =
            Changer::new(&tracker).simple(&[change]).expect("one addition is valid");
        tracker.apply_conf(configuration, changes, next_index);
    }
    if membership.is_joint() {
        let removals =
            outgoing_voters.difference(voters).map(|voter| build_change(ConfChangeType::RemoveNode, voter));
        let additions = voters.iter().map(|voter| build_change(ConfChangeType::AddNode, voter));
        let changes: Vec<_> = removals.chain(additions).collect();
        let (configuration, changes) =
            Changer::new(&tracker).enter_joint(false, &changes).expect("both sets have voters");
        tracker.apply_conf(configuration, changes, next_index);
    }
    tracker
}
