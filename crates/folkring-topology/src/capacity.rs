//! The capacity model: how many nodes of each job a load needs on the given machines.
//!
//! A job gets the fewest nodes with which each stays within its machine's packet, CPU and memory budgets, with a third
//! in reserve. If the machines are too few for that, standby proxies are omitted, roles share machines, and all budgets
//! are *overcommitted* by the least factor with which the nodes fit.
//!
//! For example, clients exchange 48,000 packets/s with the write gateways during a burst at scale 1. One core handles
//! 3,500, of which the ticks take 820, so 18 gateways are needed.

use folkring_wire::map::{Load, Plan, REPLICA_COUNT};
use folkring_wire::{ClusterMap, Role};

use crate::costs::{Costs, PEAK_FACTOR};
use crate::width::plan_width;
use crate::{CACHE_COPY_COUNT, Width, compute_voter_count};

const ZONE_COUNT: usize = REPLICA_COUNT;
const OVERCOMMIT_PRECISION: f64 = 1.01;
const MAX_OVERCOMMIT: f64 = 1e6;
/// Half of the 4 GiB that a core is assumed to have; the rest is for old versions, buffers and the page cache.
const OFFER_BYTES_PER_CORE: f64 = (2_u64 << 30) as f64;
const BYTES_PER_OFFER: f64 = 200.0;
/// For each want after the first.
const BYTES_PER_WANT: f64 = 5.0;
/// The cores that a node with one thread can use, because the kernel handles its packets on another.
const SERIAL_CORE_COUNT: usize = 2;
/// What each of those cores lets a leader carry with its bursts. See `journal/scale-twenty-on-real-machines.md`.
const LEADER_SCALE_PER_CORE: u64 = 10;
/// The cores that a gateway, or the replicas of a storage machine, can use.
const PARALLEL_CORE_COUNT: usize = 4;
/// The feed relays of one zone that subscribe to the stripes, if no zone relay is above them.
pub(crate) const MAX_FEED_ROOT_COUNT: usize = 2;
/// Each further replica on a core costs it wakeups, and a single one is no faster.
const SHARDS_PER_CORE: usize = 2;

/// Which machines run the roles other than gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sharing {
    /// Each node has its own machine, except that the nodes of a storage group share theirs.
    None,
    /// These roles share this many machines of each zone. The other machines run gateways.
    Partial { machines_per_zone: usize },
    /// They use all machines. Each machine also runs a gateway, which takes both writes and feeds.
    Full,
}

#[derive(Clone, Debug, PartialEq)]
pub struct RoleCounts {
    pub width: Width,
    /// A storage group is three machines with the same shards.
    pub storage_group_count: usize,
    /// For a new group, unless the operator gives the shard count.
    pub shards_per_group: usize,
    pub active_proxy_count: usize,
    pub standby_proxy_count: usize,
    /// With 0, every gateway takes writes.
    pub write_gateway_count: usize,
    /// The relays of one zone at each level of its tree, from the top. Storage relays cut the slices of the machine logs.
    pub storage_relay_levels: Vec<usize>,
    /// Zone relays carry the proxies' projection of the log.
    pub zone_relay_levels: Vec<usize>,
    /// Feed relays carry the gateways' projection of the log.
    pub feed_relay_levels: Vec<usize>,
    /// With stripes, frame relays carry the encoded feed to the feed gateways, and only write gateways receive the log.
    pub frame_relay_levels: Vec<usize>,
    pub sharing: Sharing,
    /// 1 if the machines carry the planned load with the whole reserve, and 1.5 if they carry it with none.
    pub overcommit: f64,
}

#[derive(Clone, Copy)]
pub(crate) struct Model {
    plan: Plan,
    pub want_count: usize,
    width: Width,
    pub machine_count: usize,
    /// Of the median machine.
    pub core_count: usize,
    voter_count: usize,
    /// Storage groups are never removed, and each needs a machine of every zone.
    min_group_count: usize,
    max_group_count: usize,
}

