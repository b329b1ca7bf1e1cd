//! What the workers of one generator have had acknowledged, shared with its feed subscribers.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::{RwLock, RwLockReadGuard};

/// The low bits of a `submit_times` entry hold microseconds since `origin_us`; the rest identify the revision.
const TIME_BITS: u32 = 40;

/// A change whose lag every feed subscriber measures.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LagSample {
    pub revision: u64,
    pub scheduled_us: u64,
}

/// Decides whether an offer's shard has a replica on a faulted machine.
pub type OfferFilter = Box<dyn Fn(u64) -> bool + Send + Sync>;

pub(crate) struct Progress {
    pub loaded_offer_count: AtomicU64,
    acknowledged_revision: AtomicU64,
    origin_us: u64,
    /// A ring of the submit times of recent revisions. Its length is a power of two.
    submit_times: Vec<AtomicU64>,
    lag_samples: RwLock<Vec<LagSample>>,
    /// `None` counts every offer as faulted.
    faulted_offers: RwLock<Option<OfferFilter>>,
}

impl Progress {
    pub fn new(origin_us: u64, requests_per_s: f64) -> Self {
        let capacity = ((requests_per_s * 10.0) as usize).clamp(1 << 12, 1 << 23).next_power_of_two();
        Self {
            loaded_offer_count: AtomicU64::new(0),
            acknowledged_revision: AtomicU64::new(0),
            origin_us,
            submit_times: (0..capacity).map(|_| AtomicU64::new(u64::MAX)).collect(),
            lag_samples: RwLock::default(),
            faulted_offers: RwLock::default(),
        }
    }

    pub fn get_acknowledged_revision(&self) -> u64 {
        self.acknowledged_revision.load(Relaxed)
    }

    pub fn record_acknowledged_revision(&self, revision: u64) {
        self.acknowledged_revision.fetch_max(revision, Relaxed);
    }

    fn locate_revision(&self, revision: u64) -> (&AtomicU64, u64) {
        let capacity = self.submit_times.len();
        (&self.submit_times[revision as usize & (capacity - 1)], revision >> capacity.ilog2() << TIME_BITS)
    }

    /// Other workers write the neighbouring entries, so an entry is rarely in this core's cache.
    pub fn prefetch_submit_time(&self, revision: u64) {
        folkring_book::store::prefetch_address(self.locate_revision(revision).0);
    }

    /// Keeps the earliest time, because retries and duplicates report the same revision.
    pub fn record_submit_time(&self, revision: u64, time_us: u64) {
        if self.get_submit_time_us(revision).is_none_or(|known_us| time_us < known_us) {
            let (entry, label) = self.locate_revision(revision);
            entry.store(label | (time_us - self.origin_us), Relaxed);
        }
    }

    pub fn get_submit_time_us(&self, revision: u64) -> Option<u64> {
        let (entry, label) = self.locate_revision(revision);
        let offset_us = entry.load(Relaxed) ^ label;
        (offset_us >> TIME_BITS == 0).then(|| self.origin_us + offset_us)
    }

    pub fn add_lag_sample(&self, sample: LagSample) {
        self.lag_samples.write().push(sample);
    }

    pub fn get_lag_samples(&self) -> RwLockReadGuard<'_, Vec<LagSample>> {
        self.lag_samples.read()
    }

    pub fn set_faulted_offers(&self, filter: Option<OfferFilter>) {
        *self.faulted_offers.write() = filter;
    }

    pub fn has_faulted_offer(&self, mut offer_ids: impl Iterator<Item = u64>) -> bool {
        self.faulted_offers.read().as_ref().is_none_or(|filter| offer_ids.any(filter))
    }
}
