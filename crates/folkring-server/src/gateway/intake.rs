//! The writes that one stream has received but not yet submitted to the core.
//!
//! A saturated gateway that stopped reading would leave a cancel in the socket behind every earlier write. So a
//! stream reads ahead and sorts its writes by class without decoding them. Each class submits only a bounded weight
//! ahead of the event loop, which also makes streams take turns, and what waits too long is refused undecoded.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use bytes::Bytes;
use folkring_api::v1::Reason;
use folkring_api::{MAX_BATCH_WRITE_COUNT, MAX_REQUEST_BYTES};
use folkring_protocol::gateway::WriteClass;
use futures::FutureExt;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use tokio::sync::Notify;

use super::error::{ApiError, ApiResult};
use super::fleets::{BufferReservation, Fleet};
use super::grpc_framing::MessageReader;

/// The number of `WriteBatch.writes` and of `WriteResultBatch.results`.
pub const BATCH_FIELD_NUMBER: u32 = 1;
/// A write weighs 1, plus 1 for each of these.
const BYTES_PER_WEIGHT: usize = 256;
const MAX_GROUP_WEIGHT: usize = 256;
/// Submitted but not yet taken by the event loop, per class. That queue has no timeout, so beyond this weight of all
/// streams together, only a stream below `GUARANTEED_STREAM_WEIGHT` may add a group.
const MAX_SUBMITTED_WEIGHT: usize = 8 * MAX_GROUP_WEIGHT;
const GUARANTEED_STREAM_WEIGHT: usize = MAX_GROUP_WEIGHT / 2;
/// Beyond this the stream stops reading.
const MAX_BACKLOG_WEIGHT: usize = 8 * MAX_REQUEST_BYTES / BYTES_PER_WEIGHT;
/// A stream sends its results, and its token is checked again, at least once per this many messages.
const MAX_MESSAGES_PER_READ: usize = 256;
/// No further message is joined to this many bytes. Larger groups delay cancels; see `journal/overload.md`.
const MAX_BYTES_PER_READ: usize = 4 << 10;

/// A write's class, tag and range in its message.
type EncodedWrite = (WriteClass, u64, Range<usize>);

/// One `WriteBatch`, or the concatenation of several.
struct ReceivedMessage {
    bytes: Bytes,
    arrival_time: Instant,
    _reservation: BufferReservation,
}

/// Encoded writes of one class from one [`ReceivedMessage`].
pub struct WriteGroup {
    pub class: WriteClass,
    message: Arc<ReceivedMessage>,
    /// Each write's tag and its range in the message.
    writes: Vec<(u64, Range<usize>)>,
    weight: usize,
}

impl WriteGroup {
    pub fn arrival_time(&self) -> Instant {
        self.message.arrival_time
    }

    /// Yields each tag with its encoded `TaggedWrite`.
    pub fn list_writes(&self) -> impl ExactSizeIterator<Item = (u64, &[u8])> {
        self.writes.iter().map(|(tag, range)| (*tag, &self.message.bytes[range.clone()]))
    }
}

pub type ClassWeights = [AtomicUsize; WriteClass::COUNT];

#[derive(Default)]
struct SubmittedWeights {
    of_stream: ClassWeights,
    of_gateway: Arc<ClassWeights>,
    decreased: Notify,
}

impl SubmittedWeights {
    /// Returns the stream's weight and the gateway's.
    fn get_weights(&self, class: WriteClass) -> [&AtomicUsize; 2] {
        [&self.of_stream[class as usize], &self.of_gateway[class as usize]]
    }
}

/// Counts a group toward its stream's and its subject's limits until the event loop drops it.
pub struct SubmissionPermit {
    pub group: WriteGroup,
    submitted: Arc<SubmittedWeights>,
}

impl Drop for SubmissionPermit {
    fn drop(&mut self) {
        for weight in self.submitted.get_weights(self.group.class) {
            weight.fetch_sub(self.group.weight, Relaxed);
        }
        self.submitted.decreased.notify_one();
    }
}

pub struct Intake {
    backlogs: [VecDeque<WriteGroup>; WriteClass::COUNT],
    backlog_weight: usize,
    submitted: Arc<SubmittedWeights>,
}

impl Intake {
    /// All streams of a gateway share `gateway_weights`.
    pub fn new(gateway_weights: Arc<ClassWeights>) -> Self {
        let submitted = Arc::new(SubmittedWeights { of_gateway: gateway_weights, ..Default::default() });
        Self { backlogs: Default::default(), backlog_weight: 0, submitted }
    }

    pub fn is_empty(&self) -> bool {
        self.backlog_weight == 0
    }

    pub fn is_full(&self) -> bool {
        self.backlog_weight >= MAX_BACKLOG_WEIGHT
    }

