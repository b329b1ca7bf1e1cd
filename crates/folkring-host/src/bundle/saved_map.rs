//! The cluster map in a bundle or a data directory, stored as one checksummed frame.
//!
//! Storage format 2 has the map in the file `map`, formats 3 and 4 in `map-3`, and format 5 in `map-5`. An upgrade leaves `map-3`
//! as it is, because the previous command line reads the endpoints from it and cannot decode a later map.
//!
//! `map-5` begins with a [`Requirement`], so it also guards its directory against a build that is too old. Later releases keep that name.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use folkring_wire::ClusterMap;
use folkring_wire::build::get_supported_versions;
use folkring_wire::version::{ClusterVersion, UnsupportedVersion};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::files::{open_private_file, remove_file, write_file};
use crate::transport::frame::{FrameWriter, take_payload};

const FILE_NAME: &str = "map-5";
const FORMAT_3_FILE_NAME: &str = "map-3";
const FORMAT_2_FILE_NAME: &str = "map";
/// Replaces a map of format 2, with the nil cluster id. A server of that format then refuses the directory as another
/// cluster's, instead of mistaking the converted files for damaged ones and discarding them.
const EMPTY_FORMAT_2_MAP: [u8; 14] = [0; 14];

#[derive(Deserialize, Serialize)]
pub struct SavedMap {
    pub cluster_id: Uuid,
    pub map: Arc<ClusterMap>,
}

/// The versions that a build must support to use the directory. Every release must decode it, so its layout never changes.
#[derive(Clone, Copy, Default, Deserialize, Serialize)]
struct Requirement {
    cluster_version: ClusterVersion,
    /// See [`folkring_wire::version::Finalization`].
    promised_version: Option<ClusterVersion>,
}

impl Requirement {
    fn check_build(self) -> Result<()> {
        let supported = get_supported_versions();
        supported.check_stored_version(self.cluster_version)?;
        supported.check_stored_version(self.promised_version.unwrap_or_default()).context(
            "`folkring cluster finalize-upgrade` was running when this machine stopped; start it with the newer release, \
             and roll back only if `folkring cluster status` then still shows the old cluster version",
        )
    }
}

impl SavedMap {
    /// The error is an [`UnsupportedVersion`] if this build is too old for `directory`.
    pub fn read(directory: &Path) -> Result<Self> {
        Ok(read_newest_file(directory)?.1)
    }

    pub fn remove_files(directory: &Path) -> Result<()> {
        [FORMAT_2_FILE_NAME, FORMAT_3_FILE_NAME, FILE_NAME]
            .iter()
            .try_for_each(|name| remove_file(&directory.join(name)))
    }

    /// Stores this map unless the bundle `directory` holds one that is as new. Returns whether it was stored.
    pub fn write_if_newer(&self, directory: &Path) -> Result<bool> {
        self.write_with_requirement(directory, None)
    }

    /// Like [`Self::write_if_newer`], for a machine's data directory. It also stores the promise for the map's finalization if this
    /// build supports that, and releases any earlier one.
    pub fn write_with_promise(&self, data_directory: &Path) -> Result<bool> {
        let finalization = self.map.find_supported_finalization(get_supported_versions());
        self.write_with_requirement(data_directory, finalization.map(|finalization| finalization.version))
    }

    fn write_with_requirement(
        &self,
        directory: &Path,
        promised_version: Option<ClusterVersion>,
    ) -> Result<bool> {
        let has_format_2_map = || read_file(directory, FORMAT_2_FILE_NAME).is_ok();
        let is_newer = || match read_newest_file(directory) {
            Ok((old_requirement, old)) if old.map.version == self.map.version => {
                Ok(old_requirement.promised_version < promised_version || has_format_2_map())
            }
            Ok((_, old)) => Ok(old.map.version < self.map.version),
            Err(error) if error.is::<UnsupportedVersion>() => Err(error),
            Err(_) => Ok(true),
        };
        // The lock's holder may not have synced its file yet, and a promise must be durable when this returns.
        if promised_version.is_none() && !is_newer()? {
            return Ok(false);
        }
        let lock = open_private_file(&directory.join("map.lock"))?;
        lock.lock()?;
        if !is_newer()? {
            return crate::files::sync_parent_directory(&directory.join(FILE_NAME)).map(|()| false);
        }
        let requirement = Requirement { cluster_version: self.map.cluster_version(), promised_version };
        write_frame(&directory.join(FILE_NAME), &(requirement, self))?;
        if has_format_2_map() {
            write_frame(&directory.join(FORMAT_2_FILE_NAME), &(Uuid::nil(), EMPTY_FORMAT_2_MAP))?;
        }
        Ok(true)
    }
}

