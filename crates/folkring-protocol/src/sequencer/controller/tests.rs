//! Runs the controller against a model of a cluster, in which each new node needs a few runs to catch up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use folkring_book::{SLOT_COUNT, Slot};

use super::{Controller, Observations, execute_command};
use crate::admin::AdminCommand;
use crate::batch::Control;
use crate::codec::encode_value;
use crate::map::{LogSource, MachineAddress};
use crate::sequencer::entry::{AppliedState, EntryHeader, LogEntry};
use crate::sequencer::health::HealthTable;
use crate::sequencer::membership::{LiveSequencer, Membership, RaftId};
use crate::sequencer::tests::group::build_map;
use crate::status::{CONTENTION_GAUGE, NodeHealth, NodeStatus, RoleStatus};
use crate::stream::DurableReport;
use crate::{ClusterMap, Context, MachineId, NodeId, Role, Settings, ShardId};

const CATCH_UP_S: u64 = 3;

struct Model {
    context: Context,
    controller: Controller,
    state: AppliedState,
    health: HealthTable,
    down_machines: BTreeSet<MachineId>,
    full_machines: BTreeSet<MachineId>,
    contention_percents: BTreeMap<MachineId, u64>,
    uptimes_s: BTreeMap<NodeId, u64>,
    map_age_s: u64,
    slot_loads: Vec<u32>,
    slot_writes_per_s: Vec<u32>,
}

impl Model {
    fn new(machine_count: usize) -> Self {
        let map = build_map(machine_count);
        let voters = map.list_nodes(Role::Sequencer).map(|node_id| RaftId::new(node_id, 0)).collect();
        let mut model = Self {
            context: Context::new(
                NodeId(1),
                0,
                Arc::default(),
                Arc::new(Settings::for_network(machine_count)),
            ),
            controller: Controller::default(),
            state: AppliedState::new(0, Membership { voters, ..Membership::default() }),
            health: HealthTable::default(),
            down_machines: BTreeSet::new(),
            full_machines: BTreeSet::new(),
            contention_percents: BTreeMap::new(),
            uptimes_s: BTreeMap::new(),
            map_age_s: 0,
            slot_loads: vec![0; SLOT_COUNT],
            slot_writes_per_s: vec![50; SLOT_COUNT],
        };
        model.commit_map(map);
        model.run_for(10);
        assert_eq!(model.state.map.version, 1, "a planned cluster needs no change");
        model
    }

    fn commit_map(&mut self, mut map: ClusterMap) {
        self.check_transition(&map);
        (map.version, self.map_age_s) = (self.state.map.version + 1, 0);
        let header = EntryHeader { control: Some(Control::Map(Arc::new(map))), ..EntryHeader::default() };
        let entry = LogEntry {
            index: self.state.index() + 1,
            term: 1,
            header: encode_value(&header).into(),
            transactions: Default::default(),
        };
        self.state.apply_entry(&entry, header);
    }

    fn check_transition(&self, map: &ClusterMap) {
        for (shard, previous) in map.shards.iter().zip(&self.state.map.shards) {
            assert_eq!(BTreeSet::from(shard.replicas.map(|replica| map.nodes[&replica].machine_id)).len(), 3);
            assert!(
                shard
                    .replicas
                    .iter()
                    .all(|replica| previous.replicas.contains(replica) || self.is_caught_up(*replica))
            );
        }
        assert!(self.state.membership.list_voters().all(|voter| map.nodes.contains_key(&voter.node_id())));
        for spec in map.nodes.values() {
            assert!(map.machines.contains_key(&spec.machine_id));
            for source in &spec.log_sources {
                assert!(
                    !matches!(source, LogSource::Relay(relay) if !map.nodes.contains_key(relay) || map.joining_nodes.contains_key(relay))
                );
            }
        }
        assert!(map.list_nodes(Role::Gateway).next().is_some());
    }

    fn is_caught_up(&self, node_id: NodeId) -> bool {
        self.uptimes_s.get(&node_id).is_some_and(|&uptime_s| uptime_s >= CATCH_UP_S)
    }

    fn run_command(&mut self, command: AdminCommand) -> Result<(), String> {
        let mut map = (*self.state.map).clone();
        execute_command(&mut map, command.clone(), 0)?;
        let expected = map.clone();
        execute_command(&mut map, command, 0)?;
        assert!(map == expected, "a repeated command changes nothing");
        self.commit_map(map);
        Ok(())
    }

