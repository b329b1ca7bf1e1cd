use super::*;
use crate::CreditAccount;
use folkring_test_support::build_context;
use folkring_wire::{Role, Settings};

#[test]
fn new_leader_with_a_backlog_and_no_result_grants_the_minimum() {
    let context = &mut build_context(Role::Sequencer, Settings::default());
    let (mut controller, mut account) =
        (CreditController::new(context.now), CreditAccount::new(&context.settings));
    for now_ms in 0..3_000 {
        context.now = Instant(now_ms * 1_000);
        controller.record_demand(context, NodeId(1), account.take_demand(100_000), 0, Duration::ZERO);
    }
    assert_eq!(controller.grant().unwrap().credit_count, context.settings.min_in_flight_requests as u64);
}

/// The first results after the election are late and few.
#[test]
fn new_leader_continues_with_the_credits_of_its_predecessor() {
    let context = &mut build_context(Role::Sequencer, Settings::default());
    let mut controller = CreditController::new(Instant(5_000_000));
    let baseline = Baseline { weight_per_s: 100_000, latency_us: 10_000, ..Baseline::default() };
    for now_ms in 5_000..5_120 {
        context.now = Instant(now_ms * 1_000);
        let demand = Demand { weight: 100, completed_weight: 1, latency_sum_us: 90_000, baseline };
        controller.record_demand(context, NodeId(1), demand, 80, Duration::ZERO);
        let grant = controller.grant().unwrap();
        assert!((3_600..=4_000).contains(&grant.credit_count) && grant.lease_us < 25_000, "{grant:?}");
    }
}

#[test]
fn new_leader_keeps_the_rate_of_its_predecessors_congestion() {
    let context = &mut build_context(Role::Sequencer, Settings::default());
    context.now = Instant(5_000_000);
    let mut controller = CreditController::new(context.now);
    for max_weight_per_s in [None, Some(30_000), None] {
        let baseline = Baseline { max_weight_per_s, weight_per_s: 40_000, latency_us: 10_000 };
        let demand = Demand { weight: 100_000, baseline, ..Demand::default() };
        controller.record_demand(context, NodeId(1), demand, 0, Duration::ZERO);
    }
    let grant = controller.grant().unwrap();
    assert_eq!((grant.credit_count * 1_000 / grant.lease_us), 30, "{grant:?}");
}

#[test]
fn baseline_of_an_idle_cluster_gives_a_backlog_the_minimum() {
    let context = &mut build_context(Role::Sequencer, Settings::default());
    let mut controller = CreditController::new(Instant(5_000_000));
    let demand = Demand {
        weight: 100_000,
        baseline: Baseline { weight_per_s: 0, latency_us: 10_000, ..Baseline::default() },
        ..Demand::default()
    };
    for now_ms in 5_000..5_500 {
        context.now = Instant(now_ms * 1_000);
        controller.record_demand(context, NodeId(1), demand, 0, Duration::ZERO);
    }
    assert_eq!(controller.grant().unwrap().credit_count, context.settings.min_in_flight_requests as u64);
}

/// After a second without load, 20 writes per millisecond complete in 10 ms each.
#[test]
fn leases_guarantee_the_rate_of_a_planned_load_soon_after_its_start() {
    let context = &mut build_context(Role::Sequencer, Settings::default());
    let mut controller = CreditController::new(context.now);
    for now_ms in 1_000..1_200 {
        context.now = Instant(now_ms * 1_000);
        let demand =
            Demand { weight: 200, completed_weight: 20, latency_sum_us: 200_000, ..Demand::default() };
        controller.record_demand(context, NodeId(1), demand, 0, Duration::ZERO);
    }
    let grant = controller.grant().unwrap();
    assert!(grant.credit_count * 1_000 / grant.lease_us >= 20, "{grant:?}");
}

/// The load is 100 writes per millisecond at first, with a latency of 10 ms.
#[test]
fn burst_is_an_overload_even_without_a_reserve_but_a_loss_of_capacity_is_none() {
    for (offered_count, completed_count, is_overloaded) in
        [(150, 100, true), (100, 95, false), (150, 50, false)]
    {
        let context = &mut build_context(Role::Sequencer, Settings::default());
        let (mut controller, mut weight) = (CreditController::new(context.now), 1_000);
        for now_ms in 0..4_000 {
            context.now = Instant(now_ms * 1_000);
            let [offered_weight, completed_weight] =
                if now_ms < 3_000 { [100; 2] } else { [offered_count, completed_count] };
            weight += offered_weight - completed_weight;
            let latency_sum_us = completed_weight * 10_000;
            let demand = Demand { weight, completed_weight, latency_sum_us, ..Demand::default() };
            controller.record_demand(context, NodeId(1), demand, 0, Duration::ZERO);
        }
        assert_eq!(controller.is_overloaded(), is_overloaded, "{completed_count} of {offered_count}");
    }
}

/// From the third second on, the latency rises from 10 to 210 ms, and no drain lowers it.
#[test]
fn queue_of_a_saturated_role_does_not_become_the_base_latency() {
    for (load_percent, expected_us) in [(78, 30_000..30_001), (40, 100_000..210_000)] {
        let context = &mut build_context(Role::Sequencer, Settings::default());
        let mut controller = CreditController::new(context.now);
        for now_ms in 0..12_000_u64 {
            context.now = Instant(now_ms * 1_000);
            let latency_sum_us = 10_000 + 20 * now_ms.saturating_sub(2_000);
            let demand = Demand { weight: 100_000, completed_weight: 1, latency_sum_us, ..Demand::default() };
            controller.record_demand(context, NodeId(1), demand, load_percent, Duration::ZERO);
        }
        assert!(!controller.exceeds_plan(context));
        let grant = controller.grant().unwrap();
        assert!(expected_us.contains(&grant.baseline.latency_us), "{grant:?} at {load_percent}%");
    }
}

