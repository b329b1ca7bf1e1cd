//! Unary reads of offers, fills and receipts.

mod fills;
mod neighbours;
mod retained_fills;

use std::sync::Arc;

use folkring_api::MAX_PAGE_SIZE;
use folkring_api::v1::{self, Reason};
use folkring_book::limits::MAX_REQUEST_ID_BYTES;
use folkring_book::{MemberFill, MemberId, Offer, OfferId, Receipt, Revision, Want, check_offer_key};
use folkring_feed::goods_filter::GoodsFilter;
use folkring_gateway::{ReadRequest, ReadResponse};
use folkring_wire::query::{OfferSelection, Order, Scan, ScanCursor, ScanItems, ScanTable};

use crate::Service;
use crate::auth::Caller;
use crate::background::Urgency;
use crate::error::{ApiError, ApiResult};
use crate::page_token::PageToken;

const DEFAULT_PAGE_SIZE: u32 = 1000;
const OFFERS_PER_STEP: usize = 1000;
/// The first step of a lookup, and the least one. It holds at most [`WANTS_PER_STEP`] wants.
const MIN_OFFERS_PER_STEP: usize = 32;
const WANTS_PER_STEP: usize = 32 << 10;
const MIN_RECEIPTS_PER_STEP: usize = 1024;
/// A larger cluster clears more loops, and a follower must keep up with them.
const RECEIPTS_PER_STEP_AND_SHARD: usize = 128;
const MAX_LISTED_WANT_COUNT: usize = 1_000_000;

/// Submits a read and binds the fields of the response variant that answers it.
macro_rules! read_core {
    (let $pattern:pat = $service:expr, $request:expr) => {
        let $pattern = $service.core.submit_read($request).await? else {
            unreachable!("the core answers a read with the variant of the same name")
        };
    };
}
pub(super) use read_core;

struct Page {
    revision: Revision,
    items: ScanItems,
    next_page_token: String,
}

impl Page {
    fn new(table: ScanTable, revision: Revision, items: ScanItems, next_cursor: Option<ScanCursor>) -> Self {
        let next_page_token = next_cursor.map(|cursor| PageToken { table, revision, cursor }.encode());
        Self { revision, items, next_page_token: next_page_token.unwrap_or_default() }
    }
}

fn parse_order(text: &str) -> ApiResult<Order> {
    match text {
        "" | "oldest" => Ok(Order::OldestFirst),
        "newest" => Ok(Order::NewestFirst),
        _ => Err(ApiError::invalid_argument(format!("order \"{text:.80}\" is neither oldest nor newest"))),
    }
}

fn resolve_page_size(page_size: u32) -> u32 {
    if page_size == 0 { DEFAULT_PAGE_SIZE } else { page_size.min(MAX_PAGE_SIZE as u32) }
}

impl Service {
    /// Linearizable.
    pub async fn read_revision(&self) -> ApiResult<Revision> {
        read_core!(let ReadResponse::Revision(revision) = self, ReadRequest::Revision);
        Ok(revision)
    }

    /// Checks the token against every revocation that has been acknowledged so far.
    pub async fn confirm_caller(&self, caller: &Caller) -> ApiResult<()> {
        let read_revocations = async {
            read_core!(let ReadResponse::Revision(_) = self, ReadRequest::Revocations);
            Ok(())
        };
        self.authenticator.authorize_result(caller, read_revocations).await
    }

    pub async fn get_proposal(
        &self,
        caller: &Caller,
        request: v1::GetProposalRequest,
    ) -> ApiResult<v1::WriteResult> {
        caller.check_proposal_access()?;
        let v1::GetProposalRequest { proposal_id, solver } = request;
        let subject = if solver.is_empty() { caller.subject.clone() } else { solver.into() };
        if subject != caller.subject {
            caller.check_admin_access()?;
        }
        if !(1..=MAX_REQUEST_ID_BYTES).contains(&proposal_id.len()) {
            let length = proposal_id.len();
            let message =
                format!("proposal_id byte length {length} is outside the range 1 to {MAX_REQUEST_ID_BYTES}");
            return Err(ApiError::invalid_argument(message));
        }
        self.confirm_caller(caller).await?;
        let request =
            ReadRequest::Proposal { subject: subject.clone(), proposal_id: proposal_id.as_str().into() };
        read_core!(let ReadResponse::Proposal(result) = self, request);
        result.map(|result| (&*result).into()).ok_or_else(|| {
            ApiError::new(
                Reason::NotFound,
                format!(
                    "nothing has committed under proposal_id {proposal_id:?} of solver {subject:?} so far"
                ),
            )
        })
    }

