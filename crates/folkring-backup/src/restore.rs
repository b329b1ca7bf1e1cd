//! Loads a snapshot and the log after it into the shards of a new cluster.

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use folkring_book::{Revision, SLOT_COUNT, Slot};
use folkring_shard::restore::{ClusterRestore, RestoreError, StateDigest};
use folkring_wire::map::SlotSet;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;

use crate::catalog::{LOG_PREFIX, LogRange, SnapshotId, trace_log};
use crate::end::is_damage;
use crate::log::LogContents;
use crate::manifest::format_snapshot_prefix;
use crate::{Archive, Catalog, Manifest};

const PREFETCHED_OBJECT_COUNT: usize = 4;
const END_SLOT: Slot = Slot(SLOT_COUNT as u16);

pub struct RestoreOutcome<S> {
    /// What `begin_restore` returned for the attempt that succeeded.
    pub staging: S,
    pub digest: StateDigest,
    /// Why each newer snapshot was unusable.
    pub snapshot_errors: Vec<String>,
}

/// Restores `revision`, which [`Catalog::select_revision`] has accepted, from the newest intact snapshot that the log
/// connects to it. Writes one replica of each shard, blocking the calling task on their disks.
///
/// `begin_restore` creates empty shards for each attempt. `report_progress` receives the numbers of loaded and of all
/// objects.
pub async fn execute_restore<S>(
    archive: &Archive,
    catalog: &Catalog,
    revision: Revision,
    begin_restore: impl Fn() -> Result<(S, ClusterRestore)>,
    report_progress: impl Fn(u64, u64),
) -> Result<RestoreOutcome<S>> {
    let (mut snapshot_errors, mut has_storage_failed) = (Vec::new(), false);
    for &snapshot in catalog.snapshots.iter().rev().filter(|snapshot| snapshot.revision <= revision) {
        let (reached_revision, log_ranges) = trace_log(&catalog.log_ranges, snapshot.revision, revision);
        ensure!(
            reached_revision == revision,
            "{}; the log of the older snapshots ends earlier; {}",
            snapshot_errors.join("; "),
            format_advice(has_storage_failed, reached_revision)
        );
        let (staging, restore) = begin_restore()?;
        let mut loader = Loader {
            archive,
            restore,
            revision: snapshot.revision,
            loaded_count: 0,
            object_count: log_ranges.len(),
            report_progress: &report_progress,
        };
        match loader.load_snapshot(snapshot).await {
            Ok(()) => {}
            Err(error) if is_destination_error(&error) => return Err(error),
            Err(error) => {
                has_storage_failed |= !is_damage(&error);
                snapshot_errors
                    .push(format!("the snapshot of revision {} is unusable: {error:#}", snapshot.revision));
                continue;
            }
        }
        match loader.apply_log(LOG_PREFIX, &log_ranges, revision).await {
            Err(error) if !is_destination_error(&error) => {
                bail!(
                    "{error:#}; {}",
                    format_advice(has_storage_failed || !is_damage(&error), loader.revision)
                )
            }
            result => result?,
        }
        let digest = loader.restore.compute_digest();
        loader.restore.write_checkpoints(revision)?;
        return Ok(RestoreOutcome { staging, digest, snapshot_errors });
    }
    bail!("{}; the archive has no older snapshot", snapshot_errors.join("; "))
}

/// An earlier revision omits acknowledged writes, which an archive whose storage has failed probably still has.
fn format_advice(has_storage_failed: bool, revision: Revision) -> String {
    match has_storage_failed {
        true => format!(
            "the storage failed a read, so repeat the command when it works; only if an object stays unreadable, \
             --revision {revision} restores the last state before it"
        ),
        false => format!("--revision {revision} restores the last state before this damage"),
    }
}

/// Whether the new cluster's disk failed, which no other snapshot or revision would avoid.
fn is_destination_error(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(RestoreError::Storage(_)))
}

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

struct Loader<'a> {
    archive: &'a Archive,
    restore: ClusterRestore,
    /// The revision of the slots to which the log is applied.
    revision: Revision,
    loaded_count: usize,
    object_count: usize,
    report_progress: &'a dyn Fn(u64, u64),
}

