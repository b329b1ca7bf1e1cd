//! The times of the UUIDv7 ids whose results a replica has deleted.
//!
//! A deleted id looks like a new one, and must never be executed again. The id horizon cannot guarantee that, because
//! it is lowered after the clocks were ahead. So a replica records a superset of the deleted ids' times, which depends
//! on no clock. After a year-long jump at time `t` has been undone, that may be `..t` and a few hours next year, and
//! the ids in between work.

use std::ops::Range;

use folkring_book::UnixMillis;
use serde::{Deserialize, Serialize};

/// Beyond this count, the two ranges with the smallest gap are joined.
const MAX_RANGE_COUNT: usize = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DeletedIdTimes {
    /// Sorted and disjoint, in Unix seconds.
    ranges_s: Vec<Range<u64>>,
    /// Storage format 2 recorded only the id horizon, so any id before this time may have been deleted.
    unrecorded_end_s: u64,
}

impl DeletedIdTimes {
    pub fn from_format_2_horizon(id_horizon: UnixMillis) -> Self {
        Self { ranges_s: Vec::new(), unrecorded_end_s: id_horizon.div_ceil(1_000) }
    }

    pub fn contains(&self, id_time: UnixMillis) -> bool {
        let time_s = id_time / 1_000;
        let last_candidate = self.ranges_s.iter().rfind(|range| range.start <= time_s);
        time_s < self.unrecorded_end_s || last_candidate.is_some_and(|range| time_s < range.end)
    }

    pub fn insert(&mut self, id_time: UnixMillis) {
        self.insert_range(id_time / 1_000..id_time / 1_000 + 1);
    }

    fn insert_range(&mut self, mut range: Range<u64>) {
        let ranges = &mut self.ranges_s;
        let touching_indexes = ranges.partition_point(|other| other.end < range.start)
            ..ranges.partition_point(|other| other.start <= range.end);
        for other in &ranges[touching_indexes.clone()] {
            range = range.start.min(other.start)..range.end.max(other.end);
        }
        ranges.splice(touching_indexes, [range]);
        if ranges.len() > MAX_RANGE_COUNT {
            let index = (1..ranges.len()).min_by_key(|&index| ranges[index].start - ranges[index - 1].end);
            let index = index.expect("MAX_RANGE_COUNT is positive");
            ranges[index - 1].end = ranges.remove(index).end;
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.unrecorded_end_s = self.unrecorded_end_s.max(other.unrecorded_end_s);
        other.ranges_s.into_iter().for_each(|range| self.insert_range(range));
        // Ids after the horizon of format 2 have been used and have expired, so that horizon was not in the future.
        if self.unrecorded_end_s > 0
            && self.ranges_s.last().is_some_and(|last| last.end > self.unrecorded_end_s)
        {
            let end_s = std::mem::take(&mut self.unrecorded_end_s);
            self.insert_range(0..end_s);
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
        assert_eq!(deleted.ranges_s.len(), MAX_RANGE_COUNT);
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
