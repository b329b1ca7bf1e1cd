//! Lets a new id without a usable time pass in one validation, although only the disk can show that it is new.
//!
//! Nearly all such ids are new. So the reply is built as if they were, and is held while a disk job searches the id
//! index as of the reply's position. For an id that is there, the answer becomes `Answer::Loading`.

use folkring_book::{RequestKey, Revision};
use folkring_storage::{HistoryView, Result};

use crate::codec::encode_value;
use crate::shard::history::keys::{build_id_index_key, build_result_key};
use crate::shard::history_jobs::HistoryOutcome;
use crate::shard::replica::{JobOutcome, Replica};
use crate::shard::state::ShardState;
use crate::validation::{Answer, BatchName, ValidationReply};
use crate::{Context, DiskLane, Message, NodeId};

pub(super) struct IdProbe {
    pub key: RequestKey,
    /// The parts of the id index that no filter excludes.
    pub index: HistoryView,
    /// The offset in the reply's answers of the one byte that says that the id is absent.
    pub answer_offset: usize,
}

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
