//! Keeps the graph in step with the replica and chooses the next seed. Does no I/O.
//!
//! Posts and edits create loops, so they are searched first, newest first, with a narrow beam. The remaining
//! time goes to sweeps over all offers, which widen until an exhaustive one finds nothing.

use std::collections::VecDeque;

use folkring_book::{Leg, OfferChange, OfferId, OfferStatus, Revision};
use folkring_client::replica::{BookReplica, OfferIndex};
use rustc_hash::FxHashSet;

use crate::graph::Graph;
use crate::search::{Search, SearchLimits, SearchResult};
use crate::sweep::Sweep;

const RECENT_LIMITS: SearchLimits = SearchLimits { beam_width: 32, max_step_count: 1 << 10, is_sweep: false };
/// Older posts and edits are left to the sweep.
const MAX_RECENT_COUNT: usize = 1 << 14;
const MIN_INSERTIONS_PER_REBUILD: usize = 256;

pub enum SearchStep {
    /// A loop that is valid on the replica. Its offers are reserved until [`Solver::release_offer`].
    Found(Vec<Leg>),
    /// One seed had no loop.
    Searching,
    /// An exhaustive sweep found no loop among the unreserved offers, and nothing has changed since it began.
    Idle,
}

pub struct Solver {
    book: BookReplica,
    graph: Graph,
    /// Values are estimated again after as many insertions as the book had offers: constant amortized cost.
    insertions_until_rebuild: usize,
    reserved: FxHashSet<OfferId>,
    recent: VecDeque<OfferIndex>,
    sweep: Sweep,
}

impl Solver {
    /// Sweeps begin at `start_position` modulo the book's size; competing solvers should use different ones.
    pub fn new(book: BookReplica, start_position: u32) -> Self {
        Self {
            graph: Graph::build(&book),
            insertions_until_rebuild: book.len().max(MIN_INSERTIONS_PER_REBUILD),
            sweep: Sweep::new(book.index_limit(), start_position),
            book,
            reserved: FxHashSet::default(),
            recent: VecDeque::new(),
        }
    }

    pub fn book(&self) -> &BookReplica {
        &self.book
    }

    /// The seeds of the latest sweep whose search reached its step limit. If the solver is idle and this is
    /// 0, no loop remains.
    pub fn truncated_search_count(&self) -> u64 {
        self.sweep.truncated_count()
    }

    pub fn apply_frame(&mut self, changes: &[OfferChange], last_revision: Revision) {
        for change in changes {
            if !self.book.contains_change(change) {
                self.apply_change(change);
            }
        }
        self.book.advance_revision(last_revision);
        if self.insertions_until_rebuild == 0 {
            self.rebuild_graph();
        }
    }

    fn rebuild_graph(&mut self) {
        // Frees the old graph first, which halves the peak memory.
        self.graph = Graph::default();
        self.graph = Graph::build(&self.book);
        self.insertions_until_rebuild = self.book.len().max(MIN_INSERTIONS_PER_REBUILD);
    }

    fn apply_change(&mut self, change: &OfferChange) {
        if let OfferChange::Progress { status: OfferStatus::Open, .. } = change {
            let offer = self.book.apply_change(change).and_then(|index| self.book.get_by_index(index));
            // A fill creates a loop only by leaving a remainder that is exempt from the minimum fill.
            if offer.is_some_and(|offer| offer.remaining_quantity() < offer.minimum_fill()) {
                self.sweep.invalidate_results();
            }
            return;
        }
        if let Some(index) = self.book.find_index(change.offer_id())
            && let Some(offer) = self.book.get_by_index(index)
        {
            self.graph.remove_offer(index, offer);
        }
        if let Some(index) = self.book.apply_change(change)
            && let Some(offer) = self.book.get_by_index(index)
        {
            self.graph.insert_offer(index, offer);
            self.sweep.add_seed(index);
            self.insertions_until_rebuild = self.insertions_until_rebuild.saturating_sub(1);
            self.enqueue_seed(index);
        }
    }

    fn enqueue_seed(&mut self, index: OfferIndex) {
        if self.recent.len() == MAX_RECENT_COUNT {
            self.recent.pop_front();
        }
        self.recent.push_back(index);
    }

    /// Makes an offer of a found loop available again, once the replica reflects the proposal's result.
    pub fn release_offer(&mut self, offer_id: OfferId) {
        self.reserved.remove(&offer_id);
        self.sweep.repeat_pass();
    }

    /// Searches from this offer soon, as from a new one.
    pub fn prioritize_offer(&mut self, offer_id: OfferId) {
        if let Some(index) = self.book.find_index(offer_id) {
            self.enqueue_seed(index);
        }
    }

    /// Searches from one seed, which is the last leg of a found loop.
    pub fn search_next(&mut self) -> SearchStep {
        let result = if let Some(seed_index) = self.recent.pop_back() {
            Search::new(&self.book, &self.graph, &self.reserved, RECENT_LIMITS).find_loop(seed_index)
        } else if let Some(seed_index) = self.sweep.select_seed() {
            self.search_sweep_seed(seed_index)
        } else {
            return SearchStep::Idle;
        };
        let SearchResult::Found(legs) = result else { return SearchStep::Searching };
        if legs.iter().any(|leg| self.reserved.contains(&leg.offer_id)) {
            return SearchStep::Searching;
        }
        self.reserved.extend(legs.iter().map(|leg| leg.offer_id));
        SearchStep::Found(legs)
    }

    fn search_sweep_seed(&mut self, seed_index: OfferIndex) -> SearchResult {
        if self.sweep.take_level_change() {
            self.rebuild_graph();
        }
        // The exhaustive search includes reserved offers, so that its failure still holds after their release.
        let excluded = if self.sweep.is_exhaustive() { &FxHashSet::default() } else { &self.reserved };
        let result =
            Search::new(&self.book, &self.graph, excluded, self.sweep.limits()).find_loop(seed_index);
        self.sweep.record_result(seed_index, &result);
        result
    }
}
