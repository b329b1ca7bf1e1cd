//! The boundary between storage code and a disk: one flat directory with POSIX durability rules.

mod direct;
mod memory;
mod real;
mod volatile;

use std::{fmt::Debug, io, sync::Arc};

pub use memory::{MemoryDiskSnapshot, MemoryFileSystem};
pub use real::RealFileSystem;
pub use volatile::VolatileFileSystem;

/// The unit of uncached I/O, and a multiple of the sector size of common disks.
pub(crate) const BLOCK_BYTES: usize = 4096;

/// A node's directory. File names contain no path separator.
///
/// Creations, renames and removals survive a power loss only after [`FileSystem::sync_directory`].
/// An open [`File`] stays usable after its name is renamed or removed.
pub trait FileSystem: Debug + Send + Sync {
    /// Creates an empty file, after removing any file with that `name`.
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>>;
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Atomically replaces `new_name`.
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;
    /// Succeeds also if no file has that `name`.
    fn remove_file(&self, name: &str) -> io::Result<()>;
    /// Returns the names of all files in ascending order.
    fn list_files(&self) -> io::Result<Vec<String>>;
    fn sync_directory(&self) -> io::Result<()>;
    fn get_free_bytes(&self) -> io::Result<u64>;
}

/// An open file. Writes survive a power loss only after [`File::sync`].
pub trait File: Debug + Send + Sync {
    /// Fills `buffer`, or fails with `UnexpectedEof`.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes all of `data`, extending the file if necessary.
    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()>;
    /// Like [`File::read_at`], for data that is read once or that [`File::append_at`] is extending.
    fn read_uncached_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_at(offset, buffer)
    }
    /// Like [`File::write_at`], for a sequential writer whose data need not be cached. `offset` is at most the
    /// file's length. The rest of the last 4 KiB block may be overwritten or extended with zeros.
    fn append_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.write_at(offset, data)
    }
    fn get_length(&self) -> io::Result<u64>;
    fn sync(&self) -> io::Result<()>;
}
