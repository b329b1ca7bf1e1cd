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

    pub fn compute_key_count(byte_count: usize) -> u64 {
        (byte_count / (BITS_PER_KEY / 8)) as u64
    }

    pub fn new(key_count: u64) -> Self {
        Self { bytes: vec![0; Self::compute_bytes(key_count)] }
    }

    /// The high bits of `hash` select the block, and the low 40 bits a bit in each of its words.
    #[inline]
    fn compute_probe(&self, hash: u64) -> (usize, [u32; 8]) {
        let block_index = ((u128::from(hash) * (self.bytes.len() / BLOCK_BYTES) as u128) >> 64) as usize;
        (8 * block_index, std::array::from_fn(|word_index| 1 << ((hash >> (5 * word_index)) % 32)))
    }

    #[inline]
    pub fn prefetch_block(&self, hash: u64) {
        branches::prefetch_read_data::<u8, 0>(
            self.bytes.as_ptr().wrapping_add(4 * self.compute_probe(hash).0),
        );
    }

    #[inline]
    pub fn insert(&mut self, hash: u64) {
        let (word_index, masks) = self.compute_probe(hash);
        for (word, mask) in self.bytes.as_chunks_mut().0[word_index..][..8].iter_mut().zip(masks) {
            *word = (u32::from_le_bytes(*word) | mask).to_le_bytes();
        }
    }

    #[inline]
    pub fn may_contain(&self, hash: u64) -> bool {
        let (word_index, masks) = self.compute_probe(hash);
        let words = self.bytes.as_chunks().0[word_index..][..8].iter().zip(masks);
        words.fold(0, |missing_bits, (word, mask)| missing_bits | mask & !u32::from_le_bytes(*word)) == 0
    }
}
