//! Keeps an offer expired after the log time has been set back.
//!
//! A write to an offer is rejected as soon as the log time reaches `expires_at`, before the offer's status changes. That
//! rejection is final but is not logged, so the offer must never become usable again.

use folkring_book::{Revision, UnixMillis};
use serde::{Deserialize, Serialize};

/// The log time had reached `log_time` at `revision`, and was then set back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeRewind {
    pub revision: Revision,
    pub log_time: UnixMillis,
}

/// In the order of increasing `revision` and decreasing `log_time`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeRewinds(Vec<TimeRewind>);

impl TimeRewinds {
    pub fn add_rewind(&mut self, rewind: TimeRewind) {
        self.0.retain(|earlier| earlier.log_time > rewind.log_time);
        self.0.push(rewind);
    }

    pub fn get_last_revision(&self) -> Option<Revision> {
        self.0.last().map(|rewind| rewind.revision)
    }

    /// The highest time from which the log was set back while an offer had `version`, or 0.
    pub fn find_peak_time(&self, version: Revision) -> UnixMillis {
        self.0.iter().find(|rewind| version <= rewind.revision).map_or(0, |rewind| rewind.log_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn version_keeps_the_highest_time_of_the_rewinds_after_it() {
        let mut rewinds = TimeRewinds::default();
        for (revision, log_time) in [(10, 900), (20, 300), (30, 500)] {
            rewinds.add_rewind(TimeRewind { revision: Revision(revision), log_time });
        }
        assert_eq!(
            [10, 11, 30, 31].map(|version| rewinds.find_peak_time(Revision(version))),
            [900, 500, 500, 0]
        );
    }
}
