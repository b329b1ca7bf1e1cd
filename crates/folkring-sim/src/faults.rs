//! Random faults, within the assumptions under which the cluster promises unattended recovery.
//!
//! Any number of nodes may crash, pause or be cut off. Synced data is lost on only one machine until the
//! cluster is healthy again, and only one machine's clock differs from the shared time source.
//! [`FaultKind::LostLog`] goes beyond that, and includes the operator's response.

use std::collections::{BTreeMap, BTreeSet};

use folkring_book::{SLOT_COUNT, Slot};
use folkring_gateway::ReadRequest;
use folkring_storage::{MemoryDiskSnapshot, MemoryFileSystem};
use folkring_wire::admin::AdminCommand;
use folkring_wire::{MachineId, NodeId, Role, ShardId};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};

use crate::{
    Cluster, MILLISECOND, Microseconds, PlannedStop, SECOND, Simulation,
    cluster::{create_machine_address, generate_long_delay},
    queue::EventQueue,
    trace,
};

/// Each of these faults takes about as long as a whole run without it.
const MAX_LOST_LOG_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FaultKind {
    /// Loss, duplication and reordering of messages between nodes.
    UnreliableNetwork,
    /// Lost responses and delayed requests between clients and gateways.
    UnreliableClients,
    /// A full, partial or one-way partition.
    Partition,
    /// Single connections lose every message.
    BrokenConnections,
    Pause,
    /// Every message from one machine is delayed by up to 400 ms.
    #[value(alias = "delay")]
    SlowMachine,
    /// One machine's wall clock is wrong until the run ends.
    ClockJump,
    /// All wall clocks are wrong by the same offset for a short time.
    ClockStep,
    /// A hypervisor stalls a machine for up to 60% of the next 10 s, so its roles may move.
    Contention,
    Crash,
    /// A crash at a random file operation.
    DiskCrash,
    DiskStall,
    FailedSync,
    FullDisk,
    EmptyDisk,
    OldDisk,
    CorruptDisk,
    SlotMove,
    /// An operator adds, drains, resumes or removes a machine.
    MachineChange,
    /// Most or all sequencers lose their logs, and the operator accepts the surviving disks.
    LostLog,
    /// One machine sends and receives at most 0.05 to 5 Mbit/s.
    BandwidthLimit,
    /// Up to 100 additional offers expire within a short time.
    BulkExpiry,
    /// No request reaches the history archive.
    ArchiveOutage,
    /// The sequencers restart while all wall clocks are wrong by the same offset for a short time.
    ClockStart,
    /// An operator changes the counts of stripes and cache partitions.
    LayoutChange,
    /// An operator halts the market, suspends a member or sets a quota for a short time.
    Control,
    /// SIGTERM stops one machine, several or all, and the leader among them hands over.
    PlannedStop,
}

#[derive(Debug)]
enum Repair {
    Archive,
    Network,
    Connections,
    Clocks,
    MachineDelay(MachineId),
    BandwidthLimit(MachineId),
    Links(Vec<(MachineId, MachineId)>),
    Node(FaultKind, NodeId),
}

#[derive(Default)]
pub struct FaultInjector {
    repairs: EventQueue<Repair>,
    /// The machine that has lost synced data, and the earliest time at which it may count as recovered.
    damaged_machine: Option<(MachineId, Microseconds)>,
    wrong_clock_machine: Option<MachineId>,
    disk_snapshots: BTreeMap<NodeId, MemoryDiskSnapshot>,
    added_machine_count: usize,
    lost_log_count: usize,
}

