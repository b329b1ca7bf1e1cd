//! etcd as a clearing house: three members with their default durability, which is fsync on a majority.
//! The feed is a watch on the request keys.

mod cache;
mod executor;
mod keys;

mod api {
    tonic::include_proto!("etcdserverpb");
}

use anyhow::{Context, Result, anyhow, bail};
use api::kv_client::KvClient;
use api::maintenance_client::MaintenanceClient;
use api::watch_client::WatchClient;
use api::{KeyValue, RangeRequest, StatusRequest, WatchCreateRequest, WatchRequest};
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

const SETTINGS: &[&str] = &[
    "--max-txn-ops=10000",
    "--backend-batch-limit=500",
    "--quota-backend-bytes=8589934592",
    "--logger=zap",
    "--log-level=error",
];
/// Executors share this many HTTP/2 connections to the leader.
const CHANNEL_COUNT: usize = 4;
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
    queues.batched.spawn_task(update_cache(leader_url.clone(), cache));
    Ok(Box::new(Reader { url: urls[(leader_index + 1) % REPLICA_COUNT].clone() }))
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

/// Streams the entries of the request keys. Each item holds whole etcd revisions.
fn watch_requests(url: String, after_revision: u64) -> BoxStream<'static, Result<Vec<KeyValue>>> {
    let [key, range_end] = REQUEST_KEYS.map(Vec::from);
    let start_revision = compute_etcd_revision(after_revision + 1);
    let request =
        WatchRequest { create_request: Some(WatchCreateRequest { key, range_end, start_revision }) };
    Box::pin(try_stream! {
        let mut client = WatchClient::new(open_channel(&url).await?).max_decoding_message_size(usize::MAX);
        let mut responses = client.watch(stream::iter([request]).chain(stream::pending())).await?.into_inner();
        while let Some(response) = responses.message().await? {
            if response.canceled {
                Err(anyhow!("etcd cancelled the watch that started after revision {after_revision}"))?;
            }
            yield response.events.into_iter().filter_map(|event| event.kv).collect();
        }
    })
}

async fn update_cache(url: String, cache: watch::Sender<Cache>) -> Result<()> {
    let mut responses = watch_requests(url, 0);
    let mut result = Ok(());
    while result.is_ok() {
        let entries = responses.next().await.context("the watch of the cache ended")??;
        cache.send_modify(|cache| result = entries.iter().try_for_each(|entry| cache.apply_entry(entry)));
    }
    result
}

struct Reader {
    url: String,
}

impl BookReader for Reader {
    fn follow_feed(&self, mut after_revision: u64) -> BoxStream<'static, Result<FeedFrame>> {
        Box::pin(watch_requests(self.url.clone(), after_revision).map(move |entries| {
            let mut frame = FeedFrame { after_revision, last_revision: after_revision, offers: Vec::new() };
            for entry in &entries? {
                frame.last_revision = compute_last_revision(entry.mod_revision);
                frame.offers.extend(decode_request(entry)?.1.list_changed_offers().map(OfferState::from));
            }
            after_revision = frame.last_revision;
            Ok(frame)
        }))
    }

    fn read_snapshot(&self, max_offer_id: u64) -> BoxStream<'static, Result<SnapshotChunk>> {
        let url = self.url.clone();
        Box::pin(stream::once(async move {
            let mut client = KvClient::new(open_channel(&url).await?);
            let (mut revision, mut offers) = (0, Vec::new());
            for first_offer_id in (0..=max_offer_id).step_by(SNAPSHOT_PAGE_SIZE as usize) {
                let [key, range_end] =
                    [first_offer_id, first_offer_id + SNAPSHOT_PAGE_SIZE].map(encode_offer_key);
                let page = client
                    .range(RangeRequest { key, range_end, revision, serializable: false })
                    .await?
                    .into_inner();
                if revision == 0 {
                    revision = page.header.context("the response has no header")?.revision;
                }
                for entry in &page.kvs {
                    let offer = decode_offer(entry)?;
                    offers.extend((offer.status == Status::Open).then(|| offer.into()));
                }
            }
            Ok(SnapshotChunk { revision: compute_last_revision(revision), offers })
        }))
    }
}
