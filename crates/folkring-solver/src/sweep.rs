//! Schedules searches from all offers, in passes of increasing effort.
//!
//! Fills and closures only remove loops, so a failed search is not repeated at its level. A post or edit
//! can create a loop through any offer, so then everything is searched again after the last pass, unless the change
//! follows the required revision.

use folkring_book::Revision;
use folkring_client::replica::OfferIndex;

use crate::search::{SearchLimits, SearchResult, UNLIMITED_BEAM_WIDTH};

const SWEEP_LIMITS: [SearchLimits; 3] = [
    SearchLimits::for_generous_seed(32),
    SearchLimits::for_generous_seed(1024),
    SearchLimits {
        beam_width: UNLIMITED_BEAM_WIDTH,
        max_state_count: usize::MAX,
        max_step_count: 1 << 21,
        is_sweep: true,
    },
];

/// The seed level of an offer that changed after the required revision. No pass searches from it.
const SKIPPED_LEVEL: u8 = u8::MAX;

#[derive(Default)]
pub(crate) struct Sweep {
    /// The sweep must cover the changes up to this revision.
    pub required_revision: Revision,
    /// For each offer index, the lowest level at which its search has not failed.
    seed_levels: Vec<u8>,
    level: u8,
    position: usize,
    visited_count: usize,
    /// Visited seeds of the current pass that no thread has searched yet.
    pending_seeds: Vec<OfferIndex>,
    needs_repetition: bool,
    /// The first change since the sweep began that may have created a loop.
    first_change_revision: Option<Revision>,
    has_level_changed: bool,
    truncated_count: u64,
}

impl Sweep {
    pub fn new(index_limit: OfferIndex, position: u32, required_revision: Revision) -> Self {
        Self {
            required_revision,
            seed_levels: vec![0; index_limit as usize],
            position: position as usize,
            ..Self::default()
        }
    }

    pub fn limits(&self) -> SearchLimits {
        SWEEP_LIMITS[usize::from(self.level)]
    }

    pub fn is_exhaustive(&self) -> bool {
        usize::from(self.level) + 1 == SWEEP_LIMITS.len()
    }

    pub fn first_change_revision(&self) -> Option<Revision> {
        self.first_change_revision
    }

    /// Whether another sweep must follow this one.
    pub fn is_outdated(&self) -> bool {
        self.first_change_revision.is_some_and(|revision| revision <= self.required_revision)
    }

    pub fn truncated_count(&self) -> u64 {
        self.truncated_count
    }

    /// Whether a wider pass has begun in a sweep that is not outdated. With the easy loops gone, a new estimate
    /// of the values makes that pass much cheaper.
    pub fn take_level_change(&mut self) -> bool {
        std::mem::take(&mut self.has_level_changed)
    }

    /// Records a post or an edit, and returns whether the required revision includes it.
    pub fn add_seed(&mut self, index: OfferIndex, revision: Revision) -> bool {
        let is_required = revision <= self.required_revision;
        self.seed_levels.resize(self.seed_levels.len().max(index as usize + 1), 0);
        self.seed_levels[index as usize] = if is_required { 0 } else { SKIPPED_LEVEL };
        self.record_change(revision);
        is_required
    }

    /// Records a change that may have created a loop.
    pub fn record_change(&mut self, revision: Revision) {
        self.first_change_revision =
            Some(self.first_change_revision.map_or(revision, |first| first.min(revision)));
    }

    /// Makes another sweep follow, whatever revision is required.
    pub fn invalidate_results(&mut self) {
        self.record_change(Revision(0));
    }

    /// Makes the sweep return to the seeds that had a loop.
    pub fn repeat_pass(&mut self) {
        self.needs_repetition = true;
    }

    pub fn record_result(&mut self, seed_index: OfferIndex, result: &SearchResult) {
        if let SearchResult::Found(_) = result {
            self.needs_repetition |= !self.is_exhaustive();
        } else {
            self.seed_levels[seed_index as usize] = self.level + 1;
            self.truncated_count +=
                u64::from(self.is_exhaustive() && matches!(result, SearchResult::StepLimitReached));
        }
    }

    /// Starts passes until one has a seed, and returns whether one does. Every taken seed must have been recorded
    /// or returned.
    pub fn prepare_pass(&mut self) -> bool {
        loop {
            if let Some(seed_index) = self.take_seed() {
                self.pending_seeds.push(seed_index);
                return true;
            }
            if !self.start_pass() {
                return false;
            }
        }
    }

    /// Takes up to `max_count` seeds of the current pass.
    pub fn take_seeds(&mut self, max_count: usize) -> Vec<OfferIndex> {
        let mut seed_indexes = Vec::with_capacity(max_count);
        seed_indexes.extend(std::iter::from_fn(|| self.take_seed()).take(max_count));
        seed_indexes
    }

    /// Takes back seeds that were not searched.
    pub fn return_seeds(&mut self, seed_indexes: &[OfferIndex]) {
        self.pending_seeds.extend(seed_indexes.iter().rev());
    }

    fn take_seed(&mut self) -> Option<OfferIndex> {
        if let Some(seed_index) = self.pending_seeds.pop() {
            return Some(seed_index);
        }
        while self.visited_count < self.seed_levels.len() {
            let start = (self.position + 1) % self.seed_levels.len();
            let end = self.seed_levels.len().min(start + self.seed_levels.len() - self.visited_count);
            let offset = self.seed_levels[start..end].iter().position(|&level| level <= self.level);
            self.position = offset.map_or(end - 1, |offset| start + offset);
            self.visited_count += self.position + 1 - start;
            if offset.is_some() {
                return Some(self.position as OfferIndex);
            }
        }
        None
    }

    /// Returns `false` if the last pass is complete and still valid.
    fn start_pass(&mut self) -> bool {
        if self.needs_repetition {
            self.needs_repetition = false;
        } else if !self.is_exhaustive() {
            self.level += 1;
            self.has_level_changed = !self.is_outdated();
        } else if self.is_outdated() {
            *self =
                Self::new(self.seed_levels.len() as OfferIndex, self.position as u32, self.required_revision);
        } else {
            return false;
        }
        self.visited_count = 0;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pass_yields_a_seed_once_although_its_search_has_not_ended() {
        let mut sweep = Sweep::new(10, 4, Revision(0));
        for seed_index in sweep.take_seeds(32).into_iter().filter(|&seed_index| seed_index != 7) {
            sweep.record_result(seed_index, &SearchResult::NotFound);
        }
        sweep.repeat_pass();
        assert!(sweep.prepare_pass());
        assert_eq!(sweep.take_seeds(32), [7]);
    }
}
