//! Plans the loops of a quiet book together, instead of taking each as it is found. Does no I/O.
//!
//! A relaxation gives the [`bound`] and the values of the goods. The [`planner`] then makes attempts of doubling effort, and
//! the greedy [`Solver`] adds the loops that the best attempt has left.

mod bound;
mod integer_program;
mod market;
mod planner;
mod pricing;
mod program;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use folkring_book::{Leg, OfferId};
use folkring_client::replica::BookReplica;
use rustc_hash::FxHashSet;
use serde::Serialize;

use self::bound::{Relaxation, solve_relaxation};
use self::market::Market;
use self::planner::{PlannedLoop, Planner};
use crate::solver::list_fills;
use crate::{MIN_ROUND_DURATION, RoundResult, Solver};

/// The shares of the time after which the relaxation and the attempts end at the latest.
const RELAXATION_TIME_SHARE: f64 = 0.3;
const ATTEMPT_TIME_SHARE: f64 = 0.9;
/// The attempts end at this share of the upper bound, or when several in a row have gained less than [`MIN_GAIN`].
const SUFFICIENT_SHARE: f64 = 0.995;
const MAX_FAILED_ATTEMPT_COUNT: u32 = 3;
const MIN_GAIN: f64 = 0.003;
/// The rounds before a dive, for each round between two of its steps.
const ROUNDS_BEFORE_DIVE: f64 = 8.0;
/// An attempt with twice the effort has twice the rounds and a wider beam, and takes about this many times as long.
const DURATION_GROWTH: f64 = 3.0;
const MIN_INTEGER_PROGRAM_TIMEOUT: Duration = Duration::from_millis(100);

type ShouldStop<'a> = &'a (dyn Fn() -> bool + Sync);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Objective {
    /// The number of offers that get a fill.
    Trades,
    /// The value of what the members receive beyond their limits, at [`Plan::values`].
    Surplus,
}

impl Objective {
    pub fn evaluate_loops<'a>(self, loops: impl IntoIterator<Item = &'a PlanLoop>) -> f64 {
        let loops = loops.into_iter();
        match self {
            Self::Trades => {
                FxHashSet::from_iter(loops.flat_map(|planned| &planned.legs).map(|leg| leg.offer_id)).len()
                    as f64
            }
            Self::Surplus => loops.fold(0.0, |sum, planned| sum + planned.surplus),
        }
    }
}

pub struct PlanLoop {
    /// They name the versions of the book, so an offer's later loops need `SAME_TERMS`.
    pub legs: Vec<Leg>,
    pub surplus: f64,
}

pub struct Plan {
    /// The loops of a batch may commit in any order, after those of the earlier batches. A later batch takes remainders that
    /// are below their minimum fill.
    pub batches: Vec<Vec<PlanLoop>>,
    /// No set of loops on the book achieves more.
    pub upper_bound: f64,
    /// The value of one unit of each good that might trade.
    pub values: BTreeMap<u32, f64>,
    /// As [`crate::SolverReport::truncated_search_count`], for the book after the plan.
    pub truncated_search_count: u64,
    /// The offers that the plan leaves open.
    pub open_offer_count: usize,
    /// The offers that are filled if all their loops clear.
    pub filled_offer_ids: FxHashSet<OfferId>,
}

/// Runs on the threads of the current Rayon pool. Returns the best plan so far soon after `deadline` or `is_cancelled`.
pub fn plan_loops(
    book: BookReplica,
    objective: Objective,
    deadline: Instant,
    is_cancelled: &AtomicBool,
) -> Plan {
    let mut market = Market::build(&book);
    let started_at = Instant::now();
    let get_deadline = |share| started_at + deadline.saturating_duration_since(started_at).mul_f64(share);
    let is_over = |deadline| is_cancelled.load(Ordering::Relaxed) || Instant::now() >= deadline;
    let should_stop = || is_over(get_deadline(RELAXATION_TIME_SHARE));
    let Relaxation { mut upper_bound, prices } = solve_relaxation(&market, objective, &should_stop);
    if objective == Objective::Surplus {
        // At other values, a plan could gain by giving members a good that is valued too highly.
        upper_bound *= market.scale_values(prices.into_iter());
    }
    let attempt_deadline = get_deadline(ATTEMPT_TIME_SHARE);
    let should_stop = || is_over(attempt_deadline);
    let mut loops = run_attempts(&market, objective, upper_bound, attempt_deadline, &should_stop);
    if loops.is_empty() && objective == Objective::Surplus {
        // A book of 1:1 offers has no surplus, but its members still want to trade.
        loops = run_attempts(
            &market,
            Objective::Trades,
            market.offers.len() as f64,
            attempt_deadline,
            &should_stop,
        );
    }
    let (truncated_search_count, solver) = add_greedy_loops(book, &market, &mut loops, &|| is_over(deadline));
    let offer_ids = market.offers.iter().map(|offer| offer.offer_id);
    Plan {
        batches: divide_into_batches(&market, &loops),
        upper_bound,
        values: market.values.iter().map(|&(good, value)| (good.0, value)).collect(),
        truncated_search_count,
        open_offer_count: solver.book().len(),
        filled_offer_ids: offer_ids.filter(|&offer_id| solver.book().get_offer(offer_id).is_none()).collect(),
    }
}

