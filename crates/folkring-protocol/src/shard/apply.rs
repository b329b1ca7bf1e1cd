//! Applies committed transactions. The certifier has decided them, so this only stores their effects.

use folkring_book::store::{InvariantError, OfferRecord, Progress};
use folkring_book::{Fill, Revision, UnixMillis};
use folkring_storage::{HistoryStore, Indexing};

use super::history::{EntryStamp, build_closed_offer_key, build_fill_key, build_result_key, get_id_time};
use super::state::ShardState;
use crate::batch::{
    Change, CommittedBatch, Control, Detail, EncodedLoop, LoggedTerms, Record, Transaction,
    TransactionReader, build_fill,
};
use crate::codec::append_varints;
use crate::map::SlotSet;

/// Transactions whose offers are prefetched together.
const PREFETCH_GROUP_SIZE: usize = 16;

fn build_record(
    revision: Revision,
    change: &Change,
    terms: &LoggedTerms,
    buffer: &mut Vec<u8>,
) -> OfferRecord {
    OfferRecord::from_encoded(change.offer_id, &terms.build_state(revision, change), buffer, |buffer| {
        buffer.extend_from_slice(terms.identity);
        buffer.extend_from_slice(terms.wants);
    })
}

fn begin_value(buffer: &mut Vec<u8>, stamp: EntryStamp) {
    buffer.clear();
    append_varints(buffer, [stamp.log_time, stamp.revision.0]);
}

fn insert_fill(
    history: &mut HistoryStore,
    buffer: &mut Vec<u8>,
    stamp: EntryStamp,
    fill: &Fill,
    proposal_id: Option<&[u8]>,
) {
    begin_value(buffer, stamp);
    let &Fill { offer_id, version, member_id, give_good, give_quantity, receive_good, receive_quantity } =
        fill;
    append_varints(buffer, [offer_id.0, version.0, member_id.0, give_good.0.into(), give_quantity]);
    append_varints(buffer, [receive_good.0.into(), receive_quantity, proposal_id.is_some().into()]);
    buffer.extend_from_slice(proposal_id.unwrap_or_default());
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
            Some(Control::IdHorizon(horizon)) => self.set_id_horizon(*horizon, batch.log_time),
            Some(Control::FillHorizon(horizon)) => self.metadata.horizons.fill_time = *horizon,
            Some(Control::CompareHashes) | None => {}
        }
        Ok(transaction_count)
    }

    fn set_id_horizon(&mut self, horizon: UnixMillis, current_time: UnixMillis) {
        self.metadata.horizons.id_time = horizon;
        self.metadata.deleted_ids.limit_unrecorded_times(current_time);
    }

    /// Applies the transactions after `after_revision` to `slots`, or else to the held slots.
    pub fn apply_transactions(
        &mut self,
        batch: &CommittedBatch,
        slots: Option<&SlotSet>,
        after_revision: Revision,
    ) -> Result<usize, InvariantError> {
        let mut reader = TransactionReader::new(&batch.transactions);
        if reader.rest().is_empty() {
            return Ok(0);
        }
        let slots = slots.unwrap_or(&self.metadata.slots.held).clone();
        let mut buffer = Vec::with_capacity(512);
        let mut group = Vec::with_capacity(PREFETCH_GROUP_SIZE);
        let mut transaction_count = 0;
        while !reader.rest().is_empty() {
            group.clear();
            group.extend(std::iter::from_fn(|| reader.take_transaction()).take(PREFETCH_GROUP_SIZE));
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
        let cleared_loop = match transaction.detail {
            Detail::Loop { body } => Some(EncodedLoop::new(body)),
            _ => None,
        };
        for (leg_index, change) in transaction.changes.iter().enumerate() {
            let &Change { offer_id, previous_version, filled_quantity, status, .. } = change;
            if !slots.contains(offer_id.slot()) {
                continue;
            }
            let record = match &transaction.detail {
                Detail::Terms(terms) if offer_id.post_revision() == revision => {
                    return self.offers.insert_offer(build_record(revision, change, terms, buffer));
                }
                Detail::Terms(terms) => {
                    self.offers.apply_edit(previous_version, build_record(revision, change, terms, buffer))?
                }
                _ => {
                    let progress = Progress { offer_id, version: revision, filled_quantity, status };
                    self.offers.apply_progress(previous_version, progress)?
                }
            };
            if !record.is_open() {
                begin_value(buffer, stamp);
                record.append_stored_offer(buffer);
                self.history.insert(build_closed_offer_key(offer_id), Indexing::Point, buffer);
            }
            if let Detail::OwnerFill = transaction.detail {
                let fill = Fill {
                    offer_id,
                    version: previous_version,
                    member_id: record.member_id(),
                    give_good: record.give_good(),
                    give_quantity: change.fill_quantity,
                    ..Fill::default()
                };
                insert_fill(&mut self.history, buffer, stamp, &fill, None);
            } else if let Some(cleared_loop) = &cleared_loop {
                let fill =
                    build_fill(&cleared_loop.legs, leg_index, |index| transaction.changes[index].to_spend());
                insert_fill(&mut self.history, buffer, stamp, &fill, Some(cleared_loop.proposal_id));
            }
        }
        Ok(())
    }

    /// Stores the transaction as it was logged. Only a retry decodes it.
    fn store_result(
        &mut self,
        transaction: &Transaction,
        encoded: &Record,
        log_time: UnixMillis,
        slots: &SlotSet,
        buffer: &mut Vec<u8>,
    ) {
        let is_stored_here = transaction.request.is_some_and(|request| slots.contains(request.slot));
        let Some(key) = is_stored_here.then(|| transaction.compute_request_key()).flatten() else { return };
        buffer.clear();
        append_varints(buffer, [log_time]);
        encoded.append_as_sequence(buffer);
        if let Detail::OwnerFill = transaction.detail {
            let record = self.offers.get_offer(transaction.changes[0].offer_id);
            record.expect("an owner's request id is in the slot of its offer").append_stored_offer(buffer);
        }
        let is_loop = matches!(transaction.detail, Detail::Loop { .. });
        self.insert_result(build_result_key(&key), get_id_time(&key), is_loop, buffer);
    }
}
