//! Runs the controller against a model of a cluster, in which each new node needs a few runs to catch up.

mod model;
mod sizing;
mod width;

use std::collections::{BTreeMap, BTreeSet};

use folkring_book::Slot;
use folkring_test_support::build_map;
use folkring_topology::plan_cluster;
use folkring_wire::admin::AdminCommand;
use folkring_wire::map::{LogSource, MachineAddress, Plan};
use folkring_wire::report::DurableReport;
use folkring_wire::{ClusterMap, MachineId, Role, ShardId};

use self::model::Model;

fn count_roles(map: &ClusterMap) -> BTreeMap<Role, usize> {
    let roles = map.nodes.values().map(|spec| spec.role).filter(|&role| role != Role::Gateway);
    roles.map(|role| (role, map.list_nodes(role).count())).collect()
}

fn build_add_command(machine_count: usize) -> AdminCommand {
    let build_address =
        |index| MachineAddress { host: format!("added-{index}"), ..MachineAddress::default() };
    AdminCommand::AddMachines {
        addresses: (0..machine_count).map(build_address).collect(),
        core_counts: Vec::new(),
    }
}

#[test]
fn gateway_machine_of_the_same_zone_replaces_any_dead_machine() {
    for machine_id in (0..21).map(MachineId) {
        let mut model = Model::new(70);
        let roles = model.list_roles(machine_id);
        model.down_machines.insert(machine_id);
        model.run_for(45);
        model.assert_repaired();
        let map = &model.state.map;
        let successor = model.get_machine(build_map(70).next_node_id);
        assert_eq!(
            (model.list_roles(successor), map.machines[&successor].zone),
            (roles, map.machines[&machine_id].zone)
        );
        assert_eq!(count_roles(map), count_roles(&build_map(70)));
    }
}

#[test]
fn replacement_continues_after_its_target_and_the_leader_fail() {
    for machine_id in [0, 5].map(MachineId) {
        let mut model = Model::new(30);
        model.down_machines.insert(machine_id);
        while model.state.map.joining_nodes.is_empty() {
            model.run_for(1);
        }
        model.down_machines.insert(model.get_machine(build_map(30).next_node_id));
        (model.controller, model.health) = Default::default();
        model.run_for(60);
        model.assert_repaired();
        assert_eq!(count_roles(&model.state.map), count_roles(&build_map(30)));
    }
}

#[test]
fn replicas_are_replaced_only_when_one_of_their_shard_is_healthy() {
    let mut model = Model::new(30);
    let replicas = model.state.map.shards[0].replicas;
    model.down_machines = replicas.map(|replica| model.get_machine(replica)).into();
    model.run_for(120);
    assert!(model.state.map.joining_nodes.is_empty());
    model.down_machines.pop_first();
    model.run_for(20);
    model.assert_repaired();
}

#[test]
fn replacement_ends_when_the_replica_returns_before_its_successor_has_caught_up() {
    let mut model = Model::new(30);
    let before = model.state.map.clone();
    model.down_machines.insert(model.get_machine(before.shards[0].replicas[0]));
    while model.state.map.joining_nodes.is_empty() {
        model.run_for(1);
    }
    model.down_machines.clear();
    model.run_for(20);
    assert_eq!(model.state.map.shards, before.shards);
    assert!(model.state.map.nodes.keys().eq(before.nodes.keys()));
}

#[test]
fn brief_outage_of_a_zone_and_any_outage_of_most_machines_move_no_node() {
    let mut model = Model::new(100);
    model.stop_zone(1);
    model.run_for(60);
    model.stop_zone(2);
    model.run_for(600);
    // Machines return gradually.
    while model.down_machines.pop_first().is_some() {
        model.run_for(u64::from(model.down_machines.len().is_multiple_of(4)));
    }
    model.run_for(60);
    let (map, first_map) = (model.state.map.clone(), build_map(100));
    assert!(map.nodes.keys().eq(first_map.nodes.keys()));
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
    model.run_for(600);
    assert_eq!(
        model.state.map.version, 4,
        "the jobs leave the zone once and return once, and spares replace the write gateways that return last"
    );
}

