//! Adds the offers and id times from before the start of the cache, one page of each shard at a time.
//!
//! A page holds at the replica's position, while the cache moves on. If a cancel commits after the page was built and
//! is applied before it arrives, the cache ignores it, and the page would then install an open offer. So from the
//! request on, the cache records the changes of the requested slots, and applies the newer ones to the page. A page
//! that is ahead waits for the cache, and one whose position the cache has not passed is discarded.

use std::collections::VecDeque;
use std::ops::Range;

use folkring_book::{OfferId, Revision, Slot, UnixMillis};
use folkring_wire::ClusterMap;
use folkring_wire::batch::{Position, RecentPositions};
use folkring_wire::codec::decode_values;
use folkring_wire::validation::{CachePage, PageCursor, PageOffer};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Cache, PREFETCH_GROUP_SIZE};
use crate::offers::{Hint, Progress};

/// What the cache has applied since a page was requested.
struct PendingPage {
    cursor: PageCursor,
    positions: RecentPositions,
    /// The last change of each offer, and the revision of its last post or edit, or 0.
    changes: FxHashMap<OfferId, (Progress, Revision)>,
}

pub(super) struct Warming {
    /// The first one is requested next.
    cursors: VecDeque<PageCursor>,
    pending: Vec<PendingPage>,
}

impl Warming {
    /// Creates one cursor for each range within `slots` with one owner.
    pub fn new(map: &ClusterMap, slots: &Range<Slot>) -> Self {
        let mut end_slot = slots.start;
        let cursors =
            map.slot_owners[slots.start.index()..slots.end.index()].chunk_by(PartialEq::eq).map(|owners| {
                let first_id = OfferId::new(Revision(0), end_slot);
                end_slot.0 += owners.len() as u16;
                PageCursor { first_id, end_slot }
            });
        Self { cursors: cursors.collect(), pending: Vec::new() }
    }

    pub fn record_position(&mut self, position: Position) {
        for pending in &mut self.pending {
            pending.positions.push_position(position);
        }
    }

    /// Each change comes with whether it is a post or an edit.
    #[inline(always)]
    pub fn record_changes(&mut self, changes: &[(Progress, bool)]) {
        self.pending.iter_mut().for_each(|pending| pending.record_changes(changes));
    }
}

impl PendingPage {
    #[inline(never)]
    fn record_changes(&mut self, changes: &[(Progress, bool)]) {
        let slots = self.cursor.first_id.slot()..self.cursor.end_slot;
        for &(change, has_terms) in
            changes.iter().filter(|(change, _)| slots.contains(&change.offer_id.slot()))
        {
            let last = self.changes.entry(change.offer_id).or_insert((change, Revision(0)));
            *last = (change, if has_terms { change.version } else { last.1 });
        }
    }
}

impl Cache {
    pub fn is_warm(&self) -> bool {
        self.warming.cursors.is_empty() && self.warming.pending.is_empty()
    }

    /// The cursors that have no pending page.
    pub fn count_idle_cursors(&self) -> usize {
        self.warming.cursors.len()
    }

    /// Returns the cursor of the next page, which must be built at the cache's revision or later.
    pub fn begin_page(&mut self) -> Option<PageCursor> {
        let (cursor, mut positions) = (self.warming.cursors.pop_front()?, RecentPositions::default());
        // A page from before a partly applied batch would lack changes that were not recorded.
        if self.partial_batch.is_none() {
            positions.push_position(self.position);
        }
        self.warming.pending.push(PendingPage { cursor, positions, changes: Default::default() });
        Some(cursor)
    }

    fn take_pending_page(&mut self, cursor: PageCursor) -> PendingPage {
        let mut pending = self.warming.pending.extract_if(.., |pending| pending.cursor == cursor);
        pending.next().expect("cursor is from begin_page")
    }

    pub fn abandon_page(&mut self, cursor: PageCursor) {
        self.take_pending_page(cursor);
        self.warming.cursors.push_back(cursor);
    }

    /// Installs `page`, which a replica built at `position` and `log_time`, or returns false if the cache has not
    /// passed that position since [`Self::begin_page`] returned `cursor`.
    pub fn install_page(
        &mut self,
        cursor: PageCursor,
        page: &CachePage,
        position: Position,
        log_time: UnixMillis,
    ) -> bool {
        if !self
            .warming
            .pending
            .iter()
            .any(|pending| pending.cursor == cursor && pending.positions.contains(position))
        {
            return false;
        }
        let pending = self.take_pending_page(cursor);
        self.advance_log_time(self.log_time.max(log_time));
        let mut offers = decode_values::<PageOffer>(&page.offers).peekable();
        while offers.peek().is_some() {
            let group: SmallVec<[_; PREFETCH_GROUP_SIZE]> =
                offers.by_ref().take(PREFETCH_GROUP_SIZE).collect();
            self.prefetch_offers(group.iter().map(|offer| offer.0));
            for &(offer_id, mut state, terms) in &group {
                match pending.changes.get(&offer_id) {
                    // The cache has had the newer terms, even if it has evicted them.
                    Some(&(.., terms_version)) if terms_version > state.terms_version => continue,
                    Some((change, _)) => {
                        (state.version, state.filled_quantity, state.status) =
                            (change.version, change.filled_quantity, change.status)
                    }
                    None => {}
                }
                self.offers.insert_offer(offer_id, Hint::NONE, &state, terms);
            }
        }
        self.ids.add_earlier_ids(page, &self.slots);
        self.warming.cursors.extend(page.next_id.map(|first_id| PageCursor { first_id, ..cursor }));
        true
    }
}
