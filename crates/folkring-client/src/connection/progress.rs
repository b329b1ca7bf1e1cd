//! Tells a large message on a slow link from a silent gateway. gRPC and HTTP/2 deliver neither before its last byte.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// For a connection with one call.
#[derive(Default)]
pub(crate) struct MessageProgress {
    /// What the socket has received since the last whole message.
    pub(super) byte_count: Arc<AtomicUsize>,
    polled_byte_count: usize,
}

impl MessageProgress {
    pub fn record_message(&mut self) {
        self.byte_count.store(0, Relaxed);
        self.polled_byte_count = 0;
    }

    /// Returns whether a message that was incomplete at the previous call has grown since.
    pub fn poll_growth(&mut self) -> bool {
        self.poll_added_bytes() > 0
    }

    /// Like [`Self::poll_growth`], with the number of bytes.
    pub fn poll_added_bytes(&mut self) -> usize {
        let byte_count = self.byte_count.load(Relaxed);
        match std::mem::replace(&mut self.polled_byte_count, byte_count) {
            0 => 0,
            previous_count => byte_count.saturating_sub(previous_count),
        }
    }
}
