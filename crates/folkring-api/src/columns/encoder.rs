//! Writes the API's `OfferColumns` message, for a subscriber that has not requested the compact encoding.
//!
//! Each column is kept in its final protobuf bytes, so a value is encoded in one step. The tests compare
//! the result with the schema.

use folkring_book::varint::append_varints;
use folkring_book::{Offer, OfferChange, OfferId, OfferStatus, Revision, Want};

/// Set in an entry's flags if the terms columns have a row for it.
pub(super) const HAS_TERMS_FLAG: u8 = 128;
const TERMS_FIELD_NUMBER: u64 = 5;
/// `client_references` and `offer_keys`.
const TEXT_FIELD_NUMBERS: [u64; 2] = [11, 12];

/// Accumulates entries. Its buffers are reused after [`Encoder::take_columns`].
#[derive(Default)]
pub struct Encoder {
    /// Fields 1 to 4 of `OfferColumns`.
    entry_columns: [Vec<u8>; 4],
    /// Fields 1 to 10 of `TermsColumns`.
    terms_columns: [Vec<u8>; 10],
    /// The elements of both text columns, with their field headers.
    texts: Vec<u8>,
    /// For each text column, the offers since the last one with a text.
    omitted_text_counts: [usize; 2],
    want_count: usize,
    previous_offer_id: OfferId,
    previous_version: Revision,
}

/// Appends the key and length of a length-delimited field.
fn append_field_header(buffer: &mut Vec<u8>, field_number: u64, length: usize) {
    append_varints(buffer, [field_number << 3 | 2, length as u64]);
}

fn list_fields(columns: &[Vec<u8>]) -> impl Iterator<Item = (u64, &Vec<u8>)> {
    (1..).zip(columns).filter(|(_, column)| !column.is_empty())
}

fn append_fields(buffer: &mut Vec<u8>, columns: &[Vec<u8>]) {
    for (field_number, column) in list_fields(columns) {
        append_field_header(buffer, field_number, column.len());
        buffer.extend_from_slice(column);
    }
}

fn count_field_bytes(columns: &[Vec<u8>]) -> usize {
    list_fields(columns).map(|(_, column)| 2 + column.len().ilog2() as usize / 7 + column.len()).sum()
}

#[inline(always)]
fn push_value(column: &mut Vec<u8>, value: u64) {
    if value < 0x80 { column.push(value as u8) } else { append_varints(column, [value]) }
}

/// Appends `value - previous` as a `sint64`.
#[inline(always)]
fn push_difference(column: &mut Vec<u8>, value: u64, previous: u64) {
    let difference = value.wrapping_sub(previous) as i64;
    push_value(column, (difference << 1 ^ difference >> 63) as u64);
}

fn encode_status(status: OfferStatus) -> u8 {
    match status {
        OfferStatus::Open => 1,
        OfferStatus::Filled => 2,
        OfferStatus::Cancelled => 3,
        OfferStatus::Expired => 4,
    }
}

impl Encoder {
    #[inline]
    pub fn count_entries(&self) -> usize {
        self.entry_columns[3].len()
    }

    /// Counts entries plus alternatives, which is proportional to the encoded size.
    #[inline]
    pub fn count_rows(&self) -> usize {
        self.count_entries() + self.want_count
    }

    pub fn push_change(&mut self, change: &OfferChange) {
        match *change {
            OfferChange::Whole(ref offer) => self.push_offer(offer),
            OfferChange::Progress { offer_id, version, filled_quantity, status } => {
                self.push_progress(offer_id, version, filled_quantity, status);
            }
        }
    }

    #[inline]
    pub fn push_progress(
        &mut self,
        offer_id: OfferId,
        version: Revision,
        filled_quantity: u64,
        status: OfferStatus,
    ) {
        self.push_entry(offer_id, version, filled_quantity, encode_status(status));
    }

    pub fn push_offer(&mut self, offer: &Offer) {
        self.push_offer_with_wants(offer, offer.wants.iter().copied());
    }

    /// Ignores `offer.wants`, so that a caller need not collect them.
    #[inline]
    pub fn push_offer_with_wants(&mut self, offer: &Offer, wants: impl ExactSizeIterator<Item = Want>) {
        let flags = encode_status(offer.status) | HAS_TERMS_FLAG;
        self.push_entry(offer.offer_id, offer.version, offer.filled_quantity, flags);
        let [members, goods, quantities, lots, minimums, expiries, want_counts, want_goods, gives, receives] =
            &mut self.terms_columns;
        push_value(members, offer.member_id.0);
        push_value(goods, offer.give_good.0.into());
        push_value(quantities, offer.quantity);
        push_value(lots, offer.lot_size);
        push_value(minimums, offer.minimum_fill);
        push_value(expiries, offer.expires_at.unwrap_or(0));
        push_value(want_counts, wants.len() as u64);
        self.want_count += wants.len();
        for want in wants {
            push_value(want_goods, want.good.0.into());
            push_value(gives, want.limit_give);
            push_value(receives, want.limit_receive);
        }
        self.push_text(0, &offer.client_reference);
        self.push_text(1, &offer.offer_key);
    }

    #[inline(always)]
    fn push_text(&mut self, column_index: usize, text: &str) {
        let omitted_count = &mut self.omitted_text_counts[column_index];
        if text.is_empty() {
            return *omitted_count += 1;
        }
        for text in std::iter::repeat_n("", std::mem::take(omitted_count)).chain([text]) {
            append_field_header(&mut self.texts, TEXT_FIELD_NUMBERS[column_index], text.len());
            self.texts.extend_from_slice(text.as_bytes());
        }
    }

    #[inline(always)]
    fn push_entry(&mut self, offer_id: OfferId, version: Revision, filled_quantity: u64, flags: u8) {
        let [offer_ids, versions, filled_quantities, flag_bytes] = &mut self.entry_columns;
        push_difference(offer_ids, offer_id.0, self.previous_offer_id.0);
        push_difference(versions, version.0, self.previous_version.0);
        push_value(filled_quantities, filled_quantity);
        flag_bytes.push(flags);
        (self.previous_offer_id, self.previous_version) = (offer_id, version);
    }

    /// Returns an encoded `OfferColumns`, and the length of its prefix that is the same message without client
    /// references and keys. These follow in a second occurrence of `terms`, which protobuf merges with the first.
    pub fn take_columns(&mut self) -> (Vec<u8>, usize) {
        let terms_length = count_field_bytes(&self.terms_columns);
        let mut message =
            Vec::with_capacity(count_field_bytes(&self.entry_columns) + terms_length + self.texts.len() + 24);
        append_fields(&mut message, &self.entry_columns);
        if terms_length > 0 {
            append_field_header(&mut message, TERMS_FIELD_NUMBER, terms_length);
            append_fields(&mut message, &self.terms_columns);
        }
        let public_length = message.len();
        if !self.texts.is_empty() {
            append_field_header(&mut message, TERMS_FIELD_NUMBER, self.texts.len());
            message.append(&mut self.texts);
        }
        self.entry_columns.iter_mut().chain(&mut self.terms_columns).for_each(Vec::clear);
        (self.omitted_text_counts, self.want_count) = Default::default();
        (self.previous_offer_id, self.previous_version) = Default::default();
        (message, public_length)
    }
}
