//! Who is calling, and what each role may do.
//!
//! A signature check costs as much as dozens of requests, so verified tokens are cached. Expiry and revocation are
//! checked on every request and on every message of an open stream.
//!
//! The gateway's map may lack an acknowledged revocation. A write therefore carries an [`Authorization`], which the
//! proxy checks. A linearizable read returns only once the map is current, and the token is then checked again.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use axum::http::{HeaderMap, header};
use folkring_api::Timestamp;
use folkring_api::v1::{self, Reason};
use folkring_book::{MemberId, Subject};
use folkring_feed::visibility::Visibility;
use folkring_host::token::{Claims, Role, Verifier};
use folkring_wire::map::{Authorization, TokenIdentity, compute_fingerprint};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tokio::sync::watch;

use crate::core_link::CoreView;
use crate::error::{ApiError, ApiResult};
use crate::fleets::{Fleet, FleetRegistry};
use crate::token_clock::TokenClock;

const MAX_CACHED_TOKEN_COUNT: usize = 16_384;
const MAX_TOKEN_BYTES: usize = 2048;

pub struct Caller {
    pub claims: Claims,
    pub subject: Subject,
    pub fleet: Arc<Fleet>,
    token_fingerprint: u32,
    /// The highest revocation version at which the token was valid.
    checked_version: AtomicU64,
}

pub struct Authenticator {
    verifier: Verifier,
    pub clock: TokenClock,
    view: watch::Receiver<CoreView>,
    fleets: Arc<FleetRegistry>,
    callers: RwLock<FxHashMap<Box<[u8]>, Arc<Caller>>>,
}

impl Authenticator {
    pub fn new(verifier: Verifier, view: watch::Receiver<CoreView>, fleets: Arc<FleetRegistry>) -> Self {
        Self { verifier, clock: TokenClock::default(), view, fleets, callers: RwLock::default() }
    }

    pub fn authenticate_request(&self, headers: &HeaderMap) -> ApiResult<Arc<Caller>> {
        let (_, token) = headers
            .get(header::AUTHORIZATION)
            .and_then(|value| value.as_bytes().split_at_checked("Bearer ".len()))
            .filter(|(scheme, token)| {
                scheme.eq_ignore_ascii_case(b"Bearer ") && token.len() <= MAX_TOKEN_BYTES
            })
            .ok_or_else(|| create_token_error("expected `Bearer TOKEN`; run `folkring token create`"))?;
        let token = token.trim_ascii();
        let cached_caller = self.callers.read().get(token).cloned();
        let caller = cached_caller.map_or_else(|| self.verify_token(token), Ok)?;
        self.check_validity(&caller)?;
        Ok(caller)
    }

    fn verify_token(&self, token: &[u8]) -> ApiResult<Arc<Caller>> {
        let claims =
            self.verifier.verify_token(&String::from_utf8_lossy(token)).map_err(create_token_error)?;
        let subject = Subject::from(&claims.subject);
        // Members can number in the millions, and neither propose nor follow the feed.
        let fleet =
            if claims.member_id.is_some() { Arc::default() } else { self.fleets.get_or_create(&subject) };
        let (token_fingerprint, checked_version) = (compute_fingerprint(&claims.token_id), AtomicU64::new(0));
        let caller = Arc::new(Caller { claims, subject, fleet, token_fingerprint, checked_version });
        let mut callers = self.callers.write();
        if callers.len() >= MAX_CACHED_TOKEN_COUNT {
            callers.clear();
        }
        callers.insert(token.into(), caller.clone());
        Ok(caller)
    }

    pub fn check_validity(&self, caller: &Caller) -> ApiResult<()> {
        let Claims {
            ref token_id,
            ref subject,
            issued_at_ms: issued_at,
            expires_at_ms: expires_at,
            revocation_version,
            ..
        } = caller.claims;
        if self.clock.read_time() >= expires_at {
            if self.clock.is_expiry_certain(expires_at, std::time::Instant::now()) {
                return Err(create_token_error(format_args!("token_id {token_id} has expired")));
            }
            let message = format!(
                "token_id {token_id} has expired by this gateway's clock, but not by the cluster's time; use another \
                 gateway, and check the clocks with `folkring cluster status`"
            );
            return Err(ApiError::new(Reason::Unavailable, message));
        }
        let map = &self.view.borrow().map;
        if map.is_token_revoked(TokenIdentity {
            token_id,
            subject,
            issued_at,
            expires_at,
            revocation_version,
        }) {
            return Err(create_token_error(format_args!("token_id {token_id} was revoked")));
        }
        // The load keeps the cache line shared between threads.
        if caller.checked_version.load(Relaxed) < map.get_revocation_version() {
            caller.checked_version.fetch_max(map.get_revocation_version(), Relaxed);
        }
        Ok(())
    }

