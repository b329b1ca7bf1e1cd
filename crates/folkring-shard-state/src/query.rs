//! Executes one query at a retained revision.

use folkring_book::store::{OfferRecord, StoredOffer};
use folkring_book::{OfferId, Revision, Slot};
use folkring_compact::{Encoder, MAX_ROW_COUNT};
use folkring_history::decoding::decode_closed_offer;
use folkring_history::keys::build_closed_offer_key;
use folkring_history::listing::{find_receipts, read_all_fills, read_receipts};
use folkring_history::reader::{HistoryReader, ReadResult};
use folkring_role::DiskLane;
use folkring_storage::HistoryEntry;
use folkring_wire::Settings;
use folkring_wire::query::{
    ColumnChunk, MAX_REPLY_WANT_COUNT, Scan, ScanCursor, ScanItems, ScanTable, ShardQuery, ShardReply,
    get_slot_start,
};

use crate::member_listing::read_member_fills;
use crate::state::ShardState;

/// It is called again, with the archive, if it needs that.
pub type ReadReply = Box<dyn Fn(&HistoryReader) -> ReadResult<ShardReply> + Send>;

pub enum QueryPlan {
    Reply(ShardReply),
    Read(DiskLane, HistoryReader, ReadReply),
}

impl ShardState {
    /// `shard_step_count` bounds the items that a scan visits.
    pub fn plan_query(&self, revision: Revision, query: ShardQuery, settings: &Settings) -> QueryPlan {
        let step_count = settings.shard_step_count;
        let oldest_revision = self.offers.oldest_revision();
        // Fills and receipts never change, so they can be read at any revision.
        let reads_offers = match query {
            ShardQuery::Scan(scan) => {
                !matches!(scan.table, ScanTable::Fills { .. } | ScanTable::MemberFills(_))
            }
            ShardQuery::Offers(_) | ShardQuery::OffersWithoutWants(_) => true,
            ShardQuery::Receipts { .. } | ShardQuery::ReceiptsAt { .. } => false,
        };
        if let Some(reply) = self
            .check_restores(revision, &query)
            .filter(|_| reads_offers || matches!(query, ShardQuery::Receipts { .. }))
        {
            return QueryPlan::Reply(reply);
        }
        if reads_offers && revision < oldest_revision {
            return QueryPlan::Reply(ShardReply::RevisionExpired { oldest_revision });
        }
        let required_revision = if reads_offers { revision } else { self.revision() };
        let find_receipt_position = |revision| self.metadata.horizons.find_receipt_position(revision);
        let can_read = |slot| self.slots().can_read_at(slot, required_revision);
        let includes_wants = !matches!(query, ShardQuery::OffersWithoutWants(_));
        match query {
            ShardQuery::Offers(offer_ids) | ShardQuery::OffersWithoutWants(offer_ids)
                if offer_ids.iter().all(|offer_id| can_read(offer_id.slot())) =>
            {
                self.plan_offer_lookup(revision, offer_ids, includes_wants)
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
            ShardQuery::Receipts { slots, after_revision, limit, includes_owner_fills }
                if slots.is_subset(&self.slots().held) =>
            {
                let limit = (limit as usize).clamp(1, step_count);
                self.plan_read(DiskLane::Read, move |history| {
                    read_receipts(history, &slots, after_revision, revision, limit, includes_owner_fills)
                })
            }
            ShardQuery::ReceiptsAt { slots, revisions } if slots.is_subset(&self.slots().held) => self
                .plan_read(DiskLane::Read, move |history| {
                    let receipts = find_receipts(history, &slots, &revisions)?;
                    Ok(ShardReply::Receipts { receipts, owner_fills: Vec::new(), last_revision: revision })
                }),
            ShardQuery::Offers(offer_ids) | ShardQuery::OffersWithoutWants(offer_ids) => {
                self.refuse_query(required_revision, offer_ids.iter().map(|offer_id| offer_id.slot()))
            }
            ShardQuery::Scan(scan) => self.refuse_query(required_revision, [scan.cursor.slot].into_iter()),
            ShardQuery::Receipts { .. } | ShardQuery::ReceiptsAt { .. } => {
                QueryPlan::Reply(ShardReply::Unavailable)
            }
        }
    }

    /// A restore keeps the receipts up to its revision, but no earlier state of the offers.
    fn check_restores(&self, revision: Revision, query: &ShardQuery) -> Option<ShardReply> {
        let horizons = &self.metadata.horizons;
        let (position, is_receipt_position) = match *query {
            ShardQuery::Receipts { after_revision, .. } => (after_revision, true),
            _ => (revision, false),
        };
        let restored_revision = horizons.find_restored_revision(position)?;
        (!is_receipt_position || restored_revision < position).then(|| ShardReply::Restored {
            restored_revision,
            next_position: horizons.find_receipt_position(position),
        })
    }

    /// A pin can keep `revision` in the other slots after one of `slots` was copied here at a later revision. A retry of
    /// such a query would never succeed.
    fn refuse_query(&self, revision: Revision, slots: impl Iterator<Item = Slot>) -> QueryPlan {
        QueryPlan::Reply(match slots.filter_map(|slot| self.slots().find_first_revision(slot)).max() {
            Some(oldest_revision) if revision < oldest_revision => {
                ShardReply::RevisionExpired { oldest_revision }
            }
            _ => ShardReply::Unavailable,
        })
    }

    pub fn plan_read(
        &self,
        lane: DiskLane,
        read_reply: impl Fn(&HistoryReader) -> ReadResult<ShardReply> + Send + 'static,
    ) -> QueryPlan {
        QueryPlan::Read(lane, self.create_history_reader(), Box::new(read_reply))
    }

    /// If true, a query must take closed offers from the history, because the offer store lacks their closing time.
    pub(crate) fn can_closed_offers_expire(&self) -> bool {
        self.metadata.horizons.fill_time > 0
    }

    fn plan_offer_lookup(
        &self,
        revision: Revision,
        mut offer_ids: Vec<OfferId>,
        includes_wants: bool,
    ) -> QueryPlan {
        // Hiding by time makes the answer independent of when this replica compacts.
        let is_retained = self.metadata.horizons.build_retention_filter(self.metadata.horizons.fill_time);
        let decode_offer = |entry: HistoryEntry<'_>| {
            is_retained(Revision(entry.revision), entry.time_ms).then(|| decode_closed_offer(entry))
        };
        offer_ids.retain(|offer_id| offer_id.post_revision() <= revision);
        let (mut offers, mut reads) = (Vec::with_capacity(offer_ids.len()), Vec::new());
        let select_fields = move |offer: StoredOffer| match includes_wants {
            true => offer,
            false => StoredOffer { wants: Default::default(), ..offer },
        };
        let count_wants = |offer: &Option<StoredOffer>| offer.as_ref().map_or(0, |offer| offer.wants.len());
        let mut want_count = 0;
        for (index, offer_id) in offer_ids.into_iter().enumerate() {
            let record = self.offers.get_offer_at(offer_id, revision);
            let offer = record
                .filter(|record| record.is_open() || !self.can_closed_offers_expire())
                .map(|record| record.to_stored_offer());
            // An offer that is not in the store was closed before every readable revision.
            let offer = offer.or_else(|| {
                let entry = self.history.find_recent_entry(build_closed_offer_key(offer_id));
                reads.extend(entry.is_none().then_some((index, offer_id)));
                entry.and_then(decode_offer)
            });
            offers.push(offer.map(select_fields));
            want_count += count_wants(&offers[index]);
            if want_count > MAX_REPLY_WANT_COUNT {
                return QueryPlan::Reply(ShardReply::TooManyWants);
            }
        }
        let build_reply = move |offers: Vec<Option<StoredOffer>>| {
            if offers.iter().map(count_wants).sum::<usize>() > MAX_REPLY_WANT_COUNT {
                return ShardReply::TooManyWants;
            }
            ShardReply::Offers(offers.into_iter().flatten().map(StoredOffer::into_offer).collect())
        };
        if reads.is_empty() {
            return QueryPlan::Reply(build_reply(offers));
        }
        self.plan_read(DiskLane::Read, move |history| {
            let (mut offers, closed_offers) = (
                offers.clone(),
                history.read_closed_offers(&Vec::from_iter(reads.iter().map(|read| read.1)))?,
            );
            for (index, offer_id) in &reads {
                offers[*index] = closed_offers
                    .get(offer_id)
                    .filter(|closed| is_retained(closed.0.state.version, closed.1))
                    .map(|closed| select_fields(closed.0.clone()));
            }
            Ok(build_reply(offers))
        })
    }

