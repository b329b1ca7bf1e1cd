//! Runs the nodes that the newest saved cluster map assigns to one machine.
//!
//! Nodes are crash-only: they save nothing when they stop, and they die with the supervisor, so the recovery path runs on
//! every start. A planned stop only moves the clients and the leadership away first. The supervisor carries no traffic of
//! its nodes, and sleeps between events.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::File;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use folkring_host::files::{
    create_private_directory, open_private_file, remove_directory, write_unsynced_file,
};
use folkring_host::installation::{check_executable, get_invoked_path};
use folkring_host::machine::{Machine, ProcessState, ProcessTable, RELOAD_SIGNAL, RESTART_SIGNAL};
use folkring_host::process_usage::raise_descriptor_limit;
use folkring_host::transport::frame::WIRE_VERSION;
use folkring_sequencer::STOP_ELECTION_COUNT;
use folkring_wire::{ClusterMap, NodeId, Role, Settings};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::AsyncReadExt;
use tokio::process::{Child, Command};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use uuid::Uuid;

use crate::exit_reports::ExitReporter;
use crate::logging::start_logging;
use crate::mark_file::create_mark_file;
use crate::stop::{GRACEFUL_ROLES, SupervisorIdentity};

const MIN_RESTART_DELAY: Duration = Duration::from_millis(50);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(2);
/// A process that ran for this long resets its node's restart backoff.
const STABLE_RUN_DURATION: Duration = Duration::from_secs(5);
/// How long a new supervisor waits for a killed one to release the locks.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// How often the map is reread without a signal.
const MAP_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// How long the data of a node outlives the node's removal from the map, unless another node needs the space.
const REMOVED_NODE_RETENTION: Duration = Duration::from_secs(60 * 60);
/// A stopping node bounds its own time. One that exceeds that bound by this much is killed.
const STOP_MARGIN: Duration = Duration::from_millis(500);
const MAX_ERROR_BYTES: u64 = 16 << 10;
/// The exit status of a node whose peers have a newer cluster version than this binary. It is `EX_CONFIG` of `sysexits.h`.
pub(crate) const UNSUPPORTED_VERSION_STATUS: i32 = 78;

/// Supervises `machine` until SIGTERM, which stops it gracefully, or SIGINT, which stops it at once.
pub fn run_supervisor(machine: &Machine) -> Result<()> {
    let identity =
        SupervisorIdentity { pid: std::process::id() as i32, id: rand::random(), path: get_invoked_path()? };
    let saved = machine.read_map()?;
    machine.check_membership(&saved.map)?;
    create_private_directory(&machine.run_directory)?;
    create_private_directory(&machine.log_directory())?;
    let _locks = lock_machine(machine, saved.cluster_id)?;
    let settings = machine.bundle.read_config()?.build_settings(&saved.map)?;
    start_logging(&machine.log_directory().join("supervisor.log"))?;
    if let Err(error) = saved.write_with_promise(&machine.data_directory) {
        tracing::warn!(error = format!("{error:#}"), "cannot save the cluster map");
    }
    raise_descriptor_limit();

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let supervision = supervise_machine(machine, identity, &settings, saved.map.is_local);
    if let Shutdown::Restart(executable) = runtime.block_on(supervision)? {
        let error = std::process::Command::new(&executable).args(std::env::args_os().skip(1)).exec();
        bail!("cannot execute {}: {error}", executable.display());
    }
    Ok(())
}

/// Excludes other supervisors of the same data directory or of a copy of it, and then publishes the process
/// id through a record lock.
fn lock_machine(machine: &Machine, cluster_id: Uuid) -> Result<(File, UnixListener, File)> {
    let Machine { machine_id, data_directory, .. } = machine;
    let (directory, lock_file) = (File::open(data_directory)?, open_private_file(&machine.lock_file())?);
    retry_lock(|| directory.try_lock())
        .with_context(|| format!("another supervisor is using {}", data_directory.display()))?;
    let address =
        SocketAddr::from_abstract_name(format!("folkring/{}/machine-{machine_id}", cluster_id.simple()))?;
    let name_reservation = retry_lock(|| UnixListener::bind_addr(&address))
        .with_context(|| format!("machine {machine_id} of this cluster is running from another directory"))?;
    retry_lock(|| fcntl_lock(&lock_file, FlockOperation::NonBlockingLockExclusive))?;
    Ok((directory, name_reservation, lock_file))
}

