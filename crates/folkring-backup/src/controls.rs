//! Archives the controls of trade. They are in the cluster map, so a change has no revision and needs no log object.
//!
//! A backup records them under the first transaction that committed with them, and under the commit revision at which it first sees
//! them, because no transaction need follow. A restore takes the last record up to its revision. An archive without a record has the
//! defaults. Under cluster version 1 the log does not show the controls, so only the second kind of record exists.

use anyhow::Result;
use folkring_book::Revision;
use folkring_wire::ClusterMap;
use folkring_wire::backup::{BackupRequest, BackupStart};
use folkring_wire::map::Controls;

use crate::archive::encode_json;
use crate::{Archive, Source};

const PREFIX: &str = "controls";

/// Names sort by the revision and then by the version.
fn format_name(revision: Revision, controls_version: u64) -> String {
    format!("{PREFIX}/{:020}-{controls_version:020}.json", revision.0)
}

fn parse_version(name: &str) -> Option<u64> {
    name.strip_suffix(".json")?.rsplit_once('-')?.1.parse().ok()
}

impl Archive {
    async fn find_controls_version(&self, revision: Revision) -> Result<Option<u64>> {
        Ok(self.find_controls_name(revision).await?.and_then(|name| parse_version(&name)))
    }

    /// `map` has the controls under which `revision` committed. They must not hide a later version that was recorded early.
    pub(crate) async fn record_logged_controls(&self, revision: Revision, map: &ClusterMap) -> Result<()> {
        let version = map.extension.admission_version;
        if self.find_controls_version(revision).await?.unwrap_or(0) >= version {
            return Ok(());
        }
        self.write_bytes(&format_name(revision, version), encode_json(map.controls())?).await
    }

    async fn find_controls_name(&self, revision: Revision) -> Result<Option<String>> {
        let last_name = format_name(revision, u64::MAX);
        let names = self.list_names(PREFIX).await?.into_iter().map(|name| format!("{PREFIX}/{name}"));
        Ok(names.filter(|name| name.ends_with(".json") && *name <= last_name).max())
    }

    /// The controls of a cluster that is restored to `revision`.
    pub async fn read_controls(&self, revision: Revision) -> Result<Controls> {
        match self.find_controls_name(revision).await? {
            Some(name) => self.read_json(&name).await,
            None => Ok(Controls::default()),
        }
    }

    /// Call it before the archive reaches `start.revision`.
    pub(crate) async fn record_controls(&self, source: &Source, start: &BackupStart) -> Result<()> {
        let controls: Controls = source.read_data(BackupRequest::Controls).await?;
        // An unreadable record is superseded. So are equal controls of an earlier version, because the log can show others in between.
        if self.find_controls_version(start.revision).await?.unwrap_or(0) == start.controls_version
            && self.read_controls(start.revision).await.is_ok_and(|recorded| recorded == controls)
        {
            return Ok(());
        }
        self.write_bytes(&format_name(start.revision, start.controls_version), encode_json(&controls)?).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn logged_controls_hide_no_later_version() {
        let directory = tempfile::tempdir().unwrap();
        let archive = Archive::open_for_cluster(directory.path().to_str().unwrap(), "cluster").await.unwrap();
        for (revision, version, is_halted) in [(10, 5, true), (11, 4, false), (12, 6, false)] {
            let mut map = ClusterMap::default();
            (map.extension.admission_version, map.extension.controls.is_halted) = (version, is_halted);
            archive.record_logged_controls(Revision(revision), &map).await.unwrap();
        }
        for (revision, expected) in [(9, false), (10, true), (11, true), (12, false)] {
            assert_eq!(
                archive.read_controls(Revision(revision)).await.unwrap().is_halted,
                expected,
                "{revision}"
            );
        }
    }
}
