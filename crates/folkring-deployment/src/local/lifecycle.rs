//! Creating, starting and stopping the machines of a local cluster.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use folkring_host::bundle::ClusterConfig;
use folkring_host::files::remove_file;
use folkring_host::machine::Machine;
use folkring_topology::{TopologyOptions, plan_cluster};
use folkring_wire::MachineId;
use folkring_wire::status::LOST_LOG_CONDITION;
use rustix::process::{Signal, kill_process, kill_process_group, setsid};

use super::ports::allocate_addresses;
use super::{LocalCluster, LocalClusterOptions};
use crate::directory::ClusterDirectory;
use crate::setting_limits::check_settings;

/// Covers the recovery of a large book on a slow disk.
const START_TIMEOUT: Duration = Duration::from_secs(180);
/// How long a start waits for the remaining nodes once the cluster serves.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a start waits for a leader although a sequencer has lost its log. Only an operator can end a
/// longer wait.
const LOST_LOG_TIMEOUT: Duration = Duration::from_secs(20);
/// A start fails early when a node has exited more often than this in a row.
const MAX_START_FAILURE_COUNT: u32 = 5;
const STOP_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Creates the cluster's files, or applies the settings in `options` to an existing cluster. Returns the sockets
/// that reserve a new cluster's ports.
pub fn prepare_directory(
    directory: &ClusterDirectory,
    options: &LocalClusterOptions,
) -> Result<Vec<tokio::net::TcpSocket>> {
    let bundle = directory.get_bundle();
    let mut config = if bundle.exists() { bundle.read_config()? } else { ClusterConfig::default() };
    config.assign_settings(&options.settings)?;
    config.assign_archive(options.archive.clone())?;
    config.fault_injection |= options.fault_injection;
    if !bundle.exists() {
        let shard_count = Some(options.shard_count as usize);
        let topology = TopologyOptions {
            shard_count,
            plan: options.plan,
            wide_plan: options.wide_plan,
            ..TopologyOptions::default()
        };
        let (addresses, port_reservations) = allocate_addresses(&[], options.machine_count as usize)?;
        let mut map = plan_cluster(addresses, &topology)?;
        map.is_local = true;
        directory.create_cluster(map, config)?;
        return Ok(port_reservations);
    }
    if !options.settings.is_empty() {
        check_settings(&config.build_settings(&*directory.read_map()?)?)?;
    }
    let is_changed = options.fault_injection || options.archive.is_some() || !options.settings.is_empty();
    if is_changed && directory.read_map()?.is_local {
        bundle.write_config(&config)?;
    }
    Ok(Vec::new())
}

impl LocalCluster {
    pub(super) fn start_machines(&self) -> Result<()> {
        let deadline = Instant::now() + START_TIMEOUT;
        let (mut serving_since, mut lost_log_since) = (None, None);
        let mut initial_failure_counts = BTreeMap::new();
        let mut supervisors = BTreeMap::<MachineId, JoinHandle<String>>::new();
        loop {
            let iteration_start = Instant::now();
            // This repeats because a supervisor that was just killed can still hold its lock.
            for &machine_id in self.directory.read_map()?.machines.keys() {
                let machine = self.directory.get_machine(machine_id);
                if !supervisors.contains_key(&machine_id) && machine.find_supervisor().is_none() {
                    remove_file(&machine.faults_file())?;
                    supervisors.insert(machine_id, self.spawn_supervisor(&machine)?);
                }
            }
            if let Some((machine_id, exited)) =
                supervisors.extract_if(.., |_, thread| thread.is_finished()).next()
            {
                bail!("the supervisor of machine {machine_id} exited: {}", exited.join().unwrap_or_default());
            }
            let status = self.get_status()?;
            let is_settled = status.is_serving()
                && status.list_nodes().all(|node| node.pid.is_some() || !node.healthy)
                && (status.is_healthy()
                    || serving_since.get_or_insert(iteration_start).elapsed() > CATCH_UP_TIMEOUT);
            if is_settled {
                return Ok(());
            }
            let has_failed = status.list_nodes().fold(false, |has_failed, node| {
                // Exits from before this start may have a cause that no longer exists.
                let initial_count = *initial_failure_counts.entry(node.node_id).or_insert(node.failure_count);
                has_failed
                    || (node.pid.is_none() && node.failure_count > initial_count.max(MAX_START_FAILURE_COUNT))
            });
            let has_lost_log = status.problems.iter().any(|problem| problem.contains(LOST_LOG_CONDITION));
            lost_log_since = has_lost_log.then(|| lost_log_since.unwrap_or(iteration_start));
            let deadline = lost_log_since.map_or(deadline, |since| since + LOST_LOG_TIMEOUT);
            ensure!(
                status.is_serving() || (!has_failed && Instant::now() < deadline),
                "the cluster does not serve; its processes keep trying until `folkring cluster stop`\n{}",
                status.describe_problems(40)
            );
            // A large cluster's status is expensive, so polling takes at most half of the time.
            thread::sleep(POLL_INTERVAL.max(iteration_start.elapsed()).min(10 * POLL_INTERVAL));
        }
    }

