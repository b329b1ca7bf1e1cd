//! The messages that distribute the committed log.

use folkring_book::Revision;
use serde::{Deserialize, Serialize};

use crate::ShardId;
use crate::batch::{CommittedBatch, LogGeneration, Position};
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
    /// The publisher does not hold the next batch with all requested slots, and has dropped the subscription. Its log ends
    /// in `generation`, and is stable up to `stable_revision`.
    TooOld { subscription_id: u64, generation: LogGeneration, stable_revision: Revision },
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
    /// The slices up to `last_index`, for a witness. Without `slots` no body is read. `shard_id` is present if the slots are
    /// those of one shard, so that its retained slices can answer.
    Hints { after_index: u64, last_index: u64, slots: SlotSet, shard_id: Option<ShardId> },
    /// For a log server: the entries after this index, without any content other than an order.
    Orders { after_index: u64 },
    /// Like `AfterRevision`, for a backup. If a batch is the first or follows a change of the controls, an empty copy of it comes
    /// next. That copy's map has only the controls and the admission version under which the batch's transactions committed.
    WithControls(crate::version::Since<2>, Revision),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FetchReply {
    /// Consecutive committed batches of bounded total size. Empty if this sequencer has nothing later.
    Batches(Vec<CommittedBatch>),
    /// This sequencer's log starts after `oldest`, which is later than the request.
    Truncated { oldest: Position },
}

/// The terms of the most recent committed entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommittedTerms {
    /// The first known index of each term, with that term, in ascending order.
    pub starts: Vec<(u64, u64)>,
    /// No other term starts up to this committed index.
    pub last_index: u64,
}

impl CommittedTerms {
    pub fn get_last_term(&self) -> u64 {
        self.starts.last().map_or(0, |&(_, term)| term)
    }

    /// Beyond `last_index`, this assumes that the last term has continued.
    pub fn get_term(&self, index: u64) -> Option<u64> {
        self.starts.iter().rfind(|&&(first_index, _)| first_index <= index).map(|&(_, term)| term)
    }
}