#[test]
fn lost_zone_is_replaced_and_later_used_again() {
    for machine_count in [10, 100] {
        let mut model = Model::new(machine_count);
        model.stop_zone(1);
        model.run_for(110);
        model.assert_repaired();
        model.down_machines.clear();
        model.run_for(60);
        model.assert_one_replica_per_zone();
        let map = model.state.map.clone();
        assert_eq!(
            map.list_nodes(Role::Sequencer)
                .map(|node_id| map.get_zone(node_id))
                .collect::<BTreeSet<_>>()
                .len(),
            3
        );
        assert_eq!(count_roles(&map), count_roles(&build_map(machine_count)));
        for spec in map.nodes.values().filter(|spec| matches!(spec.role, Role::Shard(_))) {
            assert!(
                matches!(spec.log_sources[0], LogSource::Relay(relay) if model.get_machine(relay) == spec.machine_id)
            );
        }
        model.run_for(120);
        assert_eq!(model.state.map.version, map.version);
    }
}

#[test]
fn grown_cluster_has_the_roles_of_a_planned_one_and_even_shards() {
    for (machine_count, final_count) in [(50, 100), (3, 33), (20, 320)] {
        let mut model = Model::new(machine_count);
        model.run_command(build_add_command(final_count - machine_count)).unwrap();
        model.run_for(40);
        model.assert_repaired();
        model.assert_one_replica_per_zone();
        let [mut counts, mut expected] = [&model.state.map, &build_map(final_count)].map(count_roles);
        [&mut counts, &mut expected]
            .into_iter()
            .for_each(|counts| counts.retain(|role, _| !matches!(role, Role::Shard(_))));
        assert_eq!(counts, expected);
        let loads = model.compute_shard_loads();
        assert!(loads.iter().max().unwrap() * 10 < loads.iter().min().unwrap() * 11, "{loads:?}");
        for sequencer in model.state.map.list_nodes(Role::Sequencer) {
            assert_eq!(model.list_roles(model.get_machine(sequencer)), [Role::Sequencer].into());
        }
    }
}

#[track_caller]
fn assert_voter_count(model: &Model, expected: usize) {
    let map = &model.state.map;
    let zones: BTreeSet<_> = map.list_nodes(Role::Sequencer).map(|node_id| map.get_zone(node_id)).collect();
    let counts = (model.state.membership.list_members().count(), map.list_nodes(Role::Sequencer).count());
    assert_eq!(
        (model.state.membership.voters.len(), counts, zones.len()),
        (expected, (expected, expected), 3)
    );
}

#[test]
fn voter_count_follows_the_machines_in_service() {
    for machine_id in [0, 1, 3, 4].map(MachineId) {
        let mut model = Model::new(4);
        for (command, expected) in [
            (build_add_command(1), 5),
            (AdminCommand::DrainMachine { machine_id }, 3),
            (AdminCommand::ResumeMachine { machine_id }, 5),
            (AdminCommand::RemoveMachine { machine_id }, 3),
        ] {
            model.run_command(command).unwrap();
            model.run_for(30);
            assert_voter_count(&model, expected);
        }
        assert!(model.state.map.is_machine_removed(machine_id));
    }
}

#[test]
fn joining_sequencers_leave_if_the_cluster_shrinks_before_they_vote() {
    let mut model = Model::new(4);
    model.run_command(build_add_command(1)).unwrap();
    while model.state.map.joining_nodes.is_empty() && model.map_age_s < 30 {
        model.run_for(1);
    }
    assert_eq!(model.state.map.joining_nodes.len(), 2);
    model.run_command(AdminCommand::DrainMachine { machine_id: MachineId(1) }).unwrap();
    model.run_for(30);
    assert_voter_count(&model, 3);
    assert_eq!(model.list_roles(MachineId(1)), [Role::Gateway].into());
}

#[test]
fn stored_cluster_with_three_voters_on_six_machines_gains_two() {
    let mut model = Model::new(6);
    let mut map = (*model.state.map).clone();
    for _ in 0..2 {
        let voter = std::sync::Arc::make_mut(&mut model.state.membership).voters.pop_last().unwrap();
        map.nodes.remove(&voter.node_id());
    }
    model.commit_map(map);
    assert_voter_count(&model, 3);
    model.run_for(10);
    assert_voter_count(&model, 5);
}

#[test]
fn growth_keeps_the_gateways_that_clients_already_use() {
    let mut model = Model::new(50);
    let gateways: Vec<_> = model.state.map.list_nodes(Role::Gateway).collect();
    model.run_command(build_add_command(50)).unwrap();
    model.run_for(40);
    assert!(gateways.iter().all(|gateway| model.state.map.nodes.contains_key(gateway)));
}

