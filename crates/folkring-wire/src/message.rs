//! Every message between nodes. Append new variants at the end: the encoding is positional.

mod cache_reply;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use folkring_book::{MemberId, OfferId, Revision};
use serde::{Deserialize, Serialize};

pub use self::cache_reply::CacheReply;
use crate::admin::{AdminCommand, AdminResult};
use crate::batch::{LogGeneration, Position};
use crate::certification::VerdictBatch;
use crate::query::{ShardQuery, ShardReply};
use crate::recovery::{AcceptanceRequest, AcceptanceResult, RecoveryReply, RecoveryRequest};
use crate::report::DurableReport;
use crate::sequencer::message::{CommitNotice, SequencerMessage};
use crate::status::{ClusterStatus, NodeHealth};
use crate::stream::{FetchReply, FetchRequest, PublisherMessage, SubscriberMessage};
use crate::validation::{BatchName, ValidationPart, ValidationReply};
use crate::{ClusterMap, NodeId, Tick};

/// Each pair of nodes has up to two connections, so that a large transfer never delays clearing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Channel {
    /// Persistent, between neighbours in the cluster map.
    Clearing,
    /// Opened on demand and closed when idle.
    Bulk,
}

/// One process of a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Origin {
    pub gateway: NodeId,
    pub incarnation: u64,
}

