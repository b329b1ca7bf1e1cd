//! The newest version of each offer in one slot.
//!
//! Offer ids ascend within a slot, so appending keeps the records sorted for scans. They are divided into
//! segments that each have their own hash index, so no rehash or compaction touches more than one
//! segment's records. A lookup reads one index entry, one block address and one record. A member's offers are found by
//! scanning one tag byte per record.

use smallvec::SmallVec;

use super::blocks::{RecordList, prefetch_address, prefetch_value};
use super::{OfferRecord, PREFETCH_GROUP_SIZE};
use crate::{MemberId, OfferId};

/// An index entry is a fingerprint above a record index, or `EMPTY_ENTRY`.
const RECORD_INDEX_MASK: u16 = 0x3ff;
const EMPTY_ENTRY: u16 = u16::MAX;
const MAX_RECORD_COUNT: usize = RECORD_INDEX_MASK as usize;

/// Blocks are too short for the processor to detect a scan.
const SCAN_PREFETCH_DISTANCE: usize = 16;

/// A tag is `REMOVED_TAG` or a non-zero 7-bit hash of the member, with `CLOSED_FLAG` for a closed offer.
const REMOVED_TAG: u8 = 0;
const CLOSED_FLAG: u8 = 0x80;

#[inline]
fn mix_bits(value: u64) -> u64 {
    let product = u128::from(value) * 0x9e37_79b9_7f4a_7c15;
    (product >> 64) as u64 ^ (product as u64).rotate_right(44)
}

fn compute_tag(member_id: MemberId) -> u8 {
    (mix_bits(member_id.0) % 127) as u8 + 1
}

#[derive(Debug, Default)]
struct Segment {
    /// Linear probing, at most half full.
    index: Box<[u16]>,
    records: RecordList,
    tags: Vec<u8>,
    removed_count: usize,
}

impl Segment {
    /// Returns the first bucket to probe, before masking, and the fingerprint.
    #[inline]
    fn hash_id(offer_id: OfferId) -> (usize, u16) {
        let hash = mix_bits(offer_id.0);
        (hash as usize, (hash >> 2) as u16 & !RECORD_INDEX_MASK)
    }

    /// Returns the first record index that has the fingerprint of `offer_id` and satisfies `is_match`.
    #[inline]
    fn probe_index(&self, offer_id: OfferId, is_match: impl Fn(usize) -> bool) -> Option<usize> {
        let (mut bucket, fingerprint) = Self::hash_id(offer_id);
        loop {
            let entry = self.index[bucket & (self.index.len() - 1)];
            if entry == EMPTY_ENTRY {
                return None;
            }
            let record_index = usize::from(entry & RECORD_INDEX_MASK);
            if entry & !RECORD_INDEX_MASK == fingerprint && is_match(record_index) {
                return Some(record_index);
            }
            bucket = bucket.wrapping_add(1);
        }
    }

    /// Also finds a removed record until the next compaction. It is closed, so it is still accurate.
    #[inline]
    fn find_record(&self, offer_id: OfferId) -> Option<usize> {
        self.probe_index(offer_id, |record_index| self.records[record_index].offer_id == offer_id)
    }

    fn index_record(&mut self, record_index: usize) {
        let (mut bucket, fingerprint) = Self::hash_id(self.records[record_index].offer_id);
        let mask = self.index.len() - 1;
        while self.index[bucket & mask] != EMPTY_ENTRY {
            bucket = bucket.wrapping_add(1);
        }
        self.index[bucket & mask] = fingerprint | record_index as u16;
    }

    fn clear_index(&mut self, capacity: usize) {
        self.index = vec![EMPTY_ENTRY; (2 * capacity).next_power_of_two().max(8)].into();
    }

    fn append_record(&mut self, record: OfferRecord) {
        let record_count = self.records.len();
        self.tags.push(compute_tag(record.member_id()));
        self.records.push(record);
        if 2 * self.records.len() > self.index.len() {
            // Growing by a factor of four indexes a record 1.3 times instead of twice.
            self.clear_index((2 * self.records.len()).min(MAX_RECORD_COUNT));
            for record_index in 0..self.records.len() {
                self.records.prefetch_record(record_index + SCAN_PREFETCH_DISTANCE);
                self.index_record(record_index);
            }
        } else {
            self.index_record(record_count);
        }
    }

