//! Decides writes to an open offer whose `expires_at` has passed.
//!
//! A rejection is final, but the log time can go back, through a correction of the clocks or the recovery of a lost log. So no
//! rejection depends on the time: the offer's expiry is logged first, and the next validation finds it closed.

use folkring_book::{OfferState, OfferStatus, Refusal, StateOperation, UnixMillis};
use folkring_wire::batch::Detail;
use folkring_wire::certification::{CandidateHeader, CandidateKind, CandidateOffer};
use folkring_wire::map::{Expiry, ExpiryTimes};

use crate::outcome::{Failure, ResolvedOffer};
use crate::{Certifier, Conditions, Output};

/// Returns the time at which to apply the operation of `offer`, which has `index` in its candidate.
#[inline]
pub(crate) fn check_expiry(
    times: &ExpiryTimes,
    offer: &CandidateOffer,
    index: usize,
    leg_index: Option<usize>,
) -> Result<UnixMillis, Failure> {
    use StateOperation::{Cancel, Expire, Post, ReopenableCancel};
    match (times.classify_offer(&offer.state), &offer.operation) {
        (Expiry::Due, Expire) => Ok(times.log_time),
        (Expiry::Pending, _) | (_, Post | Cancel | ReopenableCancel | Expire) => Ok(times.confirmed_time),
        (Expiry::Due, _) => Err(Failure::OfferDue(index)),
        (Expiry::Unconfirmed, _) => {
            Err(Failure::Refuse(Refusal::ExpiryUnconfirmed { leg_index: leg_index.map(|index| index as u8) }))
        }
    }
}

impl Certifier {
    /// Logs the expiry of `offer` as a transaction of its own, and returns what becomes of its candidate.
    #[cold]
    pub(crate) fn expire_offer(
        &mut self,
        offer: &mut ResolvedOffer,
        conditions: &Conditions,
        output: &mut Output,
    ) -> Failure {
        let CandidateOffer { state, operation, .. } = &mut offer.candidate;
        *state = OfferState { version: self.revision.next(), status: OfferStatus::Expired, ..*state };
        (*operation, offer.is_changed) = (StateOperation::Expire, true);
        let header = CandidateHeader { request: None, offer_count: 1, kind: CandidateKind::CloseOffers };
        let result = self.log_transaction(
            &header,
            std::slice::from_ref(offer),
            &Detail::CloseOffers,
            conditions,
            output,
        );
        result.err().unwrap_or(Failure::Revalidate(self.revision))
    }
}
