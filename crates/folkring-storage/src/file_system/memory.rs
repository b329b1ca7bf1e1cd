//! An in-memory disk with seeded faults, for tests and the simulator.
//!
//! Each file and the directory have a visible state (the page cache) and a durable state. A power
//! loss keeps an arbitrary part of the difference, which is the least that POSIX guarantees.

use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

use parking_lot::{Mutex, MutexGuard};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{File, FileSystem};

/// Smaller than a real sector, so that the short writes of a simulation also tear.
const TEAR_UNIT_BYTES: usize = 32;

/// Clones share one disk.
#[derive(Clone, Debug)]
pub struct MemoryFileSystem {
    disk: Arc<Mutex<Disk>>,
}

/// The durable contents of a disk at one time.
#[derive(Clone, Debug, Default)]
pub struct MemoryDiskSnapshot {
    files: BTreeMap<String, Vec<u8>>,
}

type SharedInode = Arc<Mutex<Inode>>;

#[derive(Debug, Default)]
struct Inode {
    visible: Vec<u8>,
    durable: Vec<u8>,
    unsynced_ranges: Vec<Range<usize>>,
    unreadable_offset: Option<u64>,
}

impl Inode {
    fn persist_range(&mut self, range: Range<usize>) {
        copy_into(&mut self.durable, range.start, &self.visible[range]);
    }

    fn lose_power(&mut self, random: &mut ChaCha8Rng) {
        for range in std::mem::take(&mut self.unsynced_ranges) {
            match random.random_range(0..5) {
                0 => self.persist_range(range),
                1 => self.persist_range(range.start..random.random_range(range.start..=range.end)),
                2 => {
                    for start in range.clone().step_by(TEAR_UNIT_BYTES) {
                        if random.random_bool(0.8) {
                            self.persist_range(start..range.end.min(start + TEAR_UNIT_BYTES));
                        }
                    }
                }
                _ => {}
            }
        }
        self.visible.clone_from(&self.durable);
    }
}

fn copy_into(contents: &mut Vec<u8>, offset: usize, data: &[u8]) {
    if contents.len() < offset {
        contents.resize(offset, 0);
    }
    let (overwritten, appended) = data.split_at(data.len().min(contents.len() - offset));
    contents[offset..][..overwritten.len()].copy_from_slice(overwritten);
    contents.extend_from_slice(appended);
}

/// An atomic change to the directory: a removal, a creation, or both (a rename).
#[derive(Debug)]
struct DirectoryChange {
    removed_name: Option<String>,
    added_entry: Option<(String, SharedInode)>,
}

impl DirectoryChange {
    fn apply_to(&self, directory: &mut BTreeMap<String, SharedInode>) {
        if let Some(name) = &self.removed_name {
            directory.remove(name);
        }
        directory.extend(self.added_entry.clone());
    }
}

#[derive(Debug)]
struct Disk {
    random: ChaCha8Rng,
    visible: BTreeMap<String, SharedInode>,
    durable: BTreeMap<String, SharedInode>,
    unsynced_changes: Vec<DirectoryChange>,
    capacity_bytes: u64,
    operation_count: u64,
    operation_limit: u64,
    should_fail_next_sync: bool,
    should_fail_all_reads: bool,
}

impl Disk {
    fn change_directory(&mut self, removed_name: Option<&str>, added_entry: Option<(&str, SharedInode)>) {
        let change = DirectoryChange {
            removed_name: removed_name.map(str::to_owned),
            added_entry: added_entry.map(|(name, inode)| (name.to_owned(), inode)),
        };
        change.apply_to(&mut self.visible);
        self.unsynced_changes.push(change);
    }

    fn find_inode(&self, name: &str) -> io::Result<SharedInode> {
        let inode = self.visible.get(name).cloned();
        inode.ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, format!("file {name} does not exist")))
    }

    fn get_used_bytes(&self) -> u64 {
        self.visible.values().map(|inode| inode.lock().visible.len() as u64).sum()
    }

    fn get_free_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.get_used_bytes())
    }

    fn check_sync_failure(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.should_fail_next_sync) {
            return Err(io::Error::other("injected fsync failure"));
        }
        Ok(())
    }
}

