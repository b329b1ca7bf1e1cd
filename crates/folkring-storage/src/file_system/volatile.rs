//! Emulates power loss and a slow disk for real processes.
//!
//! SIGKILL leaves the page cache intact, so it cannot reveal a missing `fsync`. This wrapper holds
//! unsynced writes in process memory, where SIGKILL drops them. Directory operations pass through
//! at once; only the simulator drops those.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use super::{File, FileSystem};

/// How often a delayed sync rereads the delay, so that removing the delay ends a long stall.
const DELAY_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Debug)]
pub struct VolatileFileSystem {
    inner: Arc<dyn FileSystem>,
    files: Mutex<BTreeMap<String, Arc<VolatileFile>>>,
    sync_delay: Arc<SyncDelay>,
}

impl VolatileFileSystem {
    pub fn new(inner: Arc<dyn FileSystem>) -> Self {
        Self { inner, files: Mutex::default(), sync_delay: Arc::default() }
    }

    /// Delays every sync by `delay`, including syncs that are already waiting.
    pub fn set_sync_delay(&self, delay: Duration) {
        let microseconds = delay.as_micros().try_into().unwrap_or(u64::MAX);
        self.sync_delay.microseconds.store(microseconds, Ordering::Relaxed);
    }

    fn register_file(&self, name: &str, inner: Arc<dyn File>) -> Arc<dyn File> {
        let sync_delay = self.sync_delay.clone();
        let file = Arc::new(VolatileFile { inner, unsynced_writes: Mutex::default(), sync_delay });
        self.files.lock().entry(name.to_owned()).or_insert(file).clone()
    }
}

impl FileSystem for VolatileFileSystem {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.files.lock().remove(name);
        Ok(self.register_file(name, self.inner.create_file(name)?))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.register_file(name, self.inner.open_file(name)?))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut files = self.files.lock();
        self.inner.rename_file(old_name, new_name)?;
        match files.remove(old_name) {
            Some(file) => files.insert(new_name.to_owned(), file),
            None => files.remove(new_name),
        };
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.files.lock().remove(name);
        self.inner.remove_file(name)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.sync_delay.wait_until_elapsed();
        self.inner.sync_directory()
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        self.inner.get_free_bytes()
    }
}

#[derive(Debug, Default)]
struct SyncDelay {
    microseconds: AtomicU64,
}

impl SyncDelay {
    fn wait_until_elapsed(&self) {
        let start = Instant::now();
        loop {
            let delay = Duration::from_micros(self.microseconds.load(Ordering::Relaxed));
            let remaining = delay.saturating_sub(start.elapsed());
            if remaining.is_zero() {
                return;
            }
            std::thread::sleep(remaining.min(DELAY_POLL_INTERVAL));
        }
    }
}

#[derive(Debug)]
struct UnsyncedWrite {
    offset: u64,
    data: Vec<u8>,
    is_append: bool,
}

#[derive(Debug)]
struct VolatileFile {
    inner: Arc<dyn File>,
    unsynced_writes: Mutex<Vec<UnsyncedWrite>>,
    sync_delay: Arc<SyncDelay>,
}

fn compute_length(synced_length: u64, writes: &[UnsyncedWrite]) -> u64 {
    writes.iter().map(|write| write.offset + write.data.len() as u64).fold(synced_length, u64::max)
}

impl VolatileFile {
    /// Reads the synced data with `read_synced`, and overlays the unsynced writes.
    fn read_merged(
        &self,
        offset: u64,
        buffer: &mut [u8],
        read_synced: impl FnOnce(&mut [u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let writes = self.unsynced_writes.lock();
        let synced_length = self.inner.get_length()?;
        let end = offset + buffer.len() as u64;
        if end > compute_length(synced_length, &writes) {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let (synced, unsynced) = buffer.split_at_mut((synced_length.clamp(offset, end) - offset) as usize);
        read_synced(synced)?;
        unsynced.fill(0);
        for UnsyncedWrite { offset: write_offset, data, .. } in writes.iter() {
            let overlap_start = offset.max(*write_offset);
            let length = end.min(write_offset + data.len() as u64).saturating_sub(overlap_start) as usize;
            if length > 0 {
                buffer[(overlap_start - offset) as usize..][..length]
                    .copy_from_slice(&data[(overlap_start - write_offset) as usize..][..length]);
            }
        }
        Ok(())
    }
}

impl File for VolatileFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_merged(offset, buffer, |synced| self.inner.read_at(offset, synced))
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.unsynced_writes.lock().push(UnsyncedWrite { offset, data: data.to_vec(), is_append: false });
        Ok(())
    }

    fn read_uncached_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_merged(offset, buffer, |synced| self.inner.read_uncached_at(offset, synced))
    }

    fn append_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.unsynced_writes.lock().push(UnsyncedWrite { offset, data: data.to_vec(), is_append: true });
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        let writes = self.unsynced_writes.lock();
        Ok(compute_length(self.inner.get_length()?, &writes))
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_delay.wait_until_elapsed();
        for UnsyncedWrite { offset, data, is_append } in self.unsynced_writes.lock().drain(..) {
            if is_append { self.inner.append_at(offset, &data) } else { self.inner.write_at(offset, &data) }?;
        }
        self.inner.sync()
    }
}
