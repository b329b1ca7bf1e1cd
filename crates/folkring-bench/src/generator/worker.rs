//! One worker: its replica, its sources of requests, and the dispatcher and recorder between them and the system.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context as _, Result, bail};

use super::Context;
use super::bulk::BulkChange;
use super::dispatcher::{Dispatcher, Observer};
use super::efficiency::EfficiencyTracker;
use super::fleets::Fleets;
use super::handoff::HandoffBatch;
use super::loader::Loader;
use super::recorder::{Recorder, Records};
use super::replica::{ChangeBatch, Replica, WorkerPartition};
use super::request::Purpose;
use super::traders::Traders;
use crate::clock::ms_to_us;
use crate::history_file::History;
use crate::measurements::{Counter, Measurements};
use crate::schedule::Schedule;
use crate::system::{ResponseSender, System, TimedResponses};
use crate::workload::{EventKind, seed_random};

struct RequestSources {
    traders: Traders,
    fleets: Fleets,
    bulk_changes: Vec<BulkChange>,
}

pub(crate) struct Worker {
    context: Arc<Context>,
    index: usize,
    /// Until the workload starts, a schedule in the distant future.
    schedule: Arc<Schedule>,
    replica: Replica,
    dispatcher: Dispatcher,
    responses: ResponseSender,
    /// Empty between steps.
    response_buffer: TimedResponses,
    handoff_buffer: HandoffBatch,
    records: Records,
    loader: Option<Loader>,
    sources: Option<RequestSources>,
    /// `sources` have generated every request that is scheduled up to this time.
    generated_until_us: u64,
}

fn create_replica(context: &Context, worker_index: usize) -> Replica {
    let partition = WorkerPartition { index: worker_index as u64, count: context.partition_count };
    Replica::new(&context.market, partition, ms_to_us(context.workload.traders.recent_window_ms))
}

impl Worker {
    /// `index` counts the workers of all generators.
    pub fn new(
        context: Arc<Context>,
        index: usize,
        system: Arc<dyn System>,
        history: Option<History>,
    ) -> Result<Self> {
        let workload = &context.workload;
        let responses = ResponseSender::new(context.clock.clone());
        let link = system.open_link(&context.clients.list_senders(index), responses.clone())?;
        Ok(Self {
            index,
            schedule: Arc::new(Schedule::new(workload, u64::MAX / 2)),
            replica: create_replica(&context, index),
            dispatcher: Dispatcher::new(Arc::clone(&context), index, link, history),
            responses,
            response_buffer: Vec::new(),
            handoff_buffer: HandoffBatch::default(),
            records: Records::new(&context),
            loader: None,
            sources: None,
            generated_until_us: 0,
            context,
        })
    }

    pub fn clear_replica(&mut self) {
        self.replica = create_replica(&self.context, self.index);
    }

    pub fn apply_batch(&mut self, batch: &ChangeBatch) {
        self.replica.apply_batch(batch);
        if self.index == 0 && self.schedule.measured_us().contains(&batch.received_at_us) {
            self.records.measurements[Counter::FeedRecords] += batch.entry_count;
        }
    }

    /// The replica must hold the snapshot, which has `existing_count` synthetic offers.
    pub fn start_loading(&mut self, existing_count: u64) {
        self.loader = Some(Loader::new(&self.context, self.index, existing_count, &self.replica));
    }

    /// Posts the additional offers of the `bulk_expiry` events of `schedule`.
    pub fn start_loading_expiring_offers(&mut self, schedule: &Schedule) {
        self.loader = Some(Loader::for_bulk_expiry(&self.context, self.index, schedule));
    }

    /// The replica must hold the loaded book.
    pub fn start_workload(&mut self, schedule: Arc<Schedule>) {
        let (context, index) = (&self.context, self.index);
        self.replica.expire_recent_posts(u64::MAX);
        self.dispatcher.start_workload(schedule.measured_us().end);
        let bulk_events = schedule
            .events
            .iter()
            .filter(|event| matches!(event.kind, EventKind::BulkEdit | EventKind::BulkCancel));
        self.sources = Some(RequestSources {
            traders: Traders::new(Arc::clone(context), Arc::clone(&schedule), index, &self.replica),
            fleets: Fleets::new(Arc::clone(context), Arc::clone(&schedule), index),
            bulk_changes: bulk_events
                .map(|event| {
                    BulkChange::new(event.clone(), seed_random(context.workload.seed, index, "bulk"))
                })
                .collect(),
        });
        self.schedule = schedule;
    }

    /// Whether the current stage has generated all its requests and each has a final result.
    pub fn is_idle(&self) -> bool {
        // Another worker may still pass on the copies of its last herd.
        let end_us = self.schedule.measured_us().end + ms_to_us(self.context.workload.herding.spread_ms);
        self.dispatcher.count_requests() == 0
            && self.loader.as_ref().is_none_or(Loader::is_finished)
            && (self.sources.is_none() || self.generated_until_us > end_us)
    }

