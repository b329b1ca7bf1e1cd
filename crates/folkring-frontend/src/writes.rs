//! Authorizes and prepares writes, one at a time or as a stream of batches.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_stream::try_stream;
use bytes::Bytes;
use folkring_api::stream_codec::decode_plain_proposal;
use folkring_api::v1::tagged_write::Operation as ApiOperation;
use folkring_api::v1::{self, Outcome};
use folkring_api::{decode_write, encode_compact_result};
use folkring_book::limits::MAX_LEG_COUNT;
use folkring_book::{Leg, Operation, Refusal, Rejection, RequestId, WriteRequest, WriteResult};
use folkring_gateway::WriteClass;
use folkring_wire::StageTimes;
use folkring_wire::task::PreparedWrite;
use futures::Stream;
use prost::Message;
use tokio::sync::Notify;
use tokio::time::MissedTickBehavior;

use crate::Service;
use crate::auth::Caller;
use crate::core_link::withdrawal::{Phase, create_stopping_error};
use crate::core_link::{Batch, Write};
use crate::error::{ApiError, ApiResult};
use crate::grpc_framing::{MessageReader, RepeatedFieldWriter, encode_message};
use crate::intake::{
    BATCH_FIELD_NUMBER, Intake, SubmissionPermit, WriteGroup, add_arrived_messages, list_writes,
};
use crate::metrics::OperationKind;
use crate::result_queue::{ResultSender, create_result_queue};

/// The number of `WriteResultBatch.tick_feedback`.
const TICK_FEEDBACK_FIELD_NUMBER: u32 = 2;
/// The number of `WriteResultBatch.probe_reply`.
const PROBE_REPLY_FIELD_NUMBER: u32 = 3;
/// An idle stream ends within this time after its token has expired or was revoked.
const TOKEN_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Has the encoding of a `TaggedResult`.
#[derive(Message)]
struct EncodedTaggedResult {
    #[prost(uint64, tag = "1")]
    tag: u64,
    #[prost(bytes = "vec", tag = "2")]
    result: Vec<u8>,
}

/// With retries, an overloaded gateway refuses ten times as many writes as it serves, so the result is encoded once.
fn push_overload_refusals(writer: &mut RepeatedFieldWriter, tags: impl Iterator<Item = u64>) {
    let result = encode_compact_result(&WriteResult::Refused(Refusal::Overloaded)).encode_to_vec();
    let mut refusal = EncodedTaggedResult { tag: 0, result };
    for tag in tags {
        refusal.tag = tag;
        writer.push_element(&refusal);
    }
}

fn convert_write(operation: ApiOperation) -> ApiResult<(RequestId, Operation)> {
    decode_write(operation).map_err(|error| ApiError::invalid_argument(error.0))
}

/// A proposal can take the allocation of `spare_legs`.
#[inline]
fn decode_tagged_write(
    tag: u64,
    write: &[u8],
    spare_legs: &mut Vec<Leg>,
) -> ApiResult<(RequestId, Operation)> {
    if let Some(proposal) = decode_plain_proposal(write, spare_legs) {
        return Ok(proposal);
    }
    let create_error = || ApiError::invalid_argument(format!("the write with tag {tag} has no operation"));
    convert_write(v1::TaggedWrite::decode(write)?.operation.ok_or_else(create_error)?)
}

impl Service {
    pub async fn submit_write(
        &self,
        caller: &Caller,
        operation: ApiOperation,
    ) -> ApiResult<(v1::WriteResult, StageTimes)> {
        caller.fleet.check_unread_responses()?;
        let (result, stage_times) =
            match self.prepare_write(caller, convert_write(operation)?, &mut Vec::with_capacity(256))? {
                Ok(write) => self.core.submit_write(caller.fleet.clone(), write).await,
                Err(rejection) => (WriteResult::Rejected(rejection), StageTimes::default()),
            };
        Ok(((&result).into(), stage_times))
    }

