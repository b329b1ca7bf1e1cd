//! Reads the format of [`super::encoding`]. Every gateway decodes the whole log.

use folkring_book::varint::take_varint_if;
use folkring_book::wants::EncodedWants;
use folkring_book::{Offer, OfferId, OfferIdentity, OfferStatus, Revision, Slot, Wants};
use folkring_compact::Encoder;
use smallvec::SmallVec;

use super::encoding::{
    GAP_MARKER, HAS_EARLIER_FILLS, HAS_PREVIOUS_VERSION, HAS_SLOT_COUNT, LONG_RECORD_MARKER, STATUS_SHIFT,
};
use super::tag::{
    CANCEL, CLOSE_OFFERS, EDIT, KIND_MASK, LOOP, OWNER_FILL, POST, PUT, REJECTION, REQUEST_FLAGS_MASK,
};
use super::{Change, CommittedBatch, Detail, LoggedRequest, LoggedTerms, Record, Transaction};
use crate::codec::{decode_value, take_array, take_constraints, take_slice, take_varint};

/// A cursor in a sequence of transactions.
pub struct TransactionReader<'a> {
    rest: &'a [u8],
    next_revision: Revision,
    base_time_s: u64,
}

/// A record of which only the slots are parsed.
pub(super) struct RecordPrefix<'a> {
    pub record: Record<'a>,
    pub tag: u8,
    pub slot_words: &'a [[u8; 2]],
    /// The rest of the record and of the sequence, so that a varint near the record's end loads as one word.
    pub fields: &'a [u8],
}

impl RecordPrefix<'_> {
    /// Leaves only the changes in `slot_words`, and `fields` at the first of them.
    #[inline(always)]
    pub fn take_request(&mut self) -> Option<LoggedRequest> {
        if self.tag & REQUEST_FLAGS_MASK == 0 {
            return None;
        }
        let slot = parse_slot(self.slot_words[0]);
        self.slot_words = &self.slot_words[usize::from(self.tag & HAS_SLOT_COUNT != 0)..];
        Some(LoggedRequest::take_from(&mut self.fields, self.tag, slot, self.record.base_time_s))
    }
}

impl<'a> TransactionReader<'a> {
    #[inline]
    pub fn new(mut rest: &'a [u8]) -> Self {
        let has_header = !rest.is_empty();
        let [revision, base_time_s] = [(); 2].map(|()| take_varint_if(&mut rest, has_header));
        Self { rest, next_revision: Revision(revision), base_time_s }
    }

    /// Continues where another reader of the same sequence had `rest` left, after it took the record of `revision`.
    pub fn resume_after(self, revision: Revision, rest: &'a [u8]) -> Self {
        Self { rest, next_revision: revision.next(), ..self }
    }

    /// The bytes after the last record that was taken.
    pub fn rest(&self) -> &'a [u8] {
        self.rest
    }

    /// The next record with its [`Transaction::list_slots`].
    #[inline(always)]
    pub fn take_record(&mut self) -> Option<(Record<'a>, impl Iterator<Item = Slot> + use<'a>)> {
        self.take_prefix().map(|prefix| (prefix.record, prefix.slot_words.iter().copied().map(parse_slot)))
    }

    #[inline]
    pub fn take_transaction(&mut self) -> Option<(Transaction<'a>, Record<'a>)> {
        let mut transaction = Transaction::create_empty();
        let record = self.overwrite_transaction(&mut transaction)?;
        Some((transaction, record))
    }

    #[inline(always)]
    pub(super) fn take_prefix(&mut self) -> Option<RecordPrefix<'a>> {
        if *self.rest.first()? == GAP_MARKER {
            self.rest = &self.rest[1..];
            self.next_revision.0 += take_varint(&mut self.rest);
        }
        let mut fields = self.rest;
        let length = match take_array(&mut fields) {
            [LONG_RECORD_MARKER] => 5 + u64::from(u32::from_le_bytes(take_array(&mut fields))),
            [length] => 1 + u64::from(length),
        };
        let bytes = take_slice(&mut self.rest, length);
        let record = Record { revision: self.next_revision, base_time_s: self.base_time_s, bytes };
        self.next_revision = record.revision.next();
        let [tag] = take_array(&mut fields);
        let slot_count = if tag & HAS_SLOT_COUNT == 0 { 1 } else { take_varint(&mut fields) };
        let (slot_words, _) = take_slice(&mut fields, 2 * slot_count).as_chunks();
        Some(RecordPrefix { record, tag, slot_words, fields })
    }

    #[inline(always)]
    pub fn overwrite_transaction(&mut self, transaction: &mut Transaction<'a>) -> Option<Record<'a>> {
        let mut prefix = self.take_prefix()?;
        (transaction.revision, transaction.request) = (prefix.record.revision, prefix.take_request());
        let RecordPrefix { record, tag, slot_words, mut fields } = prefix;
        let (fields, kind) = (&mut fields, tag & KIND_MASK);
        transaction.changes.clear();
        for &word in slot_words {
            transaction.changes.push(take_change(fields, kind, record.revision, word));
        }
        let detail = &fields[..fields.len() - self.rest.len()];
        transaction.detail = decode_detail(detail, kind, &transaction.changes);
        Some(record)
    }
}