impl Loader<'_> {
    async fn load_snapshot(&mut self, snapshot: SnapshotId) -> Result<()> {
        let manifest: Manifest = self.archive.read_json(&snapshot.format_manifest_name()).await?;
        ensure!(manifest.revision == snapshot.revision, "its manifest states revision {}", manifest.revision);
        let segments = &manifest.earlier_segments;
        self.object_count += manifest.parts.len()
            + manifest.log_ranges.len()
            + segments.iter().map(|segment| segment.parts.len()).sum::<usize>();
        self.import_parts(&manifest.parts, END_SLOT).await?;
        for segment in segments {
            self.import_parts(&segment.parts, segment.slots.end).await?;
        }
        let (digest, expected) = (self.restore.compute_digest(), manifest.digest);
        ensure!(digest == expected, "its parts give {digest:?}, but its manifest states {expected:?}");

        // Each segment joins the slots that follow the log when the log reaches its revision.
        let (prefix, mut slots) = (format_snapshot_prefix(snapshot.start_revision), SlotSet::default());
        for (index, segment) in segments.iter().enumerate() {
            ensure!(segment.slots.end <= END_SLOT, "its manifest names slot {}", segment.slots.end);
            (segment.slots.start.0..segment.slots.end.0).for_each(|slot| slots.insert(Slot(slot)));
            self.restore.select_log_slots(&slots);
            self.revision = segment.revision;
            let target = segments.get(index + 1).map_or(manifest.revision, |next| next.revision);
            self.apply_log(&prefix, &manifest.log_ranges, target).await?;
        }
        self.restore.select_log_slots(&(0..END_SLOT.0).map(Slot).collect());
        Ok(())
    }

    /// Imports the slots before `end_slot`.
    async fn import_parts(&mut self, names: &[String], end_slot: Slot) -> Result<()> {
        let mut parts = read_objects::<Vec<(Slot, Bytes)>>(self.archive, names.to_vec());
        while let Some(chunks) = parts.try_next().await? {
            for (slot, chunk) in chunks.iter().filter(|(slot, _)| *slot < end_slot) {
                self.restore.import_chunk(*slot, chunk)?;
            }
            self.count_object();
        }
        Ok(())
    }

    async fn apply_log(&mut self, prefix: &str, ranges: &[LogRange], target: Revision) -> Result<()> {
        let (_, ranges) = trace_log(ranges, self.revision, target);
        let names = ranges.iter().map(|range| range.format_name(prefix)).collect();
        let mut objects = read_objects::<LogContents>(self.archive, names);
        while let Some(LogContents { batches, time_floors, .. }) = objects.try_next().await? {
            for (revision, time) in time_floors.iter().filter(|&(revision, _)| revision < target) {
                self.restore.add_time_floor(revision, time);
            }
            for batch in batches.iter().take_while(|batch| batch.previous.revision < target) {
                let revision = self.revision;
                ensure!(
                    batch.previous.revision <= revision,
                    "the archived log has a gap after revision {revision}"
                );
                (self.restore.apply_batch(batch, revision, target))
                    .with_context(|| format!("cannot apply the log after revision {revision}"))?;
                self.revision = revision.max(batch.position.revision.min(target));
            }
            self.count_object();
        }
        ensure!(self.revision == target, "the archived log ends at revision {}, not {target}", self.revision);
        Ok(())
    }

    fn count_object(&mut self) {
        self.loaded_count += 1;
        (self.report_progress)(self.loaded_count as u64, self.object_count.max(self.loaded_count) as u64);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use folkring_storage::MemoryFileSystem;
    use folkring_topology::{TopologyOptions, plan_cluster};
    use folkring_wire::{ClusterMap, Settings};

    use super::*;
    use crate::archive::encode_json;

    #[tokio::test]
    async fn failure_of_the_storage_is_not_reported_as_damage() {
        let [first, second] = [1, 2]
            .map(|revision| SnapshotId { revision: Revision(revision), start_revision: Revision(revision) });
        let range = LogRange { after_revision: first.revision, last_revision: second.revision };
        let begin_restore = || {
            let options = TopologyOptions { shard_count: Some(1), ..Default::default() };
            let map = ClusterMap { epoch: 1, ..plan_cluster(vec![Default::default(); 3], &options)? };
            let disk = Arc::new(MemoryFileSystem::new(0));
            Ok(((), ClusterRestore::new(map.into(), &Settings::default(), vec![disk])?))
        };
        for name in [range.format_name(LOG_PREFIX), second.format_manifest_name()] {
            let directory = tempfile::tempdir().unwrap();
            let archive =
                Archive::open_for_cluster(directory.path().to_str().unwrap(), "cluster").await.unwrap();
            let manifest =
                encode_json(&Manifest { revision: first.revision, ..Manifest::default() }).unwrap();
            archive.write_bytes(&first.format_manifest_name(), manifest).await.unwrap();
            archive.write_bytes(&name, "damaged contents".into()).await.unwrap();
            let catalog = Catalog::read(&archive).await.unwrap();
            for is_outage in [false, true] {
                if is_outage {
                    // A read of a link to itself fails, although the object is not missing.
                    let path = directory.path().join(&name);
                    std::fs::remove_file(&path)
                        .and_then(|()| std::os::unix::fs::symlink(&path, &path))
                        .unwrap();
                }
                let result =
                    execute_restore(&archive, &catalog, second.revision, begin_restore, |_, _| ()).await;
                let message = result.err().unwrap().to_string();
                assert_eq!(message.contains("repeat the command"), is_outage, "{message}");
                assert!(message.contains("--revision 1 "), "{message}");
            }
        }
    }
}
