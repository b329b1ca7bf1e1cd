//! Fetches the slices that the leader has asked this witness to store.
//!
//! One fetch serves all lagging shards. It goes to a follower, which passes it to a log server if it meets an order. After a
//! shard's last transaction only the controls are fetched, which the follower has itself.

use std::collections::BTreeMap;
use std::time::Duration;

use folkring_role::Context;
use folkring_wire::batch::{CommittedBatch, Control, slice_batches};
use folkring_wire::hints::{Hint, HintRequest, LaggingShard};
use folkring_wire::map::SlotSet;
use folkring_wire::stream::{FetchReply, FetchRequest};
use folkring_wire::{Instant, Message, NodeId, Role};

/// The timeout of a fetch doubles with each unanswered one, this many times.
const MAX_BACKOFF_COUNT: usize = 5;

struct Collection {
    leader: NodeId,
    /// Its `after_index` and `after_revision` advance with each reply.
    request: HintRequest,
    /// When each unanswered fetch from there was sent, by tag. A late reply still counts.
    attempts: BTreeMap<u64, Instant>,
    failure_count: usize,
    retry_at: Instant,
}

#[derive(Default)]
pub(super) struct Collector {
    collection: Option<Collection>,
    fetch_count: u64,
    /// Selects the follower, and stays with one that answers.
    source_offset: usize,
    last_latency: Duration,
}

impl Collector {
    pub fn is_running(&self) -> bool {
        self.collection.is_some()
    }

    pub fn is_fetching(&self, tag: u64) -> bool {
        self.collection.as_ref().is_some_and(|collection| collection.attempts.contains_key(&tag))
    }

    pub fn start_collection(&mut self, context: &Context, leader: NodeId, request: HintRequest) {
        let attempts = BTreeMap::new();
        self.collection =
            Some(Collection { leader, request, attempts, failure_count: 0, retry_at: context.now });
    }

    /// Returns the leader, and the hints that `reply` adds.
    pub fn handle_reply(
        &mut self,
        context: &Context,
        tag: u64,
        reply: FetchReply,
    ) -> Option<(NodeId, Vec<Hint>)> {
        let Collection { leader, request, attempts, failure_count, retry_at } = self.collection.as_mut()?;
        let (leader, sent_at) = (*leader, attempts.remove(&tag)?);
        *retry_at = context.now;
        let FetchReply::Batches(mut slices) = reply else {
            // A sequencer retains older slices for each shard separately.
            request.shards.sort_by_key(|shard| shard.after_index);
            request.shards.truncate(1);
            return None;
        };
        slices
            .iter_mut()
            .for_each(|slice| _ = slice.control.take_if(|control| *control == Control::CompareHashes));
        slices.iter_mut().for_each(CommittedBatch::remove_dependencies);
        let change_offset =
            slices.iter().position(|slice| request.shards.iter().any(|shard| changes_slots(slice, shard)));
        slices.truncate(change_offset.map_or(usize::MAX, |offset| offset + 1));
        let last = slices.last()?.position;
        let hints = request.shards.iter().filter_map(|shard| {
            let missing = slices.iter().filter(|slice| slice.position.index > shard.after_index);
            let mut own = slice_batches(missing, &shard.slots);
            // Releases the unused capacity of the buffers.
            own.iter_mut().for_each(|slice| slice.transactions = slice.transactions.to_vec().into());
            (!own.is_empty()).then_some((shard.shard_id, own))
        });
        let hints = hints.collect();
        (request.after_index, request.after_revision) = (last.index, last.revision);
        (self.last_latency, *failure_count) = (context.now.duration_since(sent_at), 0);
        attempts.clear();
        if change_offset.is_some() || last.index >= request.last_index {
            self.collection = None;
        }
        Some((leader, hints))
    }

    pub fn poll(&mut self, context: &mut Context) {
        let Some(collection) =
            self.collection.as_mut().filter(|collection| context.is_due(collection.retry_at))
        else {
            return;
        };
        let Collection { leader, request, attempts, failure_count, retry_at } = collection;
        let followers =
            Vec::from_iter(context.map().list_nodes(Role::Sequencer).filter(|node_id| node_id != leader));
        // The leader repeats its request.
        if *failure_count > followers.len() {
            self.collection = None;
            return;
        }
        self.source_offset += usize::from(*failure_count > 0);
        // The leader has the least spare CPU. But only it is known to have the retained slices that it has counted on.
        let leader_turn = if request.is_retained { 0 } else { followers.len() };
        let source = match *failure_count == leader_turn {
            true => *leader,
            false => followers[(context.node_id.0 as usize + self.source_offset) % followers.len()],
        };
        let touched_shards =
            request.shards.iter().filter(|shard| shard.last_touched > request.after_revision);
        let slots: SlotSet = touched_shards.flat_map(|shard| shard.slots.iter()).collect();
        let shard_id =
            request.shards.first().filter(|_| request.shards.len() == 1).map(|shard| shard.shard_id);
        let HintRequest { after_index, last_index, .. } = *request;
        // The tags of the replica's own subscriber count upward from the incarnation.
        self.fetch_count += 1;
        let tag = context.incarnation.wrapping_sub(self.fetch_count);
        let request = FetchRequest::Hints { after_index, last_index, slots, shard_id };
        context.send_message(source, Message::FetchLog { tag, request });
        context.count_event("shard_hint_fetches");
        let timeout = (context.settings.stream_timeout() / 2).max(self.last_latency * 2);
        *retry_at = context.now + timeout * (1 << attempts.len().min(MAX_BACKOFF_COUNT));
        *failure_count += 1;
        attempts.insert(tag, context.now);
        context.request_poll(*retry_at);
    }
}

/// The slices after such a map need another request.
fn changes_slots(slice: &CommittedBatch, shard: &LaggingShard) -> bool {
    matches!(&slice.control, Some(Control::Map(map)) if map.collect_stored_slots(shard.shard_id) != shard.slots)
}