impl Model {
    pub fn new(map: &ClusterMap, width: Width) -> Self {
        let (mut core_counts, mut zone_sizes) = (Vec::new(), [0; ZONE_COUNT]);
        for machine_id in map.list_machines_in_service() {
            core_counts.push(map.get_core_count(machine_id));
            zone_sizes[usize::from(map.machines[&machine_id].zone)] += 1;
        }
        core_counts.sort_unstable();
        Self {
            plan: Plan { load: map.get_expected_load(), ..map.layout().plan },
            want_count: map.wide().plan.want_count.unwrap_or(1),
            width,
            machine_count: core_counts.len(),
            core_count: core_counts[(core_counts.len() - 1) / 2],
            voter_count: compute_voter_count(map),
            min_group_count: map.layout().storage_group_count.max(1),
            max_group_count: zone_sizes.into_iter().min().unwrap_or(0),
        }
    }

    pub fn count_serial_cores(&self) -> usize {
        self.core_count.min(SERIAL_CORE_COUNT)
    }

    pub fn build_costs(&self, overcommit: f64) -> Costs {
        Costs::new(self.plan.load, self.want_count, self.width, overcommit)
    }

    fn get_bytes_per_offer(&self) -> f64 {
        BYTES_PER_OFFER + BYTES_PER_WANT * (self.want_count - 1) as f64
    }

