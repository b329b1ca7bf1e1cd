//! Passes submissions to the core in the node's event loop, and returns each result by its ticket.

use std::sync::Arc;
use std::task::Poll;
use std::time::Instant;

use folkring_api::classify_result;
use folkring_book::{Leg, WriteResult};
use folkring_gateway::intake::MAX_SUBMISSIONS_PER_POLL;
use folkring_gateway::{Gateway, GatewayOutput, STREAMED_TICKET_FLAG, SequenceMap};
use folkring_role::{Context, RoleMachine};
use folkring_wire::{Stage, StageTimes};
use slab::Slab;
use tokio::sync::{mpsc, oneshot, watch};

use super::log_clock::{LogClock, LogTimeSample};
use super::outboxes::Outboxes;
use super::withdrawal::Withdrawal;
use super::{Batch, CoreHandle, CoreView, PendingWrite, ReadSender, Reply, Submission};
use crate::feed::LogEvent;
use crate::metrics::{Metrics, WriteRecorder};
use crate::result_queue::ResultSender;
use crate::statistics::StatisticsLink;
use crate::tick_feedback::{IntakeDelay, TickSchedule};
use crate::timing::{TimingSampler, encode_stage_times};

/// The event loop's end of the link.
pub struct FrontEnd {
    /// Messages between gateways, which bypass the core.
    pub statistics: Option<StatisticsLink>,
    /// Cancels, and everything else.
    channels: [mpsc::UnboundedReceiver<Submission>; 2],
    /// Keyed by ticket, without its flag.
    writes: SequenceMap<PendingWrite>,
    last_write_key: u64,
    /// Keyed by ticket. The core answers each ticket exactly once, so keys can be reused.
    reads: Slab<ReadSender>,
    outboxes: Outboxes,
    spare_legs: Vec<Leg>,
    log_events: mpsc::UnboundedSender<LogEvent>,
    view: watch::Sender<CoreView>,
    log_time: watch::Sender<Option<LogTimeSample>>,
    log_clock: LogClock,
    recorder: WriteRecorder,
    timing_sampler: TimingSampler,
    ticks: Arc<TickSchedule>,
    intake_delay: IntakeDelay,
    readiness_checks: Vec<oneshot::Sender<bool>>,
    withdrawal: Arc<Withdrawal>,
}

