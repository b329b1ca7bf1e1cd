//! Requests that must succeed while an unrelated shard is paused or the links are slow.

use std::collections::BTreeMap;

use folkring_book::{MemberId, OfferTerms, Operation, Proposal, Refusal, WriteResult};
use folkring_gateway::ReadError;
use folkring_sim::{MILLISECOND, MessageFate, SECOND, SimulationConfig, Workload};
use folkring_wire::stream::PublisherMessage;
use folkring_wire::{Message, Role};

use crate::fixture::{Fixture, carries_log, expect_commit};

/// A post of more than 10 KB.
fn build_large_post(member_id: u64) -> Operation {
    let wants = crate::large_replies::build_large_wants(1 << 30);
    Operation::Post(OfferTerms { wants, ..Workload::create_terms(MemberId(member_id), 5) })
}

#[test]
fn dry_run_needs_only_the_shards_of_its_legs() {
    let mut fixture = Fixture::new(SimulationConfig::new(0, 3, 4));
    let map = fixture.cluster.map.clone();
    let offers = fixture.offers[..3].to_vec();
    let is_unused =
        |shard_id| offers.iter().all(|offer| map.get_slot_owner(offer.offer_id.slot()) != shard_id);
    let unused_shard = map.list_shards().find(|&shard_id| is_unused(shard_id)).unwrap();
    for &replica in map.get_replicas(unused_shard) {
        fixture.cluster.set_paused(replica, true);
    }
    for _ in 0..20 {
        let proposal = Proposal { dry_run: true, ..Workload::create_proposal(&offers, 10) };
        let request = fixture.workload.create_request(Operation::Propose(proposal));
        let result = fixture.execute_write(&request, None);
        assert!(matches!(result, WriteResult::Valid { .. }), "expected VALID, got {result:?}");
    }
}

#[test]
fn publisher_queues_an_entry_once_for_a_subscriber_with_a_slow_link() {
    let mut fixture = Fixture::new(SimulationConfig::new(0, 3, 3));
    let subscriber = fixture.gateways[0];
    fixture.intercept_messages(MessageFate::Hold, move |envelope| {
        envelope.to == subscriber && carries_log(&envelope.message)
    });
    let request = fixture.workload.create_request(build_large_post(5_000));
    let gateway = fixture.gateways[1];
    expect_commit(fixture.execute_write(&request, Some(gateway)));
    fixture.run_for(1_500 * MILLISECOND);
    let mut copy_counts = BTreeMap::new();
    for envelope in fixture.cluster.network.take_held_messages() {
        if let Message::FromPublisher(PublisherMessage::Batches { batches, .. }) = envelope.message {
            for batch in batches {
                *copy_counts.entry((envelope.from, batch.position.index)).or_insert(0) += 1;
            }
        }
    }
    assert_eq!(copy_counts.values().max(), Some(&1), "a publisher queued an entry again");
}

#[test]
fn writes_resume_after_a_burst_on_slow_links() {
    let mut fixture = Fixture::new(SimulationConfig::new(0, 15, 4));
    for node_id in fixture.cluster.hosts.keys().copied().collect::<Vec<_>>() {
        let machine_id = fixture.get_machine(node_id);
        fixture.cluster.network.limit_bandwidth(machine_id, 20.0);
    }
    let gateway = fixture.gateways[0];
    for member_id in 5_000..5_050 {
        let request = fixture.workload.create_request(build_large_post(member_id));
        fixture.submit_write(&request, Some(gateway));
    }
    fixture.run_for(15 * SECOND);
    let latency = fixture.measure_write_latency();
    assert!(latency < SECOND, "a post takes {latency} us after the burst");
}

#[test]
fn gateway_that_reaches_no_proxy_is_not_ready_and_gives_up_its_writes() {
    let fixture = &mut Fixture::new(SimulationConfig::new(1, 40, 3));
    let gateway = fixture.cluster.map.layout().write_gateways[0];
    let proxies = fixture.cluster.list_nodes(Role::Proxy);
    fixture.intercept_messages(MessageFate::Drop, move |envelope| {
        envelope.from == gateway && proxies.contains(&envelope.to)
    });
    fixture.submit_proposal(Some(gateway));
    fixture.run_for(3 * SECOND);
    let status = fixture.cluster.get_status(gateway).unwrap();
    assert_eq!((status.is_healthy, &status.detail[..]), (false, "reaches no proxy that hears the leader"));

    fixture.clients.retry_policy.request_timeout_us = SECOND / 10;
    let cancel = fixture.build_cancel();
    let cancel = fixture.workload.create_request(cancel);
    assert_eq!(fixture.execute_write(&cancel, Some(gateway)), WriteResult::Refused(Refusal::Unavailable));
    fixture.clients.retry_policy = Default::default();
    fixture.run_for(3 * SECOND);
    assert!(!fixture.cluster.map.layout().write_gateways.contains(&gateway));

    fixture.cluster.network.clear_faults();
    fixture.run_for(SECOND);
    assert!(fixture.cluster.get_status(gateway).unwrap().is_healthy);
    expect_commit(fixture.execute_proposal(Some(gateway)));
    fixture.recover_and_verify();
}

/// A single replica may have been rebuilt, so that it lacks a revision which the others retain.
#[test]
fn revision_expires_only_if_a_majority_of_the_replicas_lacks_it() {
    let results = [1, 2].map(|paused_count| {
        let mut config = SimulationConfig::new(0, 3, 1);
        config.settings.revision_retention_ms = 1_000;
        let mut fixture = Fixture::new(config);
        let read = fixture.build_read(Some(fixture.cluster.log.get_last_revision()));
        for _ in 0..3 {
            fixture.post_offers(1);
            fixture.run_for(2 * SECOND);
        }
        for replica in fixture.get_replicas().into_iter().take(paused_count) {
            fixture.cluster.set_paused(replica, true);
        }
        fixture.execute_read(read, None).err()
    });
    assert!(
        matches!(results, [Some(ReadError::RevisionExpired { .. }), Some(ReadError::Unavailable)]),
        "{results:?}"
    );
}
