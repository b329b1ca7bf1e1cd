//! The book as a graph: goods are vertices, and each alternative is an edge from the good that the offer
//! receives to the good that it gives.
//!
//! An edge's *margin* is the logarithm of the value given over the value received at its limit price. Values
//! cancel around a cycle, so its rate product is at least 1 exactly if its margins sum to at least 0.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use folkring_book::{Good, Want};
use folkring_client::replica::{BookReplica, OfferIndex, ReplicaOffer};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::quantities::{LOG_TOLERANCE, compute_log_rate};
use crate::valuation::{Quote, estimate_values};

/// Margins are fixed-point numbers, rounded up so that no feasible cycle is pruned.
pub(crate) const MARGIN_UNITS: f64 = (1 << 22) as f64;
/// Keeps every margin within `i32`: a rate's logarithm is below 44.
const MAX_LOG_VALUE: f64 = 200.0;

pub(crate) type VertexIndex = u32;

/// Ordered by descending margin.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Edge {
    margin: Reverse<i32>,
    pub offer_index: OfferIndex,
    pub want_index: u32,
    /// The end of the edge opposite to the vertex that lists it.
    pub other_vertex: VertexIndex,
}

impl Edge {
    pub fn margin(&self) -> i64 {
        self.margin.0.into()
    }
}

/// One alternative as an entry in the outgoing set of its source, and in the incoming set of its target.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct EdgeEntries {
    pub outgoing: Edge,
    pub incoming: Edge,
}

#[derive(Default)]
pub(crate) struct Vertex {
    log_value: f64,
    pub outgoing: BTreeSet<Edge>,
    pub incoming: BTreeSet<Edge>,
}

#[derive(Default)]
pub(crate) struct Graph {
    vertex_indexes: FxHashMap<Good, VertexIndex>,
    vertices: Vec<Vertex>,
}

impl Graph {
    pub fn build(book: &BookReplica) -> Self {
        let mut graph = Self::default();
        for (_, offer) in book.iter() {
            for want in offer.wants() {
                graph.add_vertex(want.good, 0.0);
                graph.add_vertex(offer.give_good, 0.0);
            }
        }
        let values = estimate_values(graph.vertices.len(), || graph.list_quotes(book));
        for (vertex, log_value) in graph.vertices.iter_mut().zip(values) {
            vertex.log_value = log_value.clamp(-MAX_LOG_VALUE, MAX_LOG_VALUE);
        }
        let mut edge_lists = vec![(Vec::new(), Vec::new()); graph.vertices.len()];
        for (offer_index, offer) in book.iter() {
            for want_index in 0..offer.wants().len() {
                let EdgeEntries { outgoing, incoming } = graph.build_edges(offer_index, offer, want_index);
                edge_lists[incoming.other_vertex as usize].0.push(outgoing);
                edge_lists[outgoing.other_vertex as usize].1.push(incoming);
            }
        }
        // The first vertices are the most popular goods, so equal ranges of vertices would be unequal work.
        let vertices = graph.vertices.par_iter_mut().zip(edge_lists).with_max_len(64);
        vertices.for_each(|(vertex, (outgoing, incoming))| {
            vertex.outgoing = BTreeSet::from_iter(outgoing);
            vertex.incoming = BTreeSet::from_iter(incoming);
        });
        graph
    }

    fn list_quotes<'a>(&self, book: &'a BookReplica) -> impl Iterator<Item = Quote<'a>> {
        book.iter().flat_map(move |(_, offer)| {
            let give_good = self.vertex_indexes[&offer.give_good];
            offer.wants().iter().map(move |want| Quote {
                give_good,
                receive_good: self.vertex_indexes[&want.good],
                want,
            })
        })
    }

    pub fn vertex_count(&self) -> VertexIndex {
        self.vertices.len() as VertexIndex
    }

    pub fn get_vertex(&self, index: VertexIndex) -> &Vertex {
        &self.vertices[index as usize]
    }

    /// `log_value` applies only if the good is new.
    fn add_vertex(&mut self, good: Good, log_value: f64) -> VertexIndex {
        *self.vertex_indexes.entry(good).or_insert_with(|| {
            self.vertices.push(Vertex {
                log_value: log_value.clamp(-MAX_LOG_VALUE, MAX_LOG_VALUE),
                ..Vertex::default()
            });
            self.vertices.len() as VertexIndex - 1
        })
    }

    /// Values a new good so that its first offer has a margin of 0.
    fn add_vertices(&mut self, give_good: Good, want: &Want) {
        let log_rate = compute_log_rate(want);
        let give_value =
            self.vertex_indexes.get(&give_good).map_or(0.0, |&index| self.get_vertex(index).log_value);
        let source = self.add_vertex(want.good, give_value + log_rate);
        self.add_vertex(give_good, self.get_vertex(source).log_value - log_rate);
    }

    pub fn build_edges(
        &self,
        offer_index: OfferIndex,
        offer: &ReplicaOffer,
        want_index: usize,
    ) -> EdgeEntries {
        let want = &offer.wants()[want_index];
        let (source, target) = (self.vertex_indexes[&want.good], self.vertex_indexes[&offer.give_good]);
        let margin =
            compute_log_rate(want) + self.get_vertex(target).log_value - self.get_vertex(source).log_value;
        let margin = Reverse(((margin + LOG_TOLERANCE) * MARGIN_UNITS).ceil() as i32);
        let outgoing = Edge { margin, offer_index, want_index: want_index as u32, other_vertex: target };
        EdgeEntries { outgoing, incoming: Edge { other_vertex: source, ..outgoing } }
    }

    /// Whether one of the offer's alternatives has a non-negative margin.
    pub fn is_generous(&self, offer_index: OfferIndex, offer: &ReplicaOffer) -> bool {
        (0..offer.wants().len())
            .any(|want_index| self.build_edges(offer_index, offer, want_index).outgoing.margin() >= 0)
    }

    pub fn insert_offer(&mut self, offer_index: OfferIndex, offer: &ReplicaOffer) {
        for (want_index, want) in offer.wants().iter().enumerate() {
            self.add_vertices(offer.give_good, want);
            let EdgeEntries { outgoing, incoming } = self.build_edges(offer_index, offer, want_index);
            self.vertices[incoming.other_vertex as usize].outgoing.insert(outgoing);
            self.vertices[outgoing.other_vertex as usize].incoming.insert(incoming);
        }
    }

    pub fn remove_offer(&mut self, offer_index: OfferIndex, offer: &ReplicaOffer) {
        for want_index in 0..offer.wants().len() {
            let EdgeEntries { outgoing, incoming } = self.build_edges(offer_index, offer, want_index);
            let was_present = self.vertices[incoming.other_vertex as usize].outgoing.remove(&outgoing)
                && self.vertices[outgoing.other_vertex as usize].incoming.remove(&incoming);
            assert!(was_present, "offer {} has no edge for want_index {want_index}", offer.offer_id);
        }
    }
}
