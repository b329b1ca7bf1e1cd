//! The newest version of many offers in little memory.
//!
//! Offers are spread over small partitions. Each appends records of variable length to a byte vector, and has a hash
//! index of their offsets. A change that alters a record's length appends a new record. When a partition is full, one
//! compaction drops the superseded and long-closed records, resizes it, and at the budget evicts the records that were
//! written first. So no step touches more than one partition. See `journal/proxy-cache.md`.

mod record;

use bytes::{BufMut, BytesMut};
use folkring_book::store::prefetch_address;
use folkring_book::{OfferId, OfferState, OfferStatus, Revision};
use folkring_role::context::MemoryAdvisor;
use folkring_wire::batch::Change;
use folkring_wire::codec::encode_value;
use smallvec::SmallVec;

use self::record::{IS_SUPERSEDED, Record, SLOT_MASK, encode_progress, encode_record};

const OFFSET_BITS: u32 = 19;
const OFFSET_MASK: u32 = (1 << OFFSET_BITS) - 1;
const GROUP_SIZE: usize = 16;
const GROUP_BYTES: usize = 64;
/// A block of consecutive post revisions shares a partition, so that a post writes to memory that is still cached.
const BLOCK_BITS: u32 = 7;
const MAX_PARTITION_BYTES: usize = 1 << OFFSET_BITS;
/// With less, compactions would cost more than asking the shards for evicted offers.
const MIN_SLACK_PERCENT: usize = 8;

/// An offer id, of which a record omits the part that selects the partition.
#[derive(Clone, Copy)]
struct Key {
    partition_index: usize,
    quotient: u64,
    slot: u16,
}

#[inline(always)]
fn mix_bits(value: u64) -> u64 {
    value.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// Index entries in one cache line, which a lookup compares all at once. They are filled in order.
///
/// It starts with one byte of each entry's hash, or 0 for an empty entry. Then each has three bytes with the offset of its
/// record, below five further bits of its hash.
#[derive(Clone, Copy)]
struct Group<'a>(&'a [u8; GROUP_BYTES]);

impl Group<'_> {
    #[inline(always)]
    fn get_tags(self) -> u128 {
        u128::from_le_bytes(self.0.as_chunks().0[0])
    }

    #[inline(always)]
    fn count_entries(&self) -> usize {
        GROUP_SIZE - self.get_tags().leading_zeros() as usize / 8
    }

    /// Returns the high bit of each byte of `tags` that equals `tag`.
    #[inline(always)]
    fn match_tag(&self, tag: u8) -> u128 {
        const LOW_BITS: u128 = u128::from_le_bytes([0x7f; GROUP_SIZE]);
        let differences = self.get_tags() ^ u128::from_le_bytes([tag; GROUP_SIZE]);
        !(((differences & LOW_BITS) + LOW_BITS) | differences | LOW_BITS)
    }
}

#[derive(Default)]
#[repr(align(64))]
struct Partition {
    /// The index, followed by the records.
    bytes: BytesMut,
    /// The length of `bytes` at which the next compaction is due.
    max_length: usize,
    /// The index is at most 7/8 full. A full group overflows into the next one.
    group_count: usize,
    offer_count: usize,
}

impl Partition {
    /// Returns the first group to probe, the tag, and the bits above the offset.
    #[inline(always)]
    fn hash_key(&self, quotient: u64) -> (usize, u8, u32) {
        let hash = mix_bits(quotient);
        let group_index = ((hash >> 32) * self.group_count as u64) >> 32;
        (group_index as usize, ((hash >> 24) as u8).max(1), hash as u32 & 0x00ff_ffff & !OFFSET_MASK)
    }

