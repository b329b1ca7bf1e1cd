//! A run reports what the system under test really did. The system is the serial reference behind links that
//! add one defect each.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use anyhow::Result;
use folkring_bench::servers::{FaultTargets, NodeSample};
use folkring_bench::system::{
    FeedFrame, Link, Reader, Request, Response, ResponseSender, Sender, SnapshotChunk,
};
use folkring_bench::workload::Fault;
use folkring_bench::{ReferenceSystem, Report, RunOptions, Servers, System, Workload, run_benchmark};
use folkring_checker::event::{Commit, Operation, Outcome};
use futures::stream::BoxStream;

enum Action {
    Execute,
    Discard,
    Disconnect,
    Answer(Outcome),
}

/// Decides, from the endpoint's index and the request, what a link does.
type Defect = Arc<dyn Fn(usize, &Request<'_>) -> Action + Send + Sync>;

struct DefectiveSystem(ReferenceSystem, Defect);

struct DefectiveLink {
    inner: Box<dyn Link>,
    endpoint_index: usize,
    defect: Defect,
    is_connected: bool,
    responses: ResponseSender,
}

impl Link for DefectiveLink {
    fn is_connected(&self) -> bool {
        self.is_connected
    }

    fn submit_batch(&mut self, batch: &[Request<'_>]) {
        for request in batch {
            match (self.defect)(self.endpoint_index, request) {
                Action::Execute => self.inner.submit_batch(&[*request]),
                Action::Discard => {}
                Action::Disconnect => self.is_connected = false,
                Action::Answer(outcome) => {
                    self.responses.send_responses([Response::new(request.tag, outcome, "STALE_VERSION")])
                }
            }
        }
    }
}

impl System for DefectiveSystem {
    fn get_endpoint_count(&self) -> usize {
        3
    }

    fn open_link(&self, endpoint_index: usize, responses: ResponseSender) -> Result<Box<dyn Link>> {
        let inner = self.0.open_link(0, responses.clone())?;
        Ok(Box::new(DefectiveLink {
            inner,
            endpoint_index,
            defect: Arc::clone(&self.1),
            is_connected: true,
            responses,
        }))
    }

    fn follow_feed(&self, reader: Reader, after_revision: u64) -> BoxStream<'static, Result<FeedFrame>> {
        self.0.follow_feed(reader, after_revision)
    }

    fn read_snapshot(
        &self,
        reader: Reader,
        revision: Option<u64>,
    ) -> BoxStream<'static, Result<SnapshotChunk>> {
        self.0.read_snapshot(reader, revision)
    }
}

