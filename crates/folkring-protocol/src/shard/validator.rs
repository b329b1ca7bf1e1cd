//! Answers a proxy's checks from memory, all at the applied revision.

use std::collections::VecDeque;
use std::sync::Arc;

use folkring_book::store::{OfferRecord, StoredOffer};
use folkring_book::{OfferId, RequestKey, Slot, UnixMillis};
use folkring_storage::{Indexing, Lookup};
use smallvec::SmallVec;

use super::history::{
    EntryStamp, build_closed_offer_key, build_result_key, decode_closed_offer, decode_result, get_id_time,
    select_result_indexing,
};
use super::loader::LoadedValue;
use super::replica::{JobOutcome, Replica};
use super::state::ShardState;
use crate::codec::{append_value, decode_value, decode_values};
use crate::validation::{Answer, BatchName, Check, ValidationPart, ValidationReply, append_offer_answer};
use crate::{Context, DiskLane, Instant, Message, NodeId, Settings};

const LOADS_PER_JOB: usize = 8;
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
        let state = &mut replica.state;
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
            let answers = (is_serving && is_applied)
                .then(|| state.answer_checks(&context.settings, &part.checks).into());
            if answers.is_none() {
                context.count_event("shard_validations_refused");
            }
            let (position, log_time) = (state.position(), state.metadata.log_time);
            let replies = vec![ValidationReply { replica: context.node_id, position, log_time, answers }];
            context.send_message(sender, Message::Validated { round, replies });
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
        let history =
            shared_history.get_or_insert_with(|| Arc::new(replica.state.history.create_view())).clone();
        replica.state.loader.waiting_since.get_or_insert(context.now);
        replica.run_job(context, DiskLane::Read, move || {
            JobOutcome::Loaded(loads.into_iter().map(|load| load.read_value(&history)).collect())
        });
    }
}

fn build_offer_answer(check: Check, record: &OfferRecord, closed_at: UnixMillis) -> Answer {
    if let Check::Leg { want_index, .. } = check {
        return Answer::Leg { state: record.to_state(), terms: record.to_leg_terms(want_index) };
    }
    let StoredOffer { state, identity, wants, .. } = record.to_stored_offer();
    Answer::Offer { state, identity, wants, closed_at }
}

impl ShardState {
    fn answer_checks(&mut self, settings: &Settings, checks: &[u8]) -> Vec<u8> {
        let mut answers = Vec::with_capacity(3 * checks.len());
        let mut checks = decode_values::<Check>(checks);
        loop {
            let group: SmallVec<[Check; PREFETCH_GROUP_SIZE]> =
                checks.by_ref().take(PREFETCH_GROUP_SIZE).collect();
            if group.is_empty() {
                return answers;
            }
            self.offers.prefetch_offers(group.iter().filter_map(|check| match *check {
                Check::Leg { offer_id, .. } | Check::Offer(offer_id) => Some(offer_id),
                Check::Id(_) | Check::OpenOffers { .. } => None,
            }));
            for &check in &group {
                match self.find_record(check) {
                    Some(record) => append_offer_answer(&mut answers, check, record),
                    None => append_value(&mut answers, &self.answer_check(settings, check)),
                }
            }
        }
    }

    /// The offer of `check`, if the record in memory answers it.
    #[inline]
    fn find_record(&self, check: Check) -> Option<&OfferRecord> {
        let (Check::Leg { offer_id, .. } | Check::Offer(offer_id)) = check else { return None };
        let record = self.offers.get_offer(offer_id).filter(|_| self.is_serving_slot(offer_id.slot()))?;
        // A cancel must not see an offer that closed before the fill horizon, and only the history has that time.
        (self.metadata.horizons.fill_time == 0 || record.is_open() || matches!(check, Check::Leg { .. }))
            .then_some(record)
    }

    fn is_serving_slot(&self, slot: Slot) -> bool {
        self.slots().owned.contains(slot) && self.slots().held.contains(slot)
    }

    fn answer_check(&mut self, settings: &Settings, check: Check) -> Answer {
        if !self.is_serving_slot(check.slot()) {
            return Answer::SlotNotOwned;
        }
        match check {
            Check::Id(key) => self.answer_id_check(settings, key),
            Check::Leg { offer_id, .. } | Check::Offer(offer_id) => self.answer_offer_check(check, offer_id),
            Check::OpenOffers { member_id, limit } => {
                let records = self.offers.list_open_offers(member_id).take(limit as usize);
                Answer::OpenOffers(records.map(|record| (record.offer_id(), record.to_state())).collect())
            }
        }
    }

    fn answer_offer_check(&mut self, check: Check, offer_id: OfferId) -> Answer {
        let horizon = self.metadata.horizons.fill_time;
        if offer_id.post_revision() > self.revision() {
            return Answer::OfferMissing;
        }
        let key = build_closed_offer_key(offer_id);
        let value = match self.history.look_up_key(key, Indexing::Point) {
            Lookup::Found(value) => value,
            Lookup::Absent => return Answer::OfferMissing,
            Lookup::NeedsRead(candidate_runs) => match self.loader.request_value(key, candidate_runs) {
                Some(LoadedValue::ClosedOffer(value)) => value,
                Some(_) => return Answer::OfferMissing,
                None => return Answer::Loading,
            },
        };
        let Some(offer) = decode_closed_offer(value, horizon) else { return Answer::OfferMissing };
        let closed_at = if horizon == 0 { 0 } else { decode_value::<EntryStamp>(value).log_time };
        build_offer_answer(check, &OfferRecord::new(offer), closed_at)
    }

    fn answer_id_check(&mut self, settings: &Settings, key: RequestKey) -> Answer {
        let (id_time, key) = (get_id_time(&key), build_result_key(&key));
        let answer_if_absent = match id_time {
            Some(id_time)
                if id_time < self.metadata.horizons.id_time
                    || self.metadata.deleted_ids.contains(id_time) =>
            {
                Answer::IdExpired
            }
            None if self.permanent_id_count >= settings.permanent_ids_per_shard => Answer::IdAbsentOverQuota,
            _ => Answer::IdAbsent,
        };
        let find_closed_offer = |offer_id| {
            self.offers
                .get_offer(offer_id)
                .filter(|record| !record.is_open())
                .map(OfferRecord::to_stored_offer)
        };
        let candidate_runs = match self.history.look_up_key(key, select_result_indexing(id_time)) {
            Lookup::Absent => return answer_if_absent,
            Lookup::NeedsRead(candidate_runs) => candidate_runs,
            Lookup::Found(value) => match decode_result(value, find_closed_offer) {
                Some(result) => return Answer::IdFound(Box::new(result)),
                None => self.history.create_view(),
            },
        };
        match self.loader.request_value(key, candidate_runs) {
            Some(LoadedValue::Result(result)) => Answer::IdFound(result.clone()),
            Some(_) => answer_if_absent,
            None => Answer::Loading,
        }
    }
}
