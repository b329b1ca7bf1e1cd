//! The simulated machines: their disks, their processes and the queue of their events.

mod builds;
mod delivery;
mod durability;
mod event_loop;
mod front_end;
mod inspection;
mod network;
mod processor;
mod supervisor;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use folkring_book::{Revision, UnixMillis};
use folkring_consensus::durable_mark::DurableMark;
use folkring_gateway::{GatewayOutput, ReadRequest};
use folkring_protocol::Node;
use folkring_role::{DiskCompletion, DiskJob, DiskLane};
use folkring_storage::{MemoryFileSystem, MemoryObjectStore};
use folkring_topology::plan_cluster;
use folkring_wire::map::MachineAddress;
use folkring_wire::task::PreparedWrite;
use folkring_wire::version::{Finalization, VersionRange};
use folkring_wire::{ClusterMap, MachineId, Message, NodeId, Role};
use rand::SeedableRng;

pub use self::inspection::add_counters;
pub use self::network::{
    CONNECTION_IDLE_TIMEOUT, Envelope, MessageFate, Network, Traffic, generate_long_delay,
};
pub use self::processor::CpuCost;
pub use self::supervisor::CrashKind;
use crate::{
    MILLISECOND, Microseconds, Random, SimulationConfig, committed_log::CommittedLog, queue::EventQueue,
};

/// The true wall clock at virtual time 0.
const START_TIME_MS: UnixMillis = 1_800_000_000_000;
/// The sender of the simulator's own queries to nodes. No map contains it.
pub const PROBE_NODE_ID: NodeId = NodeId(0);

pub enum Input {
    Message(NodeId, Message),
    LinkDown(NodeId),
    DiskCompletion(DiskLane, DiskCompletion),
    Write(u64, PreparedWrite),
    Read(u64, ReadRequest),
}

#[allow(clippy::large_enum_variant, reason = "boxing would allocate for each message")]
enum Event {
    Start,
    Input(Input),
    /// An input whose CPU time has passed.
    ChargedInput(Input),
    Poll,
    RunDiskJob(DiskLane),
}

struct ScheduledEvent {
    node_id: NodeId,
    /// If set, the event is void once the host's `start_count` differs.
    start_count: Option<u64>,
    event: Event,
}

struct Process {
    node: Node,
    started_at: Microseconds,
    poll_time: Microseconds,
    immediate_poll_count: u32,
    /// Each lane that has a job in progress, with the jobs that have not run yet.
    busy_lanes: BTreeMap<DiskLane, VecDeque<DiskJob>>,
    /// Events that a pause or a disk stall delays.
    deferred_events: Vec<Event>,
    peers: BTreeSet<NodeId>,
    processor: processor::Processor,
    front_end: front_end::FrontEnd,
}

/// One node's directory, and its process if it runs.
pub struct Host {
    pub machine_id: MachineId,
    pub role: Role,
    pub disk: MemoryFileSystem,
    /// Whether a disk fault was injected. Otherwise the node has no reason to stop itself.
    pub may_stop: bool,
    pub has_lost_synced_data: bool,
    pub start_count: u64,
    /// The highest revision that any of its processes has reported as durable.
    reported_revision: Revision,
    /// The positions that its machine log has reported for it, which can be uncommitted.
    logged_positions: Vec<folkring_wire::batch::Position>,
    /// The end of its own disk and the map version there, from its last report.
    disk_end: Option<(folkring_wire::batch::Position, u64)>,
    process: Option<Process>,
    /// In the supervisor's memory, so it does not survive a power loss.
    durable_mark: Option<DurableMark>,
    is_founder: bool,
    has_started: bool,
    is_held_down: bool,
    is_paused: bool,
    is_disk_stalled: bool,
}

