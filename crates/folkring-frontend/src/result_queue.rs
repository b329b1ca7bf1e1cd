//! The results of one write stream, from the core to the socket.
//!
//! A subject can open many streams and read none, so every result counts toward [`Fleet::check_unread_results`]
//! until the connection has written it or the stream has ended.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use tokio::sync::mpsc;

use crate::fleets::Fleet;

const MAX_RECEIVED_LIST_COUNT: usize = 256;
/// What a list occupies besides its contents.
const LIST_OVERHEAD_BYTES: usize = 64;

/// Encoded elements of `WriteResultBatch.results`.
pub type ResultList = Vec<u8>;

/// A share of the fleet's unread bytes, which is released on drop.
struct UnreadBytes {
    fleet: Arc<Fleet>,
    byte_count: AtomicUsize,
}

impl UnreadBytes {
    fn new(fleet: Arc<Fleet>) -> Self {
        Self { fleet, byte_count: AtomicUsize::new(0) }
    }

    fn add_bytes(&self, byte_count: usize) {
        self.byte_count.fetch_add(byte_count, Relaxed);
        self.fleet.unread_byte_count.fetch_add(byte_count, Relaxed);
    }

    fn release_bytes(&self, byte_count: usize) {
        self.byte_count.fetch_sub(byte_count, Relaxed);
        self.fleet.unread_byte_count.fetch_sub(byte_count, Relaxed);
    }
}

impl Drop for UnreadBytes {
    fn drop(&mut self) {
        self.release_bytes(self.byte_count.load(Relaxed));
    }
}

#[derive(Clone)]
pub struct ResultSender {
    channel: mpsc::UnboundedSender<ResultList>,
    queued: Arc<UnreadBytes>,
}

pub struct ResultReceiver {
    channel: mpsc::UnboundedReceiver<ResultList>,
    queued: Arc<UnreadBytes>,
}

pub fn create_result_queue(fleet: Arc<Fleet>) -> (ResultSender, ResultReceiver) {
    let ((sender, receiver), queued) = (mpsc::unbounded_channel(), Arc::new(UnreadBytes::new(fleet)));
    (ResultSender { channel: sender, queued: queued.clone() }, ResultReceiver { channel: receiver, queued })
}

impl ResultSender {
    pub fn fleet(&self) -> &Fleet {
        &self.queued.fleet
    }

    /// Differs between queues that exist at the same time.
    pub fn get_queue_id(&self) -> usize {
        Arc::as_ptr(&self.queued).addr()
    }

    /// Discards `results` if the client has disconnected.
    pub fn send_results(&self, results: ResultList) {
        self.queued.add_bytes(compute_size(&results));
        let _ = self.channel.send(results);
    }
}

impl ResultReceiver {
    /// Fills the empty `lists`, and returns false after the last one. Cancelling the future loses no result.
    pub async fn receive_results(&mut self, lists: &mut Vec<ResultList>) -> bool {
        let list_count = self.channel.recv_many(lists, MAX_RECEIVED_LIST_COUNT).await;
        self.queued.release_bytes(lists.iter().map(compute_size).sum());
        list_count > 0
    }

    /// Counts encoded `messages` as unread until the returned value is dropped.
    pub fn track_messages(&self, messages: Bytes) -> Bytes {
        let unread = UnreadBytes::new(self.queued.fleet.clone());
        unread.add_bytes(messages.len());
        Bytes::from_owner(TrackedMessages { messages, _unread: unread })
    }
}

struct TrackedMessages {
    messages: Bytes,
    _unread: UnreadBytes,
}

impl AsRef<[u8]> for TrackedMessages {
    fn as_ref(&self) -> &[u8] {
        &self.messages
    }
}

fn compute_size(results: &ResultList) -> usize {
    LIST_OVERHEAD_BYTES + results.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn counts_unread_results_of_all_streams_until_they_are_read_or_dropped() {
        let fleet = Arc::<Fleet>::default();
        let mut queues: Vec<_> = (0..2).map(|_| create_result_queue(fleet.clone())).collect();
        for (sender, _) in &queues {
            assert!(fleet.check_unread_results().is_ok());
            sender.send_results(vec![0; 70 << 20]);
        }
        assert!(fleet.check_unread_results().is_err());
        assert!(queues[0].1.receive_results(&mut Vec::new()).await);
        assert!(fleet.check_unread_results().is_ok());

        let messages = queues[0].1.track_messages(Bytes::from_static(b"12345"));
        drop(queues);
        assert_eq!(fleet.unread_byte_count.load(Relaxed), 5);
        drop(messages);
        assert_eq!(fleet.unread_byte_count.load(Relaxed), 0);
    }
}
