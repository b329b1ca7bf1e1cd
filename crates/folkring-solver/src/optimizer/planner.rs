//! Selects loops by column generation and diving.
//!
//! The linear program has a column for each candidate loop, and rows for the offers. Its prices guide the search for
//! further candidates. A *dive* plans the loops that the program uses most, optimizes the rest again, and repeats that
//! until no candidate remains.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::integer_program::{MAX_INTEGER_COLUMN_COUNT, solve_integer_program};
use super::market::{Market, MarketOffer};
use super::pricing::{Cycle, CycleSearch, PricedEdge, PricedGraph, Weights};
use super::program::{Column, Row, update_multipliers};
use super::{Objective, ShouldStop};
use crate::quantities::find_least_solution;
use crate::{LegLimits, Quantities, compute_quantities};

const ITERATIONS_PER_ROUND: usize = 8;
/// An unused candidate is dropped if the prices exceed its value by this share.
const MAX_UNUSED_LOSS: f64 = 0.25;
/// A search for large loops ignores the offers that are smaller than its seed by a random factor with this mean logarithm.
const MEAN_LOG_SIZE_RANGE: f32 = 4.0;
/// A candidate whose level is this share of its least valid one needs no rounding.
const FULL_CERTAINTY: f64 = 0.9;
/// The shares of the program's value that one step of a dive plans, without and with rounding.
const CERTAIN_SHARE_PER_STEP: f64 = 0.5;
const UNCERTAIN_SHARE_PER_STEP: f64 = 0.04;
/// A dive ends when the program has only this share of its first value left.
const FINAL_SHARE: f64 = 0.001;

#[derive(Clone)]
pub(super) struct PlannedLoop {
    pub cycle: Cycle,
    pub quantities: Quantities,
}

#[derive(Clone)]
struct Candidate {
    /// At level 1.
    trade: PlannedLoop,
    column: Column,
    /// The level below which a leg has no valid fill.
    min_level: f64,
}

#[derive(Clone)]
pub(super) struct Planner<'a> {
    market: &'a Market,
    objective: Objective,
    typical_margin: f64,
    /// What the planned loops have left of each offer.
    remaining_quantities: Vec<u64>,
    /// Row `i` limits the share of offer `i` that is given. For [`Objective::Trades`], row `i + offer_count` takes the
    /// offer's reward back from all loops but the first.
    rows: Vec<Row>,
    candidates: Vec<Candidate>,
    loops: Vec<PlannedLoop>,
    random: SmallRng,
}

impl<'a> Planner<'a> {
    pub fn new(market: &'a Market, objective: Objective) -> Self {
        let typical_margin = market.compute_typical_margin();
        let mut rows = Vec::from_iter(market.offers.iter().map(|offer| match objective {
            Objective::Trades => Row::new(1.0, 1.0),
            Objective::Surplus => Row::new(1.0, offer.total_value() * typical_margin),
        }));
        if objective == Objective::Trades {
            rows.resize(2 * rows.len(), Row { max_price: 1.0, ..Row::new(1.0, 1.0) });
        }
        Self {
            market,
            objective,
            typical_margin,
            remaining_quantities: market.offers.iter().map(|offer| offer.max_quantity).collect(),
            rows,
            candidates: Vec::new(),
            loops: Vec::new(),
            random: SmallRng::seed_from_u64(0),
        }
    }

    fn compute_program_value(&self) -> f64 {
        let values = self.candidates.iter().map(|candidate| candidate.column.value * candidate.column.level);
        let costs =
            self.rows[self.market.offers.len()..].iter().map(|row| (row.load - row.capacity).max(0.0));
        values.sum::<f64>() - costs.sum::<f64>()
    }

    /// Searches once from every offer whose price leaves a profit, and optimizes the program.
    pub fn run_round(&mut self, beam_width: usize, should_stop: ShouldStop) {
        self.add_candidates(beam_width, should_stop);
        self.candidates.shuffle(&mut self.random);
        for _ in (0..ITERATIONS_PER_ROUND).take_while(|_| !should_stop()) {
            for candidate in &mut self.candidates {
                candidate.column.improve_level(&mut self.rows);
            }
            update_multipliers(&mut self.rows);
        }
        let rows = &self.rows;
        self.candidates.retain(|Candidate { column, .. }| {
            column.level > 0.0 || column.compute_reduced_value(rows) > -MAX_UNUSED_LOSS * column.value
        });
    }

