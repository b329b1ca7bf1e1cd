//! Downloads the open offers at one revision, starting again on another gateway if the stream breaks.

use std::time::Duration;

use folkring_api::v1;
use tonic::Streaming;

use crate::connection::await_response;
use crate::pool::Gateway;
use crate::retry::RetryState;
use crate::{Client, Error, Result};

/// A gateway may queue a download behind others. HTTP/2 keepalive detects a hung process sooner.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(60);

impl Client {
    /// Starts one attempt of a download, for a caller that handles failures itself. Consecutive calls use different
    /// gateways.
    pub async fn stream_snapshot(
        &self,
        request: v1::StreamSnapshotRequest,
    ) -> Result<Streaming<v1::SnapshotChunk>> {
        self.open_snapshot(&self.pool.select_gateway(), request).await
    }

    async fn open_snapshot(
        &self,
        gateway: &Gateway,
        request: v1::StreamSnapshotRequest,
    ) -> Result<Streaming<v1::SnapshotChunk>> {
        let mut stub = self.pool.connector.create_stub(&gateway.endpoint)?;
        Ok(await_response(CHUNK_TIMEOUT, stub.stream_snapshot(request)).await?.into_inner())
    }

    /// Passes every chunk, undecoded, to `add_chunk`. Each attempt starts from a new `create_state()`, so the
    /// returned state has seen exactly one complete snapshot.
    pub async fn download_snapshot<S>(
        &self,
        request: v1::StreamSnapshotRequest,
        mut create_state: impl FnMut() -> S,
        mut add_chunk: impl FnMut(&mut S, v1::SnapshotChunk) -> Result<()>,
    ) -> Result<S> {
        // The request timeout runs from the first failure, because a download may take longer than it.
        let mut retry = None;
        loop {
            let gateway = self.pool.select_gateway();
            let attempt = async {
                let mut chunks = self.open_snapshot(&gateway, request.clone()).await?;
                let mut state = create_state();
                while let Some(chunk) =
                    await_response(CHUNK_TIMEOUT, chunks.message()).await.map_err(Error::from_open_stream)?
                {
                    add_chunk(&mut state, chunk)?;
                }
                Ok(state)
            };
            match attempt.await {
                Ok(state) => return Ok(state),
                Err(error) => {
                    let retry = retry.get_or_insert_with(|| RetryState::new(self.pool.get_time_us()));
                    self.pool.wait_for_retry(retry, &gateway, error).await?;
                }
            }
        }
    }
}
