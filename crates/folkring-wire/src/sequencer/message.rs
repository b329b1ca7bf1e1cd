//! The messages between sequencers.

use std::sync::Arc;
use std::time::Duration;

use folkring_book::{Revision, UnixMillis};
use serde::{Deserialize, Serialize};

use crate::ShardId;
use crate::batch::CommittedBatch;
use crate::sequencer::entry::LogEntry;
use crate::sequencer::membership::{Membership, RaftId};
use crate::sequencer::snapshot::Snapshot;

/// Describes one hop. The two clocks are unrelated, but their difference cancels out in the sum of both transit times.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Timing {
    pub sent_at_us: u32,
    /// The arrival time less the `sent_at_us` of the slowest recent message in the other direction.
    pub reverse_transit_us: Option<u32>,
    pub quorum_delay: Option<Duration>,
    pub futile_handover_count: u8,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlicePage {
    pub snapshot_index: u64,
    /// The number of slices in the earlier pages.
    pub offset: usize,
    pub slices: Vec<(ShardId, CommittedBatch)>,
    pub is_last: bool,
}

/// A message between sequencers. Its fields are fixed when it is created, not when it leaves after a sync.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SequencerMessage {
    pub epoch: u32,
    pub sender: Sender,
    /// The recipient's incarnation, as the sender last saw it.
    pub recipient_incarnation: Option<u64>,
    pub route: Route,
    /// The exception: it is set when the message leaves.
    pub timing: super::message::Timing,
    pub body: Body,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Route {
    pub is_forwarded: bool,
    /// No commit is expected to wait for the recipient of a forwarded copy.
    pub may_delay_response: bool,
    /// The followers through which a copy travels next, each with its incarnation.
    pub next_followers: Vec<(RaftId, u64)>,
}

impl SequencerMessage {
    /// The copy that the route asks for, with its recipient.
    pub fn build_forwarded(&self) -> Option<(crate::NodeId, Self)> {
        let (&(follower, incarnation), next_followers) = self.route.next_followers.split_first()?;
        let Body::Raft(append) = &self.body else { return None };
        let body = Body::Raft(Box::new(RaftMessage { to: follower, ..(**append).clone() }));
        let route = Route { is_forwarded: true, next_followers: next_followers.to_vec(), ..self.route };
        Some((follower.node_id(), Self { recipient_incarnation: Some(incarnation), route, body, ..*self }))
    }

    pub fn channel(&self) -> crate::Channel {
        match &self.body {
            Body::Raft(message) if message.snapshot.is_some() => crate::Channel::Bulk,
            Body::Slices(_) => crate::Channel::Bulk,
            _ => crate::Channel::Clearing,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sender {
    pub raft_id: RaftId,
    pub incarnation: u64,
    pub is_recovering: bool,
    pub is_disk_nearly_full: bool,
    /// The term and index of the last entry, if the sender is a voter in its own membership.
    pub log_end: Option<(u64, u64)>,
    pub liveness: Option<Liveness>,
    /// The term whose leader the sender suspects.
    pub suspected_term: Option<u64>,
    pub bounded_clock: UnixMillis,
    /// How far the wall clock is ahead of `bounded_clock`.
    pub wall_clock_lead_ms: u64,
    /// Followers adopt the leader's, so that the ticks continue after an election.
    pub tick_clock: crate::ClockSample,
    pub stable_revision: Revision,
}

/// What a leader tells its followers' failure detectors in each message.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Liveness {
    pub term: u64,
    /// The leader sends each voter a message at least once per busy interval.
    pub is_busy: bool,
    /// What remains of the backoff after earlier takeovers.
    pub backoff_ms: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    Raft(Box<RaftMessage>),
    /// From a sequencer that hears no leader, which is how a leader learns of a new Raft id, or to measure a delay.
    Hello,
    /// The operator has accepted the recipient's disk. The sender has the longest log.
    AcceptDisk,
    /// From a follower that hears nodes which cannot reach the leader.
    RequestLeadership,
    /// The sender's committed membership and its log index. Another voter has replaced the recipient's Raft id in it.
    Membership {
        index: u64,
        membership: Arc<Membership>,
    },
    /// Requests the slices of the first snapshot of a generation, except the first `offset`.
    ReadSlices {
        snapshot_index: u64,
        offset: usize,
        /// Requests an empty page, which arrives before the real one only if that is lost.
        is_probe: bool,
    },
    Slices(SlicePage),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaftMessage {
    pub type_code: u8,
    pub to: RaftId,
    pub term: u64,
    pub log_term: u64,
    pub index: u64,
    pub commit: u64,
    pub commit_term: u64,
    pub reject_hint: Option<u64>,
    pub is_leader_transfer: bool,
    pub entries: Vec<LogEntry>,
    pub snapshot: Option<Box<Snapshot>>,
}

/// States that the entry at `index`, which the sender proposed in `term`, is committed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CommitNotice {
    pub epoch: u32,
    pub term: u64,
    pub index: u64,
    pub clock: crate::ClockSample,
    pub stable_revision: Revision,
}
