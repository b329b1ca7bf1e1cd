//! The most frequent messages of a write stream, encoded in one pass and decoded without an allocation.
//!
//! The generated code measures a nested message once per level above it, handles one byte at a time, and needs owned strings and
//! lists. Every other message, and any unusual encoding, still takes that code. The tests compare both.
//! See `journal/write-path-cpu.md`.

use folkring_book::varint::append_varints;
use folkring_book::{
    Commit, Effect, Leg, Offer, OfferId, Operation, Proposal, Receipt, Rejection, RejectionCause, RequestId,
    Revision, UnixMillis, VersionCheck, WriteResult,
};
use prost::encoding::{WireType, decode_varint, message};

use crate::records::encode_status;
use crate::v1::tagged_write::Operation as Write;
use crate::{Timestamp, classify_result, encode_compact_result, v1};

/// `field_number` must be below 16, so that its key is one byte.
const fn build_key(field_number: u8, wire_type: WireType) -> u8 {
    field_number << 3 | wire_type as u8
}

#[inline(always)]
fn append_number(buffer: &mut Vec<u8>, field_number: u8, value: u64) {
    buffer.push(build_key(field_number, WireType::Varint));
    append_varints(buffer, [value]);
}

/// Appends the fields from `first_field_number` on, except those with the default value.
#[inline(always)]
fn append_numbers<const COUNT: usize>(buffer: &mut Vec<u8>, first_field_number: u8, values: [u64; COUNT]) {
    for (index, value) in values.into_iter().enumerate() {
        if value != 0 {
            append_number(buffer, first_field_number + index as u8, value);
        }
    }
}

#[inline(always)]
fn append_text(buffer: &mut Vec<u8>, field_number: u8, text: &str) {
    if !text.is_empty() {
        buffer.push(build_key(field_number, WireType::LengthDelimited));
        append_varints(buffer, [text.len() as u64]);
        buffer.extend_from_slice(text.as_bytes());
    }
}

#[inline(always)]
fn append_message(buffer: &mut Vec<u8>, field_number: u8, append_fields: impl FnOnce(&mut Vec<u8>)) {
    buffer.extend_from_slice(&[build_key(field_number, WireType::LengthDelimited), 0]);
    let start = buffer.len();
    append_fields(buffer);
    match buffer.len() - start {
        length @ ..0x80 => buffer[start - 1] = length as u8,
        _ => insert_long_length(buffer, start),
    }
}

/// Replaces the byte before `start` by the length of the bytes from there on.
fn insert_long_length(buffer: &mut Vec<u8>, start: usize) {
    let (end, length) = (buffer.len(), buffer.len() - start);
    let added_count = prost::length_delimiter_len(length) - 1;
    buffer.resize(end + added_count, 0);
    buffer.copy_within(start..end, start + added_count);
    prost::encoding::encode_varint(length as u64, &mut &mut buffer[start - 1..]);
}

/// Appends the field `TaggedWrite.operation`.
pub fn append_operation(buffer: &mut Vec<u8>, operation: &Write) {
    let Write::Propose(v1::Proposal { proposal_id, legs, version_check, dry_run }) = operation else {
        return operation.encode(buffer);
    };
    append_message(buffer, 7, |buffer| {
        append_text(buffer, 1, proposal_id);
        for &v1::Leg { offer_id, version, quantity, want_index } in legs {
            append_message(buffer, 2, |buffer| {
                append_numbers(buffer, 1, [offer_id, version, quantity, want_index.into()])
            });
        }
        append_numbers(buffer, 3, [*version_check as u64, u64::from(*dry_run)]);
    });
}

/// Appends an element of `WriteBatch.writes`. `operation` is from [`append_operation`].
pub fn append_tagged_write(buffer: &mut Vec<u8>, tag: u64, operation: &[u8]) {
    let tag_length = if tag == 0 { 0 } else { 1 + prost::encoding::encoded_len_varint(tag) };
    buffer.push(build_key(1, WireType::LengthDelimited));
    append_varints(buffer, [(tag_length + operation.len()) as u64]);
    append_numbers(buffer, 1, [tag]);
    buffer.extend_from_slice(operation);
}

fn append_time(buffer: &mut Vec<u8>, field_number: u8, time: UnixMillis) {
    let Timestamp { seconds, nanos } = Timestamp::from_unix_ms(time);
    append_message(buffer, field_number, |buffer| append_numbers(buffer, 1, [seconds as u64, nanos as u64]));
}

fn append_offer(buffer: &mut Vec<u8>, offer: &Offer) {
    let Offer { offer_id, version, member_id, give_good, quantity, filled_quantity, .. } = *offer;
    append_numbers(
        buffer,
        1,
        [offer_id.0, version.0, member_id.0, give_good.0.into(), quantity, filled_quantity],
    );
    for want in &offer.wants {
        append_message(buffer, 7, |buffer| {
            append_numbers(buffer, 1, [want.good.0.into(), want.limit_give, want.limit_receive])
        });
    }
    append_numbers(buffer, 8, [offer.lot_size, offer.minimum_fill]);
    offer.expires_at.into_iter().for_each(|time| append_time(buffer, 10, time));
    append_text(buffer, 11, &offer.client_reference);
    append_numbers(buffer, 12, [encode_status(offer.status) as u64]);
    append_text(buffer, 13, &offer.offer_key);
}

