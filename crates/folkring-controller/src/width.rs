//! Widens and narrows a running cluster, one map per step. See `journal/wide-layouts.md`.
//!
//! ```text
//! stripes:     add as Joining -> switch the consumers, zone by zone -> Open
//!              Draining -> wait until no reader needs its bodies -> switch the consumers back, if it is the last -> remove
//! partitions:  add a set as Joining -> Open, and the previous set Draining -> write gateways stop following the log
//!              Draining -> remove
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkring_topology::Width;
use folkring_topology::placement::Placement;
use folkring_wire::map::ServiceState::{self, Draining, Joining, Open};
use folkring_wire::map::{REPLICA_COUNT, StripeId, WideLayout};
use folkring_wire::sequencer::entry::AppliedState;
use folkring_wire::{ClusterMap, Role, Settings};

use crate::Assessment;
use crate::growth::has_enough_hosts;

#[derive(Default)]
pub(crate) struct WidthTimers {
    previous: WideLayout,
    /// The time since the last step.
    step_age: Duration,
    drains: BTreeMap<StripeId, Drain>,
}

/// The leader orders no body of a stripe once it has committed the map that drains it, but earlier orders can follow that map in
/// the log. An entry that states that the replicas have synced the map was proposed after all of those.
#[derive(Clone, Copy)]
enum Drain {
    /// The log up to `map_index` has that map.
    Started { map_index: u64 },
    /// No order after `last_index` names the stripe. That entry committed at least `age` ago.
    Closed { last_index: u64, age: Duration },
}

#[derive(Default)]
pub(crate) struct WidthProgress {
    /// Every live node has sent a health report since the last step.
    is_step_reported: bool,
    /// Draining stripes whose bodies neither a replica nor a feed can request any more.
    drained_stripes: BTreeSet<StripeId>,
}

impl WidthTimers {
    /// Call it once per run.
    pub fn assess_progress(&mut self, settings: &Settings, state: &AppliedState) -> WidthProgress {
        let map = &state.map;
        self.step_age += settings.health_interval();
        if self.previous != *map.wide() {
            (self.previous, self.step_age) = (map.wide().clone(), Duration::ZERO);
        }
        let resume_index = map.list_shards().map(|id| state.get_resume_indexes(id).all_replicas).min();
        let previous_drains = std::mem::take(&mut self.drains);
        let mut drained_stripes = BTreeSet::new();
        for stripe_id in map.list_stripes(Draining) {
            let drain = match previous_drains.get(&stripe_id).copied() {
                None => Drain::Started { map_index: state.index() },
                Some(Drain::Started { map_index }) if resume_index >= Some(map_index) => {
                    Drain::Closed { last_index: state.index(), age: Duration::ZERO }
                }
                Some(Drain::Closed { last_index, age }) => {
                    let is_drained = age >= settings.revision_retention() && resume_index >= Some(last_index);
                    drained_stripes.extend(is_drained.then_some(stripe_id));
                    Drain::Closed { last_index, age: age + settings.health_interval() }
                }
                Some(drain) => drain,
            };
            self.drains.insert(stripe_id, drain);
        }
        WidthProgress { is_step_reported: self.step_age >= settings.health_timeout(), drained_stripes }
    }
}

/// Whether the links do not rely on the planned parts yet, so that the relays and proxies of the old layout are still needed.
pub(crate) fn is_width_changing(placement: &Placement) -> bool {
    let list_parts =
        |width: Width| [width.stripe_count > 0, width.partition_count > 0, width.write_gateways_follow_log];
    list_parts(Width::from_map(placement.map)) != list_parts(placement.counts.width)
}

pub(crate) fn adjust_width(placement: &mut Placement, assessment: &Assessment) {
    adjust_stripe_count(placement);
    advance_stripes(placement.map, assessment);
    adjust_partitions(placement, assessment);
}

fn are_healthy(map: &ClusterMap, assessment: &Assessment, role: Role) -> bool {
    let mut nodes = map.list_nodes(role).filter(|node_id| !map.joining_nodes.contains_key(node_id));
    nodes.all(|node_id| assessment.healthy_nodes.contains(&node_id))
}

fn remove_nodes(map: &mut ClusterMap, role: Role) {
    map.nodes.retain(|_, spec| spec.role != role);
    map.joining_nodes.retain(|node_id, _| map.nodes.contains_key(node_id));
}

fn set_stripe_state(map: &mut ClusterMap, stripe_id: StripeId, state: ServiceState) {
    map.extension.wide.stripes.get_mut(&stripe_id).expect("stripe_id is in the map").state = state;
}

