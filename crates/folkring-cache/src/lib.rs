//! A partial copy of the book and of recent request ids, with which a proxy validates without a shard.
//!
//! Every answer holds at the cache's revision, so the certifier treats it like a replica's. What the cache lacks is
//! unknown, never missing. A [`LogFollower`] supplies it with the log. See `journal/proxy-cache.md`.

mod changes;
mod follower;
mod ids;
mod lookups;
mod offers;
mod server;
#[cfg(test)]
mod tests;
mod warming;

use std::collections::VecDeque;
use std::ops::Range;

use folkring_book::store::{decode_leg_terms, decode_terms};
use folkring_book::{OfferId, RequestKey, Revision, SLOT_COUNT, Slot, UnixMillis};
use folkring_role::Context;
use folkring_role::context::MemoryAdvisor;
use folkring_wire::batch::{CommittedBatch, Control, Position, TransactionReader};
use folkring_wire::validation::{Answer, Check};
use folkring_wire::{ClusterMap, Settings};

use self::changes::ChangeGroup;
pub use self::follower::{LogFollower, rank_replicas_by_zone};
use self::ids::{IdFilter, TimedId};
pub use self::lookups::{CheckWriter, LookupCounts, take_answer};
use self::offers::record::take_state;
use self::offers::{Hint, LAST_LOOKUP_OFFSET, OfferTable};
pub use self::server::CacheServer;
use self::warming::Warming;

/// Nearly every proposal and retry that names a closed offer arrives within this time.
const CLOSED_RETENTION_MS: u64 = 15_000;
const MARK_INTERVAL_MS: u64 = 250;
/// Request ids may use the budget divided by this.
const ID_BUDGET_DIVISOR: usize = 24;
/// Changes whose offers are prefetched together.
const PREFETCH_GROUP_SIZE: usize = 256;

pub const ALL_SLOTS: Range<Slot> = Slot(0)..Slot(SLOT_COUNT as u16);

/// A batch of which only the first transactions are applied.
#[derive(Clone, Copy)]
struct PartialBatch {
    position: Position,
    applied_revision: Revision,
    applied_bytes: usize,
}

pub struct Cache {
    /// The offers and ids of other slots are unknown.
    slots: Range<Slot>,
    /// After the last batch that is wholly applied.
    position: Position,
    partial_batch: Option<PartialBatch>,
    log_time: UnixMillis,
    max_bytes: usize,
    fill_retention_ms: u64,
    offers: OfferTable,
    ids: IdFilter,
    /// Each states that no transaction after the revision has an earlier log time, and has the number of offers that
    /// had closed by then.
    time_marks: VecDeque<(Revision, UnixMillis, u64)>,
    warming: Warming,
}

impl Cache {
    /// Creates an empty cache of `slots` that continues after `position`.
    pub fn new(
        slots: Range<Slot>,
        position: Position,
        map: &ClusterMap,
        settings: &Settings,
        max_bytes: usize,
    ) -> Self {
        Self {
            position,
            partial_batch: None,
            log_time: 0,
            max_bytes,
            fill_retention_ms: settings.fill_retention_ms,
            offers: OfferTable::new(max_bytes - max_bytes / ID_BUDGET_DIVISOR),
            ids: IdFilter::default(),
            time_marks: VecDeque::new(),
            warming: Warming::new(map, &slots),
            slots,
        }
    }

    pub fn position(&self) -> Position {
        self.position
    }

    /// Of the last applied transaction.
    pub fn revision(&self) -> Revision {
        self.partial_batch.map_or(self.position.revision, |partial| partial.applied_revision)
    }

    /// A log that contains this position also contains every applied transaction.
    pub fn get_covering_position(&self) -> Position {
        self.partial_batch.map_or(self.position, |partial| partial.position)
    }

    pub fn log_time(&self) -> UnixMillis {
        self.log_time
    }

    /// Applies to the memory that the cache allocates from now on.
    pub fn use_huge_pages(&mut self, advisor: Option<MemoryAdvisor>) {
        self.offers.advise_huge_pages = advisor;
    }

    /// False if only a new cache can use `max_bytes`: a cache returns no memory, and evicted offers do not return.
    pub fn can_adopt_budget(&self, max_bytes: usize) -> bool {
        max_bytes - max_bytes / ID_BUDGET_DIVISOR >= self.offers.count_bytes()
            && (self.offers.eviction_count == 0 || max_bytes <= self.max_bytes)
    }

    pub fn set_max_bytes(&mut self, max_bytes: usize) {
        self.max_bytes = max_bytes;
        self.offers.set_max_bytes(max_bytes - max_bytes / ID_BUDGET_DIVISOR);
    }

    /// False if the cache must start again after `batch`. A new generation may have dropped transactions that the cache
    /// has applied, and after a rewind of the log time every new id would be before the floor.
    pub fn can_apply_batch(&self, batch: &CommittedBatch) -> bool {
        batch.previous == self.position && !batch.starts_generation() && batch.log_time >= self.log_time
    }

    pub fn apply_batch(&mut self, batch: &CommittedBatch) {
        self.apply_transactions(batch, usize::MAX);
    }