#[test]
fn gateways_close_only_after_clients_could_discover_their_successors() {
    // A client lists the gateways every 5 s, and a probe of an unhealthy one can delay that by 3 s.
    const MAX_LIST_AGE_S: usize = 8;
    for (added_count, removed_count) in [(17, 0), (3, 3)] {
        let mut model = Model::new(3);
        let list_gateways = |model: &Model| BTreeSet::from_iter(model.state.map.list_nodes(Role::Gateway));
        let mut lists = vec![list_gateways(&model)];
        model.run_command(build_add_command(added_count)).unwrap();
        for machine_id in (0..removed_count).map(MachineId) {
            model.run_command(AdminCommand::RemoveMachine { machine_id }).unwrap();
        }
        for time_s in 1..60_usize {
            model.run_for(1);
            lists.push(list_gateways(&model));
            let client_list = &lists[time_s.saturating_sub(MAX_LIST_AGE_S)];
            assert!(!client_list.is_disjoint(&lists[time_s]), "{added_count} added machines, {time_s} s");
        }
        assert!(lists[0].is_disjoint(&list_gateways(&model)));
    }
}

#[test]
fn every_original_machine_can_be_removed() {
    for machine_count in [3, 12] {
        let mut model = Model::new(machine_count);
        model.run_command(build_add_command(3)).unwrap();
        for machine_id in (0..machine_count as u32).map(MachineId) {
            model.run_command(AdminCommand::RemoveMachine { machine_id }).unwrap();
            model.run_for(2);
        }
        let error = model
            .run_command(AdminCommand::DrainMachine { machine_id: MachineId(machine_count as u32) })
            .unwrap_err();
        assert!(error.contains("2 machines would remain for 3 sequencers"), "{error}");
        model.run_for(60);
        assert_eq!(model.state.map.machines.len(), 3);
    }
}

#[test]
fn host_is_added_again_only_after_its_removal_has_ended() {
    let mut model = Model::new(3);
    model.run_command(build_add_command(1)).unwrap();
    model.run_command(AdminCommand::RemoveMachine { machine_id: MachineId(3) }).unwrap();
    let error = model.run_command(build_add_command(2)).unwrap_err();
    assert!(error.contains("host added-0") && error.contains("being removed as machine_id 3"), "{error}");
    model.run_for(60);
    assert_eq!(model.state.map.machines.len(), 3);
    for _ in 0..2 {
        model.run_command(build_add_command(1)).unwrap();
        assert_eq!(Vec::from_iter(model.state.map.machines.keys().map(|id| id.0)), [0, 1, 2, 4]);
    }
}

#[test]
fn hot_shard_gives_up_slots_and_one_hot_slot_moves_no_more() {
    let mut model = Model::from_plan(100, Plan { storage_group_count: Some(12), ..Plan::default() });
    model.slot_writes_per_s[..40].fill(1_000);
    model.run_for(200);
    assert!(model.compute_shard_loads().iter().all(|&load| load < 18_000));
    let owner = model.state.map.get_slot_owner(Slot(4_000));
    model.slot_writes_per_s[4_000] = 1_000_000;
    model.run_for(1_500);
    let version = model.state.map.version;
    model.run_for(200);
    assert_eq!((model.state.map.version, model.state.map.get_slot_owner(Slot(4_000))), (version, owner));
}

#[test]
fn full_machine_gives_up_slots_and_receives_none() {
    let mut model = Model::from_plan(30, Plan { storage_group_count: Some(2), ..Plan::default() });
    model.full_machines.insert(model.get_machine(model.state.map.shards[0].replicas[0]));
    model
        .run_command(AdminCommand::MoveSlots {
            first_slot: Slot(4_000),
            last_slot: Slot(4_095),
            shard_id: ShardId(0),
        })
        .unwrap();
    model.run_for(70);
    assert_eq!(model.compute_shard_loads(), [768, 768, 1_280, 1_280].map(|slot_count| slot_count * 50));
}

#[test]
fn owner_changes_only_when_all_destination_replicas_hold_the_slot() {
    let mut model = Model::new(3);
    model.down_machines.insert(MachineId(2));
    model
        .run_command(AdminCommand::MoveSlots {
            first_slot: Slot(0),
            last_slot: Slot(0),
            shard_id: ShardId(1),
        })
        .unwrap();
    model.run_for(300);
    assert_eq!(model.state.map.version, 2);
    model.down_machines.clear();
    model.run_for(5);
    assert_eq!(model.state.map.get_slot_owner(Slot(0)), ShardId(1));
    assert!(!model.state.holds_owned_slots(
        ShardId(1),
        &DurableReport { installed_map_version: 1, ..DurableReport::default() }
    ));
}