    /// Generates and sends the requests that are due. Returns whether there were any.
    pub fn send_requests(&mut self) -> bool {
        self.generate_requests(self.context.clock.get_time_us());
        let Self { context, schedule, replica, records, dispatcher, .. } = self;
        let mut recorder = Recorder { context, worker_index: self.index, schedule, replica, records };
        let has_sent = dispatcher.send_due_requests(context.clock.get_time_us(), &mut recorder);
        // These proposals are due one snapshot age later, so they must not delay the others.
        if let Some(sources) = &mut self.sources {
            sources.fleets.build_proposals(
                self.generated_until_us,
                replica,
                dispatcher,
                &mut records.handoffs,
            );
            records.handoffs.flush_batches(&context.mailboxes, self.generated_until_us);
            self.receive_handoffs();
        }
        has_sent
    }

    /// Handles the responses that have arrived, and the timeouts.
    pub fn handle_responses(&mut self) -> Result<()> {
        let Self { context, schedule, replica, records, dispatcher, .. } = self;
        let started_at_us = context.clock.get_time_us();
        let mut recorder = Recorder { context, worker_index: self.index, schedule, replica, records };
        self.responses.take_responses(&mut self.response_buffer);
        dispatcher.handle_responses(&mut self.response_buffer, &mut recorder);
        dispatcher.release_duplicates(started_at_us).context("cannot read the waiting duplicates")?;
        dispatcher.expire_attempts(started_at_us, &mut recorder);

        context.progress.record_acknowledged_revision(records.acknowledged_revision);
        context
            .progress
            .loaded_offer_count
            .fetch_add(std::mem::take(&mut records.loaded_offer_count), Ordering::Relaxed);
        records.efficiency.advance_time(started_at_us, schedule, replica, &context.progress);
        records.measurements.stall_free.decide_observed_samples(&context.stalls);
        if let Some(reason) = records.load_rejection {
            bail!("a post of the initial book was rejected with reason {reason}");
        }
        Ok(())
    }

    fn receive_handoffs(&mut self) {
        self.context.mailboxes.take_handoffs(self.index, &mut self.handoff_buffer);
        let HandoffBatch { proposals, verdicts, attempts } = &mut self.handoff_buffer;
        proposals.drain_proposals(|proposal, legs| {
            if let Some(sources) = &mut self.sources {
                sources.fleets.calendar.push_proposal(proposal, legs);
            }
        });
        self.records.efficiency.add_verdicts(verdicts, &self.replica, &self.context.progress);
        attempts.drain(..).for_each(|attempt| self.dispatcher.write_attempt(&attempt));
    }

    fn generate_requests(&mut self, now_us: u64) {
        let Self { context, replica, records, dispatcher, .. } = self;
        let Some(RequestSources { traders, fleets, bulk_changes }) = &mut self.sources else {
            if let Some(loader) = &mut self.loader {
                loader.fill_window(now_us, context, replica, dispatcher);
            }
            return;
        };
        for rank in replica.vacated_ranks.drain(..).chain(records.unclaimed_ranks.drain(..)) {
            traders.add_vacant_rank(rank);
        }
        for (cancel, proposal_scheduled_us) in records.cancel_probes.drain(..) {
            let handle =
                dispatcher.create_request(cancel, Purpose::CancelProbe { proposal_scheduled_us }, now_us);
            dispatcher.release_request(handle, now_us);
        }
        let mut repost_count = 0;
        for change in bulk_changes {
            change.advance_time(now_us.min(self.schedule.measured_us().end), context, replica, dispatcher);
            repost_count += change.count_pending_reposts();
        }
        traders.advance_time(now_us, repost_count, replica, dispatcher);
        fleets.release_due_proposals(now_us, dispatcher);
        self.generated_until_us = now_us;
    }

    /// The reasons for which attempts have failed so far, for an error message.
    pub fn list_failure_reasons(&self) -> Vec<&'static str> {
        self.records.reason_counts.keys().copied().collect()
    }

    /// Stops sending, and counts the requests without a final result as unanswered.
    pub fn abandon_requests(&mut self) {
        let now_us = self.context.clock.get_time_us();
        let Self { context, schedule, replica, records, .. } = self;
        if let Some(sources) = self.sources.take() {
            records.measurements[Counter::UnbuiltProposals] += sources.fleets.unbuilt_count;
        }
        let mut recorder = Recorder { context, worker_index: self.index, schedule, replica, records };
        for request in self.dispatcher.abandon_requests(now_us) {
            if !request.has_failed {
                recorder.handle_failure(&request, now_us);
            }
            recorder.record_resolution(&request, None);
        }
        records.handoffs.flush_batches(&context.mailboxes, u64::MAX);
    }

    /// The replica must hold every change of the run, and every handoff must have arrived. The tracker holds the
    /// measurements of clear efficiency.
    pub fn into_measurements(mut self) -> (Measurements, EfficiencyTracker) {
        self.receive_handoffs();
        let Records { mut measurements, mut efficiency, reason_counts, by_server, .. } = self.records;
        efficiency.count_candidates(
            u64::MAX,
            usize::MAX,
            &self.schedule,
            &self.replica,
            &self.context.progress,
        );
        for (url, server) in by_server {
            measurements.by_gateway.insert(url.rsplit("://").next().unwrap_or_default().to_owned(), server);
        }
        let reason_counts = reason_counts.into_iter().filter(|entry| entry.1 > 0);
        measurements.reason_counts =
            reason_counts.map(|(reason, count)| (reason.to_owned(), count)).collect();
        (measurements, efficiency)
    }
}
