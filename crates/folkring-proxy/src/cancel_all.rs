//! A cancel-all of `cancel_all_chunk_size` or more offers takes several transactions.
//!
//! The first one reserves the request id, so that no other body can commit under it after offers were closed.
//! It stores the complement of the body hash, which only the same body recognizes as a reservation. The last
//! one stores the result under a second key. Any attempt that finds only the reservation continues the work.
//!
//! A middle part has no id, so it can commit after the last part of another attempt. It therefore names only offers
//! that were posted before the reservation, all of which are closed by then.

use folkring_book::{Operation, Revision};
use folkring_wire::Settings;
use folkring_wire::batch::{LoggedRequest, RequestDigest};
use folkring_wire::task::{PreparedWrite, Task, build_completion_key};
use folkring_wire::validation::Answer;

use crate::request::{Observation, RequestState};

/// Whether `id`, the answer to the id check of `write`, is the reservation by an earlier part of `write`.
pub(crate) fn is_id_reserved(write: &PreparedWrite, id: &Observation) -> bool {
    matches!(&id.answer, Answer::IdFound(stored) if stored.body_hash == !write.digest.body_hash)
        && matches!(write.request.operation, Operation::CancelAll { .. })
}

impl RequestState {
    /// Whether the candidate is a part of a cancel-all, and not the last one.
    pub(crate) fn is_partial_cancel(&self, settings: &Settings) -> bool {
        let [id, Observation { answer: Answer::OpenOffers(offers), .. }, ..] = &self.observations[..] else {
            return false;
        };
        // `offers` is in posting order, so with a later post it includes every open offer before the reservation.
        let has_later_post = matches!(&id.answer, Answer::IdFound(reservation)
            if offers.last().is_some_and(|(offer_id, _)| offer_id.post_revision() > reservation.revision));
        offers.len() >= settings.cancel_all_chunk_size as usize && !has_later_post
    }

    /// The id under which the candidate commits, and the revision at which that id was absent.
    pub(crate) fn get_candidate_id(&self, settings: &Settings) -> Option<(LoggedRequest, Revision)> {
        let Task::Write(write) = &self.task else { return None };
        let (digest, id) = (write.digest, &self.observations[0]);
        match (is_id_reserved(write, id), self.is_partial_cancel(settings)) {
            (false, false) => Some((digest.into(), id.revision)),
            (false, true) => {
                Some((RequestDigest { body_hash: !digest.body_hash, ..digest }.into(), id.revision))
            }
            (true, true) => None,
            (true, false) => {
                let key = build_completion_key(digest.key);
                Some((RequestDigest { key, ..digest }.into(), self.observations[2].revision))
            }
        }
    }
}
