//! Histories that continue in a new log generation.

use folkring_checker::event::VersionCheck::SameTerms;
use folkring_checker::event::*;
use folkring_checker::{Report, check_events};

use crate::builder::{HistoryBuilder, create_terms};
use crate::{check_machines, split_events};

/// Records the builder's offers as the first book of a new generation, followed by one loop.
fn start_generation(builder: &mut HistoryBuilder) {
    builder.revision = 2 << 32;
    builder.record_snapshot();
    builder
        .events
        .push(Event::Feed(FeedEvent::Subscribe { subscriber_id: 0, after_revision: builder.revision }));
    builder.commit_operation(builder.create_loop(4, &[1; 3], SameTerms));
}

fn check_whole_and_split(builder: &HistoryBuilder) -> [Report; 2] {
    [check_events(&Header::default(), &builder.events), check_machines(&split_events(&builder.events))]
}

#[test]
fn retry_commits_a_dropped_transaction_once() {
    let mut builder = HistoryBuilder::with_offers(6);
    let (surviving_offers, proposal) = (builder.offers.clone(), builder.create_loop(1, &[5; 3], SameTerms));
    let request_key = builder.record_attempt(proposal.clone(), Outcome::Unknown).request_key;
    builder.apply_operation(&proposal);
    builder.offers = surviving_offers;
    start_generation(&mut builder);
    builder.commit_operation(proposal.clone()).request_key = request_key;
    builder.record_snapshot();
    check_whole_and_split(&builder).iter().for_each(|report| assert!(report.is_passed(), "{report}"));
    builder.apply_operation(&proposal);
    check_whole_and_split(&builder)
        .iter()
        .for_each(|report| assert_eq!(report.violation_count, 1, "{report}"));
}

#[test]
fn detects_a_dropped_loop_that_was_acknowledged() {
    for quantity in [1, 10] {
        let mut builder = HistoryBuilder::with_offers(6);
        let surviving_offers = builder.offers.clone();
        builder.commit_operation(builder.create_loop(1, &[quantity; 3], SameTerms));
        builder.offers = surviving_offers;
        start_generation(&mut builder);
        check_whole_and_split(&builder)
            .iter()
            .for_each(|report| assert_eq!(report.violation_count, 3, "{report}"));
    }
}

#[test]
fn detects_a_dropped_post_that_was_acknowledged() {
    let mut builder = HistoryBuilder::with_offers(7);
    builder.offers.remove(&7);
    start_generation(&mut builder);
    assert_eq!(check_events(&Header::default(), &builder.events).violation_count, 1);
}

#[test]
fn unresolved_put_or_cancel_all_explains_only_the_missing_offers_of_its_member() {
    for (owner_offer_id, expected_count) in [(7, 0), (1, 1)] {
        for is_put in [true, false] {
            let mut builder = HistoryBuilder::with_offers(7);
            let member_id = builder.offers[&owner_offer_id].terms.as_ref().unwrap().member_id;
            let put = Put {
                offer_key: "key".into(),
                terms: Terms { member_id, ..create_terms(1) },
                ..Put::default()
            };
            let operation =
                if is_put { Operation::Put(put.into()) } else { Operation::CancelAll { member_id } };
            builder.record_attempt(operation, Outcome::Unknown);
            builder.offers.remove(&7);
            start_generation(&mut builder);
            assert_eq!(check_events(&Header::default(), &builder.events).violation_count, expected_count);
        }
    }
}

#[test]
fn only_a_write_beyond_the_old_feed_is_unverified() {
    let mut builder = HistoryBuilder::with_offers(6);
    builder.commit_operation(builder.create_loop(1, &[10; 3], SameTerms));
    builder.events.remove(builder.events.len() - 2);
    start_generation(&mut builder);
    let report = check_events(&Header::default(), &builder.events);
    assert_eq!((report.violation_count, report.unverified_count), (0, 1), "{report}");
}
