//! The answers to a proxy's checks, all at the applied revision.

use std::collections::BTreeMap;

use folkring_book::store::{OfferRecord, StoredOffer, decode_terms};
use folkring_book::{KeyHash, MemberId, OfferId, Reopen, RequestKey, Revision, Slot, UnixMillis};
use folkring_history::closed_keys::build_search_key;
use folkring_history::decoding::decode_closed_offer;
use folkring_history::keys::{build_closed_offer_key, build_id_index_key, build_result_key};
use folkring_history::reader::{IdCandidates, resolve_result};
use folkring_storage::HistoryView;
use folkring_wire::codec::{append_value, decode_values};
use folkring_wire::reply_size::DEFAULT_WANT_LIMIT;
use folkring_wire::validation::{
    Answer, CachePage, Check, IdTimes, KeyRecord, PageCursor, ValidationPart, append_offer_answer,
    append_page_offer,
};
use smallvec::SmallVec;

use crate::loader::LoadedValue;
use crate::state::ShardState;

const PREFETCH_GROUP_SIZE: usize = 32;
/// A cache page has this many bytes for each offer of `shard_step_count`.
const PAGE_BYTES_PER_OFFER: usize = 32;

/// A search of the id index on disk, on which an answer depends.
pub struct IdProbe {
    pub key: RequestKey,
    /// The parts of the id index that no filter excludes.
    pub index: HistoryView,
    /// The offset in the reply's answers of the one byte that says that the id is absent.
    pub answer_offset: usize,
}

fn build_offer_answer(check: Check, record: &OfferRecord, closed_at: UnixMillis) -> Answer {
    if let Check::Leg { want_index, .. } = check {
        return Answer::Leg { state: record.to_state(), terms: record.to_leg_terms(want_index) };
    }
    let StoredOffer { state, identity, wants, .. } = record.to_stored_offer();
    Answer::Offer { state, identity, wants, closed_at }
}

/// Returns the answer that replaces one with `want_count` wants, if those exceed the limit of its check.
#[inline]
fn check_want_limit(want_count: usize, part: &ValidationPart, check_index: usize) -> Option<Answer> {
    let limit_index = part.want_limits.binary_search_by_key(&check_index, |&(index, _)| index);
    (want_count > limit_index.map_or(DEFAULT_WANT_LIMIT, |index| part.want_limits[index].1))
        .then(|| Answer::TooManyWants { want_count: want_count as u16 })
}

