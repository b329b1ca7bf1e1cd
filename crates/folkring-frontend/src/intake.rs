//! Splits a stream's messages into encoded writes, and reads each one's class and tag without decoding it.
//!
//! [`folkring_gateway::intake`] decides what happens to them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use folkring_api::MAX_BATCH_WRITE_COUNT;
use folkring_api::v1::Reason;
use folkring_gateway::intake::BYTES_PER_WEIGHT;
use folkring_gateway::{WriteClass, intake};
use futures::FutureExt;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};

use crate::error::{ApiError, ApiResult};
use crate::fleets::{BufferReservation, Fleet};
use crate::grpc_framing::MessageReader;
use crate::tick_feedback::read_probe_time;

/// The number of `WriteBatch.writes` and of `WriteResultBatch.results`.
pub const BATCH_FIELD_NUMBER: u32 = 1;
/// A stream sends its results, and its token is checked again, at least once per this many messages.
const MAX_MESSAGES_PER_READ: usize = 256;
/// No further message is joined to this many bytes. Larger groups delay cancels; see `journal/overload.md`.
const MAX_BYTES_PER_READ: usize = 4 << 10;

/// A write's class, tag and range in its message.
type EncodedWrite = (WriteClass, u64, Range<usize>);

/// One `WriteBatch`, or the concatenation of several.
pub struct ReceivedMessage {
    bytes: Bytes,
    pub arrival_time: Instant,
    _reservation: BufferReservation,
}

/// A write's tag and its range in its message.
type TaggedRange = (u64, Range<usize>);
pub type Intake = intake::Intake<Arc<ReceivedMessage>, TaggedRange>;
pub type WriteGroup = intake::WriteGroup<Arc<ReceivedMessage>, TaggedRange>;
pub type SubmissionPermit = intake::SubmissionPermit<Arc<ReceivedMessage>, TaggedRange>;

/// Yields each tag with its encoded `TaggedWrite`.
pub fn list_writes(group: &WriteGroup) -> impl Iterator<Item = (u64, &[u8])> {
    group.writes.iter().map(|(tag, range)| (*tag, &group.message.bytes[range.clone()]))
}

/// Adds `first` and the messages that have already arrived after it as one, because a small message costs more than
/// refusing its writes. Returns the status of the input if it has ended. An invalid message adds no write.
/// Sets `probe_time_us` to the send time of the last message without writes.
pub fn add_arrived_messages(
    intake: &mut Intake,
    first: Bytes,
    reader: &mut MessageReader,
    fleet: &Arc<Fleet>,
    probe_time_us: &mut Option<u64>,
) -> Option<ApiResult<()>> {
    let (mut messages, mut writes, mut byte_count) = (Vec::new(), Vec::new(), 0);
    let mut next_input = Some(Ok(Some(first)));
    let input_status = loop {
        let Some(Ok(Some(message))) = next_input else { break next_input.map(|end| end.map(drop)) };
        let valid_count = writes.len();
        if let Err(error) = split_batch(&message, byte_count, &mut writes) {
            writes.truncate(valid_count);
            break Some(Err(error));
        }
        if writes.len() == valid_count {
            *probe_time_us = read_probe_time(&message).or(*probe_time_us);
        }
        byte_count += message.len();
        messages.push(message);
        if messages.len() == MAX_MESSAGES_PER_READ || byte_count >= MAX_BYTES_PER_READ {
            break None;
        }
        next_input = reader.read_message().now_or_never();
    };
    let bytes = if messages.len() == 1 { messages.remove(0) } else { messages.concat().into() };
    add_writes(intake, bytes, writes, fleet).err().map(Err).or(input_status)
}

fn add_writes(
    intake: &mut Intake,
    bytes: Bytes,
    writes: Vec<EncodedWrite>,
    fleet: &Arc<Fleet>,
) -> ApiResult<()> {
    let mut reservation = BufferReservation::new(fleet.clone());
    reservation.grow_to(BYTES_PER_WEIGHT + bytes.len() + size_of_val(&*writes))?;
    let message =
        Arc::new(ReceivedMessage { bytes, arrival_time: Instant::now(), _reservation: reservation });
    intake.add_message(
        message,
        writes.into_iter().map(|(class, tag, range)| (class, range.len(), (tag, range))),
    );
    Ok(())
}

