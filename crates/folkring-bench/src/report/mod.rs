//! The result of a run. It serializes to the JSON of `folkring bench --json` and displays as its summary.

mod criteria;
mod gaps;
mod html;
mod impact;
mod rates;
mod recovery;
mod stages;
mod stall_free;
mod text;
mod usage;

use std::collections::BTreeMap;

pub use criteria::Criterion;
pub use gaps::ClearingGap;
pub use impact::Impact;
pub use rates::Rates;
pub(crate) use recovery::find_disturbance_start_s;
pub use recovery::{FaultResult, OverloadResult};
use serde::Serialize;
pub use stages::StageSummary;
pub use stall_free::{StallFreeLatency, StallFreeReport};
pub(crate) use usage::UsageMonitor;
pub use usage::{RoleUsage, ServerUsage};

use crate::generator::Context;
use crate::measurements::{Counter, EfficiencyCounts, Latencies, Measurements, Series};
use crate::schedule::WINDOW_US;
use crate::workload::{Fault, Workload};

/// JSON has no infinity, so a time that never ended is reported as the largest finite number.
fn to_finite(value: f64) -> f64 {
    value.min(f64::MAX)
}

/// Quantiles in milliseconds.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct LatencySummary {
    pub count: u64,
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

impl LatencySummary {
    fn new(latencies: &Latencies) -> Option<Self> {
        let [p50, p90, p99, p999, max] =
            [0.5, 0.9, 0.99, 0.999, 1.0].map(|quantile| latencies.get_quantile_ms(quantile).map(to_finite));
        Some(Self {
            count: latencies.count_samples(),
            p50: p50?,
            p90: p90?,
            p99: p99?,
            p999: p999?,
            max: max?,
        })
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct EfficiencySlice {
    pub cleared: u64,
    pub missed: u64,
    pub efficiency: f64,
}

fn list_efficiency_slices(
    workload: &Workload,
    counts: &EfficiencyCounts,
) -> BTreeMap<String, EfficiencySlice> {
    let fixed = [
        ("overall", counts.overall),
        ("top_100_ranks", counts.top_ranks),
        ("older_than_2_s", counts.old_snapshots),
    ];
    let by_leg_count = counts
        .by_leg_count
        .iter()
        .enumerate()
        .map(|(leg_count, &counts)| (format!("{leg_count}_legs"), counts));
    let by_class = workload
        .fleet_classes
        .iter()
        .zip(&counts.by_class)
        .map(|(class, &counts)| (format!("class_{}", class.name), counts));
    let slices =
        fixed.map(|(name, counts)| (name.to_owned(), counts)).into_iter().chain(by_leg_count).chain(by_class);
    slices
        .filter_map(|(name, counts)| {
            Some((
                name,
                EfficiencySlice {
                    cleared: counts.cleared,
                    missed: counts.missed,
                    efficiency: counts.get_efficiency()?,
                },
            ))
        })
        .collect()
}

/// One entry per second after warmup. No phase is excluded.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Timeline {
    pub proposals: Vec<u64>,
    pub trader_operations: Vec<u64>,
    pub cleared: Vec<u64>,
    pub missed: Vec<u64>,
    pub failed_attempts: Vec<u64>,
    pub refused_attempts: Vec<u64>,
    /// Of the gaps in clearing that overlap the second, short ones included.
    pub longest_gap_ms: Vec<u64>,
    pub cleared_p50_ms: Vec<Option<f64>>,
    pub cleared_p99_ms: Vec<Option<f64>>,
    /// A second that keeps less than 70% of its loops has the p99 of all.
    pub stall_free_p99_ms: Vec<Option<f64>>,
}

impl Timeline {
    fn new(workload: &Workload, measurements: &Measurements, gaps: &[ClearingGap]) -> Self {
        let mut timeline = Self::default();
        let mut windows = measurements.efficiency.windows.chunks((1_000_000 / WINDOW_US) as usize);
        for (index, second) in
            measurements.seconds.iter().enumerate().take(workload.duration_s.ceil() as usize)
        {
            timeline.proposals.push(second.proposal_count);
            timeline.trader_operations.push(second.trader_operation_count);
            timeline.cleared.push(second.cleared.count_samples());
            timeline.missed.push(windows.next().into_iter().flatten().map(|counts| counts.missed).sum());
            timeline.failed_attempts.push(second.failed_attempt_count);
            timeline.refused_attempts.push(second.refused_attempt_count);
            let current_gaps = gaps.iter().filter(|gap| gap.overlaps(&(index as f64..index as f64 + 1.0)));
            timeline.longest_gap_ms.push(current_gaps.map(|gap| gap.duration_ms).max().unwrap_or(0));
            timeline.cleared_p50_ms.push(second.cleared.get_quantile_ms(0.5));
            timeline.cleared_p99_ms.push(second.cleared.get_quantile_ms(0.99));
            timeline.stall_free_p99_ms.push(stall_free::get_second_p99_ms(measurements, index));
        }
        timeline
    }
}

/// Counts of synthetic offers, and the times to post and download them.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct BookSummary {
    pub existing_offer_count: u64,
    pub loaded_offer_count: u64,
    pub load_s: f64,
    pub final_offer_count: u64,
    /// The download of the final book, after the load has stopped.
    pub snapshot_s: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct GeneratorSummary {
    pub machine_count: usize,
    pub worker_count: usize,
    pub feed_count: usize,
    pub feed_reconnect_count: u64,
    /// Of all clients' write streams, from the start of warmup.
    pub sent_messages_per_s: u64,
    pub received_messages_per_s: u64,
    pub gateway_switch_count: u64,
    /// Elapsed time of the worker threads outside their sleep. It excludes the threads that do network I/O.
    pub worker_us_per_request: f64,
    /// Proposals that count as missed because no generator knows the submit time that could excuse them.
    pub undetermined_proposal_count: u64,
}

/// How one quantity differs between generators, gateways or server machines.
#[derive(Clone, Debug, Serialize)]
pub struct Spread {
    /// `generator`, `gateway` or `machine`.
    pub group: &'static str,
    pub quantity: &'static str,
    /// Names and values, the largest first.
    pub values: Vec<(String, f64)>,
}

impl Spread {
    /// Returns `None` without values.
    pub(crate) fn new(
        group: &'static str,
        quantity: &'static str,
        mut values: Vec<(String, f64)>,
    ) -> Option<Self> {
        values.iter_mut().for_each(|entry| entry.1 = to_finite(entry.1));
        values.sort_by(|left, right| right.1.total_cmp(&left.1));
        (!values.is_empty()).then_some(Self { group, quantity, values })
    }
}

/// What a run collects for its report.
#[derive(Default)]
pub(crate) struct RunData {
    pub measurements: Measurements,
    pub check: folkring_checker::Report,
    pub ideal_cleared_per_s: Option<f64>,
    pub usage: Option<UsageMonitor>,
    pub spreads: Vec<Spread>,
    /// With their real times.
    pub faults: Vec<Fault>,
    /// The machines of each injected fault.
    pub fault_machines: Vec<anyhow::Result<Vec<u32>>>,
    pub book: BookSummary,
    pub feed_count: usize,
    pub measured_from_unix_s: f64,
    /// `--stop-file` makes it shorter than the workload's `duration_s`.
    pub actual_duration_s: Option<f64>,
    pub warmup_s: f64,
    pub ignored_keys: Vec<String>,
    pub notes: Vec<String>,
    /// Errors that fail the run without ending it.
    pub errors: Vec<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub passed: bool,
    /// The `[pass]` keys whose limit was missed, and every other reason for which the run did not pass.
    pub failures: Vec<String>,
    pub workload: String,
    pub scale: f64,
    pub warmup_s: f64,
    pub duration_s: f64,
    pub measured_from_unix_s: f64,
    #[serde(flatten)]
    pub rates: Rates,
    pub ideal_cleared_per_s: Option<f64>,
    /// Keys of the workload that had no effect on this run.
    pub ignored_keys: Vec<String>,
    /// A value for each `[pass]` key of the workload.
    pub measured: BTreeMap<&'static str, Option<f64>>,
    pub criteria: Vec<Criterion>,
    /// By kind of request, without the phases that the ordinary criteria exclude.
    pub latency_ms: BTreeMap<&'static str, LatencySummary>,
    pub stages_ms: Vec<StageSummary>,
    pub overload_cancel_stages_ms: Vec<StageSummary>,
    pub stall_free: StallFreeReport,
    /// Every loop that cleared after warmup, as in `timeline`.
    pub all_phases_cleared_latency_ms: Option<LatencySummary>,
    /// The median over the seconds of their stall-free p99, against which a second of a fault counts as slow.
    pub median_second_p99_ms: Option<f64>,
    pub spreads: Vec<Spread>,
    pub efficiency: BTreeMap<String, EfficiencySlice>,
    /// Attempts that did not commit, by reason.
    pub reason_counts: BTreeMap<String, u64>,
    pub faults: Vec<FaultResult>,
    pub overloads: Vec<OverloadResult>,
    pub clearing_gaps: Vec<ClearingGap>,
    pub check: folkring_checker::Report,
    pub book: BookSummary,
    pub generator: GeneratorSummary,
    pub servers: Option<ServerUsage>,
    pub notes: Vec<String>,
    pub timeline: Timeline,
}

impl Report {
    pub(crate) fn new(context: &Context, run_data: RunData) -> Self {
        let (Context { workload, options, .. }, measurements) = (context, &run_data.measurements);
        let duration_s = run_data.actual_duration_s.unwrap_or(workload.duration_s);
        let workload = &Workload { duration_s, ..workload.clone() };
        let rates = Rates::new(workload, measurements);
        let latencies = Series::NAMES.into_iter().zip(&measurements.latencies);
        let gaps = gaps::find_clearing_gaps(&measurements.cleared_counts, workload.duration_s);
        let timeline = Timeline::new(workload, measurements, &gaps);
        let meter = impact::ImpactMeter::new(&timeline, &gaps);
        let faults = recovery::evaluate_faults(workload, &run_data, &meter);
        let mut all_cleared = Latencies::default();
        measurements.seconds.iter().for_each(|second| all_cleared += second.cleared.clone());
        let mut report = Self {
            passed: false,
            failures: run_data.errors,
            workload: workload.name.clone(),
            scale: options.scale,
            warmup_s: run_data.warmup_s,
            duration_s: workload.duration_s,
            measured_from_unix_s: run_data.measured_from_unix_s,
            ideal_cleared_per_s: run_data.ideal_cleared_per_s,
            ignored_keys: run_data.ignored_keys,
            measured: BTreeMap::new(),
            criteria: Vec::new(),
            latency_ms: latencies
                .filter_map(|(name, latencies)| Some((name, LatencySummary::new(latencies)?)))
                .collect(),
            all_phases_cleared_latency_ms: LatencySummary::new(&all_cleared),
            stall_free: StallFreeReport::new(measurements),
            median_second_p99_ms: meter.median_p99_ms,
            stages_ms: stages::summarize_stages(&measurements.stage_samples),
            overload_cancel_stages_ms: stages::summarize_stages(&measurements.overload_cancel_stage_samples),
            spreads: run_data
                .spreads
                .into_iter()
                .chain(run_data.usage.iter().flat_map(UsageMonitor::list_event_spreads))
                .collect(),
            efficiency: list_efficiency_slices(workload, &measurements.efficiency),
            reason_counts: measurements.reason_counts.clone(),
            faults,
            overloads: recovery::evaluate_overloads(workload, measurements),
            clearing_gaps: gaps.iter().copied().filter(ClearingGap::is_long).collect(),
            check: run_data.check,
            book: run_data.book,
            generator: GeneratorSummary {
                machine_count: options.generator_count,
                worker_count: context.worker_count,
                feed_count: run_data.feed_count,
                feed_reconnect_count: measurements[Counter::FeedReconnects],
                sent_messages_per_s: measurements[Counter::SentMessagesPerS],
                received_messages_per_s: measurements[Counter::ReceivedMessagesPerS],
                gateway_switch_count: measurements[Counter::GatewaySwitches],
                worker_us_per_request: measurements[Counter::WorkerBusyUs] as f64
                    / (rates.get_requests_per_s() * workload.duration_s).max(1.0),
                undetermined_proposal_count: measurements[Counter::UndeterminedProposals],
            },
            servers: run_data.usage.and_then(|monitor| monitor.into_usage(rates.get_requests_per_s())),
            notes: run_data.notes,
            timeline,
            rates,
        };
        report.criteria = criteria::evaluate_criteria(&workload.pass, measurements, &report);
        for criterion in &report.criteria {
            report.measured.insert(criterion.key, criterion.measured);
            report.ignored_keys.extend(criterion.passed.is_none().then(|| format!("pass.{}", criterion.key)));
        }
        report.failures.extend(criteria::list_failures(&report));
        report.passed = report.failures.is_empty();
        report
    }
}
