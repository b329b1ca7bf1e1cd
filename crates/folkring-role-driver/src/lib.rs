//! Finds the limit of each role in a large cluster without renting that cluster.
//!
//! A few machines of the cluster map, the *targets*, run `folkring machine` as in production. The driver *hosts*
//! every other node in one process, with the real roles, so a target receives the messages of its position in
//! the full topology. Four simplifications let one machine host hundreds:
//!
//! - Hosted nodes exchange messages through queues, and their disks are memory.
//! - A hosted node receives the log without its transactions, unless a target depends on them.
//! - A shard without a replica on a target stores no offers. Its answers follow from the offer id.
//! - Most requests that would pass through no target before the leader enter as candidates. With stripes they
//!   enter as the keys of a body that no log server stores.
//!
//! The driver measures capacity and checks no history. See `journal/role-limits.md`.

mod candidates;
mod client;
mod hosted_node;
mod layout;
mod measurements;
mod report;
mod requests;
mod run;
mod synthetic_offers;

pub use layout::create_cluster_directory;
pub use report::{HostLoad, StepReport, TargetReport, TargetUsage, Timing};
pub use run::{RunOptions, run_steps};
