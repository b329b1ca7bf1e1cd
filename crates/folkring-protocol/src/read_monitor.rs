//! Records the last read that a node's disk has failed, so that the next process can tell whether the error persists.

use std::io;
use std::sync::{Arc, Mutex};

use folkring_storage::{File, FileSystem, read_atomic_file, write_atomic_file};
use folkring_wire::codec::{decode_value, encode_value};
use serde::{Deserialize, Serialize};

pub const FAILED_READ_NAME: &str = "failed-read";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FailedRead {
    pub file_name: String,
    pub offset: u64,
    byte_count: usize,
    pub error: String,
}

impl FailedRead {
    /// Repeats the read without the page cache.
    pub fn is_persistent(&self, file_system: &dyn FileSystem) -> bool {
        file_system.open_file(&self.file_name).is_ok_and(|file| {
            file.read_uncached_at(self.offset, &mut vec![0; self.byte_count])
                .is_err_and(|error| is_disk_error(&error))
        })
    }
}

fn is_disk_error(error: &io::Error) -> bool {
    error.kind() != io::ErrorKind::UnexpectedEof
}

#[derive(Clone, Debug)]
pub struct ReadMonitor {
    pub file_system: Arc<dyn FileSystem>,
    last_failure: Arc<Mutex<Option<FailedRead>>>,
}

impl ReadMonitor {
    pub fn new(file_system: Arc<dyn FileSystem>) -> Self {
        Self { file_system, last_failure: Arc::default() }
    }

    pub fn get_last_failure(&self) -> Option<FailedRead> {
        self.last_failure.lock().expect("no holder of last_failure panics").clone()
    }

    /// Returns the read that failed in an earlier process, if it still fails.
    pub fn find_earlier_failure(&self) -> Option<FailedRead> {
        let failure: FailedRead = decode_value(&read_atomic_file(&self.file_system, FAILED_READ_NAME).ok()??);
        if failure.is_persistent(&*self.file_system) {
            return Some(failure);
        }
        // A record that remains costs one read at the next start.
        let _ = self.file_system.remove_file(FAILED_READ_NAME);
        None
    }

    fn record_failure(&self, failure: FailedRead) {
        let mut last_failure = self.last_failure.lock().expect("no holder of last_failure panics");
        if let Err(error) = write_atomic_file(&self.file_system, FAILED_READ_NAME, &encode_value(&failure)) {
            tracing::warn!(%error, "cannot record a failed read");
        }
        *last_failure = Some(failure);
    }

    fn wrap_file(&self, name: &str, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(MonitoredFile { monitor: self.clone(), name: name.to_owned(), file })
    }
}

impl FileSystem for ReadMonitor {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(name, self.file_system.create_file(name)?))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(name, self.file_system.open_file(name)?))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.file_system.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.file_system.remove_file(name)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.file_system.list_files()
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.file_system.sync_directory()
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        self.file_system.get_free_bytes()
    }
}

#[derive(Debug)]
struct MonitoredFile {
    monitor: ReadMonitor,
    /// After a rename, only the next process that reads the file records the current name.
    name: String,
    file: Arc<dyn File>,
}

impl MonitoredFile {
    fn observe_error(&self, offset: u64, byte_count: usize, error: &io::Error) {
        if is_disk_error(error) {
            let (file_name, error) = (self.name.clone(), error.to_string());
            self.monitor.record_failure(FailedRead { file_name, offset, byte_count, error });
        }
    }
}

impl File for MonitoredFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, buffer).inspect_err(|error| self.observe_error(offset, buffer.len(), error))
    }

    fn read_uncached_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file
            .read_uncached_at(offset, buffer)
            .inspect_err(|error| self.observe_error(offset, buffer.len(), error))
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.file.write_at(offset, data)
    }

    fn append_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.file.append_at(offset, data)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }
}
