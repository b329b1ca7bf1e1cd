//! Decides candidates in arrival order, against the writes that their validation could not have seen.
//!
//! A batch arrives either whole or as [keys](folkring_keys). Both reach the same `rules`, and both give [`Outcomes`]. For a whole
//! batch the certifier also builds the transactions, with the function that a log server uses for a body.

mod edits;
mod put;
mod rules;
mod table;
#[cfg(test)]
mod tests;
mod window;

use folkring_book::{Refusal, Revision, SLOT_COUNT, UnixMillis};
use folkring_keys::{
    Decision, IdKey, KeyHeader, KeyReader, KeyedCandidate, OutcomeWriter, Resolution, ResolvedOffer,
    take_candidate,
};
use folkring_role::context::MemoryAdvisor;
use folkring_wire::ShardId;
use folkring_wire::batch::TransactionWriter;
use folkring_wire::certification::{CandidateHeader, CandidateReader};
use folkring_wire::map::ExpiryTimes;
use folkring_wire::order::Outcomes;
use folkring_wire::version::{ClusterVersion, SUPPORTED_VERSIONS};

use self::edits::RecentEdits;
use self::rules::Findings;
use self::window::Window;

/// Whole candidates that are decoded together, so that their cache misses overlap.
const PREFETCH_CANDIDATE_COUNT: usize = 96;

/// A window must cover the age of a validation, so it grows with the planned load. It covers about half a second of that load.
pub fn compute_window_entry_count(context: &folkring_role::Context) -> usize {
    const SCALE_PER_WINDOW: f64 = 7.0;
    const MAX_FACTOR: usize = 8;
    let factor = (context.map().layout().plan.load.get_request_scale() / SCALE_PER_WINDOW).ceil() as usize;
    context.settings.window_entries * factor.clamp(1, MAX_FACTOR)
}

/// The conditions under which one batch is certified.
pub struct Conditions<'a> {
    pub times: ExpiryTimes,
    pub id_horizon: UnixMillis,
    pub fill_horizon: UnixMillis,
    pub slot_owners: &'a [ShardId],
    /// By shard: why it accepts no new transaction. A full disk still accepts those that close offers.
    pub shard_refusals: &'a [Option<Refusal>],
    /// If false, every candidate is validated again.
    pub trusts_validations: bool,
    pub cluster_version: ClusterVersion,
}

impl<'a> Conditions<'a> {
    /// For tests and benchmarks: without a time jump or a horizon.
    pub fn new(
        log_time: UnixMillis,
        slot_owners: &'a [ShardId],
        shard_refusals: &'a [Option<Refusal>],
    ) -> Self {
        let times = ExpiryTimes::new(log_time, None);
        Self {
            times,
            id_horizon: 0,
            fill_horizon: 0,
            slot_owners,
            shard_refusals,
            trusts_validations: true,
            cluster_version: SUPPORTED_VERSIONS.newest,
        }
    }

    /// Whether replicas may have deleted a request id that states `time_s`.
    fn is_id_expired(&self, time_s: Option<u64>) -> bool {
        time_s.is_some_and(|time_s| time_s < self.id_horizon / 1_000)
    }
}

/// The result of one batch.
pub struct CertifiedBatch {
    pub outcomes: Outcomes,
    /// By shard: the batch's last revision that touches it, or 0.
    pub shard_revisions: Vec<Revision>,
    pub candidate_count: u64,
    pub revalidation_count: u64,
}

/// The batch that is being certified.
struct Batch<'a> {
    conditions: &'a Conditions<'a>,
    has_refusal: bool,
    previous_revision: Revision,
    shard_revisions: Vec<Revision>,
    /// The size of the terms that its candidates have inherited from edits.
    inherited_bytes: usize,
    /// They enter the window after the batch, because its proxy has counted its own candidates against a member's quota.
    member_keys: Vec<IdKey>,
    candidate_count: u64,
    revalidation_count: u64,
}

