//! The clearing rules for offers with one want and `EXACT` proposals.

use folkring_checker::event::{Leg, Operation, Status};

use crate::record::Offer;
use crate::verdict::Rejection;

/// Returns the state of `offers` after `operation` commits with `version`. `offers` are those that it names
/// and that exist; for a post, the new offer.
pub fn apply_operation(
    operation: &Operation,
    mut offers: Vec<Offer>,
    version: u64,
) -> Result<Vec<Offer>, Rejection> {
    match (operation, &mut offers[..]) {
        (Operation::Post(_), _) => {}
        (Operation::Cancel { member_id, .. }, [offer]) if offer.member_id == *member_id => {
            if offer.status != Status::Open {
                return Ok(offers);
            }
            offer.status = Status::Cancelled;
        }
        (_, offers) if offers.iter().any(|offer| offer.status != Status::Open) => {
            return Err(Rejection::Stale);
        }
        (Operation::Edit(edit), [offer]) if offer.member_id == edit.member_id => {
            offer.want = edit.wants.as_ref().ok_or(Rejection::Invalid)?[0];
        }
        (Operation::Fill { member_id, quantity, .. }, [offer]) if offer.member_id == *member_id => {
            fill_offer(offer, *quantity)?
        }
        (Operation::Propose { legs, .. }, offers) if offers.len() == legs.len() => clear_loop(legs, offers)?,
        _ => return Err(Rejection::Invalid),
    }
    offers.iter_mut().for_each(|offer| offer.version = version);
    Ok(offers)
}

fn clear_loop(legs: &[Leg], offers: &mut [Offer]) -> Result<(), Rejection> {
    for (index, leg) in legs.iter().enumerate() {
        let (offer, previous) = (offers[index], (index + legs.len() - 1) % legs.len());
        if offer.version != leg.version {
            return Err(Rejection::Stale);
        }
        if offer.want.good != offers[previous].give_good
            || offers[..index].iter().any(|earlier| earlier.member_id == offer.member_id)
            || u128::from(legs[previous].quantity) * u128::from(offer.want.limit_give)
                < u128::from(leg.quantity) * u128::from(offer.want.limit_receive)
        {
            return Err(Rejection::Invalid);
        }
        fill_offer(&mut offers[index], leg.quantity)?;
    }
    Ok(())
}

fn fill_offer(offer: &mut Offer, quantity: u64) -> Result<(), Rejection> {
    offer.filled_quantity += quantity;
    if offer.filled_quantity == offer.quantity {
        offer.status = Status::Filled;
    }
    if offer.filled_quantity > offer.quantity { Err(Rejection::Invalid) } else { Ok(()) }
}
