//! Turns results, closed offers, fills and receipts into history entries.
//!
//! The store gives each field as many bits as its range in a block needs. So a field is a distance where that is
//! smaller than the value, and whatever the key or the revision implies is left out.
//!
//! ```text
//! offer   = age terms_age status quantity filled member give_good first_want [lot_size minimum_fill
//!           label_length want_count [expiry]]                  text: the labels, then the other wants
//! spend   = age version_age give_good give_quantity
//! fill    = spend [receive_good receive_quantity proposal_id [give_to receive_from]]
//! receipt = proposal_id (member spend)*                        text: the solver
//! result  = [body_hash] (offer | fill_quantity offer | age was_closed | nothing)     text: a rejection or a StoredOffer
//! ```
//!
//! A loop's result has no data but its revision, which is the key of its receipt, and a cancel's result refers to the
//! closed offer. A proposal id is three fields if it is a UUID, and otherwise precedes the text. The ledger hashes
//! these entries, so they must not depend on anything but the log. Releases up to 0.2.0 wrote a fill without its neighbours,
//! and replicas change their release at different revisions, so the hash omits those two fields.

use folkring_book::store::{OfferRecord, prefetch_address};
use folkring_book::wants::{EncodedWants, take_want};
use folkring_book::{
    Fill, Good, KeyHash, Neighbours, OfferId, OfferState, OfferStatus, Operation, Revision, Slot, UnixMillis,
    Want,
};
use folkring_storage::{HistoryEntry, HistoryKey, HistoryStore, Indexing};
use folkring_wire::batch::{Detail, EncodedLoop, Spend, Transaction};
use folkring_wire::codec::{append_value, take_slice, take_varint};

use crate::closed_keys::{build_search_key, insert_closed_key};
use crate::keys::{
    Table, build_closed_offer_key, build_fill_key, build_id_index_key, build_revision_key, parse_key,
};
use crate::ledger::SlotHashes;

// The kinds of entries, in the low bits.
pub(crate) const KIND_MASK: u8 = 15;
pub(crate) const OFFER_RESULT: u8 = 0;
pub(crate) const POST_RESULT: u8 = 1;
pub(crate) const CANCEL_RESULT: u8 = 2;
pub(crate) const CANCEL_ALL_RESULT: u8 = 3;
pub(crate) const LOOP_RESULT: u8 = 4;
pub(crate) const REJECTION_RESULT: u8 = 5;
pub(crate) const CLOSED_OFFER: u8 = 6;
pub(crate) const OWNER_FILL: u8 = 7;
pub(crate) const LOOP_FILL: u8 = 8;
pub(crate) const RECEIPT: u8 = 9;
pub(crate) const OWNER_FILL_RESULT: u8 = 10;
pub(crate) const UNCHANGED_OFFER_RESULT: u8 = 11;
pub(crate) const CLOSED_KEY: u8 = 12;
pub(crate) const HAS_BODY_HASH: u8 = 16;
pub(crate) const HAS_UUID: u8 = 32;
/// The first byte of an encoded `RequestId` that is a UUID.
pub(crate) const UUID_VARIANT_INDEX: u8 = 0;

/// As `want_count`, it states that the text has all wants, in their packed form, and that `first_want` is unused.
pub(crate) const PACKED_WANT_COUNT: u64 = 0;

/// A run's range of id times shows that it lacks a newer id. An id whose time is further than this from the log time
/// would widen that range for all, so it goes to the id index, like an id without a time.
const MAX_ID_TIME_DISTANCE_S: u64 = 30;

fn encode_distance(value: u64, base: u64) -> u64 {
    let distance = value.wrapping_sub(base) as i64;
    (distance << 1 ^ distance >> 63) as u64
}

/// The fields of `entry` that every release has written.
#[inline]
pub(crate) fn get_hashed_fields<'a>(entry: &HistoryEntry<'a>) -> &'a [u64] {
    const LOOP_FILL_WITH_UUID: u8 = LOOP_FILL | HAS_UUID;
    match entry.kind {
        LOOP_FILL => entry.fields.get(..6),
        LOOP_FILL_WITH_UUID => entry.fields.get(..9),
        _ => None,
    }
    .unwrap_or(entry.fields)
}