/// The state of one leader in one term.
pub struct Certifier {
    /// Includes a floor that has not committed yet.
    pub time_floors: folkring_wire::map::TimeFloors,
    /// The times that the log time has reached and the clocks have not, if the leader can set it back. An offer with
    /// such an expiry would be due at once, so its post or edit is validated again until the leader has done that.
    pub disputed_times: std::ops::Range<UnixMillis>,
    /// Whether a write waits for that.
    pub is_rewind_required: std::cell::Cell<bool>,
    revision: Revision,
    window_entry_count: usize,
    window: Window,
    edits: RecentEdits,
    /// Of the last put that has given its key to an existing offer.
    last_adoption_revision: Revision,
    slot_loads: Box<[u32; SLOT_COUNT]>,
    findings: Findings,
    outcomes: OutcomeWriter,
    offer_buffer: Vec<ResolvedOffer>,
}

impl Certifier {
    /// `revision` is the last one in the log. Validations from before it must be repeated.
    pub fn new(window_entry_count: usize, revision: Revision) -> Self {
        Self {
            time_floors: Default::default(),
            disputed_times: 0..0,
            is_rewind_required: false.into(),
            revision,
            window_entry_count,
            window: Window::new(window_entry_count, None),
            edits: RecentEdits::new(window_entry_count),
            last_adoption_revision: Revision(0),
            slot_loads: Box::new([0; SLOT_COUNT]),
            findings: Findings::default(),
            outcomes: OutcomeWriter::default(),
            offer_buffer: Vec::new(),
        }
    }

    /// A larger window starts empty, so every earlier validation is then repeated.
    pub fn grow_window(&mut self, window_entry_count: usize, advise_huge_pages: Option<MemoryAdvisor>) {
        if window_entry_count > self.window_entry_count {
            self.window = Window::new(window_entry_count, advise_huge_pages);
            (self.edits, self.window_entry_count) =
                (RecentEdits::new(window_entry_count), window_entry_count);
        }
    }

    /// Replaces the `revision` with which an unused certifier was created.
    pub fn start_at(&mut self, revision: Revision) {
        assert!(self.window.is_unused(), "a used window lacks the writes up to revision {revision}");
        self.revision = revision;
    }

    /// The revision of the last transaction, committed or not.
    pub fn revision(&self) -> Revision {
        self.revision
    }

    /// By slot: the number of writes since the caller last reset the counts.
    pub fn slot_loads_mut(&mut self) -> &mut [u32] {
        &mut self.slot_loads[..]
    }

    /// Certifies a whole batch, and appends its transactions.
    pub fn certify_candidates(
        &mut self,
        candidates: &[u8],
        conditions: &Conditions,
        transactions: &mut TransactionWriter,
    ) -> CertifiedBatch {
        let (mut batch, mut reader) = (self.start_batch(conditions), CandidateReader::new(candidates));
        let (mut headers, mut all_offers) =
            (Vec::with_capacity(PREFETCH_CANDIDATE_COUNT), std::mem::take(&mut self.offer_buffer));
        loop {
            all_offers.clear();
            headers.clear();
            while headers.len() < PREFETCH_CANDIDATE_COUNT
                && let Some(header) = take_candidate(&mut reader, &mut all_offers)
            {
                headers.push(header);
            }
            if headers.is_empty() {
                break;
            }
            self.prefetch_candidates(&headers, &all_offers);
            let mut remaining_offers = &mut all_offers[..];
            for header in &headers {
                let offers = (remaining_offers.split_off_mut(..header.offer_count as usize))
                    .expect("offer_count offers were decoded");
                let previous_revision = self.revision;
                let is_id_expired = conditions.is_id_expired(header.request.and_then(|(id, _)| id.time_s));
                let decision = match conditions.trusts_validations && !is_id_expired {
                    true => self.decide_candidate(&KeyHeader::new(header, offers), offers, &mut batch),
                    false => Decision::Revalidate,
                };
                let inherited_terms = self.findings.get_inherited_terms();
                Resolution { header, offers, decision, inherited_terms, previous_revision }
                    .append_transaction(transactions, conditions.times.log_time);
                self.append_outcome(decision, &mut batch);
            }
        }
        self.offer_buffer = all_offers;
        self.finish_batch(batch)
    }

