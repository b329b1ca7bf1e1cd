//! The random fault that destroys the sequencers' log under load, and the operator's response to it.

use folkring_wire::{Message, NodeId, Role};
use rand::{
    RngExt,
    seq::{IteratorRandom, SliceRandom},
};

use crate::{CrashKind, MILLISECOND, MessageFate, SECOND, Simulation, trace};

impl Simulation {
    pub(crate) fn lose_log_and_recover(&mut self) {
        self.cluster.clear_faults();
        self.recover_sequencers();
        self.wait_until_healthy();
        let mut lost = self.cluster.list_nodes(Role::Sequencer);
        lost.shuffle(&mut self.cluster.random);
        let survivor = lost.pop_if(|_| self.cluster.random.random_bool(0.8));
        trace!(self.cluster, "fault: sequencers {lost:?} lose their logs");
        self.spread_positions(survivor);

        for &node_id in &lost {
            self.cluster.crash_node(node_id, CrashKind::PowerLoss);
            self.cluster.get_damaged_disk(node_id).wipe_disk();
        }
        // The relays' buffers would let the shards catch up.
        for node_id in Vec::from_iter(self.cluster.hosts.keys().copied()) {
            if self.cluster.hosts[&node_id].role.forwards_log() && self.cluster.random.random_bool(0.9) {
                self.cluster.crash_node(node_id, CrashKind::Kill);
            }
        }
        // Only the machine logs then have the last acknowledged writes.
        if self.cluster.random.random() {
            for node_id in Vec::from_iter(self.cluster.hosts.keys().copied()) {
                if matches!(self.cluster.hosts[&node_id].role, Role::Shard(_) | Role::MachineLog) {
                    self.cluster.crash_node(node_id, CrashKind::PowerLoss);
                }
            }
        }
        self.cluster.clear_faults();
        self.run_for(3 * SECOND);
        self.repeat_disk_acceptance();
        self.cluster.clear_faults();
        self.wait_until_healthy();
    }

    /// Lets the survivor, and then some replicas and machine logs, fall behind the log.
    fn spread_positions(&mut self, survivor: Option<NodeId>) {
        if let Some(survivor) = survivor.filter(|_| self.cluster.random.random_bool(0.7)) {
            self.cluster.crash_node(survivor, CrashKind::PowerLoss);
        }
        self.run_workload(30, 30 * MILLISECOND);
        let (mut lagging, probability) = (Vec::new(), self.cluster.random.random_range(0.0..0.7));
        // Only the sequencers then have the transactions of one shard, and a recovery must drop those that depend on them.
        let is_shard_cut_off: bool = self.cluster.random.random();
        if is_shard_cut_off {
            let shard = self.cluster.map.shards.iter().choose(&mut self.cluster.random);
            lagging.extend(shard.expect("the cluster has shards").replicas);
            for machine_log in self.cluster.list_nodes(Role::MachineLog) {
                self.cluster.set_disk_stalled(machine_log, true);
            }
        }
        for _ in 0..3 {
            let replicas = self.cluster.map.shards.iter().flat_map(|shard| shard.replicas);
            let node_ids = replicas.chain(self.cluster.map.list_nodes(Role::MachineLog));
            lagging.extend(node_ids.filter(|_| self.cluster.random.random_bool(probability)));
            let lagging = lagging.clone();
            self.cluster.network.intercept_messages(MessageFate::Drop, move |envelope| {
                matches!(envelope.message, Message::FromPublisher(_) | Message::FetchedLog { .. })
                    && lagging.contains(&envelope.to)
            });
            self.run_workload(if is_shard_cut_off { 60 } else { 10 }, MILLISECOND);
        }
    }

    fn repeat_disk_acceptance(&mut self) {
        if self.cluster.random.random() {
            self.interrupt_disk_acceptance();
        }
        let mut result = None;
        for _ in 0..4 {
            if self.cluster.find_leader().is_some() {
                return;
            }
            result = self.execute_disk_acceptance();
            self.run_for(3 * SECOND);
        }
        panic!("accepting the disks gave {result:?} and no leader: {}", self.cluster.describe_nodes());
    }

    /// Starts the command on a lossy network, and cuts the power of one machine while it runs.
    fn interrupt_disk_acceptance(&mut self) {
        self.cluster.network.loss_probability = self.cluster.random.random_range(0.0..0.1);
        self.cluster.accept_surviving_disks();
        let delay = 1 << self.cluster.random.random_range(8..21);
        self.run_for(delay);
        let machine_id = self.cluster.map.machines.keys().copied().choose(&mut self.cluster.random);
        for node_id in self.cluster.list_machine_nodes(machine_id.expect("the cluster has machines")) {
            self.cluster.crash_node(node_id, CrashKind::PowerLoss);
        }
        self.cluster.clear_faults();
        self.run_for(5 * SECOND);
    }
}
