//! Answers a proxy's checks from the current state.
//!
//! Nearly every answer comes from memory. The exceptions are the retry of an old request, an offer that
//! was closed before the oldest revision, and a false positive of an id filter. Those are read from
//! snapshots of the history, so all answers of a reply hold at one revision.

use std::collections::VecDeque;

use folkring_book::store::{OfferRecord, StoredOffer};
use folkring_book::{OfferId, RequestKey};
use folkring_storage::{HistoryView, Indexing, Lookup};
use smallvec::SmallVec;

use super::history::{
    build_closed_offer_key, build_result_key, decode_closed_offer, decode_result, get_id_time,
    read_closed_offer, select_result_indexing,
};
use super::replica::{JobOutcome, Replica};
use super::state::ShardState;
use crate::codec::{append_value, decode_values};
use crate::validation::{Answer, BatchName, Check, ValidationPart, ValidationReply};
use crate::{Context, DiskLane, Instant, Message, NodeId, Settings};

/// Bounds both the parts that wait for a revision and those that wait for the disk.
const MAX_PENDING_COUNT: usize = 4096;
const PREFETCH_GROUP_SIZE: usize = 32;

struct PendingPart {
    sender: NodeId,
    round: BatchName,
    part: ValidationPart,
    deadline: Instant,
}

#[derive(Default)]
pub struct Validator {
    pending: VecDeque<PendingPart>,
    pub reading_count: usize,
}

/// A check whose answer depends on the disk.
struct DeferredCheck {
    check: Check,
    candidate_runs: HistoryView,
    answer_if_absent: Answer,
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

    pub fn answer_parts(&mut self, context: &mut Context, replica: &Replica, is_serving: bool) {
        let state = &replica.state;
        for _ in 0..self.pending.len() {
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
            let (node_id, revision, log_time) = (context.node_id, state.revision(), state.metadata.log_time);
            let build_reply = move |answers: Option<Vec<u8>>| {
                let reply = ValidationReply {
                    replica: node_id,
                    revision,
                    log_time,
                    answers: answers.map(Into::into),
                };
                Message::Validated { round, replies: vec![reply] }
            };
            if !is_serving || !is_applied || self.reading_count >= MAX_PENDING_COUNT {
                context.count_event("shard_validations_refused");
                context.send_message(sender, build_reply(None));
                continue;
            }
            let (answers, deferred) = state.answer_checks(&context.settings, &part.checks);
            if deferred.is_empty() {
                context.send_message(sender, build_reply(Some(answers)));
                continue;
            }
            context.add_to_counter("shard_validation_disk_reads", deferred.len() as u64);
            self.reading_count += 1;
            let history = state.history.create_view();
            replica.run_job(context, DiskLane::Read, move || {
                let answers = insert_deferred_answers(&answers, deferred, &history);
                JobOutcome::ValidationRead(sender, answers.map(|answers| build_reply(Some(answers))))
            });
        }
    }
}

fn build_offer_answer(check: Check, record: &OfferRecord) -> Answer {
    if let Check::Leg { want_index, .. } = check {
        return Answer::Leg { state: record.to_state(), terms: record.to_leg_terms(want_index) };
    }
    let StoredOffer { state, identity, wants, .. } = record.to_stored_offer();
    Answer::Offer { state, identity, wants }
}

impl ShardState {
    /// Returns the encoded answers that memory provides, and each other check with its answer's byte offset.
    fn answer_checks(
        &self,
        settings: &Settings,
        checks: &[u8],
    ) -> (Vec<u8>, Vec<(usize, Box<DeferredCheck>)>) {
        let (mut answers, mut deferred) = (Vec::with_capacity(3 * checks.len()), Vec::new());
        let mut checks = decode_values::<Check>(checks);
        loop {
            let group: SmallVec<[Check; PREFETCH_GROUP_SIZE]> =
                checks.by_ref().take(PREFETCH_GROUP_SIZE).collect();
            if group.is_empty() {
                return (answers, deferred);
            }
            self.offers.prefetch_offers(group.iter().filter_map(|check| match *check {
                Check::Leg { offer_id, .. } | Check::Offer(offer_id) => Some(offer_id),
                Check::Id(_) | Check::OpenOffers { .. } => None,
            }));
            for &check in &group {
                match self.answer_check(settings, check) {
                    Ok(answer) => append_value(&mut answers, &answer),
                    Err(check) => deferred.push((answers.len(), check)),
                }
            }
        }
    }

