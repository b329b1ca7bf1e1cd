//! Times of recovery from faults and overload bursts.

use std::ops::Range;

use serde::Serialize;

use super::gaps::find_clearing_gaps;
use super::impact::{Impact, ImpactMeter};
use super::{RunData, to_finite};
use crate::measurements::{ClearCounts, Measurements};
use crate::schedule::{WINDOW_US, list_occurrences};
use crate::workload::{Fault, FaultKind, FaultTarget, Workload};

const WINDOW_S: f64 = WINDOW_US as f64 / 1e6;
/// Recovery begins with this many consecutive windows of at least [`RECOVERED_EFFICIENCY`].
const RECOVERED_WINDOW_COUNT: usize = 20;
const RECOVERED_EFFICIENCY: f64 = 0.9;
const GOODPUT_BASELINE_S: f64 = 60.0;
/// The effect of a machine's return is measured for this long, or until the next fault.
const MAX_RETURN_S: f64 = 20.0;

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
    pub during: Impact,
    /// `None` if the run or the next fault leaves no time after the end.
    pub after: Option<Impact>,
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
    let gaps = find_clearing_gaps(&measurements.cleared_counts, workload.duration_s);
    let gap_start_s = gaps.iter().find(|gap| gap.is_long() && gap.overlaps(&times_s)).map(|gap| gap.start_s);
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

pub(super) fn evaluate_faults(
    workload: &Workload,
    run_data: &RunData,
    meter: &ImpactMeter,
) -> Vec<FaultResult> {
    let evaluate_fault = |(index, fault): (usize, &Fault)| {
        let machines = run_data.fault_machines.get(index);
        let next_start_s = run_data.faults.get(index + 1).map_or(workload.duration_s, |next| next.start_s);
        // A destroyed machine never returns, so all effects until the next fault belong to its loss.
        let duration_s = if fault.kind == FaultKind::Destroy { MAX_RETURN_S } else { fault.duration_s };
        let end_s = fault.start_s + duration_s;
        let after_s = end_s..next_start_s.min(end_s + MAX_RETURN_S);
        let (origin_s, limit_ms) = (fault.get_origin_s(), fault.max_recovery_ms);
        FaultResult {
            kind: fault.kind,
            target: fault.target,
            machine_ids: machines.and_then(|result| result.as_ref().ok()).cloned().unwrap_or_default(),
            start_s: fault.start_s,
            duration_s: fault.duration_s,
            recovery_ms: measure_recovery_ms(workload, &run_data.measurements, origin_s, limit_ms),
            max_recovery_ms: limit_ms,
            during: meter.measure_impact(fault.start_s..end_s.min(next_start_s)),
            after: (fault.kind != FaultKind::Destroy && !after_s.is_empty())
                .then(|| meter.measure_impact(after_s)),
            error: machines.and_then(|result| result.as_ref().err()).map(|error| format!("{error:#}")),
        }
    };
    run_data.faults.iter().enumerate().map(evaluate_fault).collect()
}

pub(super) fn evaluate_overloads(workload: &Workload, measurements: &Measurements) -> Vec<OverloadResult> {
    let get_cleared_rate =
        |start_s: f64, end_s: f64| measurements.get_cleared_per_s(start_s..end_s.min(workload.duration_s));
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
