//! Loads the history that a check needs, without delaying the other checks of its round.
//!
//! The retry of an old request, an offer that was closed long ago and an invented offer id all need disk
//! reads. Such a check is answered with `Answer::Loading`, and finds the result here when it is repeated.

use std::collections::VecDeque;

use folkring_book::{Effect, Want};
use folkring_storage::{HistoryKey, HistoryView, Result};
use rustc_hash::FxHashMap;

use super::history::{Table, decode_result, parse_key, read_closed_offer};
use crate::Instant;
use crate::validation::StoredResult;

/// Offers have no filter, so their reads cost more. The lower limit leaves room for request ids.
const MAX_LOADING_ID_COUNT: usize = 8192;
const MAX_LOADING_OFFER_COUNT: usize = 1024;
const MAX_CACHED_BYTES: usize = 8 << 20;

#[derive(Debug)]
pub enum LoadedValue {
    Absent,
    Result(Box<StoredResult>),
    /// The result of a cancel whose id has expired, and whose offer was deleted first.
    ExpiredResult,
    /// The encoded value.
    ClosedOffer(Vec<u8>),
}

impl LoadedValue {
    fn estimate_bytes(&self) -> usize {
        let want_count = match self {
            Self::Absent | Self::ExpiredResult => 0,
            Self::ClosedOffer(value) => return 512 + value.len(),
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
pub struct LoadId {
    key: HistoryKey,
    sequence: u64,
}

#[derive(Debug)]
pub struct Load {
    id: LoadId,
    candidate_runs: HistoryView,
}

impl Load {
    /// Does I/O.
    pub fn read_value(self, history: &HistoryView) -> Result<(LoadId, LoadedValue)> {
        let Some(value) = self.candidate_runs.read_value(self.id.key)? else {
            return Ok((self.id, LoadedValue::Absent));
        };
        if parse_key(self.id.key).1 == Table::ClosedOffers {
            return Ok((self.id, LoadedValue::ClosedOffer(value)));
        }
        let mut read_error = None;
        let result = decode_result(&value, |offer_id| {
            read_closed_offer(history, offer_id, 0).map_err(|error| read_error = Some(error)).ok()?
        });
        let value = result.map_or(LoadedValue::ExpiredResult, |result| LoadedValue::Result(Box::new(result)));
        read_error.map_or(Ok((self.id, value)), Err)
    }
}

#[derive(Debug)]
struct Entry {
    sequence: u64,
    value: Option<LoadedValue>,
}

#[derive(Debug, Default)]
pub struct HistoryLoader {
    entries: FxHashMap<HistoryKey, Entry>,
    /// Completed loads with their sizes, oldest first.
    completed: VecDeque<(LoadId, usize)>,
    cached_bytes: usize,
    loading_count: usize,
    last_sequence: u64,
    pub unsubmitted: Vec<Load>,
    /// Since when loads have been pending without a completion.
    pub waiting_since: Option<Instant>,
}

impl HistoryLoader {
    /// Returns `None` until the value is loaded. At the limit of loads, it does not start another.
    pub fn request_value(&mut self, key: HistoryKey, candidate_runs: HistoryView) -> Option<&LoadedValue> {
        let limit =
            if parse_key(key).1 == Table::Results { MAX_LOADING_ID_COUNT } else { MAX_LOADING_OFFER_COUNT };
        if self.loading_count < limit && !self.entries.contains_key(&key) {
            self.loading_count += 1;
            self.last_sequence += 1;
            self.entries.insert(key, Entry { sequence: self.last_sequence, value: None });
            self.unsubmitted.push(Load { id: LoadId { key, sequence: self.last_sequence }, candidate_runs });
        }
        self.entries.get(&key)?.value.as_ref()
    }

    /// Call it when a request id commits. No other loaded value can become wrong.
    #[inline]
    pub fn invalidate_key(&mut self, key: HistoryKey) {
        if !self.entries.is_empty() {
            self.entries.remove(&key);
        }
    }

    fn get_entry(&mut self, id: LoadId) -> Option<&mut Entry> {
        self.entries.get_mut(&id.key).filter(|entry| entry.sequence == id.sequence)
    }

    pub fn complete_load(&mut self, id: LoadId, value: LoadedValue, now: Instant) {
        self.loading_count -= 1;
        self.waiting_since = (self.loading_count > 0).then_some(now);
        let Some(entry) = self.get_entry(id) else { return };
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
    fn id_that_commits_during_or_after_its_load_is_not_reported_absent() {
        let (mut loader, key) =
            (HistoryLoader::default(), Table::Results.build_key(folkring_book::Slot(1), 2, 3));
        let is_loaded =
            |loader: &mut HistoryLoader| loader.request_value(key, HistoryView::default()).is_some();
        assert!(!is_loaded(&mut loader));
        loader.invalidate_key(key);
        assert!(!is_loaded(&mut loader));
        loader.complete_load(loader.unsubmitted[0].id, LoadedValue::Absent, Instant(0));
        assert!(!is_loaded(&mut loader));
        loader.complete_load(loader.unsubmitted[1].id, LoadedValue::Absent, Instant(0));
        assert!(is_loaded(&mut loader));
        loader.invalidate_key(key);
        assert!(!is_loaded(&mut loader));
    }
}