    pub async fn get_offers(
        &self,
        caller: &Caller,
        request: v1::GetOffersRequest,
    ) -> ApiResult<v1::OfferList> {
        let id_count = request.offer_ids.len();
        if id_count > MAX_PAGE_SIZE {
            return Err(ApiError::invalid_argument(format!(
                "offer_ids count {id_count} exceeds {MAX_PAGE_SIZE}"
            )));
        }
        let mut seen_ids = std::collections::HashSet::new();
        let offer_ids: Vec<_> =
            request.offer_ids.into_iter().filter(|id| seen_ids.insert(*id)).map(OfferId).collect();
        let (revision, offers) = self.read_offers(caller, &offer_ids, request.revision.map(Revision)).await?;
        offers.iter().try_for_each(|offer| {
            caller.check_offer_access(offer.member_id, format_args!("offer_id {}", offer.offer_id))
        })?;
        Ok(v1::OfferList { revision: revision.0, offers: self.encode_offers(caller, None, offers).await? })
    }

    pub async fn get_offer_by_key(
        &self,
        caller: &Caller,
        request: v1::GetOfferByKeyRequest,
    ) -> ApiResult<v1::KeyedOffer> {
        let (member_id, offer_key) = (MemberId(request.member_id), request.offer_key);
        caller.check_member_access(member_id)?;
        check_offer_key(&offer_key).map_err(|rejection| ApiError::invalid_argument(rejection.to_string()))?;
        let request = ReadRequest::Key { member_id, offer_key: offer_key.as_str().into() };
        read_core!(let ReadResponse::Key { revision, offer } = self, request);
        let Some(summary) = offer else {
            self.confirm_caller(caller).await?;
            let message = format!("member_id {member_id} has no offer with offer_key {offer_key:?}");
            return Err(ApiError::new(Reason::NotFound, message));
        };
        let (_, mut offers) = self.read_offers(caller, &[summary.offer_id], Some(revision)).await?;
        let (offer_id, version, status) = (summary.offer_id, summary.version, summary.status);
        let offer =
            offers.pop().unwrap_or(Offer { offer_id, version, member_id, status, ..Offer::default() });
        // An offer that was adopted after it had closed is stored without its key.
        let offer = v1::Offer { offer_key: Some(offer_key), ..(&offer).into() };
        Ok(v1::KeyedOffer { revision: revision.0, offer: Some(offer) })
    }

    pub async fn get_snapshot(
        self: &Arc<Self>,
        caller: &Caller,
        request: v1::GetSnapshotRequest,
    ) -> ApiResult<v1::OfferPage> {
        caller.check_book_access()?;
        let revision = request.revision.map(Revision);
        let filter = GoodsFilter::parse(&request.goods)?;
        let (scan, revision) =
            self.parse_page_request(ScanTable::Offers, revision, request.page_size, &request.page_token)?;
        let mut page = match revision.filter(|_| !request.page_token.is_empty()) {
            Some(revision) => self.read_further_snapshot_page(caller, scan, revision).await?,
            None => self.scan_page(scan, revision).await?,
        };
        if let (Some(filter), ScanItems::Offers(offers)) = (filter, &mut page.items) {
            offers.retain(|offer| filter.includes_offer(offer));
        }
        self.encode_offer_page(caller, page).await
    }

