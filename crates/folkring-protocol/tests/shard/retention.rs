//! What ends with time or space: revisions, ids, fills and offers.

use std::collections::BTreeSet;

use folkring_book::{Effect, OfferId, OfferStatus, Revision, Slot};
use folkring_wire::batch::Control;
use folkring_wire::query::{Scan, ScanItems, ScanTable, ShardQuery, ShardReply};
use folkring_wire::validation::{Answer, Check};
use folkring_wire::{Message, Settings};

use crate::cluster::{Cluster, RETENTION_MS, create_map, create_settings};

fn is_expired(cluster: &mut Cluster, revision: Revision, table: ScanTable) -> bool {
    let reply = cluster.query_replica(
        cluster.find_replica(Slot(0), 0),
        revision,
        ShardQuery::Scan(Scan::new(table, 1)),
    );
    matches!(reply, ShardReply::RevisionExpired { .. })
}

#[test]
fn revision_is_retained_from_the_time_that_it_was_superseded_and_across_a_restart() {
    let mut cluster = Cluster::with_history(1, create_settings());
    let revision = cluster.get_revision();
    cluster.run_for(3 * RETENTION_MS);
    assert!(is_expired(&mut cluster, Revision(revision.0 - 1), ScanTable::Offers));
    cluster.commit_transactions(500);
    cluster.run_for(RETENTION_MS - 1_500);
    cluster.restart_all();
    cluster.assert_matches_model(0, revision);
    cluster.run_for(RETENTION_MS);
    assert!(is_expired(&mut cluster, revision, ScanTable::Offers));
}

#[test]
fn backup_pins_its_revision_for_a_bounded_time() {
    let mut cluster =
        Cluster::with_history(2, Settings { max_pin_ms: 3 * RETENTION_MS, ..create_settings() });
    let revision = cluster.get_revision();
    cluster.commit_transactions(100);
    for expected in [false, false, true] {
        assert_eq!(is_expired(&mut cluster, revision, ScanTable::Backup), expected);
        cluster.run_for(2 * RETENTION_MS);
    }
}

fn advance_horizons(cluster: &mut Cluster, controls: &[fn(u64) -> Control]) {
    cluster.run_for(3 * RETENTION_MS);
    for build_control in controls {
        cluster.commit_batch(0, Some(build_control(cluster.generator.log_time - 1_000)));
    }
    cluster.run_for(3 * RETENTION_MS);
}

#[test]
fn only_timed_ids_of_traders_are_forgotten_and_they_never_look_absent() {
    let mut cluster = Cluster::with_history(3, create_settings());
    advance_horizons(&mut cluster, &[Control::IdHorizon]);
    for (key, stored) in cluster.get_model().results {
        let is_kept = key.time_s.is_none() || matches!(stored.result, Ok(Effect::Receipt(_)));
        let expected = if is_kept { Answer::IdFound(Box::new(stored)) } else { Answer::IdExpired };
        assert_eq!(
            cluster.validate_checks(cluster.find_replica(key.slot, 0), &[Check::Id(key)]),
            Some(vec![expected])
        );
    }
}

/// That is the state after `fill_retention_ms` has been set back to 0.
#[test]
fn ids_are_still_deleted_after_the_fill_horizon_has_stopped() {
    let mut cluster = Cluster::with_history(3, create_settings());
    advance_horizons(&mut cluster, &[|_| Control::FillHorizon(1_000), Control::IdHorizon]);
    for (key, stored) in cluster.get_model().results {
        let answers = cluster.validate_checks(cluster.find_replica(key.slot, 0), &[Check::Id(key)]);
        let is_kept = key.time_s.is_none() || matches!(stored.result, Ok(Effect::Receipt(_)));
        assert_eq!(answers != Some(vec![Answer::IdExpired]), is_kept);
    }
}

#[test]
fn lowered_id_horizon_admits_new_ids_but_no_deleted_id() {
    let mut cluster = Cluster::with_history(3, create_settings());
    advance_horizons(&mut cluster, &[|time| Control::IdHorizon(time + 365 * 86_400_000)]);
    let old_results = cluster.get_model().results;
    cluster.commit_batch(0, Some(Control::IdHorizon(1_000)));
    // More log causes checkpoints, which make the compactions durable.
    cluster.commit_transactions(1_500);
    cluster.run_for(3 * RETENTION_MS);
    cluster.restart_all();
    let new_key = cluster.generator.generate_key(Slot(0));
    let new_key = folkring_book::RequestKey { time_s: Some(cluster.generator.log_time / 1_000), ..new_key };
    let mut check_id = |key: folkring_book::RequestKey| {
        cluster.validate_checks(cluster.find_replica(key.slot, 0), &[Check::Id(key)]).unwrap().remove(0)
    };
    assert_eq!(check_id(new_key), Answer::IdAbsent);
    let answers = Vec::from_iter(old_results.into_iter().map(|(key, _)| check_id(key)));
    assert!(answers.contains(&Answer::IdExpired) && !answers.contains(&Answer::IdAbsent));
}

