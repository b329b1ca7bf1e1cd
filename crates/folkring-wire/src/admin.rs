//! Operator commands, which the leader turns into changes of the cluster map.

use std::time::Duration;

use folkring_book::{Slot, Subject, UnixMillis};
use serde::{Deserialize, Serialize};

use crate::map::{ControlCommand, MachineAddress};
use crate::{MachineId, ShardId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdminCommand {
    RevokeToken {
        token_id: String,
        expires_at: UnixMillis,
    },
    /// Depends on the clocks of the tokens' issuers, unlike [`Self::RevokeIssuedTokens`].
    RevokeSubject {
        subject: Subject,
        issued_before: UnixMillis,
    },
    /// Revokes the subject's tokens whose issuer knew no revocation version above `max_revocation_version`.
    RevokeIssuedTokens {
        subject: Subject,
        max_revocation_version: u64,
    },
    /// Adds each address that is not in the map yet as a gateway machine. The controller assigns other
    /// roles once the machines run.
    AddMachines {
        addresses: Vec<MachineAddress>,
        /// Indexed like `addresses`. A machine without an entry has one core.
        #[serde(default)]
        core_counts: Vec<u16>,
    },
    /// Moves every other role to other machines. The machine is drained when it has only a gateway.
    DrainMachine {
        machine_id: MachineId,
    },
    /// Drains the machine and then deletes it from the map.
    RemoveMachine {
        machine_id: MachineId,
    },
    /// Returns a draining or drained machine to service.
    ResumeMachine {
        machine_id: MachineId,
    },
    /// Starts a move of the slots `first_slot..=last_slot` to `shard_id`.
    MoveSlots {
        first_slot: Slot,
        last_slot: Slot,
        shard_id: ShardId,
    },
    /// Accepts a forward jump of the clocks at once.
    ConfirmTime,
    ChangeControls(ControlCommand),
    /// Changes the planned load or the counts of the wide path. The controller then moves toward the new layout.
    SetLayout(crate::map::LayoutChange),
    /// Starts to raise the cluster version. It is refused unless every machine reports a build whose newest version is `version`.
    FinalizeUpgrade {
        version: crate::version::ClusterVersion,
    },
}

impl AdminCommand {
    pub fn is_revocation(&self) -> bool {
        matches!(
            self,
            Self::RevokeToken { .. } | Self::RevokeSubject { .. } | Self::RevokeIssuedTokens { .. }
        )
    }

    /// Whether the command decides which writes may commit. Its reply then waits for the shards without a timeout.
    pub fn changes_admission(&self) -> bool {
        self.is_revocation() || matches!(self, Self::ChangeControls(_))
    }
}

/// The committed map version that reflects the command, or why the command is invalid. Commands are
/// idempotent, because the gateway repeats them after a timeout.
pub type AdminResult = Result<u64, String>;

/// The command fails if it transfers no page for this long.
pub const LOG_RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
