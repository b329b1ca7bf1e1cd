//! History that has moved to the archive, through the whole write and read path.

use std::collections::BTreeSet;

use folkring_book::{Offer, Operation, Refusal, Revision, WriteResult};
use folkring_gateway::{ReadError, ReadRequest, ReadResponse};
use folkring_sim::{MILLISECOND, MessageFate, SECOND, Simulation, SimulationConfig};
use folkring_wire::Message;
use folkring_wire::query::{Scan, ScanTable, ShardReply};

use crate::fixture::{Fixture, run_configured_scenario};

fn configure_archive(config: &mut SimulationConfig) {
    config.shrink_retention();
    (config.has_archive, config.settings.local_history_bytes) = (true, 1);
}

/// Clears the fixture's loop, and returns its result once only the archive has it.
fn archive_loop(fixture: &mut Fixture) -> WriteResult {
    let result = fixture.execute_proposal(None);
    // A restart would replay the loop from the log, unless a checkpoint follows it. Repeated cancels cause one.
    for Offer { member_id, offer_id, .. } in fixture.post_offers(3) {
        let map = fixture.cluster.map.clone();
        for &replica in map.get_replicas(map.get_slot_owner(offer_id.slot())) {
            assert!((0..2_000).any(|_| {
                fixture.commit_operation(Operation::Cancel { member_id, offer_id });
                fixture.cluster.get_process_counter(replica, "shard_checkpoints") >= 2
            }));
        }
    }
    fixture.run_workload(300, 10 * MILLISECOND);
    fixture.run_for(20 * SECOND);
    fixture.assert_branch_reached("shard_history_evictions");
    // A replica keeps the results that it has recently read in memory.
    fixture.cycle_cluster_power();
    fixture.wait_until_healthy();
    result
}

#[test]
fn replicas_that_were_rebuilt_in_turn_answer_a_retry_from_the_archive() {
    run_configured_scenario(configure_archive, |fixture| {
        let expected = archive_loop(fixture);
        for rank in 0..3 {
            for shard in fixture.cluster.map.clone().shards.iter() {
                fixture.cycle_power([shard.replicas[rank]]);
                fixture.cluster.get_damaged_disk(shard.replicas[rank]).wipe_disk();
            }
            fixture.wait_until_healthy();
        }
        assert_eq!(fixture.execute_proposal(None), expected);
        fixture.assert_branch_reached("shard_rebuilds");
        fixture.assert_branch_reached("shard_archive_reads");
    });
}

#[test]
fn outage_of_the_archive_refuses_an_old_retry_and_an_old_read_but_no_new_write() {
    run_configured_scenario(configure_archive, |fixture| {
        let expected = archive_loop(fixture);
        *fixture.cluster.archive.is_unreachable.lock() = true;
        let read =
            ReadRequest::Receipts { after_revision: Revision(0), limit: 1, includes_owner_fills: true };
        assert!(matches!(fixture.execute_read(read.clone(), None), Err(ReadError::ArchiveUnavailable(_))));
        assert_eq!(fixture.execute_proposal(None), WriteResult::Refused(Refusal::ArchiveUnavailable));
        fixture.post_offers(3);

        *fixture.cluster.archive.is_unreachable.lock() = false;
        assert_eq!(fixture.execute_proposal(None), expected);
        let response = fixture.execute_read(read, None);
        assert!(matches!(response, Ok(ReadResponse::Receipts { receipts, .. }) if receipts.len() == 1));
    });
}

#[test]
fn reply_that_arrives_after_the_read_was_repeated_on_another_replica_completes_it() {
    run_configured_scenario(configure_archive, |fixture| {
        archive_loop(fixture);
        fixture.intercept_messages(MessageFate::Hold, |envelope| {
            matches!(envelope.message, Message::QueryReply { .. })
        });
        let read =
            ReadRequest::Receipts { after_revision: Revision(0), limit: 1, includes_owner_fills: true };
        let Simulation { clients, cluster, .. } = &mut **fixture;
        let read_id = clients.submit_read(cluster, read, None);
        let attempt_timeout = cluster.config.settings.read_attempt_timeout_ms * MILLISECOND;
        fixture.run_for(attempt_timeout / 2);
        fixture.intercept_messages(MessageFate::Drop, |envelope| {
            matches!(envelope.message, Message::Query { .. })
        });
        fixture.run_for(attempt_timeout * 2);
        fixture.cluster.release_held_messages();
        fixture.intercept_messages(MessageFate::Hold, |envelope| {
            matches!(envelope.message, Message::Query { .. } | Message::CancelQuery { .. })
        });
        fixture.run_for(attempt_timeout);
        let held_messages = fixture.cluster.network.take_held_messages();
        assert!(held_messages.iter().any(|envelope| matches!(envelope.message, Message::CancelQuery { .. })));
        let result = fixture.clients.get_read_result(read_id);
        assert!(
            matches!(result, Some(Ok(ReadResponse::Receipts { receipts, .. })) if receipts.len() == 1),
            "{result:?}"
        );
    });
}

