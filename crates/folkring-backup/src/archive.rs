//! The checksummed objects of one cluster's backups.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::store::{Store, StoreError};

const IDENTITY_NAME: &str = "archive.json";
const FORMAT_VERSION: u32 = 3;
/// An archive keeps its version, so that release 0.1.0 can still restore the snapshots from before an upgrade.
const MIN_FORMAT_VERSION: u32 = 2;

#[derive(Serialize, Deserialize)]
struct Identity {
    format_version: u32,
    cluster_id: String,
}

#[derive(Clone)]
pub struct Archive {
    store: Store,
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
        let store = Store::open(location, should_create);
        Ok(Self {
            store: store.with_context(|| format!("cannot open {location}"))?,
            location: location.to_owned(),
        })
    }

    async fn read_identity(&self) -> Result<Option<Identity>> {
        let identity: Identity = match self.read_json(IDENTITY_NAME).await {
            Err(error) if error.downcast_ref().is_some_and(StoreError::is_not_found) => return Ok(None),
            result => result?,
        };
        let (location, version) = (&self.location, identity.format_version);
        ensure!(
            (MIN_FORMAT_VERSION..=FORMAT_VERSION).contains(&version),
            "{location} has format_version {version}; this release reads {MIN_FORMAT_VERSION} to {FORMAT_VERSION}"
        );
        Ok(Some(identity))
    }

    pub(crate) async fn write_bytes(&self, name: &str, contents: Bytes) -> Result<()> {
        let result = self.store.write_object(name, contents).await;
        result.with_context(|| format!("cannot write {name} in {}", self.location))
    }

    /// Returns `false`, and changes nothing, if the object exists.
    pub(crate) async fn create_object(&self, name: &str, contents: Bytes) -> Result<bool> {
        let result = self.store.create_object(name, contents).await;
        result.with_context(|| format!("cannot write {name} in {}", self.location))
    }

    pub(crate) async fn delete_object(&self, name: &str) -> Result<()> {
        let result = self.store.delete_object(name).await;
        result.with_context(|| format!("cannot delete {name} in {}", self.location))
    }

    async fn read_with<T>(&self, name: &str, decode: impl FnOnce(&[u8]) -> Result<T>) -> Result<T> {
        let result = async { decode(&self.store.read_object(name).await?) }.await;
        result.with_context(|| format!("cannot read {name} in {}", self.location))
    }

    pub(crate) async fn read_json<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        self.read_with(name, |contents| Ok(serde_json::from_slice(contents)?)).await
    }

    pub(crate) async fn read_object<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        self.read_with(name, decode_object).await
    }

    pub(crate) async fn list_names(&self, prefix: &str) -> Result<Vec<String>> {
        let result = self.store.list_names(prefix).await;
        result.with_context(|| format!("cannot list {prefix} in {}", self.location))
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
