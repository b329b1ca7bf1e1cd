//! Detects a gateway that receives the log but can neither write nor read, because it reaches no proxy.
//!
//! Responses show that a path works, so a busy gateway sends nothing here, and neither does an idle one. Only if a request
//! or a health check waits without such a response, the gateway probes all of its proxies until one hears the leader.

use folkring_role::{Context, Pacer};
use folkring_wire::{Instant, Message};

use crate::paths::get_origin;

/// Differs from the tags of [`crate::paths`], whose choices these probes must not affect.
pub(crate) const PROBE_TAG: u64 = u64::MAX;

#[derive(Default)]
pub(crate) struct ProxyReachability {
    /// Until this time, the last message from a proxy that hears the leader shows that the path works.
    confirmed_until: Instant,
    /// When the probes begin unless such a message arrives.
    probes_start_at: Option<Instant>,
    pacer: Pacer,
}

impl ProxyReachability {
    pub(crate) fn record_contact(&mut self, context: &Context) {
        (self.confirmed_until, self.probes_start_at) =
            (context.now + context.settings.health_interval(), None);
    }

    pub(crate) fn is_confirmed(&self, context: &Context) -> bool {
        context.now < self.confirmed_until
    }

    /// Starts the probes at `start_at` at the latest.
    pub(crate) fn schedule_probes(&mut self, start_at: Instant) {
        self.probes_start_at = Some(self.probes_start_at.map_or(start_at, |time| time.min(start_at)));
    }

    pub(crate) fn is_unreachable(&self, context: &Context) -> bool {
        self.probes_start_at.is_some_and(|time| context.now >= time + context.settings.health_timeout())
    }

    pub(crate) fn poll(&mut self, context: &mut Context) {
        let interval = context.settings.proxy_timeout();
        if !self.probes_start_at.is_some_and(|time| context.is_due(time))
            || !self.pacer.poll_periodic(context, interval)
        {
            return;
        }
        for target in context.get_own_spec().map_or(Vec::new(), |spec| spec.request_targets.clone()) {
            context.send_message(target, Message::ProbePath { origin: get_origin(context), tag: PROBE_TAG });
        }
    }
}
