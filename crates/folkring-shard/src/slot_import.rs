//! Obtains required slots that the replica does not hold: those that are moving to its shard, those
//! whose move ended while it was behind, and all slots of a rebuild.
//!
//! The replica keeps following the log, and works in rounds. A round first copies the source's new runs, for all missing
//! slots. It then buffers the transactions of a few slots, copies the rest of those slots from a replica that is at or
//! after the buffer's start, and applies the buffered transactions that the copy does not contain. A failure repeats
//! only the current run or round, from any source.
//!
//! Nothing is copied before the replica has itself applied the log up to the copied revision. A recovery of a lost log
//! can drop the transactions that only the source had, and copied history cannot be removed again.

use std::ops::Range;

use folkring_book::Slot;
use folkring_book::store::InvariantError;
use folkring_role::Context;
use folkring_role::background::BackgroundBudget;
use folkring_shard_state::state::ShardState;
use folkring_wire::NodeId;
use folkring_wire::batch::{CommittedBatch, Position, slice_batch};
use folkring_wire::map::SlotSet;

use crate::copy::pages::PageCopy;
use crate::copy::runs::{RunCopy, RunWrite};
use crate::copy::{CopyReply, CopySource, CopyStatus, SourceSearch};
use crate::disk_space::SLOW_TICK_COUNT;
use crate::integrity::list_peers;
use crate::replica::Replica;

/// The number of slots in a round doubles or halves until a round has this many pages. That bounds the buffer, the pause
/// in which it is applied, and the time for which the source pins a revision.
const PAGES_PER_ROUND: Range<usize> = 16..64;
const INITIAL_SLOTS_PER_ROUND: usize = 32;
/// After this many requests without a source, another round tries other slots.
const SEARCH_ATTEMPT_COUNT: usize = 8;

#[derive(Debug)]
struct Round {
    slots: SlotSet,
    /// The same for all of `slots`.
    copied_revisions: Range<u64>,
    /// `buffered` holds the slots' transactions after this position.
    start: Position,
    buffered: Vec<CommittedBatch>,
    last_search_attempt: usize,
    copy: Option<PageCopy>,
}

#[derive(Debug, Default)]
enum Stage {
    #[default]
    Idle,
    Runs(Box<RunCopy>),
    Pages(Box<Round>),
}

#[derive(Debug, Default)]
pub struct SlotImporter {
    pub search: SourceSearch,
    stage: Stage,
    /// Runs were copied since the last slots. A source that keeps producing them cannot delay the next slots.
    has_copied_runs: bool,
    /// `None` before the end of the first round.
    slots_per_round: Option<usize>,
    budget: BackgroundBudget,
}

fn get_copied_revisions(state: &ShardState, slot: Slot) -> Range<u64> {
    state.copied_revisions.get(&slot).cloned().unwrap_or_default()
}

fn list_missing_slots(state: &ShardState) -> impl Iterator<Item = Slot> {
    state.slots().required.iter().filter(|&slot| !state.slots().held.contains(slot))
}

impl SlotImporter {
    /// Call it after `batch` was applied.
    pub fn observe_batch(&mut self, context: &Context, replica: &mut Replica, batch: &CommittedBatch) {
        self.budget.observe_batch(context.now, batch);
        let required = &replica.state.slots().required;
        match &mut self.stage {
            _ if batch.starts_generation() => self.abort_stage(replica),
            Stage::Runs(copy) if copy.slots.is_subset(required) => {}
            Stage::Pages(round) if round.slots.is_subset(required) => {
                let slice = slice_batch(batch, &round.slots);
                round.buffered.extend((!slice.transactions.is_empty()).then_some(slice));
            }
            _ => self.abort_stage(replica),
        }
    }

    fn abort_stage(&mut self, replica: &mut Replica) {
        match std::mem::take(&mut self.stage) {
            Stage::Idle => {}
            Stage::Runs(copy) => copy.discard(replica),
            Stage::Pages(round) => replica.state.clear_slots(&Vec::from_iter(round.slots.iter())),
        }
    }

    fn fail_stage(&mut self, context: &mut Context, replica: &mut Replica, pause_tick_count: u32) {
        context.count_event("shard_copies_failed");
        self.abort_stage(replica);
        self.search.pause_until(context.now + context.settings.shard_tick() * pause_tick_count);
        context.request_poll(context.now);
    }

