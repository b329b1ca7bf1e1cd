//! Chooses the gateway's path to a proxy among its `request_targets`, by the rule of [`folkring_route`].
//!
//! A proxy that hears no leader is no standby: during an election, copies would only double the next leader's backlog.

use std::time::Duration;

use folkring_role::Context;
use folkring_route::{RouteSelector, Switch, SwitchCause};
use folkring_wire::message::Origin;
use folkring_wire::{Instant, Message, NodeId};

pub(crate) struct Paths {
    pub(crate) selector: RouteSelector<NodeId>,
    /// The version of the map from which the selector has its routes.
    map_version: u64,
}

pub(crate) fn get_origin(context: &Context) -> Origin {
    Origin { gateway: context.node_id, incarnation: context.incarnation }
}

impl Paths {
    pub(crate) fn new(context: &Context) -> Self {
        let mut selector = RouteSelector::new(context.get_route_policy(), context.node_id.0.into());
        selector.set_routes(get_targets(context));
        Self { selector, map_version: context.map().version }
    }

    /// A gateway that was removed from the map has no target.
    pub(crate) fn get_current_target(&mut self, context: &Context) -> Option<NodeId> {
        if std::mem::replace(&mut self.map_version, context.map().version) != context.map().version {
            self.selector.set_routes(get_targets(context));
        }
        self.selector.get_current()
    }

    /// How long the current target has been silent, if it is late.
    pub(crate) fn get_stall_duration(&self, context: &Context) -> Duration {
        let start_us = self.selector.get_silence_start_us();
        start_us.map_or(Duration::ZERO, |start_us| context.now.duration_since(Instant(start_us)))
    }

    pub(crate) fn handle_probe_reply(
        &mut self,
        context: &Context,
        target: NodeId,
        tag: u64,
        has_leader: bool,
        own_delay: Duration,
    ) {
        // A proxy is not to blame for a slow leader, whose silence an idle standby notices later.
        if has_leader || self.selector.get_current() == Some(target) {
            self.selector.record_probe_reply(context.now.0, target, tag, own_delay.as_micros() as u64);
        }
    }

    pub(crate) fn handle_link_down(&mut self, context: &mut Context, target: NodeId) {
        if let Some(switch) = self.selector.handle_failure(context.now.0, target) {
            record_switch(context, switch);
        }
    }

    /// `oldest_sent_at` is `None` while no task is in flight, and an idle gateway sends no probe.
    pub(crate) fn poll(
        &mut self,
        context: &mut Context,
        oldest_sent_at: Option<Instant>,
    ) -> Option<Switch<NodeId>> {
        self.selector.policy = context.get_route_policy();
        let switch = self.selector.poll_switch(context.now.0, oldest_sent_at.map(|sent_at| sent_at.0));
        if oldest_sent_at.is_some() {
            for target in self.selector.poll_probes(context.now.0) {
                let probe = Message::ProbePath { origin: get_origin(context), tag: context.now.0 };
                context.send_message(target, probe);
            }
        }
        context.request_poll(self.selector.get_deadline_us().map_or(Instant::NEVER, Instant));
        switch.inspect(|&switch| record_switch(context, switch))
    }
}

fn get_targets(context: &Context) -> &[NodeId] {
    context.get_own_spec().map_or(&[], |spec| &spec.request_targets)
}

fn record_switch(context: &mut Context, Switch { from, to, cause }: Switch<NodeId>) {
    tracing::info!(from = from.0, to = to.0, ?cause, "switching the path to a proxy");
    match cause {
        SwitchCause::Failed => context.count_event("gateway_proxy_switches"),
        SwitchCause::Slow => context.count_event("gateway_slow_path_switches"),
        SwitchCause::Return => {}
    }
}