impl MemoryFileSystem {
    pub const DEFAULT_CAPACITY_BYTES: u64 = 1 << 40;

    /// Creates an empty disk. `seed` determines the effect of each fault.
    pub fn new(seed: u64) -> Self {
        let disk = Disk {
            random: ChaCha8Rng::seed_from_u64(seed),
            visible: BTreeMap::new(),
            durable: BTreeMap::new(),
            unsynced_changes: Vec::new(),
            capacity_bytes: Self::DEFAULT_CAPACITY_BYTES,
            operation_count: 0,
            operation_limit: u64::MAX,
            should_fail_next_sync: false,
            should_fail_all_reads: false,
        };
        Self { disk: Arc::new(Mutex::new(disk)) }
    }

    /// Keeps, tears or drops each unsynced write and directory change, and clears pending failures.
    /// Files that were open must not be used afterwards.
    pub fn lose_power(&self) {
        self.clear_pending_failures();
        let disk = &mut *self.disk.lock();
        for change in disk.unsynced_changes.drain(..) {
            if disk.random.random_bool(0.4) {
                change.apply_to(&mut disk.durable);
            }
        }
        // If a rename survived and an earlier one did not, an inode has two names: separate them.
        for inode in disk.durable.values_mut() {
            inode.lock().lose_power(&mut disk.random);
            let contents = inode.lock().durable.clone();
            let unreadable_offset = inode.lock().unreadable_offset;
            *inode = create_inode(contents);
            inode.lock().unreadable_offset = unreadable_offset;
        }
        disk.visible.clone_from(&disk.durable);
    }

    /// Lets `operation_count` more modifications or syncs succeed and fails all later ones, as if
    /// the process had crashed at that point.
    pub fn crash_after_operations(&self, operation_count: u64) {
        let mut disk = self.disk.lock();
        disk.operation_limit = disk.operation_count.saturating_add(operation_count);
    }

    /// Returns whether an operation failed because of [`Self::crash_after_operations`].
    pub fn has_crashed(&self) -> bool {
        let disk = self.disk.lock();
        disk.operation_count > disk.operation_limit
    }

    /// Fails one sync. As on Linux, the file's pages stay readable but no later sync writes them.
    pub fn fail_next_sync(&self) {
        self.disk.lock().should_fail_next_sync = true;
    }

    /// Cancels [`Self::crash_after_operations`] and [`Self::fail_next_sync`]. Unsynced writes stay
    /// visible, as after a process restart.
    pub fn clear_pending_failures(&self) {
        let mut disk = self.disk.lock();
        disk.operation_limit = u64::MAX;
        disk.should_fail_next_sync = false;
    }

