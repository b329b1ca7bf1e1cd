//! History that decays or differs between replicas, although no client reads it.

use folkring_role::Action;
use folkring_shard::Shard;
use folkring_storage::FileSystem;
use folkring_wire::batch::Control;
use folkring_wire::recovery::{RecoveryReply, RecoveryRequest};
use folkring_wire::{Message, NodeId, Settings};

use crate::cluster::{Cluster, RETENTION_MS, create_map, create_settings};

/// A scrub takes a few seconds, and repeats after one.
pub fn create_scrub_settings() -> Settings {
    Settings { hash_comparison_interval_ms: 20, shard_step_count: 128, ..create_settings() }
}

impl Cluster {
    /// Waits until each replica has scrubbed all of its history, and checks that none found a fault.
    pub fn assert_scrubs_succeed(&mut self) {
        let list_counts = |cluster: &Self| -> Vec<_> {
            let processes = cluster.processes.values();
            processes
                .map(|process| *process.node.context.counters().get("shard_scrubs").unwrap_or(&0))
                .collect()
        };
        let (counts, failure_count) = (list_counts(self), self.count_events("shard_scrub_failures"));
        for added_count in 1..=2 {
            self.wait_until(|cluster| {
                list_counts(cluster).iter().zip(&counts).all(|(new, old)| *new >= old + added_count)
            });
        }
        self.commit_batch(0, Some(Control::CompareHashes));
        assert_eq!(self.count_events("shard_scrub_failures"), failure_count);
        assert_eq!(self.count_events("shard_hash_disputes"), 0);
    }

    fn list_runs(&self, replica: NodeId) -> Vec<String> {
        self.disks[&replica].list_files().unwrap().into_iter().filter(|name| name.ends_with(".run")).collect()
    }
}

/// Clusters with different `delay_ms` have the same open offers, but their fills and receipts have different times.
fn build_cluster(delay_ms: u64) -> Cluster {
    let mut cluster = Cluster::new(1, create_map(1), create_scrub_settings());
    cluster.generator.permanent_id_share = 0.0;
    cluster.generator.log_time += delay_ms;
    cluster.start_log();
    cluster.commit_transactions(200);
    cluster.run_for(5 * RETENTION_MS);
    cluster
}

#[test]
fn state_hash_covers_fills_and_receipts() {
    let [first, second, other] = [0, 0, 1_000].map(|delay_ms| {
        let mut cluster = build_cluster(delay_ms);
        let process = cluster.processes.get_mut(&cluster.get_first_replica()).unwrap();
        process.node.as_role::<Shard>().unwrap().0.get_state_hash()
    });
    assert!(first == second && first.0 == other.0 && first.1 != other.1);
}

fn assert_repaired_by_a_scrub(cluster: &mut Cluster) {
    cluster.wait_until(|cluster| cluster.count_events("shard_scrub_failures") == 1);
    cluster.commit_batch(0, Some(Control::CompareHashes));
    cluster.wait_until(|cluster| cluster.count_events("shard_rebuilds") == 1);
    cluster.assert_scrubs_succeed();
    cluster.assert_all_current();
}

#[test]
fn corrupt_run_that_nothing_reads_is_repaired_from_a_peer() {
    let mut cluster = Cluster::with_history(2, create_scrub_settings());
    cluster.run_for(5 * RETENTION_MS);
    let replica = cluster.get_first_replica();
    cluster.disks[&replica].corrupt_byte(cluster.list_runs(replica).last().unwrap(), 50).unwrap();
    assert_repaired_by_a_scrub(&mut cluster);
}

#[test]
fn run_with_valid_checksums_and_other_entries_is_repaired_from_a_peer() {
    let [mut cluster, other] = [0, 1_000].map(build_cluster);
    let replica = cluster.get_first_replica();
    let name = cluster.list_runs(replica).pop().unwrap();
    let [file, other_file] =
        [&cluster, &other].map(|cluster| cluster.disks[&replica].open_file(&name).unwrap());
    let mut contents = vec![0; file.get_length().unwrap() as usize];
    other_file.read_at(0, &mut contents).unwrap();
    file.write_at(0, &contents).unwrap();
    assert_repaired_by_a_scrub(&mut cluster);
}

