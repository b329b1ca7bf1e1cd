//! Real shard nodes on simulated disks. The fixture plays every other role.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use folkring_book::Revision;
use folkring_protocol::Node;
use folkring_role::*;
use folkring_storage::{MemoryFileSystem, MemoryObjectStore};
use folkring_stream::Publisher;
use folkring_topology::{TopologyOptions, plan_cluster};
use folkring_wire::batch::{CommittedBatch, Control, slice_batch};
use folkring_wire::map::MachineAddress;
use folkring_wire::report::DurableReport;
use folkring_wire::stream::{FetchReply, FetchRequest, SubscriberMessage};
use folkring_wire::*;

use crate::generator::Generator;

const STEP_MS: u64 = 10;
pub const RETENTION_MS: u64 = 3_000;

pub struct Process {
    pub node: Node,
    started_at_ms: u64,
    jobs: Vec<(DiskLane, DiskJob)>,
}

pub struct Cluster {
    pub map: Arc<ClusterMap>,
    pub settings: Arc<Settings>,
    pub generator: Generator,
    pub log: Vec<CommittedBatch>,
    /// Batches up to this index cannot be fetched.
    pub truncated_index: u64,
    /// Nor can those after this index.
    pub max_fetched_index: u64,
    /// No later revision is announced as stable.
    pub max_stable_revision: Revision,
    pub disks: BTreeMap<NodeId, Arc<MemoryFileSystem>>,
    /// For the replicas that start from now on.
    pub archive: Option<Arc<MemoryObjectStore>>,
    pub processes: BTreeMap<NodeId, Process>,
    pub stalled_lane: Option<DiskLane>,
    pub reports: BTreeMap<NodeId, DurableReport>,
    /// Messages to proxies and gateways, with their senders.
    pub received: Vec<(NodeId, Message)>,
    pub subscription_count: usize,
    publishers: BTreeMap<NodeId, (Publisher, Context)>,
    in_flight: VecDeque<(NodeId, NodeId, Message)>,
    now_ms: u64,
}

pub fn create_settings() -> Settings {
    Settings {
        revision_retention_ms: RETENTION_MS,
        stream_buffer_bytes: 4 << 10,
        shard_segment_bytes: 8 << 10,
        shard_memtable_bytes: 4 << 10,
        shard_checkpoint_log_bytes: 4 << 10,
        shard_step_count: 24,
        disk_reserve_bytes: 64 << 10,
        ..Settings::default()
    }
}

pub fn create_map(shard_count: usize) -> ClusterMap {
    let options = TopologyOptions { shard_count: Some(shard_count), ..TopologyOptions::default() };
    ClusterMap { is_local: true, ..plan_cluster(vec![MachineAddress::default(); 3], &options).unwrap() }
}

impl Cluster {
    pub fn new(seed: u64, map: ClusterMap, settings: Settings) -> Self {
        let (map, settings) = (Arc::new(map), Arc::new(settings));
        let replicas = map.shards.iter().flat_map(|shard| shard.replicas);
        let relays = map.nodes.iter().filter(|(_, spec)| spec.role.forwards_log());
        let create_context = |node_id| Context::new(node_id, 0, map.clone(), settings.clone());
        Self {
            generator: Generator::new(seed),
            log: Vec::new(),
            truncated_index: 0,
            max_fetched_index: u64::MAX,
            max_stable_revision: Revision(u64::MAX),
            disks: replicas.map(|replica| (replica, Arc::new(MemoryFileSystem::new(seed)))).collect(),
            archive: None,
            processes: BTreeMap::new(),
            stalled_lane: None,
            reports: BTreeMap::new(),
            received: Vec::new(),
            subscription_count: 0,
            publishers: relays
                .map(|(&relay, _)| (relay, (Publisher::default(), create_context(relay))))
                .collect(),
            in_flight: VecDeque::new(),
            now_ms: 0,
            map,
            settings,
        }
    }

