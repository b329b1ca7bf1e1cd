//! Distribution of the committed log from the leader, through relays, to shards and gateways.
//!
//! A [`Publisher`] pushes recent batches from memory to its subscribers. A [`Subscriber`] turns whatever its
//! sources deliver into a gapless sequence, and fetches older batches from a sequencer's disk. Heartbeats
//! start at the leader and are only forwarded, so a relay that is cut off looks as silent as a dead one.

mod leader;
mod publisher;
pub mod relay;
mod report;
mod report_aggregator;
mod report_route;
mod source_monitor;
mod subscriber;
mod tail;

pub use self::leader::LeaderTracker;
pub use self::publisher::Publisher;
pub use self::report::{ReportExpander, ReportRepeater};
pub use self::report_aggregator::ReportAggregator;
pub(crate) use self::report_route::ReportRoute;
pub use self::subscriber::{GapPolicy, StreamEvent, Subscriber};
pub use self::tail::Tail;
