//! When the results of remote write streams are sent.
//!
//! A packet to another machine is expensive, so other results wait briefly for the next commit. Each flush costs one
//! packet per connection, so commits wait too if many streams had results in the last flush.

use std::time::Duration;

use folkring_protocol::{Context, Instant};

const INTERVAL_WITHOUT_COMMIT: Duration = Duration::from_millis(5);
/// Each stream beyond this count adds `INTERVAL_PER_STREAM`.
const UNPACED_STREAM_COUNT: usize = 16;
const INTERVAL_PER_STREAM: Duration = Duration::from_micros(500);
const MAX_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct ResultPacer {
    commit_deadline: Instant,
    deadline: Instant,
}

impl ResultPacer {
    /// The earliest time of the next flush.
    pub fn deadline(&self) -> Instant {
        self.deadline
    }

    pub fn record_commit(&mut self) {
        self.deadline = self.commit_deadline;
    }

    pub fn record_flush(&mut self, now: Instant, stream_count: usize) {
        let interval =
            MAX_INTERVAL.min(INTERVAL_PER_STREAM * stream_count.saturating_sub(UNPACED_STREAM_COUNT) as u32);
        *self =
            Self { commit_deadline: now + interval, deadline: now + interval.max(INTERVAL_WITHOUT_COMMIT) };
    }

    pub fn request_poll(&self, context: &mut Context) {
        if let Some(deadline) =
            [self.commit_deadline, self.deadline].into_iter().find(|&time| context.now < time)
        {
            context.request_poll(deadline);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every stream has a result in every millisecond of one second, and a commit in every twelfth.
    fn list_flush_times_ms(stream_count: usize) -> Vec<u64> {
        let mut pacer = ResultPacer::default();
        let is_flush_time = |time_ms: &u64| {
            let now = Instant(time_ms * 1_000);
            if time_ms.is_multiple_of(12) {
                pacer.record_commit();
            }
            (now >= pacer.deadline()).then(|| pacer.record_flush(now, stream_count)).is_some()
        };
        (0..1_000).filter(is_flush_time).collect()
    }

    #[test]
    fn commits_of_few_streams_never_wait() {
        assert_eq!(list_flush_times_ms(UNPACED_STREAM_COUNT)[..7], [0, 5, 10, 12, 17, 22, 24]);
    }

    #[test]
    fn more_streams_cause_no_more_packets() {
        let count_packets = |stream_count| list_flush_times_ms(stream_count).len() * stream_count;
        assert_eq!([16, 56, 116, 216].map(count_packets), [4_000, 2_800, 2_320, 2_160]);
    }
}
