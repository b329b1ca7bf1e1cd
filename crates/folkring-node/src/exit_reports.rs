//! Carries the reasons for the exits of nodes to `cluster status`.
//!
//! Every running node reports those of its machine. If none stays running, the supervisor sends them to the sequencers,
//! which add them to their own reports. They are no health report, so the controller still replaces the nodes.

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::Result;
use folkring_host::machine::{Machine, ProcessState};
use folkring_host::operator::Operator;
use folkring_wire::status::NodeExit;
use folkring_wire::{Instant, NodeId};

/// Every health report of the machine repeats the reason. The supervisor's log has all of it.
const MAX_EXIT_REASON_CHARS: usize = 400;
/// Bounds the size of a sequencer's health report.
const MAX_REMOTE_EXIT_COUNT: usize = 128;
const REPORT_PAUSE: Duration = Duration::from_millis(500);
/// Exceeds the longest time between two exits of a node that does not stay running.
const REMOTE_EXIT_RETENTION: Duration = Duration::from_secs(10);

type NodeExits = BTreeMap<NodeId, NodeExit>;

pub fn list_node_exits(processes: &BTreeMap<NodeId, ProcessState>) -> NodeExits {
    let exits = processes.iter().filter_map(|(&node_id, state)| {
        let reason = state.last_error.as_ref()?.chars().take(MAX_EXIT_REASON_CHARS).collect();
        Some((node_id, NodeExit { failure_count: state.failure_count, reason }))
    });
    exits.collect()
}

/// The supervisor's side. Its thread ends when it is dropped.
pub struct ExitReporter(mpsc::Sender<NodeExits>);

impl ExitReporter {
    pub fn start(machine: Machine) -> Result<Self> {
        let (sender, receiver) = mpsc::channel();
        std::thread::Builder::new().name("exit-reporter".into()).spawn(move || {
            while let Ok(exits) = receiver.recv() {
                if let Err(error) = send_exits(&machine, receiver.try_iter().last().unwrap_or(exits)) {
                    tracing::warn!(error = format!("{error:#}"), "cannot report the exits of the nodes");
                }
                std::thread::sleep(REPORT_PAUSE);
            }
        })?;
        Ok(Self(sender))
    }

    /// Call it after each start and each exit of a node.
    pub fn observe_processes(&self, processes: &BTreeMap<NodeId, ProcessState>) {
        if processes.values().all(|state| state.last_error.is_some()) {
            let _ = self.0.send(list_node_exits(processes));
        }
    }
}

fn send_exits(machine: &Machine, exits: NodeExits) -> Result<()> {
    let mut operator = Operator::new(&machine.bundle, machine.read_map()?.map)?;
    if !operator.map().is_local {
        operator = operator.with_credentials(machine.bundle.read_credentials(machine.machine_id)?);
    }
    operator.report_node_exits(exits)
}

/// A sequencer's side: the exits that supervisors have sent, each with its expiry time.
#[derive(Default)]
pub struct RemoteExits(BTreeMap<NodeId, (Instant, NodeExit)>);

impl RemoteExits {
    pub fn insert_exits(&mut self, now: Instant, exits: NodeExits) {
        self.0
            .extend(exits.into_iter().map(|(node_id, exit)| (node_id, (now + REMOTE_EXIT_RETENTION, exit))));
        while self.0.len() > MAX_REMOTE_EXIT_COUNT {
            self.0.pop_last();
        }
    }

    pub fn list_exits(&mut self, now: Instant) -> impl Iterator<Item = (NodeId, NodeExit)> {
        self.0.retain(|_, (expires_at, _)| now < *expires_at);
        self.0.iter().map(|(&node_id, (_, exit))| (node_id, exit.clone()))
    }
}
