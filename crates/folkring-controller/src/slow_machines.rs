//! Takes the jobs that no majority covers away from machines that stall or lose packets.
//!
//! Each node's estimate of its own delay is compared with that of a typical machine, by the rule of [`folkring_role::delay`].
//! A slow write gateway or active proxy gives its job to a spare within a few runs. Relays and proxies also move to
//! other machines, but more slowly: that costs a new process, and their users have already routed around them.
//! A majority hides one slow follower of four, so a follower moves only when a second one is slow. Its successor copies
//! the whole log from the leader, so only one moves at a time, and only while the leader has CPU time to spare.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkring_role::Context;
use folkring_role::delay::{COMPARISON_PERIOD, SlownessDetector};
use folkring_role::pacing::SATURATED_LOAD_PERCENT;
use folkring_topology::placement::Placement;
use folkring_topology::{MIN_VOTER_COUNT, Sharing};
use folkring_wire::{ClusterMap, MachineId, NodeId, Role};

/// Processes move only this often, since each move ends a gateway, whose clients must reconnect.
pub(crate) const MOVE_INTERVAL: Duration = Duration::from_secs(20);
const MACHINES_PER_MOVE: usize = 100;
const MAX_LEADER_LOAD_PERCENT: u8 = 60;
const MIN_IMPROVEMENT_FACTOR: u32 = 3;
/// A new map disturbs more than a new route does, so it must gain more.
const MAP_CHANGE_COST: Duration = Duration::from_millis(1);

/// Each with the machine's delay at the previous run.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct MachineDetectors(BTreeMap<MachineId, (SlownessDetector, Duration)>);

impl MachineDetectors {
    /// Call it once per run.
    pub fn find_slow_machines(
        &mut self,
        context: &Context,
        map: &ClusterMap,
        delays: &BTreeMap<MachineId, Duration>,
    ) -> BTreeSet<MachineId> {
        // The machines of a local cluster are one host.
        if map.is_local {
            return BTreeSet::new();
        }
        // Any machine is less prompt when it is busy, so the write gateways are a second reference.
        let write_gateways = map.layout().write_gateways.iter();
        let busy_delays =
            write_gateways.filter_map(|gateway| delays.get(&map.nodes.get(gateway)?.machine_id));
        let typical_delay = compute_median(delays.values())
            .max(compute_median(busy_delays))
            .map(|delay| delay + MAP_CHANGE_COST);
        let period_count =
            context.settings.health_interval().div_duration_f64(COMPARISON_PERIOD).ceil() as u32;
        self.0.retain(|machine_id, _| delays.contains_key(machine_id));
        for (&machine_id, &delay) in delays {
            // A run covers several periods, but one report alone must not decide.
            let (detector, previous_delay) = self.0.entry(machine_id).or_default();
            let lasting_delay = std::mem::replace(previous_delay, delay).min(delay);
            (0..period_count)
                .for_each(|_| detector.compare_delays(context, Some(lasting_delay), typical_delay));
        }
        self.0
            .iter()
            .filter(|(_, (detector, _))| detector.is_slow())
            .map(|(&machine_id, _)| machine_id)
            .collect()
    }
}

fn compute_median<'a>(delays: impl Iterator<Item = &'a Duration>) -> Option<Duration> {
    let mut delays = Vec::from_iter(delays.copied());
    delays.sort_unstable();
    delays.get(delays.len() / 2).copied()
}

pub(crate) fn move_slow_nodes(placement: &mut Placement, assessment: &crate::Assessment) {
    let map = &*placement.map;
    if placement.counts.sharing == Sharing::Full || !map.joining_nodes.is_empty() {
        return;
    }
    // A saturated leader sends the log irregularly, so the nodes' delays then say little about their machines.
    if assessment.leader_load_percent >= SATURATED_LOAD_PERCENT {
        return;
    }
    // The leader's own load raises its estimate, and it hands over by itself if a follower is faster.
    let is_slow = |node_id: NodeId| {
        assessment.leader != Some(node_id)
            && assessment.slow_machines.contains(&map.nodes[&node_id].machine_id)
    };
    let sequencers = Vec::from_iter(map.list_nodes(Role::Sequencer));
    let may_move_sequencer = sequencers.len() > MIN_VOTER_COUNT
        && assessment.leader_load_percent <= MAX_LEADER_LOAD_PERCENT
        && sequencers.iter().filter(|&&node_id| is_slow(node_id)).count() >= 2
        && sequencers.iter().all(|node_id| assessment.healthy_nodes.contains(node_id));
    let is_movable = |role| match role {
        Role::Sequencer => may_move_sequencer,
        _ => matches!(role, Role::Proxy | Role::Relay(_)),
    };
    let mut nodes: Vec<_> = (map.nodes.iter())
        .filter(|&(&node_id, spec)| is_movable(spec.role) && is_slow(node_id))
        .map(|(&node_id, spec)| (node_id, spec.role, spec.machine_id))
        .collect();
    nodes.sort_by_key(|&(_, role, source)| Reverse((role == Role::Sequencer, placement.get_delay(source))));
    nodes.dedup_by(|(_, role, _), _| *role == Role::Sequencer);
    nodes.truncate(map.machines.len().div_ceil(MACHINES_PER_MOVE));
    for (node_id, role, source) in nodes {
        if let Some(host) = placement.select_host(role, Some(node_id))
            && placement.hosts[&host].is_empty()
            && placement.get_delay(host) * MIN_IMPROVEMENT_FACTOR < placement.get_delay(source)
        {
            placement.add_joining_node(host, role, Some(node_id));
        }
    }
}
