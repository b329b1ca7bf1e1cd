//! Finds a short loop through one offer, the *seed*.
//!
//! A forward pass from the seed's given good computes, per path length and good, upper bounds on the margin
//! sum and on the quantity that can arrive. Where it meets an edge into one of the seed's wanted goods, a
//! backward depth-first search enumerates the paths that those bounds allow, with distinct members, until one
//! has valid integer quantities. A loop may pass through a good twice.
//!
//! Every cycle with a non-negative margin sum has a rotation whose prefix sums are all non-negative. The
//! exhaustive search therefore drops a path as soon as its sum is negative: it may miss a loop through its
//! seed, but then finds it from another of the loop's offers.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use folkring_book::limits::MAX_LEG_COUNT;
use folkring_book::{Leg, MemberId};
use folkring_client::replica::{BookReplica, OfferIndex, ReplicaOffer};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::graph::{Edge, EdgeEntries, Graph, MARGIN_UNITS, VertexIndex};
use crate::reservations::Reservations;
use crate::{LegLimits, compute_quantities};

pub(crate) const UNLIMITED_BEAM_WIDTH: usize = usize::MAX;
/// Small, because a popular good has far more edges than the others.
const STATES_PER_TASK: usize = 64;

#[derive(Debug, Clone, Copy)]
pub(crate) struct SearchLimits {
    /// The number of edges followed per path length, best margins first, or [`UNLIMITED_BEAM_WIDTH`].
    pub beam_width: usize,
    /// The beam is divided among at most this many of the best goods, and further goods get what those leave.
    pub max_state_count: usize,
    pub max_step_count: usize,
    /// In a sweep every offer becomes a seed, so only rotations that start at the seed matter. Otherwise they
    /// may also start one leg before or after it.
    pub is_sweep: bool,
}

impl SearchLimits {
    /// Finds only the loops that start with a non-negative margin of the seed.
    pub const fn for_generous_seed(beam_width: usize) -> Self {
        Self {
            beam_width,
            max_state_count: beam_width.isqrt(),
            max_step_count: 32 * beam_width,
            is_sweep: true,
        }
    }
}

pub(crate) enum SearchResult {
    Found(Vec<Leg>),
    NotFound,
    StepLimitReached,
}

/// All paths of one length from the seed to one good.
#[derive(Clone)]
struct State {
    vertex: VertexIndex,
    max_margin: i64,
    max_quantity: u64,
    /// The state's entries in `Search::transitions`. Empty for the initial state.
    transitions: Range<usize>,
}

#[derive(Clone, Copy)]
struct Transition {
    edge: Edge,
    source_state: usize,
    max_margin: i64,
    max_quantity: u64,
}

impl Transition {
    /// Groups by target, best first.
    fn get_sort_key(&self) -> (VertexIndex, Reverse<i64>) {
        (self.edge.other_vertex, Reverse(self.max_margin))
    }
}

/// The last edge of a loop, and the seed's alternative that it pays.
#[derive(Clone, Copy)]
struct ClosingEdge {
    edge: Edge,
    seed_edge: Edge,
}

/// By the good that the last edge receives.
type ClosingEdges = FxHashMap<VertexIndex, SmallVec<[ClosingEdge; 1]>>;

/// The legs chosen so far, as the leg before them sees them.
#[derive(Clone, Copy)]
struct Suffix {
    margin: i64,
    /// The least payment that lets every leg trade.
    min_quantity: u64,
    /// A larger payment lets no leg give more.
    max_quantity: u64,
}

impl Suffix {
    fn prepend_leg(self, leg: &LegLimits, margin: i64) -> Option<Self> {
        let max_give = self.max_quantity.min(leg.round_down(u128::MAX)?);
        Some(Self {
            margin: self.margin + margin,
            min_quantity: leg.compute_min_receive(self.min_quantity)?,
            max_quantity: leg.compute_min_receive(max_give).unwrap_or(u64::MAX),
        })
    }
}

/// Legs, with their source states, that led to no loop for a reason other than their member. A parallel
/// offer that one of them can replace also leads to none. Without this, a book with hundreds of offers per
/// pair of goods has too many paths to enumerate (journal/solver-search.md).
type FailedLegs = Vec<(usize, LegLimits)>;
const MAX_FAILED_LEG_COUNT: usize = 64;

pub(crate) struct Search<'a> {
    book: &'a BookReplica,
    graph: &'a Graph,
    reserved: &'a Reservations,
    limits: SearchLimits,
    step_count: usize,
    states: Vec<State>,
    transitions: Vec<Transition>,
    /// The legs chosen so far, from the seed backward.
    path: Vec<(&'a ReplicaOffer, u32)>,
    /// Whether the member of each leg in `path` has excluded an offer.
    has_member_conflict: [bool; MAX_LEG_COUNT],
}

