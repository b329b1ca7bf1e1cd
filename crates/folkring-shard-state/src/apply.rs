//! Applies committed transactions. The certifier has decided them, so this only stores their effects.

use folkring_book::store::{InvariantError, OfferRecord, OfferStore, Progress};
use folkring_book::{Fill, KeyHash, Neighbours, Revision, UnixMillis};
use folkring_history::encoding::EntryWriter;
use folkring_history::keys::build_result_key;
use folkring_wire::batch::{
    Change, CommittedBatch, Control, Detail, EncodedLoop, LoggedTerms, Transaction, TransactionReader,
    build_fill,
};
use folkring_wire::codec::take_value;
use folkring_wire::map::SlotSet;

use crate::state::ShardState;

/// Transactions whose offers are prefetched together.
const PREFETCH_GROUP_SIZE: usize = 32;
/// About half a second of the busiest log.
const RECENT_POSITION_COUNT: usize = 1_024;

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

impl ShardState {
    /// Applies the next slice, and returns its transaction count.
    pub fn apply_batch(&mut self, batch: &CommittedBatch) -> Result<usize, InvariantError> {
        let transaction_count = self.apply_transactions(batch, None, Revision(0))?;
        if batch.log_time < self.metadata.log_time {
            self.metadata.horizons.record_time_boundary(self.metadata.position.revision);
        }
        (self.metadata.position, self.metadata.log_time) = (batch.position, batch.log_time);
        if let Some(Control::Map(map)) = &batch.control {
            self.metadata.horizons.time_floors.merge_floors(&map.extension.time_floors);
            self.metadata.cluster_version = map.cluster_version();
        }
        match self.is_history_stored {
            true => self.history.skip_to_revision(batch.position.revision.0),
            false => self.history.mark_revision(batch.position.revision.0),
        }
        if self.recent_positions.len() == RECENT_POSITION_COUNT {
            self.recent_positions.pop_front();
        }
        self.recent_positions.push_back(batch.position);
        match &batch.control {
            Some(Control::Map(map)) => {
                let dropped_slots = self.metadata.slots.apply_map(map, self.shard_id);
                if !dropped_slots.is_empty() {
                    self.history.request_rewrite();
                    self.has_dropped_slots = true;
                }
                self.clear_slots(&dropped_slots);
                for slot in dropped_slots {
                    self.copied_revisions.remove(&slot);
                }
            }
            Some(Control::IdHorizon(horizon)) => self.set_id_horizon(*horizon, batch.log_time),
            Some(Control::FillHorizon(horizon)) => {
                // The leader of a restored cluster does not know the horizon of the backup.
                self.metadata.horizons.fill_time = self.metadata.horizons.fill_time.max(*horizon);
                self.ledger.deletion_horizon = self.ledger.deletion_horizon.max(*horizon);
            }
            Some(Control::TermStart(term)) => {
                self.term_starts.push((batch.position.index, *term));
            }
            Some(Control::CompareHashes | Control::Dependencies(_) | Control::Part(_)) | None => {}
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
        let slots = slots.unwrap_or(&self.metadata.slots.held);
        let (mut buffer, mut offer_ids) =
            (Vec::with_capacity(512), Vec::with_capacity(4 * PREFETCH_GROUP_SIZE));
        // A transaction has several hundred bytes, so each is decoded in place.
        let mut transactions = [(); PREFETCH_GROUP_SIZE].map(|()| Transaction::create_empty());
        let mut writer = EntryWriter::new(&mut self.history, &mut self.ledger.hashes, batch.log_time);
        writer.skips_data = self.is_history_stored;
        let mut transaction_count = 0;
        while !reader.rest().is_empty() {
            let decoded_count = transactions
                .iter_mut()
                .map_while(|transaction| reader.overwrite_transaction(transaction))
                .count();
            let group = &transactions[..decoded_count];
            offer_ids.clear();
            for transaction in group {
                for change in &transaction.changes {
                    // Whether a leg is in this shard is unpredictable.
                    offer_ids.push(change.offer_id);
                    offer_ids
                        .truncate(offer_ids.len() - usize::from(!slots.contains(change.offer_id.slot())));
                }
                transaction.request.inspect(|request| writer.prefetch_slot(request.slot));
            }
            offer_ids.iter().for_each(|offer_id| writer.prefetch_slot(offer_id.slot()));
            self.offers.prefetch_offers(offer_ids.iter().copied());
            for transaction in group.iter().filter(|transaction| transaction.revision > after_revision) {
                writer.revision = transaction.revision;
                apply_changes(&mut self.offers, &mut writer, transaction, slots, &mut buffer)?;
                let is_stored_here = transaction.request.is_some_and(|request| {
                    slots.contains(request.slot)
                        && (!writer.skips_data || writer.needs_id_index(request.time_s))
                });
                let Some(key) = is_stored_here.then(|| transaction.compute_request_key()).flatten() else {
                    continue;
                };
                let change = transaction
                    .changes
                    .first()
                    .filter(|_| matches!(transaction.detail, Detail::OwnerFill | Detail::Cancel { .. }));
                let offer = change.and_then(|change| self.offers.get_offer(change.offer_id));
                let result_key = build_result_key(&key);
                writer.insert_result(result_key, key.time_s, transaction, offer);
                self.loader.invalidate_key(result_key);
                self.added_permanent_id_count += u64::from(key.time_s.is_none());
            }
            transaction_count += group.len();
        }
        writer.closed_keys.iter().for_each(|&search_key| self.loader.invalidate_key(search_key));
        Ok(transaction_count)
    }
}

fn apply_changes(
    offers: &mut OfferStore,
    writer: &mut EntryWriter,
    transaction: &Transaction,
    slots: &SlotSet,
    buffer: &mut Vec<u8>,
) -> Result<(), InvariantError> {
    let revision = transaction.revision;
    if let Detail::UnchangedOffer { mut offer, is_adoption: true } = transaction.detail {
        let (offer_id, state) = take_value(&mut offer);
        let key = KeyHash::from_encoded_identity(offer).expect("the result of a put has its key");
        if slots.contains(key.slot) {
            writer.insert_closed_key(key, offer_id, &state, false);
        }
    }
    if let Detail::Cancel { offer_id, is_late: true, .. } = transaction.detail
        && slots.contains(offer_id.slot())
    {
        writer.insert_late_cancel(offer_id);
    }
    let cleared_loop = match transaction.detail {
        Detail::Loop { body } if !writer.skips_data => Some(EncodedLoop::new(body)),
        _ => None,
    };
    for (leg_index, change) in transaction.changes.iter().enumerate() {
        let &Change { offer_id, previous_version, filled_quantity, status, .. } = change;
        if !slots.contains(offer_id.slot()) {
            continue;
        }
        let record = match &transaction.detail {
            Detail::Terms(terms) if offer_id.post_revision() == revision => {
                return offers.insert_offer(build_record(revision, change, terms, buffer));
            }
            Detail::Terms(terms) => {
                offers.apply_edit(previous_version, build_record(revision, change, terms, buffer))?
            }
            _ => {
                let progress = Progress { offer_id, version: revision, filled_quantity, status };
                offers.apply_progress(previous_version, progress)?
            }
        };
        if !record.is_open()
            && let Some(key) = record.compute_key_hash()
        {
            let is_reopenable = matches!(transaction.detail, Detail::Cancel { is_reopenable: true, .. });
            writer.insert_closed_key(key, offer_id, &record.to_state(), is_reopenable);
        }
        if writer.skips_data {
            continue;
        }
        if !record.is_open() {
            writer.insert_closed_offer(record);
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
            writer.insert_fill(&fill, None, None);
        } else if let Some(cleared_loop) = &cleared_loop {
            let fill =
                build_fill(&cleared_loop.legs, leg_index, |index| transaction.changes[index].to_spend());
            let neighbours = Neighbours::from_legs(&cleared_loop.legs, leg_index, |leg| leg.member_id);
            writer.insert_fill(&fill, Some(cleared_loop.proposal_id), Some(neighbours));
        }
    }
    Ok(())
}
