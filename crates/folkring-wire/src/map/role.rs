//! The role of a node, and its encoding in stored maps.

use serde::{Deserialize, Serialize};

use super::{PartitionId, StripeId};
use crate::ShardId;

/// What a relay carries. The retired tiers occur only in maps of storage format 2, from which the controller removes them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RelayTier {
    /// The proxies' projection of the log, for proxies and feed relays.
    Zone,
    /// The log with its uncommitted entries, for the machine logs of a zone.
    StorageGroup,
    /// Retired.
    FeedRoot,
    /// Retired.
    Trunk,
    /// Retired.
    FeedGroup,
    /// The gateways' projection of the log.
    Feed,
    /// The encoded frames of the feed, for the feed gateways of a cluster with stripes.
    Frame,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "StoredRole", try_from = "StoredRole")]
pub enum Role {
    Gateway,
    Proxy,
    Shard(ShardId),
    Sequencer,
    Relay(RelayTier),
    MachineLog,
    LogServer(StripeId),
    Cache(PartitionId),
}

impl Role {
    pub const STORAGE_RELAY: Self = Self::Relay(RelayTier::StorageGroup);
    pub const FRAME_RELAY: Self = Self::Relay(RelayTier::Frame);

    /// Whether only gateways are below a node with this role.
    pub fn is_feed_relay(self) -> bool {
        matches!(
            self,
            Self::Relay(
                RelayTier::FeedRoot
                    | RelayTier::Trunk
                    | RelayTier::FeedGroup
                    | RelayTier::Feed
                    | RelayTier::Frame
            )
        )
    }

    /// Whether the node forwards the log that it receives.
    pub fn forwards_log(self) -> bool {
        matches!(self, Self::Relay(_) | Self::MachineLog | Self::LogServer(_))
    }

    /// The `role` in the public status, which lists a machine log as a relay with the job `machine log`.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Gateway => "gateway",
            Self::Proxy => "proxy",
            Self::Shard(_) => "shard",
            Self::Sequencer => "sequencer",
            Self::Relay(_) | Self::MachineLog => "relay",
            Self::LogServer(_) => "log_server",
            Self::Cache(_) => "cache",
        }
    }
}

/// Stored maps encode a relay or a machine log as an index into this list.
const FORWARDING_ROLES: [Role; 8] = [
    Role::Relay(RelayTier::Zone),
    Role::STORAGE_RELAY,
    Role::MachineLog,
    Role::Relay(RelayTier::FeedRoot),
    Role::Relay(RelayTier::Trunk),
    Role::Relay(RelayTier::FeedGroup),
    Role::Relay(RelayTier::Feed),
    Role::FRAME_RELAY,
];

#[derive(Serialize, Deserialize)]
enum StoredRole {
    Gateway,
    Proxy,
    Shard(ShardId),
    Sequencer,
    Forwarding(usize),
    LogServer(StripeId),
    Cache(PartitionId),
}

impl From<Role> for StoredRole {
    fn from(role: Role) -> Self {
        match role {
            Role::Gateway => Self::Gateway,
            Role::Proxy => Self::Proxy,
            Role::Shard(shard_id) => Self::Shard(shard_id),
            Role::Sequencer => Self::Sequencer,
            Role::LogServer(stripe_id) => Self::LogServer(stripe_id),
            Role::Cache(partition_id) => Self::Cache(partition_id),
            Role::Relay(_) | Role::MachineLog => {
                let index = FORWARDING_ROLES.iter().position(|&other| other == role);
                Self::Forwarding(index.expect("FORWARDING_ROLES lists every relay tier"))
            }
        }
    }
}

impl TryFrom<StoredRole> for Role {
    type Error = String;

    fn try_from(role: StoredRole) -> Result<Self, String> {
        Ok(match role {
            StoredRole::Gateway => Self::Gateway,
            StoredRole::Proxy => Self::Proxy,
            StoredRole::Shard(shard_id) => Self::Shard(shard_id),
            StoredRole::Sequencer => Self::Sequencer,
            StoredRole::LogServer(stripe_id) => Self::LogServer(stripe_id),
            StoredRole::Cache(partition_id) => Self::Cache(partition_id),
            StoredRole::Forwarding(index) => {
                *FORWARDING_ROLES.get(index).ok_or_else(|| format!("relay tier {index} is unknown"))?
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode_value, encode_value};

    #[test]
    fn roles_keep_their_released_encoding() {
        let cases: [(Role, &[u8]); 10] = [
            (Role::Gateway, &[0]),
            (Role::Proxy, &[1]),
            (Role::Shard(ShardId(5)), &[2, 5]),
            (Role::Sequencer, &[3]),
            (Role::Relay(RelayTier::Zone), &[4, 0]),
            (Role::STORAGE_RELAY, &[4, 1]),
            (Role::MachineLog, &[4, 2]),
            (Role::Relay(RelayTier::Feed), &[4, 6]),
            (Role::LogServer(StripeId(7)), &[5, 7]),
            (Role::Cache(PartitionId(9)), &[6, 9]),
        ];
        for (role, expected_bytes) in cases {
            assert_eq!(encode_value(&role), expected_bytes);
            assert_eq!(decode_value::<Role>(expected_bytes), role);
        }
    }
}