impl FaultInjector {
    pub fn run_due_repairs(&mut self, cluster: &mut Cluster) {
        while self.repairs.get_next_time() <= cluster.now {
            let repair = self.repairs.take_next_event().expect("a repair is due");
            trace!(cluster, "fault: repair {repair:?}");
            match repair {
                Repair::Network => cluster.network.loss_probability = 0.0,
                Repair::Clocks => cluster.step_all_clocks(0),
                Repair::Archive => *cluster.archive.is_unreachable.lock() = false,
                Repair::Connections => cluster.network.blocked_connections.clear(),
                Repair::MachineDelay(machine_id) => _ = cluster.network.machine_delays.remove(&machine_id),
                Repair::BandwidthLimit(machine_id) => cluster.network.remove_bandwidth_limit(machine_id),
                Repair::Links(links) => cluster.network.blocked_links.retain(|link| !links.contains(link)),
                Repair::Node(FaultKind::Pause, node_id) => cluster.set_paused(node_id, false),
                Repair::Node(FaultKind::DiskStall, node_id) => cluster.set_disk_stalled(node_id, false),
                Repair::Node(FaultKind::FullDisk, node_id) => {
                    cluster.hosts[&node_id].disk.set_capacity(MemoryFileSystem::DEFAULT_CAPACITY_BYTES);
                }
                Repair::Node(_, node_id) => cluster.restart_node(node_id),
            }
        }
    }

    pub fn inject_fault(&mut self, simulation: &mut Simulation, kind: FaultKind) {
        let Simulation { cluster, clients, .. } = simulation;
        let random = &mut cluster.random;
        let duration =
            if random.random() { generate_long_delay(random) } else { random.random_range(0..2 * SECOND) };
        let repair_time = cluster.now + duration;
        let mut select_probability =
            || *[0.0, 0.01, 0.05, 0.2].choose(random).expect("the list is not empty");
        match kind {
            FaultKind::UnreliableNetwork => {
                cluster.network.loss_probability = select_probability();
                cluster.network.duplication_probability = select_probability();
                cluster.network.reordering_probability = select_probability() / 2.0;
                trace!(cluster, "fault: unreliable network, loss {}", cluster.network.loss_probability);
                self.repairs.schedule_event(repair_time, Repair::Network);
            }
            FaultKind::UnreliableClients => {
                clients.response_loss_probability = select_probability();
                clients.request_delay_probability = select_probability();
            }
            FaultKind::Partition => {
                let links = select_links(cluster);
                trace!(cluster, "fault: block {links:?}");
                cluster.network.blocked_links.extend(&links);
                self.repairs.schedule_event(repair_time, Repair::Links(links));
            }
            FaultKind::BrokenConnections => {
                let connection_count = random.random_range(1..20);
                let connections = cluster.network.list_connections().sample(random, connection_count);
                trace!(cluster, "fault: block connections {connections:?}");
                cluster.network.blocked_connections.extend(connections);
                self.repairs.schedule_event(repair_time, Repair::Connections);
            }
            FaultKind::SlowMachine => {
                let (machine_id, delay) =
                    (select_machine(cluster), cluster.random.random_range(0..400 * MILLISECOND));
                trace!(cluster, "fault: machine {machine_id} sends {delay} us late");
                cluster.network.machine_delays.insert(machine_id, delay);
                self.repairs.schedule_event(repair_time + 2 * duration, Repair::MachineDelay(machine_id));
            }
            FaultKind::BandwidthLimit => {
                let mbit_per_s = 0.05 * 100_f64.powf(random.random());
                let machine_id = select_machine(cluster);
                trace!(cluster, "fault: machine {machine_id} is limited to {mbit_per_s} Mbit/s");
                cluster.network.limit_bandwidth(machine_id, mbit_per_s);
                self.repairs.schedule_event(repair_time + 2 * duration, Repair::BandwidthLimit(machine_id));
            }
            FaultKind::ArchiveOutage => {
                trace!(cluster, "fault: the archive is unreachable");
                *cluster.archive.is_unreachable.lock() = true;
                self.repairs.schedule_event(repair_time + 2 * duration, Repair::Archive);
            }
            FaultKind::BulkExpiry => {
                let (offer_count, spread) =
                    (random.random_range(10..=100), random.random_range(0..2) * duration);
                trace!(cluster, "fault: {offer_count} offers expire within {spread} us");
                simulation.submit_expiring_offers(offer_count, SECOND, spread);
            }
            FaultKind::ClockJump => {
                let machine_id = *self.wrong_clock_machine.get_or_insert_with(|| select_machine(cluster));
                let offset_ms = generate_clock_offset_ms(cluster);
                trace!(cluster, "fault: clock of machine {machine_id} has offset {offset_ms} ms");
                cluster.clock_offsets_ms.insert(machine_id, offset_ms);
            }
            FaultKind::ClockStep | FaultKind::ClockStart => {
                let offset_ms = generate_clock_offset_ms(cluster);
                cluster.step_all_clocks(offset_ms);
                if kind == FaultKind::ClockStep {
                    return self.repairs.schedule_event(repair_time, Repair::Clocks);
                }
                let mut sequencers = cluster.list_nodes(Role::Sequencer);
                sequencers.retain(|node_id| cluster.hosts.contains_key(node_id));
                for node_id in sequencers {
                    self.inject_node_fault(cluster, FaultKind::Crash, node_id, cluster.now);
                }
                // An election takes most of this time.
                self.repairs.schedule_event(repair_time + 2 * SECOND, Repair::Clocks);
            }
            FaultKind::Contention => {
                let (machine_id, percent) = (select_machine(cluster), cluster.random.random_range(1..60));
                trace!(cluster, "fault: machine {machine_id} has {percent}% contention");
                cluster.network.add_stalls(
                    machine_id,
                    cluster.now..cluster.now + 10 * SECOND,
                    f64::from(percent) / 100.0,
                );
            }
            FaultKind::SlotMove | FaultKind::MachineChange => {
                let command = if kind == FaultKind::SlotMove {
                    generate_slot_move(cluster)
                } else {
                    self.generate_machine_change(cluster)
                };
                trace!(cluster, "fault: {command:?}");
                clients.submit_read(cluster, ReadRequest::Admin(command), None);
            }
            FaultKind::PlannedStop => {
                let nodes = select_nodes(cluster).into_iter();
                let machine_ids =
                    BTreeSet::from_iter(nodes.map(|node_id| cluster.hosts[&node_id].machine_id));
                self.stop_machines(simulation, &Vec::from_iter(machine_ids), duration);
            }
            FaultKind::LayoutChange => simulation.request_random_width(),
            FaultKind::Control => simulation.start_random_control(duration),
            // Undetected corruption could be on the only replica that has a transaction.
            FaultKind::LostLog if self.damaged_machine.is_some_and(|(_, time)| time == Microseconds::MAX) => {
            }
            FaultKind::LostLog if self.lost_log_count == MAX_LOST_LOG_COUNT => {}
            FaultKind::LostLog => {
                self.lost_log_count += 1;
                simulation.lose_log_and_recover();
            }
            FaultKind::EmptyDisk | FaultKind::OldDisk | FaultKind::CorruptDisk => {
                self.damage_disks(cluster, kind, repair_time)
            }
            _ => {
                for node_id in select_nodes(cluster) {
                    self.inject_node_fault(cluster, kind, node_id, repair_time);
                }
            }
        }
    }

