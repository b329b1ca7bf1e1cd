//! Evidence that a sequencer's disk was not rolled back while its local cluster was stopped.
//!
//! A restarted sequencer cannot rule out an old disk, so two of them elect no leader while the third has lost
//! its log. A local cluster has a directory outside all machines, though. `cluster stop` records there the
//! files of each sequencer that was current. If they are unchanged at the next start, the restart is
//! equivalent to a pause, and the sequencer counts as a full voter. A record is valid for one start.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use folkring_protocol::sequencer::COMMIT_INDEX_GAUGE;
use folkring_protocol::{ClusterMap, NodeId, Role};
use serde::{Deserialize, Serialize};

use crate::directory::ClusterDirectory;
use crate::files::{read_json, remove_file, write_json};
use crate::machine::Machine;
use crate::operator::{NodeReport, Operator};

/// How long a stop waits for an election or a catch-up to end.
const HEALTH_TIMEOUT: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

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

pub(crate) struct StopRecord {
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

    fn for_node(directory: &ClusterDirectory, map: &ClusterMap, node_id: NodeId) -> Self {
        Self::new(&directory.get_machine(map.nodes[&node_id].machine_id), node_id)
    }

    /// The records to write once the cluster has stopped, each with its commit index. A sequencer that is still
    /// catching up after `HEALTH_TIMEOUT` gets none.
    pub fn list_for_healthy_sequencers(directory: &ClusterDirectory) -> Result<Vec<(Self, u64)>> {
        let map = directory.read_map()?;
        let reports = fetch_healthy_reports(directory, &map)?;
        let records = reports.into_iter().filter_map(|(node_id, report)| {
            let (_, index) = report.status.counters.iter().find(|(name, _)| name == COMMIT_INDEX_GAUGE)?;
            Some((Self::for_node(directory, &map, node_id), *index))
        });
        Ok(records.collect())
    }

    /// A start with every disk in place needs no evidence, so it keeps the stricter quorum.
    pub fn remove_unneeded_records(directory: &ClusterDirectory) -> Result<()> {
        let map = directory.read_map()?;
        let records: Vec<_> =
            map.list_nodes(Role::Sequencer).map(|node_id| Self::for_node(directory, &map, node_id)).collect();
        if records.iter().all(|record| record.read_commit_index().is_some()) {
            records.iter().try_for_each(Self::remove)?;
        }
        Ok(())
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

/// The reports of the healthy sequencers. It waits for the others, unless one of them cannot answer.
fn fetch_healthy_reports(
    directory: &ClusterDirectory,
    map: &Arc<ClusterMap>,
) -> Result<BTreeMap<NodeId, NodeReport>> {
    let operator = Operator::new(&directory.get_bundle(), map.clone())?;
    let sequencers: Vec<_> = map.list_nodes(Role::Sequencer).collect();
    let cannot_answer = |node_id| {
        let machine = directory.get_machine(map.nodes[node_id].machine_id);
        machine.find_supervisor().is_none() || machine.runs_other_wire_version()
    };
    let deadline = Instant::now() + HEALTH_TIMEOUT;
    loop {
        let mut reports = operator.fetch_reports(sequencers.iter().copied())?;
        reports.retain(|_, report| report.status.role.is_healthy);
        if reports.len() == sequencers.len()
            || Instant::now() >= deadline
            || sequencers.iter().any(cannot_answer)
        {
            return Ok(reports);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
