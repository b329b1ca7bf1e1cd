//! Limits how many unary writes pass to the core in one round of the runtime.
//!
//! The runtime runs tasks in the order in which they were woken, and each call has a task or a connection of its own. In an
//! overload thousands of them would be runnable, and a frame of the feed would wait for all at each of its steps. Stale
//! solvers then clear fewer loops. So the excess calls wait here, where they delay nothing else. Refusing them would not
//! help, because a refused call costs nearly as much as a served one. See `journal/http-load.md`.

use tokio::sync::Semaphore;

/// Another task waits for about this many calls.
pub const WRITES_PER_ROUND: usize = 64;

pub struct UnaryPacer(Semaphore);

impl Default for UnaryPacer {
    fn default() -> Self {
        Self(Semaphore::new(WRITES_PER_ROUND))
    }
}

impl UnaryPacer {
    /// Callers proceed in the order of their arrival.
    pub async fn wait_for_turn(&self) {
        let _permit = self.0.acquire().await.expect("the semaphore is never closed");
        // The runtime resumes this task after it has run the others and polled the sockets.
        tokio::task::yield_now().await;
    }
}
