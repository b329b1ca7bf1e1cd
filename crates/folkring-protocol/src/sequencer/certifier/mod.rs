//! Decides candidates in arrival order, against the writes that their validation could not have seen.
//!
//! A candidate carries the state of each offer at some revision. If the window holds a later write, that state
//! replaces it; the operation is then applied by the book's rules. So a cancel or a `SAME_TERMS` leg succeeds
//! on a hot offer without another validation. Bodies are copied to the log and never decoded.

mod window;

use folkring_book::{
    OfferId, OfferState, Refusal, Rejection, RejectionCause, Revision, SLOT_COUNT, Slot, StateOperation,
    UnixMillis,
};
use smallvec::SmallVec;

use self::window::{Lookup, RecentWants, Window};
use crate::ShardId;
use crate::batch::{Change, Detail, LoggedTerms, Transaction};
use crate::certification::{CandidateHeader, CandidateKind, CandidateOffer, Patch, Verdict};
use crate::codec::{append_value, take_value};

/// Offer entries of the window per entry for the wants of an edit.
const OFFERS_PER_EDIT: usize = 16;

/// The conditions under which one batch is certified.
pub struct Conditions<'a> {
    pub log_time: UnixMillis,
    pub id_horizon: UnixMillis,
    pub slot_owners: &'a [ShardId],
    /// By shard: why it accepts no new transaction. A full disk still accepts those that close offers.
    pub shard_refusals: &'a [Option<Refusal>],
}

/// What certification appends to.
pub struct Output<'a> {
    pub transactions: &'a mut Vec<u8>,
    pub verdicts: &'a mut Vec<u8>,
    /// By shard: the last revision that touches it.
    pub shard_revisions: &'a mut [Revision],
}

/// Why a candidate's operations are not applied.
enum Failure {
    Revalidate(Revision),
    Refuse(Refusal),
    Reject { rejection: Rejection, is_permanent: bool },
}

struct ResolvedOffer {
    candidate: CandidateOffer,
    /// The version to which the operation was applied.
    previous_version: Revision,
    previous_terms_version: Revision,
    /// Its version is `previous_version` if the operation changes nothing.
    state: OfferState,
}

/// The state of one leader in one term.
pub struct Certifier {
    revision: Revision,
    offers: Window<OfferState>,
    /// Keyed by 64 bits of the id. A collision only causes another validation.
    request_ids: Window<()>,
    recent_wants: RecentWants,
    /// Of the current candidate.
    resolved_offers: Vec<ResolvedOffer>,
    inherited_wants: Vec<u8>,
    slot_loads: Vec<u32>,
}

impl Certifier {
    /// `revision` is the last one in the log. Validations from before it must be repeated.
    pub fn new(window_entry_count: usize, revision: Revision) -> Self {
        Self {
            revision,
            offers: Window::new(window_entry_count, revision),
            request_ids: Window::new(window_entry_count / 2, revision),
            recent_wants: RecentWants::new(window_entry_count / OFFERS_PER_EDIT),
            resolved_offers: Vec::new(),
            inherited_wants: Vec::new(),
            slot_loads: vec![0; SLOT_COUNT],
        }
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
        mut candidates: &[u8],
        conditions: &Conditions,
        output: &mut Output,
    ) -> (u64, u64) {
        let (mut candidate_count, mut revalidation_count) = (0, 0);
        while !candidates.is_empty() {
            candidate_count += 1;
            let header = self.decode_candidate(&mut candidates);
            let mut result = self.commit_candidate(&header, conditions, output);
            if let Err(Failure::Reject { rejection, is_permanent: false }) = &result {
                self.resolved_offers.clear();
                let detail = Detail::Rejection(Box::new(rejection.clone()));
                result = self.log_transaction(&header, detail, conditions, output).and(result);
            }
            let verdict = match result {
                Ok(()) => continue,
                Err(Failure::Refuse(refusal)) => Verdict::Refused(refusal),
                Err(Failure::Reject { rejection, .. }) => Verdict::Rejected(rejection),
                Err(Failure::Revalidate(min_revision)) => {
                    revalidation_count += 1;
                    Verdict::Revalidate { min_revision }
                }
            };
            append_value(output.verdicts, &verdict);
        }
        (candidate_count, revalidation_count)
    }

