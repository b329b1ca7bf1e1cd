//! A group of sequencers in virtual time. The test plays the proxy and the shards, and controls every message.

use std::collections::BTreeSet;
use std::sync::Arc;

use folkring_book::Revision;
use folkring_consensus::Consensus;
use folkring_protocol::Node;
use folkring_role::{Action, DiskJob, NodeConfig};
use folkring_sequencer::Sequencer;
use folkring_storage::{MemoryDiskSnapshot, MemoryFileSystem};
use folkring_test_support::build_map;
use folkring_wire::batch::CommittedBatch;
use folkring_wire::certification::VerdictBatch;
use folkring_wire::report::DurableReport;
use folkring_wire::stream::{FetchReply, FetchRequest};
use folkring_wire::validation::BatchName;
use folkring_wire::{ClusterMap, Instant, Message, NodeId, Role, Settings, ShardId};

/// The sender of the test's own messages.
const CLIENT: NodeId = NodeId(10_000);
pub const START_TIME_MS: u64 = 1_800_000_000_000;

#[derive(Clone, Debug)]
pub struct Packet {
    pub from: usize,
    pub to: usize,
    pub message: Message,
}

pub struct Member {
    pub node: Option<Node>,
    pub disk: MemoryFileSystem,
    pub disk_delay_ms: u64,
    pub clock_offset_ms: u64,
    jobs: Vec<(u64, DiskJob)>,
    started_at_ms: u64,
}

pub struct Group {
    pub map: Arc<ClusterMap>,
    settings: Arc<Settings>,
    /// Member `index` has node id `index + 1`.
    pub members: Vec<Member>,
    pub now_ms: u64,
    /// Delivered by the next step.
    pub packets: Vec<Packet>,
    /// Packets on these links move to `blocked_packets`.
    pub blocked_links: BTreeSet<(usize, usize)>,
    pub blocked_packets: Vec<Packet>,
    pub replies: Vec<Message>,
    last_id: u64,
}

pub fn build_settings() -> Settings {
    Settings {
        window_entries: 1_024,
        sequencer_segment_bytes: 4 << 10,
        fetch_bytes: 2 << 10,
        sequencer_reserved_bytes: 0,
        ..Settings::default()
    }
}

impl Group {
    /// Returns once member 0 leads and all members have recovered.
    pub fn start(voter_count: usize, settings: Settings) -> Self {
        Self::start_with_map(build_map(if voter_count == 3 { 3 } else { 20 }), settings)
    }

    pub fn start_with_map(map: ClusterMap, settings: Settings) -> Self {
        let map = Arc::new(map);
        let members = map.list_nodes(Role::Sequencer).map(|node_id| Member {
            node: None,
            disk: MemoryFileSystem::new(node_id.0.into()),
            disk_delay_ms: 1,
            clock_offset_ms: 0,
            jobs: Vec::new(),
            started_at_ms: 0,
        });
        let mut group = Self {
            members: members.collect(),
            map,
            settings: Arc::new(settings),
            now_ms: 0,
            packets: Vec::new(),
            blocked_links: BTreeSet::new(),
            blocked_packets: Vec::new(),
            replies: Vec::new(),
            last_id: 0,
        };
        (0..group.members.len()).for_each(|index| group.restart_member(index));
        group.run_for(1_000);
        assert_eq!(group.find_leader(), Some(0));
        assert!(group.is_healthy());
        group
    }

    pub fn stop_member(&mut self, index: usize) {
        let member = &mut self.members[index];
        (member.node, member.jobs) = (None, Vec::new());
        member.disk.lose_power();
    }

    pub fn restart_member(&mut self, index: usize) {
        self.start_member(index, self.now_ms == 0);
    }

