//! The stages of one generator, from the first snapshot to the last.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, anyhow, ensure};
use folkring_checker::event::{Header, Partition};
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use super::coordination::Generators;
use super::driver::Input;
use super::faults::inject_fault;
use super::host::measure_load;
use super::initial_book::SharedDownload;
use super::mesh::Mesh;
use super::results::{GeneratorResult, decide_efficiency};
use super::scheduling::{create_schedule, list_fleet_events};
use super::snapshots::{SnapshotEvent, SnapshotRecorder, SnapshotRequest, download_snapshot};
use super::stall_observers::StallObservers;
use super::subscriber::{FeedEnd, Feeds, Subscriber};
use super::workers::{ChangeSender, WorkerThreads};
use super::{count_cores, create_runtime};
use crate::clock::seconds_to_us;
use crate::generator::Context;
use crate::history_file::{History, create_history};
use crate::measurements::Counter;
use crate::options::RunOptions;
use crate::report::{RunData, UsageMonitor};
use crate::schedule::Schedule;
use crate::servers::Servers;
use crate::system::{ClientCounters, Reader, System};

/// Bounds the drift between the clocks of two generators during a run.
const MAX_CLOCK_DRIFT_US: u64 = 100_000;
/// The time in which subscribers connect and workers build the proposals that are older than the run.
const START_DELAY_US: u64 = 1_000_000;
/// Any system accepts this rate, so that a workload without traders gets a finite estimate of its loading time.
const MIN_POSTS_PER_S: f64 = 500.0;
const STOP_FILE_POLL_INTERVAL: Duration = Duration::from_millis(100);
const FEED_STALL_TIMEOUT: Duration = Duration::from_secs(30);
const FEED_CATCH_UP_TIMEOUT: Duration = Duration::from_secs(90);
const FEED_DRAIN_TIMEOUT_US: u64 = 10_000_000;
/// One thread receives feed streams for each of these products of stream count and request rate.
const STREAM_REQUESTS_PER_THREAD_S: f64 = 15e6;

pub(super) struct Stages<'a> {
    context: Arc<Context>,
    generators: &'a Generators,
    history: History,
    feeds: Arc<Feeds>,
    /// The indexes of this generator's feed streams among those of all generators.
    fleet_indexes: Vec<usize>,
    feed_count: usize,
    /// The first one decodes its frames.
    subscribers: Vec<JoinHandle<Subscriber>>,
    workers: WorkerThreads,
    /// `None` for the only generator.
    mesh: Option<Mesh>,
    /// The decoded feed and the other feeds run on separate threads, so that neither delays the other.
    replica_runtime: Runtime,
    feed_runtime: Runtime,
}

impl<'a> Stages<'a> {
    pub fn start(
        context: Arc<Context>,
        generators: &'a Generators,
        system: Arc<dyn System>,
        history_path: &Path,
    ) -> Result<Self> {
        let Context { options, workload, .. } = &*context;
        let (index, count) = (options.generator_index, options.generator_count);
        let partition = Partition { index: index as u32, count: count as u32 };
        let max_clock_offset_us = (count > 1).then_some(generators.clock_error_us + MAX_CLOCK_DRIFT_US);
        let history = create_history(
            history_path,
            &Header { partition, max_clock_offset_us, has_all_writes: options.exclusive },
        )
        .with_context(|| format!("cannot create the history {}", history_path.display()))?;

        let feed_count = options.feed_count.unwrap_or(workload.count_fleets()).max(count);
        let fleet_indexes = Vec::from_iter((index..feed_count).step_by(count));
        let feed_thread_count = (fleet_indexes.len() as f64 * workload.get_requests_per_s()
            / STREAM_REQUESTS_PER_THREAD_S)
            .ceil();
        let mesh = max_clock_offset_us
            .map(|offset_us| Mesh::start(&context, generators.connect_to_all()?, offset_us))
            .transpose()?;
        let workers = WorkerThreads::spawn(&context, &system, &history)?;
        let feeds = Feeds {
            context: Arc::clone(&context),
            system,
            partition,
            schedule: Default::default(),
            forwarded_revision: 0.into(),
            end: Default::default(),
            last_error: Default::default(),
        };
        Ok(Self {
            context,
            generators,
            history,
            feeds: Arc::new(feeds),
            fleet_indexes,
            feed_count,
            subscribers: Vec::new(),
            workers,
            mesh,
            replica_runtime: create_runtime("bench-replica", 1)?,
            feed_runtime: create_runtime(
                "bench-feed",
                (feed_thread_count as usize).clamp(1, count_cores().div_ceil(3)),
            )?,
        })
    }

