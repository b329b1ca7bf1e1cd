//! Chooses the parts of the wide path that a planned load needs. `journal/wide-layouts.md` has the source of each constant.

use folkring_wire::ClusterMap;
use folkring_wire::map::{REPLICA_COUNT, ServiceState};

/// A proxy asks both copies of a partition, and they are in different zones.
pub const CACHE_COPY_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Width {
    /// With 0, the sequencers' log holds the transactions.
    pub stripe_count: usize,
    /// With 0, each proxy follows the log and caches the whole book.
    pub partition_count: usize,
    pub write_gateways_follow_log: bool,
}

impl Width {
    pub const INLINE: Self = Self { stripe_count: 0, partition_count: 0, write_gateways_follow_log: true };

    /// The parts on which the links of `map` can rely. They differ from the planned ones while a cluster widens or narrows.
    pub fn from_map(map: &ClusterMap) -> Self {
        let wide = map.wide();
        Self {
            stripe_count: if wide.striped_zone_count == REPLICA_COUNT { wide.stripes.len() } else { 0 },
            partition_count: map.list_partitions(ServiceState::Open).count(),
            write_gateways_follow_log: wide.write_gateways_follow_log,
        }
    }

    pub(crate) fn count_nodes(self) -> usize {
        self.stripe_count * REPLICA_COUNT + self.partition_count * CACHE_COPY_COUNT
    }
}
