//! The low seven bits of the tag byte, which a candidate and a transaction share.

/// The flags of a `LoggedRequest`, or 0 if there is none.
pub const REQUEST_FLAGS_MASK: u8 = 15;

pub const KIND_MASK: u8 = 7 << 4;
pub const POST: u8 = 0 << 4;
pub const EDIT: u8 = 1 << 4;
pub const CANCEL: u8 = 2 << 4;
pub const OWNER_FILL: u8 = 3 << 4;
pub const LOOP: u8 = 4 << 4;
pub const CLOSE_OFFERS: u8 = 5 << 4;
pub const REJECTION: u8 = 6 << 4;
/// Every put as a candidate. In the log only one that changes no offer, because the others are posts and edits.
pub const PUT: u8 = 7 << 4;

/// Whether `kind` is a trader's write of one offer.
pub fn is_offer_write(kind: u8) -> bool {
    (kind <= OWNER_FILL) | (kind == PUT)
}
