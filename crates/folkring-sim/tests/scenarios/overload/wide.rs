//! Some of the overload scenarios again, with two stripes and two cache partitions. `FOLKRING_WIDTH=2,2` runs all of them so.

use folkring_wire::Role;

use crate::fixture::force_wide_layout;

#[test]
fn overloaded_leader_serves_cancels_and_recovers_within_a_second() {
    force_wide_layout(|| super::verify_fivefold_load(Role::Sequencer));
}

#[test]
fn bulk_load_uses_most_of_the_capacity_at_a_round_trip_of_60_ms() {
    force_wide_layout(|| assert!(super::measure_bulk_rate(60) >= super::MIN_OVERLOAD_RATE));
}

#[test]
fn repeated_stalls_do_not_reduce_the_later_throughput() {
    force_wide_layout(super::repeated_stalls_do_not_reduce_the_later_throughput);
}
