//! CPU time and memory of a local cluster's node processes.

use anyhow::Result;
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
        let processes = self.directory.list_machines().into_iter().flat_map(|machine| machine.read_processes());
        let usage = processes.filter_map(|(node_id, process)| {
            let (spec, pid) = (map.nodes.get(&node_id)?, process.pid?);
            let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
            Some(NodeUsage {
                machine_id: spec.machine_id.0,
                node_id: node_id.0,
                role: spec.role.as_str().to_owned(),
                pid,
                cpu_seconds: read_cpu_seconds(pid)?,
                resident_bytes: parse_size_field(&status, "VmRSS:")?,
                peak_resident_bytes: parse_size_field(&status, "VmHWM:")?,
            })
        });
        Ok(usage.collect())
    }
}

fn read_cpu_seconds(pid: u32) -> Option<f64> {
    let statistics = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // `utime` and `stime` are fields 14 and 15. Field 2, the name in parentheses, may contain spaces.
    let fields = statistics.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let tick_count = fields.map(|field| field.parse::<u64>().ok()).sum::<Option<u64>>()?;
    Some(tick_count as f64 / rustix::param::clock_ticks_per_second() as f64)
}

fn parse_size_field(status: &str, name: &str) -> Option<u64> {
    let value = status.lines().find_map(|line| line.strip_prefix(name))?;
    Some(value.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
}
