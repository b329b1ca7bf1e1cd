//! An optional CPU model, with which a node can be overloaded.
//!
//! A node with a [`CpuCost`] handles its messages one after another, each after the time that it costs. Nodes do not
//! compete for a core, and polls and disk jobs are free.

use std::collections::BTreeSet;

use folkring_keys::KeyReader;
use folkring_wire::certification::CandidateReader;
use folkring_wire::codec::decode_values;
use folkring_wire::task::Submission;
use folkring_wire::validation::BatchName;
use folkring_wire::{Message, NodeId};

use super::Cluster;
use crate::{Microseconds, SECOND};

/// The server measures its load this often.
const LOAD_PERIOD: Microseconds = SECOND;

#[derive(Clone, Copy, Debug, Default)]
pub struct CpuCost {
    /// For each message that the node receives.
    pub per_message: Microseconds,
    /// For each write that a gateway decodes, each task that a proxy receives, and each candidate that a leader certifies.
    pub per_request: Microseconds,
}

#[derive(Default)]
pub(super) struct Processor {
    /// When the work that it has accepted is complete.
    idle_time: Microseconds,
    total_cost: Microseconds,
    /// The start of the load period, and the busy time before it.
    period_start: (Microseconds, Microseconds),
    /// A leader answers the hedge of a batch with the reply to its first copy, and reads none of its candidates.
    charged_batches: BTreeSet<BatchName>,
}

impl Cluster {
    /// Returns the time until the node has handled `message`, or `None` if it has no [`CpuCost`].
    pub(super) fn charge_message(&mut self, node_id: NodeId, message: &Message) -> Option<Microseconds> {
        let cost = *self.cpu_costs.get(&node_id)?;
        let charged_batches = &mut self.get_process(node_id).processor.charged_batches;
        let request_count = match message {
            Message::Submit { submissions, .. } => decode_values::<Submission>(submissions).count(),
            Message::Certify { name, candidates, .. } if charged_batches.insert(*name) => {
                let mut reader = CandidateReader::new(candidates);
                std::iter::from_fn(|| reader.take_candidate(drop).map(drop)).count()
            }
            Message::CertifyKeys { bodies, .. } => {
                let bodies = bodies
                    .iter()
                    .filter(|body| !body.keys.is_empty() && charged_batches.insert(body.header.batch_name));
                bodies.map(|body| KeyReader::new(&body.keys).count_candidates()).sum()
            }
            _ => 0,
        };
        Some(self.charge_time(node_id, cost.per_message + cost.per_request * request_count as u64))
    }

    /// Returns the time until the node has spent `cost` after all its earlier work.
    pub(super) fn charge_time(&mut self, node_id: NodeId, cost: Microseconds) -> Microseconds {
        let now = self.now;
        let process = self.get_process(node_id);
        let processor = &mut process.processor;
        let backlog = processor.idle_time.saturating_sub(now);
        let ((start, previous_busy_time), busy_time) =
            (processor.period_start, processor.total_cost - backlog);
        if now >= start + LOAD_PERIOD {
            process.node.context.load_percent =
                (100 * (busy_time - previous_busy_time) / (now - start)) as u8;
            processor.period_start = (now, busy_time);
        }
        (processor.idle_time, processor.total_cost) = (now + backlog + cost, processor.total_cost + cost);
        backlog + cost
    }
}
