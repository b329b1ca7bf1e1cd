//! Certifies each batch name once per term, because a second copy could commit what the first was refused.
//!
//! A proxy hedges by sending a batch on a second route. That copy receives the reply of the first.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use folkring_role::Context;
use folkring_wire::validation::BatchName;
use folkring_wire::{Instant, NodeId};
use smallvec::{SmallVec, smallvec};

use super::verdicts::{Reply, Route};

/// Per proxy process. Within this range, a batch is remembered until its proxy has abandoned it.
const REMEMBERED_BATCH_COUNTS: RangeInclusive<usize> = 32..=4_096;

pub(super) enum Arrival {
    /// The caller must call [`DuplicateFilter::record_reply`].
    First,
    /// The first copy on its route.
    Hedge(Reply),
    /// It repeats a message, the first copy was dropped, or it is older than the remembered batches.
    Ignored,
}

struct KnownBatch {
    arrived_at: Instant,
    routes: SmallVec<[Route; 2]>,
    reply: Option<Reply>,
}

#[derive(Default)]
struct ProxyHistory {
    /// By sequence number.
    batches: BTreeMap<u64, KnownBatch>,
    /// Anything up to this sequence number may be a duplicate.
    forgotten_sequence: Option<u64>,
}

/// By proxy and incarnation.
#[derive(Default)]
pub(super) struct DuplicateFilter(BTreeMap<(NodeId, u64), ProxyHistory>);

impl DuplicateFilter {
    pub fn classify_arrival(&mut self, name: BatchName, route: Route) -> Arrival {
        let history = self.0.entry((name.proxy, name.incarnation)).or_default();
        match history.batches.get_mut(&name.sequence) {
            Some(KnownBatch { routes, reply: Some(reply), .. }) if !routes.contains(&route) => {
                routes.push(route);
                Arrival::Hedge(reply.clone())
            }
            None if Some(name.sequence) > history.forgotten_sequence => Arrival::First,
            _ => Arrival::Ignored,
        }
    }

    /// `reply` is `None` if the batch is dropped.
    pub fn record_reply(&mut self, context: &Context, name: BatchName, route: Route, reply: Option<Reply>) {
        let ProxyHistory { batches, forgotten_sequence } =
            self.0.entry((name.proxy, name.incarnation)).or_default();
        batches
            .insert(name.sequence, KnownBatch { arrived_at: context.now, routes: smallvec![route], reply });
        while let Some((&sequence, oldest)) = batches.first_key_value() {
            let is_abandoned = context.now >= oldest.arrived_at + context.settings.certify_timeout();
            let max_count =
                if is_abandoned { REMEMBERED_BATCH_COUNTS.start() } else { REMEMBERED_BATCH_COUNTS.end() };
            if batches.len() <= *max_count {
                break;
            }
            batches.pop_first();
            *forgotten_sequence = Some(sequence);
        }
    }
}
