//! Running the command line, and observing a cluster's processes and files.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use folkring_deployment::directory::ClusterDirectory;
use folkring_deployment::fetch_cluster_status;
use folkring_deployment::local::{LocalCluster, LocalClusterOptions};
use folkring_host::status::ClusterStatus;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::api::TIMEOUT;

pub const ALL_MACHINES: &[u32] = &[0, 1, 2];
/// Keeps the whole feed readable, and never replaces a machine because the test host is slow.
pub const SETTINGS: [&str; 2] = ["revision_retention_ms=3600000", "replacement_delay_ms=3600000"];

pub fn start_cluster() -> LocalCluster {
    start_custom_cluster(3, &[])
}

pub fn start_custom_cluster(machine_count: u32, settings: &[&str]) -> LocalCluster {
    let options = LocalClusterOptions {
        executable: env!("CARGO_BIN_EXE_folkring").into(),
        machine_count,
        shard_count: 2,
        settings: SETTINGS.iter().chain(settings).map(ToString::to_string).collect(),
        fault_injection: true,
        ..LocalClusterOptions::default()
    };
    let cluster = LocalCluster::start_temporary(&options).unwrap();
    wait_until_healthy(cluster.directory());
    cluster
}

/// `arguments` are separated by spaces. No `FOLKRING_` variable can redirect the command to another cluster.
pub fn build_command(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_folkring"));
    command.env_clear().args(arguments.split(' ')).stdin(Stdio::null());
    command
}

/// Returns the command's JSON result, or its error message.
pub fn run_command(directory: &ClusterDirectory, arguments: &str) -> Result<Value, String> {
    let output =
        build_command(arguments).args(["--json", "--directory"]).arg(directory.path()).output().unwrap();
    match output.status.success() {
        true => Ok(serde_json::from_slice(&output.stdout).unwrap()),
        false => Err(String::from_utf8(output.stderr).unwrap()),
    }
}

#[track_caller]
pub fn assert_command_fails(directory: &ClusterDirectory, arguments: &str, expected_text: &str) {
    let message = run_command(directory, arguments).unwrap_err();
    assert!(message.contains(expected_text), "{message:?} does not contain {expected_text:?}");
}

#[track_caller]
pub fn wait_for_status(
    directory: &ClusterDirectory,
    condition: impl Fn(&ClusterStatus) -> bool,
) -> ClusterStatus {
    let start = Instant::now();
    loop {
        let status = fetch_cluster_status(directory).unwrap();
        if condition(&status) {
            return status;
        }
        assert!(
            start.elapsed() < TIMEOUT,
            "unexpected status after {TIMEOUT:?}:\n{}",
            status.describe_problems(50)
        );
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[track_caller]
pub fn wait_until_healthy(directory: &ClusterDirectory) -> ClusterStatus {
    wait_for_status(directory, ClusterStatus::is_healthy)
}

pub fn find_leader_machine(directory: &ClusterDirectory) -> u32 {
    let machines = wait_until_healthy(directory).machines;
    machines.iter().find(|machine| machine.nodes.iter().any(|node| node.is_leader)).unwrap().machine_id
}

/// The process ids of all supervisors and nodes.
pub fn list_pids(status: &ClusterStatus) -> Vec<u32> {
    let supervisors = status.machines.iter().filter_map(|machine| machine.pid);
    supervisors.chain(status.list_nodes().filter_map(|node| node.pid)).collect()
}

pub fn is_running(pid: u32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|statistics| !statistics.contains(") Z "))
}

pub fn send_sigkill(pid: u32) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::KILL).unwrap();
}

/// Every file below `directory`. A running cluster may remove a subdirectory meanwhile.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let (mut files, mut pending) = (Vec::new(), vec![directory.to_owned()]);
    while let Some(path) = pending.pop() {
        match path.read_dir().map_err(|error| error.kind()) {
            Err(ErrorKind::NotFound) if path != directory => {}
            Err(ErrorKind::NotADirectory) if path != directory => files.push(path),
            entries => pending.extend(entries.unwrap().map(|entry| entry.unwrap().path())),
        }
    }
    files
}

pub fn copy_directory(source: &Path, destination: &Path) {
    assert!(Command::new("cp").arg("-aT").args([source, destination]).status().unwrap().success());
}

/// The supervisor restarts a node that panics, so only the logs show a broken invariant.
pub fn assert_no_panic(directory: &Path) {
    for path in list_files(directory).iter().filter(|path| path.ends_with("supervisor.log")) {
        let log = std::fs::read_to_string(path).unwrap();
        assert_eq!(log.lines().find(|line| line.contains("panicked")), None);
    }
}
