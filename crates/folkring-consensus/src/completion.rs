//! The results of the disk jobs of a sequencer's log.

use folkring_wire::NodeId;
use folkring_wire::recovery::LogExcerpt;
use folkring_wire::sequencer::entry::LogEntry;
use folkring_wire::sequencer::membership::RaftId;
use folkring_wire::stream::FetchReply;

use crate::log::{RetentionCompletion, WrittenRecord};

/// Every disk job of the log returns a `Result` of this type.
pub enum Completion {
    Written(Vec<WrittenRecord>),
    Loaded {
        follower: RaftId,
        entries: Vec<LogEntry>,
    },
    Fetched {
        to: NodeId,
        tag: u64,
        reply: FetchReply,
    },
    /// A fetch has met orders, whose transactions only a log server can build.
    OrdersFetched(folkring_wire::stripe::JoinRequest),
    Retention(RetentionCompletion),
    ExcerptRead {
        attempt_id: u64,
        excerpt: LogExcerpt,
    },
}
