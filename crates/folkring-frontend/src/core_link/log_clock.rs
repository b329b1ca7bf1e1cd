//! Estimates the cluster's time from the last log entry and the time since its arrival.
//!
//! After a pause or a partition, old entries arrive first. Clients take the time of their request ids from this estimate,
//! and an old id is not executed. So a late entry lowers the estimate only once the gateway has been current for a while.

use std::time::{Duration, Instant};

use folkring_book::UnixMillis;

/// Longer than the interval between the turns of an idle event loop. A gateway that resumes from a pause takes queued
/// heartbeats for new ones, but has read them all after this time.
const SETTLING_TIME: Duration = Duration::from_secs(2);

/// The time of a log entry, and when that entry arrived.
pub type LogTimeSample = (UnixMillis, Instant);

pub fn extrapolate_time((log_time, received_at): LogTimeSample, now: Instant) -> UnixMillis {
    log_time + (now - received_at).as_millis() as u64
}

#[derive(Default)]
pub struct LogClock {
    sample: Option<LogTimeSample>,
    /// The first and the last turn of the uninterrupted period in which the gateway has been current.
    current_period: Option<(Instant, Instant)>,
}

impl LogClock {
    /// Call it in each turn of the event loop, before [`Self::observe_entry`].
    pub fn observe_turn(&mut self, is_current: bool, now: Instant) {
        let period = self.current_period.filter(|&(_, end)| now < end + SETTLING_TIME);
        self.current_period = is_current.then_some((period.map_or(now, |(start, _)| start), now));
    }

    /// Returns the sample from which to extrapolate.
    pub fn observe_entry(&mut self, log_time: UnixMillis, now: Instant) -> Option<LogTimeSample> {
        let is_settled = self.current_period.is_some_and(|(start, _)| now >= start + SETTLING_TIME);
        // A `log_time` before the sample's shows that the leader has set the time back.
        let is_late =
            self.sample.is_some_and(|sample| (sample.0..extrapolate_time(sample, now)).contains(&log_time));
        if is_settled || !is_late {
            self.sample = (log_time > 0).then_some((log_time, now));
        }
        self.sample
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_entries_after_a_pause_or_a_partition_do_not_lower_the_estimate() {
        let (mut clock, start) = (LogClock::default(), Instant::now());
        for (event, elapsed_s, is_current, log_time_s, expected_s) in [
            ("first entry", 0, true, 1_000, 1_000),
            ("queued entry after a pause", 100, true, 1_001, 1_100),
            ("fetched entry", 101, false, 1_050, 1_101),
            ("fetched entry", 102, false, 1_060, 1_102),
            ("log time stands still", 103, true, 1_060, 1_103),
            ("log time stands still", 104, true, 1_060, 1_104),
            ("log time stands still", 105, true, 1_060, 1_060),
            ("log time is set back", 106, false, 500, 500),
        ] {
            let now = start + Duration::from_secs(elapsed_s);
            clock.observe_turn(is_current, now);
            let sample = clock.observe_entry(log_time_s * 1_000, now).unwrap();
            assert_eq!(extrapolate_time(sample, now), expected_s * 1_000, "{event} at elapsed_s {elapsed_s}");
        }
    }
}
