//! Loads the history that a check needs, without delaying the other checks of its round.
//!
//! The retry of an old request, a closed key, an offer that was closed long ago and an invented offer id all need disk
//! reads. Such a check is answered with `Answer::Loading`, and finds the result here when it is repeated.

use std::collections::VecDeque;
use std::time::Duration;

use folkring_book::store::StoredOffer;
use folkring_book::{Effect, UnixMillis, Want};
use folkring_history::closed_keys::read_closed_key;
use folkring_history::keys::{Table, parse_closed_offer_key, parse_key};
use folkring_history::reader::{HistoryReader, IdCandidates, ReadResult};
use folkring_storage::HistoryKey;
use folkring_wire::Instant;
use folkring_wire::validation::{KeyRecord, StoredResult};
use rustc_hash::FxHashMap;

/// Offers have no filter, so their reads cost more. The lower limit leaves room for request ids.
const MAX_LOADING_ID_COUNT: usize = 8192;
const MAX_LOADING_OFFER_COUNT: usize = 1024;
/// A whole reply waits for a probe, so none starts behind more probes than this.
const MAX_PROBING_COUNT: usize = 2048;
/// Nor does one start behind a probe that is older than this. A probe's result is not cached, so on a slow disk every
/// reply could miss its timeout, and each retry would lengthen the queue. A load serves all retries of its id.
const MAX_PROBE_DELAY: Duration = Duration::from_millis(50);
const MAX_CACHED_BYTES: usize = 8 << 20;

#[derive(Clone, Debug)]
pub enum LoadedValue {
    Absent,
    Result(Box<StoredResult>),
    /// With the log time at which it closed.
    ClosedOffer(Box<StoredOffer>, UnixMillis),
    ClosedKey(Box<KeyRecord>),
    /// Only the next check receives it. A later one loads the value again.
    ArchiveUnavailable,
}

impl LoadedValue {
    fn estimate_bytes(&self) -> usize {
        let want_count = match self {
            Self::Absent | Self::ClosedKey(_) | Self::ArchiveUnavailable => 0,
            Self::ClosedOffer(offer, _) => offer.wants.len(),
            Self::Result(stored) => match &stored.result {
                Ok(Effect::Offer(offer)) => offer.wants.len(),
                _ => 0,
            },
        };
        512 + want_count * size_of::<Want>()
    }
}

/// Distinguishes a load from an earlier one of the same key, whose snapshot is older.
#[derive(Clone, Copy, Debug)]
struct LoadId {
    key: HistoryKey,
    sequence: u64,
}

#[derive(Debug)]
pub struct Load {
    id: LoadId,
    /// Unused for an offer. A closed key has only its `index`.
    candidates: IdCandidates,
}

impl Load {
    /// Does I/O.
    pub fn read_value(&self, history: &HistoryReader) -> ReadResult<LoadedValue> {
        let value = match (parse_key(self.id.key).1, &self.candidates.index) {
            (Table::ClosedOffers, _) => {
                let offer = history.read_closed_offers(&[parse_closed_offer_key(self.id.key)])?.pop_first();
                offer.map(|(_, (offer, closed_at))| LoadedValue::ClosedOffer(Box::new(offer), closed_at))
            }
            (Table::IdIndex, Some(index)) => {
                read_closed_key(index, self.id.key)?.map(|record| LoadedValue::ClosedKey(Box::new(record)))
            }
            _ => history
                .read_result(self.id.key, &self.candidates)?
                .map(|result| LoadedValue::Result(Box::new(result))),
        };
        Ok(value.unwrap_or(LoadedValue::Absent))
    }
}

#[derive(Debug)]
struct Entry {
    sequence: u64,
    value: Option<LoadedValue>,
    was_requested: bool,
}

/// The unfinished reads of one disk lane.
#[derive(Debug, Default)]
pub struct PendingReads {
    count: usize,
    /// Since when reads have been pending without a completion.
    pub waiting_since: Option<Instant>,
}

impl PendingReads {
    pub fn finish_read(&mut self, now: Instant) {
        self.count -= 1;
        self.waiting_since = (self.count > 0).then_some(now);
    }
}

#[derive(Debug, Default)]
pub struct HistoryLoader {
    entries: FxHashMap<HistoryKey, Entry>,
    /// Completed loads with their sizes, oldest first.
    completed: VecDeque<(LoadId, usize)>,
    cached_bytes: usize,
    last_sequence: u64,
    pub unsubmitted: Vec<Load>,
    /// A load that continues in the archive no longer counts.
    pub loads: PendingReads,
    probes: PendingReads,
    /// When each unfinished job of probes was submitted, oldest first.
    probe_job_times: VecDeque<Instant>,
}

