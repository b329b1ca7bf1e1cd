//! Rolling restarts of whole clusters under load, with production intervals.

use std::collections::BTreeSet;

use folkring_sim::{
    BudgetRun, MILLISECOND, MessageFate, Microseconds, PlannedStop, SECOND, Simulation, SimulationConfig,
};
use folkring_topology::plan_restart_wave;
use folkring_wire::{Message, Role, ShardId};

use crate::fixture::run_scenario;
use crate::slow_nodes::get_counter;

const MAX_GAP: Microseconds = 100 * MILLISECOND;
const STEP: Microseconds = 5 * MILLISECOND;
const DOWNTIME: Microseconds = 300 * MILLISECOND;

fn restart_all_machines(run: &mut BudgetRun) {
    let mut pending = BTreeSet::from_iter(run.simulation.cluster.map.machines.keys().copied());
    while !pending.is_empty() {
        let cluster = &mut run.simulation.cluster;
        let wave = plan_restart_wave(&cluster.map, &pending, cluster.find_leader());
        pending.retain(|machine_id| !wave.contains(machine_id));
        println!("{} us: wave {wave:?}", cluster.now);
        let mut stop = PlannedStop::new(cluster, &wave);
        while !stop.poll(&mut run.simulation.cluster) {
            run.submit_requests(MILLISECOND);
        }
        run.submit_requests(DOWNTIME);
        let cluster = &mut run.simulation.cluster;
        cluster.list_nodes_of_machines(&wave).into_iter().for_each(|node_id| cluster.restart_node(node_id));
        let deadline = cluster.now + 100 * DOWNTIME;
        while !run.simulation.cluster.are_all_nodes_ready() {
            assert!(run.simulation.cluster.now < deadline, "{}", run.simulation.cluster.describe_nodes());
            run.submit_requests(STEP);
        }
    }
}

fn start_load(configure: impl Fn(&mut SimulationConfig)) -> BudgetRun {
    let mut config = BudgetRun::build_config(40);
    (config.link_down_probability, config.counts_traffic) = (1.0, false);
    configure(&mut config);
    let mut run = BudgetRun::from_simulation(Simulation::new(config), 0.01);
    run.uses_client_library = true;
    // Until then the controller takes no node for impaired.
    run.submit_requests(5_000 * MILLISECOND);
    run
}

fn verify_rolling_restart(configure: impl Fn(&mut SimulationConfig)) {
    let mut run = start_load(configure);
    let (started_at, map) = (run.simulation.cluster.now, run.simulation.cluster.map.clone());
    restart_all_machines(&mut run);
    run.submit_requests(2_000 * MILLISECOND);
    run.simulation.run_for(1_000 * MILLISECOND);

    let (gap, start) = run.simulation.measure_longest_gap(started_at);
    println!("the longest gap is {gap} us, from {start} us");
    assert!(gap < MAX_GAP, "no commit for {gap} us after {start} us");
    assert_eq!(run.simulation.cluster.map.version, map.version);
    assert_eq!(["sequencer_handovers", "sequencer_takeovers"].map(|name| get_counter(&run, name)), [1, 0]);
    run.simulation.recover_and_verify();
}

#[test]
fn inline_cluster_restarts_without_a_gap_or_a_new_map() {
    verify_rolling_restart(|_| {});
    verify_rolling_restart(|config| config.machine_count = 3);
}

#[test]
fn single_chain_of_followers_restarts_without_a_gap_or_a_new_map() {
    verify_rolling_restart(|config| config.settings.single_chain_bytes_per_s = 0);
}

#[test]
fn wide_cluster_restarts_without_a_gap_or_a_new_map() {
    verify_rolling_restart(|config| config.set_wide_layout(2, 2));
}

/// A write needs two of a shard's three replicas, and later writes wait until it is stable.
#[test]
#[should_panic(expected = "the stall during the restart")]
fn known_issue_stall_of_a_second_storage_machine_pauses_clearing_during_a_restart() {
    let mut run = start_load(|config| config.set_wide_layout(2, 2));
    let map = run.simulation.cluster.map.clone();
    let replicas = map.get_replicas(ShardId(0));
    let [restarted, stalled, _] = replicas.map(|node_id| map.nodes[&node_id].machine_id);
    let measure_gap_of_stall = |run: &mut BudgetRun| {
        let started_at = run.simulation.cluster.now;
        for (is_paused, duration) in [(true, 200 * MILLISECOND), (false, SECOND)] {
            let cluster = &mut run.simulation.cluster;
            cluster.list_machine_nodes(stalled).into_iter().for_each(|id| cluster.set_paused(id, is_paused));
            run.submit_requests(duration);
        }
        run.simulation.run_for(500 * MILLISECOND);
        run.simulation.measure_longest_gap(started_at).0
    };
    let gap = measure_gap_of_stall(&mut run);
    assert!(gap < MAX_GAP, "the stall alone caused a gap of {gap} us");
    assert!(PlannedStop::new(&mut run.simulation.cluster, &[restarted]).poll(&mut run.simulation.cluster));
    let gap = measure_gap_of_stall(&mut run);
    assert!(gap < MAX_GAP, "the stall during the restart caused a gap of {gap} us");
}

#[test]
fn restarted_proxy_is_healthy_but_not_ready_until_its_cache_is_warm() {
    run_scenario(|fixture| {
        let proxy = fixture.cluster.list_nodes(Role::Proxy)[0];
        fixture.intercept_messages(MessageFate::Hold, move |envelope| {
            envelope.to == proxy && matches!(envelope.message, Message::Validated { .. })
        });
        fixture.cycle_power([proxy]);
        fixture.run_for(5 * SECOND);
        assert!(fixture.cluster.is_healthy());
        assert_eq!(
            fixture.cluster.get_node(proxy).unwrap().find_readiness_problem().unwrap(),
            "filling its cache"
        );
        fixture.cluster.release_held_messages();
        fixture.run_for(SECOND);
        assert!(fixture.cluster.are_all_nodes_ready());
    });
}
