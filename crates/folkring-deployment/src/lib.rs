//! Creates and operates clusters: the operator's directory, host lists, the first start, rolling restarts, key
//! rotation, and local clusters.
//!
//! It reaches nodes only through files, signals and the node transport, so it does not depend on `folkring-node`.

mod bootstrap;
pub mod directory;
mod first_start;
mod hosts;
mod kept_credentials;
pub mod local;
mod public_names;
mod restart;
mod restore;
mod rotation;
pub mod setting_limits;
mod status;
mod upgrade;

pub use self::bootstrap::{bootstrap_cluster, is_empty_founder, wait_for_bootstrap};
pub use self::first_start::initialize_machine;
pub use self::hosts::{DEFAULT_BASE_PORT, check_addresses, parse_host_list};
pub use self::kept_credentials::KeptCredentials;
pub use self::public_names::PublicNames;
pub use self::restart::restart_machines;
pub use self::restore::StagedRestore;
pub use self::rotation::{RotationStep, rotate_keys};
pub use self::status::fetch_cluster_status;
