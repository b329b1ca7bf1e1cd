//! The checks that a proxy sends to a partition, and their answers.
//!
//! Without the gateways' stale filter, these are most of a proxy's bytes. So a check has only what a cache reads, and an
//! answer omits what its check implies. See `journal/cache-partitions.md`.
//!
//! A check starts with 16 bits that hold its slot, its kind and `HAS_ARGUMENT`. Then comes an id's time or an offer's post
//! revision, and the argument. Times and revisions are differences from the previous ones.
//! An answer copies the bytes of the cache's row, because decoding and encoding its varints took half of a lookup.

use folkring_book::varint::{append_varints, take_varint, take_varint_if};
use folkring_book::wants::{EncodedWants, skip_wants, take_want};
use folkring_book::{Good, LegTerms, MemberId, OfferId, RequestKey, Revision, Slot, UnixMillis};
use folkring_wire::codec::{take_array, take_value};
use folkring_wire::reply_size::DEFAULT_WANT_LIMIT;
use folkring_wire::validation::{Answer, Check};

use crate::offers::LAST_LOOKUP_OFFSET;
use crate::offers::record::{skip_state, skip_varints_if, take_state};
use crate::{Cache, PREFETCH_GROUP_SIZE};

const KIND_MASK: u16 = 3 << 12;
const ID_CHECK: u16 = 0;
const LEG_CHECK: u16 = 1 << 12;
const OFFER_CHECK: u16 = 2 << 12;
/// No cache can answer it.
const OTHER_CHECK: u16 = 3 << 12;
/// An id's fingerprint, a leg's want index, or an offer's want limit beyond the default. It is absent if it is 0.
const HAS_ARGUMENT: u16 = 1 << 14;
/// The difference has eight bytes instead of four.
const HAS_LONG_DIFFERENCE: u16 = 1 << 15;

// The first byte of an answer.
const UNKNOWN: u8 = 0;
const ID_ABSENT: u8 = 1;
const TOO_MANY_WANTS: u8 = 2;
/// The state, the member, the good, and the want or else all terms and `closed_at`.
const FOUND: u8 = 3;
const LEG_WITHOUT_WANT: u8 = 4;
/// After the last answer, so that each field loads as one word.
const PADDING: [u8; 8] = [0; 8];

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
        let (kind, value, previous, argument) = match *check {
            Check::Leg { offer_id, want_index } => {
                (LEG_CHECK, offer_id.post_revision().0, &mut self.previous.post_revision, want_index)
            }
            Check::Offer(offer_id) => {
                let excess = want_limit.saturating_sub(DEFAULT_WANT_LIMIT) as u32;
                (OFFER_CHECK, offer_id.post_revision().0, &mut self.previous.post_revision, excess)
            }
            Check::Id(RequestKey { low, time_s: Some(time_s), .. }) => {
                (ID_CHECK, time_s, &mut self.previous.time_s, low as u32)
            }
            _ => return bytes.extend_from_slice(&(OTHER_CHECK | slot).to_le_bytes()),
        };
        let difference = value.wrapping_sub(std::mem::replace(previous, value)) as i64;
        let word = kind | slot | (u16::from(argument > 0) * HAS_ARGUMENT);
        if let Ok(difference) = i32::try_from(difference) {
            bytes.extend_from_slice(&word.to_le_bytes());
            bytes.extend_from_slice(&difference.to_le_bytes());
        } else {
            bytes.extend_from_slice(&(word | HAS_LONG_DIFFERENCE).to_le_bytes());
            bytes.extend_from_slice(&difference.to_le_bytes());
        }
        match kind {
            _ if argument == 0 => {}
            ID_CHECK => bytes.extend_from_slice(&argument.to_le_bytes()),
            _ => append_varints(bytes, [argument.into()]),
        }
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
        if kind == OTHER_CHECK {
            return Some((Check::Id(RequestKey { high: 0, low: 0, slot, time_s: None }), 0));
        }
        let difference = match word & HAS_LONG_DIFFERENCE {
            0 => i32::from_le_bytes(take_array(bytes)).into(),
            _ => i64::from_le_bytes(take_array(bytes)),
        };
        if kind == ID_CHECK {
            previous.time_s = previous.time_s.wrapping_add_signed(difference);
            let low = if word & HAS_ARGUMENT == 0 { 0 } else { u32::from_le_bytes(take_array(bytes)).into() };
            return Some((Check::Id(RequestKey { high: 0, low, slot, time_s: Some(previous.time_s) }), 0));
        }
        previous.post_revision = previous.post_revision.wrapping_add_signed(difference);
        let offer_id = OfferId::new(Revision(previous.post_revision), slot);
        let argument = if word & HAS_ARGUMENT == 0 { 0 } else { take_varint(bytes) };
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