impl<'a> Search<'a> {
    pub fn new(
        book: &'a BookReplica,
        graph: &'a Graph,
        reserved: &'a Reservations,
        limits: SearchLimits,
    ) -> Self {
        Self {
            book,
            graph,
            reserved,
            limits,
            step_count: 0,
            states: Vec::new(),
            transitions: Vec::new(),
            path: Vec::new(),
            has_member_conflict: [false; MAX_LEG_COUNT],
        }
    }

    /// Adds its steps, and one for the seed, to `step_count`.
    pub fn find_loop(mut self, seed_index: OfferIndex, step_count: &mut usize) -> SearchResult {
        let legs = self.search_from_seed(seed_index);
        *step_count += self.step_count + 1;
        match legs {
            Some(legs) => SearchResult::Found(legs),
            None if self.step_count > self.limits.max_step_count => SearchResult::StepLimitReached,
            None => SearchResult::NotFound,
        }
    }

    fn search_from_seed(&mut self, seed_index: OfferIndex) -> Option<Vec<Leg>> {
        let seed = self.book.get_by_index(seed_index).filter(|_| !self.reserved.contains(seed_index))?;
        let max_quantity = LegLimits::new(seed, 0).round_down(u128::MAX)?;
        let mut seed_edges: SmallVec<[EdgeEntries; 1]> = (0..seed.wants().len())
            .map(|want_index| self.graph.build_edges(seed_index, seed, want_index))
            .filter(|entries| !self.limits.is_sweep || entries.outgoing.margin() >= 0)
            .collect();
        seed_edges.sort_unstable();
        let best_edge = seed_edges.first()?.outgoing;
        let best_suffix_margin =
            seed_edges.iter().filter_map(|entries| self.compute_max_suffix_margin(entries.incoming)).max()?;
        let min_margin = -if self.limits.is_sweep { best_edge.margin() } else { best_suffix_margin.max(0) };
        let (mut closing_edges, mut best_prefix_margin) = (ClosingEdges::default(), i64::MIN);
        self.states.push(State {
            vertex: best_edge.other_vertex,
            max_margin: 0,
            max_quantity,
            transitions: 0..0,
        });
        let mut layer = 0..1;
        for _ in 0..MAX_LEG_COUNT - 2 {
            layer = self.expand_layer(layer, seed.member_id, min_margin);
            let prefix_margin = self.states.get(layer.start)?.max_margin;
            if prefix_margin > best_prefix_margin {
                best_prefix_margin = prefix_margin;
                closing_edges = self.collect_closing_edges(&seed_edges, prefix_margin);
            }
            for state_index in layer.clone() {
                let Some(edges) = closing_edges.get(&self.states[state_index].vertex) else { continue };
                for parallel_edges in edges.chunk_by(|left, right| left.seed_edge == right.seed_edge) {
                    if let Some(legs) = self.close_loop(seed, parallel_edges, state_index) {
                        return Some(legs);
                    }
                }
            }
        }
        None
    }

    /// The margin of the seed, plus that of the best leg before it if that is positive.
    fn compute_max_suffix_margin(&self, seed_edge: Edge) -> Option<i64> {
        let best_previous = self.graph.get_vertex(seed_edge.other_vertex).incoming.first()?;
        Some(seed_edge.margin() + best_previous.margin().max(0))
    }

    /// Returns whether the search is still within its step limit.
    fn count_steps(&mut self, count: usize) -> bool {
        self.step_count += count;
        self.step_count <= self.limits.max_step_count
    }

    /// The part of a leg's margin that quantities up to `max_quantity` cannot realize. Only sweeps, which must
    /// prove that no loop exists, compute it.
    fn compute_rounding_loss(&self, leg: &LegLimits, max_quantity: u64) -> i64 {
        if self.limits.is_sweep { (leg.compute_log_rate_loss(max_quantity) * MARGIN_UNITS) as i64 } else { 0 }
    }

