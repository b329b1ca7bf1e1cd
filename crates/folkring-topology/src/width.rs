//! Chooses the parts of the wide path that a planned load needs. `journal/wide-layouts.md` has the source of each constant.

use folkring_wire::ClusterMap;
use folkring_wire::map::{MAX_PARTITION_COUNT, MAX_STRIPE_COUNT, REPLICA_COUNT, ServiceState};

use crate::RoleCounts;
use crate::capacity::{MAX_FEED_ROOT_COUNT, Model};

// When each part is used. A scale is per core that a node with one thread can use, and counts only as far as the machines
// could carry it inline.
/// Above this, the leader and the followers no longer keep up with the whole log.
const MAX_INLINE_SCALE: f64 = 4.5;
/// Above this, the proxies spend more on following the whole log than partitions cost.
const MAX_CACHED_SCALE: f64 = 7.5;
/// Above this, following it takes more than half of a write gateway's budget.
const MAX_FILTERED_SCALE: f64 = 12.0;
/// A running cluster keeps a part down to this share of the threshold at which it was added.
const NARROWING_FACTOR: f64 = 0.8;

// The memory of the caches.
/// The default of `proxy_cache_bytes`. A larger book needs partitions.
const MAX_CACHE_BYTES: f64 = (2_560_u64 << 20) as f64;
/// Of that, what the partitions are planned to fill.
const CACHE_FILL_FACTOR: f64 = 0.8;
const CACHE_BYTES_PER_OFFER: f64 = 39.0;
/// Twice what a want takes if the offer's limits are equal.
const CACHE_BYTES_PER_WANT: f64 = 4.0;
/// Caches take at most one in this many of the cluster's cores.
const CORES_PER_CACHE: usize = 4;
/// They are in different zones. A proxy asks one, and the other if that is late.
pub const CACHE_COPY_COUNT: usize = 2;

// The work at scale 1, from which `costs` derives the counts. Loads are in cores.
/// The candidates that proxies send to the leader, or to the log servers of one zone.
pub(crate) const CANDIDATE_MEGABYTES_PER_S: f64 = 3.6;
/// Extracting the keys of those bodies, and building and slicing their transactions.
pub(crate) const LOG_SERVER_LOAD: f64 = 0.04;
/// A part, and the share of a delayed acknowledgement.
pub(crate) const PACKETS_PER_PART: f64 = 1.5;
/// The requests at all proxies, if those have no cache of their own.
pub(crate) const PARTITIONED_PROXY_LOAD: f64 = 0.2;
/// The lookups, with their replies.
pub(crate) const LOOKUP_MEGABYTES_PER_S: f64 = 6.9;
/// Answering those lookups.
pub(crate) const LOOKUP_LOAD: f64 = 0.03;
/// Without the gateways' stale filters, their own work, that of the proxies and the lookups grow by these factors.
pub(crate) const UNFILTERED_GATEWAY_FACTOR: f64 = 1.2;
pub(crate) const UNFILTERED_PROXY_FACTOR: f64 = 1.35;
pub(crate) const UNFILTERED_LOOKUP_FACTOR: f64 = 1.6;
/// With stripes, the tick that the leader derives grows by this much with each unit of scale.
pub(crate) const STRIPED_TICK_MS: f64 = 2.7;

/// The counts of stripes, partitions, proxies and storage groups depend on each other, and settle in this many rounds.
const ROUND_COUNT: usize = 3;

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

/// Whether `map` has the planned stripes and partitions, and no others.
pub fn has_planned_width(map: &ClusterMap) -> bool {
    let wide = map.wide();
    let mut states =
        wide.stripes.values().map(|spec| spec.state).chain(wide.partitions.values().map(|spec| spec.state));
    states.all(|state| state == ServiceState::Open) && Width::from_map(map) == plan_width(map)
}

/// The stripes and the partitions that `map` has or is about to have.
fn count_current_parts(map: &ClusterMap) -> [usize; 2] {
    let stripe_count = map.wide().stripes.len() - map.list_stripes(ServiceState::Draining).count();
    let partition_counts =
        [ServiceState::Joining, ServiceState::Open].map(|state| map.list_partitions(state).count());
    [stripe_count, partition_counts.into_iter().find(|&count| count > 0).unwrap_or(0)]
}

/// The operator's counts, and for the others those that the planned load needs.
pub(crate) fn plan_width(map: &ClusterMap) -> Width {
    let (plan, load, model) = (map.wide().plan, map.get_expected_load(), Model::new(map, Width::INLINE));
    let [current_stripe_count, current_partition_count] = count_current_parts(map);
    let serial_cores = model.count_serial_cores() as f64;
    let scale =
        load.get_request_scale() / RoleCounts::with_width(map, Width::INLINE).overcommit / serial_cores;
    let exceeds = |value, limit, is_used| value > limit * if is_used { NARROWING_FACTOR } else { 1.0 };
    let book_bytes = load.open_offer_count as f64
        * (CACHE_BYTES_PER_OFFER + CACHE_BYTES_PER_WANT * model.want_count as f64);
    let max_partition_count = (model.machine_count * model.core_count / CORES_PER_CACHE / CACHE_COPY_COUNT)
        .min(MAX_PARTITION_COUNT);
    let needs_stripes = exceeds(scale, MAX_INLINE_SCALE, current_stripe_count > 0);
    let needs_partitions = max_partition_count > 1
        && (exceeds(scale, MAX_CACHED_SCALE, current_partition_count > 0)
            || exceeds(book_bytes, MAX_CACHE_BYTES, current_partition_count > 0));
    let needs_filters = !exceeds(scale, MAX_FILTERED_SCALE, !map.wide().write_gateways_follow_log);
    let apply_plan = |stripe_count: usize, partition_count: usize| {
        let partition_count =
            plan.cache_partition_count.unwrap_or(partition_count * usize::from(needs_partitions));
        Width {
            stripe_count: plan.stripe_count.unwrap_or(stripe_count * usize::from(needs_stripes)),
            partition_count,
            write_gateways_follow_log: partition_count == 0
                || plan.write_gateways_follow_log.unwrap_or(needs_filters),
        }
    };
    let memory_partition_count = (book_bytes / MAX_CACHE_BYTES / CACHE_FILL_FACTOR).ceil() as usize;
    let mut width = apply_plan(1, 1);
    for _ in (0..ROUND_COUNT).filter(|_| needs_stripes || needs_partitions) {
        let RoleCounts { overcommit, active_proxy_count, storage_group_count, .. } =
            RoleCounts::with_width(map, width);
        let (costs, budget) = (Model::new(map, width).build_costs(overcommit), serial_cores * overcommit);
        let log_server = costs.build_log_server(active_proxy_count, storage_group_count, MAX_FEED_ROOT_COUNT);
        let partition_count =
            costs.build_cache(active_proxy_count).count_nodes(budget).max(memory_partition_count);
        width = apply_plan(
            log_server.count_nodes(budget).min(MAX_STRIPE_COUNT),
            partition_count.min(max_partition_count),
        );
    }
    // Other ranges make every cache copy the book again, so a surplus remains until it is half of the nodes.
    let keep_surplus =
        |count: usize, current: usize| if (count..2 * count).contains(&current) { current } else { count };
    apply_plan(
        keep_surplus(width.stripe_count, current_stripe_count),
        keep_surplus(width.partition_count, current_partition_count),
    )
}