    pub fn run(
        mut self,
        servers: Option<&dyn Servers>,
        run_data: &mut RunData,
    ) -> Result<(Arc<Schedule>, GeneratorResult)> {
        run_data.feed_count = self.feed_count;
        self.load_book(run_data)?;
        let measure_at_unix_s = self.load_expiring_offers(run_data)?;
        let schedule = self.agree_on_schedule(measure_at_unix_s, run_data)?;
        self.feeds.schedule.get_or_init(|| Arc::clone(&schedule));
        self.start_subscribers(&schedule);
        let _stall_observers = StallObservers::spawn(&self.context)?;
        let cpu_times = folkring_host::host_usage::CpuTimes::read();
        let counters = self.feeds.system.read_client_counters();
        self.run_workload(&schedule, servers, run_data)?;
        let mut result = GeneratorResult { load: cpu_times.and_then(measure_load), ..Default::default() };
        self.count_client_events(counters, &schedule, &mut result);

        let acknowledged_revision =
            self.generators.agree_on_maximum(self.context.progress.get_acknowledged_revision())?;
        if let Some(Err(error)) = self.mesh.take().map(Mesh::finish) {
            result.errors.push(format!("results of other generators are missing: {error:#}"));
        }
        // The measurements of a run that left the system unavailable are still worth reporting.
        let revision = self.read_final_book(&mut result).unwrap_or_else(|error| {
            result.errors.push(format!("the final book is unverified: {error:#}"));
            acknowledged_revision
        });
        self.finish_subscribers(revision, &mut result)?;
        let (measurements, trackers): (Vec<_>, _) = self.workers.finish()?.into_iter().unzip();
        measurements.into_iter().for_each(|part| result.measurements += part);
        result.measurements += decide_efficiency(self.generators, &schedule, trackers)?;
        result
            .errors
            .extend(self.history.flush().err().map(|error| format!("cannot write the history: {error}")));
        Ok((schedule, result))
    }

    fn count_client_events(&self, start: ClientCounters, schedule: &Schedule, result: &mut GeneratorResult) {
        let end = self.feeds.system.read_client_counters();
        let to_rate = |count: u64| count * 1_000_000 / (schedule.measured_us().end - schedule.start_us);
        result.measurements[Counter::SentMessagesPerS] =
            to_rate(end.write_message_count - start.write_message_count);
        result.measurements[Counter::ReceivedMessagesPerS] =
            to_rate(end.result_message_count - start.result_message_count);
        result.measurements[Counter::GatewaySwitches] = end.write_move_count - start.write_move_count;
        result.measurements[Counter::FeedReconnects] = end.feed_move_count - start.feed_move_count;
    }

    /// Every feed reaches `revision`. The decoded feeds of all generators then continue to exactly one revision,
    /// because their digests are comparable only over equal ranges.
    fn finish_subscribers(&mut self, revision: u64, result: &mut GeneratorResult) -> Result<()> {
        let create_end = |revision| FeedEnd {
            revision,
            deadline_us: self.context.clock.get_time_us() + FEED_DRAIN_TIMEOUT_US,
        };
        // The feeds run during this wait for the other generators' snapshots, so that no position expires.
        let revision = self.generators.agree_on_maximum(revision)?;
        self.feeds.end.get_or_init(|| create_end(revision));
        for (index, task) in self.subscribers.drain(..).enumerate() {
            let mut subscriber = self.feed_runtime.block_on(task)?;
            if index == 0 {
                let end = create_end(self.generators.agree_on_maximum(subscriber.revision())?);
                self.replica_runtime.block_on(subscriber.extend_feed(end));
            }
            result.measurements += subscriber.into_measurements();
        }
        Ok(())
    }

    /// Returns the revision of the final book, once the workers have been sent the feed up to it.
    fn read_final_book(&mut self, result: &mut GeneratorResult) -> Result<u64> {
        self.context.options.print_progress("reading the final book");
        let started_at = Instant::now();
        let (revision, offer_count) = self.read_partition(None)?;
        (result.final_offer_count, result.snapshot_s) = (offer_count, started_at.elapsed().as_secs_f64());
        self.wait_for_feed(revision)?;
        Ok(revision)
    }

    /// The fleet whose feed and snapshots this generator decodes.
    fn get_decoding_reader(&self) -> Reader {
        Reader { fleet_index: self.fleet_indexes[0], needs_offers: true }
    }