    /// Returns the counts, and whether the machines have enough cores for them if all roles share all machines.
    fn count_roles(&self, overcommit: f64) -> (RoleCounts, bool) {
        let Self { plan, width, machine_count, core_count, voter_count, .. } = *self;
        let (serial_cores, parallel_cores) = (self.count_serial_cores(), core_count.min(PARALLEL_CORE_COUNT));
        let [serial_budget, parallel_budget] =
            [serial_cores, parallel_cores].map(|count| count as f64 * overcommit);
        let costs = self.build_costs(overcommit);

        // Memory cannot be overcommitted beyond its reserve.
        let offer_bytes = plan.load.open_offer_count as f64
            * self.get_bytes_per_offer()
            * (PEAK_FACTOR / overcommit).max(1.0);
        let memory_group_count = (offer_bytes / OFFER_BYTES_PER_CORE / core_count as f64).ceil() as usize;
        let group_count = costs.build_storage().count_nodes(parallel_budget).max(memory_group_count);
        let group_count = plan
            .storage_group_count
            .unwrap_or(group_count.min(self.max_group_count))
            .max(self.min_group_count);
        let writer_count =
            plan.write_gateway_count.unwrap_or(costs.build_write_gateway().count_nodes(parallel_budget));
        let reader_count = costs.build_feed_gateway().count_nodes(parallel_budget);
        let proxy = costs.build_proxy(writer_count, group_count);
        let proxy_count = proxy.count_nodes(serial_budget).min(costs.compute_max_proxy_count(serial_budget));
        // A proxy uses one stripe and a gateway one proxy, so the busiest of each has the quotient of the counts, rounded up.
        let divisor = if (ZONE_COUNT..=proxy_count).contains(&width.stripe_count) {
            width.stripe_count
        } else {
            ZONE_COUNT
        };
        let proxy_count = plan.proxy_count.unwrap_or(proxy_count.next_multiple_of(divisor));
        // A write gateway that does not follow the log costs little more than its machine.
        let writer_count = match plan.write_gateway_count {
            None if !width.write_gateways_follow_log => writer_count.next_multiple_of(proxy_count),
            _ => writer_count,
        };

        // Every request waits for these roles, so machines that they share are filled only by about half.
        let commit_utilization = costs.build_sequencer(proxy_count, group_count).sum_utilization(voter_count)
            + costs.build_storage().sum_utilization(group_count) * ZONE_COUNT as f64
            + proxy.sum_utilization(proxy_count)
            + costs.build_cache(proxy_count).sum_utilization(width.partition_count) * CACHE_COPY_COUNT as f64
            + costs.build_log_server(proxy_count, group_count, 1).sum_utilization(width.stripe_count)
                * ZONE_COUNT as f64;
        let commit_cores = (1.9 * commit_utilization / overcommit).ceil() as usize;
        let mut storage_relay_levels = costs.plan_storage_relays(group_count, serial_budget);
        storage_relay_levels.retain(|_| width.stripe_count == 0);
        let dedicated_count = voter_count
            + count_relays(&storage_relay_levels)
            + group_count * ZONE_COUNT
            + proxy_count
            + width.count_nodes();
        let shared_count = (commit_cores.div_ceil(core_count))
            .max(voter_count.max(group_count * ZONE_COUNT).max(proxy_count))
            .next_multiple_of(ZONE_COUNT);

        let plan_relays = |standby_count, edge_count, has_feed_gateways: bool| {
            // With stripes, the caches subscribe to those.
            let cache_count = match width {
                Width { partition_count: 0, .. } => proxy_count + standby_count,
                Width { stripe_count: 0, partition_count, .. } => partition_count * CACHE_COPY_COUNT,
                _ => 0,
            };
            let idle_count = if width.write_gateways_follow_log { 0 } else { writer_count };
            let fan_outs @ [_, feed_fan_out] = costs.compute_fan_outs(serial_budget);
            let plan_log_relays = |edge_count, count_gateways: &dyn Fn(usize) -> usize| {
                plan_log_relays(fan_outs, voter_count - 1, cache_count, edge_count, count_gateways)
            };
            // Of the machines that are left, about one in `feed_fan_out` becomes a relay.
            let [zone_levels, feed_levels] =
                plan_log_relays(usize::saturating_sub(edge_count, idle_count), &|count| {
                    count - count / feed_fan_out
                });
            if width.stripe_count == 0 || feed_levels.is_empty() || !has_feed_gateways {
                return [zone_levels, feed_levels, Vec::new()];
            }
            let follower_count = writer_count - idle_count;
            let [zone_levels, feed_levels] =
                plan_log_relays(follower_count, &|_| follower_count.div_ceil(ZONE_COUNT));
            let used_count = writer_count + count_relays(&zone_levels) + count_relays(&feed_levels);
            let machines_per_zone = edge_count.saturating_sub(used_count).div_ceil(ZONE_COUNT);
            let frame_levels =
                plan_frame_relays(costs.compute_frame_fan_outs(serial_budget), machines_per_zone);
            [zone_levels, feed_levels, frame_levels]
        };
        let gateway_count = writer_count.max(ZONE_COUNT) + reader_count.max(ZONE_COUNT);
        let try_layout = |commit_machine_count: usize, standby_count| {
            let levels = plan_relays(
                standby_count,
                machine_count.checked_sub(commit_machine_count + standby_count)?,
                true,
            );
            let used_count = commit_machine_count + standby_count + count_relays(&levels.concat());
            let sharing = match commit_machine_count < dedicated_count {
                true => Sharing::Partial { machines_per_zone: used_count / ZONE_COUNT },
                false => Sharing::None,
            };
            (used_count + gateway_count <= machine_count).then_some((sharing, standby_count, levels))
        };
        let separate_layout = (try_layout(dedicated_count, proxy_count.min(ZONE_COUNT))
            .filter(|_| overcommit == 1.0))
        .or_else(|| try_layout(dedicated_count, 0))
        .or_else(|| try_layout(shared_count, 0));
        let required_cores = commit_cores + (writer_count + reader_count) * parallel_cores;
        let (sharing, standby_proxy_count, [zone_relay_levels, feed_relay_levels, frame_relay_levels]) =
            separate_layout.unwrap_or_else(|| (Sharing::Full, 0, plan_relays(0, machine_count, false)));
        // A relay that shares a machine would only move the load to another role on the write path.
        storage_relay_levels.retain(|_| sharing == Sharing::None);
        let derived_writer_count = if sharing == Sharing::Full { 0 } else { writer_count.max(ZONE_COUNT) };
        let counts = RoleCounts {
            width,
            storage_group_count: group_count,
            shards_per_group: SHARDS_PER_CORE * parallel_cores,
            active_proxy_count: plan.proxy_count.unwrap_or(proxy_count.min(machine_count)),
            standby_proxy_count,
            write_gateway_count: plan.write_gateway_count.unwrap_or(derived_writer_count),
            storage_relay_levels,
            zone_relay_levels,
            feed_relay_levels,
            frame_relay_levels,
            sharing,
            overcommit,
        };
        (counts, required_cores <= machine_count * core_count)
    }
}

impl RoleCounts {
    /// The counts for the plan of `map`, on its machines in service.
    pub fn new(map: &ClusterMap) -> Self {
        Self::with_width(map, plan_width(map))
    }

    pub(crate) fn with_width(map: &ClusterMap, width: Width) -> Self {
        let model = Model::new(map, width);
        // A gateway delays the other nodes of a machine with one core, so there it is a last resort.
        let may_share_fully =
            model.core_count > 1 || model.count_roles(MAX_OVERCOMMIT).0.sharing == Sharing::Full;
        let does_fit = |overcommit| {
            let (counts, has_enough_cores) = model.count_roles(overcommit);
            counts.sharing != Sharing::Full || (may_share_fully && has_enough_cores)
        };
        let (mut low, mut high) = (1.0, if does_fit(1.0) { 1.0 } else { MAX_OVERCOMMIT });
        while high > low * OVERCOMMIT_PRECISION {
            let middle = f64::sqrt(low * high);
            *if does_fit(middle) { &mut high } else { &mut low } = middle;
        }
        model.count_roles(high).0
    }
}

