//! Chooses the replica that validates for a shard.
//!
//! The replica in the proxy's zone is preferred, so that a storage machine hears from a third of the proxies.
//! A replica that is slow or lags is avoided until it answers a probe, so no request pays for testing it.

use std::collections::BTreeMap;
use std::time::Duration;

use folkring_book::Revision;
use folkring_cache::rank_replicas_by_zone;
use folkring_role::{Context, Pacer};
use folkring_stream::relay::{group_parts, send_parts};
use folkring_wire::map::REPLICA_COUNT;
use folkring_wire::validation::{BatchName, ValidationPart, ValidationReply};
use folkring_wire::{Instant, NodeId, ShardId};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Suspicion {
    /// Another replica answered first.
    Slow,
    /// No answer came within `validation_timeout`.
    Unresponsive,
}

#[derive(Default)]
pub(crate) struct ReplicaSelector {
    suspects: BTreeMap<NodeId, Suspicion>,
    probe_pacer: Pacer,
    last_probe: Option<(BatchName, Instant)>,
    mean_latency: Duration,
}

impl ReplicaSelector {
    /// The shard's replicas, best first.
    pub(crate) fn rank_replicas(&self, context: &Context, shard_id: ShardId) -> [NodeId; REPLICA_COUNT] {
        let mut replicas = rank_replicas_by_zone(context, shard_id);
        replicas.sort_by_key(|replica| self.suspects.get(replica));
        replicas
    }

    pub(crate) fn is_shard_unresponsive(&self, context: &Context, shard_id: ShardId) -> bool {
        let is_unresponsive = |replica| self.suspects.get(replica) == Some(&Suspicion::Unresponsive);
        context.map().get_replicas(shard_id).iter().all(is_unresponsive)
    }

    pub(crate) fn suspect_replica(&mut self, replica: NodeId, suspicion: Suspicion) {
        let entry = self.suspects.entry(replica).or_insert(suspicion);
        *entry = suspicion.max(*entry);
    }

    pub(crate) fn record_latency(&mut self, latency: Duration) {
        self.mean_latency = (self.mean_latency * 63 + latency) / 64;
    }

    /// Grows with the usual latency, so that hedging does not multiply the load of a saturated cluster.
    pub(crate) fn get_hedge_delay(&self, context: &Context) -> Duration {
        (self.mean_latency * 3)
            .min(context.settings.validation_timeout() / 8)
            .max(context.get_min_hedge_delay())
    }

    /// Asks each suspect for an empty answer at `commit_revision`.
    pub(crate) fn send_probes(
        &mut self,
        context: &mut Context,
        commit_revision: Revision,
        name: impl FnOnce(&Context) -> BatchName,
    ) {
        if self.suspects.is_empty()
            || !self.probe_pacer.poll_periodic(context, context.settings.stream_timeout())
        {
            return;
        }
        self.suspects.retain(|replica, _| context.map().nodes.contains_key(replica));
        let build_part = |&replica| ValidationPart {
            replica,
            min_revision: commit_revision,
            checks: Default::default(),
            want_limits: Vec::new(),
        };
        let round = name(context);
        self.last_probe = Some((round, context.now));
        send_parts(context, round, group_parts(context, self.suspects.keys().map(build_part).collect()));
    }

    /// Handles replies to anything but an open round.
    pub(crate) fn handle_probe_replies(
        &mut self,
        context: &Context,
        round: BatchName,
        replies: &[ValidationReply],
    ) {
        let is_prompt = |(name, sent_at): (_, Instant)| {
            name == round && context.now <= sent_at + self.get_hedge_delay(context)
        };
        let is_prompt = self.last_probe.is_some_and(is_prompt);
        for reply in replies.iter().filter(|reply| reply.answers.is_some()) {
            if self.suspects.remove(&reply.replica).is_some() && !is_prompt {
                self.suspects.insert(reply.replica, Suspicion::Slow);
            }
        }
    }
}
