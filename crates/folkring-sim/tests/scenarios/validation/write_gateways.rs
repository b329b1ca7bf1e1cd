//! Write gateways that receive only the headers of the log's entries.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use folkring_book::{Operation, RejectionReason};
use folkring_gateway::ReadRequest;
use folkring_sim::{MILLISECOND, MessageFate, SECOND, Workload};
use folkring_wire::Message;
use folkring_wire::admin::AdminCommand;
use folkring_wire::batch::Control;
use folkring_wire::stream::PublisherMessage;

use super::cache::{build_post, commit_timed_operation, create_timed_request, get_counter};
use crate::fixture::{Fixture, expect_commit, expect_rejection, run_configured_scenario};

fn run_scenario_without_log(mut scenario: impl FnMut(&mut Fixture)) {
    run_configured_scenario(
        |config| {
            config.set_wide_layout(0, 2);
            config.topology.plan.write_gateway_count = Some(2);
            config.topology.wide_plan.write_gateways_follow_log = Some(false);
        },
        |fixture| {
            let feed_gateway = fixture.cluster.map.list_feed_gateways()[0];
            fixture.clients.pin_subscribers(feed_gateway);
            // A write gateway at which the subscriber has read follows the log for 10 s.
            fixture.run_for(11 * SECOND);
            fixture.gateways = fixture.cluster.map.list_write_gateways();
            scenario(fixture);
        },
    );
}

/// Returns a counter of the bytes of transactions that the log stream brings to gateways.
fn count_streamed_bytes(fixture: &mut Fixture) -> Rc<Cell<usize>> {
    let (gateways, byte_count) = (fixture.gateways.clone(), Rc::new(Cell::new(0)));
    let counter = byte_count.clone();
    fixture.cluster.network.set_filter(move |envelope| {
        if let Message::FromPublisher(PublisherMessage::Batches { batches, .. }) = &envelope.message
            && gateways.contains(&envelope.to)
        {
            counter.set(counter.get() + batches.iter().map(|batch| batch.transactions.len()).sum::<usize>());
        }
        MessageFate::Deliver
    });
    byte_count
}

/// A client of the first gateway reads the feed once.
fn read_feed(fixture: &mut Fixture) {
    let (after_revision, gateway) = (fixture.cluster.log.get_last_revision(), fixture.gateways[0]);
    fixture.execute_read(ReadRequest::Log { after_revision }, Some(gateway)).unwrap();
    fixture.run_for(100 * MILLISECOND);
}

#[test]
fn gateway_receives_no_transaction_and_partitions_reject_stale_loops() {
    run_scenario_without_log(|fixture| {
        let byte_count = count_streamed_bytes(fixture);
        commit_timed_operation(fixture, fixture.proposal.operation.clone());
        // Beyond `revocation_timeout`, after which a gateway that hears nothing refuses requests.
        fixture.run_for(12 * SECOND);
        let names = ["gateway_stale_filtered", "sequencer_candidates", "proxy_validation_rounds"];
        let initial_counts = names.map(|name| get_counter(fixture, name));
        let (proposal, gateway) =
            (create_timed_request(fixture, fixture.proposal.operation.clone(), 0), fixture.gateways[0]);
        assert_eq!(
            expect_rejection(fixture.execute_write(&proposal, Some(gateway))),
            RejectionReason::StaleVersion
        );
        assert_eq!(names.map(|name| get_counter(fixture, name)), initial_counts);
        assert_eq!(byte_count.get(), 0);
    });
}

#[test]
fn idle_gateway_learns_a_revocation_at_once() {
    run_scenario_without_log(|fixture| {
        let expires_at = fixture.cluster.get_true_time() / 1_000 + 3_600;
        let command = AdminCommand::RevokeToken { token_id: "token".into(), expires_at };
        let (gateways, recipients) = (fixture.gateways.clone(), Rc::new(RefCell::new(BTreeSet::new())));
        let recorder = recipients.clone();
        fixture.cluster.network.set_filter(move |envelope| {
            if let Message::FromPublisher(PublisherMessage::Batches { batches, .. }) = &envelope.message
                && batches.iter().any(|batch| matches!(batch.control, Some(Control::Map(_))))
            {
                recorder.borrow_mut().insert(envelope.to);
            }
            MessageFate::Deliver
        });
        fixture.execute_read(ReadRequest::Admin(command), Some(gateways[0])).unwrap();
        fixture.run_for(10 * MILLISECOND);
        assert!(gateways.iter().all(|gateway| recipients.borrow().contains(gateway)));
    });
}

#[test]
fn gateway_follows_the_log_only_while_a_client_reads_the_feed() {
    run_scenario_without_log(|fixture| {
        read_feed(fixture);
        for (delay, follows_log) in [(0, true), (11 * SECOND, false)] {
            fixture.run_for(delay);
            let byte_count = count_streamed_bytes(fixture);
            commit_timed_operation(fixture, build_post());
            fixture.run_for(100 * MILLISECOND);
            assert_eq!(byte_count.get() > 0, follows_log);
        }
    });
}

/// The final verification compares what the subscriber has received with the log.
#[test]
fn feed_has_no_gap_while_gateways_begin_to_follow_the_log() {
    run_scenario_without_log(|fixture| {
        fixture.run_workload(100, MILLISECOND);
        let simulation = &mut **fixture;
        simulation.clients.add_subscriber(&mut simulation.cluster);
        let gateway = fixture.gateways[0];
        fixture.clients.pin_subscribers(gateway);
        let byte_count = count_streamed_bytes(fixture);
        fixture.run_workload(500, 5 * MILLISECOND);
        assert_ne!(byte_count.get(), 0);
    });
}

/// The filter sees changes of the offer before and after the loop, but not the loop.
#[test]
fn retry_of_a_loop_that_the_gateway_has_skipped_is_not_stale() {
    run_scenario_without_log(|fixture| {
        let gateway = fixture.gateways[0];
        read_feed(fixture);
        commit_timed_operation(fixture, fixture.build_fill(1));
        fixture.run_for(11 * SECOND);
        fixture.offers[0] = fixture.cluster.log.find_offer(fixture.offers[0].offer_id).unwrap().clone();
        let operation = Operation::Propose(Workload::create_proposal(&fixture.offers, 10));
        let proposal = create_timed_request(fixture, operation, 0);
        let expected = expect_commit(fixture.execute_write(&proposal, Some(gateway)));
        read_feed(fixture);
        commit_timed_operation(fixture, fixture.build_fill(1));
        fixture.run_for(100 * MILLISECOND);
        assert_eq!(expect_commit(fixture.execute_write(&proposal, Some(gateway))), expected);
    });
}
