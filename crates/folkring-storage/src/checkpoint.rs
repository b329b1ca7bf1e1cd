//! Files that appear whole or not at all: streamed checkpoints and small metadata files.
//!
//! A writer fills `NAME.tmp`, syncs it, renames it to `NAME` and syncs the directory. An abandoned
//! writer leaves the temporary file, which the next writer of `NAME` replaces.

use std::sync::Arc;

use bytes::Bytes;

use crate::{
    FileSystem, Result,
    record::{FILE_HEADER_BYTES, Magic, RecordFile, RecordReader, RecordWriter},
};

const MAGIC: Magic = *b"FKCP";

/// Writes a checkpoint record by record. It can move between disk jobs.
#[derive(Debug)]
pub struct CheckpointWriter {
    file_system: Arc<dyn FileSystem>,
    name: String,
    writer: RecordWriter,
}

impl CheckpointWriter {
    pub fn create(file_system: &Arc<dyn FileSystem>, name: &str) -> Result<Self> {
        let writer = RecordWriter::create(&**file_system, &format!("{name}.tmp"), MAGIC)?;
        Ok(Self { file_system: file_system.clone(), name: name.to_owned(), writer })
    }

    pub fn write_record(&mut self, payload: &[u8]) -> Result<()> {
        self.writer.write_record(payload).map(drop)
    }

    /// Durably replaces any earlier file of this name, and returns the file's length.
    pub fn commit(mut self) -> Result<u64> {
        self.writer.buffer_record(true, &[]);
        self.writer.finish()?;
        self.file_system.rename_file(&self.writer.file().name, &self.name)?;
        self.file_system.sync_directory()?;
        Ok(self.writer.get_length())
    }
}

/// Reads the records of a checkpoint in order, even after the file is replaced or removed.
#[derive(Debug)]
pub struct CheckpointReader {
    reader: RecordReader,
    is_finished: bool,
}

impl CheckpointReader {
    /// Returns `None` if no file has that `name`.
    pub fn open(file_system: &Arc<dyn FileSystem>, name: &str) -> Result<Option<Self>> {
        let file = match RecordFile::open(&**file_system, name, MAGIC) {
            Err(error) if error.is_not_found() => return Ok(None),
            result => result?,
        };
        // A process that crashed between the rename and the directory sync left a name that a power
        // loss could still revert, after the caller has acted on the contents.
        file_system.sync_directory()?;
        let length = file.file.get_length()?;
        let reader = RecordReader::new(Arc::new(file), FILE_HEADER_BYTES, length);
        Ok(Some(Self { reader, is_finished: false }))
    }

    /// Returns `None` after the last record. A truncated file is reported as corrupt.
    pub fn read_record(&mut self) -> Result<Option<Bytes>> {
        if self.is_finished {
            return Ok(None);
        }
        let record = self.reader.read_record()?;
        let record = record.ok_or_else(|| self.reader.report_corruption("the end record is missing"))?;
        self.is_finished = record.flag;
        Ok((!record.flag).then_some(record.payload))
    }
}

/// Atomically and durably replaces the file `name` with checksummed `contents`.
pub fn write_atomic_file(file_system: &Arc<dyn FileSystem>, name: &str, contents: &[u8]) -> Result<()> {
    let mut writer = CheckpointWriter::create(file_system, name)?;
    writer.write_record(contents)?;
    writer.commit().map(drop)
}

/// Returns what [`write_atomic_file`] wrote, or `None` if no file has that `name`.
pub fn read_atomic_file(file_system: &Arc<dyn FileSystem>, name: &str) -> Result<Option<Bytes>> {
    match CheckpointReader::open(file_system, name)? {
        Some(mut reader) => reader.read_record(),
        None => Ok(None),
    }
}