    fn plan_scan(&self, revision: Revision, scan: Scan, step_count: usize) -> QueryPlan {
        let fill_time = self.metadata.horizons.fill_time;
        match scan.table {
            ScanTable::MemberOffers(selection) => {
                self.plan_member_offers(revision, scan, selection, step_count)
            }
            ScanTable::Offers => {
                let mut offers = Vec::new();
                let next_cursor = self.visit_open_offers(revision, &scan, step_count, |offer| {
                    offers.push(offer.into_offer());
                });
                QueryPlan::Reply(ShardReply::Scan { items: ScanItems::Offers(offers), next_cursor })
            }
            ScanTable::OfferColumns => {
                // An offer has a row and one per want, and the last offer can exceed the step.
                let (mut encoder, step_count) = (Encoder::default(), step_count.min(MAX_ROW_COUNT / 4));
                let next_cursor = self.visit_open_offers(revision, &scan, step_count, |offer| {
                    encoder.push_offer(&offer.into_offer());
                });
                let offer_count = encoder.count_entries() as u32;
                let want_count = encoder.count_rows() as u32 - offer_count;
                let (columns, public_length) = encoder.take_block();
                let chunk = (offer_count > 0).then(|| ColumnChunk {
                    offer_count,
                    want_count,
                    columns: columns.into(),
                    public_length,
                });
                QueryPlan::Reply(ShardReply::Scan {
                    items: ScanItems::OfferColumns(Vec::from_iter(chunk)),
                    next_cursor,
                })
            }
            ScanTable::Fills { fill_horizon } if fill_horizon < fill_time => {
                let time_floors = self.metadata.horizons.time_floors.clone();
                QueryPlan::Reply(ShardReply::FillsExpired { fill_horizon: fill_time, time_floors })
            }
            ScanTable::Fills { fill_horizon } => {
                let is_retained = self.metadata.horizons.build_retention_filter(fill_horizon);
                self.plan_read(DiskLane::Background, move |history| {
                    read_all_fills(history, revision, scan, &is_retained)
                })
            }
            ScanTable::MemberFills(mut selection) => {
                let is_retained = self.metadata.horizons.build_retention_filter(fill_time);
                // The search skips the expired fills, unless a floor retains some that have earlier times.
                if self.metadata.horizons.time_floors.iter().all(|(_, floor)| floor < fill_time) {
                    selection.start_time = selection.start_time.max(fill_time);
                }
                let time_boundaries = self.metadata.horizons.list_time_boundaries();
                self.plan_read(DiskLane::Read, move |history| {
                    let mut reply = read_member_fills(history, revision, scan, selection, &time_boundaries)?;
                    if let ShardReply::Scan { items: ScanItems::Fills(fills), .. } = &mut reply {
                        fills.retain(|fill| is_retained(fill.revision, fill.committed_at));
                    }
                    Ok(reply)
                })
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
        let (mut offer_count, mut work_count) = (0, 0);
        // A client's page token can hold any key.
        let mut first_revision = Revision(scan.cursor.key.min((0, revision.next().0)).1);
        for slot in (scan.cursor.slot.0..scan.end_slot.0).map(Slot) {
            let first_id = OfferId::new(std::mem::take(&mut first_revision), slot);
            for record in self.offers.scan_offers(first_id, None, revision) {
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
