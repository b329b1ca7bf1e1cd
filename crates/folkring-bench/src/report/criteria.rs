//! Compares a report with the workload's `[pass]` limits.

use serde::Serialize;

use super::{Report, to_finite};
use crate::measurements::{Counter, Measurements, Series};
use crate::workload::{PassLimits, format_keyword};

/// A run whose p99 send delay exceeds this did not offer the load on schedule.
const MAX_SEND_DELAY_MS: f64 = 2.0;
const MAX_UNBUILT_SHARE: f64 = 0.01;
const MIN_SLICE_SAMPLE_COUNT: u64 = 200;

#[derive(Clone, Debug, Serialize)]
pub struct Criterion {
    pub key: &'static str,
    pub limit: f64,
    /// `None` if the run had nothing to measure it on.
    pub measured: Option<f64>,
    /// `None` if the limit was not applied.
    pub passed: Option<bool>,
}

/// A `[pass]` key, its limit and its measured value.
type Row = (&'static str, Option<f64>, Option<f64>);

fn list_latency_rows(limits: &PassLimits, measurements: &Measurements) -> [Row; 6] {
    let get_p99_ms = |series: Series| measurements[series].get_quantile_ms(0.99);
    let trader_series = [Series::Post, Series::Edit, Series::Reduce, Series::Cancel, Series::HotCancel];
    [
        ("cleared_p99_ms", limits.cleared_p99_ms, get_p99_ms(Series::Cleared)),
        ("cleared_p999_ms", limits.cleared_p999_ms, measurements[Series::Cleared].get_quantile_ms(0.999)),
        ("rejected_p99_ms", limits.rejected_p99_ms, get_p99_ms(Series::Rejected)),
        (
            "trader_p99_ms",
            limits.trader_p99_ms,
            trader_series.into_iter().filter_map(get_p99_ms).reduce(f64::max),
        ),
        ("feed_lag_p99_ms", limits.feed_lag_p99_ms, get_p99_ms(Series::FeedLag)),
        ("overload_cancel_p99_ms", limits.overload_cancel_p99_ms, get_p99_ms(Series::OverloadCancel)),
    ]
}

fn list_other_rows(limits: &PassLimits, measurements: &Measurements, report: &Report) -> [Row; 11] {
    let large_slices =
        report.efficiency.values().filter(|slice| slice.cleared + slice.missed >= MIN_SLICE_SAMPLE_COUNT);
    let overall_efficiency = measurements.efficiency.overall.get_efficiency();
    let slice_efficiency = large_slices.map(|slice| slice.efficiency).reduce(f64::min).or(overall_efficiency);
    let ideal_ratio =
        report.ideal_cleared_per_s.filter(|&rate| rate > 0.0).map(|rate| report.rates.cleared_per_s / rate);
    let request_count = Some(measurements[Counter::OrdinaryRequests]).filter(|&count| count > 0);
    let refused_share =
        request_count.map(|count| measurements[Counter::OrdinaryFailures] as f64 / count as f64);
    let other_classes =
        measurements.efficiency.by_class_in_overload.iter().filter_map(|counts| counts.get_efficiency());
    let goodput_ratio =
        report.overloads.iter().filter_map(|burst| burst.goodput_ratio).chain(other_classes).reduce(f64::min);
    let overload_recovery_ms = report.overloads.iter().filter_map(|burst| burst.recovery_ms).reduce(f64::max);
    let servers = report.servers.as_ref();
    [
        (
            "max_safety_violations",
            Some(limits.max_safety_violations.unwrap_or(0.0)),
            Some(count_violations(measurements, report)),
        ),
        ("min_clear_efficiency", limits.min_clear_efficiency, overall_efficiency),
        ("min_slice_clear_efficiency", limits.min_slice_clear_efficiency, slice_efficiency),
        ("min_ideal_ratio", limits.min_ideal_ratio, ideal_ratio),
        ("max_refused_share", limits.max_refused_share, refused_share),
        ("max_memory_mib", limits.max_memory_mib, servers.map(|servers| servers.max_machine_memory_mib)),
        (
            "max_memory_growth_ratio",
            limits.max_memory_growth_ratio,
            servers.and_then(|servers| servers.memory_growth_ratio),
        ),
        ("max_resync_s", limits.max_resync_s, measurements.resync_s),
        (
            "max_in_doubt_ms",
            limits.max_in_doubt_ms,
            Some(measurements.in_doubt_ms).filter(|_| !report.faults.is_empty()),
        ),
        ("min_overload_goodput_ratio", limits.min_overload_goodput_ratio, goodput_ratio),
        ("max_overload_recovery_ms", limits.max_overload_recovery_ms, overload_recovery_ms),
    ]
}

/// The checker also reports an invalid proposal that cleared, so the two counts overlap.
fn count_violations(measurements: &Measurements, report: &Report) -> f64 {
    report.check.violation_count.max(measurements[Counter::ClearedInvalidProposals]) as f64
}

pub(super) fn evaluate_criteria(
    limits: &PassLimits,
    measurements: &Measurements,
    report: &Report,
) -> Vec<Criterion> {
    let shares_one_host =
        report.scale > 1.0 && report.servers.as_ref().is_some_and(|servers| servers.is_single_host);
    let rows = list_latency_rows(limits, measurements).into_iter().chain(list_other_rows(
        limits,
        measurements,
        report,
    ));
    let evaluate_row = |(key, limit, measured): Row| {
        let limit = limit?;
        let applicable = measured.filter(|_| !(key == "max_memory_mib" && shares_one_host));
        let passed =
            applicable.map(|value| if key.starts_with("min_") { value >= limit } else { value <= limit });
        Some(Criterion { key, limit, measured: measured.map(to_finite), passed })
    };
    rows.filter_map(evaluate_row).collect()
}

/// Names everything for which the run does not pass.
pub(super) fn list_failures(report: &Report) -> Vec<String> {
    let missed_limits = report.criteria.iter().filter(|criterion| criterion.passed == Some(false));
    let mut failures: Vec<String> = missed_limits.map(|criterion| criterion.key.to_owned()).collect();
    for fault in &report.faults {
        failures.extend(fault.error.clone());
        if fault.recovery_ms.is_some_and(|recovery_ms| recovery_ms > fault.max_recovery_ms) {
            failures.push(format!(
                "max_recovery_ms of {} at {} s",
                format_keyword(fault.kind),
                fault.start_s
            ));
        }
    }
    if report.rates.get_requests_per_s() == 0.0 {
        failures.push("invalid run: no request was scheduled in the measured time".into());
    }
    if report.check.unverified_count > 0 {
        failures.push(format!("{} checks lack evidence in the history", report.check.unverified_count));
    }
    if let Some(delay) = report.latency_ms.get("send_delay").filter(|delay| delay.p99 > MAX_SEND_DELAY_MS) {
        failures.push(format!(
            "invalid run: the p99 send delay of {} ms exceeds {MAX_SEND_DELAY_MS} ms",
            delay.p99
        ));
    }
    if report.rates.unbuilt_proposals_per_s > MAX_UNBUILT_SHARE * report.rates.proposals_per_s {
        failures.push(format!(
            "invalid run: the book held no loop for {:.0} proposals/s",
            report.rates.unbuilt_proposals_per_s
        ));
    }
    failures
}
