//! The framing that every storage file shares: a versioned header, then checksummed records.
//!
//! Checksums are seeded with the file's salt and the record's offset. A record that an earlier use
//! of a recycled file left behind, or that a misdirected write put elsewhere, is therefore invalid.

use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{File, FileSystem, Result, StorageError, file_system::BLOCK_BYTES};

pub const FILE_HEADER_BYTES: u64 = 24;
pub const RECORD_HEADER_BYTES: usize = 16;
pub const RECORD_ALIGNMENT: usize = 8;
/// Background writers write this much at a time, so that a log write never waits behind more.
pub const WRITE_INCREMENT_BYTES: usize = 256 << 10;
/// Background writers sync after this much, which bounds what a log sync flushes from the disk's cache.
const SYNC_INCREMENT_BYTES: u64 = 2 << 20;
const FORMAT_VERSION: u32 = 5;
/// Versions 3 to 5 only add kinds of payloads, which an older reader would take for corruption.
const MIN_FORMAT_VERSION: u32 = 2;
const FLAG_BIT: u32 = 1 << 31;
const MAXIMUM_READ_AHEAD_BYTES: usize = 128 << 10;

pub type Magic = [u8; 4];

pub fn encode_file_header(magic: Magic, salt: u64) -> Vec<u8> {
    let mut header = magic.to_vec();
    header.put_u32_le(FORMAT_VERSION);
    header.put_u64_le(salt);
    header.put_u64_le(xxh3_64(&header));
    header
}

pub const fn compute_record_length(payload_length: usize) -> usize {
    RECORD_HEADER_BYTES + payload_length.next_multiple_of(RECORD_ALIGNMENT)
}

/// Writes one increment of a background writer.
pub fn write_increment(file: &dyn File, offset: u64, data: &[u8]) -> std::io::Result<()> {
    file.append_at(offset, data)?;
    let is_sync_due = offset % SYNC_INCREMENT_BYTES + data.len() as u64 >= SYNC_INCREMENT_BYTES;
    if is_sync_due { file.sync() } else { Ok(()) }
}

pub struct Record {
    pub offset: u64,
    /// One bit whose meaning depends on the kind of file.
    pub flag: bool,
    pub payload: Bytes,
}

pub struct RecordHeader {
    pub flag: bool,
    pub payload_length: usize,
    seed: u64,
    checksum: u64,
}

/// An open file with a valid header.
#[derive(Debug)]
pub struct RecordFile {
    pub name: String,
    pub file: Arc<dyn File>,
    pub salt: u64,
}

impl RecordFile {
    pub fn open(file_system: &dyn FileSystem, name: &str, magic: Magic) -> Result<Self> {
        let file = file_system.open_file(name)?;
        if file.get_length()? < FILE_HEADER_BYTES {
            return Err(StorageError::new_corrupt(name, 0, "the file header is truncated"));
        }
        let mut header = [0; FILE_HEADER_BYTES as usize];
        file.read_at(0, &mut header)?;
        let mut fields = &header[magic.len()..];
        let (version, salt, checksum) = (fields.get_u32_le(), fields.get_u64_le(), fields.get_u64_le());
        if !header.starts_with(&magic) || checksum != xxh3_64(&header[..16]) {
            return Err(StorageError::new_corrupt(name, 0, "the file header is invalid"));
        }
        if !(MIN_FORMAT_VERSION..=FORMAT_VERSION).contains(&version) {
            return Err(StorageError::UnsupportedVersion { file_name: name.to_owned(), version });
        }
        Ok(Self { name: name.to_owned(), file, salt })
    }

    /// For a file that [`RecordWriter`] creates. It does not read the header.
    pub fn with_salt_of_name(file: Arc<dyn File>, name: &str) -> Self {
        Self { name: name.to_owned(), file, salt: xxh3_64(name.as_bytes()) }
    }

    fn compute_seed(&self, offset: u64, length_and_flag: u32) -> u64 {
        let fields = u128::from(offset) << 64 | u128::from(length_and_flag);
        // The low bit keeps zero-filled space from being a valid header.
        xxh3_64_with_seed(&fields.to_le_bytes(), self.salt) | 1
    }

