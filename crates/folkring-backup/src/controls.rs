//! Archives the controls of trade. They are in the cluster map, so a change has no revision and needs no log object.
//!
//! A backup records them under the commit revision at which it first sees them, and a restore takes the last record up to
//! its revision. An archive without a record has the defaults.

use anyhow::Result;
use folkring_book::Revision;
use folkring_wire::backup::{BackupRequest, BackupStart};
use folkring_wire::map::Controls;

use crate::archive::encode_json;
use crate::{Archive, Source};

const PREFIX: &str = "controls";

/// Names sort by the revision and then by the version.
fn format_name(revision: Revision, controls_version: u64) -> String {
    format!("{PREFIX}/{:020}-{controls_version:020}.json", revision.0)
}

impl Archive {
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
        // An unreadable record is superseded.
        if self.read_controls(start.revision).await.is_ok_and(|recorded| recorded == controls) {
            return Ok(());
        }
        self.write_bytes(&format_name(start.revision, start.controls_version), encode_json(&controls)?).await
    }
}
