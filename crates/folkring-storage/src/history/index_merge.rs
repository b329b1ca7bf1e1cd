//! Keeps the part of the index that has no filters in memory in at most two runs, because a new key is searched in each.
//!
//! A *unit* is the number of keys whose filters take half of the filter memory. A run with at least a unit of keys is
//! *large*. Whenever the small runs add up to a unit, they are merged into the last large run, while the filters of
//! further runs use the other half.
//!
//! With one large run, each unit rewrites the whole index. So from [`MAX_SINGLE_RUN_UNIT_COUNT`] on there is a second,
//! and with `n` units a key is written about `sqrt(2n)` times. See `journal/text-id-index.md`.

use std::ops::Range;

const MAX_LARGE_RUN_COUNT: usize = 2;
const MAX_SINGLE_RUN_UNIT_COUNT: u64 = 24;

/// Returns the runs to merge into a large one. `key_counts` has an element for each run, oldest first.
pub(super) fn select_large_merge(key_counts: &[u64], unit_key_count: u64) -> Option<Range<usize>> {
    let small_start =
        key_counts.iter().rposition(|&count| count >= unit_key_count).map_or(0, |index| index + 1);
    if small_start <= MAX_LARGE_RUN_COUNT && key_counts[small_start..].iter().sum::<u64>() < unit_key_count {
        return None;
    }
    let (first_count, later_count) = (key_counts[0], key_counts[1..].iter().sum::<u64>());
    // The second condition holds once the rewrites of the second run have cost as much as one of the first.
    let includes_first = first_count / unit_key_count < MAX_SINGLE_RUN_UNIT_COUNT
        || u128::from(later_count).pow(2) / 2 >= u128::from(first_count) * u128::from(unit_key_count);
    Some(usize::from(!includes_first)..key_counts.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_runs_hold_any_number_of_keys_for_a_square_root_of_rewrites() {
        let (mut key_counts, mut written_count) = (Vec::new(), 0);
        for unit_count in 1..=10_000_u64 {
            key_counts.push(5);
            assert_eq!(select_large_merge(&key_counts, 10), None);
            key_counts.push(5);
            let merged_count = key_counts.drain(select_large_merge(&key_counts, 10).unwrap()).sum();
            key_counts.push(merged_count);
            written_count += merged_count;
            assert!(key_counts.len() <= if unit_count <= MAX_SINGLE_RUN_UNIT_COUNT { 1 } else { 2 });
            assert!(written_count / (10 * unit_count) <= 8 + (2 * unit_count).isqrt(), "{unit_count} units");
        }
    }
}
