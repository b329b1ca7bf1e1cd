//! The memory in which a supervisor keeps a sequencer's [`DurableMark`] from one process to the next.
//!
//! It is an anonymous file that each process receives as its standard input. It has no path, so a restored directory
//! cannot bring back an old mark, and it ends with the supervisor. A write within one page is atomic under SIGKILL.

use std::fs::File;
use std::io::Result;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;

use folkring_consensus::durable_mark::DurableMark;
use folkring_wire::codec::{decode_value, encode_value};
use rustix::fs::{MemfdFlags, memfd_create};

/// Exceeds the longest encoding. Zero bytes decode as no mark.
const FILE_BYTES: usize = 2 * size_of::<DurableMark>();

pub(crate) fn create_mark_file() -> Result<File> {
    Ok(memfd_create("folkring-durable-mark", MemfdFlags::CLOEXEC)?.into())
}

pub(crate) struct MarkFile {
    file: File,
    mark: Option<DurableMark>,
}

impl MarkFile {
    pub fn from_standard_input() -> Result<Self> {
        let file = File::from(std::io::stdin().as_fd().try_clone_to_owned()?);
        let mut contents = [0; FILE_BYTES];
        file.read_at(&mut contents, 0)?;
        Ok(Self { file, mark: decode_value(&contents) })
    }

    pub fn mark(&self) -> Option<DurableMark> {
        self.mark
    }

    /// Costs one system call if `mark` has changed.
    pub fn write_mark(&mut self, mark: Option<DurableMark>) -> Result<()> {
        if std::mem::replace(&mut self.mark, mark) != mark {
            self.file.write_all_at(&encode_value(&mark), 0)?;
        }
        Ok(())
    }
}
