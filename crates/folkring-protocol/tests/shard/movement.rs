//! Slots that move to another shard, or through a backup to another cluster.

use std::sync::Arc;

use folkring_book::{Revision, Slot};
use folkring_history::keys::Table;
use folkring_shard::restore::{ClusterRestore, StateDigest, find_export_times};
use folkring_shard_state::export::{
    ChunkItem, SlotRecord, WRAPPER_PREFIX, decode_chunk, is_permanent_result,
};
use folkring_storage::FileSystem;
use folkring_wire::batch::{Control, Position};
use folkring_wire::codec::append_value;
use folkring_wire::query::{Scan, ScanCursor, ScanItems, ScanTable, ShardQuery, ShardReply};
use folkring_wire::validation::{Answer, Check};
use folkring_wire::{ClusterMap, ShardId};

use crate::cluster::{Cluster, RETENTION_MS, create_map, create_settings};

pub fn begin_move(cluster: &mut Cluster, destination: ShardId) {
    cluster.commit_map(|map| map.slot_moves.extend((300..1_000).map(|slot| (Slot(slot), destination))));
}

/// Keeps writing until the running replicas have installed the slots, and then switches their owner.
pub fn finish_move(cluster: &mut Cluster) {
    for step_index in 0.. {
        let has_installed = |replica| {
            cluster
                .reports
                .get(replica)
                .is_some_and(|report| report.installed_map_version == cluster.map.version)
        };
        if cluster.processes.keys().all(has_installed) {
            break;
        }
        let statuses = cluster.processes.values().map(|process| process.node.get_status());
        assert!(step_index < 2_000, "the move did not finish: {:?}", Vec::from_iter(statuses));
        cluster.commit_batch(1, None);
    }
    cluster.commit_map(|map| {
        for (slot, destination) in std::mem::take(&mut map.slot_moves) {
            map.slot_owners[slot.index()] = destination;
        }
    });
}

#[test]
fn slots_move_and_return_under_load_with_their_history_and_retained_revisions() {
    let mut cluster = Cluster::with_history(1, create_settings());
    for destination in [ShardId(1), ShardId(0)] {
        begin_move(&mut cluster, destination);
        finish_move(&mut cluster);
        cluster.commit_batch(0, Some(Control::CompareHashes));
        cluster.assert_all_current();
        let old_time = cluster.generator.log_time - (RETENTION_MS - 100);
        let old_batch = cluster.log.iter().find(|batch| batch.log_time > old_time).unwrap();
        cluster.assert_matches_model(0, old_batch.position.revision);
        assert_eq!(cluster.count_events("shard_hash_disputes"), 0);
        cluster.restart_all();
        cluster.assert_all_current();
    }
}

#[test]
fn move_survives_cancellation_and_crashes_of_both_sides() {
    for step_count in [1, 3, 6, 15, 60] {
        let mut cluster = Cluster::with_history(step_count as u64, create_settings());
        begin_move(&mut cluster, ShardId(1));
        cluster.commit_transactions(5 * step_count);
        cluster.commit_map(|map| map.slot_moves.clear());
        cluster.commit_transactions(10);
        begin_move(&mut cluster, ShardId(1));
        cluster.commit_transactions(5 * step_count);
        for shard in cluster.map.clone().shards.iter() {
            cluster.recover_replica(shard.replicas[step_count % 3]);
        }
        finish_move(&mut cluster);
        cluster.assert_all_current();
    }
}

