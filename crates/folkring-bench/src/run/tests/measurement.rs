//! A run of one generator reports what the system under test really did.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use folkring_checker::event::{Commit, Operation, Outcome};
use futures::{FutureExt, StreamExt};

use super::system::{Action, DefectiveSystem, create_system};
use super::{assert_verified, create_options, create_workload, run_in_virtual_time};
use crate::clock::Clock;
use crate::system::{Reader, Sender};
use crate::{RunOptions, System, run_benchmark};

#[test]
fn second_run_reuses_the_book_at_a_higher_scale() {
    let (workload, system) = (create_workload(&[]), create_system(|_, _| Action::Execute));
    let options = RunOptions { worker_count: Some(2), want_count: 3, same_terms: true, ..create_options() };
    let first = run_benchmark(&workload, &options, system.clone(), None).unwrap();
    let second = run_benchmark(&workload, &RunOptions { scale: 0.03, ..options }, system, None).unwrap();
    for report in [&first, &second] {
        assert_verified(report);
        // Without `cleared_p99_ms`, no delay turns a stale proposal into a missed one.
        assert_eq!(report.efficiency["overall"].missed, 0, "{report}");
    }
    assert_eq!(first.book.loaded_offer_count, 20_000);
    assert_eq!(second.book.existing_offer_count, first.book.final_offer_count);
    assert_eq!(second.book.existing_offer_count + second.book.loaded_offer_count, 30_000);
}

#[test]
fn serial_system_misses_no_loop() {
    for same_terms in [false, true] {
        let options = RunOptions { want_count: 3, same_terms, ..create_options() };
        let system = create_system(|_, _| Action::Execute);
        let report = run_in_virtual_time(&create_workload(&[]), &options, system, Clock::start_virtual());
        assert!(report.efficiency["overall"].missed == 0 && report.failures.is_empty(), "{report}");
    }
}

#[test]
fn false_stale_rejections_count_as_missed_in_their_slice() {
    let system = create_system(|_, request| match request.operation {
        Operation::Propose { legs, .. } if legs.len() == 4 => Action::Answer(Outcome::Rejected),
        _ => Action::Execute,
    });
    let report =
        run_in_virtual_time(&create_workload(&[]), &create_options(), system, Clock::start_virtual());
    assert_eq!(report.efficiency["4_legs"].efficiency, 0.0);
    assert_eq!(report.efficiency["3_legs"].efficiency, 1.0);
    assert!(report.failures.contains(&"min_clear_efficiency".to_owned()), "{report}");
}

#[test]
fn acknowledging_without_executing_is_a_violation() {
    let system = create_system(|_, request| match request.sender {
        Sender::Fleet(_) if request.id % 50 == 0 => {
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
        Sender::Fleet(_) if endpoint_index == 1 => Action::Discard,
        _ => Action::Execute,
    });
    let workload = create_workload(&["retries.max_attempts=2", "pass.max_refused_share=0"]);
    let report = run_in_virtual_time(&workload, &create_options(), system, Clock::start_virtual());
    assert!(report.reason_counts["TIMEOUT"] > 100, "{report}");
    assert_eq!(report.measured["max_refused_share"], Some(0.0));
    assert!(report.latency_ms["rejected"].p99 >= 1000.0, "latency must include the first attempt: {report}");
}

#[test]
fn closed_connection_is_retried_before_the_timeout() {
    let system = create_system(|endpoint_index, request| match request.sender {
        Sender::Fleet(_) if endpoint_index == 1 => Action::Disconnect,
        _ => Action::Execute,
    });
    let workload = create_workload(&["retries.timeout_ms=30000", "pass.max_refused_share=0"]);
    let report = run_in_virtual_time(&workload, &create_options(), system, Clock::start_virtual());
    assert!(report.reason_counts["CONNECTION_CLOSED"] > 0, "{report}");
    assert_eq!(report.measured["max_refused_share"], Some(0.0));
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
fn bulk_expiry_closes_additional_offers_that_no_request_uses() {
    let workload =
        create_workload(&["events=[{kind='bulk_expiry', start_s=0.2, duration_s=0.5, fraction=0.1}]"]);
    let system = create_system(|_, _| Action::Execute);
    let report = run_in_virtual_time(&workload, &create_options(), system, Clock::start_virtual());
    let system = create_system(|_, _| Action::Execute);
    let baseline =
        run_in_virtual_time(&create_workload(&[]), &create_options(), system, Clock::start_virtual());
    assert_eq!(report.check.counts.cleared_count, baseline.check.counts.cleared_count);
    // A tenth of 20,000 offers in 2 s.
    assert_eq!(report.rates.feed_records_per_s - baseline.rates.feed_records_per_s, 1000.0);
}

#[test]
fn replica_keeps_no_offer_of_an_interrupted_snapshot() {
    let (workload, system) = (create_workload(&[]), create_system(|_, _| Action::Execute));
    run_benchmark(&workload, &create_options(), system.clone(), None).unwrap();
    let reader = Reader { fleet_index: 0, needs_offers: true };
    let mut chunk = system.read_snapshot(reader, None).next().now_or_never().flatten().unwrap().unwrap();
    chunk.offers.truncate(chunk.offers.len() / 2);
    for offer in &chunk.offers {
        let (offer_id, member_id) = (offer.offer_id, offer.terms.as_ref().unwrap().member_id);
        system.commit_foreign_write(offer_id.into(), &Operation::Cancel { offer_id, member_id });
    }

    let closed_ids = BTreeSet::from_iter(chunk.offers.iter().map(|offer| offer.offer_id));
    let closed_leg_count = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&closed_leg_count);
    let system = DefectiveSystem::new(&system.reference, move |_, request| {
        if let Operation::Propose { legs, .. } = request.operation {
            let closed_legs = legs.iter().filter(|leg| closed_ids.contains(&leg.offer_id));
            counter.fetch_add(closed_legs.count(), Ordering::Relaxed);
        }
        Action::Execute
    });
    *system.interrupted_snapshot.lock() = Some(chunk);
    let report = run_benchmark(&workload, &create_options(), system, None).unwrap();
    assert_eq!(closed_leg_count.load(Ordering::Relaxed), 0);
    assert_verified(&report);
}
