//! Converts a [`ClusterStatus`] to and from the API's message, which has no paths or processes.

use folkring_api::v1;
use folkring_topology::{RoleCounts, has_planned_width};
use folkring_wire::ClusterMap;
use folkring_wire::map::{Controls, ServiceState};

use super::{ClusterState, ClusterStatus, MachineStatus, NodeStatus};

/// Implements both directions. Each of `fields` has one type on both sides, and each of `lists` is converted.
macro_rules! convert_status {
    ($name:ident, fields: [$($field:ident),*], lists: [$($list:ident),*] $(, state: $state:ident)?) => {
        impl From<$name> for v1::$name {
            fn from(status: $name) -> Self {
                Self {
                    $($field: status.$field,)*
                    $($list: status.$list.into_iter().map(Into::into).collect(),)*
                    $($state: status.$state.as_str().to_owned(),)?
                }
            }
        }

        impl From<v1::$name> for $name {
            fn from(status: v1::$name) -> Self {
                Self {
                    $($field: status.$field,)*
                    $($list: status.$list.into_iter().map(Into::into).collect(),)*
                    $($state: parse_state(&status.$state),)?
                    ..Self::default()
                }
            }
        }
    };
}

convert_status!(
    ClusterStatus,
    fields: [summary, revision, map_version, cluster_version, finalizing_cluster_version, endpoints, problems, controls, layout],
    lists: [machines],
    state: state
);
convert_status!(
    MachineStatus,
    fields: [machine_id, host, failure_domain, version, max_cluster_version, disk_free_bytes, disk_full_in_s, cpu_load_percent],
    lists: [nodes]
);
convert_status!(
    NodeStatus,
    fields: [node_id, role, job, shard_id, stripe_id, partition_id, is_leader, healthy, is_health_unknown, revision, detail, counters],
    lists: []
);

/// A state that a later release has added does not count as healthy.
fn parse_state(name: &str) -> ClusterState {
    ClusterState::ALL.into_iter().find(|state| state.as_str() == name).unwrap_or(ClusterState::Degraded)
}

pub(super) fn describe_layout(map: &ClusterMap) -> v1::LayoutStatus {
    let planned = RoleCounts::new(map).width;
    v1::LayoutStatus {
        stripe_count: map.list_stripes(ServiceState::Open).count() as u32,
        cache_partition_count: map.list_partitions(ServiceState::Open).count() as u32,
        planned_stripe_count: planned.stripe_count as u32,
        planned_cache_partition_count: planned.partition_count as u32,
        is_changing: !has_planned_width(map),
        expected_requests_per_s: map.get_expected_load().requests_per_s,
    }
}

/// Lists at most `max_count` members, and as many subjects.
pub fn describe_controls(controls: &Controls, max_count: usize) -> v1::Controls {
    let Controls { is_halted, suspended_members, write_rates, open_offers_per_member } = controls;
    v1::Controls {
        market_halted: *is_halted,
        suspended_member_ids: suspended_members.iter().take(max_count).map(|member_id| member_id.0).collect(),
        suspended_member_count: suspended_members.len() as u32,
        writes_per_s: write_rates
            .iter()
            .take(max_count)
            .map(|(subject, &rate)| (subject.to_string(), rate))
            .collect(),
        limited_subject_count: write_rates.len() as u32,
        open_offers_per_member: *open_offers_per_member,
    }
}
