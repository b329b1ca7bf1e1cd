//! What proxies and log servers exchange about bodies, and how the parts of an entry are merged.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::batch::{CommittedBatch, TransactionReader, TransactionWriter};
use crate::codec::{encode_value, take_value};
use crate::map::{MAX_STRIPE_COUNT, SlotSet, StripeId};
use crate::order::{BodyHeader, BodyName};
use crate::{Channel, NodeId};

/// The first byte of a body. Log servers store bodies, so it changes with the encoding of the header or the candidates.
const BODY_VERSION: u8 = 1;

/// One batch of a proxy, as the log servers store it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Body(Bytes);

impl Body {
    pub fn new(header: &BodyHeader, candidates: &[u8]) -> Self {
        let mut bytes = encode_value(&(BODY_VERSION, header));
        bytes.reserve_exact(candidates.len());
        bytes.extend_from_slice(candidates);
        Self(bytes.into())
    }

    /// Returns `None` unless `bytes` are the body with `name`.
    pub fn from_bytes(name: BodyName, bytes: Bytes) -> Option<Self> {
        Some(Self(bytes)).filter(|body| body.compute_name(name.base_index) == name)
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn compute_name(&self, base_index: u64) -> BodyName {
        BodyName { base_index, byte_count: self.0.len() as u32, hash: xxhash_rust::xxh3::xxh3_128(&self.0) }
    }

    /// The header and the candidates.
    pub fn decode(&self) -> (BodyHeader, &[u8]) {
        let mut rest = self.as_bytes();
        assert_eq!(take_value::<u8>(&mut rest), BODY_VERSION, "the version of a body's encoding");
        (take_value(&mut rest), rest)
    }
}

/// The stripes whose parts hold the transactions of an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeSet(u64);

impl StripeSet {
    pub fn iter(self) -> impl Iterator<Item = StripeId> {
        (0..MAX_STRIPE_COUNT as u8).filter(move |bit| self.0 >> bit & 1 == 1).map(StripeId)
    }
}

impl FromIterator<StripeId> for StripeSet {
    fn from_iter<T: IntoIterator<Item = StripeId>>(stripe_ids: T) -> Self {
        Self(stripe_ids.into_iter().fold(0, |bits, stripe_id| bits | 1 << stripe_id.0))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StripeMessage {
    /// Proxy to each server of a stripe. Once two have synced the body, `carrier` sends its keys to `leader`.
    /// A proxy that has already sent `body` omits it, and so asks for another carrier.
    StoreBody {
        name: BodyName,
        body: Option<Body>,
        carrier: NodeId,
        leader: NodeId,
    },
    /// Log server to the carrier of these bodies. Without names, it goes to both peers and states that the disk works.
    BodiesSynced(Vec<BodyName>),
    /// Proxy to log server, which replies with `CarrierProbed` only while two disks of its stripe work.
    ProbeCarrier {
        tag: u64,
    },
    CarrierProbed {
        tag: u64,
        own_delay: Duration,
    },
    /// Log server to another one, or to the proxy of the bodies.
    FetchBodies(Vec<BodyName>),
    /// `None` for a body that the sender lacks.
    FetchedBodies(Vec<(BodyName, Option<Body>)>),
    JoinLog(JoinRequest),
}

/// Sequencer to log server, in place of a `FetchedLog` that would contain orders. The log server sends `requester` that
/// reply with the transactions, or with only those that touch `slots`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinRequest {
    pub requester: NodeId,
    pub tag: u64,
    pub entries: Vec<CommittedBatch>,
    pub slots: Option<SlotSet>,
}

impl StripeMessage {
    pub fn channel(&self) -> Channel {
        match self {
            Self::FetchBodies(_) | Self::FetchedBodies(_) | Self::JoinLog(_) => Channel::Bulk,
            _ => Channel::Clearing,
        }
    }
}

/// Merges sequences of transactions that have disjoint revisions of one entry.
pub fn merge_transactions<'a>(sequences: impl IntoIterator<Item = &'a Bytes>) -> Bytes {
    let sequences = Vec::from_iter(sequences.into_iter().filter(|sequence| !sequence.is_empty()));
    if let [only] = sequences[..] {
        return only.clone();
    }
    let mut writer = TransactionWriter::with_capacity(sequences.iter().map(|sequence| sequence.len()).sum());
    let mut cursors = Vec::from_iter(sequences.iter().filter_map(|sequence| {
        let mut reader = TransactionReader::new(sequence);
        Some((reader.take_record()?.0, reader))
    }));
    // Each iteration copies the records of one sequence up to the first record of any other.
    cursors.sort_unstable_by_key(|(record, _)| std::cmp::Reverse(record.revision));
    while let Some((mut record, mut reader)) = cursors.pop() {
        let end_revision = cursors.last().map(|(other, _)| other.revision);
        loop {
            writer.append_record(&record);
            let Some((next, _)) = reader.take_record() else { break };
            if end_revision.is_some_and(|end| next.revision > end) {
                let index = cursors.partition_point(|(other, _)| other.revision > next.revision);
                cursors.insert(index, (next, reader));
                break;
            }
            record = next;
        }
    }
    writer.into_bytes()
}

#[cfg(test)]
mod tests {
    use folkring_book::Revision;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::batch::tests::draw_request;
    use crate::batch::{Detail, Transaction};

    #[test]
    fn merged_parts_have_the_bytes_of_the_whole_entry() {
        for seed in 0..200 {
            let random = &mut ChaCha8Rng::seed_from_u64(seed);
            let (mut whole, mut revision) = (TransactionWriter::default(), Revision(1));
            let (mut parts, mut part_index) = (vec![whole.clone(); random.random_range(1..6)], 0);
            for _ in 0..random.random_range(0..40) {
                // A slice has gaps, and a body's transactions are consecutive.
                revision.0 += [1, 1, 1, 300][random.random_range(0..4)];
                if random.random_bool(0.3) {
                    part_index = random.random_range(0..parts.len());
                }
                let request = Some(draw_request(random));
                let transaction = Transaction {
                    revision,
                    request,
                    changes: Default::default(),
                    detail: Detail::CloseOffers,
                };
                whole.append_transaction(&transaction, 7);
                parts[part_index].append_transaction(&transaction, 7);
            }
            let parts = Vec::from_iter(parts.into_iter().map(TransactionWriter::into_bytes));
            assert_eq!(merge_transactions(&parts), whole.into_bytes(), "seed {seed}");
        }
    }

    #[test]
    fn name_matches_no_other_body_of_its_size() {
        let name = Body(vec![BODY_VERSION, 2, 3].into()).compute_name(5);
        let results = [3, 4].map(|last| Body::from_bytes(name, vec![BODY_VERSION, 2, last].into()).is_some());
        assert_eq!(results, [true, false]);
    }
}
