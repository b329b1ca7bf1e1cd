//! Open bugs. Each test asserts the correct behavior, and is expected to fail at that assertion.

use std::collections::BTreeMap;

use folkring_book::{
    Effect, Good, MemberId, Offer, OfferTerms, Operation, Want, WriteResult,
    limits::{MAX_QUANTITY, MAX_WANT_COUNT},
};
use folkring_protocol::{
    Message, NodeId, Role,
    admin::AdminCommand,
    codec::encode_value,
    gateway::{ReadError, ReadRequest},
    map::RelayTier,
};
use folkring_sim::{CrashKind, MILLISECOND, MessageFate, SECOND, Simulation, SimulationConfig, Workload};

use crate::fixture::{Fixture, carries_log, expect_commit};
use crate::surviving_disks::{block_log, lose_log};

/// `MAX_QUEUED_BYTES` of the host's transport, which closes a link that has queued more.
const MAX_QUEUED_BYTES: usize = 32 << 20;

/// Attempts 10 posts once each, at intervals of 100 ms, and returns how many commit.
fn count_committed_posts(fixture: &mut Fixture) -> usize {
    let attempt_post = |_: &usize| {
        let post = fixture.workload.create_request(Operation::Post(Workload::create_terms(MemberId(1), 1)));
        let gateway = fixture.gateways.iter().copied().find(|&gateway| fixture.cluster.is_running(gateway));
        fixture.run_for(100 * MILLISECOND);
        matches!(fixture.execute_write(&post, gateway), WriteResult::Committed(_))
    };
    (0..10).filter(attempt_post).count()
}

/// Posts offers of one member that have `MAX_WANT_COUNT` wants, which is about 20 KB each.
fn post_large_offers(fixture: &mut Fixture, offer_count: usize) -> Vec<Offer> {
    let create_want = |index: usize| Want {
        good: Good(index as u32 + 1),
        limit_give: MAX_QUANTITY - index as u64,
        limit_receive: MAX_QUANTITY - index as u64 - 1,
    };
    let wants = (0..MAX_WANT_COUNT).map(create_want).collect();
    let terms = OfferTerms { wants, ..Workload::create_terms(MemberId(1), 1_000_000) };
    let post_offer = |_| match fixture.commit_operation(Operation::Post(terms.clone())) {
        Effect::Offer(offer) => offer,
        effect => panic!("a post returned {effect:?}"),
    };
    (0..offer_count).map(post_offer).collect()
}

/// Returns the most bytes of replies that one sender queues while `gateway` reads none for 100 ms.
fn measure_queued_bytes(fixture: &mut Fixture, gateway: NodeId) -> usize {
    fixture.intercept_messages(MessageFate::Hold, move |envelope| {
        envelope.to == gateway
            && matches!(envelope.message, Message::Responses { .. } | Message::QueryReply { .. })
    });
    fixture.run_for(100 * MILLISECOND);
    let mut byte_counts = BTreeMap::<NodeId, usize>::new();
    for envelope in fixture.cluster.network.take_held_messages() {
        *byte_counts.entry(envelope.from).or_default() += encode_value(&envelope.message).len();
    }
    byte_counts.into_values().max().expect("gateway received no reply")
}

/// Gateways have no other log source, and their health reports also pass through the zone relays.
#[test]
#[should_panic(expected = "posts commit after the loss of all zone relays")]
fn known_issue_loss_of_all_zone_relays_stops_writes() {
    let mut config = SimulationConfig::new(0, 40, 1);
    let plan = &mut config.topology.plan;
    (plan.storage_group_count, plan.write_gateway_count, plan.load.feed_count) = (Some(1), Some(4), 0);
    (config.settings.replacement_delay_ms, config.settings.revocation_timeout_ms) = (2_000, 2_000);
    let fixture = &mut Fixture::new(config);
    fixture.run_for(2 * SECOND);
    let relays = fixture.cluster.list_nodes(Role::Relay(RelayTier::Zone));
    assert_eq!(relays.len(), 3);
    for relay in relays {
        fixture.cluster.crash_node(relay, CrashKind::PowerLoss);
    }
    fixture.run_for(15 * SECOND);
    assert_eq!(count_committed_posts(fixture), 10, "posts commit after the loss of all zone relays");
}

/// The leader accepts writes briefly before each attempt to truncate its log, so a client's retries would hide this bug.
#[test]
#[should_panic(expected = "posts commit while two sequencers have disk space")]
fn known_issue_leader_with_a_full_disk_does_not_hand_over() {
    let mut config = SimulationConfig::new(0, 3, 1);
    (config.settings.sequencer_segment_bytes, config.settings.revision_retention_ms) = (100_000, 3_000);
    let fixture = &mut Fixture::new(config);
    // This is enough log for a truncation, which is due after `revision_retention_ms`.
    post_large_offers(fixture, 12);
    fixture.run_for(SECOND);
    let leader = fixture.list_sequencers()[0];
    fixture.cluster.get_faulty_disk(leader).set_capacity(0);
    fixture.wait_until("a log truncation fails", |simulation| {
        simulation.cluster.get_process_counter(leader, "sequencer_truncations_postponed") > 0
    });
    fixture.run_for(5 * SECOND);
    assert_eq!(count_committed_posts(fixture), 10, "posts commit while two sequencers have disk space");
}

