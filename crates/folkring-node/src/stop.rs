//! A node's part in a planned stop or restart of its machine.
//!
//! Only a gateway and a sequencer act on SIGTERM. The neighbours of any other node have a connected standby, and move to it as
//! soon as the node's connections close.

use std::path::PathBuf;
use std::task::{Context, Poll};

use anyhow::Result;
use folkring_frontend::FrontEnd;
use folkring_host::installation::check_executable;
use folkring_host::machine::Machine;
use folkring_host::readiness::NodeReadiness;
use folkring_host::restart_lease::RestartLease;
use folkring_protocol::Node;
use folkring_sequencer::Sequencer;
use folkring_wire::{NodeId, Role};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::task::JoinSet;

/// The roles that stop by themselves after SIGTERM, in the order in which the supervisor sends it. The gateway's last calls
/// need a leader, also when the whole cluster stops.
pub const GRACEFUL_ROLES: [Role; 2] = [Role::Gateway, Role::Sequencer];

/// What a node knows about its parent process.
pub struct SupervisorIdentity {
    pub pid: i32,
    /// See [`NodeReadiness::supervisor_id`].
    pub id: u64,
    /// See [`folkring_host::installation::get_invoked_path`].
    pub path: PathBuf,
}

pub struct StopHandler {
    pub supervisor: SupervisorIdentity,
    pub restart_lease: RestartLease,
    termination: Option<Signal>,
    is_stopping: bool,
    /// Ends when the gateway has finished its calls.
    withdrawal: JoinSet<()>,
    /// Each with the operator that awaits it.
    restart_checks: JoinSet<(NodeId, Result<(), String>)>,
}

impl StopHandler {
    pub fn new(supervisor: SupervisorIdentity, role: Role) -> Result<Self> {
        Ok(Self {
            supervisor,
            restart_lease: RestartLease::default(),
            termination: GRACEFUL_ROLES
                .contains(&role)
                .then(|| signal(SignalKind::terminate()))
                .transpose()?,
            is_stopping: false,
            withdrawal: JoinSet::new(),
            restart_checks: JoinSet::new(),
        })
    }

    /// Call it before each poll of `node`.
    pub fn poll_signal(&mut self, task: &mut Context, node: &mut Node, front_end: Option<&FrontEnd>) {
        if self.is_stopping
            || self.termination.as_mut().is_none_or(|signal| signal.poll_recv(task).is_pending())
        {
            return;
        }
        tracing::info!("node stopping");
        self.is_stopping = true;
        if let Some(front_end) = front_end {
            self.withdrawal.spawn(front_end.withdraw_gateway());
        }
        if let Some((sequencer, context)) = node.as_role::<Sequencer>() {
            sequencer.begin_stop(context);
        }
    }

    /// Returns whether the process should exit. Call it after the turn's output has been written.
    pub fn poll_completion(&mut self, task: &mut Context, node: &mut Node) -> bool {
        self.is_stopping
            && self.withdrawal.poll_join_next(task).is_ready()
            && node.as_role::<Sequencer>().is_none_or(|(sequencer, context)| sequencer.can_stop(context))
    }

    pub fn build_readiness(&self, node: &mut Node, machine: &Machine) -> NodeReadiness {
        NodeReadiness {
            supervisor_id: self.supervisor.id,
            map_version: node.context.map().version,
            machine_nodes: machine.list_nodes(node.context.map()).map(|(node_id, _)| node_id).collect(),
            problem: if self.is_stopping {
                Some("stopping".to_owned())
            } else {
                node.find_readiness_problem()
            },
        }
    }

    pub fn start_restart_check(&mut self, operator: NodeId, machine: Machine) {
        let path = self.supervisor.path.clone();
        self.restart_checks.spawn(async move {
            (
                operator,
                check_executable(&machine, &path).await.map(drop).map_err(|error| format!("{error:#}")),
            )
        });
    }

    pub fn take_restart_check(&mut self, task: &mut Context) -> Option<(NodeId, Result<(), String>)> {
        if self.restart_checks.is_empty() {
            return None;
        }
        let Poll::Ready(result) = self.restart_checks.poll_join_next(task) else { return None };
        result?.ok()
    }
}