/// Appends the part of `bytes` that precedes `rest`. A copy of fixed length needs no call and no branch on the length.
#[inline(always)]
fn append_prefix(answers: &mut Vec<u8>, bytes: &[u8], rest: &[u8]) {
    const COPIED_BYTES: usize = 32;
    let length = bytes.len() - rest.len();
    match bytes.first_chunk::<COPIED_BYTES>().filter(|_| length <= COPIED_BYTES) {
        Some(chunk) => {
            answers.extend_from_slice(chunk);
            answers.truncate(answers.len() - COPIED_BYTES + length);
        }
        None => answers.extend_from_slice(&bytes[..length]),
    }
}

/// `offer` starts with the encoded state, identity and wants.
#[inline(always)]
fn append_offer(
    answers: &mut Vec<u8>,
    check: &Check,
    want_limit: usize,
    offer: &[u8],
    closed_at: UnixMillis,
) {
    let rest = &mut { offer };
    skip_state(rest);
    skip_varints_if(rest, true);
    let labels = *rest;
    let label_length = take_varint(rest) as usize;
    *rest = &rest[label_length..];
    let mut wants = EncodedWants::new(rest);
    let want_count = wants.len() as u64;
    match *check {
        Check::Leg { want_index, .. } if u64::from(want_index) < want_count => {
            answers.push(FOUND);
            append_prefix(answers, offer, labels);
            if let (EncodedWants::Plain { bytes, .. }, 0) = (wants, want_index) {
                *rest = bytes;
                skip_varints_if(rest, true);
                skip_varints_if(rest, false);
                append_prefix(answers, bytes, rest);
            } else {
                let want = wants.nth(want_index as usize).expect("want_index is below want_count");
                append_varints(answers, [want.good.0.into(), want.limit_give, want.limit_receive]);
            }
        }
        Check::Leg { .. } => {
            answers.push(LEG_WITHOUT_WANT);
            append_prefix(answers, offer, labels);
        }
        _ if want_count > want_limit as u64 => append_varints(answers, [TOO_MANY_WANTS.into(), want_count]),
        _ => {
            answers.push(FOUND);
            skip_wants(rest);
            append_prefix(answers, offer, rest);
            append_varints(answers, [closed_at]);
        }
    }
}

