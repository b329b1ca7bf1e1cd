//! Estimates the logarithm of each good's value from the book's prices.
//!
//! Rates between different pairs of goods are not comparable until they are expressed in one unit of value.
//! The estimate affects only the order and speed of the search, never which loops exist.

/// Rounds of median smoothing after the breadth-first estimate.
const ROUND_COUNT: usize = 12;

/// A sample of one good's offers as `(other good, ln(value of this good / value of the other))` at their
/// limit prices. Offers that want the good tend to lie below its value, and offers that give it above.
#[derive(Default)]
pub(crate) struct PriceSample {
    pub bids: Vec<(u32, f64)>,
    pub asks: Vec<(u32, f64)>,
}

pub(crate) fn estimate_log_values(samples: &[PriceSample]) -> Vec<f64> {
    let mut values = propagate_values(samples);
    let mut estimates = Vec::new();
    for _ in 0..ROUND_COUNT {
        for (good, sample) in samples.iter().enumerate() {
            let medians = [&sample.bids, &sample.asks].map(|side| {
                estimates.clear();
                estimates.extend(side.iter().map(|&(other, difference)| values[other as usize] + difference));
                (!side.is_empty())
                    .then(|| *estimates.select_nth_unstable_by(side.len() / 2, f64::total_cmp).1)
            });
            values[good] = match medians {
                [Some(bid), Some(ask)] => f64::midpoint(bid, ask),
                [bid, ask] => bid.or(ask).unwrap_or(0.0),
            };
        }
    }
    values
}

/// Assigns values along a breadth-first spanning forest. An offer may be sampled by only one of its goods,
/// so each is also followed in reverse; otherwise a rare good would start a tree with an unrelated origin.
fn propagate_values(samples: &[PriceSample]) -> Vec<f64> {
    let mut neighbors = vec![Vec::new(); samples.len()];
    for (good, sample) in samples.iter().enumerate() {
        for &(other, difference) in sample.bids.iter().chain(&sample.asks) {
            neighbors[good].push((other as usize, -difference));
            neighbors[other as usize].push((good, difference));
        }
    }
    let mut values = vec![f64::NAN; samples.len()];
    let mut queue = std::collections::VecDeque::new();
    for root in 0..samples.len() {
        if values[root].is_nan() {
            values[root] = 0.0;
            queue.push_back(root);
        }
        while let Some(good) = queue.pop_front() {
            for &(other, difference) in &neighbors[good] {
                if values[other].is_nan() {
                    values[other] = values[good] + difference;
                    queue.push_back(other);
                }
            }
        }
    }
    values
}
