//! The bytes of an offer's state and operation. What is usual takes none, and versions are distances from a base revision.

use folkring_book::varint::{append_varint_if, append_varints, take_varint, take_varint_if};
use folkring_book::{OfferId, OfferState, Revision, StateEdit, StateOperation, VersionCheck};

const IS_EDITED: u8 = 1;
/// The version differs from `terms_version`.
const HAS_VERSION: u8 = 2;
const HAS_FILLED_QUANTITY: u8 = 4;
const HAS_LOT_SIZE: u8 = 8;
/// The minimum fill, the expiry and the status follow.
const HAS_REST: u8 = 16;
/// The remaining bits of the flags belong to the caller.
const TAG_SHIFT: u32 = 5;

const CANCEL: u8 = 0;
const OWNER_FILL: u8 = 1;
/// An edit that replaces only wants or the client reference.
const TERMS_EDIT: u8 = 2;
const EXACT_SPEND: u8 = 3;
/// Both name a version that the validated state accepts, so the version itself is omitted.
const SAME_TERMS_SPEND: u8 = 4;
const OTHER_OPERATION: u8 = 5;

pub fn encode_distance(revision: Revision, base: Revision) -> u64 {
    let distance = revision.0.wrapping_sub(base.0) as i64;
    (distance << 1 ^ distance >> 63) as u64
}

pub fn decode_distance(value: u64, base: Revision) -> Revision {
    Revision(base.0.wrapping_add(value >> 1 ^ (value & 1).wrapping_neg()))
}

fn take_byte(bytes: &mut &[u8]) -> u8 {
    *bytes.split_off_first().expect("a flags byte follows")
}

/// `tag` has three bits.
pub fn append_state(buffer: &mut Vec<u8>, tag: u8, offer_id: OfferId, state: &OfferState, base: Revision) {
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
    buffer.push(flags.iter().fold(tag << TAG_SHIFT, |all, &(flag, is_set)| all | (flag * u8::from(is_set))));
    append_varints(buffer, [state.quantity]);
    append_varint_if(buffer, is_edited, encode_distance(state.terms_version, base));
    append_varint_if(buffer, has_version, encode_distance(state.version, base));
    append_varint_if(buffer, state.filled_quantity != 0, state.filled_quantity);
    append_varint_if(buffer, state.lot_size != 0, state.lot_size);
    if has_rest {
        postcard::to_io(&(state.minimum_fill, state.expires_at, state.status), buffer)
            .expect("a Vec accepts every write");
    }
}

/// Returns the tag and the state.
#[inline(always)]
pub fn take_state(bytes: &mut &[u8], offer_id: OfferId, base: Revision) -> (u8, OfferState) {
    let flags = take_byte(bytes);
    let quantity = take_varint(bytes);
    let mut take_revision = |flag: u8, default: Revision| {
        let distance = take_varint_if(bytes, flags & flag != 0);
        std::hint::select_unpredictable(flags & flag != 0, decode_distance(distance, base), default)
    };
    let terms_version = take_revision(IS_EDITED, offer_id.post_revision());
    let version = take_revision(HAS_VERSION, terms_version);
    let [filled_quantity, lot_size] =
        [HAS_FILLED_QUANTITY, HAS_LOT_SIZE].map(|flag| take_varint_if(bytes, flags & flag != 0));
    let mut state =
        OfferState { version, terms_version, quantity, filled_quantity, lot_size, ..OfferState::default() };
    if flags & HAS_REST != 0 {
        ((state.minimum_fill, state.expires_at, state.status), *bytes) =
            postcard::take_from_bytes(bytes).expect("HAS_REST announces three fields");
    }
    (flags >> TAG_SHIFT, state)
}

pub fn append_operation(
    buffer: &mut Vec<u8>,
    offer_id: OfferId,
    state: &OfferState,
    operation: StateOperation,
    base: Revision,
) {
    let (tag, quantity) = match operation {
        StateOperation::Cancel => (CANCEL, None),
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
    append_state(buffer, tag, offer_id, state, base);
    append_varints(buffer, quantity);
    if tag == OTHER_OPERATION {
        postcard::to_io(&operation, buffer).expect("a Vec accepts every write");
    }
}

/// The operation succeeds and fails on the same later states as the encoded one, but a leg may name another version.
#[inline(always)]
pub fn take_operation(bytes: &mut &[u8], offer_id: OfferId, base: Revision) -> (OfferState, StateOperation) {
    let (tag, state) = take_state(bytes, offer_id, base);
    let mut take_spend = |version_check| StateOperation::Spend {
        version: state.version,
        version_check,
        quantity: take_varint(bytes),
    };
    let operation = match tag {
        EXACT_SPEND => take_spend(VersionCheck::Exact),
        SAME_TERMS_SPEND => take_spend(VersionCheck::SameTerms),
        CANCEL => StateOperation::Cancel,
        OWNER_FILL => StateOperation::OwnerFill { quantity: take_varint(bytes) },
        TERMS_EDIT => StateOperation::Edit(StateEdit::default()),
        _ => {
            let operation;
            (operation, *bytes) =
                postcard::take_from_bytes(bytes).expect("OTHER_OPERATION announces an operation");
            operation
        }
    };
    (state, operation)
}
