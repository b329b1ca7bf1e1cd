//! The counting rule and the store, on a simulated disk.

use std::sync::Arc;

use folkring_role::Action;
use folkring_storage::{FileSystem, MemoryFileSystem};
use folkring_stream::ReportExpander;
use folkring_test_support::build_context;
use folkring_test_support::log::build_batch;
use folkring_wire::report::DurableReport;
use folkring_wire::stream::{CommittedTerms, PublisherMessage, SubscriberMessage};
use folkring_wire::{ClusterMap, Role, Settings};

use super::*;

/// A machine log that has joined the log after index 1.
struct Fixture {
    node: MachineLog,
    context: Context,
    disk: Arc<MemoryFileSystem>,
    leader: NodeId,
    replicas: [NodeId; 2],
    subscription_id: u64,
    reports: Vec<DurableReport>,
    expander: ReportExpander,
}

impl Fixture {
    fn open(disk: Arc<MemoryFileSystem>) -> Self {
        let mut context = build_context(
            Role::MachineLog,
            Settings { shard_segment_bytes: 16 << 10, ..Settings::default() },
        );
        let (node_id, map, settings) = (context.node_id, context.map().clone(), context.settings.clone());
        let is_local = |replica: &NodeId| map.is_machine_log_of(node_id, *replica);
        let replicas = [0, 1].map(|index| map.shards[index].replicas.into_iter().find(is_local).unwrap());
        let leader = map.list_nodes(Role::Sequencer).next().unwrap();
        let file_system: Arc<dyn FileSystem> = disk.clone();
        let config = NodeConfig { node_id, map, settings, file_system, seed: 0, is_first_start: false };
        let node = MachineLog::open(&mut context, &config).unwrap();
        let mut fixture = Self {
            node,
            context,
            disk,
            leader,
            replicas,
            subscription_id: 0,
            reports: Vec::new(),
            expander: Default::default(),
        };
        fixture.send_message(leader, Message::Leader { term: 1, leader });
        fixture
    }

    fn new() -> Self {
        let mut fixture = Self::open(Arc::new(MemoryFileSystem::new(0)));
        fixture.publish_batches(vec![build_batch(1, 0, 0)], Vec::new());
        (0..2).for_each(|replica_index| fixture.report_disk(replica_index, 1, Some(1)));
        fixture
    }

    fn cycle_power(self) -> Self {
        self.disk.lose_power();
        Self::open(self.disk)
    }

    fn send_message(&mut self, from: NodeId, message: Message) {
        self.node.handle_message(&mut self.context, from, message);
        for _ in 0..3 {
            self.node.poll(&mut self.context);
            for action in Vec::from_iter(self.context.drain_actions()) {
                match action {
                    Action::RunDiskJob { job, .. } => {
                        self.node.handle_disk_completion(&mut self.context, job())
                    }
                    Action::Send {
                        message: message @ (Message::Durable(_) | Message::Synced(_)), ..
                    } => {
                        self.reports =
                            self.expander.list_reports(self.context.map(), self.context.node_id, &message)
                    }
                    Action::Send {
                        message: Message::FromSubscriber(SubscriberMessage::Subscribe { subscription_id, .. }),
                        ..
                    } => self.subscription_id = subscription_id,
                    _ => {}
                }
            }
        }
    }

    fn publish_batches(&mut self, batches: Vec<CommittedBatch>, uncommitted: Vec<CommittedBatch>) {
        let end = batches.last().map_or_else(|| uncommitted[0].previous, |last| last.position);
        let terms = CommittedTerms { starts: vec![(1, 1)], last_index: end.index };
        let message = PublisherMessage::Batches {
            subscription_id: self.subscription_id,
            batches,
            sent_index: end.index,
            end,
            depth: 0,
            clock: self.context.tick_clock.create_sample(self.context.now),
            map_version: 1,
            stable_revision: Default::default(),
        };
        self.send_message(self.leader, Message::FromPublisher(message));
        let message =
            PublisherMessage::Tail { subscription_id: self.subscription_id, terms, batches: uncommitted };
        self.send_message(self.leader, Message::FromPublisher(message));
    }

    fn report_disk(&mut self, replica_index: usize, index: u64, map_version: Option<u64>) {
        let replica = self.replicas[replica_index];
        let report = DurableReport {
            replica,
            durable_index: index,
            resume_index: index,
            map_version,
            ..Default::default()
        };
        self.send_message(replica, Message::Durable(vec![report]));
    }

    fn list_reported_indexes(&self) -> Vec<u64> {
        self.reports.iter().map(|report| report.durable_index).collect()
    }

