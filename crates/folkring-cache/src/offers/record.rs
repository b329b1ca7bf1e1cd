//! The encoding of one offer in a partition.

use folkring_book::varint::{append_padded_varint, replace_varint, take_varint_if};
use folkring_book::{OfferId, OfferState, OfferStatus, Revision, SLOT_COUNT, append_constraints};
use folkring_wire::batch::Change;
use folkring_wire::codec::{append_varints, take_array, take_constraints, take_varint};

use super::Key;

// A record is a header, then as varints the length of the rest, the key's `quotient`, the age of `version` and
// `filled_quantity` if `HAS_PROGRESS`, the age of `terms_version` with a flag for constraints, `quantity` and those
// constraints, and last the encoded identity and wants. The header has the slot, the status and these flags.
pub(super) const SLOT_MASK: u16 = SLOT_COUNT as u16 - 1;
const STATUS_SHIFT: u32 = 12;
const HAS_PROGRESS: u16 = 1 << 14;
pub(super) const IS_SUPERSEDED: u16 = 1 << 15;
/// The age of `version` is padded to the four bytes of this value.
const PADDED_VERSION_AGE: u64 = 1 << 21;

/// The prefix of a record that a lookup and a compaction need.
pub(super) struct Record<'a> {
    pub(super) header: u16,
    pub(super) quotient: u64,
    pub(super) offset: usize,
    pub(super) end_offset: usize,
    /// The rest of the record and of the partition, so that each varint loads as one word.
    pub(super) fields: &'a [u8],
}

impl<'a> Record<'a> {
    #[inline(always)]
    pub(super) fn parse_at(records: &'a [u8], offset: usize) -> Self {
        let mut fields = &records[offset..];
        let header = u16::from_le_bytes(take_array(&mut fields));
        let length = take_varint(&mut fields) as usize;
        let end_offset = records.len() - fields.len() + length;
        Self { header, quotient: take_varint_if(&mut fields, true), offset, end_offset, fields }
    }

    #[inline]
    pub(super) fn get_status(&self) -> OfferStatus {
        OfferStatus::ALL[usize::from(self.header >> STATUS_SHIFT) % OfferStatus::ALL.len()]
    }

    /// Advances `fields` to the identity.
    #[inline(always)]
    pub(super) fn take_state(&mut self, post_revision: Revision) -> OfferState {
        let (status, fields) = (self.get_status(), &mut self.fields);
        let has_progress = self.header & HAS_PROGRESS != 0;
        let (version_age, filled_quantity) =
            (take_varint_if(fields, has_progress), take_varint_if(fields, has_progress));
        let (age_and_flag, quantity) = (take_varint_if(fields, true), take_varint_if(fields, true));
        let (lot_size, minimum_fill, expires_at) =
            if age_and_flag & 1 == 0 { (0, 0, None) } else { take_constraints(fields) };
        let terms_version = Revision(post_revision.0 + (age_and_flag >> 1));
        let version = Revision(terms_version.0 + version_age);
        OfferState {
            version,
            terms_version,
            quantity,
            filled_quantity,
            lot_size,
            minimum_fill,
            expires_at,
            status,
        }
    }
}

/// The padding lets nearly every later fill or cancel overwrite the two values.
#[inline(always)]
fn append_progress(buffer: &mut Vec<u8>, version_age: u64, filled_quantity: u64, quantity: u64) {
    append_padded_varint(buffer, version_age, PADDED_VERSION_AGE);
    append_padded_varint(buffer, filled_quantity, quantity);
}

/// Words to write in this order, each with its offset in the partition.
pub(super) type Patch = [(usize, [u8; 8]); 2];

/// Returns the header of `record` after a fill, a cancel or an expiry, and the patch of `records` for its other fields. If
/// their length changes, it instead fills `buffer` like [`encode_record`].
#[inline(always)]
pub(super) fn encode_progress(
    buffer: &mut Vec<u8>,
    records: &[u8],
    record: &Record,
    revision: Revision,
    change: &Change,
) -> (u16, Option<Patch>) {
    let (has_progress, mut fields) = (record.header & HAS_PROGRESS != 0, record.fields);
    let (age_offset, old_age) = (records.len() - fields.len(), take_varint_if(&mut fields, has_progress));
    let (fill_offset, _) = (records.len() - fields.len(), take_varint_if(&mut fields, has_progress));
    let terms_version = change.offer_id.post_revision().0 + (take_varint_if(&mut { fields }, true) >> 1);
    let offer_id = change.offer_id;
    assert!(
        terms_version + old_age == change.previous_version.0,
        "the cache missed a change of offer {offer_id}"
    );
    let header = record.header & SLOT_MASK | (change.status as u16) << STATUS_SHIFT | HAS_PROGRESS;
    let version_age = revision.0 - terms_version;
    let replace_at =
        |offset: usize, value| Some((offset, replace_varint(*records[offset..].first_chunk()?, value)?));
    if has_progress
        && let Some(words) =
            replace_at(age_offset, version_age).zip(replace_at(fill_offset, change.filled_quantity))
    {
        return (header, Some(words.into()));
    }
    buffer.clear();
    append_varints(buffer, [record.quotient]);
    append_progress(buffer, version_age, change.filled_quantity, change.quantity);
    buffer.extend_from_slice(&records[records.len() - fields.len()..record.end_offset]);
    (header, None)
}

/// Replaces the contents of `buffer` with the part of a record after its length, and returns the header.
#[inline(always)]
pub(super) fn encode_record(
    buffer: &mut Vec<u8>,
    key: Key,
    offer_id: OfferId,
    state: &OfferState,
    terms: &[&[u8]],
) -> u16 {
    let has_progress = state.version != state.terms_version || state.filled_quantity != 0;
    let has_constraints = state.lot_size | state.minimum_fill != 0 || state.expires_at.is_some();
    let terms_age = state.terms_version.0 - offer_id.post_revision().0;
    buffer.clear();
    append_varints(buffer, [key.quotient]);
    if has_progress {
        append_progress(
            buffer,
            state.version.0 - state.terms_version.0,
            state.filled_quantity,
            state.quantity,
        );
    }
    append_varints(buffer, [terms_age << 1 | u64::from(has_constraints), state.quantity]);
    if has_constraints {
        append_constraints(buffer, state.lot_size, state.minimum_fill, state.expires_at);
    }
    terms.iter().for_each(|part| buffer.extend_from_slice(part));
    key.slot | (state.status as u16) << STATUS_SHIFT | if has_progress { HAS_PROGRESS } else { 0 }
}
