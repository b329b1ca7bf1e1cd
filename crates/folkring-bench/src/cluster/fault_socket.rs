//! Asks another program, such as `benchmarks/multi_host.py`, to start and end faults on a cluster of several hosts.
//!
//! Each connection carries one line of JSON. The reply is an empty line, or the reason for a failure.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::workload::Fault;

const REPLY_TIMEOUT: Duration = Duration::from_secs(30);

/// A `fault` of `None` ends the current fault of the machines.
pub(super) fn request_fault(path: &Path, fault: Option<&Fault>, machine_ids: &[u32]) -> Result<()> {
    let mut stream = UnixStream::connect(path)
        .with_context(|| format!("cannot connect to --fault-socket {}", path.display()))?;
    stream.set_read_timeout(Some(REPLY_TIMEOUT))?;
    stream.write_all(
        format!("{}\n", serde_json::json!({ "fault": fault, "machine_ids": machine_ids })).as_bytes(),
    )?;
    let mut reply = String::new();
    BufReader::new(stream).read_line(&mut reply)?;
    ensure!(reply == "\n", "--fault-socket {} replied {:?}", path.display(), reply.trim());
    Ok(())
}