pub fn create_link(metrics: Arc<Metrics>) -> (FrontEnd, CoreHandle, mpsc::UnboundedReceiver<LogEvent>) {
    let ((submissions, submission_receiver), (urgent_submissions, urgent_receiver)) =
        (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    let (log_events, log_receiver) = mpsc::unbounded_channel();
    let (view, log_time) = (watch::Sender::default(), watch::Sender::default());
    let handle = CoreHandle {
        submissions,
        urgent_submissions,
        unary_pacer: Default::default(),
        view: view.subscribe(),
        log_time: log_time.subscribe(),
        ticks: Arc::default(),
        withdrawal: Arc::default(),
    };
    let (channels, recorder) = ([urgent_receiver, submission_receiver], WriteRecorder::new(metrics));
    let front_end = FrontEnd {
        statistics: None,
        channels,
        writes: SequenceMap::default(),
        last_write_key: 0,
        reads: Slab::new(),
        outboxes: Outboxes::default(),
        spare_legs: Vec::new(),
        log_events,
        view,
        log_time,
        log_clock: LogClock::default(),
        recorder,
        timing_sampler: TimingSampler::default(),
        ticks: handle.ticks.clone(),
        intake_delay: IntakeDelay::default(),
        readiness_checks: Vec::new(),
        withdrawal: handle.withdrawal.clone(),
    };
    (front_end, handle, log_receiver)
}

impl FrontEnd {
    /// Moves the clients away and finishes their calls. The event loop must keep running until the result completes.
    pub fn withdraw_gateway(&self) -> impl Future<Output = ()> + Send + use<> {
        self.withdrawal.clone().run_phases(self.view.borrow().settings.clone())
    }

    /// Submits waiting requests to the core, and arranges for `task` to be woken when more arrive.
    pub fn poll_input(
        &mut self,
        task: &mut std::task::Context<'_>,
        core: &mut Gateway,
        context: &mut Context,
    ) {
        self.ticks.set_tick(core.find_next_tick(context).map(|tick| self.intake_delay.shift_tick(tick)));
        let mut is_turn_full = false;
        for channel_index in 0..self.channels.len() {
            let mut request_count = 0;
            while let Poll::Ready(Some(submission)) = self.channels[channel_index].poll_recv(task) {
                request_count +=
                    if let Submission::Batch(writes, ..) = &submission { writes.len() } else { 1 };
                self.submit_to_core(submission, core, context);
                if request_count >= MAX_SUBMISSIONS_PER_POLL {
                    task.waker().wake_by_ref();
                    is_turn_full = true;
                    break;
                }
            }
        }
        core.record_turn(context, is_turn_full);
    }

    fn submit_to_core(&mut self, submission: Submission, core: &mut Gateway, context: &mut Context) {
        match submission {
            Submission::Write(write, pending) => {
                core.submit_write(context, self.create_ticket(pending), write)
            }
            Submission::Batch(writes, results, permit) => {
                self.submit_batch(writes, results, permit.group.message.arrival_time, core, context)
            }
            Submission::Read(request, sender) => {
                core.submit_read(context, self.reads.insert(sender) as u64, request)
            }
            Submission::PageRead { key, is_shared, sender } => {
                core.submit_page_read(context, self.reads.insert(sender) as u64, key, is_shared)
            }
            Submission::Readiness(sender) => self.readiness_checks.push(sender),
            Submission::Counters(sender) => {
                core.publish_counters(context);
                let _ = sender.send(context.counters().clone().into_iter().collect());
            }
        }
    }

    fn create_ticket(&mut self, pending: PendingWrite) -> u64 {
        self.last_write_key += 1;
        self.writes.insert(self.last_write_key, pending);
        self.last_write_key << 1
    }

    fn submit_batch(
        &mut self,
        writes: Batch,
        results: ResultSender,
        arrival_time: Instant,
        core: &mut Gateway,
        context: &mut Context,
    ) {
        core.prefetch_batch(&writes);
        let (outbox_key, now) = (self.outboxes.expect_results(results, writes.len()), Instant::now());
        self.intake_delay.record_delay(now - arrival_time);
        let mut spare_legs = std::mem::take(&mut self.spare_legs);
        writes.visit_writes(&mut spare_legs, |write, &(tag, kind)| {
            let pending = PendingWrite { reply: Reply::Stream { outbox_key, tag }, kind, arrival_time };
            match core.screen_write(context, write) {
                Some(result) => self.complete_write(pending, result, StageTimes::default(), now),
                None => {
                    let ticket = self.create_ticket(pending) | STREAMED_TICKET_FLAG;
                    core.admit_write(context, ticket, write);
                }
            }
        });
        self.spare_legs = spare_legs;
    }

    /// Call it after each poll of the core. A failed send means that the client has disconnected.
    pub fn drain_output(&mut self, core: &mut Gateway, context: &mut Context) {
        core.feed_count = self.recorder.metrics.feed_stream_count.get() as u64;
        if !self.readiness_checks.is_empty()
            && let Some(is_ready) = core.check_readiness(context)
        {
            self.readiness_checks.drain(..).for_each(|sender| _ = sender.send(is_ready));
        }
        self.ticks.set_delay(core.estimate_delay(context));
        let is_ready = core.is_ready(context);
        self.view.send_if_modified(|view| {
            let has_changed = view.is_ready != is_ready || !Arc::ptr_eq(&view.map, context.map());
            if has_changed {
                *view = CoreView { map: context.map().clone(), settings: context.settings.clone(), is_ready };
            }
            has_changed
        });
        let now = Instant::now();
        self.log_clock.observe_turn(is_ready, now);
        for output in core.drain_outputs() {
            match output {
                GatewayOutput::Write { ticket, result, stage_times } => {
                    let pending = self.writes.remove(&(ticket >> 1)).expect("the core answers a ticket once");
                    self.complete_write(pending, result, stage_times, now)
                }

                GatewayOutput::Read { ticket, result } => {
                    drop(self.reads.remove(ticket as usize).send(result))
                }
                GatewayOutput::Batch(batch, summary) => {
                    self.log_time.send_replace(self.log_clock.observe_entry(batch.log_time, now));
                    drop(self.log_events.send(LogEvent::Batch {
                        batch,
                        summary,
                        load_percent: context.load_percent,
                    }))
                }
                GatewayOutput::FeedStarted(revision) => {
                    drop(self.log_events.send(LogEvent::Started(revision)))
                }
            }
        }
        self.writes.shrink_storage();
        if !core.is_holding_results() {
            self.outboxes.send_results();
        }
    }

    fn complete_write(
        &mut self,
        PendingWrite { reply, kind, arrival_time }: PendingWrite,
        result: WriteResult,
        mut stage_times: StageTimes,
        now: Instant,
    ) {
        let (outcome, reason) = classify_result(&result);
        let latency = now - arrival_time;
        self.recorder.record_result(kind, outcome, reason, latency);
        stage_times.assign_remainder(Stage::Admission, latency);
        self.timing_sampler.log_if_slow(now, latency, (kind, outcome), &stage_times);
        match reply {
            Reply::Unary { fleet, result: sender } => {
                fleet.record_result(kind, reason, &result, latency);
                let _ = sender.send((result, stage_times));
            }
            Reply::Stream { outbox_key, tag } => {
                self.outboxes.get_fleet(outbox_key).record_result(kind, reason, &result, latency);
                let stage_times =
                    self.timing_sampler.select_result(&result).then(|| encode_stage_times(&stage_times));
                self.outboxes.add_result(outbox_key, tag, &result, &stage_times.unwrap_or_default());
            }
        }
    }
}
