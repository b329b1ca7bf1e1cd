//! The checksummed objects of one cluster's backups.
//!
//! While a file system is unmounted, writes beneath its mount point still succeed. So a write counts only if the
//! location has the same `archive.json` before and after it as when it was opened. A command that ran before the mount
//! leaves a second archive beneath the mount point, and only the mounts show which of the two is the real one.

use std::os::unix::fs::MetadataExt;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use folkring_wire::build::get_supported_versions;
use folkring_wire::version::ClusterVersion;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64;

use crate::source::{Source, VersionRaised};
use crate::store::{Store, StoreError, read_mount_depth};

const IDENTITY_NAME: &str = "archive.json";
const CHECKSUM_FIELD: &str = "checksum";
/// A backup raises the version of an archive that it continues, so that no older release misreads the new objects.
const MIN_FORMAT_VERSION: u8 = 2;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Identity {
    format_version: u8,
    cluster_id: String,
    /// The object's modification time, which tells two archives of one cluster apart.
    #[serde(skip)]
    written_at: Option<SystemTime>,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "{IDENTITY_NAME} in {location} is missing or was replaced; is its file system mounted? If so, restart this command"
)]
pub(crate) struct ArchiveAbsent {
    location: String,
}

#[derive(Clone)]
pub struct Archive {
    store: Store,
    location: String,
    identity: Identity,
    /// See [`read_mount_depth`]. It is read before `identity`, so a concurrent mount makes it too low and not too high.
    mount_depth: Option<usize>,
    /// See [`read_file_id`].
    file_id: Option<FileId>,
}

#[derive(Clone, Copy, PartialEq)]
struct FileId {
    device: u64,
    inode: u64,
    /// Without it, the id can also be that of a later file, which reuses the inode.
    created_at: Option<SystemTime>,
}

/// Returns a checksum followed by the compressed encoding of `value`.
pub(crate) fn encode_object(value: &impl Serialize) -> Bytes {
    let compressed = lz4_flex::block::compress_prepend_size(&folkring_wire::codec::encode_value(value));
    [&xxh3_64(&compressed).to_le_bytes()[..], &compressed].concat().into()
}

fn decode_object<T: DeserializeOwned>(object: &[u8]) -> Result<T> {
    let (checksum, compressed) = object.split_first_chunk().context("the object is truncated")?;
    ensure!(u64::from_le_bytes(*checksum) == xxh3_64(compressed), "the checksum does not match");
    Ok(postcard::from_bytes(&lz4_flex::block::decompress_size_prepended(compressed)?)?)
}

fn compute_json_checksum(json: &mut Value) -> Value {
    json.sort_all_objects();
    format!("{:016x}", xxh3_64(json.to_string().as_bytes())).into()
}

/// Returns the fields of `value` and a checksum of them as a JSON object.
pub(crate) fn encode_json(value: &impl Serialize) -> Result<Bytes> {
    let mut json = serde_json::to_value(value)?;
    json[CHECKSUM_FIELD] = compute_json_checksum(&mut json);
    Ok(serde_json::to_vec_pretty(&json)?.into())
}

/// The objects of releases 0.1.0 and 0.2.0 have no checksum.
fn decode_json<T: DeserializeOwned>(object: &[u8]) -> Result<T> {
    let mut json: Value = serde_json::from_slice(object)?;
    if let Some(expected) = json.as_object_mut().and_then(|fields| fields.remove(CHECKSUM_FIELD)) {
        ensure!(compute_json_checksum(&mut json) == expected, "the checksum does not match");
    }
    Ok(serde_json::from_value(json)?)
}

fn open_store(location: &str, should_create: bool) -> Result<Store> {
    Store::open(location, should_create).with_context(|| format!("cannot open {location}"))
}

async fn read_identity(store: &Store, location: &str) -> Result<Option<Identity>> {
    let describe_read = || format!("cannot read {IDENTITY_NAME} in {location}");
    let (contents, written_at) = match store.read_object_with_time(IDENTITY_NAME).await {
        Err(error) if error.is_not_found() => return Ok(None),
        result => result.with_context(describe_read)?,
    };
    let identity: Identity = serde_json::from_slice(&contents).with_context(describe_read)?;
    let version = identity.format_version;
    ensure!(
        version >= MIN_FORMAT_VERSION,
        "{location} has format_version {version}, which no release has written"
    );
    (get_supported_versions().check_stored_version(ClusterVersion::from_backup_format(version)))
        .with_context(|| format!("{location} has format_version {version}"))?;
    Ok(Some(Identity { written_at: Some(written_at), ..identity }))
}

