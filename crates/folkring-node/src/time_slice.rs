//! Lets a thread that does short, urgent work preempt others, without a privilege or a larger share of the CPU.
//!
//! Since Linux 6.12, a waking thread can preempt one with a longer time slice. Earlier kernels ignore the request.

const SHORT_TIME_SLICE_NS: u64 = 300_000;

/// Selects a short or the default time slice for the calling thread and the threads that it spawns afterwards.
/// A failure only costs latency.
pub fn set_short_time_slice(is_short: bool) {
    let Ok(sched_nice) = rustix::process::getpriority_process(None) else { return };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice,
        sched_priority: 0,
        sched_runtime: if is_short { SHORT_TIME_SLICE_NS } else { 0 },
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: `attributes` has the size that it states, and with a supported size the call only reads it.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &attributes, 0) };
}
