//! Recognizes a local cluster that still runs release 0.2.0 or earlier.
//!
//! Its nodes refuse this release's connections, so its machines can only restart together. This program reaches their supervisors
//! by signals.

use anyhow::{Result, ensure};
use folkring_host::machine::Machine;

use crate::directory::ClusterDirectory;

/// Fails if a machine that runs from `directory` has another wire version.
pub(crate) fn check_wire_versions(directory: &ClusterDirectory) -> Result<()> {
    ensure!(
        !directory.list_machines().iter().any(Machine::runs_other_wire_version),
        "the cluster runs folkring 0.2.0 or earlier, whose nodes do not answer this one; `folkring cluster restart` without machine ids \
         restarts all machines together with this binary"
    );
    Ok(())
}
