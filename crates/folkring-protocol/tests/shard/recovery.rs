//! Crashes, and disks that are slow, failing, empty or corrupt.

use folkring_book::Revision;
use folkring_role::DiskLane;
use folkring_storage::FileSystem;
use folkring_wire::batch::Control;
use folkring_wire::query::{Scan, ScanTable, ShardQuery};
use folkring_wire::{Message, NodeId};

use crate::cluster::{Cluster, RETENTION_MS, create_settings};

impl Cluster {
    fn find_file(&self, replica: NodeId, pattern: &str) -> Option<String> {
        self.disks[&replica]
            .list_files()
            .unwrap()
            .into_iter()
            .rfind(|name| name.contains(pattern) && !name.ends_with(".tmp"))
    }

    /// Restarts `replica` after a power loss, and checks that its disk has what it last reported.
    pub fn recover_replica(&mut self, replica: NodeId) {
        let resume_index = self.reports.get(&replica).map_or(0, |report| report.resume_index);
        self.cut_power(replica);
        self.start_replica(replica);
        let node = &mut self.processes.get_mut(&replica).unwrap().node;
        let (shard, context) = node.as_role::<folkring_shard::Shard>().unwrap();
        assert!(shard.get_log_end().index >= resume_index);
        assert!(!context.counters().contains_key("shard_corrupt_at_start"));
    }
}

#[test]
fn replica_that_lost_its_log_segments_keeps_what_it_syncs_afterwards() {
    let mut cluster = Cluster::with_history(1, create_settings());
    cluster.commit_transactions(1_000);
    cluster.run_for(3 * RETENTION_MS);
    let replica = cluster.get_first_replica();
    cluster.cut_power(replica);
    while let Some(name) = cluster.find_file(replica, ".slices-") {
        cluster.disks[&replica].remove_file(&name).unwrap();
    }
    cluster.start_replica(replica);
    // The new segments have numbers below, at and above that of the checkpoint's position.
    for _ in 0..30 {
        cluster.commit_transactions(10);
        cluster.wait_until_durable();
        cluster.recover_replica(replica);
    }
    cluster.assert_all_current();
}

#[test]
fn reports_nothing_durable_before_the_sync() {
    let mut cluster = Cluster::with_history(1, create_settings());
    let revision = cluster.get_revision();
    cluster.stalled_lane = Some(DiskLane::Log);
    cluster.commit_batch(20, None);
    cluster.commit_batch(0, None);
    cluster.run_for(500);
    assert!(cluster.reports.values().all(|report| report.durable_revision == revision));
    cluster.stalled_lane = None;
    cluster.wait_until_durable();
}

#[test]
fn empty_slice_is_durable_without_a_sync_for_a_replica_without_its_machine_log() {
    let mut cluster = Cluster::with_history(1, create_settings());
    cluster.commit_map(|map| map.nodes.values_mut().for_each(|spec| spec.log_sources.reverse()));
    cluster.commit_transactions(50);
    cluster.wait_until_durable();
    cluster.stalled_lane = Some(DiskLane::Log);
    cluster.commit_batch(0, None);
    cluster.wait_until_durable();
    assert!(cluster.reports.values().all(|report| report.resume_index < report.durable_index));
}

#[test]
fn stops_after_a_failed_sync() {
    let mut cluster = Cluster::with_history(1, create_settings());
    cluster.run_for(3 * RETENTION_MS);
    let (replica, revision) = (cluster.get_first_replica(), cluster.get_revision());
    cluster.disks[&replica].fail_next_sync();
    cluster.commit_batch(20, None);
    cluster.run_for(100);
    assert!(!cluster.processes.contains_key(&replica));
    assert_eq!(cluster.reports[&replica].durable_revision, revision);
    cluster.recover_replica(replica);
    cluster.assert_all_current();
}

