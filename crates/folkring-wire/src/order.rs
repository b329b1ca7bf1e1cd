//! What the leader receives and logs for a batch whose candidates are stored on a stripe of log servers.
//!
//! Such a batch is a *body*. The leader certifies its keys, and its entry is an [`Order`], which names the body and states the
//! [`Outcomes`]. `folkring-keys` extracts the keys, and builds the transactions from the body and its outcomes.

use bytes::Bytes;
use folkring_book::{Revision, UnixMillis};
use serde::{Deserialize, Serialize};

use crate::batch::Position;
use crate::codec::{decode_value, encode_value};
use crate::credit::Demand;
use crate::map::{StripeId, TimeJump};
use crate::validation::BatchName;
use crate::version::{ClusterVersion, Since};
use crate::{NodeId, Tick};

/// A sequence of transactions starts with a revision, which is never 0.
const ORDER_MARKER: u8 = 0;

/// It has no stripe, so a proxy can store the same body on a second one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BodyName {
    /// An entry that had committed before the body was sent.
    pub base_index: u64,
    pub byte_count: u32,
    /// XXH3-128 of the whole body.
    #[serde(with = "postcard::fixint::le")]
    pub hash: u128,
}

/// The fields of [`crate::Message::Certify`] other than its candidates.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BodyHeader {
    pub batch_name: BatchName,
    /// Only the leader of this term certifies the body.
    pub term: u64,
    pub tick: Tick,
    pub map_version: u64,
    pub positions: Vec<Position>,
    pub demand: Demand,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BodyKeys {
    pub name: BodyName,
    pub header: BodyHeader,
    /// Two log servers that have synced the body.
    pub holders: [NodeId; 2],
    /// Empty for a body without candidates. That is a read, whose `name` and `holders` do not matter.
    pub keys: Bytes,
}

/// The leader's decisions about one batch. Together with its candidates, they determine its transactions and its verdicts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredOutcomes", into = "StoredOutcomes")]
pub struct Outcomes {
    /// The batch's transactions have the revisions after this one.
    pub previous_revision: Revision,
    /// That of the batch's entry.
    pub log_time: UnixMillis,
    pub time_jump: Option<TimeJump>,
    /// Selects the rules by which the leader has decided, and by which every other node must resolve the batch.
    pub cluster_version: ClusterVersion,
    /// Describes each candidate that has not simply committed against its validated states, but only marks a failure.
    pub exceptions: Bytes,
    /// Why each failure has no transaction. Only the proxy needs that, so an order has none.
    pub failures: Bytes,
}

#[derive(Serialize, Deserialize)]
struct StoredOutcomes {
    previous_revision: Revision,
    log_time: UnixMillis,
    rules: StoredRules,
    exceptions: Bytes,
    failures: Bytes,
}

/// Each body of the log and each batch of verdicts has this, so the usual cases take one byte.
#[derive(Serialize, Deserialize)]
enum StoredRules {
    FirstVersion,
    FirstVersionWithJump(TimeJump),
    LaterVersion(ClusterVersion, Option<TimeJump>),
    SecondVersion(Since<2>),
}

impl From<Outcomes> for StoredOutcomes {
    fn from(outcomes: Outcomes) -> Self {
        let Outcomes { previous_revision, log_time, time_jump, cluster_version, exceptions, failures } =
            outcomes;
        let rules = match (cluster_version.since(), cluster_version.0, time_jump) {
            (None, _, None) => StoredRules::FirstVersion,
            (None, _, Some(jump)) => StoredRules::FirstVersionWithJump(jump),
            (Some(since), 2, None) => StoredRules::SecondVersion(since),
            _ => StoredRules::LaterVersion(cluster_version, time_jump),
        };
        Self { previous_revision, log_time, rules, exceptions, failures }
    }
}

impl From<StoredOutcomes> for Outcomes {
    fn from(
        StoredOutcomes { previous_revision, log_time, rules, exceptions, failures }: StoredOutcomes,
    ) -> Self {
        let (cluster_version, time_jump) = match rules {
            StoredRules::FirstVersion => (ClusterVersion::default(), None),
            StoredRules::FirstVersionWithJump(jump) => (ClusterVersion::default(), Some(jump)),
            StoredRules::LaterVersion(version, time_jump) => (version, time_jump),
            StoredRules::SecondVersion(_) => (ClusterVersion(2), None),
        };
        Self { previous_revision, log_time, time_jump, cluster_version, exceptions, failures }
    }
}

impl Outcomes {
    pub fn count_bytes(&self) -> usize {
        self.exceptions.len() + self.failures.len()
    }

    /// The part that determines the transactions.
    pub fn without_failures(&self) -> Self {
        Self { failures: Bytes::new(), ..self.clone() }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OrderedBody {
    pub stripe_id: StripeId,
    pub name: BodyName,
    pub batch_name: BatchName,
    /// At least 1. An order omits a body without transactions.
    pub transaction_count: u64,
    pub outcomes: Outcomes,
}

/// What an entry that has a body holds in place of its transactions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Order {
    /// In revision order. There is at least one.
    pub bodies: Vec<OrderedBody>,
    /// Their revisions can lie between those of the bodies. They belong to the part of the first body's stripe.
    pub inline_transactions: Bytes,
}

impl Order {
    /// Whether the `transactions` of an entry are an encoded order.
    pub fn is_order(transactions: &[u8]) -> bool {
        transactions.first() == Some(&ORDER_MARKER)
    }

    /// Returns `None` for an entry that holds its transactions.
    pub fn decode(transactions: &[u8]) -> Option<Self> {
        Self::is_order(transactions).then(|| decode_value(&transactions[1..]))
    }

    /// The size of the bodies that the `transactions` of an entry name.
    pub fn count_body_bytes(transactions: &[u8]) -> usize {
        Self::decode(transactions)
            .map_or(0, |order| order.bodies.iter().map(|body| body.name.byte_count as usize).sum())
    }

    pub fn encode(&self) -> Bytes {
        encode_value(&(ORDER_MARKER, self)).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::JumpKind;

    #[test]
    fn outcomes_keep_their_cluster_version_and_version_2_takes_no_more_bytes_than_version_1() {
        let jump = TimeJump { kind: JumpKind::Step, from: 1, to: 2, revision: Revision(3) };
        let byte_counts = [1, 2, 3].map(|number| {
            [None, Some(jump)].map(|time_jump| {
                let outcomes =
                    Outcomes { cluster_version: ClusterVersion(number), time_jump, ..Outcomes::default() };
                let bytes = encode_value(&outcomes);
                assert_eq!(decode_value::<Outcomes>(&bytes), outcomes);
                bytes.len()
            })
        });
        assert_eq!(byte_counts, [[5, 9], [5, 11], [7, 11]]);
    }
}
