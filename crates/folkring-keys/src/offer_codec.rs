//! The values of an offer's state and operation. What is usual takes none, and versions are distances from a base revision.

use folkring_book::{OfferId, OfferState, OfferStatus, Revision, StateEdit, StateOperation, VersionCheck};
use folkring_wire::certification::CandidateOffer;

use crate::values::{ValueReader, ValueWriter};

const IS_EDITED: u64 = 1;
/// The version differs from `terms_version`.
const HAS_VERSION: u64 = 2;
const HAS_FILLED_QUANTITY: u64 = 4;
const HAS_LOT_SIZE: u64 = 8;
/// The status, the minimum fill and the expiry follow.
const HAS_REST: u64 = 16;
/// The remaining bits of the flags belong to the caller.
const TAG_SHIFT: u32 = 5;

const CANCEL: u64 = 0;
const OWNER_FILL: u64 = 1;
/// An edit that replaces only wants or the client reference.
const TERMS_EDIT: u64 = 2;
/// Both name a version that the validated state accepts, so the version itself is omitted.
const EXACT_SPEND: u64 = 3;
const SAME_TERMS_SPEND: u64 = 4;
const EXPIRE: u64 = 5;
const OTHER_OPERATION: u64 = 6;

#[inline(always)]
pub(crate) fn encode_distance(value: u64, base: u64) -> u64 {
    let distance = value.wrapping_sub(base) as i64;
    (distance << 1 ^ distance >> 63) as u64
}

#[inline(always)]
pub(crate) fn decode_distance(distance: u64, base: u64) -> u64 {
    base.wrapping_add(distance >> 1 ^ (distance & 1).wrapping_neg())
}

/// A `tag` of three bits takes no byte.
#[inline(always)]
pub(crate) fn append_state(
    writer: &mut ValueWriter,
    tag: u64,
    offer_id: OfferId,
    state: &OfferState,
    base: Revision,
) {
    let (is_edited, has_version) =
        (state.terms_version != offer_id.post_revision(), state.version != state.terms_version);
    let has_rest = state.minimum_fill != 0 || state.expires_at.is_some() || !state.is_open();
    let flags = [
        (IS_EDITED, is_edited),
        (HAS_VERSION, has_version),
        (HAS_FILLED_QUANTITY, state.filled_quantity != 0),
        (HAS_LOT_SIZE, state.lot_size != 0),
        (HAS_REST, has_rest),
    ];
    let flags = flags.iter().fold(tag << TAG_SHIFT, |all, &(flag, is_set)| all | (flag * u64::from(is_set)));
    writer.append_integers([flags, state.quantity]);
    writer.append_if(is_edited, encode_distance(state.terms_version.0, base.0));
    writer.append_if(has_version, encode_distance(state.version.0, base.0));
    writer.append_if(state.filled_quantity != 0, state.filled_quantity);
    writer.append_if(state.lot_size != 0, state.lot_size);
    if has_rest {
        let has_expiry = state.expires_at.is_some();
        writer.append_integers([(state.status as u64) << 1 | u64::from(has_expiry), state.minimum_fill]);
        writer.append_if(has_expiry, state.expires_at.unwrap_or(0));
    }
}

/// Returns the tag and the state.
#[inline(always)]
pub(crate) fn take_state(reader: &mut ValueReader, offer_id: OfferId, base: Revision) -> (u64, OfferState) {
    let (flags, quantity) = (reader.take_integer(), reader.take_integer());
    let terms_distance =
        reader.take_if(flags & IS_EDITED != 0, encode_distance(offer_id.post_revision().0, base.0));
    let mut state = OfferState {
        terms_version: Revision(decode_distance(terms_distance, base.0)),
        version: Revision(decode_distance(reader.take_if(flags & HAS_VERSION != 0, terms_distance), base.0)),
        quantity,
        filled_quantity: reader.take_if(flags & HAS_FILLED_QUANTITY != 0, 0),
        lot_size: reader.take_if(flags & HAS_LOT_SIZE != 0, 0),
        ..OfferState::default()
    };
    if flags & HAS_REST != 0 {
        let status_value = reader.take_integer();
        state.status = OfferStatus::ALL[status_value as usize >> 1];
        state.minimum_fill = reader.take_integer();
        state.expires_at = (status_value & 1 != 0).then(|| reader.take_integer());
    }
    (flags >> TAG_SHIFT, state)
}

#[inline(always)]
pub(crate) fn append_offer(writer: &mut ValueWriter, offer: &CandidateOffer, base: Revision) {
    let CandidateOffer { offer_id, state, operation, .. } = offer;
    let (tag, quantity) = match *operation {
        StateOperation::Cancel => (CANCEL, None),
        StateOperation::Expire => (EXPIRE, None),
        StateOperation::OwnerFill { quantity } => (OWNER_FILL, Some(quantity)),
        StateOperation::Edit(edit) if edit == StateEdit::default() => (TERMS_EDIT, None),
        StateOperation::Spend { version, version_check, quantity }
            if (version_check.select_oldest_version(state.version, state.terms_version)..=state.version)
                .contains(&version) =>
        {
            (
                if version_check == VersionCheck::Exact { EXACT_SPEND } else { SAME_TERMS_SPEND },
                Some(quantity),
            )
        }
        _ => (OTHER_OPERATION, None),
    };
    append_state(writer, tag, *offer_id, state, base);
    writer.append_if(quantity.is_some(), quantity.unwrap_or(0));
    if tag == OTHER_OPERATION {
        writer.append_serialized(operation);
    }
}

/// The operation succeeds and fails on the same later states as the encoded one, but a leg may name another version.
#[inline(always)]
pub(crate) fn take_offer(
    reader: &mut ValueReader,
    offer_id: OfferId,
    validated_at: Revision,
) -> CandidateOffer {
    let (tag, state) = take_state(reader, offer_id, validated_at);
    let mut take_spend = |version_check| StateOperation::Spend {
        version: state.version,
        version_check,
        quantity: reader.take_integer(),
    };
    let operation = match tag {
        EXACT_SPEND => take_spend(VersionCheck::Exact),
        SAME_TERMS_SPEND => take_spend(VersionCheck::SameTerms),
        CANCEL => StateOperation::Cancel,
        EXPIRE => StateOperation::Expire,
        OWNER_FILL => StateOperation::OwnerFill { quantity: reader.take_integer() },
        TERMS_EDIT => StateOperation::Edit(StateEdit::default()),
        _ => reader.take_serialized(),
    };
    // A state has been current since its version.
    CandidateOffer { offer_id, validated_at: validated_at.max(state.version), state, operation }
}
