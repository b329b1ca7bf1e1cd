//! Proves an upper bound on the objective.
//!
//! The relaxation lets quantities flow between offers without forming loops: of each good, the offers must give at least
//! what they demand at their limits. It ignores lots, the number of legs and distinct members. Any prices of the goods
//! give a bound by weak duality, so an inexact solution only makes the bound higher.

use smallvec::smallvec;

use super::market::{Market, MarketEdge, MarketOffer};
use super::program::{Column, Row, update_multipliers};
use super::{Objective, ShouldStop};

/// Covers the rounding errors of the bound and of the plan's objective.
const RELATIVE_TOLERANCE: f64 = 1e-9;
const ITERATIONS_PER_ROUND: usize = 4;
const MIN_ROUND_COUNT: usize = 16;
const MAX_ROUND_COUNT: usize = 4096;
/// The iteration ends when twice the rounds have changed the bound by less than this share.
const MIN_PROGRESS: f64 = 0.002;

/// A part of an offer's quantity.
struct Segment<'a> {
    edges: &'a [MarketEdge],
    total_value: f64,
    /// What the objective gains if the segment trades, apart from its surplus.
    reward: f64,
}

fn list_segments(market: &Market, objective: Objective) -> Vec<Segment<'_>> {
    let split_offer = |(edges, offer): (_, &MarketOffer)| {
        let rewarded_quantity = if objective == Objective::Trades { offer.min_quantity } else { 0 };
        let parts = [(rewarded_quantity, 1.0), (offer.max_quantity - rewarded_quantity, 0.0)];
        let unit_value = offer.unit_value;
        (parts.into_iter().filter(|&(quantity, _)| quantity > 0)).map(move |(quantity, reward)| Segment {
            edges,
            total_value: quantity as f64 * unit_value,
            reward,
        })
    };
    market.list_offer_edges().zip(&market.offers).flat_map(split_offer).collect()
}

/// The profit of all segments if each trades on its own at `prices`, which are multiples of the goods' values.
fn evaluate_dual(segments: &[Segment], prices: &[f64]) -> f64 {
    let compute_profit = |segment: &Segment| {
        let profits = segment
            .edges
            .iter()
            .map(|edge| prices[edge.target as usize] - prices[edge.source as usize] * (-edge.margin).exp());
        (segment.reward + segment.total_value * profits.fold(f64::NEG_INFINITY, f64::max)).max(0.0)
    };
    // The `sum` of no floats is -0.
    segments.iter().map(compute_profit).fold(0.0, |sum, profit| sum + profit)
}

pub(super) struct Relaxation {
    pub upper_bound: f64,
    /// The prices that prove the bound, as multiples of the goods' values.
    pub prices: Vec<f64>,
}

/// For each good, the lesser of the values that are offered and demanded near the reference values.
fn estimate_volumes(market: &Market, segments: &[Segment]) -> Vec<f64> {
    let typical_margin = market.compute_typical_margin();
    let mut volumes = vec![[0.0; 2]; market.values.len()];
    for segment in segments {
        for edge in segment.edges {
            let weight = (edge.margin / typical_margin).exp().clamp(0.01, 1.0) / segment.edges.len() as f64;
            volumes[edge.target as usize][0] += segment.total_value * weight;
            volumes[edge.source as usize][1] += segment.total_value * weight * (-edge.margin).exp().min(1.0);
        }
    }
    volumes.into_iter().map(|[given, demanded]| given.min(demanded).max(f64::MIN_POSITIVE.sqrt())).collect()
}

pub(super) fn solve_relaxation(market: &Market, objective: Objective, should_stop: ShouldStop) -> Relaxation {
    let segments = list_segments(market, objective);
    let typical_margin = market.compute_typical_margin();
    // What one unit of value that nobody demands adds to the objective.
    let base_price = if objective == Objective::Surplus { 1.0 } else { 0.0 };
    let estimate_gain =
        |total_value| if objective == Objective::Surplus { typical_margin * total_value } else { 1.0 };
    let volumes = estimate_volumes(market, &segments);
    let mut rows =
        Vec::from_iter(volumes.iter().map(|&volume| Row::new(0.0, estimate_gain(volume) / volume / volume)));
    let mut columns = Vec::new();
    for &Segment { edges, total_value, reward } in &segments {
        rows.push(Row::new(1.0, estimate_gain(total_value)));
        columns.extend(edges.iter().map(|edge| Column {
            value: reward + base_price * total_value * edge.surplus_share(),
            level: 0.0,
            entries: smallvec![
                (rows.len() as u32 - 1, 1.0),
                (edge.target, -total_value),
                (edge.source, total_value * (-edge.margin).exp())
            ],
        }));
    }
    let prices = vec![base_price; volumes.len()];
    let mut best = Relaxation { upper_bound: evaluate_dual(&segments, &prices), prices };
    let mut earlier_bound = f64::INFINITY;
    for round in (1..=MAX_ROUND_COUNT).take_while(|_| !should_stop()) {
        // Most alternatives are far from trading, so only a round's first iteration visits them.
        let mut used_columns = Vec::from_iter(columns.iter_mut().filter_map(|column| {
            column.improve_level(&mut rows);
            (column.level > 0.0).then_some(column)
        }));
        for _ in 0..ITERATIONS_PER_ROUND {
            used_columns.iter_mut().for_each(|column| column.improve_level(&mut rows));
            update_multipliers(&mut rows);
        }
        let prices = Vec::from_iter(rows[..volumes.len()].iter().map(|row| base_price + row.multiplier));
        let upper_bound = evaluate_dual(&segments, &prices);
        if upper_bound < best.upper_bound {
            best = Relaxation { upper_bound, prices };
        }
        if round >= MIN_ROUND_COUNT
            && round.is_power_of_two()
            && (std::mem::replace(&mut earlier_bound, upper_bound) - upper_bound).abs()
                <= upper_bound * MIN_PROGRESS
        {
            break;
        }
    }
    best.upper_bound *= 1.0 + RELATIVE_TOLERANCE;
    if objective == Objective::Trades {
        best.upper_bound = best.upper_bound.floor();
    }
    best
}
