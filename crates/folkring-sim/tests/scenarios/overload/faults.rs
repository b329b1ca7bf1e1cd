//! Faults of a large cluster whose clients retry. Run with `--nocapture` for the figures in `journal/saturated-links.md`.
//!
//! A repeated write costs a shard far more than a new one, so these tests also bound the repetitions.

use folkring_sim::{Cluster, CrashKind, MessageFate, SECOND};
use folkring_wire::admin::AdminCommand;
use folkring_wire::{MachineId, Message, NodeId, Role};

use super::load_run::{
    AGGRESSIVE_POLICY, LIMITING_COST_US, LoadRun, ORDINARY_RATE, RetryPolicy, WORKLOAD_POLICY,
};

const FAULT_START_MS: u64 = 2_000;
/// 30 and 60 Mbit/s, as shares of what the leader sends and receives at scale 1.
const BANDWIDTH_SHARES: [f64; 2] = [0.29, 0.58];

fn find_leader(cluster: &Cluster) -> NodeId {
    cluster.find_leader().unwrap()
}

fn describe_repetitions(run: &LoadRun) -> String {
    let names = [
        "sequencer_elections_won",
        "gateway_proxy_switches",
        "gateway_overdue_resends",
        "gateway_overload_refusals",
        "proxy_cache_id_misses",
        "proxy_shard_validations",
    ];
    names.map(|name| format!("{name} {}", run.get_counter(name))).join(", ")
}

/// Returns the run after 4 s of the limit, and the time until its p99 is within twice that before the limit.
fn limit_bandwidth(
    mut run: LoadRun,
    select_node: fn(&Cluster) -> NodeId,
    share: f64,
    policy: RetryPolicy,
) -> (LoadRun, u64) {
    run.policy = policy;
    run.offer_load(ORDINARY_RATE, FAULT_START_MS - 1_000);
    run.fixture.cluster.network.traffic.clear();
    run.offer_load(ORDINARY_RATE, 1_000);
    let cluster = &mut run.fixture.cluster;
    let [leader_machine, machine_id] =
        [find_leader, select_node].map(|select| cluster.hosts[&select(cluster)].machine_id);
    let mbit_per_s = cluster.network.traffic[&leader_machine].byte_count as f64 * 8e-6 * share;
    cluster.network.limit_bandwidth(machine_id, mbit_per_s);
    run.offer_load(ORDINARY_RATE, 4_000);
    let recovery_ms = run.compute_recovery_ms(FAULT_START_MS, 2 * run.get_p99_ms(1_000..1_900, false));
    run.print_timeline(&format!("share {share}: recovery {recovery_ms} ms, {}", describe_repetitions(&run)));
    (run, recovery_ms)
}

fn list_cases() -> impl Iterator<Item = (u64, (f64, RetryPolicy))> {
    let policies = [WORKLOAD_POLICY, AGGRESSIVE_POLICY];
    (0..).zip(BANDWIDTH_SHARES.into_iter().flat_map(move |share| policies.map(|policy| (share, policy))))
}

#[test]
pub fn leader_with_a_saturated_link_is_replaced_before_any_write_fails() {
    for (seed, (share, policy)) in list_cases().chain([(4, (0.1, WORKLOAD_POLICY))]) {
        let run = LoadRun::start_large_cluster(seed, 1);
        let (run, recovery_ms) = limit_bandwidth(run, find_leader, share, policy);
        assert!(recovery_ms <= 1_500 && run.finished.iter().all(|write| write.is_committed));
        assert!(run.get_counter("gateway_overdue_resends") == 0);
    }
}

#[test]
fn no_other_role_keeps_depending_on_a_saturated_link() {
    let selectors: [fn(&Cluster) -> NodeId; 4] = [
        |cluster| cluster.map.select_follower(0, find_leader(cluster)),
        |cluster| cluster.find_busiest_proxy().unwrap(),
        |cluster| {
            cluster.map.nodes[&cluster.find_busiest_proxy().unwrap()].log_sources[0].as_relay().unwrap()
        },
        |cluster| cluster.map.shards[0].replicas[0],
    ];
    for (seed, select_node) in (0..).zip(selectors) {
        // This is too little even for one copy of the log.
        let (_, recovery_ms) =
            limit_bandwidth(LoadRun::start_large_cluster(seed, 1), select_node, 0.1, AGGRESSIVE_POLICY);
        assert!(recovery_ms <= 2_000);
    }
}

