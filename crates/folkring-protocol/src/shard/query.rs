//! Executes one query at a retained revision.

use std::ops::ControlFlow;

use folkring_book::columns::Encoder;
use folkring_book::store::{OfferRecord, StoredOffer};
use folkring_book::{MemberId, OfferId, Revision, Slot};
use folkring_storage::{HistoryView, Indexing, Lookup, Result};

use super::history::{
    build_closed_offer_key, build_fill_key, build_receipt_range, decode_closed_offer, decode_fill,
    decode_receipt, parse_key, parse_receipt_key, read_closed_offer,
};
use super::state::ShardState;
use crate::DiskLane;
use crate::Settings;
use crate::map::SlotSet;
use crate::query::{ColumnChunk, Scan, ScanCursor, ScanItems, ScanTable, ShardQuery, ShardReply};

/// Each slot of a fills scan costs a seek in every run. One query makes about this many.
const MAX_FILL_SCAN_SEEK_COUNT: usize = 1024;

pub enum QueryPlan {
    Reply(ShardReply),
    Read(DiskLane, Box<dyn FnOnce() -> Result<ShardReply> + Send>),
}

pub fn get_slot_start(slot: Slot) -> ScanCursor {
    ScanCursor { slot, key: (0, 0) }
}

impl ShardState {
    /// `shard_step_count` bounds the items that a scan visits.
    pub fn plan_query(&self, revision: Revision, query: ShardQuery, settings: &Settings) -> QueryPlan {
        let step_count = settings.shard_step_count;
        let oldest_revision = self.offers.oldest_revision();
        // Fills and receipts never change, so they can be read at any revision.
        let reads_offers = match query {
            ShardQuery::Scan(scan) => !matches!(scan.table, ScanTable::Fills | ScanTable::MemberFills(_)),
            ShardQuery::Offers(_) => true,
            ShardQuery::Receipts { .. } => false,
        };
        if reads_offers && revision < oldest_revision {
            return QueryPlan::Reply(ShardReply::RevisionExpired { oldest_revision });
        }
        let required_revision = if reads_offers { revision } else { self.revision() };
        let find_receipt_position = |revision| self.metadata.horizons.find_receipt_position(revision);
        let can_read = |slot| self.slots().can_read_at(slot, required_revision);
        match query {
            ShardQuery::Offers(offer_ids) if offer_ids.iter().all(|offer_id| can_read(offer_id.slot())) => {
                self.plan_offer_lookup(revision, offer_ids)
            }
            ShardQuery::Scan(scan) if scan.cursor.slot < scan.end_slot && can_read(scan.cursor.slot) => {
                let mut slots = (scan.cursor.slot.0..scan.end_slot.0).map(Slot);
                let end_slot = slots.find(|&slot| !can_read(slot)).unwrap_or(scan.end_slot);
                let limit = scan.limit.clamp(1, step_count as u32);
                self.plan_scan(revision, Scan { end_slot, limit, ..scan }, step_count)
            }
            ShardQuery::Receipts { after_revision, .. }
                if find_receipt_position(after_revision) > after_revision =>
            {
                QueryPlan::Reply(ShardReply::RevisionExpired {
                    oldest_revision: find_receipt_position(after_revision),
                })
            }
            ShardQuery::Receipts { slots, after_revision, limit } if slots.is_subset(&self.slots().held) => {
                let limit = (limit as usize).clamp(1, step_count);
                self.plan_read(DiskLane::Read, move |history| {
                    read_receipts(history, &slots, after_revision, revision, limit)
                })
            }
            _ => QueryPlan::Reply(ShardReply::Unavailable),
        }
    }

    pub fn plan_read(
        &self,
        lane: DiskLane,
        read_reply: impl FnOnce(&HistoryView) -> Result<ShardReply> + Send + 'static,
    ) -> QueryPlan {
        let history = self.history.create_view();
        QueryPlan::Read(lane, Box::new(move || read_reply(&history)))
    }

    fn plan_offer_lookup(&self, revision: Revision, mut offer_ids: Vec<OfferId>) -> QueryPlan {
        let horizon = self.metadata.horizons.fill_time;
        offer_ids.retain(|offer_id| offer_id.post_revision() <= revision);
        let (mut offers, mut reads) = (Vec::with_capacity(offer_ids.len()), Vec::new());
        for (index, offer_id) in offer_ids.into_iter().enumerate() {
            let offer = self.offers.get_offer_at(offer_id, revision).map(|record| record.to_stored_offer());
            // An offer that is not in the store was closed before every readable revision.
            offers.push(offer.or_else(|| {
                match self.history.look_up_key(build_closed_offer_key(offer_id), Indexing::Point) {
                    Lookup::Found(value) => decode_closed_offer(value, horizon),
                    Lookup::Absent => None,
                    Lookup::NeedsRead(candidate_runs) => {
                        reads.push((index, offer_id, candidate_runs));
                        None
                    }
                }
            }));
        }
        let build_reply = |offers: Vec<Option<StoredOffer>>| {
            ShardReply::Offers(offers.into_iter().flatten().map(StoredOffer::into_offer).collect())
        };
        if reads.is_empty() {
            return QueryPlan::Reply(build_reply(offers));
        }
        let read_reply = move || {
            for (index, offer_id, candidate_runs) in reads {
                offers[index] = read_closed_offer(&candidate_runs, offer_id, horizon)?;
            }
            Ok(build_reply(offers))
        };
        QueryPlan::Read(DiskLane::Read, Box::new(read_reply))
    }

