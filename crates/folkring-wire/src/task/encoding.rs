//! The usual submissions and responses, with the bytes of their derived encodings in fewer instructions and branches.
//!
//! Any other value takes the derived code. See `journal/proxy-cpu.md`. The decoders reject invalid bytes, so that a faulty gateway
//! cannot stop each proxy in turn, or a faulty proxy its gateways.

mod fields;
pub mod gateway;
#[cfg(test)]
mod tests;

use folkring_book::varint::append_varint_if;
use folkring_book::{
    Commit, Edit, Effect, Good, Leg, MemberId, Offer, OfferId, OfferTerms, Operation, Proposal, Receipt,
    Rejection, RejectionCause, RequestId, RequestKey, Revision, Slot, StateEdit, Subject, VersionCheck,
    Wants, WriteRequest, WriteResult, append_constraints,
};

use self::fields::*;
use super::{PreparedWrite, Response, Task};
use crate::batch::RequestDigest;
use crate::codec::{append_value, append_varints};
use crate::map::Authorization;

// The indexes of variants.
const TASK_WRITE: u8 = 0;
const ID_UUID: u8 = 0;
const OPERATION_POST: u8 = 0;
const OPERATION_EDIT: u8 = 1;
const OPERATION_FILL: u8 = 2;
const OPERATION_CANCEL: u8 = 3;
const OPERATION_PROPOSE: u8 = 5;
const RESPONSE_WRITE: u8 = 0;
const RESULT_COMMITTED: u8 = 0;
const RESULT_REJECTED: u8 = 2;
const EFFECT_OFFER: u8 = 0;
const EFFECT_RECEIPT: u8 = 1;
const CAUSE_STALE_VERSION: u8 = 0;
const CAUSE_OFFER_CLOSED: u8 = 1;

#[inline(always)]
fn take_operation(bytes: &mut &[u8], spare_legs: &mut Vec<Leg>) -> Option<Operation> {
    let start = *bytes;
    let take_ids =
        |bytes: &mut &[u8]| Some((MemberId(take_long_varint(bytes)?), OfferId(take_long_varint(bytes)?)));
    Some(match take_array(bytes)? {
        [OPERATION_PROPOSE] => {
            let mut legs = std::mem::take(spare_legs);
            legs.clear();
            let leg_count = take_length(bytes)?;
            legs.reserve_exact(leg_count);
            for _ in 0..leg_count {
                legs.push(Leg {
                    offer_id: OfferId(take_long_varint(bytes)?),
                    version: Revision(take_long_varint(bytes)?),
                    quantity: take_long_varint(bytes)?,
                    want_index: take_varint(bytes)? as u32,
                });
            }
            let version_check = if take_flag(bytes)? { VersionCheck::SameTerms } else { VersionCheck::Exact };
            Operation::Propose(Proposal { legs, version_check, dry_run: take_flag(bytes)? })
        }
        [OPERATION_POST] => {
            let (member_id, give_good) =
                (MemberId(take_long_varint(bytes)?), Good(take_long_varint(bytes)? as u32));
            let (quantity, wants) = (take_long_varint(bytes)?, take_wants(bytes)?);
            let (lot_size, minimum_fill, expires_at) = take_constraints(bytes)?;
            let client_reference = take_text(bytes)?;
            Operation::Post(OfferTerms {
                member_id,
                give_good,
                quantity,
                wants,
                lot_size,
                minimum_fill,
                expires_at,
                client_reference,
            })
        }
        [OPERATION_EDIT] => {
            let (member_id, offer_id) = take_ids(bytes)?;
            let state = StateEdit {
                expected_version: take_option(bytes, take_varint)?.map(Revision),
                quantity: take_option(bytes, take_varint)?,
                lot_size: take_option(bytes, take_varint)?,
                minimum_fill: take_option(bytes, take_varint)?,
                expires_at: take_option(bytes, |bytes| take_option(bytes, take_varint))?,
            };
            let (wants, client_reference) = (take_option(bytes, take_wants)?, take_option(bytes, take_text)?);
            Operation::Edit { member_id, offer_id, edit: Edit { state, wants, client_reference } }
        }
        [OPERATION_FILL] => {
            let (member_id, offer_id) = take_ids(bytes)?;
            Operation::Fill { member_id, offer_id, quantity: take_long_varint(bytes)? }
        }
        [OPERATION_CANCEL] => {
            let (member_id, offer_id) = take_ids(bytes)?;
            Operation::Cancel { member_id, offer_id }
        }
        _ => {
            let mut rest = start;
            let operation = take_value(&mut rest)?;
            *bytes = rest;
            operation
        }
    })
}