    /// Returns the index of the first entry that is empty, or that has the hash and an offset for which `resolve` gives a value.
    #[inline(always)]
    fn probe_index<T>(&self, quotient: u64, resolve: impl Fn(usize) -> Option<T>) -> (usize, Option<T>) {
        let (mut group_index, tag, high_bits) = self.hash_key(quotient);
        while let Some(group) = self.bytes.as_chunks().0.get(group_index).map(Group) {
            let mut matches = group.match_tag(tag);
            while matches != 0 {
                let index_in_group = matches.trailing_zeros() as usize / 8;
                let [low, middle, high] = group.0[GROUP_SIZE..].as_chunks().0[index_in_group];
                let offset = u32::from_le_bytes([low, middle, high, 0]) ^ high_bits;
                if offset <= OFFSET_MASK
                    && let Some(value) = resolve(offset as usize)
                {
                    return (group_index * GROUP_SIZE + index_in_group, Some(value));
                }
                matches &= matches - 1;
            }
            if group.count_entries() < GROUP_SIZE {
                return (group_index * GROUP_SIZE + group.count_entries(), None);
            }
            group_index = if group_index + 1 == self.group_count { 0 } else { group_index + 1 };
        }
        (0, None)
    }

    #[inline(always)]
    fn find_record(&self, key: Key) -> (usize, Option<Record<'_>>) {
        self.probe_index(
            key.quotient,
            #[inline(always)]
            |offset| {
                let record = Record::parse_at(&self.bytes, offset);
                ((record.quotient, record.header & SLOT_MASK) == (key.quotient, key.slot)).then_some(record)
            },
        )
    }

    fn has_room(&self, record_bytes: usize) -> bool {
        self.bytes.len() + record_bytes <= self.max_length
            && 8 * (self.offer_count + 1) <= 7 * GROUP_SIZE * self.group_count
    }

    fn count_bytes(&self) -> usize {
        self.bytes.capacity()
    }

    /// Copies the records that are not superseded and satisfy `is_retained` to `scratch`.
    fn copy_retained_records(&self, scratch: &mut Scratch, is_retained: impl Fn(Record) -> bool) {
        /// A copy of this fixed length has no unpredictable branch, and covers a usual record.
        const COPY_BYTES: usize = 48;
        let Scratch { bytes, records } = scratch;
        bytes.resize(bytes.len().max(self.bytes.len()), 0);
        records.resize(self.offer_count + 1, (0, 0));
        let (mut offset, mut byte_count, mut record_count) = (GROUP_BYTES * self.group_count, 0, 0);
        while offset < self.bytes.len() {
            prefetch_address(self.bytes.as_ptr().wrapping_add(offset + 1024));
            let record = Record::parse_at(&self.bytes, offset);
            let length = record.end_offset - offset;
            match self.bytes[offset..].first_chunk::<COPY_BYTES>().filter(|_| length <= COPY_BYTES) {
                Some(chunk) => {
                    *bytes[byte_count..].first_chunk_mut().expect("byte_count is at most offset") = *chunk
                }
                None => bytes[byte_count..][..length].copy_from_slice(&self.bytes[offset..record.end_offset]),
            }
            (records[record_count], offset) = ((record.quotient, byte_count), record.end_offset);
            let increment = usize::from((record.header & IS_SUPERSEDED == 0) & is_retained(record));
            (byte_count, record_count) = (byte_count + length * increment, record_count + increment);
        }
        records.truncate(record_count);
        records.push((0, byte_count));
    }

    /// Replaces the records by those of `scratch`, with room for one of `record_bytes` and for `slack_percent` more. To stay
    /// within `max_bytes` it reduces the slack and then evicts the first records, whose number it returns.
    fn rebuild_from(
        &mut self,
        scratch: &Scratch,
        record_bytes: usize,
        mut slack_percent: usize,
        max_bytes: usize,
    ) -> usize {
        let (&(_, end_offset), all_records) =
            scratch.records.split_last().expect("the last one marks the end");
        let mut records = all_records;
        let get_start_offset = |records: &[(u64, usize)]| records.first().map_or(end_offset, |first| first.1);
        let (capacity, group_count) = loop {
            let add_slack = |size: usize| size + size * slack_percent / 100;
            let capacity = add_slack(end_offset - get_start_offset(records)) + record_bytes;
            let group_count = (8 * (add_slack(records.len()) + 1)).div_ceil(7 * GROUP_SIZE);
            if capacity + GROUP_BYTES * group_count <= max_bytes {
                break (capacity, group_count);
            } else if slack_percent > MIN_SLACK_PERCENT {
                slack_percent -= 1;
            } else if records.split_off_first().is_none() {
                break (0, 0);
            }
        };
        let start_offset = get_start_offset(records);
        let index_bytes = GROUP_BYTES * group_count;
        (self.max_length, self.group_count, self.offer_count) =
            (index_bytes + capacity, group_count, records.len());
        // New memory costs page faults, so a partition keeps what it has while the budget allows that.
        if !(self.max_length..=max_bytes).contains(&self.bytes.capacity()) {
            self.bytes = allocate_aligned(self.max_length);
        }
        self.bytes.clear();
        self.bytes.resize(index_bytes, 0);
        self.bytes.extend_from_slice(&scratch.bytes[start_offset..end_offset]);
        let mut entry_counts = vec![0_u8; group_count];
        for &(quotient, offset) in records {
            let mut group_index = self.hash_key(quotient).0;
            while usize::from(entry_counts[group_index]) == GROUP_SIZE {
                group_index = if group_index + 1 == group_count { 0 } else { group_index + 1 };
            }
            let entry_index = group_index * GROUP_SIZE + usize::from(entry_counts[group_index]);
            self.index_record(entry_index, quotient, index_bytes + offset - start_offset);
            entry_counts[group_index] += 1;
        }
        all_records.len() - records.len()
    }

