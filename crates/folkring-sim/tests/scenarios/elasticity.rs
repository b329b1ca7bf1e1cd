//! Changes of machines and slot owners under load, with a crash during each change.

mod drains;
mod width;

use folkring_book::{MemberId, Operation, SLOT_COUNT};
use folkring_gateway::ReadRequest;
use folkring_sim::{CrashKind, MILLISECOND, SECOND, SimulationConfig, Workload, create_machine_address};
use folkring_wire::admin::AdminCommand;
use folkring_wire::map::RelayTier;
use folkring_wire::{ClusterMap, MachineId, NodeId, Role, ShardId};

use crate::fixture::{Fixture, expect_commit};

/// Starts a change, interrupts it at a time and in a way that depend on the seed, and requires its completion.
fn run_change(
    machine_count: usize,
    start_change: impl Fn(&mut Fixture),
    is_complete: impl Fn(&ClusterMap) -> bool,
) {
    run_configured_change(|config| config.machine_count = machine_count, start_change, is_complete);
}

fn run_configured_change(
    configure: impl Fn(&mut SimulationConfig),
    start_change: impl Fn(&mut Fixture),
    is_complete: impl Fn(&ClusterMap) -> bool,
) {
    for seed in 0..12 {
        let mut config = SimulationConfig::new(seed, 3, 2);
        configure(&mut config);
        config.shrink_retention();
        config.settings.health_interval_ms = 200;
        config.settings.replacement_delay_ms = 1_000;
        let mut fixture = Fixture::new(config);
        let original = expect_commit(fixture.execute_proposal(None));
        fixture.run_workload(100, 10 * MILLISECOND);
        let first_new_node = fixture.cluster.map.next_node_id;
        start_change(&mut fixture);
        run_load_until(&mut fixture, |map| map.version > 1);
        fixture.run_workload(20, seed * 4 * MILLISECOND);
        interrupt_change(&mut fixture, seed, first_new_node);
        run_load_until(&mut fixture, |map| {
            map.joining_nodes.is_empty() && map.slot_moves.is_empty() && is_complete(map)
        });
        assert_eq!(expect_commit(fixture.execute_proposal(None)), original);
        fixture.recover_and_verify();
    }
}

/// Cuts the power of every running node, of the new nodes, or of the leader.
fn interrupt_change(fixture: &mut Fixture, seed: u64, first_new_node: NodeId) {
    let cluster = &fixture.cluster;
    let targets = cluster.map.nodes.keys().copied().filter(|&node_id| match seed % 3 {
        0 => true,
        1 => node_id >= first_new_node,
        _ => Some(node_id) == cluster.find_leader(),
    });
    let targets: Vec<_> = targets.filter(|&node_id| cluster.is_running(node_id)).collect();
    fixture.cycle_power(targets);
}

#[track_caller]
fn run_load_until(fixture: &mut Fixture, is_done: impl Fn(&ClusterMap) -> bool) {
    let deadline = fixture.cluster.now + 60 * SECOND;
    while !is_done(&fixture.cluster.map) {
        let cluster = &fixture.cluster;
        assert!(
            cluster.now < deadline,
            "seed {}: joining nodes {:?}; {}",
            cluster.config.seed,
            cluster.map.joining_nodes,
            cluster.describe_nodes()
        );
        fixture.run_workload(1, 20 * MILLISECOND);
    }
}

pub fn run_command(fixture: &mut Fixture, command: AdminCommand) {
    // The gateway of an added machine refuses requests until it has the log.
    let gateway = fixture.gateways.last().copied();
    fixture.execute_read(ReadRequest::Admin(command), gateway).unwrap();
}

fn add_machines(fixture: &mut Fixture, final_count: usize) {
    let addresses = (fixture.cluster.map.machines.len()..final_count).map(create_machine_address).collect();
    run_command(fixture, AdminCommand::AddMachines { addresses, core_counts: Vec::new() });
}

fn stop_machine(fixture: &mut Fixture, machine_id: MachineId) {
    for node_id in fixture.cluster.list_machine_nodes(machine_id) {
        fixture.cluster.crash_node(node_id, CrashKind::PowerLoss);
    }
}

fn has_only_gateway(map: &ClusterMap, machine_id: MachineId) -> bool {
    map.nodes.values().all(|spec| spec.machine_id != machine_id || spec.role == Role::Gateway)
}

#[test]
fn cluster_grows_from_3_to_20_machines() {
    run_configured_change(
        |config| config.topology.plan.load.open_offer_count *= 2,
        |fixture| add_machines(fixture, 20),
        |map| {
            map.list_nodes(Role::Sequencer).count() == 5
                && map.shards.len() == 4
                && map.list_shards().all(|shard_id| map.slot_owners.contains(&shard_id))
        },
    );
}

#[test]
fn machine_of_the_leader_is_drained() {
    let machine_id = MachineId(0);
    run_change(
        4,
        |fixture| run_command(fixture, AdminCommand::DrainMachine { machine_id }),
        |map| has_only_gateway(map, machine_id),
    );
}

#[test]
fn all_original_machines_are_removed_at_once() {
    let start_change = |fixture: &mut Fixture| {
        add_machines(fixture, 6);
        (0..3)
            .map(MachineId)
            .for_each(|machine_id| run_command(fixture, AdminCommand::RemoveMachine { machine_id }));
    };
    run_change(3, start_change, |map| map.machines.keys().map(|machine_id| machine_id.0).eq(3..6));
}

