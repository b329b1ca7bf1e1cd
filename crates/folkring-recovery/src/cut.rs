//! Decides which transactions after a lost one are kept.
//!
//! The *cut* is the end of the gapless revisions that survive. It is at least the stable revision, because every stable
//! transaction is on a majority of a shard or in hints. A write is acknowledged only when its dependency is stable, so a
//! transaction with a dependency beyond the cut has been neither acknowledged, shown nor applied. It is dropped.
//!
//! See `journal/stable-prefix.md`.

use std::collections::BTreeMap;

use folkring_book::{KeyHash, Revision};
use folkring_wire::batch::{
    CommittedBatch, Detail, Position, Transaction, TransactionReader, TransactionWriter,
};
use folkring_wire::map::SlotSet;
use folkring_wire::{ClusterMap, ShardId};

use crate::merge::Entries;
use crate::survey::ShardExtent;

/// `transaction` is valid if every revision up to the result is kept. The proxy's `compute_dependency` must not be lower.
fn compute_dependency(transaction: &Transaction) -> Revision {
    let replaced_version = transaction.changes.iter().map(|change| change.previous_version).max();
    match (&transaction.detail, replaced_version) {
        // A key's new offer replaces a closed one, and a cancel-all has skipped the closed offers. Neither names those.
        (Detail::Terms(terms), Some(Revision(0)))
            if KeyHash::from_encoded_identity(terms.identity).is_some() =>
        {
            transaction.revision
        }
        (Detail::CloseOffers, _) | (_, None) => transaction.revision,
        (_, Some(version)) => version,
    }
}

/// `base` is stable.
fn find_cut(entries: &Entries, base: Revision) -> Revision {
    let later_entries = entries.values().filter(|entry| entry.position.revision > base);
    let revisions =
        later_entries.flat_map(|entry| entry.decode_transactions().map(|transaction| transaction.revision));
    revisions.fold(base, |cut, revision| if revision == cut.next() { revision } else { cut })
}

/// Removes the transactions that depend on a revision after their cut, and returns their slots.
fn remove_from_entry(entry: &mut CommittedBatch, get_cut: impl Fn(Revision) -> Revision) -> SlotSet {
    let (mut reader, mut writer) =
        (TransactionReader::new(&entry.transactions), TransactionWriter::default());
    let mut slots = SlotSet::default();
    for transaction in entry.decode_transactions() {
        let (record, _) = reader.take_record().expect("each transaction has a record");
        if compute_dependency(&transaction) <= get_cut(transaction.revision) {
            writer.append_record(&record);
        } else {
            transaction.list_slots().for_each(|slot| slots.insert(slot));
        }
    }
    entry.transactions = writer.into_bytes();
    slots
}

/// Removes the transactions that depend on a revision after the cut, and returns that cut. Each of `shards` that has such a
/// transaction then ends before it. For a shard that has missed an earlier recovery, this also applies that recovery's cut.
pub(crate) fn remove_dependents(
    map: &ClusterMap,
    shards: &mut BTreeMap<ShardId, ShardExtent>,
    entries: &mut Entries,
) -> Option<Revision> {
    // Storage format 4 and earlier applied and acknowledged unstable transactions, whose entries have copies of their
    // dependencies. No later leader adds a transaction before all of those are stable and the map says so.
    if !map.extension.has_stable_prefix {
        return None;
    }
    let base = shards.values().map(|extent| extent.stable_end.revision).max()?;
    let (cut, mut previous) = (find_cut(entries, base), Position::default());
    let get_cut = |revision| {
        let mut earlier_cuts = map.extension.recovery_cuts.iter();
        earlier_cuts.find(|&&(_, start_revision)| revision <= start_revision).map_or(cut, |&(cut, _)| cut)
    };
    for entry in entries.values_mut() {
        let dropped_slots = remove_from_entry(entry, get_cut);
        for ShardExtent { stable_end, end, slots, .. } in shards.values_mut() {
            if (stable_end.index + 1..=end.index).contains(&entry.position.index)
                && slots.intersects(&dropped_slots)
            {
                *end = if previous.index > stable_end.index { previous } else { *stable_end };
            }
        }
        previous = entry.position;
    }
    Some(cut)
}

#[cfg(test)]
mod tests {
    use folkring_book::{OfferId, OfferStatus, Slot};
    use folkring_wire::batch::Change;

    use super::*;

    /// Entry `revision` has only an owner's fill that replaces `previous_version`.
    fn build_fill((revision, previous_version): (u64, u64)) -> (u64, CommittedBatch) {
        let change = Change {
            offer_id: OfferId::new(Revision(1), Slot(0)),
            previous_version: Revision(previous_version),
            quantity: 9,
            filled_quantity: 1,
            fill_quantity: 1,
            status: OfferStatus::Open,
        };
        let mut writer = TransactionWriter::default();
        writer.append_fields(Revision(revision), 0, None, [change].into_iter(), &Detail::OwnerFill);
        let (position, transactions) = (build_position(revision), writer.into_bytes());
        (revision, CommittedBatch { previous: position, position, log_time: 0, control: None, transactions })
    }

    fn build_position(index: u64) -> Position {
        Position { index, revision: Revision(index), hash: 0 }
    }

    #[test]
    fn dependents_of_a_lost_revision_are_dropped_unless_an_earlier_release_may_have_acknowledged_them() {
        let (stable_end, end) = (build_position(2), build_position(8));
        let slots = [Slot(0)].into_iter().collect();
        let extent =
            ShardExtent { start: stable_end, stable_end, logged_end: end, end, map_version: 1, slots };
        for (has_stable_prefix, expected_revisions, expected_end) in
            [(true, vec![3, 4, 6, 8], build_position(6)), (false, vec![3, 4, 6, 7, 8], end)]
        {
            let mut map = ClusterMap::default();
            map.extension.has_stable_prefix = has_stable_prefix;
            let mut shards = BTreeMap::from([(ShardId(0), extent.clone())]);
            let mut entries = Entries::from([(3, 2), (4, 3), (6, 4), (7, 6), (8, 1)].map(build_fill));
            remove_dependents(&map, &mut shards, &mut entries);
            let transactions = entries.values().flat_map(CommittedBatch::decode_transactions);
            assert_eq!(Vec::from_iter(transactions.map(|kept| kept.revision.0)), expected_revisions);
            assert_eq!(shards[&ShardId(0)].end, expected_end);
        }
    }
}
