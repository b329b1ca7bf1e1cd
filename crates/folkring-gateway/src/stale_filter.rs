//! Rejects proposals that name a version which the feed has shown to be superseded.
//!
//! The retry of a cleared loop also names superseded versions. So the filter remembers the id of every loop
//! after a floor revision, and rejects only if all writes since the named version are above that floor and
//! this id is not among them. The offer table may forget anything: that only lets a proposal through.

use folkring_book::store::prefetch_address;
use folkring_book::{
    Leg, OfferId, OfferStatus, Operation, Rejection, RejectionCause, Revision, VersionCheck,
};
use folkring_role::context::{MemoryAdvisor, reserve_vector};
use folkring_wire::batch::{
    Change, ChangeVisitor, CommittedBatch, LoggedRequest, LoggedTerms, TransactionReader,
};
use folkring_wire::task::PreparedWrite;
use rustc_hash::FxHashSet;

use crate::BatchSummary;

/// One cache line.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Entry {
    offer_id: OfferId,
    /// Every write since this version is at `first_revision` or later.
    base_version: Revision,
    first_revision: Revision,
    version: Revision,
    /// The last edit seen, or 0.
    terms_version: Revision,
    remaining_quantity: u64,
    status: OfferStatus,
}

/// The table grows in pages, so that an idle gateway stays small and no resize ever pauses a busy one.
const PAGE_ENTRY_BITS: u32 = 8;
/// 16 MiB, of which the huge pages cover at least seven eighths at any alignment.
const LARGE_PAGE_ENTRY_BITS: u32 = 18;
/// A table with this many small pages is about to fill, so it starts again on large ones, which waste no memory then.
const MAX_SMALL_PAGE_COUNT: usize = 1024;
/// Changes are applied in groups of this size. Their cache and TLB misses overlap only in a loop that does
/// nothing else; see `journal/role-limits.md`.
const GROUP_CHANGE_COUNT: usize = 256;

/// What the filter has read of a batch and not yet recorded. Empty between batches.
#[derive(Default)]
struct PendingChanges {
    /// Each change with its revision and whether it is an edit.
    changes: Vec<(Revision, Change, bool)>,
    loop_ids: Vec<u32>,
    summary: BatchSummary,
}

impl ChangeVisitor<'_> for PendingChanges {
    #[inline(always)]
    fn visit_request(&mut self, request: &LoggedRequest, is_loop: bool) {
        if is_loop {
            self.loop_ids.push(request.fingerprint);
        }
    }

    #[inline(always)]
    fn visit_post(&mut self, _: Revision, _: &Change, _: &LoggedTerms, _: &[u8]) {
        self.summary.change_count += 1;
    }

    #[inline(always)]
    fn visit_edit(&mut self, revision: Revision, change: &Change, _: &LoggedTerms, _: &[u8]) {
        self.changes.push((revision, *change, true));
    }

    #[inline(always)]
    fn visit_progress(&mut self, revision: Revision, change: &Change) {
        self.changes.push((revision, *change, false));
    }
}

pub struct StaleFilter {
    entry_count: usize,
    /// Direct-mapped by offer id.
    pages: Vec<Option<Box<[Entry]>>>,
    page_entry_bits: u32,
    allocated_page_count: usize,
    advise_huge_pages: Option<MemoryAdvisor>,
    /// Fingerprints of loop ids: the current segment and the previous one.
    loop_ids: [FxHashSet<u32>; 2],
    /// The revision after which each segment starts. The second is the floor.
    segment_starts: [Revision; 2],
    segment_capacity: usize,
    pending: PendingChanges,
}

impl StaleFilter {
    /// The filter must see every batch after `start`. An `entry_count` of 0 disables it.
    pub fn new(entry_count: usize, start: Revision) -> Self {
        Self::with_huge_pages(entry_count, start, None)
    }

    /// With `advise_huge_pages`, about the first thousand changes allocate the whole table.
    pub fn with_huge_pages(
        entry_count: usize,
        start: Revision,
        advise_huge_pages: Option<MemoryAdvisor>,
    ) -> Self {
        let advise_huge_pages = advise_huge_pages.filter(|_| entry_count >= 1 << LARGE_PAGE_ENTRY_BITS);
        Self {
            entry_count,
            pages: vec![None; entry_count.div_ceil(1 << PAGE_ENTRY_BITS)],
            page_entry_bits: PAGE_ENTRY_BITS,
            allocated_page_count: 0,
            advise_huge_pages,
            loop_ids: Default::default(),
            segment_starts: [start; 2],
            segment_capacity: entry_count / 5,
            pending: PendingChanges::default(),
        }
    }

    pub fn entry_count(&self) -> usize {
        self.entry_count
    }

    /// Returns the page index and the index within the page.
    fn locate_entry(&self, offer_id: OfferId) -> (usize, usize) {
        let hash = offer_id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let index = ((hash * (self.pages.len() << self.page_entry_bits) as u64) >> 32) as usize;
        (index >> self.page_entry_bits, index & ((1 << self.page_entry_bits) - 1))
    }

    fn get_entry(&self, offer_id: OfferId) -> Option<&Entry> {
        let (page_index, index) = self.locate_entry(offer_id);
        Some(&self.pages.get(page_index)?.as_ref()?[index])
    }