    /// Records a snapshot of this generator's partition, and returns its revision and number of synthetic offers.
    fn read_partition(&mut self, mut workers: Option<&mut ChangeSender>) -> Result<(u64, u64)> {
        let reader = self.get_decoding_reader();
        let request = match self.feeds.partition {
            Partition::WHOLE => SnapshotRequest::Whole { minimum_revision: None },
            partition => SnapshotRequest::Part { partition, revision: None },
        };
        let mut recorder = SnapshotRecorder::new(&mut self.history, &self.context.clock);
        let mut offer_count = 0;
        let download = download_snapshot(&*self.feeds.system, reader, request, |event| {
            match &event {
                SnapshotEvent::Chunk(chunk) => {
                    let changes = chunk.offers.iter().map(|offer| self.context.market.parse_offer(offer));
                    offer_count += changes.filter(|change| change.template.is_some()).count() as u64;
                    workers.iter_mut().for_each(|workers| workers.send_snapshot_chunk(chunk));
                }
                SnapshotEvent::Restart => {
                    offer_count = 0;
                    workers.iter().for_each(|workers| workers.clear_replicas());
                }
            }
            recorder.record_event(event);
        });
        let revision = self.replica_runtime.block_on(download)?;
        recorder.finish(revision);
        Ok((revision, offer_count))
    }

    /// Returns the revision and the number of synthetic offers of the book that exists before the run.
    fn read_initial_book(&mut self, workers: &mut ChangeSender) -> Result<(u64, u64)> {
        self.context.options.print_progress("reading the initial book");
        if self.feeds.partition == Partition::WHOLE {
            return self.read_partition(Some(workers));
        }
        let download = SharedDownload {
            context: &self.context,
            generators: self.generators,
            system: &*self.feeds.system,
            runtime: &self.replica_runtime,
            reader: self.get_decoding_reader(),
            partition: self.feeds.partition,
        };
        download.download_replica(&mut self.history, |chunk| workers.send_snapshot_chunk(chunk))
    }

    fn load_book(&mut self, run_data: &mut RunData) -> Result<()> {
        let mut workers = self.workers.create_change_sender(&self.context);
        let (revision, existing_count) = self.read_initial_book(&mut workers)?;
        self.feeds.forwarded_revision.store(revision, Ordering::Release);
        let reader = self.get_decoding_reader();
        let subscriber =
            Subscriber::new(Arc::clone(&self.feeds), reader, Some(workers), Vec::new(), self.history.clone());
        self.subscribers.push(self.replica_runtime.spawn(subscriber.run()));

        let Context { options, workload, progress, .. } = &*self.context;
        // No generator posts until all follow the feed, whose recent part alone is in the memory of the servers.
        self.generators.agree_on_value((), drop)?;
        let started_at = Instant::now();
        let show_progress = || {
            let loaded_count =
                progress.loaded_offer_count.load(Ordering::Relaxed) * options.generator_count as u64;
            options.print_progress(format_args!(
                "loading the book: {} of {} offers",
                existing_count + loaded_count,
                workload.book.offer_count
            ));
        };
        show_progress();
        self.workers.run_stage(|| Input::Load { existing_count }, show_progress)?;
        options.print_progress("waiting for the other posts and the feed");
        self.wait_for_feed(self.generators.agree_on_maximum(progress.get_acknowledged_revision())?)?;
        let loaded_count = progress.loaded_offer_count.load(Ordering::Relaxed);
        run_data.book.loaded_offer_count = self.generators.agree_on_sum(loaded_count)?;
        (run_data.book.existing_offer_count, run_data.book.load_s) =
            (existing_count, started_at.elapsed().as_secs_f64());
        Ok(())
    }