    fn stop_machines(
        &mut self,
        simulation: &mut Simulation,
        machine_ids: &[MachineId],
        duration: Microseconds,
    ) {
        let mut stop = PlannedStop::new(&mut simulation.cluster, machine_ids);
        for step_ms in 1.. {
            if stop.poll(&mut simulation.cluster) {
                break;
            }
            simulation.run_workload(1, 0);
            simulation.run_for(step_ms * MILLISECOND);
        }
        let cluster = &mut simulation.cluster;
        cluster.count_event("simulated_planned_stops");
        for node_id in cluster.list_nodes_of_machines(machine_ids) {
            self.repairs
                .schedule_event(cluster.now + duration, Repair::Node(FaultKind::PlannedStop, node_id));
        }
    }

    /// Breaks one machine of a healthy cluster until [`Cluster::clear_faults`], and returns it.
    pub fn inject_lasting_fault(&mut self, cluster: &mut Cluster) -> MachineId {
        use FaultKind::{Crash, DiskStall, FullDisk, Partition, Pause};
        let machine_id = select_machine(cluster);
        let kind = *[Crash, Pause, DiskStall, FullDisk, Partition, Partition]
            .choose(&mut cluster.random)
            .expect("the list is not empty");
        trace!(cluster, "fault: lasting {kind:?} of machine {machine_id}");
        let probability = if cluster.random.random() { 1.0 } else { 0.5 };
        if kind == Partition {
            let peers = cluster.map.machines.keys().filter(|&&other| other != machine_id);
            let links = peers.flat_map(|&other| [(machine_id, other), (other, machine_id)]);
            cluster.network.blocked_links.extend(links.filter(|_| cluster.random.random_bool(probability)));
            trace!(cluster, "fault: block {:?}", cluster.network.blocked_links);
            return machine_id;
        }
        for node_id in cluster.list_machine_nodes(machine_id) {
            if cluster.random.random_bool(probability) {
                self.inject_node_fault(cluster, kind, node_id, Microseconds::MAX);
            }
        }
        machine_id
    }

