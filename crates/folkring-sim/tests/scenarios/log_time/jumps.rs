//! Forward jumps of all clocks that the elapsed time does not explain.

use folkring_book::{
    Effect, MemberId, Offer, OfferStatus, OfferTerms, Operation, Proposal, Put, Refusal, RejectionReason,
    WriteResult,
};
use folkring_sim::{SECOND, Simulation, SimulationConfig, Workload};

use super::{
    DAY_MS, YEAR_MS, assert_expiry_unconfirmed, assert_short_step_expires_no_offer, attempt_fill,
    confirm_time, count_problems, get_offer_status, post_expiring_offer, post_offer_until,
    post_quantity_until, restart_with_clock_offset,
};
use crate::fixture::{Fixture, expect_commit, expect_rejection, run_configured_scenario, run_scenario};

const MINUTE_MS: i64 = 60_000;

fn has_jump(fixture: &Fixture) -> bool {
    fixture.cluster.map.extension.time_jump.is_some()
}

/// Clears a loop, and compares its `committed_at` with the true time plus `offset_ms`.
#[track_caller]
pub fn assert_log_time_is_near(fixture: &mut Fixture, offset_ms: i64) {
    let offers = fixture.post_offers(3);
    let Effect::Receipt(receipt) =
        fixture.commit_operation(Operation::Propose(Workload::create_proposal(&offers, 1)))
    else {
        panic!("a loop returned no receipt")
    };
    let (actual, expected) =
        (receipt.committed_at, fixture.cluster.get_true_time().saturating_add_signed(offset_ms));
    assert!(actual.abs_diff(expected) < 1_000, "committed_at is {actual}, expected {expected}");
}

/// Gives the second leg of the fixture's loop an offer that expires in 30 days.
fn create_expiring_loop(fixture: &mut Fixture) -> (Offer, Proposal) {
    let expires_at = Some(fixture.cluster.get_true_time() + 30 * DAY_MS);
    let terms = OfferTerms { expires_at, ..Workload::create_terms(fixture.offers[1].member_id, 100) };
    let Effect::Offer(offer) = fixture.commit_operation(Operation::Post(terms)) else { unreachable!() };
    fixture.offers[1] = offer.clone();
    (offer, Workload::create_proposal(&fixture.offers, 10))
}

fn step_running_clocks(fixture: &mut Fixture, offset_ms: i64) {
    fixture.cluster.step_all_clocks(offset_ms);
    fixture.run_for(SECOND);
}

#[test]
fn loop_is_refused_during_a_jump_and_clears_once_the_clocks_are_corrected() {
    type SetOffset = fn(&mut Fixture, i64);
    let (step, restart): (SetOffset, SetOffset) = (step_running_clocks, restart_with_clock_offset);
    for (begin_jump, log_offset_ms, end_jump) in
        [(restart, YEAR_MS, step), (restart, YEAR_MS, restart), (step, 0, step), (step, 0, restart)]
    {
        run_scenario(|fixture| {
            let (offer, proposal) = create_expiring_loop(fixture);
            let cancelled = post_expiring_offer(fixture, 30 * DAY_MS);
            let later = post_quantity_until(fixture, 3, fixture.cluster.get_true_time() + 400 * DAY_MS);
            let requests = [false, true].map(|dry_run| {
                fixture.workload.create_request(Operation::Propose(Proposal { dry_run, ..proposal.clone() }))
            });
            begin_jump(fixture, YEAR_MS);
            for phase in ["start", "failover", "restart"] {
                match phase {
                    "failover" => _ = fixture.change_leader(),
                    "restart" => fixture.cycle_cluster_power(),
                    _ => {}
                }
                fixture.wait_until_healthy();
                fixture.run_for(SECOND);
                for request in &requests {
                    let expected = WriteResult::Refused(Refusal::ExpiryUnconfirmed { leg_index: Some(1) });
                    assert_eq!(fixture.execute_write(request, None), expected, "after the {phase}");
                }
                assert_eq!(count_problems(fixture, "confirm-time"), 1, "after the {phase}");
                assert_log_time_is_near(fixture, log_offset_ms);
                expect_commit(attempt_fill(fixture, &later));
            }
            let Offer { member_id, offer_id, .. } = cancelled;
            fixture.commit_operation(Operation::Cancel { member_id, offer_id });
            let statuses = [&offer, &cancelled].map(|offer| get_offer_status(fixture, offer));
            assert_eq!(statuses, [OfferStatus::Open, OfferStatus::Cancelled]);

            end_jump(fixture, 0);
            assert!(!has_jump(fixture));
            expect_commit(fixture.execute_write(&requests[0], None));
            assert_log_time_is_near(fixture, 0);
        });
    }
}

