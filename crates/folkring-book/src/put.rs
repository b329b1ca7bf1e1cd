//! A put gives terms to the offer that a member's key names, and creates that offer if necessary.

use compact_str::CompactString;
use serde::{Deserialize, Serialize};

use crate::{KeyHash, Offer, OfferId, OfferStatus, OfferTerms, Revision};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Put {
    pub offer_key: CompactString,
    pub terms: OfferTerms,
    pub reopen: Reopen,
    /// `terms.quantity` excludes the fills up to the put's revision.
    pub quantity_is_remaining: bool,
    /// An open offer with other terms causes a rejection.
    pub create_only: bool,
    /// If the key is absent, it is first given to this offer.
    pub adopt_offer_id: Option<OfferId>,
    pub dry_run: bool,
}

impl Put {
    pub fn compute_key_hash(&self) -> KeyHash {
        KeyHash::new(self.terms.member_id, self.offer_key.as_bytes())
    }
}

/// When a put creates a new offer for a key whose offer is closed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reopen {
    #[default]
    Never,
    /// A [`crate::Operation::ReopenableCancel`] does not count as a cancel.
    UnlessCancelled,
    Always,
}

impl Reopen {
    /// `is_reopenable` says that no cancel keeps the offer's key closed.
    pub fn replaces_offer(self, status: OfferStatus, is_reopenable: bool) -> bool {
        match (self, status) {
            (Self::Never, _) | (_, OfferStatus::Open) => false,
            (Self::UnlessCancelled, _) => is_reopenable,
            (Self::Always, _) => true,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PutResult {
    Created,
    Unchanged,
    Updated,
    Closed,
}

impl PutResult {
    /// The result of a put that committed at `revision` and left its key with `offer`. So no record needs to store it.
    pub fn from_offer(revision: Revision, offer: &Offer) -> Self {
        match offer.status {
            _ if offer.offer_id.post_revision() == revision => Self::Created,
            _ if offer.version == revision => Self::Updated,
            OfferStatus::Open => Self::Unchanged,
            _ => Self::Closed,
        }
    }
}
