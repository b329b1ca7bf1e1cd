//! The open-loop load generator.
//!
//! A [`Worker`] generates an equal share of the load from its own replica. It performs no I/O and never
//! sleeps, so the same code runs on a thread in real time and against the serial reference in virtual time.
//! Its driver calls [`Worker::apply_batch`] for the snapshot and the feed, and [`Worker::run_step`] once per
//! send interval: first after [`Worker::start_loading`], then after [`Worker::start_workload`], each time until
//! [`Worker::is_idle`].

mod bulk;
mod dispatcher;
mod efficiency;
mod fleets;
mod loader;
mod loops;
mod market;
mod progress;
mod recorder;
mod replica;
mod request;
mod router;
mod sharded_map;
mod timers;
mod traders;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Result, bail};
use folkring_checker::event::OfferState;
pub use progress::OfferFilter;
pub(crate) use replica::ChangeBatch;

use self::bulk::BulkChange;
use self::dispatcher::{Dispatcher, Observer};
use self::fleets::Fleets;
use self::loader::Loader;
use self::market::Market;
use self::progress::Progress;
use self::recorder::{Recorder, Records};
use self::replica::{Partition, Replica};
use self::request::Purpose;
use self::router::Router;
use self::traders::Traders;
use crate::clock::{Clock, ms_to_us};
use crate::history_file::History;
use crate::measurements::{Counter, Measurements};
use crate::options::RunOptions;
use crate::schedule::Schedule;
use crate::system::{ResponseSender, System};
use crate::workload::{Workload, seed_random};

/// What all threads of one generator share.
pub(crate) struct Context {
    /// With the scale and times of `options` applied.
    pub workload: Workload,
    pub options: RunOptions,
    pub clock: Clock,
    pub market: Market,
    /// The number of workers of all generators.
    pub worker_count: usize,
    pub progress: Progress,
}

impl Context {
    pub fn new(workload: Workload, options: RunOptions, clock: Clock, worker_count: usize) -> Arc<Self> {
        let market = Market::new(&workload, options.want_count);
        let progress = Progress::new(clock.get_time_us(), workload.get_requests_per_s());
        Arc::new(Self { workload, options, clock, market, worker_count, progress })
    }

    /// Converts a feed frame or snapshot chunk that has just arrived, once for all workers.
    pub fn parse_batch(&self, offers: &[OfferState], last_revision: u64, is_snapshot: bool) -> ChangeBatch {
        let received_at_us = self.clock.get_time_us();
        let changes = offers.iter().map(|offer| self.market.parse_offer(offer)).collect();
        ChangeBatch { received_at_us, last_revision, is_snapshot, changes }
    }

    /// The hot ranks that a worker keeps occupied.
    fn list_owned_ranks(&self, worker_index: usize) -> impl DoubleEndedIterator<Item = u32> + use<> {
        (worker_index as u32..self.market.hot_rank_count()).step_by(self.worker_count)
    }
}

struct Sources {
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
    records: Records,
    loader: Option<Loader>,
    sources: Option<Sources>,
}

impl Worker {
    /// `index` counts the workers of all generators.
    pub fn new(
        context: Arc<Context>,
        index: usize,
        system: &dyn System,
        history: Option<History>,
    ) -> Result<Self> {
        let Context { workload, options, .. } = &*context;
        let responses = ResponseSender::new(context.clock.clone());
        let router = Router::open(system, index, context.worker_count, &responses)?;
        let sampling_factor =
            workload.book.offer_count.div_ceil(options.max_replica_offers * options.generator_count as u64);
        let partition =
            Partition { index: index as u64, count: context.worker_count as u64 * sampling_factor };
        Ok(Self {
            index,
            schedule: Arc::new(Schedule::new(workload, u64::MAX / 2)),
            replica: Replica::new(&context.market, partition, ms_to_us(workload.traders.recent_window_ms)),
            dispatcher: Dispatcher::new(Arc::clone(&context), index, router, history),
            responses,
            records: Records::new(),
            loader: None,
            sources: None,
            context,
        })
    }

