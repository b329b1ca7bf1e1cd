//! A deadline timer with microsecond resolution.
//!
//! Tokio's timer rounds up to the next millisecond, which is several batch intervals. A `timerfd` is exact,
//! but setting it is a system call, so it is set only when the deadline moves earlier, or so much later that the
//! node would probably wake for nothing.

use std::io;
use std::os::fd::OwnedFd;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

const MAX_EARLY_WAKEUP: Duration = Duration::from_millis(20);

pub struct DeadlineTimer {
    descriptor: AsyncFd<OwnedFd>,
    armed_deadline: Option<Instant>,
}

impl DeadlineTimer {
    pub fn new() -> io::Result<Self> {
        let descriptor =
            timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        // SAFETY: an `OwnedFd` keeps the same descriptor open until it is dropped, and nothing replaces it.
        let descriptor = unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        Ok(Self { descriptor, armed_deadline: None })
    }

    /// Is ready if `deadline` has passed. Otherwise wakes `task` at `deadline`, or at an earlier deadline of
    /// a previous call.
    pub fn poll_deadline(&mut self, task: &mut Context, deadline: Instant) -> Poll<io::Result<()>> {
        let delay = deadline.saturating_duration_since(Instant::now());
        if delay.is_zero() {
            return Poll::Ready(Ok(()));
        }
        // Readiness is edge-triggered and setting the timer resets it, so it never has to be read.
        while let Poll::Ready(mut readiness) = self.descriptor.poll_read_ready(task)? {
            readiness.clear_ready();
            self.armed_deadline = None;
        }
        if self.armed_deadline.is_none_or(|armed| deadline < armed || deadline - armed > MAX_EARLY_WAKEUP) {
            let it_value = Timespec::try_from(delay).map_err(io::Error::other)?;
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.descriptor, TimerfdTimerFlags::empty(), &setting)?;
            self.armed_deadline = Some(deadline);
        }
        Poll::Pending
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn wakes_for_each_deadline_that_precedes_an_armed_one() {
        let task = tokio::spawn(async {
            let mut timer = DeadlineTimer::new().unwrap();
            for _ in 0..100 {
                let distant = Instant::now() + Duration::from_secs(3600);
                assert!(poll_fn(|task| Poll::Ready(timer.poll_deadline(task, distant))).await.is_pending());
                let deadline = Instant::now() + Duration::from_micros(200);
                poll_fn(|task| timer.poll_deadline(task, deadline)).await.unwrap();
                assert!(Instant::now() >= deadline);
            }
        });
        tokio::time::timeout(Duration::from_secs(30), task).await.unwrap().unwrap();
    }
}
