//! The generator's own machine: the priority and cores of its threads, and its load.

use folkring_host::host_usage::CpuTimes;
use folkring_host::process_usage::read_process_usage;
use serde::{Deserialize, Serialize};

/// A thread preempts those with an earlier variant.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Priority {
    Ordinary,
    Network,
    Worker,
    StallObserver,
}

/// Returns whether the calling thread now has real-time priority, which needs `CAP_SYS_NICE` or an
/// `RLIMIT_RTPRIO` of at least 1.
///
/// On a machine with one core, an ordinary thread that wakes up to send can wait several milliseconds for the
/// thread that decodes the feed. Threads that share data with a real-time thread must not make it spin.
#[cfg(target_os = "linux")]
pub(super) fn set_thread_priority(priority: Priority) -> bool {
    let is_real_time = priority != Priority::Ordinary;
    let policy = if is_real_time { libc::SCHED_RR } else { libc::SCHED_OTHER } | libc::SCHED_RESET_ON_FORK;
    // SAFETY: all zeros is a valid `sched_param`, and the call only reads it.
    let status = unsafe {
        let mut parameters: libc::sched_param = std::mem::zeroed();
        parameters.sched_priority = priority as i32;
        libc::sched_setscheduler(0, policy, &parameters)
    };
    is_real_time && status == 0
}

#[cfg(not(target_os = "linux"))]
pub(super) fn set_thread_priority(_priority: Priority) -> bool {
    false
}

/// The cores on which the calling thread may run.
#[cfg(target_os = "linux")]
pub(super) fn list_thread_cores() -> Vec<usize> {
    let cores = rustix::thread::sched_getaffinity(None).unwrap_or_default();
    (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| cores.is_set(core)).collect()
}

/// A failure only costs latency.
#[cfg(target_os = "linux")]
pub(super) fn set_thread_cores(cores: &[usize]) {
    let mut core_set = rustix::thread::CpuSet::new();
    cores.iter().for_each(|&core| core_set.set(core));
    let _ = rustix::thread::sched_setaffinity(None, &core_set);
}

#[cfg(not(target_os = "linux"))]
pub(super) fn list_thread_cores() -> Vec<usize> {
    Vec::new()
}

#[cfg(not(target_os = "linux"))]
pub(super) fn set_thread_cores(_cores: &[usize]) {}

/// The load of a generator's machine during the workload.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct HostLoad {
    pub busy_percent: f64,
    /// Time in which the hypervisor did not run the machine. It is part of the busy time.
    pub stolen_percent: f64,
    pub peak_memory_mib: f64,
}

/// Returns the load since `start` was read.
pub(super) fn measure_load(start: CpuTimes) -> Option<HostLoad> {
    let (end, usage) = (CpuTimes::read()?, read_process_usage(std::process::id())?);
    let to_percent = |time: f64| time * 100.0 / (end.total - start.total).max(1.0);
    Some(HostLoad {
        busy_percent: 100.0 - to_percent(end.idle - start.idle),
        stolen_percent: to_percent(end.stolen - start.stolen),
        peak_memory_mib: usage.peak_resident_bytes as f64 / f64::from(1 << 20),
    })
}
