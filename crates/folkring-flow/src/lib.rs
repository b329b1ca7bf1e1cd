//! The flow control of writes.
//!
//! Work that the cluster cannot sustain must wait at the gateways, where cancels can pass it and where refusing it
//! costs nothing else. So a write needs a *credit* to leave its gateway:
//!
//! ```text
//! gateway  -- Submit: Demand ->  proxy  -- Certify: Demand ->  leader
//! account  <- Responses: Grant - divider <- Verdicts: Grant -  controller
//! ```
//!
//! A credit returns with the write's result, or when its *lease* ends. With 900 credits and a lease of 30 ms, a gateway
//! can have 900 writes in flight, or send 30,000 per second however late their results are. The first bounds the queues
//! of a saturated cluster, and the second keeps a stall or a long round trip from delaying ordinary load.
//!
//! Credits affect no result, so a demand or a grant may be lost or stale. See `journal/flow-control.md`.

mod account;
pub mod catch_up;
mod controller;
mod paced_reads;
mod replica_lag;
mod turn_delay;

use std::collections::BTreeMap;
use std::time::Duration;

use folkring_wire::credit::{Demand, Grant};
use folkring_wire::{Instant, NodeId};

pub use self::account::CreditAccount;
pub use self::controller::{CreditController, QUEUE_DELAY};
pub use self::paced_reads::PacedReads;
pub use self::replica_lag::ReplicaLagMeter;

/// A sender that has been silent for this long needs no credits.
const DEMAND_LIFETIME: Duration = Duration::from_millis(250);

/// Divides credits among the senders of one node, and sums their demands.
#[derive(Default)]
pub struct CreditDivider {
    weights: BTreeMap<NodeId, (u64, Instant)>,
    completions: Demand,
}

impl CreditDivider {
    pub fn record_demand(&mut self, now: Instant, sender: NodeId, demand: Demand) {
        self.weights.insert(sender, (demand.weight, now));
        self.completions.completed_weight += demand.completed_weight;
        self.completions.baseline = self.completions.baseline.max(demand.baseline);
        self.completions.latency_sum_us += demand.latency_sum_us;
    }

    pub fn take_demand(&mut self, now: Instant) -> Demand {
        self.weights.retain(|_, (_, reported_at)| now < *reported_at + DEMAND_LIFETIME);
        Demand { weight: self.sum_weights(), ..std::mem::take(&mut self.completions) }
    }

    fn sum_weights(&self) -> u64 {
        self.weights.values().map(|(weight, _)| weight).sum()
    }

    /// Returns one limit for every sender. Scarce credits are divided max-min fairly. Otherwise the limit is the largest
    /// sender's proportional share, so a smaller or new sender can grow to that size without waiting for a grant.
    pub fn divide_grant(&self, total: Grant) -> Grant {
        let mut weights = Vec::from_iter(self.weights.values().map(|&(weight, _)| weight));
        weights.sort_unstable();
        let weight_sum = self.sum_weights();
        if (1..=total.credit_count).contains(&weight_sum) {
            return Grant {
                credit_count: total.credit_count * weights[weights.len() - 1] / weight_sum,
                ..total
            };
        }
        let (mut remaining_count, mut sender_count) = (total.credit_count, weights.len().max(1) as u64);
        for weight in weights {
            if sender_count > 1 && weight * sender_count <= remaining_count {
                (remaining_count, sender_count) = (remaining_count - weight, sender_count - 1);
            }
        }
        Grant { credit_count: (remaining_count / sender_count).max(1), ..total }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn senders_share_equally_what_the_smaller_ones_leave() {
        let cases: [(&[u64], u64); 5] = [
            (&[], 900),
            (&[10, 20, 30], 450),
            (&[100, 5_000, 9_000], 400),
            (&[400; 3], 300),
            (&[5; 1_000], 1),
        ];
        for (weights, expected_count) in cases {
            let (mut divider, total) =
                (CreditDivider::default(), Grant { credit_count: 900, ..Grant::default() });
            for (index, &weight) in (0..).zip(weights) {
                divider.record_demand(Instant(0), NodeId(index), Demand { weight, ..Demand::default() });
            }
            assert_eq!(divider.divide_grant(total).credit_count, expected_count);
            assert_eq!(divider.take_demand(Instant(0) + DEMAND_LIFETIME).weight, 0);
            assert_eq!(divider.divide_grant(total), total);
        }
    }
}
