//! The calls that read and change the controls of trade. The proxies and the gateway's core enforce them.

use std::time::Duration;

use folkring_api::v1::tagged_write::Operation;
use folkring_api::v1::{self, Outcome, Reason};
use folkring_book::MemberId;
use folkring_book::limits::MAX_REQUEST_ID_BYTES;
use folkring_gateway::{ReadRequest, ReadResponse};
use folkring_host::status::describe_controls;
use folkring_host::token::MAX_SUBJECT_BYTES;
use folkring_wire::admin::AdminCommand;
use folkring_wire::codec::encode_value;
use folkring_wire::map::{ControlChange, ControlCommand};
use tokio::time::Instant;

use crate::Service;
use crate::auth::Caller;
use crate::error::{ApiError, ApiResult};
use crate::reads::read_core;

/// A suspension closes about 50,000 offers per second.
const CANCEL_TIMEOUT: Duration = Duration::from_secs(25);
const CANCEL_RETRY_DELAY: Duration = Duration::from_millis(100);

enum CancelProgress {
    Partial,
    Complete,
    MemberResumed,
}

/// Returns the change of one quota: `None` for none, and `Some(None)` for its removal.
fn parse_quota(name: &str, value: Option<u32>, is_cleared: bool) -> ApiResult<Option<Option<u32>>> {
    match (value, is_cleared) {
        (Some(value), true) => {
            Err(ApiError::invalid_argument(format!("{name} {value} excludes clear_{name}")))
        }
        _ => Ok((value.is_some() || is_cleared).then_some(value)),
    }
}

fn list_quota_changes(request: &v1::SetQuotaRequest) -> ApiResult<Vec<ControlChange>> {
    let rate = parse_quota("writes_per_s", request.writes_per_s, request.clear_writes_per_s)?;
    let offer_limit = parse_quota(
        "open_offers_per_member",
        request.open_offers_per_member,
        request.clear_open_offers_per_member,
    )?;
    let subject = &request.subject;
    let message = match (rate, offer_limit, subject.len()) {
        (None, None, _) => {
            "expected writes_per_s, open_offers_per_member, or the clear_ field of one".to_owned()
        }
        (Some(_), _, length) if !(1..=MAX_SUBJECT_BYTES).contains(&length) => {
            format!("writes_per_s needs a subject of 1 to {MAX_SUBJECT_BYTES} bytes, found \"{subject:.80}\"")
        }
        (None, _, 1..) => format!(
            "subject \"{subject:.80}\" needs writes_per_s; open_offers_per_member applies to every member"
        ),
        _ => {
            let rate_change = rate.map(|rate| ControlChange::SetWriteRate(subject.into(), rate));
            let offer_change = offer_limit.map(ControlChange::SetOpenOffersPerMember);
            return Ok(rate_change.into_iter().chain(offer_change).collect());
        }
    };
    Err(ApiError::invalid_argument(message))
}

impl Service {
    pub async fn get_controls(&self, caller: &Caller, _: v1::GetControlsRequest) -> ApiResult<v1::Controls> {
        caller.check_monitor_access()?;
        self.confirm_caller(caller).await?;
        let map = self.core.view.borrow().map.clone();
        Ok(describe_controls(map.controls(), usize::MAX))
    }

    pub async fn halt_market(
        &self,
        caller: &Caller,
        request: v1::MarketRequest,
    ) -> ApiResult<v1::AdminResult> {
        self.change_controls(caller, &request.request_id, vec![ControlChange::HaltMarket]).await
    }

    pub async fn resume_market(
        &self,
        caller: &Caller,
        request: v1::MarketRequest,
    ) -> ApiResult<v1::AdminResult> {
        self.change_controls(caller, &request.request_id, vec![ControlChange::ResumeMarket]).await
    }

    pub async fn suspend_member(
        &self,
        caller: &Caller,
        request: v1::MemberRequest,
    ) -> ApiResult<v1::AdminResult> {
        let change = ControlChange::SuspendMember(MemberId(request.member_id));
        self.change_controls(caller, &request.request_id, vec![change]).await
    }

    pub async fn resume_member(
        &self,
        caller: &Caller,
        request: v1::MemberRequest,
    ) -> ApiResult<v1::AdminResult> {
        let change = ControlChange::ResumeMember(MemberId(request.member_id));
        self.change_controls(caller, &request.request_id, vec![change]).await
    }

