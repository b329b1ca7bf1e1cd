//! Evidence that a restarted sequencer's disk was not rolled back.
//!
//! A supervisor outlives its processes, and no copy of a disk includes its memory. A sequencer that has recovered
//! therefore leaves there a summary of what it has synced, before it sends any message that depends on the sync. If the
//! next process finds all of that in its log, it has forgotten no vote and no acknowledgement, and needs no recovery.

use std::collections::VecDeque;

use folkring_role::Context;
use serde::{Deserialize, Serialize};

use crate::Consensus;
use crate::log::{EntryLog, Vote};

/// The vote and the last entry that a sequencer has synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DurableMark {
    vote: Vote,
    last_term: u64,
    last_index: u64,
}

impl DurableMark {
    fn is_contained_in(&self, log: &EntryLog) -> bool {
        let (expected, actual) = (self.vote, log.vote());
        let has_vote = actual.term > expected.term
            || (actual.term == expected.term && [0, actual.voted_for].contains(&expected.voted_for));
        let has_entry =
            self.last_index <= log.get_last_index() && log.get_term(self.last_index) == Some(self.last_term);
        actual.raft_id == expected.raft_id && has_vote && has_entry
    }
}

/// The marks of the last completed write and of the two that can follow it, each with its write count.
#[derive(Default)]
pub(crate) struct MarkQueue(VecDeque<(u64, DurableMark)>);

impl Consensus {
    /// Call it after each change of the log or the vote.
    pub(crate) fn queue_durable_mark(&mut self) {
        let (raft_log, marks) = (&self.raft.raft_log, &mut self.durable_marks.0);
        let log = &raft_log.store.log;
        let write_count = log.count_required_writes();
        marks.retain(|&(count, _)| (log.completed_write_count()..write_count).contains(&count));
        let mark = DurableMark {
            vote: log.vote(),
            last_term: raft_log.last_term(),
            last_index: raft_log.last_index(),
        };
        marks.push_back((write_count, mark));
    }

    /// The driver stores the result outside the disk, also if it is `None`, after each poll and before that poll's
    /// actions.
    pub fn get_durable_mark(&self) -> Option<DurableMark> {
        let write_count = self.log().completed_write_count();
        let &(_, mark) = self.durable_marks.0.iter().find(|&&(count, _)| count == write_count)?;
        // The next process would not know which candidates an accepted disk must refuse.
        let has_caught_up = Some((mark.last_term, mark.last_index)) >= self.recovery.min_log_end;
        (has_caught_up && !self.is_recovering()).then_some(mark)
    }

    /// Counts this voter fully from its start if its log contains `mark`, which must be the last value that the
    /// driver stored for the previous process.
    pub fn verify_durable_mark(&mut self, context: &mut Context, mark: DurableMark) {
        if mark.is_contained_in(self.log()) {
            context.count_event("sequencer_durable_marks_verified");
            self.recovery.finish_recovery(context);
        } else {
            tracing::warn!(?mark, "the log lacks what the previous process had synced");
            context.count_event("sequencer_durable_marks_refused");
        }
    }
}
