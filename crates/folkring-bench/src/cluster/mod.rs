//! A Folkring cluster as the system under test, through its public gRPC API.

pub(crate) mod conversion;
mod link;
mod machines;

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::time::Duration;

use anyhow::Result;
use folkring_api::columns::Decoder;
use folkring_api::v1;
use folkring_client::{Client, ClientOptions, Connector, Stub};
use folkring_server::directory::{ClientAccess, ClusterDirectory};
use folkring_server::token::Role;
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt};
use parking_lot::Mutex;

use self::conversion::decode_columns;
use self::link::GatewayLink;
pub use self::machines::ClusterMachines;
use crate::system::{FeedFrame, Link, Reader, ResponseSender, SnapshotChunk, System};
use crate::workload::Workload;

const TOKEN_LIFETIME: Duration = Duration::from_secs(3 * 24 * 60 * 60);

pub struct ClusterSystem {
    access: ClientAccess,
    directory: Option<ClusterDirectory>,
    /// By subject.
    connectors: Mutex<HashMap<String, Connector>>,
    class_count: usize,
    has_text_ids: bool,
}

impl ClusterSystem {
    /// Verifies the token and discovers all gateways. With the cluster's `directory`, traders and fleets
    /// get tokens of their own instead of that of `access`. With `has_text_ids`, request ids are not UUIDs.
    pub fn connect(
        mut access: ClientAccess,
        directory: Option<ClusterDirectory>,
        workload: &Workload,
        has_text_ids: bool,
    ) -> Result<Self> {
        let options = ClientOptions::new(
            access.endpoints.clone(),
            access.token.clone(),
            access.ca_certificate_pem.clone(),
        );
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let gateways = runtime.block_on(async {
            Client::connect(options).await?.list_gateways(v1::ListGatewaysRequest {}).await
        })?;
        if !gateways.endpoints.is_empty() {
            access.endpoints = gateways.endpoints;
        }
        Ok(Self {
            access,
            directory,
            connectors: Mutex::default(),
            class_count: workload.fleet_classes.len(),
            has_text_ids,
        })
    }

    fn get_connector(&self, role: Role, subject: String) -> Result<Connector> {
        Ok(match self.connectors.lock().entry(subject) {
            Entry::Occupied(entry) => entry.get().clone(),
            Entry::Vacant(entry) => {
                let token = self
                    .directory
                    .as_ref()
                    .map(|directory| directory.create_token(role, entry.key(), None, TOKEN_LIFETIME))
                    .transpose()?;
                let token = token.as_ref().map_or(&self.access.token, |issued| &issued.token);
                entry.insert(Connector::new(token, self.access.ca_certificate_pem.as_deref())?).clone()
            }
        })
    }

    /// Every fleet reads through a connection of its own.
    fn create_reader_stub(&self, reader: Reader) -> Result<Stub> {
        let connector = self.get_connector(Role::Solver, format!("bench-fleet-{}", reader.fleet_index))?;
        Ok(connector.create_stub(&self.access.endpoints[reader.endpoint_index])?)
    }
}

impl System for ClusterSystem {
    fn get_endpoint_count(&self) -> usize {
        self.access.endpoints.len()
    }

    fn open_link(&self, endpoint_index: usize, responses: ResponseSender) -> Result<Box<dyn Link>> {
        let traders = self.get_connector(Role::Trader, "bench-traders".into())?;
        let channel = traders.create_channel(&self.access.endpoints[endpoint_index])?;
        let mut stubs = vec![traders.wrap_channel(channel.clone())];
        for class_index in 0..self.class_count {
            stubs.push(
                self.get_connector(Role::Solver, format!("bench-class-{class_index}"))?
                    .wrap_channel(channel.clone()),
            );
        }
        Ok(Box::new(GatewayLink::open(stubs, &responses, self.has_text_ids)))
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
                    offers: decode_columns(&mut decoder, &columns, change_count)?,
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
        let stub = self.create_reader_stub(reader);
        let mut decoder = reader.needs_offers.then(Decoder::default);
        let call = async move {
            let request = v1::StreamSnapshotRequest { minimum_revision, ..Default::default() };
            anyhow::Ok(stub?.stream_snapshot(request).await?.into_inner().map(move |chunk| {
                let v1::SnapshotChunk { revision, offer_count, columns, .. } = chunk?;
                Ok(SnapshotChunk { revision, offers: decode_columns(&mut decoder, &columns, offer_count)? })
            }))
        };
        call.try_flatten_stream().boxed()
    }
}
