//! The bytes of the leader's decisions. A candidate that commits against its validated states takes none.
//!
//! A *failure* is a candidate that takes no revision because of its decision. Most exceptions are failures. Their details stay
//! out of the order, which every sequencer and log server receives.
//!
//! ```text
//! exceptions = (count_and_flag [details])* count_and_flag       the usual commits, and whether a failure follows
//! failures   = details*
//! details    = head [offer_index | refusal] update* [terms]
//! update     = index_and_variant (version filled_quantity | state)
//! ```

use bytes::Bytes;
use folkring_book::{OfferId, Refusal, Revision, StateOperation};
use folkring_wire::order::Outcomes;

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

/// Builds the `exceptions` and `failures` of one batch after another.
#[derive(Default)]
pub struct OutcomeWriter {
    /// Since the last exception.
    usual_count: u64,
    has_exception: bool,
    values: ValueWriter,
    failures: ValueWriter,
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
        let is_failure =
            matches!(decision, Decision::Reject { .. } | Decision::Revalidate | Decision::Refuse(_));
        self.values.append_integers([std::mem::take(&mut self.usual_count) << 1 | u64::from(is_failure)]);
        let writer = if is_failure { &mut self.failures } else { &mut self.values };
        let (code, offer_index) = match decision {
            Decision::Commit => (COMMIT, None),
            Decision::Reject { offer_index } => (REJECT, Some(offer_index)),
            Decision::LogRejection { offer_index } => (LOG_REJECTION, Some(offer_index)),
            Decision::Expire { offer_index } => (EXPIRE, Some(offer_index)),
            Decision::Revalidate => (REVALIDATE, None),
            Decision::Refuse(refusal) => {
                writer.append_serialized(&refusal);
                (REFUSE, None)
            }
        };
        let has_terms = !exception.inherited_terms.is_empty();
        let head = code
            | (HAS_TERMS * u64::from(has_terms))
            | (HAS_OTHER_BODY * u64::from(exception.has_other_body))
            | (exception.updates.len() as u64) << UPDATE_COUNT_SHIFT;
        self.has_exception = true;
        writer.append_integers([head]);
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

    /// Returns the exceptions and the failures. Both are empty for a batch without candidates.
    pub fn take_bytes(&mut self) -> [Bytes; 2] {
        if std::mem::take(&mut self.has_exception) || self.usual_count > 0 {
            self.values.append_integers([std::mem::take(&mut self.usual_count) << 1]);
        }
        [&mut self.values, &mut self.failures].map(|writer| {
            let mut bytes = Vec::new();
            if !writer.is_empty() {
                writer.move_to(&mut bytes);
            }
            bytes.into()
        })
    }
}

pub(crate) struct OutcomeReader<'a> {
    base: Revision,
    usual_count: u64,
    /// Whether the candidate after those is a failure.
    is_failure_next: bool,
    values: ValueReader<'a>,
    /// `None` in an order.
    failures: Option<ValueReader<'a>>,
}

impl<'a> OutcomeReader<'a> {
    pub fn new(outcomes: &'a Outcomes) -> Self {
        let (base, values) = (outcomes.previous_revision, ValueReader::new(&outcomes.exceptions));
        let failures = (!outcomes.failures.is_empty()).then(|| ValueReader::new(&outcomes.failures));
        let mut reader = Self { base, usual_count: 0, is_failure_next: false, values, failures };
        reader.read_count_and_flag();
        reader
    }

    #[inline(always)]
    fn read_count_and_flag(&mut self) {
        let value = self.values.take_integer();
        (self.usual_count, self.is_failure_next) = (value >> 1, value & 1 == 1);
    }

    pub fn is_finished(&self) -> bool {
        self.usual_count == 0 && !self.is_failure_next
    }

    /// Passes the next candidate if it has committed against its validated states.
    #[inline(always)]
    pub fn try_skip_usual_commit(&mut self) -> bool {
        self.usual_count.checked_sub(1).map(|count| self.usual_count = count).is_some()
    }

    /// Applies the next candidate's updates to its `offers`. Returns `None` if it has committed against its validated states,
    /// and otherwise the decision with the inherited terms. Without the `failures`, each of them counts as `Revalidate`.
    #[inline(always)]
    pub fn take_exception(&mut self, offers: &mut [ResolvedOffer]) -> Option<(Decision, PartialTerms<'a>)> {
        if self.try_skip_usual_commit() {
            return None;
        }
        let reader = if self.is_failure_next { self.failures.as_mut() } else { Some(&mut self.values) };
        let details = match reader {
            Some(reader) => Self::take_details(reader, self.base, offers),
            None => (Decision::Revalidate, PartialTerms::default()),
        };
        self.read_count_and_flag();
        Some(details)
    }

    #[inline(always)]
    fn take_details(
        reader: &mut ValueReader<'a>,
        base: Revision,
        offers: &mut [ResolvedOffer],
    ) -> (Decision, PartialTerms<'a>) {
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
        (decision, terms)
    }
}
