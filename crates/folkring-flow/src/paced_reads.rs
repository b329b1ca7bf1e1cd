//! Makes the reads of old log [background work](folkring_role::background) for the node that serves them.
//!
//! After the return of a failure domain, dozens of nodes read a megabyte each. A sequencer or a log server that served
//! them at once would delay every write for 100 ms. See `journal/faults-under-load.md`.

use std::collections::VecDeque;
use std::time::Duration;

use folkring_role::Context;

/// Further reads are dropped, and their requesters try another node after a timeout.
const MAX_QUEUED_COUNT: usize = 32;
/// What sending or receiving costs a small machine.
const CPU_NS_PER_BYTE: u64 = 5;

/// The caller must pass each entry of the log to the context's `background_budget`.
pub struct PacedReads<T> {
    /// Oldest first, each with the bytes that serving it transfers.
    queue: VecDeque<(usize, T)>,
}

impl<T> Default for PacedReads<T> {
    fn default() -> Self {
        Self { queue: VecDeque::new() }
    }
}

impl<T> PacedReads<T> {
    /// Returns false if `read` was dropped.
    pub fn try_push(&mut self, byte_count: usize, read: T) -> bool {
        let has_room = self.queue.len() < MAX_QUEUED_COUNT;
        self.queue.extend(has_room.then_some((byte_count, read)));
        has_room
    }

    /// Otherwise requests a poll for the time of the next read.
    pub fn take_due_read(&mut self, context: &mut Context) -> Option<T> {
        let (byte_count, read) = self.queue.pop_front_if(|_| context.is_background_step_due())?;
        context.charge_background_step(Duration::from_nanos(byte_count as u64 * CPU_NS_PER_BYTE));
        Some(read)
    }
}
