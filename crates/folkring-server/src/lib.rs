//! All of the cluster's I/O: sockets, TLS, files, processes and the client API.
//!
//! The roles in `folkring-protocol` are state machines without I/O. This crate runs each of them as a
//! process, and one supervisor per machine keeps those processes running.

pub mod addresses;
pub mod bundle;
pub mod deployment;
pub mod directory;
pub mod files;
pub mod gateway;
pub mod host_usage;
pub mod local;
pub mod logging;
pub mod machine;
mod mark_file;
pub mod node;
pub mod operator;
pub mod process_usage;
pub mod setting_limits;
pub mod status;
mod stop_record;
pub mod supervisor;
pub mod tls;
pub mod token;
pub mod transport;
