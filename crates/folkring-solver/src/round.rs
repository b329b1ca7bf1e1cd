//! Searches from many seeds on all threads of the current Rayon pool, between two changes of the book.
//!
//! The book and the graph are read-only during a round. A search takes between 0.1 us and 100 ms, so the threads
//! take seeds from a shared queue instead of dividing them in advance. The queue's lock also orders the
//! reservations, which keeps the loops of a round disjoint.

use std::sync::atomic::{AtomicUsize, Ordering};

use folkring_book::Leg;
use folkring_client::replica::{BookReplica, OfferIndex};
use parking_lot::{Mutex, MutexGuard};
use rayon::prelude::*;

use crate::graph::Graph;
use crate::reservations::Reservations;
use crate::search::{Search, SearchLimits, SearchResult};
use crate::seeds::{SeedSource, Seeds};

const RECENT_LIMITS: SearchLimits = SearchLimits { is_sweep: false, ..SearchLimits::for_generous_seed(32) };
/// For a second search.
const GENEROUS_LIMITS: SearchLimits = SearchLimits::for_generous_seed(128);
/// Most seeds of a sweep have a negative margin, and cost less than a contended lock.
const SWEEP_SEEDS_PER_LOCK: usize = 32;

pub(crate) struct Round<'a, F> {
    book: &'a BookReplica,
    graph: &'a Graph,
    reservations: &'a Reservations,
    seeds: Mutex<&'a mut Seeds>,
    loop_count: AtomicUsize,
    should_stop: F,
}

impl<'a, F: Fn(usize) -> bool + Sync> Round<'a, F> {
    pub fn new(
        book: &'a BookReplica,
        graph: &'a Graph,
        reservations: &'a Reservations,
        seeds: &'a mut Seeds,
        should_stop: F,
    ) -> Self {
        Self { book, graph, reservations, seeds: Mutex::new(seeds), loop_count: 0.into(), should_stop }
    }

    /// Searches until `should_stop` holds for the number of loops found, or the sweep's current pass ends.
    pub fn find_loops(self) -> Vec<Vec<Leg>> {
        (0..rayon::current_num_threads()).into_par_iter().flat_map_iter(|_| self.run_thread()).collect()
    }

    fn is_stopped(&self) -> bool {
        (self.should_stop)(self.loop_count.load(Ordering::Relaxed))
    }

    fn run_thread(&self) -> Vec<Vec<Leg>> {
        let mut loops = Vec::new();
        let mut seeds = self.seeds.lock();
        let mut has_sweep_seeds = true;
        while !self.is_stopped()
            && let Some(source) = seeds.select_source(has_sweep_seeds)
        {
            let step_count = &mut 1;
            match source {
                SeedSource::Generous | SeedSource::Strict => {
                    let seed_index = seeds.pop_recent(source);
                    MutexGuard::unlocked(&mut seeds, || {
                        loops.extend(self.search_recent_seed(seed_index, source, step_count))
                    });
                }
                SeedSource::Scan => {
                    if let Some((seed_index, limits)) = seeds.scan.take_seed(self.graph, step_count) {
                        MutexGuard::unlocked(&mut seeds, || {
                            loops.extend(self.reserve_loop(seed_index, limits, step_count))
                        });
                    }
                }
                SeedSource::Sweep => {
                    has_sweep_seeds =
                        MutexGuard::unlocked(&mut seeds, || self.search_sweep_seeds(&mut loops, step_count));
                }
            }
            seeds.record_steps(source, *step_count);
        }
        loops
    }

    fn search_recent_seed(
        &self,
        seed_index: OfferIndex,
        source: SeedSource,
        step_count: &mut usize,
    ) -> Option<Vec<Leg>> {
        let is_generous = matches!(source, SeedSource::Generous);
        (self.reserve_loop(seed_index, RECENT_LIMITS, step_count))
            .or_else(|| is_generous.then(|| self.reserve_loop(seed_index, GENEROUS_LIMITS, step_count))?)
    }

    /// Returns whether the pass had any seed left.
    fn search_sweep_seeds(&self, loops: &mut Vec<Vec<Leg>>, step_count: &mut usize) -> bool {
        let (seed_indexes, limits, is_exhaustive) = {
            let sweep = &mut self.seeds.lock().sweep;
            (sweep.take_seeds(SWEEP_SEEDS_PER_LOCK), sweep.limits(), sweep.is_exhaustive())
        };
        // The exhaustive search includes reserved offers, so that its failure still holds after their release.
        let excluded = if is_exhaustive { &Reservations::default() } else { self.reservations };
        let mut results = Vec::with_capacity(seed_indexes.len());
        for &seed_index in seed_indexes.iter().take_while(|_| !self.is_stopped()) {
            let result =
                Search::new(self.book, self.graph, excluded, limits).find_loop(seed_index, step_count);
            match &result {
                SearchResult::Found(legs) if self.reserve_offers(legs) => loops.push(legs.clone()),
                // The seed can have another loop without a reserved offer. The other passes repeat for such a seed.
                SearchResult::Found(_) if is_exhaustive => {
                    loops.extend(self.reserve_loop(seed_index, limits, step_count))
                }
                _ => {}
            }
            results.push((seed_index, result));
        }
        let sweep = &mut self.seeds.lock().sweep;
        sweep.return_seeds(&seed_indexes[results.len()..]);
        for (seed_index, result) in &results {
            sweep.record_result(*seed_index, result);
        }
        !seed_indexes.is_empty()
    }

    /// Searches again if another thread has reserved one of the offers meanwhile.
    fn reserve_loop(
        &self,
        seed_index: OfferIndex,
        limits: SearchLimits,
        step_count: &mut usize,
    ) -> Option<Vec<Leg>> {
        loop {
            match Search::new(self.book, self.graph, self.reservations, limits)
                .find_loop(seed_index, step_count)
            {
                SearchResult::Found(legs) if self.reserve_offers(&legs) => return Some(legs),
                SearchResult::Found(_) => {}
                SearchResult::NotFound | SearchResult::StepLimitReached => return None,
            }
        }
    }

    /// Reserves all offers of `legs` and returns `true`, unless one is reserved already.
    fn reserve_offers(&self, legs: &[Leg]) -> bool {
        let indexes = legs.iter().filter_map(|leg| self.book.find_index(leg.offer_id));
        let _guard = self.seeds.lock();
        if indexes.clone().any(|index| self.reservations.contains(index)) {
            return false;
        }
        indexes.for_each(|index| self.reservations.insert(index));
        self.loop_count.fetch_add(1, Ordering::Relaxed);
        true
    }
}
