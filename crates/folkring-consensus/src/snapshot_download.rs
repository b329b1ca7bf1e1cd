//! Transfers the first snapshot of a log generation, whose slices can exceed the size of a message.
//!
//! The leader sends that snapshot without them. The follower holds the message back, reads the slices in pages, and
//! passes the whole snapshot to Raft, for which this is a late message. When the leader repeats the snapshot, the follower
//! probes whether its page is lost, because copies of a page in transit would saturate a slow link.

use folkring_role::Context;
use folkring_wire::sequencer::message::{Body, RaftMessage, Sender, SlicePage};
use folkring_wire::sequencer::snapshot::{Snapshot, take_page};
use folkring_wire::{Message, NodeId};

use crate::Consensus;

pub(crate) struct SnapshotDownload {
    /// Of the process that sent `message`.
    incarnation: u64,
    message: Box<RaftMessage>,
    /// With the slices that have arrived.
    snapshot: Box<Snapshot>,
}

impl Consensus {
    /// Returns the message to handle now: `body`, or the snapshot that it completes.
    pub(crate) fn download_snapshot(
        &mut self,
        context: &mut Context,
        sender: Sender,
        body: Body,
    ) -> Option<Body> {
        // Raft ignores a snapshot that does not advance the commit index.
        let commit_index = self.applied().index();
        self.snapshot_download.take_if(|download| download.snapshot.state.index() <= commit_index);
        let lacks_slices = |snapshot: &Snapshot| {
            snapshot.state.is_awaiting_first_leader() && snapshot.state.index() > commit_index
        };
        let is_same_snapshot = |download: &SnapshotDownload, index| {
            (download.incarnation, download.snapshot.state.index()) == (sender.incarnation, index)
        };
        let mut is_probe = false;
        let download = match body {
            Body::Raft(mut message) if message.snapshot.as_deref().is_some_and(lacks_slices) => {
                let empty = message.snapshot.take()?;
                let previous =
                    self.snapshot_download.take().filter(|old| is_same_snapshot(old, empty.state.index()));
                is_probe = previous.is_some();
                let snapshot = previous.map_or(empty, |previous| previous.snapshot);
                SnapshotDownload { incarnation: sender.incarnation, message, snapshot }
            }
            Body::Slices(page) => {
                let mut download = self.snapshot_download.take_if(|download| {
                    is_same_snapshot(download, page.snapshot_index)
                        && download.snapshot.count_slices() == page.offset
                })?;
                page.slices
                    .into_iter()
                    .for_each(|(shard_id, slice)| download.snapshot.append_slice(shard_id, slice));
                if page.is_last {
                    download.message.snapshot = Some(download.snapshot);
                    return Some(Body::Raft(download.message));
                }
                download
            }
            body => return Some(body),
        };
        let (snapshot_index, offset) = (download.snapshot.state.index(), download.snapshot.count_slices());
        self.snapshot_download = Some(download);
        let leader = sender.raft_id.node_id();
        let request =
            self.build_message(context, leader, Body::ReadSlices { snapshot_index, offset, is_probe });
        context.send_message(leader, Message::Sequencer(request));
        None
    }

    pub(crate) fn send_slices(
        &self,
        context: &mut Context,
        follower: NodeId,
        snapshot_index: u64,
        offset: usize,
        is_probe: bool,
    ) {
        if snapshot_index != self.log().get_base_index() {
            return;
        }
        let mut remaining = self.log().list_retained_slices().skip(offset).peekable();
        let slices =
            if is_probe { Vec::new() } else { take_page(&mut remaining, context.settings.fetch_bytes) };
        let page = SlicePage { snapshot_index, offset, slices, is_last: remaining.peek().is_none() };
        let reply = self.build_message(context, follower, Body::Slices(page));
        context.send_message(follower, Message::Sequencer(reply));
    }
}
