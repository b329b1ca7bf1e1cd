//! Reads backup data from a running cluster.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use folkring_book::Revision;
use folkring_client::{Client, v1};
use folkring_wire::backup::{BackupRequest, BackupStart};
use folkring_wire::build::get_supported_versions;
use folkring_wire::codec::encode_value;
use folkring_wire::version::ClusterVersion;
use serde::de::DeserializeOwned;

pub(crate) fn is_expired(error: &anyhow::Error) -> bool {
    error
        .downcast_ref::<folkring_client::Error>()
        .is_some_and(|error| error.reason == v1::Reason::RevisionExpired)
}

/// The archive must state the new format before it receives data of that format. So the caller opens both again.
#[derive(Debug, thiserror::Error)]
#[error("an upgrade of the cluster was finalized during the backup")]
pub struct VersionRaised;

#[derive(Clone)]
pub struct Source {
    client: Client,
    pub cluster_id: String,
    /// A read fails with [`VersionRaised`] instead of returning data of a later one.
    pub cluster_version: ClusterVersion,
}

async fn call_gateway(client: &Client, request: BackupRequest) -> folkring_client::Result<v1::BackupData> {
    let request = v1::ReadBackupRequest {
        request: encode_value(&(request, get_supported_versions().newest.backup_format())),
    };
    client.call_with_retry(request, |mut stub, request| async move { stub.read_backup(request).await }).await
}

impl Source {
    /// `client` needs the admin role.
    pub async fn new(client: Client) -> Result<Self> {
        let v1::BackupData { cluster_id, cluster_version, .. } =
            call_gateway(&client, BackupRequest::Start).await?;
        ensure!(
            cluster_version > 0,
            "the cluster runs folkring 0.2.0 or earlier; run `folkring backup` of that release"
        );
        let cluster_version = ClusterVersion(cluster_version.try_into()?);
        get_supported_versions().check_version(cluster_version)?;
        Ok(Self { client, cluster_id, cluster_version })
    }

    /// Selects the current commit revision for a snapshot.
    pub async fn start_snapshot(&self) -> Result<BackupStart> {
        self.read_data(BackupRequest::Start).await
    }

    /// Returns the first revision from `min_revision` on after which the cluster still has the log.
    pub(crate) async fn find_log_start(&self, min_revision: Revision) -> Result<Revision> {
        let mut candidates = min_revision..self.start_snapshot().await?.revision;
        let mut after_revision = min_revision;
        while !candidates.is_empty() {
            match self.read_data::<()>(BackupRequest::Log { after_revision }).await {
                Ok(()) => candidates.end = after_revision,
                Err(error) if is_expired(&error) => candidates.start = after_revision.next(),
                Err(error) => return Err(error),
            }
            after_revision = Revision(candidates.start.0.midpoint(candidates.end.0));
        }
        Ok(candidates.start)
    }

    /// Tells the cluster, for its metrics, that every write acknowledged before `start_time` can be restored.
    /// The archive is valid even if this fails.
    pub(crate) async fn report_completion(&self, start_time: Instant) {
        let age_ms = start_time.elapsed().as_millis() as u64;
        let _ = call_gateway(&self.client, BackupRequest::Completed { age_ms }).await;
    }

    pub(crate) async fn read_data<T: DeserializeOwned>(&self, request: BackupRequest) -> Result<T> {
        let v1::BackupData { cluster_id, data, cluster_version } =
            call_gateway(&self.client, request).await?;
        ensure!(
            cluster_id == self.cluster_id,
            "an endpoint serves cluster {cluster_id}, not cluster {}",
            self.cluster_id
        );
        ensure!(cluster_version <= self.cluster_version.0.into(), VersionRaised);
        postcard::from_bytes(&data)
            .context("the gateway's response does not decode; use the cluster's release")
    }
}
