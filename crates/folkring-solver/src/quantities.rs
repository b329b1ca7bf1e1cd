//! Turns a cycle of offers into integer quantities that every leg accepts.
//!
//! Each price limit bounds a leg's quantity by a non-decreasing function of the previous leg's. The valid
//! quantity vectors are therefore closed under element-wise maximum and minimum, and iteration finds the
//! greatest one from above, or the least one over a target from below.
//!
//! The greatest solution holds every leg but one at its limit, so one member takes the whole surplus. With
//! a rate product of 1.331 over three legs, the fair target instead gives each member a price 1.1 times
//! better than its limit. Floating point only chooses that target; validity is decided in integers.

use folkring_book::Want;
use folkring_book::limits::MAX_LEG_COUNT;
use folkring_client::replica::ReplicaOffer;
use num_integer::gcd;
use smallvec::{SmallVec, smallvec};

/// Iteration can need one round per unit when the rate product is 1 or barely above it.
const MAX_ROUND_COUNT: usize = 2048;
/// Exceeds the rounding error of a sum of eight logarithms.
pub(crate) const LOG_TOLERANCE: f64 = 1e-12;

pub type Quantities = SmallVec<[u64; MAX_LEG_COUNT]>;

/// The constraints on one leg. A `lot_size` or `minimum_fill` of 0 means none. Price limits are at least 1.
#[derive(Debug, Clone, Copy)]
pub struct LegLimits {
    pub remaining_quantity: u64,
    pub lot_size: u64,
    pub minimum_fill: u64,
    pub want: Want,
}

impl LegLimits {
    pub fn new(offer: &ReplicaOffer, want_index: usize) -> Self {
        Self {
            remaining_quantity: offer.remaining_quantity(),
            lot_size: offer.lot_size(),
            minimum_fill: offer.minimum_fill(),
            want: offer.wants()[want_index],
        }
    }

    fn get_lower_bound(&self) -> u64 {
        self.minimum_fill.min(self.remaining_quantity).max(1)
    }

    /// The largest valid fill at or below `quantity`.
    pub(crate) fn round_down(&self, quantity: u128) -> Option<u64> {
        let quantity = quantity.min(self.remaining_quantity.into()) as u64;
        Some(quantity - quantity % self.lot_size.max(1)).filter(|&fill| fill >= self.get_lower_bound())
    }

    /// The smallest valid fill at or above `quantity`.
    pub(crate) fn round_up(&self, quantity: u64) -> Option<u64> {
        let fill = quantity.max(self.get_lower_bound()).checked_next_multiple_of(self.lot_size.max(1))?;
        (fill <= self.remaining_quantity).then_some(fill)
    }

    /// Whether this leg accepts every trade of `other` that gives at most `max_quantity`.
    pub(crate) fn can_replace(&self, other: &Self, max_quantity: u64) -> bool {
        self.remaining_quantity >= max_quantity
            && self.get_lower_bound() <= other.get_lower_bound()
            && (self.lot_size <= 1 || self.lot_size == other.lot_size)
            && self.want.accepts_price(other.want.limit_give, other.want.limit_receive)
    }

    /// The logarithm of the limit rate over the best ratio of integers that gives at most `max_give`. An offer of
    /// 101 for 100 that can give only 90 trades at best 1 for 1.
    pub(crate) fn compute_log_rate_loss(&self, max_give: u64) -> f64 {
        // Continued fraction of the rate: `below` and `above` are (give, receive) ratios that enclose it.
        let (mut numerator, mut denominator) = (self.want.limit_give, self.want.limit_receive);
        let (mut below, mut above) = ((0, 1), (1, 0));
        while numerator > 0 && above.0 <= max_give - below.0 {
            let count = (numerator / denominator).min((max_give - below.0) / above.0);
            below = (below.0 + count * above.0, below.1 + count * above.1);
            numerator -= count * denominator;
            // Subtracting 1 keeps `above` strictly above the rate, so that `below` can reach it.
            let count = (denominator - 1).checked_div(numerator).unwrap_or(0);
            above = (above.0 + count * below.0, above.1 + count * below.1);
            denominator -= count * numerator;
        }
        (compute_log_rate(&self.want) - (below.0.max(1) as f64 / below.1 as f64).ln()).max(0.0)
    }

    /// The largest valid fill that `receive_quantity` pays for.
    pub(crate) fn compute_max_give(&self, receive_quantity: u64) -> Option<u64> {
        self.round_down(
            u128::from(receive_quantity) * u128::from(self.want.limit_give)
                / u128::from(self.want.limit_receive),
        )
    }

    /// The smallest payment for a valid fill of at least `give_quantity`.
    pub(crate) fn compute_min_receive(&self, give_quantity: u64) -> Option<u64> {
        let product = u128::from(self.round_up(give_quantity)?) * u128::from(self.want.limit_receive);
        product.div_ceil(self.want.limit_give.into()).try_into().ok()
    }
}

/// The logarithm of the quantity given per unit received.
pub(crate) fn compute_log_rate(want: &Want) -> f64 {
    (want.limit_give as f64 / want.limit_receive as f64).ln()
}

