//! Keeps the graph in step with the replica and chooses the seeds. Does no I/O.
//!
//! Posts and edits create loops, so they are searched first, newest first, with a narrow beam. A [scan](crate::scan) finds
//! what that misses. The remaining time goes to sweeps over all offers, which widen until an exhaustive one finds nothing.

use std::time::Duration;

use folkring_book::{Leg, OfferChange, OfferId, OfferStatus, Revision};
use folkring_client::replica::{BookReplica, OfferIndex};
use rustc_hash::FxHashSet;

use crate::MIN_ROUND_DURATION;
use crate::graph::Graph;
use crate::reservations::Reservations;
use crate::round::Round;
use crate::scan::Scan;
use crate::seeds::Seeds;
use crate::sweep::Sweep;

const ROUND_DURATION_PER_SEED: Duration = Duration::from_micros(10);
const MAX_BACKLOG_ROUND_DURATION: Duration = Duration::from_millis(20);
const MIN_INSERTIONS_PER_REBUILD: usize = 256;

pub enum RoundResult {
    /// Disjoint loops that are valid on the replica, or none. Their offers are reserved until
    /// [`Solver::release_offer`]. The last leg of each is the seed of its search.
    Loops(Vec<Vec<Leg>>),
    /// An exhaustive sweep found no loop among the unreserved offers, apart from those that have changed after
    /// [`Solver::covered_revision`].
    Idle,
}

/// Builds its graph and searches on the threads of the current Rayon pool.
pub struct Solver {
    book: BookReplica,
    graph: Graph,
    /// Values are estimated again after as many insertions as the book had offers: constant amortized cost.
    insertions_until_rebuild: usize,
    reservations: Reservations,
    /// The reserved offers of a discarded book.
    discarded_reservations: FxHashSet<OfferId>,
    seeds: Seeds,
}

impl Solver {
    /// The initial required revision: the solver is idle only after a sweep without any post or edit.
    pub const ALL_REVISIONS: Revision = Revision(u64::MAX);

    /// Sweeps begin at `start_position` modulo the book's size; competing solvers should use different ones.
    pub fn new(book: BookReplica, start_position: u32) -> Self {
        Self {
            graph: Graph::build(&book),
            insertions_until_rebuild: book.len().max(MIN_INSERTIONS_PER_REBUILD),
            seeds: Seeds::new(
                Scan::new(start_position.into()),
                Sweep::new(book.index_limit(), start_position, Self::ALL_REVISIONS),
            ),
            book,
            reservations: Reservations::default(),
            discarded_reservations: FxHashSet::default(),
        }
    }

    /// Starts again with a newer snapshot. The offers that are still open keep their reservations.
    pub fn replace_book(&mut self, book: BookReplica, start_position: u32) {
        self.discard_book();
        let mut reservations = Reservations::default();
        reservations.extend_to(book.index_limit());
        let indexes = self.discarded_reservations.iter().filter_map(|&offer_id| book.find_index(offer_id));
        indexes.for_each(|index| reservations.insert(index));
        let required_revision = self.required_revision();
        *self = Self { reservations, ..Self::new(book, start_position) };
        self.set_required_revision(required_revision);
    }

    /// Frees the book and the graph for the download that precedes [`Self::replace_book`].
    pub fn discard_book(&mut self) {
        let mut discarded_reservations = std::mem::take(&mut self.discarded_reservations);
        let reserved = self.book.iter().filter(|&(index, _)| self.reservations.contains(index));
        discarded_reservations.extend(reserved.map(|(_, offer)| offer.offer_id));
        let (required_revision, mut book) = (self.required_revision(), BookReplica::default());
        book.advance_revision(self.book.revision());
        *self = Self { discarded_reservations, ..Self::new(book, 0) };
        self.set_required_revision(required_revision);
    }

    pub fn book(&self) -> &BookReplica {
        &self.book
    }

    pub fn required_revision(&self) -> Revision {
        self.seeds.sweep.required_revision
    }

    /// Changes after `revision` start neither a search nor another sweep, so the solver becomes idle although they
    /// continue. If a later call raises the revision, another sweep covers them.
    pub fn set_required_revision(&mut self, revision: Revision) {
        self.seeds.sweep.required_revision = revision;
    }

    /// An idle solver has searched all open offers whose version is at most this. It is at least the required
    /// revision once the replica has reached that.
    pub fn covered_revision(&self) -> Revision {
        let first_change_revision = self.seeds.sweep.first_change_revision();
        first_change_revision.map_or(self.book.revision(), |revision| Revision(revision.0.saturating_sub(1)))
    }

    /// The seeds of the latest sweep whose search reached its step limit. If the solver is idle and this is
    /// 0, no loop remains among the offers up to [`Self::covered_revision`].
    pub fn truncated_search_count(&self) -> u64 {
        self.seeds.sweep.truncated_count()
    }

