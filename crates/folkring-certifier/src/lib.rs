//! Decides candidates in arrival order, against the writes that their validation could not have seen.
//!
//! A candidate carries the state of each offer at some revision. If the window holds a later write, that state
//! replaces it; the operation is then applied by the book's rules. So a cancel or a `SAME_TERMS` leg succeeds
//! on a hot offer without another validation. Bodies are copied to the log and never decoded.
//!
//! A transaction survives the loss of the log if any of its shards has it, and the others must then be able to apply it.
//! So if one that touches several slots depends on an unstable version, the leader must copy that version's transaction into
//! the same entry, or the candidate waits. See `journal/bugs/stable-revision.md`.

mod expiry;
mod outcome;
mod put;
#[cfg(test)]
mod tests;
mod window;

use folkring_book::{OfferId, OfferState, Refusal, Revision, SLOT_COUNT, Slot, StateOperation, UnixMillis};
use folkring_wire::ShardId;
use folkring_wire::batch::{Detail, LoggedRequest, TransactionWriter};
use folkring_wire::certification::{
    CandidateHeader, CandidateKind, CandidateOffer, CandidateReader, Durability, EncodedTerms, Verdict,
    VerdictWriter,
};
use folkring_wire::codec::{append_value, decode_value};
use folkring_wire::map::ExpiryTimes;

use self::expiry::check_expiry;
use self::outcome::{Failure, ResolvedOffer, build_detail, build_patch, build_rejection};
use self::window::{Lookup, RecentTerms, Window};

/// Candidates that are decoded together, so that their cache misses overlap.
const PREFETCH_CANDIDATE_COUNT: usize = 96;
/// A small candidate can inherit large terms, which its transaction and its verdict then repeat. Beyond this size per batch it
/// is validated again, so that the proxy's limit on a batch also bounds the log entry and the verdicts.
const MAX_MERGED_TERMS_BYTES: usize = 256 << 10;

/// A window must cover the age of a validation, so it grows with the planned load. Otherwise nearly 1% of the loops are
/// validated twice at scale 10, and more whenever the proxies lag.
pub fn compute_window_entry_count(context: &folkring_role::Context) -> usize {
    const SCALE_PER_WINDOW: f64 = 3.0;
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
    pub durability: &'a Durability,
}

/// What certification appends to.
pub struct Output<'a> {
    pub transactions: &'a mut TransactionWriter,
    pub verdicts: &'a mut VerdictWriter,
    /// By shard: the last revision that touches it.
    pub shard_revisions: &'a mut [Revision],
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
    /// Whether a transaction may depend on an unstable version. Those are collected in `unstable_versions`.
    pub can_copy_dependencies: bool,
    pub unstable_versions: Vec<Revision>,
    /// The destination of a slot move stores the slot's transactions only after this revision, so it may lack such a version.
    pub move_start_revision: Revision,
    /// The size of the newer terms that the current batch has inherited from edits.
    merged_terms_bytes: usize,
    revision: Revision,
    window_entry_count: usize,
    offers: Window<OfferState>,
    /// Keyed by the slot and the fingerprint, and shared with the keys of offers. A collision only causes another validation.
    request_ids: Window<()>,
    recent_terms: RecentTerms,
    /// Of the last put that has given its key to an existing offer.
    last_adoption_revision: Revision,
    offer_buffer: Vec<ResolvedOffer>,
    terms_buffer: Vec<u8>,
    slot_loads: Vec<u32>,
}

impl Certifier {
    /// `revision` is the last one in the log. Validations from before it must be repeated.
    pub fn new(window_entry_count: usize, revision: Revision) -> Self {
        Self {
            revision,
            window_entry_count,
            offers: Window::new(window_entry_count, revision),
            request_ids: Window::new(window_entry_count / 2, revision),
            recent_terms: RecentTerms::new(window_entry_count),
            last_adoption_revision: Revision(0),
            offer_buffer: Vec::new(),
            terms_buffer: Vec::new(),
            time_floors: Default::default(),
            disputed_times: 0..0,
            is_rewind_required: false.into(),
            can_copy_dependencies: false,
            unstable_versions: Vec::new(),
            move_start_revision: Revision(0),
            merged_terms_bytes: 0,
            slot_loads: vec![0; SLOT_COUNT],
        }
    }