/// Passes `entry` and what is derived from it to `visit_entry`.
#[inline]
pub fn expand_entry(entry: &HistoryEntry<'_>, mut visit_entry: impl FnMut(&HistoryEntry<'_>)) {
    visit_entry(entry);
    if entry.kind == OWNER_FILL {
        let key = build_revision_key(Table::OwnerFills, parse_key(entry.key).0, Revision(entry.revision));
        let fields: smallvec::SmallVec<[u64; 8]> =
            [entry.key.high].iter().chain(entry.fields).copied().collect();
        let entry = HistoryEntry { key, fields: &fields, ..*entry };

        visit_entry(&entry);
    }
}

/// Writes the entries of one transaction after another.
pub struct EntryWriter<'a> {
    store: &'a mut HistoryStore,
    hashes: &'a mut SlotHashes,
    pub revision: Revision,
    pub log_time: UnixMillis,
    /// Only the id index is written.
    pub skips_data: bool,
    /// The search keys of the closed keys that were written.
    pub closed_keys: Vec<HistoryKey>,
    kind: u8,
    fields: Vec<u64>,
    text: Vec<u8>,
    scratch: Vec<u8>,
}

impl<'a> EntryWriter<'a> {
    pub fn new(store: &'a mut HistoryStore, hashes: &'a mut SlotHashes, log_time: UnixMillis) -> Self {
        Self {
            store,
            hashes,
            revision: Revision(0),
            log_time,
            skips_data: false,
            closed_keys: Vec::new(),
            kind: 0,
            fields: Vec::with_capacity(48),
            text: Vec::new(),
            scratch: Vec::new(),
        }
    }

    /// Call it some time before the first entry of `slot` is written.
    #[inline]
    pub fn prefetch_slot(&self, slot: Slot) {
        prefetch_address(&self.hashes.0[slot.index()]);
    }

    fn insert_entry(&mut self, key: HistoryKey, kind: u8, indexing: Indexing, key_time_s: Option<u64>) {
        let entry = HistoryEntry {
            key,
            indexing,
            revision: self.revision.0,
            time_ms: self.log_time,
            key_time_s,
            kind: kind | std::mem::take(&mut self.kind),
            fields: &self.fields,
            text: &self.text,
        };
        expand_entry(&entry, |entry| {
            if !self.skips_data {
                self.store.insert(entry);
                self.hashes.add_entry(entry);
            }
        });
        self.fields.clear();
        self.text.clear();
    }

    pub fn needs_id_index(&self, id_time_s: Option<u64>) -> bool {
        id_time_s.is_none_or(|time_s| time_s.abs_diff(self.log_time / 1000) > MAX_ID_TIME_DISTANCE_S)
    }

    fn compute_age(&self, revision: Revision) -> u64 {
        self.revision.0.wrapping_sub(revision.0)
    }

    /// Most versions are those of the post.
    fn compute_version_age(&self, offer_id: OfferId, version: Revision) -> u64 {
        if version == offer_id.post_revision() { 0 } else { self.compute_age(version) + 1 }
    }

    /// `identity` is an encoded `OfferIdentity`. The encoded `Wants` follow it, unless they are in `wants`.
    fn push_offer(&mut self, ages: [u64; 2], state: &OfferState, mut identity: &[u8], wants: Option<&[u8]>) {
        let [member_id, give_good, label_length] = [(); 3].map(|()| take_varint(&mut identity));
        let labels = take_slice(&mut identity, label_length);
        let wants = wants.unwrap_or(identity);
        let (want_count, want, wants) = match EncodedWants::new(wants) {
            EncodedWants::Plain { count, mut bytes } => (count as u64, take_want(&mut bytes), bytes),
            EncodedWants::Packed(_) => {
                (PACKED_WANT_COUNT, Want { good: Good(0), limit_give: 0, limit_receive: 0 }, wants)
            }
        };
        let filled_quantity = if state.status == OfferStatus::Filled { 0 } else { state.filled_quantity };
        self.fields.extend([
            ages[0],
            ages[1],
            state.status as u64,
            state.quantity,
            filled_quantity,
            member_id,
        ]);
        self.fields.extend([give_good, want.good.0.into(), want.limit_give, want.limit_receive]);
        let expiry = state.expires_at.map(|time| encode_distance(time, self.log_time));
        if (state.lot_size, state.minimum_fill, expiry, label_length, want_count) != (0, 0, None, 0, 1) {
            self.fields.extend([state.lot_size, state.minimum_fill, label_length, want_count]);
            self.fields.extend(expiry);
            self.text.extend_from_slice(labels);
            self.text.extend_from_slice(wants);
        }
    }

