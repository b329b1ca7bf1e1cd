//! Superseded offer versions, in the order in which they were superseded.
//!
//! Each version names its predecessor by a sequence number. Collection only drops the front of a queue
//! and leaves those numbers dangling, because a read at a retained revision stops before it follows one.

use std::borrow::Cow;
use std::collections::VecDeque;

use super::OfferRecord;
use crate::{OfferStatus, Revision};

const CHUNK_LENGTH: u32 = 1024;

/// A queue that never copies more than one chunk. Sequence numbers wrap.
#[derive(Debug)]
pub(super) struct ChunkedQueue<T> {
    chunks: VecDeque<Vec<T>>,
    first_sequence: u32,
    pub end_sequence: u32,
}

impl<T> Default for ChunkedQueue<T> {
    fn default() -> Self {
        // Starting just below the wrap-around makes every test exercise it.
        let sequence = u32::MAX - 100;
        Self { chunks: VecDeque::new(), first_sequence: sequence, end_sequence: sequence }
    }
}

impl<T> ChunkedQueue<T> {
    /// Returns the item's sequence number.
    pub fn push_item(&mut self, item: T) -> u32 {
        let sequence = self.end_sequence;
        if sequence.wrapping_sub(self.first_sequence).is_multiple_of(CHUNK_LENGTH) {
            self.chunks.push_back(Vec::with_capacity(self.chunks.back().map_or(0, Vec::len)));
        }
        self.chunks.back_mut().expect("a chunk was just ensured").push(item);
        self.end_sequence = sequence.wrapping_add(1);
        sequence
    }

    pub fn get_item(&self, sequence: u32) -> &T {
        let offset = sequence.wrapping_sub(self.first_sequence);
        &self.chunks[(offset / CHUNK_LENGTH) as usize][(offset % CHUNK_LENGTH) as usize]
    }

    /// Frees the chunks whose items all precede `sequence`.
    pub fn truncate_before(&mut self, sequence: u32) {
        let chunk_count = sequence.wrapping_sub(self.first_sequence) / CHUNK_LENGTH;
        self.chunks.drain(..chunk_count as usize);
        self.first_sequence = self.first_sequence.wrapping_add(chunk_count * CHUNK_LENGTH);
    }
}

/// What a fill, a cancel or an expiry overwrote.
#[derive(Clone, Copy, Debug)]
#[repr(C, packed(4))]
struct ProgressUndo {
    version: Revision,
    filled_quantity: u64,
    undo_sequence: u32,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct UndoPosition {
    progress_sequence: u32,
    edit_sequence: u32,
}

#[derive(Debug, Default)]
pub(super) struct UndoLog {
    progress: ChunkedQueue<ProgressUndo>,
    edits: ChunkedQueue<OfferRecord>,
}

impl UndoLog {
    pub fn save_progress(&mut self, record: &OfferRecord) -> u32 {
        let &OfferRecord { version, filled_quantity, undo_sequence, .. } = record;
        self.progress.push_item(ProgressUndo { version, filled_quantity, undo_sequence })
    }

    pub fn save_edited_record(&mut self, record: OfferRecord) -> u32 {
        self.edits.push_item(record)
    }

    /// Returns the version of `record` at `revision`, which must be retained and not precede the post.
    #[inline]
    pub fn rewind_record<'a>(&'a self, record: &'a OfferRecord, revision: Revision) -> Cow<'a, OfferRecord> {
        let mut record = Cow::Borrowed(record);
        while record.version > revision {
            if record.has_new_terms() {
                record = Cow::Borrowed(self.edits.get_item(record.undo_sequence));
            } else {
                let undo = self.progress.get_item(record.undo_sequence);
                let older = record.to_mut();
                older.version = undo.version;
                older.filled_quantity = undo.filled_quantity;
                older.undo_sequence = undo.undo_sequence;
                older.status = OfferStatus::Open;
            }
        }
        record
    }

    pub fn get_end_position(&self) -> UndoPosition {
        UndoPosition { progress_sequence: self.progress.end_sequence, edit_sequence: self.edits.end_sequence }
    }

    pub fn truncate_before(&mut self, position: UndoPosition) {
        self.progress.truncate_before(position.progress_sequence);
        self.edits.truncate_before(position.edit_sequence);
    }
}
