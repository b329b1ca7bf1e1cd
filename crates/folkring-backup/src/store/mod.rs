//! Whole objects in a directory or under an S3 prefix, and which of their errors a retry can resolve.

mod history_archive;
#[cfg(test)]
mod minio_tests;
mod mounts;
mod resolver;
#[cfg(test)]
pub(crate) mod tests;

use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Result, ensure};
use bytes::Bytes;
use folkring_storage::RealFileSystem;
use futures::TryStreamExt;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, PutMode};
use rustix::fs::Mode;

pub use self::history_archive::HistoryArchive;
use self::resolver::create_bucket_builder;

const MAX_SMALL_OBJECT_BYTES: usize = 1 << 20;
/// The library's timeout, 30 s by default, includes the transfer. With this one, four snapshot parts and a log
/// object of the largest size can share 1 Mbit/s.
const LARGE_OBJECT_TIMEOUT: &str = "15m";

/// Hides the error's causes, which its message already repeats.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct StoreError(object_store::Error);

impl StoreError {
    /// Whether only the object is missing. S3 reports a missing bucket with the same status.
    pub fn is_not_found(&self) -> bool {
        matches!(self.0, object_store::Error::NotFound { .. }) && !self.to_string().contains("NoSuchBucket")
    }

    pub fn is_transient(&self) -> bool {
        match &self.0 {
            // The library's name for status 409, with which S3 asks for a retry.
            object_store::Error::AlreadyExists { .. } => true,
            // S3 reports an expired session token with status 400, and only a new process can get another.
            object_store::Error::Generic { .. } => !self.to_string().contains("ExpiredToken"),
            _ => false,
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Store {
    /// Detects a hung connection before the cluster discards the log that waits to be written.
    small_objects: Arc<dyn ObjectStore>,
    large_objects: Arc<dyn ObjectStore>,
    /// Reuses no connection. MinIO resets one after it has refused a conditional write, and the library repeats neither
    /// such a write nor a deletion that meets the reset.
    conditional_writes: Arc<dyn ObjectStore>,
}

impl Store {
    /// `location` is a directory or `s3://BUCKET/PREFIX`. A directory sets the process's umask to 077.
    pub fn open(location: &str, should_create: bool) -> Result<Self> {
        match location.strip_prefix("s3://") {
            Some(bucket_and_prefix) => Self::open_bucket(create_bucket_builder(), bucket_and_prefix),
            None => Self::open_directory(location, should_create),
        }
    }

    fn open_bucket(builder: AmazonS3Builder, bucket_and_prefix: &str) -> Result<Self> {
        let (bucket, prefix) = bucket_and_prefix.split_once('/').unwrap_or((bucket_and_prefix, ""));
        ensure!(!bucket.is_empty(), "the bucket name is missing");
        // Without keys the library would wait for a cloud metadata service.
        ensure!(
            builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_some(),
            "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and AWS_ENDPOINT for a service other than Amazon S3"
        );
        validate_endpoint(&builder)?;
        // This fails only if a provider is already installed.
        #[allow(deprecated, reason = "ring builds with only a C compiler")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let build_store = |builder: AmazonS3Builder| -> Result<Arc<dyn ObjectStore>> {
            Ok(Arc::new(PrefixStore::new(builder.with_bucket_name(bucket).build()?, Path::parse(prefix)?)))
        };
        let timeout_key = AmazonS3ConfigKey::Client(ClientConfigKey::Timeout);
        let pool_key = AmazonS3ConfigKey::Client(ClientConfigKey::PoolMaxIdlePerHost);
        Ok(Self {
            small_objects: build_store(builder.clone())?,
            conditional_writes: build_store(builder.clone().with_config(pool_key, "0"))?,
            large_objects: build_store(builder.with_config(timeout_key, LARGE_OBJECT_TIMEOUT))?,
        })
    }

    fn open_directory(path: &str, should_create: bool) -> Result<Self> {
        ensure!(!path.contains("://"), "expected a directory or s3://BUCKET/PREFIX");
        // The objects hold every member's offers and fills, and the library has no option for a file's mode.
        rustix::process::umask(Mode::RWXG | Mode::RWXO);
        if should_create {
            // This creates the directory durably. The library syncs only the directories below it.
            RealFileSystem::open(path)?;
        }
        ensure!(std::path::Path::new(path).is_dir(), "no such directory");
        let store = Arc::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true));
        Ok(Self { small_objects: store.clone(), large_objects: store.clone(), conditional_writes: store })
    }

    /// The object appears whole or not at all.
    pub async fn write_object(&self, name: &str, contents: Bytes) -> Result<(), StoreError> {
        let store =
            if contents.len() <= MAX_SMALL_OBJECT_BYTES { &self.small_objects } else { &self.large_objects };
        store.put(&name.into(), contents.into()).await.map(drop).map_err(StoreError)
    }

    /// Returns `false` if the object exists. Of concurrent calls for one name, at most one returns `true`.
    pub async fn create_object(&self, name: &str, contents: Bytes) -> Result<bool, StoreError> {
        match self.conditional_writes.put_opts(&name.into(), contents.into(), PutMode::Create.into()).await {
            Ok(_) => Ok(true),
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            Err(error) => Err(StoreError(error)),
        }
    }

    pub async fn delete_object(&self, name: &str) -> Result<(), StoreError> {
        self.small_objects.delete(&name.into()).await.map_err(StoreError)
    }

    pub async fn read_object(&self, name: &str) -> Result<Bytes, StoreError> {
        async { self.large_objects.get(&name.into()).await?.bytes().await }.await.map_err(StoreError)
    }

    /// Returns the contents of a small object, and the time at which it was written.
    pub async fn read_object_with_time(&self, name: &str) -> Result<(Bytes, SystemTime), StoreError> {
        let response = self.small_objects.get(&name.into()).await.map_err(StoreError)?;
        let written_at = response.meta.last_modified.into();
        Ok((response.bytes().await.map_err(StoreError)?, written_at))
    }

    /// Returns the last path segment of each object under `prefix`, in no particular order.
    pub async fn list_names(&self, prefix: &str) -> Result<Vec<String>, StoreError> {
        let objects = self.small_objects.list(Some(&prefix.into()));
        let names = objects.map_ok(|object| object.location.filename().unwrap_or_default().to_owned());
        names.try_collect().await.map_err(StoreError)
    }
}

/// The number of mount points on the path to a directory, or `None` if `location` is in a bucket.
pub(crate) async fn read_mount_depth(location: &str) -> Result<Option<usize>> {
    if location.starts_with("s3://") {
        return Ok(None);
    }
    let directory = std::path::PathBuf::from(location);
    Ok(Some(tokio::task::spawn_blocking(move || mounts::count_mount_points(&directory)).await?))
}

/// The library reports these mistakes only at the first request, as "builder error" and "Invalid URI".
fn validate_endpoint(builder: &AmazonS3Builder) -> Result<()> {
    let Some(endpoint) = builder.get_config_value(&AmazonS3ConfigKey::Endpoint) else { return Ok(()) };
    if endpoint.starts_with("http://") {
        let allow_http = builder.get_config_value(&AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp));
        ensure!(
            allow_http.as_deref() != Some("false"),
            "AWS_ENDPOINT {endpoint} is not encrypted; use https://, or set AWS_ALLOW_HTTP=true"
        );
    } else {
        ensure!(endpoint.starts_with("https://"), "AWS_ENDPOINT {endpoint:?} must start with https://");
    }
    Ok(())
}
