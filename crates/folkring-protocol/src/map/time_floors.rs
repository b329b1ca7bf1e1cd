//! Keeps the fill horizon from deleting what was committed after the log time had been set back.
//!
//! The horizon never decreases, because replicas differ in which of the entries before it they still have. Clocks that
//! were ahead before a rewind cannot be distinguished from clocks that are behind after it. So later entries age as if the
//! log time had stood still, which deletes nothing early in either case.

use std::collections::BTreeMap;

use folkring_book::{Revision, UnixMillis};
use serde::{Deserialize, Serialize};

/// Each states that the entries after a revision count as no older than a time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeFloors(BTreeMap<Revision, UnixMillis>);

impl TimeFloors {
    pub fn add_floor(&mut self, after_revision: Revision, time: UnixMillis) {
        let floor = self.0.entry(after_revision).or_default();
        *floor = time.max(*floor);
    }

    pub fn merge_floors(&mut self, other: &Self) {
        other.iter().for_each(|(revision, time)| self.add_floor(revision, time));
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (Revision, UnixMillis)> {
        self.0.iter().map(|(&revision, &time)| (revision, time))
    }

    /// `fill_horizon` expires no entry after this revision, whatever its log time is.
    pub fn find_floor_revision(&self, fill_horizon: UnixMillis) -> Revision {
        self.iter()
            .find(|&(_, floor)| floor >= fill_horizon)
            .map_or(Revision(u64::MAX), |(revision, _)| revision)
    }

    /// The time that the fill horizon must pass to expire an entry of `revision` with `log_time`.
    #[inline]
    pub fn compute_retention_time(&self, revision: Revision, log_time: UnixMillis) -> UnixMillis {
        self.0.range(..revision).fold(log_time, |time, (_, &floor)| time.max(floor))
    }
}