/// The id of the file that `identity` was read from. `None` in a bucket, or if the file has changed since.
async fn read_file_id(location: &str, identity: &Identity) -> Option<FileId> {
    let path = std::path::Path::new(location).join(IDENTITY_NAME);
    let metadata = tokio::task::spawn_blocking(move || path.metadata()).await.ok()?.ok()?;
    let file_id =
        FileId { device: metadata.dev(), inode: metadata.ino(), created_at: metadata.created().ok() };
    (metadata.modified().ok() == identity.written_at).then_some(file_id)
}

/// A relative path would stay in the working directory after a mount has covered that.
fn resolve_location(location: &str) -> Result<String> {
    if location.contains("://") {
        return Ok(location.to_owned());
    }
    let path =
        std::path::absolute(location).with_context(|| format!("location {location:?} is not a path"))?;
    path.into_os_string().into_string().map_err(|path| anyhow::anyhow!("the path {path:?} is not UTF-8"))
}

impl Archive {
    /// Opens an archive that a backup has written. `location` is a directory or `s3://BUCKET/PREFIX`.
    pub async fn open_existing(location: &str) -> Result<Self> {
        let location = &resolve_location(location)?;
        let (store, mount_depth) = (open_store(location, false)?, read_mount_depth(location).await?);
        let identity = read_identity(&store, location)
            .await?
            .with_context(|| format!("{location} contains no backup"))?;
        let file_id = read_file_id(location, &identity).await;
        Ok(Self { store, location: location.to_owned(), identity, mount_depth, file_id })
    }

    /// Opens or creates the archive of one cluster. Another cluster's revisions would be mistaken for its own.
    pub async fn open_for_source(location: &str, source: &Source) -> Result<Self> {
        Self::open_with_format(location, &source.cluster_id, source.cluster_version.backup_format()).await
    }

    /// Like [`Self::open_for_source`], for a cluster of this build's newest version.
    pub async fn open_for_cluster(location: &str, cluster_id: &str) -> Result<Self> {
        Self::open_with_format(location, cluster_id, get_supported_versions().newest.backup_format()).await
    }

    async fn open_with_format(location: &str, cluster_id: &str, format_version: u8) -> Result<Self> {
        let location = &resolve_location(location)?;
        let store = open_store(location, true)?;
        let identity = Identity { format_version, cluster_id: cluster_id.to_owned(), written_at: None };
        let contents = Bytes::from(serde_json::to_vec(&identity)?);
        // A concurrent backup would notice an overwrite, but not all storage can create an object conditionally.
        let must_overwrite = match read_identity(&store, location).await? {
            Some(stored) => stored.cluster_id == cluster_id && stored.format_version < format_version,
            None => store.create_object(IDENTITY_NAME, contents.clone()).await.is_err(),
        };
        if must_overwrite {
            let result = store.write_object(IDENTITY_NAME, contents).await;
            result.with_context(|| format!("cannot write {IDENTITY_NAME} in {location}"))?;
        }
        Self { store, location: location.to_owned(), identity, mount_depth: None, file_id: None }
            .reopen_location()
            .await
    }

    /// Switches to an archive that was mounted over this one, or that replaced it in a bucket, and accepts a new modification
    /// time of the same `archive.json`. Fails with [`ArchiveAbsent`] for any other archive, which an unmount may have uncovered.
    pub async fn switch_to_mounted_archive(&mut self) -> Result<()> {
        let current = self.reopen_location().await?;
        // Another backup has noticed a finalization first.
        ensure!(current.cluster_version() <= self.cluster_version(), VersionRaised);
        // A file system that is mounted again can have another device number.
        let is_same_archive =
            current.identity == self.identity || current.file_id.is_some() && current.file_id == self.file_id;
        if is_same_archive {
            (self.identity, self.file_id) = (current.identity, current.file_id.or(self.file_id));
        } else if current.mount_depth.is_none() || current.mount_depth > self.mount_depth {
            *self = current;
        }
        self.check_presence().await
    }

    /// Returns the archive of the same cluster that is now at the location. It never creates one.
    async fn reopen_location(&self) -> Result<Self> {
        let (location, cluster_id) = (&self.location, &self.identity.cluster_id);
        let mount_depth = read_mount_depth(location).await?;
        let identity = read_identity(&self.store, location).await?;
        let identity = identity.ok_or_else(|| ArchiveAbsent { location: location.clone() })?;
        ensure!(
            identity.cluster_id == *cluster_id,
            "{location} holds backups of cluster {}, not of cluster {cluster_id}; use another location",
            identity.cluster_id
        );
        let file_id = read_file_id(location, &identity).await;
        Ok(Self { identity, mount_depth, file_id, ..self.clone() })
    }

    /// That of its newest data.
    pub fn cluster_version(&self) -> ClusterVersion {
        ClusterVersion::from_backup_format(self.identity.format_version)
    }

    pub fn get_cluster_id(&self) -> &str {
        &self.identity.cluster_id
    }