    /// Fails each write that would extend the files beyond `capacity_bytes` in total.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.disk.lock().capacity_bytes = capacity_bytes;
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.disk.lock().get_used_bytes()
    }

    /// Inverts one random bit of the byte at `offset` of the file `name`.
    pub fn corrupt_byte(&self, name: &str, offset: u64) -> io::Result<()> {
        let mut disk = self.disk.lock();
        let mask = 1 << disk.random.random_range(0..8);
        let inode = disk.find_inode(name)?;
        let Inode { visible, durable, .. } = &mut *inode.lock();
        for byte in [visible, durable].into_iter().filter_map(|contents| contents.get_mut(offset as usize)) {
            *byte ^= mask;
        }
        Ok(())
    }

    /// Until [`Self::clear_read_failures`], fails with `EIO` each read of the byte at `offset` of the file `name`.
    pub fn fail_reads_at(&self, name: &str, offset: u64) -> io::Result<()> {
        self.disk.lock().find_inode(name)?.lock().unreadable_offset = Some(offset);
        Ok(())
    }

    /// Until [`Self::clear_read_failures`], fails with `EIO` each read of any file, also of one that is created later.
    pub fn fail_all_reads(&self) {
        self.disk.lock().should_fail_all_reads = true;
    }

    pub fn clear_read_failures(&self) {
        let mut disk = self.disk.lock();
        disk.should_fail_all_reads = false;
        disk.visible.values().for_each(|inode| inode.lock().unreadable_offset = None);
    }

    /// Corrupts one byte before the trailing zeros of a random file, and returns the file's name.
    pub fn corrupt_random_file(&self) -> Option<String> {
        let (name, offset) = {
            let disk = &mut *self.disk.lock();
            let file_index = disk.random.random_range(0..disk.visible.len().max(1));
            let (name, inode) = disk.visible.iter().nth(file_index)?;
            let last_offset = inode.lock().visible.iter().rposition(|byte| *byte != 0)?;
            (name.clone(), disk.random.random_range(0..=last_offset))
        };
        self.corrupt_byte(&name, offset as u64).ok().map(|()| name)
    }

    pub fn take_snapshot(&self) -> MemoryDiskSnapshot {
        let disk = self.disk.lock();
        let files = disk.durable.iter().map(|(name, inode)| (name.clone(), inode.lock().durable.clone()));
        MemoryDiskSnapshot { files: files.collect() }
    }

    /// Rolls the disk back to `snapshot`.
    pub fn restore_snapshot(&self, snapshot: &MemoryDiskSnapshot) {
        self.clear_pending_failures();
        let disk = &mut *self.disk.lock();
        disk.durable =
            snapshot.files.iter().map(|(name, data)| (name.clone(), create_inode(data.clone()))).collect();
        disk.visible.clone_from(&disk.durable);
        disk.unsynced_changes.clear();
    }

    /// Replaces the disk with an empty one.
    pub fn wipe_disk(&self) {
        self.restore_snapshot(&MemoryDiskSnapshot::default());
    }

    fn begin_operation(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let mut disk = self.disk.lock();
        disk.operation_count += 1;
        if disk.operation_count > disk.operation_limit {
            return Err(io::Error::other("injected crash"));
        }
        Ok(disk)
    }
}

fn create_inode(contents: Vec<u8>) -> SharedInode {
    Arc::new(Mutex::new(Inode { visible: contents.clone(), durable: contents, ..Inode::default() }))
}

impl FileSystem for MemoryFileSystem {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let inode = SharedInode::default();
        self.begin_operation()?.change_directory(None, Some((name, inode.clone())));
        Ok(Arc::new(MemoryFile { file_system: self.clone(), inode }))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let inode = self.disk.lock().find_inode(name)?;
        Ok(Arc::new(MemoryFile { file_system: self.clone(), inode }))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut disk = self.begin_operation()?;
        let inode = disk.find_inode(old_name)?;
        disk.change_directory(Some(old_name), Some((new_name, inode)));
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.begin_operation()?.change_directory(Some(name), None);
        Ok(())
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.disk.lock().visible.keys().cloned().collect())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let disk = &mut *self.begin_operation()?;
        disk.check_sync_failure()?;
        for change in disk.unsynced_changes.drain(..) {
            change.apply_to(&mut disk.durable);
        }
        Ok(())
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        Ok(self.disk.lock().get_free_bytes())
    }
}

#[derive(Debug)]
struct MemoryFile {
    file_system: MemoryFileSystem,
    inode: SharedInode,
}

impl File for MemoryFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let should_fail_all_reads = self.file_system.disk.lock().should_fail_all_reads;
        let inode = self.inode.lock();
        if should_fail_all_reads
            || inode
                .unreadable_offset
                .is_some_and(|other| (offset..offset + buffer.len() as u64).contains(&other))
        {
            return Err(rustix::io::Errno::IO.into());
        }
        let data = inode.visible.get(offset as usize..).and_then(|suffix| suffix.get(..buffer.len()));
        buffer.copy_from_slice(data.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let disk = self.file_system.begin_operation()?;
        let end = offset + data.len() as u64;
        let added_bytes = end.saturating_sub(self.get_length()?);
        if added_bytes > 0 && added_bytes > disk.get_free_bytes() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let mut inode = self.inode.lock();
        copy_into(&mut inode.visible, offset as usize, data);
        inode.unsynced_ranges.push(offset as usize..end as usize);
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.inode.lock().visible.len() as u64)
    }

    fn sync(&self) -> io::Result<()> {
        let mut disk = self.file_system.begin_operation()?;
        let mut inode = self.inode.lock();
        let ranges = std::mem::take(&mut inode.unsynced_ranges);
        disk.check_sync_failure()?;
        for range in ranges {
            inode.persist_range(range);
        }
        Ok(())
    }
}
