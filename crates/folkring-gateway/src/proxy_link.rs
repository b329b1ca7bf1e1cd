//! The gateway's tasks in flight: paced batches to one proxy, and copies of those that get no response.
//!
//! A late batch also goes to the standby that [`Paths`] names. Tasks are resent when it leaves a failed path, or a slow
//! one that has a backlog.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use folkring_book::{Refusal, UnknownCause, WriteResult};
use folkring_flow::CreditAccount;
use folkring_role::pacing::TickPacer;
use folkring_role::{Context, Pacer};
use folkring_route::SwitchCause;
use folkring_wire::codec::append_value;
use folkring_wire::credit::Demand;
use folkring_wire::task::{PreparedWrite, Response, Task, append_submission};
use folkring_wire::{Instant, Message, NodeId, Stage, StageTimes, Tick};
use rustc_hash::FxHashMap;

use crate::joins::JoinKey;
use crate::paths::{Paths, get_origin};
use crate::sequence_map::SequenceMap;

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
    /// Another copy may be unanswered, so a refusal does not show that the task had no effect.
    was_resent: bool,
}

struct SentTask {
    state: TaskState,
    submission: Bytes,
    target: NodeId,
    /// The standby that has a copy and has not answered it.
    hedge_target: Option<NodeId>,
    sent_at: Instant,
    may_be_lost: bool,
}

impl SentTask {
    /// Forgets the copy at `target` if the task has another. Returns whether it did.
    fn remove_copy(&mut self, target: NodeId) -> bool {
        let Some(standby) =
            self.hedge_target.take_if(|&mut standby| [self.target, standby].contains(&target))
        else {
            return false;
        };
        if target == self.target {
            self.target = standby;
        }
        true
    }
}

#[derive(Default)]
struct Target {
    /// The proxy process behind it.
    proxy_incarnation: Option<u64>,
    submit_sequence: u64,
    response_sequence: u64,
    /// Whether a response has required the leader since the connection last closed.
    has_progressed: bool,
}

pub(crate) struct ProxyLink {
    buffer: Vec<u8>,
    unsent: Vec<(u64, Range<usize>, TaskState)>,
    /// The credits taken since the last batch, which left at `batch_sent_at`.
    batch_weight: usize,
    batch_sent_at: Instant,
    sent: SequenceMap<SentTask>,
    /// The send time and the task ids of each batch, oldest first. Completed tasks are removed only from the first.
    sent_batches: VecDeque<(Instant, Vec<u64>)>,
    /// The standby that has copies of the batches up to this send time.
    hedged_until: Option<(NodeId, Instant)>,
    in_flight_weight: usize,
    pub(crate) credits: CreditAccount,
    /// Of the writes that wait for credits.
    pub(crate) queued_weight: usize,
    last_task_id: u64,
    pub(crate) paths: Paths,
    targets: FxHashMap<NodeId, Target>,
    pub(crate) send_pacer: TickPacer,
    /// The tick of the last paced batch.
    tick: Tick,
    /// Whether the next tick gets a batch even without a task. The proxy would otherwise wait for it, and miss the
    /// leader's entry for that tick.
    needs_empty_batch: bool,
    timeout_pacer: Pacer,
}

