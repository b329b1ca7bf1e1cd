//! Tests of a cluster's life cycle and fault tolerance, with real processes, sockets and files.

#[allow(dead_code, reason = "these tests use only a part of the API tests' helpers")]
#[path = "../api/support.rs"]
mod api;
mod archive;
mod backup;
mod bench;
mod clocks;
mod command_line;
mod controls;
mod discovery;
mod disks;
mod elasticity;
mod faults;
mod fill_retention;
mod frame_relays;
mod health;
mod history_upgrade;
mod hosts;
mod import;
mod keyed_offers;
mod layout;
mod lifecycle;
mod name_lookups;
mod preload;
mod restore;
mod revoked_feed;
mod role_driver;
mod solve;
mod stored_cluster;
mod stripes;
mod support;
mod surviving_disks;
mod suspensions;
mod time_jumps;
mod token_file;
mod upgrades;
mod wide;
mod workload;
