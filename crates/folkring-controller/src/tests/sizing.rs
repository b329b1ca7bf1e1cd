//! Jobs, the plan's growth, added storage, and the migration of old maps.

use folkring_test_support::build_map;
use folkring_topology::add_node;
use folkring_wire::admin::AdminCommand;
use folkring_wire::map::{Load, LogSource, Plan, RelayTier};
use folkring_wire::{ClusterMap, MachineId, NodeId, Role};

use super::model::Model;
use super::{build_add_command, count_roles};

fn list_job(map: &ClusterMap, job: &str) -> Vec<NodeId> {
    map.nodes.keys().copied().filter(|&node_id| map.describe_job(node_id) == job).collect()
}

fn count_write_path_jobs(model: &Model) -> [usize; 4] {
    ["machine log", "proxy", "standby proxy", "write gateway"]
        .map(|job| list_job(&model.state.map, job).len())
}

#[test]
fn planned_cluster_of_any_size_needs_no_change() {
    for machine_count in (3..=64).chain([128, 300]) {
        for scale in [0, 1, 12] {
            let model =
                Model::from_plan(machine_count, Plan { load: Load::from_scale(scale), ..Plan::default() });
            assert!(model.state.map.joining_nodes.is_empty());
        }
    }
}

#[test]
fn spare_takes_the_index_of_a_dead_or_drained_write_gateway_without_a_new_node() {
    for is_drained in [false, true] {
        let mut model = Model::new(100);
        let before = model.state.map.clone();
        let mut expected = before.list_write_gateways();
        let (gateway, machine_id) = (expected[7], model.get_machine(expected[7]));
        if is_drained {
            model.run_command(AdminCommand::DrainMachine { machine_id }).unwrap();
        } else {
            model.down_machines.insert(machine_id);
        }
        model.run_for(5);
        let map = &model.state.map;
        expected[7] = map.list_write_gateways()[7];
        assert!(before.list_feed_gateways().contains(&expected[7]));
        assert_eq!((map.list_write_gateways(), map.next_node_id), (expected.clone(), before.next_node_id));
        for (index, current) in expected.into_iter().enumerate() {
            let previous = if index == 7 { gateway } else { current };
            assert_eq!(
                map.nodes[&current].request_targets[..2],
                before.nodes[&previous].request_targets[..2]
            );
        }
    }
}

#[test]
fn standby_proxy_takes_the_gateways_of_a_dead_proxy_and_later_gets_a_successor() {
    let mut model = Model::new(100);
    let (before, counts) = (model.state.map.clone(), count_write_path_jobs(&model));
    let proxy = list_job(&before, "proxy")[1];
    model.down_machines.insert(model.get_machine(proxy));
    for duration_s in [5, 40] {
        model.run_for(duration_s);
        for gateway in before.list_write_gateways() {
            let targets = &before.nodes[&gateway].request_targets;
            assert_eq!(
                model.state.map.nodes[&gateway].request_targets[0],
                targets[usize::from(targets[0] == proxy)]
            );
        }
    }
    model.assert_repaired();
    assert_eq!(count_write_path_jobs(&model), counts);
}

#[test]
fn write_gateways_leave_a_lost_zone_and_return_to_it() {
    let mut model = Model::new(100);
    let count_in_zone = |map: &ClusterMap| {
        map.list_write_gateways().iter().filter(|&&id| map.get_zone(id) == Some(1)).count()
    };
    model.stop_zone(1);
    model.run_for(5);
    assert_eq!((count_in_zone(&model.state.map), model.state.map.list_write_gateways().len()), (0, 18));
    model.down_machines.clear();
    let version = model.state.map.version;
    model.run_for(9);
    assert_eq!(count_in_zone(&model.state.map), 0, "the zone has not proven itself yet");
    model.run_for(21);
    assert_eq!((count_in_zone(&model.state.map), model.state.map.version), (6, version + 1));
}

#[test]
fn growth_keeps_the_counts_that_the_operator_chose() {
    let plan = Plan {
        storage_group_count: Some(1),
        proxy_count: Some(2),
        write_gateway_count: Some(9),
        ..Plan::default()
    };
    let mut model = Model::from_plan(40, plan);
    model.run_command(build_add_command(110)).unwrap();
    model.load = Load::from_scale(3);
    model.run_for(300);
    assert_eq!(count_write_path_jobs(&model), [3, 2, 2, 9]);
}

#[test]
fn bulk_import_a_burst_and_a_load_near_the_plan_change_nothing() {
    let mut model = Model::new(100);
    model.load = Load { open_offer_count: 0, ..Load::SCALE_ONE };
    for (requests_per_s, posts_per_s, duration_s) in
        [(90_000, 0, 220), (400_000, 310_000, 20), (90_000, 0, 60), (400_000, 0, 5), (90_000, 0, 300)]
    {
        (model.load.requests_per_s, model.posts_per_s) = (requests_per_s, posts_per_s);
        model.run_for(duration_s);
    }
    assert_eq!(model.state.map.version, 1);
}

#[test]
fn surge_adds_proxies_within_20_s_but_no_storage_and_ends_three_minutes_later() {
    for start_s in 0..5 {
        let mut model = Model::new(100);
        let initial_counts = count_write_path_jobs(&model);
        model.load = Load::SCALE_ONE;
        model.run_for(30 + start_s);
        model.load.requests_per_s *= 4;
        model.run_for(20);
        assert_eq!(model.state.map.get_expected_load(), model.load);
        model.run_for(40);
        assert_eq!(count_write_path_jobs(&model)[..2], [initial_counts[0], 9]);
        let version = model.state.map.version;
        model.load = Load::SCALE_ONE;
        model.run_for(170);
        assert_eq!(model.state.map.version, version);
        model.run_for(30);
        assert_eq!(
            (model.state.map.extension.surge_load, count_write_path_jobs(&model)),
            (None, initial_counts)
        );
    }
}

