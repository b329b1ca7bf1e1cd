//! The binary with which a machine restarts.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::files::write_unsynced_file;
use crate::machine::Machine;

/// Below the time for which `cluster restart` waits for a reply.
const CHECK_TIMEOUT: Duration = Duration::from_secs(8);

/// The path with which this process was executed. Unlike `/proc/self/exe`, it follows a symbolic link that is changed later.
pub fn get_invoked_path() -> Result<PathBuf> {
    Ok(std::path::absolute(OsStr::from_bytes(rustix::param::linux_execfn().to_bytes()))?)
}

fn locate_selection_file(machine: &Machine) -> PathBuf {
    machine.run_directory.join("executable")
}

/// Makes `machine` restart with `executable`. A local cluster runs the binary of the command that starts or restarts it.
pub fn select_executable(machine: &Machine, executable: &Path) -> Result<()> {
    write_unsynced_file(&locate_selection_file(machine), executable.as_os_str().as_bytes())
}

/// Returns the binary for the next supervisor of `machine`, once that binary has accepted the bundle and the data directory.
/// Without systemd, nothing would bring back a machine whose new supervisor exits.
pub async fn check_executable(machine: &Machine, supervisor_path: &Path) -> Result<PathBuf> {
    let selection = std::fs::read(locate_selection_file(machine));
    let executable = selection.map_or(supervisor_path.to_owned(), |path| OsStr::from_bytes(&path).into());
    let mut command = tokio::process::Command::new(&executable);
    command.args(["machine", "--check"]).args(machine.to_arguments()).stdin(Stdio::null()).kill_on_drop(true);
    let name = executable.display();
    let output = tokio::time::timeout(CHECK_TIMEOUT, command.output())
        .await
        .with_context(|| format!("{name} did not finish its check within {CHECK_TIMEOUT:?}"))?
        .with_context(|| format!("cannot execute {name}"))?;
    let reason = String::from_utf8_lossy(&output.stderr);
    let reason = reason.trim().trim_start_matches("error: ");
    ensure!(output.status.success(), "{name} cannot start this machine ({}): {reason:.500}", output.status);
    Ok(executable)
}
