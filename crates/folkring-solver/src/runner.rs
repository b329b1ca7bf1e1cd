//! Connects a [`LiveSolver`] to a cluster: follows the feed and proposes every loop that it finds.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::time::Instant;

use folkring_book::{Leg, Revision};
use folkring_client::v1::{self, Outcome, Reason};
use folkring_client::{BookFreshness, BookUpdate, Client, Error, Operation, Result, generate_request_id};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::Serialize;
use tokio::sync::{oneshot, watch};

use crate::live_solver::{LiveSolver, MAX_ROUND_DURATION, REJECTION_BACKOFF, create_thread_pool};
use crate::{LoopOutcome, RoundResult};

pub(crate) const MAX_PENDING_PROPOSAL_COUNT: usize = 1024;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StopCondition {
    /// Stop when no loop remains among the offers that have not changed since the start and the last cleared loop.
    Idle,
    /// Run until the future is dropped.
    Never,
}

#[derive(Debug, Clone, Serialize)]
pub struct SolverReport {
    pub cleared_count: u64,
    /// Proposals that have a result.
    pub proposal_count: u64,
    /// Proposals that may have cleared: those without a result, and those with the outcome `UNKNOWN`.
    pub unknown_count: u64,
    /// `cleared_count` divided by `proposal_count`.
    pub win_rate: f64,
    /// Proposals that did not clear, by reason.
    pub reason_counts: BTreeMap<&'static str, u64>,
    /// False until the first snapshot has been downloaded.
    pub has_book: bool,
    pub open_offer_count: usize,
    /// The replica's revision. After the final sweep, the last revision whose posts and edits that sweep covers.
    pub revision: u64,
    /// An exhaustive sweep has shown that no loop remains among the open offers that have not changed after `revision`.
    pub is_complete: bool,
    /// The offers from which the final sweep reached its step limit. Before that sweep has ended, all open offers,
    /// and at least 1. So it is 0 exactly if `is_complete`.
    pub truncated_search_count: u64,
}

impl Default for SolverReport {
    fn default() -> Self {
        Self {
            cleared_count: 0,
            proposal_count: 0,
            unknown_count: 0,
            win_rate: 0.0,
            reason_counts: BTreeMap::new(),
            has_book: false,
            open_offer_count: 0,
            revision: 0,
            is_complete: false,
            truncated_search_count: 1,
        }
    }
}

impl SolverReport {
    /// Counts the result of a proposal that `unknown_count` includes so far.
    pub(crate) fn record_result(&mut self, result: &v1::WriteResult) {
        match result.outcome() {
            Outcome::Committed => self.cleared_count += 1,
            Outcome::Unknown => {}
            _ => *self.reason_counts.entry(result.reason().as_str_name()).or_default() += 1,
        }
        self.unknown_count -= u64::from(result.outcome() != Outcome::Unknown);
        self.proposal_count += 1;
        self.win_rate = self.cleared_count as f64 / self.proposal_count as f64;
    }
}

/// Fails if no proposal with this token can clear.
pub(crate) fn check_access(result: &v1::WriteResult) -> Result<()> {
    match result.reason() {
        reason @ (Reason::Unauthenticated | Reason::PermissionDenied) => {
            Err(Error::new(reason, &result.message))
        }
        _ => Ok(()),
    }
}

struct Runner {
    client: Client,
    live: LiveSolver,
    freshness: BookFreshness,
    proposals: FuturesUnordered<BoxFuture<'static, (Vec<Leg>, v1::WriteResult)>>,
    report: SolverReport,
}

/// Runs the solver on `thread_count` threads of its own and publishes its counters to `progress`.
pub async fn run_solver(
    client: Client,
    stop: StopCondition,
    thread_count: NonZeroUsize,
    progress: watch::Sender<SolverReport>,
) -> Result<SolverReport> {
    run_solver_with_shutdown(client, stop, thread_count, progress, std::future::pending()).await
}

/// Like [`run_solver`]. When `shutdown` completes, it stops searching and waits for the results of its pending proposals.
pub async fn run_solver_with_shutdown(
    client: Client,
    stop: StopCondition,
    thread_count: NonZeroUsize,
    progress: watch::Sender<SolverReport>,
    shutdown: impl Future<Output = ()> + Send + 'static,
) -> Result<SolverReport> {
    let mut shutdown = shutdown.boxed();
    let pool = create_thread_pool(thread_count)?;
    let live = tokio::select! {
        revision = client.get_revision() => LiveSolver::new(Revision(revision?)),
        () = &mut shutdown => return Ok(SolverReport::default()),
    };
    let (_cancel_on_drop, cancelled) = oneshot::channel::<()>();
    let run_until_cancelled = async move {
        tokio::select! {
            biased;
            _ = cancelled => Ok(SolverReport::default()),
            report = Runner::new(client, live).run(stop, progress, shutdown) => report,
        }
    };
    let runtime = tokio::runtime::Handle::current();
    let thread = tokio::task::spawn_blocking(move || pool.install(|| runtime.block_on(run_until_cancelled)));
    thread.await.expect("the solver thread does not panic")
}

impl Runner {
    fn new(client: Client, live: LiveSolver) -> Self {
        let freshness = BookFreshness::new(&client);
        Self { client, live, freshness, proposals: FuturesUnordered::new(), report: SolverReport::default() }
    }

