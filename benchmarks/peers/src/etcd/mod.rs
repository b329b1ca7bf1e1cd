//! etcd as a clearing house: three members with their default durability, which is fsync on a majority.
//! One watch on the request keys feeds a cache, which serves validation and the feed.

mod cache;
mod executor;
mod keys;

mod api {
    tonic::include_proto!("etcdserverpb");
}

use anyhow::{Context, Result, bail, ensure};
use api::kv_client::KvClient;
use api::maintenance_client::MaintenanceClient;
use api::watch_client::WatchClient;
use api::{RangeRequest, StatusRequest, WatchCreateRequest, WatchRequest};
use async_stream::try_stream;
use cache::Cache;
use executor::OptimisticExecutor;
use folkring_bench::system::{FeedFrame, SnapshotChunk};
use folkring_checker::event::{OfferState, Status};
use folkring_peers::processes::{Processes, REPLICA_COUNT, find_free_ports, retry_until_started};
use futures::stream::{self, BoxStream, StreamExt};
use keys::*;
use tokio::sync::watch;
use tonic::transport::Channel;

use crate::driver::{BookReader, Queues};

const SETTINGS: &[&str] =
    &["--max-txn-ops=10000", "--quota-backend-bytes=8589934592", "--logger=zap", "--log-level=error"];
/// Executors share this many HTTP/2 connections to the leader.
const CHANNEL_COUNT: usize = 4;
/// Every update of the cache wakes every waiting executor, so one update takes all responses that are ready.
const MAX_RESPONSES_PER_UPDATE: usize = 1024;
const SNAPSHOT_PAGE_SIZE: u64 = 10_000;

pub async fn start_peer(processes: &mut Processes, queues: &Queues) -> Result<Box<dyn BookReader>> {
    let urls = start_servers(processes)?;
    let leader_index = retry_until_started(async || find_leader(&urls).await).await?;
    let leader_url = &urls[leader_index];
    let channels =
        futures::future::try_join_all((0..CHANNEL_COUNT).map(|_| open_channel(leader_url))).await?;
    let cache = watch::Sender::new(Cache::default());
    for queue in [&queues.batched, &queues.single] {
        for channel in channels.iter().cycle().take(queue.settings.connection_count) {
            let (cache, leader) = (cache.subscribe(), KvClient::new(channel.clone()));
            queue.spawn_executor(OptimisticExecutor { cache, leader, retry_queue: queue.clone() });
        }
    }
    let reader = Reader { channel: channels[0].clone(), cache: cache.subscribe() };
    queues.batched.spawn_task(update_cache(leader_url.clone(), cache));
    Ok(Box::new(reader))
}

/// Returns the client URL of each member.
fn start_servers(processes: &mut Processes) -> Result<Vec<String>> {
    let mut urls: Vec<_> =
        find_free_ports(2 * REPLICA_COUNT)?.iter().map(|port| format!("http://127.0.0.1:{port}")).collect();
    let peer_urls = urls.split_off(REPLICA_COUNT);
    let members: Vec<_> =
        peer_urls.iter().enumerate().map(|(index, url)| format!("replica-{index}={url}")).collect();
    for (index, (url, peer_url)) in urls.iter().zip(&peer_urls).enumerate() {
        let mut command = processes.create_command("etcd")?;
        command.env("GOGC", "400").args(SETTINGS);
        command.args(["--name", &format!("replica-{index}"), "--initial-cluster", &members.join(",")]);
        command.args(["--listen-client-urls", url, "--advertise-client-urls", url]);
        command.args(["--listen-peer-urls", peer_url, "--initial-advertise-peer-urls", peer_url]);
        processes.spawn_server(&mut command)?;
    }
    Ok(urls)
}

async fn open_channel(url: &str) -> Result<Channel> {
    Ok(Channel::from_shared(url.to_owned())?.connect().await?)
}

async fn find_leader(urls: &[String]) -> Result<usize> {
    for (index, url) in urls.iter().enumerate() {
        let status =
            MaintenanceClient::new(open_channel(url).await?).status(StatusRequest {}).await?.into_inner();
        if status.header.is_some_and(|header| header.member_id == status.leader) {
            return Ok(index);
        }
    }
    bail!("no member is the leader")
}

/// Applies a watch on the request keys to `cache`. A watch response holds whole etcd revisions.
async fn update_cache(url: String, cache: watch::Sender<Cache>) -> Result<()> {
    let [key, range_end] = REQUEST_KEYS.map(Vec::from);
    let request =
        WatchRequest { create_request: Some(WatchCreateRequest { key, range_end, start_revision: 2 }) };
    let mut client = WatchClient::new(open_channel(&url).await?).max_decoding_message_size(usize::MAX);
    let responses = client.watch(stream::iter([request]).chain(stream::pending())).await?.into_inner();
    let mut chunks = responses.ready_chunks(MAX_RESPONSES_PER_UPDATE);
    loop {
        let responses: Vec<_> =
            chunks.next().await.context("the watch ended")?.into_iter().collect::<Result<_, _>>()?;
        ensure!(responses.iter().all(|response| !response.canceled), "etcd cancelled the watch");
        let mut entries = responses.iter().flat_map(|response| &response.events).flat_map(|event| &event.kv);
        let mut result = Ok(());
        cache.send_modify(|cache| result = entries.try_for_each(|entry| cache.apply_entry(entry)));
        result?;
    }
}

struct Reader {
    channel: Channel,
    cache: watch::Receiver<Cache>,
}

impl BookReader for Reader {
    fn follow_feed(&self, mut after_revision: u64) -> BoxStream<'static, Result<FeedFrame>> {
        let mut receiver = self.cache.clone();
        Box::pin(try_stream! {
            loop {
                let start = after_revision as usize;
                let frame = receiver.wait_for(|cache| cache.changes.len() > start).await.map(|cache| {
                    let offers = cache.changes[start..].iter().flat_map(|change| change.list_changed_offers());
                    let last_revision = cache.changes.len() as u64;
                    FeedFrame { after_revision, last_revision, offers: offers.map(OfferState::from).collect() }
                })?;
                after_revision = frame.last_revision;
                yield frame;
            }
        })
    }

    /// Reads etcd itself, and fails if a write intervenes. The generator reads an idle book.
    fn read_snapshot(&self, max_offer_id: u64) -> BoxStream<'static, Result<SnapshotChunk>> {
        let (mut client, cache) = (KvClient::new(self.channel.clone()), self.cache.clone());
        Box::pin(stream::once(async move {
            let (revision, mut offers) = (cache.borrow().changes.len(), Vec::new());
            for first_offer_id in (0..=max_offer_id).step_by(SNAPSHOT_PAGE_SIZE as usize) {
                let [key, range_end] =
                    [first_offer_id, first_offer_id + SNAPSHOT_PAGE_SIZE].map(encode_offer_key);
                for entry in client.range(RangeRequest { key, range_end }).await?.into_inner().kvs {
                    let offer = cache.borrow().decode_offer(&entry)?;
                    offers.extend((offer.status == Status::Open).then(|| offer.into()));
                }
            }
            ensure!(
                revision == cache.borrow().changes.len(),
                "a write followed revision {revision} during the snapshot"
            );
            Ok(SnapshotChunk { revision: revision as u64, offers })
        }))
    }
}
