//! Converts between revisions and times. Object names hold no time, so a few objects are read.
//!
//! A transaction's time is its `committed_at`. A snapshot's time is the log time at which its first part was copied,
//! which is no earlier than that of any transaction in it. Both increase with the revision, except where the log time
//! was set back. The log does not say whether the clocks were wrong before or after that, so a time that occurs on both
//! sides is refused. Each log object lists the rewinds, because the times of the transactions do not show all of them.
//!
//! Only the transaction after a revision shows that no later one belongs to a time: several revisions share a millisecond,
//! and transactions commit while a snapshot is copied. A time therefore needs the log that continues its revision.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use folkring_book::{Revision, Slot, UnixMillis};
use folkring_protocol::batch::CommittedBatch;
use folkring_protocol::shard::restore::find_export_times;

use crate::catalog::{LOG_PREFIX, LogRange, SnapshotId};
use crate::end::is_damage;
use crate::log::LogContents;
use crate::{Archive, Catalog, Manifest};

/// A revision and its time.
type Point = (Revision, UnixMillis);

/// The context of an error that a retry would repeat.
#[derive(Clone, Copy, Debug, thiserror::Error)]
enum Damage {
    #[error("the log after revision {} is damaged", .0.after_revision)]
    Log(LogRange),
    #[error("the snapshot of revision {} is damaged", .0.revision)]
    Snapshot(SnapshotId),
}

