//! Converts between revisions and times. Object names hold no time, so a few objects are read.
//!
//! A transaction's time is its `committed_at`. A snapshot's time is the log time at which its first part was copied,
//! which is no earlier than that of any transaction in it. Both increase with the revision, except where the log time
//! was set back after the sequencers' clocks had been ahead.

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
        let snapshots = &self.catalog.snapshots;
        let first_index = match log_point {
            Some((revision, _)) if is_continued(revision) => snapshots.len(),
            Some((revision, _)) => snapshots.partition_point(|snapshot| snapshot.revision < revision),
            None => 0,
        };
        let snapshot_point = find_last_match(&snapshots[first_index..], async |snapshot| {
            let snapshot_time = self.read_snapshot_time(snapshot).await?;
            Ok((snapshot_time <= time).then_some((snapshot.revision, snapshot_time)))
        })
        .await?;
        let point = (snapshot_point.or(log_point))
            .context("--time is before the archive's oldest revision; `folkring backup --list` shows the archived times")?;
        let (revision, revision_time) = self.skip_clock_errors(point, time).await?;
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

    /// The transactions after `point` may only appear later than `time` because the clocks were ahead. If so, the log
    /// time was set back before it had advanced by the distance from `point` to `time`, so that much log is read. The
    /// correction can lie in a gap of the log, or after its end, where only a snapshot reveals it.
    async fn skip_clock_errors(
        &self,
        mut point: (Revision, UnixMillis),
        time: UnixMillis,
    ) -> Result<(Revision, UnixMillis)> {
        let mut end_time = None;
        for &range in &self.catalog.log_ranges {
            let after_revision = point.0;
            if range.last_revision <= after_revision {
                continue;
            }
            for batch in self
                .read_batches(range)
                .await?
                .iter()
                .filter(|batch| batch.position.revision > after_revision)
            {
                if batch.log_time <= time {
                    (point, end_time) = ((batch.position.revision, batch.log_time), None);
                } else if batch.log_time >= *end_time.get_or_insert(batch.log_time + (time - point.1)) {
                    return Ok(point);
                }
            }
        }
        let Some(end_time) = end_time else { return Ok(point) };
        let snapshots = &self.catalog.snapshots;
        for &snapshot in &snapshots[snapshots.partition_point(|snapshot| snapshot.revision <= point.0)..] {
            match self.read_snapshot_time(snapshot).await {
                Ok(snapshot_time) if snapshot_time <= time => point = (snapshot.revision, snapshot_time),
                Ok(snapshot_time) if snapshot_time >= end_time => break,
                // A restore skips a damaged snapshot too.
                _ => {}
            }
        }
        Ok(point)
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

#[cfg(test)]
mod tests {
    use folkring_protocol::batch::Position;

    use super::*;
    use crate::archive::encode_object;

    /// Writes one log object for each revision and log time of `entries`.
    async fn write_log(directory: &tempfile::TempDir, entries: &[(u64, UnixMillis)]) -> Archive {
        let archive = Archive::open_for_cluster(directory.path().to_str().unwrap(), "cluster").await.unwrap();
        for &(revision, log_time) in entries {
            let [previous, position] = [revision - 1, revision]
                .map(|revision| Position { revision: Revision(revision), ..Position::default() });
            let batch =
                CommittedBatch { previous, position, log_time, control: None, transactions: Bytes::new() };
            let range = LogRange { after_revision: previous.revision, last_revision: position.revision };
            archive.write_bytes(&range.format_name(LOG_PREFIX), encode_object(&vec![batch])).await.unwrap();
        }
        archive
    }

    #[tokio::test]
    async fn finds_a_time_after_a_clock_error_that_ends_in_a_gap() {
        let directory = tempfile::tempdir().unwrap();
        let entries = [(1, 10), (2, 9_020), (3, 9_021), (4, 9_022), (8, 60), (9, 70)];
        let archive = write_log(&directory, &entries).await;
        let catalog = Catalog::read(&archive).await.unwrap();
        let timeline = Timeline { archive: &archive, catalog: &catalog };
        assert_eq!(timeline.find_revision(65).await.unwrap(), Revision(8));
    }

    #[tokio::test]
    async fn finds_the_last_revision_of_a_time_across_a_clock_error_but_not_across_a_gap() {
        let directory = tempfile::tempdir().unwrap();
        // The clocks were 45 ms ahead for revisions 3 to 5, and revision 9 is lost.
        let entries = [(1, 10), (2, 20), (3, 75), (4, 85), (5, 95), (6, 60), (7, 70), (8, 100), (10, 120)];
        let archive = write_log(&directory, &entries).await;
        let mut catalog = Catalog::read(&archive).await.unwrap();
        catalog.snapshots.push(SnapshotId { revision: Revision(0), start_revision: Revision(0) });
        let timeline = Timeline { archive: &archive, catalog: &catalog };
        for (time, expected) in [(10, 1), (19, 1), (25, 2), (60, 6), (72, 7), (100, 8)] {
            assert_eq!(timeline.find_revision(time).await.unwrap(), Revision(expected), "time {time}");
        }
        assert!(timeline.find_revision(110).await.unwrap_err().to_string().contains("--revision 8 "));
    }
}
