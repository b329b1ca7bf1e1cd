//! The reports from which the leader learns that a write is durable on a shard.

use std::collections::BTreeMap;

use folkring_role::Context;
use folkring_wire::report::{DurableReport, ShortReport};
use folkring_wire::{ClusterMap, Instant, Message, NodeId};

/// A report is repeated after one `shard_tick` in case it was lost, and then after this many.
const IDLE_REPORT_TICK_COUNT: u32 = 5;

/// Holds each machine log's last `Durable` about its own replicas.
#[derive(Default)]
pub struct ReportExpander(BTreeMap<NodeId, (u32, Vec<DurableReport>)>);

impl ReportExpander {
    /// The reports of a `Durable` or `Synced`. There is none if the `Durable` to which it refers is unknown.
    pub fn list_reports(&mut self, map: &ClusterMap, from: NodeId, message: &Message) -> Vec<DurableReport> {
        match (message, self.0.get(&from)) {
            (Message::Durable(reports), _) => {
                if reports.iter().all(|report| map.is_machine_log_of(from, report.replica)) {
                    self.0.insert(from, (ShortReport::hash_conditions(reports), reports.clone()));
                }
                reports.clone()
            }
            (Message::Synced(short), Some((hash, reports))) if short.condition_hash == *hash => {
                reports.iter().map(|report| report.with_position(short.position)).collect()
            }
            _ => Vec::new(),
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
