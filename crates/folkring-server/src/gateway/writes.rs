//! Authorizes and prepares writes, one at a time or as a stream of batches.

use std::sync::Arc;

use async_stream::try_stream;
use bytes::Bytes;
use folkring_api::v1::tagged_write::Operation as ApiOperation;
use folkring_api::v1::{self, Outcome, Reason};
use folkring_api::{MAX_BATCH_WRITE_COUNT, decode_write, encode_compact_result};
use folkring_book::{Rejection, WriteRequest, WriteResult};
use folkring_protocol::gateway::PreparedWrite;
use futures::Stream;
use prost::Message;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};

use super::Service;
use super::auth::Caller;
use super::core_link::{Batch, Write};
use super::error::{ApiError, ApiResult};
use super::grpc_framing::{MessageReader, RepeatedFieldWriter};
use super::metrics::OperationKind;
use super::result_queue::{ResultSender, create_result_queue};

/// The number of `WriteBatch.writes` and of `WriteResultBatch.results`.
const BATCH_FIELD_NUMBER: u32 = 1;

impl Service {
    pub async fn submit_write(&self, caller: &Caller, operation: ApiOperation) -> ApiResult<v1::WriteResult> {
        let result = match self.prepare_write(caller, operation, &mut Vec::with_capacity(256))? {
            Ok(write) => self.core.submit_write(caller.fleet.clone(), write).await,
            Err(rejection) => WriteResult::Rejected(rejection),
        };
        Ok((&result).into())
    }

    /// The outer error denies access. The inner one is the write's result. `buffer` is scratch space.
    fn prepare_write(
        &self,
        caller: &Caller,
        operation: ApiOperation,
        buffer: &mut Vec<u8>,
    ) -> ApiResult<Result<Write, Rejection>> {
        let (request_id, operation) =
            decode_write(operation).map_err(|error| ApiError::invalid_argument(error.0))?;
        match operation.member_id() {
            Some(member_id) => caller.check_member_access(member_id)?,
            None => caller.check_proposal_access()?,
        }
        let kind = OperationKind::from(&operation);
        let request = WriteRequest { subject: caller.subject.clone(), request_id, operation };
        Ok(PreparedWrite::new(request, buffer).map(|prepared| Write { prepared, kind }).inspect_err(
            |rejection| {
                let reason = rejection.reason().into();
                caller.fleet.count_result(kind, reason);
                self.metrics.get_write_counter(kind, Outcome::Rejected, reason).inc();
            },
        ))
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
            // Dropped when the input ends, so that the channel closes after the last pending result.
            let mut sender = Some(sender);
            let mut input_status = Ok(());
            let mut results = Vec::new();
            let mut writer = RepeatedFieldWriter::new(BATCH_FIELD_NUMBER);
            loop {
                tokio::select! {
                    biased;
                    result_count = receiver.receive_results(&mut results) => {
                        if result_count == 0 {
                            break;
                        }
                        for (tag, result) in results.drain(..) {
                            writer.push_element(&v1::TaggedResult { tag, result: Some(encode_compact_result(&result)) });
                        }
                    }
                    message = reader.read_message(), if sender.is_some() => {
                        input_status = match (message, sender.take()) {
                            (Ok(Some(message)), Some(open_sender)) => {
                                let status = self.submit_batch(&caller, &message, &open_sender, &mut writer).await;
                                sender = status.is_ok().then_some(open_sender);
                                status
                            }
                            (message, _) => message.map(drop),
                        };
                    }
                }
                if let Some(messages) = writer.take_messages() {
                    yield receiver.track_messages(messages);
                }
            }
            input_status?;
        }
    }

    /// Results that need no core go straight to `writer`. After an error, no write of the batch has been submitted.
    async fn submit_batch(
        &self,
        caller: &Caller,
        message: &[u8],
        sender: &ResultSender,
        writer: &mut RepeatedFieldWriter,
    ) -> ApiResult<()> {
        self.authenticator.check_validity(caller)?;
        caller.fleet.check_unread_results()?;
        let encoded_writes = split_batch(message)?;
        let mut batch = Batch::new(caller.fleet.clone(), sender.clone(), encoded_writes.len(), message.len());
        let mut buffer = Vec::with_capacity(256);
        for encoded_write in encoded_writes {
            let v1::TaggedWrite { tag, operation } = v1::TaggedWrite::decode(encoded_write)?;
            let operation = operation.ok_or_else(|| {
                ApiError::invalid_argument(format!("the write with tag {tag} has no operation"))
            });
            let result =
                match operation.and_then(|operation| self.prepare_write(caller, operation, &mut buffer)) {
                    Ok(Ok(write)) => {
                        batch.push_write(tag, write);
                        continue;
                    }
                    Ok(Err(rejection)) => (&WriteResult::Rejected(rejection)).into(),
                    Err(error) => error.to_write_result(),
                };
            writer.push_element(&v1::TaggedResult { tag, result: Some(result) });
        }
        self.core.submit_batch(batch).await
    }
}

/// Splits a `WriteBatch` into its encoded writes. Decoding it whole would allocate a hundred times its size if it
/// consisted of empty writes, before their count could be checked.
fn split_batch(mut message: &[u8]) -> ApiResult<Vec<&[u8]>> {
    let mut writes = Vec::with_capacity(MAX_BATCH_WRITE_COUNT.min(message.len() / 48));
    while !message.is_empty() {
        let (field_number, wire_type) = decode_key(&mut message)?;
        let mut field = message;
        skip_field(wire_type, field_number, &mut message, DecodeContext::default())?;
        if (field_number, wire_type) != (BATCH_FIELD_NUMBER, WireType::LengthDelimited) {
            continue;
        }
        if writes.len() == MAX_BATCH_WRITE_COUNT {
            let message = format!("writes has more than {MAX_BATCH_WRITE_COUNT} entries");
            return Err(ApiError::new(Reason::RequestTooLarge, message));
        }
        let length = decode_varint(&mut field)? as usize;
        writes.push(&field[..length]);
    }
    Ok(writes)
}