#[test]
fn first_write_after_a_start_or_a_step_fills_no_offer_inside_the_jump() {
    for is_restarted in [true, false] {
        run_scenario(|fixture| {
            let (_, proposal) = create_expiring_loop(fixture);
            fixture.cluster.step_all_clocks(YEAR_MS);
            match is_restarted {
                true => fixture.cycle_power(fixture.list_sequencers()),
                // A majority has seen the step when the leader has heard from one follower.
                false => _ = fixture.post_offers(1),
            }
            let request = fixture.workload.create_request(Operation::Propose(proposal));
            let result = fixture.execute_write(&request, None);
            assert!(
                matches!(result, WriteResult::Refused(_) | WriteResult::Unknown(_)),
                "the loop gave {result:?}"
            );
        });
    }
}

#[test]
fn offers_inside_a_jump_expire_when_an_operator_confirms_it() {
    for begin_jump in [restart_with_clock_offset, step_running_clocks] {
        run_scenario(|fixture| {
            let offer = post_expiring_offer(fixture, 30 * DAY_MS);
            begin_jump(fixture, YEAR_MS);
            assert_expiry_unconfirmed(fixture, &offer);
            confirm_time(fixture);
            fixture.run_for(SECOND);
            assert_eq!((get_offer_status(fixture, &offer), has_jump(fixture)), (OfferStatus::Expired, false));
            assert_log_time_is_near(fixture, YEAR_MS);
            // The command is idempotent, and does not confirm a later jump.
            confirm_time(fixture);
            step_running_clocks(fixture, 2 * YEAR_MS);
            assert!(has_jump(fixture));
        });
    }
}

/// Downtime of less than an hour stands for most of that hour.
#[test]
fn offers_inside_a_jump_expire_when_it_has_lasted_for_an_hour() {
    run_scenario(|fixture| {
        let offer = post_expiring_offer(fixture, 30 * DAY_MS);
        restart_with_clock_offset(fixture, YEAR_MS);
        restart_with_clock_offset(fixture, YEAR_MS + 60 * MINUTE_MS - 20_000);
        assert_expiry_unconfirmed(fixture, &offer);
        fixture.cluster.accept_clock_offset();
        fixture.run_for(15 * SECOND);
        assert_eq!((get_offer_status(fixture, &offer), has_jump(fixture)), (OfferStatus::Expired, false));

        fixture.cluster.step_all_clocks(0);
        fixture.run_for(SECOND);
        let offer = post_expiring_offer(fixture, 30 * DAY_MS);
        expect_commit(attempt_fill(fixture, &offer));
        assert_log_time_is_near(fixture, 0);
        assert_short_step_expires_no_offer(fixture);
    });
}

#[test]
fn small_step_is_confirmed_after_ten_times_its_size() {
    run_scenario(|fixture| {
        let offer = post_expiring_offer(fixture, 5_000);
        step_running_clocks(fixture, 6_000);
        assert_expiry_unconfirmed(fixture, &offer);
        for (duration_s, expected) in [(55, true), (6, false)] {
            fixture.run_for(duration_s * SECOND);
            assert_eq!(has_jump(fixture), expected);
        }
        assert_log_time_is_near(fixture, 6_000);
    });
}

#[test]
fn downtime_of_less_than_an_hour_is_no_jump() {
    run_scenario(|fixture| {
        let offer = post_expiring_offer(fixture, 50 * MINUTE_MS as u64);
        restart_with_clock_offset(fixture, 59 * MINUTE_MS);
        assert_eq!((get_offer_status(fixture, &offer), has_jump(fixture)), (OfferStatus::Expired, false));
    });
}

#[test]
fn offer_expires_during_a_jump_if_the_elapsed_time_or_terms_from_after_the_jump_say_so() {
    run_configured_scenario(
        // The scan needs several steps for the older offers.
        |config| config.settings.shard_step_count = 1,
        |fixture| {
            let early = post_expiring_offer(fixture, 8_000);
            let older_offers = [(); 10].map(|()| post_expiring_offer(fixture, YEAR_MS as u64 + 8_000));
            restart_with_clock_offset(fixture, YEAR_MS);
            let newer = post_offer_until(fixture, older_offers[9].expires_at.unwrap() + 1);
            let inside = post_expiring_offer(fixture, 30 * DAY_MS);
            fixture.cluster.accept_clock_offset();
            fixture.run_for(8 * SECOND);
            for offer in [&early, &newer] {
                assert_eq!(get_offer_status(fixture, offer), OfferStatus::Expired);
                assert_eq!(expect_rejection(attempt_fill(fixture, offer)), RejectionReason::OfferClosed);
            }
            [&older_offers[0], &inside]
                .into_iter()
                .for_each(|offer| assert_expiry_unconfirmed(fixture, offer));
        },
    );
}

