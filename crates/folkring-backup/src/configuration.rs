//! Archives what a restore needs besides the book: the settings, and the revoked tokens.
//!
//! Settings are recorded under the commit revision at which a backup first sees them, and a restore takes those of its
//! revision. A revocation must outlast a restore of any revision, so only the newest record of those counts.

use anyhow::{Context, Result};
use folkring_book::Revision;
use folkring_wire::backup::{BackupRequest, BackupStart};
use folkring_wire::map::RevocationRecord;
use serde::{Deserialize, Serialize};

use crate::archive::encode_json;
use crate::{Archive, Source};

const SETTINGS_PREFIX: &str = "settings";
const REVOCATIONS_PREFIX: &str = "revocations";

/// The part of a gateway's `cluster.json` that an archive holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Configuration {
    /// Overrides of the default settings.
    pub settings: serde_json::Map<String, serde_json::Value>,
    /// The oldest key is first. They show whether a directory has this cluster's credentials, and whether those are current.
    pub token_public_keys: Vec<String>,
}

impl Archive {
    /// In ascending order.
    async fn list_records(&self, prefix: &str) -> Result<Vec<String>> {
        let names = self.list_names(prefix).await?.into_iter().filter(|name| name.ends_with(".json"));
        let mut names = Vec::from_iter(names.map(|name| format!("{prefix}/{name}")));
        names.sort_unstable();
        Ok(names)
    }

    /// The configuration at `revision`. `None` if the archive up to there is from a release that recorded none.
    pub async fn read_configuration(&self, revision: Revision) -> Result<Option<Configuration>> {
        let last_name = format_settings_name(revision, usize::MAX);
        let names = self.list_records(SETTINGS_PREFIX).await?;
        let Some(name) = names.iter().rfind(|name| **name <= last_name) else { return Ok(None) };
        self.read_json(name).await.map(Some)
    }

    /// The token keys of each recorded configuration, oldest first.
    pub async fn list_token_keys(&self) -> Result<Vec<Vec<String>>> {
        let mut keys = Vec::new();
        for name in self.list_records(SETTINGS_PREFIX).await? {
            keys.push(self.read_json::<Configuration>(&name).await?.token_public_keys);
        }
        Ok(keys)
    }

    /// `None` for the archive of a release that recorded none.
    pub async fn read_revocations(&self) -> Result<Option<RevocationRecord>> {
        let Some(name) = self.list_records(REVOCATIONS_PREFIX).await?.pop() else { return Ok(None) };
        self.read_json(&name).await.map(Some)
    }

    /// Records what has changed since `previous`. Call it before the archive reaches `start.revision`.
    pub(crate) async fn record_changes(
        &self,
        source: &Source,
        previous: Option<&BackupStart>,
        start: &BackupStart,
    ) -> Result<()> {
        let has_changed =
            |get_value: fn(&BackupStart) -> u64| previous.map(get_value) != Some(get_value(start));
        if has_changed(|start| start.controls_version) {
            self.record_controls(source, start).await?;
        }
        if has_changed(|start| start.configuration_checksum) {
            self.record_configuration(source, start.revision).await?;
        }
        if has_changed(|start| start.revocation_version) {
            self.record_revocations(source).await?;
        }
        Ok(())
    }

    async fn record_configuration(&self, source: &Source, revision: Revision) -> Result<()> {
        let json: String = source.read_data(BackupRequest::Configuration).await?;
        let configuration =
            serde_json::from_str(&json).context("the gateway's configuration does not decode")?;
        // An unreadable record is superseded.
        if self
            .read_configuration(revision)
            .await
            .is_ok_and(|recorded| recorded.as_ref() == Some(&configuration))
        {
            return Ok(());
        }
        let name = format_settings_name(revision, self.list_records(SETTINGS_PREFIX).await?.len());
        self.write_bytes(&name, encode_json(&configuration)?).await
    }

    async fn record_revocations(&self, source: &Source) -> Result<()> {
        let (version, record): (u64, RevocationRecord) = source.read_data(BackupRequest::Revocations).await?;
        let name = format!("{REVOCATIONS_PREFIX}/{version:020}.json");
        self.write_bytes(&name, encode_json(&record)?).await?;
        for older_name in self.list_records(REVOCATIONS_PREFIX).await?.iter().filter(|other| **other < name) {
            // The storage may forbid deletions, and no restore reads these.
            let _ = self.delete_object(older_name).await;
        }
        Ok(())
    }
}

/// Names sort by the revision, and then in the order of their creation.
fn format_settings_name(revision: Revision, record_index: usize) -> String {
    format!("{SETTINGS_PREFIX}/{:020}-{record_index:020}.json", revision.0)
}
