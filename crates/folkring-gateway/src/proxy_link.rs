//! The gateway's tasks in flight: paced batches to one proxy, and resends of those that get no response.
//!
//! Tasks are resent when [`Paths`] leaves a silent or closed path, or a slow one that has a backlog.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use folkring_book::{Refusal, UnknownCause, WriteResult};
use folkring_flow::CreditAccount;
use folkring_role::pacing::TickPacer;
use folkring_role::{Context, Pacer};
use folkring_wire::codec::append_value;
use folkring_wire::task::{Response, Task};
use folkring_wire::{Instant, Message, NodeId, Stage, StageTimes};
use rustc_hash::FxHashMap;

use crate::joins::JoinKey;
use crate::paths::{Paths, get_origin};

const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// Without any sign of a loss, a task is resent after this many `proxy_timeout`s.
const LOSS_TIMEOUT_COUNT: u32 = 5;

/// Who receives a task's response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Caller {
    Write { ticket: u64, join_key: Option<JoinKey> },
    JoinCheck { check_id: u64 },
    Read { read_id: u64 },
}

pub(crate) struct Completion {
    pub(crate) caller: Caller,
    pub(crate) response: Response,
    pub(crate) stage_times: StageTimes,
    /// The task's encoded [`folkring_wire::task::Submission`].
    pub(crate) submission: Bytes,
}

struct TaskState {
    caller: Caller,
    weight: usize,
    /// The part of a cancel's weight that holds no credits.
    uncredited_weight: usize,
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
    /// The proxy process behind it.
    proxy_incarnation: Option<u64>,
    response_sequence: u64,
}

#[derive(Default)]
pub(crate) struct ProxyLink {
    buffer: Vec<u8>,
    unsent: Vec<(u64, Range<usize>, TaskState)>,
    /// The credits taken since the last batch, which left at `batch_sent_at`.
    batch_weight: usize,
    batch_sent_at: Instant,
    sent: FxHashMap<u64, SentTask>,
    in_flight_weight: usize,
    pub(crate) credits: CreditAccount,
    /// Of the writes that wait for credits.
    pub(crate) queued_weight: usize,
    last_task_id: u64,
    last_sequence: u64,
    pub(crate) paths: Paths,
    targets: FxHashMap<NodeId, Target>,
    pub(crate) send_pacer: TickPacer,
    /// The tick of the last paced batch.
    tick: folkring_wire::Tick,
    /// Whether the next tick gets a batch even without a task. The proxy would otherwise wait for it, and miss the
    /// leader's entry for that tick.
    needs_empty_batch: bool,
    timeout_pacer: Pacer,
}

/// A map keeps the capacity of its last burst, after which every access to its few entries misses the CPU's cache.
/// Call it when a batch has been added, because `map` is then at its largest.
pub(crate) fn shrink_sparse_map<K: Eq + std::hash::Hash, V>(map: &mut FxHashMap<K, V>) {
    let entry_count = map.len().max(128);
    if map.capacity() > 8 * entry_count {
        map.shrink_to(2 * entry_count);
    }
}

impl ProxyLink {
    pub(crate) fn new(context: &Context) -> Self {
        Self { credits: CreditAccount::new(&context.settings), ..Self::default() }
    }

    /// Whether another write may be submitted.
    pub(crate) fn has_credit(&self, context: &Context) -> bool {
        self.credits.has_credit() && self.in_flight_weight < context.settings.max_in_flight_requests
    }

    /// Whether the writes that have waited for credits must wait for the next batch.
    pub(crate) fn is_batch_full(&self, context: &Context) -> bool {
        let interval = context.now.duration_since(self.batch_sent_at).max(context.get_tick_length());
        self.batch_weight >= self.credits.compute_batch_limit(interval)
    }

