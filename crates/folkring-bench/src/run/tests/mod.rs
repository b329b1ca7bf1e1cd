//! Runs the benchmark against the serial reference, behind links that add one defect each.
//!
//! A stall of the host changes latencies, timeouts and efficiency, so tests of those use [`run_in_virtual_time`].

mod faults;
mod generators;
mod measurement;
mod system;

use folkring_checker::ReceivedFrame;
use folkring_checker::event::{FeedEvent, Header, Partition};

use self::system::DefectiveSystem;
use super::scheduling::create_schedule;
use super::*;
use crate::clock::Clock;
use crate::history_file::create_history;
use crate::reference::VirtualRun;
use crate::system::FeedFrame;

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
    Workload::parse(include_str!("../../../../../benchmarks/workloads/folkring.toml"), &overrides).unwrap()
}

fn create_options() -> RunOptions {
    RunOptions { scale: 0.02, feed_count: Some(6), quiet: true, exclusive: true, ..RunOptions::default() }
}

/// Returns a verified report. `clock` must be virtual.
#[track_caller]
fn run_in_virtual_time(
    workload: &Workload,
    options: &RunOptions,
    system: Arc<DefectiveSystem>,
    clock: Clock,
) -> Report {
    let context = Context::new(options.resolve_workload(workload).unwrap(), options.clone(), clock, 1);
    let (path, _temporary_file) = select_history_path(options).unwrap();
    let mut history = create_history(&path, &Header { has_all_writes: true, ..Header::default() }).unwrap();
    let (worker_history, mut run_data) = (Some(history.clone()), RunData::default());
    let record_frame = |FeedFrame { after_revision, last_revision, ref offers }| {
        let received_at_us = context.clock.get_time_us();
        let frame = ReceivedFrame { subscriber_id: 0, received_at_us, after_revision, last_revision, offers };
        for excerpt in frame.extract_excerpts(Partition::WHOLE, |_| true) {
            history.record_feed_event(&FeedEvent::Excerpt(excerpt));
        }
    };
    let run =
        VirtualRun::load_book(&context, &system.reference, system.clone(), worker_history, record_frame);
    let schedule =
        create_schedule(&context, context.clock.get_time_us(), options.measure_at_unix_s, &mut run_data)
            .unwrap();
    let measurements = run.unwrap().run_workload(Arc::clone(&schedule)).unwrap();
    history.flush().unwrap();

    let generators = Generators::join(options, 0).unwrap();
    let result = results::GeneratorResult { measurements, ..Default::default() };
    merge_results(&context, &generators, &schedule, result, &mut run_data).unwrap();
    check_history(options, &generators, &path, &mut run_data).unwrap();
    let report = Report::new(&context, run_data);
    assert_verified(&report);
    report
}

#[track_caller]
fn assert_verified(report: &Report) {
    assert!(report.check.is_passed() && report.check.counts.cleared_count > 50, "{report}");
}
