//! Flow control, with nodes that take CPU time. Run with `--nocapture` for the figures in `journal/flow-control.md`.
//!
//! The ordinary load is 4 writes per millisecond, and the role that limits the cluster can take about 6.5.

mod changes;
mod faults;
mod load_run;
mod lost_caches;
mod lost_domains;
mod saturation;
mod slow_paths;
mod stripes;
mod takeovers;
mod wide;

use folkring_sim::{CrashKind, MessageFate};
use folkring_wire::{Message, Role};

use self::load_run::{AGGRESSIVE_POLICY, LIMITING_COST_US, LoadRun, ORDINARY_RATE};

/// 90% of the capacity, in commits per second.
const MIN_OVERLOAD_RATE: u64 = 5_850;

/// Five times the ordinary load lasts from 2 s to 12 s.
fn verify_fivefold_load(limiting_role: Role) {
    let mut run = LoadRun::new(limiting_role);
    run.offer_load(5 * ORDINARY_RATE, 10_000);
    run.offer_load(ORDINARY_RATE, 2_000);
    let (cancel_p99_ms, commits_per_s) =
        (run.get_p99_ms(2_000..12_000, true), run.get_commits_per_s(2_000..12_000));
    let later_p99_ms = run.get_p99_ms(13_000..13_750, false);
    run.print_timeline(&format!(
        "{limiting_role:?}: {commits_per_s}/s, cancel p99 {cancel_p99_ms} ms, afterwards p99 {later_p99_ms} ms"
    ));
    assert!(cancel_p99_ms <= 100 && commits_per_s >= MIN_OVERLOAD_RATE && later_p99_ms <= 100);
}

#[test]
fn overloaded_leader_serves_cancels_and_recovers_within_a_second() {
    verify_fivefold_load(Role::Sequencer);
}

#[test]
fn overloaded_proxies_serve_cancels_and_recover_within_a_second() {
    verify_fivefold_load(Role::Proxy);
}

#[test]
fn saturated_gateway_refuses_writes_in_its_intake_and_serves_cancels() {
    let mut run = LoadRun::new(Role::Gateway);
    run.set_cost(Role::Gateway, 20);
    run.policy.max_attempt_count = 1;
    run.offer_load(120, 1_000);
    run.offer_load(ORDINARY_RATE, 1_250);
    run.print_timeline("saturated gateways");
    assert!(run.get_p99_ms(2_000..3_000, true) <= 100 && run.get_commits_per_s(2_500..3_000) >= 45_000);
    let failure_count = run.finished.iter().filter(|write| !write.is_committed).count() as u64;
    assert!(failure_count > run.get_counter("gateway_overload_refusals"));
    assert!(run.get_p99_ms(4_000..4_100, false) <= 100);
}

#[test]
fn credits_delay_no_write_of_a_burst_or_after_a_rise_of_the_round_trip() {
    for round_trip_ms in [0, 20, 60] {
        let mut run = LoadRun::new(Role::Sequencer);
        run.add_round_trip(round_trip_ms);
        run.offer_load(ORDINARY_RATE, 2_500);
        run.offer_load(ORDINARY_RATE * 3 / 2, 1_000);
        run.offer_load(ORDINARY_RATE, 500);
        run.print_timeline(&format!("round trip of {round_trip_ms} ms"));
        assert_eq!(run.count_delayed_writes(), 0);
        assert!(run.get_p99_ms(2_000..6_000, false) <= 50 + 4 * round_trip_ms);
    }
}

#[test]
fn credits_delay_no_write_of_a_burst_during_an_election() {
    let mut run = LoadRun::new(Role::Sequencer);
    run.set_cost(Role::Sequencer, LIMITING_COST_US / 2);
    let leader = run.fixture.list_sequencers()[0];
    run.fixture.cluster.crash_node(leader, CrashKind::PowerLoss);
    run.offer_load(ORDINARY_RATE * 3 / 2, 3_000);
    run.print_timeline("election");
    assert_eq!(run.count_delayed_writes(), 0);
    assert!(run.get_p99_ms(3_000..5_000, false) <= 100);
}