#[test]
fn restart_from_a_checkpoint_during_a_copy_hashes_each_entry_once() {
    let mut cluster = Cluster::with_history(5, create_settings());
    let (sources, replica) = (cluster.map.shards[0].replicas, cluster.map.shards[1].replicas[0]);
    let get_counter = |cluster: &Cluster, name: &str| {
        cluster.processes[&replica].node.context.counters().get(name).copied().unwrap_or(0)
    };
    cluster.commit_transactions(2_000);
    cluster.run_for(2 * RETENTION_MS);
    // Non-consecutive slots need a page each, so the sources fail between the pages of one copy.
    let slot_moves = (300..1_000).step_by(2).map(|slot| (Slot(slot), ShardId(1)));
    cluster.commit_map(|map| map.slot_moves.extend(slot_moves));
    // A page of an empty slot has less than 20 bytes, and one copy has at most 32 pages.
    cluster.wait_until(|cluster| get_counter(cluster, "shard_copied_bytes") > 32 * 20);
    sources.into_iter().for_each(|source| cluster.cut_power(source));

    let checkpoint_count = get_counter(&cluster, "shard_checkpoints");
    cluster.commit_transactions(2_000);
    cluster.wait_until(|cluster| get_counter(cluster, "shard_checkpoints") > checkpoint_count);
    cluster.recover_replica(replica);
    sources.into_iter().for_each(|source| cluster.start_replica(source));
    finish_move(&mut cluster);
    cluster.commit_batch(0, Some(Control::CompareHashes));
    cluster.assert_all_current();
    assert!(cluster.count_events("shard_hash_matches") > 0);
    assert_eq!(cluster.count_events("shard_hash_disputes"), 0);
}

#[test]
fn replica_that_missed_a_move_reports_no_durability_until_it_has_the_slots() {
    let mut cluster = Cluster::with_history(2, create_settings());
    let [replica, peers @ ..] = cluster.map.shards[1].replicas;
    cluster.cut_power(replica);
    begin_move(&mut cluster, ShardId(1));
    finish_move(&mut cluster);
    let switch_index = cluster.generator.position.index;
    cluster.commit_transactions(50);
    peers.into_iter().for_each(|peer| cluster.cut_power(peer));
    cluster.start_replica(replica);
    cluster.run_for(5_000);
    assert_eq!(cluster.processes[&replica].node.get_status().role.revision, cluster.get_revision());
    assert!(cluster.reports[&replica].durable_index < switch_index && !cluster.is_healthy(replica));
    peers.into_iter().for_each(|peer| cluster.start_replica(peer));
    cluster.assert_all_current();
}

#[test]
fn new_shard_starts_after_the_first_log_entry_was_truncated() {
    let mut map = create_map(2);
    map.slot_owners.fill(ShardId(0));
    let mut cluster = Cluster::new(4, map, create_settings());
    cluster.start_log();
    let new_replicas = cluster.map.shards[1].replicas;
    new_replicas.into_iter().for_each(|replica| cluster.cut_power(replica));
    cluster.commit_transactions(200);
    begin_move(&mut cluster, ShardId(1));
    cluster.wait_until_durable();
    cluster.truncate_log();
    for replica in new_replicas {
        cluster.disks[&replica].wipe_disk();
        cluster.start_replica(replica);
    }
    finish_move(&mut cluster);
    cluster.assert_all_current();
}

pub fn export_chunks(cluster: &mut Cluster, revision: Revision) -> (Vec<(Slot, bytes::Bytes)>, StateDigest) {
    let (mut chunks, mut digest) = (Vec::new(), StateDigest::default());
    for page in cluster.scan_table(0, revision, ScanTable::Backup) {
        let ScanItems::Backup(page) = page else { panic!("expected backup chunks") };
        page.iter().for_each(|(_, chunk)| digest.add_chunk(chunk));
        chunks.extend(page);
    }
    (chunks, digest)
}