    fn wait_for_feed(&self, target_revision: u64) -> Result<()> {
        let started_at = Instant::now();
        let (mut previous_revision, mut advanced_at) = (0, started_at);
        loop {
            let revision = self.feeds.forwarded_revision.load(Ordering::Acquire);
            if revision >= target_revision {
                return Ok(());
            } else if revision > previous_revision {
                (previous_revision, advanced_at) = (revision, Instant::now());
            }
            ensure!(
                advanced_at.elapsed() < FEED_STALL_TIMEOUT && started_at.elapsed() < FEED_CATCH_UP_TIMEOUT,
                "the feed reached only revision {revision} of {target_revision}; last error: {:?}",
                self.feeds.last_error.lock()
            );
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    /// The offers of `bulk_expiry` events name their expiry, so the end of the warmup must be fixed before they are
    /// posted. Returns that time. If posting takes longer than estimated, the warmup is shorter.
    fn load_expiring_offers(&self, run_data: &RunData) -> Result<Option<f64>> {
        let Context { options, workload, clock, progress, .. } = &*self.context;
        let offer_count = workload.count_expiring_offers();
        if offer_count == 0 {
            return Ok(options.measure_at_unix_s);
        }
        let load_posts_per_s = run_data.book.loaded_offer_count as f64 / run_data.book.load_s;
        let posts_per_s =
            (load_posts_per_s / 2.0).max(workload.traders.operations_per_s).max(MIN_POSTS_PER_S);
        let origin_s = self.generators.agree_on_value((), |_| {
            let earliest_s = (clock.get_time_us() + 3 * START_DELAY_US) as f64 / 1e6;
            options
                .measure_at_unix_s
                .unwrap_or(earliest_s + offer_count as f64 / posts_per_s + workload.warmup_s)
        })?;
        let schedule = Arc::new(Schedule::new(workload, seconds_to_us(origin_s - workload.warmup_s)));
        let show_progress =
            || options.print_progress(format_args!("posting {offer_count} offers with an expiry"));
        show_progress();
        self.workers.run_stage(|| Input::LoadExpiringOffers(Arc::clone(&schedule)), show_progress)?;
        self.wait_for_feed(self.generators.agree_on_maximum(progress.get_acknowledged_revision())?)?;
        Ok(Some(origin_s))
    }

    fn agree_on_schedule(
        &self,
        measure_at_unix_s: Option<f64>,
        run_data: &mut RunData,
    ) -> Result<Arc<Schedule>> {
        let clock = &self.context.clock;
        // The times of generator 0 apply to all, because their measurements are merged by the second.
        let (earliest_us, measure_at_unix_s) = self
            .generators
            .agree_on_value((), |_| (clock.get_time_us() + START_DELAY_US, measure_at_unix_s))?;
        create_schedule(&self.context, earliest_us, measure_at_unix_s, run_data)
    }

    fn start_subscribers(&mut self, schedule: &Schedule) {
        // Events select every n-th position, so consecutive positions spread them over the generators.
        let RunOptions { generator_index: index, generator_count: count, .. } = self.context.options;
        let first_position = index * (self.feed_count / count) + index.min(self.feed_count % count);
        for (position, &fleet_index) in (first_position..).zip(&self.fleet_indexes) {
            let events = list_fleet_events(schedule, position, self.feed_count);
            // The decoded stream must not stall, so it stands for a fleet only if that fleet has no event.
            if position > first_position || !events.is_empty() {
                let reader = Reader { fleet_index, needs_offers: false };
                let subscriber =
                    Subscriber::new(Arc::clone(&self.feeds), reader, None, events, self.history.clone());
                self.subscribers.push(self.feed_runtime.spawn(subscriber.run()));
            }
        }
    }

    fn run_workload(
        &self,
        schedule: &Arc<Schedule>,
        servers: Option<&dyn Servers>,
        run_data: &mut RunData,
    ) -> Result<()> {
        let (context, runtime) = (&*self.context, self.feed_runtime.handle());
        std::thread::scope(|scope| {
            let monitor = servers.map(|servers| {
                scope.spawn(move || {
                    let _runtime = runtime.enter();
                    UsageMonitor::observe_run(servers, &context.clock, schedule)
                })
            });
            if let Some(path) = &context.options.stop_file {
                scope.spawn(move || watch_stop_file(context, schedule, path));
            }
            let injector = servers.filter(|_| !context.options.external_faults);
            let faults: Vec<_> = (0..context.workload.faults.len())
                .filter_map(|index| {
                    let servers = injector?;
                    Some(scope.spawn(move || {
                        let _runtime = runtime.enter();
                        inject_fault(context, schedule, servers, index)
                    }))
                })
                .collect();
            self.workers.run_stage(
                || Input::Start(Arc::clone(schedule)),
                || print_workload_progress(context, schedule),
            )?;
            for fault in faults {
                run_data.fault_machines.push(fault.join().map_err(|_| anyhow!("a fault thread panicked"))?);
            }
            run_data.usage = monitor
                .map(|monitor| monitor.join())
                .transpose()
                .map_err(|_| anyhow!("the usage thread panicked"))?;
            Ok(())
        })
    }
}

fn watch_stop_file(context: &Context, schedule: &Schedule, path: &Path) {
    while !path.exists() && context.clock.get_time_us() < schedule.measured_us().end {
        std::thread::sleep(STOP_FILE_POLL_INTERVAL);
    }
    schedule.end_early(context.clock.get_time_us());
}

fn print_workload_progress(context: &Context, schedule: &Schedule) {
    let elapsed_s = (context.clock.get_time_us() as f64 - schedule.measured_us().start as f64) / 1e6;
    let (duration_s, revision) = (context.workload.duration_s, context.progress.get_acknowledged_revision());
    context.options.print_progress(format_args!("{elapsed_s:.0} of {duration_s} s, revision {revision}"));
}
