//! Downloads the open offers.
//!
//! The whole book comes in [parts](folkring_client_core::download) from all gateways. A part reaches the caller only when
//! it is complete, so a broken or slow stream costs only that part.

use std::sync::Arc;
use std::time::Duration;

use folkring_api::{CONCURRENT_SNAPSHOT_PART_COUNT, ConversionError, v1};
use folkring_book::SLOT_COUNT;
use folkring_client_core::download::{PartDurations, divide_slots};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};
use tonic::Streaming;

use crate::connection::await_response;
use crate::pool::{Gateway, GatewayPool};
use crate::retry::RetryState;
use crate::{Client, Error, Result, Stub};

/// A gateway may queue a download behind others. Pings detect a hung process sooner.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(60);

impl Client {
    /// Starts one attempt of a download from one gateway, for a caller that handles failures itself. Consecutive calls
    /// use different gateways.
    pub async fn stream_snapshot(
        &self,
        request: v1::StreamSnapshotRequest,
    ) -> Result<Streaming<v1::SnapshotChunk>> {
        open_stream(self.pool.get_stub(&self.pool.select_gateway())?, request).await
    }

    /// Yields each chunk of one snapshot once, undecoded, also if gateways fail meanwhile.
    pub fn download_chunks(
        &self,
        request: v1::StreamSnapshotRequest,
    ) -> BoxStream<'static, Result<v1::SnapshotChunk>> {
        let pool = self.pool.clone();
        let parts = if (request.first_slot, request.end_slot) == (0, None) {
            download_parts(pool, request, false).try_flatten_stream().boxed()
        } else {
            async move { download_from_any_gateway(&pool, request).await }.into_stream().boxed()
        };
        let mut completed_slot_count = 0;
        let list_chunks = move |mut chunks: Vec<v1::SnapshotChunk>| {
            chunks.iter_mut().for_each(|chunk| chunk.completed_slot_count += completed_slot_count);
            completed_slot_count =
                chunks.last().map_or(completed_slot_count, |chunk| chunk.completed_slot_count);
            stream::iter(chunks).map(Ok)
        };
        parts.map_ok(list_chunks).try_flatten().boxed()
    }

    /// Yields the chunks of each part of the whole book. If the revision expires, the remaining parts have later ones.
    pub(crate) fn download_parts_across_revisions(
        &self,
        request: v1::StreamSnapshotRequest,
    ) -> BoxStream<'static, Result<Vec<v1::SnapshotChunk>>> {
        download_parts(self.pool.clone(), request, true).try_flatten_stream().boxed()
    }

    /// Passes each chunk of [`Self::download_chunks`] to `add_chunk`, and returns the resulting state.
    pub async fn download_snapshot<S>(
        &self,
        request: v1::StreamSnapshotRequest,
        create_state: impl FnOnce() -> S,
        mut add_chunk: impl FnMut(&mut S, v1::SnapshotChunk) -> Result<()>,
    ) -> Result<S> {
        let (mut chunks, mut state) = (self.download_chunks(request), create_state());
        while let Some(chunk) = chunks.try_next().await? {
            add_chunk(&mut state, chunk)?;
            // The chunks of a part are all ready, and the caller's feed must not wait for them.
            tokio::task::yield_now().await;
        }
        Ok(state)
    }
}

async fn open_stream(
    mut stub: Stub,
    mut request: v1::StreamSnapshotRequest,
) -> Result<Streaming<v1::SnapshotChunk>> {
    if request.encoding == i32::from(v1::Encoding::Unspecified) {
        request.set_encoding(v1::Encoding::Compact);
    }
    Ok(await_response(CHUNK_TIMEOUT, stub.stream_snapshot(request)).await?.into_inner())
}

async fn await_while_live<T>(
    pool: &GatewayPool,
    gateway: &Arc<Gateway>,
    call: impl Future<Output = Result<T>>,
) -> Result<T> {
    tokio::select! {
        biased;
        result = call => result,
        error = pool.wait_for_failure(gateway) => Err(error),
    }
}

async fn collect_chunks(
    pool: &GatewayPool,
    gateway: &Arc<Gateway>,
    stub: Stub,
    request: v1::StreamSnapshotRequest,
) -> Result<Vec<v1::SnapshotChunk>> {
    let mut stream = await_while_live(pool, gateway, open_stream(stub, request)).await?;
    let mut chunks = Vec::new();
    while let Some(chunk) = await_while_live(pool, gateway, await_response(CHUNK_TIMEOUT, stream.message()))
        .await
        .map_err(Error::from_open_stream)?
    {
        chunks.push(chunk);
    }
    Ok(chunks)
}

/// The request timeout runs from the first failure, because a download may take longer than it.
async fn wait_for_retry(
    pool: &GatewayPool,
    retry: &mut Option<RetryState>,
    gateway: &Arc<Gateway>,
    error: Error,
) -> Result<Arc<Gateway>> {
    pool.wait_for_retry(retry.get_or_insert_with(|| RetryState::new(pool.get_time_us())), gateway, error)
        .await
}

