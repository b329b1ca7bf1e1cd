//! The timer of nodes and clients, whose deadlines are closer together than Tokio's resolution of 1 ms.

#[cfg(target_os = "linux")]
mod timerfd;
#[cfg(target_os = "linux")]
pub use timerfd::DeadlineTimer;

#[cfg(not(target_os = "linux"))]
mod portable;
#[cfg(not(target_os = "linux"))]
pub use portable::DeadlineTimer;
