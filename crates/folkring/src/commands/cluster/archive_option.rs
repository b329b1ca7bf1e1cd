//! The `--archive` option of the commands that create or configure a cluster.

use anyhow::{Result, ensure};
use folkring_backup::HistoryArchive;
use folkring_host::bundle::ClusterConfig;

#[derive(clap::Args)]
pub struct ArchiveOption {
    /// Move old history to this directory or s3://BUCKET/PREFIX, which every storage machine must be able to use
    #[arg(long, value_name = "LOCATION")]
    archive: Option<String>,
}

impl ArchiveOption {
    /// Returns the location as the bundle stores it. With `is_local`, the nodes run on this host, so the location is also
    /// created and tested.
    pub fn resolve_location(&self, is_local: bool) -> Result<Option<String>> {
        self.resolve_location_for(&ClusterConfig::default(), is_local)
    }

    /// Like [`Self::resolve_location`] for a cluster that has `config`. If that names an archive, nothing is created,
    /// because the location may be an unmounted mount point.
    pub fn resolve_location_for(&self, config: &ClusterConfig, is_local: bool) -> Result<Option<String>> {
        let location = self.parse_location(is_local)?;
        if let Some(location) = location.as_ref().filter(|_| is_local && config.archive.is_none()) {
            HistoryArchive::prepare_location(location)?;
        }
        Ok(location)
    }

    /// Returns the location as the bundle stores it, without accessing it.
    pub fn parse_location(&self, is_local: bool) -> Result<Option<String>> {
        let Some(mut location) = self.archive.clone() else { return Ok(None) };
        if is_local && !location.is_empty() && !location.contains("://") {
            location = std::path::absolute(&location)?.display().to_string();
        }
        let has_bucket =
            location.strip_prefix("s3://").is_some_and(|rest| !rest.is_empty() && !rest.starts_with('/'));
        ensure!(
            has_bucket || location.starts_with('/'),
            "--archive {location:?} is neither an absolute path nor s3://BUCKET/PREFIX"
        );
        Ok(Some(location))
    }
}
