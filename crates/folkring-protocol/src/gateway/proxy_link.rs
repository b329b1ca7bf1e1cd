//! The gateway's tasks in flight: paced batches to one proxy, and resends of those that get no response.
//!
//! A path that is silent or closed is left at once, and used again as soon as it reaches the leader. A path that is
//! only slow is left by the [`RouteSelector`], without resending.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use folkring_book::{UnknownCause, WriteResult};
use rustc_hash::FxHashMap;

use crate::codec::append_value;
use crate::message::Origin;
use crate::pacing::TickPacer;
use crate::proxy::{Response, Task};
use crate::route::RouteSelector;
use crate::{Context, Instant, Message, NodeId, Pacer};

const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// Without any sign of a loss, a task is resent after this many `proxy_timeout`s.
const LOSS_TIMEOUT_COUNT: u32 = 5;
const REQUIRED_VOTE_COUNT: u32 = 4;

/// Who receives a task's response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Caller {
    Write {
        ticket: u64,
    },
    Read {
        read_id: u64,
    },
    /// Tests whether the preferred proxy is back.
    Probe,
}

pub(super) struct Completion {
    pub(super) caller: Caller,
    pub(super) response: Response,
    pub(super) latency: Duration,
}

struct TaskState {
    caller: Caller,
    weight: usize,
    started_at: Instant,
    /// An earlier attempt is unanswered, so a refusal does not show that the task had no effect.
    was_resent: bool,
}

struct SentTask {
    state: TaskState,
    submission: Bytes,
    target: NodeId,
    sent_at: Instant,
    may_be_lost: bool,
}

#[derive(Default)]
struct Target {
    /// When it last returned a response that required the leader.
    last_progress: Option<Instant>,
    /// The proxy process behind it.
    proxy_incarnation: Option<u64>,
    response_sequence: u64,
}

#[derive(Default)]
pub(super) struct ProxyLink {
    buffer: Vec<u8>,
    unsent: Vec<(u64, Range<usize>, TaskState)>,
    sent: FxHashMap<u64, SentTask>,
    in_flight_weight: usize,
    last_task_id: u64,
    last_sequence: u64,
    route_selector: RouteSelector,
    /// How many of the node's `request_targets` are skipped after the selected one, because they were silent.
    failover_count: usize,
    targets: FxHashMap<NodeId, Target>,
    pub(super) send_pacer: TickPacer,
    /// The tick of the last paced batch.
    tick: u64,
    timeout_pacer: Pacer,
    probe_pacer: Pacer,
}

fn get_origin(context: &Context) -> Origin {
    Origin { gateway: context.node_id, incarnation: context.incarnation }
}

impl ProxyLink {
    fn get_target(&self, context: &Context, failover_count: usize) -> Option<NodeId> {
        let targets = &context.get_own_spec()?.request_targets;
        Some(
            targets[(self.route_selector.get_current_index(targets) + failover_count)
                .checked_rem(targets.len())?],
        )
    }

    pub(super) fn in_flight_weight(&self) -> usize {
        self.in_flight_weight
    }

    pub(super) fn submit_task(&mut self, context: &mut Context, caller: Caller, task: &Task) {
        let weight = if let Task::Write(write) = task { write.compute_weight() } else { 0 };
        self.in_flight_weight += weight;
        self.last_task_id += 1;
        let start = self.buffer.len();
        append_value(&mut self.buffer, &(self.last_task_id, task));
        let state = TaskState { caller, weight, started_at: context.now, was_resent: false };
        self.add_unsent(context, self.last_task_id, start, state);
    }

    fn add_unsent(&mut self, context: &mut Context, task_id: u64, start: usize, state: TaskState) {
        self.unsent.push((task_id, start..self.buffer.len(), state));
        if self.buffer.len() >= MAX_MESSAGE_BYTES {
            self.send_batch(context, self.failover_count);
        }
    }

    fn send_batch(&mut self, context: &mut Context, failover_count: usize) {
        let submissions = Bytes::copy_from_slice(&self.buffer);
        self.buffer.clear();
        // A gateway that was removed from the map has no target, and its tasks time out.
        let target = self.get_target(context, failover_count);
        for (task_id, range, state) in self.unsent.drain(..) {
            let (submission, target) = (submissions.slice(range), target.unwrap_or_default());
            self.sent.insert(
                task_id,
                SentTask { state, submission, target, sent_at: context.now, may_be_lost: false },
            );
        }
        self.last_sequence += 1;
        let origin = get_origin(context);
        if let Some(target) = target {
            let proxy_incarnation = self.targets.entry(target).or_default().proxy_incarnation;
            context.send_message(
                target,
                Message::Submit {
                    origin,
                    sequence: self.last_sequence,
                    tick: self.tick,
                    proxy_incarnation,
                    submissions,
                },
            );
        }
    }

    /// Resends the tasks that `target` has ignored because they named another proxy process.
    pub(super) fn handle_proxy_incarnation(
        &mut self,
        context: &mut Context,
        target: NodeId,
        incarnation: u64,
    ) {
        let previous = self.targets.entry(target).or_default().proxy_incarnation.replace(incarnation);
        if previous != Some(incarnation) {
            self.resend_tasks_of(context, target, previous.is_some());
        }
    }

    /// Acts once per period of progress, so a target that refuses connections causes no loop.
    pub(super) fn handle_link_down(&mut self, context: &mut Context, peer: NodeId) {
        if self.targets.get_mut(&peer).and_then(|target| target.last_progress.take()).is_some() {
            self.leave_target(context, peer);
            self.resend_tasks_of(context, peer, true);
        }
    }

