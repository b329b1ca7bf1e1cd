//! Health and counters, which relays aggregate toward the leader.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use folkring_book::{CompactString, Revision};
use serde::{Deserialize, Serialize};

use crate::NodeId;
use crate::codec::{encode_value, try_decode_value};
use crate::version::{Finalization, VersionRange};

/// The share of its runnable time in which the hypervisor has recently not run the node's machine.
pub const CONTENTION_GAUGE: &str = "cpu_contention_percent";
// The gauges from which a [`NodeLoad`] is taken.
pub const REQUESTS_GAUGE: &str = "gateway_submitted_requests";
pub const FEEDS_GAUGE: &str = "gateway_feeds";
pub const OPEN_OFFERS_GAUGE: &str = "shard_open_offers";
/// One more than the Unix second of the earliest `expires_at` among a replica's open offers, or 0 if none has one.
pub const EARLIEST_EXPIRY_GAUGE: &str = "shard_earliest_expiry_s";

/// Below this multiple of its reserve a disk is a problem, whatever its forecast.
const LOW_SPACE_MULTIPLE: u64 = 4;
pub const DISK_WARNING_S: u64 = 24 * 60 * 60;
/// The node's estimate of the delay that its stalls and lost packets cause.
pub const OWN_DELAY_GAUGE: &str = "own_delay_us";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoleStatus {
    /// False while the node is catching up or cannot do its work.
    pub is_healthy: bool,
    pub is_leader: bool,
    pub revision: Revision,
    /// For the operator: what an unhealthy node is waiting for.
    pub detail: String,
}

impl RoleStatus {
    pub fn from_problem(revision: Revision, problem: Option<&str>) -> Self {
        Self {
            is_healthy: problem.is_none(),
            is_leader: false,
            revision,
            detail: problem.unwrap_or_default().into(),
        }
    }
}

/// What a node's process knows about its machine. It usually encodes to about 130 bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineReport {
    /// The release and the commit of the node's binary.
    pub version: CompactString,
    /// The settings whose values are not the defaults, and the other parts of the bundle on which machines must agree.
    pub setting_overrides: BTreeMap<String, String>,
    /// The names in `cluster.json` that the node's release ignores.
    pub unknown_settings: Vec<String>,
    pub disk_free_bytes: Option<u64>,
    pub disk_reserve_bytes: u64,
    /// The forecast time until only the reserve is free. `None` without measurable growth.
    pub disk_full_in_s: Option<u64>,
    pub cpu_load_percent: Option<u8>,
    /// The wall clock at the time of this report, in Unix seconds.
    pub wall_clock_s: u64,
    /// The machine's nodes that have exited. One that keeps exiting cannot report that itself. A sequencer
    /// adds those of the machines on which no node stays running.
    pub node_exits: BTreeMap<NodeId, NodeExit>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeExit {
    /// Consecutive exits without a stable run in between.
    pub failure_count: u32,
    pub reason: String,
}

impl MachineReport {
    /// Whether the disk is full, nearly full, or forecast to be full within [`DISK_WARNING_S`].
    pub fn has_low_disk_space(&self) -> bool {
        self.disk_full_in_s.is_some_and(|duration_s| duration_s < DISK_WARNING_S)
            || self.disk_free_bytes.is_some_and(|bytes| bytes / LOW_SPACE_MULTIPLE < self.disk_reserve_bytes)
    }
}

/// A node's part of the cluster's load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeLoad {
    /// Since the process started.
    pub request_count: u64,
    pub open_offer_count: u64,
    pub feed_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub node_id: NodeId,
    pub map_version: u64,
    pub role: RoleStatus,
    pub counters: Vec<(CompactString, u64)>,
    pub machine: Option<MachineReport>,
    /// Those that the node's build supports.
    pub versions: VersionRange,
    /// The last attempt for which this process knows that its machine has stored a promise.
    pub promise: Option<Finalization>,
}

/// A [`NodeStatus`] that relays and the leader pass on without decoding it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeHealth {
    pub node_id: NodeId,
    pub is_healthy: bool,
    /// The value of [`OWN_DELAY_GAUGE`].
    pub own_delay: Duration,
    pub load: NodeLoad,
    pub has_low_disk_space: bool,
    pub versions: VersionRange,
    pub promise: Option<Finalization>,
    encoded_status: Bytes,
}

impl NodeHealth {
    pub fn new(status: &NodeStatus) -> Self {
        let encoded_status = encode_value(status).into();
        let get_gauge = |gauge: &str| {
            status.counters.iter().find(|(name, _)| name == gauge).map_or(0, |&(_, value)| value)
        };
        Self {
            node_id: status.node_id,
            is_healthy: status.role.is_healthy,
            own_delay: Duration::from_micros(get_gauge(OWN_DELAY_GAUGE)),
            load: NodeLoad {
                request_count: get_gauge(REQUESTS_GAUGE),
                open_offer_count: get_gauge(OPEN_OFFERS_GAUGE),
                feed_count: get_gauge(FEEDS_GAUGE),
            },
            has_low_disk_space: status.machine.as_ref().is_some_and(MachineReport::has_low_disk_space),
            versions: status.versions,
            promise: status.promise,
            encoded_status,
        }
    }

    /// A report that does not decode gives the status of an unhealthy node.
    pub fn decode_status(&self) -> NodeStatus {
        try_decode_value(&self.encoded_status).unwrap_or_else(|error| NodeStatus {
            node_id: self.node_id,
            role: RoleStatus::from_problem(
                Revision(0),
                Some(&format!("its report does not decode: {error}")),
            ),
            versions: self.versions,
            ..NodeStatus::default()
        })
    }
}

/// One sequencer's view. Only the leader's covers the whole cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub leader: Option<NodeId>,
    pub revision: Revision,
    pub map_version: u64,
    /// Nodes that reported within `health_timeout`. A node that is absent is not healthy.
    pub nodes: Vec<NodeHealth>,
    /// For the operator: conditions such as a missing quorum or a fenced shard.
    pub problems: Vec<String>,
    /// The leader refuses writes to at least one shard.
    pub is_refusing_writes: bool,
}

/// How the status of a cluster without a leader describes a voter with an empty or corrupt disk.
pub const LOST_LOG_CONDITION: &str = "has lost its log";
/// How the leader describes a shard of which two replicas are silent or have last reported a problem.
pub const SHARD_MINORITY_CONDITION: &str = "has fewer than two healthy replicas";
pub const COMMIT_INDEX_GAUGE: &str = "sequencer_commit_index";

/// The revision before which a replica cannot serve retained revisions because it was copied later, or else 0.
pub const FIRST_REVISION_GAUGE: &str = "shard_first_complete_revision";