    /// The outer error denies access. The inner one is the write's result. `buffer` is scratch space.
    fn prepare_write(
        &self,
        caller: &Caller,
        (request_id, operation): (RequestId, Operation),
        buffer: &mut Vec<u8>,
    ) -> ApiResult<Result<Write, Rejection>> {
        match operation.member_id() {
            Some(member_id) => caller.check_member_access(member_id)?,
            None => caller.check_proposal_access()?,
        }
        let kind = OperationKind::from(&operation);
        if kind.is_trader_write() {
            self.fleets.register_trader(caller);
        }
        let request = WriteRequest { subject: caller.subject.clone(), request_id, operation };
        let prepared = PreparedWrite::new(request, buffer)
            .map(|write| write.with_authorization(caller.get_authorization()));
        Ok(prepared.map(|prepared| Write { prepared, kind }).inspect_err(|rejection| {
            let reason = rejection.reason().into();
            caller.fleet.count_result(kind, reason);
            self.metrics.get_write_counter(kind, Outcome::Rejected, reason).inc();
        }))
    }

    /// Yields framed `WriteResultBatch` messages. Requests are read only while this stream is polled, so a client
    /// that does not read its results cannot accumulate more of them.
    pub fn stream_writes(
        self: Arc<Self>,
        caller: Arc<Caller>,
        mut reader: MessageReader,
    ) -> impl Stream<Item = ApiResult<Bytes>> {
        try_stream! {
            let (sender, mut receiver) = create_result_queue(caller.fleet.clone());
            // Dropped after the last submission, so that the channel closes after the last pending result.
            let mut sender = Some(sender);
            // `None` until the input ends.
            let mut input_status = None;
            let (permit_released, mut results) = (Arc::new(Notify::new()), Vec::new());
            let notifier = permit_released.clone();
            let mut intake = Intake::new(self.submitted_weights.clone(), move || notifier.notify_one());
            let mut writer = RepeatedFieldWriter::new(BATCH_FIELD_NUMBER);
            let (mut tick_feedback, mut probe_time_us) = (None, None);
            let mut token_checks = tokio::time::interval(TOKEN_CHECK_INTERVAL);
            token_checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
            let (mut is_closing, mut notice) = (false, None);
            let mut next_phase = pin!(self.core.withdrawal.wait_for_phase(Phase::Announced));
            loop {
                tokio::select! {
                    biased;
                    () = &mut next_phase, if input_status.is_none() => {
                        if std::mem::replace(&mut is_closing, true) {
                            input_status = Some(Err(create_stopping_error()));
                        } else {
                            next_phase.set(self.core.withdrawal.wait_for_phase(Phase::Finishing));
                            notice = Some(encode_message(&v1::WriteResultBatch { is_closing, ..Default::default() }));
                        }
                    }
                    is_open = receiver.receive_results(&mut results) => {
                        if !is_open {
                            break;
                        }
                        results.drain(..).for_each(|list| writer.append_elements(&list));
                    }
                    message = reader.read_message(), if input_status.is_none() && !intake.is_full() => {
                        if let Ok(Some(batch)) = &message {
                            tick_feedback = self.core.ticks.compute_feedback(batch, Instant::now());
                        }
                        input_status = match message {
                            Ok(Some(message)) => match self.check_stream_access(&caller) {
                                Ok(()) => {
                                    add_arrived_messages(&mut intake, message, &mut reader, &caller.fleet, &mut probe_time_us)
                                }
                                denial => Some(denial),
                            },
                            end => Some(end.map(drop)),
                        };
                    }
                    () = permit_released.notified(), if !intake.is_empty() => {}
                    _ = token_checks.tick(), if input_status.is_none() => {
                        input_status = self.authenticator.check_validity(&caller).err().map(Err);
                    }
                }
                if let Some(notice) = notice.take() {
                    yield notice;
                }
                while let Some((sender, permit)) = sender.as_ref().zip(intake.take_group()) {
                    if self.must_refuse(&mut intake, &permit.group) {
                        self.refuse_group(&caller, &permit.group, &mut writer);
                    } else {
                        self.submit_group(&caller, permit, sender, &mut writer)?;
                    }
                }
                if input_status.is_some() && intake.is_empty() {
                    sender = None;
                }
                // The feedback waits for a result, so that it needs no packet of its own.
                if let Some(feedback) = tick_feedback.take_if(|_| !writer.is_empty()) {
                    writer.append_field(TICK_FEEDBACK_FIELD_NUMBER, &feedback);
                }
                if let Some(send_time_us) = probe_time_us.take().filter(|_| !is_closing) {
                    writer.append_field(PROBE_REPLY_FIELD_NUMBER, &self.core.ticks.build_probe_reply(send_time_us));
                }
                if let Some(messages) = writer.take_messages() {
                    yield receiver.track_messages(messages);
                }
            }
            input_status.transpose()?;
        }
    }

