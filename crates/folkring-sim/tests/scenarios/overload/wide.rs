//! Some of the overload scenarios again, with two stripes and two cache partitions. `FOLKRING_WIDTH=2,2` runs all of them so.

use folkring_wire::Role;

use crate::fixture::force_wide_layout;

#[test]
fn overloaded_leader_serves_cancels_and_recovers_within_a_second() {
    force_wide_layout(|| super::verify_fivefold_load(Role::Sequencer));
}

/// The path then takes 240 ms. The writes travel in convoys, between which the leader is idle.
#[test]
#[should_panic(expected = "less than 90% of the capacity")]
fn known_issue_bulk_load_leaves_capacity_unused_at_a_round_trip_of_60_ms() {
    force_wide_layout(|| {
        let rate = super::measure_bulk_rate(60);
        assert!(rate >= 3_900, "rate {rate} is less than 60% of the capacity");
        assert!(rate >= super::MIN_OVERLOAD_RATE, "rate {rate} is less than 90% of the capacity");
    });
}

#[test]
fn repeated_stalls_do_not_reduce_the_later_throughput() {
    force_wide_layout(super::repeated_stalls_do_not_reduce_the_later_throughput);
}
