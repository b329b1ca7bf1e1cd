//! History that moves to an archive and leaves the local disks.

use std::sync::Arc;

use folkring_book::store::StoredOffer;
use folkring_book::{OfferId, OfferStatus, RequestKey, Revision};
use folkring_role::DiskLane;
use folkring_shard::restore::{ClusterRestore, RestoreError};
use folkring_storage::{FileSystem, MemoryFileSystem, MemoryObjectStore};
use folkring_wire::batch::Position;
use folkring_wire::query::{Scan, ScanTable, ShardQuery, ShardReply};
use folkring_wire::validation::{Answer, Check};
use folkring_wire::{ClusterMap, Message, Role, Settings, ShardId};

use crate::cluster::{Cluster, create_map};
use crate::movement::{begin_move, export_chunks, finish_move};
use crate::scrub::create_scrub_settings;

/// Each machine has two replicas.
const LOCAL_HISTORY_BYTES: u64 = 160 << 10;

fn create_settings() -> Settings {
    Settings {
        local_history_bytes: LOCAL_HISTORY_BYTES,
        revision_retention_ms: 500,
        shard_memtable_bytes: 16 << 10,
        shard_tick_ms: 20,
        // A copy's pin ends after 60 of these.
        shard_wait_timeout_ms: 50,
        ..create_scrub_settings()
    }
}

fn start_cluster(seed: u64, has_archive: bool) -> Cluster {
    let mut cluster = Cluster::new(seed, create_map(2), create_settings());
    cluster.archive = has_archive.then(Arc::default);
    cluster.generator.permanent_id_share = 0.1;
    cluster.start_log();
    cluster
}

impl Cluster {
    /// Commits 100 transactions per second, and returns the largest size of one replica's history files.
    fn commit_slowly(&mut self, transaction_count: usize) -> u64 {
        let run_step = |_| {
            self.commit_batch(5, None);
            self.run_for(40);
            self.disks.values().map(|disk| count_run_bytes(disk)).max().unwrap()
        };
        (0..transaction_count / 5).map(run_step).max().unwrap()
    }

    fn get_archive(&self) -> &MemoryObjectStore {
        self.archive.as_ref().unwrap()
    }

    fn count_segment_bytes(&self) -> u64 {
        let objects = self.get_archive().objects.lock();
        objects
            .iter()
            .filter(|(name, _)| name.contains("segments"))
            .map(|(_, object)| object.len() as u64)
            .sum()
    }
}

fn count_run_bytes(disk: &MemoryFileSystem) -> u64 {
    let names = disk.list_files().unwrap().into_iter().filter(|name| name.ends_with(".run"));
    names.map(|name| disk.open_file(&name).unwrap().get_length().unwrap()).sum()
}

#[test]
fn history_is_archived_once_and_gives_the_same_answers_while_local_disks_stay_bounded() {
    let [mut cluster, mut unarchived] = [true, false].map(|has_archive| start_cluster(1, has_archive));
    let peak_bytes = cluster.commit_slowly(5_000);
    assert!(peak_bytes <= LOCAL_HISTORY_BYTES / 2, "a replica had {peak_bytes} bytes");
    unarchived.commit_slowly(5_000);
    let one_copy_bytes = unarchived.count_events("shard_history_bytes") / 3;
    assert!((2 * LOCAL_HISTORY_BYTES..one_copy_bytes * 5 / 4).contains(&cluster.count_segment_bytes()));
    cluster.assert_all_current();
    cluster.restart_all();
    cluster.assert_matches_model(0, cluster.get_revision());
    cluster.assert_scrubs_succeed();
    assert!(cluster.count_events("shard_archive_reads") > 0);
}

