//! The store to which shards move their history, behind the blocking interface that their disk jobs use.
//!
//! A node must start and clear without its archive, so the location is opened only by a request. A directory is opened for
//! each one, because the library would create it again if it were missing.

use std::io;
use std::ops::Range;
use std::sync::{Arc, LazyLock, Mutex, OnceLock, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use folkring_storage::{ObjectStore, write_verified_object};
use futures::TryStreamExt;
use object_store::{ObjectStoreExt, RetryConfig};
use tokio::runtime::Runtime;

use super::{Store, StoreError};

/// A request may take this long, plus the time for its bytes at the minimum rate. A small read thus fails before the
/// client's request times out.
const BASE_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_BYTES_PER_S: u64 = 64 << 10;
const MAX_LISTING_BYTES: u64 = 16 << 20;
/// From a timeout until any response arrives, requests fail at once, so that a client gets the reason instead of its own
/// timeout. One of them in each interval of this length is still sent.
const FAILURE_DURATION: Duration = Duration::from_secs(1);
const PROBE_NAME: &str = "history-1/probe";

/// Requests run on a thread of their own, so that a caller can abandon one that hangs in a network file system.
static RUNTIME: LazyLock<io::Result<Runtime>> = LazyLock::new(|| {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(1).max_blocking_threads(4).thread_name("archive").enable_all().build()
});

#[derive(Debug)]
pub struct HistoryArchive {
    location: String,
    has_probe: bool,
    /// Requests have the timeouts and retries of a backup instead of [`BASE_TIMEOUT`].
    is_for_restore: bool,
    bucket: Arc<OnceLock<Store>>,
    last_timeout_at: Arc<Mutex<Option<Instant>>>,
}

fn open_store(location: &str, bucket: &OnceLock<Store>, retry: RetryConfig) -> Result<Store> {
    let Some(bucket_and_prefix) = location.strip_prefix("s3://") else {
        return Store::open_directory(location, false);
    };
    if let Some(store) = bucket.get() {
        return Ok(store.clone());
    }
    let store = Store::open_bucket(super::create_bucket_builder().with_retry(retry), bucket_and_prefix)?;
    Ok(bucket.get_or_init(|| store).clone())
}

impl HistoryArchive {
    /// `location` is an absolute path or `s3://BUCKET/PREFIX`.
    pub fn create_store(location: &str) -> Arc<dyn ObjectStore> {
        Arc::new(Self::new(location))
    }

    /// Like [`Self::create_store`], for a `location` in which [`Self::prepare_location`] has left its marker.
    pub fn create_prepared_store(location: &str) -> Arc<dyn ObjectStore> {
        Arc::new(Self { has_probe: true, ..Self::new(location) })
    }

    /// Like [`Self::create_store`], for a restore, which no client waits for and which one failed request ends.
    pub fn create_restore_store(location: &str) -> Arc<dyn ObjectStore> {
        Arc::new(Self { is_for_restore: true, ..Self::new(location) })
    }

    fn new(location: &str) -> Self {
        Self {
            location: location.to_owned(),
            has_probe: false,
            is_for_restore: false,
            bucket: Arc::default(),
            last_timeout_at: Arc::default(),
        }
    }

    /// Creates a missing directory, and checks with a marker that this process can write to `location` and read from it.
    pub fn prepare_location(location: &str) -> Result<()> {
        Self::prepare_store(location, &*Self::create_store(location))
    }

    /// Like [`Self::prepare_location`], through a `store` of `location`.
    pub fn prepare_store(location: &str, store: &dyn ObjectStore) -> Result<()> {
        let write_probe = |_| Ok(write_verified_object(store, PROBE_NAME, "probe".into())?);
        Store::open(location, true)
            .and_then(write_probe)
            .with_context(|| format!("cannot use the archive {location}"))
    }

    fn run_request<T: Send + 'static, F: Future<Output = Result<T>> + Send>(
        &self,
        byte_count: u64,
        send_request: impl FnOnce(Store) -> F + Send + 'static,
    ) -> io::Result<T> {
        let get_last_timeout = || self.last_timeout_at.lock().expect("no request has panicked");
        let build_timeout_error =
            || io::Error::new(io::ErrorKind::TimedOut, format!("{} does not respond", self.location));
        let (timeout, retry) = match self.is_for_restore {
            true => (Duration::MAX, RetryConfig::default()),
            // The shard repeats a failed request, and reports the failure meanwhile.
            false => (
                BASE_TIMEOUT + Duration::from_secs(byte_count / MIN_BYTES_PER_S),
                RetryConfig { max_retries: 1, ..RetryConfig::default() },
            ),
        };
        let wait_duration = match *get_last_timeout() {
            Some(time) if time.elapsed() < FAILURE_DURATION => return Err(build_timeout_error()),
            Some(_) => Duration::ZERO,
            None => timeout,
        };
        let ((sender, receiver), location, bucket) =
            (mpsc::channel(), self.location.clone(), self.bucket.clone());
        let request = async move { send_request(open_store(&location, &bucket, retry)?).await };
        let runtime = RUNTIME.as_ref().map_err(|error| io::Error::other(error.to_string()))?;
        let last_timeout_at = self.last_timeout_at.clone();
        runtime.spawn(async move {
            if let Ok(result) = tokio::time::timeout(timeout.saturating_add(FAILURE_DURATION), request).await
            {
                let mut last_timeout_at = last_timeout_at.lock().expect("no request has panicked");
                *last_timeout_at = None;
                drop(sender.send(result));
            }
        });
        let result = receiver.recv_timeout(wait_duration).or_else(|_| {
            let mut last_timeout_at = get_last_timeout();
            receiver.try_recv().inspect_err(|_| *last_timeout_at = Some(Instant::now()))
        });
        let Ok(result) = result else { return Err(build_timeout_error()) };
        result.map_err(|error| {
            let is_not_found = error.downcast_ref().is_some_and(StoreError::is_not_found);
            let kind = if is_not_found { io::ErrorKind::NotFound } else { io::ErrorKind::Other };
            io::Error::new(kind, format!("{}: {error}", self.location))
        })
    }
}