#[test]
fn revokes_a_token_after_ten_thousand_stored_revocations_without_an_expiry() {
    let mut map = build_map(3);
    map.revocations.tokens.extend((0..10_000).map(|index| (index.to_string(), u64::MAX)));
    crate::execute_command(&mut map, AdminCommand::RevokeToken { token_id: "new".into(), expires_at: 2 }, 1)
        .unwrap();
    assert_eq!(map.revocations.tokens.len(), 10_001);
}

#[test]
fn invalid_command_names_its_field() {
    let mut model = Model::new(3);
    for (command, expected) in [
        (AdminCommand::DrainMachine { machine_id: MachineId(9) }, "machine_id 9"),
        (
            AdminCommand::MoveSlots { first_slot: Slot(0), last_slot: Slot(4_096), shard_id: ShardId(0) },
            "last_slot 4096",
        ),
        (
            AdminCommand::MoveSlots { first_slot: Slot(0), last_slot: Slot(0), shard_id: ShardId(8) },
            "shard_id 8",
        ),
        (AdminCommand::RevokeToken { token_id: "x".repeat(256), expires_at: 1 }, "token_id has 256 bytes"),
    ] {
        assert!(model.run_command(command).unwrap_err().contains(expected));
    }
}

#[test]
fn learner_without_a_pending_join_is_removed() {
    let mut map = plan_cluster(vec![Default::default(); 6], &Default::default()).unwrap();
    let voters = map.list_nodes(Role::Sequencer).collect();
    let learner = folkring_topology::add_node(&mut map, folkring_wire::MachineId(5), Role::Sequencer);
    let assessment = crate::Assessment { voters, ..Default::default() };
    let next = crate::ControllerRun { map: map.into(), assessment, is_move_due: false, loads: None }
        .plan_map()
        .unwrap();
    assert!(!next.nodes.contains_key(&learner));
}

#[test]
fn proxy_leaves_a_slow_machine_and_only_its_gateways_reconnect() {
    let mut model = Model::new(100);
    let before = model.state.map.clone();
    let proxy = before.list_nodes(Role::Proxy).next().unwrap();
    let machine_id = model.get_machine(proxy);
    model.delays_ms.insert(machine_id, 10);
    model.run_for(15);
    assert_eq!(model.list_roles(machine_id), [Role::Gateway].into());
    assert_eq!(count_roles(&model.state.map), count_roles(&before));
    for gateway in model.state.map.list_nodes(Role::Gateway).filter(|id| before.nodes.contains_key(id)) {
        let (old, new) = (&before.nodes[&gateway], &model.state.map.nodes[&gateway]);
        assert_eq!(new.log_sources[0], old.log_sources[0]);
        // The other gateways use the standby proxies, one of which has taken over.
        if before.layout().write_gateways.contains(&gateway) {
            assert_eq!(new.request_targets[0] != old.request_targets[0], old.request_targets[0] == proxy);
        }
    }
}

#[test]
fn delay_that_follows_the_proxies_moves_them_at_a_bounded_rate() {
    let mut model = Model::new(100);
    for _ in 0..60 {
        let proxies = model.state.map.list_nodes(Role::Proxy);
        model.delays_ms = proxies.map(|proxy| (model.get_machine(proxy), 10)).collect();
        model.run_for(1);
    }
    assert_eq!(model.state.map.version, 1 + 3 * 2, "each of three moves has two maps");
}

#[test]
fn follower_leaves_a_slow_machine_only_if_another_follower_is_slow_too() {
    let mut model = Model::new(100);
    let before = model.state.map.clone();
    let machine_ids =
        Vec::from_iter(before.list_nodes(Role::Sequencer).map(|node_id| model.get_machine(node_id)));
    model.delays_ms.insert(model.get_machine(model.context.node_id), 20);
    model.delays_ms.insert(machine_ids[1], 10);
    model.run_for(30);
    assert_eq!(model.state.map.nodes, before.nodes);
    model.delays_ms.insert(machine_ids[2], 15);
    model.run_for(30);
    assert_eq!(model.list_roles(machine_ids[1]), [Role::Sequencer].into());
    assert_eq!(model.list_roles(machine_ids[2]), [Role::Gateway].into());
    assert_eq!(count_roles(&model.state.map), count_roles(&before));
}

