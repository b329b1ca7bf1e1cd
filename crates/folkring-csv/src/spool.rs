//! Groups more records than fit in memory by a key.
//!
//! The rows of one offer may be anywhere in a file. Records are therefore hashed by key into partitions,
//! whose full buffers go to one unnamed temporary file. A partition has 1/512 of the keys.

use std::fs::File;
use std::hash::BuildHasher;
use std::io::{self, Seek, SeekFrom, Write};
use std::marker::PhantomData;
use std::os::unix::fs::FileExt;

use rayon::prelude::*;
use rustc_hash::FxBuildHasher;
use serde::Serialize;
use serde::de::DeserializeOwned;

const PARTITION_COUNT: usize = 512;
const CONCURRENT_PARTITION_COUNT: usize = 8;
const BUFFER_BYTES: usize = 16 << 10;

#[derive(Default, Clone)]
struct Partition {
    buffer: Vec<u8>,
    /// Offset and length of each buffer written to the file.
    extents: Vec<(u64, u64)>,
}

pub(crate) struct Spool<T> {
    partitions: Vec<Partition>,
    file: Option<File>,
    record_type: PhantomData<T>,
}

impl<T: Serialize + DeserializeOwned> Spool<T> {
    pub fn new() -> Self {
        Self { partitions: vec![Partition::default(); PARTITION_COUNT], file: None, record_type: PhantomData }
    }

    pub fn push(&mut self, key: impl std::hash::Hash, record: &T) -> io::Result<()> {
        // A partition's keys go into maps with the first hasher, so its bits must not select the partition.
        let hash = xxhash_rust::xxh3::xxh3_64(&FxBuildHasher.hash_one(key).to_le_bytes());
        let partition = &mut self.partitions[hash as usize % PARTITION_COUNT];
        postcard::to_io(record, &mut partition.buffer).map_err(io::Error::other)?;
        if partition.buffer.len() >= BUFFER_BYTES {
            let file = match &mut self.file {
                Some(file) => file,
                None => self.file.insert(tempfile::tempfile()?),
            };
            partition.extents.push((file.seek(SeekFrom::End(0))?, partition.buffer.len() as u64));
            file.write_all(&partition.buffer)?;
            partition.buffer.clear();
        }
        Ok(())
    }

    /// An input that stayed in memory is one partition, so the caller can restore its order.
    pub fn partition_count(&self) -> usize {
        if self.file.is_some() { PARTITION_COUNT } else { 1 }
    }

    /// Returns every record of the partition's keys; those of one key are in insertion order.
    pub fn read_partition(&self, index: usize) -> io::Result<Vec<T>> {
        self.read_share(index, self.partition_count())
    }

    pub fn is_empty(&self) -> bool {
        self.file.is_none() && self.partitions.iter().all(|partition| partition.buffer.is_empty())
    }

    /// Returns the records of the keys that a spool with `partition_count` partitions has in partition `index`.
    pub fn read_share(&self, index: usize, partition_count: usize) -> io::Result<Vec<T>> {
        let (mut bytes, length) = (Vec::new(), PARTITION_COUNT / partition_count);
        for partition in &self.partitions[index * length..][..length] {
            if let Some(file) = &self.file {
                for &(offset, byte_count) in &partition.extents {
                    let start = bytes.len();
                    bytes.resize(start + byte_count as usize, 0);
                    file.read_exact_at(&mut bytes[start..], offset)?;
                }
            }
            bytes.extend_from_slice(&partition.buffer);
        }
        let mut records = Vec::new();
        let mut unread = bytes.as_slice();
        while !unread.is_empty() {
            let (record, rest) = postcard::take_from_bytes(unread).map_err(io::Error::other)?;
            records.push(record);
            unread = rest;
        }
        Ok(records)
    }
}

/// Yields `process(index)` for each index below `count`, in order. Processes several at a time on other threads.
pub(crate) fn map_partitions<R: Send>(
    count: usize,
    process: impl Fn(usize) -> R + Sync,
) -> impl Iterator<Item = R> {
    (0..count).step_by(CONCURRENT_PARTITION_COUNT).flat_map(move |first_index| {
        let indexes = first_index..count.min(first_index + CONCURRENT_PARTITION_COUNT);
        indexes.into_par_iter().map(&process).collect::<Vec<_>>()
    })
}
