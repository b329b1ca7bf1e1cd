//! The final result of a request, and its conversion to the load generator's response.

use anyhow::Result;
use folkring_bench::system::Response;
use folkring_checker::event::{Commit, Fill, Operation, Outcome};
use serde::{Deserialize, Serialize};

use crate::record::Change;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rejection {
    /// An offer was superseded or closed.
    Stale,
    IdConflict,
    Invalid,
}

#[derive(Clone, Debug)]
pub enum Verdict {
    Committed(Change),
    Rejected(Rejection),
}

impl Verdict {
    /// Decodes the result code that the SQL and Lua functions share.
    pub fn from_code(code: u8, change: &[u8]) -> Result<Self> {
        Ok(match code {
            0 => Self::Committed(Change::decode(change)?),
            1 => Self::Rejected(Rejection::Stale),
            2 => Self::Rejected(Rejection::IdConflict),
            _ => Self::Rejected(Rejection::Invalid),
        })
    }

    /// Derives the result of `operation`, with the receipt of a proposal.
    pub fn to_result(&self, operation: &Operation) -> Result<Commit, Rejection> {
        let Change { revision, offers } = match self {
            Self::Committed(change) => change,
            Self::Rejected(rejection) => return Err(*rejection),
        };
        let mut commit = Commit { revision: *revision, ..Commit::default() };
        let Operation::Propose { legs, .. } = operation else {
            return Ok(Commit { offer: offers.first().map(|&offer| offer.into()), ..commit });
        };
        let ring = legs.iter().zip(offers);
        let previous_legs = ring.clone().cycle().skip(legs.len() - 1);
        commit.fills.extend(ring.zip(previous_legs).map(|((leg, offer), (previous_leg, previous_offer))| {
            Fill {
                offer_id: offer.offer_id,
                version: leg.version,
                member_id: offer.member_id,
                give_good: offer.give_good,
                give_quantity: leg.quantity,
                receive_good: previous_offer.give_good,
                receive_quantity: previous_leg.quantity,
            }
        }));
        Ok(commit)
    }
}

pub fn create_response(tag: u64, result: Result<Commit, Rejection>) -> Response {
    let reason = match result {
        Ok(commit) => return Response::new(tag, Outcome::Committed(commit), ""),
        Err(Rejection::Stale) => "STALE_VERSION",
        Err(Rejection::IdConflict) => "ID_CONFLICT",
        Err(Rejection::Invalid) => "INVALID_ARGUMENT",
    };
    Response::new(tag, Outcome::Rejected, reason)
}