/// One gateway floods a cluster that acknowledges any load after 10 ms, but applies only 100 writes per millisecond.
#[test]
fn replicas_that_limit_the_throughput_stay_less_than_a_second_behind() {
    let context = &mut build_context(Role::Sequencer, Settings::default());
    let (mut controller, mut account) =
        (CreditController::new(context.now), CreditAccount::new(&context.settings));
    let (mut admitted_counts, mut backlogs) = (Vec::new(), vec![0_usize; 200]);
    for now_ms in 0..20_000_usize {
        context.now = Instant(now_ms as u64 * 1_000);
        if let Some(admitted_ms) = now_ms.checked_sub(10) {
            account.record_result(
                Instant(admitted_ms as u64 * 1_000),
                Duration::from_millis(10),
                admitted_counts[admitted_ms],
            );
            account.record_leader_result();
        }
        account.end_leases(context, false);
        let (offered_count, mut admitted_count) = (if now_ms < 2_000 { 50 } else { 250 }, 0);
        while admitted_count < offered_count && account.has_credit() {
            account.take_credits(context.now, 1);
            admitted_count += 1;
        }
        admitted_counts.push(admitted_count);
        backlogs.push((backlogs[now_ms + 199] + admitted_count).saturating_sub(100));
        // The replicas' report is 200 ms old.
        let replica_lag = Duration::from_millis(backlogs[now_ms] as u64 / 100 + 200);
        let demand = account.take_demand(250 * (offered_count - admitted_count));
        controller.record_demand(context, NodeId(1), demand, 0, replica_lag);
        account.grant = controller.grant().unwrap_or(account.grant);
    }
    let (minimum, maximum) = (backlogs[2_500..].iter().min(), backlogs.iter().max());
    assert!(
        minimum > Some(&0) && maximum < Some(&80_000),
        "the backlog ranges from {minimum:?} to {maximum:?}"
    );
}

/// Gives a controller 100 results of 20 ms per millisecond for 3 s, and then those of `get_results` for `duration_ms`.
/// Returns the least rate that the leases guarantee meanwhile, per millisecond.
fn measure_least_rate(duration_ms: u64, load_percent: u8, mut get_results: impl FnMut(u64) -> Demand) -> u64 {
    let context = &mut build_context(Role::Sequencer, Settings::default());
    let mut map = folkring_wire::ClusterMap::clone(context.map());
    (map.version, map.extension.layout.plan.load.requests_per_s) = (map.version + 1, 150_000);
    context.update_map(&map.into());
    let mut controller = CreditController::new(context.now);
    let rates = (0..3_000 + duration_ms).filter_map(|now_ms| {
        context.now = Instant(now_ms * 1_000);
        let demand = now_ms.checked_sub(3_000).map_or(build_demand(2_000, 100, 20), &mut get_results);
        controller.record_demand(context, NodeId(1), demand, load_percent, Duration::ZERO);
        let grant = controller.grant().filter(|_| now_ms >= 3_200)?;
        Some(grant.credit_count * 1_000 / grant.lease_us)
    });
    rates.min().unwrap()
}

fn build_demand(weight: u64, completed_weight: u64, latency_ms: u64) -> Demand {
    Demand {
        weight,
        completed_weight,
        latency_sum_us: completed_weight * latency_ms * 1_000,
        ..Demand::default()
    }
}

/// Nothing completes for 500 ms. The backlog then completes at three times the load, oldest first.
#[test]
fn backlog_of_a_stall_is_no_congestion() {
    let rate = measure_least_rate(1_500, 40, |elapsed_ms| match elapsed_ms {
        ..500 => build_demand(2_000, 0, 0),
        500..750 => build_demand(2_000, 300, 520 - 2 * (elapsed_ms - 500)),
        _ => build_demand(2_000, 100, 20),
    });
    assert!(rate >= 100, "the leases guarantee {rate} writes per millisecond");
}

/// A twentieth of the results are from a gateway that was cut off for 20 s.
#[test]
fn old_results_of_a_returning_gateway_are_no_congestion() {
    let mut account = CreditAccount::new(&Settings::default());
    let rate = measure_least_rate(500, 40, |elapsed_ms| {
        account.record_completion(Duration::from_millis(20), 100);
        account.record_completion(Duration::from_millis(20_000 + elapsed_ms), 5);
        account.take_demand(2_000)
    });
    assert!(rate >= 100, "the leases guarantee {rate} writes per millisecond");
}

/// The burst is as large as the plan, and makes the credits scarce.
#[test]
fn leases_exceed_a_planned_burst_while_no_role_is_saturated() {
    let rate = measure_least_rate(1_000, 60, |_| build_demand(20_000, 150, 30));
    assert!(rate >= 180, "the leases guarantee {rate} writes per millisecond");
}

#[test]
fn plan_has_room_for_bursts_when_the_gateways_have_no_stale_filter() {
    for (has_filters, weight_per_s, expected) in
        [(true, 90_000, true), (false, 90_000, false), (false, 130_000, true)]
    {
        let context = &mut build_context(Role::Sequencer, Settings::default());
        let mut map = folkring_wire::ClusterMap::clone(context.map());
        (map.version, map.extension.wide.write_gateways_follow_log) = (map.version + 1, has_filters);
        map.extension.layout.plan.load.requests_per_s = 85_000;
        context.update_map(&map.into());
        let mut controller = CreditController::new(context.now);
        controller.inherit_baseline(Baseline { weight_per_s, ..Baseline::default() });
        assert_eq!(
            controller.exceeds_plan(context),
            expected,
            "{weight_per_s} writes/s, has_filters {has_filters}"
        );
    }
}
