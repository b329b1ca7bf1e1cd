//! The bytes of a sequence of transactions. Every machine receives the log and most relay or store it, so
//! whatever is usual takes no byte (`journal/wire-encoding.md`).
//!
//! ```text
//! sequence = first_revision base_time_s (record | 0 revision_gap)*      or nothing
//! record   = length tag [slot_count] slot_word* [request] change* detail
//! change   = [age] [revision - previous_version] [fill_quantity] [earlier fills] [unfilled quantity]
//! ```
//!
//! Records have consecutive revisions unless a gap separates them, and none refers to another. So a slice is cut
//! by reading lengths and slot words and copying records. A slot word has 12 bits of slot, and a change's status
//! and flags. The first word is the request's; without `slot_count` it is also that of the only change. An
//! offer's age is the revision minus that of its post. Other numbers are varints.

use bytes::Bytes;
use folkring_book::varint::append_varint_if;
use folkring_book::{OfferStatus, Revision, append_constraints};

use super::tag::{CANCEL, CLOSE_OFFERS, EDIT, LOOP, OWNER_FILL, POST, PUT, REJECTION};
use super::{Change, Detail, LoggedRequest, LoggedTerms, Transaction};
use crate::codec::{append_value, append_varints};

/// Replaces a record's length.
pub(super) const GAP_MARKER: u8 = 0;
/// Replaces a record's length, which follows in four bytes.
pub(super) const LONG_RECORD_MARKER: u8 = u8::MAX;

/// In the tag.
pub(super) const HAS_SLOT_COUNT: u8 = 1 << 7;

// A slot word, above the slot.
pub(super) const STATUS_SHIFT: u32 = 12;
pub(super) const HAS_PREVIOUS_VERSION: u16 = 1 << 14;
pub(super) const HAS_EARLIER_FILLS: u16 = 1 << 15;

/// Builds the `transactions` of a `CommittedBatch`. Revisions must ascend.
#[derive(Clone, Debug, Default)]
pub struct TransactionWriter {
    bytes: Vec<u8>,
    last_revision: Revision,
    base_time_s: u64,
}

impl TransactionWriter {
    pub fn with_capacity(byte_count: usize) -> Self {
        Self { bytes: Vec::with_capacity(byte_count), ..Self::default() }
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn into_bytes(self) -> Bytes {
        self.bytes.into()
    }

    /// Starts a new sequence. The result has no unused capacity, which a cache would retain without counting it.
    pub fn take_bytes(&mut self) -> Bytes {
        let bytes = Bytes::copy_from_slice(&self.bytes);
        self.bytes.clear();
        bytes
    }

    /// `time_s` is the time that most request ids state. It affects only the size.
    pub fn append_transaction(&mut self, transaction: &Transaction, time_s: u64) {
        let Transaction { revision, request, changes, detail } = transaction;
        self.append_fields(*revision, time_s, request.as_ref(), changes.iter().copied(), detail);
    }

    /// Like [`Self::append_transaction`] without building one, because the one leader encodes them all.
    #[inline]
    pub fn append_fields(
        &mut self,
        revision: Revision,
        time_s: u64,
        request: Option<&LoggedRequest>,
        changes: impl Iterator<Item = Change> + Clone,
        detail: &Detail,
    ) {
        self.advance_revision(revision, time_s);
        let (buffer, first_change) = (&mut self.bytes, changes.clone().next());
        let (start, change_count) = (buffer.len(), changes.clone().count());
        let kind = select_kind(revision, detail, first_change);
        let mut tag = kind;
        buffer.extend_from_slice(&[0; 2]);
        if change_count != 1
            || request.map(|request| request.slot) != first_change.map(|change| change.offer_id.slot())
        {
            tag |= HAS_SLOT_COUNT;
            append_varints(buffer, [(change_count + request.iter().len()) as u64]);
            request.iter().for_each(|request| buffer.extend_from_slice(&request.slot.0.to_le_bytes()));
        }
        for change in changes.clone() {
            buffer.extend_from_slice(&build_slot_word(kind, &change).to_le_bytes());
        }
        tag |= request.map_or(0, |request| request.append_to(buffer, self.base_time_s));
        changes.for_each(|change| append_change(buffer, kind, revision, &change));
        append_detail(buffer, detail, first_change);
        buffer[start + 1] = tag;
        write_length(buffer, start);
    }

    /// `append_rest` appends the part of a record after its tag, and returns that tag.
    #[inline(always)]
    pub(super) fn append_tagged(
        &mut self,
        revision: Revision,
        base_time_s: u64,
        append_rest: impl FnOnce(&mut Vec<u8>) -> u8,
    ) {
        self.advance_revision(revision, base_time_s);
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&[0; 2]);
        self.bytes[start + 1] = append_rest(&mut self.bytes);
        write_length(&mut self.bytes, start);
    }

    /// Appends a record of another sequence, whose base time this sequence shares.
    #[inline]
    pub fn append_record(&mut self, record: &Record) {
        self.advance_revision(record.revision, record.base_time_s);
        assert_eq!(record.base_time_s, self.base_time_s, "the records of a sequence have one base_time_s");
        self.bytes.extend_from_slice(record.bytes);
    }