    fn get_available_offer(&self, edge: &Edge, seed_member: MemberId) -> Option<&'a ReplicaOffer> {
        let offer = self.book.get_by_index(edge.offer_index)?;
        (offer.member_id != seed_member && !self.reserved.contains(edge.offer_index)).then_some(offer)
    }

    /// Reads no offer, because most of these edges never meet the forward pass.
    fn collect_closing_edges(&mut self, seed_edges: &[EdgeEntries], prefix_margin: i64) -> ClosingEdges {
        let mut closing_edges = ClosingEdges::default();
        let edge_count = self.limits.beam_width.div_ceil(seed_edges.len());
        for &EdgeEntries { incoming: seed_edge, .. } in seed_edges {
            let incoming = self.graph.get_vertex(seed_edge.other_vertex).incoming.iter().take(edge_count);
            closing_edges.reserve(incoming.len().min(64));
            let min_margin = -prefix_margin - seed_edge.margin();
            for &edge in incoming.take_while(|edge| edge.margin() >= min_margin && self.count_steps(1)) {
                closing_edges.entry(edge.other_vertex).or_default().push(ClosingEdge { edge, seed_edge });
            }
        }
        closing_edges
    }

    /// Returns `None` if no path to `source_state` can continue over `edge` with a margin sum of `min_margin`.
    fn build_transition(
        &self,
        source_state: usize,
        edge: Edge,
        seed_member: MemberId,
        min_margin: i64,
    ) -> Option<Transition> {
        let source = &self.states[source_state];
        let leg = LegLimits::new(self.get_available_offer(&edge, seed_member)?, edge.want_index as usize);
        let max_quantity = leg.compute_max_give(source.max_quantity)?;
        let max_margin = source.max_margin + edge.margin() - self.compute_rounding_loss(&leg, max_quantity);
        (max_margin >= min_margin).then_some(Transition { edge, source_state, max_margin, max_quantity })
    }

    /// The edges after which a path to `source_state` can still have a margin sum of `min_margin`, best first.
    fn list_edges(&self, source_state: usize, min_margin: i64) -> impl Iterator<Item = Edge> + use<'a> {
        let State { vertex, max_margin, .. } = self.states[source_state];
        let edges = self.graph.get_vertex(vertex).outgoing.iter().copied();
        edges.take_while(move |edge| max_margin + edge.margin() >= min_margin)
    }

    /// Appends up to `beam_width` transitions, divided among the best states of `layer`.
    fn follow_best_edges(&mut self, layer: Range<usize>, seed_member: MemberId, min_margin: i64) {
        let (beam_width, first_transition) = (self.limits.beam_width, self.transitions.len());
        let state_count = layer.len().min(self.limits.max_state_count).max(1);
        for source_state in layer {
            let unused_width = beam_width - (self.transitions.len() - first_transition);
            let end = self.transitions.len() + unused_width.min(beam_width / state_count);
            for edge in self.list_edges(source_state, min_margin).take(unused_width * 64) {
                if self.transitions.len() == end || !self.count_steps(1) {
                    break;
                }
                self.transitions.extend(self.build_transition(source_state, edge, seed_member, min_margin));
            }
        }
        self.transitions[first_transition..].sort_unstable_by_key(Transition::get_sort_key);
    }

    /// Appends every transition from `layer`. Idle threads help, because the last loops of a book share a few
    /// offers and so are found one after another (journal/solver-search.md).
    fn follow_all_edges(&mut self, layer: Range<usize>, seed_member: MemberId, min_margin: i64) {
        let (step_count, max_step_count) = (AtomicUsize::new(self.step_count), self.limits.max_step_count);
        let follow_edges = |mut transitions: Vec<Transition>, source_state| {
            let max_edge_count = (max_step_count + 1).saturating_sub(step_count.load(Ordering::Relaxed));
            let mut edge_count = 0;
            for edge in self.list_edges(source_state, min_margin).take(max_edge_count) {
                transitions.extend(self.build_transition(source_state, edge, seed_member, min_margin));
                edge_count += 1;
            }
            if edge_count > 0 {
                step_count.fetch_add(edge_count, Ordering::Relaxed);
            }
            transitions
        };
        let states = layer.into_par_iter().with_min_len(STATES_PER_TASK).with_max_len(STATES_PER_TASK);
        let parts: Vec<_> = states.fold(Vec::new, follow_edges).collect();
        self.step_count = step_count.into_inner();
        if self.step_count <= max_step_count {
            let first_transition = self.transitions.len();
            parts.iter().for_each(|part| self.transitions.extend_from_slice(part));
            self.transitions[first_transition..].par_sort_unstable_by_key(Transition::get_sort_key);
        }
    }

    /// Appends the states that are one edge beyond `layer`, best first, and returns their range.
    fn expand_layer(&mut self, layer: Range<usize>, seed_member: MemberId, min_margin: i64) -> Range<usize> {
        let (first_transition, first_state) = (self.transitions.len(), self.states.len());
        if self.limits.beam_width == UNLIMITED_BEAM_WIDTH {
            self.follow_all_edges(layer, seed_member, min_margin);
        } else {
            self.follow_best_edges(layer, seed_member, min_margin);
        }
        let transitions = &self.transitions[first_transition..];
        let mut start = first_transition;
        for group in transitions.chunk_by(|left, right| left.edge.other_vertex == right.edge.other_vertex) {
            self.states.push(State {
                vertex: group[0].edge.other_vertex,
                max_margin: group[0].max_margin,
                max_quantity: group
                    .iter()
                    .fold(0, |maximum, transition| maximum.max(transition.max_quantity)),
                transitions: start..start + group.len(),
            });
            start += group.len();
        }
        self.states[first_state..].sort_unstable_by_key(|state| Reverse(state.max_margin));
        first_state..self.states.len()
    }

    /// Searches backward from closing edges that pay one alternative of the seed.
    fn close_loop(
        &mut self,
        seed: &'a ReplicaOffer,
        edges: &[ClosingEdge],
        state_index: usize,
    ) -> Option<Vec<Leg>> {
        let seed_edge = edges[0].seed_edge;
        self.path.clear();
        self.path.push((seed, seed_edge.want_index));
        let empty = Suffix { margin: 0, min_quantity: 1, max_quantity: u64::MAX };
        let leg = LegLimits::new(seed, seed_edge.want_index as usize);
        let margin = seed_edge.margin() - self.compute_rounding_loss(&leg, leg.remaining_quantity);
        let suffix = empty.prepend_leg(&leg, margin)?;
        let mut failed_legs = FailedLegs::new();
        edges.iter().find_map(|closing| self.extend_path(closing.edge, state_index, suffix, &mut failed_legs))
    }

    /// Prepends `edge`, which leaves state `state_index`, to the path and searches on from there.
    fn extend_path(
        &mut self,
        edge: Edge,
        state_index: usize,
        suffix: Suffix,
        failed_legs: &mut FailedLegs,
    ) -> Option<Vec<Leg>> {
        let state = self.states[state_index].clone();
        if !self.count_steps(1) || state.max_margin + edge.margin() + suffix.margin < 0 {
            return None;
        }
        let offer = self.get_available_offer(&edge, self.path[0].0.member_id)?;
        let leg = LegLimits::new(offer, edge.want_index as usize);
        let mut extended = suffix
            .prepend_leg(&leg, edge.margin())
            .filter(|extended| extended.min_quantity <= state.max_quantity)?;
        let usable_quantity = leg
            .compute_max_give(state.max_quantity)?
            .min(leg.round_up(suffix.max_quantity).unwrap_or(u64::MAX));
        if failed_legs
            .iter()
            .any(|(index, failed)| *index == state_index && failed.can_replace(&leg, usable_quantity))
        {
            return None;
        }
        extended.margin -= self.compute_rounding_loss(&leg, usable_quantity);
        if state.max_margin + extended.margin < 0 {
            return None;
        }
        if let Some(depth) = self.path.iter().position(|(other, _)| other.member_id == offer.member_id) {
            self.has_member_conflict[depth] = true;
            return None;
        }
        let depth = self.path.len();
        self.has_member_conflict[depth] = false;
        self.path.push((offer, edge.want_index));
        let legs = if state.transitions.is_empty() {
            self.build_legs()
        } else {
            self.follow_transitions(state.transitions, extended)
        };
        self.path.pop();
        if !self.has_member_conflict[depth] && failed_legs.len() < MAX_FAILED_LEG_COUNT {
            failed_legs.push((state_index, leg));
        }
        legs
    }

    fn follow_transitions(&mut self, transitions: Range<usize>, suffix: Suffix) -> Option<Vec<Leg>> {
        let mut failed_legs = FailedLegs::new();
        for index in transitions {
            let Transition { edge, source_state, max_margin, max_quantity } = self.transitions[index];
            if max_margin + suffix.margin < 0 || !self.count_steps(0) {
                break;
            }
            if max_quantity >= suffix.min_quantity
                && let Some(legs) = self.extend_path(edge, source_state, suffix, &mut failed_legs)
            {
                return Some(legs);
            }
        }
        None
    }

    fn build_legs(&mut self) -> Option<Vec<Leg>> {
        self.count_steps(self.path.len());
        let limits: SmallVec<[LegLimits; MAX_LEG_COUNT]> = self
            .path
            .iter()
            .rev()
            .map(|&(offer, want_index)| LegLimits::new(offer, want_index as usize))
            .collect();
        let legs = self.path.iter().rev().zip(compute_quantities(&limits)?);
        Some(
            legs.map(|(&(offer, want_index), quantity)| Leg {
                offer_id: offer.offer_id,
                version: offer.version,
                quantity,
                want_index,
            })
            .collect(),
        )
    }
}
