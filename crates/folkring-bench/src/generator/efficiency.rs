//! Classifies valid proposals as cleared, missed or legitimately stale.
//!
//! A proposal that did not clear is stale only if an operation that was submitted before its cutoff
//! superseded one of its offer versions. The feed, not the rejection, is the evidence: a system cannot
//! improve its efficiency by claiming that a version is stale. Most proposals are classified at their verdict.
//! The others wait until the feed has delivered every change that could matter. If the answer then depends on a
//! submit time that this generator does not know, it waits for the end of the run, when the generators exchange those.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use slab::Slab;
use smallvec::SmallVec;

use super::progress::Progress;
use super::replica::{Replica, hash_offer_version};
use super::request::ProposalAttributes;
use super::sharded_map::ExpiringMap;
use super::submit_times::SubmitTimeLog;
use super::timers::TimerQueue;
use crate::measurements::{ClearCounts, Measurements, get_or_extend};
use crate::observations::Observation;
use crate::schedule::{Schedule, WINDOW_US};

/// The time allowed for an operation that was submitted before a verdict to be acknowledged.
const SETTLE_TIME_US: u64 = 1_000_000;

/// Of several proposals on one offer version only one could have cleared, so only the first counts as missed.
const MISSED_VERSION_RETENTION_US: u64 = 15_000_000;

/// Candidates are counted this often, so that they share the cache misses of the tables.
const COUNTING_INTERVAL_US: u64 = 10_000;
const MAX_CANDIDATES_PER_STEP: usize = 256;
const PREFETCHED_VERDICT_COUNT: usize = 64;

/// The result of a valid proposal.
#[derive(Serialize, Deserialize)]
pub(crate) struct Verdict {
    pub attributes: ProposalAttributes,
    pub is_cleared: bool,
    pub scheduled_us: u64,
    pub received_at_us: u64,
    pub cutoff_us: u64,
    /// A revision that the system named before the cutoff, so that all up to it had been submitted.
    pub known_revision: u64,
    /// The offer id and version of each leg.
    pub offer_versions: SmallVec<[(u64, u64); 8]>,
    /// The leg that the rejection named. It only decides which leg is examined first.
    pub leg_index: u8,
}

impl Verdict {
    fn list_version_keys(&self) -> impl Iterator<Item = u64> {
        self.offer_versions.iter().map(|&(offer_id, version)| hash_offer_version(offer_id, version))
    }
}

struct Candidate {
    verdict: Verdict,
    has_faulted_offer: bool,
}

/// Revisions that superseded an offer version of a proposal, and whose submit times are unknown.
type UnknownRevisions = SmallVec<[u64; 2]>;

pub(crate) struct EfficiencyTracker {
    pub measurements: Measurements,
    pub submit_times: SubmitTimeLog,
    candidates: Slab<Candidate>,
    /// In counting order, the candidates that need another generator's submit time or share an offer version with one.
    deferred: Vec<(Box<Candidate>, UnknownRevisions)>,
    deferred_versions: ExpiringMap<()>,
    timers: TimerQueue<usize>,
    missed_versions: ExpiringMap<()>,
    /// The revision that was acknowledged by `target_time_us`, which the replica has yet to reach.
    target_revision: u64,
    target_time_us: u64,
    /// The replica holds every change that was acknowledged before this time.
    complete_until_us: u64,
    next_counting_us: u64,
}

impl EfficiencyTracker {
    pub fn new() -> Self {
        Self {
            measurements: Measurements::default(),
            submit_times: SubmitTimeLog::default(),
            candidates: Slab::new(),
            deferred: Vec::new(),
            deferred_versions: ExpiringMap::new(MISSED_VERSION_RETENTION_US),
            timers: TimerQueue::new(),
            missed_versions: ExpiringMap::new(MISSED_VERSION_RETENTION_US),
            target_revision: 0,
            target_time_us: 0,
            complete_until_us: 0,
            next_counting_us: 0,
        }
    }

    /// Empties `verdicts`.
    pub fn add_verdicts(&mut self, verdicts: &mut Vec<Verdict>, replica: &Replica, progress: &Progress) {
        let mut verdicts = verdicts.drain(..);
        while verdicts.len() > 0 {
            for verdict in verdicts
                .as_slice()
                .iter()
                .take(PREFETCHED_VERDICT_COUNT)
                .filter(|verdict| !verdict.is_cleared)
            {
                let named_leg = verdict.offer_versions.get(usize::from(verdict.leg_index));
                named_leg.inspect(|&&(offer_id, version)| replica.prefetch_supersession(offer_id, version));
            }
            let group = verdicts.by_ref().take(PREFETCHED_VERDICT_COUNT);
            group.for_each(|verdict| self.add_verdict(verdict, replica, progress));
        }
    }

    fn add_verdict(&mut self, verdict: Verdict, replica: &Replica, progress: &Progress) {
        let is_stale = |&(offer_id, version): &(u64, u64)| {
            replica
                .find_supersession(offer_id, version)
                .is_some_and(|change| change.received_at_us <= verdict.cutoff_us)
        };
        let legs = &verdict.offer_versions;
        if !verdict.is_cleared
            && legs.iter().cycle().skip(verdict.leg_index.into()).take(legs.len()).any(is_stale)
        {
            return;
        }
        // Candidates are counted in the order of their scheduled times unless a verdict is very late.
        let due_us = (verdict.scheduled_us + SETTLE_TIME_US).max(verdict.received_at_us) + SETTLE_TIME_US;
        let has_faulted_offer = progress.has_faulted_offer(legs.iter().map(|&(offer_id, _)| offer_id));
        self.timers.push(due_us, self.candidates.insert(Candidate { verdict, has_faulted_offer }));
    }