    /// A larger window starts empty, so every earlier validation is then repeated.
    pub fn grow_window(&mut self, window_entry_count: usize) {
        if window_entry_count > self.window_entry_count {
            let Self { offers, request_ids, recent_terms, .. } = Self::new(window_entry_count, self.revision);
            (self.offers, self.request_ids, self.recent_terms) = (offers, request_ids, recent_terms);
            self.window_entry_count = window_entry_count;
        }
    }

    /// Replaces the `revision` with which an unused certifier was created.
    pub fn start_at(&mut self, revision: Revision) {
        self.revision = revision;
        self.offers.set_floor(revision);
        self.request_ids.set_floor(revision);
    }

    /// The revision of the last transaction, committed or not.
    pub fn revision(&self) -> Revision {
        self.revision
    }

    /// By slot: the number of writes since the caller last reset the counts.
    pub fn slot_loads_mut(&mut self) -> &mut [u32] {
        &mut self.slot_loads
    }

    /// Appends one verdict per candidate. Returns the number of candidates, and of `Revalidate` verdicts.
    pub fn certify_batch(
        &mut self,
        candidates: &[u8],
        conditions: &Conditions,
        output: &mut Output,
    ) -> (u64, u64) {
        let (mut candidate_count, mut revalidation_count) = (0, 0);
        let (mut headers, mut offers) =
            (Vec::with_capacity(PREFETCH_CANDIDATE_COUNT), std::mem::take(&mut self.offer_buffer));
        let mut reader = CandidateReader::new(candidates);
        self.merged_terms_bytes = 0;
        loop {
            offers.clear();
            while headers.len() < PREFETCH_CANDIDATE_COUNT
                && let Some(header) = reader.take_candidate(|offer| offers.push(ResolvedOffer::new(offer)))
            {
                headers.push(header);
            }
            if headers.is_empty() {
                break;
            }
            self.prefetch_sets(&headers, &offers);
            let mut remaining_offers = &mut offers[..];
            for header in &headers {
                let offers = remaining_offers
                    .split_off_mut(..header.offer_count as usize)
                    .expect("offer_count offers were decoded");
                if let Some(verdict) = self.certify_candidate(header, offers, conditions, output) {
                    revalidation_count += u64::from(matches!(verdict, Verdict::Revalidate { .. }));
                    output.verdicts.append_verdict(&verdict);
                }
            }
            candidate_count += headers.len() as u64;
            headers.clear();
        }
        self.offer_buffer = offers;
        (candidate_count, revalidation_count)
    }

    /// A prefetch that misses the TLB stalls the instructions after it, so such misses overlap only in a loop that does
    /// nothing else; see `journal/role-limits.md`.
    #[inline(never)]
    fn prefetch_sets(&self, headers: &[CandidateHeader], offers: &[ResolvedOffer]) {
        for ResolvedOffer { candidate, .. } in offers {
            // A post has no key. Loading one cached set instead avoids an unpredictable branch.
            let is_post = candidate.offer_id.post_revision() == Revision(0);
            self.offers.prefetch_set(std::hint::select_unpredictable(is_post, 0, candidate.offer_id.0));
        }
        for (request, _) in headers.iter().filter_map(|header| header.request.as_ref()) {
            self.request_ids.prefetch_set(build_window_key(request));
        }
    }

