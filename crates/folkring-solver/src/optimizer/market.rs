//! The part of a book that can trade, in dense arrays, with the reference value of each good.

use folkring_book::{Good, Leg, MemberId, OfferId, Revision, Want};
use folkring_client::replica::{BookReplica, ReplicaOffer};
use petgraph::graph::DiGraph;
use rustc_hash::FxHashMap;

use crate::LegLimits;
use crate::quantities::compute_log_rate;
use crate::valuation::{Quote, compute_clearing_values};

pub(super) struct MarketOffer {
    pub offer_id: OfferId,
    pub version: Revision,
    pub member_id: MemberId,
    /// The largest valid fill.
    pub max_quantity: u64,
    /// The smallest valid fill. It stays fixed as loops are planned, so that they can commit in any order.
    pub min_quantity: u64,
    pub lot_size: u64,
    /// The value of one unit of the given good.
    pub unit_value: f64,
}

impl MarketOffer {
    fn new(offer: &ReplicaOffer) -> Self {
        let limits = LegLimits::new(offer, 0);
        let (min_quantity, max_quantity) =
            limits.round_up(1).zip(limits.round_down(u128::MAX)).expect("the offer has a valid fill");
        let &ReplicaOffer { offer_id, version, member_id, .. } = offer;
        let lot_size = limits.lot_size.max(1);
        Self { offer_id, version, member_id, max_quantity, min_quantity, lot_size, unit_value: 1.0 }
    }

    pub fn total_value(&self) -> f64 {
        self.max_quantity as f64 * self.unit_value
    }

    pub fn allows_one_fill(&self) -> bool {
        self.min_quantity > self.max_quantity / 2
    }
}

/// One alternative, from the good that the offer receives to the good that it gives.
pub(super) struct MarketEdge {
    pub offer_index: u32,
    pub want_index: u32,
    pub source: u32,
    pub target: u32,
    pub want: Want,
    /// As in [`crate::graph`].
    pub margin: f64,
}

impl MarketEdge {
    /// The surplus per unit of value given.
    pub fn surplus_share(&self) -> f64 {
        -(-self.margin).exp_m1()
    }
}

#[derive(Default)]
pub(super) struct Market {
    pub offers: Vec<MarketOffer>,
    /// Ordered by offer. Each lies on a cycle of goods.
    pub edges: Vec<MarketEdge>,
    /// By vertex. The good that most offers give has the value 1.
    pub values: Vec<(Good, f64)>,
}

impl Market {
    pub fn build(book: &BookReplica) -> Self {
        let mut offers = Vec::from_iter(book.iter().map(|(_, offer)| offer));
        // The values depend on the order of the offers, which must not depend on that of the download.
        offers.sort_unstable_by_key(|offer| offer.offer_id);
        let mut alternatives = Vec::from_iter(
            (offers.into_iter().filter(|offer| LegLimits::new(offer, 0).round_up(1).is_some())).flat_map(
                |offer| (0..).zip(offer.wants()).map(move |(want_index, want)| (offer, want_index, want)),
            ),
        );
        retain_cyclic_alternatives(&mut alternatives);
        let (mut market, mut vertices) = (Self::default(), FxHashMap::default());
        for (offer, want_index, &want) in alternatives {
            if market.offers.last().is_none_or(|last| last.offer_id != offer.offer_id) {
                market.offers.push(MarketOffer::new(offer));
            }
            let [source, target] = [want.good, offer.give_good].map(|good| {
                *vertices.entry(good).or_insert_with(|| {
                    market.values.push((good, 1.0));
                    market.values.len() as u32 - 1
                })
            });
            let offer_index = market.offers.len() as u32 - 1;
            market.edges.push(MarketEdge { offer_index, want_index, source, target, want, margin: 0.0 });
        }
        market.assign_values();
        market
    }

    fn assign_values(&mut self) {
        let quotes = (self.edges.iter().filter(|edge| edge.source != edge.target)).map(|edge| Quote {
            give_good: edge.target,
            receive_good: edge.source,
            want: &edge.want,
        });
        let log_values = compute_clearing_values(self.values.len(), quotes, usize::MAX);
        self.scale_values(
            log_values.into_iter().map(|log_value| log_value.clamp(-MAX_LOG_VALUE, MAX_LOG_VALUE).exp()),
        );
    }

