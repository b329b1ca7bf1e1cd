//! Stores the cluster map outside the disk lanes, so that it neither delays the log nor waits behind a checkpoint.

use std::path::PathBuf;
use std::sync::Arc;

use folkring_host::bundle::SavedMap;
use folkring_host::machine::RELOAD_SIGNAL;
use folkring_role::Context;
use folkring_wire::ClusterMap;
use folkring_wire::build::get_supported_versions;
use folkring_wire::version::Finalization;
use tokio::sync::watch;
use uuid::Uuid;

use crate::event_loop::signal_supervisor;

pub struct MapWriter {
    data_directory: PathBuf,
    cluster_id: Uuid,
    /// The last attempt whose promise is durable.
    promise: watch::Sender<Option<Finalization>>,
}

impl MapWriter {
    pub fn new(data_directory: PathBuf, cluster_id: Uuid) -> Self {
        Self { data_directory, cluster_id, promise: watch::Sender::default() }
    }

    pub fn save_map(&self, map: Arc<ClusterMap>) {
        let (saved, directory) = (SavedMap { cluster_id: self.cluster_id, map }, self.data_directory.clone());
        let promise = self.promise.clone();
        tokio::task::spawn_blocking(move || match saved.write_with_promise(&directory) {
            Ok(is_written) => {
                if let Some(attempt) = saved.map.find_supported_finalization(get_supported_versions()) {
                    promise.send_replace(Some(attempt));
                }
                if is_written {
                    signal_supervisor(RELOAD_SIGNAL);
                }
            }
            Err(error) => tracing::warn!(error = format!("{error:#}"), "cannot save the cluster map"),
        });
    }

    /// Call it periodically. It stores a promise that is missing because the process has restarted or a write has failed.
    pub fn update_promise(&self, context: &mut Context) {
        context.promise = *self.promise.borrow();
        let attempt = context.map().find_supported_finalization(context.supported_versions);
        if attempt.is_some() && attempt != context.promise {
            self.save_map(context.map().clone());
        }
    }
}
