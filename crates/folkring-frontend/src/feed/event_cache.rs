//! Shares server-sent events between subscribers, whether they are current or catch up together.
//!
//! The events are ten times larger than their frames, so only those that were encoded last are kept.

use std::collections::VecDeque;

use bytes::Bytes;
use folkring_book::Revision;
use rustc_hash::FxHashMap;

use super::frame::{FeedFormat, Frame};
use crate::visibility::Visibility;

const MAX_CACHE_BYTES: usize = 16 << 20;

/// A frame's `after_revision` and `last_revision`.
type Key = (Revision, Revision, Visibility);

#[derive(Default)]
pub struct EventCache {
    events: FxHashMap<Key, Bytes>,
    /// Oldest first.
    keys: VecDeque<Key>,
    byte_count: usize,
}

impl EventCache {
    /// `frame` must have every change of its revisions.
    pub fn get_or_encode(&mut self, frame: &Frame, visibility: Visibility) -> Bytes {
        while self.byte_count > MAX_CACHE_BYTES {
            let events = self.keys.pop_front().and_then(|key| self.events.remove(&key));
            self.byte_count -= count_entry_bytes(&events.expect("byte_count is the size of the entries"));
        }
        let entry = self.events.entry((frame.after_revision, frame.last_revision, visibility));
        let encode_events = |key: &Key| {
            let events = frame.encode(FeedFormat::ServerSentEvents, visibility);
            self.keys.push_back(*key);
            self.byte_count += count_entry_bytes(&events);
            events
        };
        entry.or_insert_with_key(encode_events).clone()
    }
}

fn count_entry_bytes(events: &Bytes) -> usize {
    size_of::<(Key, Key, Bytes)>() + events.len()
}
