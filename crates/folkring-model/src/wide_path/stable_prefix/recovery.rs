//! Computes the start of a new log generation from the survey of the shards.
//!
//! The state omits two things, so every value of them is tried: how far a single surveyed replica is ahead
//! of its shard's majority, and how far the surveyed replicas have applied. A replica may have truncated what it has applied.

use std::collections::BTreeSet;

use super::{Guard, RevisionSet, Rule, StablePrefixModel, State, build_prefix, contains_revision, find_end};
use crate::wide_path::book::{Book, OFFER_COUNT, Rejection};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Survey {
    pub synced: RevisionSet,
    pub hints: RevisionSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Recovery {
    cut: u8,
    /// By shard: the transactions that it has in the new generation.
    transactions: [RevisionSet; OFFER_COUNT],
}

/// What the surveyed replicas hold together.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Findings {
    /// By shard.
    applied: [RevisionSet; OFFER_COUNT],
    max_applied_revision: u8,
    /// The unapplied slices and the hints.
    slices: RevisionSet,
}

impl Recovery {
    fn get_kept_revisions(&self) -> RevisionSet {
        self.transactions.iter().fold(0, |all, own| all | own)
    }

    pub(super) fn is_atomic(&self, state: &State) -> bool {
        let kept = self.get_kept_revisions();
        (0..OFFER_COUNT).all(|shard| self.transactions[shard] == kept & state.select_touching(shard))
    }
}

impl State {
    pub(super) fn get_kept_revisions(&self) -> RevisionSet {
        self.recovery.map_or(0, |recovery| recovery.get_kept_revisions())
    }

    /// Returns the recovered book, or `None` if a kept transaction would now have another result than its stored one.
    pub(super) fn replay_kept_revisions(&self) -> Option<Book> {
        let (mut book, kept) = (self.initial_book, self.get_kept_revisions());
        for revision in (1..=self.last_revision()).filter(|&revision| contains_revision(kept, revision)) {
            let (operation, before) = (self.get_operation(revision), self.get_book(revision - 1));
            if operation.list_offers().any(|offer| book[offer] != before[offer]) {
                return None;
            }
            match operation.apply_to_book(&book, revision) {
                Ok(next) => book = next,
                Err(rejection) => assert_eq!(rejection, Rejection::Temporary, "revision {revision}"),
            }
        }
        Some(book)
    }
}

impl StablePrefixModel {
    /// Empty until every shard is surveyed.
    pub(super) fn list_recoveries(&self, state: &State) -> BTreeSet<Recovery> {
        let Some(surveys) = state.surveys[..self.shard_count].iter().copied().collect::<Option<Vec<_>>>()
        else {
            return BTreeSet::new();
        };
        let touching = std::array::from_fn(|shard| state.select_touching(shard));
        let hints = surveys[0].hints & touching[self.shard_count - 1];
        let mut all_findings = BTreeSet::from([Findings { slices: hints, ..Findings::default() }]);
        for (shard, survey) in surveys.iter().enumerate() {
            let mut extended = BTreeSet::new();
            for (stored, applied_revision) in self.list_replica_states(state, survey) {
                let (stored, prefix) = (stored & touching[shard], build_prefix(applied_revision));
                extended.extend(all_findings.iter().copied().map(|mut findings| {
                    findings.applied[shard] = stored & prefix;
                    findings.max_applied_revision = findings.max_applied_revision.max(applied_revision);
                    findings.slices |= stored & !prefix;
                    findings
                }));
            }
            all_findings = extended;
        }
        all_findings.iter().map(|findings| self.plan_recovery(state, findings, touching)).collect()
    }

    /// Each possible pair of the parts that a shard's surveyed replicas have, and the revision that they have applied.
    fn list_replica_states(&self, state: &State, survey: &Survey) -> BTreeSet<(RevisionSet, u8)> {
        let has_barrier = self.rule != Rule::DependenciesWithoutBarrier;
        let extra_parts = (0..=build_prefix(state.last_revision()))
            .filter(|&parts| !has_barrier || parts == build_prefix(find_end(parts, true)));
        let max_revision = if self.has_guard(Guard::ApplyStablePrefix) {
            state.stable_revision
        } else {
            state.last_revision()
        };
        let list_states = |stored: RevisionSet| {
            (0..=find_end(stored, true).min(max_revision))
                .map(move |applied_revision| (stored, applied_revision))
        };
        extra_parts.map(|parts| survey.synced | parts).flat_map(list_states).collect()
    }

    fn plan_recovery(
        &self,
        state: &State,
        findings: &Findings,
        touching: [RevisionSet; OFFER_COUNT],
    ) -> Recovery {
        let slices = if self.has_guard(Guard::CutFromSlices) { findings.slices } else { 0 };
        let cut = find_end(build_prefix(findings.max_applied_revision) | slices, true);
        let is_kept_beyond_cut = |&revision: &u8| {
            let unchanged_dependency =
                if self.has_guard(Guard::UnchangedDependsOnAll) { revision } else { 0 };
            let dependency = state.find_replaced_version(revision).unwrap_or(unchanged_dependency);
            self.rule != Rule::Watermark
                && self.has_guard(Guard::KeepIndependents)
                && (dependency <= cut || !self.has_guard(Guard::DropDependents))
        };
        let later_revisions = (cut + 1..=state.last_revision()).filter(is_kept_beyond_cut);
        let kept = later_revisions.fold(build_prefix(cut), |kept, revision| kept | 1 << (revision - 1));
        let transactions =
            std::array::from_fn(|shard| findings.applied[shard] | findings.slices & kept & touching[shard]);
        Recovery { cut, transactions }
    }
}
