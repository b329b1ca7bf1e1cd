//! Tells each write stream when its messages must arrive to be in time for the gateway's tick, and answers its probes.
//!
//! The client's side, and an example, are in `folkring_client_core::pacing`.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use folkring_api::v1;
use parking_lot::Mutex;
use prost::Message;

/// Has the encoding of a `WriteBatch`, whose writes it skips.
#[derive(Message)]
struct BatchTime {
    #[prost(uint64, optional, tag = "2")]
    send_time_us: Option<u64>,
}

/// Returns the send time of the encoded `batch`, which has no writes.
pub fn read_probe_time(batch: &[u8]) -> Option<u64> {
    BatchTime::decode(batch).ok()?.send_time_us
}

/// How long a batch takes from its stream to the core. It follows a rise faster than a fall, so it covers most batches.
#[derive(Default)]
pub struct IntakeDelay(Duration);

impl IntakeDelay {
    pub fn record_delay(&mut self, delay: Duration) {
        self.0 = self.0 + delay.saturating_sub(self.0) / 8 - self.0.saturating_sub(delay) / 32;
    }

    /// Returns when a batch must arrive on its stream for the tick after `wait`, and the tick's `length`.
    pub fn shift_tick(&self, (wait, length): (Duration, Duration)) -> (Instant, Duration) {
        (Instant::now() + wait - self.0.min(length / 4), length)
    }
}

#[derive(Default)]
pub struct TickSchedule {
    /// The arrival deadline of one tick and the length of all, or `None` while the gateway forwards writes at once.
    tick: Mutex<Option<(Instant, Duration)>>,
    /// For the replies to probes.
    delay_us: AtomicU32,
}

impl TickSchedule {
    pub fn set_tick(&self, tick: Option<(Instant, Duration)>) {
        *self.tick.lock() = tick;
    }

    pub fn set_delay(&self, delay: Duration) {
        self.delay_us.store(delay.as_micros().try_into().unwrap_or(u32::MAX), Relaxed);
    }

    pub fn build_probe_reply(&self, send_time_us: u64) -> v1::ProbeReply {
        v1::ProbeReply { send_time_us, delay_us: self.delay_us.load(Relaxed) }
    }

    /// Returns `None` if the encoded `batch` has no send time.
    pub fn compute_feedback(&self, batch: &[u8], arrival_time: Instant) -> Option<v1::TickFeedback> {
        let send_time_us = BatchTime::decode(batch).ok()?.send_time_us?;
        let Some((start, length)) = *self.tick.lock() else { return Some(v1::TickFeedback::default()) };
        let offset_us = (start - arrival_time).as_micros() as i64 - (arrival_time - start).as_micros() as i64;
        let tick_us = (length.as_micros() as u32).max(1);
        let wait_us = offset_us.rem_euclid(tick_us.into()) as u64;
        Some(v1::TickFeedback { tick_us, send_deadline_us: send_time_us.saturating_add(wait_us) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deadline_is_the_send_time_plus_the_wait_for_the_next_tick() {
        let (schedule, origin) = (TickSchedule::default(), Instant::now());
        let compute_feedback = |send_time_us, arrival_us| {
            let batch = v1::WriteBatch { writes: vec![Default::default(); 2], send_time_us }.encode_to_vec();
            let feedback = schedule.compute_feedback(&batch, origin + Duration::from_micros(arrival_us))?;
            Some((feedback.tick_us, feedback.send_deadline_us))
        };
        assert_eq!(compute_feedback(Some(70), 0), Some((0, 0)));
        schedule.set_tick(Some((origin + Duration::from_millis(2), Duration::from_millis(5))));
        assert_eq!(compute_feedback(Some(70), 500), Some((5_000, 1_570)));
        assert_eq!(compute_feedback(Some(70), 13_000), Some((5_000, 4_070)));
        assert_eq!(compute_feedback(Some(u64::MAX), 500), Some((5_000, u64::MAX)));
        assert_eq!(compute_feedback(None, 500), None);
    }
}
