//! Keeps a replica current: subscribes, downloads a snapshot while buffering the feed, then forwards frames.
//! If the feed position expires, it starts again with a new snapshot.
//!
//! A download that outlasts its revision has parts of later ones. A change states the offer's new values, so applying the
//! feed from the oldest part's revision to the newest part's gives the exact book.

use std::sync::{Arc, RwLock, RwLockReadGuard};

use folkring_api::columns::{decode_changes, decode_offers};
use folkring_api::v1::{self, Reason};
use folkring_book::{OfferChange, Revision};
use futures::TryStreamExt;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use crate::replica::{BookReplica, GoodsFilter, ReplicaOffer};
use crate::{Client, Error, Feed, Result};

const UPDATE_QUEUE_LENGTH: usize = 256;
/// Beyond this the feed is left unread during the download, and resumes by revision afterwards.
const MAX_BUFFERED_FEED_BYTES: usize = 256 << 20;

pub enum BookUpdate {
    /// Replaces the replica. Always the first update.
    Snapshot(Box<BookReplica>),
    /// The arguments of [`BookReplica::apply_frame`].
    Frame { changes: Vec<OfferChange>, last_revision: Revision },
}

impl Client {
    /// Returns the updates for a replica that the caller owns; [`LiveBook`] applies them by itself.
    /// An error reports an interruption longer than the request timeout, or downloads of which one part outlasts its revision.
    /// Updates continue if it is transient.
    pub fn follow_book(&self) -> mpsc::Receiver<Result<BookUpdate>> {
        self.follow_book_for_goods(Vec::new())
    }

    /// Like [`Self::follow_book`], for the offers that give one of `goods`. An empty list selects all offers.
    pub fn follow_book_for_goods(&self, goods: Vec<u32>) -> mpsc::Receiver<Result<BookUpdate>> {
        let (sender, updates) = mpsc::channel(UPDATE_QUEUE_LENGTH);
        let client = self.clone();
        tokio::spawn(async move {
            let mut progress = DownloadProgress::default();
            loop {
                let error = tokio::select! {
                    Err(error) = forward_updates(&client, &goods, &sender, &mut progress) => error,
                    () = sender.closed() => return,
                };
                if let Some(error) = progress.select_reported_error(error)
                    && (sender.send(Err(error.clone())).await.is_err() || !error.is_transient())
                {
                    return;
                }
            }
        });
        updates
    }

    /// Downloads a snapshot into a replica.
    pub async fn download_replica(&self, request: v1::StreamSnapshotRequest) -> Result<BookReplica> {
        let add_chunk = |book: &mut BookReplica, chunk: v1::SnapshotChunk| {
            book.advance_revision(Revision(chunk.revision));
            insert_offers(book, &chunk)
        };
        self.download_snapshot(request, BookReplica::default, add_chunk).await
    }
}

fn insert_offers(book: &mut BookReplica, chunk: &v1::SnapshotChunk) -> Result<()> {
    for offer in decode_offers(&chunk.columns)? {
        book.insert_offer(&offer);
    }
    Ok(())
}

/// Returns a replica with the revision of the oldest part, and the revision of the newest.
async fn download_book(
    client: &Client,
    request: v1::StreamSnapshotRequest,
) -> Result<(BookReplica, Revision)> {
    let (mut parts, mut book) = (client.download_parts_across_revisions(request), BookReplica::default());
    let (mut min_revision, mut max_revision) = (u64::MAX, 0);
    while let Some(chunks) = parts.try_next().await? {
        for chunk in chunks {
            insert_offers(&mut book, &chunk)?;
            (min_revision, max_revision) =
                (min_revision.min(chunk.revision), max_revision.max(chunk.revision));
            // The feed must not wait for a whole part.
            tokio::task::yield_now().await;
        }
    }
    book.advance_revision(Revision(min_revision));
    Ok((book, Revision(max_revision)))
}

#[derive(Default)]
struct DownloadProgress {
    has_snapshot: bool,
    /// The downloads that have started since the last snapshot.
    attempt_count: u32,
}

impl DownloadProgress {
    /// An expired revision only needs another download, unless that has been tried already.
    fn select_reported_error(&self, error: Error) -> Option<Error> {
        if error.reason != Reason::RevisionExpired {
            return Some(error);
        }
        let message =
            format!("the download of the book takes longer than revision_retention_ms: {}", error.message);
        (self.attempt_count > 1).then(|| Error::new(Reason::Unavailable, message))
    }
}

async fn forward_updates(
    client: &Client,
    goods: &[u32],
    sender: &mpsc::Sender<Result<BookUpdate>>,
    progress: &mut DownloadProgress,
) -> Result<()> {
    let mut feed = client.follow_feed(None).with_goods(goods.to_vec());
    progress.attempt_count += 1;
    let report_outdated_replica = async {
        let timeout = std::time::Duration::from_micros(client.pool.policy.request_timeout_us);
        tokio::time::sleep(timeout).await;
        let message =
            format!("the feed's position has expired, and no new snapshot has arrived within {timeout:.1?}");
        let _ = sender.send(Err(Error::new(Reason::Unavailable, message))).await;
        std::future::pending().await
    };
    let (book, mut buffered_frames) = tokio::select! {
        result = bootstrap_replica(client, goods, &mut feed) => result?,
        never = report_outdated_replica, if progress.has_snapshot => never,
    };
    *progress = DownloadProgress { has_snapshot: true, attempt_count: 0 };
    let _ = sender.send(Ok(BookUpdate::Snapshot(Box::new(book)))).await;
    loop {
        let frame = match buffered_frames.next() {
            Some(frame) => Ok(frame),
            None => feed.next_frame().await,
        };
        let update = match frame {
            Ok(frame) => Ok(BookUpdate::Frame {
                changes: decode_changes(&frame.columns)?,
                last_revision: Revision(frame.last_revision),
            }),
            Err(error) if error.is_transient() => Err(error),
            Err(error) => return Err(error),
        };
        let _ = sender.send(update).await;
    }
}

