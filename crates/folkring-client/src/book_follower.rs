//! Keeps a replica current: subscribes, downloads a snapshot while buffering the feed, then forwards frames.
//! If the feed position expires, it starts again with a new snapshot.
//!
//! A download that outlasts its revision has parts of later ones. A change states the offer's new values, so applying the
//! feed from the oldest part's revision to the newest part's gives the exact book.

use std::time::Duration;

use folkring_api::columns::{Decoder, decode_changes};
use folkring_api::v1::{self, Reason};
use folkring_book::{OfferChange, Revision};
use futures::TryStreamExt;
use tokio::sync::{mpsc, watch};

use crate::replica::BookReplica;
use crate::request_id::estimate_cluster_time_ms;
use crate::{Client, Error, Feed, LocalTime, Result};

const UPDATE_QUEUE_LENGTH: usize = 256;
/// Beyond this the feed is left unread during the download, and resumes by revision afterwards.
const MAX_BUFFERED_FEED_BYTES: usize = 256 << 20;
/// If no frame has shown the replica to be complete for this long, a read of the revision does.
const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(1);
/// The pause before a download with a token that was denied, and may have been replaced since.
const DENIAL_BACKOFF: Duration = Duration::from_secs(1);

pub enum BookUpdate {
    /// Replaces the replica. Always the first update.
    Snapshot(Box<BookReplica>),
    /// The arguments of [`BookReplica::apply_frame`]. The replica then has every write acknowledged before `complete_at`.
    Frame { changes: Vec<OfferChange>, last_revision: Revision, complete_at: Option<LocalTime> },
    /// The feed position has expired, or precedes a restore that may have undone changes. Do not use the replica until the
    /// next snapshot.
    Invalidated,
}

impl Client {
    /// Returns the updates for a replica that the caller owns; [`crate::LiveBook`] applies them by itself.
    /// [`crate::BookFreshness`] tells whether the replica may be used.
    /// An error reports an interruption longer than the request timeout, or downloads of which one part outlasts its revision.
    /// Updates continue if it is transient or `UNAUTHENTICATED`, because the token can be replaced.
    pub fn follow_book(&self) -> mpsc::Receiver<Result<BookUpdate>> {
        self.follow_book_for_goods(Vec::new())
    }

    /// Like [`Self::follow_book`], for the offers that give one of `goods`. An empty list selects all offers.
    pub fn follow_book_for_goods(&self, goods: Vec<u32>) -> mpsc::Receiver<Result<BookUpdate>> {
        self.follow_book_with_reuse(goods, mpsc::channel(1).1)
    }