    #[inline(always)]
    fn index_record(&mut self, entry_index: usize, quotient: u64, offset: usize) {
        let (_, tag, high_bits) = self.hash_key(quotient);
        let [value @ .., _] = (high_bits | offset as u32).to_le_bytes();
        let (tags, values) =
            self.bytes.as_chunks_mut::<GROUP_BYTES>().0[entry_index / GROUP_SIZE].split_at_mut(GROUP_SIZE);
        (tags[entry_index % GROUP_SIZE], values.as_chunks_mut().0[entry_index % GROUP_SIZE]) = (tag, value);
    }
}

/// An empty buffer with exactly `capacity`, which starts at a cache line.
fn allocate_aligned(capacity: usize) -> BytesMut {
    let mut bytes = BytesMut::with_capacity(capacity + GROUP_BYTES);
    let mut aligned = bytes.split_off(bytes.as_ptr().align_offset(GROUP_BYTES));
    drop(aligned.split_off(capacity));
    aligned
}

/// The retained records of a partition during its compaction.
#[derive(Default)]
struct Scratch {
    bytes: Vec<u8>,
    /// The quotient and the offset of each, followed by the end offset.
    records: Vec<(u64, usize)>,
}

/// Converts between post revisions and keys. In a *cycle*, each partition gets one block. Revisions near
/// `base_revision` get short quotients.
#[derive(Clone, Copy)]
struct KeyCodec {
    base_revision: Revision,
    partition_bits: u32,
}

impl KeyCodec {
    /// Adding it keeps a periodic pattern of posts from filling only some partitions.
    #[inline(always)]
    fn compute_rotation(cycle: u64) -> u64 {
        mix_bits(cycle) >> 32
    }

    #[inline(always)]
    fn build_key(self, offer_id: OfferId) -> Key {
        let delta = offer_id.post_revision().0.wrapping_sub(self.base_revision.0);
        let signed_cycle = delta as i64 >> (self.partition_bits + BLOCK_BITS);
        let cycle = (signed_cycle << 1 ^ signed_cycle >> 63) as u64;
        let partition_index =
            (delta >> BLOCK_BITS).wrapping_add(Self::compute_rotation(cycle)) % (1 << self.partition_bits);
        let quotient = cycle << BLOCK_BITS | (delta % (1 << BLOCK_BITS));
        Key { partition_index: partition_index as usize, quotient, slot: offer_id.slot().0 }
    }

    fn compute_post_revision(self, partition_index: usize, quotient: u64) -> Revision {
        let cycle = quotient >> BLOCK_BITS;
        let remainder =
            (partition_index as u64).wrapping_sub(Self::compute_rotation(cycle)) % (1 << self.partition_bits);
        let block = (cycle >> 1 ^ (cycle & 1).wrapping_neg()) << self.partition_bits | remainder;
        Revision(self.base_revision.0.wrapping_add(block << BLOCK_BITS | (quotient % (1 << BLOCK_BITS))))
    }
}

pub(super) struct OfferTable {
    partitions: Box<[Partition]>,
    codec: KeyCodec,
    max_partition_bytes: usize,
    pub reserved_bytes: usize,
    /// A compaction drops the offers that were closed at or before this revision.
    pub dropped_revision: Revision,
    pub eviction_count: u64,
    buffer: Vec<u8>,
    scratch: Scratch,
}

