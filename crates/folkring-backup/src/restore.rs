//! Loads a snapshot and the log after it into the shards of a new cluster.

use anyhow::{Result, ensure};
use bytes::Bytes;
use folkring_book::Slot;
use folkring_protocol::batch::CommittedBatch;
use folkring_protocol::shard::restore::{ClusterRestore, StateDigest};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;

use crate::catalog::format_manifest_name;
use crate::{Archive, Manifest, RestorePlan};

const PREFETCHED_OBJECT_COUNT: usize = 4;

/// Downloads on other tasks, and yields the objects in order.
fn read_objects<T: DeserializeOwned + Send + 'static>(
    archive: &Archive,
    names: Vec<String>,
) -> impl Stream<Item = Result<T>> {
    let spawn_read = |name: String| {
        let archive = archive.clone();
        tokio::spawn(async move { archive.read_object(&name).await })
    };
    stream::iter(names).map(spawn_read).buffered(PREFETCHED_OBJECT_COUNT).map(|result| result?)
}

/// Writes one replica of each shard, blocking the calling task on their disks. `report_progress` receives
/// the numbers of loaded and of all objects.
pub async fn execute_restore(
    archive: &Archive,
    plan: &RestorePlan,
    mut restore: ClusterRestore,
    report_progress: impl Fn(u64, u64),
) -> Result<StateDigest> {
    let manifest: Manifest = archive.read_json(&format_manifest_name(plan.snapshot_revision)).await?;
    let (mut loaded_count, object_count) = (0, (manifest.parts.len() + plan.log_ranges.len()) as u64);
    let mut count_object = || {
        loaded_count += 1;
        report_progress(loaded_count, object_count);
    };

    let mut parts = read_objects::<Vec<(Slot, Bytes)>>(archive, manifest.parts);
    while let Some(chunks) = parts.try_next().await? {
        chunks.iter().try_for_each(|(slot, chunk)| restore.import_chunk(*slot, chunk))?;
        count_object();
    }
    let (digest, expected) = (restore.compute_digest(), manifest.digest);
    ensure!(digest == expected, "the snapshot gives {digest:?}, but its manifest states {expected:?}");

    let mut revision = manifest.revision;
    let names = plan.log_ranges.iter().map(|range| range.format_name()).collect();
    let mut objects = read_objects::<Vec<CommittedBatch>>(archive, names);
    while let Some(batches) = objects.try_next().await? {
        for batch in batches.iter().take_while(|batch| batch.previous.revision < plan.revision) {
            ensure!(
                batch.previous.revision <= revision,
                "the archived log has a gap after revision {revision}"
            );
            restore.apply_batch(batch, revision, plan.revision)?;
            revision = revision.max(batch.position.revision.min(plan.revision));
        }
        count_object();
    }
    ensure!(revision == plan.revision, "the archived log ends at revision {revision}, not {}", plan.revision);
    let digest = restore.compute_digest();
    restore.write_checkpoints(revision)?;
    Ok(digest)
}
