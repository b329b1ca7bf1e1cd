//! Tests of the sequencers alone, on the in-memory network of `group`.

mod durability;
mod elections;
pub(crate) mod group;
mod intake;
mod old_disks;
mod orders;
