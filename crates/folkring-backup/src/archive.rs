//! Checksummed objects in a directory or under an S3 prefix.

use std::os::unix::fs::DirBuilderExt;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const IDENTITY_NAME: &str = "archive.json";
const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Identity {
    format_version: u32,
    cluster_id: String,
}

/// Hides the error's causes, which its message already repeats.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct StoreError(pub object_store::Error);

#[derive(Clone)]
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    location: String,
}

/// Returns a checksum followed by the compressed encoding of `value`.
pub(crate) fn encode_object(value: &impl Serialize) -> Bytes {
    let compressed = lz4_flex::block::compress_prepend_size(&folkring_protocol::codec::encode_value(value));
    [&xxh3_64(&compressed).to_le_bytes()[..], &compressed].concat().into()
}

fn decode_object<T: DeserializeOwned>(object: &[u8]) -> Result<T> {
    let (checksum, compressed) = object.split_first_chunk().context("the object is truncated")?;
    ensure!(u64::from_le_bytes(*checksum) == xxh3_64(compressed), "the checksum does not match");
    Ok(postcard::from_bytes(&lz4_flex::block::decompress_size_prepended(compressed)?)?)
}

fn open_bucket(bucket_and_prefix: &str) -> Result<Arc<dyn ObjectStore>> {
    let (bucket, prefix) = bucket_and_prefix.split_once('/').unwrap_or((bucket_and_prefix, ""));
    ensure!(!bucket.is_empty(), "the bucket name is missing");
    let builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
    // Without keys the library would wait for a cloud metadata service.
    ensure!(
        builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_some(),
        "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and AWS_ENDPOINT for a service other than Amazon S3"
    );
    // This fails only if a provider is already installed.
    #[allow(deprecated, reason = "ring builds with only a C compiler")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    Ok(Arc::new(PrefixStore::new(builder.build()?, Path::parse(prefix)?)))
}

fn open_directory(path: &str, should_create: bool) -> Result<Arc<dyn ObjectStore>> {
    ensure!(!path.contains("://"), "expected a directory or s3://BUCKET/PREFIX");
    if should_create {
        std::fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    }
    ensure!(std::path::Path::new(path).is_dir(), "no such directory");
    Ok(Arc::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true)))
}

impl Archive {
    /// Opens an archive that a backup has written. `location` is a directory or `s3://BUCKET/PREFIX`.
    pub async fn open_existing(location: &str) -> Result<Self> {
        let archive = Self::new(location, false)?;
        archive.read_identity().await?.with_context(|| format!("{location} contains no backup"))?;
        Ok(archive)
    }

    /// Opens or creates the archive of one cluster. Another cluster's revisions would be mistaken for its own.
    pub async fn open_for_cluster(location: &str, cluster_id: &str) -> Result<Self> {
        let archive = Self::new(location, true)?;
        let Some(identity) = archive.read_identity().await? else {
            let identity = Identity { format_version: FORMAT_VERSION, cluster_id: cluster_id.to_owned() };
            archive.write_bytes(IDENTITY_NAME, serde_json::to_vec(&identity)?.into()).await?;
            return Ok(archive);
        };
        ensure!(
            identity.cluster_id == cluster_id,
            "{location} holds backups of cluster {}, not of cluster {cluster_id}; use another location",
            identity.cluster_id
        );
        Ok(archive)
    }

    fn new(location: &str, should_create: bool) -> Result<Self> {
        let store = match location.strip_prefix("s3://") {
            Some(bucket_and_prefix) => open_bucket(bucket_and_prefix),
            None => open_directory(location, should_create),
        };
        Ok(Self {
            store: store.with_context(|| format!("cannot open {location}"))?,
            location: location.to_owned(),
        })
    }

    async fn read_identity(&self) -> Result<Option<Identity>> {
        let identity: Identity = match self.read_json(IDENTITY_NAME).await {
            Err(error)
                if matches!(error.downcast_ref(), Some(StoreError(object_store::Error::NotFound { .. }))) =>
            {
                return Ok(None);
            }
            result => result?,
        };
        let (location, version) = (&self.location, identity.format_version);
        ensure!(
            version == FORMAT_VERSION,
            "{location} has format_version {version}; this release reads {FORMAT_VERSION}"
        );
        Ok(Some(identity))
    }

    /// The object appears whole or not at all.
    pub(crate) async fn write_bytes(&self, name: &str, contents: Bytes) -> Result<()> {
        let result = self.store.put(&name.into(), contents.into()).await;
        result
            .map(drop)
            .map_err(StoreError)
            .with_context(|| format!("cannot write {name} in {}", self.location))
    }

    async fn read_with<T>(&self, name: &str, decode: impl FnOnce(&[u8]) -> Result<T>) -> Result<T> {
        let contents = async { self.store.get(&name.into()).await?.bytes().await }.await;
        let result =
            contents.map_err(|error| StoreError(error).into()).and_then(|contents| decode(&contents));
        result.with_context(|| format!("cannot read {name} in {}", self.location))
    }

    pub(crate) async fn read_json<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        self.read_with(name, |contents| Ok(serde_json::from_slice(contents)?)).await
    }

    pub(crate) async fn read_object<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        self.read_with(name, decode_object).await
    }

    /// Returns the last path segment of each object under `prefix`, in no particular order.
    pub(crate) async fn list_names(&self, prefix: &str) -> Result<Vec<String>> {
        let names = self
            .store
            .list(Some(&prefix.into()))
            .map_ok(|object| object.location.filename().unwrap_or_default().to_owned());
        names
            .try_collect()
            .await
            .map_err(StoreError)
            .with_context(|| format!("cannot list {prefix} in {}", self.location))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detects_every_changed_byte_and_truncation() {
        let object = encode_object(&vec![7_u64; 100]);
        assert_eq!(decode_object::<Vec<u64>>(&object).unwrap(), [7; 100]);
        for index in 0..object.len() {
            let mut changed = object.to_vec();
            changed[index] ^= 1;
            assert!(decode_object::<Vec<u64>>(&changed).is_err());
            assert!(decode_object::<Vec<u64>>(&object[..index]).is_err());
        }
    }

    #[tokio::test]
    async fn belongs_to_one_cluster() {
        let directory = tempfile::tempdir().unwrap();
        let location = directory.path().to_str().unwrap();
        assert!(Archive::open_existing(location).await.is_err());
        assert!(Archive::open_for_cluster(location, "first").await.is_ok());
        assert!(Archive::open_for_cluster(location, "second").await.is_err());
        assert!(Archive::open_for_cluster(location, "first").await.is_ok());
    }
}
