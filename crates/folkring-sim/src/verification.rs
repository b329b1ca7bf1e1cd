//! Checks of a finished run. The independent checker verifies the five promises; the rest of this module
//! compares what it does not model (rejection causes, fills, receipts, each replica) with the committed log.

use std::collections::BTreeMap;

use folkring_book::{
    Effect, MemberId, Offer, OfferChange, OfferStatus, Rejection, RejectionCause, Revision, Slot,
    WriteResult, columns::Encoder,
};
use folkring_checker::{check_events, event::Header};
use folkring_protocol::{
    Message, NodeId,
    codec::encode_value,
    gateway::{ReadRequest, ReadResponse},
    query::{ScanItems, ScanTable, ShardQuery, ShardReply},
};

use crate::{
    MILLISECOND, Microseconds, Simulation,
    clients::CompletedRead,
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
                shard.replicas.iter().all(|&replica| simulation.compare_replica(replica, is_owned))
            })
        });
    }

    /// Returns whether the replica answered.
    fn compare_replica(&mut self, replica: NodeId, is_owned: impl Fn(Slot) -> bool) -> bool {
        let (tag, revision) = (self.cluster.event_count, self.cluster.log.get_last_revision());
        let offers =
            self.cluster.log.list_offers_at(revision).filter(|offer| is_owned(offer.offer_id.slot()));
        let expected_offers: Vec<Offer> = offers.take(1_000).cloned().collect();
        let query = ShardQuery::Offers(expected_offers.iter().map(|offer| offer.offer_id).collect());
        self.cluster.probe_replies.clear();
        self.cluster.schedule_input(
            0,
            replica,
            Input::Message(PROBE_NODE_ID, Message::Query { tag, revision, query }),
        );
        let deadline = self.cluster.now + 500 * MILLISECOND;
        while self.cluster.probe_replies.is_empty() && self.run_next_event(deadline) {}
        match self.cluster.probe_replies.pop() {
            Some(Message::QueryReply { tag: reply_tag, reply: ShardReply::Offers(offers) })
                if reply_tag == tag =>
            {
                assert_eq!(
                    offers, expected_offers,
                    "replica {replica} differs from the log at revision {revision}"
                );
                true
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
        let report = check_events(&Header::default(), &events);
        let first_kind = report.violations.first().map(|violation| violation.kind);
        assert!(report.is_passed(), "the checker reports {first_kind:?}\n{report}");
        // A rejection is final for its id and body, so its cause need only have held for their first attempt.
        let mut first_send_times = BTreeMap::new();
        for state in &self.clients.requests {
            let Some(first_attempt) = state.attempts.first() else { continue };
            let sent_at =
                *first_send_times.entry(encode_value(&state.request)).or_insert(first_attempt.sent_at);
            for attempt in &state.attempts {
                if let Some((WriteResult::Rejected(rejection), received_at)) = &attempt.result {
                    let is_justified = is_rejection_justified(log, rejection, sent_at)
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
        self.clients.reads.iter().for_each(|read| self.verify_read(read));
        self.verify_expiries();
        let counters = self.cluster.collect_counters();
        for name in ["shard_invariant_violations", "shard_hash_disputes"] {
            assert!(!counters.contains_key(name), "replicas diverged: counter {name} is not zero");
        }
    }

    fn is_caused_by_retention(&self, rejection: &Rejection, received_at: Microseconds) -> bool {
        let (log, retention_ms) = (&self.cluster.log, self.cluster.config.settings.fill_retention_ms);
        let offer = rejection.offer_id.and_then(|offer_id| log.find_offer(offer_id));
        let closed_offer = offer.filter(|offer| offer.status != OfferStatus::Open);
        let closing = closed_offer.and_then(|offer| log.find_transaction(offer.version));
        retention_ms > 0
            && rejection.cause == RejectionCause::OfferNotFound
            && closing.is_some_and(|logged| logged.observed_at + retention_ms * MILLISECOND <= received_at)
    }

    /// The workload keeps a majority of the sequencers' clocks correct, so no offer may expire early.
    fn verify_expiries(&self) {
        let log = &self.cluster.log;
        let start_time_ms = self.cluster.get_true_time() - self.cluster.now / MILLISECOND;
        for transaction in &log.transactions {
            let true_time_ms = start_time_ms + transaction.observed_at.div_ceil(MILLISECOND);
            for change in &transaction.changes {
                if let OfferChange::Progress { offer_id, status: OfferStatus::Expired, .. } = *change {
                    let expires_at = log.find_offer(offer_id).and_then(|offer| offer.expires_at);
                    let is_due = expires_at.is_some_and(|time_ms| time_ms <= true_time_ms);
                    assert!(
                        is_due,
                        "offer {offer_id} expired at {true_time_ms}, before expires_at {expires_at:?}"
                    );
                }
            }
        }
    }

    fn verify_read(&self, CompletedRead { read_id, request, sent_at, result }: &CompletedRead) {
        let log = &self.cluster.log;
        let mut logged_receipts =
            log.transactions.iter().filter_map(|transaction| transaction.receipt.as_ref());
        match (request, result) {
            (ReadRequest::Scan { scan, .. }, Ok(ReadResponse::Scan { revision, items, .. })) => {
                verify_scan(log, *read_id, scan.table, *revision, items);
            }
            (
                ReadRequest::Receipts { after_revision, .. },
                Ok(ReadResponse::Receipts { receipts, last_revision }),
            ) => {
                let range = after_revision.next()..=*last_revision;
                let expected: Vec<_> =
                    logged_receipts.filter(|receipt| range.contains(&receipt.revision)).cloned().collect();
                assert_eq!(*receipts, expected, "the receipts of read {read_id} differ from the log");
            }
            (ReadRequest::Proposal { subject, proposal_id }, Ok(ReadResponse::Proposal(result))) => {
                match result.as_deref() {
                    Some(WriteResult::Committed(commit)) => {
                        let receipt = logged_receipts.find(|receipt| {
                            (&receipt.solver, &receipt.proposal_id) == (subject, proposal_id)
                        });
                        assert_eq!(
                            Some(&commit.effect),
                            receipt.cloned().map(Effect::Receipt).as_ref(),
                            "lookup {read_id} is wrong"
                        );
                    }
                    Some(_) => {}
                    None => {
                        let states = self
                            .clients
                            .requests
                            .iter()
                            .filter(|state| state.request.request_id == *proposal_id);
                        let was_acknowledged = states.flat_map(|state| &state.attempts).any(|attempt| {
                        matches!(attempt.result, Some((WriteResult::Committed(_), received_at)) if received_at < *sent_at)
                    });
                        let was_logged = log.transactions.iter().any(|transaction| {
                            transaction.observed_at < *sent_at
                                && transaction
                                    .receipt
                                    .as_ref()
                                    .is_some_and(|receipt| receipt.proposal_id == *proposal_id)
                        });
                        assert!(
                            !was_acknowledged && !was_logged,
                            "lookup {read_id} did not find a committed proposal"
                        );
                    }
                }
            }
            _ => {}
        }
    }
}

fn verify_scan(log: &CommittedLog, read_id: u64, table: ScanTable, revision: Revision, items: &ScanItems) {
    let is_selected = |member_id: MemberId| match table {
        ScanTable::MemberOffers(selected) | ScanTable::MemberFills(selected) => selected == member_id,
        _ => true,
    };
    let open_offers = log.list_offers_at(revision).filter(|offer| offer.status == OfferStatus::Open);
    let mut expected_offers: Vec<_> =
        open_offers.filter(|offer| is_selected(offer.member_id)).cloned().collect();
    expected_offers.sort_by_key(|offer| offer.offer_id.slot());
    match items {
        ScanItems::Offers(offers) => {
            assert_eq!(*offers, expected_offers, "the offers of read {read_id} differ from the log");
        }
        ScanItems::OfferColumns(chunks) => {
            let mut remaining = expected_offers.iter();
            for chunk in chunks {
                let mut encoder = Encoder::default();
                remaining
                    .by_ref()
                    .take(chunk.offer_count as usize)
                    .for_each(|offer| encoder.push_offer(offer));
                assert_eq!(
                    chunk.columns,
                    encoder.take_columns().0,
                    "a chunk of read {read_id} differs from the log"
                );
            }
            assert_eq!(remaining.next(), None, "read {read_id} lacks an offer");
        }
        ScanItems::Fills(fills) => {
            let mut actual: Vec<_> = fills
                .iter()
                .map(|entry| (entry.fill.offer_id, entry.revision, entry.fill.give_quantity))
                .collect();
            actual.sort_unstable();
            let changes = log.offers.values().flat_map(|versions| versions.iter().zip(&versions[1..]));
            let expected: Vec<_> = changes
                .filter(|(old, new)| {
                    is_selected(new.member_id)
                        && new.version <= revision
                        && new.filled_quantity > old.filled_quantity
                })
                .map(|(old, new)| (new.offer_id, new.version, new.filled_quantity - old.filled_quantity))
                .collect();
            assert_eq!(actual, expected, "the fills of read {read_id} differ from the log");
        }
        ScanItems::Backup(_) => {}
    }
}

/// Checks the causes that a lagging replica or a stale cache would report wrongly.
fn is_rejection_justified(log: &CommittedLog, rejection: &Rejection, sent_at: Microseconds) -> bool {
    let Some(offer) = rejection.offer_id.and_then(|offer_id| log.find_offer(offer_id)) else { return true };
    let was_in_future =
        |revision| log.find_transaction(revision).is_some_and(|logged| logged.observed_at >= sent_at);
    match rejection.cause {
        RejectionCause::OfferNotFound => was_in_future(offer.offer_id.post_revision()),
        RejectionCause::StaleVersion { version } => offer.version != version || was_in_future(version),
        RejectionCause::OfferClosed { status: OfferStatus::Expired } => offer.expires_at.is_some(),
        RejectionCause::OfferClosed { status } => offer.status == status,
        _ => true,
    }
}
