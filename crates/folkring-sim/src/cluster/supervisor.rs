//! Starts, stops and restarts processes as each machine's supervisor does, and injects process faults.

use std::sync::Arc;

use folkring_protocol::Node;
use folkring_role::NodeConfig;
use folkring_sequencer::Sequencer;
use folkring_storage::MemoryFileSystem;
use folkring_wire::{ClusterMap, MachineId, NodeId};
use rand::RngExt;

use super::{Cluster, Event, Host, Process, add_counters};
use crate::{MILLISECOND, Microseconds, trace};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CrashKind {
    /// Unsynced writes stay in the page cache, and the supervisor keeps running.
    Kill,
    /// Unsynced writes are kept, torn or dropped.
    PowerLoss,
}

impl Cluster {
    /// Returns every node that has had a directory on the machine.
    pub fn list_machine_nodes(&self, machine_id: MachineId) -> Vec<NodeId> {
        self.hosts.iter().filter(|(_, host)| host.machine_id == machine_id).map(|(id, _)| *id).collect()
    }

    /// Ends the node's process, and keeps it down until [`Self::restart_node`].
    pub fn crash_node(&mut self, node_id: NodeId, kind: CrashKind) {
        self.end_process(node_id, kind);
        self.get_host(node_id).is_held_down = true;
    }

    pub fn restart_node(&mut self, node_id: NodeId) {
        if std::mem::take(&mut self.get_host(node_id).is_held_down) {
            self.schedule_event(0, node_id, Event::Start);
        }
    }

    pub fn set_paused(&mut self, node_id: NodeId, is_paused: bool) {
        self.get_host(node_id).is_paused = is_paused;
        self.reschedule_deferred_events(node_id);
    }

    pub fn set_disk_stalled(&mut self, node_id: NodeId, is_stalled: bool) {
        self.get_host(node_id).is_disk_stalled = is_stalled;
        self.reschedule_deferred_events(node_id);
    }

    /// Returns the node's disk for fault injection, after which the node is allowed to stop itself.
    pub fn get_faulty_disk(&mut self, node_id: NodeId) -> &MemoryFileSystem {
        let host = self.get_host(node_id);
        host.may_stop = true;
        &host.disk
    }

    /// Like [`Self::get_faulty_disk`], for a fault that destroys synced data.
    pub fn get_damaged_disk(&mut self, node_id: NodeId) -> &MemoryFileSystem {
        self.get_host(node_id).has_lost_synced_data = true;
        self.get_faulty_disk(node_id)
    }

    /// Blocks both directions between `machine_id` and every other machine.
    pub fn isolate_machine(&mut self, machine_id: MachineId) {
        for &other in self.map.machines.keys().filter(|&&other| other != machine_id) {
            self.network.blocked_links.extend([(machine_id, other), (other, machine_id)]);
        }
    }

    /// Ends every fault that can end: lost and corrupt data stays so.
    pub fn clear_faults(&mut self) {
        trace!(self, "fault: all cleared");
        self.network.clear_faults();
        self.finish_transmissions();
        *self.archive.is_unreachable.lock() = false;
        self.release_held_messages();
        self.clock_offsets_ms.clear();
        self.disk_delays.clear();
        for node_id in self.hosts.keys().copied().collect::<Vec<_>>() {
            self.hosts[&node_id].disk.clear_pending_failures();
            self.hosts[&node_id].disk.set_capacity(MemoryFileSystem::DEFAULT_CAPACITY_BYTES);
            self.set_paused(node_id, false);
            self.set_disk_stalled(node_id, false);
            self.restart_node(node_id);
        }
    }

    fn reschedule_deferred_events(&mut self, node_id: NodeId) {
        let Some(process) = &mut self.get_host(node_id).process else { return };
        for event in std::mem::take(&mut process.deferred_events) {
            self.schedule_event(0, node_id, event);
        }
    }

    pub(super) fn save_map(&mut self, machine_id: MachineId, map: Arc<ClusterMap>) {
        if map.version > self.map.version {
            trace!(
                self,
                "map: version {}, shards {:?}, {} moving slots",
                map.version,
                map.shards,
                map.slot_moves.len()
            );
            self.map = map.clone();
            self.map_history.push(map.clone());
            self.provision_machines();
        }
        if map.version > self.machine_maps[&machine_id].version {
            self.apply_machine_map(machine_id, map);
        }
    }

    /// Gives the newest map, as an operator would, to each machine that cannot receive it: one without
    /// nodes, or one whose map names no current node on another machine.
    pub(super) fn provision_machines(&mut self) {
        for &machine_id in self.map.clone().machines.keys() {
            let machine_map = self.machine_maps.get(&machine_id);
            let can_receive = |map: &Arc<ClusterMap>| {
                map.nodes.values().any(|spec| spec.machine_id == machine_id)
                    && map.nodes.iter().any(|(node_id, spec)| {
                        spec.machine_id != machine_id && self.map.nodes.contains_key(node_id)
                    })
            };
            if !machine_map.is_some_and(can_receive) {
                self.apply_machine_map(machine_id, self.map.clone());
            }
        }
    }