/// Returns how many of `scan_count` concurrent scans of the open book get a shard's reply while 1,000 smaller reads of
/// the oldest receipts get none.
fn count_scans_that_pass_slow_reads(fixture: &mut Fixture, scan_count: u32) -> usize {
    let gateway = Some(fixture.gateways[0]);
    fixture.intercept_messages(MessageFate::Hold, |envelope| {
        matches!(
            envelope.message,
            Message::QueryReply { reply: ShardReply::Receipts { .. } | ShardReply::Scan { .. }, .. }
        )
    });
    let read = ReadRequest::Receipts { after_revision: Revision(0), limit: 100, includes_owner_fills: true };
    for _ in 0..1_000 {
        let Simulation { clients, cluster, .. } = &mut **fixture;
        clients.submit_read(cluster, read.clone(), gateway);
    }
    fixture.run_for(2 * SECOND);
    let table = ScanTable::MemberOffers(fixture.offers[0].member_id.into());
    for _ in 0..scan_count {
        let Simulation { clients, cluster, .. } = &mut **fixture;
        clients.submit_read(
            cluster,
            ReadRequest::Scan { scan: Scan::new(table, 1_000), revision: None },
            gateway,
        );
    }
    fixture.run_for(SECOND);
    let held_messages = fixture.cluster.network.take_held_messages();
    let tags = held_messages.iter().filter_map(|envelope| match envelope.message {
        Message::QueryReply { tag, reply: ShardReply::Scan { .. } } => Some(tag),
        _ => None,
    });
    BTreeSet::from_iter(tags).len()
}

#[test]
fn slow_reads_of_the_archive_block_no_read_of_the_open_book() {
    let mut config = SimulationConfig::new(0, 3, 1);
    configure_archive(&mut config);
    let fixture = &mut Fixture::new(config);
    archive_loop(fixture);
    assert_eq!(count_scans_that_pass_slow_reads(fixture, 20), 20);
    fixture.assert_branch_reached("gateway_deferred_archive_queries");
}

#[test]
fn reads_of_the_archive_that_exceed_its_reply_window_all_succeed() {
    let mut config = SimulationConfig::new(0, 3, 1);
    configure_archive(&mut config);
    let fixture = &mut Fixture::new(config);
    archive_loop(fixture);
    let gateway = Some(fixture.gateways[0]);
    let read =
        ReadRequest::Receipts { after_revision: Revision(0), limit: 1_000, includes_owner_fills: true };
    let Simulation { clients, cluster, .. } = &mut **fixture;
    let read_ids = Vec::from_iter((0..30).map(|_| clients.submit_read(cluster, read.clone(), gateway)));
    fixture.run_for(4 * SECOND);
    for read_id in read_ids {
        let result = fixture.clients.get_read_result(read_id);
        assert!(
            matches!(result, Some(Ok(ReadResponse::Receipts { receipts, .. })) if !receipts.is_empty()),
            "{result:?}"
        );
    }
    fixture.assert_branch_reached("gateway_deferred_archive_queries");
}

#[test]
fn one_large_query_exceeds_a_reply_window_that_smaller_queries_fill() {
    let fixture = &mut Fixture::new(SimulationConfig::new(0, 3, 1));
    let gateway = Some(fixture.gateways[0]);
    fixture.intercept_messages(MessageFate::Drop, |envelope| {
        matches!(envelope.message, Message::QueryReply { reply: ShardReply::Offers(_), .. })
    });
    let lookup = ReadRequest::Offers { offer_ids: vec![fixture.offers[0].offer_id], revision: None };
    for _ in 0..900 {
        let Simulation { clients, cluster, .. } = &mut **fixture;
        clients.submit_read(cluster, lookup.clone(), gateway);
    }
    fixture.run_for(100 * MILLISECOND);
    let read =
        ReadRequest::Receipts { after_revision: Revision(0), limit: 1_000, includes_owner_fills: true };
    let Simulation { clients, cluster, .. } = &mut **fixture;
    let read_id = clients.submit_read(cluster, read, gateway);
    fixture.run_for(SECOND);
    let result = fixture.clients.get_read_result(read_id);
    assert!(matches!(result, Some(Ok(_))), "{result:?}");
}
