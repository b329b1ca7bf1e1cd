//! Searches again and again from the few offers that can start a loop, good by good.
//!
//! The search from a new offer misses a loop whose generous leg is older and several legs away. A sweep would find it, but
//! takes minutes on a large book. Every loop has a leg with a non-negative margin, and those come first in each good's edges,
//! so a pass over them visits a thousandth of the book. Each good gets the same number of searches, so the backlog of a popular
//! good does not delay a rare one (journal/live-recall.md).

use folkring_client::replica::OfferIndex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::graph::{Graph, VertexIndex};
use crate::search::SearchLimits;

/// The scan stops after this many passes without a post or an edit.
const PASS_COUNT_PER_CHANGE: usize = 64;
/// A beam that is four times as wide is used a quarter as often, so each gets about the same time.
const BEAM_WIDTHS: [usize; 4] = [64, 256, 1024, 4096];
const SEEDS_PER_VERTEX: usize = 4;
/// A good's further edges are left to the sweep.
const MAX_SEED_RANK: usize = 1024;
/// Bounds the time of one call among goods without seeds.
const MAX_VERTICES_PER_CALL: usize = 256;

pub(crate) struct Scan {
    pass_index: usize,
    end_pass_index: usize,
    next_vertex: VertexIndex,
    /// The remaining seeds of the previous vertex.
    seeds: Vec<OfferIndex>,
    random: SmallRng,
}

impl Scan {
    pub fn new(seed: u64) -> Self {
        Self {
            pass_index: 0,
            end_pass_index: 0,
            next_vertex: 0,
            seeds: Vec::new(),
            random: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn record_change(&mut self) {
        self.end_pass_index = self.pass_index + PASS_COUNT_PER_CHANGE;
    }

    pub fn is_active(&self) -> bool {
        self.pass_index < self.end_pass_index
    }

    /// Returns `None` if the next few goods have no seed. Each good adds one to `step_count`.
    pub fn take_seed(&mut self, graph: &Graph, step_count: &mut usize) -> Option<(OfferIndex, SearchLimits)> {
        let seed_index = (0..MAX_VERTICES_PER_CALL).find_map(|_| {
            if self.seeds.is_empty() {
                *step_count += 1;
                self.visit_next_vertex(graph);
            }
            self.seeds.pop()
        })?;
        let level = (self.random.random::<u32>().trailing_zeros() as usize / 2).min(BEAM_WIDTHS.len() - 1);
        let mut limits = SearchLimits::for_generous_seed(BEAM_WIDTHS[level]);
        // Paths through popular goods have the best margins. A path among rare goods survives only if many goods are extended.
        limits.max_state_count =
            (limits.beam_width >> self.random.random_range(0..4)).max(limits.max_state_count);
        Some((seed_index, limits))
    }

    /// Consecutive passes take consecutive edges of a good, and start again after the last.
    fn visit_next_vertex(&mut self, graph: &Graph) {
        if self.next_vertex >= graph.vertex_count() {
            (self.pass_index, self.next_vertex) = (self.pass_index + 1, 0);
            return;
        }
        let edges = graph.get_vertex(self.next_vertex).outgoing.iter().take(MAX_SEED_RANK);
        let edges = edges.take_while(|edge| edge.margin() >= 0);
        let group_count = edges.clone().count().div_ceil(SEEDS_PER_VERTEX).max(1);
        let edges = edges.skip(self.pass_index % group_count * SEEDS_PER_VERTEX).take(SEEDS_PER_VERTEX);
        self.seeds.extend(edges.map(|edge| edge.offer_index));
        self.next_vertex += 1;
    }
}
