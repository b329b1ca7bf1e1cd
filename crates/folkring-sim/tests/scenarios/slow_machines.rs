//! No single slow machine slows the cluster, and nothing flaps when all machines are slow or far apart.
//!
//! Hops and syncs take as long as on one-core machines. All times are virtual.

mod spells;

use folkring_sim::{BudgetRun, Cluster, MILLISECOND, Microseconds, SECOND, Simulation, SimulationConfig};
use folkring_wire::{MachineId, NodeId, Role};

use crate::slow_nodes::{count_lagging_gateways, get_counter};

const MACHINE_COUNT: usize = 40;

#[derive(Clone, Copy, Debug)]
enum Fault {
    SendDelayMs(u64),
    PacketLoss(f64),
    /// The share of its undisturbed traffic, in both directions together, that the machine can send.
    Bandwidth(f64),
    StolenShare(f64),
    DiskDelayMs(u64),
}

const FAULTS: [Fault; 6] = [
    Fault::SendDelayMs(20),
    Fault::SendDelayMs(60),
    Fault::PacketLoss(0.03),
    Fault::Bandwidth(0.3),
    Fault::StolenShare(0.5),
    // A sync at 15 IOPS.
    Fault::DiskDelayMs(600),
];

fn start_cluster(seed: u64, machine_count: usize) -> BudgetRun {
    start_configured_cluster(seed, machine_count, |_| {})
}

fn start_configured_cluster(
    seed: u64,
    machine_count: usize,
    configure: fn(&mut SimulationConfig),
) -> BudgetRun {
    let mut config = SimulationConfig {
        seed,
        maximum_network_latency: 1_500,
        maximum_disk_latency: 2 * MILLISECOND,
        maximum_poll_delay: 300,
        ..BudgetRun::build_config(machine_count)
    };
    config.settings.batch_interval_us = 5_000;
    configure(&mut config);
    BudgetRun::from_simulation(Simulation::new(config), 0.1)
}

fn measure_p99(run: &mut BudgetRun) -> Microseconds {
    let latencies = run.measure_traffic(SECOND).latencies;
    latencies.get(latencies.len() * 99 / 100).copied().unwrap_or(SECOND)
}

/// Call it after one second of measurement.
fn inject_fault(cluster: &mut Cluster, machine_id: MachineId, fault: Fault) {
    let network = &mut cluster.network;
    match fault {
        Fault::SendDelayMs(delay_ms) => _ = network.machine_delays.insert(machine_id, delay_ms * MILLISECOND),
        Fault::PacketLoss(probability) => cluster.set_packet_loss(machine_id, probability),
        Fault::DiskDelayMs(delay_ms) => _ = cluster.disk_delays.insert(machine_id, delay_ms * MILLISECOND),
        Fault::Bandwidth(share) => {
            network.limit_bandwidth(machine_id, network.traffic[&machine_id].byte_count as f64 * 8e-6 * share)
        }
        Fault::StolenShare(share) => {
            network.add_stalls(machine_id, cluster.now..cluster.now + 60 * SECOND, share)
        }
    }
}

/// Requires that from 2 s after each fault, every second's p99 is within twice that before it, and no feed lags.
fn verify_faults(select_node: fn(&Cluster) -> NodeId, expected_change_count: usize) {
    for (seed, fault) in (0..).zip(FAULTS) {
        let mut run = start_cluster(seed, MACHINE_COUNT);
        let quiet_p99 = measure_p99(&mut run);
        let cluster = &mut run.simulation.cluster;
        let spec = cluster.map.nodes[&select_node(cluster)].clone();
        inject_fault(cluster, spec.machine_id, fault);
        let p99s = [(); 4].map(|()| measure_p99(&mut run));
        let change_count = get_counter(&run, "sequencer_elections_won") - 1;
        let description = format!(
            "{:?}, {fault:?}: p99 {quiet_p99} us, then {p99s:?}; {change_count} changes of leader",
            spec.role
        );
        println!("{description}");
        assert!(p99s[2..].iter().all(|&p99| p99 <= 2 * quiet_p99), "{description}");
        assert_eq!(count_lagging_gateways(&mut run, 20 * MILLISECOND), 0, "{description}");
        assert_eq!(change_count, expected_change_count, "{description}");
    }
}

