//! Keeps the stale filter's [`RejectionLease`] while proposals need it. Without it, they go to a proxy.
//!
//! A renewal is a check of [`crate::joins`], which travels with the writes of its tick.

use std::collections::VecDeque;

use folkring_role::Context;
use folkring_role::lease::{REJECTION_LEASE, RejectionLease};
use folkring_wire::Instant;
use folkring_wire::task::{PreparedWrite, Response};

const RENEWALS_PER_LEASE: u32 = 10;

#[derive(Default)]
pub(crate) struct FilterLease {
    lease: RejectionLease,
    next_renewal: Instant,
    /// The id of each renewal's check, and a time before that check's start.
    renewals: VecDeque<(u64, Instant)>,
}

impl FilterLease {
    /// `request_check` schedules a check and returns its id.
    #[inline]
    pub(crate) fn allows_rejection(
        &mut self,
        context: &Context,
        write: &PreparedWrite,
        request_check: impl FnOnce() -> u64,
    ) -> bool {
        if context.now >= self.next_renewal {
            self.next_renewal = context.now + REJECTION_LEASE / RENEWALS_PER_LEASE;
            self.renewals.truncate(RENEWALS_PER_LEASE as usize);
            self.renewals.push_front((request_check(), context.now));
        }
        // The front end may have accepted the token under an older map than this one.
        self.lease.is_valid(context)
            && !context.map().is_authorization_outdated(write.authorization, &write.request.subject)
    }

    pub(crate) fn record_check(&mut self, context: &Context, check_id: u64, response: &Response) {
        if let Response::Revision { revocation_version, .. } = *response
            && revocation_version <= context.map().get_admission_version()
            && let Some(&(_, requested_at)) = self.renewals.iter().find(|(id, _)| *id == check_id)
        {
            self.lease.extend_from(context, requested_at);
        }
    }
}
