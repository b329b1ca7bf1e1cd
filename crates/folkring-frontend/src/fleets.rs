//! Per-subject counters and stream limits, so that a fleet can see its own results and cannot take all streams.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use folkring_api::v1::Reason;
use folkring_book::{Revision, Subject, UnixMillis, WriteResult};
use folkring_statistics::{
    FeedState, FleetCounts, LATENCY_BUCKET_COUNT, LATENCY_BUCKETS_S, MAX_LISTED_FLEET_COUNT, OperationKind,
    REASON_CAPACITY, RECENT_LOOP_COUNT, Statistics, TraderCounters, TraderRegistry,
};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::auth::Caller;
use crate::error::{ApiError, ApiResult};

/// Feed and snapshot streams together.
const MAX_STREAM_COUNT: usize = 4096;
const MAX_STREAM_COUNT_PER_SUBJECT: usize = 1024;
const MAX_MEMBER_STREAM_COUNT: usize = 20_000;
/// For the tokens of all members. The token of one member has `MAX_STREAM_COUNT_PER_SUBJECT`.
const MAX_MEMBER_STREAM_COUNT_PER_SUBJECT: usize = 16_000;
/// The total size of one subject's request bodies that have not arrived completely or wait for the core.
const MAX_BUFFERED_BYTES_PER_SUBJECT: usize = 128 << 20;
/// The total size of one subject's results that wait for a write stream to be read.
const MAX_UNREAD_BYTES_PER_SUBJECT: usize = 128 << 20;

pub struct Fleet {
    /// Indexed by `Reason`. A cleared proposal has the unspecified reason.
    proposal_counts: [AtomicU64; REASON_CAPACITY],
    /// Of cleared proposals.
    latency_counts: [AtomicU64; LATENCY_BUCKET_COUNT],
    latency_sum_us: AtomicU64,
    /// A ring buffer. An unused entry is 0.
    recent_loop_revisions: [AtomicU64; RECENT_LOOP_COUNT],
    /// Set before the first write of an offer.
    trader: OnceLock<Arc<TraderCounters>>,
    /// The last revision sent on each feed stream.
    feed_positions: Mutex<Vec<std::sync::Weak<AtomicU64>>>,
    buffered_byte_count: AtomicUsize,
    pub(super) unread_byte_count: AtomicUsize,
    pub(super) response_byte_count: AtomicUsize,
    stream_permits: Arc<Semaphore>,
    member_stream_permits: Arc<Semaphore>,
}

impl Default for Fleet {
    fn default() -> Self {
        Self {
            proposal_counts: Default::default(),
            latency_counts: Default::default(),
            latency_sum_us: AtomicU64::new(0),
            recent_loop_revisions: Default::default(),
            trader: OnceLock::new(),
            feed_positions: Mutex::default(),
            buffered_byte_count: AtomicUsize::new(0),
            unread_byte_count: AtomicUsize::new(0),
            response_byte_count: AtomicUsize::new(0),
            stream_permits: Arc::new(Semaphore::new(MAX_STREAM_COUNT_PER_SUBJECT)),
            member_stream_permits: Arc::new(Semaphore::new(MAX_MEMBER_STREAM_COUNT_PER_SUBJECT)),
        }
    }
}

impl Fleet {
    pub fn count_result(&self, kind: OperationKind, reason: Reason) {
        if kind == OperationKind::Propose {
            self.count_proposals(reason, 1);
        } else if let Some(trader) = self.trader.get().filter(|_| kind.is_trader_write()) {
            trader.count_result(kind, reason);
        }
    }

    /// Like [`Self::count_result`], for a result that can be a cleared loop.
    pub fn record_result(
        &self,
        kind: OperationKind,
        reason: Reason,
        result: &WriteResult,
        latency: Duration,
    ) {
        let (OperationKind::Propose, WriteResult::Committed(commit)) = (kind, result) else {
            return self.count_result(kind, reason);
        };
        let loop_index = self.proposal_counts[reason as usize].fetch_add(1, Relaxed) as usize;
        self.recent_loop_revisions[loop_index % RECENT_LOOP_COUNT].store(commit.revision.0, Relaxed);
        let bucket_index = LATENCY_BUCKETS_S.partition_point(|&bound_s| bound_s < latency.as_secs_f64());
        self.latency_counts[bucket_index].fetch_add(1, Relaxed);
        self.latency_sum_us.fetch_add(latency.as_micros() as u64, Relaxed);
    }

