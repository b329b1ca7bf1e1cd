//! Evidence that a sequencer's disk was not rolled back while its local cluster was stopped.
//!
//! A restarted sequencer cannot rule out an old disk, so two of them elect no leader while the third has lost
//! its log. A local cluster has a directory outside all machines, though. `cluster stop` records there the
//! files of each sequencer that was current. If they are unchanged at the next start, the restart is
//! equivalent to a pause, and the sequencer counts as a full voter. A record is valid for one start.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::Result;
use folkring_wire::NodeId;
use serde::{Deserialize, Serialize};

use crate::files::{read_json, remove_file, write_json};
use crate::machine::Machine;

/// Every write, copy or replacement changes the inode's change time, which no system call can set.
#[derive(PartialEq, Deserialize, Serialize)]
struct FileVersion {
    inode: u64,
    byte_count: u64,
    change_time: (i64, i64),
}

#[derive(Deserialize, Serialize)]
struct StoppedState {
    /// From the process's memory, so it exposes files that were replaced before the stop.
    commit_index: u64,
    files: BTreeMap<String, FileVersion>,
}

pub struct StopRecord {
    path: PathBuf,
    node_directory: PathBuf,
}

impl StopRecord {
    pub fn new(machine: &Machine, node_id: NodeId) -> Self {
        Self {
            path: machine.run_directory.join(format!("stopped-{node_id}.json")),
            node_directory: machine.node_directory(node_id),
        }
    }

    pub fn write(&self, commit_index: u64) -> Result<()> {
        write_json(&self.path, &StoppedState { commit_index, files: self.list_file_versions()? })
    }

    pub fn remove(&self) -> Result<()> {
        remove_file(&self.path)
    }

    /// Returns the recorded commit index, unless the record is missing or the files have changed since.
    pub fn read_commit_index(&self) -> Option<u64> {
        let StoppedState { commit_index, files } = read_json(&self.path).ok()?;
        (!files.is_empty() && files == self.list_file_versions().ok()?).then_some(commit_index)
    }

    fn list_file_versions(&self) -> Result<BTreeMap<String, FileVersion>> {
        let mut versions = BTreeMap::new();
        for entry in self.node_directory.read_dir()? {
            let entry = entry?;
            let metadata = entry.metadata()?;
            let change_time = (metadata.ctime(), metadata.ctime_nsec());
            let version = FileVersion { inode: metadata.ino(), byte_count: metadata.len(), change_time };
            versions.insert(entry.file_name().to_string_lossy().into_owned(), version);
        }
        Ok(versions)
    }
}