    #[inline(always)]
    fn advance_revision(&mut self, revision: Revision, time_s: u64) {
        if self.bytes.is_empty() {
            self.base_time_s = time_s;
            append_header(&mut self.bytes, revision, time_s);
        } else if revision != self.last_revision.next() {
            assert!(revision > self.last_revision, "revision {revision} follows {}", self.last_revision);
            self.bytes.push(GAP_MARKER);
            append_varints(&mut self.bytes, [revision.0 - self.last_revision.next().0]);
        }
        self.last_revision = revision;
    }
}

/// One encoded transaction, with what its sequence implies.
#[derive(Clone, Copy, Debug)]
pub struct Record<'a> {
    pub revision: Revision,
    pub(super) base_time_s: u64,
    /// From the length on.
    pub(super) bytes: &'a [u8],
}

impl Record<'_> {
    /// Appends a sequence of only this record, as in the history of storage format 2. It begins with the revision.
    #[cfg(test)]
    pub fn append_as_sequence(&self, buffer: &mut Vec<u8>) {
        append_header(buffer, self.revision, self.base_time_s);
        buffer.extend_from_slice(self.bytes);
    }
}

#[inline]
fn append_header(buffer: &mut Vec<u8>, first_revision: Revision, base_time_s: u64) {
    append_varints(buffer, [first_revision.0, base_time_s]);
}

#[inline(always)]
fn select_kind(revision: Revision, detail: &Detail, first_change: Option<Change>) -> u8 {
    match detail {
        Detail::Terms(_)
            if first_change.is_some_and(|change| change.offer_id.post_revision() == revision) =>
        {
            POST
        }
        Detail::Terms(_) => EDIT,
        Detail::OwnerFill => OWNER_FILL,
        Detail::Cancel { .. } => CANCEL,
        Detail::CloseOffers => CLOSE_OFFERS,
        Detail::Loop { .. } => LOOP,
        Detail::Rejection(_) => REJECTION,
        Detail::UnchangedOffer { .. } => PUT,
    }
}

#[inline(always)]
fn build_slot_word(kind: u8, change: &Change) -> u16 {
    let has_previous_version = (kind != POST) & (change.previous_version != change.offer_id.post_revision());
    change.offer_id.slot().0
        | (change.status as u16) << STATUS_SHIFT
        | (u16::from(has_previous_version) * HAS_PREVIOUS_VERSION)
        | (u16::from(change.filled_quantity != change.fill_quantity) * HAS_EARLIER_FILLS)
}

#[inline(always)]
fn append_change(buffer: &mut Vec<u8>, kind: u8, revision: Revision, change: &Change) {
    let &Change { offer_id, previous_version, quantity, filled_quantity, fill_quantity, status } = change;
    let (word, is_fill) = (build_slot_word(kind, change), matches!(kind, OWNER_FILL | LOOP));
    let (unfilled_quantity, is_filled) = (quantity - filled_quantity, status == OfferStatus::Filled);
    assert!(
        (is_fill | (fill_quantity == 0)) & (!is_filled | (unfilled_quantity == 0)),
        "the quantities of offer {} contradict its status or the kind of transaction",
        { offer_id }
    );
    if kind != POST {
        append_varint_if(buffer, true, revision.0.wrapping_sub(offer_id.post_revision().0));
        append_varint_if(
            buffer,
            word & HAS_PREVIOUS_VERSION != 0,
            revision.0.wrapping_sub(previous_version.0),
        );
        append_varint_if(buffer, is_fill, fill_quantity);
    }
    append_varint_if(buffer, word & HAS_EARLIER_FILLS != 0, filled_quantity - fill_quantity);
    append_varint_if(buffer, !is_filled, unfilled_quantity);
}

/// The last byte string needs no length, because the record ends with it.
#[inline(always)]
fn append_detail(buffer: &mut Vec<u8>, detail: &Detail, first_change: Option<Change>) {
    match *detail {
        Detail::Terms(LoggedTerms { lot_size, minimum_fill, expires_at, identity, wants }) => {
            let has_constraints = (lot_size, minimum_fill, expires_at) != (0, 0, None);
            append_varints(buffer, [(identity.len() as u64) << 1 | u64::from(has_constraints)]);
            if has_constraints {
                append_constraints(buffer, lot_size, minimum_fill, expires_at);
            }
            buffer.extend_from_slice(identity);
            buffer.extend_from_slice(wants);
        }
        Detail::Loop { body } => buffer.extend_from_slice(body),
        Detail::Cancel { offer_id, is_late, .. } if first_change.is_none() => {
            append_varints(buffer, [offer_id.0]);
            buffer.extend(is_late.then_some(1));
        }
        Detail::Cancel { is_reopenable: true, .. } => buffer.push(1),
        Detail::UnchangedOffer { offer, is_adoption } => {
            buffer.push(is_adoption.into());
            buffer.extend_from_slice(offer);
        }
        Detail::Rejection(ref rejection) => append_value(buffer, rejection),
        Detail::Cancel { .. } | Detail::OwnerFill | Detail::CloseOffers => {}
    }
}

/// Completes the record that begins at `start`, with one byte reserved for its length.
#[inline(always)]
fn write_length(buffer: &mut Vec<u8>, start: usize) {
    let length = buffer.len() - start - 1;
    buffer[start] = length.min(LONG_RECORD_MARKER.into()) as u8;
    if length >= LONG_RECORD_MARKER.into() {
        let length = u32::try_from(length).expect("a transaction is smaller than a message");
        buffer.splice(start + 1..start + 1, length.to_le_bytes());
    }
}
