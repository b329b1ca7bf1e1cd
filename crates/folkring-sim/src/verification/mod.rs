//! Checks of a finished run. The independent checker verifies the five promises; the rest of this module
//! compares what it does not model (rejection causes, fills, receipts, each replica) with the committed log.

mod generations;
mod keys;
mod reads;

use std::collections::BTreeMap;

use folkring_book::{
    Offer, OfferChange, OfferId, OfferStatus, Rejection, RejectionCause, Revision, Slot, WriteResult,
};
use folkring_checker::{
    check_events,
    event::{Event, Header},
};
use folkring_wire::batch::LogGeneration;
use folkring_wire::codec::encode_value;
use folkring_wire::query::{ShardQuery, ShardReply};
use folkring_wire::{Message, NodeId};

use crate::{
    MILLISECOND, Microseconds, Simulation,
    cluster::{Input, PROBE_NODE_ID},
    committed_log::CommittedLog,
    history::convert_transaction,
};

impl Simulation {
    /// Requires that every replica, not only a majority, holds the log's state of each of its offers.
    pub fn verify_replicas(&mut self) {
        self.wait_until("every replica answers a query", |simulation| {
            let map = simulation.cluster.map.clone();
            map.shards.iter().enumerate().all(|(shard_index, shard)| {
                let is_owned = |slot| map.get_slot_owner(slot).index() == shard_index;
                // A long search of the archive takes several attempts, which a gateway also makes without delay.
                shard
                    .replicas
                    .iter()
                    .all(|&replica| (0..8).any(|_| simulation.compare_replica(replica, is_owned)))
            })
        });
    }

    /// Returns whether the replica answered.
    fn compare_replica(&mut self, replica: NodeId, is_owned: impl Fn(Slot) -> bool) -> bool {
        let revision = self.cluster.log.get_last_revision();
        let offers =
            self.cluster.log.list_offers_at(revision).filter(|offer| is_owned(offer.offer_id.slot()));
        let expected_offers = offers.take(1_000).cloned().collect();
        self.compare_offers(replica, revision, expected_offers)
    }

    fn compare_offers(
        &mut self,
        replica: NodeId,
        revision: Revision,
        mut expected_offers: Vec<Offer>,
    ) -> bool {
        let tag = self.cluster.event_count;
        let query = ShardQuery::Offers(expected_offers.iter().map(|offer| offer.offer_id).collect());
        let generation = LogGeneration::from_map_version(self.cluster.map.version);
        self.cluster.probe_replies.clear();
        self.cluster.schedule_input(
            0,
            replica,
            Input::Message(
                PROBE_NODE_ID,
                Message::Query { tag, generation, may_read_archive: true, revision, query },
            ),
        );
        let deadline = self.cluster.now + 500 * MILLISECOND;
        while self.cluster.probe_replies.is_empty() && self.run_next_event(deadline) {}
        match self.cluster.probe_replies.pop() {
            Some(Message::QueryReply { tag: reply_tag, reply: ShardReply::Offers(offers) })
                if reply_tag == tag =>
            {
                expected_offers.retain(|offer| {
                    !self.has_passed_retention(offer, self.cluster.now) || offers.contains(offer)
                });
                assert_eq!(
                    offers, expected_offers,
                    "replica {replica} differs from the log at revision {revision}"
                );
                true
            }
            Some(Message::QueryReply { tag: reply_tag, reply: ShardReply::TooManyWants })
                if reply_tag == tag =>
            {
                let second_half = expected_offers.split_off(expected_offers.len() / 2);
                [expected_offers, second_half]
                    .into_iter()
                    .all(|half| self.compare_offers(replica, revision, half))
            }
            _ => false,
        }
    }

    pub fn verify_history(&mut self) {
        let log = &self.cluster.log;
        self.clients.record_attempts(self.cluster.now);
        let mut events = std::mem::take(&mut self.clients.events);
        events.extend(
            log.transactions
                .iter()
                .map(|logged| convert_transaction(0, logged.observed_at, logged.revision, &logged.changes)),
        );
        // The checker does not model `fill_retention_ms`.
        for event in &mut events {
            let Event::Read(read) = event else { continue };
            read.missing_offer_ids.retain(|&offer_id| {
                log.find_offer(OfferId(offer_id)).is_none_or(|offer| {
                    offer.version.0 > read.revision || !self.has_passed_retention(offer, read.received_at_us)
                })
            });
        }
        events.iter_mut().for_each(|event| generations::renumber_event(log, event));
        let report = check_events(&Header::default(), &events);
        let first_kind = report.violations.first().map(|violation| violation.kind);
        assert!(report.is_passed(), "the checker reports {first_kind:?}\n{report}");
        self.verify_rejections();
        self.clients.reads.iter().for_each(|read| self.verify_read(read));
        self.verify_keys();
        self.verify_expiries();
        let counters = self.cluster.collect_counters();
        for name in ["shard_invariant_violations", "shard_hash_disputes"] {
            assert!(!counters.contains_key(name), "replicas diverged: counter {name} is not zero");
        }
    }

