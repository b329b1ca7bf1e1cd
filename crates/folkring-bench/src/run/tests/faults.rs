//! A run measures the recovery from each fault, whether it injects the fault or another program does.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::Result;
use folkring_checker::event::Outcome;
use parking_lot::Mutex;

use super::system::{Action, create_system};
use super::{assert_verified, create_options, create_workload, run_in_virtual_time};
use crate::clock::Clock;
use crate::servers::{FaultTargets, NodeSample};
use crate::workload::Fault;
use crate::{Report, RunOptions, Servers, run_benchmark};

#[derive(Default)]
struct RecordingServers {
    calls: Mutex<Vec<(&'static str, Vec<u32>)>>,
    call_times_unix_s: Mutex<Vec<f64>>,
}

impl RecordingServers {
    fn record_call(&self, name: &'static str, machine_ids: &[u32]) {
        self.calls.lock().push((name, machine_ids.into()));
        self.call_times_unix_s.lock().push(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64());
    }
}

impl Servers for RecordingServers {
    fn sample_nodes(&self) -> Result<Vec<NodeSample>> {
        Ok(vec![NodeSample { resident_bytes: 5 << 20, ..NodeSample::default() }])
    }

    fn can_inject_faults(&self) -> bool {
        true
    }

    fn select_targets(&self, _: &Fault, _: u64) -> Result<FaultTargets> {
        Ok(FaultTargets { machine_ids: vec![4], offer_filter: None })
    }

    fn start_fault(&self, _: &Fault, machine_ids: &[u32]) -> Result<()> {
        self.record_call("start", machine_ids);
        Ok(())
    }