#[test]
fn archive_can_be_added_later() {
    let mut cluster = start_cluster(2, false);
    assert!(cluster.commit_slowly(2_000) > LOCAL_HISTORY_BYTES / 2);
    cluster.archive = Some(Arc::default());
    cluster.restart_all();
    cluster.wait_until(|cluster| {
        cluster.disks.values().all(|disk| count_run_bytes(disk) <= LOCAL_HISTORY_BYTES / 2)
    });
    cluster.assert_matches_model(1, cluster.get_revision());
}

#[test]
fn rebuild_and_slot_move_copy_no_archived_history() {
    let entry_counts = [true, false].map(|has_archive| {
        let mut cluster = start_cluster(3, has_archive);
        cluster.commit_slowly(2_500);
        let replica = cluster.get_first_replica();
        cluster.cut_power(replica);
        cluster.truncate_log();
        cluster.disks[&replica].wipe_disk();
        cluster.start_replica(replica);
        cluster.wait_until_durable();
        let rebuild_count = cluster.count_events("shard_copied_entries");
        begin_move(&mut cluster, ShardId(1));
        finish_move(&mut cluster);
        let move_count = cluster.count_events("shard_copied_entries") - rebuild_count;
        cluster.assert_matches_model(0, cluster.get_revision());
        // The next catalog of the destination combines two.
        cluster.commit_slowly(1_000);
        cluster.assert_matches_model(0, cluster.get_revision());
        cluster.assert_scrubs_succeed();
        [rebuild_count, move_count]
    });
    assert!((0..2).all(|index| entry_counts[0][index] < entry_counts[1][index] * 3 / 4), "{entry_counts:?}");
}

#[test]
fn unreachable_archive_fails_only_the_reads_that_need_it_and_loses_nothing() {
    let mut cluster = start_cluster(4, true);
    cluster.commit_slowly(1_500);
    *cluster.get_archive().is_unreachable.lock() = true;
    assert!(cluster.commit_slowly(2_000) > LOCAL_HISTORY_BYTES / 2);
    cluster.wait_until_durable();
    assert!(cluster.count_events("shard_archive_failing") > 0);

    let old_key = cluster.get_model().results[0].0;
    let (replica, revision) = (cluster.find_replica(old_key.slot, 0), cluster.get_revision());
    assert_eq!(
        cluster.validate_checks(replica, &[Check::Id(old_key)]),
        Some(vec![Answer::ArchiveUnavailable])
    );
    let member_id = cluster.get_model().fills[0].fill.member_id;
    let query = ShardQuery::Scan(Scan::new(ScanTable::MemberFills(member_id.into()), 1));
    let reply = cluster.query_replica(cluster.find_replica(member_id.slot(), 0), revision, query);
    assert!(
        matches!(&reply, ShardReply::ArchiveUnavailable(reason) if reason.contains("refused")),
        "{reply:?}"
    );
    cluster.stalled_lane = Some(DiskLane::ArchiveRead(0));
    let checks = [(); 100].map(|()| Check::Id(cluster.generator.generate_key(old_key.slot)));
    assert_eq!(cluster.validate_checks(replica, &checks), Some(vec![Answer::IdAbsent; 100]));

    (cluster.stalled_lane, *cluster.archive.clone().unwrap().is_unreachable.lock()) = (None, false);
    cluster.wait_until(|cluster| {
        cluster.disks.values().all(|disk| count_run_bytes(disk) <= LOCAL_HISTORY_BYTES / 2)
    });
    cluster.assert_matches_model(2, revision);
    assert_eq!(cluster.count_events("shard_archive_failing"), 0);
}

