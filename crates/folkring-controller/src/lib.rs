//! Repairs, grows and rebalances the cluster, by deriving the next map from the current one.
//!
//! All progress is recorded in the map, so a new leader continues where the last one stopped. The controller
//! itself holds only timers, and these start again with each election: after an outage of the whole cluster, no
//! node looks dead. Nothing is removed before its successor has caught up.

mod commands;
mod companions;
mod demand;
mod growth;
pub mod health;
mod migration;
mod replacement;
mod slots;
mod slow_machines;
#[cfg(test)]
mod tests;
pub mod upgrade;
mod width;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use folkring_role::Context;
use folkring_topology::placement::Placement;
use folkring_topology::{Condition, Fitness, align_zones, assign_jobs, assign_links};
use folkring_wire::report::DurableReport;
use folkring_wire::sequencer::entry::AppliedState;
use folkring_wire::status::FIRST_REVISION_GAUGE;
use folkring_wire::{ClusterMap, MachineId, NodeId, Role};

pub use self::commands::execute_command;
use self::health::HealthTable;

/// When more than a quarter of the machines are silent, the likely cause is shared and temporary.
const LARGE_OUTAGE_DELAY_FACTOR: u32 = 3;

pub struct Observations<'a> {
    pub state: &'a AppliedState,
    pub health: &'a HealthTable,
    pub reports: &'a BTreeMap<NodeId, DurableReport>,
    /// Joining replicas whose predecessors have a log or hints that a recovery of the sequencers' log could still need.
    pub waiting_successors: BTreeSet<NodeId>,
    /// By slot: transactions since the controller last reset the counts.
    pub slot_loads: &'a mut [u32],
}

/// The facts from which the planning functions derive a map.
#[derive(Default)]
struct Assessment {
    /// Nodes that serve, and have caught up if they hold data.
    healthy_nodes: BTreeSet<NodeId>,
    /// Nodes that have been healthy, on a machine that is not slow, for half a `MOVE_INTERVAL`.
    proven_nodes: BTreeSet<NodeId>,
    /// Nodes that are not healthy, although they have had the time to report to this leader.
    impaired_nodes: BTreeSet<NodeId>,
    /// Nodes that have been silent for long enough to be replaced.
    dead_nodes: BTreeSet<NodeId>,
    /// Gateways that some clients may not have discovered yet.
    recent_gateways: BTreeSet<NodeId>,
    voters: BTreeSet<NodeId>,
    leader: Option<NodeId>,
    leader_load_percent: u8,
    /// The highest `own_delay` among each machine's nodes.
    machine_delays: BTreeMap<MachineId, Duration>,
    slow_machines: BTreeSet<MachineId>,
    full_replicas: BTreeSet<NodeId>,
    low_space_machines: BTreeSet<MachineId>,
    demand: demand::Demand,
    /// Empty unless a replica is full.
    disk_usage: slots::DiskUsage,
    /// Replicas that durably hold every slot that is moving to their shard.
    installed_replicas: BTreeSet<NodeId>,
    /// The [`FIRST_REVISION_GAUGE`] of each live node of a shard that has a joining node.
    first_revisions: BTreeMap<NodeId, u64>,
    /// See [`Observations::waiting_successors`].
    waiting_successors: BTreeSet<NodeId>,
    width: width::WidthProgress,
}

impl Assessment {
    /// A node that is not yet in `assessed_map` has not started.
    fn get_fitness(&self, assessed_map: &ClusterMap, node_id: NodeId) -> Fitness {
        let spec = assessed_map.nodes.get(&node_id);
        let is_unusable = spec.is_none_or(|spec| self.slow_machines.contains(&spec.machine_id));
        Fitness {
            condition: match &node_id {
                id if is_unusable || self.impaired_nodes.contains(id) => Condition::Impaired,
                id if self.proven_nodes.contains(id) => Condition::Proven,
                id if self.healthy_nodes.contains(id) => Condition::Healthy,
                _ => Condition::Unknown,
            },
            delay: spec
                .and_then(|spec| self.machine_delays.get(&spec.machine_id))
                .copied()
                .unwrap_or(Duration::MAX),
        }
    }
}

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub struct Controller {
    /// Durations add one `health_interval` per run, so a pause of the leader does not count.
    silences: BTreeMap<NodeId, Duration>,
    /// The time for which this leader has seen each gateway in the map.
    #[serde(skip)]
    gateway_ages: BTreeMap<NodeId, Duration>,
    /// The time for which each gateway and proxy has been healthy, on a machine that is not slow.
    fit_durations: BTreeMap<NodeId, Duration>,
    #[serde(skip)]
    width_timers: width::WidthTimers,
    /// The time since most machines were last silent.
    observed_duration: Duration,
    load_duration: Duration,
    demand_meter: demand::DemandMeter,
    move_duration: Duration,
    machine_detectors: slow_machines::MachineDetectors,
    /// The commit index at the previous run. A replica that has not synced it is not caught up.
    previous_index: Option<u64>,
}