impl ObjectStore for HistoryArchive {
    fn count_bytes(&self, directory: &str) -> io::Result<u64> {
        let prefix = directory.into();
        self.run_request(MAX_LISTING_BYTES, async move |store| {
            let objects = store.small_objects.list(Some(&prefix));
            Ok(objects.try_fold(0, async |total, object| Ok(total + object.size)).await?)
        })
    }

    fn write_object(&self, name: &str, contents: Bytes) -> io::Result<()> {
        let name = name.to_owned();
        self.run_request(contents.len() as u64, async move |store| {
            Ok(store.write_object(&name, contents).await?)
        })
    }

    fn read_range(&self, name: &str, offsets: Range<u64>) -> io::Result<Bytes> {
        let (path, byte_count) = (name.into(), offsets.end - offsets.start);
        self.run_request(byte_count, async move |store| {
            let is_small = byte_count <= super::MAX_SMALL_OBJECT_BYTES as u64;
            let objects = if is_small { &store.small_objects } else { &store.large_objects };
            Ok(objects.get_range(&path, offsets).await.map_err(StoreError)?)
        })
    }

    fn get_marker_name(&self) -> Option<&str> {
        self.has_probe.then_some(PROBE_NAME)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::tests::start_server;

    #[tokio::test]
    async fn request_of_a_restore_outlasts_the_timeout_of_a_node() {
        let (builder, _server) =
            start_server(vec![(200, String::new())], BASE_TIMEOUT + 2 * FAILURE_DURATION).await;
        let bucket = Arc::new(Store::open_bucket(builder, "bucket").unwrap().into());
        let archive = HistoryArchive { is_for_restore: true, bucket, ..HistoryArchive::new("s3://bucket") };
        let write = tokio::task::spawn_blocking(move || archive.write_object(PROBE_NAME, Bytes::new()));
        assert_eq!(write.await.unwrap().map_err(|error| error.to_string()), Ok(()));
    }
}
