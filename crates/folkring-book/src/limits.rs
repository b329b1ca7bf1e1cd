//! Limits on the contents of one request.

pub const MIN_LEG_COUNT: usize = 3;
pub const MAX_LEG_COUNT: usize = 8;
pub const MAX_WANT_COUNT: usize = 1024;
/// Applies to quantities and price limits, so that a product of two fits in 128 bits.
pub const MAX_QUANTITY: u64 = i64::MAX as u64;
pub const MAX_REQUEST_ID_BYTES: usize = 64;
pub const MAX_CLIENT_REFERENCE_BYTES: usize = 64;
pub const MAX_OFFER_KEY_BYTES: usize = 64;
