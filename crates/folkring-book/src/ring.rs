//! The rules that relate the legs of a loop to each other.

use serde::{Deserialize, Serialize};

use crate::{Good, Leg, MemberId, Rejection, RejectionCause, Want};

/// The terms of one leg's offer at the version that the leg names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LegTerms {
    pub member_id: MemberId,
    pub give_good: Good,
    /// `wants[want_index]`, or `None` if the index is out of range.
    pub want: Option<Want>,
}

/// Checks members, goods and prices. A version's terms never change, so a rejection is final.
pub fn check_ring(legs: &[Leg], terms: &[LegTerms]) -> Result<(), Rejection> {
    assert_eq!(legs.len(), terms.len());
    let reject_leg = |leg_index: usize, cause| {
        Err(Rejection::new(cause).with_leg(leg_index).with_offer(legs[leg_index].offer_id))
    };
    for (leg_index, &LegTerms { member_id, .. }) in terms.iter().enumerate() {
        if terms[..leg_index].iter().any(|earlier| earlier.member_id == member_id) {
            return reject_leg(leg_index, RejectionCause::DuplicateMember { member_id });
        }
    }
    for (leg_index, leg) in legs.iter().enumerate() {
        let giver_index = leg_index.checked_sub(1).unwrap_or(legs.len() - 1);
        let good = terms[giver_index].give_good;
        let Some(want) = terms[leg_index].want.filter(|want| want.good == good) else {
            return reject_leg(leg_index, RejectionCause::GoodsMismatch { want_index: leg.want_index, good });
        };
        let (give_quantity, receive_quantity) = (leg.quantity, legs[giver_index].quantity);
        if !want.accepts_price(give_quantity, receive_quantity) {
            let cause = RejectionCause::PriceLimitExceeded { give_quantity, receive_quantity, want };
            return reject_leg(leg_index, cause);
        }
    }
    Ok(())
}
