//! A replica syncs and reports every committed slice, but applies only the stable ones.

use folkring_book::Revision;
use folkring_wire::batch::LogGeneration;
use folkring_wire::recovery::RecoveryRequest;
use folkring_wire::{Message, Role, Settings, ShardId};

use crate::cluster::{Cluster, RETENTION_MS, create_settings};
use crate::movement::{begin_move, finish_move};

impl Cluster {
    fn hold_stable_revision(&mut self) {
        self.max_stable_revision = self.get_revision();
    }

    #[track_caller]
    fn assert_applied_stable_revision(&self) {
        for process in self.processes.values() {
            assert_eq!(process.node.get_status().role.revision, self.max_stable_revision);
        }
    }

    fn release_stable_revision(&mut self) {
        self.max_stable_revision = Revision(u64::MAX);
        self.run_for(100);
        self.assert_all_current();
    }
}

/// The unstable slices make a checkpoint due, and no sequencer has them after the restart.
#[test]
fn unstable_slices_survive_a_checkpoint_and_a_restart_without_being_applied() {
    let mut cluster = Cluster::with_history(1, create_settings());
    cluster.hold_stable_revision();
    let checkpoint_count = cluster.count_events("shard_checkpoints");
    cluster.commit_transactions(2_000);
    cluster.run_for(3 * RETENTION_MS);
    assert!(cluster.count_events("shard_checkpoints") > checkpoint_count);
    cluster.wait_until_durable();
    cluster.truncate_log();
    cluster.list_replicas().into_iter().for_each(|replica| cluster.recover_replica(replica));
    cluster.wait_until_durable();
    cluster.assert_applied_stable_revision();
    cluster.release_stable_revision();
}

/// A checkpoint begins behind unstable slices. A part of those then becomes stable, late enough to truncate the log.
#[test]
fn truncation_after_a_checkpoint_keeps_the_slices_that_it_had_not_applied() {
    let mut cluster = Cluster::with_history(1, create_settings());
    cluster.hold_stable_revision();
    cluster.run_for(2 * RETENTION_MS);
    cluster.commit_transactions(5);
    let later_revision = cluster.get_revision();
    let checkpoint_count = cluster.count_events("shard_checkpoints");
    cluster.commit_transactions(1_000);
    cluster.run_for(RETENTION_MS / 2);
    assert!(cluster.count_events("shard_checkpoints") > checkpoint_count);
    cluster.max_stable_revision = later_revision;
    cluster.run_for(300);
    cluster.wait_until_durable();
    cluster.truncate_log();
    cluster.list_replicas().into_iter().for_each(|replica| cluster.recover_replica(replica));
    cluster.release_stable_revision();
}

/// Otherwise a map that replaces a lost replica could never become stable.
#[test]
fn replicas_report_the_slices_after_a_map_that_they_have_not_applied() {
    let mut cluster = Cluster::with_history(2, create_settings());
    cluster.hold_stable_revision();
    begin_move(&mut cluster, ShardId(1));
    cluster.commit_transactions(100);
    cluster.wait_until_durable();
    cluster.assert_applied_stable_revision();
    cluster.release_stable_revision();
    finish_move(&mut cluster);
    cluster.assert_all_current();
}

/// It would otherwise hold all that it has fetched in memory, until it has reached the end of the log.
#[test]
fn replica_applies_fetched_slices_before_it_has_a_subscription() {
    let mut cluster = Cluster::with_history(3, create_settings());
    let replica = cluster.get_first_replica();
    cluster.cut_power(replica);
    cluster.commit_transactions(500);
    let fetched_revision = cluster.get_revision();
    cluster.max_fetched_index = cluster.generator.position.index;
    cluster.commit_transactions(1_000);
    cluster.start_replica(replica);
    cluster.wait_until(|cluster| {
        cluster.processes[&replica].node.get_status().role.revision == fetched_revision
    });
}

/// The replicas have unstable slices that a recovery drops, and their sources still send those.
fn create_cluster_with_abandoned_slices() -> Cluster {
    let settings = Settings { stream_heartbeat_ms: 100, stream_buffer_bytes: 1 << 20, ..create_settings() };
    let mut cluster = Cluster::with_history(4, settings);
    cluster.hold_stable_revision();
    let last_index = cluster.generator.position.index;
    cluster.commit_transactions(20);
    cluster.wait_until_durable();
    let generation = LogGeneration(1);
    let sequencer = cluster.map.list_nodes(Role::Sequencer).next().unwrap();
    for process in cluster.processes.values_mut() {
        for request in
            [RecoveryRequest::Pause { generation }, RecoveryRequest::ResumeIn { generation, last_index }]
        {
            process.node.handle_message(sequencer, Message::Recover { attempt_id: 1, request });
        }
    }
    cluster
}

/// The stable revision of a new generation exceeds every revision of the previous one.
#[test]
fn replica_that_repeats_its_slices_applies_none_because_of_a_later_stable_revision() {
    let mut cluster = create_cluster_with_abandoned_slices();
    let kept_revision = std::mem::replace(&mut cluster.max_stable_revision, Revision(u64::MAX));
    cluster.run_for(1_000);
    cluster.max_stable_revision = kept_revision;
    cluster.assert_applied_stable_revision();
}

#[test]
fn replica_that_receives_abandoned_slices_subscribes_at_most_once_per_heartbeat() {
    let mut cluster = create_cluster_with_abandoned_slices();
    cluster.subscription_count = 0;
    cluster.run_for(1_000);
    let count_per_replica = cluster.subscription_count / cluster.processes.len();
    assert!((5..=12).contains(&count_per_replica), "{count_per_replica} subscriptions in 10 heartbeats");
}
