//! An offer's alternatives, and their encoding in the log, the caches, the replicas and their files.
//!
//! ```text
//! wants  = count (good limit_give limit_receive)*                           plain
//!        | PACKED_MARKER byte_count count (minimum width){3} bits           packed
//! ```
//!
//! A barter offer has about 20 wants, usually with equal limits. The packed form has a column for each field, which stores
//! the distances from its minimum in `width` bits. So an equal limit takes no bit, and a leg reads its want without skipping
//! the earlier ones. Storage formats before 5 have only the plain form.
//!
//! State hashes cover the encoded bytes. A replica therefore keeps the form that the log has, and never encodes stored wants
//! again. See `journal/packed-wants.md`.

use std::ops::{Deref, DerefMut};

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::limits::MAX_WANT_COUNT;
use crate::varint::{append_varints, take_varint};
use crate::{Good, Want};

/// The largest varint of two bytes.
const PACKED_MARKER: u64 = (1 << 14) - 1;
const _: () = assert!((MAX_WANT_COUNT as u64) < PACKED_MARKER);
/// Fewer wants rarely gain from packing.
const MIN_PACKED_COUNT: usize = 3;
const FIELD_COUNT: usize = 3;
/// A want takes at least one byte, so that a limit on encoded bytes also bounds the decoded wants.
const MIN_WIDTHS: [u32; FIELD_COUNT] = [8, 0, 0];

type WantList = SmallVec<[Want; 1]>;

/// Serde writes the smaller form, and reads both.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Wants(WantList);

impl Wants {
    pub fn new() -> Self {
        Self::default()
    }

    #[inline]
    pub fn from_buf(wants: [Want; 1]) -> Self {
        Self(WantList::from_buf(wants))
    }

    #[inline]
    pub fn from_vec(wants: Vec<Want>) -> Self {
        Self(WantList::from_vec(wants))
    }
}

impl Deref for Wants {
    type Target = WantList;

    #[inline]
    fn deref(&self) -> &WantList {
        &self.0
    }
}

impl DerefMut for Wants {
    #[inline]
    fn deref_mut(&mut self) -> &mut WantList {
        &mut self.0
    }
}

impl<T: Into<WantList>> From<T> for Wants {
    #[inline]
    fn from(wants: T) -> Self {
        Self(wants.into())
    }
}

impl FromIterator<Want> for Wants {
    #[inline]
    fn from_iter<T: IntoIterator<Item = Want>>(wants: T) -> Self {
        Self(wants.into_iter().collect())
    }
}

impl<'a> IntoIterator for &'a Wants {
    type Item = &'a Want;
    type IntoIter = std::slice::Iter<'a, Want>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.iter()
    }
}

impl<'a> IntoIterator for &'a mut Wants {
    type Item = &'a mut Want;
    type IntoIter = std::slice::IterMut<'a, Want>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.iter_mut()
    }
}

impl IntoIterator for Wants {
    type Item = Want;
    type IntoIter = smallvec::IntoIter<[Want; 1]>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

/// For `#[serde(with)]` in requests, because stored body hashes cover the plain form.
pub(crate) mod plain_form {
    use super::*;

    pub fn serialize<S: Serializer>(wants: &Wants, serializer: S) -> Result<S::Ok, S::Error> {
        wants.0.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Wants, D::Error> {
        WantList::deserialize(deserializer).map(Wants)
    }
}

/// Like [`plain_form`], for an `Option`.
pub(crate) mod optional_plain_form {
    use super::*;

