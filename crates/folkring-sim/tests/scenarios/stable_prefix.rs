//! A write is acknowledged when its dependency is stable, replicas apply only stable entries, and a recovery drops exactly
//! the writes that depend on a lost one.

mod lost_body;
mod striped;

use folkring_book::{
    Effect, Offer, OfferStatus, Operation, Proposal, Put, PutResult, Reopen, VersionCheck, WriteRequest,
    WriteResult,
};
use folkring_gateway::ReadResponse;
use folkring_sim::{MILLISECOND, MessageFate, SECOND, SimulationConfig, Workload};
use folkring_wire::sequencer::message::Body;
use folkring_wire::{Message, NodeId};

use crate::fixture::{Fixture, carries_log, expect_commit, run_configured_scenario, run_scenario};
use crate::stable_revision::lose_all_logs_and_recover;

/// Lets the proxies validate from their caches, which hold unstable versions too.
fn use_caches(fixture: &mut Fixture) {
    fixture.run_for(SECOND);
    fixture.workload.id_time_ms = Some(fixture.cluster.get_true_time());
}

fn list_replicas(fixture: &Fixture) -> Vec<NodeId> {
    fixture.cluster.map.shards.iter().flat_map(|shard| shard.replicas).collect()
}

/// Makes one attempt. Returns the request, and its result if that arrives before the first shard is fenced.
fn attempt_write(fixture: &mut Fixture, operation: Operation) -> (WriteRequest, Option<WriteResult>) {
    let (request, gateway) = (fixture.workload.create_request(operation), fixture.gateways[0]);
    let request_index = fixture.submit_write(&request, Some(gateway));
    fixture.run_for(200 * MILLISECOND);
    (request, fixture.clients.get_result(request_index).cloned())
}

fn build_fill(&Offer { member_id, offer_id, .. }: &Offer) -> Operation {
    Operation::Fill { member_id, offer_id, quantity: 1 }
}

/// Commits an owner's fill that only the sequencers have, a post to the second shard, and a loop that spends the
/// fill's version. The second and the third
/// shard sync that loop.
pub fn commit_loop_on_lost_version(fixture: &mut Fixture, quantity: u64) {
    use_caches(fixture);
    let replicas = fixture.get_replicas();
    fixture.stall_machine_logs();
    fixture.intercept_messages(MessageFate::Drop, move |envelope| {
        carries_log(&envelope.message) && replicas.contains(&envelope.to)
            || matches!(envelope.message, Message::Hint(_))
    });
    let proposal = Proposal {
        version_check: VersionCheck::SameTerms,
        ..Workload::create_proposal(&fixture.offers, quantity)
    };
    let revision = fixture.cluster.log.get_last_revision();
    let post = Operation::Post(Workload::create_terms(fixture.offers[1].member_id, 1));
    let operations = [build_fill(&fixture.offers[0]), post, Operation::Propose(proposal)];
    assert_eq!(
        operations.map(|operation| attempt_write(fixture, operation).1.is_some()),
        [false, true, false]
    );
    assert_eq!(fixture.cluster.log.get_last_revision().0, revision.0 + 3);
}

/// The loop then fills the second offer completely.
fn close_second_offer_by_loop_on_lost_version(fixture: &mut Fixture) {
    let Offer { member_id, offer_id, .. } = fixture.offers[1];
    let Effect::Offer(offer) =
        fixture.commit_operation(Operation::Fill { member_id, offer_id, quantity: 90 })
    else {
        unreachable!()
    };
    fixture.offers[1] = offer;
    commit_loop_on_lost_version(fixture, 10);
}

pub fn read_filled_quantities(fixture: &mut Fixture) -> Vec<u64> {
    let read = fixture.build_read(None);
    let Ok(ReadResponse::Offers { offers, .. }) = fixture.execute_read(read, None) else {
        panic!("the offers were not read");
    };
    offers.iter().map(|offer| offer.filled_quantity).collect()
}

#[test]
fn recovery_drops_the_writes_that_depend_on_a_lost_one_and_keeps_the_acknowledged_ones() {
    run_scenario(|fixture| {
        let post = Operation::Post(Workload::create_terms(fixture.offers[1].member_id, 100));
        let Effect::Offer(other_offer) = fixture.commit_operation(post.clone()) else { unreachable!() };
        commit_loop_on_lost_version(fixture, 10);
        let dependent_fill = build_fill(&fixture.offers[1]);
        assert_eq!(attempt_write(fixture, dependent_fill).1, None);
        let acknowledged =
            [post, build_fill(&other_offer)].map(|operation| attempt_write(fixture, operation));

        lose_all_logs_and_recover(fixture);
        assert_eq!(read_filled_quantities(fixture), [0, 0, 0]);
        for (request, result) in acknowledged {
            let expected = expect_commit(result.expect("an independent write is acknowledged"));
            assert_eq!(expect_commit(fixture.execute_write(&request, None)), expected);
        }
        fixture.assert_branch_reached("shard_unapplied_slices_replaced");
        assert_eq!(fixture.cluster.collect_counters().get("shard_rebuilds_started"), None);
    });
}