    fn end_fault(&self, machine_ids: &[u32]) -> Result<()> {
        self.record_call("end", machine_ids);
        Ok(())
    }
}

const PAUSE: &str = "faults=[{kind='pause', start_s=1, duration_s=2, target='all', recovery_origin='start', max_recovery_ms=500}]";

#[test]
fn injects_each_fault_and_samples_the_servers() {
    let (servers, system) = (Arc::new(RecordingServers::default()), create_system(|_, _| Action::Execute));
    let workload = create_workload(&["duration_s=4", PAUSE, "pass.max_memory_mib=4"]);
    let report = run_benchmark(&workload, &create_options(), system, Some(servers.clone())).unwrap();
    assert_verified(&report);
    assert_eq!(*servers.calls.lock(), [("start", vec![4]), ("end", vec![4])]);
    // A stall can delay a call, so only the lower bounds are certain.
    let times_s = [0, 1].map(|index| servers.call_times_unix_s.lock()[index] - report.measured_from_unix_s);
    assert!(times_s[0] > 0.9 && times_s[1] > 2.9, "{times_s:?}");
    assert_eq!(report.faults[0].machine_ids, [4]);
    assert!(report.failures.contains(&"max_memory_mib".to_owned()), "{report}");
}

/// Runs with an external fault that refuses every request during `outage_s`. With `fault_times`, that file reports
/// a start 0.25 s earlier.
fn run_with_outage(overrides: &[&str], outage_s: Range<f64>, fault_times: Option<&Path>) -> Report {
    let clock = Clock::start_virtual();
    let (origin_s, system_clock) = (clock.get_time_us() as f64 / 1e6 + 1.0, clock.clone());
    fault_times
        .inspect(|path| std::fs::write(path, format!("{}\n", origin_s + outage_s.start - 0.25)).unwrap());
    let system = create_system(move |_, _| {
        let time_s = system_clock.get_time_us() as f64 / 1e6 - origin_s;
        if outage_s.contains(&time_s) { Action::Answer(Outcome::Refused) } else { Action::Execute }
    });
    let options = RunOptions {
        external_faults: true,
        measure_at_unix_s: Some(origin_s),
        fault_times: fault_times.map(Path::to_owned),
        ..create_options()
    };
    run_in_virtual_time(&create_workload(overrides), &options, system, clock)
}

#[test]
fn outage_longer_than_its_deadline_fails_the_run() {
    verify_outage_of_two_seconds(&["retries.max_attempts=1"], &[2000.0]);
    // Retries clear about 90% of the outage's last window afterwards, which is the threshold of a recovery.
    verify_outage_of_two_seconds(&[], &[1750.0, 2000.0]);
}

fn verify_outage_of_two_seconds(retry_overrides: &[&str], expected_recoveries_ms: &[f64]) {
    let overrides =
        [&["name=<script>", "duration_s=5", PAUSE, "pass.cleared_p99_ms=50"], retry_overrides].concat();
    let report = run_with_outage(&overrides, 1.0..3.0, None);
    assert!(expected_recoveries_ms.contains(&report.faults[0].recovery_ms.unwrap()), "{report}");
    assert!(matches!(report.clearing_gaps[..], [gap] if (2000..2100).contains(&gap.duration_ms)), "{report}");
    assert!(report.failures.contains(&"max_recovery_ms of pause at 1 s".to_owned()), "{report}");
    let page = report.render_html();
    assert!(page.contains("&lt;script&gt;") && !page.contains("<script>") && page.contains(">pause</text>"));
}

#[test]
fn outage_that_retries_hide_from_the_recovery_time_has_an_impact() {
    let overrides = ["duration_s=6", PAUSE, "herding.proposal_share=0", "hot_set.zipf_exponent=0"];
    let report = run_with_outage(&overrides, 1.0..1.06, Some(tempfile::NamedTempFile::new().unwrap().path()));
    let (during, after) = (&report.faults[0].during, report.faults[0].after.as_ref().unwrap());
    assert_eq!(report.faults[0].recovery_ms, Some(0.0), "{report}");
    assert!((60..70).contains(&during.gap_ms) && during.worst_p99_ms > Some(50.0), "{report}");
    assert!(during.refused_attempt_count > 100 && during.slow_second_count == 1, "{report}");
    assert_eq!((after.gap_ms, after.slow_second_count, after.failed_attempt_count), (0, 0, 0), "{report}");
}

#[test]
fn attempt_rate_does_not_grow_while_outcomes_stay_unknown() {
    let (clock, attempt_counts) = (Clock::start_virtual(), Arc::new(Mutex::new([0_u32; 20])));
    let (outage_start_us, system_clock, counts) =
        (clock.get_time_us() + 2_000_000, clock.clone(), attempt_counts.clone());
    let system = create_system(move |_, _| {
        let second = system_clock.get_time_us().wrapping_sub(outage_start_us) / 1_000_000;
        counts.lock().get_mut(second as usize).map_or(Action::Execute, |count| {
            *count += 1;
            if *count % 2 == 0 { Action::Discard } else { Action::Answer(Outcome::Unknown) }
        })
    });
    run_in_virtual_time(&create_workload(&["duration_s=26"]), &create_options(), system, clock);
    let counts = *attempt_counts.lock();
    assert!(counts[19] > 0 && counts[19] < counts[8] * 5 / 4, "attempts per second: {counts:?}");
}

#[test]
fn html_report_shows_an_outage_in_its_plot_and_its_table() {
    let report = run_with_outage(&["duration_s=6", PAUSE, "retries.max_attempts=50"], 0.95..3.0, None);
    let (page, plotted_ms) = (report.render_html(), &report.timeline.cleared_p99_ms);
    assert_eq!(
        plotted_ms.iter().map(Option::is_some).collect::<Vec<_>>(),
        [true, false, false, true, true, true]
    );
    let path = page.split_once("<path d=\"").unwrap().1.split_once('"').unwrap().0;
    assert_eq!(path.matches(['M', 'L']).collect::<String>(), "MMLL", "{path}");

    let rows = page.split("<tr><td>cleared</td>").skip(1).map(|row| row.split_once("</td></tr>").unwrap().0);
    let maximum_ms = rows.map(|row| row.rsplit_once('>').unwrap().1.parse().unwrap()).fold(0.0, f64::max);
    let plotted_maximum_ms = plotted_ms.iter().flatten().copied().fold(0.0, f64::max);
    assert!(
        plotted_maximum_ms > 1000.0 && maximum_ms >= plotted_maximum_ms.floor(),
        "{plotted_ms:?}\n{report}"
    );
    assert!(page.contains("latency outside faults and overload") && page.contains("latency in all phases"));
}

/// The fault is planned at 1 s, but lasts from 3 s to 4.5 s.
fn run_with_late_fault(fault_times: Option<&Path>) -> Report {
    let overrides = [
        "duration_s=7",
        PAUSE,
        "faults.0.max_recovery_ms=3000",
        "retries.max_attempts=1",
        "pass.max_refused_share=0",
    ];
    let report = run_with_outage(&overrides, 3.0..4.5, fault_times);
    let fault = &report.faults[0];
    assert_eq!((fault.start_s * 1e3 + fault.recovery_ms.unwrap()).round(), 4500.0, "{report}");
    assert_eq!(report.measured["max_refused_share"], Some(0.0), "the real fault must be excluded: {report}");
    report
}

#[test]
fn late_external_fault_counts_from_its_first_effect() {
    let report = run_with_late_fault(None);
    assert!((2.95..=3.0).contains(&report.faults[0].start_s), "{report}");
}

#[test]
fn late_external_fault_counts_from_its_reported_time() {
    let report = run_with_late_fault(Some(tempfile::NamedTempFile::new().unwrap().path()));
    assert_eq!(report.faults[0].start_s, 2.75, "{report}");
}

#[test]
fn faults_that_nobody_injects_are_listed_as_ignored() {
    let system = create_system(|_, _| Action::Execute);
    let report = run_benchmark(&create_workload(&[PAUSE]), &create_options(), system, None).unwrap();
    assert_eq!(report.ignored_keys, ["faults"]);
    assert!(report.faults.is_empty());
}
