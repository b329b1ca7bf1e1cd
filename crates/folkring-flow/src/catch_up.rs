//! Limits the log that a node sends to lagging subscribers or followers, so that they cannot saturate it.
//!
//! Each recipient has a [`Credit`], which grows with the log. Those that exhaust it share one [`CatchUpBudget`] of
//! `catch_up_bytes_per_s`.

use std::time::Duration;

use folkring_role::{Context, Pacer};

const REFILL_INTERVAL: Duration = Duration::from_millis(10);

/// The bytes that `catch_up_bytes_per_s` allows in `duration`.
pub fn compute_budget_bytes(context: &Context, duration: Duration) -> usize {
    (context.settings.catch_up_bytes_per_s as f64 * duration.as_secs_f64()) as usize
}

/// Log bytes that may be sent to one recipient now. The last message can overdraw it.
pub struct Credit(i64);

impl Credit {
    pub fn new(byte_count: usize) -> Self {
        Self(byte_count as i64)
    }

    pub fn is_exhausted(&self) -> bool {
        self.0 <= 0
    }

    pub fn add_bytes(&mut self, byte_count: usize) {
        self.0 += byte_count as i64;
    }

    pub fn spend_bytes(&mut self, byte_count: usize) {
        self.0 -= byte_count as i64;
    }

    /// Call it after sending, to bound the next burst.
    pub fn limit_bytes(&mut self, max_byte_count: usize) {
        self.0 = self.0.min(max_byte_count as i64);
    }
}

#[derive(Default)]
pub struct CatchUpBudget(Pacer);

impl CatchUpBudget {
    /// `waiting` are the credits of the recipients with unsent log. Requests the poll in which they continue.
    pub fn refill_credits<'a>(
        &mut self,
        context: &mut Context,
        waiting: impl Iterator<Item = &'a mut Credit>,
    ) {
        let exhausted: Vec<_> = waiting.filter(|credit| credit.is_exhausted()).collect();
        if !exhausted.is_empty() && self.0.try_acquire(context, REFILL_INTERVAL) {
            let byte_count = compute_budget_bytes(context, REFILL_INTERVAL) / exhausted.len() + 1;
            exhausted.into_iter().for_each(|credit| credit.add_bytes(byte_count));
            context.request_poll(context.now);
        }
    }
}
