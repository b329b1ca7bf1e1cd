//! The time source that all machines share, and how far its steps may move the log time.

use crate::{Cluster, MILLISECOND, trace};

#[derive(Default)]
pub(crate) struct TimeSource {
    /// Added to every machine's wall clock.
    pub offset_ms: i64,
    has_stepped_forward: bool,
    /// The highest `offset_ms` that a process has trusted because it was its first reading.
    max_initial_offset_ms: i64,
}

impl TimeSource {
    pub fn record_initial_reading(&mut self) {
        self.max_initial_offset_ms = self.max_initial_offset_ms.max(self.offset_ms);
    }
}

impl Cluster {
    /// Sets the offset that all wall clocks have in addition to `clock_offsets_ms`.
    pub fn step_all_clocks(&mut self, offset_ms: i64) {
        trace!(self, "fault: all clocks have offset {offset_ms} ms");
        self.network.time_source.offset_ms = offset_ms;
        self.network.time_source.has_stepped_forward |= offset_ms > 0;
    }

    /// The documented bound on the lead of the log time over the true time, after the steps so far.
    pub(crate) fn get_max_time_lead_ms(&self) -> u64 {
        let slew_ms = if self.network.time_source.has_stepped_forward {
            self.now.div_ceil(10 * MILLISECOND)
        } else {
            0
        };
        self.network.time_source.max_initial_offset_ms as u64 + slew_ms
    }
}
