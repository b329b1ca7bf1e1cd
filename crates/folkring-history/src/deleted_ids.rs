//! The times of the UUIDv7 ids whose results a replica has deleted.
//!
//! A deleted id looks like a new one, and must never be executed again. The id horizon cannot guarantee that, because
//! it is lowered after the clocks were ahead. So a replica records a superset of the deleted ids' times, which depends
//! on no clock. After a year-long jump at time `t` has been undone, that may be `..t` and a few hours next year, and
//! the ids in between work.

use folkring_book::UnixMillis;
use folkring_storage::TimeRanges;
use serde::{Deserialize, Serialize};

/// Beyond this count, the two ranges with the smallest gap are joined.
const MAX_RANGE_COUNT: usize = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DeletedIdTimes {
    /// In Unix seconds.
    ranges_s: TimeRanges<MAX_RANGE_COUNT>,
    /// Storage format 2 recorded only the id horizon, so any id before this time may have been deleted.
    unrecorded_end_s: u64,
}

impl DeletedIdTimes {
    pub fn from_format_2_horizon(id_horizon: UnixMillis) -> Self {
        Self { ranges_s: TimeRanges::default(), unrecorded_end_s: id_horizon.div_ceil(1_000) }
    }

    pub fn contains(&self, id_time: UnixMillis) -> bool {
        let time_s = id_time / 1_000;
        time_s < self.unrecorded_end_s || self.ranges_s.contains(time_s)
    }

    /// In Unix seconds.
    pub fn to_ranges(&self) -> TimeRanges<MAX_RANGE_COUNT> {
        let mut ranges_s = self.ranges_s.clone();
        ranges_s.insert_range(0..self.unrecorded_end_s);
        ranges_s
    }

    pub fn insert(&mut self, id_time: UnixMillis) {
        self.ranges_s.insert(id_time / 1_000);
    }

    pub fn merge(&mut self, other: Self) {
        self.unrecorded_end_s = self.unrecorded_end_s.max(other.unrecorded_end_s);
        self.ranges_s.merge(&other.ranges_s);
        // Ids after the horizon of format 2 have been used and have expired, so that horizon was not in the future.
        if self.unrecorded_end_s > 0
            && self.ranges_s.ranges().last().is_some_and(|last| last.end > self.unrecorded_end_s)
        {
            let end_s = std::mem::take(&mut self.unrecorded_end_s);
            self.ranges_s.insert_range(0..end_s);
        }
    }

    /// A horizon of format 2 that is after `current_time` stems from a clock jump. This assumes that the ids which it
    /// deleted were generated before `current_time`; without that assumption no new id could ever be executed.
    pub fn limit_unrecorded_times(&mut self, current_time: UnixMillis) {
        self.unrecorded_end_s = self.unrecorded_end_s.min(current_time / 1_000);
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const DAY_MS: u64 = 86_400_000;

    #[test]
    fn contains_every_deleted_time_and_keeps_a_long_gap() {
        let (mut random, mut deleted, mut times) =
            (StdRng::seed_from_u64(1), DeletedIdTimes::default(), Vec::new());
        for first_day in [100, 465, 101] {
            let mut compacted = DeletedIdTimes::default();
            for _ in 0..1_000 {
                times.push(first_day * DAY_MS + random.random_range(0..DAY_MS));
                compacted.insert(times[times.len() - 1]);
            }
            deleted.merge(compacted);
        }
        assert!(times.iter().all(|&time| deleted.contains(time)));
        assert!((102..465).all(|day| !deleted.contains(day * DAY_MS)));
        assert_eq!(deleted.ranges_s.ranges().len(), MAX_RANGE_COUNT);
    }

    #[test]
    fn horizon_of_format_2_can_be_lowered_only_until_a_later_id_is_deleted() {
        let (mut deleted, mut compacted) =
            (DeletedIdTimes::from_format_2_horizon(465 * DAY_MS), DeletedIdTimes::default());
        deleted.limit_unrecorded_times(100 * DAY_MS);
        assert!(deleted.contains(100 * DAY_MS - 1) && !deleted.contains(100 * DAY_MS));
        compacted.insert(101 * DAY_MS);
        deleted.merge(compacted);
        deleted.limit_unrecorded_times(DAY_MS);
        assert!(deleted.contains(100 * DAY_MS - 1));
    }
}
