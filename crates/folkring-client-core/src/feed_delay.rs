//! When to try another gateway because a feed is late. Does no I/O and reads no clock.
//!
//! A frame's delay has two lower bounds, and neither needs synchronized clocks. A revision should arrive in the feed at
//! about the time at which the client's own write of it is acknowledged. And the difference between a frame's arrival
//! time and its commit time should stay near its minimum, which a client without writes can observe too.
//!
//! The time in which frames are late fills a leaky bucket. Each trial of another gateway doubles the delay that counts as
//! late, because moving does not help if the client itself or the whole cluster is slow. A delay well above the
//! usual one therefore always causes a trial within a second.

/// Above the longest time for which a gateway holds changes to fill a frame.
const MIN_LATE_DELAY_US: u64 = 40_000;
/// A second stream replaces the first once it is this far ahead. Equal gateways keep their subscribers.
pub const REQUIRED_LEAD_US: u64 = MIN_LATE_DELAY_US / 2;
/// Lets the cluster bypass a slow relay first, instead of having all feeds below it move.
const BUCKET_CAPACITY_US: i64 = 1_000_000;
/// The bucket fills if frames are late for more than one part in this many of the time.
const LEAK_DIVISOR: u64 = 20;
/// The most time that one frame stands for, so that a single stall cannot fill the bucket.
const MAX_FRAME_WEIGHT_US: u64 = 100_000;
/// After this much time with an empty bucket, the delay that counts as late is halved again.
const RECOVERY_PERIOD_US: u64 = 20_000_000;
/// The minimum of the time differences rises with this time constant, because the two clocks can drift apart.
const BASELINE_TIME_CONSTANT_US: f64 = 60e6;

/// A frame that has changes, and what the client knows at its arrival.
#[derive(Clone, Copy, Debug)]
pub struct FrameArrival {
    pub last_revision: u64,
    pub committed_at_ms: u64,
    /// The highest revision that a write of the client has committed.
    pub acknowledged_revision: u64,
    /// Whether the frame was waiting for the caller, so that its time of arrival is unknown.
    pub was_buffered: bool,
}

#[derive(Clone, Debug, Default)]
pub struct FeedDelayMonitor {
    /// An acknowledged revision that has not arrived, and since when it is known.
    awaited: Option<(u64, u64)>,
    /// The recent minimum of a frame's arrival time less its commit time.
    baseline_us: Option<f64>,
    previous_frame_us: u64,
    bucket_level_us: i64,
    /// The time with an empty bucket since `late_exponent` last changed.
    punctual_us: u64,
    /// `MIN_LATE_DELAY_US` is doubled this many times.
    late_exponent: u32,
}

impl FeedDelayMonitor {
    /// Returns whether the caller should also subscribe on another gateway.
    pub fn handle_frame(&mut self, frame: FrameArrival, now_us: u64) -> bool {
        let weight_us =
            (now_us - std::mem::replace(&mut self.previous_frame_us, now_us)).min(MAX_FRAME_WEIGHT_US);
        let delay_us = self
            .compare_with_acknowledgements(frame, now_us)
            .max(self.compare_with_baseline(frame, now_us, weight_us));
        if frame.was_buffered {
            return false;
        }
        let late_us = if delay_us >> self.late_exponent > MIN_LATE_DELAY_US { weight_us } else { 0 };
        self.bucket_level_us += late_us as i64 - (weight_us / LEAK_DIVISOR) as i64;
        if self.bucket_level_us >= BUCKET_CAPACITY_US {
            (self.bucket_level_us, self.punctual_us, self.late_exponent) = (0, 0, self.late_exponent + 1);
            return true;
        }
        if self.bucket_level_us < 0 {
            (self.bucket_level_us, self.punctual_us) = (0, self.punctual_us + weight_us);
        }
        if self.punctual_us >= RECOVERY_PERIOD_US {
            (self.punctual_us, self.late_exponent) = (0, self.late_exponent.saturating_sub(1));
        }
        false
    }

    fn compare_with_acknowledgements(&mut self, frame: FrameArrival, now_us: u64) -> u64 {
        let delay_us = self.awaited.map_or(0, |(_, since_us)| now_us - since_us);
        self.awaited.take_if(|(revision, _)| *revision <= frame.last_revision);
        if frame.acknowledged_revision > frame.last_revision {
            self.awaited.get_or_insert((frame.acknowledged_revision, now_us));
        }
        delay_us
    }

    fn compare_with_baseline(&mut self, frame: FrameArrival, now_us: u64, weight_us: u64) -> u64 {
        let difference_us = now_us as f64 - frame.committed_at_ms as f64 * 1e3;
        let baseline_us =
            self.baseline_us.map_or(difference_us, |baseline_us| baseline_us.min(difference_us));
        let delay_us = difference_us - baseline_us;
        self.baseline_us = Some(baseline_us + delay_us * weight_us as f64 / BASELINE_TIME_CONSTANT_US);
        delay_us as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One revision commits every millisecond and one frame is due every 10 ms. `get_delay_ms` receives a frame's commit time.
    fn list_trial_times_s(has_writes: bool, get_delay_ms: impl Fn(u64) -> u64) -> Vec<u64> {
        let (mut monitor, mut now_ms) = (FeedDelayMonitor::default(), 0);
        let handle_frame = |commit_ms| {
            let was_buffered = commit_ms + get_delay_ms(commit_ms) <= now_ms;
            now_ms = now_ms.max(commit_ms + get_delay_ms(commit_ms));
            let frame = FrameArrival {
                last_revision: commit_ms,
                committed_at_ms: 1_800_000_000_000 + commit_ms,
                acknowledged_revision: if has_writes { now_ms } else { 0 },
                was_buffered,
            };
            monitor.handle_frame(frame, now_ms * 1000).then_some(now_ms / 1000)
        };
        (0..60_000).step_by(10).filter_map(handle_frame).collect()
    }

    #[test]
    fn own_writes_reveal_a_constant_delay_and_trials_become_rare_if_it_remains() {
        assert_eq!(list_trial_times_s(true, |_| 30), [0; 0]);
        assert_eq!(list_trial_times_s(true, |_| 80), [2, 24, 46]);
    }

    #[test]
    fn client_without_writes_notices_a_lag() {
        assert_eq!(list_trial_times_s(false, |commit_ms| if commit_ms < 10_000 { 5 } else { 300 })[0], 11);
    }

    #[test]
    fn notices_a_gateway_that_stalls_for_a_third_of_the_time() {
        assert_eq!(list_trial_times_s(false, |commit_ms| 70_u64.saturating_sub(commit_ms % 200))[0], 3);
    }

    #[test]
    fn earlier_trials_do_not_delay_the_response_to_a_larger_lag() {
        assert!(
            list_trial_times_s(true, |commit_ms| if commit_ms < 50_000 { 80 } else { 500 }).contains(&51)
        );
    }

    #[test]
    fn tolerates_isolated_stalls() {
        assert_eq!(list_trial_times_s(true, |commit_ms| 900_u64.saturating_sub(commit_ms % 5_000)), [0; 0]);
    }
}