    async fn run(
        mut self,
        stop: StopCondition,
        progress: watch::Sender<SolverReport>,
        mut shutdown: BoxFuture<'static, ()>,
    ) -> Result<SolverReport> {
        let mut updates = self.client.follow_book();
        if stop == StopCondition::Idle {
            self.live.solver.set_required_revision(self.live.start_revision);
        }
        loop {
            for _ in 0..updates.len() {
                updates.try_recv().map_or(Ok(()), |update| self.handle_update(update, stop))?;
            }
            self.live.release_offers();
            self.report.has_book |= self.live.has_book;
            let is_fresh = self.freshness.check_replica().is_ok();
            let is_idle = !is_fresh || self.search_loops(|| !updates.is_empty());
            self.report.open_offer_count = self.live.solver.book().len();
            let has_sweep_ended = is_fresh && is_idle && self.proposals.is_empty() && self.live.is_current();
            let solver = &self.live.solver;
            (self.report.revision, self.report.truncated_search_count) = match has_sweep_ended {
                true => (solver.covered_revision().0, solver.truncated_search_count()),
                false => (solver.book().revision().0, self.report.open_offer_count.max(1) as u64),
            };
            self.report.is_complete = self.report.truncated_search_count == 0;
            progress.send_modify(|report| report.clone_from(&self.report));
            if stop == StopCondition::Idle && has_sweep_ended {
                return Ok(self.report);
            }
            let can_search = !is_idle && self.count_free_proposals() > 0;
            tokio::select! {
                biased;
                () = &mut shutdown => break,
                Some(first) = self.proposals.next() => {
                    self.handle_result(first, stop)?;
                    while let Some(Some(next)) = self.proposals.next().now_or_never() {
                        self.handle_result(next, stop)?;
                    }
                }
                Some(update) = updates.recv() => self.handle_update(update, stop)?,
                () = tokio::task::yield_now(), if can_search => {}
                () = wait_for_backoff(), if !can_search && self.live.has_rejected_offers() => {}
            }
        }
        while let Some(result) = self.proposals.next().await {
            self.handle_result(result, StopCondition::Never)?;
            progress.send_modify(|report| report.clone_from(&self.report));
        }
        Ok(self.report)
    }

    /// The number of further proposals that may be pending. A round can exceed it by one for each thread.
    fn count_free_proposals(&self) -> usize {
        MAX_PENDING_PROPOSAL_COUNT.saturating_sub(self.proposals.len() + self.live.count_unconfirmed_loops())
    }

    fn handle_update(&mut self, update: Result<BookUpdate>, stop: StopCondition) -> Result<()> {
        self.freshness.handle_update(&update);
        match update {
            Ok(update) => self.live.apply_update(update),
            Err(error) if error.is_transient() && stop == StopCondition::Never => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Runs one round of searches and proposes its loops. Returns whether the solver is idle.
    fn search_loops(&mut self, has_update: impl Fn() -> bool + Sync) -> bool {
        let (started_at, max_loop_count) = (Instant::now(), self.count_free_proposals());
        let min_duration = self.live.solver.compute_min_round_duration();
        let should_stop = |loop_count| {
            let elapsed = started_at.elapsed();
            loop_count >= max_loop_count
                || elapsed >= MAX_ROUND_DURATION
                || (elapsed >= min_duration && (loop_count > 0 || has_update()))
        };
        let RoundResult::Loops(loops) = self.live.solver.search_loops(should_stop) else { return true };
        self.report.unknown_count += loops.len() as u64;
        self.proposals.extend(loops.into_iter().map(|legs| propose_loop(self.client.clone(), legs).boxed()));
        false
    }

    fn handle_result(
        &mut self,
        (legs, result): (Vec<Leg>, v1::WriteResult),
        stop: StopCondition,
    ) -> Result<()> {
        check_access(&result)?;
        let unconfirmed_leg_index = result.leg_index.filter(|_| result.reason() == Reason::ExpiryUnconfirmed);
        let has_timed_out = matches!(result.outcome(), Outcome::Refused | Outcome::Unknown)
            && unconfirmed_leg_index.is_none();
        if has_timed_out && stop == StopCondition::Idle {
            return Err(Error::new(result.reason(), result.message));
        }
        self.report.record_result(&result);
        let outcome = match (result.outcome(), unconfirmed_leg_index) {
            (Outcome::Committed, _) => LoopOutcome::Cleared(Revision(result.revision)),
            (_, Some(leg_index)) => LoopOutcome::ExpiryUnconfirmed { leg_index },
            (_, None) => LoopOutcome::NotCleared { leg_index: result.leg_index },
        };
        self.live.record_outcome(legs.iter().map(|leg| leg.offer_id).collect(), outcome);
        Ok(())
    }
}

/// Sleeps in a task: the solver thread can outlive the runtime's timer, and polling a timer then panics.
async fn wait_for_backoff() {
    let _ = tokio::spawn(async { tokio::time::sleep(REJECTION_BACKOFF).await }).await;
}

pub(crate) async fn propose_loop(client: Client, legs: Vec<Leg>) -> (Vec<Leg>, v1::WriteResult) {
    let proposal = v1::Proposal {
        proposal_id: generate_request_id(),
        legs: legs.iter().map(Into::into).collect(),
        version_check: v1::VersionCheck::SameTerms.into(),
        dry_run: false,
    };
    (legs, client.write(Operation::Propose(proposal)).await)
}
