//! The checks that a proxy sends to a partition, and their answers.
//!
//! Without the gateways' stale filter, these are most of a proxy's bytes. So a check has only what a cache reads, and an
//! answer omits what its check implies. See `journal/cache-partitions.md`.
//!
//! A check starts with 16 bits that hold its slot, its kind and `HAS_ARGUMENT`. An id then has its fingerprint and its time,
//! and an offer its post's revision and the argument. Times and revisions are differences from the previous ones.

use folkring_book::store::take_want;
use folkring_book::varint::{append_varint_if, take_varint_if};
use folkring_book::{
    Good, LegTerms, MemberId, OfferId, OfferState, OfferStatus, RequestKey, Revision, Slot,
    append_constraints,
};
use folkring_wire::codec::{
    append_delta, append_value, append_varints, take_array, take_constraints, take_delta, take_value,
};
use folkring_wire::reply_size::DEFAULT_WANT_LIMIT;
use folkring_wire::validation::{Answer, Check};

use crate::{Cache, PREFETCH_GROUP_SIZE};

const KIND_MASK: u16 = 3 << 12;
const ID_CHECK: u16 = 0;
const LEG_CHECK: u16 = 1 << 12;
const OFFER_CHECK: u16 = 2 << 12;
/// No cache can answer it.
const OTHER_CHECK: u16 = 3 << 12;
/// A leg's want index is not 0, or an offer's want limit is not the default.
const HAS_ARGUMENT: u16 = 1 << 14;

// The first byte of an answer. With `HAS_STATE`, it also has the status and the further flags.
const UNKNOWN: u8 = 0;
const ID_ABSENT: u8 = 1;
const TOO_MANY_WANTS: u8 = 2;
const HAS_STATE: u8 = 0x80;
const STATUS_MASK: u8 = 3;
const IS_CHANGED: u8 = 4;
const HAS_CONSTRAINTS: u8 = 8;
const HAS_WANT: u8 = 16;

/// The bases of the differences.
#[derive(Default)]
struct PreviousValues {
    time_s: u64,
    post_revision: u64,
}

#[derive(Default)]
pub struct CheckWriter {
    bytes: Vec<u8>,
    previous: PreviousValues,
}

impl CheckWriter {
    #[inline]
    pub fn append_check(&mut self, check: &Check, want_limit: usize) {
        let (bytes, slot) = (&mut self.bytes, check.slot().0);
        let (kind, offer_id, argument) = match *check {
            Check::Leg { offer_id, want_index } => (LEG_CHECK, offer_id, u64::from(want_index)),
            Check::Offer(offer_id) => {
                (OFFER_CHECK, offer_id, want_limit.saturating_sub(DEFAULT_WANT_LIMIT) as u64)
            }
            Check::Id(RequestKey { low, time_s: Some(time_s), .. }) => {
                bytes.extend_from_slice(&(ID_CHECK | slot).to_le_bytes());
                bytes.extend_from_slice(&(low as u32).to_le_bytes());
                return append_delta(bytes, time_s, std::mem::replace(&mut self.previous.time_s, time_s));
            }
            _ => return bytes.extend_from_slice(&(OTHER_CHECK | slot).to_le_bytes()),
        };
        bytes.extend_from_slice(&(kind | slot | (u16::from(argument > 0) * HAS_ARGUMENT)).to_le_bytes());
        let revision = offer_id.post_revision().0;
        append_delta(bytes, revision, std::mem::replace(&mut self.previous.post_revision, revision));
        append_varint_if(bytes, argument > 0, argument);
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }
}

/// Yields each check with its want limit. An id has only the bits that a cache reads, and any other check becomes an id
/// without a time.
#[inline(always)]
fn decode_checks(mut bytes: &[u8]) -> impl Iterator<Item = (Check, usize)> {
    let mut previous = PreviousValues::default();
    std::iter::from_fn(move || {
        let bytes = &mut bytes;
        let word = u16::from_le_bytes((!bytes.is_empty()).then(|| take_array(bytes))?);
        let (kind, slot) = (word & KIND_MASK, Slot::from_hash(word.into()));
        if matches!(kind, ID_CHECK | OTHER_CHECK) {
            let mut key = RequestKey { high: 0, low: 0, slot, time_s: None };
            if kind == ID_CHECK {
                key.low = u32::from_le_bytes(take_array(bytes)).into();
                previous.time_s = take_delta(bytes, previous.time_s);
                key.time_s = Some(previous.time_s);
            }
            return Some((Check::Id(key), DEFAULT_WANT_LIMIT));
        }
        previous.post_revision = take_delta(bytes, previous.post_revision);
        let offer_id = OfferId::new(Revision(previous.post_revision), slot);
        let argument = take_varint_if(bytes, word & HAS_ARGUMENT != 0);
        Some(match kind {
            LEG_CHECK => (Check::Leg { offer_id, want_index: argument as u32 }, DEFAULT_WANT_LIMIT),
            _ => (Check::Offer(offer_id), DEFAULT_WANT_LIMIT + argument as usize),
        })
    })
}