    fn push_spend(&mut self, Spend { offer_id, version, quantity }: Spend, give_good: u32) {
        let ages = [self.compute_age(offer_id.post_revision()), self.compute_version_age(offer_id, version)];
        self.fields.extend([ages[0], ages[1], give_good.into(), quantity]);
    }

    /// `proposal_id` is an encoded `RequestId`.
    fn push_proposal_id(&mut self, proposal_id: &[u8]) {
        let Some(Ok(uuid)) = proposal_id.strip_prefix(&[UUID_VARIANT_INDEX]).map(TryInto::try_into) else {
            return self.text.extend_from_slice(proposal_id);
        };
        let uuid = u128::from_be_bytes(uuid);
        self.kind |= HAS_UUID;
        self.fields.extend([
            encode_distance((uuid >> 80) as u64, self.log_time),
            ((uuid >> 64) as u16).into(),
            uuid as u64,
        ]);
    }

    pub fn insert_closed_offer(&mut self, record: &OfferRecord) {
        let (offer_id, state) = (record.offer_id(), record.to_state());
        let terms_age = self.compute_version_age(offer_id, state.terms_version);
        self.push_offer([0, terms_age], &state, record.get_encoded_terms(), None);
        self.insert_entry(build_closed_offer_key(offer_id), CLOSED_OFFER, Indexing::Point, None);
    }

    /// Records that `key` names the closed offer with `state`.
    pub fn insert_closed_key(
        &mut self,
        key: KeyHash,
        offer_id: OfferId,
        state: &OfferState,
        is_reopenable: bool,
    ) {
        insert_closed_key(self.store, self.revision, key, offer_id, state, is_reopenable);
        self.closed_keys.push(build_search_key(key));
    }

    /// Records that a cancel has named the keyed offer `offer_id` after it had closed.
    pub fn insert_late_cancel(&mut self, offer_id: OfferId) {
        // The cancel's revision replaces that of the post, so that repeated cancels have distinct entries.
        let entry_id = OfferId::new(self.revision, offer_id.slot());
        let state =
            OfferState { version: self.revision, status: OfferStatus::Cancelled, ..OfferState::default() };
        self.insert_closed_key(KeyHash::for_late_cancels(offer_id), entry_id, &state, false);
    }

    /// `proposal_id` is an encoded `RequestId`, or `None` for an owner's fill.
    pub fn insert_fill(&mut self, fill: &Fill, proposal_id: Option<&[u8]>, neighbours: Option<Neighbours>) {
        let spend = Spend { offer_id: fill.offer_id, version: fill.version, quantity: fill.give_quantity };
        self.push_spend(spend, fill.give_good.0);
        if let Some(proposal_id) = proposal_id {
            self.fields.extend([fill.receive_good.0.into(), fill.receive_quantity]);
            self.push_proposal_id(proposal_id);
        }
        if let Some(Neighbours { give_to, receive_from }) = neighbours {
            self.fields.extend([give_to.0, receive_from.0]);
        }
        let key = build_fill_key(fill.offer_id.slot(), fill.member_id, self.revision);
        self.insert_entry(
            key,
            if proposal_id.is_some() { LOOP_FILL } else { OWNER_FILL },
            Indexing::Scan,
            None,
        );
    }

    fn insert_receipt(
        &mut self,
        key: HistoryKey,
        id_time_s: Option<u64>,
        transaction: &Transaction,
        body: &[u8],
    ) {
        let cleared_loop = EncodedLoop::new(body);
        self.push_proposal_id(cleared_loop.proposal_id);
        self.text.extend_from_slice(cleared_loop.solver);
        for (leg, change) in cleared_loop.legs.iter().zip(&transaction.changes) {
            assert_eq!(leg.member_id.slot(), change.offer_id.slot(), "an offer is in the slot of its member");
            self.fields.push(leg.member_id.0);
            self.push_spend(change.to_spend(), leg.give_good.0);
        }
        self.insert_entry(key, RECEIPT, Indexing::Point, id_time_s);
    }

