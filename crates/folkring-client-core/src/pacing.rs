//! When a busy client sends its next message. Does no I/O and reads no clock.
//!
//! A busy gateway forwards writes once per tick, so a second message in one tick costs packets and gains nothing.
//! Each message carries its send time on the client's clock. The gateway adds the time for which the message waited
//! for the tick and returns the sum: the latest time at which the message could have been sent. No clocks are
//! compared. With a tick of 5 ms and a deadline of 103 ms, the client sends shortly before 108 ms, 113 ms and so on.

/// A longer tick in a gateway's feedback is treated as this one.
const MAX_TICK_US: u64 = 50_000;
/// A message leaves this long before its deadline, plus `DEVIATIONS_PER_MARGIN` mean deviations of the deadline.
const MIN_MARGIN_US: u64 = 100;
const DEVIATIONS_PER_MARGIN: u64 = 3;

#[derive(Clone, Copy, Debug)]
struct Tick {
    /// 0 if the gateway forwards writes at once.
    length_us: u64,
    /// An estimate of one deadline. The others are whole ticks away.
    deadline_us: i64,
    deviation_us: u64,
}

#[derive(Clone, Debug, Default)]
pub struct SendPacer {
    tick: Option<Tick>,
    last_send_us: u64,
}

impl SendPacer {
    pub fn handle_feedback(&mut self, tick_us: u64, deadline_us: u64) {
        let (length_us, deadline_us) = (tick_us.min(MAX_TICK_US), deadline_us.min(1 << 62) as i64);
        match &mut self.tick {
            Some(tick) if tick.length_us == length_us && length_us > 0 => {
                let half_tick_us = length_us as i64 / 2;
                let error_us = (deadline_us - tick.deadline_us + half_tick_us).rem_euclid(length_us as i64)
                    - half_tick_us;
                tick.deadline_us = deadline_us - error_us + error_us / 8;
                tick.deviation_us = (tick.deviation_us * 7 + error_us.unsigned_abs()) / 8;
            }
            _ => self.tick = Some(Tick { length_us, deadline_us, deviation_us: length_us / 16 }),
        }
    }

    pub fn record_send(&mut self, now_us: u64) {
        self.last_send_us = now_us;
    }

    /// Returns the send time of a write that is submitted at `now_us` while others are in flight. An interval below
    /// `timer_resolution_us` is not applied, because the timer would add more latency than the interval itself.
    pub fn get_send_time_us(&self, now_us: u64, timer_resolution_us: u64) -> u64 {
        match self.tick {
            Some(Tick { length_us, deadline_us, deviation_us }) if length_us > timer_resolution_us => {
                let margin_us = (MIN_MARGIN_US + DEVIATIONS_PER_MARGIN * deviation_us).min(length_us / 2);
                let earliest_us = now_us.max(self.last_send_us + length_us / 4);
                earliest_us
                    + (deadline_us - (margin_us + earliest_us) as i64).rem_euclid(length_us as i64) as u64
            }
            _ => now_us,
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// A client always has a write to send. Returns the gateway's tick for each message, and its wait for that tick.
    fn list_arrivals(tick_us: u64, max_jitter_us: u64) -> Vec<(u64, u64)> {
        const CLOCK_OFFSET_US: u64 = 987_654_321;
        let (mut pacer, mut random, mut now_us) = (SendPacer::default(), SmallRng::seed_from_u64(1), 0);
        let send_message = |_| {
            now_us = pacer.get_send_time_us(now_us + 1, 1_000);
            pacer.record_send(now_us);
            let arrival_us = now_us + CLOCK_OFFSET_US + random.random_range(0..=max_jitter_us);
            let wait_us = tick_us - arrival_us % tick_us;
            pacer.handle_feedback(tick_us, now_us + wait_us);
            (arrival_us / tick_us, wait_us)
        };
        (0..1_100).map(send_message).skip(100).collect()
    }

    #[test]
    fn one_message_arrives_shortly_before_each_tick() {
        for (tick_us, max_jitter_us, max_mean_wait_us) in [(4_000, 0, 150), (6_000, 1_000, 1_000)] {
            let arrivals = list_arrivals(tick_us, max_jitter_us);
            let irregular_count = arrivals.windows(2).filter(|pair| pair[1].0 != pair[0].0 + 1).count();
            let mean_wait_us = arrivals.iter().map(|arrival| arrival.1).sum::<u64>() / 1_000;
            assert!(irregular_count <= 10, "{irregular_count} ticks have no message or two");
            assert!(mean_wait_us <= max_mean_wait_us, "mean_wait_us is {mean_wait_us}");
        }
    }

    #[test]
    fn gateway_without_a_tick_gets_writes_at_once() {
        let mut pacer = SendPacer::default();
        pacer.handle_feedback(0, 0);
        assert_eq!(pacer.get_send_time_us(7, 1_000), 7);
    }
}