    fn plan_scan(&self, revision: Revision, scan: Scan, step_count: usize) -> QueryPlan {
        match scan.table {
            ScanTable::Offers | ScanTable::MemberOffers(_) => {
                let mut offers = Vec::new();
                let next_cursor = self.visit_open_offers(revision, &scan, step_count, |offer| {
                    offers.push(offer.into_offer());
                });
                QueryPlan::Reply(ShardReply::Scan { items: ScanItems::Offers(offers), next_cursor })
            }
            ScanTable::OfferColumns => {
                let mut encoder = Encoder::default();
                let next_cursor = self.visit_open_offers(revision, &scan, step_count, |offer| {
                    encoder.push_offer(&offer.into_offer());
                });
                let offer_count = encoder.count_entries() as u32;
                let (columns, public_length) = encoder.take_columns();
                let chunk = (offer_count > 0).then(|| ColumnChunk {
                    offer_count,
                    columns: columns.into(),
                    public_length,
                });
                QueryPlan::Reply(ShardReply::Scan {
                    items: ScanItems::OfferColumns(Vec::from_iter(chunk)),
                    next_cursor,
                })
            }
            ScanTable::Fills => {
                self.plan_read(DiskLane::Background, move |history| read_fills(history, revision, scan))
            }
            ScanTable::MemberFills(_) => {
                self.plan_read(DiskLane::Read, move |history| read_fills(history, revision, scan))
            }
            ScanTable::Backup => self.plan_export(revision, scan),
        }
    }

    /// Visits up to `scan.limit` open offers, and returns the cursor at which to continue. It stops earlier
    /// after `step_count` units of work: one for each closed offer and one for each want.
    pub fn visit_open_offers(
        &self,
        revision: Revision,
        scan: &Scan,
        step_count: usize,
        mut visit_offer: impl FnMut(StoredOffer),
    ) -> ScanCursor {
        let member_id =
            if let ScanTable::MemberOffers(member_id) = scan.table { Some(member_id) } else { None };
        let (mut offer_count, mut work_count) = (0, 0);
        // A client's page token can hold any key.
        let mut first_revision = Revision(scan.cursor.key.min((0, revision.next().0)).1);
        for slot in (scan.cursor.slot.0..scan.end_slot.0).map(Slot) {
            let first_id = OfferId::new(std::mem::take(&mut first_revision), slot);
            for record in self.offers.scan_offers(first_id, member_id, revision) {
                if offer_count >= scan.limit || work_count >= step_count {
                    return ScanCursor { slot, key: (0, record.offer_id().post_revision().0) };
                }
                let offer = record.is_open().then(|| OfferRecord::to_stored_offer(&record));
                work_count += offer.as_ref().map_or(1, |offer| offer.wants.len());
                if let Some(offer) = offer {
                    offer_count += 1;
                    visit_offer(offer);
                }
            }
        }
        get_slot_start(scan.end_slot)
    }
}

/// The cursor's key is a member id and a revision.
fn read_fills(history: &HistoryView, revision: Revision, scan: Scan) -> Result<ShardReply> {
    let (first_member, last_member) = match scan.table {
        ScanTable::MemberFills(member_id) => (member_id, member_id),
        _ => (MemberId(0), MemberId(u64::MAX)),
    };
    let slot_count = MAX_FILL_SCAN_SEEK_COUNT.div_ceil(history.get_run_count() + 1);
    let end_slot = scan.end_slot.min(Slot(scan.cursor.slot.0 + slot_count as u16));
    let build_range = |slot: Slot| {
        let cursor_key = if slot == scan.cursor.slot { scan.cursor.key } else { (0, 0) };
        let (member_id, first_revision) = cursor_key.max((first_member.0, 0));
        build_fill_key(slot, MemberId(member_id), Revision(first_revision))
            ..=build_fill_key(slot, last_member, revision)
    };
    let ranges: Vec<_> = (scan.cursor.slot.0..end_slot.0).map(Slot).map(build_range).collect();
    let (mut fills, mut visited_count) = (Vec::new(), 0);
    let next_cursor = history.scan_ranges(&ranges, |entry| {
        if visited_count == scan.limit {
            let (slot, _) = parse_key(entry.key);
            return ControlFlow::Break(ScanCursor { slot, key: (entry.key.high, entry.key.low) });
        }
        visited_count += 1;
        fills.extend(Some(decode_fill(entry.value)).filter(|fill| fill.revision <= revision));
        ControlFlow::Continue(())
    })?;
    let next_cursor = next_cursor.unwrap_or(get_slot_start(end_slot));
    Ok(ShardReply::Scan { items: ScanItems::Fills(fills), next_cursor })
}

fn read_receipts(
    history: &HistoryView,
    slots: &SlotSet,
    after_revision: Revision,
    revision: Revision,
    limit: usize,
) -> Result<ShardReply> {
    let mut receipts = Vec::new();
    if after_revision >= revision {
        return Ok(ShardReply::Receipts { receipts, last_revision: revision });
    }
    let mut visited_count = 0;
    let last_revision =
        history.scan_range(build_receipt_range(after_revision.next()..=revision), |entry| {
            let (receipt_revision, slot) = parse_receipt_key(entry.key);
            if visited_count == limit {
                return ControlFlow::Break(Revision(receipt_revision.0 - 1));
            }
            visited_count += 1;
            if slots.contains(slot) {
                receipts.push(decode_receipt(entry.value));
            }
            ControlFlow::Continue(())
        })?;
    Ok(ShardReply::Receipts { receipts, last_revision: last_revision.unwrap_or(revision) })
}
