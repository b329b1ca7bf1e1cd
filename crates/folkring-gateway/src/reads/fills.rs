//! Reads of fills: a member's, everyone's at one revision, and the stream of all in revision order.
//!
//! A stored fill has no `client_reference`. Each page takes them from the offers, which outlast their fills.

use folkring_api::{Timestamp, v1};
use folkring_book::{MemberFill, MemberId, Receipt, Revision, UnixMillis};
use folkring_protocol::gateway::{ReadRequest, ReadResponse};
use folkring_protocol::query::{FillSelection, ScanItems, ScanTable};
use futures::{StreamExt, TryStreamExt};
use rustc_hash::FxHashMap;

use super::{OFFERS_PER_STEP, Page, parse_order, read_core, resolve_page_size};
use crate::Service;
use crate::auth::Caller;
use crate::error::{ApiError, ApiResult};

const CONCURRENT_STEP_COUNT: usize = 4;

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

fn list_loop_fills(receipt: &Receipt) -> impl Iterator<Item = MemberFill> {
    let &Receipt { revision, committed_at, ref proposal_id, .. } = receipt;
    receipt.fills.iter().map(move |&fill| MemberFill {
        fill,
        revision,
        proposal_id: Some(proposal_id.clone()),
        committed_at,
    })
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
        self.encode_fill_page(Some(page.revision), page).await
    }

    pub async fn list_fills(
        &self,
        caller: &Caller,
        request: v1::ListFillsRequest,
    ) -> ApiResult<v1::FillPage> {
        caller.check_history_access()?;
        let page = self.read_page(ScanTable::Fills, None, request.page_size, &request.page_token).await?;
        self.encode_fill_page(None, page).await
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
        fills.extend(receipts.iter().flat_map(list_loop_fills));
        fills.sort_by_key(|fill| fill.revision);
        if let Some(last_fill) = fills.get(limit as usize - 1) {
            last_revision = last_fill.revision;
            fills.retain(|fill| fill.revision <= last_revision);
        }
        Ok(v1::FillStreamPage {
            fills: self.encode_fills(None, fills).await?,
            last_revision: last_revision.0,
        })
    }

    async fn encode_fill_page(
        &self,
        recent_revision: Option<Revision>,
        page: Page,
    ) -> ApiResult<v1::FillPage> {
        let ScanItems::Fills(fills) = page.items else { unreachable!("a fill table holds fills") };
        Ok(v1::FillPage {
            fills: self.encode_fills(recent_revision, fills).await?,
            next_page_token: page.next_page_token,
        })
    }

    /// Adds the references that the offers have at `recent_revision`, by default the current one.
    async fn encode_fills(
        &self,
        recent_revision: Option<Revision>,
        fills: Vec<MemberFill>,
    ) -> ApiResult<Vec<v1::FillRecord>> {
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
            read_core!(let ReadResponse::Offers { offers, .. } = self, ReadRequest::Offers { offer_ids, revision });
            ApiResult::Ok(Vec::from_iter(
                offers.into_iter().map(|offer| (offer.offer_id, offer.client_reference)),
            ))
        };
        let references = futures::stream::iter(steps).map(read_step).buffer_unordered(CONCURRENT_STEP_COUNT);
        let references = FxHashMap::from_iter(references.try_concat().await?);
        let encode_fill = move |record: MemberFill| v1::FillRecord {
            client_reference: references
                .get(&record.fill.offer_id)
                .map(ToString::to_string)
                .unwrap_or_default(),
            ..(&record).into()
        };
        self.convert_records(None, fills, |_| 1, encode_fill).await
    }
}