    /// `offer` is the offer after an owner's fill, and optionally that after a cancel.
    pub fn insert_result(
        &mut self,
        key: HistoryKey,
        id_time_s: Option<u64>,
        transaction: &Transaction,
        offer: Option<&OfferRecord>,
    ) {
        if let Detail::Loop { body } = transaction.detail {
            let receipt_key = build_revision_key(Table::Receipts, parse_key(key).0, self.revision);
            self.insert_receipt(receipt_key, id_time_s, transaction, body);
        }
        let implied_operation = offer.and_then(|record| {
            let (member_id, offer_id) = (record.member_id(), record.offer_id());
            match transaction.detail {
                Detail::OwnerFill => Some(Operation::Fill {
                    member_id,
                    offer_id,
                    quantity: transaction.changes[0].fill_quantity,
                }),
                // The entry of an id without a time is hashed, so it must not depend on the optional argument.
                _ => id_time_s.map(|_| Operation::Cancel { member_id, offer_id }),
            }
        });
        if let Some(body_hash) = transaction.request.and_then(|request| request.body_hash)
            && implied_operation
                .is_none_or(|operation| operation.compute_body_hash(&mut self.scratch) != body_hash)
        {
            self.kind |= HAS_BODY_HASH;
            self.fields.push(body_hash);
        }
        let kind = match &transaction.detail {
            Detail::Terms(terms) => {
                let change = &transaction.changes[0];
                let (age, state) = (
                    self.compute_age(change.offer_id.post_revision()),
                    terms.build_state(self.revision, change),
                );
                self.push_offer([age, 0], &state, terms.identity, Some(terms.wants));
                if age == 0 { POST_RESULT } else { OFFER_RESULT }
            }
            Detail::OwnerFill => {
                let record = offer.expect("an owner's request id is in the slot of its offer");
                let age = self.compute_age(record.offer_id().post_revision());
                self.fields.push(transaction.changes[0].fill_quantity);
                self.push_offer([age, 0], &record.to_state(), record.get_encoded_terms(), None);
                OWNER_FILL_RESULT
            }
            Detail::Cancel { offer_id, .. } => {
                assert_eq!(
                    offer_id.slot(),
                    parse_key(key).0,
                    "a cancel's request id is in the slot of its offer"
                );
                self.fields.extend([
                    self.compute_age(offer_id.post_revision()),
                    transaction.changes.is_empty().into(),
                ]);
                CANCEL_RESULT
            }
            Detail::UnchangedOffer { offer, .. } => {
                self.text.extend_from_slice(offer);
                UNCHANGED_OFFER_RESULT
            }
            Detail::CloseOffers => CANCEL_ALL_RESULT,
            Detail::Loop { .. } => LOOP_RESULT,
            Detail::Rejection(rejection) => {
                append_value(&mut self.text, rejection);
                REJECTION_RESULT
            }
        };
        if !self.needs_id_index(id_time_s) {
            return self.insert_entry(key, kind, Indexing::Filtered, id_time_s);
        }
        self.insert_entry(key, kind, Indexing::Point, id_time_s);
        self.store.insert(&HistoryEntry {
            key: build_id_index_key(key, self.revision),
            indexing: Indexing::Filtered,
            key_time_s: id_time_s,
            // A loop's result outlasts the id horizon.
            kind: if kind == LOOP_RESULT && id_time_s.is_some() { LOOP_RESULT } else { OFFER_RESULT },
            ..HistoryEntry::default()
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use folkring_book::MemberId;
    use folkring_storage::{FileSystem, MemoryFileSystem};

    use super::*;

    fn compute_fill_hash(proposal_id: &[u8], receive_quantity: u64, neighbours: Option<Neighbours>) -> u64 {
        let file_system: Arc<dyn FileSystem> = Arc::new(MemoryFileSystem::new(0));
        let mut store = HistoryStore::open(&file_system, &Default::default(), Default::default()).unwrap();
        let (mut hashes, offer_id) = (SlotHashes::default(), OfferId(4096));
        let fill = Fill {
            offer_id,
            version: Revision(1),
            member_id: MemberId(1),
            give_good: Good(1),
            give_quantity: 1,
            receive_good: Good(2),
            receive_quantity,
        };
        let mut writer = EntryWriter::new(&mut store, &mut hashes, 1);
        writer.revision = Revision(2);
        writer.insert_fill(&fill, Some(proposal_id), neighbours);
        hashes.0[offer_id.slot().index()].compute_hash(0)
    }

    #[test]
    fn replicas_of_different_releases_have_the_same_hash_of_a_fill() {
        let neighbours = Some(Neighbours { give_to: MemberId(2), receive_from: MemberId(3) });
        for proposal_id in [&[UUID_VARIANT_INDEX; 17][..], &[1, 1, b'a']] {
            let earlier_hash = compute_fill_hash(proposal_id, 5, None);
            assert_eq!(compute_fill_hash(proposal_id, 5, neighbours), earlier_hash);
            assert_ne!(compute_fill_hash(proposal_id, 6, neighbours), earlier_hash);
        }
    }
}
