//! The ticks that pace batches, as messages state them. `folkring_role::pacing` explains their use.

use serde::{Deserialize, Serialize};

/// The label of a batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tick {
    pub number: u64,
    /// The CPU load of the busiest role that the batch has passed, from which the leader derives the tick's length.
    pub load_percent: u8,
}

/// Tick `first_tick` begins at `start_us`. It and later ticks last `length_us`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Schedule {
    pub first_tick: u64,
    pub start_us: u64,
    pub length_us: u64,
    pub previous_length_us: u64,
}

impl Schedule {
    /// Returns the tick at `clock_us`, and the microseconds until the next one.
    pub fn find_tick(&self, clock_us: u64) -> (u64, u64) {
        let offset_us = clock_us.wrapping_sub(self.start_us) as i64;
        let length_us = if offset_us < 0 { self.previous_length_us } else { self.length_us }.max(1) as i64;
        let tick = self.first_tick.wrapping_add_signed(offset_us.div_euclid(length_us));
        (tick, (length_us - offset_us.rem_euclid(length_us)) as u64)
    }
}

/// A sender's estimate of the leader's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClockSample {
    pub clock_us: u64,
    pub schedule: Schedule,
}
