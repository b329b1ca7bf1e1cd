//! The records of a recording. A record that the file's end cuts off counts as absent, so a killed recorder leaves a valid file.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use prost::Message;

use crate::v1::Reason;
use crate::{Error, Result};

const MAGIC: &[u8; 4] = b"FKRC";
const FORMAT_VERSION: u32 = 1;
/// The payload's length and checksum, and the checksum of those two.
const RECORD_HEADER_BYTES: usize = 12;

pub(super) fn create_error(path: &Path, cause: impl std::fmt::Display) -> Error {
    let message = format!("recording {}: {cause}", path.display());
    Error::new(Reason::InvalidArgument, message)
}

fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from_le_bytes(bytes[offset..offset + 4].try_into().expect("the range has 4 bytes"))
}

pub(super) struct RecordWriter {
    file: File,
    path: PathBuf,
    /// An abandoned file without a whole snapshot is emptied, so that the next attempt can use its path.
    pub has_snapshot: bool,
}

impl RecordWriter {
    pub fn create(path: &Path) -> Result<Self> {
        let create_file = || {
            let mut file = File::options().append(true).create(true).open(path)?;
            if file.try_lock().is_err() || file.metadata()?.len() > 0 {
                return Err(io::Error::other("the file exists already; remove it or choose another path"));
            }
            file.write_all(&[*MAGIC, FORMAT_VERSION.to_le_bytes()].concat()).map(|()| file)
        };
        let file = create_file().map_err(|error| create_error(path, error))?;
        Ok(Self { file, path: path.into(), has_snapshot: false })
    }

    pub fn append_message(&mut self, message: &impl Message) -> Result<()> {
        let payload = message.encode_to_vec();
        let mut record = [payload.len() as u32, crc32fast::hash(&payload)].map(u32::to_le_bytes).concat();
        record.extend(crc32fast::hash(&record).to_le_bytes());
        record.extend(payload);
        self.file.write_all(&record).map_err(|error| create_error(&self.path, error))
    }

    pub fn sync(&self) -> Result<()> {
        match self.file.sync_data() {
            // A pipe has nothing to sync.
            Err(error) if error.kind() != ErrorKind::InvalidInput => Err(create_error(&self.path, error)),
            _ => Ok(()),
        }
    }
}

impl Drop for RecordWriter {
    fn drop(&mut self) {
        if !self.has_snapshot {
            let _ = self.file.set_len(0);
        }
    }
}

/// Keeps its own offset, because forked processes share that of the file.
pub(super) struct RecordReader {
    file: File,
    pub path: PathBuf,
    offset: u64,
}

impl RecordReader {
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::open(path).map_err(|error| create_error(path, error))?;
        let reader = Self { file, path: path.into(), offset: 8 };
        let header = reader.read_bytes(0, 8)?.filter(|header| header.starts_with(MAGIC));
        match header.map(|header| read_u32(&header, 4)) {
            Some(FORMAT_VERSION) => Ok(reader),
            Some(version) => {
                Err(create_error(path, format!("format version {version} is not {FORMAT_VERSION}")))
            }
            None => Err(create_error(path, "the file was not written by `folkring watch --record`")),
        }
    }

    fn read_bytes(&self, offset: u64, length: usize) -> Result<Option<Vec<u8>>> {
        let mut bytes = vec![0; length];
        match self.file.read_exact_at(&mut bytes, offset) {
            Ok(()) => Ok(Some(bytes)),
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(None),
            Err(error) => Err(create_error(&self.path, error)),
        }
    }

    /// Returns `None` at the end of the file. A later call finds the records that were appended meanwhile.
    pub fn read_message<M: Message + Default>(&mut self) -> Result<Option<M>> {
        let report_damage =
            || create_error(&self.path, format!("the record at offset {} is damaged", self.offset));
        let Some(header) = self.read_bytes(self.offset, RECORD_HEADER_BYTES)? else { return Ok(None) };
        if crc32fast::hash(&header[..8]) != read_u32(&header, 8) {
            return Err(report_damage());
        }
        let payload_offset = self.offset + RECORD_HEADER_BYTES as u64;
        let Some(payload) = self.read_bytes(payload_offset, read_u32(&header, 0) as usize)? else {
            return Ok(None);
        };
        let message =
            M::decode(&payload[..]).ok().filter(|_| crc32fast::hash(&payload) == read_u32(&header, 4));
        let message = message.ok_or_else(report_damage)?;
        self.offset = payload_offset + payload.len() as u64;
        Ok(Some(message))
    }
}