/// Splits a `WriteBatch` into its encoded writes. Decoding it whole would allocate a hundred times its size if it
/// consisted of empty writes, before their count could be checked.
/// The ranges start at `offset`.
fn split_batch(message: &[u8], offset: usize, writes: &mut Vec<EncodedWrite>) -> ApiResult<()> {
    let max_count = writes.len() + MAX_BATCH_WRITE_COUNT;
    writes.reserve(MAX_BATCH_WRITE_COUNT.min(message.len() / 48));
    let mut rest = message;
    while !rest.is_empty() {
        let (field_number, wire_type) = decode_key(&mut rest)?;
        let mut field = rest;
        skip_field(wire_type, field_number, &mut rest, DecodeContext::default())?;
        if (field_number, wire_type) != (BATCH_FIELD_NUMBER, WireType::LengthDelimited) {
            continue;
        }
        if writes.len() == max_count {
            let message = format!("writes has more than {MAX_BATCH_WRITE_COUNT} entries");
            return Err(ApiError::new(Reason::RequestTooLarge, message));
        }
        let (length, end) = (decode_varint(&mut field)? as usize, offset + message.len() - rest.len());
        let (class, tag) = read_class_and_tag(&field[..length])?;
        writes.push((class, tag, end - length..end));
    }
    Ok(())
}

/// Reads only the outer fields of a `TaggedWrite`. As in decoding, the last occurrence of a field counts.
fn read_class_and_tag(mut write: &[u8]) -> ApiResult<(WriteClass, u64)> {
    let (mut class, mut tag) = (WriteClass::Proposal, 0);
    while !write.is_empty() {
        let (field_number, wire_type) = decode_key(&mut write)?;
        match field_number {
            1 if wire_type == WireType::Varint => {
                tag = decode_varint(&mut write)?;
                continue;
            }
            2..=4 | 8 => class = WriteClass::TraderWrite,
            5 | 6 => class = WriteClass::Cancel,
            7 => class = WriteClass::Proposal,
            _ => {}
        }
        skip_field(wire_type, field_number, &mut write, DecodeContext::default())?;
    }
    Ok((class, tag))
}

#[cfg(test)]
mod tests {
    use folkring_api::decode_write;
    use folkring_api::v1::{self, tagged_write::Operation};
    use prost::Message;

    use super::*;

    fn encode_batch(operation: Operation, write_count: u64) -> Bytes {
        let writes = (0..write_count).map(|tag| v1::TaggedWrite { tag, operation: Some(operation.clone()) });
        v1::WriteBatch { writes: writes.collect(), send_time_us: None }.encode_to_vec().into()
    }

    #[test]
    fn encoded_write_has_the_class_of_its_decoded_operation() {
        for operation in [
            Operation::Post(Default::default()),
            Operation::Edit(Default::default()),
            Operation::Fill(Default::default()),
            Operation::Cancel(Default::default()),
            Operation::CancelAll(Default::default()),
            Operation::Propose(Default::default()),
        ] {
            let mut writes = Vec::new();
            split_batch(&encode_batch(operation.clone(), 301), 0, &mut writes).unwrap();
            let (class, tag, _) = writes[300];
            assert_eq!((class, tag), (WriteClass::from(&decode_write(operation).unwrap().1), 300));
        }
    }

    #[test]
    fn joins_arrived_messages_until_the_end_or_an_error() {
        let post = encode_batch(Operation::Post(Default::default()), 1);
        let cancel = encode_batch(Operation::Cancel(Default::default()), 1);
        let add_header = |message: &[u8]| [&[0, 0, 0, 0, message.len() as u8], message].concat();
        let invalid_post = [&post[..], &[0xff]].concat();
        for (third_message, expected_weight, is_valid) in [(&post[..], 4, true), (&invalid_post, 2, false)] {
            let body = [&cancel, third_message, &post].map(add_header).concat();
            let (mut intake, fleet) = (Intake::new(Arc::default(), || {}), Arc::default());
            let mut reader = MessageReader::new(body.into(), BufferReservation::new(Arc::clone(&fleet)));
            let status =
                add_arrived_messages(&mut intake, post.clone(), &mut reader, &fleet, &mut None).unwrap();
            assert_eq!(status.is_ok(), is_valid);
            assert_eq!(intake.take_group().unwrap().group.class, WriteClass::Cancel);
            let expected_writes = vec![(0, &post[2..]); expected_weight - 1];
            assert!(list_writes(&intake.take_group().unwrap().group).eq(expected_writes));
            assert!(intake.is_empty());
        }
    }
}
