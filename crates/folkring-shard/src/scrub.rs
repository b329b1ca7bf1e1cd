//! Reads all of a replica's history in the background, again and again.
//!
//! Nothing else reads most old runs, so all three replicas could decay unnoticed. A scrub verifies the checksum of every
//! block, and that the entries add up to the hash which the replicas compare. After a failure the replica copies a peer.
//! It cannot clear meanwhile, and the repair is not urgent, so it first waits until both peers are known to work.

use folkring_book::Revision;
use folkring_role::{Context, DiskLane};
use folkring_shard_state::history_pass::{HistoryPass, PassStatus};
use folkring_shard_state::state::ShardState;
use folkring_storage::{MergeCursor, Result, RunFamily};
use folkring_wire::Instant;

use crate::history_jobs::HistoryOutcome;
use crate::pacing::stagger_threshold;
use crate::replica::{FileSetId, JobOutcome};

/// The pause between two scrubs, in `hash_comparison_interval`s.
const PAUSE_INTERVAL_COUNT: u32 = 60;
const WINDOW_RUN_COUNT: usize = 1;

#[derive(Debug)]
pub enum Scrub {
    Entries(Box<HistoryPass>),
    /// The id index has no hash, so only its checksums are verified. `None` after its last entry.
    IdIndex(Option<Box<MergeCursor>>),
}

impl Scrub {
    fn run_step(mut self, entry_count: usize) -> Result<Self> {
        match &mut self {
            Self::Entries(pass) => _ = pass.run_step(entry_count, |_| Ok(()))?,
            Self::IdIndex(cursor) => {
                for _ in 0..entry_count {
                    if cursor.as_mut().map_or(Ok(None), |cursor| cursor.read_entry())?.is_none() {
                        return Ok(Self::IdIndex(None));
                    }
                }
            }
        }
        Ok(self)
    }
}

/// Runs one step of `shard_step_count` entries in each `shard_tick`.
#[derive(Debug, Default)]
pub struct Scrubber {
    scrub: Option<Scrub>,
    /// The log index at which a scrub failed, and the reason.
    pub failure: Option<(u64, String)>,
    /// `None` before the first poll, and [`Instant::NEVER`] while a job has the scrub and after a failure.
    next_step_at: Option<Instant>,
}

impl Scrubber {
    /// The replica's tick causes the polls.
    pub fn poll(&mut self, context: &mut Context, file_set: FileSetId, state: &ShardState) {
        let interval = context.settings.hash_comparison_interval();
        let get_first_time = || context.now + interval * stagger_threshold(context, 64, 128) as u32 / 64;
        if context.now < *self.next_step_at.get_or_insert_with(get_first_time) {
            return;
        }
        let create_pass = || Box::new(HistoryPass::new(state, state.slots().held.clone(), Revision(0)));
        let mut scrub = Ok(self.scrub.take().unwrap_or_else(|| Scrub::Entries(create_pass())));
        if let Ok(Scrub::Entries(pass)) = &mut scrub {
            match pass.prepare_step(state, WINDOW_RUN_COUNT) {
                PassStatus::Running => {}
                PassStatus::Obsolete => return context.count_event("shard_scrubs_restarted"),
                PassStatus::Complete => {
                    let cursor = state.history.create_view().create_cursor(RunFamily::Index.get_keys());
                    scrub = pass.verify_hashes(state).map(|()| Scrub::IdIndex(Some(Box::new(cursor))));
                }
            }
        }
        self.next_step_at = Some(Instant::NEVER);
        let entry_count = context.settings.shard_step_count;
        let job = move || {
            JobOutcome::History(HistoryOutcome::Scrubbed(scrub.and_then(|scrub| scrub.run_step(entry_count))))
        };
        file_set.run_job(context, DiskLane::Background, job);
    }

    pub fn complete_step(&mut self, context: &mut Context, scrub: Scrub) {
        if matches!(scrub, Scrub::IdIndex(None)) {
            context.count_event("shard_scrubs");
            self.next_step_at =
                Some(context.now + context.settings.hash_comparison_interval() * PAUSE_INTERVAL_COUNT);
        } else {
            (self.scrub, self.next_step_at) =
                (Some(scrub), Some(context.now.round_up(context.settings.shard_tick())));
        }
    }
}
