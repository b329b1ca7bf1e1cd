//! Tokio's timer behind the same interface, for clients on systems without `timerfd`.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

pub struct DeadlineTimer(Pin<Box<tokio::time::Sleep>>);

impl DeadlineTimer {
    pub fn new() -> io::Result<Self> {
        Ok(Self(Box::pin(tokio::time::sleep(Duration::ZERO))))
    }

    pub fn poll_deadline(&mut self, task: &mut Context, deadline: Instant) -> Poll<io::Result<()>> {
        self.0.as_mut().reset(deadline.into());
        self.0.as_mut().poll(task).map(Ok)
    }
}