/// Decodes a sequence of one transaction and advances `bytes` past it.
pub fn take_transaction<'a>(bytes: &mut &'a [u8]) -> Transaction<'a> {
    let mut reader = TransactionReader::new(bytes);
    let (transaction, _) = reader.take_transaction().expect("the sequence has a transaction");
    *bytes = reader.rest;
    transaction
}

impl CommittedBatch {
    pub fn decode_transactions(&self) -> impl Iterator<Item = Transaction<'_>> {
        let mut reader = TransactionReader::new(&self.transactions);
        std::iter::from_fn(move || Some(reader.take_transaction()?.0))
    }

    /// Faster than [`Self::decode_transactions`], which moves each transaction.
    #[inline]
    pub fn visit_transactions<'a>(&'a self, mut visit: impl FnMut(&Transaction<'a>)) {
        let (mut reader, mut transaction) =
            (TransactionReader::new(&self.transactions), Transaction::create_empty());
        while reader.overwrite_transaction(&mut transaction).is_some() {
            visit(&transaction);
        }
    }
}

impl Transaction<'_> {
    #[inline(always)]
    pub fn create_empty() -> Self {
        Self { revision: Revision(0), request: None, changes: SmallVec::new(), detail: Detail::CloseOffers }
    }

    /// Adds the entries of [`Self::list_offer_changes`] to `encoder`, without building them.
    #[inline]
    pub fn encode_changes(&self, encoder: &mut Encoder) {
        for change in &self.changes {
            let Detail::Terms(terms) = &self.detail else {
                encoder.push_progress(change.offer_id, self.revision, change.filled_quantity, change.status);
                continue;
            };
            let (identity, wants) =
                (OfferIdentity::take_from(&mut { terms.identity }), EncodedWants::new(terms.wants));
            let state = terms.build_state(self.revision, change);
            encoder.push_offer_with_wants(
                &Offer::from_parts(change.offer_id, identity, Wants::new(), &state),
                wants,
            );
        }
    }
}

#[inline(always)]
fn parse_slot(word: [u8; 2]) -> Slot {
    Slot::from_hash(u16::from_le_bytes(word).into())
}

#[inline(always)]
pub(super) fn take_change(bytes: &mut &[u8], kind: u8, revision: Revision, word: [u8; 2]) -> Change {
    let (slot, word) = (parse_slot(word), u16::from_le_bytes(word));
    let status = OfferStatus::ALL[usize::from(word >> STATUS_SHIFT) % OfferStatus::ALL.len()];
    let (mut age, mut previous_version, mut fill_quantity) = (0, Revision(0), 0);
    if kind != POST {
        let has_previous_version = word & HAS_PREVIOUS_VERSION != 0;
        age = take_varint_if(bytes, true);
        let version_age = take_varint_if(bytes, has_previous_version);
        let version_age = std::hint::select_unpredictable(has_previous_version, version_age, age);
        previous_version = Revision(revision.0.wrapping_sub(version_age));
        fill_quantity = take_varint_if(bytes, matches!(kind, OWNER_FILL | LOOP));
    }
    let offer_id = OfferId::new(Revision(revision.0.wrapping_sub(age)), slot);
    let filled_quantity = fill_quantity + take_varint_if(bytes, word & HAS_EARLIER_FILLS != 0);
    let quantity = filled_quantity + take_varint_if(bytes, status != OfferStatus::Filled);
    Change { offer_id, previous_version, quantity, filled_quantity, fill_quantity, status }
}

/// Also returns the concatenation of the identity and the wants.
#[inline(always)]
pub(super) fn decode_terms(mut bytes: &[u8]) -> (LoggedTerms<'_>, &[u8]) {
    let length_and_flag = take_varint(&mut bytes);
    let (lot_size, minimum_fill, expires_at) =
        if length_and_flag & 1 == 0 { (0, 0, None) } else { take_constraints(&mut bytes) };
    let (identity, wants) = bytes.split_at((length_and_flag >> 1) as usize);
    (LoggedTerms { lot_size, minimum_fill, expires_at, identity, wants }, bytes)
}

#[inline(always)]
fn decode_detail<'a>(mut bytes: &'a [u8], kind: u8, changes: &[Change]) -> Detail<'a> {
    match kind {
        POST | EDIT => Detail::Terms(decode_terms(bytes).0),
        LOOP => Detail::Loop { body: bytes },
        OWNER_FILL => Detail::OwnerFill,
        CANCEL => {
            let offer_id =
                changes.first().map_or_else(|| OfferId(take_varint(&mut bytes)), |change| change.offer_id);
            let (has_change, has_flag) = (!changes.is_empty(), !bytes.is_empty());
            Detail::Cancel { offer_id, is_reopenable: has_flag & has_change, is_late: has_flag & !has_change }
        }
        PUT => Detail::UnchangedOffer { is_adoption: bytes[0] != 0, offer: &bytes[1..] },
        CLOSE_OFFERS => Detail::CloseOffers,
        REJECTION => Detail::Rejection(decode_value(bytes)),
        _ => panic!("a transaction has the unknown kind {}", { kind }),
    }
}
