//! Closes a connection on which nothing arrives.
//!
//! hyper sends the pings, but its own timeout ends only with their acknowledgement, which on a slow link waits behind
//! the data. So the timeout is on the socket, where every received byte restarts it.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

/// hyper sends a ping after this time without a whole HTTP/2 frame.
pub(super) const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// One interval before the ping and two after it.
const MAX_SILENT_INTERVAL_COUNT: u32 = 3;

pub(super) struct KeepaliveReader<R> {
    reader: R,
    interval_end: Pin<Box<Sleep>>,
    /// Since the last received byte. A pause of the client itself, in which it sends no ping, counts as only one.
    silent_interval_count: u32,
}

impl<R> KeepaliveReader<R> {
    pub fn new(reader: R) -> Self {
        Self { reader, interval_end: Box::pin(sleep(KEEPALIVE_INTERVAL)), silent_interval_count: 0 }
    }

    fn start_interval(&mut self, silent_interval_count: u32) {
        self.silent_interval_count = silent_interval_count;
        self.interval_end.as_mut().reset(Instant::now() + KEEPALIVE_INTERVAL);
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for KeepaliveReader<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if let Poll::Ready(result) = Pin::new(&mut self.reader).poll_read(context, buffer) {
            self.start_interval(0);
            return Poll::Ready(result);
        }
        while self.silent_interval_count < MAX_SILENT_INTERVAL_COUNT {
            ready!(self.interval_end.as_mut().poll(context));
            let silent_interval_count = self.silent_interval_count + 1;
            self.start_interval(silent_interval_count);
        }
        let timeout = KEEPALIVE_INTERVAL * MAX_SILENT_INTERVAL_COUNT;
        let message = format!("the connection received no byte within {timeout:?}");
        Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, message)))
    }
}
