//! Wakes the subscribers a few at a time, so that a frame does not delay writes.
//!
//! The runtime runs tasks in the order in which they were woken. If a frame woke all subscribers at once, a request
//! that arrives next would wait for a socket write per subscriber, and so would its result. See `journal/compact-feed.md`.

use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::Instant;

use crate::frame_interval::MAX_FRAME_INTERVAL;

/// Another task waits for at most this many socket writes. Fewer would let a busy event loop delay the feed.
const WAKES_PER_ROUND: usize = 8;

#[derive(Default)]
pub struct FanOut {
    waiters: Mutex<Vec<oneshot::Sender<()>>>,
}

impl FanOut {
    /// Like [`watch::Receiver::changed`], for a channel on which [`Self::wake_waiters`] runs.
    pub async fn wait_for_change<T>(&self, receiver: &mut watch::Receiver<T>) {
        let (sender, wakeup) = oneshot::channel();
        self.waiters.lock().push(sender);
        // The round of an earlier change may have started without this waiter.
        if !receiver.has_changed().expect("the service owns the sender") {
            let _ = wakeup.await;
        }
        receiver.mark_unchanged();
    }

    /// Runs until the channel closes.
    pub async fn wake_waiters<T>(&self, mut receiver: watch::Receiver<T>) {
        while receiver.changed().await.is_ok() {
            let waiters = std::mem::take(&mut *self.waiters.lock());
            // On a saturated runtime each round waits for every connection, and stale solvers would add to the load.
            let deadline = Instant::now() + MAX_FRAME_INTERVAL;
            for (index, waiter) in waiters.into_iter().enumerate() {
                if index > 0 && index % WAKES_PER_ROUND == 0 && Instant::now() < deadline {
                    // The runtime resumes this task after it has run the others and polled the sockets.
                    tokio::task::yield_now().await;
                }
                let _ = waiter.send(());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::FutureExt;
    use tokio::sync::mpsc;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn other_task_waits_for_few_subscribers() {
        let (fan_out, ring) = (Arc::new(FanOut::default()), watch::Sender::new(0));
        let (frame_sender, mut sent_frames) = mpsc::unbounded_channel();
        for _ in 0..1_000 {
            let (fan_out, mut receiver, frame_sender) =
                (fan_out.clone(), ring.subscribe(), frame_sender.clone());
            tokio::spawn(async move {
                fan_out.wait_for_change(&mut receiver).await;
                frame_sender.send(*receiver.borrow())
            });
        }
        drop(frame_sender);
        while fan_out.waiters.lock().len() < 1_000 {
            tokio::task::yield_now().await;
        }
        let receiver = ring.subscribe();
        tokio::spawn(async move { fan_out.wake_waiters(receiver).await });
        // The first subscriber wakes this task, which stands for a write that arrives during the fan-out.
        let write = tokio::spawn(async move {
            sent_frames.recv().await;
            assert!(sent_frames.len() < WAKES_PER_ROUND, "{} subscribers ran first", sent_frames.len());
            for _ in 1..1_000 {
                assert_eq!(sent_frames.recv().await, Some(7));
            }
        });
        tokio::task::yield_now().await;
        ring.send_replace(7);
        write.await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn slow_round_wakes_all_remaining_subscribers() {
        let (fan_out, (ring, receiver)) = (FanOut::default(), watch::channel(0));
        let (senders, mut wakeups): (Vec<_>, Vec<_>) = (0..100).map(|_| oneshot::channel()).unzip();
        *fan_out.waiters.lock() = senders;
        ring.send_replace(1);
        let mut wake_waiters = std::pin::pin!(fan_out.wake_waiters(receiver));
        for expected_count in [WAKES_PER_ROUND, 100 - WAKES_PER_ROUND] {
            assert!(futures::poll!(&mut wake_waiters).is_pending());
            assert_eq!(
                wakeups.iter_mut().filter_map(|wakeup| wakeup.try_recv().ok()).count(),
                expected_count
            );
            tokio::time::advance(MAX_FRAME_INTERVAL).await;
        }
    }

    #[test]
    fn change_before_the_wait_needs_no_wakeup() {
        let (fan_out, (ring, mut receiver)) = (FanOut::default(), watch::channel(0));
        ring.send_replace(1);
        assert_eq!(fan_out.wait_for_change(&mut receiver).now_or_never(), Some(()));
        assert_eq!(fan_out.wait_for_change(&mut receiver).now_or_never(), None);
    }
}
