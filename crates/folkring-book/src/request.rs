//! The writes that clients submit.

use serde::{Deserialize, Serialize};

use crate::{
    MemberId, OfferId, OfferTerms, Put, RequestId, Revision, StateEdit, StateOperation, Subject, Wants,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteRequest {
    pub subject: Subject,
    /// The `request_id` of a trader's write, or the `proposal_id`.
    pub request_id: RequestId,
    pub operation: Operation,
}

/// Stored body hashes cover this type's encoding, so a change to it, other than a new last variant, is a format change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    Post(OfferTerms),
    Edit {
        member_id: MemberId,
        offer_id: OfferId,
        edit: Edit,
    },
    Fill {
        member_id: MemberId,
        offer_id: OfferId,
        quantity: u64,
    },
    Cancel {
        member_id: MemberId,
        offer_id: OfferId,
    },
    CancelAll {
        member_id: MemberId,
    },
    Propose(Proposal),
    Put(Box<Put>),
    /// A cancel after which [`crate::Reopen::UnlessCancelled`] reopens the offer's key.
    ReopenableCancel {
        member_id: MemberId,
        offer_id: OfferId,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edit {
    pub state: StateEdit,
    /// Replaces all alternatives.
    #[serde(with = "crate::wants::optional_plain_form")]
    pub wants: Option<Wants>,
    pub client_reference: Option<crate::CompactString>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub legs: Vec<Leg>,
    pub version_check: VersionCheck,
    pub dry_run: bool,
}

/// Gives `quantity` to the next leg and receives the previous leg's good under `wants[want_index]`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Leg {
    pub offer_id: OfferId,
    pub version: Revision,
    pub quantity: u64,
    pub want_index: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum VersionCheck {
    #[default]
    Exact,
    /// A leg also commits against a later version if only fills came between.
    SameTerms,
}

impl Leg {
    pub fn to_operation(&self, version_check: VersionCheck) -> StateOperation {
        StateOperation::Spend { version: self.version, version_check, quantity: self.quantity }
    }
}

impl VersionCheck {
    /// The oldest version that a leg may name for an offer at `version`, last edited at `terms_version`.
    pub fn select_oldest_version(self, version: Revision, terms_version: Revision) -> Revision {
        match self {
            Self::Exact => version,
            Self::SameTerms => terms_version,
        }
    }
}

impl Operation {
    /// The member for whom a trader writes; `None` for a proposal.
    pub fn member_id(&self) -> Option<MemberId> {
        match self {
            Self::Post(terms) => Some(terms.member_id),
            Self::Put(put) => Some(put.terms.member_id),
            Self::Edit { member_id, .. }
            | Self::Fill { member_id, .. }
            | Self::Cancel { member_id, .. }
            | Self::ReopenableCancel { member_id, .. }
            | Self::CancelAll { member_id } => Some(*member_id),
            Self::Propose(_) => None,
        }
    }

    pub fn is_cancel(&self) -> bool {
        matches!(self, Self::Cancel { .. } | Self::ReopenableCancel { .. } | Self::CancelAll { .. })
    }

    pub fn is_dry_run(&self) -> bool {
        match self {
            Self::Propose(proposal) => proposal.dry_run,
            Self::Put(put) => put.dry_run,
            _ => false,
        }
    }

    /// Distinguishes a retry from another write under the same id. `buffer` is scratch space.
    pub fn compute_body_hash(&self, buffer: &mut Vec<u8>) -> u64 {
        buffer.clear();
        postcard::to_io(self, &mut *buffer).expect("writing to a Vec cannot fail");
        xxhash_rust::xxh3::xxh3_64(buffer)
    }
}
