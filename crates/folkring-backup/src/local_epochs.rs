//! Records on this host the epoch numbers of a cluster's restores, because its archives do not see each other's records.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// Returns `None` if the environment names no state directory.
pub(crate) fn find_record_path(cluster_id: &str) -> Option<PathBuf> {
    let read_path = |name| std::env::var_os(name).map(PathBuf::from).filter(|path| path.is_absolute());
    let directory = read_path("XDG_STATE_HOME").or_else(|| Some(read_path("HOME")?.join(".local/state")))?;
    // `cluster_id` comes from the archive, and must not select another directory.
    let file_name = cluster_id.replace(|character: char| !character.is_ascii_alphanumeric(), "-");
    Some(directory.join("folkring/restores").join(file_name))
}

/// Holds an exclusive lock of the record file, so that concurrent restores see each other's numbers.
pub(crate) struct LocalEpochs {
    file: File,
    /// In the order of their use.
    numbers: Vec<u32>,
}

impl LocalEpochs {
    pub fn open(path: &Path) -> io::Result<Self> {
        std::fs::create_dir_all(path.parent().unwrap_or(path))?;
        let mut file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.lock()?;
        let mut contents = Vec::new();
        file.read_to_end(&mut contents)?;
        let numbers =
            String::from_utf8_lossy(&contents).lines().filter_map(|line| line.parse().ok()).collect();
        Ok(Self { file, numbers })
    }

    /// Moves the used ones of `candidates` to the end, with the most recently used one last.
    pub fn sort_by_last_use(&self, candidates: &mut [u32]) {
        candidates.sort_by_key(|candidate| self.numbers.iter().rposition(|number| number == candidate));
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
        let contents = String::from_iter(self.numbers.iter().map(|number| format!("{number}\n")));
        self.file.write_all_at(contents.as_bytes(), 0)?;
        self.file.set_len(contents.len() as u64)?;
        self.file.sync_all()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
