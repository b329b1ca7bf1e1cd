//! What every role is built from: the [`RoleMachine`] trait, its [`Context`], and the timing that all roles share.
//!
//! A role is a state machine without I/O, so the server and the simulator drive the same code.

pub mod background;
pub mod context;
pub mod delay;
pub mod lease;
pub mod pacing;
mod role_machine;
pub mod time;

pub use context::{Action, Context, DiskCompletion, DiskJob, DiskLane};
pub use pacing::MAX_DERIVED_TICK_US;
pub use role_machine::{NodeConfig, RoleMachine};
pub use time::Pacer;

#[cfg(test)]
fn build_context(settings: folkring_wire::Settings) -> Context {
    Context::new(Default::default(), 1, Default::default(), settings.into())
}