fn read_newest_file(directory: &Path) -> Result<(Requirement, SavedMap)> {
    match [FILE_NAME, FORMAT_3_FILE_NAME].into_iter().find(|name| directory.join(name).exists()) {
        Some(name) => read_file(directory, name),
        None => read_file(directory, FORMAT_2_FILE_NAME).or_else(|_| read_file(directory, FILE_NAME)),
    }
}

fn read_file(directory: &Path, name: &str) -> Result<(Requirement, SavedMap)> {
    let path = directory.join(name);
    let describe_damage = || format!("invalid file {}", path.display());
    let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let payload = (take_payload(&mut &bytes[..]).with_context(describe_damage)?)
        .with_context(|| format!("{} is truncated", path.display()))?;
    let (requirement, payload) = match name {
        FILE_NAME => postcard::take_from_bytes(payload).with_context(describe_damage)?,
        _ => (Requirement::default(), payload),
    };
    requirement.check_build().with_context(|| format!("cannot use {}", directory.display()))?;
    let saved: SavedMap = postcard::from_bytes(payload).with_context(describe_damage)?;
    ensure!(!saved.map.shards.is_empty(), "{} has no shards", path.display());
    Ok((requirement, saved))
}

fn write_frame(path: &Path, value: &impl Serialize) -> Result<()> {
    let mut writer = FrameWriter::default();
    writer.push_message(value)?;
    write_file(path, writer.get_unwritten_bytes())
}

#[cfg(test)]
mod tests {
    use folkring_topology::plan_cluster;

    use super::*;

    #[test]
    fn newer_map_leaves_the_file_of_the_previous_release_unchanged() {
        let directory = tempfile::tempdir().unwrap();
        let map = plan_cluster(vec![Default::default(); 3], &Default::default()).unwrap();
        let create_saved_map = |version| SavedMap {
            cluster_id: Uuid::max(),
            map: Arc::new(ClusterMap { version, ..map.clone() }),
        };
        let old_path = directory.path().join("map-3");
        write_frame(&old_path, &create_saved_map(7)).unwrap();
        assert_eq!(
            [6, 8].map(|version| create_saved_map(version).write_if_newer(directory.path()).unwrap()),
            [false, true]
        );
        assert_eq!(SavedMap::read(directory.path()).unwrap().map.version, 8);
        assert_eq!(read_file(directory.path(), "map-3").unwrap().1.map.version, 7);
    }

    #[test]
    fn directory_of_a_newer_or_promised_version_is_refused_and_not_overwritten() {
        let newer = ClusterVersion(get_supported_versions().newest.0 + 1);
        let map = plan_cluster(vec![Default::default(); 3], &Default::default()).unwrap();
        let saved = SavedMap { cluster_id: Uuid::max(), map: Arc::new(map) };
        for requirement in [
            Requirement { cluster_version: newer, promised_version: None },
            Requirement { promised_version: Some(newer), ..Requirement::default() },
        ] {
            let directory = tempfile::tempdir().unwrap();
            write_frame(&directory.path().join(FILE_NAME), &(requirement, "an unknown layout")).unwrap();
            assert!(SavedMap::read(directory.path()).err().unwrap().is::<UnsupportedVersion>());
            assert!(saved.write_with_promise(directory.path()).unwrap_err().is::<UnsupportedVersion>());
            assert_eq!(directory.path().read_dir().unwrap().count(), 1);
        }
    }
}
