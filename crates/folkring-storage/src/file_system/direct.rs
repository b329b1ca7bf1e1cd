//! Reads and sequential writes that bypass the page cache.
//!
//! Logs, runs and checkpoints are written once and rarely read. Caching them costs more CPU than producing
//! them; see `journal/background-work.md`. `O_DIRECT` transfers only whole blocks of aligned memory, so a
//! write that starts inside a block repeats that block's earlier bytes, as the page cache would.

use std::{cell::RefCell, fs, io, os::unix::fs::FileExt};

use parking_lot::Mutex;

use super::BLOCK_BYTES;

const MAXIMUM_TRANSFER_BYTES: usize = 512 << 10;

thread_local! {
    static TRANSFER_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// Calls `transfer` with aligned memory of at least `length` bytes, in whole blocks.
fn with_aligned_buffer<T>(length: usize, transfer: impl FnOnce(&mut [u8]) -> T) -> T {
    TRANSFER_BUFFER.with_borrow_mut(|buffer| {
        let length = length.next_multiple_of(BLOCK_BYTES);
        buffer.resize(buffer.len().max(length + BLOCK_BYTES), 0);
        let start = buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        transfer(&mut buffer[start..start + length])
    })
}

/// Returns the offset of the block that contains `offset`, and the distance from there.
fn split_offset(offset: u64) -> (u64, usize) {
    let head_length = offset % BLOCK_BYTES as u64;
    (offset - head_length, head_length as usize)
}

/// The partial block with which the last write ended.
#[derive(Debug, Default)]
struct Tail {
    block_offset: u64,
    data: Vec<u8>,
}

#[derive(Debug)]
pub(super) struct DirectFile {
    file: fs::File,
    tail: Mutex<Tail>,
}

impl DirectFile {
    pub fn new(file: fs::File) -> Self {
        Self { file, tail: Mutex::default() }
    }

    /// Call it when the file is written through another descriptor.
    pub fn invalidate_tail(&self) {
        *self.tail.lock() = Tail::default();
    }

    pub fn read_at(&self, mut offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        for part in buffer.chunks_mut(MAXIMUM_TRANSFER_BYTES) {
            let (block_offset, head_length) = split_offset(offset);
            let end = head_length + part.len();
            with_aligned_buffer(end, |blocks| {
                let mut length = 0;
                while length < end {
                    let read_length =
                        self.file.read_at(&mut blocks[length..], block_offset + length as u64)?;
                    length += read_length;
                    if length < end && (read_length == 0 || !read_length.is_multiple_of(BLOCK_BYTES)) {
                        return Err(io::Error::from(io::ErrorKind::UnexpectedEof));
                    }
                }
                part.copy_from_slice(&blocks[head_length..end]);
                Ok(())
            })?;
            offset += part.len() as u64;
        }
        Ok(())
    }

    /// Writes `data`, followed by zeros up to the end of its last block.
    pub fn append_at(&self, mut offset: u64, data: &[u8]) -> io::Result<()> {
        let tail = &mut *self.tail.lock();
        for part in data.chunks(MAXIMUM_TRANSFER_BYTES) {
            let (block_offset, head_length) = split_offset(offset);
            if (tail.block_offset, tail.data.len()) != (block_offset, head_length) {
                let mut data = vec![0; head_length];
                self.read_at(block_offset, &mut data)?;
                *tail = Tail { block_offset, data };
            }
            offset += part.len() as u64;
            let end = head_length + part.len();
            with_aligned_buffer(end, |blocks| {
                blocks[..head_length].copy_from_slice(&tail.data);
                blocks[head_length..end].copy_from_slice(part);
                blocks[end..].fill(0);
                tail.data.clear();
                self.file.write_all_at(blocks, block_offset)?;
                let (tail_offset, tail_length) = split_offset(offset);
                tail.block_offset = tail_offset;
                tail.data.extend_from_slice(&blocks[end - tail_length..end]);
                io::Result::Ok(())
            })?;
        }
        Ok(())
    }
}
