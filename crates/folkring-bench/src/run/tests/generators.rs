//! Several generators merge their measurements, and together verify the whole run.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use anyhow::Result;
use folkring_checker::event::{Operation, Outcome, Terms, Want};
use parking_lot::Mutex;

use super::system::{Action, DefectiveSystem, create_system};
use super::{assert_verified, create_options, create_workload};
use crate::system::Sender;
use crate::{ReferenceSystem, Report, RunOptions, Workload, run_benchmark};

/// `get_system` receives the generator's index. The first report is the merged one.
fn run_generators(
    options: RunOptions,
    get_system: impl Fn(usize) -> Arc<DefectiveSystem>,
) -> [Result<Report>; 3] {
    run_workload(&create_workload(&[]), options, get_system)
}

fn run_workload(
    workload: &Workload,
    options: RunOptions,
    get_system: impl Fn(usize) -> Arc<DefectiveSystem>,
) -> [Result<Report>; 3] {
    // On 127.0.0.1, another socket could take the port before the coordinator does.
    static RUN_COUNT: AtomicU8 = AtomicU8::new(0);
    let [.., high, low] = std::process::id().to_be_bytes();
    let address = Ipv4Addr::new(127, 200 + RUN_COUNT.fetch_add(1, Ordering::Relaxed), high, low);
    let coordinator = Some(TcpListener::bind((address, 0)).unwrap().local_addr().unwrap().to_string());
    let options = RunOptions { generator_count: 3, coordinator, ..options };
    let threads = [0, 1, 2].map(|generator_index| {
        let (options, system) =
            (RunOptions { generator_index, ..options.clone() }, get_system(generator_index));
        let workload = workload.clone();
        std::thread::spawn(move || run_benchmark(&workload, &options, system, None))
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
fn every_fleet_sends_from_one_generator_and_herds_span_generators() {
    let (reference, requests) = (ReferenceSystem::default(), Arc::new(Mutex::new(BTreeMap::new())));
    let workload = create_workload(&[
        "herding.group_size=[[8, 1]]",
        "herding.identical_share=1",
        "proposals.invalid_share=0",
        "retries.duplicate_share=0",
    ]);
    let options = RunOptions { worker_count: Some(2), ..create_options() };
    let [merged, ..] = run_workload(&workload, options, |generator_index| {
        let requests = Arc::clone(&requests);
        DefectiveSystem::new(&reference, move |_, request| {
            requests.lock().insert(request.id, (generator_index, request.sender, request.operation.clone()));
            Action::Execute
        })
    });
    assert_verified(&merged.unwrap());
    let (mut traders, mut fleets, mut herds) =
        (BTreeSet::new(), BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
    for (generator_index, sender, operation) in requests.lock().values() {
        match (*sender, operation) {
            (Sender::Fleet(fleet_index), Operation::Propose { legs, .. }) => {
                assert_eq!(fleet_index as usize % 3, *generator_index);
                fleets.insert(fleet_index);
                let offer_ids = BTreeSet::from_iter(legs.iter().map(|leg| leg.offer_id));
                herds.entry(offer_ids).or_default().push(fleet_index);
            }
            (Sender::Trader(trader_index), _) => _ = traders.insert(trader_index),
            other => panic!("a fleet sent {other:?}"),
        }
    }
    assert!(
        traders.len() >= 32 && fleets.len() > 250,
        "{} traders and {} fleets",
        traders.len(),
        fleets.len()
    );
    herds.retain(|_, fleets| fleets.len() == 8);
    assert!(herds.len() > 50, "{} complete herds", herds.len());
    for fleets in herds.values() {
        assert_eq!(BTreeSet::from_iter(fleets).len(), 8, "{fleets:?}");
        assert_eq!(BTreeSet::from_iter(fleets.iter().map(|index| index % 3)).len(), 3, "{fleets:?}");
    }
}

/// With a limit of 1 us every verdict is late, so only the submit time of the winner can excuse a loser.
#[test]
fn generators_decide_proposals_that_lost_to_each_other() {
    let system = create_system(|_, _| Action::Execute);
    let workload = create_workload(&["pass.cleared_p99_ms=0.001", "herding.spread_ms=1"]);
    let [merged, ..] = run_workload(&workload, create_options(), |_| system.clone()).map(Result::unwrap);
    assert_verified(&merged);
    assert_eq!(merged.generator.undetermined_proposal_count, 0, "{merged}");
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
