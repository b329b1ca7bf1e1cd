//! Recognizes a cluster that still runs a release with another wire version.
//!
//! Its nodes refuse this release's connections, so its machines can only restart together. This program can do that for a
//! local cluster, whose supervisors it reaches by signals. For several hosts it prints the steps.

use anyhow::{Result, ensure};
use folkring_host::machine::Machine;

use crate::directory::ClusterDirectory;

pub(crate) const HOST_UPGRADE_STEPS: &str = "if the hosts run an earlier release, whose nodes do not answer this one, upgrade \
    them together: 1. install the new binary on every host; 2. stop `folkring machine` on every host; 3. start it on every host";

/// Fails if a machine that runs from `directory` has another wire version.
pub(crate) fn check_wire_versions(directory: &ClusterDirectory) -> Result<()> {
    ensure!(
        !directory.list_machines().iter().any(Machine::runs_other_wire_version),
        "the cluster runs another release, whose nodes do not answer this one; `folkring cluster restart` without machine ids \
         restarts all machines together with this binary"
    );
    Ok(())
}
