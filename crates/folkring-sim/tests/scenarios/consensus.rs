//! Elections and linearizable reads under partitions, pauses and disk stalls.

use folkring_book::OfferStatus;
use folkring_gateway::ReadResponse;
use folkring_sim::{CrashKind, MILLISECOND, MessageFate, SECOND, Simulation, SimulationConfig};
use folkring_wire::{Message, Role};

use crate::fixture::{Fixture, expect_commit, run_scenario};

#[test]
fn deposed_leader_confirms_no_read_with_delayed_replies() {
    run_scenario(|fixture| {
        let leader = fixture.list_sequencers()[0];
        let machine_id = fixture.get_machine(leader);
        let gateway =
            fixture.gateways.iter().copied().find(|&gateway| fixture.get_machine(gateway) == machine_id);
        let read = fixture.build_read(None);
        fixture.intercept_messages(MessageFate::DeliverAndHold, move |envelope| {
            envelope.to == leader && matches!(envelope.message, Message::Sequencer(_))
        });
        fixture.execute_read(read.clone(), gateway).unwrap();
        let old_replies = fixture.cluster.network.take_held_messages();
        fixture.cluster.isolate_machine(machine_id);
        fixture.cluster.set_paused(leader, true);
        fixture.cancel_first_offer();

        let simulation = &mut **fixture;
        let read_id = simulation.clients.submit_read(&mut simulation.cluster, read, gateway);
        fixture.run_for(10 * MILLISECOND);
        fixture.cluster.set_paused(leader, false);
        fixture.run_for(2 * MILLISECOND);
        old_replies.into_iter().for_each(|envelope| fixture.cluster.deliver_message(envelope));
        fixture.run_for(SECOND);
        if let Some(Ok(ReadResponse::Offers { offers, .. })) = fixture.clients.get_read_result(read_id) {
            assert_eq!(offers[0].status, OfferStatus::Cancelled);
        }
    });
}

#[test]
fn elects_a_leader_from_a_former_candidate_and_a_longer_log() {
    run_scenario(|fixture| {
        let sequencers = fixture.list_sequencers();
        fixture.isolate_node(sequencers[1]);
        fixture.run_workload(30, 100 * MILLISECOND);
        fixture.cluster.crash_node(sequencers[0], CrashKind::PowerLoss);
        fixture.cluster.network.clear_faults();
        assert!(fixture.measure_write_latency() <= 2 * SECOND);
    });
}

#[test]
fn commits_under_every_partition_that_leaves_two_sequencers_connected() {
    let links = [(0, 1), (1, 0), (0, 2), (2, 0), (1, 2), (2, 1)];
    for blocked_mask in
        (1..64_u64).filter(|mask| [0b11, 0b1100, 0b11_0000].iter().any(|pair| mask & pair == 0))
    {
        let mut fixture = Fixture::new(SimulationConfig::new(blocked_mask, 3, 1));
        let sequencers = fixture.list_sequencers();
        let blocked_indexes = (0..links.len()).filter(|index| blocked_mask >> index & 1 == 1);
        let blocked: Vec<_> = blocked_indexes.map(|index| links[index]).collect();
        for &(from, to) in &blocked {
            let link = (fixture.get_machine(sequencers[from]), fixture.get_machine(sequencers[to]));
            fixture.cluster.network.blocked_links.insert(link);
        }
        for _ in 0..4 {
            let latency = fixture.measure_write_latency();
            assert!(latency <= 3 * SECOND, "a write took {latency} us with links {blocked:?} blocked");
            fixture.run_for(300 * MILLISECOND);
        }
        fixture.recover_and_verify();
    }
}

#[test]
fn leader_that_reaches_only_one_follower_hands_over_to_it() {
    let mut fixture = Fixture::new(SimulationConfig::new(0, 9, 1));
    let sequencers = fixture.list_sequencers();
    let [leader, follower] = [0, 1].map(|index| fixture.get_machine(sequencers[index]));
    fixture.cluster.isolate_machine(leader);
    fixture.cluster.network.blocked_links.retain(|&(from, to)| from != follower && to != follower);
    assert!(fixture.measure_write_latency() <= 4 * SECOND);
    fixture.recover_and_verify();
}

/// Each batch is abandoned before its `stream_timeout`, and a proxy is never without one.
#[test]
fn busy_proxies_search_for_a_leader_that_they_cannot_reach() {
    let mut config = SimulationConfig::new(0, 3, 1);
    (config.settings.certify_timeout_ms, config.settings.stream_timeout_ms) = (200, 500);
    let mut fixture = Fixture::new(config);
    let (leader, proxies) = (fixture.list_sequencers()[0], fixture.cluster.list_nodes(Role::Proxy));
    fixture.cluster.network.blocked_connections.extend(proxies.into_iter().map(|proxy| (proxy, leader)));
    fixture.run_workload(600, 10 * MILLISECOND);
    assert_ne!(fixture.list_sequencers()[0], leader);
    assert!(fixture.measure_write_latency() <= SECOND);
    fixture.recover_and_verify();
}