    /// Fails with [`ArchiveAbsent`] unless the location still has the archive that was opened.
    pub(crate) async fn check_presence(&self) -> Result<()> {
        let is_present = match read_identity(&self.store, &self.location).await? {
            Some(identity) if identity == self.identity => true,
            Some(identity) if self.file_id.is_some_and(|file_id| file_id.created_at.is_some()) => {
                read_file_id(&self.location, &identity).await == self.file_id
                    && self.identity == Identity { written_at: self.identity.written_at, ..identity }
            }
            _ => false,
        };
        ensure!(is_present, ArchiveAbsent { location: self.location.clone() });
        Ok(())
    }

    async fn run_read<T>(&self, name: &str, read: impl Future<Output = Result<T>>) -> Result<T> {
        let error = match read.await {
            Ok(value) => return Ok(value),
            Err(error) => error,
        };
        if crate::end::is_damage(&error) {
            self.check_presence().await?;
        }
        Err(error.context(format!("cannot read {name} in {}", self.location)))
    }

    async fn run_write<T>(
        &self,
        name: &str,
        write: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T> {
        self.check_presence().await?;
        let result = write.await;
        self.check_presence().await?;
        result.with_context(|| format!("cannot write {name} in {}", self.location))
    }

    pub(crate) async fn write_bytes(&self, name: &str, contents: Bytes) -> Result<()> {
        self.run_write(name, self.store.write_object(name, contents)).await
    }

    /// Returns `false`, and changes nothing, if the object exists.
    pub(crate) async fn create_object(&self, name: &str, contents: Bytes) -> Result<bool> {
        self.run_write(name, self.store.create_object(name, contents)).await
    }

    pub(crate) async fn delete_object(&self, name: &str) -> Result<()> {
        let result = self.store.delete_object(name).await;
        result.with_context(|| format!("cannot delete {name} in {}", self.location))
    }

    /// Has the timeout of small objects, because a follower copies no log while it waits.
    pub(crate) async fn read_json<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        let read = async { decode_json(&self.store.read_object_with_time(name).await?.0) };
        self.run_read(name, read).await
    }

