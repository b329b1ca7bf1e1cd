//! gRPC's message framing: a compression flag and a 4-byte length before each message, and the status in trailers.
//!
//! tonic's server copies every message into a buffer per stream. A feed frame goes to hundreds of streams, so this
//! module frames messages itself and hands hyper shared bytes.

use std::convert::Infallible;

use axum::body::Body;
use axum::http::{HeaderMap, HeaderValue, header};
use axum::response::Response;
use bytes::{Buf, Bytes, BytesMut};
use folkring_api::MAX_REQUEST_BYTES;
use folkring_api::v1::Reason;
pub use folkring_feed::grpc_message::encode_message;
use folkring_feed::grpc_message::{HEADER_BYTES, encode_header};
use futures::{Stream, StreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use prost::Message;

use crate::error::{ApiError, ApiResult};
use crate::fleets::BufferReservation;
use crate::json::{BODY_TIMEOUT, create_body_timeout_error};

/// Well below the 4 MiB that gRPC clients accept by default.
const TARGET_MESSAGE_BYTES: usize = 1 << 20;

/// Sends framed `messages` until they end or fail, and then the status.
pub fn create_response(messages: impl Stream<Item = ApiResult<Bytes>> + Send + 'static) -> Response {
    // hyper ends the response at the first trailers.
    let frames = messages
        .map(|message| message.map_or_else(|error| create_trailers(error.into()), Frame::data))
        .chain(stream::once(async { create_trailers(tonic::Status::ok("")) }))
        .map(Ok::<_, Infallible>);
    let mut response = Response::new(Body::new(StreamBody::new(frames)));
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
    response
}

fn create_trailers(status: tonic::Status) -> Frame<Bytes> {
    let mut trailers = HeaderMap::new();
    status.add_header(&mut trailers).expect("tonic percent-encodes the message");
    Frame::trailers(trailers)
}

impl From<prost::DecodeError> for ApiError {
    fn from(error: prost::DecodeError) -> Self {
        Self::invalid_argument(error.to_string())
    }
}

pub struct MessageReader {
    body: Body,
    buffer: BytesMut,
    reservation: BufferReservation,
}

impl MessageReader {
    pub fn new(body: Body, reservation: BufferReservation) -> Self {
        Self { body, buffer: BytesMut::new(), reservation }
    }

    /// Returns `None` at the end of the request. Cancelling the future loses no input.
    pub async fn read_message(&mut self) -> ApiResult<Option<Bytes>> {
        loop {
            if let Some(message) = self.take_buffered_message()? {
                return Ok(Some(message));
            }
            self.reservation.grow_to(self.buffer.len())?;
            match self.body.frame().await {
                Some(Ok(frame)) => self.buffer.extend_from_slice(&frame.into_data().unwrap_or_default()),
                Some(Err(error)) => return Err(ApiError::new(Reason::Unavailable, error.to_string())),
                None if self.buffer.is_empty() => return Ok(None),
                None => return Err(ApiError::invalid_argument("the request ends inside a message")),
            }
        }
    }

    /// Reads the only message of a call whose request is not a stream.
    pub async fn read_request(mut self) -> ApiResult<Bytes> {
        let read_all = async { Ok::<_, ApiError>((self.read_message().await?, self.read_message().await?)) };
        match tokio::time::timeout(BODY_TIMEOUT, read_all)
            .await
            .map_err(|_| create_body_timeout_error())??
        {
            (Some(message), None) => Ok(message),
            _ => Err(ApiError::invalid_argument("the request must have exactly one message")),
        }
    }

    fn take_buffered_message(&mut self) -> ApiResult<Option<Bytes>> {
        let Some(&[compression_flag, ref length @ ..]) = self.buffer.first_chunk::<HEADER_BYTES>() else {
            return Ok(None);
        };
        let length = u32::from_be_bytes(*length) as usize;
        if compression_flag != 0 {
            return Err(ApiError::invalid_argument("compressed messages are not supported"));
        }
        if length > MAX_REQUEST_BYTES {
            let message = format!("message of {length} bytes exceeds the limit of {MAX_REQUEST_BYTES} bytes");
            return Err(ApiError::new(Reason::RequestTooLarge, message));
        }
        if self.buffer.len() < HEADER_BYTES + length {
            return Ok(None);
        }
        self.buffer.advance(HEADER_BYTES);
        let message = self.buffer.split_to(length).freeze();
        self.reservation.release();
        // An idle stream must not keep the allocation of its largest message.
        if self.buffer.is_empty() {
            self.buffer = BytesMut::new();
        }
        Ok(Some(message))
    }
}

/// Encodes messages that consist of one repeated field, element by element, and starts a new message when one is full.
pub struct RepeatedFieldWriter {
    field_number: u32,
    buffer: Vec<u8>,
    /// The offset of the last message's header.
    header_offset: usize,
}

impl RepeatedFieldWriter {
    pub fn new(field_number: u32) -> Self {
        Self { field_number, buffer: Vec::new(), header_offset: 0 }
    }

    pub fn push_element(&mut self, element: &impl Message) {
        self.append_field(self.field_number, element);
    }

    pub fn is_empty(&self) -> bool {
        self.buffer.is_empty()
    }

    pub fn append_field(&mut self, field_number: u32, value: &impl Message) {
        self.extend_message(1024, |buffer| prost::encoding::message::encode(field_number, value, buffer));
    }

    /// `elements` are whole fields.
    pub fn append_elements(&mut self, elements: &[u8]) {
        self.extend_message(elements.len() + 64, |buffer| buffer.extend_from_slice(elements));
    }

    /// A new message starts with room for `byte_count`.
    fn extend_message(&mut self, byte_count: usize, append_fields: impl FnOnce(&mut Vec<u8>)) {
        if self.buffer.is_empty() || self.buffer.len() - self.header_offset >= TARGET_MESSAGE_BYTES {
            self.header_offset = self.buffer.len();
            self.buffer.reserve(byte_count);
            self.buffer.extend(encode_header(0));
        }
        append_fields(&mut self.buffer);
        let (header, message) = self.buffer[self.header_offset..].split_at_mut(HEADER_BYTES);
        header.copy_from_slice(&encode_header(message.len()));
    }

    pub fn take_messages(&mut self) -> Option<Bytes> {
        (!self.buffer.is_empty()).then(|| std::mem::take(&mut self.buffer).into())
    }
}
