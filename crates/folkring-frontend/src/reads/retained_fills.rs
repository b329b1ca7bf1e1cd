//! The listing of all fills in a cluster whose fills expire.
//!
//! A listing by member has the legs of a loop on different pages, and the loop may expire between those. This one is in
//! revision order and has each loop on one page, so it can continue however far the fill horizon has advanced.

use folkring_api::v1;
use folkring_book::{MemberFill, Receipt, Revision, Slot};
use folkring_gateway::{ReadError, ReadRequest, ReadResponse};
use folkring_wire::map::TimeFloors;
use folkring_wire::query::{Scan, ScanCursor, ScanTable};
use rustc_hash::FxHashSet;

use crate::Service;
use crate::auth::Caller;
use crate::background::Urgency;
use crate::error::ApiResult;
use crate::page_token::PageToken;

/// The state of a listing. Its page token holds all but `time_floors`.
pub(super) struct RetainedFillListing {
    /// That of the first page, and never 0.
    fill_horizon: u64,
    time_floors: TimeFloors,
    after_revision: Revision,
    end_revision: Revision,
}

impl RetainedFillListing {
    fn to_token(&self) -> PageToken {
        PageToken {
            table: ScanTable::Fills { fill_horizon: self.fill_horizon },
            revision: self.end_revision,
            cursor: ScanCursor { slot: Slot(0), key: (self.after_revision.0, 0) },
        }
    }

    fn contains_fill(&self, record: &MemberFill) -> bool {
        record.revision <= self.end_revision
            && self.time_floors.compute_retention_time(record.revision, record.committed_at)
                >= self.fill_horizon
    }
}

impl Service {
    /// Returns `None` if the cluster had no fill horizon at the listing's first page.
    pub(super) async fn open_retained_fills(
        &self,
        page_token: &str,
    ) -> ApiResult<Option<RetainedFillListing>> {
        let scan = Scan::new(ScanTable::Fills { fill_horizon: 0 }, 1);
        if page_token.is_empty() {
            let (fill_horizon @ 1.., time_floors) = self.read_fill_horizon(Slot(0)).await? else {
                return Ok(None);
            };
            let (after_revision, end_revision) = (Revision(0), self.read_revision().await?);
            return Ok(Some(RetainedFillListing { fill_horizon, time_floors, after_revision, end_revision }));
        }
        let PageToken { table, revision: end_revision, cursor } = PageToken::decode(page_token, &scan)?;
        let ScanTable::Fills { fill_horizon: fill_horizon @ 1.. } = table else { return Ok(None) };
        // A scan refuses the token of another restore epoch.
        if !end_revision.is_in_epoch(self.core.view.borrow().map.epoch) {
            return Ok(None);
        }
        let (time_floors, after_revision) =
            (self.read_fill_horizon(Slot(0)).await?.1, Revision(cursor.key.0));
        Ok(Some(RetainedFillListing { fill_horizon, time_floors, after_revision, end_revision }))
    }

    /// Whether `fill_retention_ms` may have removed fills and closed offers of `slot`.
    pub(super) async fn has_fill_horizon(&self, slot: Slot) -> ApiResult<bool> {
        Ok(self.read_fill_horizon(slot).await?.0 > 0)
    }

    /// A replica of `slot` states its horizon when it refuses a scan that has none.
    async fn read_fill_horizon(&self, slot: Slot) -> Result<(u64, TimeFloors), ReadError> {
        let (table, cursor) = (ScanTable::Fills { fill_horizon: 0 }, ScanCursor { slot, key: (0, 0) });
        let scan = Scan { table, cursor, end_slot: Slot(slot.0 + 1), limit: 1 };
        let request = ReadRequest::Scan { scan, revision: None };
        match self.core.try_read(request).await {
            Err(ReadError::FillsExpired { fill_horizon, time_floors }) => Ok((fill_horizon, time_floors)),
            result => result.map(|_| Default::default()),
        }
    }

    /// The page exceeds `limit` only if its first loop does.
    pub(super) async fn list_retained_fills(
        &self,
        caller: &Caller,
        listing: RetainedFillListing,
        limit: u32,
    ) -> ApiResult<v1::FillPage> {
        let (mut fills, mut last_revision) = self.read_stored_fills(&listing, limit).await?;
        fills.retain(|record| listing.contains_fill(record));
        if let Some(first_excess) = fills.get(limit as usize) {
            last_revision = Revision(first_excess.revision.0 - 1).max(fills[0].revision);
            fills.retain(|record| record.revision <= last_revision);
        }
        let references = self.read_references(None, &fills).await?;
        let expired_fills = fills.iter().filter(|record| !references.contains_key(&record.fill.offer_id));
        let expired_revisions = FxHashSet::from_iter(expired_fills.map(|record| record.revision));
        fills.retain(|record| !expired_revisions.contains(&record.revision));
        let next_page_token = (last_revision < listing.end_revision)
            .then(|| RetainedFillListing { after_revision: last_revision, ..listing }.to_token().encode());
        Ok(v1::FillPage {
            fills: self.encode_fills(caller, Urgency::Listing(None), fills, references).await?,
            next_page_token: next_page_token.unwrap_or_default(),
        })
    }

    /// Skips the revisions of which a shard has deleted fills. Returns the next fills in revision order, and the revision up
    /// to which they are complete.
    async fn read_stored_fills(
        &self,
        &RetainedFillListing { mut after_revision, end_revision, .. }: &RetainedFillListing,
        limit: u32,
    ) -> Result<(Vec<MemberFill>, Revision), ReadError> {
        let limit = limit.min(self.compute_receipt_step_length() as u32);
        while after_revision < end_revision {
            let request = ReadRequest::Receipts { after_revision, limit, includes_owner_fills: true };
            match self.core.try_read(request).await {
                Ok(ReadResponse::Receipts { receipts, owner_fills: mut fills, last_revision })
                    if last_revision > after_revision =>
                {
                    fills.extend(receipts.iter().flat_map(Receipt::list_member_fills));
                    fills.sort_by_key(|record| record.revision);
                    return Ok((fills, last_revision));
                }
                Ok(_) => return Err(ReadError::Unavailable),
                Err(
                    ReadError::RevisionExpired { oldest_revision, .. }
                    | ReadError::Restored { next_position: oldest_revision, .. },
                ) if oldest_revision > after_revision => {
                    after_revision = oldest_revision;
                }
                Err(error) => return Err(error),
            }
        }
        Ok((Vec::new(), end_revision))
    }
}
