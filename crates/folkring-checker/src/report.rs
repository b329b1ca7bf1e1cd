//! The result of a check. Reports of threads and of machines merge into one of bounded size.

use std::fmt;

use serde::{Deserialize, Serialize};

pub(crate) const MAX_EXAMPLE_COUNT: usize = 10;

/// The guarantee that a history contradicts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// Promise 1: an acknowledged write is absent from its revision.
    LostWrite,
    /// Promises 1 and 5: a transaction is not the whole effect of one request.
    Atomicity,
    /// Promise 2.
    QuantityExceeded,
    /// Promise 2.
    PriceLimitExceeded,
    /// Promise 2: a write committed against an offer version that was already superseded.
    VersionSpentTwice,
    /// Promise 3: a read or snapshot differs from the book at its revision.
    InconsistentRead,
    /// Promise 3: a subscriber saw a revision or version go backward.
    VersionRegression,
    /// Promise 4: an offer changed after its cancel, or outlived a cancel-all.
    CancelIgnored,
    /// Promise 5: one request id committed more than once.
    DuplicateCommit,
    /// A write committed against another rule: goods, lots, minimum fill, ownership or closure.
    InvalidCommit,
    /// A result differs from the transaction, or a retry's result differs from the original.
    WrongResult,
    RejectionNotFinal,
    RefusalHadEffect,
    /// An operation was ordered before one that had completed before it started.
    RealTimeOrder,
    FeedGap,
    /// Two subscribers received different transactions at one revision.
    FeedFork,
    /// A key had two open offers, or a put created an offer although it had to find the key's closed one.
    DuplicateKey,
    /// Something other than a cancel or an expiry changed an offer during a halt.
    HaltIgnored,
    /// A suspended member had an open offer.
    SuspensionIgnored,
    /// A post left its member with more open offers than the quota allows.
    QuotaExceeded,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub kind: ViolationKind,
    pub message: String,
}

/// How much evidence a check covered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    pub attempt_count: u64,
    pub request_count: u64,
    pub committed_count: u64,
    pub cleared_count: u64,
    /// Requests that never received a final response and may have committed.
    pub unresolved_count: u64,
    /// The length of the longest recorded feed.
    pub transaction_count: u64,
    pub read_offer_count: u64,
    /// Complete snapshots, counted once for each partition.
    pub snapshot_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub violation_count: u64,
    /// Up to 10 examples of each kind.
    pub violations: Vec<Violation>,
    /// Checks for which the history lacks the evidence, such as a write beyond the recorded feed.
    pub unverified_count: u64,
    /// Up to 10 examples.
    pub unverified: Vec<String>,
    pub counts: Counts,
}

impl Report {
    /// Whether every recorded event was verified and none violates a guarantee.
    pub fn is_passed(&self) -> bool {
        self.violation_count == 0 && self.unverified_count == 0
    }

    pub(crate) fn add_violation(&mut self, kind: ViolationKind, message: String) {
        self.violation_count += 1;
        self.keep_example(Violation { kind, message });
    }

    pub(crate) fn add_unverified(&mut self, message: String) {
        self.unverified_count += 1;
        if self.unverified.len() < MAX_EXAMPLE_COUNT {
            self.unverified.push(message);
        }
    }

    pub(crate) fn merge_report(&mut self, other: Self) {
        self.violation_count += other.violation_count;
        other.violations.into_iter().for_each(|violation| self.keep_example(violation));
        self.unverified_count += other.unverified_count;
        self.unverified.extend(other.unverified);
        self.unverified.truncate(MAX_EXAMPLE_COUNT);
        let (counts, other) = (&mut self.counts, other.counts);
        counts.attempt_count += other.attempt_count;
        counts.request_count += other.request_count;
        counts.committed_count += other.committed_count;
        counts.cleared_count += other.cleared_count;
        counts.unresolved_count += other.unresolved_count;
        counts.transaction_count = counts.transaction_count.max(other.transaction_count);
        counts.read_offer_count += other.read_offer_count;
        counts.snapshot_count += other.snapshot_count;
    }

    fn keep_example(&mut self, violation: Violation) {
        if self.violations.iter().filter(|kept| kept.kind == violation.kind).count() < MAX_EXAMPLE_COUNT {
            self.violations.push(violation);
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let counts = &self.counts;
        write!(
            formatter,
            "{}: {} violations, {} unverified\n\
             checked {} requests in {} attempts ({} committed, {} cleared loops, {} unresolved), \
             {} feed transactions, {} offers read, {} complete snapshots",
            if self.is_passed() { "passed" } else { "FAILED" },
            self.violation_count,
            self.unverified_count,
            counts.request_count,
            counts.attempt_count,
            counts.committed_count,
            counts.cleared_count,
            counts.unresolved_count,
            counts.transaction_count,
            counts.read_offer_count,
            counts.snapshot_count,
        )?;
        for Violation { kind, message } in &self.violations {
            write!(formatter, "\n  {kind:?}: {message}")?;
        }
        self.unverified.iter().try_for_each(|message| write!(formatter, "\n  unverified: {message}"))
    }
}
