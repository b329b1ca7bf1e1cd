//! Offers, clearing rules and the multi-version store. This crate does no I/O.

pub mod epoch;
mod ids;
pub mod limits;
mod offer;
mod offer_key;
mod put;
mod rejection;
mod request;
mod request_id;
mod result;
mod ring;
mod state;
pub mod store;
mod structure;
pub mod varint;
pub mod wants;

pub use compact_str::CompactString;
pub use ids::{Good, MemberId, OfferId, Revision, SLOT_COUNT, Slot, UnixMillis};
pub use offer::{Offer, OfferChange, OfferIdentity, OfferStatus, OfferTerms, Want};
pub use offer_key::KeyHash;
pub use put::{Put, PutResult, Reopen};
pub use rejection::{Rejection, RejectionCause, RejectionReason};
pub use request::{Edit, Leg, Operation, Proposal, VersionCheck, WriteRequest};
pub use request_id::{RequestId, RequestKey, Subject};
pub use result::{Commit, Effect, Fill, MemberFill, Neighbours, Receipt, Refusal, UnknownCause, WriteResult};
pub use ring::{LegTerms, check_ring};
pub use state::{OfferState, StateEdit, StateOperation, StatePut, append_constraints};
pub use structure::check_offer_key;
pub use wants::Wants;
