//! The time of log entries, by which offers expire.

mod jumps;
mod mass_expiry;
mod slow_clocks;

use folkring_book::{
    Effect, MemberId, Offer, OfferStatus, OfferTerms, Operation, Refusal, RejectionReason, UnknownCause,
    WriteRequest, WriteResult,
};
use folkring_gateway::{ReadRequest, ReadResponse};
use folkring_sim::{MILLISECOND, MessageFate, SECOND, Workload};
use folkring_wire::Message;
use folkring_wire::admin::AdminCommand;
use folkring_wire::query::{OfferSelection, Order, Scan, ScanItems, ScanTable};

use crate::fixture::{Fixture, expect_commit, expect_rejection, run_configured_scenario, run_scenario};

const DAY_MS: u64 = 86_400_000;
const YEAR_MS: i64 = 365 * DAY_MS as i64;

fn post_expiring_offer(fixture: &mut Fixture, lifetime_ms: u64) -> Offer {
    post_offer_until(fixture, fixture.cluster.get_true_time() + lifetime_ms)
}

fn post_offer_until(fixture: &mut Fixture, expires_at: u64) -> Offer {
    post_quantity_until(fixture, 1, expires_at)
}

fn post_quantity_until(fixture: &mut Fixture, quantity: u64, expires_at: u64) -> Offer {
    let terms =
        OfferTerms { expires_at: Some(expires_at), ..Workload::create_terms(MemberId(999), quantity) };
    match fixture.commit_operation(Operation::Post(terms)) {
        Effect::Offer(offer) => offer,
        effect => panic!("a post returned {effect:?}"),
    }
}

fn get_offer_status(fixture: &Fixture, offer: &Offer) -> OfferStatus {
    fixture.cluster.log.find_offer(offer.offer_id).unwrap().status
}

/// A post whose UUIDv7 id has the true time.
fn create_timed_post(fixture: &mut Fixture) -> WriteRequest {
    let uuid =
        uuid::Builder::from_unix_timestamp_millis(fixture.cluster.get_true_time(), &[0; 10]).into_uuid();
    let request = fixture.workload.create_request(Operation::Post(Workload::create_terms(MemberId(998), 1)));
    WriteRequest { request_id: uuid.into(), ..request }
}

#[track_caller]
fn commit_timed_post(fixture: &mut Fixture) -> WriteRequest {
    let request = create_timed_post(fixture);
    expect_commit(fixture.execute_write(&request, None));
    request
}

fn count_problems(fixture: &mut Fixture, text: &str) -> usize {
    match fixture.execute_read(ReadRequest::ClusterStatus, None) {
        Ok(ReadResponse::ClusterStatus(status)) => {
            status.problems.iter().filter(|problem| problem.contains(text)).count()
        }
        result => panic!("the status request returned {result:?}"),
    }
}

fn count_clock_problems(fixture: &mut Fixture) -> usize {
    count_problems(fixture, "the clock of machine")
}

fn confirm_time(fixture: &mut Fixture) {
    fixture.cluster.accept_clock_offset();
    fixture.execute_read(ReadRequest::Admin(AdminCommand::ConfirmTime), None).unwrap();
}

/// The result of the first attempt to fill one unit of `offer`.
fn attempt_fill(fixture: &mut Fixture, &Offer { member_id, offer_id, .. }: &Offer) -> WriteResult {
    let fill = fixture.workload.create_request(Operation::Fill { member_id, offer_id, quantity: 1 });
    fixture.execute_write(&fill, None)
}

#[track_caller]
fn assert_expiry_unconfirmed(fixture: &mut Fixture, offer: &Offer) {
    assert_eq!(
        attempt_fill(fixture, offer),
        WriteResult::Refused(Refusal::ExpiryUnconfirmed { leg_index: None })
    );
    assert_eq!(get_offer_status(fixture, offer), OfferStatus::Open);
}

fn restart_with_clock_offset(fixture: &mut Fixture, offset_ms: i64) {
    fixture.cluster.step_all_clocks(offset_ms);
    fixture.cycle_cluster_power();
    fixture.wait_until_healthy();
    fixture.run_for(3 * SECOND);
}

