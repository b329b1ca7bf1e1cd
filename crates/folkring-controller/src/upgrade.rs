//! Raises the cluster version in two maps.
//!
//! A health report only shows which build a machine ran a moment ago, and an operator may be rolling it back. So the first map
//! announces a [`Finalization`], each machine stores it and thereby refuses older builds, and the second map follows only when all
//! have reported that promise. Otherwise the second map withdraws the attempt, which releases the promises.

use std::collections::BTreeSet;

use folkring_role::Context;
use folkring_wire::status::NodeHealth;
use folkring_wire::version::{ClusterVersion, Finalization};
use folkring_wire::{ClusterMap, Instant, MachineId};

use crate::health::HealthTable;

const MAX_NAMED_MACHINE_COUNT: usize = 12;
/// An attempt may take this many `health_timeout`s: the map travels with one health report, and the promise with a later one.
const TIMEOUT_MULTIPLE: u32 = 4;

/// The machines of `map` with a node whose current report satisfies `predicate`.
fn find_machines(
    context: &Context,
    health: &HealthTable,
    map: &ClusterMap,
    predicate: impl Fn(&NodeHealth) -> bool,
) -> BTreeSet<MachineId> {
    let nodes = map.nodes.iter();
    let matches = nodes.filter(|&(&node_id, _)| health.get_report(context, node_id).is_some_and(&predicate));
    matches.map(|(_, spec)| spec.machine_id).collect()
}

/// For example `machines 0, 2`. Returns `None` for no machines.
fn format_machines(machine_ids: impl IntoIterator<Item = MachineId>) -> Option<String> {
    let names = Vec::from_iter(machine_ids.into_iter().map(|machine_id| machine_id.to_string()));
    match names.split_at_checked(MAX_NAMED_MACHINE_COUNT) {
        Some((named, omitted @ [_, ..])) => {
            Some(format!("machines {} and {} more", named.join(", "), omitted.len()))
        }
        _ if names.len() > 1 => Some(format!("machines {}", names.join(", "))),
        _ => names.first().map(|name| format!("machine {name}")),
    }
}

/// Whether `FinalizeUpgrade` to `version` may be executed on `map`.
pub fn check_finalization(
    context: &Context,
    health: &HealthTable,
    map: &ClusterMap,
    version: ClusterVersion,
) -> Result<(), String> {
    let newer = find_machines(context, health, map, |report| report.versions.newest > version);
    if let Some(names) = format_machines(newer) {
        return Err(format!(
            "the release on {names} is newer than this command, whose cluster version is {version}; run the command of that release"
        ));
    }
    if version <= map.cluster_version() {
        return Ok(());
    }
    let older = find_machines(context, health, map, |report| !report.versions.contains(version));
    let reporting = find_machines(context, health, map, |_| true);
    let absent = map.machines.keys().copied().filter(|machine_id| !reporting.contains(machine_id));
    let reasons = [
        format_machines(older).map(|names| {
            format!(
                "the release on {names} does not support cluster version {version}; install the new binary there, and run \
                 `folkring cluster restart`"
            )
        }),
        format_machines(absent).map(|names| {
            format!(
                "no node reports from {names}, which may still have the older release; start each with the new binary, or \
                 remove it with `folkring cluster remove-machine`"
            )
        }),
    ];
    let reasons = Vec::from_iter(reasons.into_iter().flatten());
    if reasons.is_empty() { Ok(()) } else { Err(reasons.join(". Also, ")) }
}

/// `map` becomes the successor of its present version.
pub(crate) fn start_finalization(map: &mut ClusterMap, version: ClusterVersion) {
    if version > map.cluster_version() {
        map.extension.finalization.get_or_insert(Finalization { version, map_version: map.version + 1 });
    }
}

/// Ends the attempt in the leader's map.
#[derive(Default)]
pub struct Finalizer {
    /// It starts again with each leader.
    deadline: Option<(Finalization, Instant)>,
}

impl Finalizer {
    /// Returns the map that completes or withdraws the attempt of `map`. The result still has the version of `map`.
    pub fn plan_map(
        &mut self,
        context: &mut Context,
        health: &HealthTable,
        map: &ClusterMap,
    ) -> Option<ClusterMap> {
        let attempt = map.extension.finalization?;
        self.deadline.take_if(|(earlier_attempt, _)| *earlier_attempt != attempt);
        let timeout = context.settings.health_timeout() * TIMEOUT_MULTIPLE;
        let (_, deadline) = *self.deadline.get_or_insert((attempt, context.now + timeout));
        let promised = find_machines(context, health, map, |report| report.promise == Some(attempt));
        let is_complete = promised.len() == map.machines.len();
        if !is_complete && context.now < deadline {
            return None;
        }
        let mut next = map.clone();
        next.extension.finalization = None;
        if is_complete {
            next.extension.cluster_version = attempt.version;
        }
        context.count_event(if is_complete {
            "upgrades_finalized"
        } else {
            "upgrade_finalizations_withdrawn"
        });
        Some(next)
    }
}
