//! Obtains required slots that the replica does not hold: those that are moving to its shard, and those
//! whose move ended while it was behind.
//!
//! The replica keeps following the log. It buffers the transactions of a few missing slots, copies them
//! from a replica that is at or after the buffer's start, and applies the buffered transactions that the
//! copy does not contain.

use folkring_book::store::InvariantError;

use super::copy::{CopySource, CopyStatus, SlotCopy, SourceSearch};
use super::history::ledger::Ledger;
use super::integrity::list_peers;
use super::replica::Replica;
use crate::batch::{CommittedBatch, Position, slice_batch};
use crate::map::SlotSet;
use crate::query::ShardReply;
use crate::{Context, NodeId};

/// Bounds the buffer, and the pause in which it is applied.
const SLOTS_PER_ROUND: usize = 32;
/// Unlike a rebuild, a move restores no redundancy, so clearing takes precedence.
const COPY_PAUSE_FACTOR: u32 = 7;
/// After this many requests without a source, another round tries other slots.
const SEARCH_ATTEMPT_COUNT: usize = 8;

#[derive(Debug)]
struct Round {
    slots: SlotSet,
    /// `buffered` holds the slots' transactions after this position.
    start: Position,
    buffered: Vec<CommittedBatch>,
    last_search_attempt: usize,
    copy: Option<SlotCopy>,
    /// Of the source, at the revision of the copy.
    ledger: Ledger,
}

#[derive(Debug, Default)]
pub struct SlotImporter {
    search: SourceSearch,
    round: Option<Round>,
}

impl SlotImporter {
    /// Call it after `batch` was applied.
    pub fn observe_batch(&mut self, replica: &mut Replica, batch: &CommittedBatch) {
        let Some(round) = &mut self.round else { return };
        if !round.slots.is_subset(&replica.state.slots().required) {
            return self.abort_round(replica);
        }
        round
            .buffered
            .extend(Some(slice_batch(batch, &round.slots)).filter(|slice| !slice.transactions.is_empty()));
    }

    fn abort_round(&mut self, replica: &mut Replica) {
        if let Some(round) = self.round.take() {
            round.slots.iter().for_each(|slot| replica.state.clear_slot(slot));
        }
    }

    pub fn handle_source(&mut self, from: NodeId, source: &CopySource) {
        let Some(round) = self.round.as_mut().filter(|round| round.copy.is_none()) else { return };
        let position = source.metadata.position;
        let slots: SlotSet =
            round.slots.iter().filter(|&slot| source.metadata.slots.held.contains(slot)).collect();
        // While a new log generation starts, a source can have a higher index and a lower revision.
        let is_current = position.index >= round.start.index && position.revision >= round.start.revision;
        if is_current && slots != SlotSet::default() {
            round.copy.insert(SlotCopy::new(from, slots, position.revision)).pause_factor = COPY_PAUSE_FACTOR;
            round.ledger = source.ledger.clone();
        }
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        tag: u64,
        reply: ShardReply,
    ) {
        if let Some(Round { copy: Some(copy), .. }) = &mut self.round {
            copy.handle_reply(context, replica, tag, reply);
        }
    }

    fn begin_round(&mut self, replica: &Replica) -> Round {
        let slots = replica.state.slots();
        let mut missing: Vec<_> = slots.required.iter().filter(|&slot| !slots.held.contains(slot)).collect();
        let round_count = missing.len().div_ceil(SLOTS_PER_ROUND);
        missing.rotate_left(self.search.attempt_count / SEARCH_ATTEMPT_COUNT % round_count * SLOTS_PER_ROUND);
        Round {
            slots: missing.into_iter().take(SLOTS_PER_ROUND).collect(),
            start: replica.state.position(),
            buffered: Vec::new(),
            last_search_attempt: self.search.attempt_count + SEARCH_ATTEMPT_COUNT,
            copy: None,
            ledger: Ledger::default(),
        }
    }

    pub fn poll(&mut self, context: &mut Context, replica: &mut Replica) -> Result<(), InvariantError> {
        if self.round.is_none() && !replica.state.slots().has_required_slots() {
            self.round = Some(self.begin_round(replica));
        }
        let Some(round) = &mut self.round else { return Ok(()) };
        let Some(copy) = &mut round.copy else {
            self.search.poll(context, |context| {
                let owner = round.slots.iter().next().map(|slot| context.map().get_slot_owner(slot));
                owner.map_or_else(Vec::new, |owner| list_peers(context, owner))
            });
            if self.search.attempt_count > round.last_search_attempt {
                self.round = Some(self.begin_round(replica));
            }
            return Ok(());
        };
        match copy.poll(context, replica) {
            CopyStatus::Complete if replica.state.revision() >= copy.revision => {
                replica.state.ledger.adopt_hashes(&round.ledger, &copy.slots);
                for batch in &round.buffered {
                    replica.state.apply_transactions(batch, Some(&copy.slots), copy.revision)?;
                }
                replica.state.metadata.slots.add_copied_slots(&copy.slots, copy.revision);
                context.add_to_counter("shard_slots_imported", copy.slots.iter().count() as u64);
                self.round = None;
                self.search.repeat_last_attempt();
                context.request_poll(context.now);
            }
            CopyStatus::Failed => self.abort_round(replica),
            CopyStatus::Running | CopyStatus::Complete => {}
        }
        Ok(())
    }
}
