//! Remembers the keys of closed offers, also after retention has deleted those offers.
//!
//! An open offer has its key in memory. When it closes, an entry of the id index records that. So the entries never
//! change, are never archived or deleted, and travel with every copy of their slot, and the index's filters show without a
//! disk read that a key is new. A key has one entry for each of its offers, and the latest comes first.
//!
//! ```text
//! key    = slot, 48 bits of the hash, the complement of the revision of the offer's post
//! fields = the other half of the hash, revision - version, status, is_reopenable
//! ```
//!
//! A late cancel of an offer has an entry of the same kind under [`KeyHash::for_late_cancels`], with its own revision in the key.

use std::ops::ControlFlow;

use folkring_book::{KeyHash, OfferId, OfferState, OfferStatus, Revision};
use folkring_storage::{HistoryEntry, HistoryKey, HistoryStore, HistoryView, Indexing, Result};
use folkring_wire::validation::KeyRecord;

use crate::encoding::CLOSED_KEY;
use crate::keys::{OMITTED_HASH_BITS, Table, parse_key};

/// Has the `high` of the entries of `key`, and identifies `key` in a cache of their searches.
pub fn build_search_key(key: KeyHash) -> HistoryKey {
    Table::IdIndex.build_key(key.slot, key.high >> OMITTED_HASH_BITS, key.low)
}

/// The result of [`build_search_key`] for the key that `entry` records, or `None` for any other entry.
pub fn find_search_key(entry: &HistoryEntry<'_>) -> Option<HistoryKey> {
    (entry.kind == CLOSED_KEY).then(|| HistoryKey { low: entry.fields[0], ..entry.key })
}

/// Records at `revision` that `key` names the closed offer with `state`.
pub(crate) fn insert_closed_key(
    store: &mut HistoryStore,
    revision: Revision,
    key: KeyHash,
    offer_id: OfferId,
    state: &OfferState,
    is_reopenable: bool,
) {
    store.insert(&HistoryEntry {
        key: HistoryKey { low: !offer_id.post_revision().0, ..build_search_key(key) },
        indexing: Indexing::Filtered,
        revision: revision.0,
        kind: CLOSED_KEY,
        fields: &[key.low, revision.0 - state.version.0, state.status as u64, is_reopenable.into()],
        ..HistoryEntry::default()
    });
}

/// Returns the latest record of the key of `search_key`, without `terms`. Does I/O.
pub fn read_closed_key(index: &HistoryView, search_key: HistoryKey) -> Result<Option<KeyRecord>> {
    let keys = HistoryKey { low: 0, ..search_key }..=HistoryKey { low: u64::MAX, ..search_key };
    index.scan_range(keys, |entry| match *entry.fields {
        [_, version_age, status, is_reopenable] if find_search_key(&entry) == Some(search_key) => {
            let offer_id = OfferId::new(Revision(!entry.key.low), parse_key(entry.key).0);
            let state = OfferState {
                version: Revision(entry.revision - version_age),
                terms_version: offer_id.post_revision(),
                status: OfferStatus::ALL[status as usize],
                ..OfferState::default()
            };
            let revision = Revision(entry.revision);
            let is_reopenable = is_reopenable != 0 || state.status != OfferStatus::Cancelled;
            ControlFlow::Break(KeyRecord { revision, offer_id, state, is_reopenable, terms: None })
        }
        _ => ControlFlow::Continue(()),
    })
}