    /// Applies the next `max_count` transactions of `batch`, and returns whether it has ended. Otherwise the next call
    /// must pass the same `batch`, which has every transaction that touches the cache's slots, with its id.
    pub fn apply_transactions(&mut self, batch: &CommittedBatch, max_count: usize) -> bool {
        assert!(self.can_apply_batch(batch), "{:?} does not continue {:?}", batch.position, self.position);
        let (mut reader, mut applied_revision) =
            (TransactionReader::new(&batch.transactions), self.revision());
        if let Some(partial) = self.partial_batch.take() {
            assert_eq!(partial.position, batch.position, "a partly applied batch must be completed");
            reader =
                reader.resume_after(partial.applied_revision, &batch.transactions[partial.applied_bytes..]);
        }
        let (mut group, mut remaining_count) = (ChangeGroup::new(self), max_count.max(1));
        while remaining_count > 0 && !reader.rest().is_empty() {
            while remaining_count > 0
                && !group.is_full()
                && let Some((revision, lacks_request)) = reader.visit_changes(&mut group)
            {
                assert!(!lacks_request, "revision {} lacks its id", { revision });
                (applied_revision, remaining_count) = (revision, remaining_count - 1);
            }
            group.apply_changes();
        }
        if !reader.rest().is_empty() {
            self.partial_batch = Some(PartialBatch {
                position: batch.position,
                applied_revision,
                applied_bytes: batch.transactions.len() - reader.rest().len(),
            });
            return false;
        }
        if let Some(Control::IdHorizon(horizon)) = batch.control {
            self.ids.apply_horizon(horizon);
        }
        self.advance_log_time(batch.log_time);
        self.position = batch.position;
        self.warming.record_position(batch.position);
        true
    }

    /// `log_time` is that of the transactions after `position`.
    fn advance_log_time(&mut self, log_time: UnixMillis) {
        self.log_time = log_time;
        if self.time_marks.back().is_none_or(|&(_, time, _)| log_time >= time + MARK_INTERVAL_MS) {
            self.time_marks.push_back((self.position.revision, log_time, self.offers.closed_count()));
        }
        while self.time_marks.get(1).is_some_and(|&(_, time, _)| time + CLOSED_RETENTION_MS <= log_time) {
            self.time_marks.pop_front();
            self.offers.droppable_count = self.time_marks[0].2;
        }
        self.ids.remove_excess_ids(log_time, self.max_bytes / ID_BUDGET_DIVISOR);
    }

    /// Overlaps the cache misses of upcoming checks of a few dozen offers.
    #[inline]
    pub fn prefetch_offers(&self, offer_ids: impl Iterator<Item = OfferId>) {
        self.offers.locate_offers(offer_ids, LAST_LOOKUP_OFFSET);
    }

    #[inline]
    pub fn prefetch_id(&self, key: RequestKey) {
        TimedId::from_key(key).inspect(|&id| self.ids.prefetch_id(id));
    }

    /// Returns `None` if only a shard can answer.
    #[inline]
    pub fn answer_check(&self, check: Check) -> Option<Answer> {
        let offer_id = match check {
            Check::Id(key) => return self.is_id_absent(key).then_some(Answer::IdAbsent),
            Check::Leg { offer_id, .. } | Check::Offer(offer_id) => offer_id,
            _ => return None,
        };
        let (mut terms, closed_at) = self.find_offer(offer_id, Hint::NONE)?;
        let state = take_state(&mut terms, offer_id.post_revision());
        if let Check::Leg { want_index, .. } = check {
            return Some(Answer::Leg { state, terms: decode_leg_terms(terms, want_index) });
        }
        let (identity, wants) = decode_terms(terms);
        Some(Answer::Offer { state, identity, wants, closed_at })
    }

    #[inline]
    fn is_id_absent(&self, key: RequestKey) -> bool {
        TimedId::from_key(key).is_some_and(|id| self.ids.is_absent(id))
    }

    /// Returns bytes that start with the offer's encoded state, identity and wants, and its `closed_at`.
    #[inline(always)]
    fn find_offer(&self, offer_id: OfferId, hint: Hint) -> Option<(&[u8], UnixMillis)> {
        let (bytes, is_open) = self.offers.get_offer(offer_id, hint)?;
        if self.fill_retention_ms == 0 || is_open {
            return Some((bytes, 0));
        }
        let version = take_state(&mut { bytes }, offer_id.post_revision()).version;
        Some((bytes, self.find_min_close_time(version)?))
    }

    /// A lower bound of the log time of `version`, or `None` if the fill horizon may have passed that time.
    fn find_min_close_time(&self, version: Revision) -> Option<UnixMillis> {
        let &(_, time, _) = self.time_marks.iter().rfind(|&&(revision, ..)| revision < version)?;
        (time.saturating_add(self.fill_retention_ms) >= self.log_time).then_some(time)
    }

    pub fn publish_counters(&self, context: &mut Context) {
        context.set_gauge("proxy_cache_offers", self.offers.count_offers() as u64);
        context.set_gauge("proxy_cache_bytes", (self.offers.count_bytes() + self.ids.count_bytes()) as u64);
        context.set_gauge("proxy_cache_evictions", self.offers.eviction_count);
    }
}
