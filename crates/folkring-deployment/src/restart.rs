//! Restarting a cluster without an outage, which loads a new binary, bundle or settings.
//!
//! The machines restart in the waves of [`plan_restart_wave`], each only when every machine is ready. The command keeps no state
//! but its [lease](folkring_host::restart_lease). A supervisor completes its restart without it, so it can be interrupted and repeated at any time.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, TryLockError};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use folkring_host::installation::{get_invoked_path, select_executable};
use folkring_host::operator::{Operator, find_leader};
use folkring_host::readiness::{MachineReadiness, fetch_readiness};
use folkring_host::restart_lease::{LEASE_DURATION, LeaseHolder};
use folkring_topology::plan_restart_wave;
use folkring_wire::status::{NodeHealth, NodeStatus};
use folkring_wire::{MachineId, NodeId};

use crate::directory::ClusterDirectory;
use crate::local::{LocalCluster, LocalClusterOptions};
use crate::status::fetch_cluster_status;
use crate::upgrade::check_wire_versions;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A node that is starting answers within this time, although it may not be healthy yet.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// A machine that was ready before a longer wait for the others is asked again.
const MAX_READINESS_AGE: Duration = Duration::from_secs(2);
/// The restart stops early when a restarted node has exited this often in a row.
const MAX_FAILURE_COUNT: u32 = 5;
const LEASE_RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
const MAX_LISTED_PROBLEM_COUNT: usize = 10;
/// A longer wait is reported, and again at this interval.
const WAIT_REPORT_INTERVAL: Duration = Duration::from_secs(30);

type Problems = BTreeMap<MachineId, String>;

#[derive(serde::Serialize)]
pub struct RestartWave {
    pub machine_ids: Vec<MachineId>,
    /// From the request until every machine of the cluster was ready again.
    pub duration_s: f64,
}

/// Restarts the machines in `machine_ids`, or all if it is empty. `timeout` limits each wait. A local cluster with another wire
/// version restarts all at once, without a wave.
pub fn restart_machines(
    directory: &ClusterDirectory,
    machine_ids: &[MachineId],
    timeout: Duration,
    mut report_restart: impl FnMut(MachineId),
    report_wait: &dyn Fn(&str),
) -> Result<Vec<RestartWave>> {
    let operator = directory.open_operator()?.with_long_timeout();
    // The lease does not tell the commands of one directory apart.
    let lock = File::open(directory.get_bundle().path)?;
    ensure!(
        !matches!(lock.try_lock(), Err(TryLockError::WouldBlock)),
        "another `cluster restart` is running from {}",
        directory.path().display()
    );
    let lease_holder = LeaseHolder::for_directory(directory.path())?;
    let mut restart =
        Restart { directory, operator, timeout, report_wait, lease_holder, lease_renewed_at: None };
    let map = directory.read_map()?;
    if !map.is_local {
        wait_until(timeout.min(SILENCE_TIMEOUT), report_wait, || {
            restart.operator.refresh_map()?;
            let is_silent = restart.operator.fetch_sequencer_views()?.is_empty();
            Ok(is_silent.then(|| "no sequencer answers, and nothing was changed".to_owned()))
        })?;
    } else if let Err(error) = check_wire_versions(directory) {
        ensure!(machine_ids.is_empty(), error);
        directory.read_config()?.build_settings(&map)?;
        LocalCluster::open(directory.clone())?.stop()?;
        LocalCluster::start(directory.clone(), &LocalClusterOptions::default())?;
        map.machines.keys().copied().for_each(report_restart);
        restart.wait_until_ready(&[])?;
        return Ok(Vec::new());
    }
    restart.operator.refresh_map()?;
    restart.require_lease()?;
    let map = restart.operator.map().clone();
    machine_ids
        .iter()
        .try_for_each(|&machine_id| directory.get_machine(machine_id).check_membership(&map))?;
    let is_selected = |machine_id: &MachineId| machine_ids.is_empty() || machine_ids.contains(machine_id);
    let mut pending = BTreeSet::from_iter(map.machines.keys().copied().filter(is_selected));
    // A machine that a faulty binary or setting keeps from becoming ready needs a restart to get the correction.
    let is_single_wave = plan_restart_wave(&map, &pending, None).len() == pending.len();
    let mut machines = restart.wait_until_ready(if is_single_wave { machine_ids } else { &[] })
        .map_err(|error| anyhow!("no machine was restarted: {error:#}\nRepair or remove those machines, or restart only them by their ids."))?;
    restart
        .check_installations(&pending, &machines)
        .map_err(|error| anyhow!("no machine was restarted: {error:#}"))?;
    let mut waves = Vec::new();
    loop {
        let leader = find_leader(&restart.operator.fetch_sequencer_views()?);
        let (wave, start) = (plan_restart_wave(restart.operator.map(), &pending, leader), Instant::now());
        if wave.is_empty() {
            // The restart is complete, whether or not the reports arrive.
            let restarted = waves.iter().flat_map(|wave: &RestartWave| &wave.machine_ids);
            let _ =
                restart.wait_for_leader_reports(restarted.filter_map(|id| select_contact(machines.get(id)?)));
            return Ok(waves);
        }
        machines = (restart.restart_wave(&wave, &machines).and_then(|()| restart.wait_until_ready(&[])))
            .map_err(|error| {
                anyhow!(
                    "the restart stopped in wave {}: {error:#}\n{}",
                    waves.len() + 1,
                    describe_remainder(&pending)
                )
            })?;
        pending.retain(|machine_id| !wave.contains(machine_id));
        wave.iter().copied().for_each(&mut report_restart);
        waves.push(RestartWave { machine_ids: wave, duration_s: start.elapsed().as_secs_f64() });
    }
}