#[test]
fn added_machines_take_as_many_slots_of_full_disks_in_one_move_as_fit() {
    // The first shard stores 1,200 MB.
    for (free_megabytes, expected_count) in [(10_000, 4_096), (1_800, 3_072), (100, 2_048)] {
        let mut model = Model::new(3);
        (model.load.open_offer_count, model.free_bytes) = (1_000_000, Some(free_megabytes * 1_000_000));
        model.full_machines.extend((0..3).map(MachineId));
        model.run_command(build_add_command(3)).unwrap();
        model.run_for(20);
        assert_eq!(
            model.state.map.slot_owners.iter().filter(|owner| owner.index() >= 2).count(),
            expected_count
        );
    }
}

#[test]
fn rebuild_avoids_the_machine_of_the_leader() {
    for leader_index in 0..5 {
        let mut model = Model::from_plan(9, Plan { storage_group_count: Some(1), ..Plan::default() });
        let before = model.state.map.clone();
        model.context.node_id = before.list_nodes(Role::Sequencer).nth(leader_index).unwrap();
        let leader_machine = model.get_machine(model.context.node_id);
        let is_in_zone =
            |replica: &&NodeId| before.get_zone(**replica) == before.get_zone(model.context.node_id);
        let replica = *before.shards[0].replicas.iter().find(is_in_zone).unwrap();
        model.down_machines.insert(model.get_machine(replica));
        model.run_for(60);
        model.assert_repaired();
        model.assert_one_replica_per_zone();
        assert!(!model.list_roles(leader_machine).contains(&Role::MachineLog), "leader_index {leader_index}");
    }
}

#[test]
fn busy_cluster_turns_added_machines_into_capacity() {
    let mut model = Model::new(30);
    model.load = Load { feed_count: 400, ..Load::from_scale(5) };
    model.run_for(300);
    assert_eq!(model.state.map.version, 1, "the cluster has no spare machine");
    model.run_command(build_add_command(150)).unwrap();
    model.run_for(400);
    let planned = Model::from_plan(180, Plan { load: model.load, ..Plan::default() });
    assert_eq!(model.state.map.layout().plan.load, model.load);
    assert_eq!(count_write_path_jobs(&model), count_write_path_jobs(&planned));
    assert!(model.compute_shard_loads().iter().all(|&load| load > 0));
}

#[test]
fn three_added_machines_take_storage_from_full_or_filling_ones() {
    for (is_full, is_added_first) in [(true, false), (true, true), (false, false)] {
        let mut model = Model::new(3);
        let fill_disks = |model: &mut Model| {
            let machines = if is_full { &mut model.full_machines } else { &mut model.filling_machines };
            machines.extend((0..3).map(MachineId));
        };
        if !is_added_first {
            fill_disks(&mut model);
        }
        for machine_count in 1..=3 {
            model.run_command(build_add_command(machine_count)).unwrap();
            model.run_for(10);
        }
        fill_disks(&mut model);
        model.run_for(20);
        let map = &model.state.map;
        let is_added = |&replica: &NodeId| model.get_machine(replica).0 >= 3;
        let moved =
            map.slot_owners.iter().filter(|&&shard_id| map.get_replicas(shard_id).iter().all(is_added));
        assert!(
            moved.count() * 4 > map.slot_owners.len(),
            "is_full {is_full}, is_added_first {is_added_first}"
        );
    }
}

#[test]
fn filling_disks_take_no_spare_machine_unless_machines_are_added() {
    let mut model = Model::new(100);
    model.filling_machines =
        list_job(&model.state.map, "shard").into_iter().map(|id| model.get_machine(id)).collect();
    model.run_for(100);
    assert_eq!(model.state.map.version, 1);
    model.run_command(build_add_command(3)).unwrap();
    model.run_for(100);
    assert_eq!(count_write_path_jobs(&model)[0], 9);
}

#[test]
fn map_of_format_2_loses_its_retired_tiers_and_surplus_proxies() {
    let mut map = build_map(100);
    map.extension = Default::default();
    let tiers = [RelayTier::StorageGroup, RelayTier::FeedRoot, RelayTier::Trunk, RelayTier::FeedGroup];
    for (index, role) in (90..).zip(tiers.map(Role::Relay).into_iter().chain([Role::Proxy; 6])) {
        map.nodes.retain(|_, spec| spec.machine_id != MachineId(index));
        add_node(&mut map, MachineId(index), role);
    }
    let relay = map.list_nodes(Role::Relay(RelayTier::FeedGroup)).next().unwrap();
    for spec in map.nodes.values_mut().filter(|spec| spec.role == Role::Gateway) {
        (spec.log_sources, spec.request_targets) = (vec![LogSource::Relay(relay)], vec![relay]);
    }
    let mut model = Model::from_map(map);
    model.run_for(1);
    let map = &model.state.map;
    assert!(
        map.nodes
            .values()
            .flat_map(|spec| &spec.request_targets)
            .all(|target| map.nodes[target].role == Role::Proxy)
    );
    model.run_for(20);
    assert_eq!(count_roles(&model.state.map), count_roles(&build_map(100)));
    assert_eq!(count_write_path_jobs(&model), count_write_path_jobs(&Model::new(100)));
}
