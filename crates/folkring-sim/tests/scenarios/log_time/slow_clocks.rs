//! Clocks that step back.

use folkring_book::{Offer, OfferStatus, Operation, RejectionReason, WriteRequest};
use folkring_sim::{CrashKind, MILLISECOND, SECOND};

use super::jumps::assert_log_time_is_near;
use super::{
    DAY_MS, assert_expiry_unconfirmed, attempt_fill, confirm_time, count_member_fills, get_offer_status,
    post_expiring_offer, post_offer_until, post_quantity_until, restart_with_clock_offset,
};
use crate::fixture::{expect_commit, expect_rejection, run_configured_scenario, run_scenario};

#[test]
fn one_wrong_clock_and_one_stopped_sequencer_change_no_expiry() {
    // Index 0 is the leader.
    for (wrong_index, stopped_index) in [(0, 1), (1, 2), (1, 0)] {
        for offset_ms in [-3_600_000, 3_600_000] {
            run_scenario(|fixture| {
                let offer = post_expiring_offer(fixture, 20_000);
                let sequencers = fixture.list_sequencers();
                let machine_id = fixture.cluster.map.nodes[&sequencers[wrong_index]].machine_id;
                fixture.cluster.clock_offsets_ms.insert(machine_id, offset_ms);
                fixture.run_for(SECOND);
                fixture.cluster.crash_node(sequencers[stopped_index], CrashKind::PowerLoss);
                let Offer { member_id, offer_id, .. } = offer;
                let fill = Operation::Fill { member_id, offer_id, quantity: 1 };
                fixture.run_for(18_500 * MILLISECOND);
                assert_eq!(get_offer_status(fixture, &offer), OfferStatus::Open);
                fixture.run_for(700 * MILLISECOND);
                let fill = fixture.workload.create_request(fill);
                assert_eq!(
                    expect_rejection(fixture.execute_write(&fill, None)),
                    RejectionReason::OfferClosed
                );
            });
        }
    }
}

#[test]
fn period_without_a_leader_counts_with_one_slow_clock_and_one_stopped_sequencer() {
    for paused_index in [0, 1] {
        run_scenario(|fixture| {
            let Offer { member_id, offer_id, .. } = post_expiring_offer(fixture, 10_000);
            let sequencers = fixture.list_sequencers();
            let machine_id = fixture.cluster.map.nodes[&sequencers[1]].machine_id;
            fixture.cluster.clock_offsets_ms.insert(machine_id, -3_600_000);
            fixture.cluster.crash_node(sequencers[2], CrashKind::PowerLoss);
            fixture.run_for(SECOND);
            fixture.cluster.set_paused(sequencers[paused_index], true);
            // Its entry commits only in the next term.
            fixture.submit_proposal(None);
            fixture.run_for(9_200 * MILLISECOND);
            fixture.cluster.set_paused(sequencers[paused_index], false);
            let fill = fixture.workload.create_request(Operation::Fill { member_id, offer_id, quantity: 1 });
            assert_eq!(expect_rejection(fixture.execute_write(&fill, None)), RejectionReason::OfferClosed);
        });
    }
}

#[test]
fn fill_from_a_standstill_of_the_log_time_does_not_expire_when_that_ends() {
    run_configured_scenario(
        |config| config.settings.fill_retention_ms = 12_000,
        |fixture| {
            fixture.run_for(13 * SECOND);
            fixture.cluster.step_all_clocks(-3_600_000);
            fixture.run_for(15 * SECOND);
            let (operation, member_id) = (fixture.build_fill(1), fixture.offers[0].member_id);
            fixture.commit_operation(operation);
            fixture.cluster.step_all_clocks(0);
            for expected_count in [1, 0] {
                fixture.run_for(8 * SECOND);
                assert_eq!(count_member_fills(fixture, member_id), expected_count);
            }
        },
    );
}

#[test]
fn correction_of_slow_clocks_expires_no_new_fill_and_no_new_id() {
    const RETENTION_MS: u64 = 20_000;
    run_configured_scenario(
        |config| {
            (config.settings.fill_retention_ms, config.settings.id_retention_ms) =
                (RETENTION_MS, RETENTION_MS)
        },
        |fixture| {
            fixture.run_for(2 * SECOND);
            fixture.cluster.step_all_clocks(-3 * DAY_MS as i64);
            fixture.run_for(SECOND);
            // This expiry makes the leader set the log time back at once.
            let expires_at = fixture.cluster.get_true_time() - DAY_MS;
            let Offer { member_id, offer_id, .. } = post_offer_until(fixture, expires_at);
            fixture.run_for((RETENTION_MS + 5_000) * MILLISECOND);
            let clock_time = fixture.cluster.get_true_time() - 3 * DAY_MS;
            let uuid = uuid::Builder::from_unix_timestamp_millis(clock_time, &[0; 10]).into_uuid();
            let fill = fixture.workload.create_request(Operation::Fill { member_id, offer_id, quantity: 1 });
            let fill = WriteRequest { request_id: uuid.into(), ..fill };
            let expected = expect_commit(fixture.execute_write(&fill, None));

            fixture.cluster.step_all_clocks(0);
            fixture.run_for(RETENTION_MS / 2 * MILLISECOND);
            assert_eq!(count_member_fills(fixture, member_id), 1, "the fill expired early");
            assert_eq!(expect_commit(fixture.execute_write(&fill, None)), expected);
            fixture.run_for(RETENTION_MS * MILLISECOND);
            assert_eq!(count_member_fills(fixture, member_id), 0);
        },
    );
}

