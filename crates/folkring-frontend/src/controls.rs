//! The calls that read and change the controls of trade. The proxies and the gateway's core enforce them.

use std::time::Duration;

use folkring_api::v1::tagged_write::Operation;
use folkring_api::v1::{self, Outcome, Reason};
use folkring_book::MemberId;
use folkring_book::limits::MAX_REQUEST_ID_BYTES;
use folkring_host::status::describe_controls;
use folkring_host::token::MAX_SUBJECT_BYTES;
use folkring_wire::admin::AdminCommand;
use folkring_wire::codec::encode_value;
use folkring_wire::map::{ControlChange, ControlCommand};
use tokio::time::Instant;

use crate::Service;
use crate::auth::Caller;
use crate::error::{ApiError, ApiResult};

/// A cancel-all closes about 50,000 offers per second.
const CANCEL_TIMEOUT: Duration = Duration::from_secs(25);
const CANCEL_RETRY_DELAY: Duration = Duration::from_millis(100);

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
                self.cancel_suspended_offers(caller, member_id, command_id).await?;
            }
        }
        Ok(result)
    }

    /// Every post of the member precedes the suspension in the log, so this cancel-all covers it. All copies of the command
    /// use one id, so a delayed copy closes no offer that follows a resume.
    async fn cancel_suspended_offers(
        &self,
        caller: &Caller,
        member_id: MemberId,
        command_id: u64,
    ) -> ApiResult<()> {
        let request = v1::CancelAllOffersRequest {
            request_id: format!("suspension-{command_id:016x}"),
            member_id: member_id.0,
        };
        let deadline = Instant::now() + CANCEL_TIMEOUT;
        loop {
            let (result, _) = self.submit_write(caller, Operation::CancelAll(request.clone())).await?;
            if result.outcome() == Outcome::Committed {
                return Ok(());
            }
            if Instant::now() >= deadline {
                let message = format!(
                    "member_id {member_id} is suspended, but may still have open offers; repeat the command: {}",
                    result.message
                );
                return Err(ApiError::new(Reason::Unavailable, message));
            }
            tokio::time::sleep(CANCEL_RETRY_DELAY).await;
            self.authenticator.check_validity(caller)?;
        }
    }
}
