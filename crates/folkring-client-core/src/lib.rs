//! The client's decisions, without I/O. The client re-exports them; the simulator drives them without
//! depending on gRPC.

pub mod cursor;
mod delivery_times;
pub mod download;
pub mod feed_delay;
pub mod feed_silence;
mod in_flight;
pub mod pacing;
pub mod retry;
pub mod selection;
pub mod writes;
