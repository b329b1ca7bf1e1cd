//! Copies slots from another replica, page by page, at the revision that it has applied.

use folkring_book::{Revision, SLOT_COUNT, Slot};
use serde::{Deserialize, Serialize};

use super::ShardMessage;
use super::history::ledger::Ledger;
use super::query::get_slot_start;
use super::replica::Replica;
use super::state::StateMetadata;
use crate::map::SlotSet;
use crate::query::{Scan, ScanCursor, ScanItems, ScanTable, ShardQuery, ShardReply};
use crate::{Context, Instant, Message, NodeId};

/// Consecutive requests without progress after which a copy fails.
const MAX_ATTEMPT_COUNT: u32 = 5;
/// The round trip of a smaller page is mostly network delay, which needs no pause.
const MIN_PACED_PAGE_BYTES: usize = 16 << 10;

/// The state that a replica has pinned for a copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopySource {
    pub(super) metadata: StateMetadata,
    pub(super) oldest_revision: Revision,
    /// The copied entries are not hashed. A scrub later compares them with these hashes.
    pub(super) ledger: Ledger,
}

/// Asks candidates in turn, one per tick, until one describes its state. A reply is judged by its
/// contents, so a late or repeated one is harmless.
#[derive(Debug, Default)]
pub struct SourceSearch {
    pub attempt_count: usize,
    next_attempt_at: Instant,
}

impl SourceSearch {
    /// Makes the next poll ask the last candidate again, without delay.
    pub fn repeat_last_attempt(&mut self) {
        *self = Self { attempt_count: self.attempt_count.saturating_sub(1), ..Self::default() };
    }

    pub fn poll(&mut self, context: &mut Context, list_candidates: impl FnOnce(&Context) -> Vec<NodeId>) {
        if !context.is_due(self.next_attempt_at) {
            return;
        }
        self.next_attempt_at = context.now + context.settings.shard_tick();
        context.request_poll(self.next_attempt_at);
        self.attempt_count += 1;
        let candidates = list_candidates(context);
        if let Some(index) = (self.attempt_count + context.node_id.0 as usize).checked_rem(candidates.len()) {
            context.send_message(candidates[index], Message::Shard(ShardMessage::BeginCopy));
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyStatus {
    Running,
    Complete,
    Failed,
}

#[derive(Debug)]
pub struct SlotCopy {
    source: NodeId,
    pub slots: SlotSet,
    pub revision: Revision,
    /// The next page, or `None` after the last.
    scan: Option<Scan>,
    attempt_count: u32,
    next_attempt_at: Instant,
    requested_at: Instant,
    /// The pause after a page, as a multiple of its round trip. A busy source or destination lengthens both.
    pub pause_factor: u32,
}

/// Returns a scan of the first consecutive members of `slots` at or after `cursor`.
fn select_scan(slots: &SlotSet, cursor: ScanCursor) -> Option<Scan> {
    let mut candidates = (cursor.slot.0..SLOT_COUNT as u16).map(Slot);
    let cursor = cursor.max(get_slot_start(candidates.find(|&slot| slots.contains(slot))?));
    let end_slot = candidates.find(|&slot| !slots.contains(slot)).unwrap_or(Slot(SLOT_COUNT as u16));
    Some(Scan { table: ScanTable::Backup, cursor, end_slot, limit: u32::MAX })
}

impl SlotCopy {
    pub fn new(source: NodeId, slots: SlotSet, revision: Revision) -> Self {
        let scan = select_scan(&slots, ScanCursor::default());
        Self {
            source,
            slots,
            revision,
            scan,
            attempt_count: 0,
            next_attempt_at: Instant::default(),
            requested_at: Instant::default(),
            pause_factor: 0,
        }
    }

    /// Equal requests have equal tags, so the reply to any attempt is accepted, and only once.
    fn compute_tag(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&crate::codec::encode_value(&(self.revision, self.scan)))
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        tag: u64,
        reply: ShardReply,
    ) {
        if tag != self.compute_tag() {
            return;
        }
        let ShardReply::Scan { items: ScanItems::Backup(chunks), next_cursor } = reply else {
            self.next_attempt_at = self.next_attempt_at.min(context.now + context.settings.shard_tick());
            return;
        };
        let page_bytes: usize = chunks.iter().map(|(_, chunk)| chunk.len()).sum();
        context.add_to_counter("shard_copied_bytes", page_bytes as u64);
        for (slot, chunk) in chunks {
            replica.state.import_chunk(slot, &chunk).expect("a replica exports valid offers in id order");
        }
        self.scan = select_scan(&self.slots, next_cursor);
        let pause = context.now.duration_since(self.requested_at)
            * self.pause_factor
            * u32::from(page_bytes >= MIN_PACED_PAGE_BYTES);
        (self.attempt_count, self.next_attempt_at) =
            (0, context.now + pause.min(context.settings.shard_tick() * 2));
    }

    pub fn poll(&mut self, context: &mut Context, replica: &Replica) -> CopyStatus {
        let Some(scan) = self.scan else { return CopyStatus::Complete };
        if replica.is_waiting_for_disk(&context.settings) || !context.is_due(self.next_attempt_at) {
            return CopyStatus::Running;
        }
        if self.attempt_count == MAX_ATTEMPT_COUNT {
            context.count_event("shard_copies_failed");
            return CopyStatus::Failed;
        }
        self.attempt_count += 1;
        self.requested_at = context.now;
        self.next_attempt_at = context.now + context.settings.shard_wait_timeout();
        context.request_poll(self.next_attempt_at);
        let message = Message::Query {
            tag: self.compute_tag(),
            revision: self.revision,
            query: ShardQuery::Scan(scan),
        };
        context.send_message(self.source, message);
        CopyStatus::Running
    }
}