/// Decodes a [`super::Submission`] into `task`, and returns its ticket, or `None` for invalid bytes.
/// A proposal takes the allocation of `spare_legs`.
/// `last_subject` saves validating a subject again.
#[inline]
pub fn take_submission(
    input: &mut &[u8],
    task: &mut Task,
    spare_legs: &mut Vec<Leg>,
    last_subject: &mut Subject,
) -> Option<u64> {
    let ticket = take_long_varint(input)?;
    let [TASK_WRITE, rest @ ..] = *input else {
        *task = take_value(input)?;
        return Some(ticket);
    };
    let bytes = &mut { rest };
    let key = RequestKey {
        high: u64::from_le_bytes(take_array(bytes)?),
        low: u64::from_le_bytes(take_array(bytes)?),
        slot: Slot(take_long_varint(bytes)? as u16),
        time_s: take_option(bytes, take_long_varint)?,
    };
    let digest = RequestDigest { key, body_hash: u64::from_le_bytes(take_array(bytes)?) };
    let subject = take_bytes(bytes)?;
    if subject != last_subject.as_bytes() {
        *last_subject = decode_text(subject)?;
    }
    let subject = last_subject.clone();
    let request_id = take_request_id(bytes)?;
    let request = WriteRequest { subject, request_id, operation: take_operation(bytes, spare_legs)? };
    let authorization = Authorization {
        revocation_version: take_varint(bytes)?,
        token_fingerprint: take_long_varint(bytes)? as u32,
    };
    let reply_want_count = take_varint(bytes)? as u16;
    *task = Task::Write(PreparedWrite {
        digest,
        request,
        authorization,
        reply_want_count,
        counts_open_offers: false,
    });
    *input = bytes;
    Some(ticket)
}

#[inline(always)]
pub fn append_text(buffer: &mut Vec<u8>, text: &str) {
    if text.is_empty() {
        return buffer.push(0);
    }
    append_varints(buffer, [text.len() as u64]);
    buffer.extend_from_slice(text.as_bytes());
}

#[inline(always)]
pub fn append_request_id(buffer: &mut Vec<u8>, request_id: &RequestId) {
    match request_id.as_uuid_bytes() {
        Some(uuid) => {
            buffer.push(ID_UUID);
            buffer.extend_from_slice(uuid);
        }
        None => append_value(buffer, request_id),
    }
}

#[inline(always)]
pub fn append_wants(buffer: &mut Vec<u8>, wants: &Wants) {
    let [want] = wants[..] else { return append_value(buffer, wants) };
    buffer.push(1);
    append_varints(buffer, [want.good.0.into(), want.limit_give, want.limit_receive]);
}

#[inline(always)]
fn append_offer(buffer: &mut Vec<u8>, offer: &Offer) {
    let Offer { offer_id, version, member_id, give_good, quantity, filled_quantity, .. } = *offer;
    append_varints(
        buffer,
        [offer_id.0, version.0, member_id.0, give_good.0.into(), quantity, filled_quantity],
    );
    append_wants(buffer, &offer.wants);
    append_constraints(buffer, offer.lot_size, offer.minimum_fill, offer.expires_at);
    append_text(buffer, &offer.client_reference);
    buffer.push(offer.status as u8);
    append_text(buffer, &offer.offer_key);
}

#[inline(always)]
fn append_receipt(buffer: &mut Vec<u8>, receipt: &Receipt) {
    append_request_id(buffer, &receipt.proposal_id);
    append_text(buffer, &receipt.solver);
    append_varints(buffer, [receipt.revision.0, receipt.committed_at, receipt.fills.len() as u64]);
    for fill in &receipt.fills {
        append_varints(buffer, [fill.offer_id.0, fill.version.0, fill.member_id.0, fill.give_good.0.into()]);
        append_varints(buffer, [fill.give_quantity, fill.receive_good.0.into(), fill.receive_quantity]);
    }
}

#[inline(always)]
fn append_rejection(buffer: &mut Vec<u8>, rejection: &Rejection) {
    let Rejection { ref cause, leg_index: Some(leg_index), offer_id: Some(offer_id), current: Some(current) } =
        *rejection
    else {
        return append_value(buffer, rejection);
    };
    let (variant, value) = match *cause {
        RejectionCause::StaleVersion { version } => (CAUSE_STALE_VERSION, version.0),
        RejectionCause::OfferClosed { status } => (CAUSE_OFFER_CLOSED, status as u64),
        _ => return append_value(buffer, rejection),
    };
    buffer.push(variant);
    append_varint_if(buffer, true, value);
    buffer.extend_from_slice(&[true.into(), leg_index, true.into()]);
    append_varints(buffer, [offer_id.0]);
    buffer.push(true.into());
    append_varints(buffer, [current.0.0, current.1]);
}

#[inline]
pub fn append_response(buffer: &mut Vec<u8>, response: &Response) {
    let mut append_commit = |revision: Revision, effect_variant| {
        buffer.extend_from_slice(&[RESPONSE_WRITE, RESULT_COMMITTED]);
        append_varints(buffer, [revision.0]);
        buffer.push(effect_variant);
    };
    match response {
        Response::Write(WriteResult::Committed(Commit { revision, effect: Effect::Offer(offer) })) => {
            append_commit(*revision, EFFECT_OFFER);
            append_offer(buffer, offer);
        }
        Response::Write(WriteResult::Committed(Commit { revision, effect: Effect::Receipt(receipt) })) => {
            append_commit(*revision, EFFECT_RECEIPT);
            append_receipt(buffer, receipt);
        }
        Response::Write(WriteResult::Rejected(rejection)) => {
            buffer.extend_from_slice(&[RESPONSE_WRITE, RESULT_REJECTED]);
            append_rejection(buffer, rejection);
        }
        _ => append_value(buffer, response),
    }
}
