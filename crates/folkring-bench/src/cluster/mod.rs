//! A Folkring cluster as the system under test, through the client library that users get.

pub(crate) mod conversion;
mod fault_socket;
mod http;
mod link;
mod machines;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use folkring_api::columns::Decoder;
use folkring_api::v1;
use folkring_checker::event::Partition;
use folkring_checker::find_generation_start;
use folkring_client::{Client, ClientOptions, Feed};
use folkring_deployment::directory::{ClientAccess, ClusterDirectory};
use folkring_host::token::Role;
use futures::future::try_join_all;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use self::conversion::decode_columns;
use self::http::HttpLink;
use self::link::ClientLink;
pub use self::machines::ClusterMachines;
use crate::clock::ms_to_us;
use crate::options::RunOptions;
use crate::system::{
    ClientCounters, FeedFrame, Link, NewGeneration, Reader, ResponseSender, Sender, SnapshotChunk, System,
};
use crate::workload::Workload;

const TOKEN_LIFETIME: Duration = Duration::from_secs(3 * 24 * 60 * 60);
/// While this many writes of one client have no result, further ones are refused without being sent.
const MAX_PENDING_WRITE_COUNT: usize = 65_536;
/// The client index of fleet 0. The traders have the indexes below it, so all indexes are consecutive.
const FIRST_FLEET_CLIENT_INDEX: usize = 1 << 20;

/// How the generator uses the API.
#[derive(clap::Args, Clone, Copy, Debug, Default)]
pub struct ApiOptions {
    /// Use request ids that are not UUIDs, which the cluster remembers forever
    #[arg(long, help_heading = "Variations")]
    pub text_ids: bool,
    /// Send each write as its own HTTP/JSON request, to a local cluster
    #[arg(long, help_heading = "Variations")]
    pub http: bool,
    /// Write through one trader client and one solver client per worker, like an application with a connection pool
    #[arg(long, help_heading = "Variations")]
    pub shared_clients: bool,
}

/// Connects each trader and fleet once, for its writes and its reads.
struct Clients {
    options: ClientOptions,
    /// The token of every client if there is no `directory`.
    shared_token: String,
    /// With the cluster's revocation version.
    directory: Option<(ClusterDirectory, u64)>,
    connected: Mutex<FxHashMap<Sender, Client>>,
}

impl Clients {
    fn create_token(&self, sender: Sender) -> Result<String> {
        let (role, subject) = match sender {
            Sender::Trader(index) => (Role::Trader, format!("bench-trader-{index}")),
            Sender::Fleet(index) => (Role::Solver, format!("bench-fleet-{index}")),
        };
        match &self.directory {
            Some((directory, version)) => {
                Ok(directory.create_token_at_version(role, &subject, None, TOKEN_LIFETIME, *version)?.token)
            }
            None => Ok(self.shared_token.clone()),
        }
    }

    /// A new client's tasks run on the caller's runtime.
    async fn get_client(self: Arc<Self>, sender: Sender) -> Result<Client> {
        if let Some(client) = self.connected.lock().get(&sender) {
            return Ok(client.clone());
        }
        let client_index = Some(match sender {
            Sender::Trader(index) => FIRST_FLEET_CLIENT_INDEX - 1 - index as usize,
            Sender::Fleet(index) => FIRST_FLEET_CLIENT_INDEX + index as usize,
        });
        let options =
            ClientOptions { token: self.create_token(sender)?.into(), client_index, ..self.options.clone() };
        let client = Client::connect(options).await?;
        Ok(self.connected.lock().entry(sender).or_insert(client).clone())
    }
}

pub struct ClusterSystem {
    clients: Arc<Clients>,
    api_options: ApiOptions,
}

impl ClusterSystem {
    /// Verifies the token and discovers all gateways. With the cluster's `directory`, traders and fleets
    /// get tokens of their own instead of that of `access`.
    pub fn connect(
        access: ClientAccess,
        directory: Option<ClusterDirectory>,
        workload: &Workload,
        run_options: &RunOptions,
        api_options: ApiOptions,
    ) -> Result<Self> {
        folkring_host::process_usage::raise_descriptor_limit();
        let mut options =
            ClientOptions::new(access.endpoints, access.token.clone(), access.ca_certificate_pem);
        let list = tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            Client::connect(options.clone()).await?.list_gateways(v1::ListGatewaysRequest {}).await
        })?;
        if !list.endpoints.is_empty() && list.public_endpoint.is_empty() {
            options.endpoints = list.endpoints;
        }
        // The workload prescribes the retries, and the history needs each attempt, so the library makes only one.
        options.retry.request_timeout_us = 0;
        options.retry.attempt_timeout_us =
            options.retry.attempt_timeout_us.max(ms_to_us(workload.retries.timeout_ms));
        options.max_pending_write_count = MAX_PENDING_WRITE_COUNT;
        options.max_message_write_count = run_options.max_batch_size;
        let revocation_version =
            directory.as_ref().map(ClusterDirectory::fetch_revocation_version).transpose()?;
        let directory = directory.zip(revocation_version);
        Ok(Self {
            clients: Arc::new(Clients {
                options,
                shared_token: access.token,
                directory,
                connected: Mutex::default(),
            }),
            api_options,
        })
    }

    fn get_fleet_client(&self, reader: Reader) -> impl Future<Output = Result<Client>> + use<> {
        Arc::clone(&self.clients).get_client(Sender::Fleet(reader.fleet_index as u32))
    }

    fn decode_snapshot<Chunks: Stream<Item = folkring_client::Result<v1::SnapshotChunk>> + Send + 'static>(
        &self,
        reader: Reader,
        start_download: impl FnOnce(Client) -> Chunks + Send + 'static,
    ) -> BoxStream<'static, Result<SnapshotChunk>> {
        let mut decoder = reader.needs_offers.then(Decoder::default);
        let decode_chunk = move |chunk: folkring_client::Result<_>| {
            let v1::SnapshotChunk { revision, offer_count, columns, .. } = chunk?;
            Ok(SnapshotChunk { revision, offers: decode_columns(decoder.as_mut(), &columns, offer_count)? })
        };
        let call = self.get_fleet_client(reader).map_ok(|client| start_download(client).map(decode_chunk));
        call.try_flatten_stream().boxed()
    }
}