/// What the layout of `map` sustains with a third in reserve, by the model. It is at most the planned request rate.
pub fn estimate_capacity(map: &ClusterMap) -> Load {
    let counts = RoleCounts::new(map);
    let model @ Model { plan, core_count, min_group_count, .. } = Model::new(map, counts.width);
    let offer_bytes = (min_group_count * core_count) as f64 * OFFER_BYTES_PER_CORE / PEAK_FACTOR;
    // Any sequencer can become the leader, which no further machine relieves.
    let core_counts = map.list_nodes(Role::Sequencer).map(|id| map.get_core_count(map.nodes[&id].machine_id));
    let leader_load =
        Load::from_scale(LEADER_SCALE_PER_CORE * core_counts.fold(SERIAL_CORE_COUNT, usize::min) as u64);
    Load {
        requests_per_s: ((plan.load.requests_per_s as f64 / counts.overcommit) as u64)
            .min(leader_load.requests_per_s),
        open_offer_count: (offer_bytes / model.get_bytes_per_offer()) as u64,
        feed_count: (plan.load.feed_count as f64 / counts.overcommit) as u64,
    }
}

/// The relays of all zones.
pub(crate) fn count_relays(levels: &[usize]) -> usize {
    levels.iter().sum::<usize>() * ZONE_COUNT
}

/// The levels of zone relays and of feed relays. `proxy_count` proxies or caches are below the former, and `edge_count` machines
/// are available for relays and for gateways that follow the log. `count_gateways` gives those gateways of one zone from its
/// machines without zone relays.
fn plan_log_relays(
    [log_fan_out, feed_fan_out]: [usize; 2],
    follower_count: usize,
    proxy_count: usize,
    edge_count: usize,
    count_gateways: &dyn Fn(usize) -> usize,
) -> [Vec<usize>; 2] {
    // A follower needs the other half of its budget for Raft and for the storage machines.
    if proxy_count + edge_count <= follower_count * (log_fan_out / 2) {
        return Default::default();
    }
    let (proxy_count, edge_count) = (proxy_count.div_ceil(ZONE_COUNT), edge_count.div_ceil(ZONE_COUNT));
    if proxy_count == 0 {
        return [Vec::new(), list_levels(count_gateways(edge_count), feed_fan_out, MAX_FEED_ROOT_COUNT)];
    }
    if proxy_count + edge_count <= 1 + log_fan_out {
        return [vec![1], Vec::new()];
    }
    let zone_levels = list_levels(proxy_count, log_fan_out, 1);
    let root_count = log_fan_out.saturating_sub(*zone_levels.get(1).unwrap_or(&proxy_count)).max(1);
    let edge_count = edge_count.saturating_sub(zone_levels.iter().sum());
    let feed_levels = list_levels(count_gateways(edge_count), feed_fan_out, root_count);
    [zone_levels, feed_levels]
}

/// The levels of the fewest frame relays of one zone that supply the gateways on its other `machine_count` machines.
/// There is one root, because each costs every log server its packets.
fn plan_frame_relays([root_fan_out, fan_out]: [usize; 2], machine_count: usize) -> Vec<usize> {
    let list_all_levels = |gateway_count| match gateway_count <= fan_out {
        true => vec![1],
        false => [vec![1], list_levels(gateway_count, fan_out, root_fan_out)].concat(),
    };
    let covers_machines = |&gateway_count: &usize| {
        gateway_count + list_all_levels(gateway_count).iter().sum::<usize>() >= machine_count
    };
    list_all_levels((0..machine_count).find(covers_machines).unwrap_or(0))
}

/// The sizes of the levels above `leaf_count` leaves, from a top level of at most `max_root_count` nodes.
fn list_levels(leaf_count: usize, fan_out: usize, max_root_count: usize) -> Vec<usize> {
    let mut levels = vec![leaf_count.div_ceil(fan_out).max(1)];
    while levels[0] > max_root_count {
        levels.insert(0, levels[0].div_ceil(fan_out));
    }
    levels
}