pub fn cut_off_machine(cluster: &mut Cluster, machine_id: MachineId) {
    let others = cluster.map.machines.keys().filter(|&&other| other != machine_id);
    cluster
        .network
        .blocked_links
        .extend(others.flat_map(|&other| [(machine_id, other), (other, machine_id)]));
}

pub fn cut_power(cluster: &mut Cluster, machine_id: MachineId) {
    cluster.config.link_down_probability = 0.0;
    for node_id in cluster.list_machine_nodes(machine_id) {
        cluster.crash_node(node_id, CrashKind::PowerLoss);
    }
}

/// The leader fails 200 ms into one second of `burst_rate`. Returns the pause of clearing and the recovery time.
fn fail_leader_during_burst(
    mut run: LoadRun,
    burst_rate: usize,
    inject_fault: impl FnOnce(&mut LoadRun, MachineId),
) -> (u64, u64) {
    run.offer_load(ORDINARY_RATE, FAULT_START_MS - 200);
    run.offer_load(burst_rate, 200);
    let machine_id = run.fixture.cluster.hosts[&find_leader(&run.fixture.cluster)].machine_id;
    inject_fault(&mut run, machine_id);
    run.offer_load(burst_rate, 800);
    run.offer_load(ORDINARY_RATE, 2_700);
    let pause_ms = run.find_longest_gap_ms(0);
    let recovery_ms = run.compute_recovery_ms(FAULT_START_MS, 125);
    run.print_timeline(&format!(
        "pause {pause_ms} ms, recovery {recovery_ms} ms, {}",
        describe_repetitions(&run)
    ));
    (pause_ms, recovery_ms)
}

#[test]
pub fn leader_that_fails_during_a_burst_costs_at_most_100_ms() {
    for (seed, fail_machine) in (0..).zip([cut_power, cut_off_machine]) {
        let mut run = LoadRun::start_large_cluster(seed, 1);
        // A real leader carries about four times scale 1.
        run.set_cost(Role::Sequencer, 60);
        let (pause_ms, recovery_ms) =
            fail_leader_during_burst(run, ORDINARY_RATE * 3 / 2, |run, machine_id| {
                fail_machine(&mut run.fixture.cluster, machine_id)
            });
        assert!(pause_ms <= 100 && recovery_ms <= 100);
    }
}

#[test]
pub fn backlog_of_a_burst_beyond_the_leaders_capacity_is_gone_within_a_second() {
    // The leader can take 1.4 or 1.3 times the ordinary load.
    for cost in [175, 190] {
        let mut run = LoadRun::start_large_cluster(0, 1);
        run.set_cost(Role::Sequencer, cost);
        run.offer_load(ORDINARY_RATE, 3_000);
        run.offer_load(ORDINARY_RATE * 3 / 2, 1_000);
        run.offer_load(ORDINARY_RATE, 3_500);
        let recovery_ms = run.compute_recovery_ms(4_000, 100);
        run.print_timeline(&format!(
            "burst {cost}: recovery {recovery_ms} ms, {}",
            describe_repetitions(&run)
        ));
        assert!(recovery_ms <= 1_000, "the backlog lasts {recovery_ms} ms");
    }
}

#[test]
pub fn load_that_saturates_any_leader_causes_at_most_one_handover() {
    let mut run = LoadRun::start_large_cluster(0, 1);
    run.set_cost(Role::Sequencer, 220);
    run.offer_load(ORDINARY_RATE, 10_000);
    run.print_timeline(&format!("no reserve: {}", describe_repetitions(&run)));
    assert!(run.get_counter("sequencer_handovers") <= 1);
}