    fn decode_candidate<'a>(&mut self, candidates: &mut &'a [u8]) -> CandidateHeader<'a> {
        let header: CandidateHeader = take_value(candidates);
        self.resolved_offers.clear();
        self.resolved_offers.extend((0..header.offer_count).map(|_| {
            let candidate: CandidateOffer = take_value(candidates);
            let state = candidate.state;
            ResolvedOffer {
                candidate,
                previous_version: state.version,
                previous_terms_version: state.terms_version,
                state,
            }
        }));
        if matches!(header.kind, CandidateKind::CloseOffers) {
            // Each replica of a shard reports the same expiries.
            self.resolved_offers.sort_unstable_by_key(|offer| offer.candidate.offer_id);
            self.resolved_offers.dedup_by_key(|offer| offer.candidate.offer_id);
        }
        header
    }

    fn commit_candidate(
        &mut self,
        header: &CandidateHeader,
        conditions: &Conditions,
        output: &mut Output,
    ) -> Result<(), Failure> {
        // The id comes first: the retry of a committed request conflicts with its own writes.
        self.check_request_id(header, conditions)?;
        self.resolve_offers(header, conditions.log_time)?;
        let mut inherited_wants = std::mem::take(&mut self.inherited_wants);
        inherited_wants.clear();
        let wants = self.find_inherited_wants(header)?.map(|wants| {
            inherited_wants.extend_from_slice(wants);
            inherited_wants.as_slice()
        });
        let detail = self.build_detail(header, wants)?;
        self.log_transaction(header, detail, conditions, output)?;
        append_value(
            output.verdicts,
            &Verdict::Committed { revision: self.revision, patch: self.build_patch(header, wants) },
        );
        self.inherited_wants = inherited_wants;
        Ok(())
    }

    fn check_request_id(&self, header: &CandidateHeader, conditions: &Conditions) -> Result<(), Failure> {
        let Some((request, validated_at)) = header.request else { return Ok(()) };
        if request.key.time_s.is_some_and(|time_s| time_s < conditions.id_horizon / 1_000) {
            return Err(Failure::Revalidate(self.revision));
        }
        match self.request_ids.find_write_after(request.key.low, validated_at) {
            Lookup::Unchanged => Ok(()),
            Lookup::Written(revision, ()) | Lookup::Unknown(revision) => Err(Failure::Revalidate(revision)),
        }
    }

    /// Applies each operation to the newest state of its offer, without recording anything.
    fn resolve_offers(&mut self, header: &CandidateHeader, log_time: UnixMillis) -> Result<(), Failure> {
        let revision = self.revision.next();
        for (index, offer) in self.resolved_offers.iter_mut().enumerate() {
            let candidate = &mut offer.candidate;
            let mut current = &candidate.state;
            if let (StateOperation::Post, Some((request, _))) = (&candidate.operation, &header.request) {
                candidate.offer_id = OfferId::new(revision, request.key.slot);
            } else {
                match self.offers.find_write_after(candidate.offer_id.0, candidate.validated_at) {
                    Lookup::Unchanged => {}
                    Lookup::Written(_, state) => current = state,
                    Lookup::Unknown(floor) => return Err(Failure::Revalidate(floor)),
                }
            }
            let leg_index = matches!(header.kind, CandidateKind::Loop { .. }).then_some(index);
            let next = current
                .apply_operation(&candidate.operation, revision, log_time)
                .map_err(|cause| build_rejection(candidate, current, cause, leg_index))?;
            // A leg that names a version newer than its validation had its price checked against other terms.
            if leg_index.is_some() && current.terms_version != candidate.state.terms_version {
                return Err(Failure::Revalidate(current.version));
            }
            (offer.previous_version, offer.previous_terms_version) = (current.version, current.terms_version);
            offer.state = next.unwrap_or(*current);
        }
        Ok(())
    }

    /// For an edit that keeps the wants: those of another edit that committed after its validation.
    fn find_inherited_wants(&self, header: &CandidateHeader) -> Result<Option<&[u8]>, Failure> {
        match (&header.kind, self.resolved_offers.first()) {
            (CandidateKind::Edit { replaces_wants: false, .. }, Some(offer))
                if offer.previous_terms_version != offer.candidate.state.terms_version =>
            {
                let wants =
                    self.recent_wants.get_wants(offer.candidate.offer_id.0, offer.previous_terms_version);
                wants.map(Some).ok_or(Failure::Revalidate(offer.previous_terms_version))
            }
            _ => Ok(None),
        }
    }

    fn build_detail<'a>(
        &self,
        header: &CandidateHeader<'a>,
        inherited_wants: Option<&'a [u8]>,
    ) -> Result<Detail<'a>, Failure> {
        let offers = &self.resolved_offers;
        Ok(match header.kind {
            CandidateKind::Post { identity, wants } | CandidateKind::Edit { identity, wants, .. } => {
                let OfferState { lot_size, minimum_fill, expires_at, .. } = offers[0].state;
                let wants = inherited_wants.unwrap_or(wants);
                Detail::Terms(LoggedTerms { lot_size, minimum_fill, expires_at, identity, wants })
            }
            CandidateKind::OwnerFill => match offers[0].candidate.operation {
                StateOperation::OwnerFill { quantity } => Detail::OwnerFill { quantity },
                operation => panic!("an OwnerFill candidate has the operation {operation:?}"),
            },
            CandidateKind::Cancel => Detail::Cancel { offer_id: offers[0].candidate.offer_id },
            CandidateKind::CloseOffers => Detail::CloseOffers,
            CandidateKind::Loop { body } => Detail::Loop { body },
            CandidateKind::Reject { ref rejection, is_permanent } => {
                return Err(Failure::Reject { rejection: (**rejection).clone(), is_permanent });
            }
        })
    }

    fn build_patch<'a>(&self, header: &CandidateHeader, wants: Option<&'a [u8]>) -> Patch<'a> {
        let offers = &self.resolved_offers;
        match header.kind {
            CandidateKind::Loop { .. }
                if offers.iter().any(|offer| offer.previous_version != offer.candidate.state.version) =>
            {
                Patch::Versions(offers.iter().map(|offer| offer.previous_version).collect())
            }
            CandidateKind::Loop { .. } | CandidateKind::CloseOffers => Patch::None,
            _ => Patch::Offer { state: offers[0].state, wants },
        }
    }

    /// Gives the resolved offers the next revision, unless there is neither a change nor an id to record.
    fn log_transaction(
        &mut self,
        header: &CandidateHeader,
        detail: Detail,
        conditions: &Conditions,
        output: &mut Output,
    ) -> Result<(), Failure> {
        let revision = self.revision.next();
        let changed_offers = self.resolved_offers.iter().filter(|offer| offer.state.version == revision);
        let request = header.request.map(|(request, _)| request);
        let mut transaction = Transaction { revision, request, changes: SmallVec::new(), detail };
        transaction.changes.extend(changed_offers.clone().map(ResolvedOffer::to_change));
        if request.is_none() && transaction.changes.is_empty() {
            return Ok(());
        }
        let get_shard_index = |slot: Slot| conditions.slot_owners[slot.index()].index();
        let closes_offers = matches!(transaction.detail, Detail::Cancel { .. } | Detail::CloseOffers);
        for slot in transaction.list_slots() {
            match &conditions.shard_refusals[get_shard_index(slot)] {
                Some(Refusal::DiskFull) if closes_offers => {}
                Some(refusal) => return Err(Failure::Refuse(*refusal)),
                None => {}
            }
        }
        self.revision = revision;
        for slot in transaction.list_slots() {
            output.shard_revisions[get_shard_index(slot)] = revision;
            self.slot_loads[slot.index()] = self.slot_loads[slot.index()].saturating_add(1);
        }
        if let Some(request) = request {
            self.request_ids.record_write(request.key.low, revision, ());
        }
        for offer in changed_offers {
            self.offers.record_write(offer.candidate.offer_id.0, revision, offer.state);
        }
        if let (CandidateKind::Edit { .. }, Detail::Terms(terms)) = (&header.kind, &transaction.detail) {
            self.recent_wants.record_wants(transaction.changes[0].offer_id.0, revision, terms.wants);
        }
        append_value(output.transactions, &transaction);
        Ok(())
    }
}

impl ResolvedOffer {
    fn to_change(&self) -> Change {
        let OfferState { quantity, filled_quantity, status, .. } = self.state;
        Change {
            offer_id: self.candidate.offer_id,
            previous_version: self.previous_version,
            quantity,
            filled_quantity,
            status,
        }
    }
}

fn build_rejection(
    candidate: &CandidateOffer,
    current: &OfferState,
    cause: RejectionCause,
    leg_index: Option<usize>,
) -> Failure {
    let is_permanent = current.is_rejection_permanent(&candidate.operation, &cause);
    let rejection = Rejection::new(cause).with_offer(candidate.offer_id).with_state(current);
    Failure::Reject { rejection: leg_index.into_iter().fold(rejection, Rejection::with_leg), is_permanent }
}
