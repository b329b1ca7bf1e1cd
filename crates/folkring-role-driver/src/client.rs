//! The clients of a gateway target: one feed stream, and a write stream each for traders and for a fleet.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use folkring_api::v1::{self, Outcome};
use folkring_api::{MAX_BATCH_WRITE_COUNT, encode_write};
use folkring_book::Revision;
use folkring_client::{Connector, Stub};
use folkring_protocol::NodeId;
use folkring_server::addresses::format_endpoint;
use folkring_server::token;
use futures::StreamExt;
use futures::channel::mpsc::unbounded;

use crate::layout::Layout;
use crate::requests::{RequestGenerator, SOLVER_SUBJECT, TRADER_SUBJECT};
use crate::run::Driver;

/// That of the one-core generators in `docs/scaling.md`.
const SEND_INTERVAL: Duration = Duration::from_micros(1_400);
const RESUBSCRIBE_DELAY: Duration = Duration::from_millis(100);
const TOKEN_LIFETIME: Duration = Duration::from_secs(24 * 60 * 60);

fn create_stub(layout: &Layout, gateway: NodeId, role: token::Role, subject: &str) -> Result<Stub> {
    let token = layout.directory.create_token(role, subject, None, TOKEN_LIFETIME)?.token;
    let connector =
        Connector::new(&token, layout.directory.read_admin_access()?.ca_certificate_pem.as_deref())?;
    Ok(connector.create_stub(&format_endpoint(&layout.config, &layout.map, gateway))?)
}

/// A broken stream counts as a failure of the gateway, and the feed restarts at the current revision.
pub async fn follow_feed(driver: Arc<Driver>, gateway: NodeId) -> Result<()> {
    let machine_id = driver.layout.map.nodes[&gateway].machine_id;
    let mut stub = create_stub(&driver.layout, gateway, token::Role::Solver, SOLVER_SUBJECT)?;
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

/// Returns only if a stream fails.
pub async fn send_requests(driver: Arc<Driver>, gateway: NodeId) -> Result<()> {
    let open_stream = async |role, subject| {
        let (sender, batches) = unbounded::<v1::WriteBatch>();
        let results = create_stub(&driver.layout, gateway, role, subject)?.stream_writes(batches).await?;
        anyhow::Ok((sender, results.into_inner()))
    };
    let (trader_sender, trader_results) = open_stream(token::Role::Trader, TRADER_SUBJECT).await?;
    let (solver_sender, solver_results) = open_stream(token::Role::Solver, SOLVER_SUBJECT).await?;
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
    let observe_result = |v1::TaggedResult { tag, result }| {
        let result = result.context("a TaggedResult has no result")?;
        let outcome = result.outcome();
        if outcome == Outcome::Committed {
            generator.observe_commit(result.try_into()?);
        }
        Ok(matches!(outcome, Outcome::Committed | Outcome::Rejected).then_some(now_us.saturating_sub(tag)))
    };
    batch.results.into_iter().map(observe_result).collect()
}
