//! The reports from which the leader learns that a write is durable on a shard.

use folkring_book::Revision;
use serde::{Deserialize, Serialize};

use crate::batch::Position;
use crate::{Context, Instant, NodeId};

/// A report is repeated after one `shard_tick` in case it was lost, and then after this many.
const IDLE_REPORT_TICK_COUNT: u32 = 5;

/// What one process of a shard replica has on its disk. Its machine log adds the slices that it has synced.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DurableReport {
    pub replica: NodeId,
    pub incarnation: u64,
    /// Every slice up to this index is synced or empty. From a machine log, the entry can be uncommitted.
    pub durable_index: u64,
    pub durable_revision: Revision,
    #[serde(with = "postcard::fixint::le")]
    pub durable_hash: u64,
    /// After a crash the replica needs the log after this committed index.
    pub resume_index: u64,
    /// The replica durably holds every slot that this map version assigns or moves to its shard.
    pub installed_map_version: u64,
    /// Only the space reserved for cancels is left.
    pub is_disk_full: bool,
    /// The map version at `resume_index`. `None` while the replica could not continue from there, because it is
    /// rebuilding, is quarantined or lacks a slot that it owns.
    pub map_version: Option<u64>,
    /// When the replica sent the report, which under load is at most two `shard_tick`s ago.
    pub applied_revision: Revision,
}

impl DurableReport {
    pub fn get_position(&self) -> Position {
        Position { index: self.durable_index, revision: self.durable_revision, hash: self.durable_hash }
    }

    /// Whether the two differ at most in their progress through the log.
    pub fn has_same_condition(&self, other: &Self) -> bool {
        let get_condition = |report: &Self| {
            (report.incarnation, report.installed_map_version, report.is_disk_full, report.map_version)
        };
        get_condition(self) == get_condition(other)
    }

    /// Unless the position `is_on_log`, makes the report that of an empty disk. It must not simply be dropped, because
    /// it replaces the report of the replica's previous process. The log that the replica needs is still retained.
    pub fn clear_if_unproven(&mut self, is_on_log: impl FnOnce(Position) -> bool) {
        let Self { replica, incarnation, resume_index, is_disk_full, .. } = *self;
        if !is_on_log(self.get_position()) {
            *self = Self { replica, incarnation, resume_index, is_disk_full, ..Self::default() };
        }
    }
}

/// Decides when reports are sent: at once after a change of their contents or recipient, and otherwise periodically.
#[derive(Default)]
pub struct ReportRepeater {
    recipient: Option<NodeId>,
    next_report_at: Instant,
}

impl ReportRepeater {
    pub fn try_send(&mut self, context: &mut Context, recipient: NodeId, has_changed: bool) -> bool {
        let is_new = self.recipient.replace(recipient) != Some(recipient) || has_changed;
        let is_due = is_new || context.now >= self.next_report_at;
        if is_due {
            let tick_count = if is_new { 1 } else { IDLE_REPORT_TICK_COUNT };
            self.next_report_at = context.now + context.settings.shard_tick() * tick_count;
        }
        context.request_poll(self.next_report_at);
        is_due
    }
}
