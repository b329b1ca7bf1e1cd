//! Streams the book at one revision without disturbing clearing, also when every fleet asks at once.
//!
//! - Shards encode the chunks, and the core shares them between downloads at one revision, also across gateways.
//! - Downloads that accept any recent revision therefore wait for a shared one. Every gateway derives the same
//!   revisions from the log's timestamps, without a message.
//! - Sending is [background work](crate::background), with a deadline.

mod chunk_writer;
mod copies;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_stream::try_stream;
use bytes::Bytes;
use folkring_api::{CONCURRENT_SNAPSHOT_PART_COUNT, v1};
use folkring_book::{Revision, SLOT_COUNT, Slot};
use folkring_feed::encoding::Encoding;
use folkring_feed::goods_filter::GoodsFilter;
use folkring_gateway::{PageKey, ReadError, ReadResponse, exchanges_pages};
use folkring_wire::batch::CommittedBatch;
use folkring_wire::query::{ColumnChunk, Scan, ScanItems, ScanTable};
use futures::{Stream, StreamExt, stream};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use self::chunk_writer::ChunkWriter;
pub use self::copies::Copies;
use crate::Service;
use crate::auth::Caller;
use crate::background::measure_step;
use crate::error::{ApiError, ApiResult};
use crate::metrics::GaugeGuard;

const SLOTS_PER_RANGE: u32 = 8;
const RANGE_COUNT: u32 = SLOT_COUNT as u32 / SLOTS_PER_RANGE;
/// Coprime to `RANGE_COUNT`. Consecutive reads are this far apart, so they go to different shards.
const RANGE_STRIDE: u32 = 197;
/// Each gateway starts up to this many ranges into the order. Otherwise all request a page from its owner at once,
/// and with a high bound the pages in flight would wait at the shards until their requests time out.
const MAX_RANGE_OFFSET: u32 = 16;
const OFFERS_PER_PAGE: u32 = 16_384;
const MAX_CONCURRENT_RANGES: usize = 6;
const SHARED_REVISION_INTERVAL: Duration = Duration::from_secs(2);
/// An idle log yields no shared revision, so after this time a download reads the current one.
const SHARED_REVISION_TIMEOUT: Duration = Duration::from_millis(2_250);
/// Pacing never makes a download take longer than this, because its revision expires.
const MAX_PACED_DURATION: Duration = Duration::from_secs(20);

pub struct Snapshots {
    /// The newest shared revision, and the time until which downloads may start at it.
    shared_revision: watch::Sender<(Revision, Instant)>,
    /// The last batch's `log_time`, in units of `SHARED_REVISION_INTERVAL`.
    interval_index: AtomicU64,
    range_offset: u32,
}

impl Default for Snapshots {
    fn default() -> Self {
        Self {
            shared_revision: watch::Sender::new((Revision(0), Instant::now())),
            interval_index: AtomicU64::new(0),
            range_offset: rand::random_range(0..MAX_RANGE_OFFSET),
        }
    }
}

impl Snapshots {
    /// Shares the revision of the first batch of each interval.
    pub fn observe_batch(&self, batch: &CommittedBatch) {
        let interval_index = batch.log_time / SHARED_REVISION_INTERVAL.as_millis() as u64;
        if self.interval_index.swap(interval_index, Relaxed) != interval_index {
            self.share_revision(batch.position.revision);
        }
    }

    fn share_revision(&self, revision: Revision) {
        self.shared_revision.send_replace((revision, Instant::now() + SHARED_REVISION_INTERVAL));
    }

    async fn wait_for_shared_revision(&self, minimum_revision: Revision) -> Option<Revision> {
        let mut receiver = self.shared_revision.subscribe();
        let usable = receiver
            .wait_for(|&(revision, end_time)| revision >= minimum_revision && Instant::now() < end_time);
        Some(timeout(SHARED_REVISION_TIMEOUT, usable).await.ok()?.ok()?.0)
    }
}

fn parse_slots(request: &v1::StreamSnapshotRequest) -> ApiResult<Range<u32>> {
    let (first_slot, end_slot) = (request.first_slot, request.end_slot.unwrap_or(SLOT_COUNT as u32));
    if first_slot > end_slot || end_slot > SLOT_COUNT as u32 {
        let message =
            format!("first_slot {first_slot} to end_slot {end_slot} is not a range within 0 to {SLOT_COUNT}");
        return Err(ApiError::invalid_argument(message));
    }
    Ok(first_slot..end_slot)
}

/// The slots that pacing may spread over `MAX_PACED_DURATION`. A small range is one of many that a client reads in turn.
fn count_paced_slots(slots: &Range<u32>) -> u32 {
    slots.len().max(SLOT_COUNT / CONCURRENT_SNAPSHOT_PART_COUNT) as u32
}

/// Splits `slots` at the same boundaries for every download.
fn list_ranges(slots: Range<u32>, offset: u32) -> impl Iterator<Item = Range<u32>> {
    let starts =
        (offset..offset + RANGE_COUNT).map(|index| index * RANGE_STRIDE % RANGE_COUNT * SLOTS_PER_RANGE);
    let ranges = starts.map(move |start| start.max(slots.start)..(start + SLOTS_PER_RANGE).min(slots.end));
    ranges.filter(|range| !range.is_empty())
}