#[test]
fn recovers_from_repeated_crashes_during_checkpoints() {
    let settings = folkring_wire::Settings { revision_retention_ms: 50, ..create_settings() };
    let mut cluster = Cluster::with_history(3, settings);
    let replica = cluster.get_first_replica();
    for operation_count in 0..60 {
        cluster.disks[&replica].crash_after_operations(operation_count);
        while cluster.processes.contains_key(&replica) {
            cluster.commit_transactions(5);
        }
        cluster.recover_replica(replica);
    }
    assert!(cluster.find_file(replica, "checkpoint").is_some());
    cluster.assert_all_current();
}

/// One replica that has no checkpoint, so that a restart replays its whole log.
fn start_without_checkpoints() -> (Cluster, NodeId) {
    let settings = folkring_wire::Settings { shard_checkpoint_log_bytes: 1 << 30, ..create_settings() };
    let mut cluster = Cluster::with_history(3, settings);
    cluster.commit_transactions(400);
    cluster.run_for(RETENTION_MS);
    let replica = cluster.get_first_replica();
    (cluster, replica)
}

#[test]
fn restart_replays_only_the_history_that_no_intact_run_has() {
    let entry_counts = [None, Some("recent-history")].map(|damaged_name| {
        let (mut cluster, replica) = start_without_checkpoints();
        if let Some(name) = damaged_name {
            cluster.disks[&replica].corrupt_byte(&cluster.find_file(replica, name).unwrap(), 42).unwrap();
        }
        cluster.recover_replica(replica);
        cluster.commit_batch(0, Some(Control::CompareHashes));
        cluster.assert_all_current();
        assert_eq!(cluster.count_events("shard_hash_disputes"), 0);
        cluster.get_counter(replica, "shard_replayed_entries")
    });
    assert!(entry_counts[0] < entry_counts[1] / 2, "{entry_counts:?}");
}

/// Only the damaged record says that the slices before it are stable, so the replay ends before the index of the saved history.
#[test]
fn restart_does_not_count_history_twice_after_the_log_has_lost_its_last_stable_mark() {
    let (mut cluster, replica) = start_without_checkpoints();
    cluster.max_stable_revision = cluster.get_revision();
    cluster.commit_transactions(100);
    cluster.wait_until_durable();
    cluster.max_stable_revision = Revision(u64::MAX);
    cluster.run_for(RETENTION_MS);
    cluster.commit_batch(1, None);
    cluster.run_for(RETENTION_MS);
    cluster.cut_power(replica);
    let disk = &cluster.disks[&replica];
    let find_last_record_byte = |name: String| {
        let file = disk.open_file(&name).unwrap();
        let mut contents = vec![0; file.get_length().unwrap() as usize];
        file.read_at(0, &mut contents).unwrap();
        // An unused segment has only a header.
        let offset = contents.iter().rposition(|&byte| byte != 0).filter(|&offset| offset > 32)?;
        Some((name, offset as u64))
    };
    let segment_names = disk.list_files().unwrap().into_iter().filter(|name| name.contains(".slices-"));
    let (name, offset) = segment_names.filter_map(find_last_record_byte).max().unwrap();
    disk.corrupt_byte(&name, offset).unwrap();
    cluster.start_replica(replica);
    cluster.commit_batch(0, Some(Control::CompareHashes));
    cluster.run_for(RETENTION_MS);
    assert_eq!(
        ["shard_corrupt_at_start", "shard_quarantines"].map(|name| cluster.count_events(name)),
        [0, 0]
    );
    cluster.assert_all_current();
}

