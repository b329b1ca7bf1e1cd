//! Decides what is wrong with a cluster, from its map and its nodes' reports.
//!
//! Every node can be healthy while the cluster refuses writes, or is one failure away from an outage. The command
//! line and the gateways share these rules, so the console, the metrics and `cluster status` agree.

use std::collections::{BTreeMap, BTreeSet};

use folkring_wire::status::{DISK_WARNING_S, MachineReport, NodeStatus};
use folkring_wire::{ClusterMap, MachineId, NodeId, Role};

use super::MachineStatus;

const MAX_NAMED_MACHINE_COUNT: usize = 12;
/// Far above the age of a current report.
const MAX_CLOCK_DIFFERENCE_S: u64 = 60;

pub(super) type MachineReports = BTreeMap<MachineId, MachineReport>;

/// The problems of each kind, with the words by which the headline mentions that kind.
pub(super) fn list_problems(
    map: &ClusterMap,
    machines: &[MachineStatus],
    reports: &MachineReports,
) -> [(&'static str, Vec<String>); 7] {
    let is_down = |machine: &MachineStatus| {
        !reports.contains_key(&MachineId(machine.machine_id))
            && machine.nodes.iter().all(|node| !node.healthy)
    };
    let (down_machines, mut impaired_machines): (Vec<_>, Vec<_>) = machines
        .iter()
        .filter(|machine| machine.nodes.iter().any(|node| !node.healthy && !node.is_health_unknown))
        .partition(|machine| is_down(machine));
    // Without a leader every node waits, which says nothing about its machine.
    if !machines.iter().flat_map(|machine| &machine.nodes).any(|node| node.is_leader) {
        impaired_machines.clear();
    }
    let describe_group = |condition: &str, machines: Vec<&MachineStatus>| {
        let names = format_machines(map, machines.iter().map(|machine| MachineId(machine.machine_id)));
        Vec::from_iter((!machines.is_empty()).then(|| format!("{condition} {names}")))
    };
    let describe_disks = |describe: fn(&MachineReport) -> Option<String>| {
        Vec::from_iter(reports.iter().filter_map(|(&machine_id, report)| {
            let condition = describe(report)?;
            Some(format!("the disk of {} {condition}", format_machines(map, [machine_id])))
        }))
    };
    let unarchived_machines = (machines.iter()).filter(|machine| {
        machine.nodes.iter().any(|node| node.counters.get("shard_archive_failing") == Some(&1))
    });
    // The sequencers check only their own clocks, but each gateway decides the expiry of tokens by its clock.
    let mut clocks_s = Vec::from_iter(reports.values().map(|report| report.wall_clock_s));
    clocks_s.sort_unstable();
    let wrong_clock_machines = machines.iter().filter(|machine| {
        (reports.get(&MachineId(machine.machine_id))).is_some_and(|report| {
            report.wall_clock_s.abs_diff(clocks_s[clocks_s.len() / 2]) > MAX_CLOCK_DIFFERENCE_S
        })
    });
    let clock_condition =
        format!("the clock is more than {MAX_CLOCK_DIFFERENCE_S} s from the machines' median on");
    [
        ("machines down", describe_group("no node reports from", down_machines)),
        ("unhealthy nodes", describe_group("nodes are unhealthy on", impaired_machines)),
        ("full disks", describe_disks(describe_full_disk)),
        ("low disk space", describe_disks(describe_low_space)),
        (
            "a failing archive",
            describe_group(
                "the history archive fails, so history accumulates on",
                unarchived_machines.collect(),
            ),
        ),
        ("a majority in one failure domain", list_shared_domains(map)),
        ("wrong clocks", describe_group(&clock_condition, wrong_clock_machines.collect())),
    ]
}

/// Like [`list_problems`], but compares every node, because each loads the binary and the bundle when it starts.
pub(super) fn list_differences(
    map: &ClusterMap,
    statuses: &BTreeMap<NodeId, NodeStatus>,
) -> [(&'static str, Vec<String>); 3] {
    let reports = Vec::from_iter(statuses.iter().filter_map(|(node_id, status)| {
        Some((map.nodes.get(node_id)?.machine_id, status.machine.as_ref()?))
    }));
    let versions = describe_difference(map, &reports, "the version", |report| &report.version);
    [
        ("different settings", list_setting_differences(map, &reports)),
        ("different versions", Vec::from_iter(versions)),
        ("unknown settings", Vec::from_iter(describe_unknown_settings(map, &reports))),
    ]
}

fn describe_unknown_settings(map: &ClusterMap, reports: &[(MachineId, &MachineReport)]) -> Option<String> {
    let affected = reports.iter().filter(|(_, report)| !report.unknown_settings.is_empty());
    let names = BTreeSet::from_iter(affected.clone().flat_map(|(_, report)| report.unknown_settings.clone()));
    (!names.is_empty()).then(|| {
        let machines = format_machines(map, affected.map(|&(machine_id, _)| machine_id));
        format!(
            "{} in cluster.json: unknown to the release on {machines}, and ignored",
            Vec::from_iter(names).join(", ")
        )
    })
}

fn describe_full_disk(report: &MachineReport) -> Option<String> {
    let free_bytes = report.disk_free_bytes.filter(|&free_bytes| free_bytes < report.disk_reserve_bytes)?;
    Some(format!(
        "is full: {} are free, and disk_reserve_bytes is {}. Free space on it or add machines",
        format_bytes(free_bytes),
        format_bytes(report.disk_reserve_bytes)
    ))
}

fn describe_low_space(report: &MachineReport) -> Option<String> {
    let free_bytes = report.disk_free_bytes.filter(|&free_bytes| free_bytes >= report.disk_reserve_bytes)?;
    let (free, reserve) = (format_bytes(free_bytes), format_bytes(report.disk_reserve_bytes));
    match report.disk_full_in_s.filter(|&duration_s| duration_s < DISK_WARNING_S) {
        Some(duration_s) => {
            Some(format!("has {free} free and will be full in about {:.1} hours", duration_s as f64 / 3600.0))
        }
        None => report
            .has_low_disk_space()
            .then(|| format!("has only {free} free, and counts as full at {reserve}")),
    }
}

/// The failure domains whose loss would take the majority of the sequencers or of a shard's replicas.
fn list_shared_domains(map: &ClusterMap) -> Vec<String> {
    let domain_names = BTreeSet::from_iter(map.machines.values().map(|spec| &spec.address.failure_domain));
    // A machine without a domain is its own. So is every machine if all name the same one.
    let describe_domain = |machine_id: MachineId| match &map.machines[&machine_id].address.failure_domain {
        name if name.is_empty() || domain_names.len() == 1 => format!("machine {machine_id}"),
        name => format!("failure domain {name:?}"),
    };
    let mut groups = BTreeMap::<Role, BTreeMap<String, Vec<MachineId>>>::new();
    for (node_id, spec) in &map.nodes {
        if matches!(spec.role, Role::Sequencer | Role::Shard(_)) && !map.joining_nodes.contains_key(node_id) {
            let domains = groups.entry(spec.role).or_default();
            domains.entry(describe_domain(spec.machine_id)).or_default().push(spec.machine_id);
        }
    }
    let mut problems = Vec::new();
    let mut shards_by_domain = BTreeMap::<String, (usize, Vec<MachineId>)>::new();
    for (role, domains) in groups {
        let node_count: usize = domains.values().map(Vec::len).sum();
        for (domain, machine_ids) in domains.into_iter().filter(|(_, ids)| 2 * ids.len() >= node_count) {
            if role == Role::Sequencer {
                let (count, names) = (machine_ids.len(), format_machines(map, machine_ids));
                problems.push(format!(
                    "{domain} holds {count} of {node_count} sequencers, on {names}, so its failure would stop all writes"
                ));
            } else {
                let (shard_count, all_machine_ids) = shards_by_domain.entry(domain).or_default();
                *shard_count += 1;
                all_machine_ids.extend(machine_ids);
            }
        }
    }
    problems.extend(shards_by_domain.into_iter().map(|(domain, (shard_count, machine_ids))| {
        format!(
            "{domain} holds a majority of the replicas of {shard_count} of {} shards, on {}, so its failure would \
             stop their writes",
            map.shards.len(),
            format_machines(map, machine_ids)
        )
    }));
    problems
}

fn list_setting_differences(map: &ClusterMap, reports: &[(MachineId, &MachineReport)]) -> Vec<String> {
    let names = BTreeSet::from_iter(reports.iter().flat_map(|(_, report)| report.setting_overrides.keys()));
    let describe_setting = |name: &String| {
        describe_difference(map, reports, &format!("setting {name}"), |report| {
            report.setting_overrides.get(name).map_or("the default", String::as_str)
        })
    };
    names.into_iter().filter_map(describe_setting).collect()
}

fn describe_difference(
    map: &ClusterMap,
    reports: &[(MachineId, &MachineReport)],
    name: &str,
    get_value: impl Fn(&MachineReport) -> &str,
) -> Option<String> {
    let mut groups = BTreeMap::<&str, Vec<MachineId>>::new();
    for &(machine_id, report) in reports {
        groups.entry(get_value(report)).or_default().push(machine_id);
    }
    (groups.len() > 1).then(|| {
        let values =
            groups.into_iter().map(|(value, ids)| format!("{value} on {}", format_machines(map, ids)));
        format!("{name} differs between machines: {}", Vec::from_iter(values).join("; "))
    })
}

/// Sequencers speak of nodes and shards, but an operator acts on machines. This adds the machines after each
/// `node N` and `shard N` of `problem`.
pub(super) fn add_machine_names(map: &ClusterMap, problem: &str) -> String {
    let mut previous_word = "";
    let words = problem.split(' ').map(|word| {
        let digits = word.trim_end_matches([',', ';', ':', '.']);
        let node_ids = match (std::mem::replace(&mut previous_word, word), digits.parse::<u32>()) {
            ("node", Ok(id)) => vec![NodeId(id)],
            ("shard", Ok(id)) => map.shards.get(id as usize).map_or(Vec::new(), |spec| spec.replicas.into()),
            _ => Vec::new(),
        };
        let machine_ids =
            Vec::from_iter(node_ids.iter().filter_map(|id| Some(map.nodes.get(id)?.machine_id)));
        if machine_ids.is_empty() {
            return word.to_owned();
        }
        format!("{digits} on {}{}", format_machines(map, machine_ids), &word[digits.len()..])
    });
    Vec::from_iter(words).join(" ")
}

/// For example `machines 0 (alpha), 2 (gamma)`. A local cluster has one host, which is omitted.
fn format_machines(map: &ClusterMap, machine_ids: impl IntoIterator<Item = MachineId>) -> String {
    let machine_ids = BTreeSet::from_iter(machine_ids);
    let names = machine_ids.iter().take(MAX_NAMED_MACHINE_COUNT).map(|machine_id| match map.is_local {
        true => machine_id.to_string(),
        false => format!("{machine_id} ({})", map.machines[machine_id].address.host),
    });
    let names = Vec::from_iter(names).join(", ");
    match machine_ids.len() {
        1 => format!("machine {names}"),
        ..=MAX_NAMED_MACHINE_COUNT => format!("machines {names}"),
        count => format!("machines {names} and {} more", count - MAX_NAMED_MACHINE_COUNT),
    }
}

pub fn format_bytes(byte_count: u64) -> String {
    match byte_count >> 30 {
        0 => format!("{} MiB", byte_count >> 20),
        _ => format!("{:.1} GiB", byte_count as f64 / f64::from(1 << 30)),
    }
}
