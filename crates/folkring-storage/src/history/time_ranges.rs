//! A superset of some timestamps, in constant space.
//!
//! One range from the minimum to the maximum would do, were it not for clock jumps. After a few seconds a year ahead,
//! it would contain every new timestamp for a year. A few ranges keep the long gaps.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Sorted and disjoint. Beyond `MAX_COUNT` ranges, the two with the smallest gap are joined.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeRanges<const MAX_COUNT: usize = 4>(Vec<Range<u64>>);

impl<const MAX_COUNT: usize> TimeRanges<MAX_COUNT> {
    pub fn ranges(&self) -> &[Range<u64>] {
        &self.0
    }

    #[inline]
    pub fn contains(&self, time: u64) -> bool {
        self.0.iter().fold(false, |is_found, range| is_found | range.contains(&time))
    }

    #[inline]
    pub fn insert(&mut self, time: u64) {
        if !self.contains(time) {
            self.insert_range(time..time + 1);
        }
    }

    pub fn insert_range(&mut self, mut range: Range<u64>) {
        let ranges = &mut self.0;
        let touching_indexes = ranges.partition_point(|other| other.end < range.start)
            ..ranges.partition_point(|other| other.start <= range.end);
        for other in &ranges[touching_indexes.clone()] {
            range = range.start.min(other.start)..range.end.max(other.end);
        }
        ranges.splice(touching_indexes, [range]);
        if ranges.len() > MAX_COUNT {
            let index = (1..ranges.len()).min_by_key(|&index| ranges[index].start - ranges[index - 1].end);
            let index = index.expect("MAX_COUNT is positive");
            ranges[index - 1].end = ranges.remove(index).end;
        }
    }

    pub fn merge<const OTHER_COUNT: usize>(&mut self, other: &TimeRanges<OTHER_COUNT>) {
        other.0.iter().for_each(|range| self.insert_range(range.clone()));
    }
}
