//! Removes a temporary cluster however its owner ends.
//!
//! No destructor runs after SIGKILL, so a separate process does the cleanup. It waits for the end of a
//! pipe whose only writer is the owner; the kernel closes that pipe when the owner exits.

use std::fs::Permissions;
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Child, Stdio};

use anyhow::{Context, Result, ensure};
use folkring_host::files::remove_directory;

use super::lifecycle::{build_detached_command, start_session, stop_machines};
use crate::directory::ClusterDirectory;

pub struct CleanupGuard {
    process: Child,
}

impl CleanupGuard {
    /// Starts the guard process, and returns the directory that it has created.
    pub fn create_directory(executable: &Path) -> Result<(Self, ClusterDirectory)> {
        let mut command = build_detached_command(executable);
        command.arg("cleanup-guard").stdin(Stdio::piped()).stdout(Stdio::piped());
        let process = command.spawn().with_context(|| format!("cannot run {}", executable.display()))?;
        let mut guard = Self { process };
        let output = guard.process.stdout.take().context("standard output is not piped")?;
        let mut name = String::new();
        BufReader::new(output).read_line(&mut name)?;
        let parent = std::env::temp_dir();
        ensure!(name.ends_with('\n'), "cannot create a directory in {}", parent.display());
        Ok((guard, ClusterDirectory::new(parent.join(name.trim_end()))))
    }
}

impl Drop for CleanupGuard {
    fn drop(&mut self) {
        // `wait` closes the pipe first.
        let _ = self.process.wait();
    }
}

/// The guard process. It creates the directory itself and prints its name, so it can never remove one
/// that existed before.
pub fn run_cleanup_guard() -> Result<()> {
    start_session();
    let permissions = Permissions::from_mode(0o700);
    let temporary = tempfile::Builder::new().prefix("folkring-").permissions(permissions).tempdir()?;
    let name = temporary.path().file_name().unwrap_or_default();
    writeln!(io::stdout(), "{}", name.display())?;
    let _ = io::copy(&mut io::stdin(), &mut io::sink());

    let directory = ClusterDirectory::new(temporary.path());
    // A supervisor that takes its lock after this removal finds no bundle and exits.
    remove_directory(&directory.get_bundle().path)?;
    stop_machines(&directory.list_machines())?;
    Ok(temporary.close()?)
}