/// The replicas restart before they learn of the new generation, and again after they have replaced their slices.
#[test]
fn replicas_replace_dropped_slices_although_they_miss_the_end_of_the_recovery() {
    run_scenario(|fixture| {
        commit_loop_on_lost_version(fixture, 10);
        let sequencers = fixture.list_sequencers();
        fixture.cycle_cluster_power();
        crate::surviving_disks::lose_log(fixture, &sequencers);
        fixture.intercept_messages(MessageFate::Drop, |envelope| carries_log(&envelope.message));
        fixture.execute_disk_acceptance().unwrap().unwrap();
        for _ in 0..2 {
            fixture.cycle_power(list_replicas(fixture));
            fixture.cluster.clear_faults();
            fixture.wait_until_healthy();
        }
        assert_eq!(read_filled_quantities(fixture), [0, 0, 0]);
        assert_eq!(fixture.cluster.collect_counters().get("shard_rebuilds_started"), None);
    });
}

/// The second shard's replicas report the end of their logs, which the recovery has dropped, but receive no slices.
#[test]
fn sequencers_retain_the_kept_slices_for_replicas_that_must_replace_later_ones() {
    run_configured_scenario(SimulationConfig::shrink_retention, |fixture| {
        commit_loop_on_lost_version(fixture, 10);
        let (sequencers, replicas) = (fixture.list_sequencers(), fixture.cluster.map.shards[1].replicas);
        fixture.cycle_cluster_power();
        crate::surviving_disks::lose_log(fixture, &sequencers);
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            matches!(envelope.message, Message::FetchedLog { .. }) && replicas.contains(&envelope.to)
        });
        fixture.execute_disk_acceptance().unwrap().unwrap();
        fixture.run_for(30 * SECOND);
        fixture.assert_branch_reached("sequencer_log_truncations");
        fixture.cluster.clear_faults();
        fixture.wait_until_healthy();
    });
}

#[test]
fn cancel_that_finds_its_offer_closed_by_a_dropped_loop_is_dropped_too() {
    run_scenario(|fixture| {
        close_second_offer_by_loop_on_lost_version(fixture);
        let (Offer { member_id, offer_id, .. }, revision) =
            (fixture.offers[1].clone(), fixture.cluster.log.get_last_revision());
        let (cancel, result) = attempt_write(fixture, Operation::Cancel { member_id, offer_id });
        assert_eq!((result, fixture.cluster.log.get_last_revision()), (None, revision.next()));
        lose_all_logs_and_recover(fixture);
        assert!(fixture.cluster.log.dropped_revisions().contains(&revision.next()));
        let Effect::Offer(offer) = expect_commit(fixture.execute_write(&cancel, None)).effect else {
            unreachable!()
        };
        assert_eq!((offer.status, offer.filled_quantity), (OfferStatus::Cancelled, 90));
    });
}

/// The loop that causes the rejection is durable on the offer's own shard.
#[test]
fn write_is_not_rejected_because_of_a_loop_that_a_recovery_drops() {
    run_scenario(|fixture| {
        close_second_offer_by_loop_on_lost_version(fixture);
        let operation = build_fill(&fixture.offers[1]);
        let (fill, result) = attempt_write(fixture, operation);
        assert_eq!(result, None);
        lose_all_logs_and_recover(fixture);
        expect_commit(fixture.execute_write(&fill, None));
    });
}

/// Only the machine logs have the fills, so no replica knows that the first ones are stable.
#[test]
fn chain_of_acknowledged_writes_that_no_replica_has_applied_is_kept() {
    run_scenario(|fixture| {
        use_caches(fixture);
        let replicas = list_replicas(fixture);
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            carries_log(&envelope.message) && replicas.contains(&envelope.to)
        });
        for offer_index in [0, 1, 0, 1, 0] {
            let operation = build_fill(&fixture.offers[offer_index]);
            fixture.commit_operation(operation);
        }
        lose_all_logs_and_recover(fixture);
        assert_eq!(read_filled_quantities(fixture), [3, 2, 0]);
    });
}

/// A recovery drops such a put, because it could replace an offer whose cancel is lost.
#[test]
fn put_that_creates_an_offer_waits_for_all_earlier_writes() {
    run_scenario(|fixture| {
        commit_loop_on_lost_version(fixture, 10);
        let terms = Workload::create_terms(fixture.offers[1].member_id, 100);
        let put = Put { offer_key: "key".into(), terms, reopen: Reopen::Never, ..Put::default() };
        let (put, result) = attempt_write(fixture, Operation::Put(Box::new(put)));
        assert_eq!(result, None);
        let revision = fixture.cluster.log.get_last_revision();
        lose_all_logs_and_recover(fixture);
        assert!(fixture.cluster.log.dropped_revisions().contains(&revision));
        let effect = expect_commit(fixture.execute_write(&put, None)).effect;
        assert!(matches!(effect, Effect::Put(PutResult::Created, _)), "{effect:?}");
    });
}

#[test]
fn follower_ignores_the_acceptance_of_its_disk_by_a_sequencer_that_does_not_lead() {
    run_scenario(|fixture| {
        let [leader, sender, recipient] = fixture.list_sequencers()[..] else { unreachable!() };
        for (from, expected_count) in [(sender, 0), (leader, 1)] {
            fixture.intercept_messages(MessageFate::DeliverAndHold, move |envelope| {
                (envelope.from, envelope.to) == (from, recipient)
                    && matches!(envelope.message, Message::Sequencer(_))
            });
            fixture.run_workload(20, 10 * MILLISECOND);
            let mut envelope = fixture.cluster.network.take_held_messages().pop().unwrap();
            let Message::Sequencer(message) = &mut envelope.message else { unreachable!() };
            message.body = Body::AcceptDisk;
            fixture.cluster.deliver_message(envelope);
            fixture.run_for(10 * MILLISECOND);
            assert_eq!(
                fixture.cluster.get_process_counter(recipient, "sequencer_disks_accepted"),
                expected_count
            );
        }
    });
}
