//! Continues from the machine log when nobody else has the next entries.
//!
//! A write is acknowledged, and its proxy drops the body, when only the machine logs have synced it. If the replicas then
//! lose power and the stripe has lost that body, neither the sequencers nor a peer can supply it.

use folkring_role::Context;
use folkring_wire::Message;
use folkring_wire::batch::{CommittedBatch, LogGeneration};
use folkring_wire::recovery::{Suffix, SuffixEntry};

use crate::Shard;

/// The `attempt_id` of a read that belongs to no recovery.
pub(crate) const OWN_READ_ID: u64 = 0;

/// Omits the entries whose commit neither the machine log nor the committed terms prove.
fn list_committed_batches(Suffix { entries, terms, .. }: Suffix) -> Vec<CommittedBatch> {
    let is_committed = |SuffixEntry { batch, unconfirmed_term }: &SuffixEntry| {
        let index = batch.position.index;
        unconfirmed_term.is_none()
            || index <= terms.last_index
                && LogGeneration::from_index(index) == LogGeneration::from_index(terms.last_index)
                && terms.get_term(index) == *unconfirmed_term
    };
    // The hash of an entry also proves its predecessors.
    let committed_count = entries.iter().rposition(is_committed).map_or(0, |offset| offset + 1);
    entries.into_iter().take(committed_count).map(|entry| entry.batch).collect()
}

impl Shard {
    fn needs_suffix(&self, context: &Context) -> bool {
        self.is_log_truncated
            && !context.map().wide().stripes.is_empty()
            && self.rebuild.is_none()
            && !self.integrity.is_quarantined()
            && !self.replica.unapplied.is_repeating()
            && !self.log_recovery.is_paused(context)
    }

    pub(crate) fn request_suffix(&mut self, context: &mut Context) {
        if self.needs_suffix(context)
            && let Some(machine_log) = context.map().find_machine_log(context.node_id)
            && self.suffix_pacer.poll_periodic(context, context.settings.stream_timeout())
        {
            let position = self.replica.get_end();
            let map_version = self.replica.unapplied.project_slots(&self.replica.state).map_version;
            let request = Message::ReadSuffix { attempt_id: OWN_READ_ID, position, map_version };
            context.send_message(machine_log, request);
        }
    }

    /// The slices count as late ones of the subscription, so they are applied only once they are stable.
    pub(crate) fn receive_suffix(&mut self, context: &mut Context, suffix: Suffix) {
        if !self.needs_suffix(context) {
            return;
        }
        for batch in list_committed_batches(suffix) {
            if batch.previous != self.replica.get_end()
                || self.log_recovery.is_abandoned(context, batch.position.index)
            {
                break;
            }
            context.count_event("shard_slices_from_machine_log");
            self.receive_slice(context, batch);
            self.restart_subscription();
        }
    }
}

#[cfg(test)]
mod tests {
    use folkring_wire::batch::Position;
    use folkring_wire::stream::CommittedTerms;

    use super::*;

    #[test]
    fn only_entries_with_a_proven_commit_are_listed() {
        let build_entry = |index| SuffixEntry {
            batch: CommittedBatch {
                position: Position { index, ..Default::default() },
                previous: Position::default(),
                log_time: 0,
                control: None,
                transactions: Default::default(),
            },
            unconfirmed_term: (index > 11).then_some(2),
        };
        let next_index = LogGeneration(1).first_index();
        for (starts, last_index, expected_count) in [
            (vec![], 0, 1),
            (vec![(1, 2)], 20, 4),
            (vec![(1, 2)], 12, 2),
            (vec![(1, 2), (14, 3)], 20, 3),
            (vec![(1, 2), (next_index, 3)], next_index, 1),
        ] {
            let (entries, terms) =
                ((11..15).map(build_entry).collect(), CommittedTerms { starts, last_index });
            let suffix = Suffix { entries, terms: terms.clone(), is_incomplete: false };
            assert_eq!(list_committed_batches(suffix).len(), expected_count, "{terms:?}");
        }
    }
}
