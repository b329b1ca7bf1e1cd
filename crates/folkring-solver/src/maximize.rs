//! Connects the [optimizer](crate::optimizer) to a cluster: downloads the book, plans its loops and proposes them.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use folkring_book::OfferId;
use folkring_client::replica::BookReplica;
use folkring_client::v1::{self, Outcome};
use folkring_client::{Client, Result};
use futures::{FutureExt, StreamExt};
use rustc_hash::FxHashMap;
use serde::Serialize;
use tokio::sync::watch;

use crate::live_solver::create_thread_pool;
use crate::runner::{MAX_PENDING_PROPOSAL_COUNT, check_access, propose_loop};
use crate::{Objective, Plan, PlanLoop, SolverReport, plan_loops};

const MIN_DEFAULT_DURATION: Duration = Duration::from_secs(20);
const DEFAULT_DURATION_PER_WANT: Duration = Duration::from_micros(100);
/// The planning leaves the rest of a given duration to the proposals.
const PLANNING_TIME_SHARE: f64 = 0.9;
/// A longer duration could overflow an `Instant`.
const MAX_DURATION: Duration = Duration::from_secs(1 << 30);

pub struct MaximizeOptions {
    pub objective: Objective,
    pub thread_count: NonZeroUsize,
    /// Includes the download. A finished plan is proposed whole, even if that takes longer. By default, the planning takes up
    /// to 20 s after the download, or 100 s for each million alternatives if that is more.
    pub duration: Option<Duration>,
    /// Proposes nothing.
    pub is_dry_run: bool,
}

#[derive(Debug, Clone, Serialize)]
pub struct MaximizeReport {
    /// `revision` is that of the downloaded book, and `open_offer_count` what the cleared loops leave of it.
    #[serde(flatten)]
    pub solver: SolverReport,
    pub objective: Objective,
    /// What the cleared loops achieve.
    pub result: f64,
    pub planned_result: f64,
    pub planned_count: usize,
    /// No set of loops on the downloaded book achieves more. `None` until the plan is finished.
    pub upper_bound: Option<f64>,
    /// For [`Objective::Surplus`], the value of one unit of each good.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub values: BTreeMap<u32, f64>,
}

impl MaximizeReport {
    pub fn new(objective: Objective) -> Self {
        let (solver, values) = Default::default();
        Self {
            solver,
            objective,
            result: 0.0,
            planned_result: 0.0,
            planned_count: 0,
            upper_bound: None,
            values,
        }
    }
}

/// When `shutdown` completes, it proposes no further loop and waits for the results of its pending proposals.
pub async fn run_maximizer(
    client: Client,
    options: MaximizeOptions,
    progress: watch::Sender<MaximizeReport>,
    shutdown: impl Future<Output = ()>,
) -> Result<MaximizeReport> {
    let shutdown = shutdown.shared();
    let plan = tokio::select! {
        plan = download_and_plan(&client, &options, &progress) => plan?,
        () = shutdown.clone() => None,
    };
    let Some(mut plan) = plan else { return Ok(progress.borrow().clone()) };
    progress.send_modify(|report| {
        report.planned_result = options.objective.evaluate_loops(plan.batches.iter().flatten());
        report.planned_count = plan.batches.iter().map(Vec::len).sum();
        report.upper_bound = Some(plan.upper_bound);
        if options.objective == Objective::Surplus {
            report.values = std::mem::take(&mut plan.values);
        }
    });
    let mut cleared = Vec::<&PlanLoop>::new();
    let mut pending_loop_counts = FxHashMap::<OfferId, usize>::default();
    let legs = plan.batches.iter().flatten().flat_map(|planned| &planned.legs);
    for leg in legs.filter(|leg| plan.filled_offer_ids.contains(&leg.offer_id)) {
        *pending_loop_counts.entry(leg.offer_id).or_default() += 1;
    }
    for batch in plan.batches.iter().filter(|_| !options.is_dry_run) {
        let proposals = futures::stream::iter(batch).take_until(shutdown.clone()).map(|planned| {
            progress.send_modify(|report| report.solver.unknown_count += 1);
            propose_loop(client.clone(), planned.legs.clone()).map(move |(_, result)| (planned, result))
        });
        let mut results = std::pin::pin!(proposals.buffer_unordered(MAX_PENDING_PROPOSAL_COUNT));
        while let Some((planned, result)) = results.next().await {
            check_access(&result)?;
            progress.send_modify(|report| report.solver.record_result(&result));
            if result.outcome() != Outcome::Committed {
                continue;
            }
            cleared.push(planned);
            for leg in &planned.legs {
                let Some(loop_count) = pending_loop_counts.get_mut(&leg.offer_id) else { continue };
                *loop_count -= 1;
                if *loop_count == 0 {
                    progress.send_modify(|report| report.solver.open_offer_count -= 1);
                }
            }
        }
    }
    progress.send_modify(|report| {
        if cleared.len() == report.planned_count {
            report.solver.truncated_search_count = plan.truncated_search_count;
            report.solver.is_complete = plan.truncated_search_count == 0;
        }
        report.result = options.objective.evaluate_loops(cleared);
    });
    Ok(progress.borrow().clone())
}

/// Returns `None` if the duration ends during the download.
async fn download_and_plan(
    client: &Client,
    options: &MaximizeOptions,
    progress: &watch::Sender<MaximizeReport>,
) -> Result<Option<Plan>> {
    let (started_at, duration) =
        (Instant::now(), options.duration.map(|duration| duration.min(MAX_DURATION)));
    let Ok(book) = tokio::time::timeout(duration.unwrap_or(MAX_DURATION), download_book(client)).await else {
        return Ok(None);
    };
    let (book, objective, pool) = (book?, options.objective, create_thread_pool(options.thread_count)?);
    progress.send_modify(|MaximizeReport { solver, .. }| {
        (solver.has_book, solver.revision, solver.open_offer_count) = (true, book.revision().0, book.len());
        solver.truncated_search_count = book.len().max(1) as u64;
    });
    let want_count: usize = book.iter().map(|(_, offer)| offer.wants().len()).sum();
    let default_duration = DEFAULT_DURATION_PER_WANT.mul_f64(want_count as f64).max(MIN_DEFAULT_DURATION);
    let deadline = duration.map_or(Instant::now() + default_duration, |duration| {
        started_at + duration.mul_f64(PLANNING_TIME_SHARE)
    });
    let cancellation = CancelOnDrop(Arc::default());
    let is_cancelled = cancellation.0.clone();
    let plan = tokio::task::spawn_blocking(move || {
        pool.install(|| plan_loops(book, objective, deadline, &is_cancelled))
    });
    Ok(Some(plan.await.expect("the optimizer does not panic")))
}

async fn download_book(client: &Client) -> Result<BookReplica> {
    let minimum_revision = Some(client.get_revision().await?);
    client.download_replica(v1::StreamSnapshotRequest { minimum_revision, ..Default::default() }).await
}

struct CancelOnDrop(Arc<AtomicBool>);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}