fn find_fill_horizon(cluster: &Cluster) -> u64 {
    let horizon = cluster.log.iter().rev().find_map(|batch| match batch.control {
        Some(Control::FillHorizon(horizon)) => Some(horizon),
        _ => None,
    });
    horizon.unwrap()
}

#[test]
fn scans_omit_expired_fills_that_are_still_stored_and_refuse_an_earlier_horizon() {
    let mut cluster = Cluster::with_history(4, create_settings());
    let all_fills = cluster.get_model().fills;
    let fill_horizon = all_fills[all_fills.len() / 2].committed_at;
    cluster.commit_batch(0, Some(Control::FillHorizon(fill_horizon)));
    cluster.wait_until_durable();
    let (revision, member_id) = (cluster.get_revision(), all_fills[0].fill.member_id);
    assert!(all_fills[0].committed_at < fill_horizon);
    for table in [ScanTable::Fills { fill_horizon }, ScanTable::MemberFills(member_id.into())] {
        let mut expected = all_fills.clone();
        expected.retain(|record| {
            record.committed_at >= fill_horizon
                && (matches!(table, ScanTable::Fills { .. }) || record.fill.member_id == member_id)
        });
        expected.sort_by_key(|record| (record.fill.member_id.slot(), record.fill.member_id));
        let fills = cluster.scan_table(0, revision, table).into_iter().flat_map(|page| match page {
            ScanItems::Fills(fills) => fills,
            _ => panic!("{table:?} returned {page:?}"),
        });
        assert_eq!(Vec::from_iter(fills), expected);
    }
    let query = ShardQuery::Scan(Scan::new(ScanTable::Fills { fill_horizon: fill_horizon - 1 }, 7));
    assert_eq!(
        cluster.query_replica(cluster.find_replica(Slot(0), 0), revision, query),
        ShardReply::FillsExpired { fill_horizon, time_floors: Default::default() }
    );
}

#[test]
fn receipt_consumer_learns_that_fill_retention_deleted_its_position() {
    let mut cluster = Cluster::with_history(4, create_settings());
    advance_horizons(&mut cluster, &[Control::FillHorizon, Control::IdHorizon]);
    let (revision, fill_horizon) = (cluster.get_revision(), find_fill_horizon(&cluster));
    assert!(
        cluster
            .scan_table(0, revision, ScanTable::Fills { fill_horizon })
            .iter()
            .all(|page| *page == ScanItems::Fills(Vec::new()))
    );
    let query = ShardQuery::Receipts {
        includes_owner_fills: false,
        slots: [Slot(0)].into_iter().collect(),
        after_revision: Revision(0),
        limit: 9,
    };
    let reply = cluster.query_replica(cluster.find_replica(Slot(0), 0), revision, query);
    assert!(matches!(reply, ShardReply::RevisionExpired { .. }));
}

/// The subset of `offer_ids` that the replica of `rank` returns. Reads and validations must agree.
fn list_visible_closed_offers(
    cluster: &mut Cluster,
    offer_ids: &BTreeSet<OfferId>,
    rank: usize,
) -> BTreeSet<OfferId> {
    let is_visible = |&offer_id: &OfferId| {
        let replica = cluster.find_replica(offer_id.slot(), rank);
        let reply =
            cluster.query_replica(replica, cluster.get_revision(), ShardQuery::Offers(vec![offer_id]));
        let ShardReply::Offers(offers) = reply else { panic!("the query returned {reply:?}") };
        let answers = cluster.validate_checks(replica, &[Check::Offer(offer_id)]).unwrap();
        assert_eq!(answers == [Answer::OfferMissing], offers.is_empty());
        !offers.is_empty()
    };
    offer_ids.iter().copied().filter(is_visible).collect()
}

#[test]
fn fill_retention_deletes_the_closed_offers_that_no_retained_cancel_refers_to() {
    let mut cluster = Cluster::with_history(8, create_settings());
    cluster.commit_transactions(400);
    let (mut closed_ids, mut referenced_ids) = (BTreeSet::new(), BTreeSet::new());
    for (key, stored) in cluster.get_model().results {
        let Ok(Effect::Offer(offer)) = stored.result else { continue };
        if cluster.generator.open_offers.iter().all(|open| open.offer_id != offer.offer_id) {
            closed_ids.insert(offer.offer_id);
        }
        if key.time_s.is_none() && offer.status == OfferStatus::Cancelled {
            referenced_ids.insert(offer.offer_id);
        }
    }
    assert!(!referenced_ids.is_empty() && referenced_ids.len() < closed_ids.len());
    advance_horizons(&mut cluster, &[Control::FillHorizon, Control::IdHorizon]);
    // More log causes checkpoints, which flush the older entries and make the compactions durable.
    for _ in 0..2 {
        cluster.commit_transactions(1_500);
        advance_horizons(&mut cluster, &[Control::FillHorizon, Control::IdHorizon]);
    }
    for rank in 0..3 {
        assert_eq!(list_visible_closed_offers(&mut cluster, &closed_ids, rank), BTreeSet::new());
    }
    // With this floor, a replica returns every record that is still on its disk.
    let fill_horizon = find_fill_horizon(&cluster);
    cluster.commit_map(|map| map.extension.time_floors.add_floor(Revision(0), fill_horizon));
    cluster.run_for(1_000);
    cluster.restart_all();
    for rank in 0..3 {
        assert_eq!(list_visible_closed_offers(&mut cluster, &closed_ids, rank), referenced_ids);
        for (key, stored) in cluster.get_model().results.into_iter().filter(|(key, _)| key.time_s.is_none()) {
            let answers = cluster.validate_checks(cluster.find_replica(key.slot, rank), &[Check::Id(key)]);
            assert_eq!(answers, Some(vec![Answer::IdFound(Box::new(stored))]));
        }
    }
}

