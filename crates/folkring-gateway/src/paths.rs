//! Chooses the gateway's path to a proxy among its `request_targets`.
//!
//! One kind of probe serves three decisions. While a path is silent, all are probed: if no proxy hears a leader, a
//! switch would only double the backlog of the next one. Otherwise the [`RouteSelector`] probes the selected path and
//! a standby, which shows both a slow path and the return of a failed one. See `journal/leader-failover.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use folkring_flow::route::RouteSelector;
use folkring_role::{Context, Pacer};
use folkring_wire::message::Origin;
use folkring_wire::{Instant, Message, NodeId};
use rustc_hash::FxHashMap;

/// The tags of the [`RouteSelector`] start at 1.
const SEARCH_TAG: u64 = 0;

/// The probes of one period of silence.
#[derive(Default)]
struct Search {
    /// Unless the current target has replied by then, it has failed. The first reply of another one sets it.
    reply_deadline: Option<Instant>,
    started_at: Instant,
    pacer: Pacer,
    /// The `has_leader` of each target that has replied, in the current round and in the previous one.
    rounds: [BTreeMap<NodeId, bool>; 2],
}

#[derive(Default)]
pub(crate) struct Paths {
    selector: RouteSelector,
    /// How many targets are skipped after the selected one, because they failed.
    failover_count: usize,
    /// When each target last returned a response that required the leader, or waited for an election.
    progress_times: FxHashMap<NodeId, Instant>,
    /// Since when tasks have been in flight without any progress.
    awaited_since: Option<Instant>,
    search: Option<Search>,
    /// The target that the selector has just left.
    pub(crate) abandoned_target: Option<NodeId>,
}

pub(crate) fn get_origin(context: &Context) -> Origin {
    Origin { gateway: context.node_id, incarnation: context.incarnation }
}

fn get_targets(context: &Context) -> &[NodeId] {
    context.get_own_spec().map_or(&[], |spec| &spec.request_targets)
}

fn send_probes(context: &mut Context, targets: impl IntoIterator<Item = NodeId>, tag: u64) {
    for target in targets {
        context.send_message(target, Message::ProbePath { origin: get_origin(context), tag });
    }
}

impl Paths {
    /// A gateway that was removed from the map has no target.
    pub(crate) fn get_current_target(&self, context: &Context) -> Option<NodeId> {
        self.get_target(context, self.failover_count)
    }

    fn get_target(&self, context: &Context, failover_count: usize) -> Option<NodeId> {
        let targets = get_targets(context);
        Some(
            targets
                [(self.selector.get_current_index(targets) + failover_count).checked_rem(targets.len())?],
        )
    }

    /// Since when a task that was sent to `target` at `sent_at` has seen no progress.
    pub(crate) fn get_silence_start(&self, target: NodeId, sent_at: Instant) -> Instant {
        self.progress_times.get(&target).map_or(sent_at, |&time| time.max(sent_at))
    }

    /// Records that `target` reaches the leader, and returns to it if it is the selected one.
    pub(crate) fn record_progress(&mut self, context: &Context, target: NodeId) {
        self.progress_times.insert(target, context.now);
        (self.search, self.awaited_since) = (None, None);
        self.return_to_target(context, target);
    }

    pub(crate) fn return_to_target(&mut self, context: &Context, target: NodeId) {
        if self.get_target(context, 0) == Some(target) {
            self.failover_count = 0;
        }
    }

    /// Returns whether `target` has made progress since the last call.
    pub(crate) fn take_progress(&mut self, target: NodeId) -> bool {
        self.progress_times.remove(&target).is_some()
    }

    /// Prefers a target whose proxy hears the leader, then one that has replied, then the next one.
    pub(crate) fn leave_target(&mut self, context: &mut Context, target: NodeId) {
        if self.get_current_target(context) != Some(target) {
            return;
        }
        context.count_event("gateway_proxy_switches");
        self.awaited_since = None;
        let [current_round, mut replies] = self.search.take().unwrap_or_default().rounds;
        replies.extend(current_round);
        let counts = (1..get_targets(context).len()).map(|offset| self.failover_count + offset);
        let best_count = counts.rev().max_by_key(|&count| replies.get(&self.get_target(context, count)?));
        self.failover_count = best_count.unwrap_or(0);
    }

    pub(crate) fn handle_probe_reply(
        &mut self,
        context: &Context,
        target: NodeId,
        tag: u64,
        has_leader: bool,
        own_delay: Duration,
    ) {
        // A proxy is not to blame for a slow leader.
        if has_leader || self.get_target(context, 0) == Some(target) {
            self.selector.record_reply(context.now, target, tag, own_delay);
        }
        if let Some(search) = &mut self.search {
            search.rounds[0].insert(target, has_leader);
            if has_leader {
                // If all proxies are far away or saturated, the current one is as slow as this one.
                let delay =
                    context.now.duration_since(search.started_at) * 2 + context.get_silence_timeout() / 2;
                search.reply_deadline.get_or_insert(search.started_at + delay);
            }
        }
    }

    /// Returns the current target if it answers no probe although another target does.
    pub(crate) fn find_failed_target(&self, context: &mut Context) -> Option<NodeId> {
        let (search, target) = (self.search.as_ref()?, self.get_current_target(context)?);
        let has_replied = search.rounds.iter().any(|replies| replies.contains_key(&target));
        (!has_replied && context.is_due(search.reply_deadline?)).then_some(target)
    }

    /// An idle gateway sends no probe.
    pub(crate) fn poll(&mut self, context: &mut Context, is_idle: bool) {
        let map = context.map().clone();
        let Some(spec) = map.nodes.get(&context.node_id).filter(|_| !is_idle) else {
            return (self.search, self.awaited_since) = (None, None);
        };
        let (selector, targets) = (&mut self.selector, &spec.request_targets);
        let previous_index = selector.get_current_index(targets);
        let probed = selector.poll(context, targets, "gateway_slow_path_switches");
        if selector.get_current_index(targets) != previous_index {
            (self.failover_count, self.abandoned_target) = (0, Some(targets[previous_index]));
        }
        send_probes(context, probed.into_iter().flatten(), selector.tag());
        // A round must show a silent leader before the path counts as silent.
        let interval = context.settings.proxy_timeout() / 3;
        let search_at = *self.awaited_since.get_or_insert(context.now)
            + context.get_silence_timeout().min(interval * 3 / 4);
        if !context.is_due(search_at) {
            return;
        }
        let Search { pacer, rounds: [replies, previous_round], .. } =
            self.search.get_or_insert_with(|| Search { started_at: context.now, ..Search::default() });
        if pacer.poll_periodic(context, interval) {
            // Judging a whole round makes the result independent of the order of its replies.
            if !replies.values().any(|&has_leader| has_leader) {
                self.progress_times.extend(replies.keys().map(|&target| (target, context.now)));
            }
            *previous_round = std::mem::take(replies);
            send_probes(context, targets.iter().copied(), SEARCH_TAG);
        }
    }
}