    /// Commits the candidate and appends its verdict, or returns any other verdict.
    fn certify_candidate(
        &mut self,
        header: &CandidateHeader,
        offers: &mut [ResolvedOffer],
        conditions: &Conditions,
        output: &mut Output,
    ) -> Option<Verdict<'static>> {
        let mut failure = self.commit_candidate(header, offers, conditions, output).err()?;
        if let Failure::OfferDue(index) = failure {
            failure = self.expire_offer(&mut offers[index], conditions, output);
        }
        if let Failure::Reject { rejection, is_permanent: false } = &failure {
            assert!(
                header.request.is_none_or(|(request, _)| request.key_suffix.and(request.body_hash).is_some()),
                "a request with omitted hashes has the rejection {rejection:?}, which is not permanent"
            );
            let detail = Detail::Rejection(Box::new(rejection.clone()));
            failure = self.log_transaction(header, &[], &detail, conditions, output).err().unwrap_or(failure);
        }
        Some(match failure {
            Failure::Refuse(refusal) => Verdict::Refused(refusal),
            Failure::Reject { rejection, .. } => Verdict::Rejected(rejection),
            Failure::Revalidate(min_revision) => Verdict::Revalidate { min_revision },
            Failure::OfferDue(_) => unreachable!("the offer's expiry was logged above"),
            Failure::AwaitVersion(offer_id, version) => Verdict::AwaitVersion { offer_id, version },
        })
    }

    fn commit_candidate(
        &mut self,
        header: &CandidateHeader,
        offers: &mut [ResolvedOffer],
        conditions: &Conditions,
        output: &mut Output,
    ) -> Result<(), Failure> {
        // The id comes first: the retry of a committed request conflicts with its own writes.
        self.check_request_id(header, conditions)?;
        if let CandidateKind::Put { key_fingerprint, terms } = header.kind {
            return self.commit_put(header, key_fingerprint, terms, offers, conditions, output);
        }
        if let CandidateKind::Cancel { min_close_time } = header.kind {
            let offer = &offers[0].candidate;
            let min_close_revision =
                if offer.state.is_open() { offer.validated_at.next() } else { offer.state.version };
            if self.time_floors.compute_retention_time(min_close_revision, min_close_time)
                < conditions.fill_horizon
            {
                return Err(Failure::Revalidate(self.revision));
            }
        }
        self.resolve_offers(header, offers, &conditions.times)?;
        // Logging an edit can evict the terms that it inherits, so they are copied.
        let mut terms_buffer = std::mem::take(&mut self.terms_buffer);
        terms_buffer.clear();
        let terms = self.merge_terms(header, offers)?.map(|terms| {
            append_value(&mut terms_buffer, &terms);
            decode_value(&terms_buffer)
        });
        self.log_transaction(header, offers, &build_detail(header, offers, terms)?, conditions, output)?;
        let patch = build_patch(header, offers, terms);
        output.verdicts.append_verdict(&Verdict::Committed { revision: self.revision, patch });
        self.merged_terms_bytes += terms_buffer.len();
        self.terms_buffer = terms_buffer;
        Ok(())
    }

    fn check_request_id(&self, header: &CandidateHeader, conditions: &Conditions) -> Result<(), Failure> {
        let Some((request, validated_at)) = header.request else { return Ok(()) };
        if request.time_s.is_some_and(|time_s| time_s < conditions.id_horizon / 1_000) {
            return Err(Failure::Revalidate(self.revision));
        }
        match self.request_ids.find_write_after(build_window_key(&request), validated_at) {
            Lookup::Unchanged => Ok(()),
            Lookup::Written(revision, ()) | Lookup::Unknown(revision) => Err(Failure::Revalidate(revision)),
        }
    }

    /// Applies each operation to the newest state of its offer, without recording anything.
    fn resolve_offers(
        &self,
        header: &CandidateHeader,
        offers: &mut [ResolvedOffer],
        times: &ExpiryTimes,
    ) -> Result<(), Failure> {
        let (revision, mut previous_id) = (self.revision.next(), None);
        if matches!(header.kind, CandidateKind::CloseOffers) {
            // Each replica of a shard reports the same expiries, so an offer can repeat.
            offers.sort_unstable_by_key(|offer| offer.candidate.offer_id);
        }
        for (index, offer) in offers.iter_mut().enumerate() {
            let candidate = &mut offer.candidate;
            if previous_id.replace(candidate.offer_id) == Some(candidate.offer_id) {
                continue;
            }
            if let (StateOperation::Post, Some((request, _))) = (&candidate.operation, &header.request) {
                candidate.offer_id = OfferId::new(revision, request.slot);
            } else {
                match self.offers.find_write_after(candidate.offer_id.0, candidate.validated_at) {
                    Lookup::Unchanged => {}
                    Lookup::Written(_, state) => {
                        offer.newer_terms_version = Some(state.terms_version)
                            .filter(|&version| version != candidate.state.terms_version);
                        (candidate.state, offer.previous_version, offer.is_overwritten) =
                            (*state, state.version, true);
                    }
                    Lookup::Unknown(floor) => return Err(Failure::Revalidate(floor)),
                }
            }
            let leg_index = matches!(header.kind, CandidateKind::Loop { .. }).then_some(index);
            let offer_time = check_expiry(times, candidate, index, leg_index)?;
            match candidate.state.apply_operation(&candidate.operation, revision, offer_time) {
                Err(cause) => return Err(build_rejection(candidate, cause, leg_index)),
                // A leg that names a version newer than its validation had its price checked against other terms.
                Ok(_) if leg_index.is_some() && offer.newer_terms_version.is_some() => {
                    return Err(Failure::Revalidate(offer.previous_version));
                }
                Ok(Some(next))
                    if next.expires_at.is_some_and(|time| self.disputed_times.contains(&time))
                        && matches!(
                            candidate.operation,
                            StateOperation::Post | StateOperation::Edit(_) | StateOperation::Put(_)
                        ) =>
                {
                    self.is_rewind_required.set(true);
                    return Err(Failure::Revalidate(self.revision));
                }
                Ok(Some(next)) => {
                    assert_valid_change(candidate, &next);
                    (candidate.state, offer.is_changed) = (next, true);
                }
                Ok(None) => {}
            }
        }
        Ok(())
    }

    /// The resulting terms of a trader's write, if another edit has committed since its validation.
    fn merge_terms<'a>(
        &'a self,
        header: &CandidateHeader<'a>,
        offers: &[ResolvedOffer],
    ) -> Result<Option<EncodedTerms<'a>>, Failure> {
        let version = match (&header.kind, offers) {
            (CandidateKind::CloseOffers, _) => return Ok(None),
            (_, [ResolvedOffer { newer_terms_version: Some(version), .. }]) => *version,
            _ => return Ok(None),
        };
        let terms =
            self.recent_terms.get_terms(version).filter(|_| self.merged_terms_bytes < MAX_MERGED_TERMS_BYTES);
        let mut terms = terms.ok_or(Failure::Revalidate(version))?;
        if let CandidateKind::Edit { identity, replaces_identity: true, .. } = header.kind {
            // An identity that was validated before an adoption may lack the key.
            if offers[0].candidate.validated_at < self.last_adoption_revision {
                return Err(Failure::Revalidate(version));
            }
            terms.identity = identity;
        }
        if let CandidateKind::Edit { wants, replaces_wants: true, .. } = header.kind {
            terms.wants = wants;
        }
        Ok(Some(terms))
    }

    /// Gives `offers` the next revision, unless there is neither a change nor an id to record.
    fn log_transaction(
        &mut self,
        header: &CandidateHeader,
        offers: &[ResolvedOffer],
        detail: &Detail,
        conditions: &Conditions,
        output: &mut Output,
    ) -> Result<(), Failure> {
        let (revision, request) = (self.revision.next(), header.request.as_ref().map(|(request, _)| request));
        let changed_offers = offers.iter().filter(|offer| offer.is_changed);
        if request.is_none() && changed_offers.clone().next().is_none() {
            return Ok(());
        }
        let slots = changed_offers
            .clone()
            .map(|offer| offer.candidate.offer_id.slot())
            .chain(request.map(|request| request.slot));
        let get_shard_index = |slot: Slot| conditions.slot_owners[slot.index()].index();
        let closes_offers = matches!(detail, Detail::Cancel { .. } | Detail::CloseOffers);
        slots.clone().try_for_each(|slot| match &conditions.shard_refusals[get_shard_index(slot)] {
            Some(refusal) if !(closes_offers && *refusal == Refusal::DiskFull) => {
                Err(Failure::Refuse(*refusal))
            }
            _ => Ok(()),
        })?;
        let (first_slot, move_start_revision) = (slots.clone().next(), self.move_start_revision);
        // The result of a cancel or a put also depends on earlier writes to offers that it leaves unchanged, and a cancel-all
        // does not even name those.
        let has_hidden_dependencies = closes_offers || matches!(detail, Detail::UnchangedOffer { .. });
        if let Some(slot) = request.map(|request| request.slot).filter(|_| has_hidden_dependencies)
            && !conditions.durability.is_stable(conditions.slot_owners[slot.index()], move_start_revision)
        {
            return Err(Failure::AwaitVersion(OfferId::new(move_start_revision, slot), move_start_revision));
        }
        let has_several_slots = slots.clone().any(|slot| Some(slot) != first_slot);
        let rejected_version = match detail {
            Detail::Rejection(rejection) => {
                rejection.offer_id.zip(rejection.current.map(|current| current.0))
            }
            _ => None,
        };
        let dependencies = (changed_offers.clone())
            .map(|offer| (offer.candidate.offer_id, offer.previous_version))
            .chain(rejected_version)
            .filter(|&(offer_id, version)| {
                has_several_slots || Some(offer_id.slot()) != first_slot || version <= move_start_revision
            });
        for (offer_id, version) in dependencies {
            if !conditions.durability.is_stable(conditions.slot_owners[offer_id.slot().index()], version) {
                if !self.can_copy_dependencies {
                    return Err(Failure::AwaitVersion(offer_id, version));
                }
                self.unstable_versions.push(version);
            }
        }
        self.revision = revision;
        slots.for_each(|slot| {
            output.shard_revisions[get_shard_index(slot)] = revision;
            self.slot_loads[slot.index()] = self.slot_loads[slot.index()].saturating_add(1);
        });
        if let Some(request) = request {
            self.request_ids.record_write(build_window_key(request), revision, ());
        }
        // No candidate has a validation of an offer from before its post, so the window needs no post.
        let is_post =
            offers.first().is_some_and(|offer| matches!(offer.candidate.operation, StateOperation::Post));
        for offer in changed_offers.clone().filter(|_| !is_post) {
            self.offers.record_write(offer.candidate.offer_id.0, revision, offer.candidate.state);
        }
        if let (false, Detail::Terms(terms)) = (is_post, detail) {
            self.recent_terms
                .record_terms(revision, EncodedTerms { identity: terms.identity, wants: terms.wants });
        }
        output.transactions.append_fields(
            revision,
            conditions.times.log_time / 1_000,
            request,
            changed_offers.map(ResolvedOffer::to_change),
            detail,
        );
        Ok(())
    }
}

/// Each replica checks the same conditions when it applies the change. By then the entry is committed, and all replicas
/// of the shard would stop at it.
#[inline]
fn assert_valid_change(CandidateOffer { offer_id, state, .. }: &CandidateOffer, next: &OfferState) {
    assert!(
        state.is_open() && state.version < next.version,
        "version {} of offer {offer_id} cannot follow {state:?}",
        next.version
    );
    assert!(
        (state.filled_quantity..=next.quantity).contains(&next.filled_quantity),
        "filled_quantity {} of offer {offer_id} is outside {}..={}",
        next.filled_quantity,
        state.filled_quantity,
        next.quantity
    );
}

fn build_window_key(request: &LoggedRequest) -> u64 {
    u64::from(request.slot.0) << 32 | u64::from(request.fingerprint)
}
