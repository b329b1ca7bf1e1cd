//! `folkring cluster status`.

use std::collections::BTreeMap;

use anyhow::Result;
use folkring_client::v1;
use folkring_server::status::{ClusterStatus, MachineStatus, NodeStatus, SlotStatus, fetch_cluster_status};

use crate::connection::run_with_client;
use crate::display::format_table;
use crate::globals::Globals;

/// A larger cluster's table has one row per combination of roles instead of one per machine.
const MAX_MACHINE_ROW_COUNT: usize = 32;
const MAX_DISPLAYED_ENDPOINT_COUNT: usize = 3;
const MAX_PROBLEM_LINE_COUNT: usize = 30;

pub fn run(globals: &Globals) -> Result<()> {
    if globals.endpoints.is_empty() {
        return print_status(globals, &fetch_cluster_status(&globals.get_cluster_directory())?);
    }
    let status =
        run_with_client(globals, async |client| Ok(client.get_cluster_status(Default::default()).await?))?;
    print_status(globals, &convert_status(status, globals))
}

fn convert_status(status: v1::ClusterStatus, globals: &Globals) -> ClusterStatus {
    let convert_node = |node| {
        let v1::NodeStatus { node_id, role, shard_id, is_leader, healthy, revision, detail, counters } = node;
        let counters = counters.into_iter().collect();
        NodeStatus {
            node_id,
            role,
            shard_id,
            is_leader,
            healthy,
            revision,
            detail,
            counters,
            ..NodeStatus::default()
        }
    };
    let convert_machine = |machine| {
        let v1::MachineStatus { machine_id, host, failure_domain, nodes, .. } = machine;
        let nodes = nodes.into_iter().map(convert_node).collect();
        MachineStatus { machine_id, host, failure_domain, nodes, ..MachineStatus::default() }
    };
    ClusterStatus {
        endpoints: status.endpoints,
        token_file: globals
            .token_file
            .clone()
            .unwrap_or_else(|| globals.get_cluster_directory().admin_token_file()),
        revision: status.revision,
        map_version: status.map_version,
        problems: status.problems,
        slots: None,
        machines: status.machines.into_iter().map(convert_machine).collect(),
    }
}

pub fn print_status(globals: &Globals, status: &ClusterStatus) -> Result<()> {
    globals.print_result(status, || {
        let healthy_count = status.list_nodes().filter(|node| node.healthy).count();
        let is_stopped = status.machines.iter().all(|machine| machine.directory.is_some() && machine.pid.is_none());
        let state = match (status.is_healthy(), status.has_leader()) {
            (true, _) => "healthy",
            (false, true) => "degraded",
            _ if is_stopped => return "The cluster is stopped; `folkring cluster start` starts it.".to_owned(),
            _ => "unavailable",
        };
        format!(
            "Cluster:   {state}, {healthy_count} of {} nodes healthy, revision {}\nEndpoints: {}\nToken:     {}\n{}\n{}\n{}",
            status.list_nodes().count(),
            status.revision,
            format_endpoints(&status.endpoints),
            status.token_file.display(),
            status.slots.as_ref().map(format_slots).unwrap_or_default(),
            format_machines(&status.machines),
            status.describe_problems(MAX_PROBLEM_LINE_COUNT)
        )
    })
}

fn format_slots(SlotStatus { slot_counts, moving_slot_count }: &SlotStatus) -> String {
    let (minimum, maximum) = (slot_counts.iter().min().unwrap_or(&0), slot_counts.iter().max().unwrap_or(&0));
    let range = if minimum == maximum { minimum.to_string() } else { format!("{minimum} to {maximum}") };
    format!("Shards:    {}, with {range} slots each; {moving_slot_count} slots moving\n", slot_counts.len())
}

pub fn format_endpoints(endpoints: &[String]) -> String {
    match endpoints.split_at_checked(MAX_DISPLAYED_ENDPOINT_COUNT) {
        Some((shown, omitted @ [_, ..])) => format!("{} and {} more", shown.join(" "), omitted.len()),
        _ => endpoints.join(" "),
    }
}

fn format_machines(machines: &[MachineStatus]) -> String {
    let format_machine_roles = |machine: &MachineStatus| {
        format_roles(
            machine.nodes.iter().map(|node| if node.is_leader { "sequencer (leader)" } else { &node.role }),
        )
    };
    if machines.len() > MAX_MACHINE_ROW_COUNT {
        return format_role_summary(machines.iter().map(format_machine_roles));
    }
    let rows = machines.iter().map(|machine| {
        let MachineStatus { machine_id, host, failure_domain, nodes, .. } = machine;
        format!(
            "{machine_id}\t{host}\t{}\t{}\t{}/{}\t{}",
            failure_domain.escape_debug(),
            machine.pid.map_or("-".to_owned(), |pid| pid.to_string()),
            nodes.iter().filter(|node| node.healthy).count(),
            nodes.len(),
            format_machine_roles(machine)
        )
    });
    format_table("MACHINE\tHOST\tDOMAIN\tPID\tHEALTHY\tNODES", rows)
}

/// For example `gateway, 8 shards`.
pub fn format_roles<'a>(roles: impl Iterator<Item = &'a str>) -> String {
    let format_role =
        |(role, count): (&str, usize)| if count == 1 { role.to_owned() } else { format!("{count} {role}s") };
    count_values(roles).into_iter().map(format_role).collect::<Vec<_>>().join(", ")
}

/// A table of the number of machines with each combination of roles.
pub fn format_role_summary(machine_roles: impl Iterator<Item = String>) -> String {
    let rows = count_values(machine_roles).into_iter().map(|(roles, count)| format!("{count}\t{roles}"));
    format_table("MACHINES\tNODES ON EACH", rows)
}

pub fn count_values<T: Ord>(values: impl Iterator<Item = T>) -> BTreeMap<T, usize> {
    let mut counts = BTreeMap::new();
    values.for_each(|value| *counts.entry(value).or_default() += 1);
    counts
}