    #[inline]
    pub(crate) fn prefetch_entry(&self, offer_id: OfferId) {
        if let Some(entry) = self.get_entry(offer_id) {
            prefetch_address(entry);
        }
    }

    /// A hash set cannot be prefetched, but the cache misses of consecutive lookups overlap.
    #[inline]
    pub(crate) fn load_loop_id(&self, write: &PreparedWrite) {
        if matches!(write.request.operation, Operation::Propose(_)) {
            std::hint::black_box(self.has_loop_id(write));
        }
    }

    #[inline]
    fn has_loop_id(&self, write: &PreparedWrite) -> bool {
        let fingerprint = LoggedRequest::from(write.digest).fingerprint;
        self.loop_ids.iter().any(|ids| ids.contains(&fingerprint))
    }

    /// Also summarizes `batch`, so that a gateway without feed subscribers decodes it only here.
    pub fn apply_batch(&mut self, batch: &CommittedBatch) -> BatchSummary {
        let mut reader = TransactionReader::new(&batch.transactions);
        while reader.visit_changes(&mut self.pending).is_some() {
            if self.pending.changes.len() >= GROUP_CHANGE_COUNT {
                self.record_pending_changes();
            }
        }
        self.record_pending_changes();
        let loop_count = self.pending.loop_ids.len() as u64;
        let summary = BatchSummary { loop_count, ..std::mem::take(&mut self.pending.summary) };
        self.loop_ids[0].extend(self.pending.loop_ids.drain(..).filter(|_| !self.pages.is_empty()));
        if self.loop_ids[0].len() > self.segment_capacity {
            self.loop_ids.swap(0, 1);
            self.loop_ids[0].clear();
            self.segment_starts = [batch.position.revision, self.segment_starts[0]];
        }
        summary
    }

    fn record_pending_changes(&mut self) {
        self.pending.summary.change_count += self.pending.changes.len() as u64;
        if self.pages.is_empty() {
            return self.pending.changes.clear();
        }
        if self.allocated_page_count >= MAX_SMALL_PAGE_COUNT
            && self.page_entry_bits == PAGE_ENTRY_BITS
            && self.advise_huge_pages.is_some()
        {
            self.page_entry_bits = LARGE_PAGE_ENTRY_BITS;
            self.pages = vec![None; self.entry_count.div_ceil(1 << LARGE_PAGE_ENTRY_BITS)];
        }
        let mut changes = std::mem::take(&mut self.pending.changes);
        changes.iter().for_each(|(_, change, _)| self.prefetch_entry(change.offer_id));
        changes.drain(..).for_each(|change| self.record_change(change));
        self.pending.changes = changes;
    }

    fn record_change(&mut self, (revision, change, is_edit): (Revision, Change, bool)) {
        let (page_index, index) = self.locate_entry(change.offer_id);
        let page = self.pages[page_index].get_or_insert_with(|| {
            self.allocated_page_count += 1;
            let advise_huge_pages =
                self.advise_huge_pages.filter(|_| self.page_entry_bits == LARGE_PAGE_ENTRY_BITS);
            let mut page = reserve_vector(1 << self.page_entry_bits, advise_huge_pages);
            page.resize(1 << self.page_entry_bits, Entry::default());
            page.into_boxed_slice()
        });
        let entry = &mut page[index];
        if entry.offer_id != change.offer_id {
            *entry = Entry { offer_id: change.offer_id, ..Entry::default() };
        }
        if entry.first_revision <= self.segment_starts[1] {
            (entry.base_version, entry.first_revision) = (change.previous_version, revision);
        }
        if is_edit {
            entry.terms_version = revision;
        }
        entry.version = revision;
        entry.status = change.status;
        entry.remaining_quantity = change.quantity - change.filled_quantity;
    }

    pub(crate) fn find_rejection(&self, write: &PreparedWrite) -> Option<Rejection> {
        let Operation::Propose(proposal) = &write.request.operation else { return None };
        let mut legs = proposal.legs.iter().enumerate();
        let rejection =
            legs.find_map(|(index, leg)| Some(self.check_leg(leg, proposal.version_check)?.with_leg(index)))?;
        (!self.has_loop_id(write)).then_some(rejection)
    }

    fn check_leg(&self, leg: &Leg, version_check: VersionCheck) -> Option<Rejection> {
        let entry = self.get_entry(leg.offer_id)?;
        if entry.offer_id != leg.offer_id || leg.version >= entry.version {
            return None;
        }
        let floor = self.segment_starts[1];
        if leg.version < floor && (leg.version < entry.base_version || entry.first_revision <= floor) {
            return None;
        }
        let (cause, remaining_quantity) = if entry.status != OfferStatus::Open {
            (RejectionCause::OfferClosed { status: entry.status }, 0)
        } else if leg.version < version_check.select_oldest_version(entry.version, entry.terms_version) {
            (RejectionCause::StaleVersion { version: leg.version }, entry.remaining_quantity)
        } else {
            return None;
        };
        Some(Rejection {
            current: Some((entry.version, remaining_quantity)),
            ..Rejection::new(cause).with_offer(leg.offer_id)
        })
    }
}