/// The input of one run. Planning takes too long for the leader's thread in a large cluster.
pub struct ControllerRun {
    map: Arc<ClusterMap>,
    assessment: Assessment,
    is_move_due: bool,
    /// At the end of a `rebalance_interval`: the load of each slot, and the least load of a hot shard.
    loads: Option<(Vec<u32>, u64)>,
}

impl ControllerRun {
    /// The result still has the version from which it was derived.
    pub fn plan_map(self) -> Option<ClusterMap> {
        let Self { map: current, assessment, is_move_due, loads } = self;
        let mut map = (*current).clone();
        migration::migrate_map(&mut map);
        align_zones(&mut map);
        demand::follow_demand(&mut map, assessment.demand);
        replacement::finish_joins(&mut map, &assessment);
        replacement::remove_surplus_sequencers(&mut map, &assessment);
        let is_usable = |node_id: &NodeId| {
            assessment.healthy_nodes.contains(node_id) && !assessment.full_replicas.contains(node_id)
        };
        let mut placement = Placement::new(&mut map, is_usable, &assessment.dead_nodes);
        placement.machine_delays = assessment.machine_delays.clone();
        placement.leader_machine =
            assessment.leader.and_then(|leader| Some(current.nodes.get(&leader)?.machine_id));
        growth::add_storage_groups(&mut placement, &assessment);
        width::adjust_width(&mut placement, &assessment);
        growth::adjust_stateless_roles(&mut placement);
        growth::add_sequencers(&mut placement);
        replacement::start_replacements(&mut placement, &assessment);
        if is_move_due {
            slow_machines::move_slow_nodes(&mut placement, &assessment);
        }
        let counts = placement.counts;
        companions::adjust_machine_logs(&mut map);
        companions::adjust_gateways(&mut map, &assessment, counts.sharing);
        assign_jobs(&mut map, &counts, is_move_due, |node_id| assessment.get_fitness(&current, node_id));
        slots::finish_moves(&mut map, &assessment);
        slots::fill_empty_shards(&mut map, &assessment);
        if let Some((slot_loads, min_hot_load)) = loads {
            slots::relieve_shards(&mut map, &assessment, &slot_loads, min_hot_load);
        }
        if map.nodes != current.nodes
            || map.machines != current.machines
            || map.joining_nodes != current.joining_nodes
            || map.layout() != current.layout()
            || map.wide() != current.wide()
        {
            tracing::info!(joining_nodes = ?map.joining_nodes, "changing the placement of nodes");
            assign_links(&mut map);
        }
        (map != *current).then_some(map)
    }
}

impl Controller {
    /// Call it once per `health_interval`.
    pub fn prepare_run(&mut self, context: &Context, observations: Observations) -> ControllerRun {
        let (map, settings) = (observations.state.map.clone(), &context.settings);
        self.move_duration += settings.health_interval();
        let is_move_due = self.move_duration >= slow_machines::MOVE_INTERVAL;
        if is_move_due {
            self.move_duration = Duration::ZERO;
        }
        let mut run = ControllerRun {
            map,
            assessment: self.assess_cluster(context, &observations),
            is_move_due,
            loads: None,
        };
        let is_moving = !run.map.slot_moves.is_empty();
        self.load_duration += settings.health_interval();
        if self.load_duration >= settings.rebalance_interval() || is_moving {
            let min_hot_load =
                settings.hot_shard_writes_per_s * self.load_duration.as_millis() as u64 / 1_000;
            run.loads = (!is_moving).then(|| (observations.slot_loads.to_vec(), min_hot_load));
            self.load_duration = Duration::ZERO;
            observations.slot_loads.fill(0);
        }
        run
    }