    async fn read_further_snapshot_page(
        self: &Arc<Self>,
        caller: &Caller,
        scan: Scan,
        revision: Revision,
    ) -> ApiResult<Page> {
        if let Some(read) = self.read_copied_page(revision, scan.cursor, scan.limit) {
            let ((offers, next_cursor), ()) = futures::try_join!(read, self.confirm_caller(caller))?;
            return Ok(Page::new(scan.table, revision, ScanItems::Offers(offers), next_cursor));
        }
        let request = ReadRequest::Scan { scan, revision: Some(revision) };
        read_core!(let ReadResponse::Scan { items, next_cursor, .. } = self, request);
        self.continue_download(caller, revision, next_cursor);
        Ok(Page::new(scan.table, revision, items, next_cursor))
    }

    pub async fn list_member_offers(
        &self,
        caller: &Caller,
        request: v1::ListMemberOffersRequest,
    ) -> ApiResult<v1::OfferPage> {
        let member_id = MemberId(request.member_id);
        caller.check_offer_access(member_id, format_args!("the offers of member_id {member_id}"))?;
        let includes_closed = match request.status.as_str() {
            "" | "open" => false,
            "all" => true,
            "closed_in_slot" => caller.check_book_access().map(|()| true)?,
            text => {
                return Err(ApiError::invalid_argument(format!(
                    "status \"{text:.80}\" is neither open nor all nor closed_in_slot"
                )));
            }
        };
        let table = ScanTable::MemberOffers(OfferSelection {
            member_id,
            order: parse_order(&request.order)?,
            includes_closed,
            is_closed_in_slot: request.status == "closed_in_slot",
        });
        let page = self.read_page(table, None, request.page_size, &request.page_token).await?;
        let mut page = self.encode_offer_page(caller, page).await?;
        if request.checks_retention {
            page.omits_expired_history = Some(self.has_fill_horizon(member_id.slot()).await?);
        }
        Ok(page)
    }

    async fn encode_offer_page(&self, caller: &Caller, page: Page) -> ApiResult<v1::OfferPage> {
        let ScanItems::Offers(offers) = page.items else { unreachable!("an offer table holds offers") };
        Ok(v1::OfferPage {
            revision: page.revision.0,
            offers: self.encode_offers(caller, Some(page.revision), offers).await?,
            next_page_token: page.next_page_token,
            omits_expired_history: None,
        })
    }

    async fn encode_offers(
        &self,
        caller: &Caller,
        revision: Option<Revision>,
        offers: Vec<Offer>,
    ) -> ApiResult<Vec<v1::Offer>> {
        let is_solver = caller.is_solver();
        let encode_offer = move |mut offer: Offer| {
            if is_solver {
                offer.client_reference.clear();
                offer.offer_key.clear();
            }
            (&offer).into()
        };
        self.convert_records(
            caller,
            Urgency::Listing(revision),
            offers,
            |offer| offer.wants.len(),
            encode_offer,
        )
        .await
    }

    pub async fn list_receipts(
        &self,
        caller: &Caller,
        request: v1::ListReceiptsRequest,
    ) -> ApiResult<v1::ReceiptPage> {
        caller.check_history_access()?;
        let limit = resolve_page_size(request.page_size);
        let (receipts, _, last_revision) =
            self.read_receipts(Revision(request.after_revision), limit, false).await?;
        let receipts = self.convert_records(
            caller,
            Urgency::from_commit_times(receipts.iter().map(|receipt| receipt.committed_at)),
            receipts,
            |receipt| receipt.fills.len(),
            |receipt| (&receipt).into(),
        );
        Ok(v1::ReceiptPage { receipts: receipts.await?, last_revision: last_revision.0 })
    }

    fn compute_receipt_step_length(&self) -> usize {
        MIN_RECEIPTS_PER_STEP.max(RECEIPTS_PER_STEP_AND_SHARD * self.core.view.borrow().map.shards.len())
    }