impl Damage {
    fn attach_to<T>(self, result: Result<T>) -> Result<T> {
        result.map_err(|error| if is_damage(&error) { error.context(self) } else { error })
    }
}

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
        let snapshot = *snapshot.with_context(|| format!("revision {revision} is not in the archive"))?;
        Ok(self.read_snapshot_times(snapshot).await?.0)
    }

    /// Returns the last revision that committed at or before `time`. Fails if the archive cannot prove which that is.
    /// A damaged object counts as missing.
    pub async fn find_revision(&self, time: UnixMillis) -> Result<Revision> {
        let periods = self.list_ascending_periods().await?;
        let (mut catalog, mut first_damage) = (self.catalog.clone(), None);
        loop {
            let error = match (Timeline { catalog: &catalog, ..*self }).search_periods(&periods, time).await {
                Ok(revision) => return Ok(revision),
                Err(error) => error,
            };
            match (error.downcast_ref(), &first_damage) {
                (Some(Damage::Log(damaged)), _) => catalog.log_ranges.retain(|range| range != damaged),
                (Some(Damage::Snapshot(damaged)), _) => {
                    catalog.snapshots.retain(|snapshot| snapshot != damaged)
                }
                (None, Some(damage)) => bail!("{damage:#}; {error:#}"),
                (None, None) => return Err(error),
            }
            first_damage.get_or_insert(error);
        }
    }

    async fn search_periods(&self, periods: &[Range<Revision>], time: UnixMillis) -> Result<Revision> {
        let mut points = Vec::new();
        for period in periods {
            points.push((self.find_point(period, time).await?, period.clone()));
        }
        let last_index = (points.iter().rposition(|(point, _)| point.is_some()))
            .context("--time is before the archive's oldest revision; `folkring backup --list` shows the archived times")?;
        let (revision, revision_time) = points[last_index].0.expect("rposition has found this point");
        let is_exceeded = |(point, period): &(Option<Point>, Range<Revision>)| {
            point.is_none_or(|(revision, _)| revision < period.end)
        };
        let (mut rewind_revisions, mut earlier_revisions) = (BTreeSet::new(), BTreeSet::new());
        for (point, period) in points[..last_index].iter().filter(|point| is_exceeded(point)) {
            rewind_revisions.insert(period.end);
            earlier_revisions.extend(point.map(|(revision, _)| revision));
        }
        for rewind_revision in self.list_rewinds_across_time(revision, time).await? {
            rewind_revisions.insert(rewind_revision);
            if self.read_time(rewind_revision).await.is_ok_and(|last_time| last_time <= time) {
                earlier_revisions.insert(rewind_revision);
            }
        }
        if let Some(rewind_revision) = rewind_revisions.first() {
            let earlier_options: String =
                earlier_revisions.iter().map(|revision| format!("--revision {revision} or ")).collect();
            bail!(
                "--time is ambiguous, because the cluster's time was set back after revision {rewind_revision}, and a \
                 transaction that committed later can have an earlier time; pass {earlier_options}--revision {revision}, \
                 the last only if the clocks were right after the time was set back"
            );
        }
        if !self.is_continued(revision) {
            bail!(
                "the archive lacks the log after revision {revision}, which it dates {:.3} s before --time, so it may lack \
                 transactions up to that time; --revision {} restores the last archived state before them",
                (time - revision_time) as f64 / 1e3,
                self.catalog.select_revision(Some(revision))?
            );
        }
        Ok(revision)
    }

    /// The revisions before `revision` after which the log time was set back from a time later than `time`.
    async fn list_rewinds_across_time(
        &self,
        revision: Revision,
        time: UnixMillis,
    ) -> Result<BTreeSet<Revision>> {
        let mut revisions = BTreeSet::new();
        for &range in &self.catalog.log_ranges {
            if (range.after_revision..=range.last_revision).contains(&revision) {
                let mut rewinds = self.read_log(range).await?.time_rewinds;
                rewinds.retain(|rewind| rewind.revision < revision && rewind.log_time > time);
                revisions.extend(rewinds.iter().map(|rewind| rewind.revision));
            }
        }
        Ok(revisions)
    }

    fn is_continued(&self, revision: Revision) -> bool {
        self.catalog.log_ranges.iter().any(|range| range.continues_revision(revision))
    }

    /// Divides the archive where the log time decreased. A period has the transactions after its `start` up to its `end`.
    /// The newest intact snapshot lists the decreases before it, so only the log after it is read.
    async fn list_ascending_periods(&self) -> Result<Vec<Range<Revision>>> {
        let Catalog { snapshots, log_ranges, .. } = self.catalog;
        let (mut boundaries, mut min_revision) = (BTreeSet::new(), Revision(0));
        for &snapshot in snapshots.iter().rev() {
            if let Ok((_, revisions)) = self.read_snapshot_times(snapshot).await {
                boundaries.extend(revisions.into_iter().map(Revision));
                min_revision = snapshot.revision;
                break;
            }
        }
        let mut log_time = 0;
        for &range in log_ranges {
            if range.last_revision < min_revision {
                continue;
            }
            let batches = match self.read_batches(range).await {
                Err(error) if error.is::<Damage>() => continue,
                result => result?,
            };
            for batch in batches {
                // Objects can overlap.
                if batch.position.revision >= min_revision {
                    min_revision = batch.position.revision;
                    if batch.log_time < std::mem::replace(&mut log_time, batch.log_time) {
                        boundaries.insert(batch.previous.revision);
                    }
                }
            }
            min_revision = min_revision.max(range.last_revision.next());
        }
        let first_revisions = snapshots.iter().map(|snapshot| snapshot.revision);
        let first_revision = first_revisions
            .chain(log_ranges.iter().map(|range| range.after_revision))
            .min()
            .unwrap_or_default();
        boundaries.extend([first_revision, Revision(u64::MAX)]);
        let starts = boundaries.range(first_revision..);
        Ok(starts.clone().zip(starts.skip(1)).map(|(&start, &end)| start..end).collect())
    }

    /// The last archived revision of `period` whose time is at most `time`.
    async fn find_point(&self, period: &Range<Revision>, time: UnixMillis) -> Result<Option<Point>> {
        let overlaps =
            |after_revision, last_revision| after_revision < period.end && last_revision > period.start;
        let mut ranges = self.catalog.log_ranges.clone();
        ranges.dedup_by(|range, previous| range.last_revision <= previous.last_revision);
        ranges.retain(|range| overlaps(range.after_revision, range.last_revision));
        let log_point = find_last_match(&ranges, async |range| {
            let batches = self.read_batches(range).await?;
            Ok(batches
                .iter()
                .rfind(|batch| {
                    overlaps(batch.previous.revision, batch.position.revision) && batch.log_time <= time
                })
                .map(|batch| (batch.position.revision, batch.log_time)))
        })
        .await?;
        let first_revision = match log_point {
            Some((revision, _)) if self.is_continued(revision) => return Ok(log_point),
            Some((revision, _)) => revision,
            None => period.start,
        };
        let mut snapshots = self.catalog.snapshots.clone();
        snapshots.retain(|snapshot| (first_revision..period.end).contains(&snapshot.revision));
        let snapshot_point = find_last_match(&snapshots, async |snapshot| {
            let (snapshot_time, _) = self.read_snapshot_times(snapshot).await?;
            Ok((snapshot_time <= time).then_some((snapshot.revision, snapshot_time)))
        })
        .await?;
        Ok(snapshot_point.or(log_point))
    }

    async fn read_batches(&self, range: LogRange) -> Result<Vec<CommittedBatch>> {
        Ok(self.read_log(range).await?.batches)
    }

    async fn read_log(&self, range: LogRange) -> Result<LogContents> {
        Damage::Log(range).attach_to(self.archive.read_object(&range.format_name(LOG_PREFIX)).await)
    }

    async fn read_snapshot_times(&self, snapshot: SnapshotId) -> Result<(UnixMillis, BTreeSet<u64>)> {
        Damage::Snapshot(snapshot).attach_to(self.search_snapshot_parts(snapshot).await)
    }

    async fn search_snapshot_parts(&self, snapshot: SnapshotId) -> Result<(UnixMillis, BTreeSet<u64>)> {
        let manifest: Manifest = self.archive.read_json(&snapshot.format_manifest_name()).await?;
        for name in &manifest.parts {
            let chunks: Vec<(Slot, Bytes)> = self.archive.read_object(name).await?;
            if let Some(times) = chunks.iter().find_map(|(_, chunk)| find_export_times(chunk)) {
                return Ok(times);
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
    use folkring_protocol::map::TimeRewind;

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

    async fn find_revision(entries: &[(u64, UnixMillis)], time: UnixMillis) -> Result<u64, String> {
        let directory = tempfile::tempdir().unwrap();
        let archive = write_log(&directory, entries).await;
        let mut catalog = Catalog::read(&archive).await.unwrap();
        // This snapshot has no objects, which only a search before the log would read.
        if time >= entries[0].1 {
            catalog.snapshots.push(SnapshotId { revision: Revision(0), start_revision: Revision(0) });
        }
        let result = Timeline { archive: &archive, catalog: &catalog }.find_revision(time).await;
        result.map(|revision| revision.0).map_err(|error| error.to_string())
    }

    async fn assert_refusal(entries: &[(u64, UnixMillis)], time: UnixMillis, expected_text: &str) {
        let message = find_revision(entries, time).await.unwrap_err();
        assert!(message.contains(expected_text), "time {time}: {message}");
    }

    #[tokio::test]
    async fn time_that_recurs_while_the_clocks_are_behind_includes_no_later_transaction() {
        let entries = [(1, 100), (2, 200), (3, 300), (4, 900), (5, 10), (6, 20), (7, 30), (8, 950), (9, 960)];
        assert_refusal(&entries, 250, "pass --revision 2 or --revision 7,").await;
        assert_refusal(&entries, 50, "set back after revision 4").await;
        assert_eq!(find_revision(&entries, 955).await, Ok(8));
    }

    #[tokio::test]
    async fn time_that_recurs_after_a_rewind_without_writes_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let archive = write_log(&directory, &[(1, 100), (2, 210), (3, 950), (4, 960)]).await;
        let mut catalog = Catalog::read(&archive).await.unwrap();
        catalog.snapshots.push(SnapshotId { revision: Revision(0), start_revision: Revision(0) });
        for range in &catalog.log_ranges[1..] {
            let name = range.format_name(LOG_PREFIX);
            let mut contents: LogContents = archive.read_object(&name).await.unwrap();
            contents.time_rewinds.push(TimeRewind { revision: Revision(1), log_time: 900 });
            archive.write_bytes(&name, encode_object(&contents)).await.unwrap();
            // Earlier releases decode this type.
            assert_eq!(archive.read_object::<Vec<CommittedBatch>>(&name).await.unwrap(), contents.batches);
        }
        let timeline = Timeline { archive: &archive, catalog: &catalog };
        for time in [210, 500, 899] {
            let message = timeline.find_revision(time).await.unwrap_err().to_string();
            assert!(message.contains("pass --revision 1 or --revision 2,"), "time {time}: {message}");
        }
        for (time, expected) in [(100, 1), (209, 1), (900, 2), (955, 3)] {
            assert_eq!(timeline.find_revision(time).await.unwrap(), Revision(expected), "time {time}");
        }
    }

    #[tokio::test]
    async fn clock_error_that_ends_in_a_gap_hides_no_revision() {
        let entries = [(1, 10), (2, 9_020), (3, 9_021), (4, 9_022), (8, 60), (9, 70)];
        assert_refusal(&entries, 65, "pass --revision 1 or --revision 8,").await;
    }

    #[tokio::test]
    async fn finds_the_last_revision_of_a_time_unless_it_recurs_or_lies_in_a_gap() {
        // The clocks were 45 ms ahead for revisions 3 to 5, and revision 9 is lost.
        let entries = [(1, 10), (2, 20), (3, 75), (4, 85), (5, 95), (6, 60), (7, 70), (8, 100), (10, 120)];
        for (time, expected) in [(10, 1), (19, 1), (25, 2), (95, 7), (99, 7)] {
            assert_eq!(find_revision(&entries, time).await, Ok(expected), "time {time}");
        }
        assert_refusal(&entries, 60, "pass --revision 2 or --revision 6,").await;
        assert_refusal(&entries, 72, "pass --revision 2 or --revision 7,").await;
        assert_refusal(&entries, 110, "--revision 8 ").await;
    }

    #[tokio::test]
    async fn time_of_the_last_revision_before_a_gap_or_the_end_is_refused() {
        // Revisions 3 and 5 can have the time of the revision before them.
        assert_refusal(&[(1, 10), (2, 20), (4, 20)], 20, "--revision 2 ").await;
        assert_refusal(&[(1, 10), (2, 20), (4, 30)], 20, "--revision 2 ").await;
        assert_refusal(&[(1, 10), (2, 20), (3, 20), (4, 30)], 30, "--revision 4 ").await;
    }

    #[tokio::test]
    async fn damaged_log_object_hides_no_earlier_time_and_names_a_revision_for_its_own() {
        let directory = tempfile::tempdir().unwrap();
        let archive = write_log(&directory, &[(1, 10), (2, 20), (3, 30), (4, 40), (5, 50)]).await;
        let mut catalog = Catalog::read(&archive).await.unwrap();
        catalog.snapshots.push(SnapshotId { revision: Revision(0), start_revision: Revision(0) });
        archive
            .write_bytes(&catalog.log_ranges[2].format_name(LOG_PREFIX), "damaged contents".into())
            .await
            .unwrap();
        let timeline = Timeline { archive: &archive, catalog: &catalog };
        assert_eq!(timeline.find_revision(15).await.unwrap(), Revision(1));
        for time in [25, 35, 55] {
            let message = timeline.find_revision(time).await.unwrap_err().to_string();
            assert!(
                message.contains("checksum") && message.contains("--revision 2 "),
                "time {time}: {message}"
            );
        }
    }
}