    pub fn start_member(&mut self, index: usize, is_first_start: bool) {
        self.stop_member(index);
        self.last_id += 1;
        let member = &mut self.members[index];
        let config = NodeConfig {
            node_id: NodeId(index as u32 + 1),
            map: self.map.clone(),
            settings: self.settings.clone(),
            file_system: Arc::new(member.disk.clone()),
            seed: self.last_id,
            is_first_start,
        };
        (member.node, member.started_at_ms) = (Some(Node::open(config).unwrap()), self.now_ms);
    }

    pub fn roll_back_member(&mut self, index: usize, snapshot: &MemoryDiskSnapshot) {
        self.stop_member(index);
        self.members[index].disk.restore_snapshot(snapshot);
        self.restart_member(index);
    }

    pub fn erase_member(&mut self, index: usize) {
        self.members[index].disk = MemoryFileSystem::new(self.now_ms);
        self.restart_member(index);
    }

    pub fn isolate_member(&mut self, index: usize) {
        self.blocked_links.extend((0..self.members.len()).flat_map(|other| [(index, other), (other, index)]));
    }

    pub fn get_node(&mut self, index: usize) -> &mut Node {
        self.members[index].node.as_mut().unwrap()
    }

    pub fn get_consensus(&mut self, index: usize) -> &Consensus {
        self.get_node(index).as_role::<Sequencer>().unwrap().0.consensus()
    }

    pub fn count_events(&self, name: &str) -> u64 {
        self.members.iter().filter_map(|member| member.node.as_ref()?.context.counters().get(name)).sum()
    }

    pub fn find_leader(&self) -> Option<usize> {
        self.members
            .iter()
            .position(|member| member.node.as_ref().is_some_and(|node| node.get_status().role.is_leader))
    }

