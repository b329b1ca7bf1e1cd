//! Nodes that are alive but slow, and single lost messages, in a cluster with production intervals.

use folkring_sim::{BudgetRun, CrashKind, MILLISECOND, MessageFate, Microseconds, SECOND};
use folkring_wire::map::{LogSource, RelayTier};
use folkring_wire::{Message, NodeId, Role};

/// Too short for a node to count as dead.
const MACHINE_DELAY: Microseconds = 120 * MILLISECOND;
const MAX_NORMAL_LATENCY: Microseconds = 80 * MILLISECOND;

/// Each gateway receives a request every few milliseconds.
fn start_busy_cluster() -> BudgetRun {
    BudgetRun::new(40, 0.1)
}

fn delay_node(run: &mut BudgetRun, node_id: NodeId) {
    let cluster = &mut run.simulation.cluster;
    cluster.network.machine_delays.insert(cluster.hosts[&node_id].machine_id, MACHINE_DELAY);
}

pub fn get_counter(run: &BudgetRun, name: &str) -> usize {
    run.simulation.cluster.collect_counters().get(name).map_or(0, |&count| count as usize)
}

fn measure_max_latency(run: &mut BudgetRun, duration: Microseconds) -> Microseconds {
    *run.measure_traffic(duration).latencies.last().unwrap()
}

pub fn count_lagging_gateways(run: &mut BudgetRun, max_lag: Microseconds) -> usize {
    let revision = run.simulation.cluster.log.get_last_revision();
    run.measure_traffic(max_lag);
    let cluster = &run.simulation.cluster;
    cluster
        .map
        .list_nodes(Role::Gateway)
        .filter(|&gateway| cluster.get_status(gateway).unwrap().revision < revision)
        .count()
}

#[test]
fn only_the_children_of_a_slow_relay_leave_it() {
    let mut run = BudgetRun::new(380, 0.02);
    let map = run.simulation.cluster.map.clone();
    // A relay of each level, in different zones.
    for (height, gateway) in (1..=3).zip(map.list_write_gateways()) {
        let mut ancestors =
            std::iter::successors(Some(gateway), |child| map.nodes[child].log_sources[0].as_relay());
        let relay = ancestors.nth(height).unwrap();
        assert_eq!(map.nodes[&relay].role, Role::Relay(RelayTier::Feed));
        let child_count = map
            .nodes
            .values()
            .filter(|spec| spec.log_sources.first() == Some(&LogSource::Relay(relay)))
            .count();
        let previous_count = get_counter(&run, "stream_slow_source_switches");
        delay_node(&mut run, relay);
        run.measure_traffic(100 * MILLISECOND);
        assert_eq!(count_lagging_gateways(&mut run, MACHINE_DELAY / 2), 0, "height {height}");
        run.measure_traffic(4_200 * MILLISECOND);
        assert_eq!(count_lagging_gateways(&mut run, MACHINE_DELAY / 2), 0, "height {height}");
        assert_eq!(
            get_counter(&run, "stream_slow_source_switches") - previous_count,
            child_count,
            "height {height}"
        );
        assert!(measure_max_latency(&mut run, SECOND) < MAX_NORMAL_LATENCY, "height {height}");
    }
}

#[test]
fn gateways_leave_a_slow_proxy_and_return_after_it_recovers() {
    let mut run = start_busy_cluster();
    let map = run.simulation.cluster.map.clone();
    let proxy = map.list_nodes(Role::Proxy).next().unwrap();
    let count_requests =
        |run: &BudgetRun| run.simulation.cluster.get_process_counter(proxy, "proxy_validated_requests");
    delay_node(&mut run, proxy);
    assert!(measure_max_latency(&mut run, 1_500 * MILLISECOND) < SECOND);
    assert!(get_counter(&run, "gateway_hedged_batches") > 0);
    let request_count = count_requests(&run);
    assert!(measure_max_latency(&mut run, 2 * SECOND) < MAX_NORMAL_LATENCY);
    assert_eq!(count_requests(&run), request_count);

    run.simulation.cluster.network.clear_faults();
    run.simulation.run_for(20 * SECOND);
    run.measure_traffic(2 * SECOND);
    assert!(count_requests(&run) > request_count + 100);
    for gateway in map.list_nodes(Role::Gateway) {
        let counts = ["gateway_slow_path_switches", "gateway_proxy_switches"]
            .map(|name| run.simulation.cluster.get_process_counter(gateway, name));
        let switch_count = counts[0] + counts[1];
        let max_count = u64::from(map.nodes[&gateway].request_targets[0] == proxy);
        // A feed gateway probes its proxy only during its few reads.
        let min_count = if map.list_write_gateways().contains(&gateway) { max_count } else { 0 };
        assert!(
            (min_count..=max_count).contains(&switch_count),
            "gateway {gateway} has {switch_count} switches"
        );
    }
}

#[test]
fn lost_message_on_a_responsive_path_is_repeated_after_one_timeout() {
    let mut run = start_busy_cluster();
    let predicates: [fn(&Message) -> bool; 2] = [
        |message| matches!(message, Message::Submit { .. }),
        |message| matches!(message, Message::Responses { .. }),
    ];
    for is_selected in predicates {
        let mut fate = MessageFate::Drop;
        run.simulation.cluster.network.set_filter(move |envelope| match is_selected(&envelope.message) {
            true => std::mem::replace(&mut fate, MessageFate::Deliver),
            false => MessageFate::Deliver,
        });
        let latency = measure_max_latency(&mut run, 2 * SECOND);
        assert!((300 * MILLISECOND..450 * MILLISECOND).contains(&latency), "latency is {latency} us");
    }
    assert_eq!(get_counter(&run, "gateway_proxy_switches"), 0);
}

#[test]
fn closed_connection_fails_over_at_once_although_new_connections_are_slow() {
    let mut run = start_busy_cluster();
    run.measure_traffic(SECOND);
    let cluster = &mut run.simulation.cluster;
    (cluster.config.link_down_probability, cluster.network.connection_delay) = (1.0, 2 * SECOND);
    let spec = cluster.map.nodes[&cluster.list_nodes(Role::Gateway)[0]].clone();
    let LogSource::Relay(relay) = spec.log_sources[0] else { panic!("a gateway follows a relay") };
    [relay, spec.request_targets[0]]
        .into_iter()
        .for_each(|node_id| cluster.crash_node(node_id, CrashKind::Kill));
    assert!(measure_max_latency(&mut run, 500 * MILLISECOND) < 150 * MILLISECOND);
    assert_eq!(count_lagging_gateways(&mut run, MACHINE_DELAY / 2), 0);
    assert!(measure_max_latency(&mut run, 3 * SECOND) < MAX_NORMAL_LATENCY);
}
