//! Small requests whose replies repeat offers with 1,024 wants. The replies in flight must fit in a link's queue.

use std::collections::BTreeMap;

use folkring_book::{
    Effect, Good, MemberId, Offer, OfferTerms, Operation, Refusal, Want, Wants, WriteResult,
    limits::{MAX_QUANTITY, MAX_WANT_COUNT},
};
use folkring_gateway::{ReadRequest, ReadResponse};
use folkring_sim::{MILLISECOND, MessageFate, SECOND, Simulation, SimulationConfig, Workload};
use folkring_wire::codec::encode_value;
use folkring_wire::{Message, NodeId};

use crate::fixture::Fixture;

/// `MAX_QUEUED_BYTES` of the host's transport, which closes a link that has queued more.
const MAX_QUEUED_BYTES: usize = 32 << 20;

/// `MAX_WANT_COUNT` wants with `limit`. The first differs so much from the others that packing them saves almost nothing.
pub fn build_large_wants(limit: u64) -> Wants {
    let first = Want { good: Good(u32::MAX), limit_give: 1, limit_receive: 1 };
    let create_want = |index| Want { good: Good(index as u32), limit_give: limit, limit_receive: limit };
    [first].into_iter().chain((1..MAX_WANT_COUNT).map(create_want)).collect()
}

/// Posts offers of one member that have `MAX_WANT_COUNT` wants, which is about 20 KB each.
pub fn post_large_offers(fixture: &mut Fixture, offer_count: usize) -> Vec<Offer> {
    let wants = build_large_wants(MAX_QUANTITY);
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

#[test]
fn replies_to_concurrent_lookups_of_large_offers_fit_in_a_link() {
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
        "the replies to lookups fit in a link's queue: {queued_bytes} bytes"
    );
}

#[test]
fn lookup_that_exceeds_the_reply_window_returns_every_offer_in_order() {
    let fixture = &mut Fixture::new(SimulationConfig::new(0, 3, 1));
    let offers = [fixture.offers.clone(), post_large_offers(fixture, 800)].concat();
    let (offer_ids, revision) =
        (offers.iter().map(|offer| offer.offer_id).collect(), offers.last().unwrap().version);
    let result = fixture.execute_read(ReadRequest::Offers { offer_ids, revision: Some(revision) }, None);
    assert!(result.unwrap() == ReadResponse::Offers { revision, offers });
    fixture.assert_branch_reached("gateway_split_lookups");
    fixture.assert_branch_reached("gateway_deferred_queries");
}

