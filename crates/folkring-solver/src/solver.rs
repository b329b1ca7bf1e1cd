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

const RECENT_LIMITS: SearchLimits =
    SearchLimits { beam_width: 32, max_step_count: 1 << 10, prunes_prefixes: false };
const SWEEP_LIMITS: [SearchLimits; 3] = [
    SearchLimits { beam_width: 32, max_step_count: 1 << 10, prunes_prefixes: true },
    SearchLimits { beam_width: 1 << 10, max_step_count: 1 << 15, prunes_prefixes: true },
    SearchLimits { beam_width: usize::MAX / 2, max_step_count: 1 << 21, prunes_prefixes: true },
];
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

#[derive(Default)]
struct Sweep {
    level: usize,
    visited_count: OfferIndex,
    has_found_loop: bool,
    /// Whether the replica or the reservations changed during this sweep.
    is_outdated: bool,
    truncated_count: u64,
}

pub struct Solver {
    book: BookReplica,
    graph: Graph,
    /// Values are estimated again after as many insertions as the book had offers: constant amortized cost.
    insertions_until_rebuild: usize,
    reserved: FxHashSet<OfferId>,
    recent: VecDeque<OfferIndex>,
    sweep: Sweep,
    sweep_position: OfferIndex,
}

impl Solver {
    /// Sweeps begin at `start_position` modulo the book's size; competing solvers should use different ones.
    pub fn new(book: BookReplica, start_position: u32) -> Self {
        Self {
            graph: Graph::build(&book),
            insertions_until_rebuild: book.len().max(MIN_INSERTIONS_PER_REBUILD),
            book,
            reserved: FxHashSet::default(),
            recent: VecDeque::new(),
            sweep: Sweep::default(),
            sweep_position: start_position,
        }
    }

    pub fn book(&self) -> &BookReplica {
        &self.book
    }

    /// The seeds of the latest sweep whose search reached its step limit. If the solver is idle and this is
    /// 0, no loop remains.
    pub fn truncated_search_count(&self) -> u64 {
        self.sweep.truncated_count
    }

    pub fn apply_frame(&mut self, changes: &[OfferChange], last_revision: Revision) {
        for change in changes {
            if !self.book.contains_change(change) {
                self.apply_change(change);
            }
        }
        self.book.advance_revision(last_revision);
        if self.insertions_until_rebuild == 0 {
            // Frees the old graph first, which halves the peak memory.
            self.graph = Graph::default();
            self.graph = Graph::build(&self.book);
            self.insertions_until_rebuild = self.book.len().max(MIN_INSERTIONS_PER_REBUILD);
        }
    }

    fn apply_change(&mut self, change: &OfferChange) {
        self.sweep.is_outdated = true;
        if let OfferChange::Progress { status: OfferStatus::Open, .. } = change {
            self.book.apply_change(change);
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
        self.sweep.is_outdated |= self.reserved.remove(&offer_id);
    }

    /// Searches from this offer soon, as from a new one.
    pub fn prioritize_offer(&mut self, offer_id: OfferId) {
        if let Some(index) = self.book.find_index(offer_id) {
            self.enqueue_seed(index);
        }
    }

    /// Searches from one seed, which is the last leg of a found loop.
    pub fn search_next(&mut self) -> SearchStep {
        let recent_seed = self.recent.pop_back().map(|index| (index, RECENT_LIMITS));
        let Some((seed_index, limits)) = recent_seed.or_else(|| self.advance_sweep()) else {
            return SearchStep::Idle;
        };
        match Search::new(&self.book, &self.graph, &self.reserved, limits).find_loop(seed_index) {
            SearchResult::Found(legs) => {
                self.reserved.extend(legs.iter().map(|leg| leg.offer_id));
                self.sweep.has_found_loop |= recent_seed.is_none();
                return SearchStep::Found(legs);
            }
            SearchResult::StepLimitReached if recent_seed.is_none() => self.sweep.truncated_count += 1,
            SearchResult::StepLimitReached | SearchResult::NotFound => {}
        }
        SearchStep::Searching
    }

    fn advance_sweep(&mut self) -> Option<(OfferIndex, SearchLimits)> {
        if self.sweep.visited_count >= self.book.index_limit() {
            let level = match self.sweep {
                Sweep { has_found_loop: true, .. } => 0,
                Sweep { level, .. } if level + 1 < SWEEP_LIMITS.len() => level + 1,
                Sweep { is_outdated: true, .. } => 0,
                _ => return None,
            };
            self.sweep = Sweep { level, ..Sweep::default() };
        }
        self.sweep_position = self.sweep_position.wrapping_add(1).checked_rem(self.book.index_limit())?;
        self.sweep.visited_count += 1;
        Some((self.sweep_position, SWEEP_LIMITS[self.sweep.level]))
    }
}
