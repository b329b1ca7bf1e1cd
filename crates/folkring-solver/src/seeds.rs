//! Divides the search time among the sources of seeds, by weighted fair queueing.
//!
//! Time is counted in search steps, so that a pause of the process is not charged to a source.

use std::collections::VecDeque;

use folkring_client::replica::OfferIndex;

use crate::scan::Scan;
use crate::sweep::Sweep;

/// Older posts and edits are left to the scan and the sweep.
const MAX_RECENT_COUNT: usize = 1 << 14;

#[derive(Clone, Copy)]
pub(crate) enum SeedSource {
    /// Posts and edits with a non-negative margin. They are few, and create most loops.
    Generous,
    /// The other posts and edits.
    Strict,
    Scan,
    Sweep,
}

/// While all sources have seeds, each gets time in inverse proportion to its cost.
const STEP_COSTS: [usize; 4] = [1, 2, 2, 16];

pub(crate) struct Seeds {
    /// For the first two sources, newest last.
    recent: [VecDeque<OfferIndex>; 2],
    pub scan: Scan,
    pub sweep: Sweep,
    /// Each source's steps times their cost, beyond that of the source that is furthest behind.
    total_costs: [usize; 4],
}

impl Seeds {
    pub fn new(scan: Scan, sweep: Sweep) -> Self {
        Self { recent: Default::default(), scan, sweep, total_costs: Default::default() }
    }

    pub fn push_recent(&mut self, index: OfferIndex, is_generous: bool) {
        let source = if is_generous { SeedSource::Generous } else { SeedSource::Strict };
        let queue = &mut self.recent[source as usize];
        if queue.len() == MAX_RECENT_COUNT {
            queue.pop_front();
        }
        queue.push_back(index);
    }

    pub fn pop_recent(&mut self, source: SeedSource) -> OfferIndex {
        self.recent[source as usize].pop_back().expect("the selected source has a seed")
    }

    pub fn count_recent(&self) -> usize {
        self.recent.iter().map(VecDeque::len).sum()
    }

    /// The scan runs only beside the sweep, so that it does not keep the solver from being idle. A source without seeds saves
    /// up no time.
    pub fn select_source(&mut self, has_sweep_seeds: bool) -> Option<SeedSource> {
        let sources = [
            (SeedSource::Generous, !self.recent[0].is_empty()),
            (SeedSource::Strict, !self.recent[1].is_empty()),
            (SeedSource::Scan, has_sweep_seeds && self.scan.is_active()),
            (SeedSource::Sweep, has_sweep_seeds),
        ];
        let sources = sources.into_iter().filter_map(|(source, has_seeds)| has_seeds.then_some(source));
        let source = sources.min_by_key(|&source| self.total_costs[source as usize])?;
        let min_cost = self.total_costs[source as usize];
        self.total_costs = self.total_costs.map(|cost| cost.saturating_sub(min_cost));
        Some(source)
    }

    pub fn record_steps(&mut self, source: SeedSource, step_count: usize) {
        self.total_costs[source as usize] += step_count * STEP_COSTS[source as usize];
    }
}
