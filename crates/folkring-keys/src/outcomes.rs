//! The bytes of the leader's decisions. A candidate that commits against its validated states takes none.
//!
//! ```text
//! exceptions = (usual_count head [offer_index | refusal] update* [terms])* usual_count
//! update     = index_and_variant (version filled_quantity | state)
//! ```

use bytes::Bytes;
use folkring_book::{OfferId, Refusal, Revision, StateOperation};

use crate::candidate::{PartialTerms, ResolvedOffer, Update};
use crate::offer_codec::{append_state, decode_distance, encode_distance, take_state};
use crate::values::{ValueReader, ValueWriter};

// An exception's head.
const DECISION_MASK: u64 = 7;
const COMMIT: u64 = 0;
const REJECT: u64 = 1;
const LOG_REJECTION: u64 = 2;
const EXPIRE: u64 = 3;
const REVALIDATE: u64 = 4;
const REFUSE: u64 = 5;
const HAS_TERMS: u64 = 8;
const HAS_OTHER_BODY: u64 = 16;
const UPDATE_COUNT_SHIFT: u32 = 5;

/// The `offer_index` of a rejection is 0 if the candidate is the proxy's rejection, which has no offer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// It takes the next revision, unless it has neither a request id nor a change.
    Commit,
    /// The cause is permanent.
    Reject {
        offer_index: usize,
    },
    /// The rejection takes the next revision under the request id, because its cause can disappear.
    LogRejection {
        offer_index: usize,
    },
    /// The offer is open and due. Its expiry takes the next revision, and the candidate is validated again.
    Expire {
        offer_index: usize,
    },
    Revalidate,
    Refuse(Refusal),
}

/// What the leader knew about one candidate's offers, and its validation did not.
#[derive(Clone, Copy, Default)]
pub struct Exception<'a> {
    /// Each with the offer's index in the candidate, and its id.
    pub updates: &'a [(usize, OfferId, Update)],
    pub inherited_terms: PartialTerms<'a>,
    /// For a put with an update: its comparison with the newest terms.
    pub has_other_body: bool,
}

/// Builds the `exceptions` of one batch after another.
#[derive(Default)]
pub struct OutcomeWriter {
    /// Since the last exception.
    usual_count: u64,
    has_exception: bool,
    values: ValueWriter,
}

impl OutcomeWriter {
    /// For a commit against the validated states.
    #[inline(always)]
    pub fn append_commit(&mut self) {
        self.usual_count += 1;
    }

    /// `base` is the `previous_revision` of the outcomes.
    #[inline]
    pub fn append_exception(&mut self, base: Revision, decision: Decision, exception: &Exception) {
        let (code, offer_index) = match decision {
            Decision::Commit => (COMMIT, None),
            Decision::Reject { offer_index } => (REJECT, Some(offer_index)),
            Decision::LogRejection { offer_index } => (LOG_REJECTION, Some(offer_index)),
            Decision::Expire { offer_index } => (EXPIRE, Some(offer_index)),
            Decision::Revalidate => (REVALIDATE, None),
            Decision::Refuse(refusal) => {
                self.values.append_serialized(&refusal);
                (REFUSE, None)
            }
        };
        let (writer, has_terms) = (&mut self.values, !exception.inherited_terms.is_empty());
        let head = code
            | (HAS_TERMS * u64::from(has_terms))
            | (HAS_OTHER_BODY * u64::from(exception.has_other_body))
            | (exception.updates.len() as u64) << UPDATE_COUNT_SHIFT;
        self.has_exception = true;
        writer.append_integers([std::mem::take(&mut self.usual_count), head]);
        writer.append_if(offer_index.is_some(), offer_index.unwrap_or(0) as u64);
        for &(offer_index, offer_id, ref update) in exception.updates {
            let index_value = (offer_index as u64) << 1;
            match update {
                &Update::Fill { version, filled_quantity } => {
                    writer.append_integers([
                        index_value,
                        encode_distance(version.0, base.0),
                        filled_quantity,
                    ]);
                }
                Update::State(state) => {
                    writer.append_integers([index_value | 1]);
                    append_state(writer, 0, offer_id, state, base);
                }
            }
        }
        if has_terms {
            exception.inherited_terms.append_to(writer);
        }
    }

    /// The result is empty for a batch without candidates.
    pub fn take_bytes(&mut self) -> Bytes {
        let mut bytes = Vec::new();
        if std::mem::take(&mut self.has_exception) || self.usual_count > 0 {
            self.values.append_integers([std::mem::take(&mut self.usual_count)]);
            self.values.move_to(&mut bytes);
        }
        bytes.into()
    }
}

pub(crate) struct OutcomeReader<'a> {
    base: Revision,
    usual_count: u64,
    values: ValueReader<'a>,
}

impl<'a> OutcomeReader<'a> {
    pub fn new(base: Revision, exceptions: &'a [u8]) -> Self {
        let mut values = ValueReader::new(exceptions);
        Self { base, usual_count: values.take_integer(), values }
    }

    pub fn is_finished(&self) -> bool {
        self.usual_count == 0
    }

    /// Passes the next candidate if it has committed against its validated states.
    #[inline(always)]
    pub fn try_skip_usual_commit(&mut self) -> bool {
        self.usual_count.checked_sub(1).map(|count| self.usual_count = count).is_some()
    }

    /// Applies the next candidate's updates to its `offers`. Returns `None` if it has committed against its validated states,
    /// and otherwise the decision with the inherited terms.
    #[inline(always)]
    pub fn take_exception(&mut self, offers: &mut [ResolvedOffer]) -> Option<(Decision, PartialTerms<'a>)> {
        if self.try_skip_usual_commit() {
            return None;
        }
        let (reader, base) = (&mut self.values, self.base);
        let head = reader.take_integer();
        let decision = match head & DECISION_MASK {
            COMMIT => Decision::Commit,
            REJECT => Decision::Reject { offer_index: reader.take_integer() as usize },
            LOG_REJECTION => Decision::LogRejection { offer_index: reader.take_integer() as usize },
            EXPIRE => Decision::Expire { offer_index: reader.take_integer() as usize },
            REVALIDATE => Decision::Revalidate,
            REFUSE => Decision::Refuse(reader.take_serialized()),
            code => panic!("an exception has the unknown decision {code}"),
        };
        for _ in 0..head >> UPDATE_COUNT_SHIFT {
            let index_value = reader.take_integer();
            let offer = &mut offers[(index_value >> 1) as usize];
            let update = if index_value & 1 == 1 {
                Update::State(take_state(reader, offer.candidate.offer_id, base).1)
            } else {
                let version = Revision(decode_distance(reader.take_integer(), base.0));
                Update::Fill { version, filled_quantity: reader.take_integer() }
            };
            offer.set_newest_state(update.apply_to(&offer.candidate.state));
            if let StateOperation::Put(put) = &mut offer.candidate.operation {
                put.has_other_body = head & HAS_OTHER_BODY != 0;
            }
        }
        let terms =
            if head & HAS_TERMS != 0 { PartialTerms::take_from(reader) } else { PartialTerms::default() };
        self.usual_count = reader.take_integer();
        Some((decision, terms))
    }
}
