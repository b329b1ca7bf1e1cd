//! Writes a recording.

use std::path::Path;

use futures::TryStreamExt;
use serde::Serialize;

use super::file::RecordWriter;
use crate::{Client, Feed, Result, v1};

#[derive(Debug, Clone, Copy, Default, Serialize)]
pub struct RecordingSummary {
    /// The snapshot's size and revision.
    pub offer_count: u64,
    pub first_revision: u64,
    pub change_count: u64,
    pub last_revision: u64,
}

pub struct Recorder {
    writer: RecordWriter,
    feed: Feed,
    summary: RecordingSummary,
}

impl Recorder {
    /// Writes the snapshot at `revision`, by default the current one. Fails if `path` exists and is not empty.
    /// Unless `goods` is empty, only the offers that give one of them are recorded.
    pub async fn start(client: &Client, path: &Path, revision: Option<u64>, goods: Vec<u32>) -> Result<Self> {
        let (mut writer, mut summary) = (RecordWriter::create(path)?, RecordingSummary::default());
        let minimum_revision = if revision.is_none() { Some(client.get_revision().await?) } else { None };
        let request = v1::StreamSnapshotRequest {
            revision,
            minimum_revision,
            goods: goods.clone(),
            ..Default::default()
        };
        let mut chunks = client.download_chunks(request);
        while let Some(chunk) = chunks.try_next().await? {
            summary.offer_count += u64::from(chunk.offer_count);
            (summary.first_revision, summary.last_revision) = (chunk.revision, chunk.revision);
            if chunk.offer_count > 0 {
                writer.append_message(&chunk)?;
            }
        }
        // A chunk without offers ends the snapshot.
        writer
            .append_message(&v1::SnapshotChunk { revision: summary.first_revision, ..Default::default() })?;
        writer.has_snapshot = true;
        Ok(Self { writer, feed: client.follow_feed(Some(summary.first_revision)).with_goods(goods), summary })
    }

    /// Waits for the next frame, also through an outage, and appends it. Safe to cancel.
    pub async fn record_frame(&mut self) -> Result<v1::FeedFrame> {
        loop {
            match self.feed.next_frame().await {
                Ok(frame) if frame.last_revision > self.summary.last_revision => {
                    self.writer.append_message(&frame)?;
                    self.summary.change_count += u64::from(frame.change_count);
                    self.summary.last_revision = frame.last_revision;
                    return Ok(frame);
                }
                Err(error) if !error.is_transient() => return Err(error),
                _ => {}
            }
        }
    }

    pub fn summary(&self) -> RecordingSummary {
        self.summary
    }

    /// Makes the file durable.
    pub fn finish(self) -> Result<RecordingSummary> {
        self.writer.sync().map(|()| self.summary)
    }
}