    pub fn is_healthy(&self) -> bool {
        self.members
            .iter()
            .all(|member| member.node.as_ref().is_some_and(|node| node.get_status().role.is_healthy))
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now_ms += 1;
            let mut packets = std::mem::take(&mut self.packets);
            self.blocked_packets.extend(
                packets.extract_if(.., |packet| self.blocked_links.contains(&(packet.from, packet.to))),
            );
            for index in 0..self.members.len() {
                self.step_member(index, packets.extract_if(.., |packet| packet.to == index));
            }
        }
    }

    #[track_caller]
    pub fn run_until(&mut self, timeout_ms: u64, mut is_done: impl FnMut(&mut Self) -> bool) {
        let deadline_ms = self.now_ms + timeout_ms;
        while !is_done(self) {
            assert!(self.now_ms < deadline_ms, "the condition did not hold within {timeout_ms} ms");
            self.run_for(1);
        }
    }

    fn step_member(&mut self, index: usize, packets: impl Iterator<Item = Packet>) {
        let member = &mut self.members[index];
        let Some(node) = &mut member.node else { return };
        node.set_time(
            Instant((self.now_ms - member.started_at_ms) * 1_000),
            START_TIME_MS + self.now_ms + member.clock_offset_ms,
        );
        packets.for_each(|packet| node.handle_message(NodeId(packet.from as u32 + 1), packet.message));
        for (_, job) in
            member.jobs.extract_if(.., |(start_ms, _)| *start_ms + member.disk_delay_ms <= self.now_ms)
        {
            node.handle_disk_completion(job());
        }
        node.poll();
        for action in node.context.drain_actions() {
            match action {
                Action::Send { to: CLIENT, message } => self.replies.push(message),
                Action::Send { to, message } => {
                    self.packets.push(Packet { from: index, to: to.0 as usize - 1, message })
                }
                Action::RunDiskJob { job, .. } => member.jobs.push((self.now_ms, job)),
                Action::SaveMap(_) => {}
                Action::Stop { reason } => panic!("member {index} stopped: {reason}"),
            }
        }
    }

    pub fn send_message(&mut self, index: usize, message: Message) {
        self.get_node(index).handle_message(CLIENT, message);
    }

    /// Sends `message`, and returns the first reply within 300 ms that `extract` accepts.
    pub fn call_member<T>(
        &mut self,
        index: usize,
        message: Message,
        extract: impl Fn(Message) -> Option<T>,
    ) -> Option<T> {
        self.replies.clear();
        self.send_message(index, message);
        (0..300).find_map(|_| {
            self.run_for(1);
            self.replies.drain(..).find_map(&extract)
        })
    }

    pub fn build_certify(&mut self, index: usize, candidates: Vec<u8>) -> Message {
        self.last_id += 1;
        let name = BatchName { proxy: CLIENT, incarnation: 0, sequence: self.last_id };
        Message::Certify {
            demand: Default::default(),
            tick: folkring_wire::Tick { number: name.sequence, load_percent: 0 },
            name,
            term: self.get_consensus(index).term(),
            map_version: self.get_consensus(index).applied().map.version,
            positions: Vec::new(),
            candidates: candidates.into(),
        }
    }

    pub fn get_revision(&mut self, index: usize) -> Revision {
        self.get_consensus(index).applied().position.revision
    }

    /// A post under a new id in `slot`.
    pub fn build_post(&mut self, index: usize, slot: u16) -> Message {
        let candidate =
            folkring_test_support::candidates::encode_post(self.last_id, slot, self.get_revision(index));
        self.build_certify(index, candidate)
    }

    pub fn call_certify(&mut self, index: usize, message: Message) -> Option<VerdictBatch> {
        self.call_member(index, message, |reply| {
            if let Message::Verdicts(batch) = reply { Some(batch) } else { None }
        })
    }

    pub fn post_offer(&mut self, index: usize, slot: u16) -> Option<VerdictBatch> {
        let message = self.build_post(index, slot);
        self.call_certify(index, message)
    }

    pub fn describe_problems(&mut self, index: usize) -> String {
        let extract = |reply| if let Message::Status { status, .. } = reply { Some(status) } else { None };
        self.call_member(index, Message::GetStatus { tag: 0 }, extract).unwrap().problems.join("\n")
    }

    pub fn fetch_log(&mut self, index: usize, request: FetchRequest) -> FetchReply {
        let extract = |reply| if let Message::FetchedLog { reply, .. } = reply { Some(reply) } else { None };
        self.call_member(index, Message::FetchLog { tag: 0, request }, extract).unwrap()
    }

    /// Reads a member's log from the start up to its current commit index, and checks that the batches chain.
    pub fn read_whole_log(&mut self, index: usize, shard_id: Option<ShardId>) -> Vec<CommittedBatch> {
        let slice = shard_id.map(|shard_id| (shard_id, self.map.collect_stored_slots(shard_id)));
        let (mut log, mut position, end_index) =
            (Vec::new(), Default::default(), self.get_consensus(index).applied().index());
        self.run_until(10_000, |group| {
            let folkring_wire::batch::Position { index: after_index, .. } = position;
            let reply =
                group.fetch_log(index, FetchRequest::AfterIndex { index: after_index, slice: slice.clone() });
            let FetchReply::Batches(batches) = reply else { panic!("unexpected {reply:?}") };
            for batch in batches {
                assert_eq!(batch.previous, position);
                position = batch.position;
                log.push(batch);
            }
            position.index >= end_index
        });
        log
    }

    /// A report that `replica` has synced everything that member `index` has committed.
    pub fn build_report(&mut self, index: usize, replica: NodeId) -> DurableReport {
        let state = self.get_consensus(index).applied();
        DurableReport {
            replica,
            durable_index: state.index(),
            durable_revision: state.position.revision,
            durable_hash: state.position.hash,
            resume_index: state.index(),
            installed_map_version: state.map.version,
            ..DurableReport::default()
        }
    }

    pub fn report_durable(&mut self, index: usize, replicas: &[NodeId]) {
        let reports = replicas.iter().map(|&replica| self.build_report(index, replica)).collect();
        self.send_message(index, Message::Durable(reports));
    }
}
