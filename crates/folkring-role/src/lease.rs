//! Lets a gateway or a proxy reject a write without asking the leader whether its token was revoked.
//!
//! A rejection shows an offer's version and remainder. A node holds the lease for [`REJECTION_LEASE`] after it has sent a
//! request whose reply proved that its map had every revocation. A revocation is acknowledged only that long after its
//! commit. See `journal/bugs/rejections-for-a-revoked-token.md`.

use std::time::Duration;

use folkring_wire::Instant;

use crate::Context;

/// Longer than an election, and than a round trip to the leader in an overload.
pub const REJECTION_LEASE: Duration = Duration::from_secs(1);
/// Allows the clocks of two machines to run at different rates.
pub const REVOCATION_DELAY: Duration = REJECTION_LEASE.saturating_add(Duration::from_millis(20));

#[derive(Default)]
pub struct RejectionLease {
    /// On the boot clock, which also advances while the machine is suspended.
    expires_at: Instant,
}

impl RejectionLease {
    pub fn extend_from(&mut self, context: &Context, sent_at: Instant) {
        let remaining = REJECTION_LEASE.saturating_sub(context.now.duration_since(sent_at));
        self.expires_at = self.expires_at.max(context.boot_clock + remaining);
    }

    #[inline]
    pub fn is_valid(&self, context: &Context) -> bool {
        context.boot_clock < self.expires_at
    }
}
