//! Times of recovery from faults and overload bursts, and gaps in clearing.

use std::ops::Range;

use serde::Serialize;

use super::{Rates, to_finite};
use crate::measurements::{ClearCounts, Measurements};
use crate::schedule::{WINDOW_US, list_occurrences};
use crate::workload::{Fault, FaultKind, FaultTarget, Workload};

const WINDOW_S: f64 = WINDOW_US as f64 / 1e6;
/// Recovery begins with this many consecutive windows of at least [`RECOVERED_EFFICIENCY`].
const RECOVERED_WINDOW_COUNT: usize = 20;
const RECOVERED_EFFICIENCY: f64 = 0.9;
const GOODPUT_BASELINE_S: f64 = 60.0;
const MIN_GAP_MS: f64 = 100.0;
/// A gap is reported if this many loops would clear during it at the mean rate, which chance does not explain.
const MIN_GAP_LOOP_COUNT: f64 = 30.0;

#[derive(Clone, Debug, Serialize)]
pub struct FaultResult {
    pub kind: FaultKind,
    pub target: FaultTarget,
    /// Empty for an external fault.
    pub machine_ids: Vec<u32>,
    pub start_s: f64,
    pub duration_s: f64,
    /// `None` if the run ended before both the recovery and its deadline.
    pub recovery_ms: Option<f64>,
    pub max_recovery_ms: f64,
    /// Why the fault could not be injected or ended.
    pub error: Option<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct OverloadResult {
    pub fleet_class: String,
    pub start_s: f64,
    pub duration_s: f64,
    /// The cleared rate in the burst over that of the previous 60 s.
    pub goodput_ratio: Option<f64>,
    pub recovery_ms: Option<f64>,
}

/// A time in which no generator received the acknowledgement of a loop.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct ClearingGap {
    pub start_s: f64,
    pub duration_ms: u64,
}

fn to_window_index(time_s: f64) -> usize {
    (time_s / WINDOW_S) as usize
}

fn is_window_efficient(measurements: &Measurements, index: usize) -> bool {
    [&measurements.efficiency.windows, &measurements.efficiency.faulted_windows].iter().all(|windows| {
        let efficiency = windows.get(index).copied().and_then(ClearCounts::get_efficiency);
        efficiency.is_none_or(|value| value >= RECOVERED_EFFICIENCY)
    })
}

/// The start of the first gap in clearing within `times_s`, or of the first inefficient window if that is clearly
/// earlier. A window counts proposals by their scheduled time, so it can start before the fault that affects it.
pub(crate) fn find_disturbance_start_s(
    workload: &Workload,
    measurements: &Measurements,
    times_s: Range<f64>,
) -> Option<f64> {
    let cleared_per_s = Rates::new(workload, measurements).cleared_per_s;
    let gaps = find_clearing_gaps(&measurements.clearing_bitmap, workload.duration_s, cleared_per_s);
    let gap = gaps.iter().find(|gap| gap.start_s + gap.duration_ms as f64 / 1e3 > times_s.start);
    let gap_start_s = gap.map(|gap| gap.start_s).filter(|&start_s| start_s < times_s.end);
    let end_s = gap_start_s.map_or(times_s.end, |start_s| start_s - WINDOW_S);
    let window_index = (to_window_index(times_s.start)..to_window_index(end_s))
        .find(|&index| !is_window_efficient(measurements, index));
    window_index
        .map(|index| index as f64 * WINDOW_S)
        .or(gap_start_s)
        .map(|start_s| start_s.max(times_s.start))
}

/// Returns the time from `origin_s` to recovery. A window without a clearable proposal does not prevent
/// recovery, and the end of the run shortens the required sequence.
fn measure_recovery_ms(
    workload: &Workload,
    measurements: &Measurements,
    origin_s: f64,
    limit_ms: f64,
) -> Option<f64> {
    let window_count = (workload.duration_s / WINDOW_S).ceil() as usize;
    let is_recovered = |index| is_window_efficient(measurements, index);
    let first_index = (to_window_index(origin_s)..window_count)
        .find(|&index| (index..window_count.min(index + RECOVERED_WINDOW_COUNT)).all(is_recovered));
    match first_index {
        Some(index) => Some((index as f64 * WINDOW_S - origin_s).max(0.0) * 1e3),
        None => (origin_s + limit_ms / 1e3 < workload.duration_s).then_some(to_finite(f64::INFINITY)),
    }
}

pub(super) fn evaluate_fault(
    workload: &Workload,
    measurements: &Measurements,
    fault: &Fault,
    machines: Option<&anyhow::Result<Vec<u32>>>,
) -> FaultResult {
    FaultResult {
        kind: fault.kind,
        target: fault.target,
        machine_ids: machines.and_then(|result| result.as_ref().ok()).cloned().unwrap_or_default(),
        start_s: fault.start_s,
        duration_s: fault.duration_s,
        recovery_ms: measure_recovery_ms(workload, measurements, fault.get_origin_s(), fault.max_recovery_ms),
        max_recovery_ms: fault.max_recovery_ms,
        error: machines.and_then(|result| result.as_ref().err()).map(|error| format!("{error:#}")),
    }
}

pub(super) fn evaluate_overloads(workload: &Workload, measurements: &Measurements) -> Vec<OverloadResult> {
    let get_cleared_rate = |start_s: f64, end_s: f64| {
        let indexes = to_window_index(start_s)..to_window_index(end_s.min(workload.duration_s));
        let cleared_count: u64 =
            indexes.clone().filter_map(|index| measurements.cleared_windows.get(index)).sum();
        cleared_count as f64 / indexes.len() as f64
    };
    let limit_ms = workload.pass.max_overload_recovery_ms.unwrap_or(0.0);
    let mut results = Vec::new();
    for burst in workload.bursts.iter().filter(|burst| burst.overload) {
        for start_s in list_occurrences(burst.start_s, burst.period_s, workload.duration_s) {
            let duration_s = burst.duration_ms / 1e3;
            let ratio = get_cleared_rate(start_s, start_s + duration_s)
                / get_cleared_rate(start_s - GOODPUT_BASELINE_S, start_s);
            results.push(OverloadResult {
                fleet_class: burst.fleet_class.clone(),
                start_s,
                duration_s,
                goodput_ratio: ratio.is_finite().then_some(ratio),
                recovery_ms: measure_recovery_ms(workload, measurements, start_s + duration_s, limit_ms),
            });
        }
    }
    results
}

pub(super) fn find_clearing_gaps(bitmap: &[u64], duration_s: f64, cleared_per_s: f64) -> Vec<ClearingGap> {
    let end_ms = (duration_s * 1e3) as u64;
    let threshold_ms = (MIN_GAP_LOOP_COUNT * 1e3 / cleared_per_s).max(MIN_GAP_MS).min(end_ms as f64);
    let has_cleared = |time_ms: &u64| {
        bitmap.get(*time_ms as usize / 64).is_some_and(|word| word >> (time_ms % 64) & 1 == 1)
    };
    let mut start_ms = 0;
    let gaps = (0..end_ms).filter(has_cleared).chain([end_ms]).map(|time_ms| {
        let gap = ClearingGap { start_s: start_ms as f64 / 1e3, duration_ms: time_ms - start_ms };
        start_ms = time_ms + 1;
        gap
    });
    gaps.filter(|gap| gap.duration_ms as f64 >= threshold_ms).collect()
}
