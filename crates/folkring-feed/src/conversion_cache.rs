//! Shares server-sent events and `OfferColumns` between subscribers, whether they are current or catch up together.
//!
//! The events are twenty times larger than their frames, so only the latest conversions are kept.

use std::collections::VecDeque;

use bytes::Bytes;
use folkring_book::Revision;
use rustc_hash::FxHashMap;

use crate::frame::{FeedFormat, Frame};
use crate::visibility::Visibility;

const MAX_CACHE_BYTES: usize = 16 << 20;

/// A frame's `after_revision` and `last_revision`.
type Key = (Revision, Revision, FeedFormat, Visibility);

#[derive(Default)]
pub struct ConversionCache {
    outputs: FxHashMap<Key, Bytes>,
    /// Oldest first.
    keys: VecDeque<Key>,
    byte_count: usize,
}

impl ConversionCache {
    /// `frame` must have every change of its revisions.
    pub fn get_or_encode(&mut self, frame: &Frame, format: FeedFormat, visibility: Visibility) -> Bytes {
        while self.byte_count > MAX_CACHE_BYTES {
            let output = self.keys.pop_front().and_then(|key| self.outputs.remove(&key));
            self.byte_count -= count_entry_bytes(&output.expect("byte_count is the size of the entries"));
        }
        let entry = self.outputs.entry((frame.after_revision, frame.last_revision, format, visibility));
        let convert_frame = |key: &Key| {
            let output = frame.encode(format, visibility);
            self.keys.push_back(*key);
            self.byte_count += count_entry_bytes(&output);
            output
        };
        entry.or_insert_with_key(convert_frame).clone()
    }
}

fn count_entry_bytes(output: &Bytes) -> usize {
    size_of::<(Key, Key, Bytes)>() + output.len()
}
