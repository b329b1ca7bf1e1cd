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
use folkring_shard::restore::find_export_times;
use folkring_wire::batch::CommittedBatch;
use folkring_wire::map::TimeRewind;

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
    /// Like [`Self::read_time`], but never later than the next transaction, which can precede the copy of a snapshot.
    pub async fn read_start_time(&self, revision: Revision) -> Result<UnixMillis> {
        let time = self.read_time(revision).await?;
        match self.is_continued(revision) {
            true => Ok(self.read_time(revision.next()).await.map_or(time, |next_time| time.min(next_time))),
            false => Ok(time),
        }
    }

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
        for rewind_revision in self.list_rewinds_across_time(periods, revision, time).await? {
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
        periods: &[Range<Revision>],
        revision: Revision,
        time: UnixMillis,
    ) -> Result<BTreeSet<Revision>> {
        let mut lists = Vec::new();
        for &range in &self.catalog.log_ranges {
            if (range.after_revision..=range.last_revision).contains(&revision) {
                lists.extend(self.read_log(range).await?.time_rewinds);
            }
        }
        if lists.is_empty() && self.is_continued(revision) {
            lists.push(self.infer_rewinds(periods, revision.epoch()).await?);
        }
        let rewinds =
            lists.iter().flatten().filter(|rewind| rewind.revision < revision && rewind.log_time > time);
        Ok(rewinds.map(|rewind| rewind.revision).collect())
    }

    /// The rewinds in `epoch_number` that any object shows, for a log object that lists none because an earlier release
    /// wrote it. Each `log_time` is an upper bound.
    async fn infer_rewinds(&self, periods: &[Range<Revision>], epoch_number: u32) -> Result<Vec<TimeRewind>> {
        let listed = match self.catalog.log_ranges.iter().max_by_key(|range| range.last_revision) {
            Some(&range) => self.read_log(range).await?.time_rewinds.unwrap_or_default(),
            None => Vec::new(),
        };
        let (_, mut boundaries) = self.read_snapshot_boundaries().await?;
        boundaries.extend(periods.iter().skip(1).map(|period| period.start));
        boundaries.extend(listed.iter().map(|rewind| rewind.revision));
        // The log of a restored cluster begins with time 0.
        boundaries.retain(|revision| revision.epoch() == epoch_number && !revision.can_start_epoch());
        let build_rewind = |revision| {
            // The cluster omits a rewind only after a later one from a later time.
            let later_times = listed.iter().filter(|rewind| rewind.revision >= revision);
            let log_time = later_times.map(|rewind| rewind.log_time).max().unwrap_or(UnixMillis::MAX);
            TimeRewind { revision, log_time }
        };
        Ok(boundaries.into_iter().map(build_rewind).collect())
    }

    /// The revision of the newest intact snapshot, and those before it after which the log time may have decreased.
    async fn read_snapshot_boundaries(&self) -> Result<(Revision, BTreeSet<Revision>)> {
        for &snapshot in self.catalog.snapshots.iter().rev() {
            match self.read_snapshot_times(snapshot).await {
                Err(error) if error.is::<Damage>() => {}
                result => return Ok((snapshot.revision, result?.1.into_iter().map(Revision).collect())),
            }
        }
        Ok(Default::default())
    }

    fn is_continued(&self, revision: Revision) -> bool {
        self.catalog.log_ranges.iter().any(|range| range.continues_revision(revision))
    }

    /// Divides the archive where the log time decreased. A period has the transactions after its `start` up to its `end`.
    /// The newest intact snapshot lists the decreases before it, so only the log after it is read.
    async fn list_ascending_periods(&self) -> Result<Vec<Range<Revision>>> {
        let Catalog { snapshots, log_ranges, .. } = self.catalog;
        let (mut min_revision, mut boundaries) = self.read_snapshot_boundaries().await?;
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
    use folkring_wire::batch::Position;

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
            let object = encode_object(&(vec![batch], Vec::<TimeRewind>::new()));
            archive.write_bytes(&range.format_name(LOG_PREFIX), object).await.unwrap();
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
            contents
                .time_rewinds
                .get_or_insert_default()
                .push(TimeRewind { revision: Revision(1), log_time: 900 });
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

    /// Removes the lists of rewinds, which release 0.2.0 did not write. The last object gets `last_rewinds` instead.
    async fn convert_log_to_format_3(archive: &Archive, last_rewinds: Option<Vec<TimeRewind>>) -> Catalog {
        let mut catalog = Catalog::read(archive).await.unwrap();
        catalog.snapshots.insert(0, SnapshotId { revision: Revision(0), start_revision: Revision(0) });
        for range in &catalog.log_ranges {
            let name = range.format_name(LOG_PREFIX);
            let batches: Vec<CommittedBatch> = archive.read_object(&name).await.unwrap();
            let object = match last_rewinds.as_ref().filter(|_| catalog.log_ranges.last() == Some(range)) {
                Some(rewinds) => encode_object(&(batches, rewinds)),
                None => encode_object(&batches),
            };
            archive.write_bytes(&name, object).await.unwrap();
        }
        catalog
    }

    /// Writes a snapshot of format 3 with one `SlotRecord::Horizons`, whose `restored_revisions` are `values`.
    async fn write_snapshot_horizons(archive: &Archive, revision: Revision, log_time: u64, values: &[u64]) {
        let chunk = folkring_wire::codec::encode_value(&(3_u8, log_time, [0_u8; 3], values, [0_u8; 2]));
        let parts = vec![format!("snapshots/{revision}")];
        archive.write_bytes(&parts[0], encode_object(&vec![(Slot(0), Bytes::from(chunk))])).await.unwrap();
        let name = SnapshotId { revision, start_revision: revision }.format_manifest_name();
        let manifest = crate::archive::encode_json(&Manifest { revision, parts, ..Manifest::default() });
        archive.write_bytes(&name, manifest.unwrap()).await.unwrap();
    }

    #[tokio::test]
    async fn range_starts_no_later_than_the_transaction_after_its_snapshot() {
        for (snapshot_time, expected_time, expected_revision) in [(50, 50, 4), (300, 100, 5)] {
            let directory = tempfile::tempdir().unwrap();
            let archive = write_log(&directory, &[(5, 100), (6, 200)]).await;
            write_snapshot_horizons(&archive, Revision(4), snapshot_time, &[]).await;
            let timeline = Timeline { archive: &archive, catalog: &Catalog::read(&archive).await.unwrap() };
            assert_eq!(timeline.read_start_time(Revision(4)).await.unwrap(), expected_time);
            assert_eq!(timeline.find_revision(expected_time).await.unwrap(), Revision(expected_revision));
        }
    }

    #[tokio::test]
    async fn rewind_that_a_log_of_format_3_omits_is_taken_from_a_later_log_object_or_snapshot() {
        let rewind = TimeRewind { revision: Revision(1), log_time: 900 };
        for (has_snapshot, has_new_log) in [(false, true), (true, false), (true, true)] {
            let directory = tempfile::tempdir().unwrap();
            let archive = write_log(&directory, &[(1, 100), (2, 210), (3, 950), (4, 960), (5, 970)]).await;
            if has_snapshot {
                write_snapshot_horizons(&archive, Revision(5), 980, &[0b11 << 62 | 1]).await;
            }
            let catalog = convert_log_to_format_3(&archive, has_new_log.then(|| vec![rewind])).await;
            let timeline = Timeline { archive: &archive, catalog: &catalog };
            assert_eq!(timeline.find_revision(150).await.unwrap(), Revision(1));
            let message = timeline.find_revision(500).await.unwrap_err().to_string();
            assert!(message.contains("pass --revision 1 or --revision 2,"), "{message}");
            // A snapshot does not state the time from which the log was set back.
            assert_eq!(timeline.find_revision(955).await.ok(), has_new_log.then_some(Revision(3)));
        }
    }

    /// The log time was set back from 900 after revision 1. The archive equals that of a cluster without a rewind.
    #[tokio::test]
    #[should_panic(expected = "time 500 occurred twice")]
    async fn known_issue_rewind_without_a_trace_in_a_log_of_format_3_is_not_reported() {
        let directory = tempfile::tempdir().unwrap();
        let archive = write_log(&directory, &[(1, 100), (2, 210), (3, 950)]).await;
        let catalog = convert_log_to_format_3(&archive, None).await;
        let result = Timeline { archive: &archive, catalog: &catalog }.find_revision(500).await;
        assert!(result.is_err(), "time 500 occurred twice, but gave {result:?}");
    }

    #[tokio::test]
    async fn time_after_a_decrease_in_a_log_of_format_3_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        // The log time may have passed 500 between revisions 1 and 2.
        let archive = write_log(&directory, &[(1, 100), (2, 60), (3, 500), (4, 510)]).await;
        let catalog = convert_log_to_format_3(&archive, None).await;
        let error = Timeline { archive: &archive, catalog: &catalog }.find_revision(500).await.unwrap_err();
        assert!(error.to_string().contains("pass --revision 1 or --revision 3,"), "{error}");
    }

    #[tokio::test]
    async fn start_of_a_restored_cluster_is_no_rewind_in_its_log_of_format_3() {
        let (directory, start) = (tempfile::tempdir().unwrap(), Revision::from_epoch(7 << 8 | 1).0);
        let archive = write_log(&directory, &[(start + 1, 100), (start + 2, 200)]).await;
        let values = [9, 0b10 << 62 | start, 0b11 << 62 | 5, 0b11 << 62 | start];
        write_snapshot_horizons(&archive, Revision(start), 50, &values).await;
        let mut catalog = convert_log_to_format_3(&archive, None).await;
        catalog.snapshots.remove(0);
        let timeline = Timeline { archive: &archive, catalog: &catalog };
        assert_eq!(timeline.find_revision(150).await.unwrap(), Revision(start + 1));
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
