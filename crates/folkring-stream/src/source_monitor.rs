//! Selects a subscriber's log source with a [`RouteSelector`].

use std::sync::Arc;
use std::time::Duration;

use folkring_book::Revision;
use folkring_flow::route::RouteSelector;
use folkring_role::Context;
use folkring_wire::map::LogSource;
use folkring_wire::{Instant, Message, NodeId};

/// Probes stop when the log has gained no transaction for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct SourceMonitor {
    selector: RouteSelector,
    /// Replaces the node's `log_sources`.
    source_override: Option<Arc<[LogSource]>>,
    /// The first of the `log_sources`, as far as they can replace each other for a long time.
    sources: Vec<NodeId>,
    /// The map version and the leader from which `sources` was derived.
    derived_from: Option<(u64, Option<NodeId>)>,
    /// The subscriber's last revision, and when it was reached.
    last_advance: (Revision, Instant),
    /// Its revision at the previous probe and at the latest one.
    probed_revisions: [Revision; 2],
}

impl SourceMonitor {
    pub(crate) fn source_override(&self) -> Option<&Arc<[LogSource]>> {
        self.source_override.as_ref()
    }

    pub(crate) fn override_sources(&mut self, sources: Option<Arc<[LogSource]>>) {
        (self.source_override, self.derived_from) = (sources, None);
    }

    /// An index into `log_sources`.
    pub(crate) fn get_source_index(&self) -> usize {
        self.selector.get_current_index(&self.sources)
    }

    /// Leaves `source` if it is the current one under `leader`. Returns false if it has no alternate.
    pub(crate) fn avoid_source(
        &mut self,
        context: &Context,
        source: NodeId,
        leader: NodeId,
        is_sliced: bool,
    ) -> bool {
        self.update_sources(context, Some(leader), is_sliced);
        self.sources.get(self.get_source_index()) != Some(&source)
            || self.selector.leave_route(context.now, &self.sources)
    }

    pub(crate) fn handle_reply(
        &mut self,
        context: &Context,
        from: NodeId,
        tag: u64,
        revision: Revision,
        own_delay: Duration,
    ) {
        // A source that is catching up answers promptly, but is of no use.
        if revision >= self.probed_revisions[0] {
            self.selector.record_reply(context.now, from, tag, own_delay);
        }
    }

    /// `revision` is `None` while the subscriber has no single live source.
    pub(crate) fn poll(
        &mut self,
        context: &mut Context,
        leader: Option<NodeId>,
        is_sliced: bool,
        revision: Option<Revision>,
    ) {
        self.update_sources(context, leader, is_sliced);
        let Some(revision) = revision else { return self.selector.cancel_probe() };
        if revision != self.last_advance.0 {
            self.last_advance = (revision, context.now);
        }
        if context.now < self.last_advance.1 + IDLE_TIMEOUT
            && let Some(probed) = self.selector.poll(context, &self.sources, "stream_slow_source_switches")
        {
            self.probed_revisions = [self.probed_revisions[1], revision];
            for source in probed {
                context.send_message(source, Message::ProbeSource { tag: self.selector.tag() });
            }
        }
    }

    /// Peers of the same level are excluded, because they could follow each other in a cycle, and so is the busy leader.
    /// Below a slow relay of slices only some replicas lag, and a move would load the relays that their shards wait for.
    fn update_sources(&mut self, context: &Context, leader: Option<NodeId>, is_sliced: bool) {
        let map = context.map();
        if self.derived_from.replace((map.version, leader)) == Some((map.version, leader)) {
            return;
        }
        let log_sources = context.get_own_spec().map_or(&[][..], |spec| &spec.log_sources);
        let log_sources = self.source_override.as_deref().unwrap_or(log_sources);
        let resolve_source = |&source| match (log_sources[0], source) {
            (LogSource::Relay(_), LogSource::Relay(relay)) if !is_sliced => Some(relay),
            (LogSource::Follower(_), LogSource::Follower(rank)) => {
                Some(map.select_follower(rank, leader?)).filter(|&follower| Some(follower) != leader)
            }
            _ => None,
        };
        self.sources = log_sources.iter().map_while(resolve_source).collect();
    }
}