    fn check_stream_access(&self, caller: &Caller) -> ApiResult<()> {
        self.authenticator.check_validity(caller)?;
        caller.fleet.check_unread_results()
    }

    fn must_refuse(&self, intake: &mut Intake, group: &WriteGroup) -> bool {
        let view = self.core.view.borrow();
        intake.must_refuse(&view.settings, group.class, group.message.arrival_time.elapsed(), view.is_ready)
    }

    fn refuse_group(&self, caller: &Caller, group: &WriteGroup, writer: &mut RepeatedFieldWriter) {
        push_overload_refusals(writer, list_writes(group).map(|(tag, _)| tag));
        let write_count = group.writes.len() as u64;
        self.metrics.undecoded_refusal_count.inc_by(write_count);
        if group.class == WriteClass::Proposal {
            caller.fleet.count_proposals(v1::Reason::Overloaded, write_count);
        } else {
            self.fleets.register_trader(caller).count_failures(v1::Reason::Overloaded, write_count);
        }
    }

    /// Results that need no core go straight to `writer`.
    fn submit_group(
        &self,
        caller: &Caller,
        permit: SubmissionPermit,
        sender: &ResultSender,
        writer: &mut RepeatedFieldWriter,
    ) -> ApiResult<()> {
        let group = &permit.group;
        let mut batch = Batch::with_capacity(group.writes.len());
        let (mut buffer, mut spare_legs) = (Vec::with_capacity(256), Vec::with_capacity(MAX_LEG_COUNT));
        for (tag, encoded_write) in list_writes(group) {
            let write = decode_tagged_write(tag, encoded_write, &mut spare_legs);
            let result = match write.and_then(|write| self.prepare_write(caller, write, &mut buffer)) {
                Ok(Ok(Write { prepared, kind })) => {
                    batch.push_write(prepared, (tag, kind), &mut spare_legs);
                    continue;
                }
                Ok(Err(rejection)) => (&WriteResult::Rejected(rejection)).into(),
                Err(error) => error.to_write_result(),
            };
            writer.push_element(&v1::TaggedResult { tag, result: Some(result), ..Default::default() });
        }
        self.core.submit_batch(batch, sender.clone(), permit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overload_refusals_are_a_result_batch_without_messages() {
        let (mut writer, tags) = (RepeatedFieldWriter::new(BATCH_FIELD_NUMBER), [0, 300, u64::MAX]);
        push_overload_refusals(&mut writer, tags.into_iter());
        let (outcome, reason) = (Outcome::Refused.into(), v1::Reason::Overloaded.into());
        let result = Some(v1::WriteResult { outcome, reason, ..Default::default() });
        let results =
            tags.map(|tag| v1::TaggedResult { tag, result: result.clone(), ..Default::default() }).into();
        assert_eq!(
            writer.take_messages().unwrap(),
            encode_message(&v1::WriteResultBatch { results, ..Default::default() })
        );
    }
}
