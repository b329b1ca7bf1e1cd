//! The node process: one role of `folkring-protocol` with real sockets, clocks and files.
//!
//! One [`supervisor`] per machine keeps these processes running.

mod affinity;
mod disk;
mod disk_forecast;
mod envelope;
mod event_loop;
mod exit_reports;
mod faults;
mod huge_pages;
mod logging;
mod machine_monitor;
mod map_writer;
mod mark_file;
mod opening;
mod stop;
pub mod supervisor;
mod time_slice;

use std::ffi::CString;
use std::fs::File;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use folkring_frontend::{FrontEnd, FrontEndConfig, start_front_end};
use folkring_host::addresses::{bind_host_port, format_socket_name, uses_client_tls};
use folkring_host::bundle::ClusterConfig;
use folkring_host::files::{create_private_directory, remove_file};
use folkring_host::machine::Machine;
use folkring_host::stop_record::StopRecord;
use folkring_host::tls::MachineCredentials;
use folkring_host::transport::{Identity, Listener, Transport};
use folkring_protocol::Node;
use folkring_role::NodeConfig;
use folkring_sequencer::Sequencer;
use folkring_shard::Shard;
use folkring_storage::{FileSystem, ObjectStore, RealFileSystem, VolatileFileSystem};
use folkring_wire::{ClusterMap, NodeId, Role};
use rustix::process::{Pid, Resource, Signal, getppid, getrlimit, set_parent_process_death_signal};

pub use self::affinity::run_outside_reserved_cores;
use self::affinity::{NodeAffinity, list_pinned_nodes};
pub use self::disk::DiskLanes;
pub use self::envelope::Envelope;
use self::event_loop::EventLoop;
use self::faults::FaultInjector;
use self::stop::StopHandler;
pub use self::stop::SupervisorIdentity;
use crate::logging::start_logging;

const MAX_GATEWAY_WORKER_COUNT: usize = 6;
/// Takes 256 KiB of kernel memory.
const DESCRIPTOR_TABLE_SIZE: u64 = 1 << 15;

/// Runs the node `node_id` of `machine` as a child of `supervisor`. Returns only if it cannot start.
/// `open_archive` receives the location of the history archive, if the cluster has one.
pub fn run_node(
    machine: Machine,
    node_id: NodeId,
    supervisor: SupervisorIdentity,
    open_archive: fn(&str) -> Arc<dyn ObjectStore>,
) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(Pid::as_raw(getppid()) == supervisor.pid, "supervisor_pid {} is not the parent", supervisor.pid);
    let config = machine.bundle.read_config()?;
    let map = machine.read_map()?.map;
    let role = map.nodes.get(&node_id).with_context(|| format!("node_id {node_id} is not in the map"))?.role;
    rustix::thread::set_name(&CString::new(format!("folkring-{}", role.as_str()))?)?;
    if std::thread::available_parallelism()?.get() == 1 {
        // Every write waits for the machine log, and none for the replicas beside it.
        match role {
            Role::MachineLog => time_slice::set_short_time_slice(true),
            _ => disable_wakeup_preemption(),
        }
    }
    // Logs are optional, and the data directory may have been emptied since the supervisor started.
    let _ = create_private_directory(&machine.log_directory());
    start_logging(&machine.log_directory().join(format!("{}-{node_id}.log", role.as_str())))?;

    let directory = machine.node_directory(node_id);
    let real_file_system: Arc<dyn FileSystem> = Arc::new(
        RealFileSystem::open(&directory).with_context(|| format!("cannot open {}", directory.display()))?,
    );
    // A killed predecessor holds this lock until its last write has returned.
    let directory_lock = File::open(&directory)?;
    directory_lock.lock()?;
    grow_descriptor_table(&directory_lock);
    let volatile_file_system =
        config.fault_injection.then(|| Arc::new(VolatileFileSystem::new(real_file_system.clone())));

    let is_first_start = machine.first_start_file(node_id).exists();
    tracing::info!(node_id = node_id.0, ?role, map_version = map.version, is_first_start, "node starting");
    let stop_record = StopRecord::new(&machine, node_id);
    let stopped_commit_index = stop_record.read_commit_index();
    let node_config = NodeConfig {
        node_id,
        settings: Arc::new(config.build_settings(&map)?),
        map,
        file_system: volatile_file_system.clone().map_or(real_file_system, |volatile| volatile),
        seed: rand::random(),
        is_first_start,
    };
    let mut node = opening::open_node(node_config, config.cluster_id.as_u128())?;
    node.context.advise_huge_pages = Some(huge_pages::advise_huge_pages);
    node.context.machine_memory_bytes = folkring_host::host_usage::read_memory_bytes();
    if let Some(commit_index) = stopped_commit_index
        && let Some((sequencer, _)) = node.as_role::<Sequencer>()
    {
        sequencer.confirm_current_disk(commit_index);
    }
    if let Some((location, (shard, _))) = config.archive.as_ref().zip(node.as_role::<Shard>()) {
        shard.set_archive(open_archive(location));
    }
    // Both files are durably gone before the node sends its first message.
    stop_record.remove()?;
    remove_file(&machine.first_start_file(node_id))?;

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().event_interval(16).build()?;
    runtime.block_on(async {
        let faults = FaultInjector::new(&machine, volatile_file_system)?;
        let event_loop = connect_node(node, machine, &config, faults, StopHandler::new(supervisor, role)?)?;
        tracing::info!("node listening");
        // Waking a spawned task needs no system call, unlike waking the future of `block_on`.
        Ok(tokio::spawn(event_loop.run()).await?)
    })
}