impl ProxyLink {
    pub(crate) fn new(context: &Context) -> Self {
        Self {
            buffer: Vec::new(),
            unsent: Vec::new(),
            batch_weight: 0,
            batch_sent_at: Instant::default(),
            sent: SequenceMap::default(),
            sent_batches: VecDeque::new(),
            hedged_until: None,
            in_flight_weight: 0,
            credits: CreditAccount::new(&context.settings),
            queued_weight: 0,
            last_task_id: 0,
            paths: Paths::new(context),
            targets: FxHashMap::default(),
            send_pacer: TickPacer::default(),
            tick: Tick::default(),
            needs_empty_batch: false,
            timeout_pacer: Pacer::default(),
        }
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

    /// `task` is no write.
    pub(crate) fn submit_task(&mut self, context: &mut Context, caller: Caller, task: &Task) {
        self.start_task(context, caller, (0, 0), |buffer, task_id| append_value(buffer, &(task_id, task)));
    }

    pub(crate) fn submit_write(&mut self, context: &mut Context, caller: Caller, write: &PreparedWrite) {
        let weights = (write.compute_credit_count(), write.compute_in_flight_weight());
        self.start_task(context, caller, weights, |buffer, task_id| {
            append_submission(buffer, task_id, write)
        });
    }

    fn start_task(
        &mut self,
        context: &mut Context,
        caller: Caller,
        (weight, total_weight): (usize, usize),
        append_task: impl FnOnce(&mut Vec<u8>, u64),
    ) {
        self.in_flight_weight += weight;
        self.batch_weight += weight;
        self.credits.take_credits(context.now, weight);
        self.last_task_id += 1;
        let start = self.buffer.len();
        append_task(&mut self.buffer, self.last_task_id);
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
        self.sent_batches.push_back((context.now, self.unsent.iter().map(|task| task.0).collect()));
        self.paths.selector.hedger.record_request();
        for (task_id, range, state) in self.unsent.drain(..) {
            let (submission, target) = (submissions.slice(range), target.unwrap_or_default());
            self.sent.insert(
                task_id,
                SentTask {
                    state,
                    submission,
                    target,
                    hedge_target: None,
                    sent_at: context.now,
                    may_be_lost: false,
                },
            );
        }
        self.sent.shrink_storage();
        if let Some(target) = target {
            let demand = self.credits.take_demand(self.queued_weight);
            self.send_submissions(context, target, self.tick, demand, submissions);
        }
    }

    fn send_submissions(
        &mut self,
        context: &mut Context,
        to: NodeId,
        tick: Tick,
        demand: Demand,
        submissions: Bytes,
    ) {
        let (origin, target) = (get_origin(context), self.targets.entry(to).or_default());
        target.submit_sequence += 1;
        let (sequence, proxy_incarnation) = (target.submit_sequence, target.proxy_incarnation);
        context.send_message(
            to,
            Message::Submit { origin, sequence, tick, proxy_incarnation, demand, submissions },
        );
    }

    /// The copies take no credits.
    fn hedge_batches(&mut self, context: &mut Context, standby: NodeId) {
        let mut submissions = Vec::new();
        for (sent_at, task_ids) in &self.sent_batches {
            let is_hedged =
                self.hedged_until.is_some_and(|(target, time)| target == standby && *sent_at <= time);
            if is_hedged || task_ids.is_empty() {
                continue;
            }
            if submissions.len() >= MAX_MESSAGE_BYTES || !self.paths.selector.hedger.try_hedge(context.now.0)
            {
                break;
            }
            context.count_event("gateway_hedged_batches");
            self.hedged_until = Some((standby, *sent_at));
            for task_id in task_ids {
                if let Some(task) = self
                    .sent
                    .get_mut(task_id)
                    .filter(|task| task.sent_at == *sent_at && task.target != standby)
                {
                    (task.hedge_target, task.state.was_resent) = (Some(standby), true);
                    submissions.extend_from_slice(&task.submission);
                }
            }
        }
        if !submissions.is_empty() {
            self.send_submissions(context, standby, self.tick, Demand::default(), submissions.into());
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
        if self.targets.get_mut(&peer).is_some_and(|target| std::mem::take(&mut target.has_progressed)) {
            self.paths.handle_link_down(context, peer);
            self.resend_tasks_of(context, peer, true);
        }
    }

    /// Records that `target` reaches the leader.
    pub(crate) fn record_progress(&mut self, context: &Context, target: NodeId) {
        self.targets.entry(target).or_default().has_progressed = true;
        self.paths.selector.record_answer(context.now.0, target);
    }

    /// After a gap in the `sequence` of `Responses`, the tasks in flight are resent after one `proxy_timeout`.
    pub(crate) fn detect_loss(&mut self, target: NodeId, sequence: u64) {
        let previous =
            std::mem::replace(&mut self.targets.entry(target).or_default().response_sequence, sequence);
        if sequence != previous.wrapping_add(1) {
            self.sent.values_mut().for_each(|task| task.may_be_lost |= task.target == target);
        }
    }

    pub(crate) fn poll_paths(&mut self, context: &mut Context) {
        self.paths.get_current_target(context);
        let oldest_sent_at = self.find_oldest_send_time();
        if let Some(switch) = self.paths.poll(context, oldest_sent_at) {
            let has_backlog =
                oldest_sent_at.is_some_and(|time| context.now >= time + context.settings.proxy_timeout());
            if switch.cause == SwitchCause::Failed || has_backlog {
                self.resend_tasks_of(context, switch.from, true);
            }
            context.request_poll(context.now);
        }
        if let Some(standby) = self.paths.selector.get_hedge_route() {
            self.hedge_batches(context, standby);
        }
    }

    fn find_oldest_send_time(&mut self) -> Option<Instant> {
        while let Some((sent_at, task_ids)) = self.sent_batches.front_mut() {
            let is_complete =
                |task_id: &mut u64| self.sent.get(task_id).is_none_or(|task| task.sent_at != *sent_at);
            while task_ids.pop_if(is_complete).is_some() {}
            if !task_ids.is_empty() {
                return Some(*sent_at);
            }
            self.sent_batches.pop_front();
        }
        None
    }

    /// A task whose copy is at the current target needs no further one.
    fn resend_tasks_of(&mut self, context: &mut Context, target: NodeId, may_have_run: bool) {
        self.hedged_until.take_if(|(standby, _)| *standby == target);
        let current_target = self.paths.get_current_target(context);
        for task in self.sent.values_mut() {
            if task.hedge_target == Some(target)
                || (task.target == target && task.hedge_target == current_target)
            {
                task.remove_copy(target);
            }
        }
        let task_ids: Vec<_> =
            self.sent.iter().filter(|(_, task)| task.target == target).map(|(task_id, _)| task_id).collect();
        task_ids.into_iter().for_each(|task_id| self.resend_task(context, task_id, may_have_run));
    }

    /// Returns `None` for a task that is already complete, or whose other copy may still succeed.
    pub(crate) fn handle_response(
        &mut self,
        context: &Context,
        from: NodeId,
        (task_id, stage_times, response): (u64, StageTimes, Response),
    ) -> Option<Completion> {
        if let Response::Write(WriteResult::Refused(_) | WriteResult::Unknown(UnknownCause::Timeout)) =
            &response
            && let Some(task) = self.sent.get_mut(&task_id)
            && task.remove_copy(from)
        {
            return None;
        }
        self.complete_task(context, task_id, response, stage_times)
    }

    fn complete_task(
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
        let task_ids: Vec<_> = overdue.map(|(task_id, _)| task_id).collect();
        let mut completions = Vec::new();
        for task_id in task_ids {
            let Some(task) = self.sent.get(&task_id) else { continue };
            // The selector watches only the current target.
            let may_be_lost = task.may_be_lost || Some(task.target) != current_target;
            let loss_timeout = timeout * if may_be_lost { 1 } else { LOSS_TIMEOUT_COUNT };
            if now >= task.state.started_at + context.settings.request_timeout() {
                let response = Response::Write(WriteResult::Unknown(UnknownCause::Timeout));
                completions.extend(self.complete_task(context, task_id, response, StageTimes::default()));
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
