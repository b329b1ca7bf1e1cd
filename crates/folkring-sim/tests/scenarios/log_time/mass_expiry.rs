//! More offers expire at one instant than the cluster should close at once.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use folkring_book::OfferStatus;
use folkring_sim::{CrashKind, MILLISECOND, MessageFate, Microseconds, SECOND, SimulationConfig};
use folkring_wire::{Message, NodeId};

use super::{get_offer_status, post_expiring_offer};
use crate::fixture::Fixture;

/// At 32,000 offers per second, closing these takes more than a second.
const OFFER_COUNT: usize = 48_000;
const POST_BATCH_SIZE: usize = 200;

/// The offers in the notices of each replica.
type NoticeCounts = Rc<RefCell<BTreeMap<NodeId, usize>>>;

/// Returns a cluster at the instant at which `offer_count` offers expire. Each notice has `fate`.
fn start_mass_expiry(shard_count: usize, offer_count: usize, fate: MessageFate) -> (Fixture, NoticeCounts) {
    let mut fixture = Fixture::new(SimulationConfig::new(0, 3, shard_count));
    let expiry_time: Microseconds = fixture.cluster.now + 20 * SECOND;
    for _ in 0..offer_count / POST_BATCH_SIZE {
        let delay = expiry_time - fixture.cluster.now;
        for request_index in fixture.submit_expiring_offers(POST_BATCH_SIZE as u64, delay, 0) {
            super::expect_commit(fixture.wait_for_result(request_index));
        }
    }
    let notice_counts = NoticeCounts::default();
    let counts = notice_counts.clone();
    fixture.cluster.network.set_filter(move |envelope| {
        let Message::ExpiryDue(offer_ids) = &envelope.message else { return MessageFate::Deliver };
        *counts.borrow_mut().entry(envelope.from).or_default() += offer_ids.len();
        fate
    });
    let remaining_time = expiry_time - fixture.cluster.now;
    fixture.run_for(remaining_time);
    (fixture, notice_counts)
}

fn count_expiring_offers(fixture: &Fixture) -> usize {
    let offers = fixture.cluster.log.list_offers_at(fixture.cluster.log.get_last_revision());
    offers.filter(|offer| offer.status == OfferStatus::Open && offer.expires_at.is_some()).count()
}

#[test]
fn mass_expiry_is_paced_and_reported_once_and_delays_no_other_expiry() {
    let (mut fixture, notice_counts) = start_mass_expiry(1, OFFER_COUNT, MessageFate::Deliver);
    let offer = post_expiring_offer(&mut fixture, 200);
    fixture.run_for(500 * MILLISECOND);
    assert_eq!(get_offer_status(&fixture, &offer), OfferStatus::Expired);
    let open_count = count_expiring_offers(&fixture);
    assert!((OFFER_COUNT / 2..OFFER_COUNT).contains(&open_count), "open_count is {open_count}");

    fixture.run_for(1_500 * MILLISECOND);
    assert_eq!(count_expiring_offers(&fixture), 0);
    assert_eq!(*notice_counts.borrow(), [(fixture.get_replicas()[0], OFFER_COUNT + 1)].into());
}

#[test]
fn mass_expiry_on_many_shards_begins_without_a_burst() {
    let (mut fixture, notice_counts) = start_mass_expiry(8, 16_000, MessageFate::Deliver);
    fixture.run_for(200 * MILLISECOND);
    // Each shard reports 4,000 offers per second, and has stored the tokens of 100 ms.
    let counts = notice_counts.take();
    assert!(counts.values().max().is_some_and(|&count| count <= 1_200), "{counts:?}");
}

#[test]
fn many_shards_together_report_a_fraction_of_the_rate_to_a_cluster_that_is_behind() {
    let (mut fixture, notice_counts) = start_mass_expiry(8, 16_000, MessageFate::Drop);
    fixture.run_for(2 * SECOND);
    let offer_count: usize = notice_counts.take().values().sum();
    assert!((1..2 * 32_000 / 3).contains(&offer_count), "offer_count is {offer_count}");
}

#[test]
fn notices_nearly_stop_while_no_offer_closes_and_resume_without_the_first_replica() {
    let (mut fixture, notice_counts) = start_mass_expiry(1, 10_000, MessageFate::Drop);
    fixture.run_for(2 * SECOND);
    notice_counts.take();
    fixture.run_for(SECOND);
    let counts = notice_counts.take();
    assert!(counts.values().all(|&count| count <= 4 * 512), "{counts:?}");

    let first_replica = fixture.get_replicas()[0];
    fixture.cluster.crash_node(first_replica, CrashKind::PowerLoss);
    fixture.cluster.network.clear_faults();
    fixture.run_for(SECOND);
    assert_eq!(count_expiring_offers(&fixture), 0);
}

#[test]
fn wrong_clock_of_the_reporting_replica_neither_slows_a_mass_expiry_nor_reports_later_offers() {
    for offset_ms in [600_000, -600_000] {
        let (mut fixture, notice_counts) = start_mass_expiry(1, 10_000, MessageFate::Deliver);
        let machine_id = fixture.get_machine(fixture.get_replicas()[0]);
        fixture.cluster.clock_offsets_ms.insert(machine_id, offset_ms);
        let request_indexes = fixture.submit_expiring_offers(POST_BATCH_SIZE as u64, 300 * SECOND, 0);
        request_indexes.into_iter().for_each(|index| drop(fixture.wait_for_result(index)));
        fixture.run_for(SECOND);
        let reported_count: usize = notice_counts.take().values().sum();
        assert_eq!((count_expiring_offers(&fixture), reported_count), (POST_BATCH_SIZE, 10_000));
    }
}