    /// Appends to `buffer` a record that is valid at `offset` of this file.
    pub fn encode_record(&self, buffer: &mut Vec<u8>, offset: u64, flag: bool, payload: &[u8]) {
        assert!(payload.len() < FLAG_BIT as usize, "payload length {} is not below 2 GiB", payload.len());
        let end = buffer.len() + compute_record_length(payload.len());
        let length_and_flag = payload.len() as u32 | if flag { FLAG_BIT } else { 0 };
        let seed = self.compute_seed(offset, length_and_flag);
        buffer.put_u32_le(length_and_flag);
        buffer.put_u32_le(seed as u32);
        buffer.put_u64_le(xxh3_64_with_seed(payload, seed));
        buffer.extend_from_slice(payload);
        buffer.resize(end, 0);
    }

    fn decode_header(&self, data: &[u8], offset: u64) -> Option<RecordHeader> {
        let mut fields = data.get(..RECORD_HEADER_BYTES)?;
        let length_and_flag = fields.get_u32_le();
        let seed = self.compute_seed(offset, length_and_flag);
        (fields.get_u32_le() == seed as u32).then(|| RecordHeader {
            flag: length_and_flag & FLAG_BIT != 0,
            payload_length: (length_and_flag & !FLAG_BIT) as usize,
            seed,
            checksum: fields.get_u64_le(),
        })
    }

    /// Returns the header if `data`, which was read from `offset`, begins with a whole valid record.
    pub fn verify_record(&self, data: &[u8], offset: u64) -> Option<RecordHeader> {
        let header = self.decode_header(data, offset)?;
        let record = data.get(..compute_record_length(header.payload_length))?;
        let payload = &record[RECORD_HEADER_BYTES..][..header.payload_length];
        (xxh3_64_with_seed(payload, header.seed) == header.checksum).then_some(header)
    }

    pub fn report_corruption(&self, offset: u64, reason: &'static str) -> StorageError {
        StorageError::new_corrupt(&self.name, offset, reason)
    }
}

/// Reads the consecutive records of a synced byte range, in which an invalid record is corruption.
#[derive(Debug)]
pub struct RecordReader {
    file: Arc<RecordFile>,
    offset: u64,
    end_offset: u64,
    /// File contents from `offset` on.
    buffer: Bytes,
    /// Doubles with each read, so that a point read is small and a scan makes few system calls.
    read_ahead_bytes: usize,
    is_cached: bool,
}

impl RecordReader {
    pub fn new(file: Arc<RecordFile>, offset: u64, end_offset: u64) -> Self {
        Self { file, offset, end_offset, buffer: Bytes::new(), read_ahead_bytes: 20 << 10, is_cached: true }
    }

    /// Makes later reads use [`File::read_uncached_at`].
    pub fn bypass_cache(&mut self) {
        self.is_cached = false;
    }

    /// Sets the size of the next read.
    pub fn set_read_ahead(&mut self, byte_count: usize) {
        self.read_ahead_bytes = byte_count;
    }

    pub fn report_corruption(&self, reason: &'static str) -> StorageError {
        self.file.report_corruption(self.offset, reason)
    }

    pub fn read_record(&mut self) -> Result<Option<Record>> {
        let offset = self.offset;
        if offset >= self.end_offset {
            return Ok(None);
        }
        self.fill_buffer(RECORD_HEADER_BYTES)?;
        let header = self.file.decode_header(&self.buffer, offset);
        let header = header.ok_or_else(|| self.report_corruption("the record header is invalid"))?;
        let record_length = compute_record_length(header.payload_length);
        self.fill_buffer(record_length)?;
        if self.file.verify_record(&self.buffer, offset).is_none() {
            return Err(self.report_corruption("the record checksum does not match"));
        }
        let payload = self.buffer.slice(RECORD_HEADER_BYTES..RECORD_HEADER_BYTES + header.payload_length);
        self.buffer.advance(record_length);
        self.offset += record_length as u64;
        Ok(Some(Record { offset, flag: header.flag, payload }))
    }