#[test]
fn step_of_all_clocks_is_reported_and_expires_no_offer_and_no_id() {
    for offset_ms in [YEAR_MS, -YEAR_MS] {
        run_scenario(|fixture| {
            let (offer, request) = (post_expiring_offer(fixture, 60_000), commit_timed_post(fixture));
            let expected = fixture.execute_write(&request, None);
            fixture.cluster.step_all_clocks(offset_ms);
            fixture.run_for(3 * SECOND);
            assert_eq!(count_clock_problems(fixture), 3);
            // The previous leader restarts with the wrong time, and is outvoted.
            fixture.change_leader();
            commit_timed_post(fixture);
            fixture.cluster.step_all_clocks(0);
            fixture.run_for(3 * SECOND);
            commit_timed_post(fixture);
            assert_eq!(fixture.execute_write(&request, None), expected);
            assert_eq!(
                (get_offer_status(fixture, &offer), count_clock_problems(fixture)),
                (OfferStatus::Open, 0)
            );
            let offer = post_expiring_offer(fixture, 1_000);
            fixture.run_for(2 * SECOND);
            assert_eq!(get_offer_status(fixture, &offer), OfferStatus::Expired);
        });
    }
}

fn assert_short_step_expires_no_offer(fixture: &mut Fixture) {
    let offer = post_expiring_offer(fixture, 60_000);
    fixture.cluster.step_all_clocks(YEAR_MS);
    fixture.run_for(3 * SECOND);
    fixture.cluster.step_all_clocks(0);
    assert_eq!(get_offer_status(fixture, &offer), OfferStatus::Open, "the step expired the offer");
}

#[test]
fn step_expires_no_offer_after_sequencers_started_with_fast_clocks_one_at_a_time() {
    run_scenario(|fixture| {
        for sequencer in fixture.list_sequencers() {
            let machine_id = fixture.cluster.map.nodes[&sequencer].machine_id;
            fixture.cluster.clock_offsets_ms.insert(machine_id, 2 * YEAR_MS);
            fixture.cycle_power([sequencer]);
            fixture.wait_until_healthy();
            fixture.run_for(SECOND);
            fixture.cluster.clock_offsets_ms.insert(machine_id, 0);
            fixture.run_for(2 * SECOND);
        }
        assert_short_step_expires_no_offer(fixture);
    });
}

#[test]
fn log_time_approaches_clocks_that_stay_ahead() {
    run_scenario(|fixture| {
        let offer = post_expiring_offer(fixture, 22_000);
        fixture.cluster.step_all_clocks(2_000);
        fixture.run_for(21 * SECOND);
        assert_eq!(get_offer_status(fixture, &offer), OfferStatus::Expired);
    });
}

#[test]
fn step_across_a_restart_deletes_no_history_and_disables_no_id() {
    run_configured_scenario(
        |config| config.settings.fill_retention_ms = 30 * DAY_MS,
        |fixture| {
            let request = commit_timed_post(fixture);
            let expected = fixture.execute_write(&request, None);
            let cancelled = fixture.cancel_first_offer();
            fixture.run_for(SECOND);
            restart_with_clock_offset(fixture, YEAR_MS);
            fixture.cluster.step_all_clocks(0);
            commit_timed_post(fixture);
            assert_eq!(fixture.execute_write(&request, None), expected);
            assert_eq!(fixture.cancel_first_offer(), cancelled);
        },
    );
}

#[test]
fn id_horizon_that_is_a_year_ahead_recovers_and_no_deleted_id_is_executed_again() {
    run_configured_scenario(
        |config| (config.settings.id_retention_ms, config.settings.shard_memtable_bytes) = (4_000, 2_048),
        |fixture| {
            let request = commit_timed_post(fixture);
            let posted_at = fixture.cluster.get_true_time();
            fixture.post_offers(150);
            restart_with_clock_offset(fixture, YEAR_MS);
            fixture.run_for(6 * SECOND);
            let expired = WriteResult::Unknown(UnknownCause::IdExpired);
            let early_request = create_timed_post(fixture);
            assert_eq!(fixture.execute_write(&early_request, None), expired);
            fixture.cluster.step_all_clocks(0);
            fixture.run_for(2 * SECOND);
            commit_timed_post(fixture);
            // The clocks return to the time at which the deleted id was new.
            let elapsed_ms = fixture.cluster.get_true_time() - posted_at;
            fixture.cluster.step_all_clocks(-2_000 - elapsed_ms as i64);
            fixture.run_for(2 * SECOND);
            assert_eq!(fixture.execute_write(&request, None), expired);
        },
    );
}