pub struct Cluster {
    pub config: SimulationConfig,
    pub now: Microseconds,
    pub network: Network,
    pub hosts: BTreeMap<NodeId, Host>,
    /// The newest map that any node has saved.
    pub map: Arc<ClusterMap>,
    pub clock_offsets_ms: BTreeMap<MachineId, i64>,
    /// Added to each disk job of a machine.
    pub disk_delays: BTreeMap<MachineId, Microseconds>,
    /// Other nodes are infinitely fast.
    pub cpu_costs: BTreeMap<NodeId, CpuCost>,
    pub log: CommittedLog,
    pub archive: Arc<MemoryObjectStore>,
    pub event_count: u64,
    pub last_active_node: NodeId,
    pub(crate) random: Random,
    pub(crate) gateway_outputs: VecDeque<(NodeId, GatewayOutput)>,
    pub(crate) probe_replies: Vec<Message>,
    /// Oldest first.
    map_history: Vec<Arc<ClusterMap>>,
    machine_maps: BTreeMap<MachineId, Arc<ClusterMap>>,
    builds: BTreeMap<MachineId, VersionRange>,
    /// On the machines' disks, with their maps.
    promises: BTreeMap<MachineId, Finalization>,
    queue: EventQueue<ScheduledEvent>,
    /// The counters of processes that have ended.
    ended_counters: BTreeMap<&'static str, u64>,
}

pub fn create_machine_address(index: usize) -> MachineAddress {
    MachineAddress {
        host: format!("machine-{index}"),
        base_port: 7000,
        client_port: 6999,
        ..Default::default()
    }
}

impl Cluster {
    pub fn new(config: SimulationConfig) -> Self {
        let addresses = (0..config.machine_count).map(create_machine_address).collect();
        let mut map = plan_cluster(addresses, &config.topology).expect("the topology options are valid");
        map.extension.cluster_version = config.initial_build.newest;
        let map = Arc::new(map);
        let mut cluster = Self {
            random: Random::seed_from_u64(config.seed),
            config,
            now: 0,
            network: Network::default(),
            hosts: BTreeMap::new(),
            map: map.clone(),
            clock_offsets_ms: BTreeMap::new(),
            disk_delays: BTreeMap::new(),
            cpu_costs: BTreeMap::new(),
            log: CommittedLog::default(),
            archive: Arc::default(),
            event_count: 0,
            last_active_node: PROBE_NODE_ID,
            gateway_outputs: VecDeque::new(),
            probe_replies: Vec::new(),
            map_history: vec![map],
            machine_maps: BTreeMap::new(),
            builds: BTreeMap::new(),
            promises: BTreeMap::new(),
            queue: EventQueue::default(),
            ended_counters: BTreeMap::new(),
        };
        cluster.provision_machines();
        cluster
    }

    pub fn get_true_time(&self) -> UnixMillis {
        START_TIME_MS + self.now / MILLISECOND
    }

    pub fn list_nodes(&self, role: Role) -> Vec<NodeId> {
        self.map.list_nodes(role).collect()
    }

    /// Delivers `input` to whichever process runs the node after `delay`.
    pub(crate) fn schedule_input(&mut self, delay: Microseconds, node_id: NodeId, input: Input) {
        let event = ScheduledEvent { node_id, start_count: None, event: Event::Input(input) };
        self.enqueue_event(delay, event);
    }

    fn schedule_event(&mut self, delay: Microseconds, node_id: NodeId, event: Event) {
        let start_count = Some(self.hosts[&node_id].start_count);
        self.enqueue_event(delay, ScheduledEvent { node_id, start_count, event });
    }

    fn enqueue_event(&mut self, delay: Microseconds, event: ScheduledEvent) {
        let (time, host) = (self.now + delay, self.hosts.get(&event.node_id));
        let time = host.map_or(time, |host| self.network.skip_stall(host.machine_id, time));
        self.queue.schedule_event(time, event);
    }

    pub(crate) fn get_next_time(&self) -> Microseconds {
        self.queue.get_next_time()
    }

    pub fn get_host(&mut self, node_id: NodeId) -> &mut Host {
        self.hosts.get_mut(&node_id).expect("node_id has a host")
    }
}
