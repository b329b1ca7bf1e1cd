//! Raises the planned load to what clients persistently ask for, so that spare machines become capacity.
//!
//! Storage groups are never removed, so the plan follows the least load of several `rebalance_interval`s. A bulk
//! import, a burst or a short overload therefore changes nothing.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use folkring_topology::RoleCounts;
use folkring_wire::map::{Load, REPLICA_COUNT};
use folkring_wire::status::NodeLoad;
use folkring_wire::{ClusterMap, NodeId};

const SUSTAINED_PERIOD_COUNT: usize = 3;
/// The plan stays while the load is below this percentage of it. The reserve covers that.
const TOLERATED_PERCENT: u64 = 115;
/// If the machines cannot carry the whole increase, it is reduced in this many steps.
const INCREASE_STEP_COUNT: u64 = 8;

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct DemandMeter {
    /// Of each gateway's process, at the end of the last period.
    request_counts: BTreeMap<NodeId, u64>,
    periods: VecDeque<Load>,
}

impl DemandMeter {
    /// Ends a period of `duration`. Returns the least load of the recent periods, once there are enough of them.
    pub fn finish_period(
        &mut self,
        reports: impl Iterator<Item = (NodeId, NodeLoad)>,
        duration: Duration,
    ) -> Option<Load> {
        let previous_counts = std::mem::take(&mut self.request_counts);
        let mut total = NodeLoad::default();
        for (node_id, load) in reports {
            self.request_counts.insert(node_id, load.request_count);
            total.request_count +=
                previous_counts.get(&node_id).map_or(0, |&count| load.request_count.saturating_sub(count));
            total.open_offer_count += load.open_offer_count;
            total.feed_count += load.feed_count;
        }
        // The first period has no request rate.
        if previous_counts.is_empty() {
            return None;
        }
        self.periods.push_front(Load {
            requests_per_s: (total.request_count as f64 / duration.as_secs_f64()) as u64,
            open_offer_count: total.open_offer_count / REPLICA_COUNT as u64,
            feed_count: total.feed_count,
        });
        self.periods.truncate(SUSTAINED_PERIOD_COUNT);
        let least = self.periods.iter().copied().reduce(|left, right| combine_loads(left, right, u64::min));
        least.filter(|_| self.periods.len() == SUSTAINED_PERIOD_COUNT)
    }
}

fn combine_loads(left: Load, right: Load, combine: impl Fn(u64, u64) -> u64) -> Load {
    Load {
        requests_per_s: combine(left.requests_per_s, right.requests_per_s),
        open_offer_count: combine(left.open_offer_count, right.open_offer_count),
        feed_count: combine(left.feed_count, right.feed_count),
    }
}

/// Raises the plan toward `sustained`, as far as spare machines allow. Without them a higher plan would only take
/// machines from one busy job for another.
pub(crate) fn raise_plan(map: &mut ClusterMap, sustained: Load) {
    let planned = map.layout().plan.load;
    for step_count in (1..=INCREASE_STEP_COUNT).rev() {
        let load = combine_loads(planned, sustained, |planned, sustained| {
            let raised = planned + sustained.saturating_sub(planned) * step_count / INCREASE_STEP_COUNT;
            if raised * 100 > planned * TOLERATED_PERCENT { raised } else { planned }
        });
        map.extension.layout.plan.load = load;
        if load != planned && RoleCounts::new(map).overcommit == 1.0 {
            tracing::info!(?planned, ?sustained, ?load, "raising the planned load");
            map.extension.is_growth_pending = true;
            return;
        }
    }
    map.extension.layout.plan.load = planned;
}