fn build_plan_loop(market: &Market, PlannedLoop { cycle, quantities }: &PlannedLoop) -> PlanLoop {
    let fills = cycle.iter().copied().zip(quantities.iter().copied());
    let legs = fills.clone().map(|(edge_index, quantity)| {
        let (edge, offer) = market.get_leg(edge_index);
        Leg { offer_id: offer.offer_id, version: offer.version, quantity, want_index: edge.want_index }
    });
    let surplus: f64 = fills.map(|(edge_index, quantity)| market.compute_surplus(edge_index, quantity)).sum();
    PlanLoop { legs: legs.collect(), surplus: surplus.max(0.0) }
}

fn run_attempts(
    market: &Market,
    objective: Objective,
    upper_bound: f64,
    deadline: Instant,
    should_stop: ShouldStop,
) -> Vec<PlannedLoop> {
    let mut planner = Planner::new(market, objective);
    let (mut best_loops, mut best_result, mut earlier_cycles) = (Vec::new(), 0.0, Vec::new());
    let (mut effort, mut failed_count) = (1.0f64, 0);
    let first_beam_width = if objective == Objective::Trades { 12.0 } else { 4.0 };
    while best_result < SUFFICIENT_SHARE * upper_bound
        && failed_count < MAX_FAILED_ATTEMPT_COUNT
        && !should_stop()
    {
        let (started_at, beam_width) = (Instant::now(), (first_beam_width * effort.cbrt()) as usize);
        for _ in (0..(ROUNDS_BEFORE_DIVE * effort) as usize).take_while(|_| !should_stop()) {
            planner.run_round(beam_width, should_stop);
        }
        let loops = planner.dive(effort as usize, beam_width, should_stop);
        earlier_cycles.extend(loops.iter().map(|planned| planned.cycle.clone()));
        let timeout = (started_at.elapsed() / 2).max(MIN_INTEGER_PROGRAM_TIMEOUT);
        let timeout = timeout.min(deadline.saturating_duration_since(Instant::now()));
        failed_count += 1;
        for loops in [loops].into_iter().chain(planner.combine_loops(&earlier_cycles, timeout)) {
            let result = objective.evaluate_loops(&Vec::from_iter(
                loops.iter().map(|planned| build_plan_loop(market, planned)),
            ));
            if result > best_result * (1.0 + MIN_GAIN) {
                failed_count = 0;
            }
            if result > best_result {
                (best_loops, best_result) = (loops, result);
            }
        }
        // An interrupted dive is worse than a complete one with less effort.
        let time_ratio =
            deadline.saturating_duration_since(Instant::now()).div_duration_f64(started_at.elapsed());
        if time_ratio < 1.0 {
            break;
        }
        effort *= (2.0 * time_ratio / DURATION_GROWTH).clamp(1.0, 2.0);
    }
    best_loops
}

/// Returns the `truncated_search_count` of the plan, and a solver with the book after the plan.
fn add_greedy_loops(
    mut book: BookReplica,
    market: &Market,
    loops: &mut Vec<PlannedLoop>,
    should_stop: ShouldStop,
) -> (u64, Solver) {
    for planned in loops.iter() {
        let version = book.revision().next();
        book.apply_frame(&list_fills(&book, &build_plan_loop(market, planned).legs, version), version);
    }
    let mut solver = Solver::new(book, 0);
    while !should_stop() {
        let started_at = Instant::now();
        let is_round_over =
            |loop_count| should_stop() || loop_count > 0 && started_at.elapsed() >= MIN_ROUND_DURATION;
        let RoundResult::Loops(found) = solver.search_loops(is_round_over) else {
            return (solver.truncated_search_count(), solver);
        };
        for legs in found {
            solver.clear_loop(&legs);
            loops.push(PlannedLoop {
                cycle: legs
                    .iter()
                    .map(|leg| market.find_edge(leg).expect("the market has every loop"))
                    .collect(),
                quantities: legs.iter().map(|leg| leg.quantity).collect(),
            });
        }
    }
    (solver.book().len().max(1) as u64, solver)
}

fn divide_into_batches(market: &Market, loops: &[PlannedLoop]) -> Vec<Vec<PlanLoop>> {
    let mut batches = Vec::new();
    // For each offer, the number of batches that contain all its loops so far.
    let mut batch_counts = vec![0; market.offers.len()];
    for planned in loops {
        let legs = planned.cycle.iter().map(|&edge_index| market.get_leg(edge_index));
        let remainders = legs
            .clone()
            .zip(&planned.quantities)
            .filter(|((_, offer), quantity)| **quantity < offer.min_quantity);
        let batch_index =
            remainders.map(|((edge, _), _)| batch_counts[edge.offer_index as usize]).max().unwrap_or(0);
        for (edge, _) in legs {
            let batch_count = &mut batch_counts[edge.offer_index as usize];
            *batch_count = (batch_index + 1).max(*batch_count);
        }
        batches.resize_with(batches.len().max(batch_index + 1), Vec::new);
        batches[batch_index].push(build_plan_loop(market, planned));
    }
    batches
}
