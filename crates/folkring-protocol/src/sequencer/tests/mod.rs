mod candidates;
mod certifier;
mod durability;
mod elections;
pub(super) mod group;
mod old_disks;