    pub(crate) fn submit_task(&mut self, context: &mut Context, caller: Caller, task: &Task) {
        let (weight, total_weight) = match task {
            Task::Write(write) => (write.compute_credit_count(), write.compute_in_flight_weight()),
            _ => (0, 0),
        };
        self.in_flight_weight += weight;
        self.batch_weight += weight;
        self.credits.take_credits(context.now, weight);
        self.last_task_id += 1;
        let start = self.buffer.len();
        append_value(&mut self.buffer, &(self.last_task_id, task));
        let state = TaskState {
            caller,
            weight,
            uncredited_weight: total_weight - weight,
            started_at: context.now,
            was_resent: false,
        };
        self.add_unsent(context, self.last_task_id, start, state);
    }

    fn add_unsent(&mut self, context: &mut Context, task_id: u64, start: usize, state: TaskState) {
        self.unsent.push((task_id, start..self.buffer.len(), state));
        if self.buffer.len() >= MAX_MESSAGE_BYTES {
            self.send_batch(context);
        }
    }

    fn send_batch(&mut self, context: &mut Context) {
        let submissions = Bytes::copy_from_slice(&self.buffer);
        self.buffer.clear();
        (self.batch_weight, self.batch_sent_at) = (0, context.now);
        if self.queued_weight > 0 && self.has_credit(context) {
            context.request_poll(context.now);
        }
        // A gateway that was removed from the map has no target, and its tasks time out.
        let target = self.paths.get_current_target(context);
        for (task_id, range, state) in self.unsent.drain(..) {
            let (submission, target) = (submissions.slice(range), target.unwrap_or_default());
            self.sent.insert(
                task_id,
                SentTask { state, submission, target, sent_at: context.now, may_be_lost: false },
            );
        }
        shrink_sparse_map(&mut self.sent);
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
                    demand: self.credits.take_demand(self.queued_weight),
                    submissions,
                },
            );
        }
    }

    /// Resends the tasks that `target` has ignored because they named another proxy process.
    pub(crate) fn handle_proxy_incarnation(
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
    pub(crate) fn handle_link_down(&mut self, context: &mut Context, peer: NodeId) {
        if self.paths.take_progress(peer) {
            self.paths.leave_target(context, peer);
            self.resend_tasks_of(context, peer, true);
        }
    }

    /// After a gap in the `sequence` of `Responses`, the tasks in flight are resent after one `proxy_timeout`.
    pub(crate) fn detect_loss(&mut self, target: NodeId, sequence: u64) {
        let previous =
            std::mem::replace(&mut self.targets.entry(target).or_default().response_sequence, sequence);
        if sequence != previous.wrapping_add(1) {
            self.sent.values_mut().for_each(|task| task.may_be_lost |= task.target == target);
        }
    }

    pub(crate) fn handle_probe_reply(
        &mut self,
        context: &Context,
        target: NodeId,
        tag: u64,
        has_leader: bool,
        own_delay: Duration,
    ) {
        self.paths.handle_probe_reply(context, target, tag, has_leader, own_delay);
        // The target may hear the leader and still fail these tasks, so they first go to the other one.
        if has_leader && !self.unsent.iter().any(|(.., state)| state.was_resent) {
            self.paths.return_to_target(context, target);
        }
    }

    pub(crate) fn probe_paths(&mut self, context: &mut Context) {
        self.paths.poll(context, self.sent.is_empty());
        if let Some(target) = self.paths.find_failed_target(context) {
            self.paths.leave_target(context, target);
            self.resend_tasks_of(context, target, true);
            context.request_poll(context.now);
        }
        let is_overdue = |task: &SentTask| context.now >= task.sent_at + context.settings.proxy_timeout();
        if let Some(target) = self.paths.abandoned_target.take()
            && self.sent.values().any(|task| task.target == target && is_overdue(task))
        {
            self.resend_tasks_of(context, target, true);
            context.request_poll(context.now);
        }
    }

    fn resend_tasks_of(&mut self, context: &mut Context, target: NodeId, may_have_run: bool) {
        let mut task_ids: Vec<_> =
            self.sent.iter().filter(|(_, task)| task.target == target).map(|(&task_id, _)| task_id).collect();
        task_ids.sort_unstable();
        task_ids.into_iter().for_each(|task_id| self.resend_task(context, task_id, may_have_run));
    }

    /// Returns `None` for a task that is already complete.
    pub(crate) fn complete_task(
        &mut self,
        context: &Context,
        task_id: u64,
        response: Response,
        mut stage_times: StageTimes,
    ) -> Option<Completion> {
        let SentTask { state, sent_at, submission, .. } = self.sent.remove(&task_id)?;
        let latency = context.now.duration_since(state.started_at);
        let cluster_latency = self.credits.subtract_turn_delay(latency, stage_times.compute_total());
        stage_times.assign_remainder(Stage::ProxyNetwork, context.now.duration_since(sent_at));
        stage_times.assign_remainder(Stage::Tick, latency);
        self.in_flight_weight -= state.weight;
        self.credits.record_result(state.started_at, cluster_latency, state.weight);
        self.credits.record_completion(cluster_latency, state.uncredited_weight as u64);
        let is_write = matches!(state.caller, Caller::Write { .. });
        let response = match response {
            // No other task has an effect, and a lookup would take `Unknown` for the stored result.
            Response::Write(WriteResult::Unknown(UnknownCause::Timeout)) if !is_write => {
                Response::Write(WriteResult::Refused(Refusal::Unavailable))
            }
            Response::Write(WriteResult::Refused(_)) if is_write && state.was_resent => {
                Response::Write(WriteResult::Unknown(UnknownCause::Timeout))
            }
            Response::TooManyWants { want_count, .. } if state.was_resent => {
                Response::TooManyWants { want_count, may_have_committed: true }
            }
            response => response,
        };
        Some(Completion { caller: state.caller, response, stage_times, submission })
    }

    /// Resends overdue tasks, and returns those that have exceeded `request_timeout`.
    pub(crate) fn handle_timeouts(&mut self, context: &mut Context) -> Vec<Completion> {
        let timeout = context.settings.proxy_timeout();
        if self.sent.is_empty() || !self.timeout_pacer.poll_periodic(context, timeout / 8) {
            return Vec::new();
        }
        let (now, current_target) = (context.now, self.paths.get_current_target(context));
        let overdue = self.sent.iter().filter(|(_, task)| now >= task.sent_at + timeout);
        let mut task_ids: Vec<_> = overdue.map(|(&task_id, _)| task_id).collect();
        task_ids.sort_unstable();
        let mut completions = Vec::new();
        for task_id in task_ids {
            let Some(task) = self.sent.get(&task_id) else { continue };
            let silence = now.duration_since(self.paths.get_silence_start(task.target, task.sent_at));
            let loss_timeout = timeout * if task.may_be_lost { 1 } else { LOSS_TIMEOUT_COUNT };
            if now >= task.state.started_at + context.settings.request_timeout() {
                let response = Response::Write(WriteResult::Unknown(UnknownCause::Timeout));
                completions.extend(self.complete_task(context, task_id, response, StageTimes::default()));
            } else if silence >= timeout {
                let target = task.target;
                if Some(target) == current_target {
                    self.paths.leave_target(context, target);
                }
                self.resend_tasks_of(context, target, true);
            } else if now >= task.sent_at + loss_timeout {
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

    /// Returns whether it has sent a batch.
    pub(crate) fn send_due_batch(&mut self, context: &mut Context) -> bool {
        if self.unsent.is_empty() && !self.needs_empty_batch {
            return false;
        }
        let Some(tick) = self.send_pacer.try_acquire(context) else { return false };
        let next_tick = self
            .send_pacer
            .find_next_tick(context)
            .filter(|_| !self.unsent.is_empty() && self.send_pacer.is_awaited());
        (self.tick, self.needs_empty_batch) = (tick, next_tick.is_some());
        self.send_batch(context);
        context.request_poll(
            context.now + next_tick.map_or(context.settings.proxy_timeout() / 2, |(wait, _)| wait),
        );
        true
    }
}
