//! Gives a JSON body to the responses with which hyper itself rejects an HTTP/1 request head.
//!
//! hyper has no hook for them, so they are replaced on their way to the socket. No other response has one of these
//! statuses with an empty body, and no HTTP/1 body that a client controls contains a raw carriage return.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::{Buf, Bytes};
use folkring_api::v1::Reason;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::error::ApiError;
use crate::listener::MAX_HEADER_BYTES;

pub struct JsonErrorSocket<S> {
    socket: S,
    /// Known from the first write.
    is_http1: Option<bool>,
    /// The unsent part of a replacement.
    replacement: Option<Bytes>,
}

impl<S> JsonErrorSocket<S> {
    pub fn new(socket: S) -> Self {
        Self { socket, is_http1: None, replacement: None }
    }
}

fn create_header_error() -> ApiError {
    ApiError::new(
        Reason::RequestTooLarge,
        format!("the headers exceed {MAX_HEADER_BYTES} bytes or 100 headers"),
    )
}

/// Returns the response to `headers` that exceed `MAX_HEADER_BYTES`. hyper accepts any head that one read completes.
pub fn refuse_large_headers(headers: &HeaderMap) -> Option<Response> {
    let line_lengths = headers.iter().map(|(name, value)| name.as_str().len() + value.len() + ": \r\n".len());
    (line_lengths.sum::<usize>() > MAX_HEADER_BYTES as usize)
        .then(|| (StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, create_header_error()).into_response())
}

fn build_replacement(head: &[u8]) -> Option<Bytes> {
    let status = StatusCode::from_bytes(head.strip_prefix(b"HTTP/1.1 ")?.get(..3)?).ok()?;
    let error = match status {
        StatusCode::BAD_REQUEST => {
            ApiError::invalid_argument("the request line or a header is not valid HTTP/1.1")
        }
        StatusCode::URI_TOO_LONG => ApiError::new(Reason::RequestTooLarge, "the URL exceeds 65534 bytes"),
        StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE => create_header_error(),
        _ => return None,
    };
    str::from_utf8(head).ok()?.find("\r\ncontent-length: 0\r\n")?;
    let body = serde_json::to_string(&error.to_write_result()).expect("an error has valid enum values");
    let headers =
        format!("connection: close\r\ncontent-type: application/json\r\ncontent-length: {}", body.len());
    Some(format!("HTTP/1.1 {status}\r\n{headers}\r\n\r\n{body}").into())
}

impl<S: AsyncRead + Unpin> AsyncRead for JsonErrorSocket<S> {
    fn poll_read(mut self: Pin<&mut Self>, task: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(task, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for JsonErrorSocket<S> {
    fn poll_write(self: Pin<&mut Self>, task: &mut Context, buffer: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(task, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        task: &mut Context,
        buffers: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let Self { socket, is_http1, replacement } = self.get_mut();
        let head = buffers.first().map_or(&[][..], |buffer| buffer);
        if *is_http1.get_or_insert(head.starts_with(b"HTTP/1.")) && replacement.is_none() {
            *replacement = build_replacement(head);
        }
        let Some(unsent) = replacement else { return Pin::new(socket).poll_write_vectored(task, buffers) };
        while !unsent.is_empty() {
            match ready!(Pin::new(&mut *socket).poll_write(task, unsent))? {
                0 => return Poll::Ready(Ok(0)),
                byte_count => unsent.advance(byte_count),
            }
        }
        *replacement = None;
        Poll::Ready(Ok(head.len()))
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(task)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(task)
    }
}