    pub fn count_proposals(&self, reason: Reason, proposal_count: u64) {
        self.proposal_counts[reason as usize].fetch_add(proposal_count, Relaxed);
    }

    pub fn check_unread_results(&self) -> ApiResult<()> {
        if self.unread_byte_count.load(Relaxed) > MAX_UNREAD_BYTES_PER_SUBJECT {
            let message =
                format!("this subject's unread results exceed {MAX_UNREAD_BYTES_PER_SUBJECT} bytes");
            return Err(ApiError::new(Reason::Overloaded, message));
        }
        Ok(())
    }

    /// The stream counts toward the fleet's lag until it drops the returned value.
    pub fn track_feed_position(&self, revision: Revision) -> Arc<AtomicU64> {
        let position = Arc::new(AtomicU64::new(revision.0));
        let mut positions = self.feed_positions.lock();
        positions.retain(|position| position.strong_count() > 0);
        positions.push(Arc::downgrade(&position));
        position
    }

    fn read_counts(&self) -> FleetCounts {
        let load_value = |value: &AtomicU64| value.load(Relaxed);
        let revisions = self.recent_loop_revisions.iter().map(load_value);
        FleetCounts {
            proposal_counts: self.proposal_counts.each_ref().map(load_value),
            latency_counts: self.latency_counts.each_ref().map(load_value),
            latency_sum_us: load_value(&self.latency_sum_us),
            recent_loop_revisions: revisions.filter(|&revision| revision > 0).collect(),
        }
    }

    /// `None` without a feed stream.
    fn read_feed_state(&self, feed_revision: u64) -> Option<FeedState> {
        let streams = self.feed_positions.lock();
        let positions =
            Vec::from_iter(streams.iter().filter_map(|stream| Some(stream.upgrade()?.load(Relaxed))));
        let lag_revisions = feed_revision.saturating_sub(*positions.iter().min()?);
        Some(FeedState { stream_count: positions.len() as u32, lag_revisions })
    }
}

/// One request's share of its subject's buffer limit.
pub struct BufferReservation {
    fleet: Arc<Fleet>,
    byte_count: usize,
}

impl BufferReservation {
    pub fn new(fleet: Arc<Fleet>) -> Self {
        Self { fleet, byte_count: 0 }
    }

    pub fn grow_to(&mut self, byte_count: usize) -> ApiResult<()> {
        let increase = byte_count.saturating_sub(self.byte_count);
        self.byte_count += increase;
        if increase > 0
            && self.fleet.buffered_byte_count.fetch_add(increase, Relaxed) + increase
                > MAX_BUFFERED_BYTES_PER_SUBJECT
        {
            let message = format!(
                "this subject's incomplete and waiting requests exceed {MAX_BUFFERED_BYTES_PER_SUBJECT} bytes"
            );
            return Err(ApiError::new(Reason::Overloaded, message));
        }
        Ok(())
    }

    pub fn release(&mut self) {
        self.fleet.buffered_byte_count.fetch_sub(std::mem::take(&mut self.byte_count), Relaxed);
    }
}

impl Drop for BufferReservation {
    fn drop(&mut self) {
        self.release();
    }
}

pub struct FleetRegistry {
    fleets: Mutex<BTreeMap<Subject, Arc<Fleet>>>,
    pub traders: TraderRegistry,
    /// The last revision of the feed, from which lags are measured.
    feed_revision: AtomicU64,
    /// That of the last backup which was reported to this process.
    pub backup_time: Mutex<Option<UnixMillis>>,
    stream_permits: Arc<Semaphore>,
    member_stream_permits: Arc<Semaphore>,
}

impl Default for FleetRegistry {
    fn default() -> Self {
        Self {
            fleets: Mutex::default(),
            traders: TraderRegistry::default(),
            feed_revision: AtomicU64::new(0),
            backup_time: Mutex::default(),
            stream_permits: Arc::new(Semaphore::new(MAX_STREAM_COUNT)),
            member_stream_permits: Arc::new(Semaphore::new(MAX_MEMBER_STREAM_COUNT)),
        }
    }
}

pub type StreamPermit = [OwnedSemaphorePermit; 2];

