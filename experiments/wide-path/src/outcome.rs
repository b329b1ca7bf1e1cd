//! The leader's decisions, as the log stores them, and what follows from one for its candidate.
//!
//! A candidate that commits against its validated states takes no byte. Any other has an exception, which lists the offers
//! that the leader knew to be newer. [`resolve_candidate`] repeats the operations on those, so a log server builds the
//! transaction and a proxy builds the result from the same function.

use folkring_book::limits::MAX_LEG_COUNT;
use folkring_book::{OfferId, OfferState, OfferStatus, Rejection, Revision, StateOperation, UnixMillis};
use smallvec::SmallVec;

use crate::candidate::{Candidate, Terms};
use crate::offer_codec::{append_state, decode_distance, encode_distance, take_state};
use crate::values::{ValueReader, ValueWriter, Values};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// It takes the next revision.
    Commit,
    /// It takes the next revision, because the cause can disappear.
    LogRejection,
    /// Final. For `Kind::CheckId` the proxy has the cause.
    Reject,
    /// It has neither an id nor a change, so it takes no revision.
    Skip,
    Revalidate,
    /// A shard that it touches is fenced.
    Refuse,
}

const DECISIONS: [Decision; 6] = [
    Decision::Commit,
    Decision::LogRejection,
    Decision::Reject,
    Decision::Skip,
    Decision::Revalidate,
    Decision::Refuse,
];
/// In an exception's first value, above the decision.
const HAS_TERMS: u64 = 8;
const UPDATE_COUNT_SHIFT: u32 = 4;

/// An offer's newest state before the candidate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Update {
    /// Only short legs have followed the validated state.
    Fill {
        version: Revision,
        filled_quantity: u64,
    },
    State(OfferState),
}

impl Update {
    pub fn apply_to(self, validated: OfferState) -> OfferState {
        match self {
            Self::Fill { version, filled_quantity } => {
                let status = if filled_quantity == validated.quantity {
                    OfferStatus::Filled
                } else {
                    validated.status
                };
                OfferState { version, filled_quantity, status, ..validated }
            }
            Self::State(state) => state,
        }
    }
}

/// The outcomes of one body.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcomes {
    /// Its transactions have the revisions after this one.
    pub previous_revision: Revision,
    /// Each exception follows the number of candidates since the previous one, and a last number ends the sequence.
    pub exceptions: Values,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Resolution {
    pub decision: Decision,
    /// The candidate's own if it takes one, and otherwise the last before it. Another validation must reach it.
    pub revision: Revision,
    /// For a commit: each changed offer with the version that it replaces.
    pub changes: SmallVec<[(OfferId, Revision, OfferState); MAX_LEG_COUNT]>,
    pub rejection: Option<Rejection>,
    /// These replace the validated ones.
    pub inherited_terms: Terms,
}

/// Builds the [`Outcomes`] of one body after another.
#[derive(Default)]
pub(crate) struct OutcomeWriter {
    pub previous_revision: Revision,
    /// Since the last exception.
    pub usual_count: u64,
    values: ValueWriter,
}

impl OutcomeWriter {
    /// `updates` has the index of each overwritten offer in its candidate.
    #[inline]
    pub fn append_exception(
        &mut self,
        decision: Decision,
        updates: &[(usize, OfferId, Update)],
        terms: Option<&Terms>,
    ) {
        let (writer, base) = (&mut self.values, self.previous_revision);
        let head = decision as u64
            | (HAS_TERMS * u64::from(terms.is_some()))
            | (updates.len() as u64) << UPDATE_COUNT_SHIFT;
        writer.append_integers([std::mem::take(&mut self.usual_count), head]);
        for &(offer_index, offer_id, ref update) in updates {
            let index_value = (offer_index as u64) << 1;
            match update {
                &Update::Fill { version, filled_quantity } => {
                    writer.append_integers([index_value, encode_distance(version, base), filled_quantity]);
                }
                Update::State(state) => {
                    writer.append_integers([index_value | 1]);
                    append_state(writer, 0, offer_id, state, base);
                }
            }
        }
        terms.inspect(|terms| terms.append_to(writer));
    }

