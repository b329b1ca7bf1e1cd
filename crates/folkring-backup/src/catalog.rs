//! Derives from object names which revisions an archive can restore, and which it lacks.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail, ensure};
use folkring_book::Revision;
use serde::{Deserialize, Serialize};

use crate::end::{END_NAME, is_damage};
use crate::log::LogContents;
use crate::{Archive, Manifest};

const MANIFEST_PREFIX: &str = "manifests";
pub(crate) const LOG_PREFIX: &str = "log";

fn parse_revisions(first: &str, second: &str) -> Option<(Revision, Revision)> {
    Some((Revision(first.parse().ok()?), Revision(second.parse().ok()?)))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SnapshotId {
    /// The revision that the snapshot restores.
    pub revision: Revision,
    /// The revision at which the copy began.
    pub start_revision: Revision,
}

impl SnapshotId {
    pub fn format_manifest_name(self) -> String {
        match self.start_revision == self.revision {
            true => format!("{MANIFEST_PREFIX}/{:020}.json", self.revision),
            false => format!("{MANIFEST_PREFIX}/{:020}-{:020}.json", self.start_revision, self.revision),
        }
    }

    fn parse_name(name: &str) -> Option<Self> {
        let stem = name.strip_suffix(".json")?;
        let (start, end) = stem.split_once('-').unwrap_or((stem, stem));
        parse_revisions(start, end).map(|(start_revision, revision)| Self { revision, start_revision })
    }
}

/// An object with every transaction after `after_revision`, up to `last_revision`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogRange {
    pub after_revision: Revision,
    pub last_revision: Revision,
}

impl LogRange {
    pub fn format_name(self, prefix: &str) -> String {
        format!("{prefix}/{:020}-{:020}", self.after_revision, self.last_revision)
    }

    fn parse_name(name: &str) -> Option<Self> {
        let (after, last) = name.split_once('-')?;
        let (after_revision, last_revision) = parse_revisions(after, last)?;
        (after_revision < last_revision).then_some(Self { after_revision, last_revision })
    }

    /// Whether the object has the transaction that follows `revision`.
    pub fn continues_revision(self, revision: Revision) -> bool {
        (self.after_revision..self.last_revision).contains(&revision)
    }
}

