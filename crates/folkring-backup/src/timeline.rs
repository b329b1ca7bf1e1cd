//! Converts between revisions and times. Object names hold no time, so a few objects are read.
//!
//! A transaction's time is its `committed_at`. A snapshot's time is the log time at which its first part was copied,
//! which is no earlier than that of any transaction in it. Both increase with the revision.

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use folkring_book::{Revision, Slot, UnixMillis};
use folkring_protocol::batch::CommittedBatch;
use folkring_protocol::shard::restore::find_export_time;

use crate::catalog::{LOG_PREFIX, LogRange, SnapshotId};
use crate::{Archive, Catalog, Manifest};

pub struct Timeline<'a> {
    pub archive: &'a Archive,
    pub catalog: &'a Catalog,
}

impl Timeline<'_> {
    /// The time of a restorable revision.
    pub async fn read_time(&self, revision: Revision) -> Result<UnixMillis> {
        let mut ranges = self.catalog.log_ranges.iter();
        if let Some(&range) =
            ranges.find(|range| range.after_revision < revision && revision <= range.last_revision)
        {
            let batches = self.read_batches(range).await?;
            let batch = batches.iter().find(|batch| batch.position.revision >= revision);
            return Ok(batch
                .with_context(|| format!("the archived log lacks revision {revision}"))?
                .log_time);
        }
        let snapshot = self.catalog.snapshots.iter().find(|snapshot| snapshot.revision == revision);
        self.read_snapshot_time(
            *snapshot.with_context(|| format!("revision {revision} is not in the archive"))?,
        )
        .await
    }

    /// Returns the last revision that committed at or before `time`. Fails if the archive cannot prove which that is.
    pub async fn find_revision(&self, time: UnixMillis) -> Result<Revision> {
        let mut ranges = self.catalog.log_ranges.clone();
        ranges.dedup_by(|range, previous| range.last_revision <= previous.last_revision);
        let log_point = find_last_match(&ranges, async |range| {
            let batches = self.read_batches(range).await?;
            Ok(batches
                .iter()
                .rfind(|batch| batch.log_time <= time)
                .map(|batch| (batch.position.revision, batch.log_time)))
        })
        .await?;
        let is_continued = |revision| ranges.iter().any(|range| range.continues_revision(revision));
        if let Some((revision, _)) = log_point.filter(|&(revision, _)| is_continued(revision)) {
            return Ok(revision);
        }
        let snapshots = &self.catalog.snapshots;
        let first_index = snapshots
            .partition_point(|snapshot| log_point.is_some_and(|(revision, _)| snapshot.revision < revision));
        let snapshot_point = find_last_match(&snapshots[first_index..], async |snapshot| {
            let snapshot_time = self.read_snapshot_time(snapshot).await?;
            Ok((snapshot_time <= time).then_some((snapshot.revision, snapshot_time)))
        })
        .await?;
        let (revision, revision_time) = (snapshot_point.or(log_point))
            .context("--time is before the archive's oldest revision; `folkring backup --list` shows the archived times")?;
        if revision_time < time && !is_continued(revision) {
            bail!(
                "the archive lacks the log of the last {:.3} s before --time; --revision {} restores the last archived state \
                 before that time",
                (time - revision_time) as f64 / 1e3,
                self.catalog.select_revision(Some(revision))?
            );
        }
        Ok(revision)
    }

    async fn read_batches(&self, range: LogRange) -> Result<Vec<CommittedBatch>> {
        self.archive.read_object(&range.format_name(LOG_PREFIX)).await
    }

    async fn read_snapshot_time(&self, snapshot: SnapshotId) -> Result<UnixMillis> {
        let manifest: Manifest = self.archive.read_json(&snapshot.format_manifest_name()).await?;
        for name in &manifest.parts {
            let chunks: Vec<(Slot, Bytes)> = self.archive.read_object(name).await?;
            if let Some(time) = chunks.iter().find_map(|(_, chunk)| find_export_time(chunk)) {
                return Ok(time);
            }
        }
        bail!("the snapshot of revision {} has no complete slot", snapshot.revision)
    }
}

/// Binary search. `read_match` must give `Some` for a prefix of `items`.
async fn find_last_match<T: Copy, R>(
    mut items: &[T],
    read_match: impl AsyncFn(T) -> Result<Option<R>>,
) -> Result<Option<R>> {
    let mut last_match = None;
    while !items.is_empty() {
        let middle_index = items.len() / 2;
        match read_match(items[middle_index]).await? {
            Some(found) => (last_match, items) = (Some(found), &items[middle_index + 1..]),
            None => items = &items[..middle_index],
        }
    }
    Ok(last_match)
}
