//! The types that nodes exchange and store: messages, log entries, the cluster map and the settings.
//!
//! Every role builds on this crate, which knows none of them. The encodings are positional; see `docs/formats.md`.

pub mod admin;
pub mod backup;
pub mod batch;
pub mod build;
pub mod certification;
pub mod codec;
pub mod credit;
pub mod hints;
pub mod map;
pub mod message;
pub mod order;
pub mod query;
pub mod quota;
pub mod recovery;
pub mod reply_size;
pub mod report;
pub mod sequencer;
mod settings;
mod stage_times;
pub mod status;
pub mod stream;
pub mod stripe;
pub mod task;
pub mod tick;
mod time;
pub mod validation;
pub mod version;

pub use map::{ClusterMap, MachineId, NodeId, Role, ShardId};
pub use message::{Channel, Message};
pub use settings::Settings;
pub use stage_times::{Stage, StageTimes};
pub use tick::{ClockSample, Tick};
pub use time::Instant;
