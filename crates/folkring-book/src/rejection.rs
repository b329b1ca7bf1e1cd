//! Why a write can never commit.

use std::fmt;

use serde::{Deserialize, Serialize};
use thiserror::Error;

use crate::{Good, MemberId, OfferId, OfferState, OfferStatus, Revision, Want};

#[derive(Clone, Debug, PartialEq, Eq, Error, Serialize, Deserialize)]
pub enum RejectionCause {
    #[error("version {version} is not current")]
    StaleVersion { version: Revision },
    #[error("status is {}", status.as_str())]
    OfferClosed { status: OfferStatus },
    #[error("the offer does not exist")]
    OfferNotFound,
    #[error("quantity {quantity} exceeds remaining_quantity")]
    QuantityExceeded { quantity: u64 },
    #[error(
        "receiving quantity {receive_quantity} for quantity {give_quantity} is below limit_receive {} for limit_give {}",
        want.limit_receive, want.limit_give
    )]
    PriceLimitExceeded { give_quantity: u64, receive_quantity: u64, want: Want },
    #[error("wants[{want_index}] does not name good {good}, which the previous leg gives")]
    GoodsMismatch { want_index: u32, good: Good },
    #[error("offer_id also appears in an earlier leg")]
    DuplicateOffer,
    #[error("member_id {member_id} also owns an earlier leg")]
    DuplicateMember { member_id: MemberId },
    #[error("quantity {quantity} is not a multiple of lot_size {lot_size}")]
    LotSizeMismatch { quantity: u64, lot_size: u64 },
    #[error("quantity {quantity} is below minimum_fill {minimum_fill} and is not the whole remainder")]
    BelowMinimumFill { quantity: u64, minimum_fill: u64 },
    #[error("{message}")]
    InvalidArgument { message: String },
    #[error("member_id {member_id} does not own the offer")]
    NotOwner { member_id: MemberId },
    #[error(
        "this request_id or proposal_id was used with another body, which was committed or rejected at revision {revision}"
    )]
    IdConflict { revision: Revision },
    #[error(
        "the key's open offer has give_good {give_good}, which cannot change; cancel it and reopen the key"
    )]
    KeyHasOtherGood { give_good: Good },
    #[error("create_only is true, and the key's open offer has other terms")]
    KeyHasOtherTerms,
    #[error("the offer of adopt_offer_id already has another offer_key")]
    OfferHasOtherKey,
}

/// The public code of a [`RejectionCause`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RejectionReason {
    StaleVersion,
    OfferClosed,
    OfferNotFound,
    QuantityExceeded,
    PriceLimitExceeded,
    GoodsMismatch,
    DuplicateOffer,
    DuplicateMember,
    LotSizeMismatch,
    BelowMinimumFill,
    InvalidArgument,
    NotOwner,
    IdConflict,
    KeyConflict,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejection {
    pub cause: RejectionCause,
    pub leg_index: Option<u8>,
    pub offer_id: Option<OfferId>,
    /// The offer's version and remaining quantity as last seen by the rejecting node.
    pub current: Option<(Revision, u64)>,
}

impl Rejection {
    pub fn new(cause: RejectionCause) -> Self {
        Self { cause, leg_index: None, offer_id: None, current: None }
    }

    pub fn from_invalid_argument(message: String) -> Self {
        Self::new(RejectionCause::InvalidArgument { message })
    }

    pub fn with_leg(self, leg_index: usize) -> Self {
        Self { leg_index: Some(leg_index as u8), ..self }
    }

    pub fn with_offer(self, offer_id: OfferId) -> Self {
        Self { offer_id: Some(offer_id), ..self }
    }

    pub fn with_state(self, state: &OfferState) -> Self {
        Self { current: Some((state.version, state.remaining_quantity())), ..self }
    }

    pub fn reason(&self) -> RejectionReason {
        match self.cause {
            RejectionCause::StaleVersion { .. } => RejectionReason::StaleVersion,
            RejectionCause::OfferClosed { .. } => RejectionReason::OfferClosed,
            RejectionCause::OfferNotFound => RejectionReason::OfferNotFound,
            RejectionCause::QuantityExceeded { .. } => RejectionReason::QuantityExceeded,
            RejectionCause::PriceLimitExceeded { .. } => RejectionReason::PriceLimitExceeded,
            RejectionCause::GoodsMismatch { .. } => RejectionReason::GoodsMismatch,
            RejectionCause::DuplicateOffer => RejectionReason::DuplicateOffer,
            RejectionCause::DuplicateMember { .. } => RejectionReason::DuplicateMember,
            RejectionCause::LotSizeMismatch { .. } => RejectionReason::LotSizeMismatch,
            RejectionCause::BelowMinimumFill { .. } => RejectionReason::BelowMinimumFill,
            RejectionCause::InvalidArgument { .. } => RejectionReason::InvalidArgument,
            RejectionCause::NotOwner { .. } => RejectionReason::NotOwner,
            RejectionCause::IdConflict { .. } => RejectionReason::IdConflict,
            RejectionCause::KeyHasOtherGood { .. }
            | RejectionCause::KeyHasOtherTerms
            | RejectionCause::OfferHasOtherKey => RejectionReason::KeyConflict,
        }
    }
}

impl fmt::Display for Rejection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(leg_index) = self.leg_index {
            write!(formatter, "legs[{leg_index}]: ")?;
        }
        if let Some(offer_id) = self.offer_id {
            write!(formatter, "offer_id {offer_id}: ")?;
        }
        write!(formatter, "{}", self.cause)?;
        if let Some((version, remaining_quantity)) = self.current {
            write!(formatter, " (current version {version}, remaining_quantity {remaining_quantity})")?;
        }
        Ok(())
    }
}

impl std::error::Error for Rejection {}
