//! Writes the history without disturbing the run.
//!
//! A thread of its own does the writing, because a `write` can block for as long as a file system commit, and
//! a blocked worker sends late. It also starts writeback continuously: the kernel would otherwise flush hundreds
//! of megabytes at once, on the disk on which the servers of a local cluster sync their logs.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, SyncSender};

use folkring_checker::HistoryWriter;
use folkring_checker::event::Header;

/// Blocks are about 64 KiB, and each takes two writes.
const QUEUE_LENGTH: usize = 4096;
const WRITEBACK_BYTES: u64 = 256 << 10;

pub(crate) type History = HistoryWriter<HistoryFile>;

enum Job {
    Write(Vec<u8>),
    Flush(SyncSender<io::Result<()>>),
}

pub(crate) struct HistoryFile(SyncSender<Job>);

pub(crate) fn create_history(path: &Path, header: &Header) -> io::Result<History> {
    let (file, (sender, jobs)) = (File::create(path)?, mpsc::sync_channel(QUEUE_LENGTH));
    std::thread::Builder::new().name("bench-history".into()).spawn(move || run_jobs(file, jobs))?;
    HistoryWriter::new(HistoryFile(sender), header)
}

impl Write for HistoryFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.send(Job::Write(bytes.to_vec())).map_err(io::Error::other)?;
        Ok(bytes.len())
    }

    /// Waits for all earlier writes and returns their first error.
    fn flush(&mut self) -> io::Result<()> {
        let (sender, result) = mpsc::sync_channel(1);
        self.0.send(Job::Flush(sender)).map_err(io::Error::other)?;
        result.recv().map_err(io::Error::other)?
    }
}

fn run_jobs(mut file: File, jobs: Receiver<Job>) {
    let (mut result, mut dirty_range) = (Ok(()), 0..0);
    for job in jobs {
        match job {
            Job::Flush(sender) => drop(sender.send(std::mem::replace(&mut result, Ok(())))),
            Job::Write(bytes) => {
                result = result.and_then(|()| file.write_all(&bytes));
                dirty_range.end += bytes.len() as u64;
            }
        }
        if dirty_range.end - dirty_range.start >= WRITEBACK_BYTES {
            // For dirty pages this advice starts their writeback without waiting for it.
            #[cfg(target_os = "linux")]
            let _ = rustix::fs::fadvise(&file, dirty_range.start, None, rustix::fs::Advice::DontNeed);
            dirty_range.start = dirty_range.end;
        }
    }
}