impl HistoryLoader {
    /// Returns `None` until the value is loaded. At the limit of loads, it does not start another.
    pub fn request_value(&mut self, key: HistoryKey, candidates: IdCandidates) -> Option<LoadedValue> {
        let limit = if parse_key(key).1 == Table::ClosedOffers {
            MAX_LOADING_OFFER_COUNT
        } else {
            MAX_LOADING_ID_COUNT
        };
        if self.loads.count < limit && !self.entries.contains_key(&key) {
            self.loads.count += 1;
            self.last_sequence += 1;
            self.entries
                .insert(key, Entry { sequence: self.last_sequence, value: None, was_requested: true });
            self.unsubmitted.push(Load { id: LoadId { key, sequence: self.last_sequence }, candidates });
        }
        let entry = self.entries.get_mut(&key)?;
        entry.was_requested = true;
        let value = entry.value.clone();
        if matches!(value, Some(LoadedValue::ArchiveUnavailable)) {
            self.entries.remove(&key);
        }
        value
    }

    /// Counts a probe of the id index as a pending read, unless `key` already has a load or the disk is far behind.
    pub fn try_begin_probe(&mut self, key: HistoryKey) -> bool {
        let job_times = self.probe_job_times.front().zip(self.probe_job_times.back());
        let is_late = job_times.is_some_and(|(&oldest, &newest)| newest > oldest + MAX_PROBE_DELAY);
        let can_begin = self.probes.count < MAX_PROBING_COUNT && !is_late && !self.entries.contains_key(&key);
        self.probes.count += usize::from(can_begin);
        can_begin
    }

    pub fn submit_probe_job(&mut self, now: Instant) {
        self.probes.waiting_since.get_or_insert(now);
        self.probe_job_times.push_back(now);
    }

    pub fn finish_probe_job(&mut self, now: Instant, probe_count: usize) {
        (0..probe_count).for_each(|_| self.probes.finish_read(now));
        self.probe_job_times.pop_front();
    }

    /// Call it when a request id commits or a key closes, and for each entry that is imported.
    #[inline]
    pub fn invalidate_key(&mut self, key: HistoryKey) {
        if !self.entries.is_empty() {
            self.entries.remove(&key);
        }
    }

    /// Call it when history arrives whose keys are unknown.
    pub fn invalidate_all(&mut self) {
        self.entries.clear();
    }

    /// Call it when an outage of the archive ends. The check that began a failed load may have gone to another replica.
    pub fn discard_failed_loads(&mut self) {
        self.entries.retain(|_, entry| !matches!(entry.value, Some(LoadedValue::ArchiveUnavailable)));
    }

    fn get_entry(&mut self, id: LoadId) -> Option<&mut Entry> {
        self.entries.get_mut(&id.key).filter(|entry| entry.sequence == id.sequence)
    }

    /// Whether a check has asked for the value of `load` since the previous call.
    pub fn take_request_flag(&mut self, load: &Load) -> bool {
        self.get_entry(load.id).is_some_and(|entry| std::mem::take(&mut entry.was_requested))
    }

    /// Since when one of the disk lanes has made no progress.
    pub fn get_waiting_since(&self) -> Option<Instant> {
        self.loads.waiting_since.into_iter().chain(self.probes.waiting_since).min()
    }

    /// Without a `value`, the next check begins another load.
    pub fn store_value(&mut self, &Load { id, .. }: &Load, value: Option<LoadedValue>) {
        let Some(entry) = self.get_entry(id) else { return };
        let Some(value) = value else { return self.invalidate_key(id.key) };
        let byte_count = entry.value.insert(value).estimate_bytes();
        self.cached_bytes += byte_count;
        self.completed.push_back((id, byte_count));
        while self.cached_bytes > MAX_CACHED_BYTES
            && let Some((id, byte_count)) = self.completed.pop_front()
        {
            self.cached_bytes -= byte_count;
            if self.get_entry(id).is_some() {
                self.entries.remove(&id.key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_probe_starts_behind_a_late_one() {
        let (mut loader, key) =
            (HistoryLoader::default(), Table::Results.build_key(folkring_book::Slot(1), 2, 3));
        for now in [Instant(0), Instant(1), Instant(1) + MAX_PROBE_DELAY] {
            assert!(loader.try_begin_probe(key));
            loader.submit_probe_job(now);
        }
        assert!(!loader.try_begin_probe(key));
        loader.finish_probe_job(Instant(2) + MAX_PROBE_DELAY, 1);
        assert!(loader.try_begin_probe(key));
    }

    #[test]
    fn id_that_commits_during_or_after_its_load_is_not_reported_absent() {
        let (mut loader, key) =
            (HistoryLoader::default(), Table::Results.build_key(folkring_book::Slot(1), 2, 3));
        let is_loaded =
            |loader: &mut HistoryLoader| loader.request_value(key, IdCandidates::default()).is_some();
        assert!(!is_loaded(&mut loader));
        loader.invalidate_key(key);
        assert!(!is_loaded(&mut loader));
        let loads = std::mem::take(&mut loader.unsubmitted);
        loader.store_value(&loads[0], Some(LoadedValue::Absent));
        assert!(!is_loaded(&mut loader));
        loader.store_value(&loads[1], Some(LoadedValue::Absent));
        assert!(is_loaded(&mut loader));
        loader.invalidate_key(key);
        assert!(!is_loaded(&mut loader));
    }
}