async fn bootstrap_replica(
    client: &Client,
    goods: &[u32],
    feed: &mut Feed,
) -> Result<(BookReplica, std::vec::IntoIter<v1::FeedFrame>)> {
    let minimum_revision = Some(feed.next_frame().await?.last_revision);
    let request = v1::StreamSnapshotRequest { minimum_revision, goods: goods.to_vec(), ..Default::default() };
    let mut download = Box::pin(download_book(client, request));
    let (mut frames, mut byte_count) = (Vec::new(), 0);
    let (mut book, max_revision) = loop {
        tokio::select! {
            result = &mut download => break result?,
            frame = feed.next_frame(), if byte_count < MAX_BUFFERED_FEED_BYTES => {
                let frame = frame?;
                byte_count += size_of_val(&frame) + frame.columns.len();
                frames.push(frame);
            }
        }
    };
    let mut frames = frames.into_iter();
    while book.revision() < max_revision {
        let frame = match frames.next() {
            Some(frame) => frame,
            None => feed.next_frame().await?,
        };
        book.apply_frame(&decode_changes(&frame.columns)?, Revision(frame.last_revision));
    }
    Ok((book, frames))
}

/// A replica that a background task keeps current until this value is dropped.
pub struct LiveBook {
    replica: Arc<RwLock<BookReplica>>,
    /// The replica's revision, or the error that interrupted the updates. `None` before the first snapshot.
    status: watch::Receiver<Option<Result<Revision>>>,
    _task: JoinSet<()>,
}

impl LiveBook {
    /// Returns when the replica contains every write acknowledged before the call.
    pub async fn open(client: &Client) -> Result<Self> {
        Self::open_for_goods(client, Vec::new()).await
    }

    /// Like [`Self::open`], for the offers that give one of `goods`. An empty list selects all offers.
    pub async fn open_for_goods(client: &Client, goods: Vec<u32>) -> Result<Self> {
        let replica = Arc::new(RwLock::new(BookReplica::default()));
        let (status_sender, status) = watch::channel(None);
        let (mut updates, shared_replica) = (client.follow_book_for_goods(goods), replica.clone());
        let mut task = JoinSet::new();
        task.spawn(async move {
            while let Some(update) = updates.recv().await {
                status_sender.send_replace(Some(update.map(|update| apply_update(&shared_replica, update))));
            }
        });
        let book = Self { replica, status, _task: task };
        book.wait_for_revision(Revision(client.get_revision().await?)).await?;
        Ok(book)
    }

    /// Locks the replica at one revision; updates wait for the guard. Fails while updates are interrupted.
    pub fn read(&self) -> Result<RwLockReadGuard<'_, BookReplica>> {
        self.status.borrow().clone().transpose()?;
        Ok(self.replica.read().expect("the update task does not panic"))
    }

    /// Copies up to `max_count` offers from [`BookReplica::pop_changed_offer`].
    pub fn take_changed_offers(&self, max_count: usize) -> Result<Vec<ReplicaOffer>> {
        self.status.borrow().clone().transpose()?;
        let mut replica = self.replica.write().expect("the update task does not panic");
        Ok(std::iter::from_fn(|| replica.pop_changed_offer().cloned()).take(max_count).collect())
    }

    /// Copies up to `limit` offers from [`BookReplica::list_best_offers`].
    pub fn list_best_offers(&self, filter: GoodsFilter, limit: usize) -> Result<Vec<ReplicaOffer>> {
        self.status.borrow().clone().transpose()?;
        let mut replica = self.replica.write().expect("the update task does not panic");
        Ok(replica.list_best_offers(filter).take(limit).cloned().collect())
    }

    /// Waits until the replica has reached `revision`, and returns its revision then.
    pub async fn wait_for_revision(&self, revision: Revision) -> Result<Revision> {
        let is_ready = |status: &Result<Revision>| !status.as_ref().is_ok_and(|current| *current < revision);
        let mut status = self.status.clone();
        let status = status.wait_for(|status| status.as_ref().is_some_and(is_ready)).await;
        status
            .ok()
            .and_then(|status| status.clone())
            .unwrap_or_else(|| Err(Error::new(Reason::Unavailable, "the runtime has shut down")))
    }
}

fn apply_update(replica: &RwLock<BookReplica>, update: BookUpdate) -> Revision {
    let mut replica = replica.write().expect("the update task does not panic");
    match update {
        BookUpdate::Snapshot(book) => *replica = *book,
        BookUpdate::Frame { changes, last_revision } => replica.apply_frame(&changes, last_revision),
    }
    replica.revision()
}

#[test]
fn expired_revision_is_reported_as_an_outage_from_the_second_download_on() {
    let reasons = [0, 1, 2].map(|attempt_count| {
        let progress = DownloadProgress { has_snapshot: false, attempt_count };
        progress.select_reported_error(Error::new(Reason::RevisionExpired, "")).map(|error| error.reason)
    });
    assert_eq!(reasons, [None, None, Some(Reason::Unavailable)]);
}