fn measure_bulk_rate(round_trip_ms: u64) -> u64 {
    let mut run = LoadRun::new(Role::Sequencer);
    run.add_round_trip(round_trip_ms);
    run.offer_load(0, 2_000);
    (0..6_000).for_each(|_| run.run_millisecond(1_800 - run.pending.len()));
    let rate = run.get_commits_per_s(7_000..10_000);
    run.print_timeline(&format!("bulk load at {round_trip_ms} ms: {rate}/s"));
    rate
}

#[test]
fn bulk_load_uses_most_of_the_capacity_at_any_round_trip() {
    for round_trip_ms in [0, 20, 60] {
        assert!(measure_bulk_rate(round_trip_ms) >= MIN_OVERLOAD_RATE, "round_trip_ms is {round_trip_ms}");
    }
}

fn run_distant_cluster(round_trip_ms: u64) -> LoadRun {
    let mut run = LoadRun::new(Role::Sequencer);
    run.policy = AGGRESSIVE_POLICY;
    run.add_round_trip(round_trip_ms);
    run.offer_load(ORDINARY_RATE, 3_000);
    run.print_timeline(&format!("aggressive retries at {round_trip_ms} ms"));
    run
}

#[test]
fn aggressive_retries_do_not_multiply_the_work_of_a_distant_cluster() {
    let mut run = run_distant_cluster(100);
    assert!(run.get_commits_per_s(2_500..5_000) >= 3_800);
    assert!(run.get_counter("gateway_joined_retries") >= 15_000);
    assert!(run.get_counter("proxy_validated_requests") <= 21_000, "20,000 requests were sent");
    run.fixture.recover_and_verify();
}

fn verify_losses_of_capacity(cost_factors: &[u64]) {
    for &cost_factor in cost_factors {
        let mut run = LoadRun::new(Role::Sequencer);
        run.policy = AGGRESSIVE_POLICY;
        run.set_cost(Role::Sequencer, cost_factor * LIMITING_COST_US);
        run.offer_load(ORDINARY_RATE, 4_500);
        let (cancel_ms, rate) = (run.get_p99_ms(4_000..6_000, true), run.get_commits_per_s(4_000..6_000));
        run.print_timeline(&format!("{cost_factor} times the cost: {rate}/s, cancel p99 {cancel_ms} ms"));
        assert!(cancel_ms <= 250 && rate * cost_factor >= 4_000, "the leader has a long queue");
    }
}

/// A queue of 400 ms before the leader would cause an election, and each election would renew the queue.
#[test]
fn queue_stays_short_when_the_capacity_falls_below_the_ordinary_load() {
    verify_losses_of_capacity(&[2, 3]);
}

/// The grants wait in the leader's own queue, so the leases admit more than a second of work before they change. One run can be lucky.
#[test]
#[should_panic(expected = "the leader has a long queue")]
fn known_issue_elections_renew_the_queue_when_the_capacity_falls_to_a_fifth() {
    verify_losses_of_capacity(&[5, 6, 7, 8]);
}

#[test]
fn repeated_stalls_do_not_reduce_the_later_throughput() {
    let mut run = LoadRun::new(Role::Sequencer);
    for _ in 0..8 {
        let network = &mut run.fixture.cluster.network;
        network.intercept_messages(MessageFate::Hold, |envelope| {
            matches!(envelope.message, Message::Verdicts(_))
        });
        run.offer_load(ORDINARY_RATE, 230);
        run.fixture.cluster.release_held_messages();
        run.offer_load(ORDINARY_RATE, 20);
    }
    run.offer_load(ORDINARY_RATE, 2_000);
    run.print_timeline("repeated stalls");
    assert!(run.get_commits_per_s(4_000..5_000) >= 3_880 && run.compute_recovery_ms(4_000, 100) <= 1_000);
}