#[test]
fn dead_sequencer_storage_relay_and_proxy_machines_are_replaced() {
    let machine_ids = std::cell::Cell::new([MachineId(0); 4]);
    run_configured_change(
        |config| {
            config.machine_count = 28;
            (config.topology.plan.write_gateway_count, config.topology.plan.load.feed_count) = (Some(4), 0);
        },
        |fixture| {
            let map = &fixture.cluster.map;
            let roles = [Role::Sequencer, Role::Shard(ShardId(0)), Role::Relay(RelayTier::Zone), Role::Proxy];
            machine_ids.set(roles.map(|role| fixture.get_machine(map.list_nodes(role).next().unwrap())));
            machine_ids.get().into_iter().for_each(|machine_id| stop_machine(fixture, machine_id))
        },
        |map| machine_ids.get().into_iter().all(|machine_id| has_only_gateway(map, machine_id)),
    );
}

#[test]
fn zone_is_replaced_after_a_long_outage_but_not_after_a_short_one() {
    let mut fixture = Fixture::new(SimulationConfig::new(0, 24, 2));
    let original = expect_commit(fixture.execute_proposal(None));
    let first_map = fixture.cluster.map.clone();
    let zone: Vec<_> = (0..24).step_by(3).map(MachineId).collect();
    zone.iter().for_each(|&machine_id| stop_machine(&mut fixture, machine_id));
    fixture.run_workload(60, SECOND);
    fixture.cluster.clear_faults();
    fixture.wait_until_healthy();
    fixture.run_workload(5, SECOND);
    assert!(fixture.cluster.map.nodes.keys().eq(first_map.nodes.keys()));
    let map = &fixture.cluster.map;
    assert_eq!(
        (map.next_node_id, &map.machines, &map.shards, &map.slot_owners, &map.slot_moves),
        (
            first_map.next_node_id,
            &first_map.machines,
            &first_map.shards,
            &first_map.slot_owners,
            &first_map.slot_moves
        )
    );

    zone.iter().for_each(|&machine_id| stop_machine(&mut fixture, machine_id));
    fixture.run_workload(100, SECOND);
    assert!(zone.iter().all(|&machine_id| has_only_gateway(&fixture.cluster.map, machine_id)));
    assert_eq!(expect_commit(fixture.execute_proposal(None)), original);
    fixture.recover_and_verify();
}

#[test]
fn drain_that_is_cancelled_leaves_no_joining_node() {
    let machine_id = MachineId(0);
    let start_change = |fixture: &mut Fixture| {
        run_command(fixture, AdminCommand::DrainMachine { machine_id });
        run_load_until(fixture, |map| !map.joining_nodes.is_empty());
        run_command(fixture, AdminCommand::ResumeMachine { machine_id });
    };
    run_change(4, start_change, |map| map.list_nodes(Role::Sequencer).count() == 3);
}

fn has_uneven_shards(map: &ClusterMap) -> bool {
    map.slot_owners.iter().filter(|&&owner| owner == ShardId(0)).count() != SLOT_COUNT / 2
}

#[test]
fn slots_move_away_from_a_hot_shard() {
    let configure = |config: &mut SimulationConfig| {
        (config.settings.rebalance_interval_ms, config.settings.hot_shard_writes_per_s) = (1_000, 50);
    };
    let start_change = |fixture: &mut Fixture| {
        let map = fixture.cluster.map.clone();
        let member_ids = (10_000..12_000).map(MemberId);
        let mut member_ids =
            member_ids.filter(|member_id| map.get_slot_owner(member_id.slot()) == ShardId(0));
        while fixture.cluster.map.slot_moves.is_empty() {
            fixture.commit_operation(Operation::Post(Workload::create_terms(member_ids.next().unwrap(), 1)));
        }
    };
    run_configured_change(configure, start_change, has_uneven_shards);
}

#[test]
fn slots_move_away_from_a_full_disk() {
    let configure = |config: &mut SimulationConfig| {
        (config.machine_count, config.topology.plan.storage_group_count) = (6, Some(2));
        config.settings.rebalance_interval_ms = 1_000;
    };
    let start_change = |fixture: &mut Fixture| {
        let (replica, free_bytes) =
            (fixture.get_replicas()[0], fixture.cluster.config.settings.disk_reserve_bytes / 2);
        let disk = fixture.cluster.get_faulty_disk(replica);
        disk.set_capacity(disk.get_used_bytes() + free_bytes);
        run_load_until(fixture, |map| !map.slot_moves.is_empty());
        fixture.cluster.clear_faults();
    };
    run_configured_change(configure, start_change, has_uneven_shards);
}

#[test]
fn restart_of_each_machine_in_turn_survives_a_crash_of_another() {
    for seed in 0..12 {
        let mut fixture = Fixture::new(SimulationConfig::new(seed, 4, 2));
        for machine_index in 0..4 {
            stop_machine(&mut fixture, MachineId(machine_index));
            assert!(fixture.measure_write_latency() <= SECOND);
            fixture.cluster.clear_faults();
            fixture.run_workload(10, seed * MILLISECOND);
            if u64::from(machine_index) == seed % 4 {
                fixture.cycle_power(fixture.cluster.list_machine_nodes(MachineId((machine_index + 1) % 4)));
            }
            fixture.wait_until_healthy();
        }
        fixture.assert_loop_cleared_once();
        fixture.recover_and_verify();
    }
}