impl OfferTable {
    pub fn new(max_bytes: usize, base_revision: Revision) -> Self {
        let partition_count = max_bytes.div_ceil(MAX_PARTITION_BYTES).next_power_of_two();
        Self {
            partitions: std::iter::repeat_with(Partition::default).take(partition_count).collect(),
            codec: KeyCodec { base_revision, partition_bits: partition_count.ilog2() },
            max_partition_bytes: max_bytes / partition_count,
            reserved_bytes: 0,
            dropped_revision: Revision(0),
            eviction_count: 0,
            buffer: Vec::new(),
            scratch: Scratch::default(),
        }
    }

    /// Places the partitions of an empty table in one allocation of the whole budget, which is passed to `advise_memory`.
    pub fn reserve_memory(&mut self, advise_memory: MemoryAdvisor) {
        assert_eq!(self.count_bytes(), 0, "memory is reserved before the first insertion");
        self.max_partition_bytes -= self.max_partition_bytes % GROUP_BYTES;
        self.reserved_bytes = self.max_partition_bytes * self.partitions.len();
        let mut memory = allocate_aligned(self.reserved_bytes);
        advise_memory(memory.spare_capacity_mut());
        for partition in &mut self.partitions {
            partition.bytes = memory.split_off(memory.capacity() - self.max_partition_bytes);
        }
    }

    /// Each partition adopts its share at its next compaction.
    pub fn set_max_bytes(&mut self, max_bytes: usize) {
        let max_bytes = if self.reserved_bytes > 0 { self.reserved_bytes } else { max_bytes };
        self.max_partition_bytes = (max_bytes / self.partitions.len()).min(MAX_PARTITION_BYTES);
    }

    pub fn count_offers(&self) -> usize {
        self.partitions.iter().map(|partition| partition.offer_count).sum()
    }

    pub fn count_bytes(&self) -> usize {
        self.partitions.iter().map(Partition::count_bytes).sum()
    }

    /// Walks the lookups of a few dozen offers in lockstep, one dependent load at a time, so that their cache misses overlap.
    #[inline]
    pub fn prefetch_offers(&self, offer_ids: impl Iterator<Item = OfferId>) {
        let keys: SmallVec<[Key; 128]> = offer_ids.map(|offer_id| self.codec.build_key(offer_id)).collect();
        let lookups = keys.iter().map(|key| (&self.partitions[key.partition_index], key.quotient));
        lookups.clone().for_each(|(partition, _)| prefetch_address(partition));
        for (partition, quotient) in lookups.clone() {
            prefetch_address(
                partition.bytes.as_ptr().wrapping_add(GROUP_BYTES * partition.hash_key(quotient).0),
            );
        }
        // A prefetch that misses the TLB stalls what follows it, so these have their own loop.
        let records: SmallVec<[*const u8; 128]> = lookups
            .filter_map(|(partition, quotient)| {
                Some(partition.bytes.as_ptr().wrapping_add(partition.probe_index(quotient, Some).1?))
            })
            .collect();
        records.iter().copied().for_each(prefetch_record);
    }

    /// Prefetches the memory to which new records of the offers would be appended.
    #[inline]
    pub fn prefetch_appends(&self, offer_ids: &[OfferId]) {
        for &offer_id in offer_ids {
            prefetch_record(
                self.partitions[self.codec.build_key(offer_id).partition_index].bytes.as_ptr_range().end,
            );
        }
    }

    /// Returns the state, and bytes that start with the encoded identity and wants.
    #[inline]
    pub fn get_offer(&self, offer_id: OfferId) -> Option<(OfferState, &[u8])> {
        let key = self.codec.build_key(offer_id);
        let mut record = self.partitions[key.partition_index].find_record(key).1?;
        Some((record.take_state(offer_id.post_revision()), record.fields))
    }

