//! How a download of the whole book is divided among the gateways. Does no I/O and reads no clock.
//!
//! If each client downloaded from one gateway, every gateway would need a copy of the book, and the clients of a slow
//! gateway would finish last by far. So all clients divide the slots into the same parts, and request a part from the
//! same gateway. That gateway reads the part from the shards once, and all gateways send equally much. A part that takes
//! much longer than the others moves to the next gateway.

use std::ops::Range;

/// A client holds a part in memory until it is complete.
const MIN_PART_COUNT: usize = 32;
/// Each part can cost a connection.
const MAX_PART_COUNT: usize = 128;
const MIN_TIMEOUT_US: u64 = 2_000_000;
const TIMEOUT_PER_MEDIAN_DURATION: u64 = 3;

/// Returns the slots of each part. Part `i` belongs to gateway `i` modulo `gateway_count`.
pub fn divide_slots(slot_count: u32, gateway_count: usize) -> Vec<Range<u32>> {
    let part_count = MIN_PART_COUNT.next_multiple_of(gateway_count.max(1)).min(MAX_PART_COUNT) as u32;
    let get_first_slot = |part_index| slot_count * part_index / part_count;
    (0..part_count).map(|index| get_first_slot(index)..get_first_slot(index + 1)).collect()
}

/// The durations of a download's completed parts, in ascending order.
#[derive(Clone, Debug, Default)]
pub struct PartDurations(Vec<u64>);

impl PartDurations {
    pub fn record_duration(&mut self, duration_us: u64) {
        self.0.insert(self.0.partition_point(|&other_us| other_us < duration_us), duration_us);
    }

    /// The time after which a part that has moved `move_count` times moves again. Until one part is complete
    /// there is none, because the size of the book is unknown.
    pub fn get_timeout_us(&self, move_count: u32) -> Option<u64> {
        let median_us = self.0.get(self.0.len() / 2)?;
        Some((median_us * TIMEOUT_PER_MEDIAN_DURATION).max(MIN_TIMEOUT_US) << move_count.min(16))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_cover_every_slot_once_and_load_the_gateways_evenly() {
        for gateway_count in 1..=600 {
            let parts = divide_slots(4096, gateway_count);
            assert!(parts.iter().cloned().flatten().eq(0..4096));
            let used_count = gateway_count.min(MAX_PART_COUNT);
            for gateway_index in 0..used_count {
                let slot_count: usize =
                    parts[gateway_index..].iter().step_by(gateway_count).map(Range::len).sum();
                assert!((slot_count * used_count).abs_diff(4096) <= 128, "gateway_count is {gateway_count}");
            }
        }
    }

    #[test]
    fn timeout_follows_the_median_part_and_doubles_with_each_move() {
        let mut durations = PartDurations::default();
        assert_eq!(durations.get_timeout_us(0), None);
        durations.record_duration(1_000);
        assert_eq!(durations.get_timeout_us(0), Some(MIN_TIMEOUT_US));
        [60_000_000, 3_000_000].into_iter().for_each(|duration_us| durations.record_duration(duration_us));
        assert_eq!(
            [0, 1].map(|move_count| durations.get_timeout_us(move_count)),
            [9_000_000, 18_000_000].map(Some)
        );
    }
}
