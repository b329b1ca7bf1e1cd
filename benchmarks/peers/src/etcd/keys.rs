//! The keys in etcd. An offer key holds the offer, and a request key the body hash and the request's offers.

/// The stored version of an offer that a request changed, because no client knows its revision in advance.
pub const PENDING_VERSION: u64 = u64::MAX;
/// The range of all request keys.
pub const REQUEST_KEYS: [&[u8]; 2] = [b"r", b"s"];

pub fn encode_offer_key(offer_id: u64) -> Vec<u8> {
    [&b"o"[..], &offer_id.to_be_bytes()].concat()
}

pub fn encode_request_key(request_id: u128) -> Vec<u8> {
    [REQUEST_KEYS[0], &request_id.to_be_bytes()].concat()
}
