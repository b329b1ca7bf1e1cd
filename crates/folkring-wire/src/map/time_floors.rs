//! Keeps the fill horizon from deleting what was committed after the log time had been set back.
//!
//! The horizon never decreases, because replicas differ in which of the entries before it they still have. Clocks that
//! were ahead before a rewind cannot be distinguished from clocks that are behind after it. So later entries age as if the
//! log time had stood still, which deletes nothing early in either case.
//!
//! A restored cluster starts from its own clocks and its own horizon. The backup's floors and horizon apply only to the
//! restored revisions.

use std::collections::BTreeMap;

use folkring_book::{Revision, UnixMillis};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeFloors {
    /// Each states that the entries after a revision, in its epoch, count as no older than a time.
    floors: BTreeMap<Revision, UnixMillis>,
    /// The fill horizon of each restored backup, by its last revision. A cluster map has none.
    restored_horizons: BTreeMap<Revision, UnixMillis>,
}

impl TimeFloors {
    pub fn add_floor(&mut self, after_revision: Revision, time: UnixMillis) {
        let floor = self.floors.entry(after_revision).or_default();
        *floor = time.max(*floor);
    }

    pub fn add_restored_horizon(&mut self, last_revision: Revision, horizon: UnixMillis) {
        self.restored_horizons.extend((horizon > 0).then_some((last_revision, horizon)));
    }

    pub fn merge_floors(&mut self, other: &Self) {
        other.iter().for_each(|(revision, time)| self.add_floor(revision, time));
        self.restored_horizons.extend(other.list_restored_horizons());
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (Revision, UnixMillis)> {
        self.floors.iter().map(|(&revision, &time)| (revision, time))
    }

    pub fn list_restored_horizons(&self) -> impl ExactSizeIterator<Item = (Revision, UnixMillis)> {
        self.restored_horizons.iter().map(|(&revision, &horizon)| (revision, horizon))
    }

    /// The lowest fill horizon that expires what the restored horizons had expired.
    pub fn get_min_fill_horizon(&self) -> UnixMillis {
        UnixMillis::from(!self.restored_horizons.is_empty())
    }

    /// The time that the fill horizon must pass to expire an entry of `revision` with `log_time`. It is 0 if the
    /// entry had expired before a restore.
    #[inline]
    pub fn compute_retention_time(&self, revision: Revision, log_time: UnixMillis) -> UnixMillis {
        let floors = self.floors.range(..revision).filter(|(after, _)| after.epoch() == revision.epoch());
        let time = floors.fold(log_time, |time, (_, &floor)| time.max(floor));
        if self.restored_horizons.range(revision..).any(|(_, &horizon)| time < horizon) { 0 } else { time }
    }
}