fn retry_lock<T, E>(try_lock: impl Fn() -> Result<T, E>) -> Result<T, E> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match try_lock() {
            Err(_) if Instant::now() < deadline => std::thread::sleep(LOCK_TIMEOUT / 50),
            result => return result,
        }
    }
}

#[derive(Debug, PartialEq)]
enum Shutdown {
    Immediate,
    Graceful,
    /// A graceful stop, after which this binary replaces the supervisor.
    Restart(PathBuf),
}

async fn supervise_machine(
    machine: &Machine,
    identity: SupervisorIdentity,
    settings: &Settings,
    is_local: bool,
) -> Result<Shutdown> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let mut reload = signal(RELOAD_SIGNAL.as_raw().into())?;
    let mut restart = signal(RESTART_SIGNAL.as_raw().into())?;
    let (state_sender, mut state_updates) = mpsc::unbounded_channel();
    let exit_reporter = ExitReporter::start(machine.clone())?;
    let mut supervisor = Supervisor {
        machine,
        identity,
        nodes: BTreeMap::new(),
        removed_at: BTreeMap::new(),
        state_sender,
        exit_reporter,
    };
    let mut map_poll = tokio::time::interval(MAP_POLL_INTERVAL);
    map_poll.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let mut updates = Vec::new();
    tracing::info!(
        machine_id = machine.machine_id.0,
        version = folkring_wire::build::get_release(),
        "supervisor started"
    );
    let mut shutdown = loop {
        tokio::select! {
            _ = terminate.recv() => break Shutdown::Graceful,
            _ = interrupt.recv() => break Shutdown::Immediate,
            _ = restart.recv() => match check_executable(machine, &supervisor.identity.path).await {
                Ok(executable) => break Shutdown::Restart(executable),
                Err(error) => tracing::error!(error = format!("{error:#}"), "the machine does not restart"),
            },
            _ = reload.recv() => map_poll.reset_immediately(),
            _ = map_poll.tick() => if is_local && !machine.bundle.exists() {
                // The cluster's directory was deleted, so `cluster stop` can no longer find this process.
                break Shutdown::Immediate;
            } else if let Err(error) = supervisor.apply_map().await {
                tracing::warn!(error = format!("{error:#}"), "cannot apply the cluster map");
            },
            _ = state_updates.recv_many(&mut updates, usize::MAX) => {
                if let Some(reason) = updates.iter().find_map(|(_, state)| state.fatal_error.clone()) {
                    supervisor.stop_nodes(|_| true).await;
                    bail!(reason);
                }
                supervisor.record_states(updates.drain(..));
            }
        }
    };
    if shutdown != Shutdown::Immediate {
        tracing::info!(?shutdown, "supervisor stopping");
        tokio::select! {
            biased;
            _ = interrupt.recv() => shutdown = Shutdown::Immediate,
            () = supervisor.terminate_nodes(settings) => {}
        }
    }
    supervisor.stop_nodes(|_| true).await;
    // The new binary would not see a signal that has arrived during the stop.
    tokio::select! {
        biased;
        _ = terminate.recv() => shutdown = Shutdown::Graceful,
        _ = interrupt.recv() => shutdown = Shutdown::Immediate,
        () = tokio::task::yield_now() => {}
    }
    tracing::info!(?shutdown, "supervisor stopped");
    Ok(shutdown)
}

type StateSender = mpsc::UnboundedSender<(NodeId, ProcessState)>;

struct Supervisor<'a> {
    machine: &'a Machine,
    identity: SupervisorIdentity,
    nodes: BTreeMap<NodeId, SupervisedNode>,
    /// When each node directory was first seen without its node in the map.
    removed_at: BTreeMap<NodeId, Instant>,
    state_sender: StateSender,
    exit_reporter: ExitReporter,
}

