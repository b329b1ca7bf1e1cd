//! Values that wait up to an hour for their due time.
//!
//! At scale 1, an hour of duplicates is three million requests. So a value is stored encoded, by the second in
//! which it is due, and full blocks of the distant seconds move to a temporary file. Memory then holds at most one
//! block for each of those seconds, whatever the request rate.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use serde::Serialize;
use serde::de::DeserializeOwned;

const BUCKET_US: u64 = 1_000_000;
const BLOCK_BYTES: usize = 2 << 10;
/// A value that is due within this many buckets never causes a write, so that the usual workloads need no file.
const RESIDENT_BUCKET_COUNT: u64 = 15;

/// The offset and the length of a block in the file.
type BlockLocation = (u64, usize);

/// A block is the location of the previous block of its bucket, if any, followed by due times and values.
fn create_block(previous: Option<BlockLocation>) -> Vec<u8> {
    postcard::to_stdvec(&previous).expect("a location can be encoded")
}

pub(crate) struct DeferredQueue<T> {
    /// The values of the buckets before `next_bucket`, by due time and serial number.
    decoded: BTreeMap<(u64, u64), T>,
    next_serial_number: u64,
    next_bucket: u64,
    /// The newest block of each later bucket.
    blocks: BTreeMap<u64, Vec<u8>>,
    file: Option<File>,
    file_length: u64,
}

impl<T: Serialize + DeserializeOwned> DeferredQueue<T> {
    pub fn new() -> Self {
        Self {
            decoded: BTreeMap::new(),
            next_serial_number: 0,
            next_bucket: 0,
            blocks: BTreeMap::new(),
            file: None,
            file_length: 0,
        }
    }

    pub fn push(&mut self, due_us: u64, value: T) {
        let bucket = due_us / BUCKET_US;
        if bucket < self.next_bucket {
            self.next_serial_number += 1;
            self.decoded.insert((due_us, self.next_serial_number), value);
            return;
        }
        let block = self.blocks.remove(&bucket).unwrap_or_else(|| create_block(None));
        let mut block = postcard::to_extend(&(due_us, value), block).expect("a value can be encoded");
        // If the disk is full, the block stays in memory.
        if block.len() >= BLOCK_BYTES
            && bucket >= self.next_bucket + RESIDENT_BUCKET_COUNT
            && let Ok(location) = self.write_block(&block)
        {
            block = create_block(Some(location));
        }
        self.blocks.insert(bucket, block);
    }

    /// Removes the earliest value if it is due.
    pub fn pop_due(&mut self, now_us: u64) -> io::Result<Option<T>> {
        self.next_bucket = self.next_bucket.max(now_us / BUCKET_US + 1);
        while let Some(entry) = self.blocks.first_entry().filter(|entry| *entry.key() < self.next_bucket) {
            let block = entry.remove();
            self.decode_bucket(block)?;
        }
        Ok(self.decoded.first_entry().filter(|entry| entry.key().0 <= now_us).map(|entry| entry.remove()))
    }

    fn write_block(&mut self, block: &[u8]) -> io::Result<BlockLocation> {
        let file = self.file.take().map_or_else(tempfile::tempfile, Ok)?;
        self.file.insert(file).write_all_at(block, self.file_length)?;
        let location = (self.file_length, block.len());
        self.file_length += block.len() as u64;
        Ok(location)
    }

    fn decode_bucket(&mut self, mut block: Vec<u8>) -> io::Result<()> {
        loop {
            let (previous, mut rest): (Option<BlockLocation>, _) =
                postcard::take_from_bytes(&block).map_err(io::Error::other)?;
            while !rest.is_empty() {
                let ((due_us, value), remainder) =
                    postcard::take_from_bytes(rest).map_err(io::Error::other)?;
                self.push(due_us, value);
                rest = remainder;
            }
            let Some(((offset, length), file)) = previous.zip(self.file.as_ref()) else { return Ok(()) };
            block.resize(length, 0);
            file.read_exact_at(&mut block, offset)?;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn returns_every_value_in_time_order_and_keeps_one_block_of_each_distant_second() {
        let mut queue = DeferredQueue::new();
        let mut expected: Vec<u64> =
            (0..50_000).map(|index| index % 3 * 1_800_000_000 + index * 7919 % 2_000_000).collect();
        expected.iter().for_each(|&due_us| queue.push(due_us, due_us));
        assert!(queue.blocks.range(RESIDENT_BUCKET_COUNT..).all(|(_, block)| block.len() < BLOCK_BYTES));
        expected.sort_unstable();
        let mut values = Vec::new();
        for now_us in [500_000, 1_800_700_000, 4_000_000_000] {
            values.extend(std::iter::from_fn(|| queue.pop_due(now_us).unwrap()));
            assert_eq!(values, expected[..expected.partition_point(|&due_us| due_us <= now_us)]);
        }
    }
}
