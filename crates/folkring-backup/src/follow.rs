//! Archives the log continuously. Whenever the cluster no longer has the log after the archive's newest
//! revision, a new snapshot starts another restorable range.

use std::convert::Infallible;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use folkring_book::Revision;
use futures::FutureExt;

use crate::archive::ArchiveAbsent;
use crate::catalog::{LOG_PREFIX, LogRange, list_snapshots};
use crate::log::LogBuffer;
use crate::source::is_expired;
use crate::store::StoreError;
use crate::{Archive, Catalog, Coverage, Source, write_snapshot};

#[derive(Debug)]
pub enum FollowEvent {
    SnapshotWritten(Revision),
    LogWritten(Revision),
    /// The cluster or the archive failed temporarily. Archiving resumes by itself.
    Interrupted(anyhow::Error),
}

fn is_transient(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(folkring_client::Error::is_transient)
        || error.downcast_ref().is_some_and(StoreError::is_transient)
        || error.is::<ArchiveAbsent>()
}

/// Writes the new log once per `interval`. Dropping the future at any point leaves a valid archive.
pub async fn follow_log(
    source: &Source,
    archive: &Archive,
    interval: Duration,
    report_event: impl Fn(FollowEvent),
) -> Result<Infallible> {
    let mut archive = archive.clone();
    loop {
        let Err(error) = resume_archiving(source, &mut archive, interval, &report_event).await;
        if !is_expired(&error) && !is_transient(&error) {
            return Err(error);
        }
        report_event(FollowEvent::Interrupted(error));
        tokio::time::sleep(interval).await;
    }
}

async fn resume_archiving(
    source: &Source,
    archive: &mut Archive,
    interval: Duration,
    report_event: &impl Fn(FollowEvent),
) -> Result<Infallible> {
    // If this process began before the file system was mounted, the location now has another archive, with another end.
    archive.switch_to_mounted_archive().await?;
    let catalog = read_catalog_while_copying(source, archive, interval, report_event).await?;
    if let Some(range) = catalog.list_ranges(Coverage::Restorable).pop() {
        // The last process may have ended between an object and its record.
        archive.record_end(*range.end()).await?;
        let Err(error) = futures::future::try_join(
            copy_log(source, archive, *range.end(), &AtomicBool::new(true), interval, report_event),
            backfill_log(source, archive, &catalog, interval, report_event).map(Ok),
        )
        .await;
        if !is_expired(&error) {
            return Err(error);
        }
        report_event(FollowEvent::Interrupted(error));
    }
    // The log is copied during the snapshot, which can take longer than the cluster retains it.
    let start = source.start_snapshot().await?;
    let has_snapshot = AtomicBool::new(false);
    let copy_snapshot = async {
        let manifest = write_snapshot(source, archive, &start, |_| ()).await?;
        has_snapshot.store(true, Relaxed);
        report_event(FollowEvent::SnapshotWritten(manifest.revision));
        Ok(())
    };
    futures::future::try_join(
        copy_log(source, archive, start.revision, &has_snapshot, interval, report_event),
        copy_snapshot,
    )
    .await
    .map(|(never, ())| never)
}

/// Copies the log between the restorable ranges, from the newest gap back to the first that the cluster cannot fill.
/// A snapshot that is written while no follower runs leaves such a gap.
async fn backfill_log(
    source: &Source,
    archive: &Archive,
    catalog: &Catalog,
    interval: Duration,
    report_event: &impl Fn(FollowEvent),
) {
    for ranges in catalog.list_ranges(Coverage::Restorable).windows(2).rev() {
        let (mut revision, target) = (*ranges[0].end(), *ranges[1].start());
        while revision < target {
            let copy_object = async {
                let mut buffer = LogBuffer::new(revision);
                buffer.read_batches(source, target).await?;
                buffer.write_object(archive, LOG_PREFIX).await
            };
            match copy_object.await {
                Ok(range) => revision = range.last_revision,
                Err(error) if is_transient(&error) => {
                    report_event(FollowEvent::Interrupted(error));
                    tokio::time::sleep(interval).await;
                }
                Err(_) => return,
            }
        }
    }
}

/// Listing a large archive can take longer than the cluster retains its log, so the log after the recorded end is copied
/// meanwhile. The result includes that log. Earlier releases record no end, so it can be anywhere in the cluster's log.
async fn read_catalog_while_copying(
    source: &Source,
    archive: &Archive,
    interval: Duration,
    report_event: &impl Fn(FollowEvent),
) -> Result<Catalog> {
    let min_end = match archive.read_end().await? {
        None => list_snapshots(archive).await?.pop().map(|snapshot| snapshot.revision),
        recorded_end => recorded_end,
    };
    let Some(min_end) = min_end else { return Catalog::read(archive).await };
    // One for each attempt.
    let ranges = Mutex::new(Vec::<LogRange>::new());
    let lock_ranges = || ranges.lock().expect("nothing panics while it holds the lock");
    let record_event = |event| {
        if let (FollowEvent::LogWritten(revision), Some(range)) = (&event, lock_ranges().last_mut()) {
            range.last_revision = *revision;
        }
        report_event(event);
    };
    let copy_with_retries = async {
        loop {
            tokio::time::sleep(interval).await;
            let end = lock_ranges().last().map_or(min_end, |range| range.last_revision);
            // An error that lasts recurs after the listing, and is handled then.
            let Ok(after_revision) = source.find_log_start(end).await else { continue };
            lock_ranges().push(LogRange { after_revision, last_revision: after_revision });
            let has_snapshot = AtomicBool::new(false);
            let _ = copy_log(source, archive, after_revision, &has_snapshot, interval, &record_event).await;
        }
    };
    let mut catalog = tokio::select! {
        catalog = Catalog::read(archive) => catalog?,
        never = copy_with_retries => never,
    };
    lock_ranges().iter().for_each(|&range| catalog.add_log_range(range));
    Ok(catalog)
}

async fn copy_log(
    source: &Source,
    archive: &Archive,
    after_revision: Revision,
    has_snapshot: &AtomicBool,
    interval: Duration,
    report_event: &impl Fn(FollowEvent),
) -> Result<Infallible> {
    // A log object of this release implies that the record exists.
    archive.record_end(Revision(0)).await?;
    let (mut buffer, mut previous_start) = (LogBuffer::new(after_revision), None);
    loop {
        let (start_time, next_round) = (Instant::now(), tokio::time::sleep(interval));
        let start = source.start_snapshot().await?;
        archive.record_changes(source, previous_start.as_ref(), &start).await?;
        let commit_revision = previous_start.insert(start).revision;
        ensure!(
            buffer.last_revision() <= commit_revision,
            "the archive has revision {}, beyond the cluster's {commit_revision}",
            buffer.last_revision()
        );
        while buffer.last_revision() < commit_revision {
            buffer.read_batches(source, commit_revision).await?;
            buffer.write_object(archive, LOG_PREFIX).await?;
            archive.record_end(buffer.last_revision()).await?;
            report_event(FollowEvent::LogWritten(buffer.last_revision()));
        }
        // The log alone restores nothing.
        if has_snapshot.load(Relaxed) {
            archive.check_presence().await?;
            source.report_completion(start_time).await;
        }
        next_round.await;
    }
}