    /// Multiplies each value by its factor, and then all by the factor that restores the unit, which it returns.
    pub fn scale_values(&mut self, factors: impl Iterator<Item = f64>) -> f64 {
        self.values.iter_mut().zip(factors).for_each(|((_, value), factor)| *value *= factor);
        let mut offer_counts = vec![0; self.values.len()];
        self.list_offer_edges().for_each(|edges| offer_counts[edges[0].target as usize] += 1);
        let unit_vertex = (0..offer_counts.len()).max_by_key(|&vertex| offer_counts[vertex]);
        let unit_value = unit_vertex.map_or(1.0, |vertex| self.values[vertex].1);
        self.values.iter_mut().for_each(|(_, value)| *value /= unit_value);
        for edge in &mut self.edges {
            let [source_value, target_value] =
                [edge.source, edge.target].map(|index| self.values[index as usize].1);
            edge.margin = compute_log_rate(&edge.want) + (target_value / source_value).ln();
            self.offers[edge.offer_index as usize].unit_value = target_value;
        }
        unit_value.recip()
    }

    /// The edges of each offer.
    pub fn list_offer_edges(&self) -> impl Iterator<Item = &[MarketEdge]> {
        self.edges.chunk_by(|left, right| left.offer_index == right.offer_index)
    }

    pub fn get_leg(&self, edge_index: u32) -> (&MarketEdge, &MarketOffer) {
        let edge = &self.edges[edge_index as usize];
        (edge, &self.offers[edge.offer_index as usize])
    }

    pub fn find_edge(&self, leg: &Leg) -> Option<u32> {
        let get_key = |edge: &MarketEdge| (self.offers[edge.offer_index as usize].offer_id, edge.want_index);
        Some(self.edges.binary_search_by_key(&(leg.offer_id, leg.want_index), get_key).ok()? as u32)
    }

    /// The value that a leg gives, minus the value of the least that it accepts. The sum over a loop is its surplus.
    pub fn compute_surplus(&self, edge_index: u32, quantity: u64) -> f64 {
        let (edge, offer) = self.get_leg(edge_index);
        quantity as f64 * offer.unit_value * edge.surplus_share()
    }

    /// The median positive margin: the scale of the prices that a surplus program needs.
    pub fn compute_typical_margin(&self) -> f64 {
        let mut margins =
            Vec::from_iter(self.edges.iter().map(|edge| edge.margin).filter(|&margin| margin > 1e-9));
        margins.sort_unstable_by(f64::total_cmp);
        margins.get(margins.len() / 2).map_or(1.0, |margin| margin.min(1.0))
    }
}

/// Keeps the product of two offers' values finite.
const MAX_LOG_VALUE: f64 = 100.0;

/// Removes the alternatives that lie on no cycle of goods, or have no neighbor of another member. One member's chain of
/// absurd prices would otherwise decide the values and the upper bound.
fn retain_cyclic_alternatives(alternatives: &mut Vec<(&ReplicaOffer, u32, &Want)>) {
    // For the given and the wanted side of each good: the member, unless there are several.
    let mut members = FxHashMap::<(Good, bool), Option<MemberId>>::default();
    for (offer, _, want) in alternatives.iter() {
        for key in [(offer.give_good, true), (want.good, false)] {
            let member = members.entry(key).or_insert(Some(offer.member_id));
            *member = member.filter(|&member_id| member_id == offer.member_id);
        }
    }
    alternatives.retain(|(offer, _, want)| {
        let keys = [(offer.give_good, false), (want.good, true)];
        keys.iter().all(|key| members.get(key).is_some_and(|&member| member != Some(offer.member_id)))
    });
    let (mut graph, mut nodes) = (DiGraph::<Good, ()>::new(), FxHashMap::default());
    for (offer, _, want) in alternatives.iter() {
        let [source, target] = [want.good, offer.give_good]
            .map(|good| *nodes.entry(good).or_insert_with(|| graph.add_node(good)));
        graph.add_edge(source, target, ());
    }
    let mut components = FxHashMap::default();
    for (component_index, nodes) in petgraph::algo::kosaraju_scc(&graph).into_iter().enumerate() {
        components.extend(nodes.into_iter().map(|node| (graph[node], component_index)));
    }
    alternatives.retain(|(offer, _, want)| components[&want.good] == components[&offer.give_good]);
}