    /// Adds or replaces the offer. The concatenation of `terms` is the encoded identity and wants.
    #[inline]
    pub fn insert_offer(&mut self, offer_id: OfferId, state: &OfferState, terms: &[&[u8]]) {
        let key = self.codec.build_key(offer_id);
        let (entry_index, record) = self.partitions[key.partition_index].find_record(key);
        let offsets = record.map(|record| (record.offset, record.end_offset));
        let header = encode_record(&mut self.buffer, key, offer_id, state, terms);
        self.store_record(key, entry_index, offsets, header);
    }

    /// Applies a fill, a cancel or an expiry. Does nothing if the offer is absent.
    #[inline]
    pub fn apply_progress(&mut self, revision: Revision, change: &Change) {
        let key = self.codec.build_key(change.offer_id);
        let partition = &mut self.partitions[key.partition_index];
        let (entry_index, Some(record)) = partition.find_record(key) else { return };
        let Record { offset, end_offset, .. } = record;
        match encode_progress(&mut self.buffer, &partition.bytes, &record, revision, change) {
            (header, Some(patch)) => {
                partition.bytes[offset..][..2].copy_from_slice(&header.to_le_bytes());
                for (offset, word) in patch {
                    partition.bytes[offset..][..word.len()].copy_from_slice(&word);
                }
            }
            (header, None) => self.store_record(key, entry_index, Some((offset, end_offset)), header),
        }
    }

    /// Stores the record in `buffer` in place of the one at `old_offsets`. One that can never fit only removes that.
    #[inline]
    fn store_record(
        &mut self,
        key: Key,
        mut entry_index: usize,
        old_offsets: Option<(usize, usize)>,
        header: u16,
    ) {
        // With the header and the length.
        let record_bytes = 2 + 3 + self.buffer.len();
        let partition = &mut self.partitions[key.partition_index];
        if let Some((offset, end_offset)) = old_offsets {
            let (old_header, rest) = partition.bytes[offset..end_offset].split_at_mut(2);
            if rest[0] < 0x80 && usize::from(rest[0]) == self.buffer.len() {
                old_header.copy_from_slice(&header.to_le_bytes());
                return rest[1..].copy_from_slice(&self.buffer);
            }
            old_header.copy_from_slice(&IS_SUPERSEDED.to_le_bytes());
            partition.offer_count -= 1;
        }
        if !partition.has_room(record_bytes) {
            // A record that would evict a large part of its partition is not worth its space.
            let is_cacheable = record_bytes <= self.max_partition_bytes / 2;
            self.compact_partition(key.partition_index, if is_cacheable { record_bytes } else { 0 });
            if !self.partitions[key.partition_index].has_room(record_bytes) {
                return;
            }
            entry_index = self.partitions[key.partition_index].find_record(key).0;
        }
        let partition = &mut self.partitions[key.partition_index];
        partition.index_record(entry_index, key.quotient, partition.bytes.len());
        partition.offer_count += 1;
        partition.bytes.extend_from_slice(&header.to_le_bytes());
        match self.buffer.len() {
            length @ ..0x80 => partition.bytes.put_u8(length as u8),
            length => partition.bytes.extend_from_slice(&encode_value(&length)),
        }
        partition.bytes.extend_from_slice(&self.buffer);
    }

    #[inline(never)]
    fn compact_partition(&mut self, partition_index: usize, record_bytes: usize) {
        let partition = &mut self.partitions[partition_index];
        partition.copy_retained_records(&mut self.scratch, |mut record| {
            record.get_status() == OfferStatus::Open
                || record
                    .take_state(self.codec.compute_post_revision(partition_index, record.quotient))
                    .version
                    > self.dropped_revision
        });
        // All partitions fill at one rate, so with equal slack they would all be compacted at the same time.
        let seed = (partition_index << OFFSET_BITS | partition.bytes.len()) as u64;
        // Far below the budget, more slack costs little memory and saves most compactions.
        let slack_factor = (self.max_partition_bytes / (2 * partition.bytes.len() + 1)).clamp(1, 3);
        let slack_factor = slack_factor.max(1 + usize::from(self.reserved_bytes > 0));
        let slack_percent = slack_factor * (12 + (mix_bits(seed) >> 60) as usize);
        self.eviction_count +=
            partition.rebuild_from(&self.scratch, record_bytes, slack_percent, self.max_partition_bytes)
                as u64;
    }
}