#[test]
fn first_upload_beneath_the_mount_point_of_each_host_is_not_relied_on() {
    let mut cluster = start_cluster(10, false);
    let mut mount_points = Vec::new();
    for replica in cluster.list_replicas() {
        cluster.cut_power(replica);
        mount_points.push(cluster.archive.insert(Arc::default()).clone());
        cluster.start_replica(replica);
    }
    cluster.commit_slowly(2_000);
    let counts = ["shard_history_evictions", "shard_archive_uploads", "shard_archive_failing"];
    assert_eq!(counts.map(|name| cluster.count_events(name)), [0, 6, 6]);

    // A mount covers the objects, but the hosts still share nothing. Each replica replaces its upload once.
    mount_points.iter().for_each(|store| store.objects.lock().clear());
    cluster.commit_slowly(1_000);
    assert_eq!(counts.map(|name| cluster.count_events(name)), [0, 12, 6]);

    // One host still lacks the archive, and does not prevent the others from using it.
    cluster.archive = Some(Arc::default());
    for replica in cluster.map.clone().shards.iter().flat_map(|shard| &shard.replicas[1..]) {
        cluster.cut_power(*replica);
        cluster.start_replica(*replica);
    }
    cluster.commit_slowly(1_000);
    assert!(cluster.count_events("shard_history_evictions") > 0);
    assert_eq!(cluster.count_events("shard_archive_failing"), 2);
    cluster.restart_all();
    cluster.assert_matches_model(0, cluster.get_revision());
}

#[test]
fn archive_that_is_replaced_by_an_empty_directory_is_reported_and_receives_nothing() {
    let mut cluster = start_cluster(11, true);
    cluster.commit_slowly(1_500);
    cluster.run_for(5_000);
    let objects = std::mem::take(&mut *cluster.get_archive().objects.lock());
    cluster.wait_until(|cluster| cluster.count_events("shard_archive_failing") == 6);
    cluster.commit_slowly(1_500);
    assert_eq!(cluster.get_archive().objects.lock().len(), 0);
    *cluster.get_archive().objects.lock() = objects;
    cluster.commit_slowly(1_000);
    assert_eq!(cluster.count_events("shard_archive_failing"), 0);
    cluster.restart_all();
    cluster.assert_matches_model(0, cluster.get_revision());
}

#[test]
fn slot_move_makes_only_the_moved_slots_need_the_archive() {
    let settings =
        Settings { local_history_bytes: u64::MAX, shard_memtable_bytes: 2 << 10, ..create_settings() };
    let mut cluster = Cluster::new(12, create_map(2), settings);
    cluster.archive = Some(Arc::default());
    cluster.generator.permanent_id_share = 0.1;
    cluster.start_log();
    cluster.commit_slowly(2_000);
    let previous_map = cluster.map.clone();
    begin_move(&mut cluster, ShardId(1));
    finish_move(&mut cluster);
    *cluster.get_archive().is_unreachable.lock() = true;
    for _ in 0..2 {
        let (model, revision) = (cluster.get_model(), cluster.get_revision());
        let has_moved = |slot| previous_map.get_slot_owner(slot) != cluster.map.get_slot_owner(slot);
        let member_ids = model.fills.iter().take(200).map(|fill| fill.fill.member_id);
        let members = Vec::from_iter(member_ids.map(|member_id| (member_id, has_moved(member_id.slot()))));
        let keys = model.results.iter().take(200).map(|(key, _)| *key);
        let keys = Vec::from_iter(keys.map(|key| (key, has_moved(key.slot))));
        for (member_id, has_moved) in members {
            let query = ShardQuery::Scan(Scan::new(ScanTable::MemberFills(member_id.into()), 1));
            let reply = cluster.query_replica(cluster.find_replica(member_id.slot(), 0), revision, query);
            assert_eq!(matches!(reply, ShardReply::ArchiveUnavailable(_)), has_moved, "{reply:?}");
        }
        for (key, has_moved) in keys {
            // The second id is new, and has the time of the first.
            let new_key = RequestKey { time_s: key.time_s, ..cluster.generator.generate_key(key.slot) };
            let answers =
                cluster.validate_checks(cluster.find_replica(key.slot, 0), &[key, new_key].map(Check::Id));
            match &answers.unwrap()[..] {
                [Answer::IdFound(_), Answer::IdAbsent] => assert!(!has_moved),
                answers => assert!(has_moved && answers[0] == Answer::ArchiveUnavailable, "{answers:?}"),
            }
        }
        cluster.restart_all();
    }
    *cluster.get_archive().is_unreachable.lock() = false;
    cluster.assert_matches_model(0, cluster.get_revision());
}

