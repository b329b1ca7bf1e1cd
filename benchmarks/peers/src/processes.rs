//! Runs a peer's replicas in a temporary directory, measures their CPU time and stops them.

use std::fs::File;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use folkring_bench::servers::{NodeSample, Servers};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use procfs::process::Process;
use tempfile::TempDir;

pub const REPLICA_COUNT: usize = 3;
const STARTUP_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Processes {
    program_directory: PathBuf,
    children: Vec<Child>,
    directory: TempDir,
}

impl Processes {
    pub fn new(program_directory: &Path) -> Result<Self> {
        let directory = TempDir::with_prefix("folkring-peer-")?;
        Ok(Self { program_directory: program_directory.canonicalize()?, children: Vec::new(), directory })
    }

    pub fn directory(&self) -> &Path {
        self.directory.path()
    }

    /// The command runs in the temporary directory and appends its output to the log.
    pub fn create_command(&self, program: &str) -> Result<Command> {
        let log = File::options().create(true).append(true).open(self.directory().join("log"))?;
        let mut command = Command::new(self.program_directory.join(program));
        command.current_dir(self.directory()).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        Ok(command)
    }

    pub fn spawn_server(&mut self, command: &mut Command) -> Result<()> {
        self.children.push(command.spawn().with_context(|| format!("cannot start {command:?}"))?);
        Ok(())
    }

    pub fn read_log(&self) -> String {
        std::fs::read_to_string(self.directory().join("log")).unwrap_or_default()
    }

    pub fn create_sampler(&self) -> Sampler {
        Sampler { pids: self.children.iter().map(Child::id).collect() }
    }
}

/// Reports the CPU time of each server with its child processes, and the memory of the server alone.
pub struct Sampler {
    pids: Vec<u32>,
}

impl Servers for Sampler {
    fn sample_nodes(&self) -> Result<Vec<NodeSample>> {
        let sample_server = |(machine_id, &pid): (u32, &u32)| {
            let server = Process::new(pid as i32)?;
            let (server_stat, child_pids) = (server.stat()?, server.task_main_thread()?.children()?);
            let resident_bytes = server_stat.rss * procfs::page_size();
            let child_stats = child_pids.iter().filter_map(|&pid| Process::new(pid as i32).ok()?.stat().ok());
            let stats = child_stats.chain([server_stat]);
            let tick_count: u64 =
                stats.map(|stat| stat.utime + stat.stime + (stat.cutime + stat.cstime) as u64).sum();
            let cpu_s = tick_count as f64 / procfs::ticks_per_second() as f64;
            let (node_id, role) = (pid.into(), "replica".into());
            Ok(NodeSample { node_id, machine_id, role, cpu_s, resident_bytes, ..NodeSample::default() })
        };
        (0..).zip(&self.pids).map(sample_server).collect()
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        // Each peer shuts down on SIGINT. SIGKILL would leak PostgreSQL's shared memory.
        for child in &self.children {
            let _ = kill(Pid::from_raw(child.id() as i32), Signal::SIGINT);
        }
        for child in &mut self.children {
            let _ = child.wait();
        }
    }
}

pub fn run_command(command: &mut Command) -> Result<()> {
    let status = command.status().with_context(|| format!("cannot start {command:?}"))?;
    ensure!(status.success(), "{command:?} failed with {status}");
    Ok(())
}

/// Returns distinct loopback ports that are free now.
pub fn find_free_ports(count: usize) -> Result<Vec<u16>> {
    let listeners: Vec<_> = (0..count).map(|_| TcpListener::bind("127.0.0.1:0")).collect::<Result<_, _>>()?;
    listeners.iter().map(|listener| Ok(listener.local_addr()?.port())).collect()
}

/// Repeats `attempt` until it succeeds or the startup timeout ends.
pub async fn retry_until_started<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> Result<T> {
    let deadline = Instant::now() + STARTUP_TIMEOUT;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => tokio::time::sleep(Duration::from_millis(50)).await,
            result => return result,
        }
    }
}