#[test]
fn restart_discards_a_run_whose_transactions_were_not_logged() {
    let (mut cluster, replica) = start_without_checkpoints();
    let list_runs = |cluster: &Cluster| {
        let names = cluster.disks[&replica].list_files().unwrap();
        Vec::from_iter(names.into_iter().filter(|name| name.ends_with(".run")))
    };
    let (old_runs, revision) = (list_runs(&cluster), cluster.get_revision());
    cluster.stalled_lane = Some(DiskLane::Log);
    cluster.commit_transactions(400);
    cluster.run_for(RETENTION_MS);
    let unlogged_run = list_runs(&cluster)
        .into_iter()
        .filter(|name| !old_runs.contains(name))
        .max_by_key(|name| cluster.disks[&replica].open_file(name).unwrap().get_length().unwrap());
    cluster.recover_replica(replica);
    assert_eq!(cluster.processes[&replica].node.get_status().role.revision, revision);
    assert!(!list_runs(&cluster).contains(&unlogged_run.unwrap()));
    cluster.stalled_lane = None;
    cluster.assert_all_current();
}

#[test]
fn empty_replica_neither_answers_nor_reports_until_it_has_copied_a_peer() {
    let mut cluster = Cluster::with_history(4, create_settings());
    let [replica, peers @ ..] = cluster.map.shards[0].replicas;
    cluster.truncated_index = 10;
    [replica, peers[0], peers[1]].into_iter().for_each(|node_id| cluster.cut_power(node_id));
    cluster.disks[&replica].wipe_disk();
    cluster.start_replica(replica);
    cluster.run_for(2_000);
    assert!(!cluster.is_healthy(replica));
    assert_eq!(cluster.validate_checks(replica, &[]), None);
    assert!(cluster.reports.get(&replica).is_none_or(|report| report.durable_index == 0));

    peers.into_iter().for_each(|peer| cluster.start_replica(peer));
    cluster.commit_transactions(300);
    cluster.assert_all_current();
    assert_eq!(cluster.count_events("shard_rebuilds"), 1);
    assert_eq!(cluster.find_file(replica, "g0."), None);
    cluster.restart_all();
    cluster.assert_all_current();
}

#[test]
fn empty_replica_is_not_healthy_while_it_replays_a_relay_buffer() {
    let settings = folkring_wire::Settings { stream_buffer_bytes: 1 << 20, ..create_settings() };
    let mut cluster = Cluster::with_history(4, settings);
    let replica = cluster.get_first_replica();
    cluster.cut_power(replica);
    cluster.disks[&replica].wipe_disk();
    cluster.start_replica(replica);
    cluster.wait_until(|cluster| cluster.is_healthy(replica));
    assert_eq!(cluster.processes[&replica].node.get_status().role.revision, cluster.get_revision());
}

#[test]
fn crash_at_any_step_of_a_rebuild_keeps_the_old_state() {
    let mut cluster = Cluster::with_history(5, create_settings());
    let replica = cluster.get_first_replica();
    let old_report = cluster.reports[&replica].clone();
    cluster.cut_power(replica);
    let old_disk = cluster.disks[&replica].take_snapshot();
    cluster.commit_transactions(100);
    cluster.wait_until_durable();
    cluster.truncate_log();
    for operation_count in 0.. {
        cluster.cut_power(replica);
        cluster.disks[&replica].restore_snapshot(&old_disk);
        cluster.start_replica(replica);
        cluster.reports.insert(replica, old_report.clone());
        cluster.disks[&replica].crash_after_operations(operation_count);
        cluster.wait_until_durable();
        cluster.run_for(50);
        let has_crashed = cluster.disks[&replica].has_crashed();
        cluster.recover_replica(replica);
        cluster.wait_until_durable();
        cluster.assert_matches_model(0, cluster.get_revision());
        if !has_crashed {
            return assert!(operation_count > 10);
        }
    }
}