    /// The branch of each entry after index 1, and whether it is known to be committed.
    fn describe_suffix(&self) -> Vec<(u64, bool)> {
        let suffix = self.node.read_suffix(self.replicas[0], build_batch(1, 0, 0).position, 1);
        suffix
            .entries
            .iter()
            .map(|entry| (entry.batch.position.hash, entry.unconfirmed_term.is_none()))
            .collect()
    }
}

#[test]
fn replica_with_an_older_disk_or_without_its_data_is_not_covered() {
    let mut fixture = Fixture::new();
    fixture.publish_batches(vec![build_batch(2, 0, 0)], vec![build_batch(3, 0, 0)]);
    fixture.report_disk(0, 2, Some(1));
    assert_eq!(fixture.list_reported_indexes(), [3, 3]);
    fixture.report_disk(0, 1, Some(1));
    fixture.report_disk(1, 1, None);
    assert_eq!(fixture.list_reported_indexes(), [1, 1]);
}

#[test]
fn short_report_does_not_count_after_a_lost_change_of_the_replicas() {
    let mut fixture = Fixture::new();
    let outdated_expander = std::mem::take(&mut fixture.expander);
    fixture.node.handle_link_down(&mut fixture.context, fixture.replicas[0]);
    fixture.publish_batches(vec![build_batch(2, 0, 0)], Vec::new());
    assert_eq!(fixture.list_reported_indexes(), [2]);
    fixture.expander = outdated_expander;
    fixture.publish_batches(vec![build_batch(3, 0, 0)], Vec::new());
    assert!(fixture.reports.is_empty());
}

#[test]
fn failed_sync_is_not_reported() {
    let mut fixture = Fixture::new();
    fixture.disk.fail_next_sync();
    fixture.publish_batches(vec![build_batch(2, 0, 0)], Vec::new());
    assert_eq!(fixture.list_reported_indexes(), [1, 1]);
}

#[test]
fn replica_is_covered_beyond_a_map_only_after_it_has_synced_the_map() {
    let mut fixture = Fixture::new();
    let map = Arc::new(ClusterMap { version: 2, ..ClusterMap::clone(fixture.context.map()) });
    let map_batch = CommittedBatch { control: Some(Control::Map(map)), ..build_batch(3, 0, 0) };
    fixture.publish_batches(vec![build_batch(2, 0, 0)], Vec::new());
    fixture.publish_batches(vec![map_batch, build_batch(4, 0, 0)], Vec::new());
    fixture.report_disk(0, 3, Some(2));
    assert_eq!(fixture.list_reported_indexes(), [4, 2]);
}

#[test]
fn slices_that_were_cut_by_a_later_map_do_not_count() {
    let mut fixture = Fixture::new();
    let map = Arc::new(ClusterMap { version: 2, ..ClusterMap::clone(fixture.context.map()) });
    fixture.context.update_map(&map);
    fixture.report_disk(0, 1, Some(1));
    fixture.publish_batches(vec![build_batch(2, 0, 0)], Vec::new());
    assert_eq!(fixture.list_reported_indexes(), [1, 1]);
}

#[test]
fn only_a_committed_entry_replaces_a_synced_suffix() {
    let mut fixture = Fixture::new();
    fixture.publish_batches(vec![build_batch(2, 0, 0)], vec![build_batch(3, 0, 0), build_batch(4, 0, 0)]);
    let mut fixture = fixture.cycle_power();
    fixture.report_disk(0, 1, Some(1));
    fixture.publish_batches(Vec::new(), vec![build_batch(3, 0, 7)]);
    assert_eq!(fixture.describe_suffix(), [(0, true), (0, false), (0, false)]);

    fixture.publish_batches(vec![build_batch(3, 0, 7)], Vec::new());
    assert_eq!(fixture.reports[0].get_position(), build_batch(3, 0, 7).position);
    assert_eq!(fixture.cycle_power().describe_suffix(), [(0, true), (7, true)]);
}

#[test]
fn stalled_replica_keeps_its_reported_slices_and_does_not_fill_the_log() {
    let mut fixture = Fixture::new();
    for index in 2..2_000 {
        fixture.context.now = Instant((index - 2) * 50_000);
        fixture.publish_batches(vec![build_batch(index, 0, 0)], Vec::new());
        fixture.report_disk(0, 1, Some(1));
        fixture.report_disk(1, index - 1, Some(1));
    }
    assert_eq!(fixture.list_reported_indexes(), [21, 1_999]);
    assert!(fixture.disk.get_used_bytes() < 300_000, "{} bytes are used", fixture.disk.get_used_bytes());
    assert_eq!(fixture.cycle_power().describe_suffix(), [(0, true); 20]);
}
