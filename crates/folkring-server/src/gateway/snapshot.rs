//! Streams the book at one revision without disturbing clearing, also when every fleet asks at once.
//!
//! - Shards see at most `MAX_CONCURRENT_READS` scans from this gateway, however many downloads run.
//! - Downloads at one revision share encoded slot ranges through a bounded cache. Those that accept any recent
//!   revision start in groups, so that they have one in common.
//! - One chunk is released per scheduler round, so the event loop never waits behind hundreds of socket writes.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_stream::try_stream;
use bytes::Bytes;
use folkring_api::columns::Encoder;
use folkring_api::v1;
use folkring_book::{Revision, SLOT_COUNT, Slot};
use folkring_protocol::gateway::{ReadError, ReadRequest, ReadResponse};
use folkring_protocol::query::{Scan, ScanItems, ScanTable};
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, Stream, StreamExt, stream};
use parking_lot::Mutex;
use prost::Message;
use prost::encoding::{WireType, encode_key, encode_varint};
use rustc_hash::FxHashMap;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::Instant;

use super::Service;
use super::auth::Caller;
use super::error::{ApiError, ApiResult};
use super::grpc_framing::encode_header;
use super::metrics::GaugeGuard;
use super::reads::read_core;
use super::visibility::{Encodings, Visibility};

const SLOTS_PER_RANGE: usize = 8;
const RANGE_COUNT: usize = SLOT_COUNT / SLOTS_PER_RANGE;
/// Coprime to `RANGE_COUNT`. Consecutive reads are this far apart, so they go to different shards.
const RANGE_STRIDE: usize = 197;
const OFFERS_PER_CHUNK: u32 = 4096;
const MAX_CONCURRENT_READS: usize = 6;
const MAX_CACHE_BYTES: usize = 192 << 20;
/// While a group is downloading, the next one starts this long after it.
const GROUP_INTERVAL: Duration = Duration::from_secs(2);
const GROUP_POLL_INTERVAL: Duration = Duration::from_millis(10);
const COLUMNS_FIELD_NUMBER: u32 = 3;

struct Chunk {
    offer_count: u32,
    columns: Encodings,
}

type RangeFuture = Shared<BoxFuture<'static, ApiResult<Arc<[Chunk]>>>>;
/// A revision and a range index.
type RangeKey = (Revision, usize);

#[derive(Default)]
struct Cache {
    download_counts: FxHashMap<Revision, usize>,
    ranges: FxHashMap<RangeKey, RangeFuture>,
    /// Loaded ranges with their sizes, oldest first.
    loaded_ranges: VecDeque<(RangeKey, usize)>,
    byte_count: usize,
}

impl Cache {
    fn finish_load(&mut self, key: RangeKey, result: &ApiResult<Arc<[Chunk]>>) {
        let is_shared = self.download_counts.get(&key.0).is_some_and(|count| *count > 1);
        let (Ok(chunks), true) = (result, is_shared) else {
            self.ranges.remove(&key);
            return;
        };
        let byte_count = chunks.iter().map(|chunk| chunk.columns.count_bytes()).sum();
        self.loaded_ranges.push_back((key, byte_count));
        self.byte_count += byte_count;
        while self.byte_count > MAX_CACHE_BYTES
            && let Some((key, byte_count)) = self.loaded_ranges.pop_front()
        {
            self.ranges.remove(&key);
            self.byte_count -= byte_count;
        }
    }

    fn end_download(&mut self, revision: Revision) {
        let count = self.download_counts.get_mut(&revision).expect("the download was counted");
        *count -= 1;
        if *count == 0 {
            self.download_counts.remove(&revision);
            self.ranges.retain(|key, _| key.0 != revision);
            self.loaded_ranges.retain(|(key, _)| key.0 != revision);
            self.byte_count = self.loaded_ranges.iter().map(|(_, byte_count)| byte_count).sum();
        }
    }
}

/// Downloads that started together. Each holds a reference until it ends.
struct Group {
    revision: Revision,
    start_time: Instant,
}

pub struct Snapshots {
    cache: Mutex<Cache>,
    last_group: tokio::sync::Mutex<Weak<Group>>,
    read_permits: Semaphore,
    chunk_requests: mpsc::UnboundedSender<oneshot::Sender<()>>,
}

impl Snapshots {
    /// Also returns the task that releases chunks. It is a task rather than a lock, which a stalled download
    /// could hold.
    pub fn new() -> (Self, impl Future<Output = ()>) {
        let (chunk_requests, mut receiver) = mpsc::unbounded_channel::<oneshot::Sender<()>>();
        let pace_chunks = async move {
            while let Some(request) = receiver.recv().await {
                let _ = request.send(());
                tokio::task::yield_now().await;
            }
        };
        let read_permits = Semaphore::new(MAX_CONCURRENT_READS);
        (
            Self { cache: Mutex::default(), last_group: Default::default(), read_permits, chunk_requests },
            pace_chunks,
        )
    }

    async fn wait_for_chunk_release(&self) {
        let (sender, receiver) = oneshot::channel();
        let _ = self.chunk_requests.send(sender);
        let _ = receiver.await;
    }
}

struct Download {
    service: Arc<Service>,
    group: Arc<Group>,
}

impl Download {
    fn new(service: Arc<Service>, group: Arc<Group>) -> Self {
        *service.snapshots.cache.lock().download_counts.entry(group.revision).or_default() += 1;
        Self { service, group }
    }

