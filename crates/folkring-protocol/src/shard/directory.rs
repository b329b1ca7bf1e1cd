//! Generations of a replica's files.
//!
//! A rebuild writes a new generation beside the old one and activates it with one atomic write. Other
//! generations are removed only when the active one is current, or when the rebuild needs their space.

use std::io;
use std::sync::Arc;

use folkring_storage::{File, FileSystem, Result, read_atomic_file, write_atomic_file};

use super::Shard;
use super::replica::Generation;
use crate::ClusterMap;
use crate::codec::{decode_value, encode_value};

const ACTIVE_GENERATION_NAME: &str = "active-generation";
const MAP_NAME: &str = "cluster-map";

/// The files whose names begin with `gNUMBER.`.
#[derive(Debug)]
struct GenerationFileSystem {
    root: Arc<dyn FileSystem>,
    prefix: String,
}

impl GenerationFileSystem {
    fn add_prefix(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }
}

impl FileSystem for GenerationFileSystem {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.root.create_file(&self.add_prefix(name))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.root.open_file(&self.add_prefix(name))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.root.rename_file(&self.add_prefix(old_name), &self.add_prefix(new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.root.remove_file(&self.add_prefix(name))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let names = self.root.list_files()?;
        Ok(names.iter().filter_map(|name| name.strip_prefix(&self.prefix)).map(str::to_owned).collect())
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.root.sync_directory()
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        self.root.get_free_bytes()
    }
}

fn parse_generation(file_name: &str) -> Option<Generation> {
    file_name.strip_prefix('g')?.split_once('.')?.0.parse().ok().map(Generation)
}

/// A replica's whole directory. Its methods do I/O, except `open_generation`.
#[derive(Clone, Debug)]
pub struct Directory(pub Arc<dyn FileSystem>);

impl Directory {
    pub fn open_generation(&self, generation: Generation) -> Arc<dyn FileSystem> {
        Arc::new(GenerationFileSystem { root: self.0.clone(), prefix: format!("g{}.", generation.0) })
    }

    /// Generation 0 needs no activation. If a later activation is lost, the replica is merely behind.
    pub fn read_active_generation(&self) -> Result<Generation> {
        let contents = read_atomic_file(&self.0, ACTIVE_GENERATION_NAME)?;
        Ok(Generation(contents.map_or(0, |contents| decode_value(&contents))))
    }

    pub fn activate_generation(&self, generation: Generation) -> Result<()> {
        write_atomic_file(&self.0, ACTIVE_GENERATION_NAME, &encode_value(&generation.0))
    }

    /// A corrupt file counts as absent, because the machine and the other replicas have the map too.
    pub fn read_map(&self) -> Result<Option<Arc<ClusterMap>>> {
        match read_atomic_file(&self.0, MAP_NAME) {
            Err(error) if error.is_corruption() => Ok(None),
            result => Ok(result?.map(|contents| decode_value(&contents))),
        }
    }

    /// A full disk is no error, because the replica must keep applying cancels and the maps that move its slots away.
    pub fn write_map(&self, map: &ClusterMap) -> Result<()> {
        match write_atomic_file(&self.0, MAP_NAME, &encode_value(map)) {
            Err(error) if error.is_disk_full() => Ok(()),
            result => result,
        }
    }

    pub fn find_last_generation(&self) -> Result<Generation> {
        Ok(self.0.list_files()?.iter().filter_map(|name| parse_generation(name)).max().unwrap_or_default())
    }

    pub fn remove_generations(&self, should_remove: impl Fn(Generation) -> bool) -> Result<()> {
        for name in self.0.list_files()? {
            if parse_generation(&name).is_some_and(&should_remove) {
                self.0.remove_file(&name)?;
            }
        }
        Ok(())
    }
}

impl Shard {
    /// Returns whether `file_name` belongs to a generation of the stopped replica in `file_system`. If that is the active
    /// one, an empty generation replaces it, and its files stay until the replica has caught up.
    pub(crate) fn abandon_generation(file_system: &Arc<dyn FileSystem>, file_name: &str) -> Result<bool> {
        let Some(generation) = parse_generation(file_name) else { return Ok(false) };
        let directory = Directory(file_system.clone());
        if generation == directory.read_active_generation()? {
            directory.activate_generation(Generation(directory.find_last_generation()?.0 + 1))?;
        }
        Ok(true)
    }
}
