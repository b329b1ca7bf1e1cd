//! Bulk queries take only the time that clearing leaves, and work that frees a low disk does not wait.

use folkring_book::limits::MAX_WANT_COUNT;
use folkring_book::{Revision, SLOT_COUNT, Slot};
use folkring_compact::MAX_ROW_COUNT;
use folkring_role::DiskLane;
use folkring_storage::FileSystem;
use folkring_wire::query::{Scan, ScanItems, ScanTable, ShardQuery, ShardReply};
use folkring_wire::{Message, Role, Settings, ShardId};

use crate::cluster::{Cluster, create_map, create_settings};
use crate::movement::{begin_move, finish_move};

const SCAN_COUNT: u64 = 20;

/// Sends [`SCAN_COUNT`] large scans and then a lookup to a replica on a loaded machine.
fn send_queries(cluster: &mut Cluster) {
    let gateway = cluster.map.list_nodes(Role::Gateway).next().unwrap();
    let (replica, revision) = (cluster.get_first_replica(), cluster.generator.position.revision);
    let node = &mut cluster.processes.get_mut(&replica).unwrap().node;
    node.context.load_percent = 80;
    let scans = (0..SCAN_COUNT).map(|_| ShardQuery::Scan(Scan::new(ScanTable::Offers, 10_000)));
    for (tag, query) in (0..).zip(scans.chain([ShardQuery::Offers(Vec::new())])) {
        node.handle_message(
            gateway,
            Message::Query { tag, generation: Default::default(), may_read_archive: true, revision, query },
        );
    }
    (0..SCAN_COUNT).for_each(|_| _ = node.poll());
}

fn take_answered_tags(cluster: &mut Cluster) -> Vec<u64> {
    let get_tag = |(_, message)| match message {
        Message::QueryReply { tag, reply: ShardReply::Scan { .. } | ShardReply::Offers(_) } => tag,
        message => panic!("unexpected {message:?}"),
    };
    cluster.received.drain(..).map(get_tag).collect()
}

#[test]
fn bulk_queries_pause_only_while_the_log_is_busy_and_delay_no_lookup() {
    let mut cluster = Cluster::with_history(1, Settings::default());
    cluster.generator.post_share = 1.0;
    cluster.commit_transactions(4_000);
    cluster.wait_until_durable();
    send_queries(&mut cluster);
    cluster.run_for(10);
    let tags = take_answered_tags(&mut cluster);
    assert!(tags.contains(&SCAN_COUNT) && tags.len() <= 5, "{tags:?}");
    cluster.run_for(300);
    assert_eq!(tags.len() + take_answered_tags(&mut cluster).len(), SCAN_COUNT as usize + 1);

    cluster.run_for(1_000);
    send_queries(&mut cluster);
    cluster.run_for(10);
    assert_eq!(take_answered_tags(&mut cluster), Vec::from_iter(0..=SCAN_COUNT));
}

/// Returns the reply to `query` while `export_count` earlier pages of an export wait for the background disk thread.
fn query_behind_exports(export_count: u64, build_query: impl FnOnce(&Cluster) -> ShardQuery) -> Message {
    let mut cluster = Cluster::with_history(1, Settings::default());
    cluster.stalled_lane = Some(DiskLane::Background);
    let gateway = cluster.map.list_nodes(Role::Gateway).next().unwrap();
    let (replica, revision) = (cluster.get_first_replica(), cluster.generator.position.revision);
    for tag in 1..=export_count {
        let query = ShardQuery::Scan(Scan::new(ScanTable::Fills { fill_horizon: 0 }, 10_000));
        let node = &mut cluster.processes.get_mut(&replica).unwrap().node;
        node.handle_message(
            gateway,
            Message::Query { tag, generation: Default::default(), may_read_archive: true, revision, query },
        );
    }
    cluster.run_for(300);
    let query = build_query(&cluster);
    cluster.call_replica(
        replica,
        Message::Query { tag: 0, generation: Default::default(), may_read_archive: true, revision, query },
    )
}

#[test]
fn download_does_not_wait_for_reads_of_history() {
    for table in [ScanTable::Offers, ScanTable::OfferColumns] {
        let reply = query_behind_exports(4, |_| ShardQuery::Scan(Scan::new(table, 10_000)));
        assert!(matches!(reply, Message::QueryReply { tag: 0, reply: ShardReply::Scan { .. } }), "{reply:?}");
    }
}

