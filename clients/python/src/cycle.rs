//! Binds the quantity function for any Python objects with an offer's attributes.

use std::num::NonZeroU64;

use folkring_book::limits::{MAX_LEG_COUNT, MIN_LEG_COUNT};
use folkring_book::{Good, Want};
use folkring_solver::{LegLimits, compute_quantities};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

#[derive(FromPyObject)]
struct CycleWant {
    good: u32,
    limit_give: NonZeroU64,
    limit_receive: NonZeroU64,
}

#[derive(FromPyObject)]
pub struct CycleOffer {
    member_id: u64,
    give_good: u32,
    remaining_quantity: u64,
    lot_size: u64,
    minimum_fill: u64,
    wants: Vec<CycleWant>,
}

impl CycleOffer {
    /// Of the alternatives that name `good`, returns the one that gives the most per unit.
    fn find_best_want(&self, good: u32) -> Option<(usize, Want)> {
        (self.wants.iter().enumerate())
            .filter(|(_, want)| want.good == good)
            .map(|(index, want)| {
                (
                    index,
                    Want {
                        good: Good(good),
                        limit_give: want.limit_give.get(),
                        limit_receive: want.limit_receive.get(),
                    },
                )
            })
            .reduce(|best, other| {
                if best.1.accepts_price(other.1.limit_give, other.1.limit_receive) { best } else { other }
            })
    }
}

/// Returns each leg's quantity and `want_index`, or `None` if the cycle cannot clear.
#[pyfunction]
pub fn compute_fills(cycle: Vec<CycleOffer>) -> PyResult<Option<Vec<(u64, usize)>>> {
    let leg_count = cycle.len();
    if !(MIN_LEG_COUNT..=MAX_LEG_COUNT).contains(&leg_count) {
        return Err(PyValueError::new_err(format!(
            "cycle has {leg_count} offers; a loop has {MIN_LEG_COUNT} to {MAX_LEG_COUNT}"
        )));
    }
    let (mut legs, mut want_indexes) = (Vec::new(), Vec::new());
    for (index, offer) in cycle.iter().enumerate() {
        let good = cycle[(index + leg_count - 1) % leg_count].give_good;
        let (want_index, want) = offer.find_best_want(good).ok_or_else(|| {
            PyValueError::new_err(format!(
                "cycle[{index}] does not want good {good}, which the previous offer gives"
            ))
        })?;
        if cycle[..index].iter().any(|earlier| earlier.member_id == offer.member_id) {
            return Ok(None);
        }
        let &CycleOffer { remaining_quantity, lot_size, minimum_fill, .. } = offer;
        legs.push(LegLimits { remaining_quantity, lot_size, minimum_fill, want });
        want_indexes.push(want_index);
    }
    Ok(compute_quantities(&legs).map(|quantities| quantities.into_iter().zip(want_indexes).collect()))
}
