//! The time source that all machines share, and how far its steps may move the log time.

use crate::{Cluster, MILLISECOND, trace};

const MAX_ASSUMED_DOWNTIME_MS: i64 = 3_600_000;

#[derive(Default)]
pub(crate) struct TimeSource {
    /// Added to every machine's wall clock.
    pub offset_ms: i64,
    has_stepped_forward: bool,
    /// The highest `offset_ms` that a process has trusted because it was its first reading.
    max_initial_offset_ms: i64,
    earlier_offsets_ms: Vec<i64>,
    /// The sum of the steps that a starting sequencer may take for downtime. A larger one is never confirmed within a run.
    assumed_downtime_ms: i64,
}

impl TimeSource {
    pub fn set_offset(&mut self, offset_ms: i64) {
        self.earlier_offsets_ms.push(std::mem::replace(&mut self.offset_ms, offset_ms));
        self.has_stepped_forward |= offset_ms > 0;
        let steps_ms = self.earlier_offsets_ms.iter().map(|earlier_ms| offset_ms - earlier_ms);
        self.assumed_downtime_ms +=
            steps_ms.filter(|&step_ms| step_ms <= MAX_ASSUMED_DOWNTIME_MS).fold(0, i64::max);
    }

    /// Without `has_earlier_time`, the log has no time from which a jump could be measured, so any offset counts.
    pub fn record_initial_reading(&mut self, has_earlier_time: bool) {
        self.max_initial_offset_ms = self.max_initial_offset_ms.max(self.offset_ms);
        if !has_earlier_time {
            self.assumed_downtime_ms = self.assumed_downtime_ms.max(self.offset_ms);
        }
    }
}

impl Cluster {
    /// Sets the offset that all wall clocks have in addition to `clock_offsets_ms`.
    pub fn step_all_clocks(&mut self, offset_ms: i64) {
        trace!(self, "fault: all clocks have offset {offset_ms} ms");
        self.network.time_source.set_offset(offset_ms);
    }

    /// Whether all clocks are ahead of a time that they have shown before.
    pub(crate) fn may_have_time_jump(&self) -> bool {
        let source = &self.network.time_source;
        source.earlier_offsets_ms.iter().any(|&earlier_ms| earlier_ms < source.offset_ms)
    }

    /// For a scenario in which the current offset is real downtime, or becomes confirmed.
    pub fn accept_clock_offset(&mut self) {
        let source = &mut self.network.time_source;
        source.record_initial_reading(true);
        source.assumed_downtime_ms = source.max_initial_offset_ms;
    }

    /// The documented bound on how early an offer expires, after the steps so far.
    pub(crate) fn get_max_time_lead_ms(&self) -> u64 {
        let slew_ms = if self.network.time_source.has_stepped_forward {
            self.now.div_ceil(10 * MILLISECOND)
        } else {
            0
        };
        let source = &self.network.time_source;
        source.max_initial_offset_ms.min(source.assumed_downtime_ms) as u64 + slew_ms
    }
}