impl Service {
    /// Yields the bytes of framed `SnapshotChunk` messages.
    pub async fn stream_snapshot(
        self: Arc<Self>,
        caller: Arc<Caller>,
        request: v1::StreamSnapshotRequest,
    ) -> ApiResult<impl Stream<Item = ApiResult<Bytes>>> {
        caller.check_book_access()?;
        let (slots, filter) = (parse_slots(&request)?, GoodsFilter::parse(&request.goods)?);
        let encoding = Encoding::parse(request.encoding)?;
        let guards =
            (self.fleets.admit_stream(&caller.fleet)?, GaugeGuard::new(&self.metrics.snapshot_stream_count));
        let visibility = caller.select_visibility(request.include_client_references);
        self.confirm_caller(&caller).await?;
        let (revision, start_time) = (self.select_revision(&request).await?, Instant::now());
        let is_shared = request.minimum_revision.is_some();
        let paced_slot_count = count_paced_slots(&slots);
        let mut writer = ChunkWriter::new(revision, encoding, visibility, filter);
        let service = self.clone();
        let mut ranges = stream::iter(list_ranges(slots.clone(), self.snapshots.range_offset))
            .map(move |range| service.clone().read_range(revision, range, is_shared))
            .buffer_unordered(MAX_CONCURRENT_RANGES);
        Ok(try_stream! {
            let _guards = guards;
            while let Some(range) = ranges.next().await {
                self.authenticator.check_validity(&caller)?;
                let (slot_count, chunks) = range?;
                let chunk_count = chunks.len();
                for (index, chunk) in chunks.into_iter().enumerate() {
                    let slot_position = writer.completed_slot_count + slot_count * index as u32 / chunk_count as u32;
                    let deadline = start_time + MAX_PACED_DURATION * slot_position / paced_slot_count;
                    let input_byte_count = chunk.columns.len();
                    let ((), encoding_time) = measure_step(|| writer.push_chunk(chunk, chunk_count));
                    let output = self.take_snapshot_output(&mut writer);
                    let byte_count = input_byte_count.max(output.iter().map(Bytes::len).sum());
                    self.background.pace_stream(byte_count, encoding_time, deadline).await;
                    for bytes in output {
                        yield bytes;
                    }
                }
                writer.completed_slot_count += slot_count;
            }
            writer.write_pending_offers();
            for bytes in self.take_snapshot_output(&mut writer) {
                yield bytes;
            }
        })
    }

    fn take_snapshot_output(&self, writer: &mut ChunkWriter) -> Vec<Bytes> {
        let (output, offer_count) = writer.take_output();
        self.metrics.snapshot_offer_count.inc_by(offer_count);
        output
    }

    /// Returns a committed revision.
    async fn select_revision(&self, request: &v1::StreamSnapshotRequest) -> ApiResult<Revision> {
        match (request.revision.map(Revision), request.minimum_revision.map(Revision)) {
            (None, None) => self.read_revision().await,
            (Some(revision), None) if revision <= self.feed.get_last_revision() => Ok(revision),
            (Some(revision), None) => self.read_revision_from(revision).await.map(|_| revision),
            (None, Some(minimum_revision)) => self.select_shared_revision(minimum_revision).await,
            (Some(revision), Some(minimum_revision)) => Err(ApiError::invalid_argument(format!(
                "revision {revision} and minimum_revision {minimum_revision} exclude each other"
            ))),
        }
    }

    async fn select_shared_revision(&self, minimum_revision: Revision) -> ApiResult<Revision> {
        let can_share =
            self.metrics.snapshot_stream_count.get() > 1 || exchanges_pages(&self.core.view.borrow().map);
        if can_share && let Some(revision) = self.snapshots.wait_for_shared_revision(minimum_revision).await {
            return Ok(revision);
        }
        let revision = self.read_revision_from(minimum_revision).await?;
        self.snapshots.share_revision(revision);
        Ok(revision)
    }

    /// Returns the commit revision, or an error if it is below `revision`.
    async fn read_revision_from(&self, revision: Revision) -> ApiResult<Revision> {
        let commit_revision = self.read_revision().await?;
        if commit_revision < revision {
            return Err(ReadError::FutureRevision { revision, commit_revision }.into());
        }
        Ok(commit_revision)
    }

    /// Returns the number of `slots` and their chunks.
    async fn read_range(
        self: Arc<Self>,
        revision: Revision,
        slots: Range<u32>,
        is_shared: bool,
    ) -> ApiResult<(u32, Vec<ColumnChunk>)> {
        let mut scan = Scan::new(ScanTable::OfferColumns, OFFERS_PER_PAGE);
        (scan.cursor.slot, scan.end_slot) = (Slot(slots.start as u16), Slot(slots.end as u16));
        let mut all_chunks = Vec::new();
        loop {
            let page = self.core.submit_page_read(PageKey { revision, scan }, is_shared).await?;
            let ReadResponse::Scan { items: ScanItems::OfferColumns(chunks), next_cursor, .. } = page else {
                unreachable!("a scan of OfferColumns returns column chunks")
            };
            all_chunks.extend(chunks);
            let Some(cursor) = next_cursor else { return Ok((slots.len() as u32, all_chunks)) };
            scan.cursor = cursor;
        }
    }
}
