//! A fixed-size record of recent writes, in which a lookup of an unwritten key costs one cache line.
//!
//! The table is 4-way set-associative and evicts the oldest write of a set. Every evicted write is therefore
//! no newer than the set's oldest remaining one, which serves as that set's eviction floor.

use folkring_book::Revision;

const WAY_COUNT: usize = 4;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Set {
    /// 0 in an unused way.
    keys: [u64; WAY_COUNT],
    revisions: [Revision; WAY_COUNT],
}

pub(super) enum Lookup<'a, V> {
    Unchanged,
    Written(Revision, &'a V),
    /// The key may have been written at or before this revision.
    Unknown(Revision),
}

pub(super) struct Window<V> {
    sets: Vec<Set>,
    values: Vec<[V; WAY_COUNT]>,
}

impl<V: Copy + Default> Window<V> {
    /// The window knows nothing about writes at or before `floor`.
    pub fn new(entry_count: usize, floor: Revision) -> Self {
        let set_count = entry_count.div_ceil(WAY_COUNT).max(1);
        let empty_set = Set { keys: [0; WAY_COUNT], revisions: [floor; WAY_COUNT] };
        Self { sets: vec![empty_set; set_count], values: vec![[V::default(); WAY_COUNT]; set_count] }
    }

    fn get_set_index(&self, key: u64) -> usize {
        let hash = (key ^ key >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((u128::from(hash) * self.sets.len() as u128) >> 64) as usize
    }

    /// Finds the last write of `key` if it is newer than `revision`.
    pub fn find_write_after(&self, key: u64, revision: Revision) -> Lookup<'_, V> {
        let set_index = self.get_set_index(key);
        let set = &self.sets[set_index];
        let (way, is_match) = set.select_way(key);
        match set.revisions[way] {
            written_at if written_at <= revision => Lookup::Unchanged,
            written_at if is_match => Lookup::Written(written_at, &self.values[set_index][way]),
            floor => Lookup::Unknown(floor),
        }
    }

    pub fn record_write(&mut self, key: u64, revision: Revision, value: V) {
        let set_index = self.get_set_index(key);
        let set = &mut self.sets[set_index];
        let (way, _) = set.select_way(key);
        (set.keys[way], set.revisions[way]) = (key, revision);
        self.values[set_index][way] = value;
    }
}

impl Set {
    /// Returns the way that holds `key` and true, or else the oldest way and false.
    fn select_way(&self, key: u64) -> (usize, bool) {
        match self.keys.iter().position(|&other| other == key) {
            Some(way) => (way, true),
            None => ((0..WAY_COUNT).min_by_key(|&way| self.revisions[way]).unwrap_or(0), false),
        }
    }
}

/// The encoded wants of recent edits. An edit that was validated before another one committed needs them.
pub(super) struct RecentWants {
    /// The offset and length of the wants within all bytes ever recorded.
    ranges: Window<(usize, usize)>,
    bytes: Vec<u8>,
    discarded_byte_count: usize,
    max_bytes: usize,
}

impl RecentWants {
    pub fn new(entry_count: usize) -> Self {
        let ranges = Window::new(entry_count, Revision(0));
        Self { ranges, bytes: Vec::new(), discarded_byte_count: 0, max_bytes: entry_count * 64 }
    }

    pub fn record_wants(&mut self, key: u64, terms_version: Revision, wants: &[u8]) {
        if self.bytes.len() > self.max_bytes {
            self.discarded_byte_count += self.bytes.len();
            self.bytes.clear();
        }
        self.ranges.record_write(
            key,
            terms_version,
            (self.discarded_byte_count + self.bytes.len(), wants.len()),
        );
        self.bytes.extend_from_slice(wants);
    }

    pub fn get_wants(&self, key: u64, terms_version: Revision) -> Option<&[u8]> {
        match self.ranges.find_write_after(key, Revision(0)) {
            Lookup::Written(revision, &(offset, length)) if revision == terms_version => {
                Some(&self.bytes[offset.checked_sub(self.discarded_byte_count)?..][..length])
            }
            _ => None,
        }
    }
}
