//! The fill horizon of a backup in the cluster that is restored from it.

use std::sync::Arc;

use folkring_book::Revision;
use folkring_shard::restore::ClusterRestore;
use folkring_storage::FileSystem;
use folkring_wire::batch::{Control, Position};
use folkring_wire::query::{Scan, ScanItems, ScanTable, ShardQuery, ShardReply};
use folkring_wire::{ClusterMap, ShardId};

use crate::cluster::{Cluster, RETENTION_MS, create_map, create_settings};
use crate::movement::{begin_move, export_chunks, finish_move};
use crate::scrub::create_scrub_settings;

const YEAR_MS: u64 = 365 * 24 * 60 * 60 * 1_000;

/// Commits 200 transactions after a fill horizon, and returns the last revision that it has expired.
fn expire_history(cluster: &mut Cluster) -> Revision {
    let revision = cluster.get_revision();
    cluster.generator.log_time += 1_000;
    cluster.commit_batch(0, Some(Control::FillHorizon(cluster.generator.log_time)));
    cluster.commit_transactions(200);
    cluster.wait_until_durable();
    revision
}

/// The caller starts the log. Shard 0 owns every slot.
fn restore_cluster(source: &mut Cluster, log_time: u64) -> Cluster {
    restore_with_log(source, log_time, |_| ())
}

/// The backup's log has what `extend_log` commits after the snapshot.
fn restore_with_log(source: &mut Cluster, log_time: u64, extend_log: impl FnOnce(&mut Cluster)) -> Cluster {
    let (snapshot_revision, snapshot_index) = (source.get_revision(), source.log.len());
    let chunks = export_chunks(source, snapshot_revision).0;
    extend_log(source);
    let (revision, epoch) = (source.get_revision(), source.map.epoch + 1);
    let mut map = ClusterMap { epoch, ..create_map(2) };
    map.slot_owners.fill(ShardId(0));
    let mut target = Cluster::new(7, map, create_scrub_settings());
    for rank in 0..3 {
        let replicas = target.map.shards.iter().map(|shard| shard.replicas[rank]);
        let disks = replicas.map(|replica| target.disks[&replica].clone() as Arc<dyn FileSystem>).collect();
        let mut restore = ClusterRestore::new(target.map.clone(), &target.settings, disks).unwrap();
        chunks.iter().for_each(|(slot, chunk)| restore.import_chunk(*slot, chunk).unwrap());
        for batch in &source.log[snapshot_index..] {
            restore.apply_batch(batch, snapshot_revision, revision).unwrap();
        }
        restore.write_checkpoints(revision).unwrap();
    }
    target.generator = source.generator.clone();
    (target.generator.position, target.generator.log_time) = (Position::from_epoch(epoch), log_time);
    target
}

/// The sorted revisions of the fills that the replicas of `rank` list.
fn list_fill_revisions(cluster: &mut Cluster, rank: usize) -> Vec<Revision> {
    let revision = cluster.get_revision();
    let (mut scan, mut revisions) = (Scan::new(ScanTable::Fills { fill_horizon: 0 }, 100), Vec::new());
    while scan.cursor.slot < scan.end_slot {
        let owner = cluster.find_replica(scan.cursor.slot, rank);
        match cluster.query_replica(owner, revision, ShardQuery::Scan(scan)) {
            ShardReply::FillsExpired { fill_horizon, .. } => scan.table = ScanTable::Fills { fill_horizon },
            ShardReply::Scan { items: ScanItems::Fills(fills), next_cursor } => {
                revisions.extend(fills.iter().map(|fill| fill.revision));
                // Each replica must apply the horizon that it knows itself.
                (scan.cursor, scan.table) = (next_cursor, ScanTable::Fills { fill_horizon: 0 });
            }
            reply => panic!("{scan:?} returned {reply:?}"),
        }
    }
    revisions.sort();
    revisions
}

#[track_caller]
fn assert_lists_fills(cluster: &mut Cluster, is_retained: impl Fn(Revision) -> bool) {
    let all_revisions = Vec::from_iter(cluster.get_model().fills.iter().map(|fill| fill.revision));
    let expected = Vec::from_iter(all_revisions.iter().copied().filter(|&revision| is_retained(revision)));
    assert!((1..all_revisions.len()).contains(&expected.len()));
    for rank in 0..3 {
        assert_eq!(
            list_fill_revisions(cluster, rank),
            expected,
            "the replicas of rank {rank} list other fills"
        );
    }
}

#[test]
fn horizon_that_is_ahead_of_the_clocks_applies_only_to_the_restored_history() {
    let mut source = Cluster::with_history(7, create_settings());
    let correct_time = source.generator.log_time + 60_000;
    source.generator.log_time += YEAR_MS;
    source.commit_transactions(100);
    let expired_revision = expire_history(&mut source);
    let (rewind_revision, peak_time) = (source.get_revision(), source.generator.log_time);
    source.commit_map(|map| map.extension.time_floors.add_floor(rewind_revision, peak_time));
    let restored_revision = source.get_revision();

    let mut target = restore_cluster(&mut source, correct_time);
    target.start_log();
    target.commit_transactions(100);
    assert_lists_fills(&mut target, |revision| revision > expired_revision);
    // Neither the source's horizon nor its floor delays the expiry of new fills.
    let later_expired_revisions = restored_revision.next()..=expire_history(&mut target);
    let is_retained = |revision| revision > expired_revision && !later_expired_revisions.contains(&revision);
    assert_lists_fills(&mut target, is_retained);

    let log_time = target.generator.log_time;
    let mut second_target = restore_cluster(&mut target, log_time);
    second_target.start_log();
    for mut cluster in [target, second_target] {
        assert_lists_fills(&mut cluster, is_retained);
        cluster.commit_transactions(1_500);
        cluster.run_for(3 * RETENTION_MS);
        assert!(cluster.count_events("shard_history_compactions") > 0);
        cluster.restart_all();
        assert_lists_fills(&mut cluster, is_retained);
        cluster.assert_scrubs_succeed();
    }
}

#[test]
fn horizon_of_the_backups_log_survives_a_lower_one_and_a_restart() {
    for clock_offset_ms in [60_000, -60_000] {
        let mut source = Cluster::with_history(9, create_settings());
        let (expired_revision, log_time) = (source.get_revision(), source.generator.log_time);
        let mut target =
            restore_with_log(&mut source, log_time.saturating_add_signed(clock_offset_ms), |source| {
                expire_history(source);
            });
        target.start_log();
        target.commit_batch(0, Some(Control::FillHorizon(1_000)));
        target.wait_until_durable();
        target.restart_all();
        assert_lists_fills(&mut target, |revision| revision > expired_revision);
        target.assert_scrubs_succeed();
    }
}

#[test]
fn replicas_that_start_empty_receive_the_restored_horizon_with_their_slots() {
    let mut source = Cluster::with_history(8, create_settings());
    let expired_revision = expire_history(&mut source);
    let log_time = source.generator.log_time;
    let mut target = restore_cluster(&mut source, log_time);
    for replica in target.map.shards[1].replicas.into_iter().chain([target.get_first_replica()]) {
        target.disks[&replica].wipe_disk();
    }
    target.start_log();
    begin_move(&mut target, ShardId(1));
    finish_move(&mut target);
    target.wait_until_durable();
    assert_lists_fills(&mut target, |revision| revision > expired_revision);
    target.commit_batch(0, Some(Control::CompareHashes));
    target.run_for(1_000);
    assert_eq!(target.count_events("shard_quarantines"), 0);
}