#[test]
fn restores_a_revision_inside_a_batch_to_another_shard_count() {
    let mut source = Cluster::with_history(3, create_settings());
    let (backup_revision, horizon_s) = (Revision(source.get_revision().0 - 32), 1_000);
    source.commit_batch(0, Some(Control::IdHorizon(horizon_s * 1_000)));
    let (chunks, backup_digest) = export_chunks(&mut source, backup_revision);
    source.commit_transactions(100);
    let mut generator = source.generator.clone();
    let target_revision = generator.generate_batch(4, None).position.revision;
    source.commit_batch(9, None);

    let mut target = Cluster::new(3, ClusterMap { epoch: 1, ..create_map(3) }, create_settings());
    for rank in 0..3 {
        let disks = target
            .map
            .shards
            .iter()
            .map(|shard| target.disks[&shard.replicas[rank]].clone() as Arc<dyn FileSystem>);
        let mut restore = ClusterRestore::new(target.map.clone(), &target.settings, disks.collect()).unwrap();
        chunks.iter().for_each(|(slot, chunk)| restore.import_chunk(*slot, chunk).unwrap());
        assert_eq!(restore.compute_digest(), backup_digest);
        source
            .log
            .iter()
            .for_each(|batch| restore.apply_batch(batch, backup_revision, target_revision).unwrap());
        restore.write_checkpoints(target_revision).unwrap();
    }
    // An empty disk in a restored cluster must not count as an empty book.
    target.disks[&target.get_first_replica()].wipe_disk();
    generator.position = Position::from_epoch(1);
    target.generator = generator;
    target.start_log();
    assert_eq!(
        export_chunks(&mut target, Revision::from_epoch(1)).1,
        export_chunks(&mut source, target_revision).1
    );
    target.commit_transactions(100);
    target.assert_all_current();
    let key =
        folkring_book::RequestKey { time_s: Some(horizon_s - 1), ..target.generator.generate_key(Slot(0)) };
    assert_eq!(
        target.validate_checks(target.get_first_replica(), &[Check::Id(key)]),
        Some(vec![Answer::IdExpired])
    );
}

/// Like a gateway of storage format 3 or 4 for the `backup` of release 0.1.0.
fn wrap_chunk_in_format_2(chunk: &[u8]) -> bytes::Bytes {
    let (mut wrapped, mut value) = (Vec::new(), WRAPPER_PREFIX.to_vec());
    for item in decode_chunk(chunk) {
        match item {
            ChunkItem::OpenOffer(record) => {
                wrapped.push(0);
                record.append_stored_offer(&mut wrapped);
            }
            ChunkItem::Other(record) => {
                let is_counted =
                    matches!(&record, SlotRecord::History(entry) if is_permanent_result(&entry.as_entry()));
                value.truncate(WRAPPER_PREFIX.len());
                append_value(&mut value, &record);
                let id_time = (!is_counted).then_some(0);
                let wrapper: SlotRecord =
                    SlotRecord::Format2History { table: Table::Results, key: (0, 0), id_time, value: &value };
                append_value(&mut wrapped, &wrapper);
            }
        }
    }
    wrapped.into()
}

#[test]
fn chunks_that_are_wrapped_for_release_0_1_0_restore_the_same_state() {
    let mut source = Cluster::with_history(3, create_settings());
    let revision = source.get_revision();
    let (chunks, expected_digest) = export_chunks(&mut source, revision);
    let [expected, actual] = [bytes::Bytes::copy_from_slice, wrap_chunk_in_format_2].map(|convert_chunk| {
        let mut target = Cluster::new(3, ClusterMap { epoch: 1, ..create_map(1) }, create_settings());
        for replica in target.map.shards[0].replicas {
            let disks = vec![target.disks[&replica].clone() as Arc<dyn FileSystem>];
            let mut restore = ClusterRestore::new(target.map.clone(), &target.settings, disks).unwrap();
            chunks
                .iter()
                .for_each(|(slot, chunk)| restore.import_chunk(*slot, &convert_chunk(chunk)).unwrap());
            assert_eq!(restore.compute_digest(), expected_digest);
            restore.write_checkpoints(revision).unwrap();
        }
        target.generator.position = Position::from_epoch(1);
        target.start_log();
        export_chunks(&mut target, Revision::from_epoch(1))
    });
    assert!(actual == expected, "the exports of the two restores differ");
}

