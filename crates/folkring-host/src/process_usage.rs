//! A process's CPU time and memory, from `/proc`, and its descriptor limit.

use std::fs::File;
use std::io::Read;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};

pub struct ProcessUsage {
    /// User and system time since the process started.
    pub cpu_us: u64,
    /// Includes the pages of the binary, which all nodes of a host share.
    pub resident_bytes: u64,
    pub peak_resident_bytes: u64,
}

/// `None` if the process has exited.
pub fn read_process_usage(pid: u32) -> Option<ProcessUsage> {
    let status = read_proc_file(pid, "status")?;
    let parse_size = |name: &str| {
        let value = status.lines().find_map(|line| line.strip_prefix(name))?;
        Some(value.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
    };
    let (resident_bytes, peak_resident_bytes) = (parse_size("VmRSS:")?, parse_size("VmHWM:")?);
    Some(ProcessUsage { cpu_us: read_cpu_us(pid)?, resident_bytes, peak_resident_bytes })
}

pub fn read_thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

/// The usual soft limit of 1,024 descriptors is too low for a gateway's clients.
pub fn raise_descriptor_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// These files report a size of 0, so `fs::read_to_string` would start with reads of 32 bytes.
fn read_proc_file(pid: u32, name: &str) -> Option<String> {
    let mut text = String::with_capacity(4096);
    File::open(format!("/proc/{pid}/{name}")).ok()?.read_to_string(&mut text).ok()?;
    Some(text)
}

fn read_cpu_us(pid: u32) -> Option<u64> {
    let statistics = read_proc_file(pid, "stat")?;
    // `utime` and `stime` are fields 14 and 15. Field 2, the name in parentheses, may contain spaces.
    let fields = statistics.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let tick_count = fields.map(|field| field.parse::<u64>().ok()).sum::<Option<u64>>()?;
    Some(tick_count * 1_000_000 / rustix::param::clock_ticks_per_second())
}
