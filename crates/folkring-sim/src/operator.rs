//! The operator of sequencers that wait because too few of them are certain of their logs.
//!
//! A wait counts as correct only if the injected faults explain it and a status gives its cause. In any other
//! case nothing here ends the wait, and the run fails.

use std::collections::BTreeSet;

use folkring_wire::recovery::{AcceptanceRequest, AcceptanceResult};
use folkring_wire::status::LOST_LOG_CONDITION;
use folkring_wire::{MachineId, Message, NodeId, Role};

use crate::{Cluster, Envelope, SECOND, Simulation, cluster::PROBE_NODE_ID};

impl Cluster {
    /// A confirmed request with the cluster's first map and no lost machine.
    pub fn build_acceptance_request(&self) -> AcceptanceRequest {
        AcceptanceRequest { map: self.get_first_map(), lost_machines: BTreeSet::new(), is_confirmed: true }
    }

    pub fn accept_surviving_disks(&mut self) {
        self.send_acceptance_request(&self.build_acceptance_request());
    }

    /// Sends `request` to every sequencer, as `folkring cluster accept-surviving-disks` does.
    fn send_acceptance_request(&mut self, request: &AcceptanceRequest) {
        self.count_event("simulated_disk_acceptances");
        let node_ids = self.map.list_nodes(Role::Sequencer).chain(request.map.list_nodes(Role::Sequencer));
        for to in BTreeSet::from_iter(node_ids) {
            let message = Message::AcceptDisks(request.clone());
            self.deliver_message(Envelope { from: PROBE_NODE_ID, to, message });
        }
    }

    /// Returns the result of [`Self::accept_surviving_disks`], if it has arrived since the last call.
    pub fn take_acceptance_result(&mut self) -> Option<AcceptanceResult> {
        self.probe_replies.drain(..).rev().find_map(|reply| match reply {
            Message::DisksAccepted(result) => Some(result),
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
    pub fn execute_disk_acceptance(&mut self) -> Option<AcceptanceResult> {
        self.execute_acceptance_request(&self.cluster.build_acceptance_request())
    }

    /// Like [`Self::execute_disk_acceptance`], with `--lost-machine` for each of `machine_ids`.
    pub fn accept_disks_without(
        &mut self,
        machine_ids: impl IntoIterator<Item = MachineId>,
    ) -> Option<AcceptanceResult> {
        let lost_machines = machine_ids.into_iter().collect();
        self.execute_acceptance_request(&AcceptanceRequest {
            lost_machines,
            ..self.cluster.build_acceptance_request()
        })
    }

    pub fn execute_acceptance_request(&mut self, request: &AcceptanceRequest) -> Option<AcceptanceResult> {
        self.cluster.probe_replies.clear();
        self.cluster.send_acceptance_request(request);
        let deadline = self.cluster.now + 10 * SECOND;
        while self.run_next_event(deadline) {
            if let Some(result) = self.cluster.take_acceptance_result() {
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
