//! What gateways send each other about statistics.

use std::collections::BTreeMap;
use std::sync::Arc;

use folkring_book::Subject;
use folkring_wire::NodeId;
use serde::{Deserialize, Serialize};

use super::totals::{Increase, Ledger, Position, Totals};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FeedState {
    pub stream_count: u32,
    /// That of the slowest stream.
    pub lag_revisions: u64,
}

pub type FeedStates = BTreeMap<Subject, FeedState>;

/// The statistics of one gateway process or of the cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statistics {
    pub totals: Totals,
    pub feeds: FeedStates,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StatisticsMessage {
    /// From the collector. A gateway whose ledger has more than `event_count` events sends it before its report.
    Poll {
        round_number: u64,
        position: Option<Position>,
        event_count: u64,
    },
    Report {
        round_number: u64,
        increase: Increase,
        feeds: FeedStates,
    },
    Ledger(Arc<Ledger>),
    /// To the collector, for one fleet or for all.
    Query {
        tag: u64,
        subject: Option<Subject>,
    },
    Answer {
        tag: u64,
        statistics: Statistics,
    },
}

/// Messages with their recipients, which can include the sender.
pub type Outbox = Vec<(NodeId, StatisticsMessage)>;
