//! Selects a subscriber's log source, and the standby for a late entry, by the rule of [`folkring_route`].
//!
//! A relay that answers probes gets around its own late source, so only the direct subscribers of a slow node act.

use std::sync::Arc;
use std::time::Duration;

use folkring_book::Revision;
use folkring_role::Context;
use folkring_route::{RouteSelector, SwitchCause};
use folkring_wire::map::LogSource;
use folkring_wire::{Instant, Message, NodeId, Role};

/// Probes stop when the log has gained no transaction for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct SourceMonitor {
    /// Its routes are the first of the `log_sources`, as far as they can replace each other for a long time.
    selector: RouteSelector<NodeId>,
    /// Replaces the node's `log_sources`.
    source_override: Option<Arc<[LogSource]>>,
    /// Below a slow relay of slices only some replicas lag, and a move would load the relays that their shards wait for.
    can_move: bool,
    /// Each further follower that supplies storage costs the leader two packets per tick, and a majority hides a late one.
    can_hedge: bool,
    /// The map version and the leader from which the routes were derived.
    derived_from: Option<(u64, Option<NodeId>)>,
    /// The subscriber's last revision, and when it was reached.
    last_advance: (Revision, Instant),
    /// Its revision at the previous probe and at the latest one.
    probed_revisions: [Revision; 2],
}

impl SourceMonitor {
    pub(crate) fn new(context: &Context) -> Self {
        Self {
            selector: RouteSelector::new(context.get_route_policy(), context.node_id.0.into()),
            source_override: None,
            can_move: false,
            can_hedge: false,
            derived_from: None,
            last_advance: Default::default(),
            probed_revisions: Default::default(),
        }
    }

    pub(crate) fn source_override(&self) -> Option<&Arc<[LogSource]>> {
        self.source_override.as_ref()
    }

    pub(crate) fn override_sources(&mut self, sources: Option<Arc<[LogSource]>>) {
        (self.source_override, self.derived_from) = (sources, None);
    }

    /// An index into `log_sources`.
    pub(crate) fn get_source_index(&self) -> usize {
        self.selector.current_index()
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
        self.selector.get_current() != Some(source)
            || self.selector.leave_route(context.now.0, SwitchCause::Slow).is_some()
    }

    /// Reports any message of the log from `source`.
    pub(crate) fn record_message(&mut self, context: &Context, source: NodeId) {
        if self.selector.get_current() == Some(source) {
            self.selector.record_answer(context.now.0, source);
            self.selector.hedger.record_request();
        }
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
        if revision < self.probed_revisions[0] {
            return;
        }
        // A follower has no second source, so it is as late as this subscriber unless it has a later revision.
        let is_follower = context.map().nodes.get(&from).is_some_and(|spec| spec.role == Role::Sequencer);
        let silence_start_us =
            self.selector.get_silence_start_us().filter(|_| is_follower && revision <= self.last_advance.0);
        let silence_us = silence_start_us.map_or(0, |start_us| context.now.0 - start_us);
        self.selector.record_probe_reply(context.now.0, from, tag, own_delay.as_micros() as u64 + silence_us);
    }

    /// `progress` has the subscriber's revision and when its source last responded, while it has a single live source.
    /// Returns the index in `log_sources` of a standby at which it should subscribe as well. `is_entry_missing` says that
    /// an entry which is known to exist is late, which needs no probe.
    pub(crate) fn poll(
        &mut self,
        context: &mut Context,
        leader: Option<NodeId>,
        is_sliced: bool,
        progress: Option<(Revision, Instant)>,
        is_entry_missing: bool,
    ) -> Option<usize> {
        self.update_sources(context, leader, is_sliced);
        if let Some((revision, _)) = progress.filter(|&(revision, _)| revision != self.last_advance.0) {
            self.last_advance = (revision, context.now);
        }
        let is_active = context.now < self.last_advance.1 + IDLE_TIMEOUT || is_entry_missing;
        let Some((revision, heard_at)) = progress.filter(|_| is_active) else {
            self.selector.cancel_comparison();
            self.selector.poll_switch(context.now.0, None);
            return None;
        };
        self.selector.policy = context.get_route_policy();
        if let Some(switch) =
            self.selector.poll_switch(context.now.0, Some(heard_at.0).filter(|_| self.can_hedge))
        {
            tracing::info!(from = switch.from.0, to = switch.to.0, ?switch.cause, "switching the log source");
            if switch.cause == SwitchCause::Slow {
                context.count_event("stream_slow_source_switches");
            }
            return None;
        }
        if self.can_move || self.selector.is_late() {
            let probed = self.selector.poll_probes(context.now.0);
            if !probed.is_empty() {
                self.probed_revisions = [self.probed_revisions[1], revision];
            }
            probed
                .into_iter()
                .for_each(|source| context.send_message(source, Message::ProbeSource { tag: context.now.0 }));
        }
        context.request_poll(self.selector.get_deadline_us().map_or(Instant::NEVER, Instant));
        let standby =
            if is_entry_missing { self.selector.get_standby() } else { self.selector.get_hedge_route() }?;
        let index = self.selector.list_routes().position(|source| source == standby);
        index.filter(|_| self.selector.hedger.try_hedge(context.now.0))
    }

    /// Peers of the same level are excluded, because they could follow each other in a cycle, and so is the busy leader.
    /// A replica shares its machine, and so its stalls, with its machine log.
    fn update_sources(&mut self, context: &Context, leader: Option<NodeId>, is_sliced: bool) {
        let map = context.map();
        if self.derived_from.replace((map.version, leader)) == Some((map.version, leader)) {
            return;
        }
        let log_sources = context.get_own_spec().map_or(&[][..], |spec| &spec.log_sources);
        let log_sources = self.source_override.as_deref().unwrap_or(log_sources);
        let is_replica = context.get_own_spec().is_some_and(|spec| matches!(spec.role, Role::Shard(_)));
        let is_below_follower = matches!(log_sources.first(), Some(LogSource::Follower(_)));
        (self.can_move, self.can_hedge) = (!is_sliced || is_below_follower, !is_sliced || !is_below_follower);
        let resolve_source = |&source| match (log_sources[0], source) {
            (LogSource::Relay(_), LogSource::Relay(relay)) if !is_replica => Some(relay),
            (LogSource::Follower(_), LogSource::Follower(rank)) => {
                Some(map.select_follower(rank, leader?)).filter(|&follower| Some(follower) != leader)
            }
            _ => None,
        };
        self.selector.set_routes(&Vec::from_iter(log_sources.iter().map_while(resolve_source)));
    }
}