    fn count_retained(&self) -> usize {
        self.records.len() - self.removed_count
    }

    /// Drops the removed records, and appends the retained ones of `successor`.
    fn compact_records(&mut self, successor: Self) {
        self.clear_index(self.count_retained() + successor.count_retained());
        let mut retained_count = 0;
        for record_index in 0..self.records.len() {
            self.records.prefetch_record(record_index + SCAN_PREFETCH_DISTANCE);
            if self.tags[record_index] != REMOVED_TAG {
                self.records.swap_records(retained_count, record_index);
                self.tags[retained_count] = self.tags[record_index];
                self.index_record(retained_count);
                retained_count += 1;
            }
        }
        self.records.truncate(retained_count);
        self.tags.truncate(retained_count);
        self.removed_count = 0;
        for (record, tag) in
            successor.records.into_records().zip(successor.tags).filter(|(_, tag)| *tag != REMOVED_TAG)
        {
            self.records.push(record);
            self.tags.push(tag);
            self.index_record(self.tags.len() - 1);
        }
    }
}

/// Which records a scan visits.
#[derive(Clone, Copy, Debug)]
pub(super) enum Selection {
    All,
    Member(MemberId),
    OpenOfMember(MemberId),
}

#[derive(Debug, Default)]
pub(super) struct SlotTable {
    /// Of each segment: at most its first record's id, and above every id of the previous one. They are apart from the
    /// segments, so that a search reads one or two cache lines.
    first_ids: Vec<OfferId>,
    segments: Vec<Segment>,
    /// The wrapping sum of the open offers' hashes.
    pub hash: u64,
    pub open_count: usize,
    pub last_id: OfferId,
}

impl SlotTable {
    #[inline]
    fn find_segment(&self, offer_id: OfferId) -> Option<usize> {
        self.first_ids.partition_point(|&first_id| first_id <= offer_id).checked_sub(1)
    }

    #[inline]
    pub fn get_record(&self, offer_id: OfferId) -> Option<&OfferRecord> {
        let segment = &self.segments[self.find_segment(offer_id)?];
        Some(&segment.records[segment.find_record(offer_id)?])
    }

    /// Returns the record and the table's hash. `is_closing` states that the caller closes the offer.
    pub fn begin_update(
        &mut self,
        offer_id: OfferId,
        is_closing: bool,
    ) -> Option<(&mut OfferRecord, &mut u64)> {
        let segment_index = self.find_segment(offer_id)?;
        let segment = &mut self.segments[segment_index];
        let record_index = segment.find_record(offer_id)?;
        if is_closing && segment.records[record_index].is_open() {
            segment.tags[record_index] |= CLOSED_FLAG;
            self.open_count -= 1;
        }
        Some((&mut segment.records[record_index], &mut self.hash))
    }

    /// `record` must be open, and its id above `last_id`.
    pub fn append_record(&mut self, record: OfferRecord) {
        self.hash = self.hash.wrapping_add(record.compute_hash());
        self.open_count += 1;
        self.last_id = record.offer_id;
        if self.segments.last().is_none_or(|last| last.records.len() == MAX_RECORD_COUNT) {
            self.first_ids.push(record.offer_id);
            self.segments.push(Segment::default());
        }
        self.segments.last_mut().expect("a segment was just ensured").append_record(record);
    }

    pub fn remove_record_if(&mut self, offer_id: OfferId, should_remove: impl Fn(&OfferRecord) -> bool) {
        let Some(segment_index) = self.find_segment(offer_id) else { return };
        let segment = &mut self.segments[segment_index];
        let Some(record_index) = segment.find_record(offer_id) else { return };
        if segment.tags[record_index] != REMOVED_TAG && should_remove(&segment.records[record_index]) {
            segment.tags[record_index] = REMOVED_TAG;
            segment.removed_count += 1;
            if 8 * segment.removed_count > segment.records.len() {
                self.compact_segment(segment_index);
            }
        }
    }

