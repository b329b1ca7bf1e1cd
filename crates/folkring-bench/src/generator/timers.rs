//! A timer queue for about a million pending requests. Only those due within 16 ms are kept in order, so
//! an insertion or removal stays in cache.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

const BUCKET_US: u64 = 1 << 14;

pub(crate) struct TimerQueue<T> {
    near: BinaryHeap<Reverse<(u64, T)>>,
    /// Timers in this bucket or an earlier one are in `near`.
    near_bucket: u64,
    far: BTreeMap<u64, Vec<Reverse<(u64, T)>>>,
}

impl<T: Ord> TimerQueue<T> {
    pub fn new() -> Self {
        Self { near: BinaryHeap::new(), near_bucket: 0, far: BTreeMap::new() }
    }

    pub fn push(&mut self, due_us: u64, value: T) {
        match due_us / BUCKET_US {
            bucket if bucket <= self.near_bucket => self.near.push(Reverse((due_us, value))),
            bucket => self.far.entry(bucket).or_default().push(Reverse((due_us, value))),
        }
    }

    /// Removes the earliest timer if it is due, and returns its time and value.
    pub fn pop_due(&mut self, now_us: u64) -> Option<(u64, T)> {
        if now_us / BUCKET_US > self.near_bucket {
            self.near_bucket = now_us / BUCKET_US;
            while let Some(bucket) = self.far.first_entry().filter(|bucket| *bucket.key() <= self.near_bucket)
            {
                self.near.extend(bucket.remove());
            }
        }
        if self.near.peek()?.0.0 > now_us { None } else { self.near.pop().map(|timer| timer.0) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pops_only_due_timers_in_time_order() {
        let mut queue = TimerQueue::new();
        [900_000, 20, 40_000, 40_001, 10].into_iter().for_each(|due_us| queue.push(due_us, ()));
        let due: Vec<u64> = std::iter::from_fn(|| queue.pop_due(40_000)).map(|timer| timer.0).collect();
        assert_eq!(due, [10, 20, 40_000]);
    }
}
