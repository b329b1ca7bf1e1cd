//! Replays a recording at the caller's pace.

use std::collections::VecDeque;
use std::path::Path;

use folkring_api::columns::decode_changes;
use folkring_book::{Offer, OfferChange, Revision, UnixMillis};

use super::file::{RecordReader, create_error};
use crate::book_follower::insert_offers;
use crate::replica::BookReplica;
use crate::{Result, v1};

/// The part of a frame that has not been applied.
struct PendingFrame {
    changes: VecDeque<OfferChange>,
    last_revision: Revision,
    committed_at_ms: UnixMillis,
}

/// A replica that starts at a recording's snapshot, and changes only when it is told to.
pub struct RecordedBook {
    book: BookReplica,
    reader: RecordReader,
    pending: Option<PendingFrame>,
    time_ms: UnixMillis,
}

impl RecordedBook {
    pub fn open(path: &Path) -> Result<Self> {
        let (mut reader, mut book) = (RecordReader::open(path)?, BookReplica::default());
        loop {
            let chunk: v1::SnapshotChunk = reader
                .read_message()?
                .ok_or_else(|| create_error(path, "the file ends within its snapshot"))?;
            if chunk.offer_count == 0 {
                book.finish_refresh(Revision(chunk.revision));
                break;
            }
            insert_offers(&mut book, &chunk)?;
        }
        let mut recorded = Self { book, reader, pending: None, time_ms: 0 };
        recorded.time_ms = recorded.peek_time_ms()?.unwrap_or(0);
        Ok(recorded)
    }

    pub fn book(&self) -> &BookReplica {
        &self.book
    }

    /// For the queries that need exclusive access.
    pub fn book_mut(&mut self) -> &mut BookReplica {
        &mut self.book
    }

    /// The commit time of the last frame that was applied, or before that of the first. 0 if no frame has a time.
    pub fn time_ms(&self) -> UnixMillis {
        self.time_ms
    }

    /// The commit time of the next change's frame, or `None` at the end of the recording.
    pub fn peek_time_ms(&mut self) -> Result<Option<UnixMillis>> {
        if self.pending.is_none()
            && let Some(frame) = self.reader.read_message::<v1::FeedFrame>()?
        {
            let changes =
                decode_changes(&frame.columns).map_err(|error| create_error(&self.reader.path, error))?;
            let (last_revision, committed_at_ms) =
                (Revision(frame.last_revision), frame.committed_at_ms.max(self.time_ms));
            self.pending = Some(PendingFrame { changes: changes.into(), last_revision, committed_at_ms });
        }
        Ok(self.pending.as_ref().map(|frame| frame.committed_at_ms))
    }

    /// Applies the next frame, or its transactions up to `max_revision`. Returns them with the revision that they reach, as
    /// [`BookReplica::apply_frame`] takes them, or `None` at the end of the recording.
    pub fn apply_next_frame(
        &mut self,
        max_revision: Revision,
    ) -> Result<Option<(Vec<OfferChange>, Revision)>> {
        self.peek_time_ms()?;
        let Some(frame) = &mut self.pending else { return Ok(None) };
        let revision = frame.last_revision.min(max_revision);
        let change_count = frame.changes.partition_point(|change| {
            let (OfferChange::Whole(Offer { version, .. }) | OfferChange::Progress { version, .. }) = change;
            *version <= revision
        });
        let changes = Vec::from_iter(frame.changes.drain(..change_count));
        self.book.apply_frame(&changes, revision);
        self.time_ms = frame.committed_at_ms;
        self.pending.take_if(|frame| frame.last_revision == revision);
        Ok(Some((changes, revision)))
    }

    /// Applies the changes up to exactly `revision`. Returns `false` if the recording ends before it.
    pub fn advance_to_revision(&mut self, revision: Revision) -> Result<bool> {
        while self.book.revision() < revision && self.apply_next_frame(revision)?.is_some() {}
        Ok(self.book.revision() >= revision)
    }
}