    /// Two healthy shards that have applied 200 transactions.
    pub fn with_history(seed: u64, settings: Settings) -> Self {
        let mut cluster = Self::new(seed, create_map(2), settings);
        cluster.start_log();
        cluster.commit_transactions(200);
        cluster.wait_until_durable();
        cluster
    }

    pub fn start_log(&mut self) {
        self.list_replicas().into_iter().for_each(|replica| self.start_replica(replica));
        self.commit_batch(0, None);
        self.commit_batch(0, Some(Control::Map(self.map.clone())));
        self.wait_until_durable();
    }

    pub fn list_replicas(&self) -> Vec<NodeId> {
        self.disks.keys().copied().collect()
    }

    pub fn get_first_replica(&self) -> NodeId {
        self.map.shards[0].replicas[0]
    }

    pub fn start_replica(&mut self, node_id: NodeId) {
        let (map, settings) = (self.map.clone(), self.settings.clone());
        let (file_system, seed) =
            (self.disks[&node_id].clone(), self.now_ms << 32 | u64::from(node_id.0) << 20);
        let mut node =
            Node::open(NodeConfig { node_id, map, settings, file_system, seed, is_first_start: false })
                .unwrap();
        if let Some(archive) = &self.archive {
            node.as_role::<folkring_shard::Shard>().unwrap().0.set_archive(archive.clone());
        }
        self.processes.insert(node_id, Process { node, started_at_ms: self.now_ms, jobs: Vec::new() });
    }

    pub fn cut_power(&mut self, node_id: NodeId) {
        self.processes.remove(&node_id);
        self.reports.remove(&node_id);
        self.disks[&node_id].lose_power();
    }

    pub fn restart_all(&mut self) {
        for replica in self.list_replicas() {
            self.cut_power(replica);
            self.start_replica(replica);
        }
        self.wait_until_durable();
    }

    pub fn commit_batch(&mut self, transaction_count: usize, control: Option<Control>) {
        let batch = self.generator.generate_batch(transaction_count, control);
        for (publisher, context) in self.publishers.values_mut() {
            publisher.append_batch(context, batch.clone());
        }
        self.log.push(batch);
        self.run_step();
    }

    pub fn commit_transactions(&mut self, transaction_count: usize) {
        (0..transaction_count / 5).for_each(|_| self.commit_batch(5, None));
    }

    pub fn commit_map(&mut self, change_map: impl FnOnce(&mut ClusterMap)) {
        let map = Arc::make_mut(&mut self.map);
        change_map(map);
        map.version += 1;
        self.commit_batch(3, Some(Control::Map(self.map.clone())));
    }

    pub fn truncate_log(&mut self) {
        self.truncated_index = self.generator.position.index;
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        (0..duration_ms / STEP_MS).for_each(|_| self.run_step());
    }