    fn prefetch_candidates(&mut self, headers: &[CandidateHeader], offers: &[ResolvedOffer]) {
        let requests = headers.iter().filter_map(|header| header.request.as_ref());
        let validated_at = requests.clone().next().map_or(self.revision, |(_, validated_at)| *validated_at);
        let id_keys = requests.map(|(request, _)| IdKey::new(request.slot, request.fingerprint));
        // A post has no id yet. Loading one cached set instead avoids an unpredictable branch.
        let offer_ids = offers.iter().map(|ResolvedOffer { candidate: offer, .. }| {
            let is_post = offer.offer_id.post_revision() == Revision(0);
            std::hint::select_unpredictable(is_post, Default::default(), offer.offer_id)
        });
        self.window.prefetch_keys(id_keys, offer_ids, validated_at);
    }

    /// Certifies a body, of which `keys` are the result of [`folkring_keys::extract_keys`].
    pub fn certify_keys(&mut self, keys: &[u8], conditions: &Conditions) -> CertifiedBatch {
        let (mut batch, mut reader) = (self.start_batch(conditions), KeyReader::new(keys));
        // The keys have only the minima of these times. Either check fails only for a body that was long under way.
        let is_outdated = conditions.is_id_expired(reader.min_id_time_s())
            || reader.min_short_expiry().is_some_and(|time| time <= conditions.times.clock_time);
        if is_outdated || !conditions.trusts_validations {
            (0..reader.count_candidates())
                .for_each(|_| self.append_outcome(Decision::Revalidate, &mut batch));
            return self.finish_batch(batch);
        }
        let validated_at = reader.find_oldest_revision().unwrap_or(self.revision);
        self.window.prefetch_keys(reader.list_id_keys(), reader.offer_ids().iter().copied(), validated_at);
        let mut offers = std::mem::take(&mut self.offer_buffer);
        while let Some(candidate) = reader.take_candidate(&mut offers) {
            let decision = match candidate {
                KeyedCandidate::Short(short) => {
                    self.commit_short(&short, &mut batch).err().unwrap_or(Decision::Commit)
                }
                KeyedCandidate::Full(header) => self.decide_candidate(&header, &mut offers, &mut batch),
            };
            self.append_outcome(decision, &mut batch);
        }
        self.offer_buffer = offers;
        self.finish_batch(batch)
    }

    fn start_batch<'a>(&mut self, conditions: &'a Conditions) -> Batch<'a> {
        self.window.start_batch(self.revision);
        Batch {
            conditions,
            has_refusal: conditions.shard_refusals.iter().any(Option::is_some),
            previous_revision: self.revision,
            shard_revisions: vec![Revision(0); conditions.shard_refusals.len()],
            inherited_bytes: 0,
            member_keys: Vec::new(),
            candidate_count: 0,
            revalidation_count: 0,
        }
    }

    #[inline(always)]
    fn append_outcome(&mut self, decision: Decision, batch: &mut Batch) {
        batch.candidate_count += 1;
        if matches!(decision, Decision::Commit) && self.findings.is_empty() {
            return self.outcomes.append_commit();
        }
        batch.revalidation_count +=
            u64::from(matches!(decision, Decision::Revalidate | Decision::Expire { .. }));
        self.outcomes.append_exception(
            batch.previous_revision,
            decision,
            &self.findings.build_exception(decision),
        );
        self.findings.clear();
    }

    fn finish_batch(&mut self, batch: Batch) -> CertifiedBatch {
        let Batch {
            conditions, previous_revision, shard_revisions, candidate_count, revalidation_count, ..
        } = batch;
        batch.member_keys.into_iter().for_each(|key| self.window.record_id(key));
        let (log_time, time_jump) = (conditions.times.log_time, conditions.times.jump);
        let [exceptions, failures] = self.outcomes.take_bytes();
        let outcomes = Outcomes {
            previous_revision,
            log_time,
            time_jump,
            cluster_version: conditions.cluster_version,
            exceptions,
            failures,
        };
        CertifiedBatch { outcomes, shard_revisions, candidate_count, revalidation_count }
    }
}