    pub fn serialize<S: Serializer>(wants: &Option<Wants>, serializer: S) -> Result<S::Ok, S::Error> {
        wants.as_deref().serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Wants>, D::Error> {
        Ok(Option::deserialize(deserializer)?.map(Wants))
    }
}

#[inline(always)]
fn list_fields(want: &Want) -> [u64; FIELD_COUNT] {
    [want.good.0.into(), want.limit_give, want.limit_receive]
}

#[inline(always)]
fn build_want([good, limit_give, limit_receive]: [u64; FIELD_COUNT]) -> Want {
    Want { good: Good(good as u32), limit_give, limit_receive }
}

/// Returns the packed form from `count` on, or `None` unless it is smaller than the plain form.
fn pack_wants(wants: &[Want]) -> Option<Vec<u8>> {
    let (mut minimums, mut maximums, mut plain_bytes) = ([u64::MAX; FIELD_COUNT], [0; FIELD_COUNT], 0);
    for fields in wants.iter().map(list_fields) {
        for (index, value) in fields.into_iter().enumerate() {
            (minimums[index], maximums[index]) = (minimums[index].min(value), maximums[index].max(value));
            plain_bytes += (value | 1).ilog2() as usize / 7 + 1;
        }
    }
    let widths: [u32; FIELD_COUNT] = std::array::from_fn(|index| {
        (u64::BITS - (maximums[index] - minimums[index]).leading_zeros()).max(MIN_WIDTHS[index])
    });
    let mut bytes = Vec::with_capacity(plain_bytes + 16);
    append_varints(&mut bytes, [wants.len() as u64]);
    append_varints(&mut bytes, (0..FIELD_COUNT).flat_map(|index| [minimums[index], widths[index].into()]));
    let byte_count = bytes.len() + (wants.len() * widths.iter().sum::<u32>() as usize).div_ceil(8);
    // The marker and `byte_count` take at most four bytes, and the plain count at least one.
    if byte_count + 3 >= plain_bytes {
        return None;
    }
    let (mut bits, mut bit_count) = (0_u128, 0);
    for index in (0..FIELD_COUNT).filter(|&index| widths[index] > 0) {
        for want in wants {
            bits |= u128::from(list_fields(want)[index] - minimums[index]) << bit_count;
            bit_count += widths[index];
            if bit_count >= u64::BITS {
                bytes.extend_from_slice(&(bits as u64).to_le_bytes());
                (bits, bit_count) = (bits >> u64::BITS, bit_count - u64::BITS);
            }
        }
    }
    bytes.extend_from_slice(&(bits as u64).to_le_bytes());
    bytes.truncate(byte_count);
    Some(bytes)
}

struct ByteString<'a>(&'a [u8]);

impl Serialize for ByteString<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

impl Serialize for Wants {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let may_pack = self.len() >= MIN_PACKED_COUNT && !serializer.is_human_readable();
        let Some(bytes) = may_pack.then(|| pack_wants(self)).flatten() else {
            return self.0.serialize(serializer);
        };
        let mut elements = serializer.serialize_tuple(2)?;
        elements.serialize_element(&PACKED_MARKER)?;
        elements.serialize_element(&ByteString(&bytes))?;
        elements.end()
    }
}

struct WantsVisitor;

impl<'de> Visitor<'de> for WantsVisitor {
    type Value = Wants;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("plain or packed wants")
    }

    #[inline]
    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Wants, A::Error> {
        let report_end = || Error::custom("the wants are truncated");
        let count: u64 = elements.next_element()?.ok_or_else(report_end)?;
        if count == PACKED_MARKER {
            let columns = PackedWants::validate(elements.next_element()?.ok_or_else(report_end)?);
            return Ok(EncodedWants::Packed(columns.ok_or_else(report_end)?).collect());
        }
        let mut wants = WantList::with_capacity(count.min(MAX_WANT_COUNT as u64) as usize);
        for _ in 0..count {
            wants.push(elements.next_element()?.ok_or_else(report_end)?);
        }
        Ok(Wants(wants))
    }
}

impl<'de> Deserialize<'de> for Wants {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => plain_form::deserialize(deserializer),
            // Postcard writes no length for a tuple, so the visitor decides where it ends.
            false => deserializer.deserialize_tuple(usize::MAX, WantsVisitor),
        }
    }
}

/// Decodes one want of the plain form and advances `bytes` past it.
#[inline(always)]
pub fn take_want(bytes: &mut &[u8]) -> Want {
    build_want([take_varint(bytes), take_varint(bytes), take_varint(bytes)])
}

/// Skips whole words by counting the last bytes of varints, because an offer can have 1,024 wants.
#[inline(always)]
fn skip_plain_wants(bytes: &mut &[u8], want_count: usize) {
    let mut varint_count = FIELD_COUNT * want_count;
    while varint_count > 8
        && let Some((word, rest)) = bytes.split_first_chunk()
    {
        varint_count -= (!u64::from_le_bytes(*word) & 0x8080_8080_8080_8080).count_ones() as usize;
        *bytes = rest;
    }
    for _ in 0..varint_count {
        take_varint(bytes);
    }
}