#[test]
fn downtime_that_remains_of_a_corrected_jump_still_needs_its_hour() {
    run_scenario(|fixture| {
        let [inside, later] = [1, 30].map(|day_count| post_expiring_offer(fixture, day_count * DAY_MS));
        restart_with_clock_offset(fixture, YEAR_MS);
        step_running_clocks(fixture, 2 * DAY_MS as i64);
        assert_expiry_unconfirmed(fixture, &inside);
        expect_commit(attempt_fill(fixture, &later));
        assert_log_time_is_near(fixture, 2 * DAY_MS as i64);
    });
}

#[test]
fn later_step_to_the_time_of_a_corrected_jump_expires_no_offer() {
    for correct_clocks in [restart_with_clock_offset, step_running_clocks] {
        run_scenario(|fixture| {
            restart_with_clock_offset(fixture, YEAR_MS);
            correct_clocks(fixture, 0);
            assert_short_step_expires_no_offer(fixture);
        });
    }
}

#[test]
fn seconds_that_remain_of_a_corrected_step_count_only_gradually() {
    run_scenario(|fixture| {
        let offer = post_expiring_offer(fixture, 5_000);
        step_running_clocks(fixture, YEAR_MS);
        step_running_clocks(fixture, 4_000);
        assert_eq!((get_offer_status(fixture, &offer), has_jump(fixture)), (OfferStatus::Open, false));
    });
}

#[test]
fn small_jump_ends_when_the_clocks_are_corrected_by_less_than_the_tolerance() {
    run_scenario(|fixture| {
        let offer = post_expiring_offer(fixture, 6_000);
        step_running_clocks(fixture, 5_800);
        assert!(has_jump(fixture));
        step_running_clocks(fixture, 1_000);
        assert!(!has_jump(fixture), "the jump has outlasted the correction");
        expect_commit(attempt_fill(fixture, &offer));
    });
}

#[test]
fn jump_is_a_problem_only_while_an_offer_expires_inside_it() {
    run_scenario(|fixture| {
        post_expiring_offer(fixture, 400 * DAY_MS);
        restart_with_clock_offset(fixture, YEAR_MS);
        assert_eq!((has_jump(fixture), count_problems(fixture, "")), (true, 0));
        post_expiring_offer(fixture, 30 * DAY_MS);
        fixture.run_for(2 * SECOND);
        assert_eq!(count_problems(fixture, "confirm-time"), 1);
    });
}

#[test]
fn put_is_not_refused_by_a_proxy_whose_map_has_an_ended_jump() {
    let correct_clocks: fn(&mut Fixture) = |fixture| fixture.cluster.step_all_clocks(0);
    for end_jump in [correct_clocks, confirm_time] {
        run_configured_scenario(
            // A proxy without a cache does not follow the log, which would bring the map.
            |config| config.settings.proxy_cache_bytes = 0,
            |fixture| {
                let expires_at = Some(fixture.cluster.get_true_time() + 30 * DAY_MS);
                let terms = OfferTerms { expires_at, ..Workload::create_terms(MemberId(999), 1) };
                let put = Operation::Put(Box::new(Put { offer_key: "key".into(), terms, ..Put::default() }));
                fixture.commit_operation(put.clone());
                step_running_clocks(fixture, YEAR_MS);
                let request = fixture.workload.create_request(put);
                let refusal = WriteResult::Refused(Refusal::ExpiryUnconfirmed { leg_index: None });
                assert_eq!(fixture.execute_write(&request, None), refusal);

                end_jump(fixture);
                fixture.wait_until("the jump has ended", |simulation| {
                    simulation.cluster.map.extension.time_jump.is_none()
                });
                assert_ne!(fixture.execute_write(&request, None), refusal);
            },
        );
    }
}

#[test]
fn first_start_has_no_earlier_time_and_so_no_jump() {
    let mut simulation = Simulation::new(SimulationConfig::new(0, 3, 3));
    simulation.cluster.step_all_clocks(YEAR_MS);
    simulation.wait_until_healthy();
    let request_indexes = simulation.submit_expiring_offers(1, 30 * SECOND, 0);
    let Effect::Offer(offer) = expect_commit(simulation.wait_for_result(request_indexes[0])).effect else {
        panic!("a post returned no offer")
    };
    simulation.run_for(SECOND);
    let status = simulation.cluster.log.find_offer(offer.offer_id).unwrap().status;
    assert_eq!((status, simulation.cluster.map.extension.time_jump), (OfferStatus::Expired, None));
    simulation.recover_and_verify();
}