    /// Makes the solver search from every offer again before it becomes idle.
    pub(crate) fn repeat_sweep(&mut self) {
        self.seeds.sweep.invalidate_results();
    }

    pub fn apply_frame(&mut self, changes: &[OfferChange], last_revision: Revision) {
        for change in changes {
            if !self.book.contains_change(change) {
                self.apply_change(change);
            }
        }
        self.book.advance_revision(last_revision);
        // New values change which offer of a loop finds it, so an exhaustive pass is complete only with one set of values.
        let sweep = &mut self.seeds.sweep;
        if self.insertions_until_rebuild == 0 && (!sweep.is_exhaustive() || sweep.is_outdated()) {
            if sweep.is_exhaustive() {
                sweep.invalidate_results();
            }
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
            if let Some(offer) = offer.filter(|offer| offer.remaining_quantity() < offer.minimum_fill()) {
                self.seeds.sweep.record_change(offer.version);
            }
            return;
        }
        let old_index = self.book.find_index(change.offer_id());
        if let Some(index) = old_index
            && let Some(offer) = self.book.get_by_index(index)
        {
            self.graph.remove_offer(index, offer);
        }
        if let Some(index) = self.book.apply_change(change)
            && let Some(offer) = self.book.get_by_index(index)
        {
            self.graph.insert_offer(index, offer);
            self.insertions_until_rebuild = self.insertions_until_rebuild.saturating_sub(1);
            if self.seeds.sweep.add_seed(index, offer.version) {
                self.enqueue_seed(index);
                self.seeds.scan.record_change();
            }
        } else if let Some(index) = old_index {
            // The offer has closed, and a later post will reuse its index.
            self.reservations.remove(index);
        }
    }

    fn enqueue_seed(&mut self, index: OfferIndex) {
        if let Some(offer) = self.book.get_by_index(index) {
            self.seeds.push_recent(index, self.graph.is_generous(index, offer));
        }
    }

    /// Makes an offer of a found loop available again, once the replica reflects the proposal's result.
    pub fn release_offer(&mut self, offer_id: OfferId) {
        if let Some(index) = self.book.find_index(offer_id) {
            self.reservations.remove(index);
        }
        self.discarded_reservations.remove(&offer_id);
        self.seeds.sweep.repeat_pass();
    }

    /// Applies the fills of a valid loop as the next revision, for a solver without a cluster, and returns them.
    pub fn clear_loop(&mut self, legs: &[Leg]) -> Vec<OfferChange> {
        let version = self.book.revision().next();
        let fills = list_fills(&self.book, legs, version);
        self.apply_frame(&fills, version);
        legs.iter().for_each(|leg| self.release_offer(leg.offer_id));
        legs.iter().for_each(|leg| self.prioritize_offer(leg.offer_id));
        fills
    }

    /// Searches from this offer soon, as from a new one.
    pub fn prioritize_offer(&mut self, offer_id: OfferId) {
        if let Some(index) = self.book.find_index(offer_id) {
            self.enqueue_seed(index);
        }
    }

    /// How long the next round should last although it has a loop or the feed has a frame. On a busy machine, the other threads
    /// wake up too late to take part in a short round. So a solver that is behind prefers throughput to latency.
    pub(crate) fn compute_min_round_duration(&self) -> Duration {
        (ROUND_DURATION_PER_SEED * self.seeds.count_recent() as u32)
            .clamp(MIN_ROUND_DURATION, MAX_BACKLOG_ROUND_DURATION)
    }

    /// Runs one round of searches. Before each search, `should_stop` receives the number of loops found so far.
    /// The round may also end earlier.
    pub fn search_loops(&mut self, should_stop: impl Fn(usize) -> bool + Sync) -> RoundResult {
        if self.seeds.count_recent() == 0 && !self.seeds.sweep.prepare_pass() {
            return RoundResult::Idle;
        }
        if self.seeds.sweep.take_level_change() {
            self.rebuild_graph();
        }
        self.reservations.extend_to(self.book.index_limit());
        let round = Round::new(&self.book, &self.graph, &self.reservations, &mut self.seeds, should_stop);
        RoundResult::Loops(round.find_loops())
    }
}

/// The changes with which a valid loop clears at `version`.
pub(crate) fn list_fills(book: &BookReplica, legs: &[Leg], version: Revision) -> Vec<OfferChange> {
    Vec::from_iter(legs.iter().map(|&Leg { offer_id, quantity, .. }| {
        let offer = book.get_offer(offer_id).expect("a valid loop has open offers");
        let filled_quantity = offer.filled_quantity + quantity;
        let status = if filled_quantity == offer.quantity { OfferStatus::Filled } else { OfferStatus::Open };
        OfferChange::Progress { offer_id, version, filled_quantity, status }
    }))
}