impl ShardState {
    pub fn answer_checks(
        &mut self,
        part: &ValidationPart,
        step_count: usize,
        probes: &mut Vec<IdProbe>,
    ) -> Vec<u8> {
        let mut answers = Vec::with_capacity(3 * part.checks.len());
        let mut checks = decode_values::<Check>(&part.checks);
        let mut check_index = 0;
        // A count takes time in proportion to the member's offers, and one member can fill a part with its posts.
        let mut offer_counts = BTreeMap::new();
        loop {
            let group: SmallVec<[Check; PREFETCH_GROUP_SIZE]> =
                checks.by_ref().take(PREFETCH_GROUP_SIZE).collect();
            if group.is_empty() {
                return answers;
            }
            self.offers.prefetch_offers(group.iter().filter_map(|check| match *check {
                Check::Leg { offer_id, .. } | Check::Offer(offer_id) => Some(offer_id),
                _ => None,
            }));
            for &check in &group {
                if let Some(record) = self.find_record(check) {
                    let want_count = if let Check::Leg { .. } = check { 1 } else { record.count_wants() };
                    match check_want_limit(want_count, part, check_index) {
                        Some(answer) => append_value(&mut answers, &answer),
                        None => append_offer_answer(&mut answers, check, record),
                    }
                } else {
                    let answer =
                        self.answer_check(check, step_count, answers.len(), probes, &mut offer_counts);
                    let answer = check_want_limit(answer.count_wants(), part, check_index).unwrap_or(answer);
                    append_value(&mut answers, &answer)
                }
                check_index += 1;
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

    fn answer_check(
        &mut self,
        check: Check,
        step_count: usize,
        answer_offset: usize,
        probes: &mut Vec<IdProbe>,
        offer_counts: &mut BTreeMap<MemberId, u64>,
    ) -> Answer {
        if !self.is_serving_slot(check.slot()) {
            return Answer::SlotNotOwned;
        }
        match check {
            Check::Id(key) => self.answer_id_check(key, answer_offset, probes),
            Check::Leg { offer_id, .. } | Check::Offer(offer_id) => self.answer_offer_check(check, offer_id),
            Check::Key { key, reopen } => self.answer_key_check(key, reopen),
            Check::OpenOffers { member_id, limit } => {
                let records = self.offers.list_open_offers(member_id).take(limit as usize);
                Answer::OpenOffers(records.map(|record| (record.offer_id(), record.to_state())).collect())
            }
            Check::OpenOfferCount(member_id) => {
                let count_offers = || self.offers.list_open_offers(member_id).count() as u64;
                Answer::OpenOfferCount(*offer_counts.entry(member_id).or_insert_with(count_offers))
            }
            Check::CachePage(cursor) => {
                Answer::CachePage(Box::new(self.build_cache_page(cursor, step_count)))
            }
        }
    }

    fn build_cache_page(&self, cursor: PageCursor, step_count: usize) -> CachePage {
        let mut id_times_s: IdTimes = self.history.collect_key_times();
        id_times_s.merge(&self.ledger.coverage.evicted.id_times_s);
        id_times_s.merge(&self.metadata.deleted_ids.to_ranges());
        let mut offers = Vec::new();
        CachePage {
            next_id: self.append_page_offers(&mut offers, cursor, step_count * PAGE_BYTES_PER_OFFER),
            offers: offers.into(),
            served_slots: self.slots().owned.iter().filter(|&slot| self.is_serving_slot(slot)).collect(),
            id_times_s,
            id_horizon: self.metadata.horizons.id_time,
        }
    }

    /// Returns the id at which to continue. It also stops at a slot that this replica does not serve.
    fn append_page_offers(
        &self,
        offers: &mut Vec<u8>,
        cursor: PageCursor,
        max_bytes: usize,
    ) -> Option<OfferId> {
        let mut first_revision = cursor.first_id.post_revision();
        for slot in (cursor.first_id.slot().0..cursor.end_slot.0).map(Slot) {
            let first_id = OfferId::new(std::mem::take(&mut first_revision), slot);
            if !self.is_serving_slot(slot) {
                return Some(first_id);
            }
            for record in self.offers.scan_offers(first_id, None, self.revision()) {
                if offers.len() >= max_bytes {
                    return Some(record.offer_id());
                }
                append_page_offer(offers, (record.offer_id(), record.to_state(), record.get_encoded_terms()));
            }
        }
        None
    }

    fn answer_offer_check(&mut self, check: Check, offer_id: OfferId) -> Answer {
        let horizon = self.metadata.horizons.fill_time;
        if offer_id.post_revision() > self.revision() {
            return Answer::OfferMissing;
        }
        let key = build_closed_offer_key(offer_id);
        let (offer, closed_at) = match self.history.find_recent_entry(key) {
            Some(entry) => (decode_closed_offer(entry), entry.time_ms),
            None if !self.has_flushed_history(offer_id.post_revision()) => return Answer::OfferMissing,
            None => match self.loader.request_value(key, IdCandidates::default()) {
                Some(LoadedValue::ClosedOffer(offer, closed_at)) => (*offer, closed_at),
                Some(LoadedValue::ArchiveUnavailable) => return Answer::ArchiveUnavailable,
                Some(_) => return Answer::OfferMissing,
                None => return Answer::Loading,
            },
        };
        let closed_at =
            self.metadata.horizons.time_floors.compute_retention_time(offer.state.version, closed_at);
        if closed_at < horizon {
            return Answer::OfferMissing;
        }
        build_offer_answer(check, &OfferRecord::new(offer), if horizon == 0 { 0 } else { closed_at })
    }

    fn answer_key_check(&mut self, key: KeyHash, reopen: Option<Reopen>) -> Answer {
        if let Some(record) = self.offers.find_keyed_offer(key) {
            let (offer_id, state) = (record.offer_id(), record.to_state());
            let terms = reopen.map(|_| decode_terms(record.get_encoded_terms()));
            let record = KeyRecord { revision: state.version, offer_id, state, is_reopenable: true, terms };
            return Answer::Key(Box::new(record));
        }
        let mut record = match self.find_closed_key(key) {
            Answer::Key(record) => record,
            answer => return answer,
        };
        if reopen == Some(Reopen::UnlessCancelled) && record.is_reopenable {
            match self.find_closed_key(KeyHash::for_late_cancels(record.offer_id)) {
                Answer::Key(cancel) => (record.revision, record.is_reopenable) = (cancel.revision, false),
                Answer::KeyAbsent => {}
                answer => return answer,
            }
        }
        if reopen.is_some_and(|reopen| !reopen.replaces_offer(record.state.status, record.is_reopenable)) {
            let check = Check::Offer(record.offer_id);
            let recent_answer = self.find_record(check).map(|offer| build_offer_answer(check, offer, 0));
            match recent_answer.unwrap_or_else(|| self.answer_offer_check(check, record.offer_id)) {
                Answer::Offer { state, identity, wants, .. } => {
                    (record.state, record.terms) = (state, Some((identity, wants)))
                }
                Answer::OfferMissing => {}
                answer => return answer,
            }
        }
        Answer::Key(record)
    }

    /// Returns `Key` with the latest entry of `key` in the id index, `KeyAbsent` or `Loading`.
    fn find_closed_key(&mut self, key: KeyHash) -> Answer {
        let search_key = build_search_key(key);
        let index @ Some(_) = self.history.select_candidates(search_key, None) else {
            return Answer::KeyAbsent;
        };
        match self.loader.request_value(search_key, IdCandidates { index, ..Default::default() }) {
            Some(LoadedValue::ClosedKey(record)) => Answer::Key(record),
            Some(_) => Answer::KeyAbsent,
            None => Answer::Loading,
        }
    }

    /// Whether any history from `revision` on has left the memtables.
    fn has_flushed_history(&self, revision: Revision) -> bool {
        revision <= self.ledger.coverage.evicted.revision
            || self.history.list_data_runs().rev().any(|run| revision.0 < run.revisions().end)
    }

    fn answer_absent_id(&self, key: RequestKey) -> Answer {
        let is_expired =
            |time| time < self.metadata.horizons.id_time || self.metadata.deleted_ids.contains(time);
        match key.time_s.is_some_and(|time_s| is_expired(time_s.saturating_mul(1000))) {
            true => Answer::IdExpired,
            false => Answer::IdAbsent,
        }
    }

    /// Returns the answer, or else the files that must be searched.
    pub fn find_id_in_memory(&self, request_key: RequestKey) -> Result<Answer, IdCandidates> {
        let (id_time_s, key) = (request_key.time_s, build_result_key(&request_key));
        let mut candidates = IdCandidates { id_time_s, ..IdCandidates::default() };
        if let Some(entry) = self.history.find_recent_entry(key) {
            let find_entry =
                |key, _| self.history.find_recent_entry(key).map(|entry| Some(entry.into())).ok_or(());
            if let Ok(Some(result)) = resolve_result(entry, find_entry) {
                return Ok(Answer::IdFound(Box::new(result)));
            }
            candidates.results = Some(self.history.create_view());
        } else {
            candidates.results = id_time_s.and_then(|_| self.history.select_candidates(key, id_time_s));
            candidates.index =
                self.history.select_candidates(build_id_index_key(key, Revision(0)), id_time_s);
            if candidates.index.is_none() && !self.may_have_unindexed_result(&candidates) {
                return Ok(self.answer_absent_id(request_key));
            }
        }
        Err(candidates)
    }

    fn may_have_unindexed_result(&self, candidates: &IdCandidates) -> bool {
        candidates.results.is_some()
            || candidates
                .id_time_s
                .is_some_and(|time_s| self.ledger.coverage.evicted.id_times_s.contains(time_s))
    }

    /// If it appends to `probes`, its answer holds only if that probe finds nothing.
    fn answer_id_check(
        &mut self,
        key: RequestKey,
        answer_offset: usize,
        probes: &mut Vec<IdProbe>,
    ) -> Answer {
        let mut candidates = match self.find_id_in_memory(key) {
            Ok(answer) => return answer,
            Err(candidates) => candidates,
        };
        let result_key = build_result_key(&key);
        if !self.may_have_unindexed_result(&candidates)
            && let Some(index) = candidates.index.take_if(|_| self.loader.try_begin_probe(result_key))
        {
            probes.push(IdProbe { key, index, answer_offset });
            return self.answer_absent_id(key);
        }
        match self.loader.request_value(result_key, candidates) {
            Some(LoadedValue::Result(result)) => Answer::IdFound(result),
            Some(LoadedValue::ArchiveUnavailable) => Answer::ArchiveUnavailable,
            Some(_) => self.answer_absent_id(key),
            None => Answer::Loading,
        }
    }
}