#[test]
fn download_divides_more_rows_than_one_block_holds_whatever_shard_step_count_is() {
    let settings = Settings { shard_step_count: 2 * MAX_ROW_COUNT, ..Settings::default() };
    let mut cluster = Cluster::new(1, create_map(1), settings);
    let offer_count = (MAX_ROW_COUNT / MAX_WANT_COUNT).next_multiple_of(5);
    (cluster.generator.post_share, cluster.generator.model) = (1.0, None);
    cluster.generator.want_counts = vec![MAX_WANT_COUNT as u32];
    cluster.start_log();
    cluster.commit_transactions(offer_count);
    cluster.wait_until_durable();
    let (replica, revision) = (cluster.get_first_replica(), cluster.generator.position.revision);
    let (mut scan, mut chunks) = (Scan::new(ScanTable::OfferColumns, 10_000), Vec::new());
    while scan.cursor.slot < scan.end_slot {
        let query = ShardQuery::Scan(scan);
        let request = Message::Query {
            tag: 0,
            generation: Default::default(),
            may_read_archive: true,
            revision,
            query,
        };
        match cluster.call_replica(replica, request) {
            Message::QueryReply {
                reply: ShardReply::Scan { items: ScanItems::OfferColumns(page), next_cursor },
                ..
            } => {
                chunks.extend(page);
                scan.cursor = next_cursor;
            }
            message => panic!("unexpected {message:?}"),
        }
    }
    assert_eq!(chunks.iter().map(|chunk| chunk.offer_count as usize).sum::<usize>(), offer_count);
    assert!(chunks.iter().all(|chunk| (chunk.offer_count + chunk.want_count) as usize <= MAX_ROW_COUNT));
}

#[test]
fn step_of_a_page_of_receipts_does_not_wait_for_the_background_disk_thread() {
    for export_count in [0, 4] {
        let reply = query_behind_exports(export_count, |cluster| {
            let slots = (0..SLOT_COUNT as u16).map(Slot);
            ShardQuery::Receipts {
                slots: slots.filter(|&slot| cluster.map.get_slot_owner(slot) == ShardId(0)).collect(),
                after_revision: Revision(0),
                limit: 1_024,
                includes_owner_fills: false,
            }
        });
        assert!(
            matches!(reply, Message::QueryReply { tag: 0, reply: ShardReply::Receipts { .. } }),
            "{reply:?}"
        );
    }
}

#[test]
fn majority_on_low_disks_frees_moved_history_within_the_retention_and_old_revisions_survive_a_restart() {
    let settings =
        Settings { disk_reserve_bytes: 16 << 10, revision_retention_ms: 65_000, ..create_settings() };
    let mut cluster = Cluster::new(20, create_map(2), settings);
    cluster.start_log();
    cluster.commit_transactions(4_000);
    cluster.run_for(140_000);
    begin_move(&mut cluster, ShardId(1));
    cluster.run_for(140_000);
    let disks = cluster.map.shards[0].replicas.map(|replica| cluster.disks[&replica].clone());
    let list_runs = |rank: usize| {
        let names = disks[rank].list_files().unwrap();
        Vec::from_iter(names.into_iter().filter(|name| name.ends_with(".run")))
    };
    let initial_runs = [0, 1, 2].map(list_runs);
    for disk in &disks {
        disk.set_capacity(disk.get_used_bytes() + 12 * cluster.settings.disk_reserve_bytes);
    }
    finish_move(&mut cluster);
    let old_revision = cluster.get_revision();
    cluster.run_for(1_000);
    cluster.commit_transactions(10);
    cluster.run_for(40_000);
    for rank in [1, 2] {
        let remaining_count = list_runs(rank).iter().filter(|name| initial_runs[rank].contains(name)).count();
        // The last replaced runs are within their limit, and wait for an ordinary checkpoint.
        assert!(remaining_count < initial_runs[rank].len() / 4, "{remaining_count} runs remain");
    }
    cluster.restart_all();
    cluster.assert_matches_model(0, old_revision);
}
