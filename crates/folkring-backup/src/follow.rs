//! Archives the log continuously. Whenever the cluster no longer has the log after the archive's newest
//! revision, a new snapshot starts another restorable range.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, ensure};
use folkring_book::Revision;
use folkring_client::v1::Reason;
use folkring_protocol::batch::CommittedBatch;
use folkring_protocol::shard::backup::BackupRequest;

use crate::archive::encode_object;
use crate::catalog::LogRange;
use crate::store::StoreError;
use crate::{Archive, Catalog, Source, write_snapshot};

/// A log object ends with the response that reaches this size.
const OBJECT_BYTES: usize = 32 << 20;

#[derive(Debug)]
pub enum FollowEvent {
    SnapshotWritten(Revision),
    LogWritten(Revision),
    /// The cluster or the archive failed temporarily. Archiving resumes by itself.
    Interrupted(anyhow::Error),
}

fn is_expired(error: &anyhow::Error) -> bool {
    error
        .downcast_ref::<folkring_client::Error>()
        .is_some_and(|error| error.reason == Reason::RevisionExpired)
}

fn is_transient(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(folkring_client::Error::is_transient)
        || error.downcast_ref().is_some_and(StoreError::is_transient)
}

/// Writes the new log once per `interval`. Dropping the future at any point leaves a valid archive.
pub async fn follow_log(
    source: &Source,
    archive: &Archive,
    interval: Duration,
    report_event: impl Fn(FollowEvent),
) -> Result<Infallible> {
    loop {
        let Err(error) = resume_archiving(source, archive, interval, &report_event).await;
        if !is_expired(&error) && !is_transient(&error) {
            return Err(error);
        }
        report_event(FollowEvent::Interrupted(error));
        tokio::time::sleep(interval).await;
    }
}

async fn resume_archiving(
    source: &Source,
    archive: &Archive,
    interval: Duration,
    report_event: &impl Fn(FollowEvent),
) -> Result<Infallible> {
    if let Some(range) = Catalog::read(archive).await?.list_restorable_ranges().pop() {
        let Err(error) = copy_log(source, archive, *range.end(), interval, report_event).await;
        if !is_expired(&error) {
            return Err(error);
        }
        report_event(FollowEvent::Interrupted(error));
    }
    // The log is copied during the snapshot, which can take longer than the cluster retains it.
    let start = source.start_snapshot().await?;
    let copy_snapshot = async {
        write_snapshot(source, archive, &start, |_| ()).await?;
        report_event(FollowEvent::SnapshotWritten(start.revision));
        Ok(())
    };
    futures::future::try_join(
        copy_log(source, archive, start.revision, interval, report_event),
        copy_snapshot,
    )
    .await
    .map(|(never, ())| never)
}

async fn copy_log(
    source: &Source,
    archive: &Archive,
    mut after_revision: Revision,
    interval: Duration,
    report_event: &impl Fn(FollowEvent),
) -> Result<Infallible> {
    loop {
        let next_round = tokio::time::sleep(interval);
        let commit_revision = source.start_snapshot().await?.revision;
        ensure!(
            after_revision <= commit_revision,
            "the archive has revision {after_revision}, beyond the cluster's {commit_revision}"
        );
        while after_revision < commit_revision {
            let (batches, last_revision) = read_batches(source, after_revision, commit_revision).await?;
            archive
                .write_bytes(
                    &LogRange { after_revision, last_revision }.format_name(),
                    encode_object(&batches),
                )
                .await?;
            report_event(FollowEvent::LogWritten(last_revision));
            after_revision = last_revision;
        }
        next_round.await;
    }
}

/// Returns one object's batches and their last revision.
async fn read_batches(
    source: &Source,
    mut after_revision: Revision,
    commit_revision: Revision,
) -> Result<(Vec<CommittedBatch>, Revision)> {
    let (mut batches, mut byte_count) = (Vec::new(), 0);
    while after_revision < commit_revision && byte_count < OBJECT_BYTES {
        let response: Vec<CommittedBatch> = source.read_data(BackupRequest::Log { after_revision }).await?;
        for batch in response.into_iter().filter(|batch| !batch.transactions.is_empty()) {
            ensure!(
                batch.previous.revision <= after_revision,
                "the cluster's log has a gap after revision {after_revision}"
            );
            after_revision = batch.position.revision;
            byte_count += batch.count_bytes();
            batches.push(CommittedBatch { control: None, ..batch });
        }
    }
    Ok((batches, after_revision))
}
