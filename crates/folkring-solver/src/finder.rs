//! The reference solver's search for a caller that decides which loops to propose, and proposes them itself.

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use folkring_book::{Leg, OfferId, Revision};
use folkring_client::v1::Reason;
use folkring_client::{BookFreshness, BookUpdate, Client, Error, Result};
use tokio::sync::{Mutex, mpsc};
use tokio::task::JoinSet;

use crate::live_solver::{LiveSolver, MAX_ROUND_DURATION, REJECTION_BACKOFF, create_thread_pool};
use crate::{LoopOutcome, RoundResult, Solver, StopCondition};

/// A call searches at least this long unless its batch is full, so that a caller that waits for the results of each
/// batch spends most of its time searching.
const BATCH_DURATION: Duration = Duration::from_millis(20);
/// The `start_revision` from a stall of the feed until a read of the revision succeeds. No replica reaches it.
const UNKNOWN_REVISION: Revision = Revision(u64::MAX);

/// Has a replica of its own. It searches and applies the feed only during [`Self::find_loops`].
pub struct LoopFinder {
    client: Client,
    state: Arc<Mutex<FinderState>>,
    pool: Arc<rayon::ThreadPool>,
    /// Holds at most one entry for each loop that was returned.
    outcomes: mpsc::UnboundedSender<(Vec<OfferId>, LoopOutcome)>,
}

struct FinderState {
    live: LiveSolver,
    updates: mpsc::Receiver<Result<BookUpdate>>,
    freshness: BookFreshness,
    /// Precedes `updates`.
    next_update: Option<Result<BookUpdate>>,
    outcomes: mpsc::UnboundedReceiver<(Vec<OfferId>, LoopOutcome)>,
    /// Reads the revision that the replica must reach after the feed has stalled. It outlasts a cancelled call.
    revision_read: JoinSet<Result<u64>>,
    /// Loops that no call has returned yet.
    loops: VecDeque<Vec<Leg>>,
    is_idle: bool,
    /// The start revision of the call in which a sweep with a truncated search was last repeated.
    repeated_revision: Option<Revision>,
}

impl LoopFinder {
    /// Starts the download of the book. The search includes every write acknowledged before the call.
    pub async fn open(client: &Client, thread_count: NonZeroUsize) -> Result<Self> {
        let (sender, outcomes) = mpsc::unbounded_channel();
        let state = FinderState {
            live: LiveSolver::new(Revision(client.get_revision().await?)),
            freshness: BookFreshness::new(client),
            updates: client.follow_book(),
            next_update: None,
            outcomes,
            revision_read: JoinSet::new(),
            loops: VecDeque::new(),
            is_idle: false,
            repeated_revision: None,
        };
        Ok(Self {
            client: client.clone(),
            state: Arc::new(state.into()),
            pool: create_thread_pool(thread_count)?.into(),
            outcomes: sender,
        })
    }

    /// Waits for loops and returns up to `max_count`. No later loop has one of their offers until
    /// [`Self::release_loop`]. The result is empty only if `stop` applies to the offers that were acknowledged before the call
    /// and have not changed since. With [`StopCondition::Idle`], an outage or a search that reaches its step limit is an error.
    /// The call waits while the replica is [not fresh](BookFreshness::check_replica). Safe to cancel.
    pub async fn find_loops(&self, max_count: NonZeroUsize, stop: StopCondition) -> Result<Vec<Vec<Leg>>> {
        let mut state = self.state.clone().lock_owned().await;
        // A full queue has stopped the feed, at a revision that may be arbitrarily old. So may be the result of an earlier
        // call's read.
        if state.updates.capacity() == 0 {
            (state.live.start_revision, state.revision_read) = (UNKNOWN_REVISION, JoinSet::new());
        }
        if state.live.start_revision == UNKNOWN_REVISION && state.revision_read.is_empty() {
            state.revision_read.spawn(read_revision(self.client.clone()));
        }
        state.live.solver.set_required_revision(Solver::ALL_REVISIONS);
        let mut has_read_revision = false;
        loop {
            let pool = self.pool.clone();
            let search = move || pool.install(|| state.search_batch(max_count.get()).map(|()| state));
            let result = tokio::task::spawn_blocking(search).await;
            state = result.map_err(|error| Error::new(Reason::Unavailable, error))??;
            // The queue has been drained, so a call that follows a cancellation at once continues this read.
            let revision_result = tokio::select! {
                biased;
                result = state.revision_read.join_next() => result,
                Err(error) = self.client.get_revision(), if stop == StopCondition::Idle => return Err(error),
            };
            if let Some(result) = revision_result {
                state.live.start_revision =
                    Revision(result.map_err(|error| Error::new(Reason::Unavailable, error))??);
                continue;
            }
            if !state.loops.is_empty() && state.can_use_book() {
                break;
            }
            if stop == StopCondition::Idle && !std::mem::replace(&mut has_read_revision, true) {
                let revision = Revision(self.client.get_revision().await?);
                state.live.start_revision = revision;
                state.live.solver.set_required_revision(revision);
            }
            if state.is_idle {
                if stop == StopCondition::Idle && state.can_use_book() && state.live.is_current() {
                    if state.live.solver.truncated_search_count() == 0 {
                        break;
                    }
                    state.repeat_truncated_sweep()?;
                    continue;
                }
                state.wait_for_change().await;
                if let (StopCondition::Idle, Some(Err(error))) = (stop, &state.next_update) {
                    return Err(error.clone());
                }
            }
        }
        let loop_count = state.loops.len().min(max_count.get());
        Ok(state.loops.drain(..loop_count).collect())
    }

