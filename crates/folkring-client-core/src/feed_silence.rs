//! When a feed stream has been silent for too long. Does no I/O and reads no clock.
//!
//! An idle feed sends only one frame per second, so silence alone proves little. A frame is due much sooner if the
//! previous one had changes, because a gateway then announces the start of idleness, or if the client's own
//! writes have committed beyond the feed's position.

const SILENCE_TIMEOUT_US: u64 = 250_000;
const HEARTBEAT_INTERVAL_US: u64 = 1_000_000;
/// Call [`SilenceMonitor::poll_silence`] this often while waiting for a frame.
pub const CHECK_INTERVAL_US: u64 = 50_000;
const MAX_TIMEOUT_EXPONENT: u32 = 4;

#[derive(Clone, Debug, Default)]
pub struct SilenceMonitor {
    /// Checks since the last frame. Counting them, instead of time, excludes a pause of the client itself.
    check_count: u64,
    is_idle: bool,
    was_behind: bool,
    /// Each report since the last change doubles the timeout, so that a slow stream gets the time to start.
    report_count: u32,
}

impl SilenceMonitor {
    /// `has_advanced` says whether the frame moved the position.
    pub fn handle_frame(&mut self, has_advanced: bool) {
        if has_advanced {
            *self = Self::default();
        } else if !self.was_behind {
            *self = Self { is_idle: true, ..Self::default() };
        }
    }

    /// Returns whether the caller should subscribe on another gateway. `is_behind` says whether a later revision
    /// than the position is known to exist.
    pub fn poll_silence(&mut self, is_behind: bool) -> bool {
        self.check_count += 1;
        // An acknowledgement may precede its frame by a few milliseconds.
        let is_frame_due = (std::mem::replace(&mut self.was_behind, is_behind) && is_behind) || !self.is_idle;
        let timeout_us = (SILENCE_TIMEOUT_US << self.report_count.min(MAX_TIMEOUT_EXPONENT))
            + if is_frame_due { 0 } else { HEARTBEAT_INTERVAL_US };
        let is_silent = self.check_count * CHECK_INTERVAL_US >= timeout_us;
        if is_silent {
            (self.check_count, self.report_count) = (0, self.report_count + 1);
        }
        is_silent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_report_times_ms(has_advanced: bool, behind_from_ms: u64) -> Vec<u64> {
        let mut monitor = SilenceMonitor::default();
        monitor.handle_frame(has_advanced);
        (50..2_000).step_by(50).filter(|&time_ms| monitor.poll_silence(time_ms >= behind_from_ms)).collect()
    }

    #[test]
    fn busy_feed_is_silent_sooner_than_an_idle_one() {
        assert_eq!(list_report_times_ms(true, u64::MAX), [250, 750, 1_750]);
        assert_eq!(list_report_times_ms(false, u64::MAX), [1_250]);
    }

    #[test]
    fn own_commit_makes_a_frame_due() {
        assert_eq!(list_report_times_ms(false, 400), [450, 950, 1_950]);
    }
}
