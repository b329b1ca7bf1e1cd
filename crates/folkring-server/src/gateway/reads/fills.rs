//! Reads of fills: a member's, everyone's at one revision, and the stream of all in revision order.
//!
//! A stored fill has no `client_reference`. Each page takes them from the offers, which outlast their fills.

use folkring_api::v1;
use folkring_book::{MemberFill, MemberId, Revision};
use folkring_protocol::gateway::{ReadRequest, ReadResponse};
use folkring_protocol::query::{ScanItems, ScanTable};
use futures::{StreamExt, TryStreamExt};
use rustc_hash::FxHashMap;

use super::{OFFERS_PER_STEP, Page, read_core};
use crate::gateway::Service;
use crate::gateway::auth::Caller;
use crate::gateway::error::ApiResult;

const CONCURRENT_STEP_COUNT: usize = 4;

impl Service {
    pub async fn list_member_fills(
        &self,
        caller: &Caller,
        request: v1::ListMemberFillsRequest,
    ) -> ApiResult<v1::FillPage> {
        let member_id = MemberId(request.member_id);
        caller.check_member_access(member_id)?;
        let table = ScanTable::MemberFills(member_id);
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

    async fn encode_fill_page(
        &self,
        recent_revision: Option<Revision>,
        page: Page,
    ) -> ApiResult<v1::FillPage> {
        let ScanItems::Fills(fills) = page.items else { unreachable!("a fill table holds fills") };
        Ok(v1::FillPage {
            fills: self.encode_fills(recent_revision, &fills).await?,
            next_page_token: page.next_page_token,
        })
    }

    /// Adds the references that the offers have at `recent_revision`, by default the current one.
    async fn encode_fills(
        &self,
        recent_revision: Option<Revision>,
        fills: &[MemberFill],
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
        let encode_fill = |record: &MemberFill| v1::FillRecord {
            client_reference: references
                .get(&record.fill.offer_id)
                .map(ToString::to_string)
                .unwrap_or_default(),
            ..record.into()
        };
        Ok(fills.iter().map(encode_fill).collect())
    }
}