async fn receive_frame(client: &Client, feed: &mut Feed) -> Result<v1::FeedFrame> {
    let frame = feed.next_frame().await;
    if frame.as_ref().is_err_and(|error| error.reason == v1::Reason::RevisionExpired)
        && let Some(position) = feed.position()
        && let Some(start_revision) = find_generation_start(position, client.get_revision().await?)
    {
        anyhow::bail!(NewGeneration { start_revision });
    }
    Ok(frame?)
}

impl System for ClusterSystem {
    fn get_endpoint_count(&self) -> usize {
        self.clients.options.endpoints.len()
    }

    fn open_link(&self, senders: &[Sender], responses: ResponseSender) -> Result<Box<dyn Link>> {
        let ApiOptions { text_ids, http, shared_clients } = self.api_options;
        let groups = senders.chunk_by(|left, right| {
            shared_clients && std::mem::discriminant(left) == std::mem::discriminant(right)
        });
        let connections =
            try_join_all(groups.clone().map(|group| Arc::clone(&self.clients).get_client(group[0])));
        let clients = futures::executor::block_on(tokio::spawn(connections))??;
        let indexes =
            groups.enumerate().flat_map(|(index, group)| group.iter().map(move |&sender| (sender, index)));
        let link = ClientLink::new(clients, indexes.collect(), responses.clone(), text_ids);
        if !http {
            return Ok(Box::new(link));
        }
        let tokens = senders.iter().map(|&sender| Ok((sender, self.clients.create_token(sender)?)));
        let endpoints = self.clients.options.endpoints.clone();
        Ok(Box::new(HttpLink::open(endpoints, tokens.collect::<Result<_>>()?, link, responses)?))
    }

    fn has_client_per_sender(&self) -> bool {
        !self.api_options.shared_clients
    }

    fn read_client_counters(&self) -> ClientCounters {
        let mut counters = ClientCounters::default();
        for statistics in self.clients.connected.lock().values().map(Client::statistics) {
            counters.write_message_count +=
                statistics.write_message_count.load(Relaxed) + statistics.probe_count.load(Relaxed);
            counters.result_message_count += statistics.result_message_count.load(Relaxed);
            counters.write_move_count += statistics.write_move_count.load(Relaxed);
            counters.feed_move_count += statistics.feed_move_count.load(Relaxed);
        }
        counters
    }

    fn follow_feed(&self, reader: Reader, after_revision: u64) -> BoxStream<'static, Result<FeedFrame>> {
        let (client, mut decoder) =
            (self.get_fleet_client(reader), reader.needs_offers.then(Decoder::default));
        let call = async move {
            let client = client.await?;
            let frames = stream::unfold(
                (client.follow_feed(Some(after_revision)), client),
                |(mut feed, client)| async {
                    Some((receive_frame(&client, &mut feed).await, (feed, client)))
                },
            );
            anyhow::Ok(frames.map(move |frame| {
                let v1::FeedFrame { after_revision, last_revision, change_count, columns, .. } = frame?;
                Ok(FeedFrame {
                    after_revision,
                    last_revision,
                    offers: decode_columns(decoder.as_mut(), &columns, change_count)?,
                })
            }))
        };
        call.try_flatten_stream().boxed()
    }

    fn read_snapshot(
        &self,
        reader: Reader,
        minimum_revision: Option<u64>,
    ) -> BoxStream<'static, Result<SnapshotChunk>> {
        let request = v1::StreamSnapshotRequest { minimum_revision, ..Default::default() };
        self.decode_snapshot(reader, |client| client.download_chunks(request))
    }

    fn read_snapshot_part(
        &self,
        reader: Reader,
        partition: Partition,
        revision: Option<u64>,
    ) -> BoxStream<'static, Result<SnapshotChunk>> {
        let (first_slot, end_slot) = (partition.get_slots().start, Some(partition.get_slots().end));
        let request = v1::StreamSnapshotRequest { revision, first_slot, end_slot, ..Default::default() };
        self.decode_snapshot(reader, |client| {
            async move { Ok(client.stream_snapshot(request).await?.err_into()) }.try_flatten_stream()
        })
    }
}
