//! Reads of fills: a member's, everyone's at one revision, and the stream of all in revision order.
//!
//! A stored fill has no `client_reference` or `offer_key`. Each page takes them from the offers. An offer closes after its fills, so a
//! fill whose offer is missing has passed `fill_retention_ms` too.

use folkring_api::{Timestamp, v1};
use folkring_book::{CompactString, MemberFill, MemberId, OfferId, Receipt, Revision, UnixMillis};
use folkring_gateway::{ReadError, ReadRequest, ReadResponse};
use folkring_wire::query::{FillSelection, ScanItems, ScanTable};
use futures::{StreamExt, TryStreamExt};
use rustc_hash::FxHashMap;

use super::{OFFERS_PER_STEP, Page, parse_order, read_core, resolve_page_size};
use crate::Service;
use crate::auth::Caller;
use crate::background::Urgency;
use crate::error::{ApiError, ApiResult};

const CONCURRENT_STEP_COUNT: usize = 4;

/// The `client_reference` and the `offer_key` of each offer.
type References = FxHashMap<OfferId, (CompactString, CompactString)>;

/// The revision of the last of `fills` whose offer is missing.
fn find_last_expired_fill(fills: &[MemberFill], references: &References) -> Option<Revision> {
    let expired_fills = fills.iter().filter(|record| !references.contains_key(&record.fill.offer_id));
    expired_fills.map(|record| record.revision).max()
}

fn take_fills(items: ScanItems) -> Vec<MemberFill> {
    let ScanItems::Fills(fills) = items else { unreachable!("a fill table holds fills") };
    fills
}

/// Commit times are whole milliseconds, so rounding up selects the same fills as the exact time.
fn decode_time_bound(field: &str, time: Option<Timestamp>) -> ApiResult<Option<UnixMillis>> {
    let Some(Timestamp { seconds, nanos }) = time else { return Ok(None) };
    if !(0..1_000_000_000).contains(&nanos) {
        return Err(ApiError::invalid_argument(format!(
            "{field}.nanos {nanos} is outside the range 0 to 999999999"
        )));
    }
    Ok(Some(
        seconds.saturating_mul(1000).saturating_add((i64::from(nanos) + 999_999) / 1_000_000).max(0) as u64
    ))
}

impl Service {
    pub async fn list_member_fills(
        &self,
        caller: &Caller,
        request: v1::ListMemberFillsRequest,
    ) -> ApiResult<v1::FillPage> {
        let member_id = MemberId(request.member_id);
        caller.check_member_access(member_id)?;
        let table = ScanTable::MemberFills(FillSelection {
            member_id,
            order: parse_order(&request.order)?,
            after_revision: Revision(request.after_revision),
            start_time: decode_time_bound("start_time", request.start_time)?.unwrap_or(0),
            end_time: decode_time_bound("end_time", request.end_time)?.unwrap_or(UnixMillis::MAX),
        });
        let page = self.read_page(table, None, request.page_size, &request.page_token).await?;
        let mut fills = take_fills(page.items);
        let references = self.read_references(Some(page.revision), &fills).await?;
        fills.retain(|record| references.contains_key(&record.fill.offer_id));
        Ok(v1::FillPage {
            fills: self.encode_fills(caller, Urgency::Listing(None), fills, references).await?,
            next_page_token: page.next_page_token,
        })
    }

    pub async fn list_fills(
        &self,
        caller: &Caller,
        request: v1::ListFillsRequest,
    ) -> ApiResult<v1::FillPage> {
        caller.check_history_access()?;
        if let Some(listing) = self.open_retained_fills(&request.page_token).await? {
            return self.list_retained_fills(caller, listing, resolve_page_size(request.page_size)).await;
        }
        let mut is_last_attempt = false;
        loop {
            let table = ScanTable::Fills { fill_horizon: 0 };
            let Page { items, next_page_token, .. } =
                self.read_page(table, None, request.page_size, &request.page_token).await?;
            let fills = take_fills(items);
            let references = self.read_references(None, &fills).await?;
            // If the fill horizon has advanced since the scan, another scan notices it. Omitting only the fills without
            // an offer would split their loops.
            if is_last_attempt || find_last_expired_fill(&fills, &references).is_none() {
                return Ok(v1::FillPage {
                    fills: self.encode_fills(caller, Urgency::Listing(None), fills, references).await?,
                    next_page_token,
                });
            }
            is_last_attempt = true;
        }
    }

    pub async fn read_fill_stream(
        &self,
        caller: &Caller,
        request: v1::ReadFillStreamRequest,
    ) -> ApiResult<v1::FillStreamPage> {
        caller.check_history_access()?;
        let (after_revision, limit) =
            (Revision(request.after_revision), resolve_page_size(request.page_size));
        let (receipts, mut fills, mut last_revision) =
            self.read_receipts(after_revision, limit, true).await?;
        fills.extend(receipts.iter().flat_map(Receipt::list_member_fills));
        fills.sort_by_key(|fill| fill.revision);
        if let Some(last_fill) = fills.get(limit as usize - 1) {
            last_revision = last_fill.revision;
            fills.retain(|fill| fill.revision <= last_revision);
        }
        let references = self.read_references(None, &fills).await?;
        if let Some(oldest_revision) = find_last_expired_fill(&fills, &references) {
            return Err(ReadError::RevisionExpired { revision: after_revision, oldest_revision }.into());
        }
        let urgency = Urgency::from_commit_times(fills.iter().map(|record| record.committed_at));
        Ok(v1::FillStreamPage {
            fills: self.encode_fills(caller, urgency, fills, references).await?,
            last_revision: last_revision.0,
        })
    }

    /// Returns the references that the offers of `fills` have at `recent_revision`, by default the current one.
    pub(super) async fn read_references(
        &self,
        recent_revision: Option<Revision>,
        fills: &[MemberFill],
    ) -> ApiResult<References> {
        let revision = match recent_revision {
            None if !fills.is_empty() => Some(self.read_revision().await?),
            revision => revision,
        };
        let mut offer_ids = Vec::from_iter(fills.iter().map(|record| record.fill.offer_id));
        // Each step then concerns few slots.
        offer_ids.sort_unstable_by_key(|&offer_id| (offer_id.slot(), offer_id));
        offer_ids.dedup();
        let steps = Vec::from_iter(offer_ids.chunks(OFFERS_PER_STEP).map(<[_]>::to_vec));
        let read_step = |offer_ids| async move {
            let request = ReadRequest::OffersWithoutWants { offer_ids, revision };
            read_core!(let ReadResponse::Offers { offers, .. } = self, request);
            ApiResult::Ok(Vec::from_iter(
                offers.into_iter().map(|offer| (offer.offer_id, (offer.client_reference, offer.offer_key))),
            ))
        };
        let references = futures::stream::iter(steps).map(read_step).buffer_unordered(CONCURRENT_STEP_COUNT);
        Ok(References::from_iter(references.try_concat().await?))
    }

    pub(super) async fn encode_fills(
        &self,
        caller: &Caller,
        urgency: Urgency,
        mut fills: Vec<MemberFill>,
        references: References,
    ) -> ApiResult<Vec<v1::FillRecord>> {
        self.add_neighbours(&mut fills).await?;
        let encode_fill = move |record: MemberFill| {
            let (client_reference, offer_key) =
                references.get(&record.fill.offer_id).cloned().unwrap_or_default();
            let offer_key = (!offer_key.is_empty()).then(|| offer_key.into());
            v1::FillRecord { client_reference: client_reference.into(), offer_key, ..(&record).into() }
        };
        self.convert_records(caller, urgency, fills, |_| 1, encode_fill).await
    }
}