#[inline(always)]
fn prefetch_record(address: *const u8) {
    prefetch_address(address);
    prefetch_address(address.wrapping_add(36));
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use folkring_book::Slot;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const BASE_REVISION: Revision = Revision(1 << 40);

    fn draw_value(random: &mut StdRng) -> u64 {
        (random.random::<u64>() >> random.random_range(0..64)) * random.random_range(0..2)
    }

    #[test]
    fn gives_up_slack_before_it_evicts() {
        let (max_bytes, mut offer_count) = (4 << 20, 0);
        let mut table = OfferTable::new(max_bytes, BASE_REVISION);
        while table.eviction_count == 0 {
            offer_count += 1;
            let version = Revision(BASE_REVISION.0 + offer_count);
            let state = OfferState { version, terms_version: version, ..Default::default() };
            table.insert_offer(OfferId::new(version, Slot(0)), &state, &[&[0; 87]]);
        }
        // A record and its index entry take 100 bytes.
        assert!(offer_count as usize * 100 > max_bytes * 9 / 10, "offer_count is {offer_count}");
    }

    #[test]
    fn returns_the_last_write_or_nothing_and_stays_within_its_budget() {
        for (max_bytes, is_reserved) in
            [0, 300, 20_000, 4 << 20].into_iter().flat_map(|bytes| [(bytes, false), (bytes, true)])
        {
            let (random, mut table) =
                (&mut StdRng::seed_from_u64(1), OfferTable::new(max_bytes, BASE_REVISION));
            if is_reserved {
                table.reserve_memory(|_| {});
            }
            let draw_id = |_| OfferId::new(Revision(BASE_REVISION.0 ^ draw_value(random) >> 13), Slot(7));
            let offer_ids: Vec<_> = (0..5_000).map(draw_id).collect();
            let mut expected = BTreeMap::<OfferId, (OfferState, Vec<u8>)>::new();
            for step in 0..60_000 {
                let offer_id = offer_ids[random.random_range(0..offer_ids.len())];
                let version = Revision((1 << 52) + step);
                table.dropped_revision = Revision(version.0 - 500);
                let (filled_quantity, status) =
                    (draw_value(random), OfferStatus::ALL[random.random_range(0..4)]);
                let update = |state: &mut OfferState| {
                    *state = OfferState { version, filled_quantity, status, ..*state }
                };
                if random.random() {
                    let (quantity, lot_size) = (draw_value(random), draw_value(random));
                    let expires_at = Some(draw_value(random)).filter(|&time| time > 0);
                    let state = OfferState {
                        version,
                        terms_version: version,
                        quantity,
                        lot_size,
                        expires_at,
                        ..Default::default()
                    };
                    let terms = vec![step as u8; random.random_range(1..200)];
                    table.insert_offer(offer_id, &state, &[&terms]);
                    expected.insert(offer_id, (state, terms));
                } else if expected.get(&offer_id).is_none_or(|(state, _)| state.is_open()) {
                    let OfferState { version: previous_version, quantity, .. } =
                        expected.get(&offer_id).map(|offer| offer.0).unwrap_or_default();
                    let change = Change {
                        offer_id,
                        previous_version,
                        quantity,
                        filled_quantity,
                        fill_quantity: 0,
                        status,
                    };
                    table.apply_progress(version, &change);
                    expected.entry(offer_id).and_modify(|(state, _)| update(state));
                }
                let offer_id = offer_ids[random.random_range(0..offer_ids.len())];
                match (table.get_offer(offer_id), expected.get(&offer_id)) {
                    (Some((state, terms)), expected) => {
                        assert_eq!(state, expected.unwrap().0);
                        assert!(terms.starts_with(&expected.unwrap().1));
                    }
                    (None, Some((state, _))) if max_bytes == 4 << 20 => {
                        assert!(!state.is_open() && state.version <= table.dropped_revision)
                    }
                    (None, _) => {}
                }
                assert!(table.get_offer(OfferId::new(offer_id.post_revision(), Slot(8))).is_none());
                assert!(table.count_bytes() <= max_bytes);
            }
            let found_count =
                expected.keys().filter(|&&offer_id| table.get_offer(offer_id).is_some()).count();
            assert_eq!(table.count_offers(), found_count);
            assert!(found_count >= (max_bytes / 400).min(100) && found_count < expected.len());
        }
    }
}