    pub fn handle_source(&mut self, state: &ShardState, from: NodeId, source: CopySource) {
        let Stage::Pages(round) = &mut self.stage else { return };
        let (position, held) = (source.metadata.position, &source.metadata.slots.held);
        let slots: SlotSet = round.slots.iter().filter(|&slot| held.contains(slot)).collect();
        // While a new log generation starts, a source can have a higher index and a lower revision.
        let is_current = position.index >= round.start.index && position.revision >= round.start.revision;
        if round.copy.is_some() || !is_current || slots == SlotSet::default() {
            return;
        }
        let copied_revisions = round.copied_revisions.clone();
        if self.has_copied_runs || source.flushed_revision_end <= copied_revisions.end {
            round.copy = Some(PageCopy::new(from, source, slots, copied_revisions));
        } else {
            let is_included =
                |&slot: &Slot| held.contains(slot) && get_copied_revisions(state, slot) == copied_revisions;
            let slots = list_missing_slots(state).filter(is_included).collect();
            self.stage = Stage::Runs(Box::new(RunCopy::new(from, slots, copied_revisions)));
        }
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        (from, tag): (NodeId, u64),
        reply: CopyReply,
    ) {
        let link = match &mut self.stage {
            Stage::Idle => None,
            Stage::Runs(copy) => Some(&mut copy.link),
            Stage::Pages(round) => round.copy.as_mut().map(|copy| &mut copy.link),
        };
        if !link.is_some_and(|link| link.accept_reply(from, tag)) {
            return;
        }
        context.add_to_counter("shard_copied_bytes", reply.count_bytes() as u64);
        reply.charge_cpu_time(context, &mut self.budget);
        let insert_count = replica.state.history.insert_count();
        let status = match &mut self.stage {
            Stage::Idle => None,
            Stage::Runs(copy) => Some(copy.handle_reply(context, replica, reply)),
            Stage::Pages(round) => {
                round.copy.as_mut().map(|copy| copy.handle_reply(&mut replica.state, reply))
            }
        };
        context.add_to_counter("shard_copied_entries", replica.state.history.insert_count() - insert_count);
        if status == Some(CopyStatus::Failed) {
            self.fail_stage(context, replica, 1);
        }
    }

    /// A full disk only postpones the copy. Any other error is returned.
    pub fn finish_write(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        write: Box<RunWrite>,
        result: folkring_storage::Result<()>,
    ) -> folkring_storage::Result<()> {
        match (result, &mut self.stage) {
            (Err(error), _) if error.is_disk_full() => self.fail_stage(context, replica, SLOW_TICK_COUNT),
            (Ok(()), Stage::Runs(copy)) => copy.finish_write(context, &mut replica.state, write),
            (result, _) => result?,
        }
        Ok(())
    }

    fn begin_round(&mut self, state: &ShardState) {
        let mut missing = Vec::from_iter(list_missing_slots(state));
        let slot_count = self.slots_per_round.unwrap_or(INITIAL_SLOTS_PER_ROUND);
        let round_count = missing.len().div_ceil(INITIAL_SLOTS_PER_ROUND);
        missing.rotate_left(
            self.search.attempt_count / SEARCH_ATTEMPT_COUNT % round_count * INITIAL_SLOTS_PER_ROUND,
        );
        let copied_revisions = get_copied_revisions(state, missing[0]);
        let slots = missing.into_iter().filter(|&slot| get_copied_revisions(state, slot) == copied_revisions);
        self.stage = Stage::Pages(Box::new(Round {
            slots: slots.take(slot_count).collect(),
            copied_revisions,
            start: state.position(),
            buffered: Vec::new(),
            last_search_attempt: self.search.attempt_count + SEARCH_ATTEMPT_COUNT,
            copy: None,
        }));
    }

    pub fn poll(&mut self, context: &mut Context, replica: &mut Replica) -> Result<(), InvariantError> {
        if matches!(self.stage, Stage::Idle) && !replica.state.slots().has_required_slots() {
            self.begin_round(&replica.state);
        }
        let (status, source) = match &mut self.stage {
            Stage::Idle => return Ok(()),
            _ if replica.is_waiting_for_disk(&context.settings) => return Ok(()),
            Stage::Runs(copy) => (copy.poll(context, replica, &self.budget), copy.link.source),
            Stage::Pages(round) => {
                let Some(copy) = &mut round.copy else {
                    self.search.poll(context, |context| {
                        let owner = round.slots.iter().next().map(|slot| context.map().get_slot_owner(slot));
                        owner.map_or_else(Vec::new, |owner| list_peers(context, owner))
                    });
                    if self.search.attempt_count > round.last_search_attempt {
                        self.begin_round(&replica.state);
                    }
                    return Ok(());
                };
                if replica.state.revision() < copy.revision {
                    return Ok(());
                }
                let status = copy.poll(context, &self.budget);
                if status == CopyStatus::Complete {
                    add_slots(context, &mut replica.state, copy, &round.buffered)?;
                }
                if status != CopyStatus::Running {
                    let slot_count = copy.slots.iter().count();
                    self.slots_per_round = Some(match copy.page_count {
                        count if count >= PAGES_PER_ROUND.end => slot_count.div_ceil(2),
                        count if count < PAGES_PER_ROUND.start && status == CopyStatus::Complete => {
                            2 * slot_count
                        }
                        _ => slot_count,
                    });
                }
                (status, copy.link.source)
            }
        };
        match status {
            CopyStatus::Running => {}
            CopyStatus::Failed => self.fail_stage(context, replica, 0),
            CopyStatus::Complete => {
                self.has_copied_runs = matches!(std::mem::take(&mut self.stage), Stage::Runs(_));
                self.search.prefer_source(source);
                context.request_poll(context.now);
            }
        }
        Ok(())
    }
}

fn add_slots(
    context: &mut Context,
    state: &mut ShardState,
    copy: &PageCopy,
    buffered: &[CommittedBatch],
) -> Result<(), InvariantError> {
    state.ledger.adopt_hashes(&copy.ledger, &copy.slots);
    for batch in buffered {
        state.apply_transactions(batch, Some(&copy.slots), copy.revision)?;
    }
    state.metadata.slots.add_copied_slots(&copy.slots, copy.revision);
    copy.slots.iter().for_each(|slot| _ = state.copied_revisions.remove(&slot));
    context.add_to_counter("shard_slots_imported", copy.slots.iter().count() as u64);
    Ok(())
}
