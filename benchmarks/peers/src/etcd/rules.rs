//! The clearing rules for etcd, which runs no code of its users: the client computes the new offers, and the
//! server only compares revisions. The client's CPU time is not charged to etcd.

use folkring_checker::event::{Leg, Operation, Status};

use crate::driver::Job;
use crate::record::Offer;

const STALE: &str = "STALE_VERSION";
const INVALID: &str = "INVALID_ARGUMENT";

/// Returns the state of `offers` after `job` commits with `version`, or the reason for its rejection.
pub fn apply_job(job: &Job, mut offers: Vec<Offer>, version: u64) -> Result<Vec<Offer>, &'static str> {
    match (&*job.operation, &mut offers[..]) {
        (Operation::Post(terms), _) => offers.push(Offer::from_terms(job.offer_id, terms)),
        (Operation::Cancel { member_id, .. }, [offer]) if offer.member_id == *member_id => {
            if offer.status != Status::Open {
                return Ok(offers);
            }
            offer.status = Status::Cancelled;
        }
        (_, offers) if offers.iter().any(|offer| offer.status != Status::Open) => return Err(STALE),
        (Operation::Edit(edit), [offer]) if offer.member_id == edit.member_id => {
            offer.want = edit.wants.as_ref().ok_or(INVALID)?[0];
        }
        (Operation::Fill { member_id, quantity, .. }, [offer]) if offer.member_id == *member_id => {
            fill_offer(offer, *quantity)?
        }
        (Operation::Propose { legs, .. }, offers) if offers.len() == legs.len() => clear_loop(legs, offers)?,
        _ => return Err(INVALID),
    }
    offers.iter_mut().for_each(|offer| offer.version = version);
    Ok(offers)
}

fn clear_loop(legs: &[Leg], offers: &mut [Offer]) -> Result<(), &'static str> {
    for (index, leg) in legs.iter().enumerate() {
        let (offer, previous) = (offers[index], (index + legs.len() - 1) % legs.len());
        if offer.version != leg.version {
            return Err(STALE);
        }
        if offer.want.good != offers[previous].give_good
            || offers[..index].iter().any(|earlier| earlier.member_id == offer.member_id)
            || u128::from(legs[previous].quantity) * u128::from(offer.want.limit_give)
                < u128::from(leg.quantity) * u128::from(offer.want.limit_receive)
        {
            return Err(INVALID);
        }
        fill_offer(&mut offers[index], leg.quantity)?;
    }
    Ok(())
}

fn fill_offer(offer: &mut Offer, quantity: u64) -> Result<(), &'static str> {
    offer.filled_quantity += quantity;
    if offer.filled_quantity == offer.quantity {
        offer.status = Status::Filled;
    }
    if offer.filled_quantity > offer.quantity { Err(INVALID) } else { Ok(()) }
}
