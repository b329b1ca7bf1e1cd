//! Answers a proxy's checks, all at the applied revision.

pub mod probe;

use std::collections::VecDeque;

use folkring_role::{Context, DiskLane};
use folkring_wire::validation::{BatchName, ValidationPart, ValidationReply};
use folkring_wire::{Instant, NodeId};

use self::probe::HeldReply;
use crate::history_jobs::HistoryOutcome;
use crate::replica::{JobOutcome, Replica};

const LOADS_PER_JOB: usize = 8;
const MAX_PENDING_COUNT: usize = 4096;
struct PendingPart {
    sender: NodeId,
    round: BatchName,
    part: ValidationPart,
    deadline: Instant,
}

#[derive(Default)]
pub struct Validator {
    pending: VecDeque<PendingPart>,
}

impl Validator {
    pub fn enqueue_parts(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        round: BatchName,
        parts: Vec<ValidationPart>,
    ) {
        let deadline = context.now + context.settings.shard_wait_timeout();
        let own_parts = parts.into_iter().filter(|part| part.replica == context.node_id);
        self.pending.extend(own_parts.map(|part| PendingPart { sender, round, part, deadline }));
    }

    pub fn answer_parts(&mut self, context: &mut Context, replica: &mut Replica, is_serving: bool) {
        for _ in 0..self.pending.len() {
            let state = &mut replica.state;
            let Some(pending) = self.pending.pop_front() else { break };
            let is_applied = pending.part.min_revision <= state.revision();
            if is_serving
                && !is_applied
                && self.pending.len() < MAX_PENDING_COUNT
                && !context.is_due(pending.deadline)
            {
                self.pending.push_back(pending);
                continue;
            }
            let PendingPart { sender, round, part, .. } = pending;
            let mut probes = Vec::new();
            let answers = (is_serving && is_applied)
                .then(|| state.answer_checks(&part, context.settings.shard_step_count, &mut probes).into());
            if answers.is_none() {
                context.count_event("shard_validations_refused");
            }
            let (position, log_time) = (state.position(), state.metadata.log_time);
            let reply = ValidationReply { replica: context.node_id, position, log_time, answers };
            HeldReply { recipient: sender, round, reply, probes }.send_after_probes(context, replica);
        }
        submit_loads(context, replica);
    }
}

fn submit_loads(context: &mut Context, replica: &mut Replica) {
    let mut unsubmitted = std::mem::take(&mut replica.state.loader.unsubmitted).into_iter();
    let mut shared_history = None;
    while unsubmitted.len() > 0 {
        let loads: Vec<_> = unsubmitted.by_ref().take(LOADS_PER_JOB).collect();
        context.add_to_counter("shard_validation_disk_reads", loads.len() as u64);
        let history = shared_history.get_or_insert_with(|| replica.state.create_history_reader()).clone();
        replica.state.loader.loads.waiting_since.get_or_insert(context.now);
        replica.run_job(context, DiskLane::Read, move || {
            let values: Vec<_> = loads.iter().map(|load| load.read_value(&history)).collect();
            JobOutcome::History(HistoryOutcome::Loaded(loads.into_iter().zip(values).collect(), history))
        });
    }
}