    /// Returns receipts, owners' fills and the revision up to which both are complete. Reads in steps, because all shards
    /// reply at once and the event loop decodes and merges their replies.
    async fn read_receipts(
        &self,
        mut after_revision: Revision,
        limit: u32,
        includes_owner_fills: bool,
    ) -> ApiResult<(Vec<Receipt>, Vec<MemberFill>, Revision)> {
        let step_length = self.compute_receipt_step_length();
        let (mut all_receipts, mut all_fills, mut remaining_count) = (Vec::new(), Vec::new(), limit as usize);
        loop {
            let limit = remaining_count.min(step_length) as u32;
            let request = ReadRequest::Receipts { after_revision, limit, includes_owner_fills };
            read_core!(let ReadResponse::Receipts { receipts, owner_fills, last_revision } = self, request);
            let is_short = receipts.len() + owner_fills.len() < step_length / 2;
            // A page of fills has one entry for each leg.
            let count_entries =
                |receipt: &Receipt| if includes_owner_fills { receipt.fills.len() } else { 1 };
            let entry_count = receipts.iter().map(count_entries).sum::<usize>() + owner_fills.len();
            remaining_count = remaining_count.saturating_sub(entry_count);
            all_receipts.extend(receipts);
            all_fills.extend(owner_fills);
            if is_short || remaining_count == 0 {
                return Ok((all_receipts, all_fills, last_revision));
            }
            after_revision = last_revision;
        }
    }

    /// Reads in steps, because the size of the result is unknown in advance: one offer can have 1,024 alternatives.
    async fn read_offers(
        &self,
        caller: &Caller,
        mut offer_ids: &[OfferId],
        mut named_revision: Option<Revision>,
    ) -> ApiResult<(Revision, Vec<Offer>)> {
        let (mut all_offers, mut want_count) = (Vec::new(), 0_usize);
        let mut reservation = self.create_reservation(caller);
        loop {
            let step_length = (WANTS_PER_STEP * all_offers.len() / want_count.max(1))
                .clamp(MIN_OFFERS_PER_STEP, OFFERS_PER_STEP);
            let (step_ids, remaining_ids) = offer_ids.split_at(offer_ids.len().min(step_length));
            let request = ReadRequest::Offers { offer_ids: step_ids.to_vec(), revision: named_revision };
            read_core!(let ReadResponse::Offers { revision, offers } = self, request);
            want_count += offers.iter().map(|offer| offer.wants.len()).sum::<usize>();
            if want_count > MAX_LISTED_WANT_COUNT {
                let message =
                    format!("offer_ids name offers with more than {MAX_LISTED_WANT_COUNT} wants in all");
                return Err(ApiError::new(Reason::RequestTooLarge, message));
            }
            all_offers.extend(offers);
            if remaining_ids.is_empty() {
                return Ok((revision, all_offers));
            }
            reservation.reserve_bytes(size_of_val(&*all_offers) + want_count * size_of::<Want>())?;
            (offer_ids, named_revision) = (remaining_ids, Some(revision));
        }
    }

    async fn read_page(
        &self,
        table: ScanTable,
        revision: Option<Revision>,
        page_size: u32,
        page_token: &str,
    ) -> ApiResult<Page> {
        let (scan, revision) = self.parse_page_request(table, revision, page_size, page_token)?;
        self.scan_page(scan, revision).await
    }

    fn parse_page_request(
        &self,
        table: ScanTable,
        mut revision: Option<Revision>,
        page_size: u32,
        page_token: &str,
    ) -> ApiResult<(Scan, Option<Revision>)> {
        let mut scan = Scan::new(table, resolve_page_size(page_size));
        if !page_token.is_empty() {
            let token = PageToken::decode(page_token, &scan)?;
            if let Some(revision) = revision.filter(|revision| *revision != token.revision) {
                let message =
                    format!("revision {revision} differs from revision {} of page_token", token.revision);
                return Err(ApiError::invalid_argument(message));
            }
            (scan.table, scan.cursor) = (token.table, token.cursor);
            // A member's fills are only appended, so within a restore epoch their tokens need not expire.
            let is_current_epoch = token.revision.is_in_epoch(self.core.view.borrow().map.epoch);
            revision =
                (!is_current_epoch || !matches!(table, ScanTable::MemberFills(_))).then_some(token.revision);
        }
        Ok((scan, revision))
    }

    async fn scan_page(&self, scan: Scan, revision: Option<Revision>) -> ApiResult<Page> {
        read_core!(let ReadResponse::Scan { revision, items, next_cursor } = self, ReadRequest::Scan { scan, revision });
        Ok(Page::new(scan.table, revision, items, next_cursor))
    }
}
