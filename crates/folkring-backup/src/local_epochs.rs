//! Records on this host the epoch numbers of a cluster's restores, because its archives do not see each other's records.
//!
//! A restored cluster has a new id, under which a hard link leads to the same record. So one record covers a cluster and
//! all clusters that were restored from it on this host.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use folkring_storage::{FileSystem, RealFileSystem};

const SOURCE_PREFIX: &str = "source ";

/// Returns `None` if the environment names no state directory.
pub(crate) fn find_record_path(cluster_id: &str) -> Option<PathBuf> {
    let read_path = |name| std::env::var_os(name).map(PathBuf::from).filter(|path| path.is_absolute());
    let directory = read_path("XDG_STATE_HOME").or_else(|| Some(read_path("HOME")?.join(".local/state")))?;
    // `cluster_id` comes from the archive, and must not select another directory.
    let file_name = cluster_id.replace(|character: char| !character.is_ascii_alphanumeric(), "-");
    Some(directory.join("folkring/restores").join(file_name))
}

/// Makes the record at `path` that of `restored_cluster_id` too.
pub(crate) fn link_record(path: &Path, restored_cluster_id: &str) -> io::Result<()> {
    create_durable_link(&open_parent_directory(path)?, path, restored_cluster_id)
}

/// `directory` is the parent of `path`.
fn create_durable_link(directory: &impl FileSystem, path: &Path, link_name: &str) -> io::Result<()> {
    std::fs::hard_link(path, path.with_file_name(link_name))?;
    directory.sync_directory()
}

/// Creates the missing directories durably.
fn open_parent_directory(path: &Path) -> io::Result<RealFileSystem> {
    RealFileSystem::open(path.parent().unwrap_or(path))
}

/// Holds an exclusive lock of the record file, so that concurrent restores see each other's numbers.
pub(crate) struct LocalEpochs {
    file: File,
    /// In the order of their use.
    numbers: Vec<u32>,
    /// The highest epoch number of a cluster whose archive was restored.
    pub max_source_number: u32,
}

impl LocalEpochs {
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::open_in_directory(&open_parent_directory(path)?, path)
    }

    /// `directory` is the parent of `path`.
    fn open_in_directory(directory: &impl FileSystem, path: &Path) -> io::Result<Self> {
        let mut file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        directory.sync_directory()?;
        file.lock()?;
        let mut contents = Vec::new();
        file.read_to_end(&mut contents)?;
        let text = String::from_utf8_lossy(&contents);
        let numbers = text.lines().filter_map(|line| line.parse().ok()).collect();
        let source_number = text.lines().find_map(|line| line.strip_prefix(SOURCE_PREFIX)?.parse().ok());
        Ok(Self { file, numbers, max_source_number: source_number.unwrap_or(0) })
    }

    /// Moves the used ones of `candidates` to the end, with the most recently used one last. The unused ones above every
    /// used one come first.
    pub fn sort_by_last_use(&self, candidates: &mut [u32]) {
        let max_used_number = candidates.iter().filter(|number| self.numbers.contains(number)).max().copied();
        candidates.sort_by_key(|&candidate| {
            (self.numbers.iter().rposition(|&number| number == candidate), Some(candidate) < max_used_number)
        });
    }

    pub fn add_number(mut self, number: u32) -> io::Result<()> {
        self.numbers.push(number);
        self.write_numbers()
    }

    /// Reverts [`Self::add_number`].
    pub fn remove_number(mut self, number: u32) -> io::Result<()> {
        if let Some(index) = self.numbers.iter().rposition(|&recorded| recorded == number) {
            self.numbers.remove(index);
        }
        self.write_numbers()
    }

    fn write_numbers(&self) -> io::Result<()> {
        let contents = String::from_iter(self.numbers.iter().map(|number| format!("{number}\n")))
            + &format!("{SOURCE_PREFIX}{}\n", self.max_source_number);
        self.file.write_all_at(contents.as_bytes(), 0)?;
        self.file.set_len(contents.len() as u64)?;
        self.file.sync_all()
    }
}

#[cfg(test)]
mod tests {
    use folkring_storage::MemoryFileSystem;

    use super::*;

    /// A failing sync shows in the result that it was called, and the new name shows that it came last.
    #[test]
    fn directory_is_synced_after_the_creation_of_a_record_or_link() {
        let (directory, failing_directory) = (tempfile::tempdir().unwrap(), MemoryFileSystem::new(0));
        let path = directory.path().join("cluster");
        failing_directory.crash_after_operations(0);
        let is_record_synced = LocalEpochs::open_in_directory(&failing_directory, &path).is_err();
        let is_link_synced = create_durable_link(&failing_directory, &path, "restored").is_err();
        assert_eq!((is_record_synced, is_link_synced), (true, true));
        assert!(path.exists() && path.with_file_name("restored").exists());
    }

    #[test]
    fn unused_number_above_the_used_ones_comes_first() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("cluster");
        LocalEpochs::open(&path).unwrap().add_number(10).unwrap();
        let mut candidates = [9, 10, 11];
        LocalEpochs::open(&path).unwrap().sort_by_last_use(&mut candidates);
        assert_eq!(candidates, [11, 9, 10]);
    }

    #[test]
    fn number_is_reused_only_after_all_others() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("restores/cluster");
        let reserve_number = || {
            let (epochs, mut candidates) = (LocalEpochs::open(&path).unwrap(), [10, 11, 9]);
            epochs.sort_by_last_use(&mut candidates);
            epochs.add_number(candidates[0]).unwrap();
            candidates[0]
        };
        assert_eq!([(); 5].map(|()| reserve_number()), [10, 11, 9, 10, 11]);
        LocalEpochs::open(&path).unwrap().remove_number(11).unwrap();
        assert_eq!([(); 2].map(|()| reserve_number()), [11, 9]);
    }
}
