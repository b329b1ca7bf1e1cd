//! Raises the planned load to what clients ask for, so that spare machines become capacity.
//!
//! A *surge* is a load that has lasted for about 15 s. It adds every role but storage, and ends three `rebalance_interval`s after
//! the load has fallen. Storage groups are never removed, so the plan itself follows only a load that has lasted that long.
//! Requests that grow the book cannot last, so a bulk import changes nothing.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use folkring_topology::RoleCounts;
use folkring_wire::map::{Load, REPLICA_COUNT};
use folkring_wire::status::NodeLoad;
use folkring_wire::{ClusterMap, NodeId, Settings};

const SUSTAINED_PERIOD_COUNT: usize = 3;
const SURGE_PERIODS_PER_INTERVAL: u32 = 12;
/// The plan stays while the load is below this percentage of it. The reserve covers that.
const TOLERATED_PERCENT: u64 = 115;
/// If the machines cannot carry the whole increase, it is reduced in this many steps.
const INCREASE_STEP_COUNT: u64 = 8;

/// Each field is present in the runs that end one of its periods.
#[derive(Clone, Copy, Default)]
pub(crate) struct Demand {
    sustained: Option<Load>,
    /// The highest surge of the last `rebalance_interval`s, and whether this leader has observed all of them.
    peak: Option<(Load, bool)>,
}

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct DemandMeter {
    long_periods: PeriodMeter,
    short_periods: PeriodMeter,
    surges: VecDeque<Load>,
}

impl DemandMeter {
    /// Call it once per run.
    pub fn measure_demand(
        &mut self,
        settings: &Settings,
        map: &ClusterMap,
        get_load: impl Fn(NodeId) -> Option<NodeLoad>,
    ) -> Demand {
        let (step, period) = (settings.health_interval(), settings.rebalance_interval());
        let list_loads =
            || map.nodes.keys().filter_map(|&node_id| Some((node_id, get_load(node_id)?))).collect();
        let mut sustained = self.long_periods.advance_time(step, period, list_loads);
        // The offers of a moving slot count twice.
        sustained
            .iter_mut()
            .filter(|_| !map.slot_moves.is_empty())
            .for_each(|load| load.open_offer_count = 0);
        // A period needs several reports of each node.
        let short_period = (period / SURGE_PERIODS_PER_INTERVAL).max(settings.health_timeout());
        let surge_count = SUSTAINED_PERIOD_COUNT * period.div_duration_f64(short_period).ceil() as usize;
        let peak = self.short_periods.advance_time(step, short_period, list_loads).map(|surge| {
            let surge = Load { open_offer_count: 0, ..surge };
            self.surges.push_front(surge);
            self.surges.truncate(surge_count);
            let peak = self.surges.iter().fold(surge, |peak, &other| peak.combine_with(other, u64::max));
            (peak, self.surges.len() == surge_count)
        });
        Demand { sustained, peak }
    }
}

#[derive(Default, serde::Serialize, serde::Deserialize)]
struct PeriodMeter {
    /// Of the current period.
    duration: Duration,
    /// At its start.
    node_loads: BTreeMap<NodeId, NodeLoad>,
    periods: VecDeque<Load>,
}

impl PeriodMeter {
    /// At the end of a period, returns the least load of the recent ones, once there are enough of them.
    fn advance_time(
        &mut self,
        step: Duration,
        period: Duration,
        list_loads: impl Fn() -> BTreeMap<NodeId, NodeLoad>,
    ) -> Option<Load> {
        self.duration += step;
        if self.duration < period {
            return None;
        }
        let duration = std::mem::take(&mut self.duration);
        let previous_loads = std::mem::replace(&mut self.node_loads, list_loads());
        // The first period has no request rate.
        if previous_loads.is_empty() {
            return None;
        }
        let (mut total, mut added_offer_count) = (NodeLoad::default(), 0);
        for (node_id, load) in &self.node_loads {
            let previous = previous_loads.get(node_id).unwrap_or(load);
            total.request_count += load.request_count.saturating_sub(previous.request_count);
            added_offer_count += load.open_offer_count as i64 - previous.open_offer_count as i64;
            total.open_offer_count += load.open_offer_count;
            total.feed_count += load.feed_count;
        }
        let request_count =
            total.request_count.saturating_sub(added_offer_count.max(0) as u64 / REPLICA_COUNT as u64);
        self.periods.push_front(Load {
            requests_per_s: (request_count as f64 / duration.as_secs_f64()) as u64,
            open_offer_count: total.open_offer_count / REPLICA_COUNT as u64,
            feed_count: total.feed_count,
        });
        self.periods.truncate(SUSTAINED_PERIOD_COUNT);
        let least = self.periods.iter().copied().reduce(|left, right| left.combine_with(right, u64::min));
        least.filter(|_| self.periods.len() == SUSTAINED_PERIOD_COUNT)
    }
}

/// `base`, with the values of `other` that exceed it by more than the tolerance.
fn raise_load(base: Load, other: Load) -> Load {
    base.combine_with(other, |base, other| if other * 100 > base * TOLERATED_PERCENT { other } else { base })
}

pub(crate) fn follow_demand(map: &mut ClusterMap, Demand { sustained, peak }: Demand) {
    let planned = map.layout().plan.load;
    let set_plan = |map: &mut ClusterMap, load| map.extension.layout.plan.load = load;
    if let Some(load) = sustained.and_then(|sustained| find_feasible_load(map, planned, sustained, set_plan))
    {
        tracing::info!(?planned, ?sustained, ?load, "raising the planned load");
        set_plan(map, load);
        map.extension.is_growth_pending = true;
    }
    let Some((peak, is_complete)) = peak else { return };
    let needed = map.layout().plan.load.combine_with(peak, u64::max);
    map.extension.surge_load.take_if(|surge| is_complete && raise_load(needed, *surge) != needed);
    let set_surge = |map: &mut ClusterMap, load| map.extension.surge_load = Some(load);
    if let Some(load) = find_feasible_load(map, map.get_expected_load(), peak, set_surge) {
        tracing::info!(?planned, ?peak, ?load, "following a surge of the load");
        set_surge(map, load);
    }
}

/// The highest load from `current` toward `target` for which spare machines suffice. Without them a higher plan would only take
/// machines from one busy job for another.
fn find_feasible_load(
    map: &ClusterMap,
    current: Load,
    target: Load,
    set_load: impl Fn(&mut ClusterMap, Load),
) -> Option<Load> {
    let loads = (1..=INCREASE_STEP_COUNT).rev().map(|step_count| {
        let interpolate =
            |from: u64, to: u64| from + to.saturating_sub(from) * step_count / INCREASE_STEP_COUNT;
        raise_load(current, current.combine_with(target, interpolate))
    });
    loads.take_while(|&load| load != current).find(|&load| {
        let mut candidate = map.clone();
        set_load(&mut candidate, load);
        RoleCounts::new(&candidate).overcommit == 1.0
    })
}
