//! An offer as clients see it.

use compact_str::CompactString;
use serde::{Deserialize, Serialize};

use crate::{Good, MemberId, OfferId, OfferState, Revision, UnixMillis, Wants};

/// One alternative: at least `limit_receive` of `good` for each `limit_give` given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Want {
    pub good: Good,
    pub limit_give: u64,
    pub limit_receive: u64,
}

impl Want {
    /// The price rule. The limit is inclusive, and nothing is divided or rounded.
    pub fn accepts_price(&self, give_quantity: u64, receive_quantity: u64) -> bool {
        u128::from(receive_quantity) * u128::from(self.limit_give)
            >= u128::from(give_quantity) * u128::from(self.limit_receive)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OfferStatus {
    #[default]
    Open,
    Filled,
    Cancelled,
    Expired,
}

impl OfferStatus {
    /// In the order of the variants, which is their encoding.
    pub const ALL: [Self; 4] = [Self::Open, Self::Filled, Self::Cancelled, Self::Expired];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Open => "OPEN",
            Self::Filled => "FILLED",
            Self::Cancelled => "CANCELLED",
            Self::Expired => "EXPIRED",
        }
    }
}

/// What a trader states in a post. A `lot_size` or `minimum_fill` of 0 means no constraint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfferTerms {
    pub member_id: MemberId,
    pub give_good: Good,
    pub quantity: u64,
    #[serde(with = "crate::wants::plain_form")]
    pub wants: Wants,
    pub lot_size: u64,
    pub minimum_fill: u64,
    pub expires_at: Option<UnixMillis>,
    pub client_reference: CompactString,
}

impl OfferTerms {
    /// `offer_key` is empty for a post.
    pub fn build_identity(&self, offer_key: CompactString) -> OfferIdentity {
        let Self { member_id, give_good, ref client_reference, .. } = *self;
        OfferIdentity { member_id, give_good, client_reference: client_reference.clone(), offer_key }
    }
}

/// The fields outside [`OfferState`] and the wants. Only `client_reference` can be edited, and only an
/// offer without a key can receive one. Its encoding is in `offer_key.rs`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OfferIdentity {
    pub member_id: MemberId,
    pub give_good: Good,
    pub client_reference: CompactString,
    /// Empty for an offer without a key.
    pub offer_key: CompactString,
}

/// One version of an offer. A `lot_size` or `minimum_fill` of 0 means no constraint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub offer_id: OfferId,
    pub version: Revision,
    pub member_id: MemberId,
    pub give_good: Good,
    pub quantity: u64,
    pub filled_quantity: u64,
    pub wants: Wants,
    pub lot_size: u64,
    pub minimum_fill: u64,
    pub expires_at: Option<UnixMillis>,
    pub client_reference: CompactString,
    pub status: OfferStatus,
    /// Empty for an offer without a key.
    pub offer_key: CompactString,
}

impl Offer {
    pub fn from_parts(offer_id: OfferId, identity: OfferIdentity, wants: Wants, state: &OfferState) -> Self {
        Self {
            offer_id,
            version: state.version,
            member_id: identity.member_id,
            give_good: identity.give_good,
            quantity: state.quantity,
            filled_quantity: state.filled_quantity,
            wants,
            lot_size: state.lot_size,
            minimum_fill: state.minimum_fill,
            expires_at: state.expires_at,
            client_reference: identity.client_reference,
            status: state.status,
            offer_key: identity.offer_key,
        }
    }

    pub fn remaining_quantity(&self) -> u64 {
        self.quantity - self.filled_quantity
    }
}

/// One offer's entry in the change feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OfferChange {
    /// A post or an edit.
    Whole(Offer),
    /// A fill, a cancel or an expiry.
    Progress { offer_id: OfferId, version: Revision, filled_quantity: u64, status: OfferStatus },
}

impl OfferChange {
    pub fn offer_id(&self) -> OfferId {
        match self {
            Self::Whole(offer) => offer.offer_id,
            Self::Progress { offer_id, .. } => *offer_id,
        }
    }
}