    fn inject_node_fault(
        &mut self,
        cluster: &mut Cluster,
        kind: FaultKind,
        node_id: NodeId,
        repair_time: Microseconds,
    ) {
        trace!(cluster, "fault: {kind:?} of node {node_id} ({:?})", cluster.hosts[&node_id].role);
        let (crash_kind, amount) = (cluster.select_crash_kind(), cluster.random.random_range(0..30));
        match kind {
            FaultKind::Pause => cluster.set_paused(node_id, true),
            FaultKind::DiskStall => cluster.set_disk_stalled(node_id, true),
            FaultKind::Crash => cluster.crash_node(node_id, crash_kind),
            FaultKind::DiskCrash => return cluster.get_faulty_disk(node_id).crash_after_operations(amount),
            FaultKind::FailedSync => return cluster.get_faulty_disk(node_id).fail_next_sync(),
            FaultKind::FullDisk => {
                let disk = cluster.get_faulty_disk(node_id);
                disk.set_capacity(disk.get_used_bytes() + amount * amount * 10);
            }
            FaultKind::CorruptDisk => {
                let file_name = cluster.get_damaged_disk(node_id).corrupt_random_file();
                trace!(cluster, "fault: corrupted {file_name:?}");
                if cluster.random.random_bool(0.7) {
                    cluster.crash_node(node_id, crash_kind);
                }
            }
            _ => {
                cluster.crash_node(node_id, crash_kind);
                let snapshot = self.disk_snapshots.get(&node_id).filter(|_| kind == FaultKind::OldDisk);
                cluster
                    .get_damaged_disk(node_id)
                    .restore_snapshot(snapshot.unwrap_or(&MemoryDiskSnapshot::default()));
            }
        }
        self.repairs.schedule_event(repair_time, Repair::Node(kind, node_id));
    }

    fn damage_disks(&mut self, cluster: &mut Cluster, kind: FaultKind, repair_time: Microseconds) {
        if kind == FaultKind::OldDisk && (self.disk_snapshots.is_empty() || cluster.random.random_bool(0.3)) {
            self.disk_snapshots =
                cluster.hosts.iter().map(|(id, host)| (*id, host.disk.take_snapshot())).collect();
            return;
        }

        self.damaged_machine.take_if(|(_, time)| *time <= cluster.now && cluster.is_healthy());
        let (machine_id, recovery_time) =
            self.damaged_machine.get_or_insert_with(|| (select_machine(cluster), 0));
        // Corruption can stay undetected for any length of time.
        *recovery_time =
            if kind == FaultKind::CorruptDisk { Microseconds::MAX } else { repair_time.max(*recovery_time) };
        let mut node_ids = cluster.list_machine_nodes(*machine_id);
        let is_whole_machine: bool = cluster.random.random();
        if !is_whole_machine {
            node_ids.retain(|node_id| has_disk(cluster.hosts[node_id].role) && cluster.random.random());
        } else if kind == FaultKind::EmptyDisk {
            cluster.reset_machine_map(*machine_id);
        }
        for node_id in node_ids {
            self.inject_node_fault(cluster, kind, node_id, repair_time);
        }
    }