#[test]
fn results_of_fills_of_a_large_offer_fit_in_a_link() {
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

/// Runs for `duration`, in which nodes read answers and results only every 20 ms.
#[track_caller]
fn assert_slow_reads_overflow_no_link(fixture: &mut Fixture, duration: u64) {
    for _ in 0..duration / (20 * MILLISECOND) {
        fixture.intercept_messages(MessageFate::Hold, |envelope| {
            matches!(envelope.message, Message::Responses { .. } | Message::Validated { .. })
        });
        fixture.run_for(20 * MILLISECOND);
        let mut byte_counts = BTreeMap::<[NodeId; 2], usize>::new();
        for envelope in fixture.cluster.network.take_held_messages() {
            *byte_counts.entry([envelope.from, envelope.to]).or_default() +=
                encode_value(&envelope.message).len();
            fixture.cluster.deliver_message(envelope);
        }
        assert!(byte_counts.values().all(|&count| count <= MAX_QUEUED_BYTES), "{byte_counts:?}");
    }
}

/// Submits 4,096 writes of `operation` at once, and then all again. Returns how many of the retries commit.
fn count_commits_of_batch(fixture: &mut Fixture, operation: Operation) -> usize {
    let requests = Vec::from_iter((0..4_096).map(|_| fixture.workload.create_request(operation.clone())));
    let (gateway, mut commit_count) = (Some(fixture.gateways[0]), 0);
    for _ in 0..2 {
        let indexes = Vec::from_iter(requests.iter().map(|request| fixture.submit_write(request, gateway)));
        assert_slow_reads_overflow_no_link(fixture, 4 * SECOND);
        let is_committed = |index: &_| match fixture.clients.get_result(*index) {
            Some(WriteResult::Committed(_)) => true,
            Some(WriteResult::Refused(Refusal::Overloaded)) => false,
            result => panic!("a write returned {result:?}"),
        };
        commit_count = indexes.into_iter().filter(is_committed).count();
    }
    commit_count
}

#[test]
fn writes_to_a_large_offer_and_their_retries_commit_or_are_refused_by_admission() {
    for has_cache in [true, false] {
        let mut config = SimulationConfig::new(0, 3, 1);
        config.settings.proxy_cache_bytes *= u64::from(has_cache);
        let fixture = &mut Fixture::new(config);
        let Offer { member_id, offer_id, .. } = post_large_offers(fixture, 1).remove(0);
        let operation = match has_cache {
            true => Operation::Cancel { member_id, offer_id },
            false => Operation::Fill { member_id, offer_id, quantity: 1 },
        };
        assert_ne!(count_commits_of_batch(fixture, operation), 0);
        fixture.assert_branch_reached("gateway_readmitted_writes");
    }
}

#[test]
fn answers_for_a_batch_of_cancel_alls_fit_in_a_link() {
    let fixture = &mut Fixture::new(SimulationConfig::new(0, 3, 1));
    let terms = OfferTerms {
        minimum_fill: MAX_QUANTITY,
        lot_size: MAX_QUANTITY,
        quantity: MAX_QUANTITY,
        ..Workload::create_terms(MemberId(1), 1)
    };
    for _ in 0..256 {
        fixture.commit_operation(Operation::Post(terms.clone()));
    }
    assert_ne!(count_commits_of_batch(fixture, Operation::CancelAll { member_id: MemberId(1) }), 0);
}

#[test]
fn expiry_of_a_large_offer_reads_none_of_its_wants_from_a_shard() {
    let mut config = SimulationConfig::new(0, 3, 1);
    config.settings.proxy_cache_bytes = 0;
    let fixture = &mut Fixture::new(config);
    let Offer { member_id, wants, .. } = post_large_offers(fixture, 1).remove(0);
    let expires_at = Some(fixture.cluster.get_true_time() + 1_000);
    fixture.commit_operation(Operation::Post(OfferTerms {
        wants,
        expires_at,
        ..Workload::create_terms(member_id, 1_000_000)
    }));
    let post_revision = fixture.cluster.log.get_last_revision();
    fixture.intercept_messages(MessageFate::Drop, |envelope| {
        matches!(envelope.message, Message::Validated { .. })
            && encode_value(&envelope.message).len() > MAX_WANT_COUNT
    });
    fixture.run_for(3 * SECOND);
    assert_eq!(fixture.cluster.log.get_last_revision(), post_revision.next());
}

#[test]
fn post_passes_a_backlog_of_cancels_with_large_replies() {
    let completed_counts = [false, true].map(|is_cancel_all| {
        let fixture = &mut Fixture::new(SimulationConfig::new(0, 3, 1));
        let Offer { member_id, offer_id, .. } = post_large_offers(fixture, 1).remove(0);
        let gateway = Some(fixture.gateways[0]);
        let operation = match is_cancel_all {
            true => Operation::CancelAll { member_id },
            false => Operation::Cancel { member_id, offer_id },
        };
        fixture.commit_operation(operation.clone());
        let indexes = Vec::from_iter((0..8_192).map(|_| {
            let cancel = fixture.workload.create_request(operation.clone());
            fixture.submit_write(&cancel, gateway)
        }));
        let count_results = |simulation: &Simulation| {
            indexes.iter().filter(|&&index| simulation.clients.get_result(index).is_some()).count()
        };
        fixture.wait_until("1,024 cancels have a result", |simulation| count_results(simulation) >= 1_024);
        let post =
            fixture.workload.create_request(Operation::Post(Workload::create_terms(MemberId(2), 1_000)));
        assert!(matches!(fixture.execute_write(&post, gateway), WriteResult::Committed(_)));
        count_results(fixture)
    });
    assert!(
        completed_counts.iter().all(|&count| count < 4_096),
        "cancels before the post: {completed_counts:?}"
    );
}