#[test]
fn id_that_never_was_an_offer_is_refuted_without_reading_later_uploads() {
    let mut cluster = start_cluster(13, true);
    cluster.commit_slowly(1_500);
    let early_names = Vec::from_iter(cluster.get_archive().objects.lock().keys().cloned());
    cluster.commit_slowly(3_000);
    let (model, replica) = (cluster.get_model(), cluster.get_first_replica());
    let slots = model.versions.keys().map(|offer_id| offer_id.slot());
    let slot = slots.into_iter().find(|&slot| cluster.find_replica(slot, 0) == replica).unwrap();
    let offer_ids = (0..40).map(|revision| OfferId::new(Revision(revision), slot));
    let checks = Vec::from_iter(offer_ids.filter(|id| !model.versions.contains_key(id)).map(Check::Offer));

    let objects = cluster.get_archive().objects.lock().clone();
    (cluster.get_archive().objects.lock())
        .retain(|name, _| name.contains("catalogs") || early_names.contains(name));
    assert_eq!(cluster.validate_checks(replica, &checks), Some(vec![Answer::OfferMissing; checks.len()]));
    *cluster.get_archive().objects.lock() = objects;

    // An offer that closed many uploads after its post is still found.
    let is_long_lived = |versions: &Vec<StoredOffer>| {
        let last = versions.last().unwrap();
        last.state.status != OfferStatus::Open
            && last.state.version.0 > last.offer_id.post_revision().0 + 1_000
    };
    assert!(model.versions.values().any(is_long_lived));
    cluster.assert_matches_model(0, cluster.get_revision());
}

#[test]
fn failed_load_that_no_check_collected_ends_with_the_outage() {
    let mut cluster = start_cluster(14, true);
    cluster.commit_slowly(1_500);
    *cluster.get_archive().is_unreachable.lock() = true;
    let key = cluster.get_model().results[0].0;
    let (replica, checks) = (cluster.find_replica(key.slot, 0), [Check::Id(key)]);
    assert_eq!(cluster.send_checks(replica, &checks), Some(vec![Answer::Loading]));
    cluster.wait_until(|cluster| cluster.count_events("shard_archive_failing") == 6);
    assert_eq!(cluster.count_events("shard_archive_read_failures"), 1);
    *cluster.get_archive().is_unreachable.lock() = false;
    cluster.wait_until(|cluster| cluster.count_events("shard_archive_failing") == 0);
    let answers = cluster.validate_checks(replica, &checks).unwrap();
    assert!(matches!(answers[..], [Answer::IdFound(_)]), "{answers:?}");
}

#[test]
fn hundreds_of_archived_lookups_finish_without_being_repeated() {
    let mut cluster = start_cluster(8, true);
    cluster.commit_slowly(3_000);
    let (model, replica) = (cluster.get_model(), cluster.get_first_replica());
    let is_owned = |slot| cluster.find_replica(slot, 0) == replica;
    let keys = model.results.iter().map(|(key, _)| *key).filter(|key| is_owned(key.slot));
    let offer_ids = model.versions.keys().copied().filter(|offer_id| is_owned(offer_id.slot()));
    let checks = Vec::from_iter(keys.take(200).map(Check::Id).chain(offer_ids.take(200).map(Check::Offer)));
    let count_loading =
        |answers: Vec<Answer>| answers.iter().filter(|&answer| *answer == Answer::Loading).count();
    assert!(count_loading(cluster.send_checks(replica, &checks).unwrap()) > 200);
    cluster.run_for(4_000);
    assert_eq!(count_loading(cluster.send_checks(replica, &checks).unwrap()), 0);
    assert!(cluster.count_events("shard_archive_reads") > 200);
}

