//! Raft messages in our own encoding, so that no bytes from the network reach the library's protobuf parser.

use std::sync::Arc;

use raft::eraftpb::{Entry, Message, MessageType};
use serde::{Deserialize, Serialize};

use super::snapshot_download::SlicePage;
use super::storage::convert_snapshot;
use crate::codec::decode_value;
use crate::sequencer::entry::LogEntry;
use crate::sequencer::log::Snapshot;
use crate::sequencer::membership::{Membership, RaftId};
use folkring_book::{Revision, UnixMillis};

/// The message types that peers may send, indexed by their code. Append only.
const MESSAGE_TYPES: [MessageType; 10] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgSnapshot,
    MessageType::MsgTimeoutNow,
];

/// A message between sequencers. Its fields are fixed when it is created, not when it leaves after a sync.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SequencerMessage {
    pub(super) epoch: u32,
    pub(super) sender: Sender,
    /// The recipient's incarnation, as the sender last saw it.
    pub(super) recipient_incarnation: Option<u64>,
    pub(super) route: Route,
    /// The exception: it is set when the message leaves.
    pub(super) timing: super::delays::Timing,
    pub(super) body: Body,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Route {
    pub is_forwarded: bool,
    /// No commit is expected to wait for the recipient of a forwarded copy.
    pub may_delay_response: bool,
    /// The followers through which a copy travels next, each with its incarnation.
    pub next_followers: Vec<(RaftId, u64)>,
}

impl SequencerMessage {
    /// The copy that the route asks for, with its recipient.
    pub(super) fn build_forwarded(&self) -> Option<(crate::NodeId, Self)> {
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
pub(super) struct Sender {
    pub raft_id: RaftId,
    pub incarnation: u64,
    pub is_recovering: bool,
    pub is_disk_nearly_full: bool,
    /// The term and index of the last entry, if the sender is a voter in its own membership.
    pub log_end: Option<(u64, u64)>,
    /// The term whose leader the sender wants to depose.
    pub objection: Option<u64>,
    pub bounded_clock: UnixMillis,
    /// How far the wall clock is ahead of `bounded_clock`.
    pub wall_clock_lead_ms: u64,
    /// Followers adopt the leader's, so that the ticks continue after an election.
    pub tick_clock: crate::ClockSample,
    pub stable_revision: Revision,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Body {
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
pub(super) struct RaftMessage {
    type_code: u8,
    to: RaftId,
    term: u64,
    log_term: u64,
    index: u64,
    commit: u64,
    commit_term: u64,
    reject_hint: Option<u64>,
    is_leader_transfer: bool,
    entries: Vec<LogEntry>,
    pub snapshot: Option<Box<Snapshot>>,
}

impl RaftMessage {
    pub fn encode(mut message: Message) -> Self {
        let type_code = MESSAGE_TYPES.iter().position(|&known| known == message.msg_type);
        Self {
            type_code: type_code.expect("proposals and reads are never forwarded") as u8,
            to: RaftId(message.to),
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            commit: message.commit,
            commit_term: message.commit_term,
            reject_hint: message.reject.then_some(message.reject_hint),
            is_leader_transfer: message.context == raft::CAMPAIGN_TRANSFER,
            entries: message.take_entries().into_iter().map(LogEntry::from).collect(),
            snapshot: message.snapshot.as_ref().map(|snapshot| decode_value(&snapshot.data)),
        }
    }

    /// Returns `None` for a type that this release does not know.
    pub fn decode(self, from: RaftId) -> Option<Message> {
        Some(Message {
            msg_type: *MESSAGE_TYPES.get(usize::from(self.type_code))?,
            from: from.0,
            to: self.to.0,
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.reject_hint.is_some(),
            reject_hint: self.reject_hint.unwrap_or(0),
            context: if self.is_leader_transfer {
                raft::CAMPAIGN_TRANSFER.into()
            } else {
                Default::default()
            },
            entries: self.entries.into_iter().map(Entry::from).collect(),
            snapshot: self.snapshot.map(|snapshot| convert_snapshot(&snapshot, from, self.to)).into(),
            ..Message::default()
        })
    }
}

impl From<Entry> for LogEntry {
    fn from(entry: Entry) -> Self {
        Self { index: entry.index, term: entry.term, header: entry.context, transactions: entry.data }
    }
}

impl From<LogEntry> for Entry {
    fn from(entry: LogEntry) -> Self {
        let LogEntry { index, term, header, transactions } = entry;
        Self { index, term, context: header, data: transactions, ..Self::default() }
    }
}