    fn answer_check(&self, settings: &Settings, check: Check) -> Result<Answer, Box<DeferredCheck>> {
        let slot = check.slot();
        if !self.slots().owned.contains(slot) || !self.slots().held.contains(slot) {
            return Ok(Answer::SlotNotOwned);
        }
        match check {
            Check::Id(key) => self.answer_id_check(settings, key),
            Check::Leg { offer_id, .. } | Check::Offer(offer_id) => self.answer_offer_check(check, offer_id),
            Check::OpenOffers { member_id, limit } => {
                let records = self.offers.list_open_offers(member_id).take(limit as usize);
                Ok(Answer::OpenOffers(records.map(|record| (record.offer_id(), record.to_state())).collect()))
            }
        }
    }

    fn answer_offer_check(&self, check: Check, offer_id: OfferId) -> Result<Answer, Box<DeferredCheck>> {
        if let Some(record) = self.offers.get_offer(offer_id) {
            return Ok(build_offer_answer(check, record));
        }
        if offer_id.post_revision() > self.revision() {
            return Ok(Answer::OfferMissing);
        }
        match self.history.look_up_key(build_closed_offer_key(offer_id), Indexing::Point) {
            Lookup::Found(value) => {
                Ok(build_offer_answer(check, &OfferRecord::new(decode_closed_offer(value))))
            }
            Lookup::Absent => Ok(Answer::OfferMissing),
            Lookup::NeedsRead(candidate_runs) => {
                Err(Box::new(DeferredCheck { check, candidate_runs, answer_if_absent: Answer::OfferMissing }))
            }
        }
    }

    fn answer_id_check(&self, settings: &Settings, key: RequestKey) -> Result<Answer, Box<DeferredCheck>> {
        let id_time = get_id_time(&key);
        let answer_if_absent = match id_time {
            Some(id_time) if id_time < self.metadata.horizons.id_time => Answer::IdExpired,
            None if self.permanent_id_count >= settings.permanent_ids_per_shard => Answer::IdAbsentOverQuota,
            _ => Answer::IdAbsent,
        };
        let find_closed_offer = |offer_id| {
            self.offers
                .get_offer(offer_id)
                .filter(|record| !record.is_open())
                .map(OfferRecord::to_stored_offer)
        };
        let candidate_runs =
            match self.history.look_up_key(build_result_key(&key), select_result_indexing(id_time)) {
                Lookup::Absent => return Ok(answer_if_absent),
                Lookup::NeedsRead(candidate_runs) => candidate_runs,
                Lookup::Found(value) => match decode_result(value, find_closed_offer) {
                    Some(result) => return Ok(Answer::IdFound(Box::new(result))),
                    None => self.history.create_view(),
                },
            };
        Err(Box::new(DeferredCheck { check: Check::Id(key), candidate_runs, answer_if_absent }))
    }
}

impl DeferredCheck {
    fn read_answer(self, history: &HistoryView) -> folkring_storage::Result<Answer> {
        let Self { check, candidate_runs, answer_if_absent } = self;
        let key = match check {
            Check::Id(key) => key,
            Check::Leg { offer_id, .. } | Check::Offer(offer_id) => {
                let record = read_closed_offer(&candidate_runs, offer_id)?.map(OfferRecord::new);
                return Ok(record.map_or(answer_if_absent, |record| build_offer_answer(check, &record)));
            }
            Check::OpenOffers { .. } => unreachable!("open offers are in memory"),
        };
        let Some(value) = candidate_runs.read_value(build_result_key(&key))? else {
            return Ok(answer_if_absent);
        };
        let mut read_error = None;
        let result = decode_result(&value, |offer_id| {
            read_closed_offer(history, offer_id).map_err(|error| read_error = Some(error)).ok()?
        });
        match result {
            Some(result) => Ok(Answer::IdFound(Box::new(result))),
            None => Err(read_error.expect("the history holds the offer of every stored cancel")),
        }
    }
}

fn insert_deferred_answers(
    answers: &[u8],
    deferred: Vec<(usize, Box<DeferredCheck>)>,
    history: &HistoryView,
) -> folkring_storage::Result<Vec<u8>> {
    let mut merged = Vec::with_capacity(answers.len());
    let mut copied_length = 0;
    for (offset, check) in deferred {
        merged.extend_from_slice(&answers[std::mem::replace(&mut copied_length, offset)..offset]);
        append_value(&mut merged, &check.read_answer(history)?);
    }
    merged.extend_from_slice(&answers[copied_length..]);
    Ok(merged)
}