#[test]
fn log_time_resumes_when_clocks_that_were_slow_at_the_start_are_corrected() {
    // The log time stands still, is set back for a post, or is set back after a minute.
    for (has_post, slow_duration_s) in [(false, 20), (true, 20), (false, 65)] {
        run_scenario(|fixture| {
            let offer = post_quantity_until(
                fixture,
                2,
                fixture.cluster.get_true_time() + (slow_duration_s + 20) * 1_000,
            );
            restart_with_clock_offset(fixture, -(DAY_MS as i64));
            if has_post {
                post_offer_until(fixture, fixture.cluster.get_true_time() - 60_000);
            }
            fixture.run_for(slow_duration_s * SECOND);
            fixture.cluster.step_all_clocks(0);
            let lifetime_ms = offer.expires_at.unwrap() - fixture.cluster.get_true_time();
            fixture.run_for((lifetime_ms - 1_000) * MILLISECOND);
            expect_commit(attempt_fill(fixture, &offer));
            fixture.run_for(2 * SECOND);
            // The sequencers cannot tell the return from a rewind from a wrong forward step.
            if has_post || slow_duration_s > 60 {
                assert_expiry_unconfirmed(fixture, &offer);
                assert_log_time_is_near(fixture, 0);
                confirm_time(fixture);
                fixture.run_for(SECOND);
            }
            let status = get_offer_status(fixture, &offer);
            assert_eq!(
                status,
                OfferStatus::Expired,
                "has_post is {has_post}, slow_duration_s is {slow_duration_s}"
            );
        });
    }
}

#[test]
fn sequencers_that_restarted_after_a_rewind_fill_no_expired_offer_once_their_clocks_are_corrected() {
    run_scenario(|fixture| {
        let offer = post_expiring_offer(fixture, 80_000);
        fixture.cluster.step_all_clocks(-(DAY_MS as i64));
        fixture.run_for(63 * SECOND);
        restart_with_clock_offset(fixture, -(DAY_MS as i64));
        fixture.cluster.step_all_clocks(0);
        fixture.run_for(20 * SECOND);
        assert_expiry_unconfirmed(fixture, &offer);
        assert_log_time_is_near(fixture, 0);
    });
}

#[test]
fn log_time_regains_a_short_standstill_at_once() {
    run_scenario(|fixture| {
        fixture.cluster.step_all_clocks(-4_000);
        fixture.run_for(3 * SECOND);
        fixture.cluster.step_all_clocks(0);
        fixture.run_for(SECOND);
        assert_log_time_is_near(fixture, 0);
    });
}

/// The log stands still for 20 s, and then only two sequencers vote. The clock of one of them takes `offsets_ms` in turn, and that
/// sequencer starts again with the first if `restarts` is set.
fn assert_downtime_is_no_jump(restarts: bool, offsets_ms: &[i64]) {
    run_scenario(|fixture| {
        let offer = post_expiring_offer(fixture, 10_000);
        let sequencers = fixture.list_sequencers();
        let (wrong, right) = (sequencers[0], sequencers[1]);
        for &node_id in &sequencers[usize::from(!restarts)..] {
            fixture.cluster.crash_node(node_id, CrashKind::Kill);
        }
        fixture.run_for(20 * SECOND);
        let machine_id = fixture.get_machine(wrong);
        for &offset_ms in offsets_ms {
            fixture.cluster.clock_offsets_ms.insert(machine_id, offset_ms);
            fixture.cluster.restart_node(wrong);
            fixture.run_for(500 * MILLISECOND);
        }
        fixture.cluster.restart_node(right);
        fixture.run_for(10 * SECOND);
        assert!(fixture.cluster.map.extension.time_jump.is_none(), "the downtime counts as a jump");
        assert_eq!(get_offer_status(fixture, &offer), OfferStatus::Expired);
    });
}

#[test]
fn briefly_slow_clock_does_not_turn_downtime_into_a_jump_while_a_sequencer_is_down() {
    // An offset of 20 s puts the clock at the log time.
    for offset_ms in [-600_000, -20_000] {
        for restarts in [true, false] {
            assert_downtime_is_no_jump(restarts, &[0, offset_ms, 0]);
        }
    }
}

/// The two sequencers see the same as if the second had started during a wrong forward step of all clocks.
#[test]
#[should_panic(expected = "the downtime counts as a jump")]
fn known_issue_start_with_a_slow_clock_turns_downtime_into_a_jump_while_a_sequencer_is_down() {
    assert_downtime_is_no_jump(true, &[-600_000, 0]);
}
