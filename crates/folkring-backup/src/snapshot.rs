//! Copies every slot. The manifest is written last, so an interrupted snapshot is ignored.
//!
//! Replicas keep an old revision in memory, and so only for `max_pin_ms`. When the revision of a copy expires, the
//! complete slots are kept and the others are copied at a newer one. The log is copied meanwhile, so that a restore
//! can advance the earlier slots to the last of these revisions.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use folkring_book::{Revision, SLOT_COUNT, Slot};
use folkring_shard::restore::StateDigest;
use folkring_wire::backup::{BackupPage, BackupRequest, BackupStart};
use folkring_wire::query::ScanCursor;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::{Mutex, oneshot};
use xxhash_rust::xxh3::xxh3_64;

use crate::archive::{encode_json, encode_object};
use crate::catalog::{LogRange, SnapshotId};
use crate::log::LogBuffer;
use crate::manifest::{Segment, format_snapshot_prefix};
use crate::source::is_expired;
use crate::{Archive, Manifest, Source};

const SLOTS_PER_RANGE: u16 = 128;
const CONCURRENT_RANGE_COUNT: u16 = 4;
/// A part ends with the page that reaches this uncompressed size.
const PART_BYTES: usize = 16 << 20;
/// Far below the times for which a replica keeps a pin and a sequencer keeps the log.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The copy of a slot can begin just before its revision expires, and the next attempt can lose its replica.
const MAX_SLOT_ATTEMPT_COUNT: usize = 3;

struct SnapshotWriter<'a> {
    source: &'a Source,
    archive: &'a Archive,
    prefix: String,
    /// Has the revision at which the next slot is copied.
    current_start: Mutex<BackupStart>,
}

struct WrittenSegment {
    segment: Segment,
    digest: StateDigest,
    byte_count: u64,
}

/// `report_slots` receives the number of slots that were just completed.
pub async fn write_snapshot(
    source: &Source,
    archive: &Archive,
    start: &BackupStart,
    report_slots: impl Fn(u64),
) -> Result<Manifest> {
    let (start_time, prefix) = (std::time::Instant::now(), format_snapshot_prefix(start.revision));
    archive.record_changes(source, None, start).await?;
    let writer = SnapshotWriter { source, archive, prefix, current_start: Mutex::new(start.clone()) };
    let (end_sender, end_receiver) = oneshot::channel();
    // Dropping the handle cancels the task.
    let (log_task, log_handle) =
        copy_log(source.clone(), archive.clone(), start.revision, end_receiver).remote_handle();
    tokio::spawn(log_task);

    let mut first_slots: Vec<_> = (0..SLOT_COUNT as u16).step_by(SLOTS_PER_RANGE.into()).collect();
    // Concurrent ranges are far apart, and so on different shards.
    first_slots.sort_by_key(|slot| slot % (SLOT_COUNT as u16 / CONCURRENT_RANGE_COUNT));
    let write_ranges = stream::iter(first_slots)
        .map(|slot| writer.write_range(Slot(slot)..Slot(slot + SLOTS_PER_RANGE)))
        .buffer_unordered(CONCURRENT_RANGE_COUNT.into())
        .inspect_ok(|_| report_slots(SLOTS_PER_RANGE.into()))
        .try_concat();
    let mut manifest = tokio::select! {
        segments = write_ranges => build_manifest(segments?),
        never = writer.keep_revision_pinned() => match never {},
    };
    if !manifest.earlier_segments.is_empty() {
        // If the task has failed, its handle gives the error.
        let _ = end_sender.send(manifest.revision);
        manifest.log_ranges =
            log_handle.await.context("cannot copy the log that connects the snapshot's revisions")?;
    }
    let id = SnapshotId { revision: manifest.revision, start_revision: start.revision };
    // The manifest states that the record exists.
    archive.record_end(Revision(0)).await?;
    archive.write_bytes(&id.format_manifest_name(), encode_json(&manifest)?).await?;
    archive.record_end(manifest.revision).await?;
    source.report_completion(start_time).await;
    Ok(manifest)
}

fn build_manifest(mut segments: Vec<WrittenSegment>) -> Manifest {
    segments.sort_by_key(|written| written.segment.revision);
    let revision = segments.last().expect("every slot is in a segment").segment.revision;
    let mut manifest = Manifest { revision, has_end_record: true, ..Manifest::default() };
    for WrittenSegment { segment, digest, byte_count } in segments {
        manifest.digest.merge(digest);
        manifest.byte_count += byte_count;
        if segment.revision == revision {
            manifest.parts.extend(segment.parts);
        } else if !segment.slots.is_empty() {
            manifest.earlier_segments.push(segment);
        }
    }
    manifest
}