#[test]
fn text_and_future_dated_ids_far_beyond_their_memory_limit_are_all_remembered() {
    for (permanent_id_share, id_time_offset_s) in [(1.0, 0), (0.0, 1 << 30)] {
        let settings = Settings { id_filter_bytes: 256, ..create_settings() };
        let mut cluster = Cluster::new(5, create_map(1), settings);
        (cluster.generator.permanent_id_share, cluster.generator.id_time_offset_s) =
            (permanent_id_share, id_time_offset_s);
        cluster.start_log();
        for _ in 0..15 {
            cluster.commit_transactions(100);
            assert!(cluster.count_events("shard_id_filter_bytes") <= 3 * 256);
        }
        assert!(cluster.count_events("shard_id_index_bytes") > 0);
        cluster.restart_all();
        cluster.assert_all_current();
    }
}

#[test]
fn reports_a_full_disk_while_the_reserve_still_accepts_writes() {
    let mut cluster = Cluster::with_history(6, create_settings());
    let replica = cluster.get_first_replica();
    let disk = cluster.disks[&replica].clone();
    disk.set_capacity(disk.get_used_bytes() + cluster.settings.disk_reserve_bytes / 2);
    cluster.wait_until(|cluster| cluster.reports[&replica].is_disk_full);
    cluster.commit_transactions(20);
    cluster.assert_all_current();
    disk.set_capacity(u64::MAX);
    cluster.wait_until(|cluster| !cluster.reports[&replica].is_disk_full);
}

#[test]
fn flush_and_checkpoint_that_do_not_fit_leave_space_for_the_log() {
    let settings = Settings {
        shard_memtable_bytes: 16 << 20,
        shard_checkpoint_log_bytes: 1 << 30,
        shard_step_count: 1_024,
        disk_reserve_bytes: 1 << 20,
        ..create_settings()
    };
    let mut cluster = Cluster::with_history(8, settings);
    cluster.generator.post_share = 1.0;
    (0..100).for_each(|_| cluster.commit_batch(800, None));
    cluster.wait_until_durable();
    let (disk, free_bytes) = (cluster.disks[&cluster.get_first_replica()].clone(), 1_000 << 10);
    let capacity_bytes = disk.get_used_bytes() + free_bytes;
    disk.set_capacity(capacity_bytes);
    cluster.wait_until(|cluster| {
        assert!(capacity_bytes - disk.get_used_bytes() > free_bytes / 3);
        cluster.count_events("shard_background_disk_full") > 2
    });
}

#[test]
fn runs_are_merged_only_while_the_disk_has_much_more_than_the_reserve() {
    let settings = Settings { disk_reserve_bytes: 1 << 20, ..create_settings() };
    let mut cluster = Cluster::new(9, create_map(2), settings);
    cluster.disks.values().for_each(|disk| disk.set_capacity(3 << 20));
    cluster.start_log();
    cluster.commit_transactions(1_500);
    cluster.wait_until_durable();
    assert_eq!(cluster.count_events("shard_history_compactions"), 0);
    assert!(cluster.reports.values().all(|report| !report.is_disk_full));
    cluster.disks.values().for_each(|disk| disk.set_capacity(u64::MAX));
    cluster.wait_until(|cluster| cluster.count_events("shard_history_compactions") > 0);
}

#[test]
fn one_replica_reports_an_expiry_first_and_all_repeat_it() {
    let mut cluster = Cluster::with_history(7, create_settings());
    (cluster.generator.post_share, cluster.generator.expires_at) =
        (1.0, Some(cluster.generator.log_time + 500));
    cluster.commit_batch(1, None);
    let offer_id = cluster.generator.open_offers.last().unwrap().offer_id;
    cluster.run_for(480);
    assert!(cluster.received.is_empty());
    cluster.run_for(250);
    assert!(matches!(&cluster.received[..], [(_, Message::ExpiryDue(due))] if *due == [offer_id]));
    cluster.run_for(1_000);
    for replica in cluster.map.get_replicas(cluster.map.get_slot_owner(offer_id.slot())) {
        assert!(cluster.received.iter().filter(|(sender, _)| sender == replica).count() >= 2);
    }
}
