//! The demands and grants of the flow control, which `folkring_flow` explains.

use serde::{Deserialize, Serialize};

/// What a gateway or a proxy reports with each batch. An ordinary write has a weight of 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    /// Of the writes that hold credits or wait for them.
    pub weight: u64,
    /// Of the writes that got their result since the last report.
    pub completed_weight: u64,
    /// Their times from admission to result, each multiplied by its weight.
    pub latency_sum_us: u64,
    /// From the last grant, for a new leader.
    pub baseline: Baseline,
}

/// Replaces the recipient's previous grant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub credit_count: u64,
    pub lease_us: u64,
    pub baseline: Baseline,
}

/// The measurements from which a leader has computed its grants. Its successor continues from them, because the pause and
/// the backlog of the election would distort its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Baseline {
    /// The rate that a recent congestion or a saturated role allows. A new leader's load does not show that limit yet.
    pub max_weight_per_s: Option<u64>,
    /// The mean throughput of the whole cluster.
    pub weight_per_s: u64,
    pub latency_us: u64,
}

impl Grant {
    pub fn get_credit_count(self) -> usize {
        self.credit_count as usize
    }
}
