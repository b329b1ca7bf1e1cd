//! A replica syncs and reports every committed slice, but applies only the stable ones.

use folkring_book::Revision;
use folkring_wire::ShardId;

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