    fn verify_rejections(&self) {
        let log = &self.cluster.log;
        // A rejection is final for its id and body, so its cause need only have held for their first attempt.
        let mut first_send_times = BTreeMap::new();
        for state in &self.clients.requests {
            let Some(first_attempt) = state.attempts.first() else { continue };
            let sent_at =
                *first_send_times.entry(encode_value(&state.request)).or_insert(first_attempt.sent_at);
            for attempt in &state.attempts {
                if let Some((WriteResult::Rejected(rejection), received_at)) = &attempt.result {
                    let is_justified =
                        is_rejection_justified(log, rejection, sent_at, state.request.operation.is_dry_run())
                            || self.is_caused_by_retention(rejection, *received_at);
                    assert!(
                        is_justified,
                        "the log contradicts {:?}\n{rejection:?} of {:?}",
                        rejection.reason(),
                        state.request
                    );
                }
            }
        }
    }

    fn is_caused_by_retention(&self, rejection: &Rejection, received_at: Microseconds) -> bool {
        let offer = rejection.offer_id.and_then(|offer_id| self.cluster.log.find_offer(offer_id));
        rejection.cause == RejectionCause::OfferNotFound
            && offer.is_some_and(|offer| self.has_passed_retention(offer, received_at))
    }

    /// Whether `offer` has been closed for `fill_retention_ms` at `time`.
    fn has_passed_retention(&self, offer: &Offer, time: Microseconds) -> bool {
        offer.status != OfferStatus::Open && self.is_transaction_expired(offer.version, time)
    }

    /// Only a step of all clocks may expire an offer early, and only by a bounded time.
    fn verify_expiries(&self) {
        let log = &self.cluster.log;
        let start_time_ms = self.cluster.get_true_time() - self.cluster.now / MILLISECOND;
        for transaction in &log.transactions {
            let true_time_ms = start_time_ms + transaction.observed_at.div_ceil(MILLISECOND);
            for change in &transaction.changes {
                if let OfferChange::Progress { offer_id, status: OfferStatus::Expired, .. } = *change {
                    let expires_at = log.find_offer(offer_id).and_then(|offer| offer.expires_at);
                    let is_due = expires_at
                        .is_some_and(|time_ms| time_ms <= true_time_ms + self.cluster.get_max_time_lead_ms());
                    assert!(
                        is_due,
                        "offer {offer_id} expired at {true_time_ms}, before expires_at {expires_at:?}"
                    );
                }
            }
        }
    }
}

/// Checks the causes that a lagging replica or a stale cache would report wrongly.
fn is_rejection_justified(
    log: &CommittedLog,
    rejection: &Rejection,
    sent_at: Microseconds,
    is_dry_run: bool,
) -> bool {
    let Some(offer) = rejection.offer_id.and_then(|offer_id| log.find_offer(offer_id)) else { return true };
    let was_in_future =
        |revision| log.find_transaction(revision).is_some_and(|logged| logged.observed_at >= sent_at);
    match rejection.cause {
        RejectionCause::OfferNotFound => was_in_future(offer.offer_id.post_revision()),
        RejectionCause::StaleVersion { version } => offer.version != version || was_in_future(version),
        // Only a dry run is rejected before the expiry is logged, and the offer can change again if the clocks then go back.
        RejectionCause::OfferClosed { status: OfferStatus::Expired } if is_dry_run => {
            let is_reported =
                |offer: &Offer| rejection.current.is_none_or(|(version, _)| offer.version == version);
            log.offers[&offer.offer_id].iter().any(|offer| is_reported(offer) && offer.expires_at.is_some())
        }
        RejectionCause::OfferClosed { status } => offer.status == status,
        // A later version can lack any other cause, so the reported state must have lasted until `sent_at`.
        _ => rejection.current.is_none_or(|(current_version, _)| {
            let next = log.offers[&offer.offer_id].iter().find(|later| later.version > current_version);
            next.is_none_or(|next| was_in_future(next.version))
        }),
    }
}
