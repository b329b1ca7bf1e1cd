//! The gateway's directions: it appends submissions and takes responses.

use folkring_book::{Fill, OfferStatus};

use super::*;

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
fn take_offer(bytes: &mut &[u8]) -> Offer {
    let [offer_id, version, member_id, give_good, quantity, filled_quantity] =
        std::array::from_fn(|_| take_long_varint(bytes));
    // Only a list of one want has the same form in an offer as in an operation.
    let wants = if bytes[0] == 1 { take_wants(bytes) } else { take_value(bytes) };
    let (lot_size, minimum_fill, expires_at) = take_constraints(bytes);
    Offer {
        offer_id: OfferId(offer_id),
        version: Revision(version),
        member_id: MemberId(member_id),
        give_good: Good(give_good as u32),
        quantity,
        filled_quantity,
        wants,
        lot_size,
        minimum_fill,
        expires_at,
        client_reference: take_text(bytes),
        status: OfferStatus::ALL[take_varint(bytes) as usize],
        offer_key: take_text(bytes),
    }
}

#[inline(always)]
fn take_receipt(bytes: &mut &[u8]) -> Receipt {
    let take_fill = |bytes: &mut &[u8]| Fill {
        offer_id: OfferId(take_long_varint(bytes)),
        version: Revision(take_long_varint(bytes)),
        member_id: MemberId(take_long_varint(bytes)),
        give_good: Good(take_long_varint(bytes) as u32),
        give_quantity: take_long_varint(bytes),
        receive_good: Good(take_long_varint(bytes) as u32),
        receive_quantity: take_long_varint(bytes),
    };
    Receipt {
        proposal_id: take_request_id(bytes),
        solver: take_text(bytes),
        revision: Revision(take_long_varint(bytes)),
        committed_at: take_long_varint(bytes),
        fills: (0..take_varint(bytes)).map(|_| take_fill(bytes)).collect(),
    }
}

#[inline]
pub fn take_response(input: &mut &[u8]) -> Response {
    let [RESPONSE_WRITE, RESULT_COMMITTED, rest @ ..] = *input else { return take_value(input) };
    let bytes = &mut { rest };
    let revision = Revision(take_long_varint(bytes));
    let effect = match take_array(bytes) {
        [EFFECT_OFFER] => Effect::Offer(take_offer(bytes)),
        [EFFECT_RECEIPT] => Effect::Receipt(take_receipt(bytes)),
        _ => return take_value(input),
    };
    *input = bytes;
    Response::Write(WriteResult::Committed(Commit { revision, effect }))
}