/// The front end checks the token against the gateway's cluster map, so it returns this response to a revoked token.
#[test]
#[should_panic(expected = "a gateway that lacks a revocation refuses a read at a named revision")]
fn known_issue_gateway_that_missed_a_revocation_serves_a_read_at_a_named_revision() {
    let fixture = &mut Fixture::new(SimulationConfig::new(0, 3, 1));
    fixture.run_for(SECOND);
    let (outdated, current) = (fixture.gateways[0], fixture.gateways[1]);
    let (linearizable_read, revision_read) =
        (fixture.build_read(None), fixture.build_read(Some(fixture.cluster.log.get_last_revision())));
    fixture.intercept_messages(MessageFate::Drop, move |envelope| {
        envelope.to == outdated
            && (carries_log(&envelope.message) || matches!(envelope.message, Message::Map(_)))
    });
    let command = AdminCommand::RevokeToken { token_id: "leaked".into(), expires_at: u64::MAX };
    fixture.execute_read(ReadRequest::Admin(command), Some(current)).unwrap();
    assert_eq!(fixture.execute_read(linearizable_read, Some(outdated)), Err(ReadError::Unavailable));
    fixture.assert_branch_reached("gateway_reads_deferred_for_revocations");
    assert_eq!(
        fixture.execute_read(revision_read, Some(outdated)),
        Err(ReadError::Unavailable),
        "a gateway that lacks a revocation refuses a read at a named revision"
    );
}

/// `recover_and_verify` repeats all unresolved writes at once, and requires a result for each within the client's timeout.
#[test]
#[should_panic(expected = "a write returned Some(Unknown(Timeout)) after recovery")]
fn known_issue_burst_of_retried_writes_on_a_slow_shard_times_out() {
    let mut config = SimulationConfig::new(0, 3, 1);
    config.maximum_disk_latency = 80 * MILLISECOND;
    (config.settings.shard_memtable_bytes, config.settings.shard_step_count) = (500, 2);
    let fixture = &mut Fixture::new(config);
    fixture.intercept_messages(MessageFate::Drop, |envelope| {
        matches!(envelope.message, Message::Validate { .. })
    });
    fixture.clients.retry_policy.request_timeout_us = 0;
    fixture.submit_expiring_offers(700, 1_000 * SECOND, 0);
    fixture.run_for(6 * SECOND);
    fixture.recover_and_verify();
}

/// Admission weighs a write by the wants of its request, but the result of an owner's fill repeats the whole offer.
#[test]
#[should_panic(expected = "the results of admitted writes fit in a link's queue")]
fn known_issue_results_of_fills_of_a_large_offer_overflow_a_link() {
    let fixture = &mut Fixture::new(SimulationConfig::new(0, 3, 1));
    let (Offer { member_id, offer_id, .. }, gateway) =
        (post_large_offers(fixture, 1).remove(0), fixture.gateways[0]);
    for _ in 0..4_096 {
        let fill = fixture.workload.create_request(Operation::Fill { member_id, offer_id, quantity: 1 });
        fixture.submit_write(&fill, Some(gateway));
    }
    let queued_bytes = measure_queued_bytes(fixture, gateway);
    assert!(
        queued_bytes <= MAX_QUEUED_BYTES,
        "the results of admitted writes fit in a link's queue: {queued_bytes} bytes"
    );
}

/// For a page of fills, the front end reads the offers' references with four concurrent reads of 1,000 offers each.
#[test]
#[should_panic(expected = "the replies for a page of fills fit in a link's queue")]
fn known_issue_offer_reads_for_a_page_of_fills_overflow_a_link() {
    let fixture = &mut Fixture::new(SimulationConfig::new(0, 3, 1));
    let offer_ids = Vec::from_iter(post_large_offers(fixture, 1_000).iter().map(|offer| offer.offer_id));
    fixture.run_for(SECOND);
    let (revision, gateway) = (Some(fixture.cluster.log.get_last_revision()), fixture.gateways[0]);
    let read = ReadRequest::Offers { offer_ids, revision };
    let Simulation { clients, cluster, .. } = &mut **fixture;
    for _ in 0..4 {
        clients.submit_read(cluster, read.clone(), Some(gateway));
    }
    let queued_bytes = measure_queued_bytes(fixture, gateway);
    assert!(
        queued_bytes <= MAX_QUEUED_BYTES,
        "the replies for a page of fills fit in a link's queue: {queued_bytes} bytes"
    );
}

/// The survey ignores every replica of an earlier log generation, even if its shard has no other replica.
#[test]
#[should_panic(expected = "no replica of shard 0 has its data")]
fn known_issue_second_log_loss_is_refused_if_one_shard_missed_the_new_generation() {
    let fixture = &mut Fixture::new(SimulationConfig::new(0, 3, 3));
    let (sequencers, lagging) = (fixture.list_sequencers(), fixture.cluster.map.shards[0].replicas);
    let original = expect_commit(fixture.execute_proposal(None));
    fixture.run_for(SECOND);
    lose_log(fixture, &sequencers);
    block_log(fixture, lagging.into());
    fixture.execute_disk_acceptance().unwrap().unwrap();
    fixture.run_for(3 * SECOND);
    lose_log(fixture, &sequencers);
    fixture.cluster.clear_faults();
    fixture.run_for(2 * SECOND);
    let result = fixture.execute_disk_acceptance().unwrap();
    assert_eq!(result.err(), None, "the command succeeds because every storage disk is intact");
    assert_eq!(expect_commit(fixture.execute_proposal(None)), original);
}