    fn run_for(&mut self, duration_s: u64) {
        for _ in 0..duration_s {
            self.context.now.0 += 1_000_000;
            self.map_age_s += 1;
            let reports = self.collect_reports();
            self.change_membership();
            self.slot_loads.iter_mut().zip(&self.slot_writes_per_s).for_each(|(load, rate)| *load += rate);
            let observations = Observations {
                state: &self.state,
                health: &self.health,
                reports: &reports,
                slot_loads: &mut self.slot_loads,
            };
            if let Some(map) = self.controller.prepare_run(&self.context, observations).plan_map() {
                self.commit_map(map);
            }
        }
    }

    fn collect_reports(&mut self) -> BTreeMap<NodeId, DurableReport> {
        let (map, mut reports) = (self.state.map.clone(), BTreeMap::new());
        for (&node_id, spec) in
            map.nodes.iter().filter(|(_, spec)| !self.down_machines.contains(&spec.machine_id))
        {
            *self.uptimes_s.entry(node_id).or_default() += 1;
            let role = RoleStatus { is_healthy: self.is_caught_up(node_id), ..RoleStatus::default() };
            let contention = self.contention_percents.get(&spec.machine_id);
            let counters =
                contention.map(|&percent| (CONTENTION_GAUGE.into(), percent)).into_iter().collect();
            let status = NodeStatus { node_id, map_version: map.version, role, counters };
            self.health.record_reports(&self.context, vec![NodeHealth::new(&status)]);
            let report = DurableReport {
                durable_index: self.state.index(),
                installed_map_version: map.version - u64::from(self.map_age_s < CATCH_UP_S),
                is_disk_full: self.full_machines.contains(&spec.machine_id),
                ..DurableReport::default()
            };
            reports.insert(node_id, report);
        }
        reports
    }

    fn change_membership(&mut self) {
        let map = &self.state.map;
        let running = map
            .list_nodes(Role::Sequencer)
            .filter(|&node_id| !self.down_machines.contains(&self.get_machine(node_id)));
        let live: Vec<_> = running
            .map(|node_id| LiveSequencer {
                raft_id: RaftId::new(node_id, 0),
                is_caught_up: self.is_caught_up(node_id),
            })
            .collect();
        if let Some(next) =
            self.state.membership.plan_change(&live, |node_id| !map.is_node_in_service(node_id))
        {
            assert!(next.voters.len() % 2 == 1 && next.voters.len() >= self.state.membership.voters.len());
            self.state.membership = Arc::new(next);
        }
    }

    fn get_machine(&self, node_id: NodeId) -> MachineId {
        self.state.map.nodes[&node_id].machine_id
    }

    fn list_roles(&self, machine_id: MachineId) -> BTreeSet<Role> {
        self.state
            .map
            .nodes
            .values()
            .filter(|spec| spec.machine_id == machine_id)
            .map(|spec| spec.role)
            .collect()
    }

    fn stop_zone(&mut self, zone: u8) {
        self.down_machines.extend(
            self.state
                .map
                .machines
                .iter()
                .filter(|(_, machine)| machine.zone == zone)
                .map(|(&machine_id, _)| machine_id),
        );
    }

    fn assert_repaired(&self) {
        assert!(self.state.map.joining_nodes.is_empty());
        self.down_machines
            .iter()
            .for_each(|&machine_id| assert_eq!(self.list_roles(machine_id), [Role::Gateway].into()));
    }

    fn assert_one_replica_per_zone(&self) {
        let map = &self.state.map;
        assert!(
            map.shards.iter().all(|shard| BTreeSet::from(
                shard.replicas.map(|replica| map.get_zone(replica))
            )
            .len()
                == 3)
        );
    }

    fn compute_shard_loads(&self) -> Vec<u32> {
        let mut loads = vec![0; self.state.map.shards.len()];
        self.state
            .map
            .slot_owners
            .iter()
            .zip(&self.slot_writes_per_s)
            .for_each(|(owner, rate)| loads[owner.index()] += rate);
        loads
    }
}

fn count_roles(map: &ClusterMap) -> BTreeMap<Role, usize> {
    let roles = map.nodes.values().map(|spec| spec.role).filter(|&role| role != Role::Gateway);
    roles.map(|role| (role, map.list_nodes(role).count())).collect()
}

fn build_add_command(machine_count: usize) -> AdminCommand {
    let build_address =
        |index| MachineAddress { host: format!("added-{index}"), ..MachineAddress::default() };
    AdminCommand::AddMachines { addresses: (0..machine_count).map(build_address).collect() }
}