/// Advances `bytes` past the encoded [`Wants`] with which it starts.
#[inline(always)]
pub fn skip_wants(bytes: &mut &[u8]) {
    match take_varint(bytes) {
        PACKED_MARKER => {
            let byte_count = take_varint(bytes) as usize;
            *bytes = &bytes[byte_count..];
        }
        count => skip_plain_wants(bytes, count as usize),
    }
}

#[derive(Clone, Copy, Debug)]
pub struct PackedWants<'a> {
    next_index: usize,
    count: usize,
    minimums: [u64; FIELD_COUNT],
    widths: [u8; FIELD_COUNT],
    bits: &'a [u8],
}

impl<'a> PackedWants<'a> {
    /// `bytes` starts with `count`, and is trusted.
    fn new(mut bytes: &'a [u8]) -> Self {
        let count = take_varint(&mut bytes) as usize;
        let columns = [(); FIELD_COUNT].map(|()| (take_varint(&mut bytes), take_varint(&mut bytes) as u8));
        let (minimums, widths) = (columns.map(|column| column.0), columns.map(|column| column.1));
        Self { next_index: 0, count, minimums, widths, bits: bytes }
    }

    /// Like [`Self::new`], but returns `None` unless `bytes` has every want.
    fn validate(bytes: &'a [u8]) -> Option<Self> {
        let ((count, columns), bits): ((u32, [(u64, u32); FIELD_COUNT]), _) =
            postcard::take_from_bytes(bytes).ok()?;
        let mut widths = columns.iter().zip(MIN_WIDTHS).map(|(column, min_width)| (column.1, min_width));
        let row_bits = widths.try_fold(0, |sum, (width, min_width)| {
            (min_width..=u64::BITS).contains(&width).then(|| sum + u64::from(width))
        })?;
        ((u64::from(count) * row_bits).div_ceil(8) == bits.len() as u64).then(|| Self::new(bytes))
    }

    #[inline(always)]
    fn read_want(&self, index: usize) -> Want {
        let mut column_offset = 0;
        build_want(std::array::from_fn(|field_index| {
            let (minimum, width) = (self.minimums[field_index], usize::from(self.widths[field_index]));
            if width == 0 {
                return minimum;
            }
            let offset = column_offset + index * width;
            column_offset += self.count * width;
            let bytes = &self.bits[offset / 8..];
            let word = match bytes.first_chunk() {
                Some(chunk) => u128::from_le_bytes(*chunk),
                None => (bytes.iter().take((offset % 8 + width).div_ceil(8)).rev())
                    .fold(0, |word, &byte| word << 8 | u128::from(byte)),
            };
            minimum.wrapping_add((word >> (offset % 8)) as u64 & u64::MAX >> (64 - width))
        }))
    }
}

/// Iterates over trusted, encoded [`Wants`]. [`Iterator::nth`] decodes only the want that it returns.
#[derive(Clone, Copy, Debug)]
pub enum EncodedWants<'a> {
    /// `bytes` starts with the next want.
    Plain {
        count: usize,
        bytes: &'a [u8],
    },
    Packed(PackedWants<'a>),
}

impl<'a> EncodedWants<'a> {
    /// `bytes` may continue after the wants.
    #[inline(always)]
    pub fn new(mut bytes: &'a [u8]) -> Self {
        match take_varint(&mut bytes) {
            PACKED_MARKER => {
                take_varint(&mut bytes);
                Self::Packed(PackedWants::new(bytes))
            }
            count => Self::Plain { count: count as usize, bytes },
        }
    }
}

impl Iterator for EncodedWants<'_> {
    type Item = Want;

    #[inline(always)]
    fn next(&mut self) -> Option<Want> {
        self.nth(0)
    }

    #[inline(always)]
    fn nth(&mut self, skipped_count: usize) -> Option<Want> {
        match self {
            Self::Plain { count, bytes } if skipped_count < *count => {
                skip_plain_wants(bytes, skipped_count);
                *count -= skipped_count + 1;
                Some(take_want(bytes))
            }
            Self::Packed(columns) if skipped_count < columns.count - columns.next_index => {
                columns.next_index += skipped_count + 1;
                Some(columns.read_want(columns.next_index - 1))
            }
            _ => {
                *self = Self::Plain { count: 0, bytes: &[] };
                None
            }
        }
    }

    #[inline(always)]
    fn size_hint(&self) -> (usize, Option<usize>) {
        let count = match self {
            Self::Plain { count, .. } => *count,
            Self::Packed(columns) => columns.count - columns.next_index,
        };
        (count, Some(count))
    }
}