    fn fill_buffer(&mut self, minimum_length: usize) -> Result<()> {
        let buffered_length = self.buffer.len();
        if buffered_length >= minimum_length {
            return Ok(());
        }
        let available_length = (self.end_offset - self.offset) as usize;
        if available_length < minimum_length {
            return Err(self.report_corruption("the record is truncated"));
        }
        let mut data = vec![0; self.read_ahead_bytes.clamp(minimum_length, available_length)];
        data[..buffered_length].copy_from_slice(&self.buffer);
        let (offset, unread) = (self.offset + buffered_length as u64, &mut data[buffered_length..]);
        let read_at = if self.is_cached { File::read_at } else { File::read_uncached_at };
        match read_at(&*self.file.file, offset, unread) {
            Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => {
                return Err(self.report_corruption("the file is truncated"));
            }
            result => result?,
        }
        self.buffer = data.into();
        self.read_ahead_bytes = (self.read_ahead_bytes * 2).min(MAXIMUM_READ_AHEAD_BYTES);
        Ok(())
    }
}

/// Writes the records of a file in order.
#[derive(Debug)]
pub struct RecordWriter {
    file: Arc<RecordFile>,
    written_length: u64,
    buffer: Vec<u8>,
    is_poisoned: bool,
}

impl RecordWriter {
    pub fn create(file_system: &dyn FileSystem, name: &str, magic: Magic) -> Result<Self> {
        Ok(Self::for_empty_file(file_system.create_file(name)?, name, magic))
    }

    pub fn for_empty_file(file: Arc<dyn File>, name: &str, magic: Magic) -> Self {
        let file = Arc::new(RecordFile::with_salt_of_name(file, name));
        Self { buffer: encode_file_header(magic, file.salt), file, written_length: 0, is_poisoned: false }
    }

    /// Continues a file whose header is already synced.
    pub fn open_after_header(file: Arc<RecordFile>) -> Self {
        Self { file, written_length: FILE_HEADER_BYTES, buffer: Vec::new(), is_poisoned: false }
    }

    pub fn file(&self) -> &Arc<RecordFile> {
        &self.file
    }

    pub fn unsynced_data(&self) -> &[u8] {
        &self.buffer
    }

    /// Returns the offset of the next record.
    pub fn get_length(&self) -> u64 {
        self.written_length + self.buffer.len() as u64
    }

    /// Buffers a record without I/O, and returns its offset.
    pub fn buffer_record(&mut self, flag: bool, payload: &[u8]) -> u64 {
        let offset = self.get_length();
        self.file.encode_record(&mut self.buffer, offset, flag, payload);
        offset
    }

    /// Buffers a record, writes an increment if one is complete, and returns the record's offset.
    pub fn write_record(&mut self, payload: &[u8]) -> Result<u64> {
        let offset = self.buffer_record(false, payload);
        if self.buffer.len() >= WRITE_INCREMENT_BYTES {
            self.write_prefix(self.buffer.len() / BLOCK_BYTES * BLOCK_BYTES, write_increment)?;
        }
        Ok(offset)
    }

    /// Makes the records durable. Zeros may follow them in the file.
    pub fn sync(&mut self) -> Result<()> {
        self.write_prefix(self.buffer.len(), |file, offset, data| {
            file.append_at(offset, data).and_then(|()| file.sync())
        })
    }

    /// Makes the records durable, and ends the file with the last one.
    pub fn finish(&mut self) -> Result<()> {
        self.write_prefix(self.buffer.len(), |file, offset, data| {
            file.write_at(offset, data).and_then(|()| file.sync())
        })
    }

    /// Passes the first `length` buffered bytes to `write`. After a failure they stay buffered and every call fails.
    fn write_prefix(
        &mut self,
        length: usize,
        write: impl FnOnce(&dyn File, u64, &[u8]) -> std::io::Result<()>,
    ) -> Result<()> {
        if std::mem::replace(&mut self.is_poisoned, true) {
            return Err(StorageError::Poisoned { name: self.file.name.clone() });
        }
        write(&*self.file.file, self.written_length, &self.buffer[..length])?;
        self.is_poisoned = false;
        self.written_length += length as u64;
        self.buffer.drain(..length);
        Ok(())
    }
}
