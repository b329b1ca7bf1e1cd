//! The limits of a plan, for a new cluster and for a change of a running one.

use folkring_book::limits::MAX_WANT_COUNT;
use folkring_wire::ClusterMap;
use folkring_wire::map::{MAX_PARTITION_COUNT, MAX_STRIPE_COUNT};

use crate::{TopologyError, Width};

/// Each node takes one of its machine's ports, and there are twice as many caches while their ranges change.
pub(crate) const MAX_WIDE_NODES_PER_MACHINE: usize = 24;

pub fn check_plan(map: &ClusterMap) -> Result<(), TopologyError> {
    let (load, plan) = (map.layout().plan.load, map.wide().plan);
    let [stripe_count, partition_count] =
        [plan.stripe_count, plan.cache_partition_count].map(Option::unwrap_or_default);
    for (name, value, min, max) in [
        ("--requests-per-s", load.requests_per_s, 0, 100_000_000),
        ("--offers", load.open_offer_count, 0, 100_000_000_000),
        ("--feeds", load.feed_count, 0, 1_000_000),
        ("--wants", plan.want_count.unwrap_or(1) as u64, 1, MAX_WANT_COUNT as u64),
        ("--stripes", stripe_count as u64, 0, MAX_STRIPE_COUNT as u64),
        ("--cache-partitions", partition_count as u64, 0, MAX_PARTITION_COUNT as u64),
    ] {
        if !(min..=max).contains(&value) {
            return Err(TopologyError::OutOfRange { name, value, min, max });
        }
    }
    let node_count = Width { stripe_count, partition_count, ..Width::INLINE }.count_nodes();
    let machine_count = map.list_machines_in_service().count();
    if node_count > machine_count * MAX_WIDE_NODES_PER_MACHINE {
        return Err(TopologyError::TooManyWideNodes(node_count, machine_count));
    }
    Ok(())
}
