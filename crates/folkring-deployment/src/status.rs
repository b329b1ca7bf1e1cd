//! Fetches the result of `folkring cluster status`.
//!
//! The leader aggregates every node's health, so one request covers a cluster of any size. Without a
//! leader, the reachable sequencers say what they are waiting for, and the nodes are asked directly. Those of a
//! local cluster always are, which also shows a change that is younger than the last health report.

use anyhow::Result;
use folkring_host::machine::{Machine, ProcessState};
use folkring_host::operator::{Operator, find_leader};
use folkring_host::status::{ClusterStatus, MachineStatus, Observation, SequencerViews};
use folkring_wire::{MachineId, NodeId};

use crate::directory::ClusterDirectory;
use crate::upgrade::check_wire_versions;

pub fn fetch_cluster_status(directory: &ClusterDirectory) -> Result<ClusterStatus> {
    let mut operator = directory.open_operator()?;
    let (leader, mut views) = fetch_current_views(&mut operator)?;
    let map = operator.map();
    let is_silent = views.is_empty();
    let observation = match leader.filter(|_| !map.is_local).and_then(|leader| views.remove_entry(&leader)) {
        Some((leader, view)) => Observation::from_leader(leader, view),
        None => Observation::probe_nodes(&operator, None)?,
    };
    let mut status = observation.build_status(operator.config(), map);
    if let Err(error) = check_wire_versions(directory) {
        status.problems.insert(0, error.to_string());
        if is_silent {
            status.summary = "unknown (different versions)".to_owned();
            status.cluster_version = 0;
            status.problems.truncate(1);
        }
    }
    status.token_file = directory.admin_token_file();
    for machine_status in &mut status.machines {
        let machine = directory.get_machine(MachineId(machine_status.machine_id));
        add_processes(machine_status, &machine);
        machine_status.directory = map.is_local.then_some(machine.data_directory);
    }
    Ok(status)
}

/// The leader, and the view of each sequencer that answers no later than it. Updates the operator's map.
fn fetch_current_views(operator: &mut Operator) -> Result<(Option<NodeId>, SequencerViews)> {
    loop {
        let views = operator.fetch_sequencer_views()?;
        let newest = views.iter().max_by_key(|(_, view)| view.map_version);
        let has_newer_map = match newest {
            Some((&sender, view)) => {
                view.map_version > operator.map().version && operator.fetch_map(vec![sender])?
            }
            None => operator.refresh_map()?,
        };
        let leader = find_leader(&views);
        if leader.is_some() || !has_newer_map {
            return Ok((leader, views));
        }
    }
}

fn add_processes(status: &mut MachineStatus, machine: &Machine) {
    status.pid = machine.find_supervisor().map(|pid| pid.as_raw_pid() as u32);
    let mut processes = machine.read_processes();
    for node in &mut status.nodes {
        let ProcessState { pid, failure_count, last_error, .. } =
            processes.remove(&NodeId(node.node_id)).unwrap_or_default();
        node.pid = pid;
        if let Some(reason) = last_error {
            node.record_exit(failure_count, reason);
        }
    }
}
