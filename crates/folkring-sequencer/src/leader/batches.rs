//! Admits and certifies the batches of the proxies, whether they arrive whole or as the keys of a body.

use bytes::Bytes;
use folkring_book::Refusal;
use folkring_certifier::{CertifiedBatch, Conditions};
use folkring_consensus::Consensus;
use folkring_role::Context;
use folkring_wire::map::{ServiceState, StripeId};
use folkring_wire::order::{BodyHeader, BodyName, OrderedBody};
use folkring_wire::sequencer::entry::EntryHeader;
use folkring_wire::{Message, NodeId, Role};

use super::Leader;
use super::duplicates::Arrival;
use super::verdicts::{Reply, Route};

/// An entry of this size is proposed without waiting for the other proxies.
const TARGET_ENTRY_BYTES: usize = 512 << 10;
/// During a handover nothing is proposed. Writes are then refused before the entry outgrows a message.
const MAX_ENTRY_BYTES: usize = 4 * TARGET_ENTRY_BYTES;
/// Further batches are dropped, and their proxies submit them again.
const MAX_UNCOMMITTED_BATCH_COUNT: usize = 16_384;

pub(super) enum Content {
    Candidates(Bytes),
    Keys { stripe_id: StripeId, name: BodyName, holders: [NodeId; 2], keys: Bytes },
}

impl Leader {
    /// `header` has this leader's term.
    pub(super) fn handle_batch(
        &mut self,
        context: &mut Context,
        consensus: &mut Consensus,
        route: Route,
        header: BodyHeader,
        content: Content,
    ) {
        let (name, map) = (header.batch_name, consensus.applied().map.clone());
        let reply = match self.duplicates.classify_arrival(name, route) {
            Arrival::First => {
                self.update_credits(context, consensus, name.proxy, header.demand);
                let reply = self.decide_batch(context, consensus, route, &header, content);
                self.duplicates.record_reply(context, name, route, reply.clone());
                reply.map(|reply| (reply, false))
            }
            Arrival::Hedge(reply) => {
                context.count_event("sequencer_hedged_batches");
                Some((reply, true))
            }
            Arrival::Ignored => {
                context.count_event("sequencer_duplicate_batches_dropped");
                None
            }
        };
        // The map precedes a refusal anyway.
        if header.map_version < map.version && !matches!(reply, Some((Reply::Refusal { .. }, _))) {
            self.verdicts.outbox.send_message(context, route, name.proxy, Message::Map(map));
        }
        if let Some((reply, is_hedge)) = reply {
            self.verdicts.push_reply(context, &header, route, reply, is_hedge);
        }
        if self.next_entry.count_bytes() >= TARGET_ENTRY_BYTES && consensus.can_propose() {
            self.propose_entry(context, consensus, EntryHeader::default());
        }
    }

    /// Returns `None` if it drops the batch.
    fn decide_batch(
        &mut self,
        context: &mut Context,
        consensus: &Consensus,
        route: Route,
        header: &BodyHeader,
        content: Content,
    ) -> Option<Reply> {
        if self.verdicts.count_uncommitted() >= MAX_UNCOMMITTED_BATCH_COUNT {
            return None;
        }
        if let Some(counter_name) = self.find_refusal_cause(context, header, &content) {
            context.count_event(counter_name);
            context
                .add_to_counter("sequencer_bodies_refused", matches!(content, Content::Keys { .. }).into());
            if matches!(content, Content::Keys { name, .. } if name.base_index < self.body_horizon.index) {
                let (term, index) = (self.term, consensus.applied().index());
                let message = Message::TermStarted { term, revision: self.start_revision, index };
                self.verdicts.outbox.send_message(context, route, header.batch_name.proxy, message);
            }
            return Some(Reply::Refusal { entry_index: self.newest_map.0 });
        }
        let CertifiedBatch { outcomes, shard_revisions, candidate_count, revalidation_count } =
            self.certify_content(context, consensus, header, &content);
        let (Content::Candidates(bytes) | Content::Keys { keys: bytes, .. }) = &content;
        self.intake.certified_count += candidate_count;
        context.add_to_counter("sequencer_candidates", candidate_count);
        context.add_to_counter("sequencer_candidate_bytes", bytes.len() as u64);
        context.add_to_counter("sequencer_verdict_bytes", outcomes.count_bytes() as u64);
        context.add_to_counter("sequencer_revalidations", revalidation_count);
        let transaction_count = self.certifier.revision().0 - outcomes.previous_revision.0;
        if let (Content::Keys { stripe_id, name, .. }, 1..) = (content, transaction_count) {
            context.count_event("sequencer_ordered_bodies");
            let (batch_name, outcomes) = (header.batch_name, outcomes.without_failures());
            self.next_entry.append_body(OrderedBody {
                stripe_id,
                name,
                batch_name,
                transaction_count,
                outcomes,
            });
        }
        Some(Reply::Verdicts {
            entry_index: consensus.log().get_last_index() + 1,
            outcomes,
            shard_revisions: shard_revisions.into(),
            map_version: consensus.applied().map.version,
        })
    }

