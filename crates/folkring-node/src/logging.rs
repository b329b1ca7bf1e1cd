//! Structured logs: one JSON object per line, in a file of bounded size.
//!
//! Each process writes its own file, so no node can block on a pipe to a paused supervisor. A failed
//! write loses the line and nothing else: a full disk must not stop a node that needs no disk.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, Result, anyhow};
use folkring_host::files::open_private_file;
use tracing::Level;

/// At this size `NAME.log` replaces `NAME.log.1`, so a process's logs never exceed twice the size.
const MAX_LOG_FILE_BYTES: u64 = 4 << 20;
const LEVEL_VARIABLE: &str = "FOLKRING_LOG";

/// Sends this process's `tracing` events to `path`, and makes a panic in any thread end the process.
pub fn start_logging(path: &Path) -> Result<()> {
    let level = match std::env::var(LEVEL_VARIABLE) {
        Ok(name) => name.parse().with_context(|| format!("invalid {LEVEL_VARIABLE} {name:?}"))?,
        Err(_) => Level::INFO,
    };
    let writer =
        Mutex::new(RotatingFile { path: path.to_owned(), max_bytes: MAX_LOG_FILE_BYTES, file: None });
    let builder = tracing_subscriber::fmt().json().flatten_event(true).with_max_level(level);
    builder.with_writer(writer).log_internal_errors(false).try_init().map_err(|error| anyhow!(error))?;

    let default_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        default_hook(panic);
        // SAFETY: `_exit` has no preconditions. Unlike `abort` it writes no core file with secrets.
        unsafe { libc::_exit(101) }
    }));
    Ok(())
}

struct RotatingFile {
    path: PathBuf,
    max_bytes: u64,
    /// The open file and its length.
    file: Option<(File, u64)>,
}

impl Write for RotatingFile {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (mut file, length) = match self.file.take() {
            Some(open) => open,
            None => {
                let file = open_private_file(&self.path).map_err(io::Error::other)?;
                let length = file.metadata()?.len();
                (file, length)
            }
        };
        file.write_all(line)?;
        match length + line.len() as u64 {
            length if length < self.max_bytes => self.file = Some((file, length)),
            _ => fs::rename(&self.path, self.path.with_extension("log.1"))?,
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_only_the_newest_two_files() {
        let directory = tempfile::tempdir().unwrap();
        let mut log = RotatingFile { path: directory.path().join("node.log"), max_bytes: 4, file: None };
        for line in ["a\n", "b\n", "c\n", "d\n", "e\n"] {
            log.write_all(line.as_bytes()).unwrap();
        }
        let read_log = |name| fs::read_to_string(directory.path().join(name)).unwrap();
        assert_eq!([read_log("node.log.1"), read_log("node.log")], ["c\nd\n", "e\n"]);
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 2);
    }
}
