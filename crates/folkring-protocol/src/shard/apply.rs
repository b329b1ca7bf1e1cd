//! Applies committed transactions. The certifier has decided them, so this only stores their effects.

use folkring_book::store::{InvariantError, OfferRecord, Progress, StoredOffer};
use folkring_book::{Fill, RequestId, Revision, UnixMillis};
use folkring_storage::{HistoryStore, Indexing};

use super::history::{
    EntryStamp, build_closed_offer_key, build_fill_key, build_receipt, build_result_key, get_id_time,
};
use super::state::ShardState;
use crate::batch::{Change, CommittedBatch, Control, Detail, LoggedTerms, Transaction};
use crate::codec::{append_value, decode_value, take_value};
use crate::map::SlotSet;

/// Transactions whose offers are prefetched together.
const PREFETCH_GROUP_SIZE: usize = 16;

fn build_stored_offer(revision: Revision, change: &Change, terms: &LoggedTerms) -> StoredOffer {
    let (identity, wants) = (decode_value(terms.identity), decode_value(terms.wants));
    StoredOffer { offer_id: change.offer_id, state: terms.build_state(revision, change), identity, wants }
}

fn insert_fill(
    history: &mut HistoryStore,
    buffer: &mut Vec<u8>,
    stamp: EntryStamp,
    fill: &Fill,
    proposal_id: Option<&RequestId>,
) {
    buffer.clear();
    append_value(buffer, &(stamp, fill, proposal_id));
    history.insert(
        build_fill_key(fill.offer_id.slot(), fill.member_id, stamp.revision),
        Indexing::Scan,
        buffer,
    );
}

impl ShardState {
    /// Applies the next slice, and returns its transaction count.
    pub fn apply_batch(&mut self, batch: &CommittedBatch) -> Result<usize, InvariantError> {
        let transaction_count = self.apply_transactions(batch, None, Revision(0))?;
        (self.metadata.position, self.metadata.log_time) = (batch.position, batch.log_time);
        match &batch.control {
            Some(Control::Map(map)) => {
                let dropped_slots = self.metadata.slots.apply_map(map, self.shard_id);
                if !dropped_slots.is_empty() {
                    self.history.request_rewrite();
                    self.has_dropped_slots = true;
                }
                dropped_slots.into_iter().for_each(|slot| self.clear_slot(slot));
            }
            Some(Control::IdHorizon(horizon)) => {
                self.metadata.horizons.id_time = self.metadata.horizons.id_time.max(*horizon)
            }
            Some(Control::FillHorizon(horizon)) => self.metadata.horizons.fill_time = *horizon,
            Some(Control::CompareHashes) | None => {}
        }
        Ok(transaction_count)
    }

    /// Applies the transactions after `after_revision` to `slots`, or else to the held slots.
    pub fn apply_transactions(
        &mut self,
        batch: &CommittedBatch,
        slots: Option<&SlotSet>,
        after_revision: Revision,
    ) -> Result<usize, InvariantError> {
        let mut rest = &batch.transactions[..];
        if rest.is_empty() {
            return Ok(0);
        }
        let slots = slots.unwrap_or(&self.metadata.slots.held).clone();
        let mut buffer = Vec::with_capacity(512);
        let mut group = Vec::with_capacity(PREFETCH_GROUP_SIZE);
        let mut transaction_count = 0;
        while !rest.is_empty() {
            group.clear();
            while !rest.is_empty() && group.len() < PREFETCH_GROUP_SIZE {
                let start = rest;
                group.push((take_value::<Transaction>(&mut rest), &start[..start.len() - rest.len()]));
            }
            let changes = group.iter().flat_map(|(transaction, _)| &transaction.changes);
            let offer_ids = changes.map(|change| change.offer_id);
            self.offers.prefetch_offers(offer_ids.filter(|offer_id| slots.contains(offer_id.slot())));
            for (transaction, encoded) in group.iter().filter(|entry| entry.0.revision > after_revision) {
                self.apply_changes(transaction, batch.log_time, &slots, &mut buffer)?;
                self.store_result(transaction, encoded, batch.log_time, &slots, &mut buffer);
            }
            transaction_count += group.len();
        }
        Ok(transaction_count)
    }

    fn apply_changes(
        &mut self,
        transaction: &Transaction,
        log_time: UnixMillis,
        slots: &SlotSet,
        buffer: &mut Vec<u8>,
    ) -> Result<(), InvariantError> {
        let revision = transaction.revision;
        let stamp = EntryStamp { log_time, revision };
        let mut receipt = None;
        for (leg_index, change) in transaction.changes.iter().enumerate() {
            let &Change { offer_id, previous_version, filled_quantity, status, .. } = change;
            if !slots.contains(offer_id.slot()) {
                continue;
            }
            let record = match &transaction.detail {
                Detail::Terms(terms) if offer_id.post_revision() == revision => {
                    return self.offers.insert_offer(build_stored_offer(revision, change, terms));
                }
                Detail::Terms(terms) => {
                    self.offers.apply_edit(previous_version, build_stored_offer(revision, change, terms))?
                }
                _ => {
                    let progress = Progress { offer_id, version: revision, filled_quantity, status };
                    self.offers.apply_progress(previous_version, progress)?
                }
            };
            if !record.is_open() {
                buffer.clear();
                append_value(buffer, &(stamp, record.to_stored_offer()));
                self.history.insert(build_closed_offer_key(offer_id), Indexing::Point, buffer);
            }
            if let Detail::OwnerFill { quantity } = transaction.detail {
                let fill = Fill {
                    offer_id,
                    version: previous_version,
                    member_id: record.member_id(),
                    give_good: record.give_good(),
                    give_quantity: quantity,
                    ..Fill::default()
                };
                insert_fill(&mut self.history, buffer, stamp, &fill, None);
            } else if let Some(receipt) = receipt.get_or_insert_with(|| build_receipt(log_time, transaction))
            {
                insert_fill(
                    &mut self.history,
                    buffer,
                    stamp,
                    &receipt.fills[leg_index],
                    Some(&receipt.proposal_id),
                );
            }
        }
        Ok(())
    }

    /// Stores the transaction as it was logged. Only a retry decodes it.
    fn store_result(
        &mut self,
        transaction: &Transaction,
        encoded: &[u8],
        log_time: UnixMillis,
        slots: &SlotSet,
        buffer: &mut Vec<u8>,
    ) {
        let Some(request) = transaction.request.as_ref().filter(|request| slots.contains(request.key.slot))
        else {
            return;
        };
        buffer.clear();
        append_value(buffer, &log_time);
        buffer.extend_from_slice(encoded);
        if let Detail::OwnerFill { .. } = transaction.detail {
            let offer =
                self.offers.get_offer(transaction.changes[0].offer_id).map(OfferRecord::to_stored_offer);
            append_value(buffer, &offer.expect("an owner's request id is in the slot of its offer"));
        }
        let is_loop = matches!(transaction.detail, Detail::Loop { .. });
        self.insert_result(build_result_key(&request.key), get_id_time(&request.key), is_loop, buffer);
    }
}
