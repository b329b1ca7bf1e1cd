//! What a worker measures. Measurements of threads and machines merge into one value.

use std::collections::BTreeMap;
use std::ops::{AddAssign, Index, IndexMut, Range};

use serde::{Deserialize, Serialize};

pub(crate) use crate::latencies::Latencies;
use crate::observations::Observation;
use crate::stalls::{Sample, StallFreeMeasurements};
use crate::system::StageTimes;

/// The kinds of request whose latencies are reported separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Series {
    Cleared,
    Rejected,
    Post,
    Edit,
    Reduce,
    Cancel,
    HotCancel,
    OverloadCancel,
    FeedLag,
    SendDelay,
    /// A fleet's download of the book during the run.
    Snapshot,
}

impl Series {
    pub const NAMES: [&str; 11] = [
        "cleared",
        "rejected",
        "post",
        "edit",
        "reduce",
        "cancel",
        "hot_cancel",
        "overload_cancel",
        "feed_lag",
        "send_delay",
        "snapshot",
    ];
}

/// Events that are counted over the measured time.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Counter {
    /// Transmissions, with retries and duplicates.
    Attempts,
    /// Requests in ordinary phases, and those of them that were finally refused or unanswered.
    OrdinaryRequests,
    OrdinaryFailures,
    HotProposals,
    RecentProposals,
    TopRankProposals,
    /// Arrivals for which the replica held no loop.
    UnbuiltProposals,
    /// Counted over the whole run.
    ClearedInvalidProposals,
    /// Counted as missed because the submit time of the superseding operation is known to no generator.
    UndeterminedProposals,
    FeedRecords,
    FeedReconnects,
    /// Moves of a client's writes to another gateway, from the start of warmup.
    GatewaySwitches,
    /// The mean rates of the clients' messages on write streams, from the start of warmup.
    SentMessagesPerS,
    ReceivedMessagesPerS,
    /// Time that worker threads spent outside their sleep.
    WorkerBusyUs,
}

const COUNTER_COUNT: usize = Counter::WorkerBusyUs as usize + 1;

/// Clearable proposals by their result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ClearCounts {
    pub cleared: u64,
    pub missed: u64,
}

impl ClearCounts {
    pub fn from_result(is_cleared: bool) -> Self {
        Self { cleared: is_cleared.into(), missed: (!is_cleared).into() }
    }

    pub fn count_samples(self) -> u64 {
        self.cleared + self.missed
    }

    pub fn get_efficiency(self) -> Option<f64> {
        (self.count_samples() > 0).then(|| self.cleared as f64 / self.count_samples() as f64)
    }
}

impl AddAssign for ClearCounts {
    fn add_assign(&mut self, other: Self) {
        self.cleared += other.cleared;
        self.missed += other.missed;
    }
}

/// One second after warmup. Submissions count when they are first sent, and results when they arrive.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Second {
    pub proposal_count: u64,
    pub trader_operation_count: u64,
    /// Attempts that were refused or timed out.
    pub failed_attempt_count: u64,
    pub refused_attempt_count: u64,
    pub cleared: Latencies,
}

impl AddAssign for Second {
    fn add_assign(&mut self, other: Self) {
        self.proposal_count += other.proposal_count;
        self.trader_operation_count += other.trader_operation_count;
        self.failed_attempt_count += other.failed_attempt_count;
        self.refused_attempt_count += other.refused_attempt_count;
        self.cleared += other.cleared;
    }
}

/// Clear efficiency. Only the windows include the phases that ordinary criteria exclude.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct EfficiencyCounts {
    pub overall: ClearCounts,
    pub by_leg_count: Vec<ClearCounts>,
    pub by_class: Vec<ClearCounts>,
    pub top_ranks: ClearCounts,
    pub old_snapshots: ClearCounts,
    /// By class, while only other classes are in an overload burst.
    pub by_class_in_overload: Vec<ClearCounts>,
    pub windows: Vec<ClearCounts>,
    /// Loops that touch a shard with a replica on the machines of the latest fault.
    pub faulted_windows: Vec<ClearCounts>,
}

impl AddAssign for EfficiencyCounts {
    fn add_assign(&mut self, other: Self) {
        self.overall += other.overall;
        self.top_ranks += other.top_ranks;
        self.old_snapshots += other.old_snapshots;
        merge_elements(&mut self.by_leg_count, other.by_leg_count, AddAssign::add_assign);
        merge_elements(&mut self.by_class, other.by_class, AddAssign::add_assign);
        merge_elements(&mut self.by_class_in_overload, other.by_class_in_overload, AddAssign::add_assign);
        merge_elements(&mut self.windows, other.windows, AddAssign::add_assign);
        merge_elements(&mut self.faulted_windows, other.faulted_windows, AddAssign::add_assign);
    }
}

/// What one server answered in the measured time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct GatewayMeasurements {
    /// Loops that cleared at their first attempt.
    pub cleared: Latencies,
    pub attempt_count: u64,
    pub failed_attempt_count: u64,
}