    /// Adds `first` and the messages that have already arrived after it as one, because a small message costs more than
    /// refusing its writes. Returns the status of the input if it has ended. An invalid message adds no write.
    pub fn add_arrived_messages(
        &mut self,
        first: Bytes,
        reader: &mut MessageReader,
        fleet: &Arc<Fleet>,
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
            byte_count += message.len();
            messages.push(message);
            if messages.len() == MAX_MESSAGES_PER_READ || byte_count >= MAX_BYTES_PER_READ {
                break None;
            }
            next_input = reader.read_message().now_or_never();
        };
        let bytes = if messages.len() == 1 { messages.remove(0) } else { messages.concat().into() };
        self.add_writes(bytes, writes, fleet).err().map(Err).or(input_status)
    }

    fn add_writes(&mut self, bytes: Bytes, writes: Vec<EncodedWrite>, fleet: &Arc<Fleet>) -> ApiResult<()> {
        let mut reservation = BufferReservation::new(fleet.clone());
        reservation.grow_to(BYTES_PER_WEIGHT + bytes.len() + size_of_val(&*writes))?;
        let message =
            Arc::new(ReceivedMessage { bytes, arrival_time: Instant::now(), _reservation: reservation });
        let capacity = writes.len().min(MAX_GROUP_WEIGHT);
        for (class, tag, range) in writes {
            let backlog = &mut self.backlogs[class as usize];
            let is_open =
                |group: &WriteGroup| Arc::ptr_eq(&group.message, &message) && group.weight < MAX_GROUP_WEIGHT;
            if !backlog.back().is_some_and(is_open) {
                let writes = Vec::with_capacity(capacity);
                backlog.push_back(WriteGroup { class, message: message.clone(), writes, weight: 0 });
            }
            let group = backlog.back_mut().expect("the backlog ends with an open group");
            let weight = 1 + range.len() / BYTES_PER_WEIGHT;
            group.writes.push((tag, range));
            group.weight += weight;
            self.backlog_weight += weight;
        }
        Ok(())
    }

    /// Takes the oldest group of the most urgent class that may submit.
    pub fn take_group(&mut self) -> Option<SubmissionPermit> {
        let may_submit = |group: &mut WriteGroup| {
            let [stream_weight, gateway_weight] = self.submitted.get_weights(group.class);
            stream_weight.load(Relaxed) < GUARANTEED_STREAM_WEIGHT
                || gateway_weight.load(Relaxed) < MAX_SUBMITTED_WEIGHT
        };
        let group = self.backlogs.iter_mut().find_map(|backlog| backlog.pop_front_if(may_submit))?;
        self.backlog_weight -= group.weight;
        for weight in self.submitted.get_weights(group.class) {
            weight.fetch_add(group.weight, Relaxed);
        }
        Some(SubmissionPermit { group, submitted: self.submitted.clone() })
    }

    /// Returns when [`Self::take_group`] may succeed again.
    pub async fn wait_for_permit(&self) {
        self.submitted.decreased.notified().await;
    }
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
            2..=4 => class = WriteClass::TraderWrite,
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

    fn add_batch(intake: &mut Intake, operation: Operation, write_count: u64, fleet: &Arc<Fleet>) {
        let mut reader = MessageReader::new(Default::default(), BufferReservation::new(fleet.clone()));
        let status = intake.add_arrived_messages(encode_batch(operation, write_count), &mut reader, fleet);
        status.transpose().unwrap();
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
            let (mut intake, fleet) = (Intake::new(Arc::default()), Arc::default());
            let mut reader = MessageReader::new(body.into(), BufferReservation::new(Arc::clone(&fleet)));
            let status = intake.add_arrived_messages(post.clone(), &mut reader, &fleet).unwrap();
            assert_eq!((intake.backlog_weight, status.is_ok()), (expected_weight, is_valid));
            assert_eq!(intake.take_group().unwrap().group.class, WriteClass::Cancel);
            let expected_writes = vec![(0, &post[2..]); expected_weight - 1];
            assert!(intake.take_group().unwrap().group.list_writes().eq(expected_writes));
        }
    }

    #[test]
    fn cancel_passes_the_backlog_of_its_own_stream() {
        let (mut intake, fleet) = (Intake::new(Arc::default()), Arc::default());
        for operation in [Operation::Propose(Default::default()), Operation::Post(Default::default())] {
            add_batch(&mut intake, operation, 4096, &fleet);
        }
        let mut permits: Vec<_> = std::iter::from_fn(|| intake.take_group()).collect();
        assert_eq!(intake.backlog_weight, 2 * (4096 - MAX_SUBMITTED_WEIGHT));
        assert!(intake.wait_for_permit().now_or_never().is_none());

        add_batch(&mut intake, Operation::Cancel(Default::default()), 1, &fleet);
        assert_eq!(intake.take_group().unwrap().group.class, WriteClass::Cancel);
        assert!(intake.take_group().is_none());

        let mut other_intake = Intake::new(intake.submitted.of_gateway.clone());
        add_batch(&mut other_intake, Operation::Post(Default::default()), 4096, &fleet);
        assert!(matches!((other_intake.take_group(), other_intake.take_group()), (Some(_), None)));

        permits.pop();
        assert!(intake.wait_for_permit().now_or_never().is_some());
        let permit = intake.take_group().unwrap();
        assert_eq!(permit.group.list_writes().next().unwrap().0, MAX_SUBMITTED_WEIGHT as u64);
    }
}