#[test]
fn log_time_returns_to_corrected_clocks_and_reopens_no_offer() {
    run_scenario(|fixture| {
        restart_with_clock_offset(fixture, YEAR_MS);
        confirm_time(fixture);
        fixture.intercept_messages(MessageFate::Drop, |envelope| {
            matches!(envelope.message, Message::ExpiryDue(_))
        });
        let due_offer = post_expiring_offer(fixture, 30 * DAY_MS);
        let Offer { member_id, offer_id, .. } = due_offer;
        let fill = fixture.workload.create_request(Operation::Fill { member_id, offer_id, quantity: 1 });
        assert_eq!(expect_rejection(fixture.execute_write(&fill, None)), RejectionReason::OfferClosed);
        assert_eq!(get_offer_status(fixture, &due_offer), OfferStatus::Expired);
        fixture.cluster.step_all_clocks(0);
        fixture.run_for(3 * SECOND);
        assert_eq!(count_clock_problems(fixture), 3);

        fixture.run_for(60 * SECOND);
        assert_eq!(count_clock_problems(fixture), 0);
        assert_eq!(expect_rejection(fixture.execute_write(&fill, None)), RejectionReason::OfferClosed);
        fixture.change_leader();
        assert_eq!(expect_rejection(fixture.execute_write(&fill, None)), RejectionReason::OfferClosed);
        let new_offer = post_expiring_offer(fixture, 30 * DAY_MS);
        fixture.cluster.clear_faults();
        fixture.run_for(3 * SECOND);
        assert_eq!(get_offer_status(fixture, &new_offer), OfferStatus::Open);
    });
}

#[test]
fn offer_that_is_posted_just_after_the_clocks_are_corrected_expires_on_time() {
    run_scenario(|fixture| {
        for is_confirmed in [false, true] {
            restart_with_clock_offset(fixture, YEAR_MS);
            if is_confirmed {
                confirm_time(fixture);
            }
            fixture.cluster.step_all_clocks(0);
            fixture.run_for(SECOND / 2);
            let offer = post_expiring_offer(fixture, 5_000);
            for expected in [OfferStatus::Open, OfferStatus::Expired] {
                fixture.run_for(4 * SECOND);
                assert_eq!(get_offer_status(fixture, &offer), expected);
            }
        }
    });
}

fn count_member_fills(fixture: &mut Fixture, member_id: MemberId) -> usize {
    let scan = Scan::new(ScanTable::MemberFills(member_id.into()), 100);
    match fixture.execute_read(ReadRequest::Scan { scan, revision: None }, None) {
        Ok(ReadResponse::Scan { items: ScanItems::Fills(fills), .. }) => fills.len(),
        result => panic!("the scan returned {result:?}"),
    }
}

/// Whether a lookup, the member's listing in each order, and the slot's listing of closed offers return `offer`.
fn check_offer_visibility(fixture: &mut Fixture, offer: &Offer) -> [bool; 4] {
    let selection = OfferSelection { includes_closed: true, ..offer.member_id.into() };
    let build_scan = |selection| ReadRequest::Scan {
        scan: Scan::new(ScanTable::MemberOffers(selection), 1),
        revision: None,
    };
    let requests = [
        ReadRequest::Offers { offer_ids: vec![offer.offer_id], revision: None },
        build_scan(selection),
        build_scan(OfferSelection { order: Order::NewestFirst, ..selection }),
        build_scan(OfferSelection { is_closed_in_slot: true, ..selection }),
    ];
    requests.map(|request| match fixture.execute_read(request, None) {
        Ok(
            ReadResponse::Offers { offers, .. } | ReadResponse::Scan { items: ScanItems::Offers(offers), .. },
        ) => offers.iter().any(|listed| listed.offer_id == offer.offer_id),
        result => panic!("the read returned {result:?}"),
    })
}

#[test]
fn closed_offer_expires_after_the_fill_retention_while_its_revision_is_retained() {
    run_configured_scenario(
        |config| (config.settings.fill_retention_ms, config.settings.revision_retention_ms) = (6_000, 65_000),
        |fixture| {
            let offer = fixture.offers[0].clone();
            fixture.cancel_first_offer();
            fixture.run_for(3 * SECOND);
            assert_eq!(check_offer_visibility(fixture, &offer), [true; 4]);
            fixture.run_for(6 * SECOND);
            assert_eq!(check_offer_visibility(fixture, &offer), [false; 4]);
        },
    );
}

