//! Converts a [`ClusterStatus`] to and from the API's message, which has no paths or processes.

use folkring_api::v1;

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
    fields: [summary, revision, map_version, endpoints, problems],
    lists: [machines],
    state: state
);
convert_status!(
    MachineStatus,
    fields: [machine_id, host, failure_domain, version, disk_free_bytes, disk_full_in_s, cpu_load_percent],
    lists: [nodes]
);
convert_status!(
    NodeStatus,
    fields: [node_id, role, job, shard_id, is_leader, healthy, is_health_unknown, revision, detail, counters],
    lists: []
);

/// A state that a later release has added does not count as healthy.
fn parse_state(name: &str) -> ClusterState {
    ClusterState::ALL.into_iter().find(|state| state.as_str() == name).unwrap_or(ClusterState::Degraded)
}
