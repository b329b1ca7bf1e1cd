//! Open bugs. Each test asserts the correct behavior, and is expected to fail at that assertion.

use std::collections::BTreeMap;

use folkring_book::{
    Effect, Good, MemberId, Offer, OfferTerms, Operation, Want,
    limits::{MAX_QUANTITY, MAX_WANT_COUNT},
};
use folkring_protocol::{
    Message, NodeId,
    admin::AdminCommand,
    codec::encode_value,
    gateway::{ReadError, ReadRequest},
};
use folkring_sim::{MILLISECOND, MessageFate, SECOND, Simulation, SimulationConfig, Workload};

use crate::fixture::{Fixture, carries_log};

/// `MAX_QUEUED_BYTES` of the host's transport, which closes a link that has queued more.
const MAX_QUEUED_BYTES: usize = 32 << 20;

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
