//! A follower: syncs the leader's log, applies it once it is committed, and serves its shard's feed.

use std::collections::VecDeque;

use anyhow::{Context, Result};
use bytes::Bytes;
use folkring_checker::event::{OfferState, Status};
use folkring_peers::record::Change;
use futures::{SinkExt, StreamExt};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};

use crate::log_file::spawn_log_writer;
use crate::store::{LogBatch, Store};
use crate::wire::{Connection, Frame, create_connection, encode_value, exchange_frames};

/// A subscriber is written to at most this often, which bounds the system calls for many subscribers.
const FEED_INTERVAL: std::time::Duration = std::time::Duration::from_millis(5);
const MAX_FRAMES_PER_WRITE: usize = 4096;

/// Every encoded feed frame so far, with the shard's highest revision at that time.
type Feed = watch::Sender<Vec<(u64, Bytes)>>;

pub async fn run_follower(listener: TcpListener, store: Store) -> Result<()> {
    let (feed, mut store) = (Feed::default(), Some(store));
    loop {
        let mut connection = create_connection(listener.accept().await?.0)?;
        let Some(Ok(first_frame)) = connection.next().await else { continue };
        match postcard::from_bytes(&first_frame)? {
            Frame::Subscribe { after_revision } => {
                tokio::spawn(serve_feed(connection, feed.clone(), after_revision))
            }
            _ => tokio::spawn(follow_leader(
                connection,
                feed.clone(),
                store.take().context("a second leader connected")?,
            )),
        };
    }
}

async fn follow_leader(connection: Connection, feed: Feed, mut store: Store) -> Result<()> {
    let (sender, outgoing) = mpsc::unbounded_channel();
    let log = spawn_log_writer(move |batch_count| _ = sender.send(Frame::Synced { batch_count }))?;
    let (mut uncommitted, mut applied_count) = (VecDeque::new(), 0);
    let mut handle_frame = move |frame| match frame {
        Frame::Append(bytes) => {
            log.send(bytes.clone()).expect("the log writer is running");
            uncommitted.push_back(bytes);
        }
        Frame::Committed { batch_count } => {
            for bytes in uncommitted.drain(..(batch_count - applied_count) as usize) {
                apply_batch(
                    postcard::from_bytes(&bytes).expect("the leader encoded a batch"),
                    &mut store,
                    &feed,
                );
            }
            applied_count = batch_count;
        }
        _ => {}
    };
    exchange_frames(connection, outgoing, move |frame| {
        handle_frame(frame);
        async {}
    })
    .await
}

fn apply_batch(batch: LogBatch, store: &mut Store, feed: &Feed) {
    batch.committed_offers.into_iter().for_each(|offer| store.put_offer(offer));
    if batch.decisions.is_empty() {
        return;
    }
    let changes = batch.decisions.iter().map(|decision| &decision.change);
    let (revisions, offers): (_, Vec<_>) =
        changes.map(|change| (change.revision, list_feed_offers(change))).unzip();
    batch.decisions.into_iter().for_each(|decision| store.apply_decision(decision));
    let frame = encode_value(&Frame::Changes { revisions, offers: encode_value(&offers) });
    feed.send_modify(|frames| frames.push((store.revision, frame)));
}

/// Omits the terms where they cannot have changed: in a loop, and for a closed offer.
fn list_feed_offers(change: &Change) -> Vec<OfferState> {
    let mut states: Vec<OfferState> = change.list_changed_offers().map(OfferState::from).collect();
    for state in states.iter_mut().filter(|state| change.offers.len() > 1 || state.status != Status::Open) {
        state.terms = None;
    }
    states
}

async fn serve_feed(mut connection: Connection, feed: Feed, after_revision: u64) -> Result<()> {
    let mut receiver = feed.subscribe();
    let mut index = receiver.borrow().partition_point(|&(revision, _)| revision <= after_revision);
    connection.set_backpressure_boundary(1 << 20);
    loop {
        let frames: Vec<_> = receiver.wait_for(|frames| frames.len() > index).await?[index..]
            .iter()
            .take(MAX_FRAMES_PER_WRITE)
            .cloned()
            .collect();
        index += frames.len();
        connection.send_all(&mut futures::stream::iter(frames).map(|(_, frame)| Ok(frame))).await?;
        tokio::time::sleep(FEED_INTERVAL).await;
    }
}