#[test]
fn replica_with_a_decayed_run_keeps_clearing_while_a_peer_is_down() {
    let mut cluster = build_cluster(0);
    let [replica, peer, _] = cluster.map.shards[0].replicas;
    cluster.commit_batch(0, Some(Control::CompareHashes));
    cluster.cut_power(peer);
    cluster.disks[&replica].corrupt_byte(cluster.list_runs(replica).last().unwrap(), 50).unwrap();
    cluster.wait_until(|cluster| cluster.count_events("shard_scrub_failures") == 1);
    cluster.commit_batch(1, Some(Control::CompareHashes));
    cluster.run_for(1_000);
    assert_eq!((cluster.count_events("shard_quarantines"), cluster.is_healthy(replica)), (0, true));
    cluster.start_replica(peer);
    cluster.wait_until_durable();
    assert_repaired_by_a_scrub(&mut cluster);
}

#[test]
fn replica_with_a_failed_scrub_serves_a_copy_unless_that_reads_the_damage() {
    for is_still_damaged in [false, true] {
        let mut cluster = build_cluster(0);
        let [replica, peer, lagging] = cluster.map.shards[0].replicas;
        cluster.cut_power(lagging);
        cluster.commit_transactions(200);
        cluster.run_for(5 * RETENTION_MS);
        cluster.truncate_log();
        cluster.cut_power(peer);
        let disk = cluster.disks[&replica].clone();
        cluster.list_runs(replica).iter().for_each(|name| disk.fail_reads_at(name, 50).unwrap());
        cluster.wait_until(|cluster| cluster.count_events("shard_scrub_failures") == 1);
        if !is_still_damaged {
            disk.clear_read_failures();
        }
        cluster.start_replica(lagging);
        cluster.run_for(10_000);
        assert_eq!((cluster.is_healthy(replica), cluster.is_healthy(lagging)), (true, !is_still_damaged));
        cluster.start_replica(peer);
        cluster.wait_until_durable();
    }
}

#[test]
fn two_replicas_with_decayed_runs_rebuild_one_at_a_time() {
    for intact_index in 0..3 {
        let mut cluster = build_cluster(0);
        let replicas = cluster.map.shards[0].replicas;
        for &replica in replicas.iter().filter(|&&replica| replica != replicas[intact_index]) {
            cluster.disks[&replica].corrupt_byte(cluster.list_runs(replica).last().unwrap(), 50).unwrap();
        }
        cluster.wait_until(|cluster| cluster.count_events("shard_scrub_failures") == 2);
        for rebuild_count in 1..=2 {
            cluster.commit_batch(0, Some(Control::CompareHashes));
            cluster.wait_until(|cluster| cluster.count_events("shard_rebuilds") >= rebuild_count);
            assert_eq!(cluster.count_events("shard_quarantines"), rebuild_count);
            cluster.wait_until_durable();
        }
        cluster.assert_scrubs_succeed();
    }
}

/// Returns a replica whose disk has room for half of its history, beyond the space that counts as low.
fn build_cluster_with_small_disk() -> (Cluster, NodeId) {
    let settings = Settings { disk_reserve_bytes: 16 << 10, ..create_scrub_settings() };
    let mut cluster = Cluster::new(4, create_map(1), settings);
    cluster.start_log();
    cluster.commit_transactions(4_000);
    cluster.run_for(5 * RETENTION_MS);
    cluster.truncate_log();
    let replica = cluster.get_first_replica();
    let (disk, history_bytes) = (&cluster.disks[&replica], cluster.count_events("shard_history_bytes") / 3);
    assert!(history_bytes > 12 * cluster.settings.disk_reserve_bytes, "{history_bytes}");
    disk.set_capacity(disk.get_used_bytes() + 4 * cluster.settings.disk_reserve_bytes + history_bytes / 2);
    (cluster, replica)
}

