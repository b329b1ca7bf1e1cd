//! When to move a feed to another gateway because it is slow. Does no I/O and reads no clock.
//!
//! A client's own commits are the reference, so no clocks are compared: a revision should arrive in the feed
//! at about the time of its acknowledgement. Each move doubles the observation period, because moving does not
//! help if the client itself or the whole cluster is slow.

/// Above the longest time for which a gateway holds changes to fill a frame.
const LATE_DELAY_US: u64 = 40_000;
const INITIAL_PERIOD_US: u64 = 3_000_000;
const MAX_PERIOD_US: u64 = 200_000_000;
const MIN_SAMPLE_COUNT: u64 = 20;
/// A feed is slow in a period if more than one in this many revisions is late.
const SAMPLES_PER_LATE_SAMPLE: u64 = 10;
/// A feed whose delay stays above this for a fraction of a period moves at once. That still lets the cluster bypass a
/// slow relay first, instead of having all feeds below it move.
const LAGGING_DELAY_US: u64 = 150_000;
const LAG_TIMEOUTS_PER_PERIOD: u64 = 2;

#[derive(Clone, Debug, Default)]
pub struct FeedDelayMonitor {
    period_start_us: Option<u64>,
    move_count: u32,
    sample_count: u64,
    late_count: u64,
    was_slow: bool,
    is_lagging: bool,
    /// An acknowledged revision that has not arrived, and since when it is known.
    awaited: Option<(u64, u64)>,
    lagging_since_us: Option<u64>,
}

impl FeedDelayMonitor {
    /// Records the time from a commit's acknowledgement to its arrival in the feed, or 0 if it arrived first.
    pub fn record_delay(&mut self, delay_us: u64) {
        self.sample_count += 1;
        self.late_count += u64::from(delay_us > LATE_DELAY_US);
        self.is_lagging = delay_us > LAGGING_DELAY_US;
        self.lagging_since_us.take_if(|_| !self.is_lagging);
    }

    /// Records a lower bound of a frame's delay, for a caller that knows only its highest acknowledged revision.
    pub fn record_frame(&mut self, last_revision: u64, acknowledged_revision: u64, now_us: u64) {
        self.record_delay(self.awaited.map_or(0, |(_, since_us)| now_us - since_us));
        self.skip_frame(last_revision);
        if acknowledged_revision > last_revision {
            self.awaited.get_or_insert((acknowledged_revision, now_us));
        }
    }

    /// Like [`Self::record_frame`], for a frame whose time of arrival is unknown.
    pub fn skip_frame(&mut self, last_revision: u64) {
        self.awaited.take_if(|(revision, _)| *revision <= last_revision);
    }

    /// Returns `true` after two consecutive slow periods, or a lasting lag. The caller then subscribes on another gateway.
    pub fn poll_move(&mut self, now_us: u64) -> bool {
        let period_us = (INITIAL_PERIOD_US << self.move_count.min(16)).min(MAX_PERIOD_US);
        if self.is_lagging
            && now_us >= *self.lagging_since_us.get_or_insert(now_us) + period_us / LAG_TIMEOUTS_PER_PERIOD
        {
            *self = Self { move_count: self.move_count + 1, ..Self::default() };
            return true;
        }
        if self.sample_count < MIN_SAMPLE_COUNT
            || now_us < *self.period_start_us.get_or_insert(now_us) + period_us
        {
            return false;
        }
        let is_slow = self.late_count * SAMPLES_PER_LATE_SAMPLE > self.sample_count;
        let must_move = is_slow && self.was_slow;
        *self = Self {
            move_count: self.move_count + u32::from(must_move),
            was_slow: is_slow && !must_move,
            ..Self::default()
        };
        must_move
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_move_times_s(get_delay_us: impl Fn(u64) -> u64) -> Vec<u64> {
        let mut monitor = FeedDelayMonitor::default();
        let times_ms = (0..60_000).filter(|&time_ms| {
            monitor.record_delay(get_delay_us(time_ms));
            monitor.poll_move(time_ms * 1000)
        });
        times_ms.map(|time_ms| time_ms / 1000).collect()
    }

    #[test]
    fn moves_less_and_less_often_while_the_feed_stays_slow() {
        assert_eq!(list_move_times_s(|_| 100_000), [6, 18, 42]);
    }

    #[test]
    fn leaves_a_lagging_feed_within_two_seconds() {
        assert_eq!(list_move_times_s(|_| 1_000_000), [1, 4, 10, 22, 46]);
    }

    #[test]
    fn frames_show_whether_the_feed_is_behind_the_acknowledgements() {
        let find_move_time_ms = |lag_ms| {
            let mut monitor = FeedDelayMonitor::default();
            (0..20_000).step_by(10).find(|&time_ms| {
                monitor.record_frame(time_ms, time_ms + lag_ms, time_ms * 1000);
                monitor.poll_move(time_ms * 1000)
            })
        };
        assert_eq!([30, 100, 5_000].map(find_move_time_ms), [None, Some(6_390), Some(1_660)]);
    }

    #[test]
    fn tolerates_one_slow_period_and_the_backlog_of_one_stall() {
        assert_eq!(list_move_times_s(|time_ms| if time_ms < 2_000 { 100_000 } else { 5_000 }), [0; 0]);
        assert_eq!(list_move_times_s(|time_ms| if time_ms < 300 { 1_000_000 } else { 5_000 }), [0; 0]);
    }
}
