//! Operating a cluster of several hosts: host lists, the first start, rolling restarts and key rotation.

mod first_start;
mod hosts;
mod restart;
mod restore;
mod rotation;
pub(crate) mod upgrade;

pub use self::first_start::initialize_machine;
pub use self::hosts::{DEFAULT_BASE_PORT, check_addresses, parse_host_list};
pub use self::restart::restart_machines;
pub use self::restore::StagedRestore;
pub use self::rotation::{RotationStep, rotate_keys};
