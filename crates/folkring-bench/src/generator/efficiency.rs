//! Classifies valid proposals as cleared, missed or legitimately stale.
//!
//! A proposal that did not clear is stale only if an operation that was submitted before its cutoff
//! superseded one of its offer versions. The feed, not the rejection, is the evidence: a system cannot
//! improve its efficiency by claiming that a version is stale. Most proposals are classified at their verdict.
//! The others wait until the feed has delivered every change that could matter.

use folkring_checker::event::Leg;
use slab::Slab;
use smallvec::SmallVec;

use super::progress::Progress;
use super::replica::{Replica, hash_offer_version};
use super::request::ProposalAttributes;
use super::sharded_map::ExpiringMap;
use super::timers::TimerQueue;
use crate::measurements::{ClearCounts, Measurements, get_or_extend};
use crate::observations::Observation;
use crate::schedule::{Schedule, WINDOW_US};

/// The time allowed for an operation that was submitted before a verdict to be acknowledged.
const SETTLE_TIME_US: u64 = 1_000_000;

/// Of several proposals on one offer version only one could have cleared, so only the first counts as missed.
const MISSED_VERSION_RETENTION_US: u64 = 15_000_000;

/// The result of a valid proposal.
pub(crate) struct Verdict {
    pub attributes: ProposalAttributes,
    pub is_cleared: bool,
    pub scheduled_us: u64,
    pub received_at_us: u64,
    pub cutoff_us: u64,
    /// A revision that the system named before the cutoff, so that all up to it had been submitted.
    pub known_revision: u64,
}

struct Candidate {
    verdict: Verdict,
    offer_versions: SmallVec<[(u64, u64); 8]>,
    has_faulted_offer: bool,
}

pub(crate) struct EfficiencyTracker {
    pub measurements: Measurements,
    candidates: Slab<Candidate>,
    timers: TimerQueue<usize>,
    missed_versions: ExpiringMap<()>,
    /// The revision that was acknowledged by `target_time_us`, which the replica has yet to reach.
    target_revision: u64,
    target_time_us: u64,
    /// The replica holds every change that was acknowledged before this time.
    complete_until_us: u64,
}

impl EfficiencyTracker {
    pub fn new() -> Self {
        Self {
            measurements: Measurements::default(),
            candidates: Slab::new(),
            timers: TimerQueue::new(),
            missed_versions: ExpiringMap::new(MISSED_VERSION_RETENTION_US),
            target_revision: 0,
            target_time_us: 0,
            complete_until_us: 0,
        }
    }

    /// `leg_index` is the leg that the rejection named. It only decides which leg is examined first.
    pub fn add_verdict(
        &mut self,
        verdict: Verdict,
        legs: &[Leg],
        leg_index: usize,
        replica: &Replica,
        progress: &Progress,
    ) {
        let is_stale = |leg: &Leg| {
            replica
                .find_supersession(leg.offer_id, leg.version)
                .is_some_and(|change| change.received_at_us <= verdict.cutoff_us)
        };
        if !verdict.is_cleared && legs.iter().cycle().skip(leg_index).take(legs.len()).any(is_stale) {
            return;
        }
        // Candidates are counted in the order of their scheduled times unless a verdict is very late.
        let due_us = (verdict.scheduled_us + SETTLE_TIME_US).max(verdict.received_at_us) + SETTLE_TIME_US;
        let offer_versions = legs.iter().map(|leg| (leg.offer_id, leg.version)).collect();
        let has_faulted_offer = progress.has_faulted_offer(legs.iter().map(|leg| leg.offer_id));
        self.timers
            .push(due_us, self.candidates.insert(Candidate { verdict, offer_versions, has_faulted_offer }));
    }

    pub fn advance_time(&mut self, now_us: u64, schedule: &Schedule, replica: &Replica, progress: &Progress) {
        if replica.revision >= self.target_revision {
            self.complete_until_us = self.target_time_us;
            self.target_time_us = now_us;
            self.target_revision = progress.get_acknowledged_revision();
        }
        // A bounded step keeps the worker on schedule when the feed catches up after an outage.
        self.count_candidates(self.complete_until_us, 256, schedule, replica, progress);
    }

    /// Counts up to `limit` candidates that are due at `time_us`.
    pub fn count_candidates(
        &mut self,
        time_us: u64,
        limit: usize,
        schedule: &Schedule,
        replica: &Replica,
        progress: &Progress,
    ) {
        for _ in 0..limit {
            let Some((due_us, index)) = self.timers.pop_due(time_us) else { break };
            let candidate = self.candidates.remove(index);
            let is_stale = if candidate.verdict.is_cleared {
                Some(false)
            } else {
                check_staleness(&candidate, replica, progress)
            };
            let keys = candidate
                .offer_versions
                .iter()
                .map(|&(offer_id, version)| hash_offer_version(offer_id, version));
            if is_stale == Some(true) || keys.clone().any(|key| self.missed_versions.get(key).is_some()) {
                continue;
            }
            if !candidate.verdict.is_cleared {
                keys.for_each(|key| self.missed_versions.insert(due_us, key, ()));
            }
            self.count_candidate(&candidate, is_stale.is_none(), schedule);
        }
    }

    fn count_candidate(&mut self, candidate: &Candidate, is_undetermined: bool, schedule: &Schedule) {
        let Verdict { attributes, is_cleared, scheduled_us, .. } = candidate.verdict;
        let (sample, counts) = (ClearCounts::from_result(is_cleared), &mut self.measurements.efficiency);
        let window_index = ((scheduled_us - schedule.measured_us.start) / WINDOW_US) as usize;
        *get_or_extend(&mut counts.windows, window_index) += sample;
        if candidate.has_faulted_offer {
            *get_or_extend(&mut counts.faulted_windows, window_index) += sample;
        }
        let leg_count = candidate.offer_versions.len() as u8;
        let observation = Observation::Clearing { attributes, leg_count, is_cleared, is_undetermined };
        self.measurements.record_observation(schedule, scheduled_us, observation);
    }
}

/// Returns `None` if the answer depends on a submit time that this generator does not know.
fn check_staleness(candidate: &Candidate, replica: &Replica, progress: &Progress) -> Option<bool> {
    let Verdict { cutoff_us, known_revision, .. } = candidate.verdict;
    let mut answer = Some(false);
    for &(offer_id, version) in &candidate.offer_versions {
        let Some(change) = replica.find_supersession(offer_id, version) else { continue };
        match progress.get_submit_time_us(change.revision) {
            _ if change.received_at_us <= cutoff_us || (1..=known_revision).contains(&change.revision) => {
                return Some(true);
            }
            Some(submit_us) if submit_us <= cutoff_us => return Some(true),
            Some(_) => {}
            None => answer = None,
        }
    }
    answer
}
