//! A decoded candidate of a body, without the fields that only its transaction needs.

use folkring_book::limits::MAX_LEG_COUNT;
use folkring_book::{OfferId, OfferState, Revision, Slot, StateOperation};
use smallvec::SmallVec;

const FINGERPRINT_BITS: u32 = 20;

/// A slot and 20 bits of the hash of a request id or an offer key. A collision only causes another validation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct IdKey(pub u32);

impl IdKey {
    pub fn new(slot: Slot, hash: u64) -> Self {
        Self(u32::from(slot.0) << FINGERPRINT_BITS | hash as u32 & ((1 << FINGERPRINT_BITS) - 1))
    }

    pub fn slot(self) -> Slot {
        Slot((self.0 >> FINGERPRINT_BITS) as u16)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// It takes a revision. Without offers it is a post, or a rejection that the proxy wants logged.
    Write,
    /// The proxy's permanent rejection, which holds if the id is still absent.
    CheckId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CandidateOffer {
    pub offer_id: OfferId,
    pub state: OfferState,
    pub operation: StateOperation,
}

/// The encoded wants and client reference, as far as an edit replaces them or inherits them from a concurrent edit.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Terms(pub [Option<SmallVec<[u8; 16]>>; 2]);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Candidate {
    pub kind: Kind,
    /// The revision of its oldest lookup.
    pub validated_at: Revision,
    /// That of the request id, and then that of a put's offer key. An expiry has none.
    pub id_keys: SmallVec<[IdKey; 2]>,
    /// A commit records only this many of them. A put that neither creates nor adopts an offer leaves its key's record.
    pub recorded_id_count: usize,
    /// Their ids are distinct.
    pub offers: SmallVec<[CandidateOffer; MAX_LEG_COUNT]>,
    pub replaced_terms: Terms,
}