/// Binds the node's listeners. This follows recovery, so that peers are refused rather than kept waiting.
fn connect_node(
    node: Node,
    machine: Machine,
    config: &ClusterConfig,
    faults: FaultInjector,
    stop: StopHandler,
) -> Result<EventLoop> {
    let (node_id, map) = (node.context.node_id, node.context.map().clone());
    let (spec, address) = (&map.nodes[&node_id], &map.machines[&machine.machine_id].address);
    let cluster_id = config.cluster_id.as_u128();
    let local_listener = Listener::bind_local(&format_socket_name(cluster_id, node_id))
        .with_context(|| format!("another process on this host is node {node_id} of this cluster"))?;
    let mut listeners = vec![local_listener];
    let credentials =
        (!map.is_local).then(|| machine.bundle.read_credentials(machine.machine_id)).transpose()?;
    if let Some(credentials) = &credentials {
        let port = (address.base_port.checked_add(spec.port_index))
            .with_context(|| format!("base_port {} + {} is no port", address.base_port, spec.port_index))?;
        listeners.push(Listener::Remote(bind_host_port(&address.host, port)?, credentials.clone()));
    }
    let host_core_count = std::thread::available_parallelism()?.get();
    let mut affinity = NodeAffinity::new();
    affinity.avoid_reserved_cores(&map);
    // Replicas wake when an entry commits, and would preempt the threads that return its results.
    if matches!(spec.role, Role::Shard(_)) && !list_pinned_nodes(&map, host_core_count).is_empty() {
        disable_wakeup_preemption();
    }
    let front_end = (spec.role == Role::Gateway)
        .then(|| {
            start_gateway_front_end(config, &map, &machine, node_id, credentials.as_ref(), host_core_count)
        })
        .transpose()?;
    let identity = Identity { cluster_id, epoch: map.epoch, node_id, incarnation: node.context.incarnation };
    let transport = Transport::start(identity, credentials, listeners);
    EventLoop::new(node, machine, config, transport, front_end, faults, affinity, stop)
}

fn start_gateway_front_end(
    config: &ClusterConfig,
    map: &ClusterMap,
    machine: &Machine,
    node_id: NodeId,
    credentials: Option<&MachineCredentials>,
    host_core_count: usize,
) -> Result<FrontEnd> {
    let address = &map.machines[&machine.machine_id].address;
    let tls = match uses_client_tls(config, &address.host) {
        true => Some(credentials.context("the gateway needs a certificate")?.gateway_config()),
        false => None,
    };
    let is_on_this_host =
        |gateway: &NodeId| map.machines[&map.nodes[gateway].machine_id].address.host == address.host;
    let gateway_count = map.list_nodes(Role::Gateway).filter(is_on_this_host).count();
    // Gateways get about half of a host's cores for their connections, but no such thread with two cores or fewer.
    let core_count = host_core_count / gateway_count;
    let worker_thread_count = if core_count > 2 { core_count / 2 } else { 0 };
    start_front_end(FrontEndConfig {
        listener: bind_host_port(&address.host, address.client_port)?,
        tls,
        cluster: config.clone(),
        machine: machine.clone(),
        node_id,
        worker_thread_count: worker_thread_count.min(MAX_GATEWAY_WORKER_COUNT),
    })
}

/// Linux doubles a full descriptor table, and in a process with several threads each doubling blocks every `open`
/// and `accept` for an RCU grace period. So this must run before a second thread exists. A failure only costs latency.
fn grow_descriptor_table(file: &File) {
    let descriptor_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(DESCRIPTOR_TABLE_SIZE);
    let _ = rustix::io::fcntl_dupfd_cloexec(file, descriptor_count as i32 - 1);
}

/// On one core, a node that is woken should not preempt the node that is still sending to its other peers.
/// Threads inherit the policy. A failure only costs some latency.
fn disable_wakeup_preemption() {
    // SAFETY: an all-zero `sched_param` is valid, and the call only reads it.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()) };
}
