//! The cluster's roles as state machines without I/O, which the server and the simulator both drive.
//!
//! A write passes through [`gateway`], [`proxy`], [`sequencer`], [`machine_log`] and [`shard`];
//! `docs/architecture.md` follows it. [`Node`] documents the calling sequence.

pub mod admin;
pub mod background;
pub mod batch;
mod catch_up;
pub mod certification;
pub mod codec;
mod context;
mod delay;
pub mod flow;
pub mod gateway;
pub mod hints;
mod keepalive;
pub mod machine_log;
pub mod map;
pub mod message;
mod node;
mod pacing;
pub mod proxy;
pub mod query;
pub mod relay;
mod route;
pub mod sequencer;
mod settings;
pub mod shard;
mod stage_times;
pub mod status;
pub mod stream;
pub mod task;
mod time;
pub mod topology;
pub mod validation;

pub use context::{Action, Context, DiskCompletion, DiskJob, DiskLane};
pub use map::{ClusterMap, MachineId, NodeId, Role, ShardId};
pub use message::{Channel, Message};
pub use node::{Node, NodeConfig, RoleMachine};
pub use pacing::{ClockSample, MAX_DERIVED_TICK_US, Tick};
pub use settings::Settings;
pub use stage_times::{Stage, StageTimes};
pub use time::{Instant, Pacer};
