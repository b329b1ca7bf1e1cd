//! Distribution of the committed log from the leader, through relays, to shards and gateways.
//!
//! A [`Publisher`] pushes recent batches from memory to its subscribers. A [`Subscriber`] turns whatever its
//! sources deliver into a gapless sequence, and fetches older batches from a sequencer's disk. Heartbeats
//! start at the leader and are only forwarded, so a relay that is cut off looks as silent as a dead one.

mod leader;
mod publisher;
mod report;
mod report_aggregator;
mod report_route;
mod source_monitor;
mod subscriber;
mod tail;

use folkring_book::Revision;
use serde::{Deserialize, Serialize};

pub use self::leader::LeaderTracker;
pub use self::publisher::Publisher;
pub use self::report::{DurableReport, ReportExpander, ReportRepeater, ShortReport};
pub(crate) use self::report_aggregator::ReportAggregator;
pub(crate) use self::report_route::ReportRoute;
pub use self::subscriber::{GapPolicy, StreamEvent, Subscriber};
pub use self::tail::{CommittedTerms, Tail};
use crate::ShardId;
use crate::batch::{CommittedBatch, Position};
use crate::map::SlotSet;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SubscriberMessage {
    /// Replaces the sender's earlier subscription. Without `after_index` it starts at the publisher's end,
    /// and without `slots` it receives whole batches.
    Subscribe {
        subscription_id: u64,
        after_index: Option<u64>,
        slots: Option<SlotSet>,
    },
    /// Opens the flow-control window and keeps the subscription alive.
    Acknowledge {
        subscription_id: u64,
        index: u64,
    },
    Unsubscribe {
        subscription_id: u64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PublisherMessage {
    /// Without batches this is a heartbeat. `sent_index` is the last index sent under this subscription, and
    /// `end` is the publisher's last position. `depth` counts the relays since the leader.
    Batches {
        subscription_id: u64,
        batches: Vec<CommittedBatch>,
        sent_index: u64,
        end: Position,
        depth: u8,
        clock: crate::ClockSample,
        map_version: u64,
        /// The publisher's log is [stable](crate::certification::Durability) up to this revision.
        stable_revision: Revision,
    },
    /// The publisher does not hold the next batch with all requested slots, and has dropped the subscription.
    TooOld { subscription_id: u64 },
    /// Sequencer to machine log: entries of the last of `terms` that may never commit. See [`Tail`].
    Tail { subscription_id: u64, terms: CommittedTerms, batches: Vec<CommittedBatch> },
    /// The tail is committed up to `position`. The `Batches` that follows counts those entries as sent.
    Confirmed { subscription_id: u64, position: Position },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FetchRequest {
    /// Batches after `index`: whole, or one shard's slices.
    AfterIndex { index: u64, slice: Option<(ShardId, SlotSet)> },
    /// Whole stable batches, starting with the one that holds the transaction after this revision. Their only control is
    /// the fill horizon in effect.
    AfterRevision(Revision),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FetchReply {
    /// Consecutive committed batches of bounded total size. Empty if this sequencer has nothing later.
    Batches(Vec<CommittedBatch>),
    /// This sequencer's log starts after `oldest`, which is later than the request.
    Truncated { oldest: Position },
}