async fn download_from_any_gateway(
    pool: &GatewayPool,
    request: v1::StreamSnapshotRequest,
) -> Result<Vec<v1::SnapshotChunk>> {
    let (mut retry, mut gateway) = (None, pool.select_gateway());
    loop {
        let download = collect_chunks(pool, &gateway, pool.get_stub(&gateway)?, request.clone());
        let failure_count = retry.as_ref().map_or(0, RetryState::failure_count);
        let timeout = Duration::from_micros(pool.policy.attempt_timeout_us) * (1 + failure_count.min(4));
        let result = tokio::select! {
            result = pool.connector.await_call(download) => result,
            // A ping through a balancer says nothing about the gateway that has this call. A request without slots is not queued.
            () = tokio::time::sleep(timeout), if gateway.is_balancer() && request.end_slot == Some(0) => {
                Err(Error::new(v1::Reason::Timeout, format!("no response within {timeout:.1?}")))
            }
        };
        match result {
            Err(error) => gateway = wait_for_retry(pool, &mut retry, &gateway, error).await?,
            chunks => return chunks,
        }
    }
}

/// Yields the chunks of each part.
async fn download_parts(
    pool: Arc<GatewayPool>,
    request: v1::StreamSnapshotRequest,
    allows_later_revisions: bool,
) -> Result<BoxStream<'static, Result<Vec<v1::SnapshotChunk>>>> {
    // A request without slots only selects the revision.
    let empty_request = v1::StreamSnapshotRequest { end_slot: Some(0), ..request.clone() };
    let chunk = download_from_any_gateway(&pool, empty_request).await?.pop();
    let revision = chunk.ok_or_else(|| ConversionError("the snapshot has no chunk".into()))?.revision;
    let download = Arc::new(DividedDownload {
        request: v1::StreamSnapshotRequest { revision: Some(revision), minimum_revision: None, ..request },
        allows_later_revisions,
        gateways: pool.list_download_gateways(),
        durations: watch::Sender::default(),
        pool,
    });
    let mut parts =
        Vec::from_iter(divide_slots(SLOT_COUNT as u32, download.gateways.len()).into_iter().enumerate());
    // Concurrent downloads must not visit the gateways together.
    let first_index = rand::random_range(0..parts.len());
    parts.rotate_left(first_index);
    let tasks = stream::iter(parts).map(move |(part_index, slots)| {
        // In a task of its own, a part's duration excludes the pauses of the caller.
        let (task, result) = download.clone().download_part(part_index, slots).remote_handle();
        tokio::spawn(task);
        result
    });
    Ok(tasks.buffer_unordered(CONCURRENT_SNAPSHOT_PART_COUNT).boxed())
}

struct DividedDownload {
    pool: Arc<GatewayPool>,
    /// Names a revision.
    request: v1::StreamSnapshotRequest,
    allows_later_revisions: bool,
    /// In the same order on every client.
    gateways: Vec<Arc<Gateway>>,
    durations: watch::Sender<PartDurations>,
}

impl DividedDownload {
    async fn download_part(
        self: Arc<Self>,
        part_index: usize,
        slots: std::ops::Range<u32>,
    ) -> Result<Vec<v1::SnapshotChunk>> {
        let mut request = v1::StreamSnapshotRequest {
            first_slot: slots.start,
            end_slot: Some(slots.end),
            ..self.request.clone()
        };
        let mut candidates = self.gateways.iter().cycle().skip(part_index);
        let (mut retry, mut replacement, mut move_count) = (None, None, 0);
        loop {
            let healthy = candidates.by_ref().take(self.gateways.len()).find(|gateway| gateway.is_healthy());
            let gateway =
                healthy.cloned().or(replacement.take()).unwrap_or_else(|| self.pool.select_gateway());
            let start_time = Instant::now();
            let stub = self.pool.get_temporary_stub(&gateway)?;
            let download = collect_chunks(&self.pool, &gateway, stub, request.clone());
            tokio::select! {
                biased;
                result = self.pool.connector.await_call(download) => match result {
                    Ok(chunks) => {
                        let duration_us = start_time.elapsed().as_micros() as u64;
                        self.durations.send_modify(|durations| durations.record_duration(duration_us));
                        return Ok(chunks);
                    }
                    Err(Error { reason: v1::Reason::RevisionExpired, .. })
                        if self.allows_later_revisions && request.revision.is_some() =>
                    {
                        request.minimum_revision = request.revision.take();
                    }
                    Err(error) => replacement = Some(wait_for_retry(&self.pool, &mut retry, &gateway, error).await?),
                },
                () = self.wait_for_timeout(start_time, move_count), if self.gateways.len() > 1 => move_count += 1,
            }
        }
    }

    async fn wait_for_timeout(&self, start_time: Instant, move_count: u32) {
        let mut durations = self.durations.subscribe();
        loop {
            let timeout_us = durations.borrow_and_update().get_timeout_us(move_count);
            let Some(deadline) = timeout_us.map(|timeout_us| start_time + Duration::from_micros(timeout_us))
            else {
                let _ = durations.changed().await;
                continue;
            };
            if timeout_at(deadline, durations.changed()).await.is_err() {
                return;
            }
        }
    }
}