    /// Makes a machine forget the maps that it has saved, as after the replacement of its disk.
    pub fn reset_machine_map(&mut self, machine_id: MachineId) {
        if self.map_history[0].machines.contains_key(&machine_id) {
            self.apply_machine_map(machine_id, self.map_history[0].clone());
            self.provision_machines();
        }
    }

    fn apply_machine_map(&mut self, machine_id: MachineId, map: Arc<ClusterMap>) {
        for node_id in self.list_machine_nodes(machine_id) {
            if !map.nodes.contains_key(&node_id) {
                self.end_process(node_id, CrashKind::Kill);
            }
        }
        for (&node_id, spec) in map.nodes.iter().filter(|(_, spec)| spec.machine_id == machine_id) {
            self.hosts.entry(node_id).or_insert_with(|| Host {
                machine_id,
                role: spec.role,
                disk: MemoryFileSystem::new(self.random.random()),
                may_stop: false,
                has_lost_synced_data: false,
                reported_revision: Default::default(),
                logged_positions: Vec::new(),
                disk_end: None,
                start_count: 0,
                process: None,
                durable_mark: None,
                is_founder: map.version == 1,
                has_started: false,
                is_held_down: false,
                is_paused: false,
                is_disk_stalled: false,
            });
            let delay = self.random.random_range(0..20 * MILLISECOND);
            self.schedule_event(delay, node_id, Event::Start);
        }
        self.machine_maps.insert(machine_id, map);
        self.update_promise(machine_id);
    }

    pub(super) fn start_process(&mut self, node_id: NodeId) {
        let host = &self.hosts[&node_id];
        let map = self.machine_maps[&host.machine_id].clone();
        let machine_id = host.machine_id;
        let is_supported = self.get_build(machine_id).contains(self.get_required_version(machine_id));
        if host.is_held_down || !is_supported || !map.nodes.contains_key(&node_id) {
            return;
        }
        trace!(self, "process: start {node_id} ({:?}, machine {})", host.role, host.machine_id);
        let config = NodeConfig {
            node_id,
            map,
            settings: Arc::new(self.config.settings.clone()),
            file_system: Arc::new(host.disk.clone()),
            seed: self.random.random(),
            is_first_start: host.is_founder && !host.has_started,
        };
        self.get_host(node_id).start_count += 1;
        let mut node = match Node::open(config) {
            Ok(node) => node,
            Err(error) => return self.handle_stop(node_id, &format!("cannot start: {error}")),
        };
        if let Some((mark, (sequencer, context))) = self.hosts[&node_id].durable_mark.zip(node.as_role()) {
            Sequencer::verify_durable_mark(sequencer, context, mark);
        }
        if let Some((shard, _)) = node.as_role::<folkring_shard::Shard>().filter(|_| self.config.has_archive)
        {
            shard.set_archive(self.archive.clone());
        }
        self.get_host(node_id).process = Some(Process {
            node,
            started_at: self.now,
            poll_time: Microseconds::MAX,
            immediate_poll_count: 0,
            busy_lanes: Default::default(),
            deferred_events: Vec::new(),
            peers: Default::default(),
            processor: Default::default(),
            front_end: Default::default(),
        });
        self.update_promise(machine_id);
        self.verify_discarded_files(node_id);
        self.verify_recovered_replica(node_id);
        self.verify_recovered_machine_log(node_id);
        self.get_host(node_id).has_started = true;
        self.schedule_poll(0, node_id);
    }

    pub(super) fn handle_stop(&mut self, node_id: NodeId, reason: &str) {
        trace!(self, "process: {node_id} stops: {reason}");
        let host = &self.hosts[&node_id];
        let has_diverged = ["fork", "state hash"].iter().any(|text| reason.contains(text));
        let is_expected = (host.may_stop || !self.map.nodes.contains_key(&node_id)) && !has_diverged;
        assert!(is_expected, "node {node_id} ({:?}) stopped: {reason}", host.role);
        self.count_event("simulated_node_stops");
        let kind = self.select_crash_kind();
        self.end_process(node_id, kind);
        let delay = self.random.random_range(20 * MILLISECOND..300 * MILLISECOND);
        self.schedule_event(delay, node_id, Event::Start);
    }

    pub(crate) fn select_crash_kind(&mut self) -> CrashKind {
        if self.random.random_bool(0.7) { CrashKind::PowerLoss } else { CrashKind::Kill }
    }

    fn end_process(&mut self, node_id: NodeId, kind: CrashKind) {
        // A rebuild on a nearly full disk gives up the old files, and the replica is then like one with an empty disk.
        if self.get_process_counter(node_id, "shard_file_sets_reclaimed") > 0 {
            self.get_host(node_id).has_lost_synced_data = true;
        }
        if let Some(process) = self.get_host(node_id).process.take() {
            trace!(self, "process: end {node_id} ({kind:?})");
            add_counters(&mut self.ended_counters, process.node.context.counters());
            process.peers.iter().for_each(|&peer| self.report_link_down(peer, node_id));
        }
        match kind {
            CrashKind::Kill => self.hosts[&node_id].disk.clear_pending_failures(),
            CrashKind::PowerLoss => {
                self.get_host(node_id).durable_mark = None;
                self.hosts[&node_id].disk.lose_power();
            }
        }
    }
}
