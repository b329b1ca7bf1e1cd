//! Copies every slot at one revision. The manifest is written last, so an interrupted snapshot is ignored.

use std::time::Duration;

use anyhow::Result;
use folkring_book::{Revision, SLOT_COUNT, Slot};
use folkring_protocol::query::ScanCursor;
use folkring_protocol::shard::backup::{BackupPage, BackupRequest, BackupStart};
use folkring_protocol::shard::restore::StateDigest;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::archive::encode_object;
use crate::catalog::format_manifest_name;
use crate::{Archive, Source};

const SLOTS_PER_RANGE: u16 = 128;
const CONCURRENT_RANGE_COUNT: u16 = 4;
/// A part ends with the page that reaches this uncompressed size.
const PART_BYTES: usize = 16 << 20;
/// Far below the time for which a replica keeps a pin.
const PIN_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    pub revision: Revision,
    #[serde(flatten)]
    pub digest: StateDigest,
    pub byte_count: u64,
    /// Object names. The parts of one slot are in order.
    pub parts: Vec<String>,
}

/// `report_slots` receives the number of slots that were just completed.
pub async fn write_snapshot(
    source: &Source,
    archive: &Archive,
    start: &BackupStart,
    report_slots: impl Fn(u64),
) -> Result<Manifest> {
    let revision = start.revision;
    let mut first_slots: Vec<_> = (0..SLOT_COUNT as u16).step_by(SLOTS_PER_RANGE.into()).collect();
    // Concurrent ranges are far apart, and so on different shards.
    first_slots.sort_by_key(|slot| slot % (SLOT_COUNT as u16 / CONCURRENT_RANGE_COUNT));
    let write_ranges = stream::iter(first_slots)
        .map(|slot| write_range(source, archive, revision, Slot(slot)))
        .buffer_unordered(CONCURRENT_RANGE_COUNT.into())
        .try_fold(Manifest { revision, ..Manifest::default() }, async |mut manifest, range| {
            manifest.digest.merge(range.digest);
            manifest.byte_count += range.byte_count;
            manifest.parts.extend(range.parts);
            report_slots(SLOTS_PER_RANGE.into());
            Ok(manifest)
        });
    let manifest = tokio::select! {
        manifest = write_ranges => manifest?,
        never = keep_revision_pinned(source, start) => match never {},
    };
    archive
        .write_bytes(&format_manifest_name(revision), serde_json::to_vec_pretty(&manifest)?.into())
        .await?;
    Ok(manifest)
}

/// Reads a minimal page from every shard, so that those which are copied last still have the revision.
async fn keep_revision_pinned(source: &Source, start: &BackupStart) -> std::convert::Infallible {
    loop {
        let pin_shard = async |&slot: &Slot| {
            let (cursor, end_slot) = (ScanCursor { slot, key: (0, 0) }, Slot(slot.0 + 1));
            let request = BackupRequest::Page { revision: start.revision, cursor, end_slot, limit: 1 };
            // If the pin is lost, the shard's own range fails.
            let _ = source.read_data::<BackupPage>(request).await;
        };
        stream::iter(&start.shard_slots).for_each_concurrent(32, pin_shard).await;
        tokio::time::sleep(PIN_INTERVAL).await;
    }
}

async fn write_range(
    source: &Source,
    archive: &Archive,
    revision: Revision,
    first_slot: Slot,
) -> Result<Manifest> {
    let end_slot = Slot(first_slot.0 + SLOTS_PER_RANGE);
    let mut next_cursor = Some(ScanCursor { slot: first_slot, key: (0, 0) });
    let mut manifest = Manifest::default();
    while next_cursor.is_some() {
        let (mut chunks, mut byte_count) = (Vec::new(), 0);
        while let Some(cursor) = next_cursor.filter(|_| byte_count < PART_BYTES) {
            let page: BackupPage =
                source.read_data(BackupRequest::Page { revision, cursor, end_slot, limit: u32::MAX }).await?;
            for (slot, chunk) in page.chunks {
                manifest.digest.add_chunk(&chunk);
                byte_count += chunk.len();
                chunks.push((slot, chunk));
            }
            next_cursor = page.next_cursor;
        }
        let object = tokio::task::spawn_blocking(move || encode_object(&chunks)).await?;
        // Another snapshot of this revision can divide it differently, so a part is named by its contents.
        let name = format!("snapshots/{revision:020}/{first_slot:04}-{:016x}", xxh3_64(&object));
        manifest.byte_count += object.len() as u64;
        archive.write_bytes(&name, object).await?;
        manifest.parts.push(name);
    }
    Ok(manifest)
}
