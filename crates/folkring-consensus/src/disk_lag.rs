//! Detects a leader whose disk is slow or stalled. No round trip shows that, because the followers commit without that disk,
//! but then the slowest of them sets the latency.

#[derive(Default)]
pub(crate) struct DiskLagDetector {
    commit_index: u64,
    persisted_index: u64,
    /// Consecutive Raft ticks at which the disk was stalled, or lacked what was committed a tick earlier.
    lag_tick_count: usize,
}

impl DiskLagDetector {
    /// Returns for how many ticks the disk has lagged. `max_match_index` is the last entry that any voter has synced.
    pub fn record_tick(&mut self, persisted_index: u64, commit_index: u64, max_match_index: u64) -> usize {
        // A stalled leader cannot load old entries for a lagging follower, so the commit index can stop too.
        let is_stalled = persisted_index == self.persisted_index && max_match_index > persisted_index;
        let is_lagging = is_stalled || persisted_index < self.commit_index;
        let lag_tick_count = if is_lagging { self.lag_tick_count + 1 } else { 0 };
        *self = Self { commit_index, persisted_index, lag_tick_count };
        lag_tick_count
    }
}
