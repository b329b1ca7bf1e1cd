//! The committed log, reconstructed from the batches that nodes send to each other.
//!
//! Every transaction that survives reaches at least one shard, so this copy is complete even when every client's
//! subscription has expired. It is the checker's reference feed and the workload's view of the book.

mod cache;
mod generations;

use std::collections::BTreeMap;

use folkring_book::store::StoredOffer;
use folkring_book::{Offer, OfferChange, OfferId, Receipt, RequestKey, Revision, Slot};
use folkring_sequencer::Sequencer;
use folkring_wire::Message;
use folkring_wire::batch::{CommittedBatch, Detail, Position};
use folkring_wire::codec::decode_value;
use folkring_wire::stream::{FetchReply, PublisherMessage};

use self::generations::Generations;
use crate::Microseconds;

#[derive(Debug, Default)]
pub struct LoggedTransaction {
    pub revision: Revision,
    /// When this transaction and all earlier ones had been observed.
    pub observed_at: Microseconds,
    pub changes: Vec<OfferChange>,
    pub slots: Vec<Slot>,
    pub receipt: Option<Receipt>,
    pub request_key: Option<RequestKey>,
    /// It only records the rejection of the request with `request_key`.
    pub is_rejection: bool,
    /// The closed offer that a put has adopted, with its key.
    pub adopted_offer: Option<Offer>,
}

#[derive(Debug, Default)]
pub struct CommittedLog {
    /// From revision 1 on, without gaps except between log generations.
    pub transactions: Vec<LoggedTransaction>,
    /// Every version of every offer, oldest first.
    pub offers: BTreeMap<OfferId, Vec<Offer>>,
    /// Whether a committed entry has had a log time.
    pub(crate) has_log_time: bool,
    /// Transactions after a gap.
    pending: BTreeMap<Revision, LoggedTransaction>,
    /// The changes of the transactions after `last_revision` that a projection has shown.
    projected_changes: BTreeMap<Revision, Vec<OfferChange>>,
    positions: BTreeMap<u64, Position>,
    /// By log index: the slices that machine logs received before their commit.
    uncommitted: BTreeMap<u64, Vec<CommittedBatch>>,
    /// By the hash of each entry that was in `uncommitted`.
    predecessors: BTreeMap<u64, Position>,
    last_revision: Revision,
    generations: Generations,
}

/// The transactions of an order appear in the parts that the log servers publish.
fn has_transactions(batch: &&CommittedBatch) -> bool {
    !folkring_wire::order::Order::is_order(&batch.transactions)
}

/// The changes of each transaction, as the feed shows them. Feed blocks do not name a transaction without changes.
pub(crate) fn list_feed_changes(batch: &CommittedBatch) -> BTreeMap<Revision, Vec<OfferChange>> {
    if !batch.has_feed_blocks() {
        let transactions = batch.decode_transactions();
        return transactions
            .map(|transaction| (transaction.revision, transaction.list_offer_changes().collect()))
            .collect();
    }
    let (mut changes, mut decoder) = (BTreeMap::<_, Vec<_>>::new(), folkring_compact::Decoder::default());
    for block in batch.list_feed_blocks() {
        let add_change = |change: OfferChange| {
            let (OfferChange::Whole(Offer { version, .. }) | OfferChange::Progress { version, .. }) = change;
            // A subscriber would drop or repeat a change that is in the wrong block.
            assert!(version <= block.last_revision && changes.keys().last() <= Some(&version));
            changes.entry(version).or_default().push(change);
        };
        decoder.visit_changes(&block.columns, add_change).expect("a node has encoded the block");
        changes.entry(block.last_revision).or_default();
    }
    changes
}

fn get_committed_batches(message: &Message) -> impl Iterator<Item = &CommittedBatch> {
    let batches: &[_] = match message {
        Message::FromPublisher(PublisherMessage::Batches { batches, .. })
        | Message::FetchedLog { reply: FetchReply::Batches(batches), .. } => batches,
        _ => &[],
    };
    batches.iter().filter(has_transactions)
}

impl CommittedLog {
    pub fn get_last_revision(&self) -> Revision {
        self.last_revision
    }

    pub fn find_transaction(&self, revision: Revision) -> Option<&LoggedTransaction> {
        // Revisions are consecutive until a recovery skips some.
        let is_at_offset =
            |offset: &usize| self.transactions.get(*offset).is_some_and(|logged| logged.revision == revision);
        let offset = (revision.0 as usize)
            .checked_sub(1)
            .filter(is_at_offset)
            .or_else(|| self.transactions.binary_search_by_key(&revision, |logged| logged.revision).ok());
        offset.map(|offset| &self.transactions[offset]).or_else(|| self.pending.get(&revision))
    }