    fn price_edge(&self, edge_index: u32) -> Option<PricedEdge> {
        let (edge, offer) = self.market.get_leg(edge_index);
        let offer_index = edge.offer_index as usize;
        let remaining_quantity = self.remaining_quantities[offer_index];
        if remaining_quantity < offer.min_quantity {
            return None;
        }
        let price = self.rows[offer_index].price();
        let (score, priority) = match self.objective {
            Objective::Trades => {
                let reward = 1.0 - self.rows[offer_index + self.market.offers.len()].price();
                let score = reward - price * compute_load(offer, offer.min_quantity, self.objective);
                (score, score + edge.margin / self.typical_margin)
            }
            Objective::Surplus => {
                let score = edge.margin + (1.0 - price / offer.total_value()).max(1e-20).ln();
                (score, score)
            }
        };
        let [min_log_size, max_log_size] = [offer.min_quantity, remaining_quantity]
            .map(|quantity| (quantity as f64 * offer.unit_value).ln() as f32);
        let (score, margin, priority) = (score as f32, edge.margin as f32, priority as f32);
        Some(PricedEdge {
            edge_index,
            vertices: [edge.source, edge.target],
            member_id: offer.member_id.0,
            weights: Weights { score, margin, priority, min_log_size, max_log_size },
        })
    }

    fn add_candidates(&mut self, beam_width: usize, should_stop: ShouldStop) {
        let edge_indexes = (0..self.market.edges.len() as u32).into_par_iter();
        let edges: Vec<_> = edge_indexes.filter_map(|index| self.price_edge(index)).collect();
        let graph = PricedGraph::new(self.market.values.len(), &edges);
        let profitable_edges = Vec::from_iter(edges.into_iter().filter(|edge| edge.weights.priority > 0.0));
        let get_offer_index = |edge: &PricedEdge| self.market.get_leg(edge.edge_index).0.offer_index;
        let mut offers = Vec::from_iter(
            profitable_edges.chunk_by(|left, right| get_offer_index(left) == get_offer_index(right)),
        );
        offers.shuffle(&mut self.random);
        let (round_seed, next_index) = (self.random.random::<u64>(), AtomicUsize::new(0));
        let search_offers = |_: rayon::BroadcastContext| {
            let (mut search, mut found) = (CycleSearch::new(&graph, beam_width), Vec::new());
            loop {
                let index = next_index.fetch_add(1, Ordering::Relaxed);
                let Some(edges) = offers.get(index).filter(|_| !should_stop()) else { return found };
                let random = &mut SmallRng::seed_from_u64(round_seed.wrapping_add(index as u64));
                let mut seed = edges[random.random_range(0..edges.len())];
                // Half of the searches ignore small offers, which would otherwise hide the partners of a large one.
                if self.objective == Objective::Surplus && random.random() {
                    let min_log_size =
                        seed.weights.max_log_size + random.random::<f32>().ln() * MEAN_LOG_SIZE_RANGE;
                    seed.weights.min_log_size = seed.weights.min_log_size.max(min_log_size);
                }
                let candidate =
                    search.find_cycle(&seed, random).and_then(|cycle| self.build_candidate(cycle));
                let candidate =
                    candidate.filter(|candidate| candidate.column.compute_reduced_value(&self.rows) > 0.0);
                found.extend(candidate.map(|candidate| (index, candidate)));
            }
        };
        let mut found = Vec::from_iter(rayon::broadcast(search_offers).into_iter().flatten());
        found.sort_unstable_by_key(|(index, _)| *index);
        self.insert_candidates(found.into_iter().map(|(_, candidate)| candidate));
    }

    fn insert_candidates(&mut self, candidates: impl Iterator<Item = Candidate>) {
        let mut cycles = FxHashSet::from_iter(self.candidates.iter().map(|known| known.trade.cycle.clone()));
        self.candidates.extend(candidates.filter(|candidate| cycles.insert(candidate.trade.cycle.clone())));
    }