fn create_system(defect: impl Fn(usize, &Request<'_>) -> Action + Send + Sync + 'static) -> Arc<dyn System> {
    Arc::new(DefectiveSystem(ReferenceSystem::default(), Arc::new(defect)))
}

/// The headline workload without limits on speed.
fn create_workload(overrides: &[&str]) -> Workload {
    let defaults = [
        "book.offer_count=1_000_000",
        "book.goods_count=50",
        "warmup_s=0",
        "duration_s=2",
        "pass={min_clear_efficiency=0.98}",
    ];
    let overrides: Vec<_> = defaults.iter().chain(overrides).map(|text| text.to_string()).collect();
    Workload::parse(include_str!("../../../benchmarks/workloads/folkring.toml"), &overrides).unwrap()
}

fn create_options() -> RunOptions {
    RunOptions { scale: 0.02, feed_count: Some(6), quiet: true, exclusive: true, ..RunOptions::default() }
}

#[track_caller]
fn assert_verified(report: &Report) {
    assert!(report.check.is_passed() && report.check.counts.cleared_count > 50, "{report}");
}

#[test]
fn second_run_reuses_the_book_at_a_higher_scale() {
    let (workload, system) = (create_workload(&[]), create_system(|_, _| Action::Execute));
    let options = RunOptions { worker_count: Some(2), want_count: 3, same_terms: true, ..create_options() };
    let first = run_benchmark(&workload, &options, Arc::clone(&system), None).unwrap();
    let second = run_benchmark(&workload, &RunOptions { scale: 0.03, ..options }, system, None).unwrap();
    for report in [&first, &second] {
        assert_verified(report);
        assert_eq!(report.efficiency["overall"].missed, 0, "{report}");
    }
    assert_eq!(first.book.loaded_offer_count, 20_000);
    assert_eq!(second.book.existing_offer_count, first.book.final_offer_count);
    assert_eq!(second.book.existing_offer_count + second.book.loaded_offer_count, 30_000);
}

#[test]
fn false_stale_rejections_count_as_missed_in_their_slice() {
    let system = create_system(|_, request| match request.operation {
        Operation::Propose { legs, .. } if legs.len() == 4 => Action::Answer(Outcome::Rejected),
        _ => Action::Execute,
    });
    let report = run_benchmark(&create_workload(&[]), &create_options(), system, None).unwrap();
    assert_verified(&report);
    assert_eq!(report.efficiency["4_legs"].efficiency, 0.0);
    assert_eq!(report.efficiency["3_legs"].efficiency, 1.0);
    assert!(report.failures.contains(&"min_clear_efficiency".to_owned()), "{report}");
}

#[test]
fn acknowledging_without_executing_is_a_violation() {
    let system = create_system(|_, request| match request.sender {
        Sender::FleetClass(_) if request.id % 50 == 0 => {
            Action::Answer(Outcome::Committed(Commit { revision: 1, ..Commit::default() }))
        }
        _ => Action::Execute,
    });
    let report = run_benchmark(&create_workload(&[]), &create_options(), system, None).unwrap();
    assert!(report.failures.contains(&"max_safety_violations".to_owned()), "{report}");
}

#[test]
fn retries_avoid_a_silent_endpoint() {
    let system = create_system(|endpoint_index, request| match request.sender {
        Sender::FleetClass(_) if endpoint_index == 1 => Action::Discard,
        _ => Action::Execute,
    });
    let workload = create_workload(&["retries.max_attempts=2", "pass.max_refused_share=0"]);
    let report = run_benchmark(&workload, &create_options(), system, None).unwrap();
    assert_verified(&report);
    assert!(report.reason_counts["TIMEOUT"] > 100, "{report}");
    assert_eq!(report.measured["max_refused_share"], Some(0.0));
    assert!(report.latency_ms["rejected"].p99 >= 1000.0, "latency must include the first attempt: {report}");
}

#[test]
fn closed_connection_is_retried_before_the_timeout() {
    let system = create_system(|endpoint_index, request| match request.sender {
        Sender::FleetClass(_) if endpoint_index == 1 => Action::Disconnect,
        _ => Action::Execute,
    });
    let workload = create_workload(&["retries.timeout_ms=30000", "pass.max_refused_share=0"]);
    let report = run_benchmark(&workload, &create_options(), system, None).unwrap();
    assert_verified(&report);
    assert!(report.reason_counts["CONNECTION_CLOSED"] > 0, "{report}");
    assert_eq!(report.measured["max_refused_share"], Some(0.0));
}

/// Refuses every request while a fault is active.
#[derive(Default)]
struct Outage(AtomicBool);

impl Servers for Outage {
    fn sample_nodes(&self) -> Result<Vec<NodeSample>> {
        Ok(vec![NodeSample { resident_bytes: 5 << 20, ..NodeSample::default() }])
    }

    fn can_inject_faults(&self) -> bool {
        true
    }

    fn select_targets(&self, _: &Fault, _: u64) -> Result<FaultTargets> {
        Ok(FaultTargets { machine_ids: vec![0], offer_filter: None })
    }

    fn start_fault(&self, _: &Fault, _: &[u32]) -> Result<()> {
        self.0.store(true, Ordering::Relaxed);
        Ok(())
    }

    fn end_fault(&self, _: &[u32]) -> Result<()> {
        self.0.store(false, Ordering::Relaxed);
        Ok(())
    }
}

const PAUSE: &str = "faults=[{kind='pause', start_s=1, duration_s=2, target='all', recovery_origin='start', max_recovery_ms=500}]";

#[test]
fn outage_longer_than_its_deadline_fails_the_run() {
    let outage = Arc::new(Outage::default());
    let servers: Arc<dyn Servers> = outage.clone();
    let system = create_system(move |_, _| {
        if outage.0.load(Ordering::Relaxed) { Action::Answer(Outcome::Refused) } else { Action::Execute }
    });
    let workload = create_workload(&[
        "name=<script>",
        "duration_s=5",
        PAUSE,
        "pass.cleared_p99_ms=50",
        "pass.max_memory_mib=4",
    ]);
    let report = run_benchmark(&workload, &create_options(), system, Some(servers)).unwrap();
    assert_verified(&report);
    assert!(report.faults[0].recovery_ms.unwrap() >= 1000.0, "{report}");
    assert!(report.clearing_gaps.iter().any(|gap| gap.duration_ms >= 1000), "{report}");
    for expected in ["max_recovery_ms of pause at 1 s", "max_memory_mib"] {
        assert!(report.failures.contains(&expected.to_owned()), "{report}");
    }
    let page = report.render_html();
    assert!(page.contains("&lt;script&gt;") && !page.contains("<script>") && page.contains(">pause</text>"));
}

/// Runs with an external fault that is planned at 1 s, but refuses every request from 3 s to 4.5 s.
fn run_with_late_fault(fault_times: Option<&Path>) -> Report {
    let get_unix_time_s = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    let origin_s = get_unix_time_s() + 8.0;
    let system = create_system(move |_, _| match get_unix_time_s() - origin_s {
        3.0..4.5 => Action::Answer(Outcome::Refused),
        _ => Action::Execute,
    });
    fault_times.inspect(|path| std::fs::write(path, format!("{}\n", origin_s + 2.75)).unwrap());
    let overrides = [
        "duration_s=7",
        PAUSE,
        "faults.0.max_recovery_ms=3000",
        "retries.max_attempts=1",
        "pass.max_refused_share=0.1",
    ];
    let options = RunOptions {
        external_faults: true,
        measure_at_unix_s: Some(origin_s),
        fault_times: fault_times.map(Path::to_owned),
        ..create_options()
    };
    let report = run_benchmark(&create_workload(&overrides), &options, system, None).unwrap();
    assert_verified(&report);
    assert!((1000.0..=3000.0).contains(&report.faults[0].recovery_ms.unwrap()), "{report}");
    assert!(
        report.measured["max_refused_share"].unwrap() < 0.03,
        "the real fault must be excluded: {report}"
    );
    report
}

#[test]
fn late_external_fault_counts_from_its_first_effect() {
    let report = run_with_late_fault(None);
    assert!((2.0..3.5).contains(&report.faults[0].start_s), "{report}");
}

#[test]
fn late_external_fault_counts_from_its_reported_time() {
    let report = run_with_late_fault(Some(tempfile::NamedTempFile::new().unwrap().path()));
    assert!((report.faults[0].start_s - 2.75).abs() < 0.001, "{report}");
}

#[test]
fn faults_that_nobody_injects_are_listed_as_ignored() {
    let system = create_system(|_, _| Action::Execute);
    let report = run_benchmark(&create_workload(&[PAUSE]), &create_options(), system, None).unwrap();
    assert_eq!(report.ignored_keys, ["faults"]);
    assert!(report.faults.is_empty());
}

#[test]
fn run_without_requests_does_not_pass() {
    let workload = create_workload(&["traders.operations_per_s=0", "proposals.proposals_per_s=0"]);
    let report =
        run_benchmark(&workload, &create_options(), create_system(|_, _| Action::Execute), None).unwrap();
    assert_eq!(report.failures, ["invalid run: no request was scheduled in the measured time"]);
}

#[test]
fn events_add_operations_and_resynchronize_fleets() {
    let events = ["bulk_edit", "bulk_cancel", "fleet_stall", "fleet_resync"];
    let events = events.map(|kind| format!("{{kind='{kind}', start_s=0.5, duration_s=0.5, fraction=0.2}}"));
    let workload = create_workload(&[&format!("events=[{}]", events.join(",")), "pass.max_resync_s=30"]);
    let report =
        run_benchmark(&workload, &create_options(), create_system(|_, _| Action::Execute), None).unwrap();
    assert_verified(&report);
    assert!(report.latency_ms["edit"].count > 4000 && report.latency_ms["cancel"].count > 4000, "{report}");
    assert!(report.measured["max_resync_s"].is_some_and(|seconds| seconds < f64::MAX), "{report}");
}

#[test]
fn three_generators_produce_one_merged_report() {
    let system = create_system(|_, _| Action::Execute);
    let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let threads = [0, 1, 2].map(|generator_index| {
        let (system, coordinator) = (Arc::clone(&system), Some(address.clone()));
        let options = RunOptions { generator_index, generator_count: 3, coordinator, ..create_options() };
        std::thread::spawn(move || run_benchmark(&create_workload(&[]), &options, system, None).unwrap())
    });
    let [merged, second, _] = threads.map(|thread| thread.join().unwrap());
    assert_verified(&merged);
    assert_eq!(merged.book.loaded_offer_count, 20_000);
    assert!((420..580).contains(&merged.latency_ms["post"].count), "{merged}");
    assert!(second.latency_ms["post"].count < merged.latency_ms["post"].count / 2);
}

#[test]
fn lost_generator_fails_the_run_but_leaves_a_report() {
    let reference = ReferenceSystem::default();
    let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let threads = [0, 1, 2].map(|generator_index| {
        // Generator 1 stops, because its posts are rejected.
        let defect = move |_, _: &Request<'_>| {
            if generator_index == 1 { Action::Answer(Outcome::Rejected) } else { Action::Execute }
        };
        let (system, coordinator) =
            (DefectiveSystem(reference.clone(), Arc::new(defect)), Some(address.clone()));
        let options = RunOptions { generator_index, generator_count: 3, coordinator, ..create_options() };
        std::thread::spawn(move || run_benchmark(&create_workload(&[]), &options, Arc::new(system), None))
    });
    let [merged, lost, _] = threads.map(|thread| thread.join().unwrap());
    let report = merged.unwrap();
    assert!(lost.is_err() && report.rates.cleared_per_s > 0.0, "{report}");
    assert_eq!(
        (report.failures[0].as_str(), report.check.violation_count),
        ("invalid run: lost generators [1]", 0)
    );
}
