//! How each kind of read starts, and how the shards' replies combine into its response.

use folkring_book::{Revision, SLOT_COUNT, Slot};
use folkring_wire::ClusterMap;
use folkring_wire::query::{Scan, ScanItems, ScanTable, ShardQuery, ShardReply};
use rustc_hash::FxHashMap;

use crate::calls::CallRequest;
use crate::{ReadRequest, ReadResponse};

/// A page ends early when its items reach about this size.
const MAX_PAGE_BYTES: usize = 2 << 20;

impl ReadRequest {
    /// The revision that the caller names, which must be committed.
    pub(crate) fn get_named_revision(&self) -> Option<Revision> {
        match *self {
            Self::Offers { revision, .. }
            | Self::OffersWithoutWants { revision, .. }
            | Self::Scan { revision, .. } => revision,
            Self::Log { after_revision }
            | Self::LogWithControls(_, after_revision)
            | Self::Receipts { after_revision, .. } => Some(after_revision),
            _ => None,
        }
    }

    /// Returns the response before any reply, and the call that completes it, for a read at `revision`.
    pub(crate) fn plan_read(
        &self,
        map: &ClusterMap,
        revision: Revision,
    ) -> (ReadResponse, Option<CallRequest>) {
        let (response, query) = match *self {
            Self::Offers { ref offer_ids, .. } => (
                ReadResponse::Offers { revision, offers: Vec::new() },
                Some(ShardQuery::Offers(offer_ids.clone())),
            ),
            Self::OffersWithoutWants { ref offer_ids, .. } => (
                ReadResponse::Offers { revision, offers: Vec::new() },
                Some(ShardQuery::OffersWithoutWants(offer_ids.clone())),
            ),
            Self::Scan { scan, .. } => {
                let is_valid = scan.cursor.slot < scan.end_slot && scan.end_slot.index() <= SLOT_COUNT;
                let items = match scan.table {
                    ScanTable::Offers | ScanTable::MemberOffers(_) => ScanItems::Offers(Vec::new()),
                    ScanTable::Fills { .. } | ScanTable::MemberFills(_) => ScanItems::Fills(Vec::new()),
                    ScanTable::Backup => ScanItems::Backup(Vec::new()),
                    ScanTable::OfferColumns => ScanItems::OfferColumns(Vec::new()),
                };
                (
                    ReadResponse::Scan { revision, items, next_cursor: None },
                    is_valid.then_some(ShardQuery::Scan(scan)),
                )
            }
            Self::Receipts { after_revision, limit, includes_owner_fills } => {
                // Proposal ids spread evenly, so each shard returns a little more than its share of the page.
                let share = limit / map.shards.len() as u32;
                let limit = limit.min(share + share.min(32) + 8);
                let query = ShardQuery::Receipts {
                    slots: (0..SLOT_COUNT as u16).map(Slot).collect(),
                    after_revision,
                    limit,
                    includes_owner_fills,
                };
                let response = ReadResponse::Receipts {
                    receipts: Vec::new(),
                    owner_fills: Vec::new(),
                    last_revision: revision.max(after_revision),
                };
                (response, (revision > after_revision).then_some(query))
            }
            Self::ReceiptsAt(ref revisions) => {
                let (slots, revisions) = ((0..SLOT_COUNT as u16).map(Slot).collect(), revisions.clone());
                (
                    ReadResponse::Receipts {
                        receipts: Vec::new(),
                        owner_fills: Vec::new(),
                        last_revision: revision,
                    },
                    Some(ShardQuery::ReceiptsAt { slots, revisions }),
                )
            }
            Self::Log { after_revision } => {
                return (
                    ReadResponse::Log(Vec::new()),
                    Some(CallRequest::Log { after_revision, with_controls: None }),
                );
            }
            Self::LogWithControls(since, after_revision) => {
                return (
                    ReadResponse::Log(Vec::new()),
                    Some(CallRequest::Log { after_revision, with_controls: Some(since) }),
                );
            }
            Self::Revision => (ReadResponse::Revision(revision), None),
            Self::Proposal { .. }
            | Self::Key { .. }
            | Self::Revocations
            | Self::ClusterStatus
            | Self::CancelSuspendedOffers(..)
            | Self::Admin(_) => {
                unreachable!("{self:?} has no revision")
            }
        };
        (response, query.map(|query| CallRequest::Query { revision, query }))
    }

    /// Adds one shard's reply to `response`, and returns the next call of a scan whose page is not full.
    pub(crate) fn merge_reply(&self, response: &mut ReadResponse, reply: ShardReply) -> Option<CallRequest> {
        match (self, response, reply) {
            (_, ReadResponse::Offers { offers, .. }, ShardReply::Offers(more)) => offers.extend(more),
            (
                _,
                ReadResponse::Receipts { receipts, owner_fills, last_revision },
                ShardReply::Receipts {
                    receipts: more,
                    owner_fills: more_fills,
                    last_revision: shard_revision,
                },
            ) => {
                receipts.extend(more);
                owner_fills.extend(more_fills);
                *last_revision = shard_revision.min(*last_revision);
            }
            (
                Self::Scan { scan, .. },
                ReadResponse::Scan { revision, items, next_cursor },
                ShardReply::Scan { items: more, next_cursor: cursor },
            ) => {
                items.append(more);
                *next_cursor = (cursor.slot < scan.end_slot).then_some(cursor);
                let (item_count, byte_count) = items.measure();
                let limit = scan.limit.saturating_sub(item_count as u32);
                if next_cursor.is_some() && limit > 0 && byte_count < MAX_PAGE_BYTES {
                    return Some(CallRequest::Query {
                        revision: *revision,
                        query: ShardQuery::Scan(Scan { cursor, limit, ..*scan }),
                    });
                }
            }
            (request, _, reply) => unreachable!("{reply:?} does not answer {request:?}"),
        }
        None
    }

    /// Orders the merged replies.
    pub(crate) fn finish_response(&self, response: &mut ReadResponse) {
        match (self, response) {
            (
                Self::Offers { offer_ids, .. } | Self::OffersWithoutWants { offer_ids, .. },
                ReadResponse::Offers { offers, .. },
            ) => {
                let offers_by_id: FxHashMap<_, _> =
                    offers.drain(..).map(|offer| (offer.offer_id, offer)).collect();
                offers.extend(offer_ids.iter().filter_map(|offer_id| offers_by_id.get(offer_id).cloned()));
            }
            (
                Self::Receipts { limit, .. },
                ReadResponse::Receipts { receipts, owner_fills, last_revision },
            ) => {
                receipts.sort_unstable_by_key(|receipt| receipt.revision);
                if let Some(first_excess) = receipts.get(*limit as usize) {
                    last_revision.0 = last_revision.0.min(first_excess.revision.0 - 1);
                }
                receipts.retain(|receipt| receipt.revision <= *last_revision);
                owner_fills.retain(|fill| fill.revision <= *last_revision);
                owner_fills.sort_unstable_by_key(|fill| fill.revision);
            }
            _ => {}
        }
    }
}