    /// Lets the search use the offers of a loop again, given in leg order, as soon as the replica reflects `outcome`.
    pub fn release_loop(&self, offer_ids: Vec<OfferId>, outcome: LoopOutcome) {
        self.outcomes.send((offer_ids, outcome)).expect("the finder owns the receiver");
    }
}

/// Waits through an outage, as the search does.
async fn read_revision(client: Client) -> Result<u64> {
    loop {
        match client.get_revision().await {
            Err(error) if error.is_outage() => tokio::time::sleep(REJECTION_BACKOFF).await,
            result => return result,
        }
    }
}

impl FinderState {
    fn can_use_book(&self) -> bool {
        self.live.has_reached_start() && self.freshness.check_replica().is_ok()
    }

    /// Returns within about one round, so that a cancelled call stops searching.
    fn search_batch(&mut self, max_count: usize) -> Result<()> {
        let started_at = Instant::now();
        let is_complete = |loop_count| {
            let duration = if loop_count > 0 { BATCH_DURATION } else { MAX_ROUND_DURATION };
            loop_count >= max_count || started_at.elapsed() >= duration
        };
        self.apply_changes()?;
        self.is_idle = !self.can_use_book();
        self.release_outdated_loops();
        if self.is_idle || !self.loops.is_empty() {
            return Ok(());
        }
        loop {
            let (round_started_at, earlier_count, updates) =
                (Instant::now(), self.loops.len(), &self.updates);
            let min_duration = self.live.solver.compute_min_round_duration();
            let result = self.live.solver.search_loops(|loop_count| {
                earlier_count + loop_count >= max_count
                    || round_started_at.elapsed() >= min_duration
                        && (is_complete(earlier_count + loop_count) || !updates.is_empty())
            });
            self.is_idle = matches!(result, RoundResult::Idle);
            if let RoundResult::Loops(loops) = result {
                self.loops.extend(loops);
            }
            if self.is_idle || is_complete(self.loops.len()) {
                return Ok(());
            }
            self.apply_changes()?;
        }
    }

    /// Fills and closures start no new sweep, but may let a truncated search finish. Fails if the sweep has been repeated
    /// for this start revision, so at most once in a call.
    fn repeat_truncated_sweep(&mut self) -> Result<()> {
        let solver = &mut self.live.solver;
        let (revision, search_count) = (self.live.start_revision, solver.truncated_search_count());
        if self.repeated_revision.replace(revision) == Some(revision) {
            let message = format!(
                "the search from {search_count} offers reached its step limit, so loops may remain at revision {revision}"
            );
            return Err(Error::new(Reason::RequestTooLarge, message));
        }
        solver.repeat_sweep();
        Ok(())
    }

    /// An earlier call may have left loops whose offers have changed since.
    fn release_outdated_loops(&mut self) {
        let solver = &mut self.live.solver;
        self.loops.retain(|legs| {
            let is_current = (legs.iter()).all(|leg| {
                solver.book().get_offer(leg.offer_id).is_some_and(|offer| offer.version == leg.version)
            });
            if !is_current {
                legs.iter().for_each(|leg| solver.release_offer(leg.offer_id));
            }
            is_current
        });
    }

    fn apply_changes(&mut self) -> Result<()> {
        for _ in 0..=self.updates.len() {
            if let Some(update) = self.next_update.take().or_else(|| self.updates.try_recv().ok()) {
                self.freshness.handle_update(&update);
                update.into_iter().for_each(|update| self.live.apply_update(update));
            }
        }
        if let Some(error) = self.freshness.error().filter(|error| !error.is_transient()) {
            return Err(error.clone());
        }
        while let Ok((offer_ids, outcome)) = self.outcomes.try_recv() {
            self.live.record_outcome(offer_ids, outcome);
        }
        self.live.release_offers();
        Ok(())
    }

    async fn wait_for_change(&mut self) {
        tokio::select! {
            Some(update) = self.updates.recv() => self.next_update = Some(update),
            Some((offer_ids, outcome)) = self.outcomes.recv() => self.live.record_outcome(offer_ids, outcome),
            () = tokio::time::sleep(REJECTION_BACKOFF), if self.live.has_rejected_offers() => {}
        }
    }
}