#[inline(always)]
fn get_offer_id(check: &Check) -> Option<OfferId> {
    if let Check::Leg { offer_id, .. } | Check::Offer(offer_id) = *check { Some(offer_id) } else { None }
}

#[inline(always)]
fn append_state(bytes: &mut Vec<u8>, flags: u8, offer_id: OfferId, state: &OfferState) {
    let post_revision = offer_id.post_revision();
    let is_changed = state.version != post_revision || state.filled_quantity != 0;
    let has_constraints = state.lot_size | state.minimum_fill != 0 || state.expires_at.is_some();
    let flags = flags | (u8::from(is_changed) * IS_CHANGED) | (u8::from(has_constraints) * HAS_CONSTRAINTS);
    bytes.push(HAS_STATE | flags | state.status as u8);
    let ages = [state.version.0 - state.terms_version.0, state.terms_version.0 - post_revision.0];
    [ages[0], ages[1], state.filled_quantity]
        .into_iter()
        .for_each(|value| append_varint_if(bytes, is_changed, value));
    append_varints(bytes, [state.quantity]);
    if has_constraints {
        append_constraints(bytes, state.lot_size, state.minimum_fill, state.expires_at);
    }
}

#[inline(always)]
fn take_state(bytes: &mut &[u8], flags: u8, offer_id: OfferId) -> OfferState {
    let mut take_change = || take_varint_if(bytes, flags & IS_CHANGED != 0);
    let (version_age, terms_age, filled_quantity) = (take_change(), take_change(), take_change());
    let quantity = take_varint_if(bytes, true);
    let (lot_size, minimum_fill, expires_at) =
        if flags & HAS_CONSTRAINTS == 0 { (0, 0, None) } else { take_constraints(bytes) };
    let terms_version = Revision(offer_id.post_revision().0 + terms_age);
    let (version, status) =
        (Revision(terms_version.0 + version_age), OfferStatus::ALL[usize::from(flags & STATUS_MASK)]);
    OfferState {
        version,
        terms_version,
        quantity,
        filled_quantity,
        lot_size,
        minimum_fill,
        expires_at,
        status,
    }
}

#[inline(always)]
fn append_answer(bytes: &mut Vec<u8>, check: &Check, want_limit: usize, answer: &Option<Answer>) {
    match (answer, get_offer_id(check)) {
        (Some(Answer::IdAbsent), _) => bytes.push(ID_ABSENT),
        (Some(Answer::Leg { state, terms }), Some(offer_id)) => {
            append_state(bytes, u8::from(terms.want.is_some()) * HAS_WANT, offer_id, state);
            append_varints(bytes, [terms.member_id.0, terms.give_good.0.into()]);
            if let Some(want) = terms.want {
                append_varints(bytes, [want.good.0.into(), want.limit_give, want.limit_receive]);
            }
        }
        (Some(Answer::Offer { wants, .. }), _) if wants.len() > want_limit => {
            append_varints(bytes, [TOO_MANY_WANTS.into(), wants.len() as u64])
        }
        (Some(Answer::Offer { state, identity, wants, closed_at }), Some(offer_id)) => {
            append_state(bytes, 0, offer_id, state);
            append_value(bytes, &(identity, wants, closed_at));
        }
        _ => bytes.push(UNKNOWN),
    }
}

/// Decodes the answer to `check` and advances `bytes` past it. Returns `None` if only a shard can answer it.
#[inline(always)]
pub fn take_answer(bytes: &mut &[u8], check: &Check) -> Option<Answer> {
    let flags = match take_array(bytes) {
        [UNKNOWN] => return None,
        [ID_ABSENT] => return Some(Answer::IdAbsent),
        [TOO_MANY_WANTS] => return Some(Answer::TooManyWants { want_count: take_value(bytes) }),
        [flags] => flags,
    };
    let state = take_state(bytes, flags, get_offer_id(check).expect("only an offer has a state"));
    if let Check::Offer(_) = check {
        let (identity, wants, closed_at) = take_value(bytes);
        return Some(Answer::Offer { state, identity, wants, closed_at });
    }
    let (member_id, give_good) =
        (MemberId(take_varint_if(bytes, true)), Good(take_varint_if(bytes, true) as u32));
    let want = (flags & HAS_WANT != 0).then(|| take_want(bytes));
    Some(Answer::Leg { state, terms: LegTerms { member_id, give_good, want } })
}

