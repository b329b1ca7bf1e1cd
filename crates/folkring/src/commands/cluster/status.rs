//! `folkring cluster status`.

use std::collections::BTreeMap;

use anyhow::Result;
use folkring_client::v1;
use folkring_deployment::fetch_cluster_status;
use folkring_host::status::{ClusterState, ClusterStatus, MachineStatus, SlotStatus, format_bytes};

use crate::commands::controls::format_controls;
use crate::connection::run_with_client;
use crate::display::format_table;
use crate::globals::Globals;

/// A larger cluster's table has one row per combination of roles instead of one per machine.
const MAX_MACHINE_ROW_COUNT: usize = 32;
const MAX_DISPLAYED_ENDPOINT_COUNT: usize = 3;
const MAX_DISPLAYED_CONTROL_COUNT: usize = 5;
const MAX_PROBLEM_LINE_COUNT: usize = 30;

#[derive(clap::Args)]
pub struct Arguments {
    /// Exit with status 1 if the cluster has any problem
    #[arg(long)]
    check: bool,
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    let directory = globals.get_cluster_directory();
    let status = if globals.endpoints.is_empty() {
        fetch_cluster_status(&directory)?
    } else {
        let status = run_with_client(globals, async |client| {
            Ok(client.get_cluster_status(Default::default()).await?)
        })?;
        let token_file = globals.token_file.clone().unwrap_or_else(|| directory.admin_token_file());
        ClusterStatus { token_file, ..status.into() }
    };
    print_status(globals, &status)?;
    if arguments.check && status.state != ClusterState::Healthy {
        return Err(crate::ReportedFailure.into());
    }
    Ok(())
}

pub fn print_status(globals: &Globals, status: &ClusterStatus) -> Result<()> {
    globals.print_result(status, || {
        let healthy_count = status.list_nodes().filter(|node| node.healthy).count();
        let is_stopped = status.machines.iter().all(|machine| machine.directory.is_some() && machine.pid.is_none());
        if is_stopped && !status.has_leader() {
            return "The cluster is stopped; `folkring cluster start` starts it.".to_owned();
        }
        format!(
            "Cluster:   {}, {healthy_count} of {} nodes healthy, revision {}\nVersion:   {}\nEndpoints: {}\nToken:     {}\n{}{}{}\n{}\n{}",
            status.summary,
            status.list_nodes().count(),
            status.revision,
            format_cluster_version(status),
            format_endpoints(&status.endpoints),
            status.token_file.display(),
            status.controls.as_ref().map(|controls| format_controls(controls, MAX_DISPLAYED_CONTROL_COUNT) + "\n").unwrap_or_default(),
            status.slots.as_ref().map(format_slots).unwrap_or_default(),
            status.layout.map(format_layout).unwrap_or_default(),
            format_machines(&status.machines),
            status.describe_problems(MAX_PROBLEM_LINE_COUNT)
        )
    })
}

fn format_cluster_version(status: &ClusterStatus) -> String {
    let (version, machine_count) = (status.cluster_version, status.machines.len());
    let upgraded_count =
        status.machines.iter().filter(|machine| machine.max_cluster_version > Some(version)).count();
    match (status.finalizing_cluster_version, upgraded_count) {
        _ if version == 0 => "none, because the cluster runs folkring 0.2.0 or earlier".to_owned(),
        (Some(next_version), _) => format!("cluster version {version}, finalizing version {next_version}"),
        (None, 0) => format!("cluster version {version}"),
        (None, _) => format!(
            "cluster version {version}; {upgraded_count} of {machine_count} machines are upgraded, and can return to a release of that version until \
             `folkring cluster finalize-upgrade`"
        ),
    }
}

fn format_slots(SlotStatus { slot_counts, moving_slot_count }: &SlotStatus) -> String {
    let (minimum, maximum) = (slot_counts.iter().min().unwrap_or(&0), slot_counts.iter().max().unwrap_or(&0));
    let range = if minimum == maximum { minimum.to_string() } else { format!("{minimum} to {maximum}") };
    format!("Shards:    {}, with {range} slots each; {moving_slot_count} slots moving\n", slot_counts.len())
}

fn format_layout(layout: v1::LayoutStatus) -> String {
    let format_counts = |stripe_count, partition_count| match (stripe_count, partition_count) {
        (0, 0) => "inline".to_owned(),
        _ => format!("stripes {stripe_count}, cache partitions {partition_count}"),
    };
    let mut text = format_counts(layout.stripe_count, layout.cache_partition_count);
    if layout.is_changing {
        let planned = format_counts(layout.planned_stripe_count, layout.planned_cache_partition_count);
        text += &if planned == text { " (changing)".to_owned() } else { format!(" (changing to {planned})") };
    }
    format!("Layout:    {text}; sized for {} requests/s\n", layout.expected_requests_per_s)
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
        return format_extremes(machines) + &format_role_summary(machines.iter().map(format_machine_roles));
    }
    let rows = machines.iter().map(|machine| {
        let MachineStatus { machine_id, host, failure_domain, nodes, .. } = machine;
        format!(
            "{machine_id}\t{host}\t{}\t{}\t{}\t{}\t{}\t{}/{}\t{}",
            failure_domain.escape_debug(),
            format_optional(machine.pid),
            format_optional(machine.version.as_ref()),
            format_optional(machine.cpu_load_percent.map(|percent| format!("{percent}%"))),
            format_optional(machine.disk_free_bytes.map(format_bytes)),
            nodes.iter().filter(|node| node.healthy).count(),
            nodes.len(),
            format_machine_roles(machine)
        )
    });
    format_table("MACHINE\tHOST\tDOMAIN\tPID\tVERSION\tCPU\tDISK FREE\tHEALTHY\tNODES", rows)
}

fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or("-".to_owned(), |value| value.to_string())
}

/// The lines that replace the columns of a table without a row per machine.
fn format_extremes(machines: &[MachineStatus]) -> String {
    let versions =
        count_values(machines.iter().map(|machine| machine.version.as_deref().unwrap_or("unknown")));
    let versions = versions.into_iter().map(|(version, count)| format!("{version} on {count} machines"));
    let load =
        machines.iter().filter_map(|machine| Some((machine.cpu_load_percent?, machine.machine_id))).max();
    let space =
        machines.iter().filter_map(|machine| Some((machine.disk_free_bytes?, machine.machine_id))).min();
    format!(
        "Versions:  {}\nCPU:       {}\nDisk free: {}\n\n",
        Vec::from_iter(versions).join(", "),
        format_optional(load.map(|(percent, id)| format!("at most {percent}%, on machine {id}"))),
        format_optional(
            space.map(|(bytes, id)| format!("at least {}, on machine {id}", format_bytes(bytes)))
        )
    )
}

/// For example `gateway, 8 shards`.
pub fn format_roles<'a>(roles: impl Iterator<Item = &'a str>) -> String {
    let format_role =
        |(role, count): (String, usize)| if count == 1 { role } else { format!("{count} {role}s") };
    count_values(roles.map(|role| role.replace('_', " ")))
        .into_iter()
        .map(format_role)
        .collect::<Vec<_>>()
        .join(", ")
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