    pub fn find_offer(&self, offer_id: OfferId) -> Option<&Offer> {
        self.offers.get(&offer_id)?.last()
    }

    /// Returns the version at `revision` of each offer that existed then.
    pub fn list_offers_at(&self, revision: Revision) -> impl Iterator<Item = &Offer> {
        self.offers
            .values()
            .filter_map(move |versions| versions.iter().rfind(|offer| offer.version <= revision))
    }

    pub(crate) fn observe_message(&mut self, now: Microseconds, message: &Message) {
        get_committed_batches(message).for_each(|batch| self.observe_batch(now, batch));
        if let Message::FromPublisher(PublisherMessage::Tail { batches, .. }) = message {
            for batch in batches.iter().filter(has_transactions) {
                self.predecessors.insert(batch.position.hash, batch.previous);
                self.uncommitted.entry(batch.position.index).or_default().push(batch.clone());
            }
        }
    }

    /// If the sequencers lose their logs, a projection can be the only evidence of a committed entry.
    pub(crate) fn observe_projection(&mut self, message: &Message) {
        for batch in get_committed_batches(message) {
            self.record_position(batch.position);
            if batch.position.revision > self.last_revision {
                for (revision, changes) in list_feed_changes(batch) {
                    self.projected_changes.entry(revision).or_insert(changes);
                }
            }
        }
        self.projected_changes = self.projected_changes.split_off(&self.last_revision.next());
    }

    /// Call it after each poll of `sequencer`.
    pub(crate) fn observe_commits(&mut self, now: Microseconds, sequencer: &Sequencer) {
        let is_decided = |index: &u64, _: &mut _| sequencer.get_committed_position(*index).is_some();
        for (index, mut slices) in Vec::from_iter(self.uncommitted.extract_if(.., is_decided)) {
            slices.retain(|slice| Some(slice.position) == sequencer.get_committed_position(index));
            slices.iter().for_each(|slice| self.observe_batch(now, slice));
        }
    }

    /// The revision of the last committed entry of the log that ends at `position`.
    pub(crate) fn find_committed_prefix(&self, mut position: Position) -> Revision {
        while self.positions.get(&position.index) != Some(&position) {
            let Some(&previous) = self.predecessors.get(&position.hash) else { return Revision(0) };
            position = previous;
        }
        position.revision
    }

    fn record_position(&mut self, position: Position) {
        let recorded = self.positions.entry(position.index).or_insert(position);
        assert_eq!(*recorded, position, "two committed batches have the same index");
    }

    fn observe_batch(&mut self, now: Microseconds, batch: &CommittedBatch) {
        self.record_position(batch.position);
        self.generations.observe_batch(batch);
        self.has_log_time |= batch.log_time > 0;
        let last_revision = self.get_last_revision();
        if batch.position.revision <= last_revision {
            return;
        }
        for transaction in
            batch.decode_transactions().filter(|transaction| transaction.revision > last_revision)
        {
            let (revision, changes) = (transaction.revision, transaction.list_offer_changes().collect());
            let (slots, receipt) =
                (transaction.list_slots().collect(), transaction.build_receipt(batch.log_time));
            self.pending.insert(
                revision,
                LoggedTransaction {
                    revision,
                    observed_at: now,
                    changes,
                    slots,
                    receipt,
                    request_key: transaction.compute_request_key(),
                    is_rejection: matches!(transaction.detail, Detail::Rejection(_)),
                    adopted_offer: match transaction.detail {
                        Detail::UnchangedOffer { offer, is_adoption: true } => {
                            Some(decode_value::<StoredOffer>(offer).into_offer())
                        }
                        _ => None,
                    },
                },
            );
        }
        self.apply_pending(now);
    }

    fn apply_pending(&mut self, now: Microseconds) {
        while let Some(transaction) = self.pending.remove(&self.last_revision.next()) {
            self.last_revision = transaction.revision;
            transaction.changes.iter().for_each(|change| self.apply_change(change));
            self.transactions.push(LoggedTransaction { observed_at: now, ..transaction });
        }
    }

    fn apply_change(&mut self, change: &OfferChange) {
        let versions = self.offers.entry(change.offer_id()).or_default();
        versions.push(match *change {
            OfferChange::Whole(ref offer) => offer.clone(),
            OfferChange::Progress { version, filled_quantity, status, .. } => {
                let previous =
                    versions.last().unwrap_or_else(|| panic!("{change:?} precedes the offer's post"));
                Offer { version, filled_quantity, status, ..previous.clone() }
            }
        });
    }
}
