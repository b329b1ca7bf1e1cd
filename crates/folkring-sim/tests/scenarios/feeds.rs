//! The change feed and the log stream: gaps, expiry, forks and divergent replicas.

mod frame_relays;

use folkring_gateway::{ReadError, ReadRequest, ReadResponse};
use folkring_sim::{MILLISECOND, MessageFate, SECOND, SimulationConfig};
use folkring_wire::batch::{CommittedBatch, TransactionWriter};
use folkring_wire::stream::PublisherMessage;
use folkring_wire::{Message, NodeId};

use crate::fixture::{Fixture, carries_log, expect_commit, run_configured_scenario, run_scenario};

#[test]
fn gateway_that_falls_behind_the_relays_delivers_a_gapless_feed() {
    run_configured_scenario(
        |config| config.settings.stream_buffer_bytes = 500,
        |fixture| {
            let gateways = fixture.gateways.clone();
            fixture.intercept_messages(MessageFate::Drop, move |envelope| {
                gateways.contains(&envelope.to) && carries_log(&envelope.message)
            });
            fixture.run_workload(100, 10 * MILLISECOND);
            fixture.change_leader();
            fixture.cluster.clear_faults();
            fixture.wait_until_healthy();
            fixture.assert_branch_reached("stream_fetches");
            assert!(!fixture.cluster.collect_counters().contains_key("simulated_expired_subscriptions"));
        },
    );
}

#[test]
fn every_feed_position_either_resumes_exactly_or_is_reported_expired() {
    run_configured_scenario(SimulationConfig::shrink_retention, |fixture| {
        fixture.run_workload(300, 15 * MILLISECOND);
        let revisions: Vec<_> =
            fixture.cluster.log.transactions.iter().map(|transaction| transaction.revision).collect();
        let mut expired_count = 0;
        for &after_revision in &revisions[..revisions.len() - 1] {
            match fixture.execute_read(ReadRequest::Log { after_revision }, None) {
                Ok(ReadResponse::Log(batches)) => {
                    let mut transactions = batches.iter().flat_map(CommittedBatch::decode_transactions);
                    assert!(transactions.any(|transaction| transaction.revision == after_revision.next()));
                }
                Err(ReadError::RevisionExpired { .. }) => expired_count += 1,
                result => panic!("a log read after revision {after_revision} returned {result:?}"),
            }
        }
        assert!((1..revisions.len() - 1).contains(&expired_count), "{expired_count} positions expired");
    });
}

/// Clears the loop, and delivers its log batches to `node_id` after `modify_batch` has changed them.
fn deliver_modified_log(fixture: &mut Fixture, node_id: NodeId, modify_batch: impl Fn(&mut CommittedBatch)) {
    fixture.intercept_messages(MessageFate::Hold, move |envelope| {
        envelope.to == node_id && carries_log(&envelope.message)
    });
    expect_commit(fixture.execute_proposal(None));
    for mut envelope in fixture.cluster.network.take_held_messages() {
        if let Message::FromPublisher(PublisherMessage::Batches { batches, .. }) = &mut envelope.message {
            batches.iter_mut().for_each(&modify_batch);
        }
        fixture.cluster.deliver_message(envelope);
    }
    fixture.run_for(25 * SECOND);
}

#[test]
#[should_panic(expected = "stopped: the log has forked")]
fn consumer_of_a_forked_log_stops() {
    run_scenario(|fixture| {
        deliver_modified_log(fixture, fixture.gateways[0], |batch| batch.previous.hash ^= 1)
    });
}

#[test]
fn replica_with_a_divergent_state_is_detected_and_rebuilt() {
    let fixture = &mut Fixture::new(SimulationConfig::new(0, 3, 3));
    deliver_modified_log(fixture, fixture.get_replicas()[0], |batch| {
        let mut modified = TransactionWriter::default();
        for mut transaction in batch.decode_transactions() {
            transaction.changes[0].filled_quantity += 1;
            modified.append_transaction(&transaction, 0);
        }
        batch.transactions = modified.into_bytes();
    });
    fixture.assert_branch_reached("shard_rebuilds");
    fixture.verify_replicas();
}
