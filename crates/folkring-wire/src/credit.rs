//! The demands and grants of the flow control, which `folkring_flow` explains.

use serde::{Deserialize, Serialize};

/// What a gateway or a proxy reports with each batch. An ordinary write has a weight of 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    /// Of the writes that hold credits or wait for them.
    pub weight: u64,
    /// Whether any write has waited for a credit since the last report.
    pub has_backlog: bool,
    /// Of the writes that got their result since the last report.
    pub completed_weight: u64,
    /// Their times from admission to result, each multiplied by its weight.
    pub latency_sum_us: u64,
    /// From the last grant. A leader that is elected in an overload could not measure it.
    pub base_latency_us: u64,
}

/// Replaces the recipient's previous grant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub credit_count: u64,
    pub lease_us: u64,
    pub base_latency_us: u64,
}

impl Grant {
    pub fn get_credit_count(self) -> usize {
        self.credit_count as usize
    }
}
