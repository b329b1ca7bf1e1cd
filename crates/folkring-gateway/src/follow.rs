//! Follows the log for the stale filter and the feed.
//!
//! In a wide cluster the whole log would cost a write gateway more than its filter saves. It then subscribes to no slot,
//! and receives only the header of each entry. That has the map with its revocations, the clock and the stable revision.
//! While a client reads the feed through it, it receives the whole log again. See `journal/cache-partitions.md`.
//!
//! Below a frame relay, a gateway receives the feed already encoded, and has no filter. See `journal/frame-relays.md`.

use std::time::Duration;

use folkring_book::Revision;
use folkring_role::Context;
use folkring_stream::StreamEvent;
use folkring_wire::Instant;
use folkring_wire::batch::{CommittedBatch, Position};
use folkring_wire::map::SlotSet;

use crate::reachability::ProxyReachability;
use crate::{BatchSummary, Gateway, GatewayOutput, StaleFilter};

/// Covers the reconnection of a feed, and the interval at which the console polls.
const DEMAND_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct LogScope {
    has_only_headers: bool,
    /// After the subscriber's last event.
    position: Option<Position>,
    /// Until then, clients need the whole log.
    demand_end: Instant,
}

impl LogScope {
    pub(crate) fn record_demand(&mut self, context: &Context) {
        self.demand_end = context.now + DEMAND_DURATION;
    }
}

/// Solvers' snapshots are seconds old, so the filter must cover the same time at any rate. With the default setting, the
/// largest factor gives 256 MiB.
fn compute_filter_size(context: &Context) -> usize {
    if context.map().is_below_frame_relay(context.node_id) {
        return 0;
    }
    let scale = context.map().layout().plan.load.get_request_scale();
    context.settings.stale_filter_entries * (scale / 2.0).round().clamp(1.0, 4.0) as usize
}

fn create_filter(context: &Context, start: Revision) -> StaleFilter {
    StaleFilter::with_huge_pages(compute_filter_size(context), start, context.advise_huge_pages)
}

impl Gateway {
    pub(crate) fn follow_log(&mut self, context: &mut Context) {
        let has_only_headers = self.log_scope.has_only_headers;
        while let Some(event) = self.subscriber.take_event() {
            self.log_scope.position = match event {
                StreamEvent::Batch(batch) => {
                    self.proxy_link.send_pacer.observe_entry(context, &batch);
                    let (position, max_bytes) = (batch.position, context.settings.max_uncommitted_bytes);
                    self.unstable_log.append_batch(batch, has_only_headers, max_bytes);
                    Some(position)
                }
                StreamEvent::Started(position) => {
                    self.unstable_log.restart_at(position);
                    Some(position)
                }
                StreamEvent::Truncated => {
                    self.subscriber.restart_with_slots(None, has_only_headers.then(SlotSet::default));
                    None
                }
            };
        }
        self.apply_stable_log(context);
        self.update_log_scope(context);
        self.subscriber.poll(context);
        if self.subscriber.is_current(context) {
            self.revocations_valid_until = context.now + context.settings.revocation_timeout();
        } else {
            // A cluster without a leader says nothing about the paths to the proxies.
            self.reachability = ProxyReachability::default();
        }
    }

    /// The subscriber must have no queued event.
    fn update_log_scope(&mut self, context: &mut Context) {
        let scope = &mut self.log_scope;
        if self.feed_count > 0 {
            scope.record_demand(context);
        }
        let has_only_headers =
            context.now >= scope.demand_end && !context.map().does_follow_log(context.node_id);
        if std::mem::replace(&mut scope.has_only_headers, has_only_headers) != has_only_headers {
            context.set_gauge("gateway_skips_log", has_only_headers.into());
            self.subscriber.restart_with_slots(scope.position, has_only_headers.then(SlotSet::default));
        }
    }

    fn apply_stable_log(&mut self, context: &Context) {
        let stable_revision = self.subscriber.stable_revision();
        self.reads.commit_revision = self.reads.commit_revision.max(stable_revision);
        if let Some(position) = self.unstable_log.take_stable_start(stable_revision) {
            self.filter = create_filter(context, position.revision);
            self.outputs.push(GatewayOutput::FeedStarted(position.revision));
        }
        while let Some((batch, is_header)) = self.unstable_log.take_stable_batch(stable_revision) {
            if is_header {
                self.skip_entry(batch);
                continue;
            }
            if batch.has_feed_blocks() {
                self.forward_frames(batch);
                continue;
            }
            if self.filter.entry_count() != compute_filter_size(context) {
                self.filter = create_filter(context, batch.previous.revision);
            }
            let summary = self.filter.apply_batch(&batch);
            self.outputs.push(GatewayOutput::Batch(batch, summary));
        }
    }

    /// A filter that lacks a loop would reject its retry as stale.
    fn drop_filter(&mut self) {
        self.filter = StaleFilter::new(0, Revision(0));
    }

    fn forward_frames(&mut self, batch: CommittedBatch) {
        self.drop_filter();
        let mut summary = BatchSummary::default();
        for block in batch.list_feed_blocks() {
            summary.loop_count += block.loop_count as u64;
            summary.change_count += block.change_count as u64;
        }
        self.outputs.push(GatewayOutput::Batch(batch, summary));
    }

    /// The filter and the feed start again after the entry. An empty batch there passes on its log time.
    fn skip_entry(&mut self, header: CommittedBatch) {
        self.drop_filter();
        let skipped_count = header.position.revision.0 - header.previous.revision.0;
        self.outputs.push(GatewayOutput::FeedStarted(header.position.revision));
        self.outputs.push(GatewayOutput::Batch(
            CommittedBatch { previous: header.position, transactions: Default::default(), ..header },
            BatchSummary { skipped_count, ..BatchSummary::default() },
        ));
    }
}

#[cfg(test)]
mod tests {
    use folkring_book::VersionCheck;
    use folkring_test_support::{build_context, prepare_proposal};
    use folkring_wire::batch::Projection;
    use folkring_wire::{Role, Settings};

    use super::*;
    use crate::tests::encode_loop;

    #[test]
    fn filter_does_not_outlast_a_loop_that_arrives_as_a_frame() {
        let gateway = &mut Gateway::new(&build_context(Role::Gateway, Settings::default()));
        gateway.filter = StaleFilter::new(1024, Revision(4));
        let [first, second] =
            ["first", "second"].map(|id| prepare_proposal("fleet", id, 5, VersionCheck::Exact));
        gateway.filter.apply_batch(&encode_loop(&first, 5, 11));
        assert!(gateway.filter.find_rejection(&second).is_some());
        gateway.forward_frames(Projection::Frames.project_batch(&encode_loop(&second, 11, 12)));
        assert_eq!(gateway.filter.find_rejection(&second), None);
        assert!(matches!(
            gateway.outputs[..],
            [GatewayOutput::Batch(_, BatchSummary { loop_count: 1, change_count: 1, skipped_count: 0 })]
        ));
    }
}