#[test]
fn slow_leader_is_replaced() {
    verify_faults(|cluster| cluster.find_leader().unwrap(), 1);
}

/// The connections stall as in TCP's retransmission timeouts, but no counter tells the leader so.
#[test]
fn leader_whose_outgoing_connections_stall_is_replaced() {
    let mut run = start_cluster(0, MACHINE_COUNT);
    let leader = run.simulation.cluster.find_leader().unwrap();
    for _ in 0..5 {
        let network = &mut run.simulation.cluster.network;
        network.intercept_messages(folkring_sim::MessageFate::Hold, move |envelope| envelope.from == leader);
        run.measure_traffic(200 * MILLISECOND);
        run.simulation.cluster.release_held_messages();
        run.measure_traffic(150 * MILLISECOND);
    }
    assert_eq!(get_counter(&run, "sequencer_elections_won"), 2);
    assert_ne!(run.simulation.cluster.find_leader(), Some(leader));
}

#[test]
fn slow_follower_is_bypassed() {
    verify_faults(|cluster| cluster.map.select_follower(0, cluster.find_leader().unwrap()), 0);
}

#[test]
fn followers_do_not_report_the_stalls_of_their_forwarder_as_their_own() {
    let mut run = start_cluster(0, MACHINE_COUNT);
    let cluster = &mut run.simulation.cluster;
    let mut followers = cluster.list_nodes(Role::Sequencer);
    followers.retain(|&node_id| Some(node_id) != cluster.find_leader());
    let last_follower = followers.pop().unwrap();
    for follower in followers {
        inject_fault(cluster, cluster.hosts[&follower].machine_id, Fault::StolenShare(0.1));
    }
    for _ in 0..3 {
        run.measure_traffic(SECOND);
        assert!(run.simulation.cluster.get_process_counter(last_follower, "own_delay_us") < 2_000);
    }
}

#[test]
fn slow_proxy_is_bypassed() {
    verify_faults(|cluster| cluster.find_busiest_proxy().unwrap(), 0);
}

#[test]
fn slow_relay_is_bypassed() {
    verify_faults(
        |cluster| cluster.map.nodes[&cluster.map.list_write_gateways()[0]].log_sources[0].as_relay().unwrap(),
        0,
    );
}

#[test]
fn slow_storage_machine_is_outvoted() {
    verify_faults(|cluster| cluster.map.shards[0].replicas[0], 0);
}

#[test]
fn jobs_without_a_majority_leave_machines_with_stolen_time_within_seconds() {
    // A smaller cluster has no standby proxy.
    let mut run = start_cluster(0, 100);
    let quiet_p99 = measure_p99(&mut run);
    let list_exposed_nodes = |cluster: &Cluster| {
        let mut proxies = cluster.list_nodes(Role::Proxy);
        proxies.retain(|proxy| !cluster.map.layout().standby_proxies.contains(proxy));
        [Vec::from_iter(cluster.find_leader()), proxies, cluster.map.list_write_gateways()]
    };
    let cluster = &mut run.simulation.cluster;
    let before = list_exposed_nodes(cluster);
    for node_ids in &before {
        inject_fault(cluster, cluster.hosts[&node_ids[0]].machine_id, Fault::StolenShare(0.25));
    }
    let p99s = [(); 8].map(|()| measure_p99(&mut run));
    println!("a quarter is stolen: p99 {quiet_p99} us, then {p99s:?}");
    for (before, after) in before.iter().zip(list_exposed_nodes(&run.simulation.cluster)) {
        assert_eq!(Vec::from_iter(before.iter().filter(|node_id| !after.contains(node_id))), [&before[0]]);
    }
    assert!(p99s[7] < quiet_p99 * 5 / 4);
}