impl FleetRegistry {
    pub fn get_or_create(&self, subject: &Subject) -> Arc<Fleet> {
        let mut fleets = self.fleets.lock();
        if fleets.len() >= MAX_LISTED_FLEET_COUNT {
            return fleets.get(subject).cloned().unwrap_or_default();
        }
        fleets.entry(subject.clone()).or_default().clone()
    }

    /// Lists the caller's subject as a trader, if it is not listed yet.
    #[inline]
    pub fn register_trader<'a>(&self, caller: &'a Caller) -> &'a TraderCounters {
        let is_member = caller.claims.member_id.is_some();
        caller.fleet.trader.get_or_init(|| self.traders.get_or_create(&caller.subject, is_member))
    }

    pub fn set_feed_revision(&self, revision: Revision) {
        self.feed_revision.store(revision.0, Relaxed);
    }

    pub fn read_statistics(&self) -> Statistics {
        let mut statistics = self.read_fleet_statistics(self.fleets.lock().iter());
        statistics.totals.traders = self.traders.read_counts(None);
        statistics
    }

    /// Omits the subjects that have neither proposed a loop nor follow the feed.
    pub fn read_fleet_statistics<'a>(
        &self,
        fleets: impl IntoIterator<Item = (&'a Subject, &'a Arc<Fleet>)>,
    ) -> Statistics {
        let mut statistics = Statistics::default();
        statistics.totals.backup_time = *self.backup_time.lock();
        for (subject, fleet) in fleets {
            let counts = Some(fleet.read_counts()).filter(|counts| counts.count_proposals() > 0);
            let feed_state = fleet.read_feed_state(self.feed_revision.load(Relaxed));
            statistics.totals.fleets.extend(counts.map(|counts| (subject.clone(), counts)));
            statistics.feeds.extend(feed_state.map(|state| (subject.clone(), state)));
        }
        statistics
    }

    pub fn admit_stream(&self, fleet: &Fleet) -> ApiResult<StreamPermit> {
        const KIND: &str = "feed and snapshot streams";
        Ok([
            acquire_permit(&fleet.stream_permits, "subject", MAX_STREAM_COUNT_PER_SUBJECT, KIND)?,
            acquire_permit(&self.stream_permits, "gateway", MAX_STREAM_COUNT, KIND)?,
        ])
    }

    pub fn admit_member_stream(&self, Caller { fleet, claims, .. }: &Caller) -> ApiResult<StreamPermit> {
        const KIND: &str = "streams of events";
        let own_permit = match claims.member_id {
            Some(_) => acquire_permit(&fleet.stream_permits, "token", MAX_STREAM_COUNT_PER_SUBJECT, KIND),
            None => acquire_permit(
                &fleet.member_stream_permits,
                "subject",
                MAX_MEMBER_STREAM_COUNT_PER_SUBJECT,
                KIND,
            ),
        };
        Ok([
            own_permit?,
            acquire_permit(&self.member_stream_permits, "gateway", MAX_MEMBER_STREAM_COUNT, KIND)?,
        ])
    }
}

fn acquire_permit(
    permits: &Arc<Semaphore>,
    scope: &str,
    limit: usize,
    kind: &str,
) -> ApiResult<OwnedSemaphorePermit> {
    let permit = permits.clone().try_acquire_owned();
    permit.map_err(|_| ApiError::new(Reason::Overloaded, format!("this {scope} already has {limit} {kind}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_buffers_and_streams_of_one_subject_only() {
        let registry = FleetRegistry::default();
        let [fleet, other_fleet] = ["a", "b"].map(|subject| registry.get_or_create(&subject.into()));
        let permits: Vec<_> = std::iter::from_fn(|| registry.admit_stream(&fleet).ok()).collect();
        assert_eq!(permits.len(), MAX_STREAM_COUNT_PER_SUBJECT);
        let mut reservation = BufferReservation::new(fleet.clone());
        reservation.grow_to(MAX_BUFFERED_BYTES_PER_SUBJECT).unwrap();
        assert_eq!(BufferReservation::new(fleet.clone()).grow_to(1).unwrap_err().reason, Reason::Overloaded);
        assert!(registry.admit_stream(&other_fleet).is_ok());
        assert!(BufferReservation::new(other_fleet).grow_to(1).is_ok());

        drop((permits, reservation));
        assert!(registry.admit_stream(&fleet).is_ok());
        assert!(BufferReservation::new(fleet).grow_to(MAX_BUFFERED_BYTES_PER_SUBJECT).is_ok());
    }
}
