//! A Bloom filter, which proves that a run lacks a key without a disk read.

const BITS_PER_KEY: usize = 16;
/// A key sets one bit in each of the eight words of one block, so a probe touches one or two cache lines.
const BLOCK_BYTES: usize = 32;

#[derive(Debug)]
pub(super) struct BloomFilter {
    pub bytes: Vec<u8>,
}

impl BloomFilter {
    pub fn compute_bytes(key_count: u64) -> usize {
        (key_count as usize * BITS_PER_KEY).div_ceil(8 * BLOCK_BYTES).max(1) * BLOCK_BYTES
    }

    pub fn new(key_count: u64) -> Self {
        Self { bytes: vec![0; Self::compute_bytes(key_count)] }
    }

    /// Returns the index and mask of each of the key's bytes. The high bits of `hash` select the block, and the low
    /// 40 bits the positions in it.
    fn list_probes(&self, hash: u64) -> [(usize, u8); 8] {
        let block_index = ((u128::from(hash) * (self.bytes.len() / BLOCK_BYTES) as u128) >> 64) as usize;
        std::array::from_fn(|word_index| {
            let bit_index = (hash >> (5 * word_index)) as usize % 32;
            (block_index * BLOCK_BYTES + 4 * word_index + bit_index / 8, 1 << (bit_index % 8))
        })
    }

    pub fn insert(&mut self, hash: u64) {
        self.list_probes(hash).into_iter().for_each(|(index, mask)| self.bytes[index] |= mask);
    }

    pub fn may_contain(&self, hash: u64) -> bool {
        self.list_probes(hash)
            .iter()
            .fold(0, |missing_bits, &(index, mask)| missing_bits | mask & !self.bytes[index])
            == 0
    }
}