    pub async fn set_quota(
        &self,
        caller: &Caller,
        request: v1::SetQuotaRequest,
    ) -> ApiResult<v1::AdminResult> {
        caller.check_admin_access()?;
        self.change_controls(caller, &request.request_id, list_quota_changes(&request)?).await
    }

    async fn change_controls(
        &self,
        caller: &Caller,
        request_id: &str,
        changes: Vec<ControlChange>,
    ) -> ApiResult<v1::AdminResult> {
        caller.check_admin_access()?;
        let command_id = match request_id.len() {
            0 => rand::random(),
            1..=MAX_REQUEST_ID_BYTES => {
                xxhash_rust::xxh3::xxh3_64(&encode_value(&(&caller.subject, request_id, &changes)))
            }
            length => {
                return Err(ApiError::invalid_argument(format!(
                    "request_id has {length} bytes; the limit is {MAX_REQUEST_ID_BYTES}"
                )));
            }
        };
        self.confirm_caller(caller).await?;
        let command = ControlCommand { command_id, changes };
        let result = self.execute_command(AdminCommand::ChangeControls(command.clone())).await?;
        for change in command.changes {
            if let ControlChange::SuspendMember(member_id) = change {
                self.complete_suspension(caller, member_id).await?;
            }
        }
        Ok(result)
    }

    /// If this fails, the shards find the remaining offers and have them cancelled.
    async fn complete_suspension(&self, caller: &Caller, member_id: MemberId) -> ApiResult<()> {
        let deadline = Instant::now() + CANCEL_TIMEOUT;
        loop {
            let error = match self.cancel_suspended_offers(caller, member_id).await {
                Ok(CancelProgress::Complete) => return Ok(()),
                Ok(CancelProgress::MemberResumed) => {
                    return Err(ApiError::invalid_argument(format!(
                        "member_id {member_id} has open offers, because it was resumed after this suspension had begun"
                    )));
                }
                Ok(CancelProgress::Partial) => None,
                Err(error) if matches!(error.reason, Reason::Unavailable | Reason::Overloaded) => Some(error),
                Err(error) => return Err(error),
            };
            if Instant::now() >= deadline {
                let message = format!(
                    "member_id {member_id} is suspended, but may still have open offers; repeat the command to wait for their cancel"
                );
                return Err(ApiError::new(Reason::Unavailable, message));
            }
            if error.is_some() {
                tokio::time::sleep(CANCEL_RETRY_DELAY).await;
            }
            self.authenticator.check_validity(caller)?;
        }
    }

    async fn cancel_suspended_offers(
        &self,
        caller: &Caller,
        member_id: MemberId,
    ) -> ApiResult<CancelProgress> {
        let Some(since) = self.core.view.borrow().map.cluster_version().since() else {
            return self.cancel_listed_offers(caller, member_id).await;
        };
        let request = ReadRequest::CancelSuspendedOffers(since, member_id);
        read_core!(let ReadResponse::CancelSuspendedOffers { was_resumed } = self, request);
        Ok(if was_resumed { CancelProgress::MemberResumed } else { CancelProgress::Complete })
    }

    /// For cluster version 1, whose proxies have no cancel that a resume stops. A read waits for a map that is as new as its
    /// revision. If that map has the suspension, the listed offers precede the resume.
    async fn cancel_listed_offers(&self, caller: &Caller, member_id: MemberId) -> ApiResult<CancelProgress> {
        let request = v1::ListMemberOffersRequest { member_id: member_id.0, ..Default::default() };
        let page = self.list_member_offers(caller, request).await?;
        if page.offers.is_empty() && page.next_page_token.is_empty() {
            return Ok(CancelProgress::Complete);
        }
        if !self.core.view.borrow().map.controls().is_suspended(member_id) {
            return Ok(CancelProgress::MemberResumed);
        }
        let cancels = page.offers.iter().map(|&v1::Offer { offer_id, member_id, .. }| {
            let request_id = format!("suspension-{offer_id}");
            let request = v1::CancelOfferRequest { request_id, member_id, offer_id, ..Default::default() };
            self.submit_write(caller, Operation::Cancel(request))
        });
        let results = futures::future::try_join_all(cancels).await?;
        match results.iter().find(|(result, _)| result.outcome() != Outcome::Committed) {
            Some((result, _)) => Err(ApiError::new(Reason::Unavailable, result.message.clone())),
            None => Ok(CancelProgress::Partial),
        }
    }
}