/// A reply repeats the `tag` of its request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Gateway to proxy: encoded `task::Submission`s.
    Submit {
        origin: Origin,
        sequence: u64,
        tick: Tick,
        /// Only this process executes the submissions, since no other can recognize a duplicate.
        proxy_incarnation: Option<u64>,
        demand: crate::credit::Demand,
        submissions: Bytes,
    },
    /// Proxy to gateway: encoded `task::TimedResponse`s.
    Responses {
        origin: Origin,
        /// Counts the messages of one proxy process to one gateway. It also skips a value after a missing `Submit`.
        sequence: u64,
        /// `None` until a leader has granted this proxy credits.
        grant: Option<crate::credit::Grant>,
        responses: Bytes,
    },
    /// Proxy to a cache partition, or to shard replicas, possibly through their machine log. The reply goes to the sender.
    Validate {
        round: BatchName,
        parts: Vec<ValidationPart>,
    },
    Validated {
        round: BatchName,
        replies: Vec<ValidationReply>,
    },
    /// Proxy to leader. If `map_version` is old, the leader sends `Map` before the verdicts.
    Certify {
        name: BatchName,
        term: u64,
        tick: Tick,
        map_version: u64,
        /// Of the cache and the replicas that validated `candidates`. The leader requires that they are on its log.
        positions: Vec<Position>,
        demand: crate::credit::Demand,
        candidates: Bytes,
    },
    Verdicts(VerdictBatch),
    /// To any sequencer, which replies with `Leader` if it knows one.
    FindLeader,
    /// Sent by a new leader to its subscribers in the map, and by another sequencer in reply
    /// to a message that only the leader handles.
    Leader {
        term: u64,
        leader: NodeId,
    },
    /// Shard replica to proxy: open offers whose `expires_at` has passed by the replica's clock.
    ExpiryDue(Vec<OfferId>),

    FromSubscriber(SubscriberMessage),
    FromPublisher(PublisherMessage),
    /// Shard replica to its log source. A machine log extends the reports of its replicas and sends them to the leader.
    Durable(Vec<DurableReport>),
    /// To the leader, repeatedly, from a follower that has subscribers.
    RequestCommitNotices {
        /// Machine logs are among them, so the follower needs each append without delay.
        feeds_storage: bool,
    },
    CommitNotice(CommitNotice),
    /// To any sequencer: committed log that is too old for the relays.
    FetchLog {
        tag: u64,
        request: FetchRequest,
    },
    FetchedLog {
        tag: u64,
        reply: FetchReply,
    },

    /// The replica answers at `revision`, which is committed, as soon as it has applied it.
    Query {
        tag: u64,
        /// The sender's. A replica in an earlier generation can have transactions that a recovery has dropped.
        generation: LogGeneration,
        /// If false, a query that needs the archive gets [`ShardReply::NeedsArchive`].
        may_read_archive: bool,
        revision: Revision,
        query: ShardQuery,
    },
    QueryReply {
        tag: u64,
        reply: ShardReply,
    },
    /// The sender no longer waits for a query that it has sent to several replicas.
    CancelQuery {
        tag: u64,
    },

    /// Toward the leader. The recipient replies with `Map` if `map_version`, the sender's, is old.
    Health {
        map_version: u64,
        nodes: Vec<NodeHealth>,
    },
    Map(Arc<ClusterMap>),
    /// The reply to a `Health` without nodes. It uses that request's connection, because the sender may be absent from
    /// this map, and then has no address.
    RequestedMap(Arc<ClusterMap>),
    /// To any sequencer, which replies with its own view.
    GetStatus {
        tag: u64,
    },
    Status {
        tag: u64,
        status: Box<ClusterStatus>,
    },
    /// To the leader.
    Admin {
        tag: u64,
        command: AdminCommand,
    },
    AdminReply {
        tag: u64,
        result: AdminResult,
    },

    Sequencer(SequencerMessage),
    /// Between shard replicas, which alone decode it.
    Shard(Bytes),

    /// The reply to a `Submit` that names another process or none.
    ProxyIncarnation {
        origin: Origin,
        incarnation: u64,
    },

    /// Gateway to proxy, which replies with `PathProbed`.
    ProbePath {
        origin: Origin,
        tag: u64,
    },
    PathProbed {
        origin: Origin,
        tag: u64,
        /// The proxy knows a leader, and no reply of that leader is overdue.
        has_leader: bool,
        /// The sender's estimate of the delay that its stalls and lost packets cause.
        own_delay: Duration,
    },
    /// Subscriber to a relay or a follower, which replies with `SourceProbed`.
    ProbeSource {
        tag: u64,
    },
    SourceProbed {
        tag: u64,
        revision: Revision,
        own_delay: Duration,
    },

    /// A new leader to each proxy. It repeats any validation from before `revision`, which is committed.
    TermStarted {
        term: u64,
        revision: Revision,
        /// Committed, and not below the horizon. The message is repeated with a later one if a body was older than that.
        index: u64,
    },
    /// The leader of `term` to its successor after a handover: its health reports and the controller's timers.
    LeaderState {
        term: u64,
        state: Bytes,
    },
    /// Only opens the connection, or keeps it in use.
    Keepalive,
    /// Leader to proxy, after `Map`: the batch had no effect, and no copy of it will have one. Its `map_version` is
    /// below the admission version, or its body is below the horizon or lacks two holders.
    CertifyRefused(BatchName),

    /// Operator to every sequencer. The one with the longest log replies with `DisksAccepted`, and the others with `Status`.
    AcceptDisks(AcceptanceRequest),
    DisksAccepted(AcceptanceResult),
    /// From a sequencer that executes `AcceptDisks`.
    Recover {
        attempt_id: u64,
        request: RecoveryRequest,
    },
    RecoveryReply {
        attempt_id: u64,
        reply: RecoveryReply,
    },
    /// A paused replica to its machine log. Its disk ends at `position`, where the map has `map_version`.
    ReadSuffix {
        attempt_id: u64,
        position: Position,
        map_version: u64,
    },
    Suffix {
        attempt_id: u64,
        suffix: Box<crate::recovery::Suffix>,
    },
    /// Replica to machine log: a request waits for the next slices.
    RequestPromptDelivery,
    /// Machine log to sequencer: the short form of `Durable`.
    Synced(crate::report::ShortReport),
    /// Leader to proxy: the shards that were not durable when a batch's `Verdicts` left have become so.
    Durability(crate::certification::Durability),
    Hint(crate::hints::HintMessage),
    Stripe(crate::stripe::StripeMessage),
    /// Between gateways.
    Quota(crate::quota::QuotaMessage),
    /// Cache partition to proxy, in reply to `Validate`.
    CacheReply(CacheReply),

    /// Log server to leader: bodies that two servers of the stripe have synced.
    CertifyKeys {
        stripe_id: crate::map::StripeId,
        tick: Tick,
        bodies: Vec<crate::order::BodyKeys>,
    },
    /// Leader to a log server that has sent `CertifyKeys`: the replies to those bodies, each with the proxy that receives it.
    StripeProgress(Vec<(NodeId, Message)>),
    /// Log server to leader, which replies with `LogBounds`.
    GetLogBounds,
    LogBounds {
        /// The leader has truncated its log up to this index.
        first_index: u64,
        /// No entry after `last_index` names a body whose `base_index` is below this one.
        horizon: u64,
        last_index: u64,
    },
    /// Shard replica to proxy: suspended members that still have open offers.
    SuspensionsIncomplete(crate::version::Since<2>, Vec<MemberId>),
}

impl Message {
    pub fn channel(&self) -> Channel {
        match self {
            Self::FetchLog { .. }
            | Self::FetchedLog { .. }
            | Self::Query { .. }
            | Self::QueryReply { .. }
            | Self::CancelQuery { .. }
            | Self::RequestedMap(_)
            | Self::GetStatus { .. }
            | Self::Status { .. }
            | Self::LeaderState { .. }
            | Self::Admin { .. }
            | Self::AdminReply { .. }
            | Self::AcceptDisks(_)
            | Self::DisksAccepted(_)
            | Self::SuspensionsIncomplete(..)
            | Self::ExpiryDue(_) => Channel::Bulk,
            Self::Health { nodes, .. } if nodes.is_empty() => Channel::Bulk,
            Self::Sequencer(message) => message.channel(),
            Self::Stripe(message) => message.channel(),
            Self::Shard(_) | Self::Hint(_) | Self::Quota(_) => Channel::Bulk,
            Self::Recover { request, .. } => request.channel(),
            Self::RecoveryReply { reply, .. } => reply.channel(),
            _ => Channel::Clearing,
        }
    }
}

/// How long a `RequestPromptDelivery` has effect.
pub const PROMPT_DELIVERY_DURATION: Duration = Duration::from_millis(100);
