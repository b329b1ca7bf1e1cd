//! Merges the durable reports of a publisher's subscribers into about one message per log entry.

use std::collections::BTreeMap;
use std::time::Duration;

use folkring_role::Context;
use folkring_wire::report::DurableReport;
use folkring_wire::{Instant, NodeId};

struct Child {
    durable_index: u64,
    last_heard: Instant,
}

#[derive(Default)]
pub struct ReportAggregator {
    children: BTreeMap<NodeId, Child>,
    replica_indexes: BTreeMap<NodeId, u64>,
    /// The newest unsent report of each replica.
    pending: BTreeMap<NodeId, DurableReport>,
    /// When they are sent even if the slowest child has not advanced.
    deadline: Option<Instant>,
    /// The slowest child's index at the last send.
    sent_index: u64,
}

impl ReportAggregator {
    pub fn add_reports(&mut self, context: &Context, from: NodeId, reports: Vec<DurableReport>) {
        let Some(durable_index) = reports.iter().map(|report| report.durable_index).min() else { return };
        self.children.insert(from, Child { durable_index, last_heard: context.now });
        // No request waits for a periodic repetition, so it can travel with the next entry's reports.
        let mut is_repetition = true;
        for report in &reports {
            is_repetition &= self.replica_indexes.insert(report.replica, report.durable_index)
                == Some(report.durable_index);
        }
        let delay = if is_repetition {
            context.get_tick_length() * 2
        } else if durable_index <= self.sent_index {
            // A child has merged these late reports, and has already waited for them.
            Duration::ZERO
        } else {
            context.get_gather_timeout()
        };
        self.deadline = Some(self.deadline.unwrap_or(Instant::NEVER).min(context.now + delay));
        self.pending.extend(reports.into_iter().map(|report| (report.replica, report)));
    }

    /// Reports are due when the slowest child has advanced, or after half a tick.
    pub fn take_due_reports(&mut self, context: &mut Context) -> Option<Vec<DurableReport>> {
        let deadline = self.deadline?;
        self.children
            .retain(|_, child| context.now < child.last_heard + context.settings.stream_timeout() * 2);
        let slowest_index = self.children.values().map(|child| child.durable_index).min().unwrap_or(0);
        if slowest_index <= self.sent_index && !context.is_due(deadline) {
            return None;
        }
        (self.sent_index, self.deadline) = (slowest_index, None);
        Some(std::mem::take(&mut self.pending).into_values().collect())
    }
}
