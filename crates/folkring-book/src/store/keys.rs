//! Finds the open offer of a key. It is derived from the offers, so no file or copy of a slot contains it.

use std::collections::BTreeSet;

use super::OfferRecord;
use crate::{KeyHash, OfferId, SLOT_COUNT, Slot};

/// By slot: the high half of the hash of each open offer's key, and that offer. A tree never stalls the replica to grow,
/// even if one member has millions of keys.
#[derive(Debug)]
pub(super) struct OpenKeys(Vec<BTreeSet<(u64, OfferId)>>);

impl Default for OpenKeys {
    fn default() -> Self {
        Self(vec![BTreeSet::new(); SLOT_COUNT])
    }
}

impl OpenKeys {
    /// The offers that may have `key`.
    pub fn list_candidates(&self, key: KeyHash) -> impl Iterator<Item = OfferId> {
        let entries = self.0[key.slot.index()].range((key.high, OfferId(0))..);
        entries.take_while(move |entry| entry.0 == key.high).map(|entry| entry.1)
    }

    /// Lists `record` if it is open and has a key, and removes it once it is closed.
    #[inline]
    pub fn update_offer(&mut self, record: &OfferRecord) {
        if let Some(key) = record.compute_key_hash() {
            let (entries, entry) = (&mut self.0[key.slot.index()], (key.high, record.offer_id));
            _ = if record.is_open() { entries.insert(entry) } else { entries.remove(&entry) };
        }
    }

    pub fn clear_slot(&mut self, slot: Slot) {
        self.0[slot.index()].clear();
    }
}