#[derive(Default)]
pub struct LookupCounts {
    pub check_count: u64,
    pub unknown_count: u64,
    /// Of the checks and the answers.
    pub byte_count: u64,
}

impl Cache {
    /// Answers the bytes of a [`CheckWriter`] with those for [`take_answer`].
    pub fn answer_checks(&self, checks: &[u8], counts: &mut LookupCounts) -> Vec<u8> {
        let mut answers = Vec::with_capacity(4 * checks.len());
        let (mut remaining, mut group) = (decode_checks(checks), Vec::with_capacity(PREFETCH_GROUP_SIZE));
        loop {
            group.extend(remaining.by_ref().take(PREFETCH_GROUP_SIZE));
            if group.is_empty() {
                counts.byte_count += (checks.len() + answers.len()) as u64;
                return answers;
            }
            for (check, _) in &group {
                if let Check::Id(key) = check {
                    self.prefetch_id(*key);
                }
            }
            self.prefetch_offers(group.iter().filter_map(|(check, _)| get_offer_id(check)));
            counts.check_count += group.len() as u64;
            for (check, want_limit) in group.drain(..) {
                let answer = self.answer_check(check);
                append_answer(&mut answers, &check, want_limit, &answer);
                counts.unknown_count += u64::from(answer.is_none());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use folkring_book::{OfferIdentity, Want};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn draw_value(random: &mut StdRng, bit_count: u32) -> u64 {
        (random.random::<u64>() >> random.random_range(64 - bit_count..64)) * random.random_range(0..2)
    }

    fn draw_lookup(random: &mut StdRng) -> (Check, Answer) {
        let offer_id = OfferId(draw_value(random, 64));
        let terms_version = Revision(offer_id.post_revision().0 + draw_value(random, 50));
        let state = OfferState {
            version: Revision(terms_version.0 + draw_value(random, 50)),
            terms_version,
            quantity: draw_value(random, 64),
            filled_quantity: draw_value(random, 64),
            lot_size: draw_value(random, 64),
            minimum_fill: draw_value(random, 64),
            expires_at: Some(draw_value(random, 64)).filter(|&time| time > 0),
            status: OfferStatus::ALL[random.random_range(0..4)],
        };
        let (member_id, good) = (MemberId(draw_value(random, 64)), Good(draw_value(random, 32) as u32));
        let want = Want { good, limit_give: draw_value(random, 64), limit_receive: draw_value(random, 64) };
        match random.random_range(0..3) {
            0 => {
                let (low, time_s) = (draw_value(random, 32), Some(draw_value(random, 48)));
                (Check::Id(RequestKey { high: 0, low, slot: offer_id.slot(), time_s }), Answer::IdAbsent)
            }
            1 => {
                let terms =
                    LegTerms { member_id, give_good: good, want: random.random_bool(0.8).then_some(want) };
                (
                    Check::Leg { offer_id, want_index: draw_value(random, 32) as u32 },
                    Answer::Leg { state, terms },
                )
            }
            _ => {
                let identity = OfferIdentity { member_id, offer_key: "key".into(), ..Default::default() };
                let (wants, closed_at) =
                    (vec![want; random.random_range(1..100)].into(), draw_value(random, 48));
                (Check::Offer(offer_id), Answer::Offer { state, identity, wants, closed_at })
            }
        }
    }

    #[test]
    fn checks_and_answers_survive_their_encoding() {
        let (random, want_limit) = (&mut StdRng::seed_from_u64(1), 2 * DEFAULT_WANT_LIMIT);
        let mut lookups = Vec::from_iter((0..5_000).map(|_| draw_lookup(random)));
        let text_id = RequestKey { high: 0, low: 0, slot: Slot(9), time_s: None };
        lookups.push((Check::Id(text_id), Answer::IdAbsent));
        let (mut writer, mut answers, mut expected) = (CheckWriter::default(), Vec::new(), Vec::new());
        lookups.iter().for_each(|(check, _)| writer.append_check(check, want_limit));
        let checks = writer.into_bytes();
        for ((check, limit), (expected_check, answer)) in decode_checks(&checks).zip(&lookups) {
            assert_eq!(check, *expected_check);
            let (want_count, answer) =
                (answer.count_wants(), random.random_bool(0.9).then(|| answer.clone()));
            append_answer(&mut answers, &check, limit, &answer);
            let too_many_wants = Answer::TooManyWants { want_count: want_count as u16 };
            expected.push(answer.map(|answer| if want_count > want_limit { too_many_wants } else { answer }));
        }
        assert_eq!(expected.len(), lookups.len());
        let rest = &mut &answers[..];
        assert!(lookups.iter().map(|(check, _)| take_answer(rest, check)).eq(expected) && rest.is_empty());
    }
}