#[test]
fn quarantined_replica_rebuilds_without_space_for_two_copies() {
    let (mut cluster, replica) = build_cluster_with_small_disk();
    cluster.disks[&replica].corrupt_byte(cluster.list_runs(replica).last().unwrap(), 50).unwrap();
    assert_repaired_by_a_scrub(&mut cluster);
}

#[test]
fn replica_that_removed_its_files_for_a_rebuild_reports_lost_data_to_a_log_recovery() {
    let (mut cluster, replica) = build_cluster_with_small_disk();
    cluster.cut_power(replica);
    cluster.commit_transactions(200);
    cluster.truncate_log();
    cluster.start_replica(replica);
    cluster.wait_until(|cluster| cluster.processes[&replica].node.get_status().role.revision.0 == 0);
    let node = &mut cluster.processes.get_mut(&replica).unwrap().node;
    let request = RecoveryRequest::Pause { generation: Default::default() };
    let pause = Message::Recover { attempt_id: 1, request };
    let read = Message::Recover { attempt_id: 1, request: RecoveryRequest::ReadState { map_version: 1 } };
    for message in [pause, Message::Suffix { attempt_id: 1, suffix: Default::default() }, read] {
        node.handle_message(NodeId(1), message);
    }
    let has_lost_data = node.context.drain_actions().find_map(|action| match action {
        Action::Send {
            message: Message::RecoveryReply { reply: RecoveryReply::State { state, .. }, .. },
            ..
        } => Some(state.has_lost_data),
        _ => None,
    });
    assert_eq!(has_lost_data, Some(true));
}

#[test]
fn replica_that_starts_corrupt_or_behind_the_log_rebuilds_without_space_for_two_copies() {
    for is_corrupt in [true, false] {
        let (mut cluster, replica) = build_cluster_with_small_disk();
        cluster.cut_power(replica);
        if is_corrupt {
            cluster.disks[&replica].corrupt_byte("g0.checkpoint", 50).unwrap();
        }
        cluster.commit_transactions(200);
        cluster.truncate_log();
        cluster.start_replica(replica);
        cluster.wait_until_durable();
        assert_eq!(cluster.count_events("shard_rebuilds"), 1);
        cluster.restart_all();
        cluster.assert_all_current();
    }
}

#[test]
fn replica_on_a_full_disk_keeps_its_damaged_files_while_no_peer_can_be_copied() {
    let (mut cluster, replica) = build_cluster_with_small_disk();
    cluster.list_replicas().into_iter().for_each(|replica| cluster.cut_power(replica));
    let run_names = cluster.list_runs(replica);
    let disk = cluster.disks[&replica].clone();
    disk.corrupt_byte("g0.checkpoint", 50).unwrap();
    disk.set_capacity(disk.get_used_bytes() + 2 * cluster.settings.disk_reserve_bytes);
    cluster.start_replica(replica);
    cluster.run_for(20_000);
    assert_eq!(cluster.list_runs(replica), run_names);
}

#[test]
fn scrub_accepts_history_after_a_slot_move_a_restart_and_deletions() {
    let mut cluster = Cluster::with_history(3, create_scrub_settings());
    crate::movement::begin_move(&mut cluster, folkring_wire::ShardId(1));
    crate::movement::finish_move(&mut cluster);
    cluster.assert_scrubs_succeed();
    cluster.restart_all();
    for build_control in [Control::IdHorizon, Control::FillHorizon] {
        cluster.commit_batch(0, Some(build_control(cluster.generator.log_time - 1_000)));
        cluster.assert_scrubs_succeed();
    }
    assert_eq!(cluster.count_events("shard_scrub_failures"), 0);
}
