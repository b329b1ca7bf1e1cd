//! Pages of one member's offers and fills, oldest or newest first.
//!
//! A page covers a range of revisions at one end of those that remain: of posts for offers, and of transactions for
//! fills. The stores scan only forward, so a newest-first page first searches for the start of its range. Each page does a
//! bounded amount of work and can be empty. `journal/member-queries.md` has the alternatives.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::{ControlFlow, RangeInclusive};

use folkring_book::{Offer, OfferId, OfferStatus, Revision, Slot, UnixMillis};
use folkring_history::decoding::{decode_closed_offer, decode_fill, get_offer_member};
use folkring_history::keys::{Table, build_fill_key};
use folkring_history::reader::{HistoryReader, ReadResult};
use folkring_role::DiskLane;
use folkring_storage::{HistoryKey, HistoryView, OwnedEntry};
use folkring_wire::map::SlotSet;
use folkring_wire::query::{
    FillSelection, OfferSelection, Order, Scan, ScanCursor, ScanItems, ShardReply, get_slot_start,
};

use crate::query::QueryPlan;
use crate::state::ShardState;

/// Closed offers are stored by slot, so a page also visits those of other members, up to this many.
const MAX_VISITED_OFFER_COUNT: usize = 16_384;

/// The inclusive bounds of the revisions that a page covers.
#[derive(Clone, Copy)]
struct PageRange {
    first: u64,
    last: u64,
}

impl PageRange {
    /// The part of `revisions` from `cursor` on. A cursor holds the next revision, or for newest first its complement,
    /// so that cursors ascend from `(0, 0)` in both orders.
    fn from_cursor(cursor: ScanCursor, order: Order, revisions: RangeInclusive<u64>) -> Self {
        let (first, last) = revisions.into_inner();
        let position = cursor.key.min((0, u64::MAX)).1;
        match order {
            Order::OldestFirst => Self { first: first.max(position), last },
            Order::NewestFirst => Self { first, last: last.min(!position) },
        }
    }

    fn is_empty(self) -> bool {
        self.first > self.last
    }

    /// The first part, in `order`, that does not continue across one of `boundaries`. A boundary is the last revision
    /// of its part.
    fn select_first_part(self, order: Order, boundaries: &BTreeSet<u64>) -> Self {
        let mut inner_boundaries = boundaries.range(self.first..self.last);
        match order {
            Order::OldestFirst => inner_boundaries.next().map_or(self, |&last| Self { last, ..self }),
            Order::NewestFirst => {
                inner_boundaries.next_back().map_or(self, |last| Self { first: last + 1, ..self })
            }
        }
    }

    /// `remaining` is the range of this page and all later ones.
    fn build_reply(self, remaining: Self, slot: Slot, items: ScanItems) -> ShardReply {
        let next_cursor = if self.last < remaining.last {
            ScanCursor { slot, key: (0, self.last + 1) }
        } else if self.first > remaining.first {
            ScanCursor { slot, key: (0, !(self.first - 1)) }
        } else {
            get_slot_start(Slot(slot.0 + 1))
        };
        ShardReply::Scan { items, next_cursor }
    }

    /// Raises `first` so that the range keeps its newest `limit` items. `list_revisions(range, count)` returns the revisions of
    /// the first `count` items in `range`.
    fn keep_newest<E>(
        &mut self,
        limit: usize,
        list_revisions: impl Fn(Self, usize) -> Result<Vec<u64>, E>,
    ) -> Result<(), E> {
        let probe_count = 2 * limit + 256;
        // The lowest permitted value of `first` is in `low..=high`.
        let (mut low, mut high) = (self.first, self.last);
        loop {
            let revisions = list_revisions(*self, probe_count)?;
            if revisions.len() == probe_count {
                low = revisions[probe_count - limit];
            } else if revisions.len() > limit {
                self.first = revisions[revisions.len() - limit];
                return Ok(());
            } else if self.first == low {
                return Ok(());
            } else {
                high = self.first;
            }
            self.first = low.midpoint(high);
        }
    }

    /// Selects up to `limit` of the ordered `offers` within `step_count` wants, and excludes the rest from the range.
    fn take_offers(
        &mut self,
        offers: impl Iterator<Item = Offer>,
        selection: OfferSelection,
        limit: usize,
        step_count: usize,
    ) -> Vec<Offer> {
        let (mut page, mut want_count) = (Vec::new(), 0);
        for offer in offers {
            if page.len() == limit || want_count >= step_count {
                match selection.order {
                    Order::OldestFirst => self.last = offer.offer_id.post_revision().0 - 1,
                    Order::NewestFirst => self.first = offer.offer_id.post_revision().0 + 1,
                }
                break;
            }
            want_count += offer.wants.len();
            page.extend(
                Some(offer).filter(|offer| selection.includes_closed || offer.status == OfferStatus::Open),
            );
        }
        page
    }
}