fn adjust_stripe_count(placement: &mut Placement) {
    let (map, planned_count) = (&*placement.map, placement.counts.width.stripe_count);
    let active_stripes = Vec::from_iter(map.list_stripes(Open).chain(map.list_stripes(Joining)));
    let mut draining_stripes = Vec::from_iter(map.list_stripes(Draining)).into_iter();
    for &stripe_id in active_stripes.iter().skip(planned_count) {
        set_stripe_state(placement.map, stripe_id, Draining);
    }
    for _ in active_stripes.len()..planned_count {
        if let Some(stripe_id) = draining_stripes.next() {
            set_stripe_state(placement.map, stripe_id, Joining);
        } else if has_enough_hosts(placement) {
            placement.add_stripe(Joining);
        }
    }
}

fn advance_stripes(map: &mut ClusterMap, assessment: &Assessment) {
    let WidthProgress { is_step_reported, drained_stripes } = &assessment.width;
    let zone_count = map.wide().striped_zone_count;
    let (mut drained_stripes, mut ready_stripes) =
        (drained_stripes.clone(), Vec::from_iter(map.list_stripes(Joining)));
    drained_stripes.retain(|stripe_id| map.wide().stripes[stripe_id].state == Draining);
    ready_stripes.retain(|&stripe_id| are_healthy(map, assessment, Role::LogServer(stripe_id)));
    // The machine logs of the zone that switched last must work before another zone depends on the same sources.
    let has_zone_recovered = |zone_index: usize| {
        let mut machine_logs =
            map.list_nodes(Role::MachineLog).filter(|&id| map.get_zone(id) == Some(zone_index as u8));
        *is_step_reported
            && machine_logs
                .all(|id| assessment.healthy_nodes.contains(&id) || assessment.dead_nodes.contains(&id))
    };
    if drained_stripes.len() == map.wide().stripes.len() && zone_count > 0 {
        map.extension.wide.striped_zone_count -= usize::from(has_zone_recovered(zone_count));
        return;
    }
    if zone_count < REPLICA_COUNT && !ready_stripes.is_empty() {
        let are_all_ready =
            map.wide().stripes.keys().all(|&id| are_healthy(map, assessment, Role::LogServer(id)));
        let may_switch = are_all_ready && zone_count.checked_sub(1).is_none_or(has_zone_recovered);
        map.extension.wide.striped_zone_count += usize::from(may_switch);
    } else if map.extension.has_stable_prefix
        && (map.list_stripes(Open).next().is_some() || has_zone_recovered(REPLICA_COUNT - 1))
    {
        ready_stripes.into_iter().for_each(|stripe_id| set_stripe_state(map, stripe_id, Open));
    }
    for stripe_id in drained_stripes.into_iter().filter(|_| *is_step_reported) {
        map.extension.wide.stripes.remove(&stripe_id);
        remove_nodes(map, Role::LogServer(stripe_id));
    }
}

fn change_partition_states(map: &mut ClusterMap, from: ServiceState, to: ServiceState) {
    let partitions = map.extension.wide.partitions.values_mut();
    partitions.filter(|spec| spec.state == from).for_each(|spec| spec.state = to);
}

fn remove_partitions(map: &mut ClusterMap, state: ServiceState) {
    for partition_id in Vec::from_iter(map.list_partitions(state)) {
        map.extension.wide.partitions.remove(&partition_id);
        remove_nodes(map, Role::Cache(partition_id));
    }
}

/// The shards answer whatever no cache knows, so the order of these steps affects only the latency.
fn adjust_partitions(placement: &mut Placement, assessment: &Assessment) {
    let Width { partition_count: planned_count, write_gateways_follow_log, .. } = placement.counts.width;
    let has_enough_hosts = has_enough_hosts(placement);
    let map = &mut *placement.map;
    let [joining_count, open_count, draining_count] =
        [Joining, Open, Draining].map(|state| map.list_partitions(state).count());
    let is_step_reported = assessment.width.is_step_reported;
    if write_gateways_follow_log || (open_count > 0 && is_step_reported) {
        map.extension.wide.write_gateways_follow_log = write_gateways_follow_log;
    }
    if joining_count > 0 && joining_count != planned_count {
        remove_partitions(map, Joining);
    } else if draining_count > 0 {
        let is_starting =
            |proxy| !assessment.healthy_nodes.contains(&proxy) && !assessment.dead_nodes.contains(&proxy);
        if is_step_reported && !map.list_nodes(Role::Proxy).any(is_starting) {
            remove_partitions(map, Draining);
        }
    } else if joining_count == planned_count {
        if map.list_partitions(Joining).all(|id| are_healthy(map, assessment, Role::Cache(id))) {
            change_partition_states(map, Open, Draining);
            change_partition_states(map, Joining, Open);
        }
    } else if open_count != planned_count && has_enough_hosts {
        placement.add_partitions(planned_count, Joining);
    }
}