#[test]
fn gateway_machine_of_the_same_zone_replaces_any_dead_machine() {
    for machine_id in (0..17).map(MachineId) {
        let mut model = Model::new(30);
        let roles = model.list_roles(machine_id);
        model.down_machines.insert(machine_id);
        model.run_for(45);
        model.assert_repaired();
        let map = &model.state.map;
        let successor = model.get_machine(build_map(30).next_node_id);
        assert_eq!(
            (model.list_roles(successor), map.machines[&successor].zone),
            (roles, map.machines[&machine_id].zone)
        );
        assert_eq!(count_roles(map), count_roles(&build_map(30)));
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
fn brief_outage_of_a_zone_and_any_outage_of_most_machines_change_nothing() {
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
    assert_eq!(model.state.map.version, 1);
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
    for (machine_count, final_count) in [(50, 100), (3, 25), (20, 320)] {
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

#[test]
fn growth_keeps_the_gateways_that_clients_already_use() {
    let mut model = Model::new(50);
    let gateways: Vec<_> = model.state.map.list_nodes(Role::Gateway).collect();
    model.run_command(build_add_command(50)).unwrap();
    model.run_for(40);
    assert!(gateways.iter().all(|gateway| model.state.map.nodes.contains_key(gateway)));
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
fn hot_shard_gives_up_slots_and_one_hot_slot_moves_no_more() {
    let mut model = Model::new(100);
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
    let mut model = Model::new(30);
    model.full_machines.insert(model.get_machine(model.state.map.shards[0].replicas[0]));
    model
        .run_command(AdminCommand::MoveSlots {
            first_slot: Slot(4_000),
            last_slot: Slot(4_095),
            shard_id: ShardId(0),
        })
        .unwrap();
    model.run_for(70);
    assert_eq!(
        model.compute_shard_loads(),
        [384, 384, 384, 384, 640, 640, 640, 640].map(|slot_count| slot_count * 50)
    );
}

#[test]
fn owner_changes_only_when_all_destination_replicas_hold_the_slot() {
    let mut model = Model::new(3);
    model.down_machines.insert(MachineId(2));
    model
        .run_command(AdminCommand::MoveSlots {
            first_slot: Slot(0),
            last_slot: Slot(0),
            shard_id: ShardId(7),
        })
        .unwrap();
    model.run_for(300);
    assert_eq!(model.state.map.version, 2);
    model.down_machines.clear();
    model.run_for(5);
    assert_eq!(model.state.map.get_slot_owner(Slot(0)), ShardId(7));
    assert!(!model.state.holds_owned_slots(
        ShardId(7),
        &DurableReport { installed_map_version: 1, ..DurableReport::default() }
    ));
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
    let mut map = crate::topology::plan_cluster(vec![Default::default(); 6], &Default::default()).unwrap();
    let voters = map.list_nodes(Role::Sequencer).collect();
    let learner = crate::topology::add_node(&mut map, crate::MachineId(5), Role::Sequencer);
    let assessment = super::Assessment { voters, ..Default::default() };
    let next = super::ControllerRun { map: map.into(), assessment, checks_contention: false, loads: None }
        .plan_map()
        .unwrap();
    assert!(!next.nodes.contains_key(&learner));
}

#[test]
fn proxy_leaves_a_contended_machine_and_only_its_gateways_reconnect() {
    let mut model = Model::new(100);
    let before = model.state.map.clone();
    let proxy = before.list_nodes(Role::Proxy).next().unwrap();
    let machine_id = model.get_machine(proxy);
    model.contention_percents.insert(machine_id, 30);
    model.run_for(15);
    assert_eq!(model.list_roles(machine_id), [Role::Gateway].into());
    assert_eq!(count_roles(&model.state.map), count_roles(&before));
    for gateway in model.state.map.list_nodes(Role::Gateway).filter(|id| before.nodes.contains_key(id)) {
        let (old, new) = (&before.nodes[&gateway], &model.state.map.nodes[&gateway]);
        assert_eq!(new.log_sources[0], old.log_sources[0]);
        assert_eq!(new.request_targets[0] != old.request_targets[0], old.request_targets[0] == proxy);
    }
}

#[test]
fn contention_that_follows_the_proxies_moves_them_at_a_bounded_rate() {
    let mut model = Model::new(100);
    for _ in 0..60 {
        let proxies = model.state.map.list_nodes(Role::Proxy);
        model.contention_percents = proxies.map(|proxy| (model.get_machine(proxy), 50)).collect();
        model.run_for(1);
    }
    assert_eq!(model.state.map.version, 1 + 3 * 2, "each of three moves has two maps");
}

#[test]
fn no_node_moves_when_every_machine_is_contended() {
    let mut model = Model::new(100);
    model.contention_percents = (0..100).map(|index| (MachineId(index), 50 - u64::from(index) / 4)).collect();
    model.run_for(30);
    assert_eq!(model.state.map.version, 1);
}