/// Puts `items`, which are oldest first, in `order`.
fn apply_order<T>(order: Order, items: impl IntoIterator<Item = T>) -> Vec<T> {
    let mut items = Vec::from_iter(items);
    if order == Order::NewestFirst {
        items.reverse();
    }
    items
}

fn list_keys(
    view: &HistoryView,
    keys: RangeInclusive<HistoryKey>,
    count: usize,
) -> ReadResult<Vec<HistoryKey>> {
    let mut found_keys = Vec::new();
    view.scan_range(keys, |entry| {
        found_keys.push(entry.key);
        if found_keys.len() == count { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    Ok(found_keys)
}

impl ShardState {
    pub(crate) fn plan_member_offers(
        &self,
        revision: Revision,
        scan: Scan,
        selection: OfferSelection,
        step_count: usize,
    ) -> QueryPlan {
        let (slot, limit, OfferSelection { member_id, order, .. }) =
            (scan.cursor.slot, scan.limit as usize, selection);
        let remaining = PageRange::from_cursor(scan.cursor, order, 0..=revision.0);
        let mut range = remaining;
        if range.is_empty() {
            return QueryPlan::Reply(range.build_reply(remaining, slot, ScanItems::Offers(Vec::new())));
        }
        let scan_records = |range: PageRange| {
            let records = self.offers.scan_offers(
                OfferId::new(Revision(range.first), slot),
                (!selection.is_closed_in_slot).then_some(member_id),
                revision,
            );
            records.take_while(move |record| record.offer_id().post_revision().0 <= range.last)
        };
        if order == Order::NewestFirst {
            let Ok(()) = range.keep_newest::<Infallible>(step_count, |range, count| {
                Ok(scan_records(range)
                    .take(count)
                    .map(|record| record.offer_id().post_revision().0)
                    .collect())
            });
        }
        // These are the open offers, and those that closed within `revision_retention_ms`.
        let records = apply_order(order, scan_records(range).take(step_count + 1));
        let offers = records.iter().map(|record| record.to_stored_offer().into_offer());
        let mut offers = range.take_offers(offers, selection, limit, step_count);
        if !selection.includes_closed {
            return QueryPlan::Reply(range.build_reply(remaining, slot, ScanItems::Offers(offers)));
        }
        if self.can_closed_offers_expire() {
            offers.retain(|offer| offer.status == OfferStatus::Open);
        }
        let is_retained = self.metadata.horizons.build_retention_filter(self.metadata.horizons.fill_time);
        self.plan_read(DiskLane::Read, move |history| {
            let mut range = range;
            let entries = find_closed_offers(history, slot, selection, &is_retained, &mut range)?;
            let stored =
                offers.iter().map(|offer| (offer.offer_id.post_revision().0, OfferSource::Store(offer)));
            let sources = BTreeMap::from_iter(
                entries
                    .iter()
                    .map(|entry| (entry.as_entry().key.high, OfferSource::History(entry)))
                    .chain(stored),
            );
            let sources = apply_order(order, sources.range(range.first..=range.last));
            let mut offers = range.take_offers(
                sources.iter().map(|(_, source)| source.to_offer()),
                selection,
                limit,
                step_count,
            );
            offers.retain(|offer| !selection.is_closed_in_slot || offer.status != OfferStatus::Open);
            Ok(range.build_reply(remaining, slot, ScanItems::Offers(offers)))
        })
    }
}

enum OfferSource<'a> {
    Store(&'a Offer),
    History(&'a OwnedEntry),
}

impl OfferSource<'_> {
    fn to_offer(&self) -> Offer {
        match *self {
            Self::Store(offer) => offer.clone(),
            Self::History(entry) => decode_closed_offer(entry.as_entry()).into_offer(),
        }
    }
}

/// Shortens `range` to what one page may visit, and returns the member's offers in it whose closing `is_retained`.
fn find_closed_offers(
    history: &HistoryReader,
    slot: Slot,
    selection: OfferSelection,
    is_retained: impl Fn(Revision, UnixMillis) -> bool,
    range: &mut PageRange,
) -> ReadResult<Vec<OwnedEntry>> {
    let slots = SlotSet::from_iter([slot]);
    let build_keys = |range: PageRange| {
        Table::ClosedOffers.build_key(slot, range.first, 0)
            ..=Table::ClosedOffers.build_key(slot, range.last, 0)
    };
    if selection.order == Order::NewestFirst {
        range.first = range.first.max(history.find_window_start(slot, range.last)?);
    }
    // An offer can close at any time after its post.
    let view = history.select_revisions(&slots, &(range.first..=u64::MAX))?;
    if selection.order == Order::NewestFirst {
        range.keep_newest(MAX_VISITED_OFFER_COUNT / 4, |range, count| {
            list_keys(&view, build_keys(range), count).map(|keys| keys.iter().map(|key| key.high).collect())
        })?;
    }
    let (mut entries, mut visited_count) = (Vec::new(), 0);
    let next_revision = view.scan_range(build_keys(*range), |entry| {
        if visited_count == MAX_VISITED_OFFER_COUNT {
            return ControlFlow::Break(entry.key.high);
        }
        visited_count += 1;
        if (selection.is_closed_in_slot || get_offer_member(entry) == selection.member_id)
            && is_retained(Revision(entry.revision), entry.time_ms)
        {
            entries.push(entry.into());
        }
        ControlFlow::Continue(())
    })?;
    range.last = next_revision.map_or(range.last, |revision| revision - 1);
    Ok(entries)
}

pub(crate) fn read_member_fills(
    history: &HistoryReader,
    revision: Revision,
    scan: Scan,
    selection: FillSelection,
    time_boundaries: &BTreeSet<u64>,
) -> ReadResult<ShardReply> {
    let FillSelection { member_id, order, after_revision, start_time, end_time } = selection;
    let (slot, limit, mut fills) = (scan.cursor.slot, scan.limit as usize, Vec::new());
    let remaining =
        PageRange::from_cursor(scan.cursor, order, after_revision.0.saturating_add(1)..=revision.0);
    let (mut range, slots) = (remaining, SlotSet::from_iter([slot]));
    if range.is_empty() {
        return Ok(range.build_reply(remaining, slot, ScanItems::Fills(fills)));
    }
    // The search by time needs revisions whose log time does not decrease.
    if (start_time, end_time) != (0, UnixMillis::MAX) {
        range = range.select_first_part(order, time_boundaries);
    }
    let monotonic_range = range;
    let build_keys = |range: PageRange| {
        build_fill_key(slot, member_id, Revision(range.first))
            ..=build_fill_key(slot, member_id, Revision(range.last))
    };
    let (view, scanned) = match order {
        Order::OldestFirst => {
            let (view, last_revision) =
                history.select_window(&slots, Revision(range.first)..=Revision(range.last))?;
            range.last = last_revision.0;
            let first = find_revision_at_time(&view, build_keys, range, start_time)?;
            (view, PageRange { first, ..range })
        }
        Order::NewestFirst => {
            range.first = range.first.max(history.find_window_start(slot, range.last)?);
            let view = history.select_revisions(&slots, &(range.first..=range.last))?;
            let mut scanned = range;
            if end_time < UnixMillis::MAX {
                scanned.last = find_revision_at_time(&view, build_keys, range, end_time)? - 1;
            }
            if !scanned.is_empty() {
                scanned.keep_newest(limit, |range, count| {
                    list_keys(&view, build_keys(range), count)
                        .map(|keys| keys.iter().map(|key| key.low).collect())
                })?;
            }
            range.first = scanned.first;
            (view, scanned)
        }
    };
    if !scanned.is_empty() {
        let next_revision = view.scan_range(build_keys(scanned), |entry| {
            if fills.len() == limit {
                return ControlFlow::Break(entry.revision);
            }
            fills.push(decode_fill(entry));
            ControlFlow::Continue(())
        })?;
        range.last = next_revision.map_or(range.last, |revision| revision - 1);
    }
    // The page starts within the time range, so a fill outside it is beyond its other end, as all later ones are.
    if fills.extract_if(.., |fill| !(start_time..end_time).contains(&fill.committed_at)).count() > 0 {
        range = monotonic_range;
    }
    Ok(range.build_reply(remaining, slot, ScanItems::Fills(apply_order(order, fills))))
}

/// Returns a revision that separates the fills in `range` before `time` from the others. Their times must ascend.
fn find_revision_at_time(
    view: &HistoryView,
    build_keys: impl Fn(PageRange) -> RangeInclusive<HistoryKey>,
    range: PageRange,
    time: UnixMillis,
) -> ReadResult<u64> {
    let (mut low, mut high, mut probe) = (range.first, range.last + 1, range.first);
    while low < high && time > 0 {
        let keys = build_keys(PageRange { first: probe, last: high - 1 });
        match view.scan_range(keys, |entry| ControlFlow::Break((entry.revision, entry.time_ms)))? {
            Some((revision, committed_at)) if committed_at < time => low = revision + 1,
            _ => high = probe,
        }
        probe = low.midpoint(high);
    }
    Ok(low)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn newest_first_ranges_cover_dense_and_sparse_items_within_the_limit() {
        let revisions = Vec::from_iter((1..3000).chain([1 << 30]).chain((1 << 40)..(1 << 40) + 1000));
        let list_revisions = |range: PageRange, count| {
            let matches =
                revisions.iter().copied().filter(|revision| (range.first..=range.last).contains(revision));
            Ok::<Vec<_>, Infallible>(matches.take(count).collect())
        };
        let (mut last, mut page_sizes) = (1 << 50, Vec::new());
        while last > 0 {
            let mut range = PageRange { first: 1, last };
            range.keep_newest(100, list_revisions).unwrap();
            page_sizes.push(list_revisions(range, usize::MAX).unwrap().len());
            last = range.first - 1;
        }
        assert_eq!(
            (page_sizes.iter().sum::<usize>(), page_sizes.iter().max()),
            (revisions.len(), Some(&100))
        );
        assert!(page_sizes.len() <= 41, "{page_sizes:?}");
    }
}
