//! Downloads snapshots, with failover between servers.

use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use folkring_checker::event::{Partition, Read, SnapshotPage};
use futures::TryStreamExt;

use crate::clock::Clock;
use crate::history_file::History;
use crate::system::{Reader, SnapshotChunk, System};

/// Generous, because a server may queue a download behind those of other fleets.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Returns the snapshot's revision. `handle_chunk` also receives the index of the attempt, which changes when
/// a download fails and starts again.
pub(super) async fn download_snapshot(
    system: &dyn System,
    mut reader: Reader,
    minimum_revision: Option<u64>,
    mut handle_chunk: impl FnMut(u64, SnapshotChunk),
) -> Result<u64> {
    let mut first_failure = None;
    let mut attempt_index = 0;
    loop {
        let attempt = async {
            let (mut chunks, mut revision) = (system.read_snapshot(reader, minimum_revision), None);
            while let Some(chunk) = tokio::time::timeout(CHUNK_TIMEOUT, chunks.try_next()).await?? {
                revision = Some(chunk.revision);
                handle_chunk(attempt_index, chunk);
            }
            revision.context("the snapshot has no chunk")
        };
        match attempt.await {
            Err(_) if first_failure.get_or_insert_with(Instant::now).elapsed() < RETRY_TIMEOUT => {}
            result => return result.context("cannot download a snapshot"),
        }
        attempt_index += 1;
        reader.endpoint_index = (reader.endpoint_index + 1) % system.get_endpoint_count();
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Downloads a linearizable snapshot like [`download_snapshot`], and records the offers of `partition`.
pub(super) async fn record_snapshot(
    system: &dyn System,
    reader: Reader,
    clock: &Clock,
    (history, partition): (&mut History, Partition),
    mut handle_chunk: impl FnMut(u64, &SnapshotChunk),
) -> Result<u64> {
    let sent_at_us = clock.get_time_us();
    let mut record_page = |attempt_index: u64, SnapshotChunk { revision, mut offers }, is_last| {
        offers.retain(|offer| partition.contains_offer(offer.offer_id));
        history.record_read(&Read {
            sent_at_us,
            received_at_us: clock.get_time_us(),
            revision,
            is_linearizable: true,
            offers,
            missing_offer_ids: Vec::new(),
            snapshot: Some(SnapshotPage { snapshot_id: sent_at_us + attempt_index, is_last }),
        });
    };
    let mut last_attempt_index = 0;
    let revision = download_snapshot(system, reader, None, |attempt_index, chunk| {
        last_attempt_index = attempt_index;
        handle_chunk(attempt_index, &chunk);
        record_page(attempt_index, chunk, false);
    })
    .await?;
    record_page(last_attempt_index, SnapshotChunk { revision, offers: Vec::new() }, true);
    Ok(revision)
}
