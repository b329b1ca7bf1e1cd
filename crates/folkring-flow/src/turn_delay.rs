//! The time that a write waits for the event loop of its own gateway.
//!
//! A saturated gateway sends its batches and reads their results only between two turns. Fewer credits do not shorten a
//! turn, because a refused write is decoded too. So that time must not count as a queue in the cluster.
//! See `journal/bugs/saturated-gateway-recovery.md`.

use std::time::Duration;

use folkring_wire::Instant;

/// A write waits for one turn before it is sent, and its result for another one.
const TURNS_PER_WRITE: u32 = 2;
/// The time constant of the mean. A longer turn counts as this long, which bounds the effect of a paused process.
const AVERAGING_TIME: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(crate) struct TurnDelayMeter {
    turn_start: Instant,
    is_turn_full: bool,
    /// Weighted by time. A turn that is not full may end with idle time, and counts as zero.
    mean_turn_ns: u64,
}

impl TurnDelayMeter {
    pub fn record_turn(&mut self, now: Instant, is_full: bool) {
        let previous_start = std::mem::replace(&mut self.turn_start, now);
        let elapsed_ns = now.duration_since(previous_start).min(AVERAGING_TIME).as_nanos() as u64;
        let turn_ns = if std::mem::replace(&mut self.is_turn_full, is_full) { elapsed_ns } else { 0 };
        let averaging_ns = AVERAGING_TIME.as_nanos() as u64;
        self.mean_turn_ns =
            (self.mean_turn_ns * averaging_ns + turn_ns * elapsed_ns) / (averaging_ns + elapsed_ns);
    }

    pub fn get_delay(&self) -> Duration {
        Duration::from_nanos(self.mean_turn_ns) * TURNS_PER_WRITE
    }
}
