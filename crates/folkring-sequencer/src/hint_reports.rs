//! What every sequencer does with a witness's [hints](folkring_wire::hints): it releases them, and in a striped cluster it
//! copies them, because it cannot cut the slices of an order itself.

use folkring_consensus::log::EntryLog;
use folkring_role::{Context, Pacer};
use folkring_wire::hints::{Hint, HintMessage, HintRange};
use folkring_wire::{Message, NodeId, ShardId};

#[derive(Default)]
pub(crate) struct HintCopier {
    pacer: Pacer,
}

impl HintCopier {
    pub fn handle_report(
        &mut self,
        context: &mut Context,
        log: &EntryLog,
        witness: NodeId,
        ranges: &[HintRange],
    ) {
        let state = log.applied();
        let indexes =
            state.map.list_shards().map(|shard_id| (shard_id, state.get_resume_indexes(shard_id).majority));
        context.send_message(witness, Message::Hint(HintMessage::Release(indexes.collect())));
        let has_uncopied_slices = |range: &&HintRange| {
            let index = log.find_first_uncopied_hint(range.shard_id);
            index.is_some_and(|index| (range.after_index..range.last.index).contains(&index))
        };
        let ranges = Vec::from_iter(
            ranges.iter().filter(|_| !state.map.wide().stripes.is_empty()).filter(has_uncopied_slices),
        );
        if !ranges.is_empty() && self.pacer.try_acquire(context, context.settings.health_timeout() / 2) {
            ranges.iter().for_each(|range| request_slices(context, log, witness, range.shard_id));
        }
    }
}

pub(crate) fn handle_slices(context: &mut Context, log: &mut EntryLog, witness: NodeId, hint: Hint) {
    let shard_id = hint.0;
    if log.copy_hint(hint) {
        context.count_event("sequencer_hints_copied");
        request_slices(context, log, witness, shard_id);
    }
}

fn request_slices(context: &mut Context, log: &EntryLog, witness: NodeId, shard_id: ShardId) {
    if let Some(after_index) = log.find_first_uncopied_hint(shard_id) {
        context.send_message(witness, Message::Hint(HintMessage::Read { shard_id, after_index }));
    }
}
