//! What the hosted nodes and the client observe of the targets, all on the driver's clock.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use folkring_book::{Revision, UnixMillis};
use folkring_wire::MachineId;
use hdrhistogram::Histogram;

pub struct Clock {
    start: Instant,
    start_unix_ms: UnixMillis,
}

impl Clock {
    pub fn start() -> Self {
        let start_unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Self { start: Instant::now(), start_unix_ms }
    }

    pub fn read_us(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    pub fn convert_to_unix_ms(&self, time_us: u64) -> UnixMillis {
        self.start_unix_ms + time_us / 1_000
    }

    pub fn convert_to_instant(&self, time_us: u64) -> Instant {
        self.start + Duration::from_micros(time_us)
    }
}

/// Microseconds.
pub struct Durations(pub Histogram<u64>);

impl Default for Durations {
    fn default() -> Self {
        Self(Histogram::new_with_max(3_600_000_000, 2).expect("the bounds are valid"))
    }
}

#[derive(Default)]
pub struct Samples {
    /// From the scheduled time of each request to its commit or rejection.
    pub request_latencies: Durations,
    /// Requests that were refused or have an unknown outcome.
    pub failure_count: u64,
    /// From the first appearance of a revision in the log stream until a target passes it on or reports it durable.
    pub log_lags: Durations,
    /// One sample for each shard's part of a validation round.
    pub validation_latencies: Durations,
}

impl Samples {
    /// `None` is a failure.
    fn record_results(&mut self, latencies_us: &[Option<u64>]) {
        for latency_us in latencies_us {
            match *latency_us {
                Some(latency_us) => self.request_latencies.0.saturating_record(latency_us),
                None => self.failure_count += 1,
            }
        }
    }
}

/// The samples of one step.
#[derive(Default)]
pub struct StepSamples {
    pub cluster: Samples,
    pub targets: BTreeMap<MachineId, Samples>,
    pub transaction_count: u64,
    pub log_bytes: usize,
}

#[derive(Default)]
pub struct Measurements {
    /// By last revision: when each batch first appeared, and its size before any slicing or projection.
    publications: BTreeMap<Revision, (u64, usize)>,
    pub step: StepSamples,
}

impl Measurements {
    pub fn record_results(&mut self, targets: &[MachineId], latencies_us: &[Option<u64>]) {
        self.step.cluster.record_results(latencies_us);
        targets.iter().for_each(|&target| self.get_samples(target).record_results(latencies_us));
    }

    pub fn get_last_revision(&self) -> Revision {
        self.publications.keys().next_back().copied().unwrap_or_default()
    }

    pub fn record_publication(&mut self, revision: Revision, byte_count: usize, now_us: u64) {
        let last_revision = self.get_last_revision();
        if revision > last_revision {
            self.publications.insert(revision, (now_us, 0));
            self.step.transaction_count += revision.0 - last_revision.0;
        }
        if let Some((_, max_byte_count)) = self.publications.get_mut(&revision)
            && byte_count > *max_byte_count
        {
            self.step.log_bytes += byte_count - std::mem::replace(max_byte_count, byte_count);
        }
    }

    /// Records that `target` has advanced from `previous` to `revision`.
    pub fn record_progress(
        &mut self,
        target: MachineId,
        previous: Revision,
        revision: Revision,
        now_us: u64,
    ) {
        let lags = &mut self.step.targets.entry(target).or_default().log_lags;
        let batches = self.publications.range(previous.next()..).take_while(|&(&last, _)| last <= revision);
        batches.for_each(|(_, &(published_us, _))| {
            lags.0.saturating_record(now_us.saturating_sub(published_us))
        });
    }

    pub fn get_samples(&mut self, target: MachineId) -> &mut Samples {
        self.step.targets.entry(target).or_default()
    }
}
