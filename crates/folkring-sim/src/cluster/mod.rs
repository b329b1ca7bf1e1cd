//! The simulated machines. This module drives each [`Node`] as the server's event loop does.

mod durability;
mod network;
mod supervisor;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use folkring_book::{Revision, UnixMillis};
use folkring_protocol::{
    Action, ClusterMap, DiskCompletion, DiskJob, DiskLane, Instant, MachineId, Message, Node, NodeId, Role,
    codec::{decode_value, encode_value},
    gateway::{GatewayOutput, PageKey, PreparedWrite, ReadRequest},
    map::MachineAddress,
    query::ScanTable,
    status::{CONTENTION_GAUGE, RoleStatus},
    topology::plan_cluster,
};
use folkring_storage::MemoryFileSystem;
use rand::{RngExt, SeedableRng};

pub use self::network::{Envelope, MessageFate, Network, Traffic, generate_long_delay};
pub use self::supervisor::CrashKind;
use crate::{
    MILLISECOND, Microseconds, Random, SimulationConfig, committed_log::CommittedLog, queue::EventQueue,
    trace,
};

/// The true wall clock at virtual time 0.
const START_TIME_MS: UnixMillis = 1_800_000_000_000;
/// A node that requests this many consecutive immediate polls is in a busy loop.
const MAXIMUM_IMMEDIATE_POLL_COUNT: u32 = 10_000;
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
    process: Option<Process>,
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
    /// What each machine reports to the controller. Its nodes do not run more slowly.
    pub contention_percents: BTreeMap<MachineId, u64>,
    pub log: CommittedLog,
    pub event_count: u64,
    pub last_active_node: NodeId,
    pub(crate) random: Random,
    pub(crate) gateway_outputs: VecDeque<(NodeId, GatewayOutput)>,
    pub(crate) probe_replies: Vec<Message>,
    /// Oldest first.
    map_history: Vec<Arc<ClusterMap>>,
    machine_maps: BTreeMap<MachineId, Arc<ClusterMap>>,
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
        let map =
            Arc::new(plan_cluster(addresses, &config.topology).expect("the topology options are valid"));
        let mut cluster = Self {
            random: Random::seed_from_u64(config.seed),
            config,
            now: 0,
            network: Network::default(),
            hosts: BTreeMap::new(),
            map: map.clone(),
            clock_offsets_ms: BTreeMap::new(),
            contention_percents: BTreeMap::new(),
            log: CommittedLog::default(),
            event_count: 0,
            last_active_node: PROBE_NODE_ID,
            gateway_outputs: VecDeque::new(),
            probe_replies: Vec::new(),
            map_history: vec![map],
            machine_maps: BTreeMap::new(),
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

    /// Returns `None` if the node is not running.
    pub fn get_status(&self, node_id: NodeId) -> Option<RoleStatus> {
        Some(self.hosts.get(&node_id)?.process.as_ref()?.node.get_status().role)
    }

    pub fn is_running(&self, node_id: NodeId) -> bool {
        self.hosts.get(&node_id).is_some_and(|host| host.process.is_some())
    }

    pub fn find_leader(&self) -> Option<NodeId> {
        let is_leader = |node_id: &NodeId| self.get_status(*node_id).is_some_and(|status| status.is_leader);
        self.map.list_nodes(Role::Sequencer).find(is_leader)
    }

    pub fn is_healthy(&self) -> bool {
        self.map.nodes.keys().all(|&node_id| self.get_status(node_id).is_some_and(|status| status.is_healthy))
    }

    /// Returns one line for each node of the map, the unhealthy ones first.
    pub fn describe_nodes(&self) -> String {
        let mut nodes: Vec<_> =
            self.map.nodes.iter().map(|(id, spec)| (id, spec, self.get_status(*id))).collect();
        nodes.sort_by_key(|(.., status)| status.as_ref().is_some_and(|status| status.is_healthy));
        let lines = nodes.iter().take(60).map(|(node_id, spec, status)| {
            format!("node {node_id} ({:?}, machine {}): {status:?}\n", spec.role, spec.machine_id)
        });
        lines.collect()
    }

    /// Sums each counter over all processes, ended ones included.
    pub fn collect_counters(&self) -> BTreeMap<&'static str, u64> {
        let mut totals = self.ended_counters.clone();
        for process in self.hosts.values().filter_map(|host| host.process.as_ref()) {
            add_counters(&mut totals, process.node.context.counters());
        }
        totals
    }

    /// A counter of the node's running process, or 0 without one.
    pub fn get_process_counter(&self, node_id: NodeId, name: &str) -> u64 {
        let process = self.hosts.get(&node_id).and_then(|host| host.process.as_ref());
        process.and_then(|process| process.node.context.counters().get(name).copied()).unwrap_or(0)
    }

    pub(crate) fn count_event(&mut self, name: &'static str) {
        *self.ended_counters.entry(name).or_default() += 1;
    }

    /// Removes the filter and delivers the messages that it held.
    pub fn release_held_messages(&mut self) {
        self.network.take_held_messages().into_iter().for_each(|envelope| self.deliver_message(envelope));
    }

    /// Delivers a message at once, regardless of network faults.
    pub fn deliver_message(&mut self, Envelope { from, to, message }: Envelope) {
        self.schedule_input(0, to, Input::Message(from, message));
    }

    /// Delivers `input` to whichever process runs the node after `delay`.
    pub(crate) fn schedule_input(&mut self, delay: Microseconds, node_id: NodeId, input: Input) {
        let event = ScheduledEvent { node_id, start_count: None, event: Event::Input(input) };
        self.queue.schedule_event(self.now + delay, event);
    }

    fn schedule_event(&mut self, delay: Microseconds, node_id: NodeId, event: Event) {
        let start_count = Some(self.hosts[&node_id].start_count);
        self.queue.schedule_event(self.now + delay, ScheduledEvent { node_id, start_count, event });
    }

    pub(crate) fn get_next_time(&self) -> Microseconds {
        self.queue.get_next_time()
    }

    pub(crate) fn run_next_event(&mut self) {
        let Some(ScheduledEvent { node_id, start_count, event }) = self.queue.take_next_event() else {
            return;
        };
        let Some(host) = self.hosts.get_mut(&node_id) else { return };
        if start_count.is_some_and(|count| count != host.start_count) {
            return;
        }
        self.event_count += 1;
        self.last_active_node = node_id;
        let Some(process) = &mut host.process else {
            match event {
                Event::Start => self.start_process(node_id),
                Event::Input(Input::Message(from, _)) => self.report_link_down(from, node_id),
                _ => {}
            }
            return;
        };
        match event {
            Event::Start => {}
            Event::Poll if process.poll_time > self.now => {}
            _ if host.is_paused => process.deferred_events.push(event),
            Event::RunDiskJob(_) if host.is_disk_stalled => process.deferred_events.push(event),
            Event::RunDiskJob(lane) => self.run_disk_job(node_id, lane),
            Event::Input(input) => self.handle_input(node_id, input),
            Event::Poll => self.poll_node(node_id),
        }
    }

    pub fn get_host(&mut self, node_id: NodeId) -> &mut Host {
        self.hosts.get_mut(&node_id).expect("node_id has a host")
    }

    fn get_process(&mut self, node_id: NodeId) -> &mut Process {
        self.get_host(node_id).process.as_mut().expect("node_id is running")
    }

    fn update_clocks(&mut self, node_id: NodeId) -> &mut Process {
        let offset_ms = self.clock_offsets_ms.get(&self.hosts[&node_id].machine_id).copied().unwrap_or(0);
        let (now, wall_clock) = (self.now, self.get_true_time().saturating_add_signed(offset_ms));
        let process = self.get_process(node_id);
        process.node.set_time(Instant(now - process.started_at), wall_clock);
        process
    }

    fn handle_input(&mut self, node_id: NodeId, input: Input) {
        if let Input::Message(from, message) = &input {
            trace!(self, "{from} -> {node_id}: {message:?}");
        }
        let process = self.update_clocks(node_id);
        match input {
            Input::Message(from, message) => {
                process.peers.insert(from);
                process.node.handle_message(from, message);
            }
            Input::LinkDown(peer) => process.node.handle_link_down(peer),
            Input::DiskCompletion(lane, completion) => {
                process.node.handle_disk_completion(completion);
                if process.busy_lanes[&lane].is_empty() {
                    process.busy_lanes.remove(&lane);
                } else {
                    self.schedule_disk_event(node_id, Event::RunDiskJob(lane));
                }
            }
            Input::Write(ticket, write) => {
                let (gateway, context) = process.node.as_gateway().expect("clients connect to gateways");
                gateway.submit_write(context, ticket, write);
            }
            Input::Read(ticket, request) => {
                let (gateway, context) = process.node.as_gateway().expect("clients connect to gateways");
                match request {
                    // The front end reads a snapshot stream through the shared pages.
                    ReadRequest::Scan { scan, revision: Some(revision) }
                        if scan.table == ScanTable::OfferColumns =>
                    {
                        gateway.submit_page_read(context, ticket, PageKey { revision, scan }, true);
                    }
                    request => gateway.submit_read(context, ticket, request),
                }
            }
        }
        // The delay lets several inputs precede one poll.
        let delay = self.random.random_range(0..=self.config.maximum_poll_delay);
        self.schedule_poll(delay, node_id);
    }

    fn schedule_poll(&mut self, delay: Microseconds, node_id: NodeId) {
        let poll_time = self.now.saturating_add(delay);
        let process = self.get_process(node_id);
        if poll_time < process.poll_time {
            process.poll_time = poll_time;
            self.schedule_event(delay, node_id, Event::Poll);
        }
    }

    fn poll_node(&mut self, node_id: NodeId) {
        let Host { role, machine_id, .. } = self.hosts[&node_id];
        let contention_percent = self.contention_percents.get(&machine_id).copied();
        let process = self.update_clocks(node_id);
        if let Some(percent) = contention_percent {
            process.node.context.set_gauge(CONTENTION_GAUGE, percent);
        }
        process.poll_time = Microseconds::MAX;
        let delay = process.node.poll().0.saturating_sub(process.node.context.now.0);
        process.immediate_poll_count = if delay == 0 { process.immediate_poll_count + 1 } else { 0 };
        assert!(
            process.immediate_poll_count < MAXIMUM_IMMEDIATE_POLL_COUNT,
            "node {node_id} ({role:?}) is in a busy loop"
        );
        let actions: Vec<Action> = process.node.context.drain_actions().collect();
        if let Some((gateway, _)) = process.node.as_gateway() {
            let outputs: Vec<_> = gateway.drain_outputs().map(|output| (node_id, output)).collect();
            self.gateway_outputs.extend(outputs);
        }
        self.schedule_poll(delay.max(1), node_id);
        for action in actions {
            match action {
                Action::Send { to, message } => self.send_message(Envelope { from: node_id, to, message }),
                Action::RunDiskJob { lane, job } => self.enqueue_disk_job(node_id, lane, job),
                Action::SaveMap(map) => self.save_map(self.hosts[&node_id].machine_id, map),
                Action::Stop { reason } => self.handle_stop(node_id, &reason),
            }
            if !self.is_running(node_id) {
                break;
            }
        }
    }

    fn enqueue_disk_job(&mut self, node_id: NodeId, lane: DiskLane, job: DiskJob) {
        if !self.get_process(node_id).busy_lanes.contains_key(&lane) {
            self.schedule_disk_event(node_id, Event::RunDiskJob(lane));
        }
        self.get_process(node_id).busy_lanes.entry(lane).or_default().push_back(job);
    }

    fn schedule_disk_event(&mut self, node_id: NodeId, event: Event) {
        let delay = self.random.random_range(1..=self.config.maximum_disk_latency / 2);
        self.schedule_event(delay, node_id, event);
    }

    /// The completion is a later event, so a crash can come between a job's effect and its report.
    fn run_disk_job(&mut self, node_id: NodeId, lane: DiskLane) {
        let job = self.get_process(node_id).busy_lanes.get_mut(&lane).and_then(VecDeque::pop_front);
        let completion = job.expect("the lane has a job")();
        if self.hosts[&node_id].disk.has_crashed() {
            return self.handle_stop(node_id, "crash during a disk job");
        }
        self.schedule_disk_event(node_id, Event::Input(Input::DiskCompletion(lane, completion)));
    }

    fn send_message(&mut self, mut envelope: Envelope) {
        self.log.observe_message(self.now, &envelope.message);
        if let Message::Durable(reports) = &envelope.message
            && let [report] = &reports[..]
            && report.replica == envelope.from
        {
            let host = self.get_host(envelope.from);
            host.reported_revision = host.reported_revision.max(report.durable_revision);
        }
        if envelope.to == PROBE_NODE_ID {
            return self.probe_replies.push(envelope.message);
        }
        let Some(recipient) = self.hosts.get(&envelope.to).map(|host| host.machine_id) else { return };
        let sender = self.hosts[&envelope.from].machine_id;
        if self.config.encodes_messages {
            envelope.message = decode_value(&encode_value(&envelope.message));
        }
        if self.config.counts_traffic && sender != recipient {
            self.network.record_traffic(self.now, sender, recipient, &envelope);
        }
        let (network, random) = (&mut self.network, &mut self.random);
        let is_lost = network.blocked_links.contains(&(sender, recipient))
            || network.blocked_connections.contains(&(envelope.from, envelope.to))
            || random.random_bool(network.loss_probability);
        if is_lost || !network.apply_filter(&envelope) {
            return;
        }
        let maximum_latency = self.config.maximum_network_latency / if sender == recipient { 8 } else { 1 };
        let machine_delay = network.machine_delays.get(&sender).filter(|_| sender != recipient).unwrap_or(&0);
        let earliest_time =
            self.now + machine_delay + random.random_range(maximum_latency / 4..=maximum_latency);
        let delay = network.select_arrival_time(random, &envelope, earliest_time) - self.now;
        let Envelope { from, to, message } = envelope;
        if random.random_bool(network.duplication_probability) {
            let duplicate_delay = delay + generate_long_delay(random);
            self.schedule_input(duplicate_delay, to, Input::Message(from, message.clone()));
        }
        self.schedule_input(delay, to, Input::Message(from, message));
    }

    /// A closed or refused connection is reported only sometimes, because a dead machine sends nothing.
    fn report_link_down(&mut self, node_id: NodeId, peer: NodeId) {
        if self.random.random_bool(self.config.link_down_probability) {
            self.schedule_input(MILLISECOND, node_id, Input::LinkDown(peer));
        }
    }
}

pub fn add_counters(totals: &mut BTreeMap<&'static str, u64>, counters: &BTreeMap<&'static str, u64>) {
    for (name, value) in counters {
        let total = totals.entry(name).or_default();
        *total = total.saturating_add(*value);
    }
}