#[test]
fn followers_move_one_at_a_time_and_only_while_the_leader_has_spare_cpu_time() {
    let mut model = Model::new(140);
    let before = model.state.map.clone();
    let followers = before.list_nodes(Role::Sequencer).filter(|&node_id| node_id != model.context.node_id);
    let machine_ids = Vec::from_iter(followers.take(2).map(|node_id| model.get_machine(node_id)));
    model.delays_ms.extend(machine_ids.iter().map(|&machine_id| (machine_id, 10)));
    for (load_percent, expected_count) in [(75, 0), (50, 1)] {
        model.context.load_percent = load_percent;
        model.run_for(30);
        let moved = machine_ids.iter().filter(|&&id| !model.list_roles(id).contains(&Role::Sequencer));
        assert_eq!(moved.count(), expected_count);
    }
}

#[test]
fn slow_proxy_stays_while_the_leader_is_saturated() {
    let mut model = Model::new(100);
    let proxy = model.state.map.list_nodes(Role::Proxy).next().unwrap();
    model.delays_ms.insert(model.get_machine(proxy), 10);
    for (load_percent, is_expected) in [(78, true), (60, false)] {
        model.context.load_percent = load_percent;
        model.run_for(30);
        assert_eq!(model.state.map.nodes.contains_key(&proxy), is_expected);
    }
}

#[test]
fn no_node_moves_when_every_machine_is_slow() {
    let mut model = Model::new(100);
    model.delays_ms = (0..100).map(|index| (MachineId(index), 50 - u64::from(index) / 4)).collect();
    model.run_for(30);
    assert_eq!(model.state.map.version, 1);
}

#[test]
fn full_shard_gives_up_its_last_slot_and_a_group_is_added_when_the_others_are_full_too() {
    let mut model = Model::from_plan(30, Plan { storage_group_count: Some(2), ..Plan::default() });
    let fill_machine = |model: &mut Model, shard_index: usize| {
        model.full_machines.insert(model.get_machine(model.state.map.shards[shard_index].replicas[0]));
    };
    fill_machine(&mut model, 0);
    model.run_for(2_000);
    assert_eq!(model.compute_shard_loads(), [0, 0, 2_048, 2_048].map(|slot_count| slot_count * 50));
    fill_machine(&mut model, 2);
    model.run_for(2_500);
    assert_eq!(model.compute_shard_loads()[..4], [0; 4]);
}

fn build_domain_address(index: usize, failure_domain: &str) -> MachineAddress {
    MachineAddress {
        host: format!("host-{index}"),
        failure_domain: failure_domain.into(),
        ..Default::default()
    }
}

#[track_caller]
fn assert_no_majority_in_one_domain(model: &mut Model) {
    model.run_for(300);
    let map = model.state.map.clone();
    for role in map.list_shards().map(Role::Shard).chain([Role::Sequencer]) {
        let get_domain = |node_id| &map.machines[&model.get_machine(node_id)].address.failure_domain;
        let domains = Vec::from_iter(map.list_nodes(role).map(get_domain));
        let is_minority =
            |domain| 2 * domains.iter().filter(|&other| other == domain).count() < domains.len();
        assert!(domains.iter().all(is_minority), "{role:?} is in {domains:?}");
    }
    model.assert_one_replica_per_zone();
    model.run_for(100);
    assert_eq!(model.state.map.version, map.version);
}

#[test]
fn replicas_and_sequencers_move_to_machines_that_are_added_in_a_third_failure_domain() {
    for (initial_domains, added_domains) in
        [("aab", "c"), ("aaa", "bc"), ("aaabb", "c"), (&*"ab".repeat(20), &*"c".repeat(20))]
    {
        let domains = initial_domains.chars().chain(added_domains.chars()).enumerate();
        let mut addresses = domains.map(|(index, domain)| build_domain_address(index, &domain.to_string()));
        let initial_addresses = addresses.by_ref().take(initial_domains.len()).collect();
        let mut model = Model::from_map(plan_cluster(initial_addresses, &Default::default()).unwrap());
        model.run_for(10);
        let command = AdminCommand::AddMachines { addresses: addresses.collect(), core_counts: Vec::new() };
        model.run_command(command).unwrap();
        assert_no_majority_in_one_domain(&mut model);
    }
}

#[test]
fn fourth_failure_domain_takes_over_the_zone_of_a_removed_one() {
    let domains = ["a", "a", "b", "b", "c", "c", "d"].into_iter().enumerate();
    let addresses = domains.map(|(index, domain)| build_domain_address(index, domain)).collect();
    let mut model = Model::from_map(plan_cluster(addresses, &Default::default()).unwrap());
    for machine_id in [4, 5].map(MachineId) {
        model.run_command(AdminCommand::RemoveMachine { machine_id }).unwrap();
    }
    assert_no_majority_in_one_domain(&mut model);
}