    pub fn advance_time(&mut self, now_us: u64, schedule: &Schedule, replica: &Replica, progress: &Progress) {
        if replica.revision >= self.target_revision {
            self.complete_until_us = self.target_time_us;
            self.target_time_us = now_us;
            self.target_revision = progress.get_acknowledged_revision();
        }
        // A bounded step keeps the worker on schedule when the feed catches up after an outage.
        if now_us >= self.next_counting_us
            && self.count_candidates(
                self.complete_until_us,
                MAX_CANDIDATES_PER_STEP,
                schedule,
                replica,
                progress,
            )
        {
            self.next_counting_us = now_us + COUNTING_INTERVAL_US;
        }
    }

    /// Counts up to `limit` candidates that are due at `time_us`. Returns whether those were fewer.
    pub fn count_candidates(
        &mut self,
        time_us: u64,
        limit: usize,
        schedule: &Schedule,
        replica: &Replica,
        progress: &Progress,
    ) -> bool {
        for _ in 0..limit {
            let Some((due_us, index)) = self.timers.pop_due(time_us) else { return true };
            let candidate = self.candidates.remove(index);
            let verdict = &candidate.verdict;
            let Some(unknown_revisions) = find_unknown_revisions(verdict, replica, progress) else {
                continue;
            };
            let is_listed = |versions: &ExpiringMap<()>| {
                verdict.list_version_keys().any(|key| versions.get(key).is_some())
            };
            if is_listed(&self.missed_versions) {
                continue;
            }
            let is_deferred = !unknown_revisions.is_empty() || is_listed(&self.deferred_versions);
            if !verdict.is_cleared {
                let versions =
                    if is_deferred { &mut self.deferred_versions } else { &mut self.missed_versions };
                verdict.list_version_keys().for_each(|key| versions.insert(due_us, key, ()));
            }
            if is_deferred {
                self.deferred.push((Box::new(candidate), unknown_revisions));
            } else {
                self.count_candidate(&candidate, false, schedule);
            }
        }
        false
    }

    /// The revisions whose submit times [`Self::count_deferred_candidates`] needs.
    pub fn list_unknown_revisions(&self) -> impl Iterator<Item = u64> {
        self.deferred.iter().flat_map(|(_, revisions)| revisions.iter().copied())
    }

    /// Call it after the last candidate. A proposal is undetermined, and counts as missed, if `submit_times_us`
    /// lacks a revision that could make it stale.
    pub fn count_deferred_candidates(
        mut self,
        submit_times_us: &BTreeMap<u64, u64>,
        schedule: &Schedule,
    ) -> Measurements {
        let mut missed_versions = FxHashSet::default();
        for (candidate, revisions) in std::mem::take(&mut self.deferred) {
            let verdict = &candidate.verdict;
            let mut times_us = revisions.iter().map(|revision| submit_times_us.get(revision));
            if times_us.clone().flatten().any(|&time_us| time_us <= verdict.cutoff_us)
                || verdict.list_version_keys().any(|key| missed_versions.contains(&key))
            {
                continue;
            }
            if !verdict.is_cleared {
                missed_versions.extend(verdict.list_version_keys());
            }
            self.count_candidate(&candidate, times_us.any(|time_us| time_us.is_none()), schedule);
        }
        self.measurements
    }

    fn count_candidate(&mut self, candidate: &Candidate, is_undetermined: bool, schedule: &Schedule) {
        let Verdict { attributes, is_cleared, scheduled_us, .. } = candidate.verdict;
        let (sample, counts) = (ClearCounts::from_result(is_cleared), &mut self.measurements.efficiency);
        let window_index = ((scheduled_us - schedule.measured_us().start) / WINDOW_US) as usize;
        *get_or_extend(&mut counts.windows, window_index) += sample;
        if candidate.has_faulted_offer {
            *get_or_extend(&mut counts.faulted_windows, window_index) += sample;
        }
        let leg_count = candidate.verdict.offer_versions.len() as u8;
        let observation = Observation::Clearing { attributes, leg_count, is_cleared, is_undetermined };
        self.measurements.record_observation(schedule, scheduled_us, observation);
    }
}

/// Returns `None` if the proposal is known to be stale.
fn find_unknown_revisions(
    verdict: &Verdict,
    replica: &Replica,
    progress: &Progress,
) -> Option<UnknownRevisions> {
    let Verdict { cutoff_us, known_revision, is_cleared, .. } = *verdict;
    let mut revisions = UnknownRevisions::new();
    for &(offer_id, version) in verdict.offer_versions.iter().filter(|_| !is_cleared) {
        let Some(change) = replica.find_supersession(offer_id, version) else { continue };
        match progress.get_submit_time_us(change.revision) {
            _ if change.received_at_us <= cutoff_us || (1..=known_revision).contains(&change.revision) => {
                return None;
            }
            Some(submit_us) if submit_us <= cutoff_us => return None,
            Some(_) => {}
            None => revisions.push(change.revision),
        }
    }
    Some(revisions)
}