#[test]
fn archive_serves_the_oldest_and_newest_queries_first_and_none_that_was_cancelled_or_timed_out() {
    let mut cluster = start_cluster(9, true);
    cluster.commit_slowly(1_500);
    let member_id = cluster.get_model().fills[0].fill.member_id;
    let (replica, revision) = (cluster.find_replica(member_id.slot(), 0), cluster.get_revision());
    let gateway = cluster.map.list_nodes(Role::Gateway).next().unwrap();
    let send_message = |cluster: &mut Cluster, message| {
        cluster.processes.get_mut(&replica).unwrap().node.handle_message(gateway, message);
        cluster.run_for(20);
    };
    let query = ShardQuery::Scan(Scan::new(ScanTable::MemberFills(member_id.into()), 1));
    let build_query = |tag| Message::Query {
        tag,
        generation: Default::default(),
        may_read_archive: true,
        revision,
        query: query.clone(),
    };
    cluster.stalled_lane = Some(DiskLane::ArchiveRead(0));
    (0..20).for_each(|tag| send_message(&mut cluster, build_query(tag)));
    cluster.run_for(cluster.settings.request_timeout_ms);
    (20..80).for_each(|tag| send_message(&mut cluster, build_query(tag)));
    (20..40).for_each(|tag| send_message(&mut cluster, Message::CancelQuery { tag }));
    cluster.stalled_lane = None;
    cluster.run_for(1_000);
    let tags = Vec::from_iter(cluster.received.iter().filter_map(|(_, message)| match message {
        Message::QueryReply { tag, reply: ShardReply::Scan { .. } } => Some(*tag),
        _ => None,
    }));
    // The first four were already running.
    assert_eq!((&tags[..8], tags.len()), (&[0, 1, 2, 3, 40, 79, 41, 78][..], 44));
}

#[test]
fn damaged_archive_gives_errors_and_quarantines_no_replica() {
    let mut cluster = start_cluster(5, true);
    cluster.commit_slowly(1_500);
    for (_, object) in
        cluster.get_archive().objects.lock().iter_mut().filter(|(name, _)| name.contains("segments"))
    {
        *object = object.iter().map(|byte| byte ^ 1).collect();
    }
    let key = cluster.get_model().results[0].0;
    let answers = cluster.validate_checks(cluster.find_replica(key.slot, 0), &[Check::Id(key)]);
    assert_eq!(
        (answers, cluster.count_events("shard_quarantines")),
        (Some(vec![Answer::ArchiveUnavailable]), 0)
    );
}

#[test]
fn archiving_continues_through_crashes_of_every_replica() {
    let mut cluster = start_cluster(6, true);
    for index in 0..24 {
        let replica = cluster.list_replicas()[index % 6];
        cluster.cut_power(replica);
        cluster.commit_slowly(10 * index + 5);
        cluster.start_replica(replica);
    }
    cluster.assert_all_current();
    cluster.assert_scrubs_succeed();
    assert!(cluster.count_segment_bytes() > LOCAL_HISTORY_BYTES);
}

