//! A cluster whose machines are directories on this host, each with a real supervisor and real nodes.
//!
//! ```no_run
//! # use folkring_deployment::local::{Fault, LocalCluster, LocalClusterOptions};
//! let cluster = LocalCluster::start_temporary(&LocalClusterOptions::default())?;
//! cluster.inject_fault(&[0], Fault::Kill)?;
//! cluster.recover_machines(&[0])?;
//! # anyhow::Ok(())
//! ```
//!
//! Every method blocks. Each supervisor leads a session of its own, so it outlives the command that started
//! it, and one signal to its process group reaches the whole machine.

mod faults;
mod guard;
mod lifecycle;
mod ports;
mod stop_records;
mod usage;

use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Result, ensure};
use folkring_host::fault::ActiveFaults;
pub use folkring_host::fault::Fault;
use folkring_host::status::ClusterStatus;
use folkring_host::token::Role;
use folkring_wire::map::{Plan, WidePlan};
use tokio::net::TcpSocket;

use self::guard::CleanupGuard;
pub use self::guard::run_cleanup_guard;
pub use self::lifecycle::start_session;
pub use self::ports::allocate_addresses;
use self::stop_records::{list_stop_records, remove_unneeded_stop_records};
pub use self::usage::NodeUsage;
use crate::directory::{ClientAccess, ClusterDirectory};
use crate::status::fetch_cluster_status;
use crate::upgrade::check_wire_versions;

pub const DEFAULT_MACHINE_COUNT: u32 = 3;
pub const DEFAULT_SHARD_COUNT: u32 = 8;
const TOKEN_LIFETIME: Duration = Duration::from_secs(7 * 24 * 60 * 60);

#[derive(Clone, Debug)]
pub struct LocalClusterOptions {
    /// The `folkring` binary.
    pub executable: PathBuf,
    pub machine_count: u32,
    pub shard_count: u32,
    pub plan: Plan,
    pub wide_plan: WidePlan,
    /// Overrides of the form `name=value`.
    pub settings: Vec<String>,
    /// See [`folkring_host::bundle::ClusterConfig::archive`].
    pub archive: Option<String>,
    /// Enables [`Fault::PowerLoss`] and [`Fault::SlowDisk`]; see [`folkring_host::bundle::ClusterConfig`].
    pub fault_injection: bool,
}

impl Default for LocalClusterOptions {
    fn default() -> Self {
        Self {
            executable: std::env::current_exe().unwrap_or_else(|_| "folkring".into()),
            machine_count: DEFAULT_MACHINE_COUNT,
            shard_count: DEFAULT_SHARD_COUNT,
            plan: Plan::default(),
            wide_plan: WidePlan::default(),
            settings: Vec::new(),
            archive: None,
            fault_injection: false,
        }
    }
}

pub struct LocalCluster {
    directory: ClusterDirectory,
    executable: PathBuf,
    faults: Mutex<ActiveFaults>,
    _port_reservations: Vec<TcpSocket>,
    /// Present for a temporary cluster.
    _guard: Option<CleanupGuard>,
}

impl LocalCluster {
    /// Creates the cluster in `directory` unless it exists, starts the machines that are stopped, and
    /// returns when the cluster serves. The cluster keeps running after the result is dropped.
    pub fn start(directory: ClusterDirectory, options: &LocalClusterOptions) -> Result<Self> {
        let _lock = directory.acquire_lock()?;
        check_wire_versions(&directory)?;
        let _new_port_reservations = lifecycle::prepare_directory(&directory, options)?;
        let cluster = Self {
            executable: options.executable.clone(),
            _port_reservations: ports::reserve_ports(&*directory.read_map()?),
            ..Self::open(directory)?
        };
        remove_unneeded_stop_records(&cluster.directory)?;
        cluster.start_machines()?;
        Ok(cluster)
    }

    /// Starts a cluster under the system's temporary directory. Its processes and files are removed when the
    /// result is dropped or this process ends in any way.
    pub fn start_temporary(options: &LocalClusterOptions) -> Result<Self> {
        let (guard, directory) = CleanupGuard::create_directory(&options.executable)?;
        Ok(Self { _guard: Some(guard), ..Self::start(directory, options)? })
    }

    /// Controls an existing local cluster, which may be running or stopped.
    pub fn open(directory: ClusterDirectory) -> Result<Self> {
        ensure!(
            directory.read_map()?.is_local,
            "{} describes a cluster of several hosts; start and stop `folkring machine` on each host",
            directory.path().display()
        );
        let executable = LocalClusterOptions::default().executable;
        Ok(Self {
            directory,
            executable,
            faults: Mutex::default(),
            _port_reservations: Vec::new(),
            _guard: None,
        })
    }

    pub fn directory(&self) -> &ClusterDirectory {
        &self.directory
    }

    /// The endpoints, with the admin token.
    pub fn get_access(&self) -> Result<ClientAccess> {
        self.directory.read_admin_access()
    }

    pub fn create_token(&self, role: Role, subject: &str, member_id: Option<u64>) -> Result<String> {
        Ok(self.directory.create_token(role, subject, member_id, TOKEN_LIFETIME)?.token)
    }

    pub fn get_status(&self) -> Result<ClusterStatus> {
        fetch_cluster_status(&self.directory)
    }

    /// Stops every process of the cluster, and returns the number of machines that were running.
    pub fn stop(&self) -> Result<usize> {
        // A missing record only makes the next start stricter, so no error concerning one prevents the stop.
        let records = list_stop_records(&self.directory).unwrap_or_default();
        let machine_count = lifecycle::stop_machines(&self.directory.list_machines())?;
        records.iter().for_each(|(record, commit_index)| drop(record.write(*commit_index)));
        Ok(machine_count)
    }
}