#[test]
fn rebuilds_after_a_corrupt_or_lost_checkpoint() {
    for is_lost in [false, true] {
        let mut cluster = Cluster::with_history(6, create_settings());
        cluster.commit_transactions(400);
        cluster.run_for(3 * RETENTION_MS);
        // The slices before the checkpoint are truncated only once the log time has advanced.
        cluster.commit_transactions(5);
        cluster.run_for(RETENTION_MS);
        let replica = cluster.get_first_replica();
        cluster.cut_power(replica);
        cluster.truncate_log();
        let (disk, name) = (&cluster.disks[&replica], cluster.find_file(replica, "checkpoint").unwrap());
        if is_lost { disk.remove_file(&name) } else { disk.corrupt_byte(&name, 100) }.unwrap();
        let old_names = disk.list_files().unwrap();
        cluster.start_replica(replica);
        assert_eq!(cluster.count_events("shard_corrupt_at_start"), 1);
        let names = cluster.disks[&replica].list_files().unwrap();
        assert!(old_names.iter().all(|name| name.contains(".log") || names.contains(name)));
        cluster.assert_all_current();
    }
}

#[test]
fn rebuilds_after_reading_corrupt_history() {
    let mut cluster = Cluster::with_history(7, create_settings());
    cluster.run_for(3 * RETENTION_MS);
    let replica = cluster.get_first_replica();
    cluster.disks[&replica].corrupt_byte(&cluster.find_file(replica, ".run").unwrap(), 100).unwrap();
    let query = ShardQuery::Scan(Scan::new(ScanTable::Backup, u32::MAX));
    let message = Message::Query {
        tag: 0,
        generation: Default::default(),
        may_read_archive: true,
        revision: cluster.get_revision(),
        query,
    };
    cluster.processes.get_mut(&replica).unwrap().node.handle_message(NodeId(0), message);
    cluster.wait_until(|cluster| cluster.count_events("shard_rebuilds") == 1);
    cluster.assert_all_current();
}

/// Makes `replica` receive a different hash from `peer` at the current index.
fn send_other_hash(cluster: &mut Cluster, peer: NodeId, replica: NodeId) {
    let (index, hash) = (cluster.generator.position.index, 1);
    let message = folkring_shard::ShardMessage::StateHash { index, hash, needs_reply: false };
    cluster.processes.get_mut(&replica).unwrap().node.handle_message(peer, message.into());
    cluster.run_for(100);
}

#[test]
fn outvoted_replica_stays_quarantined_until_it_has_copied_a_peer() {
    let mut cluster = Cluster::with_history(8, create_settings());
    cluster.commit_batch(0, Some(Control::CompareHashes));
    assert_eq!(
        (cluster.count_events("shard_hash_matches"), cluster.count_events("shard_hash_disputes")),
        (12, 0)
    );
    let [replica, peers @ ..] = cluster.map.shards[0].replicas;
    peers.into_iter().for_each(|peer| cluster.cut_power(peer));
    cluster.commit_batch(0, Some(Control::CompareHashes));

    send_other_hash(&mut cluster, peers[0], replica);
    assert_eq!(cluster.validate_checks(replica, &[]), None);
    assert_eq!(cluster.count_events("shard_quarantines"), 0);
    send_other_hash(&mut cluster, peers[1], replica);
    assert_eq!(cluster.reports[&replica].durable_index, 0);
    cluster.recover_replica(replica);
    cluster.run_for(1_000);
    assert!(cluster.processes[&replica].node.get_status().role.detail.contains("state hash"));
    assert_eq!(cluster.validate_checks(replica, &[]), None);

    peers.into_iter().for_each(|peer| cluster.start_replica(peer));
    cluster.assert_all_current();
    assert_eq!(cluster.count_events("shard_rebuilds"), 1);
}

#[test]
fn replica_restarts_with_the_map_that_it_reported_although_its_machine_has_not_saved_it() {
    let mut cluster = Cluster::with_history(1, create_settings());
    let (replica, saved_map) = (cluster.get_first_replica(), cluster.map.clone());
    cluster.commit_map(|_| {});
    cluster.wait_until_durable();
    cluster.cut_power(replica);
    let expected = std::mem::replace(&mut cluster.map, saved_map);
    cluster.start_replica(replica);
    assert_eq!(cluster.processes[&replica].node.context.map().version, expected.version);
}
