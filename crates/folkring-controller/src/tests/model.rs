//! A cluster reduced to the health reports and map changes that the controller sees.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use folkring_book::SLOT_COUNT;
use folkring_consensus::voter_changes::{LiveSequencer, plan_voter_change};
use folkring_role::Context;
use folkring_topology::{TopologyOptions, plan_cluster};
use folkring_wire::admin::AdminCommand;
use folkring_wire::batch::Control;
use folkring_wire::codec::encode_value;
use folkring_wire::map::{Load, LogSource, Plan, REPLICA_COUNT};
use folkring_wire::report::DurableReport;
use folkring_wire::sequencer::entry::{AppliedState, EntryHeader, LogEntry, ResumeIndexes};
use folkring_wire::sequencer::membership::{Membership, RaftId};
use folkring_wire::status::{
    FEEDS_GAUGE, MachineReport, NodeHealth, NodeStatus, OPEN_OFFERS_GAUGE, OWN_DELAY_GAUGE, REQUESTS_GAUGE,
    RoleStatus,
};
use folkring_wire::{ClusterMap, MachineId, NodeId, Role, Settings};

use crate::health::HealthTable;
use crate::{Controller, Observations, execute_command};

pub const CATCH_UP_S: u64 = 3;

pub struct Model {
    pub context: Context,
    pub controller: Controller,
    pub state: AppliedState,
    pub health: HealthTable,
    pub down_machines: BTreeSet<MachineId>,
    pub full_machines: BTreeSet<MachineId>,
    /// Their disks are forecast to be full in an hour.
    pub filling_machines: BTreeSet<MachineId>,
    /// The first replica reports all of it.
    pub load: Load,
    /// What each second adds to `load.open_offer_count`.
    pub posts_per_s: u64,
    /// Above the reserve, on a machine that is not full.
    pub free_bytes: Option<u64>,
    request_count: u64,
    pub delays_ms: BTreeMap<MachineId, u64>,
    pub uptimes_s: BTreeMap<NodeId, u64>,
    pub map_age_s: u64,
    pub slot_loads: Vec<u32>,
    pub slot_writes_per_s: Vec<u32>,
}

impl Model {
    pub fn new(machine_count: usize) -> Self {
        Self::from_plan(machine_count, Plan::default())
    }

    pub fn from_plan(machine_count: usize, plan: Plan) -> Self {
        Self::from_options(machine_count, TopologyOptions { plan, ..TopologyOptions::default() })
    }

    pub fn from_options(machine_count: usize, options: TopologyOptions) -> Self {
        let mut model =
            Self::from_map(plan_cluster(vec![Default::default(); machine_count], &options).unwrap());
        model.run_for(10);
        assert_eq!(
            model.state.map.version, 1,
            "a planned cluster of {machine_count} machines needs no change"
        );
        model
    }

    pub fn from_map(map: ClusterMap) -> Self {
        let voters = map.list_nodes(Role::Sequencer).map(|node_id| RaftId::new(node_id, 0)).collect();
        let mut model = Self {
            context: Context::new(NodeId(1), 0, Arc::default(), Arc::new(Settings::for_network())),
            controller: Controller::default(),
            state: AppliedState::new(0, Membership { voters, ..Membership::default() }),
            health: HealthTable::default(),
            down_machines: BTreeSet::new(),
            full_machines: BTreeSet::new(),
            filling_machines: BTreeSet::new(),
            load: Load::from_scale(0),
            posts_per_s: 0,
            free_bytes: None,
            request_count: 0,
            delays_ms: BTreeMap::new(),
            uptimes_s: BTreeMap::new(),
            map_age_s: 0,
            slot_loads: vec![0; SLOT_COUNT],
            slot_writes_per_s: vec![50; SLOT_COUNT],
        };
        model.commit_map(map);
        model
    }

    pub fn commit_map(&mut self, mut map: ClusterMap) {
        self.check_transition(&map);
        (map.version, self.map_age_s) = (self.state.map.version + 1, 0);
        self.commit_entry(EntryHeader {
            control: Some(Control::Map(Arc::new(map))),
            ..EntryHeader::default()
        });
    }

    fn commit_entry(&mut self, header: EntryHeader) {
        let entry = LogEntry {
            index: self.state.index() + 1,
            term: 1,
            header: encode_value(&header).into(),
            transactions: Default::default(),
        };
        self.state.apply_entry(&entry, header);
    }

    pub fn check_transition(&self, map: &ClusterMap) {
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
        super::width::check_wide_transition(self, map);
    }

    pub fn is_caught_up(&self, node_id: NodeId) -> bool {
        self.uptimes_s.get(&node_id).is_some_and(|&uptime_s| uptime_s >= CATCH_UP_S)
    }

    pub fn run_command(&mut self, command: AdminCommand) -> Result<(), String> {
        let mut map = (*self.state.map).clone();
        execute_command(&mut map, command.clone(), 0)?;
        let expected = map.clone();
        execute_command(&mut map, command, 0)?;
        assert!(map == expected, "a repeated command changes nothing");
        self.commit_map(map);
        Ok(())
    }

