//! Estimates the logarithm of each good's value from the book's prices.
//!
//! Rates between different pairs of goods are not comparable until they are expressed in one unit of value.
//! The estimate affects only the order and speed of the search, never which loops exist.

const ROUND_COUNT: usize = 12;

/// A sample of one good's offers as `(other good, ln(value of this good / value of the other))` at their
/// limit prices. Offers that want the good tend to lie below its value, and offers that give it above.
#[derive(Default)]
pub(crate) struct PriceSample {
    pub bids: Vec<(u32, f64)>,
    pub asks: Vec<(u32, f64)>,
}

/// Moves each value to the price at which as many bids lie above as asks below. That minimizes the sum of
/// the positive margins, and only offers with a positive margin start a sweep's search.
pub(crate) fn refine_values(samples: &[PriceSample], values: &mut [f64]) {
    let (mut bids, mut asks) = (Vec::new(), Vec::new());
    for _ in 0..ROUND_COUNT {
        for (good, sample) in samples.iter().enumerate() {
            for (prices, side) in [(&mut bids, &sample.bids), (&mut asks, &sample.asks)] {
                prices.clear();
                prices.extend(side.iter().map(|&(other, difference)| values[other as usize] + difference));
                prices.sort_unstable_by(f64::total_cmp);
            }
            bids.reverse();
            let matched_count = bids.iter().zip(&asks).take_while(|(bid, ask)| bid > ask).count();
            let lower = bids
                .get(matched_count)
                .into_iter()
                .chain(asks[..matched_count].last())
                .copied()
                .reduce(f64::max);
            let upper = asks
                .get(matched_count)
                .into_iter()
                .chain(bids[..matched_count].last())
                .copied()
                .reduce(f64::min);
            values[good] = match (lower, upper) {
                (Some(lower), Some(upper)) => f64::midpoint(lower, upper),
                _ => lower.or(upper).unwrap_or(0.0),
            };
        }
    }
}

/// Assigns initial values along a breadth-first spanning forest. An offer may be sampled by only one of its goods,
/// so each is also followed in reverse; otherwise a rare good would start a tree with an unrelated origin.
pub(crate) fn propagate_values(samples: &[PriceSample]) -> Vec<f64> {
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