/// The clocks are either corrected after they were ahead, or are behind and then corrected.
#[test]
fn log_time_is_set_back_below_the_fill_horizon_and_no_new_fill_expires_early() {
    const RETENTION_MS: u64 = 30_000;
    for (first_offset_ms, second_offset_ms) in [(YEAR_MS, 0), (0, -YEAR_MS)] {
        run_configured_scenario(
            |config| config.settings.fill_retention_ms = RETENTION_MS,
            |fixture| {
                let expired_offer = fixture.offers[0].clone();
                fixture.cancel_first_offer();
                restart_with_clock_offset(fixture, first_offset_ms);
                fixture.run_for((RETENTION_MS + 2_000) * MILLISECOND);
                fixture.cluster.step_all_clocks(second_offset_ms);
                fixture.run_for(SECOND);
                let clock_time = fixture.cluster.get_true_time().saturating_add_signed(second_offset_ms);
                let offer = post_offer_until(fixture, clock_time + 30 * DAY_MS);
                let Offer { member_id, offer_id, .. } = offer;
                fixture.run_for(SECOND);
                assert_eq!(get_offer_status(fixture, &offer), OfferStatus::Open, "the new offer has expired");
                let fill =
                    fixture.workload.create_request(Operation::Fill { member_id, offer_id, quantity: 1 });
                let fill = WriteRequest { request_id: uuid::Uuid::from_u128(7).into(), ..fill };
                let expected = expect_commit(fixture.execute_write(&fill, None));
                for _ in 0..2 {
                    fixture.commit_operation(Operation::Cancel { member_id, offer_id });
                    fixture.change_leader();
                    fixture.wait_until_healthy();
                }

                fixture.cluster.step_all_clocks(0);
                fixture.run_for(SECOND);
                restart_with_clock_offset(fixture, 0);
                assert_eq!(expect_commit(fixture.execute_write(&fill, None)), expected);
                assert_eq!(count_member_fills(fixture, member_id), 1);
                fixture.commit_operation(Operation::Cancel { member_id, offer_id });
                let cancel = fixture.build_cancel();
                let cancel = fixture.workload.create_request(cancel);
                assert_eq!(
                    expect_rejection(fixture.execute_write(&cancel, None)),
                    RejectionReason::OfferNotFound
                );
                let offer_ids = vec![expired_offer.offer_id, offer_id];
                let result = fixture.execute_read(ReadRequest::Offers { offer_ids, revision: None }, None);
                let Ok(ReadResponse::Offers { offers, .. }) = result else {
                    panic!("the read returned {result:?}")
                };
                assert_eq!(Vec::from_iter(offers.iter().map(|offer| offer.offer_id)), [offer_id]);

                // The fill ages only once the clocks have reached the time from which the log was set back.
                fixture.run_for((RETENTION_MS + 2_000) * MILLISECOND);
                assert_eq!(count_member_fills(fixture, member_id), usize::from(first_offset_ms > 0));
            },
        );
    }
}

#[test]
fn delayed_messages_of_followers_do_not_delay_the_log_time() {
    run_scenario(|fixture| {
        let leader = fixture.list_sequencers()[0];
        fixture.intercept_messages(MessageFate::DeliverAndHold, move |envelope| {
            envelope.to == leader && matches!(envelope.message, Message::Sequencer(_))
        });
        fixture.run_for(100 * MILLISECOND);
        let delayed = fixture.cluster.network.take_held_messages();
        let run_step = |fixture: &mut Fixture| {
            delayed.iter().for_each(|envelope| fixture.cluster.deliver_message(envelope.clone()));
            fixture.run_for(MILLISECOND / 10);
        };
        (0..500).for_each(|_| run_step(fixture));
        let (sent_at, request_index) = (fixture.cluster.get_true_time(), fixture.submit_proposal(None));
        (0..200).for_each(|_| run_step(fixture));
        let Effect::Receipt(receipt) = expect_commit(fixture.wait_for_result(request_index)).effect else {
            panic!("a loop returned no receipt")
        };
        assert!(
            receipt.committed_at + 3 >= sent_at,
            "committed_at {}, sent_at {sent_at}",
            receipt.committed_at
        );
    });
}

#[test]
fn step_across_a_restart_deletes_no_revocation() {
    run_scenario(|fixture| {
        let expires_at = fixture.cluster.get_true_time() + 30 * DAY_MS;
        for token_id in ["1", "2"] {
            let command = AdminCommand::RevokeToken { token_id: token_id.into(), expires_at };
            fixture.execute_read(ReadRequest::Admin(command), None).unwrap();
            fixture.run_for(SECOND);
            restart_with_clock_offset(fixture, YEAR_MS);
        }
        assert_eq!(Vec::from_iter(fixture.cluster.map.revocations.tokens.keys()), ["1", "2"]);
    });
}
