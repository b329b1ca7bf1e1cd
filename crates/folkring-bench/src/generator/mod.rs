//! The open-loop load generator.
//!
//! A [`Worker`] generates an equal share of the load from its own replica. It performs no I/O and never
//! sleeps, so the same code runs on a thread in real time and against the serial reference in virtual time.
//! Its driver calls [`Worker::apply_batch`] for the snapshot and the feed, and [`Worker::send_requests`] and
//! [`Worker::handle_responses`] once per send interval: first after [`Worker::start_loading`], then after
//! [`Worker::start_workload`], each time until [`Worker::is_idle`].

mod bloom_filter;
mod bulk;
mod dispatcher;
mod distributor;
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

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Result, bail};
pub(crate) use distributor::ChangeDistributor;
use folkring_checker::event::Terms;
pub use progress::OfferFilter;
pub(crate) use replica::ChangeBatch;
pub(crate) use request::ProposalTraits;

use self::bloom_filter::BloomFilter;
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
use crate::measurements::{Counter, GatewayMeasurements, Measurements};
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
    /// The terms that this generator has posted. `None` for the only generator, which records the whole feed.
    own_posts: Option<BloomFilter>,
    /// The number of partitions of the non-hot offers. Those from `worker_count` on are not sampled.
    partition_count: u64,
}

impl Context {
    pub fn new(workload: Workload, options: RunOptions, clock: Clock, worker_count: usize) -> Arc<Self> {
        let market = Market::new(&workload, options.want_count);
        let progress = Progress::new(clock.get_time_us(), workload.get_requests_per_s());
        let (offer_count, generator_count) = (workload.book.offer_count, options.generator_count as u64);
        let partition_count =
            worker_count as u64 * offer_count.div_ceil(options.max_replica_offers * generator_count);
        let post_count = offer_count + workload.estimate_post_count();
        let own_posts = (generator_count > 1).then(|| BloomFilter::new(post_count / generator_count));
        Arc::new(Self {
            workload,
            options,
            clock,
            market,
            worker_count,
            progress,
            own_posts,
            partition_count,
        })
    }

    /// The indexes of this generator's workers.
    pub fn list_local_workers(&self) -> Range<usize> {
        let local_count = self.worker_count / self.options.generator_count;
        self.options.generator_index * local_count..(self.options.generator_index + 1) * local_count
    }

    /// The index of the worker that retains a non-hot offer. It is at least `worker_count` if none does.
    pub fn find_worker(&self, offer_id: u64) -> usize {
        Partition::find_index(offer_id, self.partition_count) as usize
    }

    fn remember_post(&self, terms: &Terms) {
        self.own_posts.iter().for_each(|posts| posts.insert(get_post_key(terms)));
    }

    /// Recognizes this generator's posts in the feed, so that its history keeps them. Their offer ids cannot serve,
    /// because an acknowledgement may arrive after the feed entry, or never.
    pub fn may_have_posted(&self, terms: &Terms) -> bool {
        self.own_posts.as_ref().is_none_or(|posts| posts.may_contain(get_post_key(terms)))
    }

    /// The hot ranks that a worker keeps occupied.
    fn list_owned_ranks(&self, worker_index: usize) -> impl DoubleEndedIterator<Item = u32> + use<> {
        (worker_index as u32..self.market.hot_rank_count()).step_by(self.worker_count)
    }
}

fn get_post_key(terms: &Terms) -> u64 {
    terms.member_id.rotate_left(32) ^ terms.wants.last().map_or(0, |want| want.limit_receive)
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
        system: Arc<dyn System>,
        history: Option<History>,
    ) -> Result<Self> {
        let workload = &context.workload;
        let responses = ResponseSender::new(context.clock.clone(), index);
        let router = Router::open(&context, system, responses.clone())?;
        let partition = Partition { index: index as u64, count: context.partition_count };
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
            self.records.measurements[Counter::FeedRecords] += batch.entry_count;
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

    /// Generates and sends the requests that are due. Returns whether there were any.
    pub fn send_requests(&mut self) -> bool {
        self.generate_requests(self.context.clock.get_time_us());
        let Self { context, schedule, replica, records, dispatcher, .. } = self;
        let mut recorder = Recorder { context, schedule, replica, records };
        dispatcher.send_due_requests(context.clock.get_time_us(), &mut recorder)
    }

    /// Handles the responses that have arrived, and the timeouts.
    pub fn handle_responses(&mut self) -> Result<()> {
        let Self { context, schedule, replica, records, dispatcher, .. } = self;
        let started_at_us = context.clock.get_time_us();
        let mut recorder = Recorder { context, schedule, replica, records };
        for (received_at_us, response) in self.responses.take_responses().into_iter().flatten() {
            dispatcher.handle_response(response, received_at_us, &mut recorder);
        }
        dispatcher.expire_attempts(started_at_us, &mut recorder);
        dispatcher.update_links(started_at_us, &mut recorder)?;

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
        for (cancel, proposal_scheduled_us) in records.cancel_probes.drain(..) {
            let handle =
                dispatcher.create_request(cancel, Purpose::CancelProbe { proposal_scheduled_us }, now_us);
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
        let Records { mut measurements, mut efficiency, reason_counts, by_endpoint, .. } = self.records;
        efficiency.count_candidates(
            u64::MAX,
            usize::MAX,
            &self.schedule,
            &self.replica,
            &self.context.progress,
        );
        measurements += efficiency.measurements;
        for (endpoint_index, gateway) in by_endpoint {
            let name = self.dispatcher.router.get_endpoint_name(endpoint_index.into());
            measurements.by_gateway.insert(name, GatewayMeasurements { worker_count: 1, ..gateway });
        }
        measurements[Counter::GatewayDepartures] = self.dispatcher.router.selector.departure_count().into();
        let reason_counts = reason_counts.into_iter().filter(|entry| entry.1 > 0);
        measurements.reason_counts =
            reason_counts.map(|(reason, count)| (reason.to_owned(), count)).collect();
        measurements
    }
}
