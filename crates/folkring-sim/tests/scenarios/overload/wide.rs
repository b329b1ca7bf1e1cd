//! The overload scenarios again, with two stripes and two cache partitions. `journal/wide-scenarios.md` explains the few that are missing.

use crate::fixture::force_wide_layout;

macro_rules! repeat_scenarios {
    ($($module:path { $($name:ident),* $(,)? })*) => {
        $($(
            #[test]
            fn $name() {
                use $module as scenarios;
                force_wide_layout(scenarios::$name);
            }
        )*)*
    };
}

repeat_scenarios! {
    crate::overload {
        overloaded_leader_serves_cancels_and_recovers_within_a_second,
        overloaded_proxies_serve_cancels_and_recover_within_a_second,
        saturated_gateway_refuses_writes_in_its_intake_and_serves_cancels,
        credits_delay_no_write_of_a_burst_during_an_election,
        aggressive_retries_do_not_multiply_the_work_of_a_distant_cluster,
        queue_stays_short_when_the_capacity_falls_below_the_ordinary_load,
        repeated_stalls_do_not_reduce_the_later_throughput,
    }
    crate::overload::changes {
        second_slow_leader_is_replaced_although_it_is_busy,
        second_leader_with_20_ms_of_extra_delay_is_replaced_although_it_is_busy,
        no_write_needs_a_retry_while_half_of_the_slots_move,
        no_write_needs_a_retry_while_a_slot_move_saturates_the_replicas,
    }
    crate::overload::faults {
        leader_with_a_saturated_link_is_replaced_before_any_write_fails,
        leader_that_fails_during_a_burst_costs_at_most_100_ms,
        load_that_saturates_any_leader_causes_at_most_one_handover,
        leader_with_a_growing_delay_is_replaced_once_whatever_its_cpu_load,
        gateways_resend_nothing_while_the_shards_do_not_sync,
        credits_delay_few_writes_when_the_planned_load_starts_on_machines_that_stall,
    }
    crate::overload::lost_domains {
        learner_replaces_a_live_voter_only_when_it_no_longer_lags,
        new_leader_selects_no_write_gateway_in_a_lost_zone,
    }
    crate::overload::saturation {
        saturated_gateways_reduce_the_backlog_of_a_burst,
        slow_saturated_gateways_keep_their_credits,
    }
    crate::overload::takeovers {
        leader_that_dies_pauses_or_is_cut_off_costs_at_most_100_ms,
        leader_whose_packets_become_60_ms_late_is_replaced_without_a_refusal,
        leader_that_stalls_for_250_ms_in_every_second_is_replaced_once,
        stall_of_about_one_timeout_costs_at_most_100_ms,
        stalls_that_recur_under_every_leader_cause_few_takeovers,
        dead_node_is_replaced_although_stalls_end_each_term_before_the_replacement_delay,
        pauses_between_writes_cause_no_suspicion,
        follower_that_catches_up_does_not_suspect_the_leader,
        noisy_machines_and_distant_zones_cause_no_storm_of_takeovers,
        busy_leader_whose_commits_become_slow_causes_no_refusal,
        proxy_that_dies_or_pauses_keeps_the_p99_within_150_ms,
        two_followers_that_fail_together_cost_at_most_200_ms,
        zone_that_fails_costs_at_most_200_ms_and_its_return_no_refusal,
    }
}

/// The path then takes 240 ms. The writes travel in convoys, between which the leader is idle, so it uses 70 to 87% of its capacity.
#[test]
#[should_panic(expected = "less than 90% of the capacity")]
fn known_issue_bulk_load_leaves_capacity_unused_at_a_round_trip_of_60_ms() {
    force_wide_layout(|| {
        // One run can be lucky.
        let rate = [56, 60, 64].map(super::measure_bulk_rate).into_iter().min().unwrap();
        assert!(rate >= 3_900, "rate {rate} is less than 60% of the capacity");
        assert!(rate >= super::MIN_OVERLOAD_RATE, "rate {rate} is less than 90% of the capacity");
    });
}

/// The path then takes more than 300 ms, which the credits take for a queue.
#[test]
#[should_panic(expected = "less than the ordinary load")]
fn known_issue_credits_limit_the_ordinary_load_at_a_round_trip_of_150_ms() {
    force_wide_layout(|| {
        let rate = super::run_distant_cluster(150).get_commits_per_s(2_500..5_000);
        assert!(rate >= 3_800, "rate {rate} is less than the ordinary load");
    });
}

#[test]
#[should_panic(expected = "the backlog lasts")]
fn known_issue_backlog_of_a_burst_beyond_the_leaders_capacity_lasts_more_than_a_second() {
    force_wide_layout(super::faults::backlog_of_a_burst_beyond_the_leaders_capacity_is_gone_within_a_second);
}

/// A proxy measures its stalls by the clock samples of the log, and a wide one follows no log.
#[test]
#[should_panic(expected = "still has a proxy under the first leader")]
fn known_issue_controller_keeps_a_proxy_that_stalls_without_stolen_time() {
    force_wide_layout(super::lost_domains::new_leader_activates_no_proxy_that_its_predecessor_found_slow);
}