impl ExactSizeIterator for EncodedWants<'_> {}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{Edit, OfferTerms, Operation};

    fn build_barter_wants(want_count: u32) -> Wants {
        (0..want_count).map(|index| build_want([u64::from(index * 7_919 % 1_000), 1, 1])).collect()
    }

    #[test]
    fn both_forms_decode_to_the_same_wants() {
        let (random, mut packed_count) = (&mut ChaCha8Rng::seed_from_u64(1), 0);
        for _ in 0..2_000 {
            let max_count = if random.random_bool(0.02) { MAX_WANT_COUNT } else { 30 };
            let columns = [32, 64, 64].map(|bit_count: u32| {
                let mask = u64::MAX.unbounded_shr(64 - random.random_range(0..=bit_count));
                (random.random::<u64>() >> random.random_range(64 - bit_count..64) & !mask, mask)
            });
            let wants: Wants = (0..random.random_range(0..=max_count))
                .map(|_| build_want(columns.map(|(base, mask)| base | random.random::<u64>() & mask)))
                .collect();
            let forms = [postcard::to_stdvec(&wants).unwrap(), postcard::to_stdvec(&wants.0).unwrap()];
            assert!((wants.len()..=forms[1].len()).contains(&forms[0].len()), "{wants:?}");
            packed_count += usize::from(forms[0] != forms[1]);
            for (form, suffix) in forms.iter().flat_map(|form| [(form, &[][..]), (form, &[255; 20])]) {
                let bytes = [form, suffix].concat();
                assert_eq!(postcard::take_from_bytes(&bytes), Ok((wants.clone(), suffix)));
                assert_eq!(EncodedWants::new(&bytes).len(), wants.len());
                assert_eq!(EncodedWants::new(&bytes).collect::<Wants>(), wants);
                for index in (0..=wants.len()).step_by(1 + wants.len() / 20) {
                    assert_eq!(EncodedWants::new(&bytes).nth(index).as_ref(), wants.get(index));
                }
                let mut rest = &bytes[..];
                skip_wants(&mut rest);
                assert_eq!(rest, suffix);
            }
        }
        assert!((1_000..1_900).contains(&packed_count), "{packed_count}");
    }

    #[test]
    fn equal_limits_take_no_bits() {
        assert_eq!(postcard::to_stdvec(&build_barter_wants(20)).unwrap().len(), 10 + 20 * 10 / 8);
    }

    #[test]
    fn damaged_packed_wants_are_an_error_or_other_wants() {
        let bytes = postcard::to_stdvec(&build_barter_wants(20)).unwrap();
        for index in 0..bytes.len() {
            assert!(postcard::from_bytes::<Wants>(&bytes[..index]).is_err());
            for value in 0..=u8::MAX {
                let mut damaged = bytes.clone();
                damaged[index] = value;
                let want_count = postcard::from_bytes::<Wants>(&damaged).map_or(0, |wants| wants.len());
                assert!(want_count <= bytes.len());
            }
        }
    }

    /// A retry after an upgrade must have the body hash that the earlier release stored.
    #[test]
    fn requests_keep_the_plain_form() {
        let wants = build_barter_wants(20);
        let plain = postcard::to_stdvec(&wants.0).unwrap();
        let edit = Edit { wants: Some(wants.clone()), ..Edit::default() };
        for operation in [
            Operation::Post(OfferTerms { wants, ..OfferTerms::default() }),
            Operation::Edit { member_id: Default::default(), offer_id: Default::default(), edit },
        ] {
            let bytes = postcard::to_stdvec(&operation).unwrap();
            assert!(bytes.windows(plain.len()).any(|window| window == plain));
            assert_eq!(postcard::from_bytes(&bytes), Ok(operation));
        }
    }
}