#[test]
fn writes_continue_when_the_leaders_disk_stalls() {
    run_scenario(|fixture| {
        let leader = fixture.list_sequencers()[0];
        fixture.cluster.set_disk_stalled(leader, true);
        for _ in 0..20 {
            assert!(fixture.measure_write_latency() <= SECOND);
            fixture.run_for(100 * MILLISECOND);
        }
        assert_ne!(fixture.cluster.find_leader(), Some(leader));
    });
}

#[test]
fn writes_continue_when_the_leaders_disk_stalls_while_a_follower_lags() {
    let mut config = SimulationConfig::new(0, 3, 1);
    config.settings.stream_buffer_bytes = 500;
    let mut fixture = Fixture::new(config);
    let sequencers = fixture.list_sequencers();
    let follower_machine = fixture.get_machine(sequencers[1]);
    fixture.cluster.isolate_machine(follower_machine);
    fixture.run_workload(100, 10 * MILLISECOND);
    fixture.cluster.set_disk_stalled(sequencers[0], true);
    fixture.cluster.network.blocked_links.clear();
    fixture.post_offers(1);
    assert_ne!(fixture.cluster.find_leader(), Some(sequencers[0]));
    fixture.recover_and_verify();
}

#[test]
fn former_leader_that_resumes_after_a_pause_delays_no_write() {
    run_scenario(|fixture| {
        let machine_id = fixture.get_machine(fixture.list_sequencers()[0]);
        let paused_nodes = fixture.cluster.list_machine_nodes(machine_id);
        let mut gateways = fixture.gateways.clone();
        gateways.retain(|gateway| !paused_nodes.contains(gateway));
        for is_paused in [true, false] {
            paused_nodes.iter().for_each(|&node_id| fixture.cluster.set_paused(node_id, is_paused));
            for &gateway in gateways.iter().cycle().take(800) {
                let (cancel, start) = (fixture.build_cancel(), fixture.cluster.now);
                let request = fixture.workload.create_request(cancel);
                expect_commit(fixture.execute_write(&request, Some(gateway)));
                let latency = fixture.cluster.now - start;
                assert!(is_paused || latency < 50 * MILLISECOND, "a write took {latency} us of virtual time");
            }
        }
    });
}

#[test]
fn writes_resume_when_the_leader_is_cut_off_from_all_proxies_or_all_storage() {
    let is_proxy = |role| role == Role::Proxy;
    let is_storage = |role| matches!(role, Role::Shard(_) | Role::MachineLog);
    for (machine_count, group_count) in [(3, 1), (20, 2)] {
        for is_cut_off in [is_proxy, is_storage] {
            for (seed, (blocks_incoming, blocks_outgoing)) in
                (0..).zip([(true, false), (false, true), (true, true)])
            {
                let mut config = SimulationConfig::new(seed, machine_count, group_count);
                config.topology.plan.storage_group_count = Some(group_count);
                let mut fixture = Fixture::new(config);
                let (leader, map) = (fixture.list_sequencers()[0], fixture.cluster.map.clone());
                let blocked = &mut fixture.cluster.network.blocked_connections;
                for (&node_id, _) in map.nodes.iter().filter(|(_, spec)| is_cut_off(spec.role)) {
                    blocked.extend(blocks_incoming.then_some((node_id, leader)));
                    blocked.extend(blocks_outgoing.then_some((leader, node_id)));
                }
                let latency = fixture.measure_write_latency();
                assert!(
                    latency <= 6 * SECOND,
                    "a write took {latency} us on {machine_count} machines, seed {seed}"
                );
            }
        }
    }
}

#[test]
fn new_cluster_becomes_healthy_although_a_sequencer_is_paused_and_killed_during_its_start() {
    for (seed, pause_time_ms) in (0..).zip((0..200).step_by(5)) {
        let mut simulation = Simulation::new(SimulationConfig::new(seed, [3, 5][seed as usize % 2], 1));
        let first_candidate = simulation.cluster.list_nodes(Role::Sequencer)[0];
        simulation.run_for(pause_time_ms * MILLISECOND);
        simulation.cluster.set_paused(first_candidate, true);
        simulation.run_for(seed % 3 * 300 * MILLISECOND);
        simulation.cluster.crash_node(first_candidate, CrashKind::Kill);
        simulation.cluster.clear_faults();
        assert!(simulation.wait_until_healthy() <= 3 * SECOND, "pause_time_ms {pause_time_ms}");
    }
}
