//! File sets of a replica's files.
//!
//! A rebuild writes a new file set beside the old one and activates it with one atomic write. Other
//! file sets are removed only when the active one is current, or when the rebuild needs their space.

use std::io;
use std::sync::Arc;

use folkring_storage::{File, FileSystem, Result, read_atomic_file, write_atomic_file};
use folkring_wire::ClusterMap;
use folkring_wire::codec::{decode_value, encode_value};

use crate::Shard;
use crate::replica::FileSetId;

const ACTIVE_FILE_SET_NAME: &str = "active-generation";
const MAP_NAME: &str = "cluster-map";

/// The files whose names begin with `gNUMBER.`.
#[derive(Debug)]
struct FileSetFileSystem {
    root: Arc<dyn FileSystem>,
    prefix: String,
}

impl FileSetFileSystem {
    fn add_prefix(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }
}

impl FileSystem for FileSetFileSystem {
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

fn parse_file_set(file_name: &str) -> Option<FileSetId> {
    file_name.strip_prefix('g')?.split_once('.')?.0.parse().ok().map(FileSetId)
}

/// A replica's whole directory. Its methods do I/O, except `open_file_set`.
#[derive(Clone, Debug)]
pub struct Directory(pub Arc<dyn FileSystem>);

impl Directory {
    pub fn open_file_set(&self, file_set: FileSetId) -> Arc<dyn FileSystem> {
        Arc::new(FileSetFileSystem { root: self.0.clone(), prefix: format!("g{}.", file_set.0) })
    }

    /// File set 0 needs no activation. If a later activation is lost, the replica is merely behind.
    pub fn read_active_file_set(&self) -> Result<FileSetId> {
        let contents = read_atomic_file(&self.0, ACTIVE_FILE_SET_NAME)?;
        Ok(FileSetId(contents.map_or(0, |contents| decode_value(&contents))))
    }

    pub fn activate_file_set(&self, file_set: FileSetId) -> Result<()> {
        write_atomic_file(&self.0, ACTIVE_FILE_SET_NAME, &encode_value(&file_set.0))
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

    pub fn find_last_file_set(&self) -> Result<FileSetId> {
        Ok(self.0.list_files()?.iter().filter_map(|name| parse_file_set(name)).max().unwrap_or_default())
    }

    pub fn remove_file_sets(&self, should_remove: impl Fn(FileSetId) -> bool) -> Result<()> {
        for name in self.0.list_files()? {
            if parse_file_set(&name).is_some_and(&should_remove) {
                self.0.remove_file(&name)?;
            }
        }
        Ok(())
    }
}

impl Shard {
    /// Returns whether `file_name` belongs to a file set of the stopped replica in `file_system`. If that is the active
    /// one, an empty file set replaces it, and its files stay until the replica has caught up.
    pub fn abandon_file_set(file_system: &Arc<dyn FileSystem>, file_name: &str) -> Result<bool> {
        let Some(file_set) = parse_file_set(file_name) else { return Ok(false) };
        let directory = Directory(file_system.clone());
        if file_set == directory.read_active_file_set()? {
            directory.activate_file_set(FileSetId(directory.find_last_file_set()?.0 + 1))?;
        }
        Ok(true)
    }
}
