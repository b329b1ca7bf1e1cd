//! A log with group commit, in an unnamed file in the working directory. Nothing reads it back.

use std::os::unix::fs::FileExt;
use std::sync::mpsc;

use anyhow::Result;
use bytes::Bytes;

/// Returns the sender of batches. `report_synced` receives the number of durable batches after each fsync.
pub fn spawn_log_writer(mut report_synced: impl FnMut(u64) + Send + 'static) -> Result<mpsc::Sender<Bytes>> {
    let file = tempfile::tempfile_in(".")?;
    let (sender, receiver) = mpsc::channel::<Bytes>();
    std::thread::spawn(move || {
        let (mut batch_count, mut offset) = (0, 0);
        while let Ok(first) = receiver.recv() {
            let batches: Vec<_> = [first].into_iter().chain(receiver.try_iter()).collect();
            let bytes = batches.concat();
            file.write_all_at(&bytes, offset).and_then(|()| file.sync_data()).expect("cannot write the log");
            offset += bytes.len() as u64;
            batch_count += batches.len() as u64;
            report_synced(batch_count);
        }
    });
    Ok(sender)
}
