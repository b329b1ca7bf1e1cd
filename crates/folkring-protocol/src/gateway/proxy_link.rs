//! The gateway's tasks in flight: paced batches to one proxy, and resends through another when it is silent.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use folkring_book::{UnknownCause, WriteResult};
use rustc_hash::FxHashMap;

use crate::codec::append_value;
use crate::message::Origin;
use crate::pacing::TickPacer;
use crate::proxy::{Response, Task};
use crate::{Context, Instant, Message, NodeId, Pacer};

const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// A responsive proxy can also have lost a task, which is resent after this many `proxy_timeout`s.
const LOSS_TIMEOUT_COUNT: u32 = 5;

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
}

#[derive(Default)]
pub(super) struct ProxyLink {
    buffer: Vec<u8>,
    unsent: Vec<(u64, Range<usize>, TaskState)>,
    sent: FxHashMap<u64, SentTask>,
    in_flight_weight: usize,
    last_task_id: u64,
    last_sequence: u64,
    /// An index into the node's `request_targets`, modulo their count.
    target_index: usize,
    /// When each target last returned a response that required the leader.
    last_progress: FxHashMap<NodeId, Instant>,
    /// The proxy process behind each target.
    proxy_incarnations: FxHashMap<NodeId, u64>,
    pub(super) send_pacer: TickPacer,
    /// The tick of the last paced batch.
    tick: u64,
    timeout_pacer: Pacer,
    probe_pacer: Pacer,
}

fn get_target(context: &Context, target_index: usize) -> Option<NodeId> {
    let targets = &context.get_own_spec()?.request_targets;
    Some(targets[target_index.checked_rem(targets.len())?])
}

impl ProxyLink {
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
            self.send_batch(context, self.target_index);
        }
    }

    fn send_batch(&mut self, context: &mut Context, target_index: usize) {
        let submissions = Bytes::copy_from_slice(&self.buffer);
        self.buffer.clear();
        // A gateway that was removed from the map has no target, and its tasks time out.
        let target = get_target(context, target_index);
        for (task_id, range, state) in self.unsent.drain(..) {
            let (submission, target) = (submissions.slice(range), target.unwrap_or_default());
            self.sent.insert(task_id, SentTask { state, submission, target, sent_at: context.now });
        }
        self.last_sequence += 1;
        let origin = Origin { gateway: context.node_id, incarnation: context.incarnation };
        if let Some(target) = target {
            let proxy_incarnation = self.proxy_incarnations.get(&target).copied();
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
        let previous = self.proxy_incarnations.insert(target, incarnation);
        if previous == Some(incarnation) {
            return;
        }
        let mut task_ids: Vec<_> =
            self.sent.iter().filter(|(_, task)| task.target == target).map(|(&task_id, _)| task_id).collect();
        task_ids.sort_unstable();
        task_ids.into_iter().for_each(|task_id| self.resend_task(context, task_id, previous.is_some()));
    }

    /// Records that `target` reaches the leader, and returns to it if it is the preferred one.
    pub(super) fn record_progress(&mut self, context: &Context, target: NodeId) {
        self.last_progress.insert(target, context.now);
        if get_target(context, 0) == Some(target) {
            self.target_index = 0;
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
        let (now, current_target) = (context.now, get_target(context, self.target_index));
        let overdue = self.sent.iter().filter(|(_, task)| now >= task.sent_at + timeout);
        let mut task_ids: Vec<_> = overdue.map(|(&task_id, _)| task_id).collect();
        task_ids.sort_unstable();
        let (mut completions, mut has_switched) = (Vec::new(), false);
        for task_id in task_ids {
            let task = &self.sent[&task_id];
            let is_silent = self.last_progress.get(&task.target).is_none_or(|&time| now >= time + timeout);
            if task.state.caller == Caller::Probe
                || now >= task.state.started_at + context.settings.request_timeout()
            {
                let response = Response::Write(WriteResult::Unknown(UnknownCause::Timeout));
                completions.extend(self.complete_task(context, task_id, response));
            } else if is_silent || now >= task.sent_at + timeout * LOSS_TIMEOUT_COUNT {
                if is_silent && Some(task.target) == current_target && !has_switched {
                    context.count_event("gateway_proxy_switches");
                    self.target_index += 1;
                    has_switched = true;
                }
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
        self.send_batch(context, self.target_index);
        context.request_poll(context.now + context.settings.proxy_timeout());
        if self.target_index != 0 && self.probe_pacer.try_acquire(context, context.settings.proxy_timeout()) {
            self.submit_task(context, Caller::Probe, &Task::ReadRevision);
            self.send_batch(context, 0);
        }
    }
}