    pub fn apply_batch(&mut self, batch: &ChangeBatch) {
        self.replica.apply_batch(batch);
        if self.index == 0 && self.schedule.measured_us.contains(&batch.received_at_us) {
            self.records.measurements[Counter::FeedRecords] += batch.changes.len() as u64;
        }
    }

    /// The replica must hold the snapshot, which has `existing_count` synthetic offers.
    pub fn start_loading(&mut self, existing_count: u64) {
        self.loader = Some(Loader::new(&self.context, self.index, existing_count, &self.replica));
    }

    /// The replica must hold the loaded book.
    pub fn start_workload(&mut self, schedule: Arc<Schedule>) {
        let (context, index) = (&self.context, self.index);
        self.replica.expire_recent_posts(u64::MAX);
        self.dispatcher.start_workload(schedule.measured_us.end);
        let bulk_events = schedule.events.iter().filter(|event| !event.kind.affects_fleets());
        self.sources = Some(Sources {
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
        self.dispatcher.count_requests() == 0
            && self.loader.as_ref().is_none_or(Loader::is_finished)
            && (self.sources.is_none() || self.context.clock.get_time_us() > self.schedule.measured_us.end)
    }

    /// Generates and sends the requests that are due, and handles the responses that have arrived.
    pub fn run_step(&mut self) -> Result<()> {
        let started_at_us = self.context.clock.get_time_us();
        self.generate_requests(started_at_us);
        let Self { context, schedule, replica, records, dispatcher, .. } = self;
        let mut recorder = Recorder { context, schedule, replica, records };
        for (received_at_us, response) in self.responses.take_responses().into_iter().flatten() {
            dispatcher.handle_response(response, received_at_us, &mut recorder);
        }
        dispatcher.send_due_requests(context.clock.get_time_us(), &mut recorder);

        context.progress.record_acknowledged_revision(records.acknowledged_revision);
        context
            .progress
            .loaded_offer_count
            .fetch_add(std::mem::take(&mut records.loaded_offer_count), Ordering::Relaxed);
        records.efficiency.advance_time(started_at_us, schedule, replica, &context.progress);
        if let Some(reason) = records.load_rejection {
            bail!("a post of the initial book was rejected with reason {reason}");
        }
        Ok(())
    }

    fn generate_requests(&mut self, now_us: u64) {
        let Self { context, replica, records, dispatcher, .. } = self;
        let Some(Sources { traders, fleets, bulk_changes }) = &mut self.sources else {
            if let Some(loader) = &mut self.loader {
                loader.fill_window(now_us, context, replica, dispatcher);
            }
            return;
        };
        for rank in replica.vacated_ranks.drain(..).chain(records.unclaimed_ranks.drain(..)) {
            traders.add_vacant_rank(rank);
        }
        for (cancel, deadline_us) in records.cancel_probes.drain(..) {
            let handle = dispatcher.create_request(cancel, Purpose::CancelProbe { deadline_us }, now_us);
            dispatcher.release_request(handle, now_us);
        }
        let mut repost_count = 0;
        for change in bulk_changes {
            change.advance_time(now_us.min(self.schedule.measured_us.end), context, replica, dispatcher);
            repost_count += change.count_pending_reposts();
        }
        traders.advance_time(now_us, repost_count, replica, dispatcher);
        fleets.advance_time(now_us, replica, dispatcher);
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
        let mut recorder = Recorder { context, schedule, replica, records };
        for request in self.dispatcher.abandon_requests(now_us) {
            if !request.has_failed {
                recorder.handle_failure(&request, now_us);
            }
            recorder.record_resolution(&request, None);
        }
    }

    /// The replica must hold every change of the run.
    pub fn into_measurements(self) -> Measurements {
        let Records { mut measurements, mut efficiency, reason_counts, .. } = self.records;
        efficiency.count_candidates(
            u64::MAX,
            usize::MAX,
            &self.schedule,
            &self.replica,
            &self.context.progress,
        );
        measurements[Counter::UndeterminedProposals] = efficiency.undetermined_count;
        measurements.efficiency = efficiency.counts;
        let reason_counts = reason_counts.into_iter().filter(|entry| entry.1 > 0);
        measurements.reason_counts =
            reason_counts.map(|(reason, count)| (reason.to_owned(), count)).collect();
        measurements
    }
}