    pub fn run_for(&mut self, duration_s: u64) {
        for _ in 0..duration_s {
            self.context.now.0 += 1_000_000;
            self.map_age_s += 1;
            self.request_count += self.load.requests_per_s;
            self.load.open_offer_count += self.posts_per_s;
            let reports = self.collect_reports();
            self.change_membership();
            let mut replicas = self.state.map.shards.iter().flat_map(|shard| shard.replicas);
            if replicas.all(|replica| reports.contains_key(&replica)) {
                let indexes =
                    ResumeIndexes { all_replicas: self.state.index(), majority: self.state.index() };
                let resume_indexes = Some(Arc::new(vec![indexes; self.state.map.shards.len()]));
                self.commit_entry(EntryHeader { resume_indexes, ..EntryHeader::default() });
            }
            self.slot_loads.iter_mut().zip(&self.slot_writes_per_s).for_each(|(load, rate)| *load += rate);
            let observations = Observations {
                state: &self.state,
                health: &self.health,
                reports: &reports,
                waiting_successors: Default::default(),
                slot_loads: &mut self.slot_loads,
            };
            if let Some(map) = self.controller.prepare_run(&self.context, observations).plan_map() {
                self.commit_map(map);
            }
        }
    }

    pub fn collect_reports(&mut self) -> BTreeMap<NodeId, DurableReport> {
        let (map, mut reports) = (self.state.map.clone(), BTreeMap::new());
        for (&node_id, spec) in
            map.nodes.iter().filter(|(_, spec)| !self.down_machines.contains(&spec.machine_id))
        {
            *self.uptimes_s.entry(node_id).or_default() += 1;
            let role = RoleStatus { is_healthy: self.is_caught_up(node_id), ..RoleStatus::default() };
            let delay_ms = self.delays_ms.get(&spec.machine_id);
            let counters =
                delay_ms.map(|&delay_ms| (OWN_DELAY_GAUGE.into(), delay_ms * 1_000)).into_iter().collect();
            let mut status =
                NodeStatus { node_id, map_version: map.version, role, counters, ..Default::default() };
            status.machine =
                Some(MachineReport { disk_free_bytes: self.free_bytes, ..MachineReport::default() });
            if self.filling_machines.contains(&spec.machine_id) {
                status.machine =
                    Some(MachineReport { disk_full_in_s: Some(3_600), ..MachineReport::default() });
            }
            if node_id == map.shards[0].replicas[0] {
                status.counters.extend([
                    (REQUESTS_GAUGE.into(), self.request_count),
                    (FEEDS_GAUGE.into(), self.load.feed_count),
                    (OPEN_OFFERS_GAUGE.into(), self.load.open_offer_count * REPLICA_COUNT as u64),
                ]);
            }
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

    pub fn change_membership(&mut self) {
        let map = &self.state.map;
        let running = map
            .list_nodes(Role::Sequencer)
            .filter(|&node_id| !self.down_machines.contains(&self.get_machine(node_id)));
        let live: Vec<_> = running
            .map(|node_id| LiveSequencer {
                raft_id: RaftId::new(node_id, 0),
                is_caught_up: self.is_caught_up(node_id),
                is_lagging: false,
            })
            .collect();
        let lacks_report = |node_id| self.health.lacks_report(&self.context, node_id);
        if let Some(next) = plan_voter_change(&self.state.membership, &live, map, lacks_report) {
            let silent_voters =
                self.state.membership.voters.iter().filter(|voter| lacks_report(voter.node_id()));
            let min_count = if map.list_machines_in_service().count() < 5 || silent_voters.count() > 1 {
                3
            } else {
                self.state.membership.voters.len()
            };
            assert!(next.voters.len() % 2 == 1 && next.voters.len() >= min_count);
            self.state.membership = Arc::new(next);
        }
    }

    pub fn get_machine(&self, node_id: NodeId) -> MachineId {
        self.state.map.nodes[&node_id].machine_id
    }

    pub fn list_roles(&self, machine_id: MachineId) -> BTreeSet<Role> {
        self.state
            .map
            .nodes
            .values()
            .filter(|spec| spec.machine_id == machine_id)
            .map(|spec| spec.role)
            .collect()
    }

    pub fn stop_zone(&mut self, zone: u8) {
        self.down_machines.extend(
            self.state
                .map
                .machines
                .iter()
                .filter(|(_, machine)| machine.zone == zone)
                .map(|(&machine_id, _)| machine_id),
        );
    }

    pub fn assert_repaired(&self) {
        assert!(self.state.map.joining_nodes.is_empty());
        self.down_machines
            .iter()
            .for_each(|&machine_id| assert_eq!(self.list_roles(machine_id), [Role::Gateway].into()));
    }

    pub fn assert_one_replica_per_zone(&self) {
        let map = &self.state.map;
        assert!(
            map.shards.iter().all(|shard| BTreeSet::from(
                shard.replicas.map(|replica| map.get_zone(replica))
            )
            .len()
                == 3)
        );
    }

    pub fn compute_shard_loads(&self) -> Vec<u32> {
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
