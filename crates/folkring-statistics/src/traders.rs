//! Counts the results of traders' writes by subject.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use folkring_api::v1::{self, Reason};
use folkring_book::Subject;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::name_reason_counts;
use crate::OperationKind;
use crate::{MAX_LISTED_FLEET_COUNT, REASON_CAPACITY};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TraderCounts<T = u64> {
    /// Indexed by [`OperationKind`].
    committed_counts: [T; OperationKind::ALL.len()],
    /// Of the other results, indexed by `Reason`.
    reason_counts: [T; REASON_CAPACITY],
}

pub type TraderCounters = TraderCounts<AtomicU64>;

impl TraderCounters {
    /// A committed write has the unspecified `reason`.
    #[inline]
    pub fn count_result(&self, kind: OperationKind, reason: Reason) {
        match reason {
            Reason::Unspecified => _ = self.committed_counts[kind as usize].fetch_add(1, Relaxed),
            reason => self.count_failures(reason, 1),
        }
    }

    pub fn count_failures(&self, reason: Reason, write_count: u64) {
        self.reason_counts[reason as usize].fetch_add(write_count, Relaxed);
    }

    fn read_counts(&self) -> TraderCounts {
        let load_value = |value: &AtomicU64| value.load(Relaxed);
        TraderCounts {
            committed_counts: self.committed_counts.each_ref().map(load_value),
            reason_counts: self.reason_counts.each_ref().map(load_value),
        }
    }
}

impl TraderCounts {
    pub fn count_writes(&self) -> u64 {
        self.committed_counts.iter().chain(&self.reason_counts).sum()
    }

    pub fn combine_counts(&mut self, other: &Self, combine: fn(u64, u64) -> u64) {
        let counts = self.committed_counts.iter_mut().chain(&mut self.reason_counts);
        for (count, &other_count) in counts.zip(other.committed_counts.iter().chain(&other.reason_counts)) {
            *count = combine(*count, other_count);
        }
    }

    pub fn describe_trader(&self, subject: &Subject) -> v1::TraderStatistics {
        let counts = OperationKind::ALL.iter().zip(self.committed_counts).filter(|(_, count)| *count > 0);
        v1::TraderStatistics {
            subject: subject.to_string(),
            write_count: self.count_writes(),
            committed_count: self.committed_counts.iter().sum(),
            operation_counts: counts.map(|(kind, count)| (kind.as_str().to_owned(), count)).collect(),
            reason_counts: name_reason_counts(self.reason_counts),
        }
    }
}

/// Further subjects than `MAX_LISTED_FLEET_COUNT` are served but not listed.
#[derive(Default)]
pub struct TraderRegistry(Mutex<BTreeMap<Subject, Arc<TraderCounters>>>);

impl TraderRegistry {
    /// Members can number in the millions, so their own tokens may fill only half of the list.
    pub fn get_or_create(&self, subject: &Subject, is_member: bool) -> Arc<TraderCounters> {
        let mut traders = self.0.lock();
        if traders.len() >= MAX_LISTED_FLEET_COUNT / if is_member { 2 } else { 1 } {
            return traders.get(subject).cloned().unwrap_or_default();
        }
        traders.entry(subject.clone()).or_default().clone()
    }

    /// Without `subject` the result has every trader.
    pub fn read_counts(&self, subject: Option<&Subject>) -> BTreeMap<Subject, TraderCounts> {
        let traders = self.0.lock();
        let selected = traders.iter().filter(|(other, _)| subject.is_none_or(|subject| subject == *other));
        selected.map(|(subject, counters)| (subject.clone(), counters.read_counts())).collect()
    }
}