#[test]
fn backup_of_format_2_whose_id_horizon_is_a_year_ahead_accepts_only_ids_from_the_present_on() {
    let mut cluster = Cluster::new(3, ClusterMap { epoch: 1, ..create_map(1) }, create_settings());
    let future_time = cluster.generator.log_time + 365 * 86_400_000;
    // The record's variant index, log time, id and fill horizons, receipt revision and count of restores.
    let chunk = folkring_wire::codec::encode_value(&[2, future_time, future_time, 0, 0, 0]);
    assert_eq!(find_export_times(&chunk).unwrap().0, future_time);
    for replica in cluster.map.shards[0].replicas {
        let disks = vec![cluster.disks[&replica].clone() as Arc<dyn FileSystem>];
        let mut restore = ClusterRestore::new(cluster.map.clone(), &cluster.settings, disks).unwrap();
        restore.import_chunk(Slot(0), &chunk).unwrap();
        restore.write_checkpoints(Revision(0)).unwrap();
    }
    cluster.generator.position = Position::from_epoch(1);
    cluster.start_log();
    let current_time = std::mem::replace(&mut cluster.generator.log_time, future_time);
    cluster.commit_batch(0, Some(Control::IdHorizon(current_time - cluster.settings.id_retention_ms)));
    cluster.run_for(1_000);
    for (time, expected) in [(current_time - 1_000, Answer::IdExpired), (current_time, Answer::IdAbsent)] {
        let key = folkring_book::RequestKey {
            time_s: Some(time / 1_000),
            ..cluster.generator.generate_key(Slot(0))
        };
        assert_eq!(
            cluster.validate_checks(cluster.get_first_replica(), &[Check::Id(key)]),
            Some(vec![expected])
        );
    }
}

/// Commits transactions while the clocks are ahead, and more after the log time has been set back.
fn commit_across_time_rewind(cluster: &mut Cluster) {
    cluster.generator.log_time += 60_000;
    cluster.commit_transactions(300);
    cluster.generator.log_time -= 60_000;
    cluster.commit_transactions(300);
}

#[test]
fn fills_are_selected_by_time_across_rewinds_after_a_move_a_restart_and_a_restore() {
    let mut source = Cluster::with_history(6, create_settings());
    commit_across_time_rewind(&mut source);
    source.assert_all_current();
    begin_move(&mut source, ShardId(1));
    finish_move(&mut source);
    source.assert_all_current();
    source.restart_all();
    source.assert_all_current();

    let backup_revision = source.get_revision();
    let chunks = export_chunks(&mut source, backup_revision).0;
    let archived_index = source.log.len();
    commit_across_time_rewind(&mut source);
    let mut target = Cluster::new(6, ClusterMap { epoch: 1, ..create_map(1) }, create_settings());
    // The first replica copies a peer.
    for replica in &target.map.shards[0].replicas[1..] {
        let disks = vec![target.disks[replica].clone() as Arc<dyn FileSystem>];
        let mut restore = ClusterRestore::new(target.map.clone(), &target.settings, disks).unwrap();
        chunks.iter().for_each(|(slot, chunk)| restore.import_chunk(*slot, chunk).unwrap());
        for batch in source.log.iter().skip(archived_index) {
            restore.apply_batch(batch, backup_revision, source.get_revision()).unwrap();
        }
        restore.write_checkpoints(source.get_revision()).unwrap();
    }
    target.generator = source.generator.clone();
    target.generator.position = Position::from_epoch(1);
    target.generator.log_time -= 60_000;
    target.start_log();
    target.commit_transactions(300);
    target.assert_all_current();
}

#[test]
fn pinned_revision_has_expired_in_the_slots_that_were_copied_later() {
    let mut cluster = Cluster::with_history(8, create_settings());
    let (revision, replica) = (cluster.get_revision(), cluster.map.shards[1].replicas[0]);
    let query_slot = |cluster: &mut Cluster, slot| {
        let cursor = ScanCursor { slot: Slot(slot), key: (0, 0) };
        let scan = Scan { cursor, end_slot: Slot(slot + 1), ..Scan::new(ScanTable::Backup, 1) };
        cluster.query_replica(replica, revision, ShardQuery::Scan(scan))
    };
    assert!(matches!(query_slot(&mut cluster, 4_095), ShardReply::Scan { .. }));
    assert_eq!(query_slot(&mut cluster, 300), ShardReply::Unavailable);
    cluster.commit_transactions(100);
    cluster.run_for(3 * RETENTION_MS);
    // The sources have no pin, so the copy starts after `revision`.
    begin_move(&mut cluster, ShardId(1));
    finish_move(&mut cluster);
    assert!(matches!(query_slot(&mut cluster, 4_095), ShardReply::Scan { .. }));
    let reply = query_slot(&mut cluster, 300);
    assert!(
        matches!(reply, ShardReply::RevisionExpired { oldest_revision } if oldest_revision > revision),
        "{reply:?}"
    );
}