/// Copies the log from `start_revision` to the revision that `end_receiver` yields. Most snapshots do not need it, so
/// until then only full objects are written.
async fn copy_log(
    source: Source,
    archive: Archive,
    start_revision: Revision,
    mut end_receiver: oneshot::Receiver<Revision>,
) -> Result<Vec<LogRange>> {
    let prefix = format_snapshot_prefix(start_revision);
    let (mut buffer, mut ranges) = (LogBuffer::new(start_revision), Vec::new());
    loop {
        let (target, is_last) = match tokio::time::timeout(POLL_INTERVAL, &mut end_receiver).await {
            Ok(end_revision) => (end_revision?, true),
            Err(_) => (source.start_snapshot().await?.revision, false),
        };
        while buffer.last_revision() < target || (is_last && !buffer.is_empty()) {
            buffer.read_batches(&source, target).await?;
            if is_last || buffer.is_full() {
                ranges.push(buffer.write_object(&archive, &prefix).await?);
            }
        }
        if is_last {
            return Ok(ranges);
        }
    }
}

impl SnapshotWriter<'_> {
    /// Reads a minimal page from every shard, so that those which are copied last still have the revision.
    async fn keep_revision_pinned(&self) -> Infallible {
        loop {
            let BackupStart { revision, shard_slots, .. } = self.current_start.lock().await.clone();
            let pin_shard = async |slot: Slot| {
                let (cursor, end_slot) = (ScanCursor { slot, key: (0, 0) }, Slot(slot.0 + 1));
                let request = BackupRequest::Page { revision, cursor, end_slot, limit: 1 };
                // If the pin is lost, the shard's own range continues at a newer revision.
                let _ = self.source.read_data::<BackupPage>(request).await;
            };
            stream::iter(shard_slots).for_each_concurrent(32, pin_shard).await;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn write_range(&self, mut slots: Range<Slot>) -> Result<Vec<WrittenSegment>> {
        let mut segments = Vec::new();
        loop {
            let revision = self.current_start.lock().await.revision;
            let written = self.write_segment(revision, slots.clone()).await?;
            slots.start = written.segment.slots.end;
            segments.push(written);
            if slots.is_empty() {
                return Ok(segments);
            }
            let attempt_count =
                segments.iter().filter(|written| written.segment.slots.end == slots.start).count();
            ensure!(
                attempt_count < MAX_SLOT_ATTEMPT_COUNT,
                "the revision expired during {attempt_count} attempts to copy slot {}; raise the setting max_pin_ms",
                slots.start
            );
            let mut current_start = self.current_start.lock().await;
            if current_start.revision == revision {
                *current_start = self.source.start_snapshot().await?;
                ensure!(current_start.revision > revision, "the commit revision {revision} has expired");
            }
        }
    }

    /// Copies `slots` in order, until they are complete or `revision` expires.
    async fn write_segment(&self, revision: Revision, slots: Range<Slot>) -> Result<WrittenSegment> {
        let mut segment = Segment { revision, slots: slots.clone(), parts: Vec::new() };
        let mut next_cursor = Some(ScanCursor { slot: slots.start, key: (0, 0) });
        let mut slot_digests = vec![StateDigest::default(); slots.end.index()];
        let mut written_byte_count = 0;
        while next_cursor.is_some() {
            let (mut chunks, mut byte_count) = (Vec::<(Slot, Bytes)>::new(), 0);
            while let Some(cursor) = next_cursor.filter(|_| byte_count < PART_BYTES) {
                let request = BackupRequest::Page { revision, cursor, end_slot: slots.end, limit: u32::MAX };
                let page = match self.source.read_data(request).await {
                    Err(error) if is_expired(&error) => {
                        segment.slots.end = cursor.slot;
                        BackupPage { chunks: Vec::new(), next_cursor: None }
                    }
                    result => result?,
                };
                for (slot, chunk) in page.chunks {
                    slot_digests[slot.index()].add_chunk(&chunk);
                    byte_count += chunk.len();
                    chunks.push((slot, chunk));
                }
                next_cursor = page.next_cursor;
            }
            let object = tokio::task::spawn_blocking(move || encode_object(&chunks)).await?;
            // Another snapshot of this revision can divide it differently, so a part is named by its contents.
            let name = format!("{}/{:04}-{:016x}", self.prefix, slots.start, xxh3_64(&object));
            written_byte_count += object.len() as u64;
            self.archive.write_bytes(&name, object).await?;
            segment.parts.push(name);
        }
        let mut digest = StateDigest::default();
        slot_digests[..segment.slots.end.index()].iter().for_each(|&slot_digest| digest.merge(slot_digest));
        Ok(WrittenSegment { segment, digest, byte_count: written_byte_count })
    }
}
