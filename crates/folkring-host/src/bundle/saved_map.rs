//! The cluster map in a bundle or a data directory, stored as one checksummed frame.
//!
//! Storage format 2 has the map in the file `map`, formats 3 and 4 in `map-3`, and format 5 in `map-5`. An upgrade leaves `map-3`
//! as it is, because the previous command line reads the endpoints from it and cannot decode a later map.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use folkring_wire::ClusterMap;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::files::{open_private_file, remove_file, write_file};
use crate::transport::frame::{FrameWriter, decode_frames};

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

impl SavedMap {
    pub fn read(directory: &Path) -> Result<Self> {
        let mut paths = [FILE_NAME, FORMAT_3_FILE_NAME].map(|name| directory.join(name)).into_iter();
        let path = paths.find(|path| path.exists()).unwrap_or_else(|| directory.join(FILE_NAME));
        if !path.exists()
            && let Ok(saved) = Self::read_file(&directory.join(FORMAT_2_FILE_NAME))
        {
            return Ok(saved);
        }
        Self::read_file(&path)
    }

    fn read_file(path: &Path) -> Result<Self> {
        let saved = read_frame(path)?;
        ensure!(!saved.map.shards.is_empty(), "{} has no shards", path.display());
        Ok(saved)
    }

    pub fn remove_files(directory: &Path) -> Result<()> {
        [FORMAT_2_FILE_NAME, FORMAT_3_FILE_NAME, FILE_NAME]
            .iter()
            .try_for_each(|name| remove_file(&directory.join(name)))
    }

    /// Stores this map unless `directory` holds one that is as new. Returns whether it was stored.
    pub fn write_if_newer(&self, directory: &Path) -> Result<bool> {
        let format_2_path = directory.join(FORMAT_2_FILE_NAME);
        let is_newer = || {
            Self::read(directory).ok().is_none_or(|old| {
                old.map.version < self.map.version
                    || (old.map.version == self.map.version && Self::read_file(&format_2_path).is_ok())
            })
        };
        if !is_newer() {
            return Ok(false);
        }
        let lock = open_private_file(&directory.join("map.lock"))?;
        lock.lock()?;
        if !is_newer() {
            return Ok(false);
        }
        write_frame(&directory.join(FILE_NAME), self)?;
        if Self::read_file(&format_2_path).is_ok() {
            write_frame(&format_2_path, &(Uuid::nil(), EMPTY_FORMAT_2_MAP))?;
        }
        Ok(true)
    }
}

fn read_frame(path: &Path) -> Result<SavedMap> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut saved = None;
    decode_frames(&bytes, |value| saved = Some(value))
        .with_context(|| format!("invalid file {}", path.display()))?;
    saved.with_context(|| format!("{} is truncated", path.display()))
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
        assert_eq!(read_frame(&old_path).unwrap().map.version, 7);
    }
}