    /// After each [`BookUpdate::Invalidated`], the next download refreshes the replica that `returned_replicas` yields.
    pub(crate) fn follow_book_with_reuse(
        &self,
        goods: Vec<u32>,
        mut returned_replicas: mpsc::Receiver<BookReplica>,
    ) -> mpsc::Receiver<Result<BookUpdate>> {
        let (sender, updates) = mpsc::channel(UPDATE_QUEUE_LENGTH);
        let client = self.clone();
        tokio::spawn(async move {
            let (mut progress, mut book) = (DownloadProgress::default(), BookReplica::default());
            loop {
                let error = tokio::select! {
                    Err(error) = forward_updates(&client, &goods, &sender, &mut progress, &mut book) => error,
                    () = sender.closed() => return,
                };
                if progress.attempt_count == 0 {
                    let _ = sender.send(Ok(BookUpdate::Invalidated)).await;
                    book = returned_replicas.recv().await.unwrap_or_default();
                }
                let Some(error) = progress.select_reported_error(error) else { continue };
                let _ = sender.send(Err(error.clone())).await;
                if error.reason == Reason::Unauthenticated {
                    progress = DownloadProgress::default();
                    tokio::time::sleep(DENIAL_BACKOFF).await;
                } else if !error.is_transient() {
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
        let mut book = self.download_snapshot(request, BookReplica::default, add_chunk).await?;
        book.finish_refresh(book.revision());
        Ok(book)
    }
}

pub(crate) fn insert_offers(book: &mut BookReplica, chunk: &v1::SnapshotChunk) -> Result<()> {
    Ok(Decoder::default().visit_offers(&chunk.columns, |offer| book.insert_snapshot_offer(&offer))?)
}

/// Refreshes `book` and gives it the revision of the oldest part. Returns the revision of the newest.
async fn download_book(
    client: &Client,
    request: v1::StreamSnapshotRequest,
    book: &mut BookReplica,
) -> Result<Revision> {
    let mut parts = client.download_parts_across_revisions(request);
    let (mut min_revision, mut max_revision) = (u64::MAX, 0);
    book.begin_refresh();
    while let Some(chunks) = parts.try_next().await? {
        for chunk in chunks {
            insert_offers(book, &chunk)?;
            (min_revision, max_revision) =
                (min_revision.min(chunk.revision), max_revision.max(chunk.revision));
            // The feed must not wait for a whole part.
            tokio::task::yield_now().await;
        }
    }
    book.finish_refresh(Revision(min_revision));
    Ok(Revision(max_revision))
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
    book: &mut BookReplica,
) -> Result<()> {
    let mut feed = client.follow_feed(None).with_goods(goods.to_vec());
    progress.attempt_count += 1;
    let report_outdated_replica = async {
        let timeout = Duration::from_micros(client.pool.policy.request_timeout_us);
        tokio::time::sleep(timeout).await;
        let message =
            format!("the feed's position has expired, and no new snapshot has arrived within {timeout:.1?}");
        let _ = sender.send(Err(Error::new(Reason::Unavailable, message))).await;
        std::future::pending().await
    };
    let buffered_frames = tokio::select! {
        result = bootstrap_replica(client, goods, &mut feed, book) => result?,
        never = report_outdated_replica, if progress.has_snapshot => never,
    };
    *progress = DownloadProgress { has_snapshot: true, attempt_count: 0 };
    let position = watch::Sender::new(SentPosition { revision: book.revision(), complete_at: None });
    let _ = sender.send(Ok(BookUpdate::Snapshot(Box::new(std::mem::take(book))))).await;
    tokio::select! {
        result = forward_frames(feed, buffered_frames, sender, &position) => result,
        error = confirm_revisions(client, sender, &position) => Err(error),
    }
}

/// The state of a replica that has applied every update sent so far.
struct SentPosition {
    revision: Revision,
    complete_at: Option<LocalTime>,
}

async fn send_frame(
    sender: &mpsc::Sender<Result<BookUpdate>>,
    position: &watch::Sender<SentPosition>,
    (changes, last_revision): (Vec<OfferChange>, Revision),
    complete_at: Option<LocalTime>,
) {
    let _ = sender.send(Ok(BookUpdate::Frame { changes, last_revision, complete_at })).await;
    position.send_modify(|position| {
        position.revision = position.revision.max(last_revision);
        position.complete_at =
            position.complete_at.map(|time| time.select_later(complete_at)).or(complete_at);
    });
}

/// A frame without changes has no time, so an idle or late feed is compared with the cluster's revision.
async fn confirm_revisions(
    client: &Client,
    sender: &mpsc::Sender<Result<BookUpdate>>,
    position: &watch::Sender<SentPosition>,
) -> Error {
    loop {
        let lag = position.borrow().complete_at.map_or(CONFIRMATION_INTERVAL, LocalTime::elapsed);
        if lag < CONFIRMATION_INTERVAL {
            tokio::time::sleep(CONFIRMATION_INTERVAL - lag).await;
            continue;
        }
        let (started_at, sent_revision) = (LocalTime::now(), position.borrow().revision);
        let Ok(revision) = client.get_revision().await.map(Revision) else {
            tokio::time::sleep(CONFIRMATION_INTERVAL).await;
            continue;
        };
        if revision < sent_revision {
            let message = format!("the cluster has returned from revision {sent_revision} to {revision}");
            return Error::new(Reason::RevisionExpired, message);
        }
        let _ = position.subscribe().wait_for(|position| position.revision >= revision).await;
        send_frame(sender, position, (Vec::new(), revision), Some(started_at)).await;
    }
}

/// Returns `None` for a frame without a commit time.
fn convert_commit_time(frame: &v1::FeedFrame) -> Option<LocalTime> {
    let age_ms = estimate_cluster_time_ms()?.saturating_sub(frame.committed_at_ms);
    LocalTime::from_age(Duration::from_millis(age_ms)).filter(|_| frame.committed_at_ms > 0)
}

async fn forward_frames(
    mut feed: Feed,
    mut buffered_frames: std::vec::IntoIter<v1::FeedFrame>,
    sender: &mpsc::Sender<Result<BookUpdate>>,
    position: &watch::Sender<SentPosition>,
) -> Result<()> {
    loop {
        let frame = match buffered_frames.next() {
            Some(frame) => Ok(frame),
            None => feed.next_frame().await,
        };
        match frame {
            Ok(frame) => {
                let changes = (decode_changes(&frame.columns)?, Revision(frame.last_revision));
                send_frame(sender, position, changes, convert_commit_time(&frame)).await;
            }
            Err(error) if error.is_transient() => drop(sender.send(Err(error)).await),
            Err(error) => return Err(error),
        }
    }
}

async fn bootstrap_replica(
    client: &Client,
    goods: &[u32],
    feed: &mut Feed,
    book: &mut BookReplica,
) -> Result<std::vec::IntoIter<v1::FeedFrame>> {
    let minimum_revision = Some(feed.next_frame().await?.last_revision);
    let request = v1::StreamSnapshotRequest { minimum_revision, goods: goods.to_vec(), ..Default::default() };
    let mut download = Box::pin(download_book(client, request, book));
    let (mut frames, mut byte_count) = (Vec::new(), 0);
    let max_revision = loop {
        tokio::select! {
            result = &mut download => break result?,
            frame = feed.next_frame(), if byte_count < MAX_BUFFERED_FEED_BYTES => {
                let frame = frame?;
                byte_count += size_of_val(&frame) + frame.columns.len();
                frames.push(frame);
            }
        }
    };
    drop(download);
    let mut frames = frames.into_iter();
    while book.revision() < max_revision {
        let frame = match frames.next() {
            Some(frame) => frame,
            None => feed.next_frame().await?,
        };
        book.apply_frame(&decode_changes(&frame.columns)?, Revision(frame.last_revision));
    }
    Ok(frames)
}

#[test]
fn expired_revision_is_reported_as_an_outage_from_the_second_download_on() {
    let reasons = [0, 1, 2].map(|attempt_count| {
        let progress = DownloadProgress { has_snapshot: false, attempt_count };
        progress.select_reported_error(Error::new(Reason::RevisionExpired, "")).map(|error| error.reason)
    });
    assert_eq!(reasons, [None, None, Some(Reason::Unavailable)]);
}
