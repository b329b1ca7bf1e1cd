//! What sequencers replicate, and the messages with which they do that.

pub mod entry;
pub mod membership;
pub mod message;
pub mod snapshot;
