//! One machine's files, which its supervisor, its nodes and the command line share.
//!
//! ```text
//! data_directory/map             the newest cluster map that a node of this machine has seen
//! data_directory/node-N/         the durable state of node N
//! data_directory/logs/
//! run_directory/supervisor.lock  locked by the running supervisor
//! run_directory/processes.json   the supervisor's view of its nodes
//! run_directory/first-start-N    present until sequencer or replica N of a new cluster has initialized its state
//! run_directory/stopped-N.json   the files of sequencer N when `cluster stop` ended it
//! ```

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use folkring_wire::build::get_supported_versions;
use folkring_wire::version::UnsupportedVersion;
use folkring_wire::{ClusterMap, MachineId, NodeId, Role};
use rustix::process::{Flock, FlockType, Pid, Signal};
use serde::{Deserialize, Serialize};

use crate::bundle::{Bundle, SavedMap};
use crate::files::{create_private_directory, read_json, write_file};
use crate::transport::frame::WIRE_VERSION;

/// Tells a supervisor to reread the map, and a node to reread the injected faults. A process that has
/// not installed its handler yet ignores this signal, whereas SIGUSR1 would end it.
pub const RELOAD_SIGNAL: Signal = Signal::URG;
/// Tells a supervisor to stop its nodes and execute its binary again.
pub const RESTART_SIGNAL: Signal = Signal::USR2;

#[derive(Clone, Debug)]
pub struct Machine {
    pub machine_id: MachineId,
    pub bundle: Bundle,
    pub data_directory: PathBuf,
    pub run_directory: PathBuf,
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct ProcessState {
    /// `None` between an exit and the restart.
    pub pid: Option<u32>,
    /// Consecutive exits without a stable run in between.
    pub failure_count: u32,
    pub last_error: Option<String>,
    /// The supervisor exits with it.
    #[serde(skip)]
    pub fatal_error: Option<String>,
}

impl Machine {
    /// The newer of the bundle's map and the saved one. An unreadable saved map is ignored, because the
    /// nodes obtain the current one from their peers. Fails if this build cannot run the map's cluster version.
    pub fn read_map(&self) -> Result<SavedMap> {
        let saved = self.read_newest_map()?;
        (get_supported_versions().check_version(saved.map.cluster_version()))
            .with_context(|| format!("cannot use {}", self.data_directory.display()))?;
        Ok(saved)
    }

    fn read_newest_map(&self) -> Result<SavedMap> {
        let initial = SavedMap::read(&self.bundle.path)?;
        let saved = match SavedMap::read(&self.data_directory) {
            Err(error) if !error.is::<UnsupportedVersion>() => return Ok(initial),
            result => result?,
        };
        ensure!(
            (saved.cluster_id, saved.map.epoch) == (initial.cluster_id, initial.map.epoch),
            "{} belongs to cluster {} with epoch {}, but the bundle is for cluster {} with epoch {}",
            self.data_directory.display(),
            saved.cluster_id,
            saved.map.epoch,
            initial.cluster_id,
            initial.map.epoch
        );
        Ok(std::cmp::max_by_key(initial, saved, |candidate| candidate.map.version))
    }

    /// Fails if this build cannot start the machine. It writes nothing.
    pub fn check_files(&self) -> Result<()> {
        let map = self.read_map()?.map;
        self.check_membership(&map)?;
        self.bundle.read_config()?.build_settings(&map)?;
        (!map.is_local).then(|| self.bundle.read_credentials(self.machine_id)).transpose().map(drop)
    }

    pub fn check_membership(&self, map: &ClusterMap) -> Result<()> {
        let machine_id = self.machine_id;
        ensure!(map.machines.contains_key(&machine_id), "machine_id {machine_id} is not in the cluster map");
        Ok(())
    }

    pub fn list_nodes<'a>(&self, map: &'a ClusterMap) -> impl Iterator<Item = (NodeId, Role)> + use<'a> {
        let machine_id = self.machine_id;
        (map.nodes.iter())
            .filter(move |(_, node)| node.machine_id == machine_id)
            .map(|(&node_id, node)| (node_id, node.role))
    }

    /// The process that holds the supervisor's lock. Unlike a stored process id, it cannot be outdated.
    pub fn find_supervisor(&self) -> Option<Pid> {
        let lock_file = File::open(self.lock_file()).ok()?;
        rustix::process::fcntl_getlk(&lock_file, &Flock::from(FlockType::WriteLock)).ok()??.pid
    }

    /// The state of each node process, or nothing if the supervisor is not running.
    pub fn read_processes(&self) -> BTreeMap<NodeId, ProcessState> {
        self.read_process_table().map(|table| table.nodes).unwrap_or_default()
    }

    /// Whether the supervisor runs release 0.2.0 or earlier, whose nodes cannot exchange messages with later ones.
    pub fn runs_other_wire_version(&self) -> bool {
        self.read_process_table().is_some_and(|table| table.wire_version != Some(WIRE_VERSION))
    }

    fn read_process_table(&self) -> Option<ProcessTable> {
        let pid = self.find_supervisor()?.as_raw_pid() as u32;
        read_json::<ProcessTable>(&self.processes_file()).ok().filter(|table| table.supervisor_pid == pid)
    }

    /// Permits this machine's sequencer to start from an empty state once, and tells its replicas that they have lost nothing.
    pub fn mark_first_start(&self, map: &ClusterMap) -> Result<()> {
        create_private_directory(&self.run_directory)?;
        (self.list_nodes(map))
            .filter(|(_, role)| matches!(role, Role::Sequencer | Role::Shard(_)))
            .try_for_each(|(node_id, _)| write_file(&self.first_start_file(node_id), ""))
    }

    /// The arguments with which `folkring machine` and `folkring node` find this machine.
    pub fn to_arguments(&self) -> [OsString; 8] {
        [
            "--machine-id".into(),
            self.machine_id.to_string().into(),
            "--bundle".into(),
            self.bundle.path.clone().into(),
            "--data-directory".into(),
            self.data_directory.clone().into(),
            "--run-directory".into(),
            self.run_directory.clone().into(),
        ]
    }

    pub fn node_directory(&self, node_id: NodeId) -> PathBuf {
        self.data_directory.join(format!("node-{node_id}"))
    }

    pub fn log_directory(&self) -> PathBuf {
        self.data_directory.join("logs")
    }

    pub fn first_start_file(&self, node_id: NodeId) -> PathBuf {
        self.run_directory.join(format!("first-start-{node_id}"))
    }

    pub fn lock_file(&self) -> PathBuf {
        self.run_directory.join("supervisor.lock")
    }

    pub fn processes_file(&self) -> PathBuf {
        self.run_directory.join("processes.json")
    }

    pub fn faults_file(&self) -> PathBuf {
        self.run_directory.join("faults.json")
    }
}

/// The contents of `processes.json`.
#[derive(Deserialize, Serialize)]
pub struct ProcessTable {
    pub supervisor_pid: u32,
    /// Release 0.1.0 does not state it.
    pub wire_version: Option<u8>,
    pub nodes: BTreeMap<NodeId, ProcessState>,
}