/// Returns the quantity that each leg gives to the next, at the largest volume that shares the surplus
/// equally, up to rounding to lots. A returned vector is always valid.
///
/// `None` means that no quantities exist, with one exception: if the rate product exceeds 1 by so little that
/// iteration does not converge, only solutions in which all legs but one trade at their limit are found.
pub fn compute_quantities(legs: &[LegLimits]) -> Option<Quantities> {
    let log_surplus: f64 = legs.iter().map(|leg| compute_log_rate(&leg.want)).sum();
    if log_surplus < -LOG_TOLERANCE {
        return None;
    }
    let greatest = find_greatest_solution(legs)?;
    Some(find_fair_solution(legs, &greatest, log_surplus / legs.len() as f64).unwrap_or(greatest))
}

fn find_greatest_solution(legs: &[LegLimits]) -> Option<Quantities> {
    let mut quantities: Quantities = smallvec![0; legs.len()];
    let mut closing_quantity = legs.last()?.round_down(u128::MAX)?;
    for _ in 0..MAX_ROUND_COUNT {
        let mut previous = closing_quantity;
        for (leg, quantity) in legs.iter().zip(&mut quantities) {
            previous = leg.compute_max_give(previous)?;
            *quantity = previous;
        }
        if previous == closing_quantity {
            return Some(quantities);
        }
        closing_quantity = previous;
    }
    (0..legs.len()).filter_map(|first_index| find_proportional_solution(legs, first_index)).max()
}

/// Solves for every leg except `first_index` trading exactly at its limit: the largest multiple of the
/// smallest vector with those proportions and whole lots. With a rate product of 1 no other solution exists.
fn find_proportional_solution(legs: &[LegLimits], first_index: usize) -> Option<Quantities> {
    let mut units: Quantities = smallvec![0; legs.len()];
    units[first_index] = legs[first_index].lot_size.max(1);
    let mut previous_index = first_index;
    for index in (first_index + 1..legs.len()).chain(0..first_index) {
        let (want, lot_size) = (legs[index].want, legs[index].lot_size.max(1));
        let numerator = u128::from(units[previous_index]) * u128::from(want.limit_give);
        let denominator = u128::from(want.limit_receive) * u128::from(lot_size);
        let divisor = gcd(numerator, denominator);
        for unit in &mut units {
            *unit = unit.checked_mul((denominator / divisor).try_into().ok()?)?;
        }
        units[index] = lot_size.checked_mul((numerator / divisor).try_into().ok()?)?;
        previous_index = index;
    }
    let multiple = legs.iter().zip(&units).map(|(leg, unit)| leg.remaining_quantity / unit).min()?;
    let quantities: Quantities = units.iter().map(|unit| unit * multiple).collect();
    let is_valid = legs[first_index].want.accepts_price(quantities[first_index], quantities[previous_index])
        && legs.iter().zip(&quantities).all(|(leg, &quantity)| quantity >= leg.get_lower_bound());
    is_valid.then_some(quantities)
}

/// Finds the least solution at or above the target in which every leg improves on its limit by `log_share`.
fn find_fair_solution(legs: &[LegLimits], greatest: &[u64], log_share: f64) -> Option<Quantities> {
    if log_share < LOG_TOLERANCE {
        return None;
    }
    let proportions: SmallVec<[f64; MAX_LEG_COUNT]> = (legs.iter())
        .scan(0.0, |log_proportion, leg| {
            *log_proportion += compute_log_rate(&leg.want) - log_share;
            Some(log_proportion.exp())
        })
        .collect();
    let scales =
        greatest.iter().zip(&proportions).map(|(&quantity, proportion)| quantity as f64 / proportion);
    let (bottleneck_index, scale) = scales.enumerate().min_by(|left, right| left.1.total_cmp(&right.1))?;
    let mut quantities = Quantities::from_slice(greatest);
    for index in (0..legs.len()).filter(|&index| index != bottleneck_index) {
        let lot_size = legs[index].lot_size.max(1);
        let lot_count = (proportions[index] * scale / lot_size as f64).round() as u64;
        quantities[index] = legs[index].round_up(lot_count.saturating_mul(lot_size).min(greatest[index]))?;
    }
    raise_to_solution(legs, quantities)
}

/// The smallest valid quantities.
pub(crate) fn find_least_solution(legs: &[LegLimits]) -> Option<Quantities> {
    raise_to_solution(legs, legs.iter().map(|leg| leg.round_up(1)).collect::<Option<_>>()?)
}

/// Finds the least solution at or above `quantities`, which are valid fills.
fn raise_to_solution(legs: &[LegLimits], mut quantities: Quantities) -> Option<Quantities> {
    for _ in 0..MAX_ROUND_COUNT {
        let mut is_valid = true;
        for index in (0..legs.len()).rev() {
            let giver_index = (index + legs.len() - 1) % legs.len();
            let required = legs[index].compute_min_receive(quantities[index])?;
            if quantities[giver_index] < required {
                quantities[giver_index] = legs[giver_index].round_up(required)?;
                is_valid = false;
            }
        }
        if is_valid {
            return Some(quantities);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_loss_equals_that_of_the_best_integer_ratio() {
        for code in 0..27_000 {
            let [limit_give, limit_receive, max_give] = [1, 30, 900].map(|unit| code / unit % 30 + 1);
            let want = Want { good: Default::default(), limit_give, limit_receive };
            let leg = LegLimits { remaining_quantity: max_give, lot_size: 0, minimum_fill: 0, want };
            let ratios =
                (1..=max_give).map(|give| give as f64 / leg.compute_min_receive(give).unwrap() as f64);
            let expected = compute_log_rate(&want) - ratios.fold(0.0, f64::max).ln();
            assert!((leg.compute_log_rate_loss(max_give) - expected).abs() < LOG_TOLERANCE, "{leg:?}");
        }
    }
}