#[test]
fn backup_refers_to_the_archive_and_restores_only_with_it() {
    let mut source = start_cluster(7, true);
    source.commit_slowly(2_000);
    let (revision, mut generator) = (source.get_revision(), source.generator.clone());
    let (chunks, digest) = export_chunks(&mut source, revision);
    source.commit_slowly(1_000);

    let mut target = Cluster::new(7, ClusterMap { epoch: 1, ..create_map(3) }, create_settings());
    let restore_replicas = |target: &Cluster, rank: usize| {
        let disks = target.map.shards.iter().map(|shard| target.disks[&shard.replicas[rank]].clone() as _);
        let mut restore = ClusterRestore::new(target.map.clone(), &target.settings, disks.collect()).unwrap();
        target.archive.iter().for_each(|archive| restore.set_archive(archive.clone()));
        chunks.iter().for_each(|(slot, chunk)| restore.import_chunk(*slot, chunk).unwrap());
        assert_eq!(restore.compute_digest(), digest);
        restore.write_checkpoints(revision)
    };
    assert!(matches!(restore_replicas(&target, 0), Err(RestoreError::ArchiveMissing)));
    target.archive = Some(Arc::default());
    assert!(matches!(restore_replicas(&target, 0), Err(RestoreError::ArchiveUnreadable(_))));
    let mut objects = source.get_archive().objects.lock().clone();
    objects.retain(|name, _| !name.contains("segments"));
    *target.get_archive().objects.lock() = objects;
    assert!(matches!(restore_replicas(&target, 0), Err(RestoreError::ArchiveUnreadable(_))));
    target.archive = source.archive.clone();
    (0..3).for_each(|rank| restore_replicas(&target, rank).unwrap());
    generator.position = Position::from_epoch(1);
    target.generator = generator;
    target.start_log();
    target.commit_slowly(1_500);
    assert!(
        target.get_revision() > Revision::from_epoch(1) && target.count_events("shard_archive_uploads") > 0
    );
    target.assert_matches_model(0, target.get_revision());
    target.assert_scrubs_succeed();
}

#[test]
fn restore_refuses_an_archive_with_one_corrupt_block() {
    let mut source = start_cluster(15, true);
    source.commit_slowly(1_500);
    source.run_for(5_000);
    let revision = source.get_revision();
    let (chunks, _) = export_chunks(&mut source, revision);
    let objects = source.get_archive().objects.lock().clone();
    for directory in ["segments", "open-offers"] {
        let (name, object) = objects.iter().find(|(name, _)| name.contains(directory)).unwrap();
        let mut damaged = object.to_vec();
        // The headers of the file and of its first block have 40 bytes.
        damaged[41] ^= 1;
        let archive = Arc::new(MemoryObjectStore { objects: objects.clone().into(), ..Default::default() });
        archive.objects.lock().insert(name.clone(), damaged.into());

        let (map, disk) = (ClusterMap { epoch: 1, ..create_map(1) }, Arc::new(MemoryFileSystem::new(0)));
        let mut restore = ClusterRestore::new(map.into(), &source.settings, vec![disk]).unwrap();
        restore.set_archive(archive);
        chunks.iter().for_each(|(slot, chunk)| restore.import_chunk(*slot, chunk).unwrap());
        let message = restore.write_checkpoints(revision).unwrap_err().to_string();
        assert!(message.contains(&format!("{} is corrupt", name.rsplit_once('/').unwrap().0)), "{message}");
    }
}

#[test]
fn unreachable_or_unshared_location_is_reported_before_the_first_upload() {
    let mut cluster = start_cluster(16, true);
    let count_failing_replicas = |cluster: &mut Cluster| {
        cluster.run_for(3_000);
        cluster.count_events("shard_archive_failing")
    };
    assert_eq!(count_failing_replicas(&mut cluster), 0);
    assert_eq!(cluster.count_events("shard_archive_failures"), 0);
    *cluster.get_archive().is_unreachable.lock() = true;
    assert_eq!(count_failing_replicas(&mut cluster), 6);
    *cluster.get_archive().is_unreachable.lock() = false;

    // One host has another directory at the location.
    let (replica, shared) = (cluster.get_first_replica(), cluster.archive.replace(Arc::default()));
    cluster.cut_power(replica);
    assert_eq!(count_failing_replicas(&mut cluster), 0);
    cluster.start_replica(replica);
    assert_eq!(count_failing_replicas(&mut cluster), 1);
    cluster.archive = shared;
    cluster.cut_power(replica);
    cluster.start_replica(replica);
    assert_eq!(count_failing_replicas(&mut cluster), 0);
    assert_eq!(cluster.count_events("shard_archive_uploads"), 0);
}