    /// Returns the result of `read`, unless the token has become invalid meanwhile.
    pub async fn authorize_result<T>(
        &self,
        caller: &Caller,
        read: impl Future<Output = ApiResult<T>>,
    ) -> ApiResult<T> {
        let result = read.await;
        self.check_validity(caller).and(result)
    }
}

fn create_token_error(cause: impl std::fmt::Display) -> ApiError {
    ApiError::new(Reason::Unauthenticated, format!("header Authorization: {cause}"))
}

impl Caller {
    pub fn get_authorization(&self) -> Authorization {
        Authorization {
            revocation_version: self.checked_version.load(Relaxed),
            token_fingerprint: self.token_fingerprint,
        }
    }

    pub fn is_admin(&self) -> bool {
        self.claims.role == Role::Admin
    }

    pub fn is_solver(&self) -> bool {
        self.claims.role == Role::Solver
    }

    pub fn select_visibility(&self, include_client_references: bool) -> Visibility {
        if include_client_references && !self.is_solver() {
            Visibility::WithReferences
        } else {
            Visibility::WithoutReferences
        }
    }

    pub fn can_monitor(&self) -> bool {
        matches!(self.claims.role, Role::Admin | Role::Monitor)
    }

    pub fn check_monitor_access(&self) -> ApiResult<()> {
        if self.can_monitor() { Ok(()) } else { self.check_access(false, "monitor the cluster") }
    }

    pub fn check_admin_access(&self) -> ApiResult<()> {
        self.check_access(self.is_admin(), "administer the cluster")
    }

    pub fn check_proposal_access(&self) -> ApiResult<()> {
        self.check_access(self.claims.role != Role::Trader, "submit or look up proposals")
    }

    pub fn check_book_access(&self) -> ApiResult<()> {
        self.check_access(self.claims.member_id.is_none(), "read the whole book")
    }

    pub fn check_history_access(&self) -> ApiResult<()> {
        self.check_access(
            !self.is_solver() && self.claims.member_id.is_none(),
            "read the fills of all members",
        )
    }

    pub fn check_offer_access(&self, member_id: MemberId, target: std::fmt::Arguments) -> ApiResult<()> {
        self.check_access(self.covers_member(member_id), format_args!("read {target}"))
    }

    /// Covers a member's writes and fills.
    pub fn check_member_access(&self, member_id: MemberId) -> ApiResult<()> {
        let is_allowed = !self.is_solver() && self.covers_member(member_id);
        self.check_access(is_allowed, format_args!("act for member_id {member_id}"))
    }

    fn covers_member(&self, member_id: MemberId) -> bool {
        self.claims.member_id.is_none_or(|own_member_id| own_member_id == member_id.0)
    }

    /// A monitor fails every such check, so it gains no access from a new one.
    fn check_access(&self, is_allowed: bool, action: impl std::fmt::Display) -> ApiResult<()> {
        if is_allowed && self.claims.role != Role::Monitor {
            return Ok(());
        }
        let Claims { role, member_id, .. } = self.claims;
        let scope = member_id.map(|member_id| format!(" and member_id {member_id}")).unwrap_or_default();
        Err(ApiError::new(
            Reason::PermissionDenied,
            format!("a token with role {role}{scope} may not {action}"),
        ))
    }

    pub fn describe_identity(&self) -> v1::Identity {
        let Claims { token_id, subject, role, member_id, expires_at_ms, .. } = self.claims.clone();
        let expires_at = Some(Timestamp::from_unix_ms(expires_at_ms));
        v1::Identity { subject, role: role.to_string(), member_id, token_id, expires_at }
    }
}
