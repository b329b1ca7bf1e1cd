//! Several generators merge their measurements, and together verify the whole run.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use folkring_checker::event::{Operation, Outcome, Terms, Want};

use super::system::{Action, DefectiveSystem, create_system};
use super::{assert_verified, create_options, create_workload};
use crate::system::Sender;
use crate::{ReferenceSystem, Report, RunOptions, run_benchmark};

/// `get_system` receives the generator's index. The first report is the merged one.
fn run_generators(
    options: RunOptions,
    get_system: impl Fn(usize) -> Arc<DefectiveSystem>,
) -> [Result<Report>; 3] {
    let coordinator = Some(TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string());
    let options = RunOptions { generator_count: 3, coordinator, ..options };
    let threads = [0, 1, 2].map(|generator_index| {
        let (options, system) =
            (RunOptions { generator_index, ..options.clone() }, get_system(generator_index));
        std::thread::spawn(move || run_benchmark(&create_workload(&[]), &options, system, None))
    });
    threads.map(|thread| thread.join().unwrap())
}

#[test]
fn three_generators_produce_one_merged_report() {
    let system = create_system(|_, _| Action::Execute);
    let [merged, second, _] = run_generators(create_options(), |_| system.clone()).map(Result::unwrap);
    assert_verified(&merged);
    assert_eq!(merged.book.loaded_offer_count, 20_000);
    assert!((420..580).contains(&merged.latency_ms["post"].count), "{merged}");
    assert!(second.latency_ms["post"].count < merged.latency_ms["post"].count / 2);
}

#[test]
fn lost_generator_fails_the_run_but_leaves_a_report() {
    let reference = ReferenceSystem::default();
    // Generator 1 stops, because its posts are rejected.
    let [merged, lost, _] = run_generators(create_options(), |generator_index| {
        DefectiveSystem::new(&reference, move |_, _| {
            if generator_index == 1 { Action::Answer(Outcome::Rejected) } else { Action::Execute }
        })
    });
    let report = merged.unwrap();
    assert!(lost.is_err() && report.rates.cleared_per_s > 0.0, "{report}");
    assert_eq!(
        (report.failures[0].as_str(), report.check.violation_count),
        ("invalid run: lost generators [1]", 0)
    );
}

/// The check passes only if all generators recorded the same range of revisions.
#[test]
fn feeds_end_at_one_revision_while_another_client_writes() {
    // The reference cannot read an old revision, so the other client starts after the initial snapshots.
    let (sender, has_request) = tokio::sync::watch::channel(false);
    let system = create_system(move |_, _| {
        sender.send_replace(true);
        Action::Execute
    });
    let wants = [Want { good: 2, limit_give: 1, limit_receive: 1 }].into_iter().collect();
    let post =
        Operation::Post(Terms { member_id: u64::MAX, give_good: 1, quantity: 1, wants, ..Terms::default() });
    let [merged, ..] = std::thread::scope(|scope| {
        let options = RunOptions { exclusive: false, ..create_options() };
        let generators = scope.spawn(|| run_generators(options, |_| system.clone()));
        for id in (1..).take_while(|_| !generators.is_finished()) {
            if *has_request.borrow() {
                system.commit_foreign_write(id, &post);
            }
            std::thread::sleep(Duration::from_micros(200));
        }
        generators.join().unwrap()
    });
    assert_verified(&merged.unwrap());
}

/// A second run on the same book answers half of its cleared loops with `outcome`. Returns that run's check, and its
/// number of unacknowledged commits.
fn check_reused_book(outcome: Outcome) -> (folkring_checker::Report, u64) {
    let system = create_system(|_, _| Action::Execute);
    let [first, ..] = run_generators(create_options(), |_| system.clone());
    assert_verified(&first.unwrap());
    let system = DefectiveSystem::new(&system.reference, move |_, request| match request.sender {
        Sender::Fleet(_) if request.id.is_multiple_of(2) => Action::HideCommit(outcome.clone()),
        _ => Action::Execute,
    });
    let [second, ..] = run_generators(create_options(), |_| system.clone());
    let report = second.unwrap().check;
    let unacknowledged_count = report.counts.transaction_count - report.counts.committed_count;
    assert!(unacknowledged_count > 0, "{report}");
    (report, unacknowledged_count)
}

#[test]
fn accepts_commits_of_unresolved_requests() {
    let (report, _) = check_reused_book(Outcome::Unknown);
    assert!(report.is_passed(), "{report}");
}

#[test]
fn detects_every_commit_of_a_rejected_request() {
    let (report, unacknowledged_count) = check_reused_book(Outcome::Rejected);
    assert_eq!((report.violation_count, report.unverified_count), (unacknowledged_count, 0), "{report}");
}
