//! Merges the durable reports of a relay's children into about one message per log entry.

use std::collections::BTreeMap;

use crate::stream::DurableReport;
use crate::{Context, Instant, NodeId};

struct Child {
    durable_index: u64,
    last_heard: Instant,
}

#[derive(Default)]
pub(super) struct ReportAggregator {
    children: BTreeMap<NodeId, Child>,
    /// The newest unsent report of each replica.
    pending: BTreeMap<NodeId, DurableReport>,
    pending_since: Instant,
    /// The slowest child's index at the last send.
    sent_index: u64,
}

impl ReportAggregator {
    pub(super) fn add_reports(&mut self, context: &Context, from: NodeId, reports: Vec<DurableReport>) {
        let Some(durable_index) = reports.iter().map(|report| report.durable_index).min() else { return };
        self.children.insert(from, Child { durable_index, last_heard: context.now });
        if self.pending.is_empty() {
            self.pending_since = context.now;
        }
        self.pending.extend(reports.into_iter().map(|report| (report.replica, report)));
    }

    /// Reports are due when the slowest child has advanced, or after `gather_timeout`.
    pub(super) fn take_due_reports(&mut self, context: &mut Context) -> Option<Vec<DurableReport>> {
        if self.pending.is_empty() {
            return None;
        }
        self.children
            .retain(|_, child| context.now < child.last_heard + context.settings.stream_timeout() * 2);
        let slowest_index = self.children.values().map(|child| child.durable_index).min().unwrap_or(0);
        if slowest_index <= self.sent_index
            && !context.is_due(self.pending_since + context.settings.gather_timeout())
        {
            return None;
        }
        self.sent_index = slowest_index;
        Some(std::mem::take(&mut self.pending).into_values().collect())
    }
}
