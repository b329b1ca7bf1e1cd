//! Estimates the logarithm of each good's value from the book's prices.
//!
//! Rates between different pairs of goods are not comparable until they are expressed in one unit of value.
//! The estimate affects only the order and speed of the search, never which loops exist.

use folkring_book::Want;

use crate::quantities::compute_log_rate;

const ROUND_COUNT: usize = 12;
const SAMPLE_SIZE: usize = 16;

/// One alternative of an offer. Goods are numbered densely from 0.
pub(crate) struct Quote<'a> {
    pub give_good: u32,
    pub receive_good: u32,
    pub want: &'a Want,
}

/// A sample of one good's offers as `(other good, ln(value of this good / value of the other))` at their
/// limit prices. Offers that want the good tend to lie below its value, and offers that give it above.
#[derive(Clone, Default)]
struct PriceSample {
    bids: Vec<(u32, f64)>,
    asks: Vec<(u32, f64)>,
}

/// Estimates from each good's first offers, and then from those with the best prices under that estimate.
pub(crate) fn estimate_values<'a, I: Iterator<Item = Quote<'a>>>(
    good_count: usize,
    list_quotes: impl Fn() -> I,
) -> Vec<f64> {
    let mut values = compute_clearing_values(good_count, list_quotes(), SAMPLE_SIZE);
    refine_values(&sample_best_prices(&values, list_quotes()), &mut values);
    values
}

/// Balances the first `sample_size` bids and asks of each good.
pub(crate) fn compute_clearing_values<'a>(
    good_count: usize,
    quotes: impl Iterator<Item = Quote<'a>>,
    sample_size: usize,
) -> Vec<f64> {
    let mut samples = vec![PriceSample::default(); good_count];
    for Quote { give_good, receive_good, want } in quotes {
        let bids = &mut samples[receive_good as usize].bids;
        if bids.len() < sample_size {
            bids.push((give_good, compute_log_rate(want)));
        }
        let asks = &mut samples[give_good as usize].asks;
        if asks.len() < sample_size {
            asks.push((receive_good, -compute_log_rate(want)));
        }
    }
    let mut values = propagate_values(&samples);
    refine_values(&samples, &mut values);
    values
}

/// Samples each good's highest bids and lowest asks under `values`.
fn sample_best_prices<'a>(values: &[f64], quotes: impl Iterator<Item = Quote<'a>>) -> Vec<PriceSample> {
    let empty = BestPrices { entries: Vec::new(), discarded_score: f64::NEG_INFINITY };
    let (mut bids, mut asks) = (vec![empty.clone(); values.len()], vec![empty; values.len()]);
    let get_price = |&(other, difference): &(u32, f64)| values[other as usize] + difference;
    for Quote { give_good, receive_good, want } in quotes {
        let log_rate = compute_log_rate(want);
        bids[receive_good as usize].insert((give_good, log_rate), get_price);
        asks[give_good as usize].insert((receive_good, -log_rate), |entry| -get_price(entry));
    }
    bids.into_iter()
        .zip(asks)
        .map(|(bids, asks)| PriceSample { bids: bids.entries, asks: asks.entries })
        .collect()
}

/// Retains at least the [`SAMPLE_SIZE`] entries with the highest scores, in amortized constant time.
#[derive(Clone)]
struct BestPrices {
    entries: Vec<(u32, f64)>,
    /// The highest score of a discarded entry.
    discarded_score: f64,
}

impl BestPrices {
    fn insert(&mut self, entry: (u32, f64), get_score: impl Fn(&(u32, f64)) -> f64) {
        if get_score(&entry) <= self.discarded_score {
            return;
        }
        self.entries.push(entry);
        if self.entries.len() == 2 * SAMPLE_SIZE {
            let compare_descending = |left: &_, right: &_| get_score(right).total_cmp(&get_score(left));
            let (_, first_discarded, _) =
                self.entries.select_nth_unstable_by(SAMPLE_SIZE, compare_descending);
            self.discarded_score = get_score(first_discarded);
            self.entries.truncate(SAMPLE_SIZE);
        }
    }
}

/// Moves each value to the price at which as many bids lie above as asks below. That minimizes the sum of
/// the positive margins, and only offers with a positive margin start a sweep's search.
fn refine_values(samples: &[PriceSample], values: &mut [f64]) {
    let mut prices = Vec::new();
    for _ in 0..ROUND_COUNT {
        for (good, PriceSample { bids, asks }) in samples.iter().enumerate() {
            prices.clear();
            prices.extend(
                bids.iter().chain(asks).map(|&(other, difference)| values[other as usize] + difference),
            );
            // At that price, the number of all prices below it equals the number of bids.
            if !asks.is_empty() {
                prices.select_nth_unstable_by(bids.len(), f64::total_cmp);
            }
            let lower = prices[..bids.len()].iter().copied().reduce(f64::max);
            let upper = prices.get(bids.len()).copied();
            values[good] = match (lower, upper) {
                (Some(lower), Some(upper)) => f64::midpoint(lower, upper),
                _ => lower.or(upper).unwrap_or(0.0),
            };
        }
    }
}

/// Assigns initial values along a breadth-first spanning forest. An offer may be sampled by only one of its goods,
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