    /// Returns `None` if a leg's limit, which `get_max_quantity` gives for its index, is below its smallest fill.
    fn list_limits(
        &self,
        cycle: &Cycle,
        get_max_quantity: impl Fn(usize) -> u64,
    ) -> Option<SmallVec<[LegLimits; 8]>> {
        let limits = cycle.iter().enumerate().map(|(leg_index, &edge_index)| {
            let (edge, offer) = self.market.get_leg(edge_index);
            let remaining_quantity = (get_max_quantity(leg_index).checked_next_multiple_of(offer.lot_size))
                .unwrap_or(u64::MAX)
                .min(self.remaining_quantities[edge.offer_index as usize]);
            let (lot_size, minimum_fill) = (offer.lot_size, offer.min_quantity);
            (remaining_quantity >= minimum_fill).then_some(LegLimits {
                remaining_quantity,
                lot_size,
                minimum_fill,
                want: edge.want,
            })
        });
        limits.collect()
    }

    fn build_candidate(&self, mut cycle: Cycle) -> Option<Candidate> {
        let first_index = (0..cycle.len()).min_by_key(|&index| cycle[index])?;
        cycle.rotate_left(first_index);
        let limits = self.list_limits(&cycle, |_| u64::MAX)?;
        let mut quantities = compute_quantities(&limits)?;
        let mut min_level = 0.0;
        if self.objective == Objective::Trades {
            quantities = find_least_solution(&limits).unwrap_or(quantities);
            min_level = 1.0;
        }
        let mut column = Column { value: 0.0, level: 0.0, entries: SmallVec::new() };
        for (&edge_index, &quantity) in cycle.iter().zip(&quantities) {
            let (edge, offer) = self.market.get_leg(edge_index);
            min_level = (offer.min_quantity as f64 / quantity as f64).max(min_level);
            column.entries.push((edge.offer_index, compute_load(offer, quantity, self.objective)));
            if self.objective == Objective::Trades && !offer.allows_one_fill() {
                column.entries.push((edge.offer_index + self.market.offers.len() as u32, 1.0));
            }
            column.value += match self.objective {
                Objective::Trades => 1.0,
                Objective::Surplus => self.market.compute_surplus(edge_index, quantity),
            };
        }
        (column.value > 0.0).then_some(Candidate {
            trade: PlannedLoop { cycle, quantities },
            column,
            min_level,
        })
    }

    /// Plans as much of `candidate` as `max_level` and the earlier loops allow.
    fn plan_loop(&mut self, candidate: &Candidate, max_level: f64) -> Option<()> {
        let PlannedLoop { cycle, quantities } = &candidate.trade;
        let level = max_level.max(candidate.min_level);
        let limits = self.list_limits(cycle, |index| (quantities[index] as f64 * level).round() as u64)?;
        let quantities = compute_quantities(&limits)?;
        for (&edge_index, &quantity) in cycle.iter().zip(&quantities) {
            let (edge, offer) = self.market.get_leg(edge_index);
            let offer_index = edge.offer_index as usize;
            self.remaining_quantities[offer_index] -= quantity;
            self.rows[offer_index].capacity =
                self.remaining_quantities[offer_index] as f64 / offer.max_quantity as f64;
            if let Some(row) = self.rows.get_mut(offer_index + self.market.offers.len()) {
                (row.capacity, row.multiplier) = (0.0, 1.0);
            }
        }
        self.loops.push(PlannedLoop { cycle: cycle.clone(), quantities });
        Some(())
    }

    /// Plans the candidates that need the least rounding. With `is_last`, plans all that still fit.
    fn plan_best_loops(&mut self, is_last: bool) {
        let program_value = self.compute_program_value();
        let mut candidates = std::mem::take(&mut self.candidates);
        let get_certainty =
            |candidate: &Candidate| (candidate.column.level / candidate.min_level).min(FULL_CERTAINTY);
        let get_value = |candidate: &Candidate| candidate.column.value * candidate.column.level;
        candidates.sort_unstable_by(|left, right| {
            get_certainty(right)
                .total_cmp(&get_certainty(left))
                .then(get_value(right).total_cmp(&get_value(left)))
        });
        let mut planned_value = 0.0;
        candidates.retain_mut(|candidate| {
            let max_share = if get_certainty(candidate) == FULL_CERTAINTY {
                CERTAIN_SHARE_PER_STEP
            } else {
                UNCERTAIN_SHARE_PER_STEP
            };
            let is_due =
                is_last || planned_value <= max_share * program_value && candidate.column.level > 0.0;
            let gain = self.compute_gain(candidate);
            // Planning only the candidate's level would gain 0.4% of the surplus, with three times as many loops.
            if is_due && gain > 0.0 && self.plan_loop(candidate, 1.0).is_some() {
                planned_value += gain * candidate.column.level.max(candidate.min_level);
            }
            if is_due || gain == 0.0 {
                candidate.column.set_level(0.0, &mut self.rows);
            }
            !is_due && gain > 0.0
        });
        self.candidates = candidates;
    }

