//! Lets a retry share the result of an attempt that is still queued or in flight at this gateway.
//!
//! Without this, clients that time out early multiply the work of a cluster that is already slow. A retry joins if its
//! key, its body hash and its token are equal. A dry run never joins, because it must see the book as of its own arrival.
//!
//! The first attempt may have passed the leader before its token was revoked, and the retry may arrive afterwards. So a
//! retry also waits for a *check*: a read of the revocation version that started after it arrived. All retries of one
//! tick share a check, and it runs while the first attempt does.

use std::hash::{Hash, Hasher};

use folkring_book::{Refusal, Subject, UnknownCause, WriteResult};
use folkring_role::{Context, Pacer};
use folkring_wire::StageTimes;
use folkring_wire::map::Authorization;
use folkring_wire::task::{PreparedWrite, Response};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::GatewayOutput;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct JoinKey {
    request_key: [u64; 2],
    body_hash: u64,
    token_fingerprint: u32,
}

impl JoinKey {
    /// Returns `None` for a write that never joins.
    pub(crate) fn new(write: &PreparedWrite) -> Option<Self> {
        (!write.request.operation.is_dry_run()).then_some(Self {
            request_key: [write.digest.key.high, write.digest.key.low],
            body_hash: write.digest.body_hash,
            token_fingerprint: write.authorization.token_fingerprint,
        })
    }
}

impl Hash for JoinKey {
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u64(self.request_key[0] ^ self.request_key[1] ^ self.body_hash);
    }
}

pub(crate) enum Attempt {
    /// The caller runs it, and passes its result to [`Joins::record_result`].
    First,
    Joined,
    /// Too many retries are waiting, so the caller refuses this one.
    Excess,
}

struct Retry {
    ticket: u64,
    subject: Subject,
    authorization: Authorization,
    /// The first check that starts after this retry's arrival.
    check_id: u64,
}

#[derive(Default)]
pub(crate) struct Joins {
    /// Those without a result. Few have retries, so they are kept apart, in fewer cache lines.
    first_attempts: FxHashSet<JoinKey>,
    retries: FxHashMap<JoinKey, Vec<Retry>>,
    /// Retries that have a result and may still lack their check.
    completed: Vec<(Retry, WriteResult)>,
    /// Whether a result or a check has arrived since `completed` was last searched.
    has_changed: bool,
    /// The retries in `retries` and in `completed`.
    waiting_count: usize,
    needs_check: bool,
    check_pacer: Pacer,
    started_check_id: u64,
    ended_check_id: u64,
    /// The last check that succeeded, and its revocation version.
    confirmation: (u64, u64),
}

impl Joins {
    pub(crate) fn add_attempt(&mut self, context: &Context, ticket: u64, write: &PreparedWrite) -> Attempt {
        let Some(key) = JoinKey::new(write) else { return Attempt::First };
        if self.first_attempts.insert(key) {
            return Attempt::First;
        }
        if self.waiting_count >= context.settings.max_queued_requests {
            return Attempt::Excess;
        }
        let (subject, authorization) = (write.request.subject.clone(), write.authorization);
        let retry = Retry { ticket, subject, authorization, check_id: self.started_check_id + 1 };
        self.retries.entry(key).or_default().push(retry);
        (self.needs_check, self.waiting_count) = (true, self.waiting_count + 1);
        Attempt::Joined
    }

    pub(crate) fn record_result(&mut self, key: JoinKey, result: &WriteResult) {
        assert!(self.first_attempts.remove(&key), "a first attempt has an entry and one result");
        for retry in self.retries.remove(&key).unwrap_or_default() {
            self.completed.push((retry, result.clone()));
            self.has_changed = true;
        }
    }

    /// Returns the id of the next check, which starts within a tick.
    pub(crate) fn request_check(&mut self) -> u64 {
        self.needs_check = true;
        self.started_check_id + 1
    }

    /// A map keeps the capacity of its last burst, after which every access to its few entries misses the CPU's cache.
    /// Call it when a batch has been added, because the map is then at its largest.
    pub(crate) fn shrink_storage(&mut self) {
        let entry_count = self.first_attempts.len().max(128);
        if self.first_attempts.capacity() > 8 * entry_count {
            self.first_attempts.shrink_to(2 * entry_count);
            self.retries.shrink_to_fit();
        }
    }

    /// Returns the id of a check that the caller must start now, as a `Task::ReadRevocationVersion`.
    pub(crate) fn poll_check(&mut self, context: &mut Context) -> Option<u64> {
        (self.needs_check && self.check_pacer.try_acquire(context, context.get_tick_length())).then(|| {
            (self.needs_check, self.started_check_id) = (false, self.started_check_id + 1);
            self.started_check_id
        })
    }

    pub(crate) fn record_check(&mut self, check_id: u64, response: &Response) {
        (self.ended_check_id, self.has_changed) = (self.ended_check_id.max(check_id), true);
        if let Response::Revision { revocation_version, .. } = *response {
            self.confirmation = self.confirmation.max((check_id, revocation_version));
        }
    }

    pub(crate) fn release_results(&mut self, context: &Context, outputs: &mut Vec<GatewayOutput>) {
        if !std::mem::take(&mut self.has_changed) {
            return;
        }
        let ((confirmed_id, revocation_version), map) = (self.confirmation, context.map());
        let is_failure = |result: &WriteResult| {
            matches!(result, WriteResult::Refused(_) | WriteResult::Unknown(UnknownCause::Timeout))
        };
        let is_due = |(retry, result): &mut (Retry, WriteResult)| {
            retry.check_id <= self.ended_check_id || is_failure(result)
        };
        for (retry, result) in self.completed.extract_if(.., is_due) {
            let result = if is_failure(&result) {
                result
            } else if confirmed_id < retry.check_id
                || map.get_admission_version() < revocation_version
                || map.is_authorization_outdated(retry.authorization, &retry.subject)
            {
                WriteResult::Refused(Refusal::Unavailable)
            } else {
                result
            };
            self.waiting_count -= 1;
            outputs.push(GatewayOutput::Write {
                ticket: retry.ticket,
                result,
                stage_times: StageTimes::default(),
            });
        }
    }
}