struct SupervisedNode {
    role: Role,
    state: ProcessState,
    /// Sends the node SIGTERM, after which it is not restarted.
    termination: CancellationToken,
    /// Kills the node. This implies `termination`.
    cancellation: CancellationToken,
    task: JoinHandle<()>,
}

impl Supervisor<'_> {
    async fn apply_map(&mut self) -> Result<()> {
        let map = self.machine.read_map()?.map;
        self.stop_nodes(|node_id| !map.nodes.contains_key(&node_id)).await;
        for (node_id, role) in self.machine.list_nodes(&map) {
            if let Entry::Vacant(entry) = self.nodes.entry(node_id) {
                let command = build_node_command(self.machine, &self.identity, node_id, role)?;
                let cancellation = CancellationToken::new();
                let (termination, states) = (cancellation.child_token(), self.state_sender.clone());
                let task =
                    supervise_node(node_id, command, termination.clone(), cancellation.clone(), states);
                let (state, task) = (ProcessState::default(), tokio::spawn(task));
                entry.insert(SupervisedNode { role, state, termination, cancellation, task });
            }
        }
        // The runtime has one thread, so the new processes start only after this call.
        self.delete_removed_data(&map)
    }

    /// Lets the nodes with [`GRACEFUL_ROLES`] stop by themselves, while the others keep working.
    async fn terminate_nodes(&mut self, settings: &Settings) {
        let durations =
            [settings.get_withdrawal_timeout(), settings.election_timeout() * STOP_ELECTION_COUNT];
        for (role, duration) in GRACEFUL_ROLES.into_iter().zip(durations) {
            let Some((&node_id, node)) = self.nodes.iter_mut().find(|(_, node)| node.role == role) else {
                continue;
            };
            node.termination.cancel();
            if timeout(duration + STOP_MARGIN, &mut node.task).await.is_ok() {
                self.nodes.remove(&node_id);
                tracing::info!(node_id = node_id.0, "node stopped gracefully");
            }
        }
    }

    async fn stop_nodes(&mut self, is_selected: impl Fn(NodeId) -> bool) {
        let stopped: Vec<_> = self.nodes.extract_if(.., |&node_id, _| is_selected(node_id)).collect();
        stopped.iter().for_each(|(_, node)| node.cancellation.cancel());
        for (node_id, node) in stopped {
            let _ = node.task.await;
            tracing::info!(node_id = node_id.0, "node stopped");
        }
    }

    /// Whether a replica or a sequencer of this machine is about to copy its data from its peers.
    fn has_copying_node(&self, map: &ClusterMap) -> bool {
        self.machine.list_nodes(map).any(|(node_id, role)| {
            matches!(role, Role::Shard(_) | Role::Sequencer)
                && (map.joining_nodes.contains_key(&node_id)
                    || !self.machine.node_directory(node_id).exists())
        })
    }

    /// Nothing reads that data again. The controller removes a node only when no acknowledged write depends on it, and a log
    /// recovery only if the operator has declared its machine lost.
    fn delete_removed_data(&mut self, map: &ClusterMap) -> Result<()> {
        // Node ids are never reused, and an outdated map lacks only ids from its `next_node_id` upward.
        let is_removed = |node_id| node_id < map.next_node_id && !map.nodes.contains_key(&node_id);
        let entries = self.machine.data_directory.read_dir()?.flatten();
        let indexes =
            entries.filter_map(|entry| entry.file_name().to_str()?.strip_prefix("node-")?.parse().ok());
        for node_id in indexes.map(NodeId).filter(|&node_id| is_removed(node_id)) {
            if self.removed_at.entry(node_id).or_insert_with(Instant::now).elapsed() > REMOVED_NODE_RETENTION
                || self.has_copying_node(map)
            {
                remove_directory(&self.machine.node_directory(node_id))?;
                self.removed_at.remove(&node_id);
                tracing::info!(node_id = node_id.0, "deleted the data of a removed node");
            }
        }
        Ok(())
    }

    fn record_states(&mut self, updates: impl Iterator<Item = (NodeId, ProcessState)>) {
        for (node_id, state) in updates {
            self.nodes.entry(node_id).and_modify(|node| node.state = state);
        }
        let nodes = self.nodes.iter().map(|(&node_id, node)| (node_id, node.state.clone())).collect();
        self.exit_reporter.observe_processes(&nodes);
        let (supervisor_pid, wire_version) = (std::process::id(), Some(WIRE_VERSION));
        let table = serde_json::json!(ProcessTable { supervisor_pid, wire_version, nodes });
        if let Err(error) = write_unsynced_file(&self.machine.processes_file(), table.to_string()) {
            tracing::warn!(error = format!("{error:#}"), "cannot record the node processes");
        }
    }
}