    pub(crate) async fn read_object<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        let read = async { decode_object(&self.store.read_object(name).await?) };
        self.run_read(name, read).await
    }

    pub(crate) async fn list_names(&self, prefix: &str) -> Result<Vec<String>> {
        let result = self.store.list_names(prefix).await;
        // A missing directory has an empty listing.
        self.check_presence().await?;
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

    #[test]
    fn no_bit_flip_changes_a_decoded_manifest() {
        let expected = serde_json::json!({
            "revision": 9, "offer_count": 1, "state_hash": u64::MAX, "byte_count": 2, "parts": ["a"],
            "earlier_segments": [{ "revision": 4, "slots": { "start": 128, "end": 256 }, "parts": ["b"] }],
            "log_ranges": [{ "after_revision": 4, "last_revision": 9 }], "has_end_record": true,
        });
        let decode_manifest = |object: &[u8]| {
            decode_json::<crate::Manifest>(object).map(|manifest| serde_json::json!(manifest))
        };
        assert_eq!(decode_manifest(expected.to_string().as_bytes()).unwrap(), expected);
        let object = encode_json(&expected).unwrap();
        assert_eq!(decode_manifest(&object).unwrap(), expected);
        for bit_index in 0..object.len() * 8 {
            let mut changed = object.to_vec();
            changed[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(decode_manifest(&changed).ok().is_none_or(|json| json == expected), "bit {bit_index}");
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

    #[tokio::test]
    async fn writes_nothing_while_its_directory_is_missing_empty_or_another_archive() {
        let directory = tempfile::tempdir().unwrap();
        let [path, unmounted] = ["archive", "unmounted"].map(|name| directory.path().join(name));
        let archive = Archive::open_for_cluster(path.to_str().unwrap(), "cluster").await.unwrap();
        let assert_write_fails = async || {
            let error = archive.write_bytes("log/object", "contents".into()).await.unwrap_err();
            assert!(error.is::<ArchiveAbsent>() && !path.join("log").exists(), "{error:#}");
        };
        std::fs::rename(&path, &unmounted).unwrap();
        assert_write_fails().await;
        std::fs::create_dir(&path).unwrap();
        assert_write_fails().await;
        std::fs::copy(unmounted.join(IDENTITY_NAME), path.join(IDENTITY_NAME)).unwrap();
        std::fs::File::open(path.join(IDENTITY_NAME)).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        assert_write_fails().await;
        std::fs::remove_dir_all(&path).and_then(|()| std::fs::rename(&unmounted, &path)).unwrap();
        archive.write_bytes("log/object", "contents".into()).await.unwrap();
    }

    #[tokio::test]
    async fn switches_only_to_an_archive_on_a_deeper_mount() {
        let directory = tempfile::tempdir().unwrap();
        let archive = Archive::open_for_cluster(directory.path().to_str().unwrap(), "cluster").await.unwrap();
        let [path, copy] = [IDENTITY_NAME, "copy"].map(|name| directory.path().join(name));
        std::fs::copy(&path, &copy).and_then(|_| std::fs::rename(&copy, &path)).unwrap();
        std::fs::File::open(path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        let depth = archive.mount_depth.unwrap();
        for (previous_depth, expected) in [(depth - 1, true), (depth, false), (depth + 1, false)] {
            let mut previous = Archive { mount_depth: Some(previous_depth), ..archive.clone() };
            assert_eq!(previous.switch_to_mounted_archive().await.is_ok(), expected);
            assert_eq!(previous.write_bytes("log/object", "contents".into()).await.is_ok(), expected);
        }
    }

    #[tokio::test]
    async fn resumes_after_the_modification_time_of_its_identity_has_changed() {
        let directory = tempfile::tempdir().unwrap();
        let mut archive =
            Archive::open_for_cluster(directory.path().to_str().unwrap(), "cluster").await.unwrap();
        let identity_file = std::fs::File::open(directory.path().join(IDENTITY_NAME)).unwrap();
        for time_s in [1, 2] {
            identity_file
                .set_modified(SystemTime::UNIX_EPOCH + std::time::Duration::from_secs(time_s))
                .unwrap();
            archive.switch_to_mounted_archive().await.unwrap();
            archive.write_bytes("log/object", "contents".into()).await.unwrap();
        }
    }

    #[tokio::test]
    async fn write_succeeds_after_a_touch_of_the_identity_but_not_after_its_replacement() {
        let directory = tempfile::tempdir().unwrap();
        let archive = Archive::open_for_cluster(directory.path().to_str().unwrap(), "cluster").await.unwrap();
        let path = directory.path().join(IDENTITY_NAME);
        std::fs::File::open(&path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        let has_creation_time = path.metadata().unwrap().created().is_ok();
        assert_eq!(archive.write_bytes("log/object", "contents".into()).await.is_ok(), has_creation_time);
        // The new file can get the same inode. Creation times have a resolution of up to 10 ms.
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        let contents = std::fs::read_to_string(&path).unwrap();
        std::fs::write(&path, contents.replace("\"cluster\"", "\"other\"")).unwrap();
        assert!(archive.check_presence().await.is_err(), "another cluster's identity was accepted");
        std::fs::remove_file(&path).and_then(|()| std::fs::write(&path, contents)).unwrap();
        assert!(
            archive.write_bytes("log/object", "contents".into()).await.unwrap_err().is::<ArchiveAbsent>()
        );
    }

    #[tokio::test]
    async fn missing_object_is_damage_only_while_the_archive_is_present() {
        let directory = tempfile::tempdir().unwrap();
        let archive = Archive::open_for_cluster(directory.path().to_str().unwrap(), "cluster").await.unwrap();
        for is_present in [true, false] {
            if !is_present {
                std::fs::remove_file(directory.path().join(IDENTITY_NAME)).unwrap();
            }
            for result in [archive.read_object::<u8>("log/object").await, archive.read_json("end.json").await]
            {
                assert_eq!(crate::end::is_damage(&result.unwrap_err()), is_present);
            }
            assert_eq!(archive.list_names("log").await.is_ok(), is_present);
        }
    }

    #[tokio::test]
    async fn new_or_continued_archive_has_the_format_of_the_newest_cluster_version() {
        let directory = tempfile::tempdir().unwrap();
        let open_version = async || {
            let archive = Archive::open_for_cluster(directory.path().to_str().unwrap(), "cluster").await;
            archive.ok().map(|archive| archive.identity.format_version)
        };
        assert_eq!(open_version().await, Some(6));
        for (version, expected) in [(1, None), (2, Some(6)), (4, Some(6)), (5, Some(6)), (7, None)] {
            let identity = serde_json::json!({ "format_version": version, "cluster_id": "cluster" });
            std::fs::write(directory.path().join(IDENTITY_NAME), identity.to_string()).unwrap();
            assert_eq!(open_version().await, expected);
        }
    }

    #[tokio::test]
    async fn read_of_the_end_record_has_the_timeout_of_small_objects() {
        let directory = tempfile::tempdir().unwrap();
        let archive = Archive::open_for_cluster(directory.path().to_str().unwrap(), "cluster").await.unwrap();
        let (store, _listener) = crate::store::tests::open_unresponsive_store().await;
        let archive = Archive { store, ..archive };
        let result = tokio::time::timeout(std::time::Duration::from_secs(30), archive.read_end()).await;
        let error = result.expect("the read ignores the request timeout").unwrap_err();
        assert!(error.downcast_ref().is_some_and(StoreError::is_transient), "{error:#}");
    }
}
