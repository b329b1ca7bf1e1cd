//! A Folkring cluster as the system under test, through its public gRPC API.

pub(crate) mod conversion;
mod endpoints;
mod http;
mod link;
mod machines;
pub mod socket;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use folkring_api::columns::Decoder;
use folkring_api::v1;
use folkring_checker::event::Partition;
use folkring_client::{ClientOptions, Connector, Stub};
use folkring_server::directory::{ClientAccess, ClusterDirectory};
use folkring_server::token::Role;
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt};

use self::conversion::decode_columns;
use self::endpoints::{Endpoints, discover_endpoints};
use self::http::HttpLink;
use self::link::GatewayLink;
pub use self::machines::ClusterMachines;
use crate::system::{FeedFrame, Link, Reader, ResponseSender, SnapshotChunk, System};
use crate::workload::Workload;

const TOKEN_LIFETIME: Duration = Duration::from_secs(3 * 24 * 60 * 60);

/// How the generator uses the API.
#[derive(clap::Args, Clone, Copy, Debug, Default)]
pub struct ApiOptions {
    /// Use request ids that are not UUIDs, which the cluster remembers forever
    #[arg(long, help_heading = "Variations")]
    pub text_ids: bool,
    /// Send each write as its own HTTP/JSON request, to a local cluster
    #[arg(long, help_heading = "Variations")]
    pub http: bool,
}

pub struct ClusterSystem {
    access: ClientAccess,
    directory: Option<ClusterDirectory>,
    endpoints: Arc<Endpoints>,
    /// The number of fleets in each class.
    fleet_counts: Vec<usize>,
    api_options: ApiOptions,
}

impl ClusterSystem {
    /// Verifies the token and discovers all gateways. With the cluster's `directory`, traders and fleets
    /// get tokens of their own instead of that of `access`.
    pub fn connect(
        access: ClientAccess,
        directory: Option<ClusterDirectory>,
        workload: &Workload,
        api_options: ApiOptions,
    ) -> Result<Self> {
        folkring_server::supervisor::raise_descriptor_limit();
        let options = ClientOptions::new(
            access.endpoints.clone(),
            access.token.clone(),
            access.ca_certificate_pem.clone(),
        );
        let fleet_counts = workload.fleet_classes.iter().map(|class| class.fleet_count).collect();
        Ok(Self { access, directory, endpoints: discover_endpoints(options)?, fleet_counts, api_options })
    }

    fn get_endpoint(&self, endpoint_index: usize) -> String {
        self.endpoints.read()[endpoint_index].clone()
    }

    fn create_fleet_token(&self, fleet_index: usize) -> Result<String> {
        self.create_token(Role::Solver, &format!("bench-fleet-{fleet_index}"))
    }

    fn create_token(&self, role: Role, subject: &str) -> Result<String> {
        match &self.directory {
            Some(directory) => Ok(directory.create_token(role, subject, None, TOKEN_LIFETIME)?.token),
            None => Ok(self.access.token.clone()),
        }
    }

    fn create_connector(&self, token: &str) -> Result<Connector> {
        Ok(Connector::new(token, self.access.ca_certificate_pem.as_deref())?)
    }

    /// Every fleet reads through a connection of its own.
    fn create_reader_stub(&self, reader: Reader) -> Result<Stub> {
        let token = self.create_fleet_token(reader.fleet_index)?;
        Ok(self.create_connector(&token)?.create_stub(&self.get_endpoint(reader.endpoint_index))?)
    }

    fn stream_snapshot(
        &self,
        reader: Reader,
        request: v1::StreamSnapshotRequest,
    ) -> BoxStream<'static, Result<SnapshotChunk>> {
        let stub = self.create_reader_stub(reader);
        let mut decoder = reader.needs_offers.then(Decoder::default);
        let call = async move {
            anyhow::Ok(stub?.stream_snapshot(request).await?.into_inner().map(move |chunk| {
                let v1::SnapshotChunk { revision, offer_count, columns, .. } = chunk?;
                Ok(SnapshotChunk {
                    revision,
                    offers: decode_columns(decoder.as_mut(), &columns, offer_count)?,
                })
            }))
        };
        call.try_flatten_stream().boxed()
    }
}

impl System for ClusterSystem {
    fn get_endpoint_count(&self) -> usize {
        self.endpoints.read().len()
    }

    fn get_endpoint_name(&self, endpoint_index: usize) -> String {
        self.get_endpoint(endpoint_index).rsplit("://").next().unwrap_or_default().to_owned()
    }

    fn open_link(&self, endpoint_index: usize, responses: ResponseSender) -> Result<Box<dyn Link>> {
        let endpoint = &self.get_endpoint(endpoint_index);
        let mut tokens = vec![self.create_token(Role::Trader, "bench-traders")?];
        // A stream has one subject, so a worker writes as one fleet of each class, which keeps its batches whole.
        let mut first_fleet_index = 0;
        for fleet_count in &self.fleet_counts {
            tokens.push(self.create_fleet_token(first_fleet_index + responses.worker_index() % fleet_count)?);
            first_fleet_index += fleet_count;
        }
        let channel = self
            .create_connector(&tokens[0])?
            .create_endpoint(endpoint)?
            .connect_with_connector_lazy(tower::service_fn(socket::connect_socket));
        let stubs =
            tokens.iter().map(|token| Ok(self.create_connector(token)?.wrap_channel(channel.clone())));
        let link = GatewayLink::open(stubs.collect::<Result<_>>()?, &responses, self.api_options.text_ids);
        Ok(if self.api_options.http {
            Box::new(HttpLink::open(endpoint, tokens, link, responses)?)
        } else {
            Box::new(link)
        })
    }

    fn follow_feed(&self, reader: Reader, after_revision: u64) -> BoxStream<'static, Result<FeedFrame>> {
        let stub = self.create_reader_stub(reader);
        let mut decoder = reader.needs_offers.then(Decoder::default);
        let call = async move {
            let request =
                v1::StreamFeedRequest { after_revision: Some(after_revision), ..Default::default() };
            anyhow::Ok(stub?.stream_feed(request).await?.into_inner().map(move |frame| {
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
        self.stream_snapshot(reader, v1::StreamSnapshotRequest { minimum_revision, ..Default::default() })
    }

    fn read_snapshot_part(
        &self,
        reader: Reader,
        partition: Partition,
        revision: Option<u64>,
    ) -> BoxStream<'static, Result<SnapshotChunk>> {
        let (first_slot, end_slot) = (partition.get_slots().start, Some(partition.get_slots().end));
        self.stream_snapshot(
            reader,
            v1::StreamSnapshotRequest { revision, first_slot, end_slot, ..Default::default() },
        )
    }
}
