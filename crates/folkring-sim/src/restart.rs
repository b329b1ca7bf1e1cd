//! Planned stops, and the readiness on which a rolling restart waits.
//!
//! The real front end finishes a gateway's calls first. Here they fail, and the clients repeat them.

use folkring_book::WriteResult;
use folkring_sequencer::{STOP_ELECTION_COUNT, Sequencer};
use folkring_wire::{MachineId, NodeId, Role};

use crate::{Cluster, CrashKind, MILLISECOND, Microseconds, Simulation, trace};

/// Machines whose supervisors have received SIGTERM.
pub struct PlannedStop {
    running_machines: Vec<MachineId>,
    /// When the supervisors kill a sequencer that has not stopped by itself.
    deadline: Microseconds,
}

impl PlannedStop {
    pub fn new(cluster: &mut Cluster, machine_ids: &[MachineId]) -> Self {
        trace!(cluster, "fault: planned stop of machines {machine_ids:?}");
        for node_id in cluster.list_nodes_of_machines(machine_ids) {
            if let Some((sequencer, context)) = cluster.get_node(node_id).and_then(|node| node.as_role()) {
                Sequencer::begin_stop(sequencer, context);
            }
        }
        let timeout = cluster.config.settings.election_timeout() * STOP_ELECTION_COUNT;
        let deadline = cluster.now + timeout.as_micros() as u64 + 500 * MILLISECOND;
        Self { running_machines: machine_ids.to_vec(), deadline }
    }

    /// Stops each machine whose sequencer has finished, until [`Cluster::restart_node`]. Returns whether all have stopped.
    pub fn poll(&mut self, cluster: &mut Cluster) -> bool {
        self.running_machines.retain(|&machine_id| {
            let node_ids = cluster.list_machine_nodes(machine_id);
            let is_waiting = cluster.now < self.deadline
                && node_ids.iter().any(|&node_id| {
                    let role = cluster.get_node(node_id).and_then(|node| node.as_role::<Sequencer>());
                    role.is_some_and(|(sequencer, context)| !sequencer.can_stop(context))
                });
            for node_id in node_ids.into_iter().filter(|_| !is_waiting) {
                // A sequencer's durable mark ends with its supervisor, as in a power loss.
                let is_sequencer = cluster.hosts[&node_id].role == Role::Sequencer;
                cluster
                    .crash_node(node_id, if is_sequencer { CrashKind::PowerLoss } else { CrashKind::Kill });
            }
            is_waiting
        });
        self.running_machines.is_empty()
    }
}

impl Cluster {
    pub fn list_nodes_of_machines(&self, machine_ids: &[MachineId]) -> Vec<NodeId> {
        machine_ids.iter().flat_map(|&machine_id| self.list_machine_nodes(machine_id)).collect()
    }

    pub fn are_all_nodes_ready(&mut self) -> bool {
        let mut node_ids = Vec::from_iter(self.map.nodes.keys().copied()).into_iter();
        node_ids
            .all(|node_id| self.get_node(node_id).is_some_and(|node| node.find_readiness_problem().is_none()))
    }
}

impl Simulation {
    /// The longest time after `start` in which no client received `COMMITTED`, with its beginning.
    ///
    /// # Panics
    /// If a write that was sent after `start` has no verdict.
    pub fn measure_longest_gap(&self, start: Microseconds) -> (Microseconds, Microseconds) {
        let mut commit_times = vec![start];
        for request in &self.clients.requests {
            let Some(first) = request.attempts.first().filter(|attempt| attempt.sent_at >= start) else {
                continue;
            };
            let mut results = request.attempts.iter().filter_map(|attempt| attempt.result.as_ref());
            match results
                .find(|(result, _)| matches!(result, WriteResult::Committed(_) | WriteResult::Rejected(_)))
            {
                Some(&(WriteResult::Committed(_), time)) => commit_times.push(time),
                Some(_) => {}
                None => panic!("the write that was sent at {} us has no verdict", first.sent_at),
            }
        }
        commit_times.sort_unstable();
        commit_times
            .windows(2)
            .map(|pair| (pair[1] - pair[0], pair[0]))
            .max()
            .unwrap_or((self.cluster.now - start, start))
    }
}
