//! Real-time order: nothing may be ordered before a revision that a client had seen before it started.
//!
//! Revisions give the serial order, so linearizability needs no search. It is enough to compare the
//! highest revision seen by each time with the revision that each later operation was ordered after.
//! Only points that no other point implies are kept.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::report::{Report, ViolationKind};

/// Times that leave a machine are rounded to this interval, which bounds the size of a summary.
const SUMMARY_RESOLUTION_US: u64 = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Point {
    time_us: u64,
    revision: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Timeline {
    /// `revision` was committed at or before `time_us`.
    observations: Vec<Point>,
    /// No revision above `revision` was committed before `time_us`.
    bounds: Vec<Point>,
}

impl Timeline {
    pub fn add_observation(&mut self, received_at_us: u64, revision: u64) {
        match self.observations.last_mut() {
            Some(last) if last.time_us == received_at_us => last.revision = last.revision.max(revision),
            Some(last) if last.time_us < received_at_us && last.revision >= revision => {}
            _ => self.observations.push(Point { time_us: received_at_us, revision }),
        }
    }

    /// Records that an operation sent at `sent_at_us` took effect immediately after `revision`.
    pub fn add_bound(&mut self, sent_at_us: u64, revision: u64) {
        if !self.bounds.last().is_some_and(|last| last.time_us >= sent_at_us && last.revision <= revision) {
            self.bounds.push(Point { time_us: sent_at_us, revision });
        }
    }

    pub fn merge_timeline(&mut self, other: Self) {
        self.observations.extend(other.observations);
        self.bounds.extend(other.bounds);
    }

    /// Sorts the points and removes those that another implies.
    pub fn compact_points(&mut self) {
        self.observations.sort_unstable_by_key(|point| (point.time_us, Reverse(point.revision)));
        self.observations.dedup_by(|later, earlier| later.revision <= earlier.revision);
        self.bounds.sort_unstable_by_key(|point| (point.revision, Reverse(point.time_us)));
        self.bounds.dedup_by(|higher, lower| higher.time_us <= lower.time_us);
    }

    /// The highest revision seen strictly before `time_us`. Requires [`Self::compact_points`].
    pub fn find_observed_revision(&self, time_us: u64) -> u64 {
        let earlier_count = self.observations.partition_point(|point| point.time_us < time_us);
        self.observations[..earlier_count].last().map_or(0, |point| point.revision)
    }

    /// The lowest revision above which nothing had committed at `time_us`. Requires [`Self::compact_points`].
    pub fn find_later_bound(&self, time_us: u64) -> Option<u64> {
        let index = self.bounds.partition_point(|point| point.time_us <= time_us);
        self.bounds.get(index).map(|point| point.revision)
    }

    pub fn check_order(&mut self, report: &mut Report) {
        self.compact_points();
        for &Point { time_us, revision } in &self.bounds {
            let observed_revision = self.find_observed_revision(time_us);
            if observed_revision > revision {
                let message = format!(
                    "an operation sent at {time_us} us took effect immediately after revision {revision}, \
                     but a client had already seen revision {observed_revision}"
                );
                report.add_violation(ViolationKind::RealTimeOrder, message);
            }
        }
    }

    /// Weakens every point so that it can be compared with those of a clock up to `max_offset_us` away.
    pub fn relax_times(&mut self, max_offset_us: u64) {
        for point in &mut self.observations {
            point.time_us = point.time_us.saturating_add(max_offset_us).saturating_add(SUMMARY_RESOLUTION_US);
        }
        for point in self.observations.iter_mut().chain(&mut self.bounds) {
            point.time_us -= point.time_us % SUMMARY_RESOLUTION_US;
        }
        self.compact_points();
    }
}
