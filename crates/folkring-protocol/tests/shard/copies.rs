//! Rebuilds and slot moves finish, however long they take and whatever else their sources do.

use folkring_wire::batch::Control;
use folkring_wire::query::{Scan, ScanTable, ShardQuery};
use folkring_wire::{Message, NodeId, Role, Settings, ShardId};

use crate::cluster::{Cluster, create_settings};
use crate::movement::{begin_move, finish_move};

impl Cluster {
    pub fn get_counter(&self, replica: NodeId, name: &str) -> u64 {
        self.processes[&replica].node.context.counters().get(name).copied().unwrap_or(0)
    }

    fn begin_rebuild(&mut self) -> NodeId {
        let replica = self.get_first_replica();
        self.wait_until_durable();
        self.truncate_log();
        self.cut_power(replica);
        self.disks[&replica].wipe_disk();
        self.start_replica(replica);
        replica
    }

    /// Calls `run_step` until `replica` has been rebuilt, and checks that this needed one attempt.
    #[track_caller]
    fn finish_rebuild(&mut self, replica: NodeId, mut run_step: impl FnMut(&mut Self)) {
        for _ in 0..3_000 {
            if self.get_counter(replica, "shard_rebuilds") == 0 {
                run_step(self);
            }
        }
        assert_eq!(
            ["shard_rebuilds_started", "shard_rebuilds"].map(|name| self.get_counter(replica, name)),
            [1, 1]
        );
    }

    #[track_caller]
    fn assert_copy_is_exact(&mut self) {
        self.wait_until_durable();
        self.commit_batch(0, Some(Control::CompareHashes));
        self.wait_until_durable();
        self.assert_matches_model(0, self.get_revision());
        assert!(self.count_events("shard_hash_matches") > 0);
        assert_eq!(self.count_events("shard_hash_disputes"), 0);
    }
}

#[test]
fn rebuild_outlasts_max_pin_and_the_log_of_the_sequencers() {
    let settings = Settings { revision_retention_ms: 200, max_pin_ms: 200, ..create_settings() };
    let mut cluster = Cluster::with_history(1, settings);
    cluster.commit_transactions(800);
    let replica = cluster.begin_rebuild();
    cluster.finish_rebuild(replica, |cluster| {
        cluster.commit_batch(1, None);
        cluster.truncated_index = cluster.generator.position.index - 20;
    });
    assert!(cluster.get_counter(replica, "shard_runs_imported") > 0);
    cluster.assert_copy_is_exact();
}

#[test]
fn rebuild_continues_from_the_other_peer_without_copying_again() {
    let copied_bytes = [None, Some(1), Some(2)].map(|failing_rank| {
        let mut cluster = Cluster::with_history(2, create_settings());
        cluster.commit_transactions(800);
        let replica = cluster.begin_rebuild();
        cluster.wait_until(|cluster| cluster.get_counter(replica, "shard_copied_bytes") > 100_000);
        failing_rank.inspect(|&rank: &usize| cluster.cut_power(cluster.map.shards[0].replicas[rank]));
        cluster.finish_rebuild(replica, |cluster| cluster.run_for(10));
        cluster.assert_copy_is_exact();
        cluster.get_counter(replica, "shard_copied_bytes")
    });
    assert!(copied_bytes.iter().all(|&byte_count| byte_count < copied_bytes[0] + 50_000), "{copied_bytes:?}");
}

#[test]
fn rebuild_finishes_while_its_sources_refuse_queries() {
    let mut cluster = Cluster::with_history(3, create_settings());
    let (replica, gateway) = (cluster.begin_rebuild(), cluster.map.list_nodes(Role::Gateway).next().unwrap());
    // Queries for a future revision stay in the queue until their timeout.
    let (revision, query) =
        (cluster.get_revision().next(), ShardQuery::Scan(Scan::new(ScanTable::Offers, 1_000)));
    cluster.finish_rebuild(replica, |cluster| {
        for peer in &cluster.map.shards[0].replicas[1..] {
            let node = &mut cluster.processes.get_mut(peer).unwrap().node;
            let refused_count = node.context.counters().get("shard_queries_refused").copied();
            for tag in 0..5_000 {
                if node.context.counters().get("shard_queries_refused").copied() == refused_count {
                    node.handle_message(
                        gateway,
                        Message::Query {
                            tag,
                            generation: Default::default(),
                            may_read_archive: true,
                            revision,
                            query: query.clone(),
                        },
                    );
                }
            }
        }
        cluster.run_for(10);
    });
    assert!(cluster.count_events("shard_queries_refused") > 0);
    assert_eq!(cluster.count_events("shard_copies_failed"), 0);
}

#[test]
fn destination_of_a_move_keeps_its_copied_runs_across_a_restart() {
    let mut cluster = Cluster::with_history(4, Settings { revision_retention_ms: 200, ..create_settings() });
    let (sources, replica) = (cluster.map.shards[0].replicas, cluster.map.shards[1].replicas[0]);
    cluster.commit_transactions(800);
    begin_move(&mut cluster, ShardId(1));
    cluster.wait_until(|cluster| cluster.get_counter(replica, "shard_slots_imported") > 0);
    sources.into_iter().for_each(|source| cluster.cut_power(source));
    let checkpoint_count = cluster.get_counter(replica, "shard_checkpoints");
    while cluster.get_counter(replica, "shard_checkpoints") < checkpoint_count + 2 {
        cluster.commit_transactions(5);
    }
    cluster.recover_replica(replica);
    sources.into_iter().for_each(|source| cluster.start_replica(source));
    finish_move(&mut cluster);
    cluster.assert_copy_is_exact();
    let [restarted, other] = [replica, cluster.map.shards[1].replicas[1]]
        .map(|replica| cluster.get_counter(replica, "shard_copied_entries"));
    assert!(restarted < other * 3 / 4, "{restarted} entries after the restart, and {other} without one");
}