    #[track_caller]
    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let deadline_ms = self.now_ms + 30_000;
        while !condition(self) {
            let statuses = self.processes.values().map(|process| process.node.get_status());
            assert!(self.now_ms < deadline_ms, "timeout: {:?}", statuses.collect::<Vec<_>>());
            self.run_step();
        }
    }

    pub fn is_healthy(&self, replica: NodeId) -> bool {
        self.processes[&replica].node.get_status().role.is_healthy
    }

    /// Waits until every running replica is healthy and has reported the whole log.
    #[track_caller]
    pub fn wait_until_durable(&mut self) {
        self.wait_until(|cluster| {
            cluster.processes.keys().all(|replica| {
                let durable_index = cluster.reports.get(replica).map(|report| report.durable_index);
                durable_index == Some(cluster.generator.position.index) && cluster.is_healthy(*replica)
            })
        });
    }

    pub fn count_events(&self, name: &str) -> u64 {
        self.processes.values().filter_map(|process| process.node.context.counters().get(name)).sum()
    }

    /// Sends a request as a gateway. Time advances only if the replica does not answer at once.
    pub fn call_replica(&mut self, replica: NodeId, request: Message) -> Message {
        self.in_flight.push_back((self.map.list_nodes(Role::Gateway).next().unwrap(), replica, request));
        let is_reply = |(_, message): &(NodeId, Message)| !matches!(message, Message::ExpiryDue(_));
        for _ in 0..3 {
            self.deliver_messages();
            self.run_process(replica);
        }
        self.wait_until(|cluster| cluster.received.iter().any(is_reply));
        self.received.remove(self.received.iter().position(is_reply).unwrap()).1
    }

    pub fn finish_archive_reads(&mut self, replica: NodeId) {
        let is_read = |(lane, _): &(DiskLane, DiskJob)| matches!(lane, DiskLane::ArchiveRead(_));
        while self.stalled_lane.is_none() && self.processes[&replica].jobs.iter().any(is_read) {
            self.run_process(replica);
        }
    }

    fn run_step(&mut self) {
        self.now_ms += STEP_MS;
        self.generator.log_time += STEP_MS;
        for (&relay, (publisher, context)) in &mut self.publishers {
            context.now = Instant(self.now_ms * 1000);
            publisher.stable_revision = self.generator.position.revision.min(self.max_stable_revision);
            publisher.request_heartbeat();
            publisher.poll(context);
            for action in context.drain_actions() {
                let Action::Send { to, message } = action else { unreachable!("a publisher only sends") };
                self.in_flight.push_back((relay, to, message));
            }
        }
        self.deliver_messages();
        self.list_replicas().into_iter().for_each(|replica| self.run_process(replica));
        self.deliver_messages();
    }

    fn run_process(&mut self, replica: NodeId) {
        let Some(mut process) = self.processes.remove(&replica) else { return };
        process.node.set_time(Instant((self.now_ms - process.started_at_ms) * 1000), self.generator.log_time);
        let stalled_kind = self.stalled_lane.as_ref().map(std::mem::discriminant);
        let can_run =
            |(lane, _): &mut (DiskLane, DiskJob)| Some(std::mem::discriminant(lane)) != stalled_kind;
        for (_, job) in process.jobs.extract_if(.., can_run) {
            process.node.handle_disk_completion(job());
        }
        process.node.poll();
        for action in process.node.context.drain_actions() {
            match action {
                Action::Send { to, message } => self.in_flight.push_back((replica, to, message)),
                Action::RunDiskJob { lane, job } => process.jobs.push((lane, job)),
                Action::SaveMap(_) => {}
                Action::Stop { .. } => return,
            }
        }
        self.processes.insert(replica, process);
    }

    fn deliver_messages(&mut self) {
        while let Some((from, to, message)) = self.in_flight.pop_front() {
            if let Some(process) = self.processes.get_mut(&to) {
                process.node.handle_message(from, codec::decode_value(&codec::encode_value(&message)));
                continue;
            }
            match message {
                _ if self.disks.contains_key(&to) => {}
                Message::FromSubscriber(message) => {
                    self.subscription_count +=
                        usize::from(matches!(message, SubscriberMessage::Subscribe { .. }));
                    let (publisher, context) = self.publishers.get_mut(&to).unwrap();
                    publisher.handle_message(context, from, message);
                }
                Message::Durable(reports) => {
                    self.reports.extend(reports.into_iter().map(|report| (from, report)))
                }
                Message::FetchLog {
                    tag,
                    request: FetchRequest::AfterIndex { index, slice: Some((_, slots)) },
                } => {
                    let reply = if index < self.truncated_index {
                        FetchReply::Truncated { oldest: self.log[self.truncated_index as usize - 1].position }
                    } else {
                        FetchReply::Batches(
                            self.log[index as usize..]
                                .iter()
                                .take_while(|batch| batch.position.index <= self.max_fetched_index)
                                .map(|batch| slice_batch(batch, &slots))
                                .collect(),
                        )
                    };
                    self.in_flight.push_back((to, from, Message::FetchedLog { tag, reply }));
                }
                Message::Validated { .. } | Message::QueryReply { .. } | Message::ExpiryDue(_) => {
                    self.received.push((from, message));
                }
                _ => {}
            }
        }
    }
}
