//! Applies the changes of the log in groups, so that the cache misses of a group overlap.

use std::ops::Range;

use folkring_book::{OfferId, OfferState, Revision, Slot};
use folkring_wire::batch::{Change, ChangeVisitor, LoggedRequest, LoggedTerms};

use crate::ids::TimedId;
use crate::offers::{LAST_PROGRESS_OFFSET, Progress};
use crate::{Cache, PREFETCH_GROUP_SIZE};

/// A post is stored at once, because it precedes every other change of its offer. The others wait for their group.
pub(super) struct ChangeGroup<'a, 'b> {
    cache: &'b mut Cache,
    slots: Range<Slot>,
    ids: Vec<TimedId>,
    post_count: usize,
    /// In log order, each with whether it is an edit.
    updates: Vec<(Progress, bool)>,
    /// The state and the encoded terms after each edit.
    edits: Vec<(OfferState, &'a [u8])>,
}

#[inline(always)]
fn build_progress(version: Revision, change: &Change) -> Progress {
    let &Change { offer_id, previous_version, filled_quantity, status, .. } = change;
    Progress { offer_id, version, previous_version, filled_quantity, status }
}

impl<'b> ChangeGroup<'_, 'b> {
    pub fn new(cache: &'b mut Cache) -> Self {
        Self {
            slots: cache.slots.clone(),
            cache,
            ids: Vec::with_capacity(PREFETCH_GROUP_SIZE),
            post_count: 0,
            updates: Vec::with_capacity(PREFETCH_GROUP_SIZE),
            edits: Vec::with_capacity(PREFETCH_GROUP_SIZE / 4),
        }
    }

    /// One more loop would exceed a group.
    #[inline(always)]
    pub fn is_full(&self) -> bool {
        self.ids.len().max(self.post_count).max(self.updates.len() + folkring_book::limits::MAX_LEG_COUNT)
            >= PREFETCH_GROUP_SIZE
    }

    #[inline(always)]
    fn contains_offer(&self, offer_id: OfferId) -> bool {
        self.slots.contains(&offer_id.slot())
    }

    #[inline(always)]
    pub fn apply_changes(&mut self) {
        let Cache { offers, ids, warming, .. } = self.cache;
        offers.index_posts();
        let hints = offers
            .locate_offers(self.updates.iter().map(|(change, _)| change.offer_id), LAST_PROGRESS_OFFSET);
        warming.record_changes(&self.updates);
        let mut edits = self.edits.iter();
        for ((change, is_edit), hint) in self.updates.iter().zip(hints.iter()) {
            if *is_edit {
                let (state, terms) = edits.next().expect("each edit has its terms");
                offers.insert_offer(change.offer_id, hint, state, terms);
            } else {
                offers.apply_progress(change, hint);
            }
        }
        offers.maintain_table(std::mem::take(&mut self.post_count) + self.updates.len());
        ids.insert_ids(&self.ids);
        self.ids.clear();
        self.updates.clear();
        self.edits.clear();
    }
}

impl<'a> ChangeVisitor<'a> for ChangeGroup<'a, '_> {
    #[inline(always)]
    fn visit_request(&mut self, request: &LoggedRequest, _is_loop: bool) {
        if let Some(id) = TimedId::from_request(request).filter(|_| self.slots.contains(&request.slot)) {
            self.ids.push(id);
        }
    }

    #[inline(always)]
    fn visit_post(
        &mut self,
        revision: Revision,
        change: &Change,
        terms: &LoggedTerms,
        encoded_terms: &'a [u8],
    ) {
        if self.contains_offer(change.offer_id) {
            self.cache.warming.record_changes(&[(build_progress(revision, change), true)]);
            self.cache.offers.insert_post(
                change.offer_id,
                &terms.build_state(revision, change),
                encoded_terms,
            );
            self.post_count += 1;
        }
    }

    #[inline(always)]
    fn visit_edit(
        &mut self,
        revision: Revision,
        change: &Change,
        terms: &LoggedTerms,
        encoded_terms: &'a [u8],
    ) {
        if self.contains_offer(change.offer_id) {
            self.updates.push((build_progress(revision, change), true));
            self.edits.push((terms.build_state(revision, change), encoded_terms));
        }
    }

    #[inline(always)]
    fn visit_progress(&mut self, revision: Revision, change: &Change) {
        // In a partition, the condition is unpredictable.
        self.updates.push((build_progress(revision, change), false));
        self.updates.truncate(self.updates.len() - usize::from(!self.contains_offer(change.offer_id)));
    }
}
