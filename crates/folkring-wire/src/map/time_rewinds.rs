//! Records where the log time was set back, so that a restore can refuse a time that occurred twice.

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

    /// The time from which the log was last set back, or 0.
    pub fn get_last_peak_time(&self) -> UnixMillis {
        self.0.last().map_or(0, |rewind| rewind.log_time)
    }
}