    fn generate_machine_change(&mut self, cluster: &mut Cluster) -> AdminCommand {
        let machine_id = select_machine(cluster);
        match cluster.random.random_range(0..5) {
            0 => AdminCommand::DrainMachine { machine_id },
            1 => AdminCommand::RemoveMachine { machine_id },
            2 => AdminCommand::ResumeMachine { machine_id },
            _ => {
                let first_index = cluster.config.machine_count + self.added_machine_count;
                let machine_count = cluster.random.random_range(1..=3);
                self.added_machine_count += machine_count;
                AdminCommand::AddMachines {
                    core_counts: Vec::new(),
                    addresses: (first_index..first_index + machine_count)
                        .map(create_machine_address)
                        .collect(),
                }
            }
        }
    }
}

fn generate_slot_move(cluster: &mut Cluster) -> AdminCommand {
    let first_slot = cluster.random.random_range(0..SLOT_COUNT as u16);
    let last_slot = (first_slot + cluster.random.random_range(0..1_000)).min(SLOT_COUNT as u16 - 1);
    let shard_id = ShardId(cluster.random.random_range(0..cluster.map.shards.len() as u16));
    AdminCommand::MoveSlots { first_slot: Slot(first_slot), last_slot: Slot(last_slot), shard_id }
}

fn has_disk(role: Role) -> bool {
    matches!(role, Role::Sequencer | Role::Shard(_) | Role::MachineLog | Role::LogServer(_))
}

/// Favors the leader, the other sequencers and the busiest proxy.
fn select_node(cluster: &mut Cluster) -> NodeId {
    let preferred = match cluster.random.random_range(0..10) {
        0 => cluster.find_busiest_proxy(),
        1..3 => cluster.find_leader(),
        3..5 => cluster.map.list_nodes(Role::Sequencer).choose(&mut cluster.random),
        _ => None,
    };
    let preferred = preferred.filter(|node_id| cluster.hosts.contains_key(node_id));
    preferred
        .or_else(|| cluster.hosts.keys().copied().choose(&mut cluster.random))
        .expect("the cluster has nodes")
}

fn generate_clock_offset_ms(cluster: &mut Cluster) -> i64 {
    let maximum_offset_ms = 10_i64.pow(cluster.random.random_range(1..11));
    cluster.random.random_range(-maximum_offset_ms..maximum_offset_ms)
}

fn select_machine(cluster: &mut Cluster) -> MachineId {
    let node_id = select_node(cluster);
    cluster.hosts[&node_id].machine_id
}

/// Selects one node, one machine, all nodes of one role, shard, stripe or partition, or the whole cluster.
fn select_nodes(cluster: &mut Cluster) -> Vec<NodeId> {
    let node_id = select_node(cluster);
    let scope = cluster.random.random_range(0..20);
    let selected = &cluster.hosts[&node_id];
    let hosts = cluster.hosts.iter().filter(|(other_id, other)| match scope {
        0 => true,
        1..3 => other.role == selected.role,
        3..8 => other.machine_id == selected.machine_id,
        _ => **other_id == node_id,
    });
    hosts.map(|(node_id, _)| *node_id).collect()
}

fn select_links(cluster: &mut Cluster) -> Vec<(MachineId, MachineId)> {
    let isolated = select_machine(cluster);
    let random = &mut cluster.random;
    let side_probability = if random.random() { 0.0 } else { 0.3 };
    let (inside, outside): (Vec<MachineId>, Vec<MachineId>) = cluster
        .map
        .machines
        .keys()
        .partition(|&&machine_id| machine_id == isolated || random.random_bool(side_probability));
    let link_probability = if random.random_bool(0.7) { 1.0 } else { 0.5 };
    let directions = [0..2, 0..2, 0..1, 1..2].choose(random).expect("the list is not empty").clone();
    let mut links = Vec::new();
    for &first in &inside {
        for &second in outside.iter().filter(|_| random.random_bool(link_probability)) {
            links.extend(&[(first, second), (second, first)][directions.clone()]);
        }
    }
    links
}
