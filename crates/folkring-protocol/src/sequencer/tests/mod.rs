//! Tests of the sequencers alone, on the in-memory network of `group`.

mod candidates;
mod certifier;
mod durability;
mod elections;
pub(super) mod group;
mod old_disks;
