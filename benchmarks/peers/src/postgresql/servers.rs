//! Starts a PostgreSQL primary and two streaming standbys. A commit waits for fsync on the primary and on
//! either standby.

use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use folkring_bench::Workload;
use folkring_peers::processes::{
    Processes, REPLICA_COUNT, find_free_ports, retry_until_started, run_command,
};
use nix::unistd::{Uid, User};

use super::connect_client;

const SETTINGS: &[&str] = &[
    "listen_addresses=127.0.0.1",
    "unix_socket_directories=",
    "fsync=on",
    "synchronous_commit=on",
    "synchronous_standby_names=ANY 1 (*)",
    "hot_standby=off",
    "max_connections=1000",
    "shared_buffers=2GB",
    "wal_buffers=64MB",
    // No checkpoint or vacuum runs during a measurement.
    "min_wal_size=16GB",
    "max_wal_size=32GB",
    "checkpoint_timeout=1h",
    "autovacuum=off",
    // Generic plans are made while the tables are empty, and must still use the indexes.
    "plan_cache_mode=force_generic_plan",
    "enable_seqscan=off",
    "enable_bitmapscan=off",
    "jit=off",
];

/// Estimates of the WAL volume.
const WAL_BYTES_PER_POST: f64 = 700.0;
const WAL_BYTES_PER_REQUEST: f64 = 400.0;
const SEGMENT_LENGTH: usize = 16 << 20;

/// Returns the connection string of the primary.
pub async fn start_servers(processes: &mut Processes, workload: &Workload) -> Result<String> {
    // PostgreSQL does not run as root.
    let mut user = None;
    if Uid::effective().is_root() {
        let nobody = user.insert(User::from_name("nobody")?.context("user nobody does not exist")?);
        std::os::unix::fs::chown(processes.directory(), Some(nobody.uid.as_raw()), None)?;
    }
    let password = uuid::Uuid::new_v4().simple().to_string();
    std::fs::write(processes.directory().join("password"), &password)?;
    let create_command = |processes: &Processes, program| -> Result<Command> {
        let mut command = processes.create_command(program)?;
        command.env("PGPASSWORD", &password);
        if let Some(user) = &user {
            command.uid(user.uid.as_raw()).gid(user.gid.as_raw());
        }
        Ok(command)
    };
    let ports = find_free_ports(REPLICA_COUNT)?;
    let address = format!("host=127.0.0.1 port={} user=postgres", ports[0]);
    let primary = format!("{address} password={password}");
    for (index, port) in ports.iter().enumerate() {
        let directory = format!("replica-{index}");
        let mut command = create_command(processes, if index == 0 { "initdb" } else { "pg_basebackup" })?;
        if index == 0 {
            command.args(["--username=postgres", "--locale=C", "--auth=scram-sha-256", "--pwfile=password"]);
        } else {
            command.args(["--write-recovery-conf", "--checkpoint=fast", "--dbname", &address]);
        }
        run_command(command.args(["--no-sync", "-D", &directory]))?;
        preallocate_segments(
            &processes.directory().join(&directory).join("pg_wal"),
            workload,
            user.as_ref(),
        )?;
        let mut command = create_command(processes, "postgres")?;
        command.args(["-D", &directory, "-p", &port.to_string()]);
        processes.spawn_server(command.args(SETTINGS.iter().flat_map(|setting| ["-c", setting])))?;
        retry_until_started(async || {
            let query = "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming'";
            let standby_count: i64 = connect_client(&primary).await?.query_one(query, &[]).await?.get(0);
            ensure!(standby_count == index as i64, "{standby_count} of {index} standbys are streaming");
            Ok(())
        })
        .await?;
    }
    Ok(primary)
}

/// Creating a WAL segment stalls every commit, so this writes the zeroed segments of the whole run first.
fn preallocate_segments(
    wal_directory: &std::path::Path,
    workload: &Workload,
    user: Option<&User>,
) -> Result<()> {
    let request_count = workload.get_requests_per_s() * (workload.warmup_s + workload.duration_s);
    let byte_count =
        workload.book.offer_count as f64 * WAL_BYTES_PER_POST + request_count * WAL_BYTES_PER_REQUEST;
    let segment_count = 8 + byte_count as usize / SEGMENT_LENGTH;
    let zeros = vec![0; SEGMENT_LENGTH];
    let paths = (1..=segment_count)
        .map(|index| wal_directory.join(format!("00000001{:08X}{:08X}", index >> 8, index & 0xff)));
    for path in paths.rev().take_while(|path| !path.exists()) {
        std::fs::write(&path, &zeros)?;
        std::os::unix::fs::chown(&path, user.map(|user| user.uid.as_raw()), None)?;
    }
    Ok(nix::unistd::syncfs(std::fs::File::open(wal_directory)?)?)
}
