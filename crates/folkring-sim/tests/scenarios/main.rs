//! Scripted faults. Each scenario targets one way in which a distributed database can break a promise,
//! and ends with the recovery and history checks of a random run.

mod archive;
mod availability;
mod budget;
mod cancels;
mod catch_up;
mod consensus;
mod corruption;
mod disks;
mod elasticity;
mod failover;
mod feeds;
mod fixed_seeds;
mod fixture;
mod fuzzing;
mod gray_faults;
mod keys;
mod large_replies;
mod log_distribution;
mod log_time;
mod machine_log;
mod old_maps;
mod overload;
mod placement;
mod recovery;
mod restarts;
mod retries;
mod slow_links;
mod slow_machines;
mod slow_nodes;
mod slow_shards;
mod snapshots;
mod stable_prefix;
mod stable_revision;
mod surviving_disks;
mod validation;
