//! Searches again and again from the few offers that can start a loop, good by good.
//!
//! The search from a new offer misses a loop whose generous leg is older and several legs away. A sweep would find it, but
//! takes minutes on a large book. Every loop has a leg with a non-negative margin, and those come first in each good's edges,
//! so a pass over them visits a thousandth of the book. Each good gets the same number of searches, so the backlog of a popular
//! good does not delay a rare one (journal/live-recall.md).

use std::ops::Range;

use folkring_client::replica::OfferIndex;

use crate::graph::{Graph, VertexIndex};
use crate::search::SearchLimits;

/// The scan stops after this many passes without a post or an edit.
const PASS_COUNT_PER_CHANGE: usize = 16;
const BEAM_WIDTH: usize = 64;
const WIDE_BEAM_WIDTH: usize = 512;
const PASSES_PER_WIDE_PASS: usize = 7;
const VERTICES_PER_TASK: VertexIndex = 4;
const SEEDS_PER_VERTEX: usize = 4;
/// A good's further edges are left to the sweep.
const MAX_SEED_RANK: usize = 1024;

#[derive(Default)]
pub(crate) struct Scan {
    pass_index: usize,
    end_pass_index: usize,
    next_vertex: VertexIndex,
}

pub(crate) struct ScanTask {
    vertices: Range<VertexIndex>,
    pass_index: usize,
}

impl Scan {
    pub fn record_change(&mut self) {
        self.end_pass_index = self.pass_index + PASS_COUNT_PER_CHANGE;
    }

    pub fn is_active(&self) -> bool {
        self.pass_index < self.end_pass_index
    }

    pub fn take_task(&mut self, graph: &Graph) -> ScanTask {
        let end_vertex = (self.next_vertex + VERTICES_PER_TASK).min(graph.vertex_count());
        let task = ScanTask { vertices: self.next_vertex..end_vertex, pass_index: self.pass_index };
        self.next_vertex = end_vertex;
        if end_vertex == graph.vertex_count() {
            (self.pass_index, self.next_vertex) = (self.pass_index + 1, 0);
        }
        task
    }
}

impl ScanTask {
    pub fn limits(&self) -> SearchLimits {
        let is_wide = self.pass_index % PASSES_PER_WIDE_PASS == PASSES_PER_WIDE_PASS - 1;
        let beam_width = if is_wide { WIDE_BEAM_WIDTH } else { BEAM_WIDTH };
        SearchLimits { beam_width, max_step_count: beam_width * 32, is_sweep: true }
    }

    /// Consecutive passes take consecutive edges of a good, and start again after the last.
    pub fn list_seeds(&self, graph: &Graph) -> Vec<OfferIndex> {
        let mut seeds = Vec::new();
        for vertex in self.vertices.clone() {
            let edges = graph
                .get_vertex(vertex)
                .outgoing
                .iter()
                .take(MAX_SEED_RANK)
                .take_while(|edge| edge.margin() >= 0);
            let group_count = edges.clone().count().div_ceil(SEEDS_PER_VERTEX).max(1);
            let edges = edges.skip(self.pass_index % group_count * SEEDS_PER_VERTEX).take(SEEDS_PER_VERTEX);
            seeds.extend(edges.map(|edge| edge.offer_index));
        }
        seeds
    }
}