    /// What level 1 adds to the planned loops, or 0 if they have left too little for the least valid level.
    fn compute_gain(&self, Candidate { trade, column, min_level }: &Candidate) -> f64 {
        let mut gain = column.value;
        for (&edge_index, &quantity) in trade.cycle.iter().zip(&trade.quantities) {
            let (edge, offer) = self.market.get_leg(edge_index);
            let remaining_quantity = self.remaining_quantities[edge.offer_index as usize];
            if (remaining_quantity as f64) < (quantity as f64 * min_level).round() {
                return 0.0;
            }
            gain -= f64::from(self.objective == Objective::Trades && remaining_quantity < offer.max_quantity);
        }
        gain
    }

    /// Selects the best of the candidates and `cycles` with an integer program, if they are few enough.
    pub fn combine_loops(&self, cycles: &[Cycle], timeout: Duration) -> Option<Vec<PlannedLoop>> {
        if self.candidates.len() + cycles.len() > MAX_INTEGER_COLUMN_COUNT {
            return None;
        }
        let mut planner = self.clone();
        planner.insert_candidates(cycles.iter().filter_map(|cycle| self.build_candidate(cycle.clone())));
        let candidates = std::mem::take(&mut planner.candidates);
        let columns =
            Vec::from_iter(candidates.iter().map(|candidate| (&candidate.column, candidate.min_level)));
        for (candidate, level) in candidates.iter().zip(solve_integer_program(&self.rows, &columns, timeout)?)
        {
            if level > 0.0 {
                planner.plan_loop(candidate, level);
            }
        }
        Some(planner.enlarge_loops())
    }

    /// After `should_stop`, rounds the program's current solution at once.
    pub fn dive(&self, round_count: usize, beam_width: usize, should_stop: ShouldStop) -> Vec<PlannedLoop> {
        self.clone().plan_all_loops(round_count, beam_width, should_stop)
    }

    fn plan_all_loops(
        mut self,
        round_count: usize,
        beam_width: usize,
        should_stop: ShouldStop,
    ) -> Vec<PlannedLoop> {
        let min_value = self.compute_program_value() * FINAL_SHARE;
        while !should_stop() {
            let loop_count = self.loops.len();
            self.plan_best_loops(false);
            for _ in (0..round_count).take_while(|_| !should_stop()) {
                self.run_round(beam_width, should_stop);
            }
            if self.loops.len() == loop_count || self.compute_program_value().abs() <= min_value {
                break;
            }
        }
        // The candidates that the program does not use would add only tiny fills.
        self.candidates.retain(|candidate| candidate.column.level > 0.0);
        self.plan_best_loops(true);
        self.enlarge_loops()
    }

    /// Gives what remains of the offers to the planned loops.
    fn enlarge_loops(mut self) -> Vec<PlannedLoop> {
        let mut loops = std::mem::take(&mut self.loops);
        for PlannedLoop { cycle, quantities } in &mut loops {
            let indexes = cycle.iter().map(|&index| self.market.get_leg(index).0.offer_index as usize);
            indexes
                .clone()
                .zip(&*quantities)
                .for_each(|(index, quantity)| self.remaining_quantities[index] += quantity);
            if let Some(larger) =
                self.list_limits(cycle, |_| u64::MAX).and_then(|limits| compute_quantities(&limits))
                && larger
                    .iter()
                    .zip(&*quantities)
                    .all(|(new, old)| new >= old || self.objective == Objective::Trades)
            {
                *quantities = larger;
            }
            indexes
                .zip(&*quantities)
                .for_each(|(index, quantity)| self.remaining_quantities[index] -= quantity);
        }
        loops
    }
}

/// The share of an offer that a fill takes.
fn compute_load(offer: &MarketOffer, quantity: u64, objective: Objective) -> f64 {
    if objective == Objective::Trades && offer.allows_one_fill() {
        1.0
    } else {
        quantity as f64 / offer.max_quantity as f64
    }
}