fn build_node_command(
    machine: &Machine,
    supervisor: &SupervisorIdentity,
    node_id: NodeId,
    role: Role,
) -> Result<Command> {
    // This path names the supervisor's own binary even after an upgrade has replaced the file.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("folkring").args(["node", role.as_str(), &node_id.to_string()]);
    command.args([
        "--supervisor-pid",
        &supervisor.pid.to_string(),
        "--supervisor-id",
        &supervisor.id.to_string(),
    ]);
    command.arg("--supervisor-path").arg(&supervisor.path).args(machine.to_arguments());
    let input = if role == Role::Sequencer { create_mark_file()?.into() } else { Stdio::null() };
    command.stdin(input).stdout(Stdio::null()).stderr(Stdio::piped());
    Ok(command)
}

/// Restarts one node with exponential backoff until `termination`.
async fn supervise_node(
    node_id: NodeId,
    mut command: Command,
    termination: CancellationToken,
    cancellation: CancellationToken,
    states: StateSender,
) {
    let mut state = ProcessState::default();
    loop {
        let started_at = Instant::now();
        let (error, is_fatal) = match command.spawn() {
            Err(error) => (format!("cannot start the process: {error}"), false),
            Ok(mut child) => {
                tracing::info!(node_id = node_id.0, pid = child.id(), "node started");
                let _ = states.send((node_id, ProcessState { pid: child.id(), ..state.clone() }));
                let pid = child.id().and_then(|pid| Pid::from_raw(pid as i32));
                // The process id stays valid until `wait_for_exit` has completed.
                let send_termination = async {
                    termination.cancelled().await;
                    pid.map(|pid| kill_process(pid, Signal::TERM));
                    std::future::pending().await
                };
                tokio::select! {
                    biased;
                    () = cancellation.cancelled() => return drop(child.kill().await),
                    description = wait_for_exit(&mut child) => match termination.is_cancelled() {
                        true => return,
                        false => description.unwrap_or_else(|error| (error.to_string(), false)),
                    },
                    never = send_termination => never,
                }
            }
        };
        tracing::error!(node_id = node_id.0, error, "node exited");
        let failure_count =
            if started_at.elapsed() > STABLE_RUN_DURATION { 1 } else { state.failure_count + 1 };
        let fatal_error = is_fatal.then(|| error.clone());
        state = ProcessState { pid: None, failure_count, last_error: Some(error), fatal_error };
        let _ = states.send((node_id, state.clone()));
        let delay = MAX_RESTART_DELAY.min(MIN_RESTART_DELAY * (1 << (failure_count - 1).min(16)));
        if termination.run_until_cancelled(sleep(delay)).await.is_none() {
            return;
        }
    }
}

/// Returns the exit status, followed by the start of the process's standard error, and whether no restart can help.
async fn wait_for_exit(child: &mut Child) -> Result<(String, bool)> {
    let mut stderr = child.stderr.take().context("standard error is not piped")?;
    let mut output = Vec::new();
    (&mut stderr).take(MAX_ERROR_BYTES).read_to_end(&mut output).await?;
    tokio::io::copy(&mut stderr, &mut tokio::io::sink()).await?;
    let status = child.wait().await?;
    let output = String::from_utf8_lossy(&output);
    Ok(match output.trim() {
        reason if status.code() == Some(UNSUPPORTED_VERSION_STATUS) => (reason.to_owned(), true),
        "" => (status.to_string(), false),
        reason => (format!("{status}: {reason}"), false),
    })
}
