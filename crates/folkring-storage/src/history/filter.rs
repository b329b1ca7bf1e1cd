//! Proves that a run lacks a key: first by the range of its keys' timestamps, then by a Bloom filter.

use bytes::{Buf, BufMut};

use super::entry::HistoryKey;

const BITS_PER_KEY: usize = 16;
const HASHES_PER_CHUNK: usize = 4096;

/// A key sets one bit in each word of one block, so a probe touches one cache line.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(32))]
struct Block([u32; 8]);

#[derive(Debug, Default)]
pub(super) struct Filter {
    minimum_time_ms: u64,
    /// Exclusive, so the default filter matches nothing.
    end_time_ms: u64,
    /// If this is empty, only the time range applies.
    blocks: Vec<Block>,
}

/// Takes the block index from the high bits of `hash` and the mask from the low 40 bits.
fn compute_probe(hash: u64, block_count: usize) -> (usize, [u32; 8]) {
    let block_index = (u128::from(hash) * block_count as u128) >> 64;
    (block_index as usize, std::array::from_fn(|word_index| 1 << ((hash >> (5 * word_index)) & 31)))
}

impl Filter {
    pub fn may_contain(&self, hash: u64, time_ms: u64) -> bool {
        if !self.get_time_range().contains(&time_ms) {
            return false;
        }
        let (block_index, mask) = compute_probe(hash, self.blocks.len());
        self.blocks.get(block_index).is_none_or(|Block(words)| {
            words.iter().zip(mask).fold(0, |missing_bits, (word, bit)| missing_bits | (bit & !word)) == 0
        })
    }

    pub fn get_time_range(&self) -> std::ops::Range<u64> {
        self.minimum_time_ms..self.end_time_ms
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.blocks)
    }

    pub fn evict_blocks(&mut self) {
        self.blocks = Vec::new();
    }

    pub fn is_evicted(&self) -> bool {
        self.blocks.is_empty() && !self.get_time_range().is_empty()
    }

    pub fn encode_time_range(&self, buffer: &mut Vec<u8>) {
        Self { blocks: Vec::new(), ..*self }.encode(buffer);
    }

    pub fn encode(&self, buffer: &mut Vec<u8>) {
        buffer.put_u64_le(self.minimum_time_ms);
        buffer.put_u64_le(self.end_time_ms);
        buffer.put_u32_le(self.blocks.len() as u32);
        self.blocks.iter().flat_map(|block| block.0).for_each(|word| buffer.put_u32_le(word));
    }

    pub fn decode(data: &mut &[u8]) -> Option<Self> {
        let (minimum_time_ms, end_time_ms) = (data.try_get_u64_le().ok()?, data.try_get_u64_le().ok()?);
        let block_count = data.try_get_u32_le().ok()? as usize;
        let mut words = data.split_off(..block_count * size_of::<Block>())?;
        let blocks = (0..block_count).map(|_| Block(std::array::from_fn(|_| words.get_u32_le()))).collect();
        Some(Self { minimum_time_ms, end_time_ms, blocks })
    }
}

#[derive(Debug, Default)]
pub(super) struct FilterBuilder {
    filter: Filter,
    /// In chunks, because a growing vector would briefly need three times the memory.
    hashes: Vec<Vec<u64>>,
    omits_blocks: bool,
}

impl FilterBuilder {
    /// With `omits_blocks`, the filter has only a time range, and building it needs no memory per key.
    pub fn new(omits_blocks: bool) -> Self {
        Self { omits_blocks, ..Self::default() }
    }

    pub fn add_key(&mut self, key: HistoryKey, time_ms: u64) {
        let filter = &mut self.filter;
        if filter.get_time_range().is_empty() || time_ms < filter.minimum_time_ms {
            filter.minimum_time_ms = time_ms;
        }
        filter.end_time_ms = filter.end_time_ms.max(time_ms + 1);
        if self.omits_blocks {
            return;
        }
        let hash = key.compute_hash();
        match self.hashes.last_mut().filter(|chunk| chunk.len() < HASHES_PER_CHUNK) {
            Some(chunk) => chunk.push(hash),
            None => self.hashes.push(vec![hash]),
        }
    }

    pub fn build(self) -> Filter {
        let key_count: usize = self.hashes.iter().map(Vec::len).sum();
        let block_count = (key_count * BITS_PER_KEY).div_ceil(8 * size_of::<Block>());
        let mut blocks = vec![Block::default(); block_count];
        for hash in self.hashes.into_iter().flatten() {
            let (block_index, mask) = compute_probe(hash, block_count);
            blocks[block_index].0.iter_mut().zip(mask).for_each(|(word, bit)| *word |= bit);
        }
        Filter { blocks, ..self.filter }
    }
}