    fn leave_target(&mut self, context: &mut Context, target: NodeId) {
        if self.get_target(context, self.failover_count) == Some(target) {
            context.count_event("gateway_proxy_switches");
            self.failover_count += 1;
        }
    }

    /// After a gap in the `sequence` of `Responses`, the tasks in flight are resent after one `proxy_timeout`.
    pub(super) fn detect_loss(&mut self, target: NodeId, sequence: u64) {
        let previous =
            std::mem::replace(&mut self.targets.entry(target).or_default().response_sequence, sequence);
        if sequence != previous.wrapping_add(1) {
            self.sent.values_mut().for_each(|task| task.may_be_lost |= task.target == target);
        }
    }

    pub(super) fn handle_probe_reply(&mut self, context: &Context, target: NodeId, tag: u64) {
        if tag == self.route_selector.tag() {
            self.route_selector.record_arrival(context.now, target);
        }
    }

    /// An idle gateway sends no probe.
    pub(super) fn compare_paths(&mut self, context: &mut Context) {
        let map = context.map().clone();
        let Some(spec) = map.nodes.get(&context.node_id).filter(|_| !self.sent.is_empty()) else { return };
        let (selector, targets) = (&mut self.route_selector, &spec.request_targets);
        let previous_index = selector.get_current_index(targets);
        selector.evaluate_probe(context, targets, REQUIRED_VOTE_COUNT, "gateway_slow_path_switches");
        if selector.get_current_index(targets) != previous_index {
            self.failover_count = 0;
        }
        for target in selector.start_probe(context.now, targets).into_iter().flatten() {
            context.send_message(
                target,
                Message::ProbePath { origin: get_origin(context), tag: selector.tag() },
            );
        }
    }

    fn resend_tasks_of(&mut self, context: &mut Context, target: NodeId, may_have_run: bool) {
        let mut task_ids: Vec<_> =
            self.sent.iter().filter(|(_, task)| task.target == target).map(|(&task_id, _)| task_id).collect();
        task_ids.sort_unstable();
        task_ids.into_iter().for_each(|task_id| self.resend_task(context, task_id, may_have_run));
    }

    /// Records that `target` reaches the leader, and returns to it if it is the selected one.
    pub(super) fn record_progress(&mut self, context: &Context, target: NodeId) {
        self.targets.entry(target).or_default().last_progress = Some(context.now);
        if self.get_target(context, 0) == Some(target) {
            self.failover_count = 0;
        }
    }

    /// Returns `None` for a task that is already complete.
    pub(super) fn complete_task(
        &mut self,
        context: &Context,
        task_id: u64,
        response: Response,
    ) -> Option<Completion> {
        let state = self.sent.remove(&task_id)?.state;
        self.in_flight_weight -= state.weight;
        let response = match response {
            Response::Write(WriteResult::Refused(_)) if state.was_resent => {
                Response::Write(WriteResult::Unknown(UnknownCause::Timeout))
            }
            response => response,
        };
        Some(Completion {
            caller: state.caller,
            response,
            latency: context.now.duration_since(state.started_at),
        })
    }

    /// Resends overdue tasks, and returns those that have exceeded `request_timeout`.
    pub(super) fn handle_timeouts(&mut self, context: &mut Context) -> Vec<Completion> {
        let timeout = context.settings.proxy_timeout();
        if self.sent.is_empty() || !self.timeout_pacer.poll_periodic(context, timeout / 8) {
            return Vec::new();
        }
        let (now, current_target) = (context.now, self.get_target(context, self.failover_count));
        let overdue = self.sent.iter().filter(|(_, task)| now >= task.sent_at + timeout);
        let mut task_ids: Vec<_> = overdue.map(|(&task_id, _)| task_id).collect();
        task_ids.sort_unstable();
        let mut completions = Vec::new();
        for task_id in task_ids {
            let task = &self.sent[&task_id];
            let last_progress = self.targets.get(&task.target).and_then(|target| target.last_progress);
            let is_silent = last_progress.is_none_or(|time| now >= time + timeout);
            if task.state.caller == Caller::Probe
                || now >= task.state.started_at + context.settings.request_timeout()
            {
                let response = Response::Write(WriteResult::Unknown(UnknownCause::Timeout));
                completions.extend(self.complete_task(context, task_id, response));
            } else if is_silent {
                if Some(task.target) == current_target {
                    self.leave_target(context, task.target);
                }
                self.resend_task(context, task_id, true);
            } else if task.may_be_lost || now >= task.sent_at + timeout * LOSS_TIMEOUT_COUNT {
                context.count_event("gateway_overdue_resends");
                self.resend_task(context, task_id, true);
            }
        }
        completions
    }

    fn resend_task(&mut self, context: &mut Context, task_id: u64, may_have_run: bool) {
        let task = self.sent.remove(&task_id).expect("task_id names a sent task");
        let start = self.buffer.len();
        self.buffer.extend_from_slice(&task.submission);
        self.add_unsent(
            context,
            task_id,
            start,
            TaskState { was_resent: task.state.was_resent || may_have_run, ..task.state },
        );
    }

    pub(super) fn send_due_batch(&mut self, context: &mut Context) {
        if self.unsent.is_empty() {
            return;
        }
        let Some(tick) = self.send_pacer.try_acquire(context) else { return };
        self.tick = tick;
        self.send_batch(context, self.failover_count);
        context.request_poll(context.now + context.settings.proxy_timeout());
        if self.failover_count != 0 && self.probe_pacer.try_acquire(context, context.settings.proxy_timeout())
        {
            self.submit_task(context, Caller::Probe, &Task::ReadRevision);
            self.send_batch(context, 0);
        }
    }
}