    /// Returns the name of the cause's counter if the whole batch must be refused.
    ///
    /// A map takes effect in log order, so it counts from its proposal on. The leader sees no member or subject, and the
    /// proxy decides each request again under that map.
    fn find_refusal_cause(
        &self,
        context: &Context,
        header: &BodyHeader,
        content: &Content,
    ) -> Option<&'static str> {
        let map = &self.newest_map.1;
        if header.map_version < map.get_admission_version() {
            return Some("sequencer_batches_refused_for_revocations");
        }
        if self.intake.is_batch_overdue(context) {
            return Some("sequencer_batches_refused_for_delay");
        }
        // A body without candidates is a read, which no log server has stored.
        let Content::Keys { stripe_id, name, holders, keys } = content else { return None };
        let is_in_stripe =
            |holder| map.nodes.get(holder).is_some_and(|spec| spec.role == Role::LogServer(*stripe_id));
        if keys.is_empty() {
            None
        } else if name.base_index < self.body_horizon.index {
            Some("sequencer_bodies_refused_for_horizon")
        } else if map.wide().stripes.get(stripe_id).is_none_or(|stripe| stripe.state != ServiceState::Open) {
            Some("sequencer_bodies_refused_for_stripes")
        } else if holders[0] == holders[1] || !holders.iter().all(is_in_stripe) {
            Some("sequencer_bodies_refused_for_holders")
        } else {
            None
        }
    }

    fn certify_content(
        &mut self,
        context: &mut Context,
        consensus: &Consensus,
        header: &BodyHeader,
        content: &Content,
    ) -> CertifiedBatch {
        self.advance_log_time(context, consensus);
        let own_refusals = self.find_own_refusal(context, consensus).map(|own| {
            Vec::from_iter(self.durability.refusals().iter().map(|refusal| match refusal {
                Some(Refusal::Unavailable) => *refusal,
                _ => Some(own),
            }))
        });
        let is_proven =
            header.positions.iter().all(|&position| consensus.log().positions().contains(position));
        let conditions = Conditions {
            times: self.clock.get_expiry_times(),
            id_horizon: self.horizons.id.time,
            fill_horizon: self.horizons.fill.time,
            slot_owners: &consensus.applied().map.slot_owners,
            shard_refusals: own_refusals.as_deref().unwrap_or(self.durability.refusals()),
            trusts_validations: is_proven
                && !self.clock.is_change_pending
                && consensus.applied().map.extension.has_stable_prefix,
            cluster_version: consensus.applied().map.cluster_version(),
        };
        if !conditions.trusts_validations {
            context.count_event("sequencer_unproven_validations");
        }
        match content {
            Content::Candidates(candidates) => {
                self.certifier.certify_candidates(candidates, &conditions, &mut self.next_entry.transactions)
            }
            Content::Keys { keys, .. } => self.certifier.certify_keys(keys, &conditions),
        }
    }

    /// A reason, in this sequencer rather than in a shard, to accept no new transaction.
    fn find_own_refusal(&self, context: &Context, consensus: &Consensus) -> Option<Refusal> {
        let (log, entry_bytes) = (consensus.log(), self.next_entry.count_bytes());
        let backlog_bytes = log.unapplied_bytes().max(log.queued_bytes()) + entry_bytes;
        if backlog_bytes > context.settings.max_uncommitted_bytes || entry_bytes > MAX_ENTRY_BYTES {
            return Some(Refusal::Overloaded);
        }
        log.is_disk_full(context).then_some(Refusal::DiskFull)
    }
}
