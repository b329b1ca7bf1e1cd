//! A write is encoded once, by the thread that submits it. The writer's task only copies those bytes.

use std::cell::RefCell;

use folkring_api::stream_codec::append_operation;
use folkring_api::v1;
use prost::Message;
use prost::bytes::{Buf, BufMut};
use smallvec::SmallVec;
use tonic::Status;
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};

use crate::Operation;
use crate::client::is_cancel;

/// Holds a usual proposal of eight legs. A block that one thread allocates and another frees costs both a cache miss.
const INLINE_BYTES: usize = 192;
/// About the smallest encoded result.
const MIN_RESULT_BYTES: usize = 20;
const MAX_RESERVED_RESULT_COUNT: usize = 256;

pub(crate) struct EncodedWrite {
    /// The field `TaggedWrite.operation`.
    pub bytes: SmallVec<[u8; INLINE_BYTES]>,
    pub is_cancel: bool,
}

impl EncodedWrite {
    #[inline]
    pub fn new(operation: &Operation) -> Self {
        thread_local!(static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
        BUFFER.with_borrow_mut(|buffer| {
            buffer.clear();
            append_operation(buffer, operation);
            let bytes = match buffer.len() {
                ..=INLINE_BYTES => SmallVec::from_slice(buffer),
                _ => std::mem::take(buffer).into(),
            };
            Self { bytes, is_cancel: is_cancel(operation) }
        })
    }

    pub fn decode_operation(&self) -> Operation {
        let write = v1::TaggedWrite::decode(&self.bytes[..]).ok();
        write.and_then(|write| write.operation).expect("`bytes` is an encoded operation")
    }
}

/// An encoded `WriteBatch`.
pub(crate) type EncodedBatch = Vec<u8>;

/// For `StreamWrites`.
pub(crate) struct WriteCodec;

impl Codec for WriteCodec {
    type Encode = EncodedBatch;
    type Decode = v1::WriteResultBatch;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for WriteCodec {
    type Item = EncodedBatch;
    type Error = Status;

    fn encode(&mut self, batch: EncodedBatch, output: &mut EncodeBuf<'_>) -> Result<(), Status> {
        output.put_slice(&batch);
        Ok(())
    }
}

impl Decoder for WriteCodec {
    type Item = v1::WriteResultBatch;
    type Error = Status;

    /// Decodes from a slice, which is cheaper to advance than `input`.
    fn decode(&mut self, input: &mut DecodeBuf<'_>) -> Result<Option<Self::Item>, Status> {
        let message = input.copy_to_bytes(input.remaining());
        let results = Vec::with_capacity(MAX_RESERVED_RESULT_COUNT.min(message.len() / MIN_RESULT_BYTES));
        let mut batch = v1::WriteResultBatch { results, ..Default::default() };
        batch.merge(&message[..]).map_err(|error| Status::internal(error.to_string()))?;
        Ok(Some(batch))
    }
}
