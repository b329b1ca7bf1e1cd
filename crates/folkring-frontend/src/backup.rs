//! The call through which `folkring backup` reads slots and the log.

use folkring_api::v1;
use folkring_gateway::{ReadError, ReadRequest, ReadResponse};
use folkring_host::bundle::ClusterConfig;
use folkring_host::token::get_unix_time_ms;
use folkring_wire::backup::{BackupPage, BackupRequest, BackupStart};
use folkring_wire::codec::encode_value;
use folkring_wire::map::{TimeFloors, TimeRewinds};
use folkring_wire::query::{Scan, ScanItems, ScanTable};
use folkring_wire::version::ClusterVersion;
use xxhash_rust::xxh3::xxh3_64;

use crate::Service;
use crate::auth::Caller;
use crate::error::{ApiError, ApiResult};
use crate::reads::read_core;

impl Service {
    pub async fn read_backup(
        &self,
        caller: &Caller,
        request: v1::ReadBackupRequest,
    ) -> ApiResult<v1::BackupData> {
        caller.check_admin_access()?;
        let (request, format_version): (_, u8) = postcard::from_bytes(&request.request).map_err(|error| {
            ApiError::invalid_argument(format!("request is not a backup request of this release: {error}"))
        })?;
        self.check_backup_format(format_version)?;
        let data = match request {
            BackupRequest::Start => {
                let revision = self.read_revision().await?;
                let map = self.core.view.borrow().map.clone();
                let (shard_slots, controls_version) =
                    (map.list_representative_slots(), map.extension.admission_version);
                let revocation_version = map.get_revocation_version();
                let configuration_checksum = xxh3_64(self.format_configuration().as_bytes());
                encode_value(&BackupStart {
                    revision,
                    shard_slots,
                    controls_version,
                    revocation_version,
                    configuration_checksum,
                })
            }
            BackupRequest::Configuration => {
                self.confirm_caller(caller).await?;
                encode_value(&self.format_configuration())
            }
            BackupRequest::Revocations => {
                self.confirm_caller(caller).await?;
                let map = self.core.view.borrow().map.clone();
                encode_value(&(map.get_revocation_version(), map.export_revocations()))
            }
            BackupRequest::Controls => {
                self.confirm_caller(caller).await?;
                encode_value(self.core.view.borrow().map.controls())
            }
            BackupRequest::Page { revision, cursor, end_slot, limit } => {
                let scan = Scan { table: ScanTable::Backup, cursor, end_slot, limit };
                let request = ReadRequest::Scan { scan, revision: Some(revision) };
                read_core!(let ReadResponse::Scan { items: ScanItems::Backup(chunks), next_cursor, .. } = self, request);
                encode_value(&BackupPage { chunks, next_cursor })
            }
            BackupRequest::Log { after_revision } => {
                let request = match self.core.view.borrow().map.cluster_version().since() {
                    Some(since) => ReadRequest::LogWithControls(since, after_revision),
                    None => ReadRequest::Log { after_revision },
                };
                read_core!(let ReadResponse::Log(batches) = self, request);
                encode_value(&(batches, self.read_time_rewinds().await?))
            }
            BackupRequest::Completed { age_ms } => {
                self.confirm_caller(caller).await?;
                *self.fleets.backup_time.lock() = Some(get_unix_time_ms().saturating_sub(age_ms));
                Vec::new()
            }
        };
        // An upgrade may have been finalized during the read.
        let cluster_version = self.check_backup_format(format_version)?.0.into();
        Ok(v1::BackupData { cluster_id: self.cluster.cluster_id.to_string(), data, cluster_version })
    }

    /// Returns the cluster's version, if a caller whose newest format is `format_version` can decode its data.
    fn check_backup_format(&self, format_version: u8) -> ApiResult<ClusterVersion> {
        let version = self.core.view.borrow().map.cluster_version();
        if format_version < version.backup_format() {
            return Err(ApiError::invalid_argument(format!(
                "request has format_version {format_version}, but the cluster has version {version} and writes format {}; \
                 run `folkring backup` of the cluster's release",
                version.backup_format()
            )));
        }
        Ok(version)
    }

    fn format_configuration(&self) -> String {
        let ClusterConfig { settings, token_public_keys, .. } = &self.cluster;
        serde_json::json!({ "settings": settings, "token_public_keys": token_public_keys }).to_string()
    }

    /// Waits for the map of the sequencer that answers, because this gateway's map can lag behind the log. That is the
    /// leader, unless the sequencer knows none, which must not stop a backup.
    async fn read_time_rewinds(&self) -> ApiResult<(TimeRewinds, TimeFloors)> {
        read_core!(let ReadResponse::ClusterStatus(status) = self, ReadRequest::ClusterStatus);
        if !self.wait_for_map(status.map_version).await {
            return Err(ReadError::Unavailable.into());
        }
        let extension = &self.core.view.borrow().map.extension;
        Ok((extension.time_rewinds.clone(), extension.time_floors.clone()))
    }
}