#[test]
pub fn leader_with_a_growing_delay_is_replaced_once_whatever_its_cpu_load() {
    for cost_us in [20, 190] {
        let mut run = LoadRun::start_large_cluster(0, 1);
        run.set_cost(Role::Sequencer, cost_us);
        run.offer_load(ORDINARY_RATE, 3_000);
        let cluster = &mut run.fixture.cluster;
        let machine_id = cluster.hosts[&find_leader(cluster)].machine_id;
        // Each step is too small for an election timeout.
        for delay_ms in (1..=10).map(|step| 70 * step) {
            run.fixture.cluster.network.machine_delays.insert(machine_id, delay_ms * SECOND / 1_000);
            run.offer_load(ORDINARY_RATE, 70);
        }
        run.offer_load(ORDINARY_RATE, 1_500);
        let counts =
            ["sequencer_elections_won", "gateway_overload_refusals"].map(|name| run.get_counter(name));
        assert_eq!(counts, [2, 0], "cost_us {cost_us}");
    }
}

#[test]
fn replaced_follower_supplies_its_subscribers_until_it_leaves_the_map() {
    let mut run = LoadRun::start_large_cluster(0, 1);
    let cluster = &run.fixture.cluster;
    let follower = cluster.map.select_follower(0, find_leader(cluster));
    let (machine_id, initial_count) =
        (cluster.hosts[&follower].machine_id, run.get_counter("stream_alternate_subscriptions"));
    crate::elasticity::run_command(&mut run.fixture, AdminCommand::DrainMachine { machine_id });
    while run.fixture.cluster.map.nodes.contains_key(&follower) {
        assert!(run.now_ms < 20_000, "the follower is still in the map");
        run.offer_load(1, 100);
    }
    run.offer_load(1, 500);
    assert_eq!(run.get_counter("stream_alternate_subscriptions"), initial_count);
}

#[test]
pub fn gateways_resend_nothing_while_the_shards_do_not_sync() {
    let mut run = LoadRun::start_large_cluster(0, 1);
    run.offer_load(ORDINARY_RATE, FAULT_START_MS);
    run.fixture.cluster.network.intercept_messages(MessageFate::Hold, |envelope| {
        matches!(envelope.message, Message::Durable(_) | Message::Synced(_))
    });
    run.offer_load(ORDINARY_RATE, 800);
    run.fixture.cluster.release_held_messages();
    run.offer_load(ORDINARY_RATE, 1_500);
    let recovery_ms = run.compute_recovery_ms(FAULT_START_MS + 800, 100);
    run.print_timeline(&format!("stalled shards: recovery {recovery_ms} ms, {}", describe_repetitions(&run)));
    assert!(run.get_counter("gateway_proxy_switches") == 0 && recovery_ms <= 500);
}

#[test]
fn large_cluster_recovers_from_the_loss_of_its_leader_and_every_twentieth_machine() {
    // The leader can take 1.6 times the ordinary load, so in a burst its backlog hardly shrinks. With seed 3, the proxies'
    // caches lag after the election.
    for (seed, rate, max_recovery_ms) in [(0, ORDINARY_RATE, 300), (3, ORDINARY_RATE * 3 / 2, 600)] {
        let mut run = LoadRun::start_large_cluster(seed, 10);
        run.set_cost(Role::Sequencer, LIMITING_COST_US);
        let (pause_ms, recovery_ms) = fail_leader_during_burst(run, rate, |run, leader_machine| {
            let cluster = &mut run.fixture.cluster;
            let machines = cluster.map.machines.clone();
            let same_zone = machines.keys().filter(|&id| machines[id].zone == machines[&leader_machine].zone);
            same_zone
                .step_by(7)
                .chain([&leader_machine])
                .for_each(|&machine_id| cut_power(cluster, machine_id));
            let running =
                cluster.map.list_write_gateways().into_iter().filter(|&gateway| cluster.is_running(gateway));
            run.fixture.gateways = running.collect();
        });
        assert!(pause_ms <= 100 && recovery_ms <= max_recovery_ms);
    }
}

#[test]
pub fn credits_delay_few_writes_when_the_planned_load_starts_on_machines_that_stall() {
    let mut run = LoadRun::start_large_cluster(0, 1);
    run.add_round_trip(6);
    let Cluster { map, network, now, .. } = &mut run.fixture.cluster;
    map.machines.keys().for_each(|&machine_id| network.add_stalls(machine_id, *now..*now + 5 * SECOND, 0.15));
    run.offer_load(2 * ORDINARY_RATE, 4_000);
    let delayed_count = run.get_counter("gateway_delayed_writes");
    println!("start of the load: {delayed_count} delayed writes");
    assert!(delayed_count < 1_000, "{delayed_count} of 32,000 writes waited for a credit");
}