/// Decodes the answer to `check` and advances `bytes` past it. Returns `None` if only a shard can answer it.
#[inline(always)]
pub fn take_answer(bytes: &mut &[u8], check: &Check) -> Option<Answer> {
    let has_want = match take_array(bytes) {
        [UNKNOWN] => return None,
        [ID_ABSENT] => return Some(Answer::IdAbsent),
        [TOO_MANY_WANTS] => return Some(Answer::TooManyWants { want_count: take_value(bytes) }),
        [kind] => kind == FOUND,
    };
    let state = take_state(bytes, get_offer_id(check).expect("only an offer has a state").post_revision());
    if let Check::Offer(_) = check {
        let (identity, wants, closed_at) = take_value(bytes);
        return Some(Answer::Offer { state, identity, wants, closed_at });
    }
    let (member_id, give_good) =
        (MemberId(take_varint_if(bytes, true)), Good(take_varint_if(bytes, true) as u32));
    let want = has_want.then(|| take_want(bytes));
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
                answers.extend_from_slice(&PADDING);
                return answers;
            }
            for (check, _) in &group {
                if let Check::Id(key) = check {
                    self.prefetch_id(*key);
                }
            }
            let offer_ids = group.iter().filter_map(|(check, _)| get_offer_id(check));
            let hints = self.offers.locate_offers(offer_ids, LAST_LOOKUP_OFFSET);
            let mut hints = hints.iter();
            for (check, want_limit) in &group {
                let is_known = match *check {
                    Check::Id(key) => self.is_id_absent(key).then(|| answers.push(ID_ABSENT)),
                    _ => (get_offer_id(check).zip(hints.next()))
                        .and_then(|(offer_id, hint)| self.find_offer(offer_id, hint))
                        .map(|(offer, closed_at)| {
                            append_offer(&mut answers, check, *want_limit, offer, closed_at)
                        }),
                };
                if is_known.is_none() {
                    answers.push(UNKNOWN);
                    counts.unknown_count += 1;
                }
            }
            counts.check_count += group.len() as u64;
            group.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::ALL_SLOTS;
    use crate::offers::Hint;
    use folkring_book::{OfferIdentity, OfferState, OfferStatus, Want, Wants};
    use folkring_test_support::build_context;
    use folkring_wire::Role;
    use folkring_wire::codec::encode_value;
    use folkring_wire::validation::CachePage;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn draw_value(random: &mut StdRng, bit_count: u32) -> u64 {
        (random.random::<u64>() >> random.random_range(64 - bit_count..64)) * random.random_range(0..2)
    }

    /// The cache gets the offers of most checks.
    fn draw_check(random: &mut StdRng, cache: &mut Cache) -> Check {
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
        let identity = OfferIdentity {
            member_id,
            give_good: good,
            offer_key: "k".repeat(random.random_range(0..3)).as_str().into(),
            ..Default::default()
        };
        if random.random_bool(0.9) {
            let wants =
                (0..random.random_range(1..100)).map(|index| Want { good: Good(index * index), ..want });
            let terms = match random.random_bool(0.5) {
                true => encode_value(&(identity, Vec::from_iter(wants))),
                false => encode_value(&(identity, Wants::from_iter(wants))),
            };
            cache.offers.insert_offer(offer_id, Hint::NONE, &state, &terms);
        }
        let time_s = random.random_bool(0.9).then(|| draw_value(random, 48));
        let low = time_s.map_or(0, |_| draw_value(random, 32));
        match random.random_range(0..3) {
            0 => Check::Id(RequestKey { high: 0, low, slot: offer_id.slot(), time_s }),
            1 => Check::Leg { offer_id, want_index: draw_value(random, 8) as u32 },
            _ => Check::Offer(offer_id),
        }
    }

    #[test]
    fn encoded_answers_equal_those_of_the_cache() {
        let (random, want_limit) = (&mut StdRng::seed_from_u64(1), 2 * DEFAULT_WANT_LIMIT);
        let context = build_context(Role::Proxy, Default::default());
        let mut cache = Cache::new(ALL_SLOTS, Default::default(), context.map(), &context.settings, 64 << 20);
        let served_slots = (0..100).map(Slot).collect();
        cache.ids.add_earlier_ids(&CachePage { served_slots, ..Default::default() }, &ALL_SLOTS);
        let checks = Vec::from_iter((0..5_000).map(|_| draw_check(random, &mut cache)));
        let mut writer = CheckWriter::default();
        checks.iter().for_each(|check| writer.append_check(check, want_limit));
        let (encoded, counts) = (writer.into_bytes(), &mut LookupCounts::default());
        assert!(decode_checks(&encoded).map(|(check, _)| check).eq(checks.iter().copied()));
        let answers = cache.answer_checks(&encoded, counts);
        let rest = &mut &answers[..];
        for check in &checks {
            let expected = cache.answer_check(*check).map(|answer| match answer.count_wants() {
                want_count if want_count > want_limit => {
                    Answer::TooManyWants { want_count: want_count as u16 }
                }
                _ => answer,
            });
            assert_eq!(take_answer(rest, check), expected);
        }
        assert_eq!(*rest, PADDING);
        assert!((500..2_500).contains(&counts.unknown_count), "{}", counts.unknown_count);
    }
}
