//! The leader's table of health reports.

use std::collections::BTreeMap;
use std::time::Duration;

use folkring_role::Context;
use folkring_wire::status::NodeHealth;
use folkring_wire::{Instant, NodeId};

#[derive(Default)]
pub struct HealthTable {
    /// Each with the time at which it expires.
    reports: BTreeMap<NodeId, (NodeHealth, Instant)>,
    /// The time by which every running node has reported to this leader.
    complete_at: Option<Instant>,
}

impl HealthTable {
    pub fn record_reports(&mut self, context: &Context, nodes: Vec<NodeHealth>) {
        self.complete_at.get_or_insert(context.now + context.settings.health_timeout());
        self.reports.extend(
            nodes
                .into_iter()
                .map(|health| (health.node_id, (health, context.now + context.settings.health_timeout()))),
        );
    }

    /// Each report with its remaining lifetime.
    pub fn export_reports(&self, context: &Context) -> Vec<(&NodeHealth, Duration)> {
        self.reports
            .values()
            .map(|(health, expires_at)| (health, expires_at.duration_since(context.now)))
            .collect()
    }

    pub fn import_reports(&mut self, context: &Context, reports: Vec<(NodeHealth, Duration)>) {
        for (health, lifetime) in reports {
            self.reports.entry(health.node_id).or_insert((health, context.now + lifetime));
        }
    }

    /// The node's report, unless it is older than `health_timeout`.
    pub fn get_report(&self, context: &Context, node_id: NodeId) -> Option<&NodeHealth> {
        let (health, expires_at) = self.reports.get(&node_id)?;
        (context.now < *expires_at).then_some(health)
    }

    /// Whether the node has no report although it has had the time for one.
    pub fn lacks_report(&self, context: &Context, node_id: NodeId) -> bool {
        self.complete_at.is_some_and(|complete_at| context.now >= complete_at)
            && self.get_report(context, node_id).is_none()
    }

    /// Whether the node reports a problem or [lacks a report](Self::lacks_report).
    pub fn is_impaired(&self, context: &Context, node_id: NodeId) -> bool {
        self.get_report(context, node_id)
            .map_or(self.lacks_report(context, node_id), |health| !health.is_healthy)
    }
}