    /// Returns a thread that reaps the supervisor and yields its standard error.
    pub(super) fn spawn_supervisor(&self, machine: &Machine) -> Result<JoinHandle<String>> {
        let mut command = build_detached_command(&self.executable);
        command.args(["machine", "--new-session"]).args(machine.to_arguments()).stderr(Stdio::piped());
        let child = command.spawn().with_context(|| format!("cannot run {}", self.executable.display()))?;
        Ok(thread::spawn(move || match child.wait_with_output() {
            Ok(output) => String::from_utf8_lossy(&output.stderr).trim().to_owned(),
            Err(error) => error.to_string(),
        }))
    }
}

/// A command without the caller's standard streams, whose process must call [`start_session`]. Doing that in `pre_exec` would
/// replace `posix_spawn` with `fork`, which stalls a caller with much memory, such as the load generator.
pub fn build_detached_command(executable: &Path) -> Command {
    let mut command = Command::new(executable);
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
    command
}

/// Detaches this process from its parent's terminal and process group.
pub fn start_session() {
    // This fails only for the leader of a process group, such as a supervisor that has restarted with `exec`.
    let _ = setsid();
}

/// Stops `machines`, paused ones included, and returns how many were running.
pub fn stop_machines(machines: &[Machine]) -> Result<usize> {
    let supervisors: Vec<_> = machines.iter().filter_map(Machine::find_supervisor).collect();
    for &pid in &supervisors {
        // No client has anywhere to move, so SIGINT ends the graceful stop. A shell's background job can start with it ignored.
        let _ = [Signal::INT, Signal::TERM, Signal::CONT]
            .into_iter()
            .try_for_each(|signal| kill_process(pid, signal));
    }
    if wait_for_supervisors(machines, false).is_err() {
        signal_machines(machines, Signal::KILL);
        wait_for_supervisors(machines, false)?;
    }
    Ok(supervisors.len())
}

/// Sends `signal` to the supervisor and the nodes of each running machine.
pub fn signal_machines(machines: &[Machine], signal: Signal) {
    for pid in machines.iter().filter_map(Machine::find_supervisor) {
        // A supervisor that was started by hand may not lead a process group.
        let _ = kill_process_group(pid, signal).or_else(|_| kill_process(pid, signal));
    }
}

pub fn wait_for_supervisors(machines: &[Machine], is_running: bool) -> Result<()> {
    let deadline = Instant::now() + STOP_TIMEOUT;
    while let Some(machine) =
        machines.iter().find(|machine| machine.find_supervisor().is_some() != is_running)
    {
        let (machine_id, action) = (machine.machine_id, if is_running { "start" } else { "stop" });
        ensure!(Instant::now() < deadline, "machine {machine_id} did not {action} within {STOP_TIMEOUT:?}");
        thread::sleep(POLL_INTERVAL / 5);
    }
    Ok(())
}