fn describe_remainder(pending: &BTreeSet<MachineId>) -> String {
    let ids = Vec::from_iter(pending.iter().map(MachineId::to_string)).join(" ");
    format!(
        "When the cluster is healthy, repeat the command, or continue from this wave with `folkring cluster restart {ids}`."
    )
}

/// Any answering node can speak for its machine.
fn select_contact(machine: &MachineReadiness) -> Option<NodeId> {
    machine.replies.keys().next().copied()
}

struct Restart<'a> {
    directory: &'a ClusterDirectory,
    operator: Operator,
    timeout: Duration,
    /// Receives what a long wait is for.
    report_wait: &'a dyn Fn(&str),
    lease_holder: LeaseHolder,
    lease_renewed_at: Option<Instant>,
}

impl Drop for Restart<'_> {
    fn drop(&mut self) {
        if self.lease_renewed_at.is_some() {
            // A lease that this does not release expires.
            let _ = self.operator.renew_restart_lease(&self.lease_holder, Duration::ZERO);
        }
    }
}

impl Restart<'_> {
    /// Returns the holder that excludes this command, if any.
    fn renew_lease(&mut self) -> Result<Option<LeaseHolder>> {
        self.lease_renewed_at = Some(Instant::now());
        self.operator.renew_restart_lease(&self.lease_holder, LEASE_DURATION)
    }

    fn require_lease(&mut self) -> Result<()> {
        let Some(holder) = self.renew_lease()? else { return Ok(()) };
        bail!(
            "another `cluster restart` is running from {holder}, or was interrupted within the last {LEASE_DURATION:?}"
        )
    }

    /// The controller can add and remove nodes and machines meanwhile, so each poll first updates the map.
    fn poll_machines(
        &mut self,
        is_selected: impl Fn(&MachineId) -> bool,
    ) -> Result<BTreeMap<MachineId, MachineReadiness>> {
        self.operator.refresh_map()?;
        // The result counts only between waves, when all sequencers run.
        if self.lease_renewed_at.is_some_and(|time| time.elapsed() > LEASE_RENEWAL_INTERVAL) {
            self.renew_lease()?;
        }
        fetch_readiness(&self.operator, self.operator.map().machines.keys().copied().filter(is_selected))
    }

    /// Returns the replies of all machines. Those in `exempt_ids` only have to answer.
    fn wait_until_ready(
        &mut self,
        exempt_ids: &[MachineId],
    ) -> Result<BTreeMap<MachineId, MachineReadiness>> {
        let (mut machines, mut problems, mut polled_at) = (BTreeMap::new(), Problems::new(), None::<Instant>);
        wait_until(self.timeout, self.report_wait, || {
            let is_outdated = polled_at.is_none_or(|time| time.elapsed() > MAX_READINESS_AGE);
            let replies =
                self.poll_machines(|machine_id| is_outdated || problems.contains_key(machine_id))?;
            polled_at = if is_outdated { Some(Instant::now()) } else { polled_at };
            problems = (replies.iter())
                .filter(|(machine_id, machine)| {
                    !exempt_ids.contains(machine_id) || machine.replies.is_empty()
                })
                .filter_map(|(&machine_id, machine)| {
                    Some((machine_id, machine.find_serving_problem(self.operator.map())?))
                })
                .collect();
            machines.extend(replies);
            Ok(self.describe_problems("the cluster is not healthy", &problems))
        })?;
        Ok(machines)
    }

    fn check_installations(
        &self,
        machine_ids: &BTreeSet<MachineId>,
        machines: &BTreeMap<MachineId, MachineReadiness>,
    ) -> Result<()> {
        let contacts = BTreeMap::from_iter(
            machine_ids.iter().filter_map(|id| Some((select_contact(machines.get(id)?)?, *id))),
        );
        if self.operator.map().is_local {
            let executable = get_invoked_path()?;
            contacts
                .values()
                .try_for_each(|&id| select_executable(&self.directory.get_machine(id), &executable))?;
        }
        let mut results = self.operator.check_restarts(contacts.keys().copied().collect())?;
        let problems = contacts.iter().filter_map(|(node_id, &machine_id)| {
            Some((machine_id, results.remove(node_id).unwrap_or_else(|| Err("no answer".to_owned())).err()?))
        });
        self.describe_problems("not every machine could start again", &problems.collect())
            .map_or(Ok(()), |text| Err(anyhow!(text)))
    }

    /// Returns when each machine of `wave` is ready under a supervisor other than the one in `previous`.
    fn restart_wave(
        &mut self,
        wave: &[MachineId],
        previous: &BTreeMap<MachineId, MachineReadiness>,
    ) -> Result<()> {
        self.require_lease()?;
        let previous_replies =
            wave.iter().filter_map(|id| previous.get(id)).flat_map(|machine| machine.replies.values());
        let old_ids = BTreeSet::from_iter(previous_replies.map(|reply| reply.supervisor_id));
        let mut problems = Problems::from_iter(wave.iter().map(|&machine_id| (machine_id, String::new())));
        let mut inspected_at = Instant::now();
        wait_until(self.timeout, self.report_wait, || {
            let (machines, mut contacts) =
                (self.poll_machines(|machine_id| problems.contains_key(machine_id))?, Vec::new());
            problems.clear();
            for (machine_id, machine) in machines {
                let is_old = machine.replies.values().any(|reply| old_ids.contains(&reply.supervisor_id));
                contacts.extend(select_contact(&machine).filter(|_| is_old));
                let problem = match is_old {
                    true => Some("it has not restarted; see its supervisor.log".to_owned()),
                    false => machine.find_serving_problem(self.operator.map()),
                };
                problems.extend(problem.map(|problem| (machine_id, problem)));
            }
            self.operator.request_restarts(contacts, old_ids.iter().copied().collect())?;
            if inspected_at.elapsed() > SILENCE_TIMEOUT {
                inspected_at = Instant::now();
                self.check_node_exits(&problems)?;
            }
            Ok(self.describe_problems("not every restarted machine is ready", &problems))
        })
    }

    /// `cluster status` of several hosts shows the leader's reports. Returns when it has a healthy one of every node, and those from
    /// the machine of each of `contacts` state the release and the bundle that the machine has now.
    fn wait_for_leader_reports(&self, contacts: impl Iterator<Item = NodeId>) -> Result<()> {
        let map = self.operator.map();
        if map.is_local {
            return Ok(());
        }
        let get_installation = |status: NodeStatus| {
            let report = status.machine?;
            let machine_id = map.nodes.get(&status.node_id)?.machine_id;
            Some((machine_id, (report.version, report.setting_overrides, report.unknown_settings)))
        };
        let reports = self.operator.fetch_reports(contacts)?.into_values();
        let expected = BTreeMap::from_iter(reports.filter_map(|report| get_installation(report.status)));
        let is_current = |health: &&NodeHealth| {
            health.is_healthy
                && get_installation(health.decode_status()).is_none_or(|(machine_id, installation)| {
                    expected.get(&machine_id).is_none_or(|expected| *expected == installation)
                })
        };
        let timeout = self.operator.config().build_settings(map)?.health_timeout();
        wait_until(timeout.min(self.timeout), self.report_wait, || {
            let views = self.operator.fetch_sequencer_views()?;
            let reports = find_leader(&views).into_iter().flat_map(|leader| &views[&leader].nodes);
            let current_ids = BTreeSet::from_iter(reports.filter(is_current).map(|health| health.node_id));
            let node_id =
                map.nodes.keys().find(|id| !current_ids.contains(id) && !map.joining_nodes.contains_key(id));
            Ok(node_id.map(|node_id| format!("the leader has no current report of node {node_id}")))
        })
    }

    fn check_node_exits(&self, problems: &Problems) -> Result<()> {
        let status = fetch_cluster_status(self.directory)?;
        let exits = status.machines.iter().filter_map(|machine| {
            let machine_id = Some(MachineId(machine.machine_id)).filter(|id| problems.contains_key(id))?;
            let node =
                machine.nodes.iter().find(|node| !node.healthy && node.failure_count >= MAX_FAILURE_COUNT)?;
            Some((machine_id, format!("{} {}: {}", node.job, node.node_id, node.last_error.as_deref()?)))
        });
        self.describe_problems("restarted nodes keep exiting", &exits.collect())
            .map_or(Ok(()), |text| Err(anyhow!(text)))
    }

    fn describe_problems(&self, headline: &str, problems: &Problems) -> Option<String> {
        let lines = problems.iter().take(MAX_LISTED_PROBLEM_COUNT).map(|(machine_id, problem)| {
            let host =
                self.operator.map().machines.get(machine_id).map_or("removed", |spec| &spec.address.host);
            format!("\nmachine {machine_id} ({host}): {problem}")
        });
        let omitted_count = problems.len().saturating_sub(MAX_LISTED_PROBLEM_COUNT);
        let omission = if omitted_count > 0 { format!("\nand {omitted_count} more") } else { String::new() };
        (!problems.is_empty()).then(|| format!("{headline}{}{omission}", String::from_iter(lines)))
    }
}

/// Polls until `find_problem` finds none. A poll of many machines is expensive, so polling takes at most half of the time.
fn wait_until(
    timeout: Duration,
    report_wait: &dyn Fn(&str),
    mut find_problem: impl FnMut() -> Result<Option<String>>,
) -> Result<()> {
    let start = Instant::now();
    let mut reported_at = start;
    loop {
        let poll_start = Instant::now();
        let Some(problem) = find_problem()? else { return Ok(()) };
        if start.elapsed() > timeout {
            bail!("after {timeout:?}, {problem}");
        }
        if reported_at.elapsed() > WAIT_REPORT_INTERVAL {
            reported_at = Instant::now();
            report_wait(&problem);
        }
        std::thread::sleep(poll_start.elapsed().clamp(POLL_INTERVAL, 10 * POLL_INTERVAL));
    }
}
