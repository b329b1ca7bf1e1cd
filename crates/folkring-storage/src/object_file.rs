//! Files of any length in an object store, which can only write an object whole.
//!
//! A file is a sequence of part objects, `NAME/00000000` and so on. Writes only fill a buffer, and the owner uploads
//! it separately. A failed upload can therefore be repeated without disturbing the code that writes the file.

use std::{collections::BTreeMap, fmt::Debug, io, ops::Range, sync::Arc};

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;

use crate::File;

/// The length of every part but the last. Stored files depend on it.
const PART_BYTES: u64 = 1 << 20;

/// A directory or a bucket. Its methods block, and may take seconds.
pub trait ObjectStore: Debug + Send + Sync {
    /// The object appears durably and whole, or not at all.
    fn write_object(&self, name: &str, contents: Bytes) -> io::Result<()>;
    /// Returns exactly the bytes at `offsets`. The error for a missing object has the kind `NotFound`.
    fn read_range(&self, name: &str, offsets: Range<u64>) -> io::Result<Bytes>;
    /// Returns the total length of the objects whose names begin with `directory` and a slash.
    fn count_bytes(&self, directory: &str) -> io::Result<u64>;
    /// Returns the name of an object that was written when the location was chosen, if there is one.
    fn get_marker_name(&self) -> Option<&str> {
        None
    }
}

/// Writes an object that is not empty, and reads it back.
pub fn write_verified_object(store: &dyn ObjectStore, name: &str, contents: Bytes) -> io::Result<()> {
    store.write_object(name, contents.clone())?;
    if store.read_range(name, 0..contents.len() as u64)? != contents {
        return Err(io::Error::other(format!("object {name} differs from what was just written to it")));
    }
    Ok(())
}

#[derive(Debug, Default)]
struct Buffer {
    /// The length of the parts that are uploaded, which precede `data`.
    uploaded_bytes: u64,
    data: BytesMut,
}

#[derive(Debug)]
pub struct ObjectFile {
    store: Arc<dyn ObjectStore>,
    name: String,
    buffer: Mutex<Buffer>,
}

impl ObjectFile {
    /// Does no I/O. The result can either read an existing file or write a new one from its start.
    pub fn new(store: Arc<dyn ObjectStore>, name: &str) -> Self {
        Self { store, name: name.to_owned(), buffer: Mutex::default() }
    }

    fn format_part_name(&self, offset: u64) -> String {
        format!("{}/{:08}", self.name, offset / PART_BYTES)
    }

    /// Fails unless the stored parts add up to `expected_length`.
    pub fn check_length(&self, expected_length: u64) -> io::Result<()> {
        match self.store.count_bytes(&self.name)? {
            length if length == expected_length => Ok(()),
            length => Err(io::Error::other(format!(
                "the objects in {} have {length} bytes instead of {expected_length}",
                self.name
            ))),
        }
    }

    /// Uploads and verifies the buffered parts that are full, and with `is_complete` also the last one.
    pub fn upload_parts(&self, is_complete: bool) -> io::Result<()> {
        let mut buffer = self.buffer.lock();
        while buffer.data.len() >= if is_complete { 1 } else { PART_BYTES as usize } {
            let length = buffer.data.len().min(PART_BYTES as usize);
            let part = Bytes::copy_from_slice(&buffer.data[..length]);
            write_verified_object(&*self.store, &self.format_part_name(buffer.uploaded_bytes), part)?;
            bytes::Buf::advance(&mut buffer.data, length);
            buffer.uploaded_bytes += length as u64;
        }
        Ok(())
    }
}

impl File for ObjectFile {
    fn read_at(&self, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        while !buffer.is_empty() {
            let start = offset % PART_BYTES;
            let length = (PART_BYTES - start).min(buffer.len() as u64);
            let (name, destination) =
                (self.format_part_name(offset), buffer.split_off_mut(..length as usize));
            let data = self.store.read_range(&name, start..start + length)?;
            match destination.filter(|destination| destination.len() == data.len()) {
                Some(destination) => destination.copy_from_slice(&data),
                None => return Err(io::Error::other(format!("object {name} is truncated"))),
            }
            offset += length;
        }
        Ok(())
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        assert_eq!(offset, self.get_length()?, "writes to {} must be sequential", self.name);
        self.buffer.lock().data.extend_from_slice(data);
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        let buffer = self.buffer.lock();
        Ok(buffer.uploaded_bytes + buffer.data.len() as u64)
    }

    /// Only [`ObjectFile::upload_parts`] makes data durable.
    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

/// An object store for tests and the simulator.
#[derive(Debug, Default)]
pub struct MemoryObjectStore {
    pub objects: Mutex<BTreeMap<String, Bytes>>,
    pub is_unreachable: Mutex<bool>,
}

impl MemoryObjectStore {
    fn check_reachable(&self) -> io::Result<()> {
        if *self.is_unreachable.lock() { Err(io::ErrorKind::ConnectionRefused.into()) } else { Ok(()) }
    }
}

impl ObjectStore for MemoryObjectStore {
    fn count_bytes(&self, directory: &str) -> io::Result<u64> {
        self.check_reachable()?;
        let (prefix, objects) = (format!("{directory}/"), self.objects.lock());
        Ok(objects
            .iter()
            .filter(|(name, _)| name.starts_with(&prefix))
            .map(|(_, object)| object.len() as u64)
            .sum())
    }

    fn write_object(&self, name: &str, contents: Bytes) -> io::Result<()> {
        self.check_reachable()?;
        self.objects.lock().insert(name.to_owned(), contents);
        Ok(())
    }

    fn read_range(&self, name: &str, offsets: Range<u64>) -> io::Result<Bytes> {
        self.check_reachable()?;
        let object =
            self.objects.lock().get(name).filter(|object| offsets.end <= object.len() as u64).cloned();
        Ok(object.ok_or(io::ErrorKind::NotFound)?.slice(offsets.start as usize..offsets.end as usize))
    }
}
