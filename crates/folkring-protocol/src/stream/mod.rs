//! Distribution of the committed log from the leader, through relays, to shards and gateways.
//!
//! A [`Publisher`] pushes recent batches from memory to its subscribers. A [`Subscriber`] turns whatever its
//! sources deliver into a gapless sequence, and fetches older batches from a sequencer's disk. Heartbeats
//! start at the leader and are only forwarded, so a relay that is cut off looks as silent as a dead one.

mod leader;
mod publisher;
mod source_monitor;
mod subscriber;

use folkring_book::Revision;
use serde::{Deserialize, Serialize};

pub use self::leader::LeaderTracker;
pub use self::publisher::Publisher;
pub use self::subscriber::{GapPolicy, StreamEvent, Subscriber};
use crate::batch::{CommittedBatch, Position, RecentPositions};
use crate::map::SlotSet;
use crate::{NodeId, ShardId};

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
    },
    /// The publisher does not hold the next batch with all requested slots, and has dropped the subscription.
    TooOld { subscription_id: u64 },
}

/// What one process of a shard replica has on disk.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DurableReport {
    pub replica: NodeId,
    pub incarnation: u64,
    /// Every slice up to this index is applied, and synced unless it is empty.
    pub durable_index: u64,
    pub durable_revision: Revision,
    #[serde(with = "postcard::fixint::le")]
    pub durable_hash: u64,
    /// After a crash the replica needs the log after this index.
    pub resume_index: u64,
    /// The replica durably holds every slot that this map version assigns or moves to its shard.
    pub installed_map_version: u64,
    /// Only the space reserved for cancels is left.
    pub is_disk_full: bool,
}

impl DurableReport {
    /// Unless `positions` proves the report, makes it that of an empty disk. It must not simply be dropped, because
    /// it replaces the report of the replica's previous process. The log that the replica needs is still retained.
    pub fn clear_if_unproven(&mut self, positions: &RecentPositions) {
        let Self { replica, incarnation, resume_index, is_disk_full, .. } = *self;
        let position =
            Position { index: self.durable_index, revision: self.durable_revision, hash: self.durable_hash };
        if !positions.contains(position) {
            *self = Self { replica, incarnation, resume_index, is_disk_full, ..Self::default() };
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FetchRequest {
    /// Batches after `index`: whole, or one shard's slices.
    AfterIndex { index: u64, slice: Option<(ShardId, SlotSet)> },
    /// Whole batches, starting with the one that holds the transaction after this revision.
    AfterRevision(Revision),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FetchReply {
    /// Consecutive committed batches of bounded total size. Empty if this sequencer has nothing later.
    Batches(Vec<CommittedBatch>),
    /// This sequencer's log starts after `oldest`, which is later than the request.
    Truncated { oldest: Position },
}
