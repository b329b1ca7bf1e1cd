//! The cluster map in a bundle or a data directory, stored as one checksummed frame.
//!
//! Release 0.1.0 reads the file `map`. Its client commands must still find the gateways there, but its supervisor must not
//! start nodes, which would mistake converted files for damaged ones. So the map is now in `map-3`, and `map` becomes a
//! *gateway list*: a map of format 2 without any other node. In a data directory it names the nil cluster id, so that
//! supervisor refuses the directory as another cluster's before it changes anything.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use folkring_protocol::{ClusterMap, Role};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::files::{open_private_file, remove_file, write_file};
use crate::transport::frame::{FrameWriter, decode_frames};

const FILE_NAME: &str = "map-3";
const FORMAT_2_FILE_NAME: &str = "map";
/// The empty fields after `nodes` in a map of format 2, from `next_node_id` to `is_growth_pending`. With a `next_node_id` of
/// 0, no supervisor takes a node that is absent from the list for a removed one.
const FORMAT_2_EMPTY_FIELDS: [u8; 9] = [0; 9];

#[derive(Deserialize, Serialize)]
pub struct SavedMap {
    pub cluster_id: Uuid,
    pub map: Arc<ClusterMap>,
}

impl SavedMap {
    pub fn read(directory: &Path) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        if !path.exists()
            && let Ok(saved) = Self::read_file(&directory.join(FORMAT_2_FILE_NAME))
        {
            return Ok(saved);
        }
        Self::read_file(&path)
    }

    fn read_file(path: &Path) -> Result<Self> {
        let saved = read_frame(path)?;
        ensure!(!saved.map.shards.is_empty(), "{} lists only gateways", path.display());
        Ok(saved)
    }

    /// Stores this map unless the bundle in `directory` holds one that is as new. Returns whether it was stored.
    pub fn write_to_bundle(&self, directory: &Path) -> Result<bool> {
        self.write_files(directory, self.cluster_id)
    }

    /// Like [`Self::write_to_bundle`], for a machine's data directory.
    pub fn write_if_newer(&self, data_directory: &Path) -> Result<bool> {
        self.write_files(data_directory, Uuid::nil())
    }

    pub fn remove_files(directory: &Path) -> Result<()> {
        [FORMAT_2_FILE_NAME, FILE_NAME].iter().try_for_each(|name| remove_file(&directory.join(name)))
    }

    fn write_files(&self, directory: &Path, format_2_cluster_id: Uuid) -> Result<bool> {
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
        let (map, mut gateways) = (&self.map, self.map.nodes.clone());
        gateways.retain(|_, spec| spec.role == Role::Gateway);
        let fields = (map.version, map.epoch, map.is_local, &map.machines, gateways, FORMAT_2_EMPTY_FIELDS);
        write_frame(&format_2_path, &(format_2_cluster_id, fields))?;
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