    pub fn take_outcomes(&mut self) -> Outcomes {
        self.values.append_integers([std::mem::take(&mut self.usual_count)]);
        Outcomes { previous_revision: self.previous_revision, exceptions: self.values.take_values() }
    }
}

impl Outcomes {
    /// `candidates` are those of the body, and `log_time` is that of the entry.
    pub fn resolve_candidates(&self, candidates: &[Candidate], log_time: UnixMillis) -> Vec<Resolution> {
        let (mut buffer, mut revision) = (Vec::new(), self.previous_revision);
        let mut reader = self.exceptions.create_reader(&mut buffer);
        let mut usual_count = reader.take_integer();
        let resolve_next = |candidate: &Candidate| {
            let mut states =
                SmallVec::<[_; MAX_LEG_COUNT]>::from_iter(candidate.offers.iter().map(|offer| offer.state));
            let (mut decision, mut terms) = (Decision::Commit, Terms::default());
            if usual_count > 0 {
                usual_count -= 1;
            } else {
                (decision, terms) = self.take_exception(&mut reader, candidate, &mut states);
                usual_count = reader.take_integer();
            }
            let resolution = resolve_candidate(candidate, decision, &states, revision, log_time);
            revision = resolution.revision;
            Resolution { inherited_terms: terms, ..resolution }
        };
        candidates.iter().map(resolve_next).collect()
    }

    fn take_exception(
        &self,
        reader: &mut ValueReader,
        candidate: &Candidate,
        states: &mut [OfferState],
    ) -> (Decision, Terms) {
        let (head, base) = (reader.take_integer(), self.previous_revision);
        for _ in 0..head >> UPDATE_COUNT_SHIFT {
            let index_value = reader.take_integer();
            let offer_index = (index_value >> 1) as usize;
            let update = if index_value & 1 == 1 {
                Update::State(take_state(reader, candidate.offers[offer_index].offer_id, base).1)
            } else {
                let version = decode_distance(reader.take_integer(), base);
                Update::Fill { version, filled_quantity: reader.take_integer() }
            };
            states[offer_index] = update.apply_to(states[offer_index]);
        }
        let terms = if head & HAS_TERMS != 0 { Terms::take_from(reader) } else { Terms::default() };
        (DECISIONS[(head % HAS_TERMS) as usize], terms)
    }
}

/// `states` are the offers' newest ones, and `last_revision` precedes the candidate.
///
/// # Panics
/// If the operations contradict `decision`. Two servers of a stripe could then build different parts.
pub fn resolve_candidate(
    candidate: &Candidate,
    decision: Decision,
    states: &[OfferState],
    last_revision: Revision,
    log_time: UnixMillis,
) -> Resolution {
    let takes_revision = matches!(decision, Decision::Commit | Decision::LogRejection);
    let revision = if takes_revision { last_revision.next() } else { last_revision };
    let mut resolution = Resolution {
        decision,
        revision,
        changes: SmallVec::new(),
        rejection: None,
        inherited_terms: Terms::default(),
    };
    if matches!(decision, Decision::Revalidate | Decision::Refuse) || candidate.offers.is_empty() {
        return resolution;
    }
    for (offer_index, (offer, state)) in candidate.offers.iter().zip(states).enumerate() {
        match state.apply_operation(&offer.operation, last_revision.next(), log_time) {
            Ok(next) => resolution.changes.extend(next.map(|next| (offer.offer_id, state.version, next))),
            Err(cause) => {
                let rejection = Rejection::new(cause).with_offer(offer.offer_id).with_state(state);
                let is_leg = matches!(offer.operation, StateOperation::Spend { .. });
                resolution.rejection = Some(if is_leg { rejection.with_leg(offer_index) } else { rejection });
                resolution.changes.clear();
                break;
            }
        }
    }
    assert_eq!(
        resolution.rejection.is_some(),
        matches!(decision, Decision::Reject | Decision::LogRejection),
        "the operations of {candidate:?} on {states:?} contradict the decision {decision:?}"
    );
    resolution
}
