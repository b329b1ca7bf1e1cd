//! The state of a shard replica: its offers and history, how it applies the log, and how it is read, exported and saved.
//!
//! Nothing here sends a message or schedules a disk job. `folkring_shard` does that.

pub mod answers;
mod apply;
pub mod checkpoint;
pub mod export;
pub mod history_pass;
pub mod loader;
pub mod member_listing;
pub mod query;
pub mod slots;
pub mod state;
pub mod sweep;
