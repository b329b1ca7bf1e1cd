//! Per-subject counters and stream limits, so that a fleet can see its own results and cannot take all streams.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use folkring_api::v1::{self, Reason};
use folkring_book::{Revision, Subject};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::error::{ApiError, ApiResult};
use super::metrics::OperationKind;

/// Further subjects are served but not listed.
const MAX_LISTED_FLEET_COUNT: usize = 10_000;
/// Feed and snapshot streams together.
const MAX_STREAM_COUNT: usize = 4096;
const MAX_STREAM_COUNT_PER_SUBJECT: usize = 1024;
/// The total size of one subject's request bodies that have not arrived completely or wait for the core.
const MAX_BUFFERED_BYTES_PER_SUBJECT: usize = 128 << 20;
/// The total size of one subject's results that wait for a write stream to be read.
const MAX_UNREAD_BYTES_PER_SUBJECT: usize = 128 << 20;
/// Exceeds every `Reason` number.
pub const REASON_CAPACITY: usize = 32;

pub struct Fleet {
    /// Indexed by `Reason`. A cleared proposal has the unspecified reason.
    proposal_counts: [AtomicU64; REASON_CAPACITY],
    /// The last revision sent on each feed stream.
    feed_positions: Mutex<Vec<std::sync::Weak<AtomicU64>>>,
    buffered_byte_count: AtomicUsize,
    pub(super) unread_byte_count: AtomicUsize,
    stream_permits: Arc<Semaphore>,
}

impl Default for Fleet {
    fn default() -> Self {
        Self {
            proposal_counts: Default::default(),
            feed_positions: Mutex::default(),
            buffered_byte_count: AtomicUsize::new(0),
            unread_byte_count: AtomicUsize::new(0),
            stream_permits: Arc::new(Semaphore::new(MAX_STREAM_COUNT_PER_SUBJECT)),
        }
    }
}

impl Fleet {
    pub fn count_result(&self, kind: OperationKind, reason: Reason) {
        if kind == OperationKind::Propose {
            self.count_proposals(reason, 1);
        }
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

    pub fn get_statistics(&self, subject: &str, feed_revision: Revision) -> v1::FleetStatistics {
        let counts = self.proposal_counts.each_ref().map(|count| count.load(Relaxed));
        let (proposal_count, cleared_count) =
            (counts.iter().sum::<u64>(), counts[Reason::Unspecified as usize]);
        let reason_counts =
            (0..).zip(counts).skip(1).filter(|(_, count)| *count > 0).filter_map(|(number, count)| {
                Some((Reason::try_from(number).ok()?.as_str_name().to_owned(), count))
            });
        let positions: Vec<_> = self
            .feed_positions
            .lock()
            .iter()
            .filter_map(|position| Some(position.upgrade()?.load(Relaxed)))
            .collect();
        v1::FleetStatistics {
            subject: subject.to_owned(),
            proposal_count,
            cleared_count,
            win_rate: cleared_count as f64 / proposal_count.max(1) as f64,
            reason_counts: reason_counts.collect(),
            feed_lag_revisions: positions
                .iter()
                .min()
                .map_or(0, |oldest| feed_revision.0.saturating_sub(*oldest)),
            feed_stream_count: positions.len() as u32,
        }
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
    stream_permits: Arc<Semaphore>,
}

impl Default for FleetRegistry {
    fn default() -> Self {
        Self { fleets: Mutex::default(), stream_permits: Arc::new(Semaphore::new(MAX_STREAM_COUNT)) }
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

    pub fn list_statistics(&self, feed_revision: Revision) -> Vec<v1::FleetStatistics> {
        self.fleets
            .lock()
            .iter()
            .map(|(subject, fleet)| fleet.get_statistics(subject, feed_revision))
            .collect()
    }

    pub fn admit_stream(&self, fleet: &Fleet) -> ApiResult<StreamPermit> {
        let acquire_permit = |permits: &Arc<Semaphore>, scope: &str, limit: usize| {
            permits.clone().try_acquire_owned().map_err(|_| {
                ApiError::new(
                    Reason::Overloaded,
                    format!("this {scope} already has {limit} feed and snapshot streams"),
                )
            })
        };
        Ok([
            acquire_permit(&fleet.stream_permits, "subject", MAX_STREAM_COUNT_PER_SUBJECT)?,
            acquire_permit(&self.stream_permits, "gateway", MAX_STREAM_COUNT)?,
        ])
    }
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