    fn assess_cluster(&mut self, context: &Context, observations: &Observations) -> Assessment {
        let Observations { state, health, reports, .. } = *observations;
        let previous_index = self.previous_index.replace(state.index()).unwrap_or(state.index());
        let voters = state.membership.list_voters().map(|voter| voter.node_id()).collect();
        let mut assessment = Assessment {
            voters,
            leader: Some(context.node_id),
            leader_load_percent: context.load_percent,
            waiting_successors: observations.waiting_successors.clone(),
            width: self.width_timers.assess_progress(&context.settings, state),
            ..Assessment::default()
        };
        let joining_roles = Vec::from_iter(state.map.joining_nodes.keys().map(|id| state.map.nodes[id].role));
        let previous_silences = std::mem::take(&mut self.silences);
        for (&node_id, spec) in &state.map.nodes {
            let Some(node_health) = health.get_report(context, node_id) else {
                let silence = previous_silences.get(&node_id).copied().unwrap_or_default();
                self.silences.insert(node_id, silence);
                continue;
            };
            // A new node has not measured its machine for as long as the older ones.
            let delay = assessment.machine_delays.entry(spec.machine_id).or_default();
            *delay = node_health.own_delay.max(*delay);
            assessment.low_space_machines.extend(node_health.has_low_disk_space.then_some(spec.machine_id));
            let mut is_healthy = node_health.is_healthy;
            if let Role::Shard(shard_id) = spec.role {
                let Some(report) = reports.get(&node_id) else { continue };
                is_healthy &=
                    report.durable_index >= previous_index && state.holds_owned_slots(shard_id, report);
                assessment.full_replicas.extend(report.is_disk_full.then_some(node_id));
                let is_installed = is_healthy && report.installed_map_version >= state.move_start_version;
                assessment.installed_replicas.extend(is_installed.then_some(node_id));
                if joining_roles.contains(&spec.role) {
                    let mut counters = node_health.decode_status().counters.into_iter();
                    let gauge = counters.find(|(name, _)| name == FIRST_REVISION_GAUGE);
                    assessment.first_revisions.insert(node_id, gauge.map_or(0, |(_, value)| value));
                }
            }
            assessment.healthy_nodes.extend(is_healthy.then_some(node_id));
        }
        let previous_ages = std::mem::take(&mut self.gateway_ages);
        for gateway in state.map.list_nodes(Role::Gateway) {
            let age =
                previous_ages.get(&gateway).copied().unwrap_or_default() + context.settings.health_interval();
            self.gateway_ages.insert(gateway, age);
            assessment.recent_gateways.extend((age < companions::GATEWAY_DISCOVERY_DELAY).then_some(gateway));
        }
        assessment.slow_machines =
            self.machine_detectors.find_slow_machines(context, &state.map, &assessment.machine_delays);
        let get_load = |node_id| Some(health.get_report(context, node_id)?.load);
        assessment.demand = self.demand_meter.measure_demand(&context.settings, &state.map, get_load);
        if !assessment.full_replicas.is_empty() {
            assessment.disk_usage = slots::DiskUsage::new(context, &state.map, health);
        }
        assessment.proven_nodes = self.find_proven_nodes(context, &state.map, &assessment);
        let had_silences = !self.silences.is_empty();
        assessment.dead_nodes = select_dead_nodes(context, &state.map, &mut self.silences);
        self.observed_duration += context.settings.health_interval();
        if had_silences && self.silences.is_empty() {
            self.observed_duration = Duration::ZERO;
        }
        if self.observed_duration > context.settings.health_timeout() {
            let node_ids = state.map.nodes.keys().copied();
            assessment.impaired_nodes =
                node_ids.filter(|id| !assessment.healthy_nodes.contains(id)).collect();
        }
        assessment
    }

    fn find_proven_nodes(
        &mut self,
        context: &Context,
        map: &ClusterMap,
        assessment: &Assessment,
    ) -> BTreeSet<NodeId> {
        let previous_durations = std::mem::take(&mut self.fit_durations);
        for &node_id in &assessment.healthy_nodes {
            let spec = &map.nodes[&node_id];
            if matches!(spec.role, Role::Gateway | Role::Proxy)
                && !assessment.slow_machines.contains(&spec.machine_id)
            {
                let duration = previous_durations.get(&node_id).copied().unwrap_or_default();
                self.fit_durations.insert(node_id, duration + context.settings.health_interval());
            }
        }
        let proven =
            self.fit_durations.iter().filter(|&(_, &duration)| duration >= slow_machines::MOVE_INTERVAL / 2);
        proven.map(|(&node_id, _)| node_id).collect()
    }
}

/// When most machines are silent, the cluster is starting or this leader is cut off, so the time does not count.
fn select_dead_nodes(
    context: &Context,
    map: &ClusterMap,
    silences: &mut BTreeMap<NodeId, Duration>,
) -> BTreeSet<NodeId> {
    let silent_machines: BTreeSet<_> = silences.keys().map(|node_id| map.nodes[node_id].machine_id).collect();
    if silent_machines.len() * 2 > map.machines.len() {
        silences.clear();
    }
    // A longer delay instead would end with the first machines that return, and make the others dead at once.
    let divisor = if silent_machines.len() * 4 > map.machines.len() { LARGE_OUTAGE_DELAY_FACTOR } else { 1 };
    silences.values_mut().for_each(|silence| *silence += context.settings.health_interval() / divisor);
    // With a shorter delay, each new node would be replaced before its first report.
    let delay = context.settings.replacement_delay().max(context.settings.health_timeout());
    silences.iter().filter(|&(_, &silence)| silence >= delay).map(|(&node_id, _)| node_id).collect()
}
