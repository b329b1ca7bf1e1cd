//! One node: it opens the role that the cluster map assigns to it, and adds what all roles share.
//!
//! This is the only server crate that imports every role. A write passes through [`folkring_gateway`],
//! [`folkring_proxy`], [`folkring_sequencer`], [`folkring_machine_log`] and [`folkring_shard`];
//! `docs/architecture.md` follows it. [`Node`] documents the calling sequence.

mod keepalive;
mod node;
mod read_monitor;
mod readiness;
mod unreadable_file;

pub use node::{Node, StartError};
