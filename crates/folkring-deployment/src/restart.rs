//! Restarting a cluster without an outage, which loads a new binary, bundle or settings.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use folkring_wire::MachineId;

use crate::directory::ClusterDirectory;
use crate::local::{LocalCluster, LocalClusterOptions};
use crate::status::fetch_cluster_status;
use crate::upgrade::{HOST_UPGRADE_STEPS, check_wire_versions};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A node that is starting answers within this time, although it may not be healthy yet.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

/// Restarts one machine at a time: those in `machine_ids`, or all if it is empty. Each restart begins only
/// when every node is healthy. `timeout` limits each wait. A local cluster with another wire version restarts all at once.
pub fn restart_machines(
    directory: &ClusterDirectory,
    machine_ids: &[MachineId],
    timeout: Duration,
    mut report_restart: impl FnMut(MachineId),
) -> Result<()> {
    let wait_for_cluster = || {
        wait_until(timeout, || {
            let status = fetch_cluster_status(directory)?;
            Ok((!status.is_healthy())
                .then(|| format!("the cluster is not healthy\n{}", status.describe_problems(20))))
        })
    };
    let map = directory.read_map()?;
    if !map.is_local {
        wait_until(timeout.min(SILENCE_TIMEOUT), || {
            let is_silent =
                fetch_cluster_status(directory)?.problems.iter().any(|problem| problem == HOST_UPGRADE_STEPS);
            Ok(is_silent
                .then(|| format!("no sequencer answers, and nothing was changed; {HOST_UPGRADE_STEPS}")))
        })?;
    } else if let Err(error) = check_wire_versions(directory) {
        ensure!(machine_ids.is_empty(), error);
        directory.read_config()?.build_settings(&map)?;
        LocalCluster::open(directory.clone())?.stop()?;
        LocalCluster::start(directory.clone(), &LocalClusterOptions::default())?;
        map.machines.keys().copied().for_each(report_restart);
        return wait_for_cluster();
    }
    wait_for_cluster()?;
    let map = directory.read_map()?;
    machine_ids
        .iter()
        .try_for_each(|&machine_id| directory.get_machine(machine_id).check_membership(&map))?;
    for &machine_id in map.machines.keys().filter(|id| machine_ids.is_empty() || machine_ids.contains(id)) {
        restart_machine(directory, machine_id, timeout)?;
        wait_for_cluster()?;
        report_restart(machine_id);
    }
    Ok(())
}

/// The controller can add and remove nodes meanwhile, so each poll takes them from the current map. The leader's view
/// could still show the old processes as healthy, so the nodes are asked directly.
fn restart_machine(directory: &ClusterDirectory, machine_id: MachineId, timeout: Duration) -> Result<()> {
    let mut old_incarnations = BTreeSet::new();
    wait_until(timeout, || {
        let mut operator = directory.open_operator()?;
        operator.refresh_map()?;
        let operator = operator.with_long_timeout();
        let nodes = Vec::from_iter(directory.get_machine(machine_id).list_nodes(operator.map()));
        let reports = operator.fetch_reports(nodes.iter().map(|&(node_id, _)| node_id))?;
        if old_incarnations.is_empty() {
            old_incarnations.extend(reports.values().map(|report| report.incarnation));
        }
        let old_node = reports.iter().find(|(_, report)| old_incarnations.contains(&report.incarnation));
        if let Some((&node_id, _)) = old_node {
            operator.request_restart(node_id)?;
            return Ok(Some(format!("machine {machine_id} has not restarted")));
        }
        let healthy_count = reports.values().filter(|report| report.status.role.is_healthy).count();
        Ok((healthy_count < nodes.len())
            .then(|| format!("machine {machine_id} has not recovered from its restart")))
    })
}

/// Polls until `find_problem` finds none.
fn wait_until(timeout: Duration, mut find_problem: impl FnMut() -> Result<Option<String>>) -> Result<()> {
    let start = Instant::now();
    while let Some(problem) = find_problem()? {
        if start.elapsed() > timeout {
            bail!("the restart stopped after waiting {timeout:?}: {problem}");
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}