    /// The read is a task of its own, so that a stalled download does not stall the others that wait for it.
    fn get_range(&self, range_index: usize) -> RangeFuture {
        let key = (self.group.revision, range_index);
        let start_load = || {
            let service = self.service.clone();
            let task = tokio::spawn(async move {
                let result = service.read_range(key).await;
                service.snapshots.cache.lock().finish_load(key, &result);
                result
            });
            task.map(|result| result.unwrap_or_else(|_| Err(ReadError::Unavailable.into()))).boxed().shared()
        };
        self.service.snapshots.cache.lock().ranges.entry(key).or_insert_with(start_load).clone()
    }
}

impl Drop for Download {
    fn drop(&mut self) {
        self.service.snapshots.cache.lock().end_download(self.group.revision);
    }
}

impl Service {
    /// Yields the bytes of framed `SnapshotChunk` messages.
    pub async fn stream_snapshot(
        self: Arc<Self>,
        caller: Arc<Caller>,
        request: v1::StreamSnapshotRequest,
    ) -> ApiResult<impl Stream<Item = ApiResult<Bytes>>> {
        caller.check_book_access()?;
        let guards =
            (self.fleets.admit_stream(&caller.fleet)?, GaugeGuard::new(&self.metrics.snapshot_stream_count));
        let visibility = Visibility::for_caller(&caller, request.include_client_references);
        let download = Download::new(self.clone(), self.select_group(&request).await?);
        let mut header = v1::SnapshotChunk { revision: download.group.revision.0, ..Default::default() };
        let mut ranges = stream::iter(0..RANGE_COUNT)
            .map(move |index| download.get_range(index * RANGE_STRIDE % RANGE_COUNT))
            .buffered(MAX_CONCURRENT_READS);
        Ok(try_stream! {
            let _guards = guards;
            while let Some(chunks) = ranges.next().await {
                self.authenticator.check_validity(&caller)?;
                for chunk in chunks?.iter() {
                    self.snapshots.wait_for_chunk_release().await;
                    let columns = chunk.columns.get(visibility);
                    header.offer_count = chunk.offer_count;
                    yield encode_chunk_prefix(&header, columns.len());
                    yield columns;
                }
                header.completed_slot_count += SLOTS_PER_RANGE as u32;
            }
            header.offer_count = 0;
            yield encode_chunk_prefix(&header, 0);
        })
    }

    async fn select_group(&self, request: &v1::StreamSnapshotRequest) -> ApiResult<Arc<Group>> {
        let revision = match (request.revision, request.minimum_revision) {
            (None, None) => self.read_revision().await?,
            (Some(revision), None) => Revision(revision),
            (None, Some(minimum_revision)) => return self.join_group(Revision(minimum_revision)).await,
            (Some(revision), Some(minimum_revision)) => {
                let message =
                    format!("revision {revision} and minimum_revision {minimum_revision} exclude each other");
                return Err(ApiError::invalid_argument(message));
            }
        };
        Ok(Arc::new(Group { revision, start_time: Instant::now() }))
    }

    /// The first download that needs a newer revision waits while it holds the lock. Those that queue behind it
    /// meanwhile find its revision new enough.
    async fn join_group(&self, minimum_revision: Revision) -> ApiResult<Arc<Group>> {
        let mut last_group = self.snapshots.last_group.lock().await;
        while let Some(group) =
            last_group.upgrade().filter(|group| group.start_time.elapsed() < GROUP_INTERVAL)
        {
            if group.revision >= minimum_revision {
                return Ok(group);
            }
            drop(group);
            tokio::time::sleep(GROUP_POLL_INTERVAL).await;
        }
        // Without this check, each queued download would wait for a read timeout of its own.
        if !self.core.view.borrow().is_ready {
            return Err(ReadError::Unavailable.into());
        }
        let revision = self.read_revision().await?;
        if revision < minimum_revision {
            return Err(
                ReadError::FutureRevision { revision: minimum_revision, commit_revision: revision }.into()
            );
        }
        let group = Arc::new(Group { revision, start_time: Instant::now() });
        *last_group = Arc::downgrade(&group);
        Ok(group)
    }

    async fn read_range(&self, (revision, range_index): RangeKey) -> ApiResult<Arc<[Chunk]>> {
        let _permit = self.snapshots.read_permits.acquire().await;
        let mut scan = Scan::new(ScanTable::Offers, OFFERS_PER_CHUNK);
        scan.cursor.slot = Slot((range_index * SLOTS_PER_RANGE) as u16);
        scan.end_slot = Slot(scan.cursor.slot.0 + SLOTS_PER_RANGE as u16);
        let (mut encoder, mut chunks) = (Encoder::default(), Vec::new());
        loop {
            let request = ReadRequest::Scan { scan, revision: Some(revision) };
            read_core!(let ReadResponse::Scan { items: ScanItems::Offers(offers), next_cursor, .. } = self, request);
            if !offers.is_empty() {
                offers.iter().for_each(|offer| encoder.push_offer(offer));
                let columns = Encodings::take_from(&mut encoder, |columns| columns);
                chunks.push(Chunk { offer_count: offers.len() as u32, columns });
                self.metrics.snapshot_offer_count.inc_by(offers.len() as u64);
            }
            let Some(cursor) = next_cursor else { return Ok(chunks.into()) };
            scan.cursor = cursor;
        }
    }
}

/// Encodes everything of a framed chunk but the content of `columns`, which is shared between downloads.
fn encode_chunk_prefix(header: &v1::SnapshotChunk, columns_length: usize) -> Bytes {
    let mut fields = header.encode_to_vec();
    encode_key(COLUMNS_FIELD_NUMBER, WireType::LengthDelimited, &mut fields);
    encode_varint(columns_length as u64, &mut fields);
    [&encode_header(fields.len() + columns_length)[..], &fields].concat().into()
}
