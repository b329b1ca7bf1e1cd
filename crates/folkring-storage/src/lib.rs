//! Durable storage of one node: a write-ahead log, checkpoint files and a history store.
//!
//! Everything here is synchronous, handles only bytes, and reaches the disk through [`FileSystem`],
//! so the simulator runs the production recovery code against a disk with seeded faults.
//! `docs/formats.md` specifies the files.

mod checkpoint;
mod erase;
mod error;
mod file_system;
mod history;
mod log;
mod object_cache;
mod object_file;
mod record;

pub use checkpoint::{CheckpointReader, CheckpointWriter, read_atomic_file, write_atomic_file};
pub use erase::{complete_interrupted_erase, erase_storage};
pub use error::{Result, StorageError};
pub use file_system::{
    File, FileSystem, MemoryDiskSnapshot, MemoryFileSystem, RealFileSystem, VolatileFileSystem,
};
pub use history::{
    HistoryEntry, HistoryJob, HistoryKey, HistoryManifest, HistoryOptions, HistoryStore, HistoryView,
    Indexing, MergeCursor, OwnedEntry, RunExtent, RunFamily, RunFile, RunWriter, TimeRanges, Version1Entry,
    log_runs, transfer,
};
pub use log::{Log, LogIterator, LogOptions, LogPosition, LogRecord};
pub use object_cache::CachedObjectStore;
pub use object_file::{MemoryObjectStore, ObjectFile, ObjectStore, write_verified_object};
