//! The operator of sequencers that wait because too few of them are certain of their logs.
//!
//! A wait counts as correct only if the injected faults explain it and a status gives its cause. In any other
//! case nothing here ends the wait, and the run fails.

use folkring_protocol::{
    MachineId, Message, NodeId, Role,
    admin::{AdminCommand, AdminResult},
    sequencer::LOST_LOG_CONDITION,
};

use crate::{Cluster, Envelope, SECOND, Simulation, cluster::PROBE_NODE_ID};

impl Cluster {
    /// Sends the command to every sequencer, as `folkring cluster accept-surviving-disks` does.
    pub fn accept_surviving_disks(&mut self) {
        self.count_event("simulated_disk_acceptances");
        for to in self.list_nodes(Role::Sequencer) {
            let message = Message::Admin { tag: 0, command: AdminCommand::AcceptSurvivingDisks };
            self.deliver_message(Envelope { from: PROBE_NODE_ID, to, message });
        }
    }

    /// Returns the result of [`Self::accept_surviving_disks`], if it has arrived since the last call.
    pub fn take_admin_result(&mut self) -> Option<AdminResult> {
        self.probe_replies.drain(..).rev().find_map(|reply| match reply {
            Message::AdminReply { result, .. } => Some(result),
            _ => None,
        })
    }

    /// Returns a sequencer whose disk a fault has damaged, and whose log a status reports as lost.
    fn find_lost_log(&self) -> Option<NodeId> {
        let sequencers = self.list_nodes(Role::Sequencer);
        let statuses: Vec<_> = sequencers.iter().filter_map(|&node_id| self.get_status(node_id)).collect();
        sequencers.into_iter().find(|node_id| {
            let condition = format!("sequencer node {node_id} {LOST_LOG_CONDITION}");
            self.hosts.get(node_id).is_some_and(|host| host.has_lost_synced_data)
                && statuses.iter().any(|status| status.detail.contains(&condition))
        })
    }

    /// Whether one sequencer has lost its log, and another has not recovered since its last start.
    fn needs_disk_acceptance(&self) -> bool {
        self.find_lost_log().is_some_and(|lost| {
            let mut others = self.map.list_nodes(Role::Sequencer).filter(|&other| other != lost);
            others.any(|other| self.get_process_counter(other, "sequencer_recoveries_completed") == 0)
        })
    }

    /// Whether one of three sequencers is on `broken_machine`, and another has discarded a corrupt log.
    pub(crate) fn has_two_faulty_sequencers(&self, broken_machine: MachineId) -> bool {
        let sequencers = self.list_nodes(Role::Sequencer);
        let voters: Vec<_> =
            sequencers.iter().filter(|node_id| !self.map.joining_nodes.contains_key(node_id)).collect();
        let is_on_broken_machine = |node_id: &NodeId| self.map.nodes[node_id].machine_id == broken_machine;
        voters.len() == 3
            && voters.into_iter().any(is_on_broken_machine)
            && self.find_lost_log().is_some_and(|lost| {
                !is_on_broken_machine(&lost)
                    && self.get_process_counter(lost, "sequencer_corrupt_log_erased") > 0
            })
    }
}

impl Simulation {
    /// Runs `folkring cluster accept-surviving-disks`. Returns `None` if no sequencer gives a result.
    pub fn execute_disk_acceptance(&mut self) -> Option<AdminResult> {
        self.cluster.probe_replies.clear();
        self.cluster.accept_surviving_disks();
        let deadline = self.cluster.now + 10 * SECOND;
        while self.run_next_event(deadline) {
            if let Some(result) = self.cluster.take_admin_result() {
                return Some(result);
            }
        }
        None
    }

    /// Waits until all sequencers are healthy, and accepts the surviving disks if they need that for 3 s.
    pub(crate) fn recover_sequencers(&mut self) {
        let mut command_time = self.cluster.now + 3 * SECOND;
        self.wait_until("all sequencers are healthy", |Self { cluster, .. }| {
            if cluster.now >= command_time && cluster.needs_disk_acceptance() {
                command_time = cluster.now + 3 * SECOND;
                cluster.accept_surviving_disks();
            }
            let mut statuses =
                cluster.map.list_nodes(Role::Sequencer).map(|node_id| cluster.get_status(node_id));
            statuses.all(|status| status.is_some_and(|status| status.is_healthy))
        });
    }
}
