//! CPU time and memory of a local cluster's node processes.

use anyhow::Result;
use folkring_host::process_usage::read_process_usage;
use serde::Serialize;

use super::LocalCluster;

#[derive(Clone, Debug, Serialize)]
pub struct NodeUsage {
    pub machine_id: u32,
    pub node_id: u32,
    pub role: String,
    pub pid: u32,
    /// User and system time since the process started.
    pub cpu_seconds: f64,
    /// Includes the pages of the binary, which all nodes share.
    pub resident_bytes: u64,
    pub peak_resident_bytes: u64,
}

impl LocalCluster {
    /// The usage of each running node. It sends no message, so it also covers paused nodes.
    pub fn get_usage(&self) -> Result<Vec<NodeUsage>> {
        let map = self.directory.read_map()?;
        let processes =
            self.directory.list_machines().into_iter().flat_map(|machine| machine.read_processes());
        let usage = processes.filter_map(|(node_id, process)| {
            let (spec, pid) = (map.nodes.get(&node_id)?, process.pid?);
            let usage = read_process_usage(pid)?;
            Some(NodeUsage {
                machine_id: spec.machine_id.0,
                node_id: node_id.0,
                role: spec.role.as_str().to_owned(),
                pid,
                cpu_seconds: usage.cpu_us as f64 / 1e6,
                resident_bytes: usage.resident_bytes,
                peak_resident_bytes: usage.peak_resident_bytes,
            })
        });
        Ok(usage.collect())
    }
}
