//! The load generator's client. It routes writes to shard leaders and merges the shards' feeds, so neither
//! design pays for a gateway.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use async_stream::try_stream;
use folkring_bench::system::{
    FeedFrame, Link, Reader, Request, Response, ResponseSender, Sender, SnapshotChunk, System,
};
use folkring_checker::event::{OfferState, Operation, Outcome};
use folkring_peers::processes::REPLICA_COUNT;
use folkring_peers::verdict::create_response;
use futures::stream::{BoxStream, SelectAll};
use futures::{SinkExt, StreamExt};
use rustc_hash::FxBuildHasher;
use tokio::sync::{Semaphore, mpsc};

use crate::store::list_offer_ids;
use crate::wire::*;

const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_MERGED_FRAME_COUNT: usize = 256;
/// A link refuses writes beyond this many in flight. The leaders have no admission control, so in overload
/// their backlog of retries would outlast the run.
const MAX_IN_FLIGHT_COUNT: usize = 4096;

pub struct Cluster {
    pub addresses: Vec<String>,
    /// Receives the loss of a leader, from which these designs do not recover.
    pub errors: mpsc::Sender<anyhow::Error>,
}

impl Cluster {
    /// The address of the replica with `replica_index` in each shard. Replica 0 is the leader.
    fn list_addresses(&self, replica_index: usize) -> Vec<String> {
        self.addresses.iter().skip(replica_index).step_by(REPLICA_COUNT).cloned().collect()
    }
}

impl System for Cluster {
    fn open_link(&self, _senders: &[Sender], responses: ResponseSender) -> Result<Box<dyn Link>> {
        let window = Arc::new(Semaphore::new(MAX_IN_FLIGHT_COUNT));
        let connect_leader = |address: String| {
            let ((sender, outgoing), responses) = (mpsc::unbounded_channel(), responses.clone());
            let (window, errors) = (Arc::clone(&window), self.errors.clone());
            let handle_frame = move |frame| {
                if let Frame::Results(results) = frame {
                    window.add_permits(results.len());
                    responses.send_responses(
                        results.into_iter().map(|(tag, result)| create_response(tag, result)),
                    );
                }
                async {}
            };
            tokio::spawn(async move {
                let exchange = async {
                    exchange_frames(open_connection(address.clone()).await?, outgoing, handle_frame).await
                };
                exchange
                    .await
                    .or_else(|error| errors.try_send(error.context(format!("lost the leader at {address}"))))
            });
            sender
        };
        let leaders = self.list_addresses(0).into_iter().map(connect_leader).collect();
        Ok(Box::new(LeaderLink { leaders, window, responses }))
    }

    fn follow_feed(&self, reader: Reader, after_revision: u64) -> BoxStream<'static, Result<FeedFrame>> {
        let followers = self.list_addresses(1 + reader.fleet_index % 2);
        let mut merger =
            FeedMerger { after_revision, needs_offers: reader.needs_offers, window: VecDeque::new() };
        Box::pin(try_stream! {
            let mut connections = SelectAll::new();
            for address in followers {
                let mut connection = open_connection(address).await?;
                connection.send(encode_value(&Frame::Subscribe { after_revision })).await?;
                connections.push(connection);
            }
            for await frames in connections.ready_chunks(MAX_MERGED_FRAME_COUNT) {
                frames.into_iter().try_for_each(|bytes| merger.add_frame(&bytes?))?;
                yield merger.take_frame();
            }
        })
    }

    /// Reads each shard in turn, which is a snapshot only because the generator reads an idle book.
    fn read_snapshot(
        &self,
        _reader: Reader,
        _minimum_revision: Option<u64>,
    ) -> BoxStream<'static, Result<SnapshotChunk>> {
        let leaders = self.list_addresses(0);
        Box::pin(try_stream! {
            let mut connections = futures::future::try_join_all(leaders.into_iter().map(open_connection)).await?;
            let mut revision = 0;
            for connection in &mut connections {
                revision = revision.max(read_idle_revision(connection).await?);
            }
            for connection in &mut connections {
                for page_index in 0.. {
                    let page = call_server(connection, Frame::ReadOffers { page_index }).await?;
                    let Frame::Offers(Some(offers)) = page else { break };
                    yield SnapshotChunk { revision, offers: offers.into_iter().map(OfferState::from).collect() };
                }
            }
        })
    }
}

async fn read_idle_revision(connection: &mut Connection) -> Result<u64> {
    loop {
        if let Frame::Revision(Some(revision)) = call_server(connection, Frame::ReadRevision).await? {
            return Ok(revision);
        }
        tokio::time::sleep(IDLE_POLL_INTERVAL).await;
    }
}

struct LeaderLink {
    leaders: Vec<FrameSender>,
    window: Arc<Semaphore>,
    responses: ResponseSender,
}

impl Link for LeaderLink {
    /// A write to one offer goes to that offer's shard, and any other to the shard of its request id.
    fn submit_batch(&mut self, batch: &[Request<'_>]) {
        let mut batches: Vec<Vec<Write>> = self.leaders.iter().map(|_| Vec::new()).collect();
        let (admitted, refused) = batch.split_at(self.window.forget_permits(batch.len()));
        if !refused.is_empty() {
            self.responses.send_responses(
                refused.iter().map(|request| Response::new(request.tag, Outcome::Refused, "OVERLOADED")),
            );
        }
        for &Request { tag, id, operation, .. } in admitted {
            let offer_id =
                list_offer_ids(operation).next().filter(|_| !matches!(operation, Operation::Propose { .. }));
            let shard_index =
                offer_id.unwrap_or_else(|| FxBuildHasher.hash_one(id)) as usize % self.leaders.len();
            batches[shard_index].push(Write { tag, request_id: id, operation: operation.clone() });
        }
        for (leader, writes) in self.leaders.iter().zip(batches).filter(|(_, writes)| !writes.is_empty()) {
            // The connection's task reports a closed connection.
            let _ = leader.send(Frame::Writes(writes));
        }
    }
}

/// Restores revision order from the feeds of all shards.
struct FeedMerger {
    after_revision: u64,
    needs_offers: bool,
    /// The changes of the revisions after `after_revision` that have arrived.
    window: VecDeque<Option<Vec<OfferState>>>,
}

impl FeedMerger {
    fn add_frame(&mut self, bytes: &[u8]) -> Result<()> {
        let Frame::Changes { revisions, offers } = postcard::from_bytes(bytes)? else { return Ok(()) };
        let offers: Vec<Vec<OfferState>> =
            if self.needs_offers { postcard::from_bytes(&offers)? } else { Vec::new() };
        for (revision, offers) in
            revisions.into_iter().zip(offers.into_iter().chain(std::iter::repeat_with(Vec::new)))
        {
            if let Some(index) = revision.checked_sub(self.after_revision + 1) {
                self.window.resize(self.window.len().max(index as usize + 1), None);
                self.window[index as usize] = Some(offers);
            }
        }
        Ok(())
    }

    fn take_frame(&mut self) -> FeedFrame {
        let (after_revision, mut offers) = (self.after_revision, Vec::new());
        while let Some(Some(changed_offers)) = self.window.pop_front_if(|entry| entry.is_some()) {
            offers.extend(changed_offers);
            self.after_revision += 1;
        }
        FeedFrame { after_revision, last_revision: self.after_revision, offers }
    }
}