#[test]
fn dead_node_is_replaced_although_no_leader_lasts_for_the_replacement_delay() {
    let mut run = BudgetRun::new(40, 0.01);
    let proxy = run.simulation.cluster.list_nodes(Role::Proxy)[0];
    run.simulation.cluster.crash_node(proxy, folkring_sim::CrashKind::PowerLoss);
    for _ in 0..8 {
        let cluster = &mut run.simulation.cluster;
        cluster.network.clear_faults();
        inject_fault(
            cluster,
            cluster.hosts[&cluster.find_leader().unwrap()].machine_id,
            Fault::SendDelayMs(20),
        );
        run.measure_traffic(5 * SECOND);
    }
    assert_eq!(get_counter(&run, "sequencer_handovers"), 8);
    assert!(!run.simulation.cluster.map.nodes.contains_key(&proxy));
}

#[test]
fn handover_pauses_clearing_for_a_few_round_trips() {
    let mut run = start_cluster(0, MACHINE_COUNT);
    let cluster = &mut run.simulation.cluster;
    inject_fault(cluster, cluster.hosts[&cluster.find_leader().unwrap()].machine_id, Fault::SendDelayMs(6));
    let [latency_before, latency_during] = [0, 1].map(|expected_handover_count| {
        let latencies = run.measure_traffic((1 + 3 * expected_handover_count) * SECOND).latencies;
        assert_eq!(get_counter(&run, "sequencer_handovers") as u64, expected_handover_count);
        *latencies.last().unwrap()
    });
    println!(
        "the slowest write took {latency_before} us before the handover, and {latency_during} us during it"
    );
    assert!(latency_during < latency_before + 20 * MILLISECOND);
    assert_eq!(get_counter(&run, "gateway_proxy_switches") + get_counter(&run, "gateway_overdue_resends"), 0);
}

const SWITCH_COUNTERS: [&str; 4] = [
    "sequencer_handovers",
    "sequencer_takeovers",
    "gateway_slow_path_switches",
    "stream_slow_source_switches",
];

#[test]
fn distant_failure_domains_cost_at_most_four_round_trips_and_cause_no_switch() {
    for round_trip in [2 * MILLISECOND, 20 * MILLISECOND] {
        let mut run = start_cluster(0, MACHINE_COUNT);
        let quiet_p99 = measure_p99(&mut run);
        let Cluster { map, network, .. } = &mut run.simulation.cluster;
        for (&sender, machine) in &map.machines {
            let remote = map.machines.iter().filter(|(_, other)| other.zone != machine.zone);
            network.link_delays.extend(remote.map(|(&recipient, _)| ((sender, recipient), round_trip / 2)));
        }
        let p99s = [(); 6].map(|()| measure_p99(&mut run));
        println!("round trip {round_trip} us: p99 {quiet_p99} us, then {p99s:?}");
        assert!(p99s[2..].iter().all(|&p99| p99 <= quiet_p99 + 4 * round_trip));
        assert_eq!(SWITCH_COUNTERS.map(|name| get_counter(&run, name)), [0; 4]);
    }
}

#[test]
fn roles_stay_when_all_machines_are_slow() {
    for (fault, max_counts) in [(Fault::SendDelayMs(20), [0; 4]), (Fault::StolenShare(0.3), [1, 1, 10, 10])] {
        let mut run = start_cluster(0, MACHINE_COUNT);
        let cluster = &mut run.simulation.cluster;
        cluster.map.clone().machines.keys().for_each(|&machine_id| inject_fault(cluster, machine_id, fault));
        run.measure_traffic(10 * SECOND);
        let counts = SWITCH_COUNTERS.map(|name| get_counter(&run, name));
        println!("{fault:?}: {SWITCH_COUNTERS:?} are {counts:?}");
        assert!(counts.iter().zip(max_counts).all(|(&count, max_count)| count <= max_count));
        assert!(counts[0] + counts[1] <= 1, "the leader changed more than once");
    }
}
