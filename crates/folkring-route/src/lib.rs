//! The one rule by which clients and nodes get around a slow or dead neighbour. Does no I/O and reads no clock.
//!
//! A sender has a *current* route and at least one connected *standby*.
//!
//! 1. An answer is *late* after the usual wait plus four mean deviations. A late request may be *hedged*: a copy goes to
//!    a standby, and the first answer counts. At most a tenth of the requests are hedged. That is the [`Hedger`].
//! 2. A probe of all routes precedes a hedge, because a stall behind them, or of the sender itself, delays each alike.
//! 3. The sender moves to a standby that answers while the current route stays silent, or that wins the periodic
//!    probes by a margin. It returns to its preferred route once that is as fast, and waits longer each time.
//!
//! The [`RouteSelector`] applies all three. A sender whose copies are as cheap as probes needs only the [`Hedger`].
//! Times are microseconds of any monotonic clock. See `journal/standing-alternatives.md`.

mod hedger;
mod selector;
mod slowness;

pub use self::hedger::Hedger;
pub use self::selector::{RoutePolicy, RouteSelector, Switch, SwitchCause};
pub use self::slowness::{COMPARISON_PERIOD_US, ExcessSum};
