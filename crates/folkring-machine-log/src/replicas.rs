//! Extends each local replica's own report by the synced slices that follow its disk without a gap.

use std::collections::BTreeMap;

use folkring_role::Context;
use folkring_stream::ReportRepeater;
use folkring_wire::batch::Position;
use folkring_wire::map::LogSource;
use folkring_wire::report::{DurableReport, ShortReport};
use folkring_wire::{Instant, Message, NodeId, Role};

use crate::store::SliceStore;

/// A replica is not covered if it has been silent, or has not saved a slice, for this many `shard_tick`s.
const MAX_LAG_TICK_COUNT: u32 = 10;

struct LocalReplica {
    /// What the replica's own disk holds.
    report: DurableReport,
    heard_at: Instant,
    /// The position of the last report that was sent for it.
    reported: Position,
    /// Where the search for further slices continues.
    covered: Option<Position>,
}

#[derive(Default)]
pub(crate) struct LocalReplicas {
    replicas: BTreeMap<NodeId, LocalReplica>,
    has_new_report: bool,
    /// The recipient and the condition hash of the last `Durable`, and until when short reports refer to it.
    last_full_report: (NodeId, u32),
    short_until: Instant,
    repeater: ReportRepeater,
}

impl LocalReplicas {
    pub fn record_report(&mut self, context: &Context, report: DurableReport) {
        let previous = self.replicas.get(&report.replica);
        self.has_new_report = true;
        let reported = previous.map(|previous| previous.reported).unwrap_or_default();
        self.replicas
            .insert(report.replica, LocalReplica { report, heard_at: context.now, reported, covered: None });
    }

    pub fn remove_replica(&mut self, replica: NodeId) {
        self.replicas.remove(&replica);
    }

    /// The replicas for which the next slice is stored. One that lags counts only with its own disk, which bounds the
    /// store, and makes a shard wait for a majority that cannot keep up.
    pub fn list_covered(&self, context: &Context, store: &SliceStore) -> Vec<NodeId> {
        let (settings, own_source) = (&context.settings, LogSource::Relay(context.node_id));
        let is_covered = |report: &&DurableReport| {
            let (lag, byte_count) = store.measure_backlog(context, report.replica);
            // The slices have the slots of the replicas that list this node as a source.
            let spec = context.map().nodes.get(&report.replica);
            report.map_version.is_some()
                && spec.is_some_and(|spec| spec.log_sources.contains(&own_source))
                && lag < settings.shard_tick() * MAX_LAG_TICK_COUNT
                && byte_count < crate::store::MAX_BACKLOG_BYTES
        };
        let reports = self.replicas.values().map(|replica| &replica.report);
        reports.filter(is_covered).map(|report| report.replica).collect()
    }

    pub fn send_reports(&mut self, context: &mut Context, store: &SliceStore, recipient: NodeId) {
        let timeout = context.settings.shard_tick() * MAX_LAG_TICK_COUNT;
        self.replicas.retain(|_, replica| context.now < replica.heard_at + timeout);
        let mut has_advanced = false;
        for replica in self.replicas.values_mut() {
            let position = replica.find_durable_position(store);
            has_advanced |= std::mem::replace(&mut replica.reported, position) != position;
        }
        let incarnation = context.incarnation;
        let build_reports = || {
            Vec::from_iter(self.replicas.values().map(|LocalReplica { report, reported, .. }| {
                DurableReport {
                    // A new process of either node may have an older disk.
                    incarnation: report.incarnation.wrapping_add(incarnation),
                    ..report.with_position(*reported)
                }
            }))
        };
        let has_new_condition = std::mem::take(&mut self.has_new_report)
            && ShortReport::hash_conditions(&build_reports()) != self.last_full_report.1;
        if self.replicas.is_empty()
            || !self.repeater.try_send(context, recipient, has_advanced || has_new_condition)
        {
            return;
        }
        let reports = build_reports();
        let (condition_hash, position) = (ShortReport::hash_conditions(&reports), reports[0].get_position());
        let is_short = has_advanced
            && context.now < self.short_until
            && self.last_full_report == (recipient, condition_hash)
            && reports.iter().all(|report| report.get_position() == position)
            && context.map().nodes.get(&recipient).is_some_and(|spec| spec.role == Role::Sequencer);
        if is_short {
            return context
                .send_message(recipient, Message::Synced(ShortReport { condition_hash, position }));
        }
        self.last_full_report = (recipient, condition_hash);
        self.short_until = context.now + context.settings.shard_tick();
        context.send_message(recipient, Message::Durable(reports));
    }
}

impl LocalReplica {
    fn find_durable_position(&mut self, store: &SliceStore) -> Position {
        let (report, own_position) = (&self.report, self.report.get_position());
        // A restart would continue at `resume_index`.
        let Some(map_version) = report.map_version.filter(|_| report.resume_index == own_position.index)
        else {
            return own_position;
        };
        let start = self.covered.filter(|&covered| store.contains_position(covered)).unwrap_or(own_position);
        let last = store.list_synced_entries(report.replica, start, map_version).last();
        *self.covered.insert(last.map_or(start, |entry| entry.batch.position))
    }
}
