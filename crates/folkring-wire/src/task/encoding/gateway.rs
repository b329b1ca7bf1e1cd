//! The gateway's directions: it appends submissions and takes responses.

use folkring_book::{Fill, OfferStatus};

use super::*;
use crate::task::TimedResponse;

#[inline(always)]
fn append_operation(buffer: &mut Vec<u8>, operation: &Operation) {
    let Operation::Propose(Proposal { legs, version_check, dry_run }) = operation else {
        return append_value(buffer, operation);
    };
    append_varints(buffer, [OPERATION_PROPOSE.into(), legs.len() as u64]);
    for leg in legs {
        append_varints(buffer, [leg.offer_id.0, leg.version.0, leg.quantity, leg.want_index.into()]);
    }
    buffer.extend_from_slice(&[u8::from(*version_check == VersionCheck::SameTerms), u8::from(*dry_run)]);
}

/// Appends the [`crate::task::Submission`] of a [`Task::Write`].
#[inline]
pub fn append_submission(buffer: &mut Vec<u8>, ticket: u64, write: &PreparedWrite) {
    let PreparedWrite { digest: RequestDigest { key, body_hash }, request, authorization, .. } = write;
    append_varints(buffer, [ticket, TASK_WRITE.into()]);
    buffer.extend_from_slice([key.high, key.low].map(u64::to_le_bytes).as_flattened());
    append_varints(buffer, [key.slot.0.into(), key.time_s.is_some().into()]);
    append_varint_if(buffer, key.time_s.is_some(), key.time_s.unwrap_or(0));
    buffer.extend_from_slice(&body_hash.to_le_bytes());
    append_text(buffer, &request.subject);
    append_request_id(buffer, &request.request_id);
    append_operation(buffer, &request.operation);
    let Authorization { revocation_version, token_fingerprint } = *authorization;
    append_varints(buffer, [revocation_version, token_fingerprint.into(), write.reply_want_count.into()]);
}

#[inline(always)]
fn take_offer(bytes: &mut &[u8]) -> Option<Offer> {
    let (offer_id, version) = (OfferId(take_long_varint(bytes)?), Revision(take_long_varint(bytes)?));
    let (member_id, give_good) = (MemberId(take_long_varint(bytes)?), Good(take_long_varint(bytes)? as u32));
    let (quantity, filled_quantity) = (take_long_varint(bytes)?, take_long_varint(bytes)?);
    // Only a list of one want has the same form in an offer as in an operation.
    let wants = if *bytes.first()? == 1 { take_wants(bytes)? } else { take_value(bytes)? };
    let (lot_size, minimum_fill, expires_at) = take_constraints(bytes)?;
    Some(Offer {
        offer_id,
        version,
        member_id,
        give_good,
        quantity,
        filled_quantity,
        wants,
        lot_size,
        minimum_fill,
        expires_at,
        client_reference: take_text(bytes)?,
        status: *OfferStatus::ALL.get(take_varint(bytes)? as usize)?,
        offer_key: take_text(bytes)?,
    })
}

#[inline(always)]
fn take_receipt(bytes: &mut &[u8]) -> Option<Receipt> {
    let take_fill = |bytes: &mut &[u8]| {
        Some(Fill {
            offer_id: OfferId(take_long_varint(bytes)?),
            version: Revision(take_long_varint(bytes)?),
            member_id: MemberId(take_long_varint(bytes)?),
            give_good: Good(take_long_varint(bytes)? as u32),
            give_quantity: take_long_varint(bytes)?,
            receive_good: Good(take_long_varint(bytes)? as u32),
            receive_quantity: take_long_varint(bytes)?,
        })
    };
    Some(Receipt {
        proposal_id: take_request_id(bytes)?,
        solver: take_text(bytes)?,
        revision: Revision(take_long_varint(bytes)?),
        committed_at: take_long_varint(bytes)?,
        fills: take_length(bytes).and_then(|fill_count| take_list(bytes, fill_count, take_fill))?,
    })
}

/// Decodes a [`TimedResponse`], or returns `None` for invalid bytes.
#[inline]
pub fn take_response(input: &mut &[u8]) -> Option<TimedResponse> {
    let (ticket, stage_times) = take_value(input)?;
    Some((ticket, stage_times, take_bare_response(input)?))
}

#[inline(always)]
fn take_bare_response(input: &mut &[u8]) -> Option<Response> {
    let [RESPONSE_WRITE, RESULT_COMMITTED, rest @ ..] = *input else { return take_value(input) };
    let bytes = &mut { rest };
    let revision = Revision(take_long_varint(bytes)?);
    let effect = match take_array(bytes)? {
        [EFFECT_OFFER] => Effect::Offer(take_offer(bytes)?),
        [EFFECT_RECEIPT] => Effect::Receipt(take_receipt(bytes)?),
        _ => return take_value(input),
    };
    *input = bytes;
    Some(Response::Write(WriteResult::Committed(Commit { revision, effect })))
}
