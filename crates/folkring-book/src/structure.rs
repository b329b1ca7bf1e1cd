//! Checks that need only the request itself.

use std::fmt::Display;
use std::ops::RangeInclusive;

use crate::limits::{
    MAX_CLIENT_REFERENCE_BYTES, MAX_LEG_COUNT, MAX_OFFER_KEY_BYTES, MAX_QUANTITY, MAX_REQUEST_ID_BYTES,
    MAX_WANT_COUNT, MIN_LEG_COUNT,
};
use crate::{Edit, Leg, OfferTerms, Operation, Rejection, RejectionCause, Want, WriteRequest};

impl WriteRequest {
    pub fn check_structure(&self) -> Result<(), Rejection> {
        let id_field = match self.operation {
            Operation::Propose(_) => "proposal_id byte length",
            _ => "request_id byte length",
        };
        let min_id_bytes = usize::from(!self.operation.is_dry_run());
        check_range(id_field, self.request_id.byte_count(), min_id_bytes..=MAX_REQUEST_ID_BYTES)?;
        match &self.operation {
            Operation::Post(terms) => terms.check_structure(),
            Operation::Put(put) => check_offer_key(&put.offer_key).and_then(|()| put.terms.check_structure()),
            Operation::Edit { edit, .. } => check_edit(edit),
            Operation::Fill { quantity, .. } => check_range("quantity", *quantity, 1..=MAX_QUANTITY),
            Operation::Cancel { .. } | Operation::ReopenableCancel { .. } | Operation::CancelAll { .. } => {
                Ok(())
            }
            Operation::Propose(proposal) => check_legs(&proposal.legs),
        }
    }
}

impl OfferTerms {
    pub fn check_structure(&self) -> Result<(), Rejection> {
        check_range("quantity", self.quantity, 1..=MAX_QUANTITY)?;
        check_fill_constraints(self.lot_size, self.minimum_fill)?;
        check_client_reference(&self.client_reference)?;
        check_wants(&self.wants)
    }
}

pub fn check_offer_key(offer_key: &str) -> Result<(), Rejection> {
    check_range("offer_key byte length", offer_key.len(), 1..=MAX_OFFER_KEY_BYTES)
}

fn check_edit(edit: &Edit) -> Result<(), Rejection> {
    if let Some(quantity) = edit.state.quantity {
        check_range("quantity", quantity, 1..=MAX_QUANTITY)?;
    }
    check_fill_constraints(edit.state.lot_size.unwrap_or(0), edit.state.minimum_fill.unwrap_or(0))?;
    edit.client_reference.as_deref().map_or(Ok(()), check_client_reference)?;
    edit.wants.as_ref().map_or(Ok(()), |wants| check_wants(wants))
}

fn check_client_reference(client_reference: &str) -> Result<(), Rejection> {
    check_range("client_reference byte length", client_reference.len(), 0..=MAX_CLIENT_REFERENCE_BYTES)
}

fn check_fill_constraints(lot_size: u64, minimum_fill: u64) -> Result<(), Rejection> {
    check_range("lot_size", lot_size, 0..=MAX_QUANTITY)?;
    check_range("minimum_fill", minimum_fill, 0..=MAX_QUANTITY)
}

fn check_wants(wants: &[Want]) -> Result<(), Rejection> {
    check_range("wants count", wants.len(), 1..=MAX_WANT_COUNT)?;
    for (index, want) in wants.iter().enumerate() {
        check_range(format_args!("wants[{index}].limit_give"), want.limit_give, 1..=MAX_QUANTITY)?;
        check_range(format_args!("wants[{index}].limit_receive"), want.limit_receive, 1..=MAX_QUANTITY)?;
    }
    Ok(())
}

fn check_legs(legs: &[Leg]) -> Result<(), Rejection> {
    check_range("legs count", legs.len(), MIN_LEG_COUNT..=MAX_LEG_COUNT)?;
    for (index, leg) in legs.iter().enumerate() {
        check_range("quantity", leg.quantity, 1..=MAX_QUANTITY).map_err(|error| error.with_leg(index))?;
        if legs[..index].iter().any(|earlier| earlier.offer_id == leg.offer_id) {
            return Err(Rejection::new(RejectionCause::DuplicateOffer)
                .with_leg(index)
                .with_offer(leg.offer_id));
        }
    }
    Ok(())
}

fn check_range<T: PartialOrd + Display>(
    field: impl Display,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), Rejection> {
    if range.contains(&value) {
        return Ok(());
    }
    let (minimum, maximum) = range.into_inner();
    Err(Rejection::from_invalid_argument(format!(
        "{field} {value} is outside the range {minimum} to {maximum}"
    )))
}
