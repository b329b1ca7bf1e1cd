//! Whether the gateway has recently refused a write for lack of capacity.
//!
//! Refusals cause retries, and on a small machine their packets alone can take the core from the log and from
//! cancels. So an overloaded gateway reads and writes each remote connection less often, in larger pieces.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::ready;
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep};

/// The time after the last refusal.
const OVERLOAD_DURATION_MS: u64 = 500;
const SOCKET_POLL_INTERVAL: Duration = Duration::from_millis(4);

pub struct Overload {
    created_at: Instant,
    /// Relative to `created_at`.
    end_ms: AtomicU64,
}

impl Overload {
    pub fn new() -> Self {
        Self { created_at: Instant::now(), end_ms: AtomicU64::new(0) }
    }

    fn get_time_ms(&self) -> u64 {
        self.created_at.elapsed().as_millis() as u64
    }

    pub fn record_refusal(&self) {
        self.end_ms.store(self.get_time_ms() + OVERLOAD_DURATION_MS, Relaxed);
    }

    pub fn is_active(&self) -> bool {
        self.get_time_ms() < self.end_ms.load(Relaxed)
    }

    /// In overload, polls `transfer` at most once per `SOCKET_POLL_INTERVAL`.
    pub async fn pace_transfer<T>(&self, transfer: impl Future<Output = T>) -> T {
        let (mut transfer, mut pause) = (pin!(transfer), pin!(None::<Sleep>));
        let poll_transfer = poll_fn(|task| {
            if let Some(pause) = pause.as_mut().as_pin_mut() {
                ready!(pause.poll(task));
            }
            pause.set(self.is_active().then(|| sleep(SOCKET_POLL_INTERVAL)));
            transfer.as_mut().poll(task)
        });
        poll_transfer.await
    }
}

#[cfg(test)]
mod tests {
    use futures::poll;

    use super::*;

    #[tokio::test]
    async fn pauses_a_transfer_only_after_a_refusal() {
        let overload = Overload::new();
        let mut transfer = pin!(overload.pace_transfer(tokio::task::yield_now()));
        assert!(poll!(&mut transfer).is_pending() && poll!(&mut transfer).is_ready());

        let start_time = Instant::now();
        overload.record_refusal();
        overload.pace_transfer(tokio::task::yield_now()).await;
        assert!(start_time.elapsed() >= SOCKET_POLL_INTERVAL);
    }
}