    /// Drops removed records, and merges the segment into its predecessor if both fit in one.
    fn compact_segment(&mut self, segment_index: usize) {
        let retained_count = self.segments[segment_index].count_retained();
        let fits =
            |&index: &usize| self.segments[index].count_retained() + retained_count <= MAX_RECORD_COUNT;
        if retained_count == 0 {
            self.first_ids.remove(segment_index);
            self.segments.remove(segment_index);
        } else if let Some(previous_index) = segment_index.checked_sub(1).filter(fits) {
            self.first_ids.remove(segment_index);
            let segment = self.segments.remove(segment_index);
            self.segments[previous_index].compact_records(segment);
        } else {
            self.segments[segment_index].compact_records(Segment::default());
        }
    }

    /// Iterates in id order, starting at `first_id`.
    pub fn iterate_records(
        &self,
        first_id: OfferId,
        selection: Selection,
    ) -> impl Iterator<Item = &OfferRecord> {
        let (member_id, tag_mask) = match selection {
            Selection::All => (None, 0),
            Selection::Member(member_id) => (Some(member_id), !CLOSED_FLAG),
            Selection::OpenOfMember(member_id) => (Some(member_id), u8::MAX),
        };
        let expected_tag = member_id.map_or(0, compute_tag);
        let segments = std::iter::zip(&self.first_ids, &self.segments);
        segments.skip(self.find_segment(first_id).unwrap_or(0)).flat_map(
            move |(&segment_first_id, segment)| {
                let start = if segment_first_id < first_id {
                    segment.records.partition_point(|record| record.offer_id < first_id)
                } else {
                    0
                };
                std::iter::zip(&segment.tags[start..], start..)
                    .filter(move |&(&tag, _)| tag & tag_mask == expected_tag && tag != REMOVED_TAG)
                    .map(move |(_, record_index)| {
                        if member_id.is_none() {
                            segment.records.prefetch_record(record_index + SCAN_PREFETCH_DISTANCE);
                        }
                        &segment.records[record_index]
                    })
                    .filter(move |record| member_id.is_none_or(|member_id| record.member_id() == member_id))
            },
        )
    }
}

/// Walks the lookups of all `offer_ids` in lockstep, one dependent load at a time, so that their cache
/// misses overlap. For an absent offer, it prefetches the memory that its post writes.
pub(super) fn prefetch_lookups(tables: &[SlotTable], offer_ids: &[OfferId]) {
    let get_table = |offer_id: OfferId| &tables[offer_id.slot().index()];
    offer_ids.iter().for_each(|&offer_id| prefetch_value(get_table(offer_id)));
    for &offer_id in offer_ids {
        let ids = get_table(offer_id).first_ids.as_ptr_range();
        prefetch_address(ids.start);
        prefetch_address(ids.end.wrapping_sub(1));
    }
    let mut lookups = SmallVec::<[_; PREFETCH_GROUP_SIZE]>::new();
    for &offer_id in offer_ids {
        let table = get_table(offer_id);
        if let Some(segment) = table.find_segment(offer_id).map(|index| &table.segments[index]) {
            prefetch_value(segment);
            lookups.push((offer_id, segment, offer_id > table.last_id, 0));
        }
    }
    for &(offer_id, segment, ..) in &lookups {
        prefetch_address(&segment.index[Segment::hash_id(offer_id).0 & (segment.index.len() - 1)]);
    }
    for (offer_id, segment, is_post, record_index) in &mut lookups {
        let found_index = if *is_post { None } else { segment.probe_index(*offer_id, |_| true) };
        *record_index = found_index.unwrap_or(segment.records.len());
        segment.records.prefetch_block_address(*record_index);
    }
    for &(_, segment, _, record_index) in &lookups {
        segment.records.prefetch_record(record_index);
        prefetch_address(segment.tags.as_ptr().wrapping_add(record_index));
    }
}
