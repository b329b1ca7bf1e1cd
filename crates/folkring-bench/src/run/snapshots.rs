//! Downloads snapshots, again after a failure, and records them.

use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use folkring_checker::event::{Partition, Read, SnapshotPage};
use futures::TryStreamExt;

use crate::clock::Clock;
use crate::history_file::History;
use crate::system::{Reader, SnapshotChunk, System};

/// Generous, because a server may queue a download behind those of other fleets.
const WHOLE_CHUNK_TIMEOUT: Duration = Duration::from_secs(60);
const PART_CHUNK_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub(super) enum SnapshotRequest {
    /// See [`System::read_snapshot`].
    Whole { minimum_revision: Option<u64> },
    /// See [`System::read_snapshot_part`].
    Part { partition: Partition, revision: Option<u64> },
}

pub(super) enum SnapshotEvent {
    Chunk(SnapshotChunk),
    /// The download has failed and starts again, possibly at another revision. Discard all earlier chunks.
    Restart,
}

/// Returns the snapshot's revision.
pub(super) async fn download_snapshot(
    system: &dyn System,
    reader: Reader,
    request: SnapshotRequest,
    mut handle_event: impl FnMut(SnapshotEvent),
) -> Result<u64> {
    let mut first_failure = None;
    loop {
        let (mut chunks, partition, timeout) = match request {
            SnapshotRequest::Whole { minimum_revision } => {
                (system.read_snapshot(reader, minimum_revision), Partition::WHOLE, WHOLE_CHUNK_TIMEOUT)
            }
            SnapshotRequest::Part { partition, revision } => {
                (system.read_snapshot_part(reader, partition, revision), partition, PART_CHUNK_TIMEOUT)
            }
        };
        let attempt = async {
            let mut revision = None;
            while let Some(mut chunk) = tokio::time::timeout(timeout, chunks.try_next()).await?? {
                revision = Some(chunk.revision);
                chunk.offers.retain(|offer| partition.contains_offer(offer.offer_id));
                handle_event(SnapshotEvent::Chunk(chunk));
            }
            revision.context("the snapshot has no chunk")
        };
        match attempt.await {
            Err(_) if first_failure.get_or_insert_with(Instant::now).elapsed() < RETRY_TIMEOUT => {}
            result => return result.context("cannot download a snapshot"),
        }
        handle_event(SnapshotEvent::Restart);
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Records the chunks of a snapshot. Create it before the snapshot is requested.
pub(super) struct SnapshotRecorder<'a> {
    history: &'a mut History,
    clock: &'a Clock,
    sent_at_us: u64,
    attempt_index: u64,
    is_linearizable: bool,
}

impl<'a> SnapshotRecorder<'a> {
    pub fn new(history: &'a mut History, clock: &'a Clock) -> Self {
        Self { history, clock, sent_at_us: clock.get_time_us(), attempt_index: 0, is_linearizable: true }
    }

    pub fn for_past_revision(history: &'a mut History, clock: &'a Clock) -> Self {
        Self { is_linearizable: false, ..Self::new(history, clock) }
    }

    pub fn record_event(&mut self, event: SnapshotEvent) {
        match event {
            SnapshotEvent::Chunk(chunk) => self.record_page(chunk, false),
            SnapshotEvent::Restart => self.attempt_index += 1,
        }
    }

    /// Marks the latest attempt as complete.
    pub fn finish(mut self, revision: u64) {
        self.record_page(SnapshotChunk { revision, offers: Vec::new() }, true);
    }

    fn record_page(&mut self, SnapshotChunk { revision, offers }: SnapshotChunk, is_last: bool) {
        self.history.record_read(&Read {
            sent_at_us: self.sent_at_us,
            received_at_us: self.clock.get_time_us(),
            revision,
            is_linearizable: self.is_linearizable,
            offers,
            missing_offer_ids: Vec::new(),
            snapshot: Some(SnapshotPage { snapshot_id: self.sent_at_us + self.attempt_index, is_last }),
        });
    }
}
