//! The clients of a gateway target: one feed stream, and a write stream each for traders and for a fleet.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use folkring_api::v1::{self, Outcome};
use folkring_api::{MAX_BATCH_WRITE_COUNT, encode_write};
use folkring_book::Revision;
use folkring_client::{Connector, Stub};
use folkring_host::addresses::format_endpoint;
use folkring_host::token;
use folkring_wire::NodeId;
use futures::StreamExt;
use futures::channel::mpsc::unbounded;
use tokio::runtime::Builder;

use crate::layout::Layout;
use crate::requests::{RequestGenerator, SOLVER_SUBJECT, TRADER_SUBJECT};
use crate::run::Driver;

/// That of the one-core generators in `journal/release-one-at-scale.md`.
const SEND_INTERVAL: Duration = Duration::from_micros(1_400);
const RESUBSCRIBE_DELAY: Duration = Duration::from_millis(100);
const TOKEN_LIFETIME: Duration = Duration::from_secs(24 * 60 * 60);

/// Returns a trader's and a solver's stub on one connection.
fn create_stubs(layout: &Layout, gateway: NodeId) -> Result<[Stub; 2]> {
    let ca_certificate_pem = layout.directory.read_admin_access()?.ca_certificate_pem;
    let create_connector = |role, subject| {
        let token = layout.directory.create_token(role, subject, None, TOKEN_LIFETIME)?.token;
        anyhow::Ok(Connector::new(&token, ca_certificate_pem.as_deref())?)
    };
    let connectors = [
        create_connector(token::Role::Trader, TRADER_SUBJECT)?,
        create_connector(token::Role::Solver, SOLVER_SUBJECT)?,
    ];
    let channel = connectors[0].create_channel(&format_endpoint(&layout.config, &layout.map, gateway))?;
    Ok(connectors.map(|connector| connector.wrap_channel(channel.clone())))
}

/// Returns only if a write stream fails. The clients have a thread of their own.
pub async fn run_clients(driver: Arc<Driver>, gateway: NodeId) -> Result<()> {
    let (_stop_on_drop, stop) = tokio::sync::oneshot::channel::<()>();
    let (map, takes_writes) = (&driver.layout.map, driver.layout.request_shares.contains_key(&gateway));
    // The one feed of a write gateway measures its lag.
    let feed_count = if takes_writes {
        1
    } else {
        map.layout().plan.load.feed_count.div_ceil(map.list_feed_gateways().len() as u64)
    };
    let clients = async move {
        let feeds = (0..feed_count).map(|_| follow_feed(driver.clone(), gateway));
        tokio::select! {
            result = futures::future::try_join_all(feeds) => result.map(drop),
            result = send_requests(driver.clone(), gateway), if takes_writes => result,
            _ = stop => Ok(()),
        }
    };
    tokio::task::spawn_blocking(|| Builder::new_current_thread().enable_all().build()?.block_on(clients))
        .await?
}

/// A broken stream counts as a failure of the gateway, and the feed restarts at the current revision.
async fn follow_feed(driver: Arc<Driver>, gateway: NodeId) -> Result<()> {
    let machine_id = driver.layout.map.nodes[&gateway].machine_id;
    let [_, mut stub] = create_stubs(&driver.layout, gateway)?;
    loop {
        if let Ok(response) = stub.stream_feed(v1::StreamFeedRequest::default()).await {
            let mut frames = response.into_inner();
            while let Ok(Some(frame)) = frames.message().await {
                let (previous, revision) = (Revision(frame.after_revision), Revision(frame.last_revision));
                driver.measurements.lock().record_progress(
                    machine_id,
                    previous,
                    revision,
                    driver.clock.read_us(),
                );
            }
        }
        driver.measurements.lock().get_samples(machine_id).failure_count += 1;
        tokio::time::sleep(RESUBSCRIBE_DELAY).await;
    }
}

async fn send_requests(driver: Arc<Driver>, gateway: NodeId) -> Result<()> {
    let open_stream = async |mut stub: Stub| {
        let (sender, batches) = unbounded::<v1::WriteBatch>();
        let results = stub.stream_writes(batches).await?;
        anyhow::Ok((sender, results.into_inner()))
    };
    let [trader_stub, solver_stub] = create_stubs(&driver.layout, gateway)?;
    let (trader_sender, trader_results) = open_stream(trader_stub).await?;
    let (solver_sender, solver_results) = open_stream(solver_stub).await?;
    let mut results = futures::stream::select(trader_results, solver_results);
    let mut generator =
        RequestGenerator::new(driver.clone(), gateway, driver.layout.request_shares[&gateway]);
    let targets = driver.layout.list_request_targets(gateway);
    let mut interval = tokio::time::interval(SEND_INTERVAL);
    loop {
        tokio::select! {
            _ = interval.tick() => {
                let batches = build_due_batches(&mut generator).into_iter().zip([&trader_sender, &solver_sender]);
                for (batch, sender) in batches.filter(|(batch, _)| !batch.writes.is_empty()) {
                    sender.unbounded_send(batch).context("a write stream is closed")?;
                }
            }
            batch = results.next() => {
                let batch = batch.context("the write streams ended")??;
                let latencies_us = observe_results(&mut generator, batch, driver.clock.read_us())?;
                driver.measurements.lock().record_results(&targets, &latencies_us);
            }
        }
    }
}

/// Returns the traders' batch and the fleet's.
fn build_due_batches(generator: &mut RequestGenerator) -> [v1::WriteBatch; 2] {
    let mut batches: [v1::WriteBatch; 2] = Default::default();
    generator.generate_due_requests(MAX_BATCH_WRITE_COUNT / 2, |tag, request, _| {
        let operation = Some(encode_write(&request.request_id, &request.operation));
        batches[usize::from(request.subject == SOLVER_SUBJECT)]
            .writes
            .push(v1::TaggedWrite { tag, operation });
    });
    batches
}

/// Returns the latency of each result, or `None` for a failure.
fn observe_results(
    generator: &mut RequestGenerator,
    batch: v1::WriteResultBatch,
    now_us: u64,
) -> Result<Vec<Option<u64>>> {
    let observe_result = |v1::TaggedResult { tag, result, .. }| {
        let result = result.context("a TaggedResult has no result")?;
        let outcome = result.outcome();
        if outcome == Outcome::Committed {
            generator.observe_commit(result.try_into()?);
        }
        Ok(matches!(outcome, Outcome::Committed | Outcome::Rejected).then_some(now_us.saturating_sub(tag)))
    };
    batch.results.into_iter().map(observe_result).collect()
}
