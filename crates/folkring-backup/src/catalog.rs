//! Derives from object names which revisions an archive can restore.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail};
use folkring_book::Revision;

use crate::Archive;

const MANIFEST_PREFIX: &str = "manifests";
const LOG_PREFIX: &str = "log";

pub(crate) fn format_manifest_name(revision: Revision) -> String {
    format!("{MANIFEST_PREFIX}/{revision:020}.json")
}

/// An object with every transaction after `after_revision`, up to `last_revision`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LogRange {
    pub after_revision: Revision,
    pub last_revision: Revision,
}

impl LogRange {
    pub fn format_name(self) -> String {
        format!("{LOG_PREFIX}/{:020}-{:020}", self.after_revision, self.last_revision)
    }

    fn parse_name(name: &str) -> Option<Self> {
        let (after, last) = name.split_once('-')?;
        Some(Self {
            after_revision: Revision(after.parse().ok()?),
            last_revision: Revision(last.parse().ok()?),
        })
    }
}

#[derive(Debug, PartialEq)]
pub struct RestorePlan {
    pub snapshot_revision: Revision,
    pub revision: Revision,
    /// Ascending. Ranges can overlap.
    pub(crate) log_ranges: Vec<LogRange>,
}

/// Both lists are sorted.
pub struct Catalog {
    snapshot_revisions: Vec<Revision>,
    log_ranges: Vec<LogRange>,
}

impl Catalog {
    pub async fn read(archive: &Archive) -> Result<Self> {
        let parse_revision = |name: &String| name.strip_suffix(".json")?.parse().ok().map(Revision);
        let mut snapshot_revisions: Vec<_> =
            archive.list_names(MANIFEST_PREFIX).await?.iter().filter_map(parse_revision).collect();
        let mut log_ranges: Vec<_> = archive
            .list_names(LOG_PREFIX)
            .await?
            .iter()
            .filter_map(|name| LogRange::parse_name(name))
            .collect();
        snapshot_revisions.sort_unstable();
        log_ranges.sort_unstable();
        Ok(Self { snapshot_revisions, log_ranges })
    }

    /// Follows the log from a snapshot until `target` or the first gap.
    fn extend_snapshot(&self, snapshot_revision: Revision, target: Revision) -> RestorePlan {
        let mut plan = RestorePlan { snapshot_revision, revision: snapshot_revision, log_ranges: Vec::new() };
        for &range in &self.log_ranges {
            if plan.revision < target && (range.after_revision..range.last_revision).contains(&plan.revision)
            {
                plan.revision = range.last_revision.min(target);
                plan.log_ranges.push(range);
            }
        }
        plan
    }

    /// Ascending and disjoint.
    pub fn list_restorable_ranges(&self) -> Vec<RangeInclusive<Revision>> {
        let mut ranges: Vec<RangeInclusive<Revision>> = Vec::new();
        for &revision in &self.snapshot_revisions {
            if ranges.last().is_none_or(|last| !last.contains(&revision)) {
                ranges.push(revision..=self.extend_snapshot(revision, Revision(u64::MAX)).revision);
            }
        }
        ranges
    }

    /// Without `revision`, plans the restore of the newest one.
    pub fn plan_restore(&self, revision: Option<Revision>) -> Result<RestorePlan> {
        let ranges = self.list_restorable_ranges();
        let target =
            revision.unwrap_or(*ranges.last().context("the archive has no complete snapshot")?.end());
        let snapshot_revision = self.snapshot_revisions.iter().rfind(|&&revision| revision <= target);
        match snapshot_revision.map(|&revision| self.extend_snapshot(revision, target)) {
            Some(plan) if plan.revision == target => Ok(plan),
            _ => {
                let ranges: Vec<_> =
                    ranges.iter().map(|range| format!("{} to {}", range.start(), range.end())).collect();
                bail!("revision {target} is not in the archive, which holds revisions {}", ranges.join(", "))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restores_across_overlaps_but_not_across_gaps() {
        let log_ranges = [(5, 20), (15, 18), (15, 30), (35, 45), (45, 60)]
            .map(|(after, last)| LogRange { after_revision: Revision(after), last_revision: Revision(last) });
        let catalog =
            Catalog { snapshot_revisions: [10, 25, 50].map(Revision).into(), log_ranges: log_ranges.into() };
        assert_eq!(
            catalog.list_restorable_ranges(),
            [Revision(10)..=Revision(30), Revision(50)..=Revision(60)]
        );
        for revision in 0..70 {
            assert_eq!(
                catalog.plan_restore(Some(Revision(revision))).is_ok(),
                matches!(revision, 10..=30 | 50..=60)
            );
        }
        let expected = RestorePlan {
            snapshot_revision: Revision(10),
            revision: Revision(24),
            log_ranges: vec![log_ranges[0], log_ranges[2]],
        };
        assert_eq!(catalog.plan_restore(Some(Revision(24))).unwrap(), expected);
        assert_eq!(catalog.plan_restore(None).unwrap().revision, Revision(60));
    }
}