fn append_receipt(buffer: &mut Vec<u8>, receipt: &Receipt) {
    append_text(buffer, 1, &receipt.proposal_id.to_string());
    append_numbers(buffer, 2, [receipt.revision.0]);
    for (leg_index, fill) in receipt.fills.iter().enumerate() {
        let neighbours = receipt.get_neighbours(leg_index);
        append_message(buffer, 3, |buffer| {
            append_numbers(
                buffer,
                1,
                [fill.offer_id.0, fill.version.0, fill.member_id.0, fill.give_good.0.into()],
            );
            append_numbers(
                buffer,
                5,
                [fill.give_quantity, fill.receive_good.0.into(), fill.receive_quantity],
            );
            append_number(buffer, 8, neighbours.give_to.0);
            append_number(buffer, 9, neighbours.receive_from.0);
        });
    }
    append_text(buffer, 4, &receipt.solver);
    append_time(buffer, 5, receipt.committed_at);
}

fn append_result(buffer: &mut Vec<u8>, result: &WriteResult) {
    let (outcome, reason) = classify_result(result);
    match result {
        WriteResult::Committed(Commit { revision, effect: Effect::Offer(offer) }) => {
            append_numbers(buffer, 1, [outcome as u64, 0, 0, revision.0]);
            append_message(buffer, 5, |buffer| append_offer(buffer, offer));
        }
        WriteResult::Committed(Commit { revision, effect: Effect::Receipt(receipt) }) => {
            append_numbers(buffer, 1, [outcome as u64, 0, 0, revision.0]);
            append_message(buffer, 6, |buffer| append_receipt(buffer, receipt));
        }
        WriteResult::Rejected(Rejection {
            cause: RejectionCause::StaleVersion { .. } | RejectionCause::OfferClosed { .. },
            leg_index: Some(leg_index),
            current: Some((version, remaining_quantity)),
            ..
        }) => {
            append_numbers(buffer, 1, [outcome as u64, reason as u64]);
            append_number(buffer, 7, (*leg_index).into());
            append_number(buffer, 8, version.0);
            append_number(buffer, 9, *remaining_quantity);
        }
        _ => prost::Message::encode_raw(&encode_compact_result(result), buffer),
    }
}

/// Appends an element of `WriteResultBatch.results`, with the fields of [`encode_compact_result`].
pub fn append_tagged_result(
    buffer: &mut Vec<u8>,
    tag: u64,
    result: &WriteResult,
    stage_times: &[v1::StageTime],
) {
    append_message(buffer, 1, |buffer| {
        append_numbers(buffer, 1, [tag]);
        append_message(buffer, 2, |buffer| append_result(buffer, result));
        message::encode_repeated(3, stage_times, buffer);
    });
}

/// Returns `None` for malformed input, and 0 if the next field is another one.
#[inline(always)]
fn take_number(bytes: &mut &[u8], field_number: u8) -> Option<u64> {
    let Some(rest) = bytes.strip_prefix(&[build_key(field_number, WireType::Varint)]) else { return Some(0) };
    *bytes = rest;
    decode_varint(bytes).ok()
}

/// Leaves `bytes` unchanged unless they start with that whole field.
#[inline(always)]
fn take_bytes<'a>(bytes: &mut &'a [u8], field_number: u8) -> Option<&'a [u8]> {
    let mut rest = bytes.strip_prefix(&[build_key(field_number, WireType::LengthDelimited)])?;
    let length = decode_varint(&mut rest).ok()?.try_into().ok()?;
    let value;
    (value, *bytes) = rest.split_at_checked(length)?;
    Some(value)
}

/// Decodes a `TaggedWrite` that is a valid proposal with only known fields, in the order of their numbers. The proposal takes the
/// allocation of `spare_legs`. Returns `None` for any other input, which may still be valid.
pub fn decode_plain_proposal(mut write: &[u8], spare_legs: &mut Vec<Leg>) -> Option<(RequestId, Operation)> {
    take_number(&mut write, 1)?;
    let fields = &mut take_bytes(&mut write, 7).filter(|_| write.is_empty())?;
    let proposal_id = str::from_utf8(take_bytes(fields, 1)?).ok()?;
    spare_legs.clear();
    while let Some(mut leg) = take_bytes(fields, 2) {
        let (offer_id, version) = (OfferId(take_number(&mut leg, 1)?), Revision(take_number(&mut leg, 2)?));
        let (quantity, want_index) = (take_number(&mut leg, 3)?, take_number(&mut leg, 4)? as u32);
        leg.is_empty().then(|| spare_legs.push(Leg { offer_id, version, quantity, want_index }))?;
    }
    let version_check = match take_number(fields, 3)? {
        0 => VersionCheck::Exact,
        1 => VersionCheck::SameTerms,
        _ => return None,
    };
    let dry_run = take_number(fields, 4)? != 0;
    fields.is_empty().then(|| {
        let legs = std::mem::take(spare_legs);
        (proposal_id.into(), Operation::Propose(Proposal { legs, version_check, dry_run }))
    })
}