impl AddAssign for GatewayMeasurements {
    fn add_assign(&mut self, other: Self) {
        self.cleared += other.cleared;
        self.attempt_count += other.attempt_count;
        self.failed_attempt_count += other.failed_attempt_count;
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Measurements {
    pub latencies: [Latencies; Series::NAMES.len()],
    counters: [u64; COUNTER_COUNT],
    pub seconds: Vec<Second>,
    pub efficiency: EfficiencyCounts,
    /// Cleared loops by the millisecond of their acknowledgement, from the end of warmup.
    pub cleared_counts: Vec<u32>,
    /// Attempts that did not commit, by reason.
    pub reason_counts: BTreeMap<String, u64>,
    /// The longest time from a recovery deadline until an earlier proposal was resolved.
    pub in_doubt_ms: f64,
    /// The longest time that a fleet needed to catch up after a stall or a snapshot request.
    pub resync_s: Option<f64>,
    /// The sampled loops that cleared at their first attempt.
    pub stage_samples: Vec<StageTimes>,
    pub overload_cancel_stage_samples: Vec<StageTimes>,
    pub stall_free: StallFreeMeasurements,
    /// The generators' own stalls in the measured time.
    pub stall_durations: Latencies,
    /// By the name of the server.
    pub by_gateway: BTreeMap<String, GatewayMeasurements>,
    /// Scheduled times and observations that wait for the real times of the faults. They stay on their generator.
    #[serde(skip)]
    pub deferred_observations: Vec<(u64, Observation)>,
}

impl Measurements {
    pub fn get_second_mut(&mut self, offset_us: u64) -> &mut Second {
        get_or_extend(&mut self.seconds, (offset_us / 1_000_000) as usize)
    }

    /// Records a latency among all requests, and later among the stall-free ones unless it is omitted.
    pub fn record_latency(&mut self, series: Series, scheduled_us: u64, latency_us: Option<u64>) {
        self[series].record_latency(latency_us);
        self.stall_free.add_sample(scheduled_us, Sample::Latency { series, latency_us });
    }

    /// `offset_us` is the time of the acknowledgement, from the end of warmup.
    pub fn record_clearing(&mut self, offset_us: u64, scheduled_us: u64, latency_us: u64) {
        let second_index = (offset_us / 1_000_000) as usize;
        self.stall_free.add_sample(scheduled_us, Sample::Clearing { second_index, latency_us });
        self.get_second_mut(offset_us).cleared.record_latency(Some(latency_us));
        *get_or_extend(&mut self.cleared_counts, (offset_us / 1000) as usize) += 1;
    }

    /// The mean rate of acknowledged loops. `times_s` counts from the end of warmup, and may start before it.
    pub fn get_cleared_per_s(&self, times_s: Range<f64>) -> f64 {
        let times_ms = (times_s.start * 1e3) as usize..(times_s.end * 1e3) as usize;
        let counts = self.cleared_counts.iter().skip(times_ms.start).take(times_ms.len());
        counts.map(|&count| f64::from(count)).sum::<f64>() * 1e3 / times_ms.len() as f64
    }

    pub fn record_resync(&mut self, duration_s: f64) {
        self.resync_s = Some(self.resync_s.unwrap_or(0.0).max(duration_s));
    }
}

impl AddAssign for Measurements {
    fn add_assign(&mut self, other: Self) {
        self.latencies.iter_mut().zip(other.latencies).for_each(|(total, part)| *total += part);
        self.counters.iter_mut().zip(other.counters).for_each(|(total, part)| *total += part);
        merge_elements(&mut self.seconds, other.seconds, AddAssign::add_assign);
        merge_elements(&mut self.cleared_counts, other.cleared_counts, AddAssign::add_assign);
        self.efficiency += other.efficiency;
        for (reason, count) in other.reason_counts {
            *self.reason_counts.entry(reason).or_default() += count;
        }
        for (name, gateway) in other.by_gateway {
            *self.by_gateway.entry(name).or_default() += gateway;
        }
        self.stage_samples.extend(other.stage_samples);
        self.overload_cancel_stage_samples.extend(other.overload_cancel_stage_samples);
        self.stall_free += other.stall_free;
        self.stall_durations += other.stall_durations;
        self.deferred_observations.extend(other.deferred_observations);
        self.in_doubt_ms = self.in_doubt_ms.max(other.in_doubt_ms);
        if let Some(duration_s) = other.resync_s {
            self.record_resync(duration_s);
        }
    }
}

impl Index<Series> for Measurements {
    type Output = Latencies;

    fn index(&self, series: Series) -> &Latencies {
        &self.latencies[series as usize]
    }
}

impl IndexMut<Series> for Measurements {
    fn index_mut(&mut self, series: Series) -> &mut Latencies {
        &mut self.latencies[series as usize]
    }
}

impl Index<Counter> for Measurements {
    type Output = u64;

    fn index(&self, counter: Counter) -> &u64 {
        &self.counters[counter as usize]
    }
}

impl IndexMut<Counter> for Measurements {
    fn index_mut(&mut self, counter: Counter) -> &mut u64 {
        &mut self.counters[counter as usize]
    }
}

pub(crate) fn get_or_extend<T: Default>(elements: &mut Vec<T>, index: usize) -> &mut T {
    if elements.len() <= index {
        elements.resize_with(index + 1, T::default);
    }
    &mut elements[index]
}

pub(crate) fn merge_elements<T: Default>(totals: &mut Vec<T>, parts: Vec<T>, merge: impl Fn(&mut T, T)) {
    for (index, part) in parts.into_iter().enumerate() {
        merge(get_or_extend(totals, index), part);
    }
}
