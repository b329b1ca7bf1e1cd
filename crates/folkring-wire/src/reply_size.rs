//! Makes admission count the size of a write's replies, which only a proxy or a shard can know.
//!
//! The result of a put, an edit, a fill or a cancel repeats the whole offer, and so does a shard's answer for it. A write
//! therefore allows its replies only as many wants as its weight pays for. A shard answers a larger offer with its want
//! count, the proxy returns the write with that count, and the gateway admits it again with the matching weight.

use folkring_book::{Effect, Operation};

use crate::task::PreparedWrite;
use crate::validation::Answer;

impl PreparedWrite {
    /// The write's size in units of an ordinary request.
    #[inline]
    pub fn compute_weight(&self) -> usize {
        let want_count = match &self.request.operation {
            Operation::Post(terms) => terms.wants.len(),
            Operation::Put(put) => put.terms.wants.len(),
            Operation::Edit { edit, .. } => edit.wants.as_ref().map_or(0, |wants| wants.len()),
            _ => 0,
        };
        1 + want_count / WANTS_PER_WEIGHT
    }
}

/// The wants that weigh as much as an ordinary request.
pub const WANTS_PER_WEIGHT: usize = 16;
/// The wants that the replies to a write may have for each unit of its weight. An offer can thus grow meanwhile.
pub const DEFAULT_WANT_LIMIT: usize = 2 * WANTS_PER_WEIGHT;
/// A shard answers a cancel-all with the states of up to `cancel_all_chunk_size` offers.
const CANCEL_ALL_WEIGHT: usize = 16;
impl PreparedWrite {
    /// The size of the write or of its replies, whichever is larger, in units of an ordinary request.
    #[inline]
    pub fn compute_in_flight_weight(&self) -> usize {
        let request_weight = match self.request.operation {
            Operation::CancelAll { .. } => CANCEL_ALL_WEIGHT,
            _ => self.compute_weight(),
        };
        request_weight.max(1 + usize::from(self.reply_want_count) / WANTS_PER_WEIGHT)
    }

    /// The credits that the write takes. The rest of a cancel's weight counts only toward the limit on cancels in flight,
    /// because cancels pass all other writes and would leave them no credit.
    #[inline]
    pub fn compute_credit_count(&self) -> usize {
        if self.request.operation.is_cancel() { 1 } else { self.compute_in_flight_weight() }
    }

    /// The most wants of an offer in a reply to this write.
    #[inline]
    pub fn compute_want_limit(&self) -> usize {
        self.compute_in_flight_weight() * DEFAULT_WANT_LIMIT
    }
}

impl Answer {
    /// The wants of the offer that the answer holds or stands for.
    #[inline]
    pub fn count_wants(&self) -> usize {
        match self {
            Self::Offer { wants, .. } => wants.len(),
            Self::IdFound(stored) if let Ok(Effect::Offer(offer)) = &stored.result => offer.wants.len(),
            Self::Key(record) => record.terms.as_ref().map_or(0, |(_, wants)| wants.len()),
            Self::TooManyWants { want_count } => usize::from(*want_count),
            _ => 0,
        }
    }
}