/// Follows the sorted `ranges` from `revision` until `target` or the first gap. Returns the revision that it
/// reached, and the ranges that lead there.
pub(crate) fn trace_log(
    ranges: &[LogRange],
    mut revision: Revision,
    target: Revision,
) -> (Revision, Vec<LogRange>) {
    let mut path = Vec::new();
    for &range in ranges {
        if revision < target && range.continues_revision(revision) {
            revision = range.last_revision.min(target);
            path.push(range);
        }
    }
    (revision, path)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Coverage {
    Restorable,
    /// The archive has the log of these revisions, but no unbroken log connects it to a snapshot.
    Disconnected,
    /// The archive has or had later revisions, but lacks these.
    Missing,
}

/// Both lists are sorted.
#[derive(Clone)]
pub struct Catalog {
    pub(crate) snapshots: Vec<SnapshotId>,
    pub(crate) log_ranges: Vec<LogRange>,
    /// The archive has had this revision. `None` if the record of that is lost.
    recorded_end: Option<Revision>,
}

/// The result is sorted.
pub(crate) async fn list_snapshots(archive: &Archive) -> Result<Vec<SnapshotId>> {
    let names = archive.list_names(MANIFEST_PREFIX).await?;
    let mut snapshots: Vec<_> = names.iter().filter_map(|name| SnapshotId::parse_name(name)).collect();
    snapshots.sort_unstable();
    Ok(snapshots)
}

async fn requires_end_record(archive: &Archive, newest_snapshot: Option<&SnapshotId>) -> Result<bool> {
    let Some(snapshot) = newest_snapshot else { return Ok(false) };
    match archive.read_json::<Manifest>(&snapshot.format_manifest_name()).await {
        Ok(manifest) => Ok(manifest.has_end_record),
        Err(error) if is_damage(&error) => Ok(false),
        Err(error) => Err(error),
    }
}

/// Whether a release that writes the end record wrote `range`. It may have continued an archive without adding a snapshot.
async fn is_end_recorded_with(archive: &Archive, range: Option<&LogRange>) -> Result<bool> {
    let Some(range) = range else { return Ok(false) };
    match archive.read_object::<LogContents>(&range.format_name(LOG_PREFIX)).await {
        Ok(contents) => Ok(contents.time_rewinds.is_some()),
        Err(error) if is_damage(&error) => Ok(false),
        Err(error) => Err(error),
    }
}

impl Catalog {
    pub async fn read(archive: &Archive) -> Result<Self> {
        Self::list_objects(archive).await?.add_concurrent_objects(archive).await
    }

    async fn list_objects(archive: &Archive) -> Result<Self> {
        // The record is read first, because a running backup writes it last.
        let mut recorded_end = archive.read_end().await?;
        let (snapshots, log_names) = (list_snapshots(archive).await?, archive.list_names(LOG_PREFIX).await?);
        let mut log_ranges: Vec<_> = log_names.iter().filter_map(|name| LogRange::parse_name(name)).collect();
        log_ranges.sort_unstable();
        if recorded_end.is_none()
            && !requires_end_record(archive, snapshots.last()).await?
            && !is_end_recorded_with(archive, log_ranges.last()).await?
        {
            recorded_end = Some(Revision(0));
        }
        Ok(Self { snapshots, log_ranges, recorded_end })
    }

    /// Of two objects that are written during a listing, it can omit the first and have the second. The next listing
    /// has both, but can likewise omit newer ones, so those are left out.
    async fn add_concurrent_objects(mut self, archive: &Archive) -> Result<Self> {
        // A follower that continues an archive of format 3 may have created the record during the listing.
        if self.recorded_end.is_none() && archive.read_end().await?.is_some() {
            self = Self::list_objects(archive).await?;
        }
        let is_new_gap = |(coverage, range): &(Coverage, RangeInclusive<Revision>)| {
            *coverage != Coverage::Restorable && Some(*range.end()) > self.recorded_end
        };
        if self.list_coverage().iter().any(is_new_gap) {
            let newest_revision = self.get_newest_revision();
            Self { snapshots: self.snapshots, log_ranges: self.log_ranges, .. } =
                Self::list_objects(archive).await?;
            self.snapshots.retain(|snapshot| snapshot.revision <= newest_revision);
            self.log_ranges.retain(|range| range.after_revision < newest_revision);
        }
        Ok(self)
    }

    /// Adds log objects that were written after the archive was listed.
    pub(crate) fn add_log_range(&mut self, range: LogRange) {
        if range.after_revision < range.last_revision {
            self.log_ranges.insert(self.log_ranges.partition_point(|other| *other < range), range);
        }
    }

    /// Fails if the archive cannot show whether it has lost its last objects.
    pub fn check_end_record(&self) -> Result<()> {
        ensure!(
            self.recorded_end.is_some(),
            "{END_NAME} is missing or damaged, so the archive may also have lost the objects after revision {}",
            self.get_newest_revision()
        );
        Ok(())
    }

    /// Divides the revisions from the archive's oldest to its newest into ascending ranges.
    pub fn list_coverage(&self) -> Vec<(Coverage, RangeInclusive<Revision>)> {
        let snapshots = self.snapshots.iter().map(|snapshot| (snapshot.revision, snapshot.revision));
        let log = self.log_ranges.iter().map(|range| (range.after_revision, range.last_revision));
        let mut intervals: Vec<_> = snapshots.chain(log).collect();
        intervals.sort_unstable();
        intervals.dedup_by(|(start, end), (_, merged_end)| {
            let is_connected = start <= merged_end;
            if is_connected {
                *merged_end = *end.max(merged_end);
            }
            is_connected
        });
        let mut ranges: Vec<(Coverage, RangeInclusive<Revision>)> = Vec::new();
        for (start, end) in intervals {
            let snapshot = self.snapshots.get(self.snapshots.partition_point(|id| id.revision < start));
            let first_restorable = snapshot.map_or(end.next(), |id| id.revision.min(end.next()));
            let first_held = start.next().min(first_restorable);
            let first_missing = ranges.last().map_or(first_held, |(_, range)| range.end().next());
            for (coverage, range) in [
                (Coverage::Missing, first_missing..first_held),
                (Coverage::Disconnected, first_held..first_restorable),
                (Coverage::Restorable, first_restorable..end.next()),
            ] {
                if !range.is_empty() {
                    ranges.push((coverage, range.start..=Revision(range.end.0 - 1)));
                }
            }
        }
        if let Some((_, last_range)) = ranges.last()
            && let Some(end) = self.recorded_end.filter(|end| end > last_range.end())
        {
            ranges.push((Coverage::Missing, last_range.end().next()..=end));
        }
        ranges
    }

    /// Ascending and disjoint.
    pub fn list_ranges(&self, coverage: Coverage) -> Vec<RangeInclusive<Revision>> {
        self.list_coverage().into_iter().filter(|entry| entry.0 == coverage).map(|entry| entry.1).collect()
    }

    /// The newest revision that the archive has had, whether or not it can be restored.
    pub fn get_newest_revision(&self) -> Revision {
        self.list_coverage().last().map_or(Revision(0), |(_, range)| *range.end())
    }

    /// Returns `requested_revision`, or else the newest revision, and fails if that cannot be restored.
    pub fn select_revision(&self, requested_revision: Option<Revision>) -> Result<Revision> {
        let ranges = self.list_ranges(Coverage::Restorable);
        let oldest_revision = *ranges.first().context("the archive has no complete snapshot")?.start();
        let revision = requested_revision.unwrap_or_else(|| self.get_newest_revision());
        let Some(&safe_revision) =
            ranges.iter().rfind(|range| *range.start() <= revision).map(|range| range.end())
        else {
            bail!(
                "revision {revision} is not in the archive, whose oldest snapshot has revision {oldest_revision}"
            );
        };
        if revision <= safe_revision {
            if requested_revision.is_none()
                && let Err(error) = self.check_end_record()
            {
                bail!("{error}; --revision {revision} restores the last archived state");
            }
            return Ok(revision);
        }
        match self.list_ranges(Coverage::Missing).iter().find(|gap| *gap.start() > safe_revision) {
            Some(gap) => bail!(
                "revision {revision} cannot be restored, because the log of revisions {} to {} is not in the archive; \
                 --revision {safe_revision} restores the last state before this gap",
                gap.start(),
                gap.end()
            ),
            None => {
                bail!("revision {revision} is not in the archive, which ends at revision {safe_revision}")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_catalog(snapshot_revisions: &[u64]) -> Catalog {
        let log_ranges = [(5, 20), (15, 18), (15, 30), (35, 45), (45, 60)]
            .map(|(after, last)| LogRange { after_revision: Revision(after), last_revision: Revision(last) });
        let revisions = snapshot_revisions.iter().copied().map(Revision);
        let snapshots = revisions.map(|revision| SnapshotId { revision, start_revision: revision }).collect();
        Catalog { snapshots, log_ranges: log_ranges.into(), recorded_end: Some(Revision(0)) }
    }

    #[test]
    fn restores_across_overlaps_but_not_across_gaps() {
        let catalog = build_catalog(&[10, 25, 50, 65]);
        let expected = [
            (Coverage::Disconnected, 6, 9),
            (Coverage::Restorable, 10, 30),
            (Coverage::Missing, 31, 35),
            (Coverage::Disconnected, 36, 49),
            (Coverage::Restorable, 50, 60),
            (Coverage::Missing, 61, 64),
            (Coverage::Restorable, 65, 65),
        ];
        assert_eq!(
            catalog.list_coverage(),
            expected.map(|(coverage, first, last)| (coverage, Revision(first)..=Revision(last)))
        );
        for revision in 0..70 {
            assert_eq!(
                catalog.select_revision(Some(Revision(revision))).is_ok(),
                matches!(revision, 10..=30 | 50..=60 | 65)
            );
        }
        let ranges = &catalog.log_ranges;
        assert_eq!(trace_log(ranges, Revision(10), Revision(24)), (Revision(24), vec![ranges[0], ranges[2]]));
        assert_eq!(catalog.select_revision(None).unwrap(), Revision(65));
    }

    #[tokio::test]
    async fn old_archive_needs_its_end_record_once_this_release_has_continued_the_log() {
        let directory = tempfile::tempdir().unwrap();
        let archive = Archive::open_for_cluster(directory.path().to_str().unwrap(), "cluster").await.unwrap();
        let name =
            LogRange { after_revision: Revision(1), last_revision: Revision(2) }.format_name(LOG_PREFIX);
        for is_continued in [false, true] {
            let contents =
                LogContents { time_rewinds: is_continued.then(Vec::new), ..LogContents::default() };
            archive.write_bytes(&name, crate::archive::encode_object(&contents)).await.unwrap();
            assert_eq!(Catalog::read(&archive).await.unwrap().check_end_record().is_err(), is_continued);
        }
    }

    #[tokio::test]
    async fn objects_that_are_written_during_a_listing_cause_no_gap() {
        let directory = tempfile::tempdir().unwrap();
        let archive = Archive::open_for_cluster(directory.path().to_str().unwrap(), "cluster").await.unwrap();
        let build_range =
            |after, last| LogRange { after_revision: Revision(after), last_revision: Revision(last) };
        let first_listing = Catalog { recorded_end: Some(Revision(30)), ..build_catalog(&[10]) };
        archive.write_bytes(&first_listing.snapshots[0].format_manifest_name(), "".into()).await.unwrap();
        // The second listing omits the object before revisions 66 to 70.
        for range in first_listing.log_ranges.iter().chain([&build_range(65, 70)]) {
            archive.write_bytes(&range.format_name(LOG_PREFIX), "".into()).await.unwrap();
        }
        let select_revision = async || {
            first_listing.clone().add_concurrent_objects(&archive).await.unwrap().select_revision(None)
        };
        let manifest_name = build_catalog(&[35]).snapshots[0].format_manifest_name();
        for omitted_name in [build_range(30, 35).format_name(LOG_PREFIX), manifest_name] {
            assert!(select_revision().await.unwrap_err().to_string().contains("revisions 31 to 35"));
            archive.write_bytes(&omitted_name, "".into()).await.unwrap();
            assert_eq!(select_revision().await.unwrap(), Revision(60));
            std::fs::remove_file(directory.path().join(omitted_name)).unwrap();
        }
    }

    #[tokio::test]
    async fn end_record_that_is_created_during_a_listing_is_not_missing() {
        let directory = tempfile::tempdir().unwrap();
        let archive = Archive::open_for_cluster(directory.path().to_str().unwrap(), "cluster").await.unwrap();
        let first_listing = Catalog { recorded_end: None, ..build_catalog(&[10]) };
        archive.record_end(Revision(60)).await.unwrap();
        assert_eq!(
            first_listing.add_concurrent_objects(&archive).await.unwrap().recorded_end,
            Some(Revision(60))
        );
    }

    #[test]
    fn newest_revision_behind_a_gap_is_an_error() {
        let message = build_catalog(&[10]).select_revision(None).unwrap_err().to_string();
        assert!(message.contains("revisions 31 to 35") && message.contains("--revision 30 "), "{message}");
    }
}
