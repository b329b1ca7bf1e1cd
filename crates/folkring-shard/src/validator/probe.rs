//! Lets a new id without a usable time pass in one validation, although only the disk can show that it is new.
//!
//! Nearly all such ids are new. So the reply is built as if they were, and is held while a disk job searches the id
//! index as of the reply's position. For an id that is there, the answer becomes `Answer::Loading`.

use folkring_book::Revision;
use folkring_history::keys::{build_id_index_key, build_result_key};
use folkring_role::{Context, DiskLane};
use folkring_shard_state::answers::IdProbe;
use folkring_shard_state::state::ShardState;
use folkring_storage::Result;
use folkring_wire::codec::encode_value;
use folkring_wire::validation::{Answer, BatchName, ValidationReply};
use folkring_wire::{Message, NodeId};

use crate::history_jobs::HistoryOutcome;
use crate::replica::{JobOutcome, Replica};

pub struct HeldReply {
    pub(super) recipient: NodeId,
    pub(super) round: BatchName,
    pub(super) reply: ValidationReply,
    pub(super) probes: Vec<IdProbe>,
}

impl HeldReply {
    pub(super) fn send_after_probes(self, context: &mut Context, replica: &mut Replica) {
        if self.probes.is_empty() {
            return self.send_reply(context);
        }
        context.add_to_counter("shard_id_probes", self.probes.len() as u64);
        replica.state.loader.submit_probe_job(context.now);
        replica.run_job(context, DiskLane::Probe, move || {
            let is_indexed = |probe: &IdProbe| {
                probe.index.contains_key_prefix(build_id_index_key(build_result_key(&probe.key), Revision(0)))
            };
            let matches = self.probes.iter().map(is_indexed).collect();
            JobOutcome::History(HistoryOutcome::Probed(self, matches))
        });
    }

    /// `matches` says for each probe whether the index has its id.
    pub fn complete_probes(
        mut self,
        context: &mut Context,
        state: &mut ShardState,
        matches: Result<Vec<bool>>,
    ) -> Result<()> {
        state.loader.finish_probe_job(context.now, self.probes.len());
        let mut answers = Vec::from(self.reply.answers.take().expect("a refusal has no probes"));
        for (probe, _) in self.probes.iter().zip(matches?).filter(|&(_, is_match)| is_match) {
            answers[probe.answer_offset..][..1].copy_from_slice(&encode_value(&Answer::Loading));
            if let Err(candidates) = state.find_id_in_memory(probe.key) {
                state.loader.request_value(build_result_key(&probe.key), candidates);
            }
        }
        self.reply.answers = Some(answers.into());
        self.send_reply(context);
        Ok(())
    }

    fn send_reply(self, context: &mut Context) {
        context.send_message(
            self.recipient,
            Message::Validated { round: self.round, replies: vec![self.reply] },
        );
    }
}
