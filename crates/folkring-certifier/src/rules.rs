//! The decision about one candidate.
//!
//! A candidate carries the state of each offer at some revision. If the window holds a later write, that state replaces it,
//! and the operation is then applied by the book's rules. So a cancel or a `SAME_TERMS` leg succeeds on a busy offer without
//! another validation. Each step returns the [`Decision`] as its error unless the candidate can still commit.

use folkring_book::{OfferId, Refusal, Revision, Slot, StateOperation, UnixMillis};
use folkring_keys::{
    Decision, Exception, IdKey, KeyHeader, KeyKind, PartialTerms, ResolvedOffer, ShortCandidate, Update,
    select_offer_time,
};
use folkring_wire::map::Expiry;

use crate::edits::FieldVersions;
use crate::window::Mark;
use crate::{Batch, Certifier};

/// A small candidate can inherit large terms, which its outcome and its transaction then repeat. Beyond this size per batch it
/// is validated again, so that the proxy's limit on a batch also bounds the log entry and the verdicts.
const MAX_INHERITED_BYTES: usize = 256 << 10;

/// What the certifier knows about the current candidate, and its validation did not.
#[derive(Default)]
pub(crate) struct Findings {
    updates: Vec<(usize, OfferId, Update)>,
    /// These are copies, because recording an edit can evict the terms that it inherits.
    identity: Option<Vec<u8>>,
    wants: Option<Vec<u8>>,
    pub has_other_body: bool,
}

impl Findings {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.updates.is_empty()
    }

    #[inline(always)]
    pub fn get_inherited_terms(&self) -> PartialTerms<'_> {
        PartialTerms { identity: self.identity.as_deref(), wants: self.wants.as_deref() }
    }

    /// The part from which `decision` follows.
    #[inline(always)]
    pub fn build_exception(&self, decision: Decision) -> Exception<'_> {
        let has_other_body = self.has_other_body;
        match decision {
            Decision::Commit => Exception {
                updates: &self.updates,
                inherited_terms: self.get_inherited_terms(),
                has_other_body,
            },
            Decision::Reject { offer_index }
            | Decision::LogRejection { offer_index }
            | Decision::Expire { offer_index } => {
                let update = self.updates.last().filter(|update| update.0 == offer_index);
                Exception {
                    updates: update.map_or(&[], std::slice::from_ref),
                    has_other_body,
                    ..Default::default()
                }
            }
            Decision::Revalidate | Decision::Refuse(_) => Exception::default(),
        }
    }

    #[inline(always)]
    pub fn clear(&mut self) {
        self.updates.clear();
        (self.identity, self.wants, self.has_other_body) = (None, None, false);
    }
}

impl Certifier {
    /// Any write after the validation rejects a short leg.
    #[inline(always)]
    pub(crate) fn commit_short(&mut self, short: &ShortCandidate, batch: &mut Batch) -> Result<(), Decision> {
        let mark = self.check_ids(short.validated_at, Some(short.id_key), short.offer_key)?;
        for (offer_index, &offer_id) in short.offer_ids.iter().enumerate() {
            if let Some(update) = self.window.find_update(offer_id, mark, short.validated_at)? {
                self.findings.updates.push((offer_index, offer_id, update));
                return Err(Decision::Reject { offer_index });
            }
        }
        self.assign_revision(Some(short.id_key), short.offer_ids.iter().copied(), false, batch)?;
        short.offer_key.inspect(|&key| self.window.record_id(key));
        for (&offer_id, &filled_quantity) in short.offer_ids.iter().zip(short.filled_quantities) {
            self.window.record_leg(offer_id, self.revision, filled_quantity);
        }
        Ok(())
    }

    /// Leaves `offers` as a [`folkring_keys::Resolution`] needs them.
    #[inline(always)]
    pub(crate) fn decide_candidate(
        &mut self,
        header: &KeyHeader,
        offers: &mut [ResolvedOffer],
        batch: &mut Batch,
    ) -> Decision {
        match self.commit_candidate(header, offers, batch) {
            Ok(()) => Decision::Commit,
            Err(decision @ (Decision::Expire { .. } | Decision::LogRejection { .. })) => {
                self.log_failure(decision, header.id_key, offers, batch).err().unwrap_or(decision)
            }
            Err(decision) => decision,
        }
    }

    #[cold]
    fn log_failure(
        &mut self,
        decision: Decision,
        id_key: Option<IdKey>,
        offers: &mut [ResolvedOffer],
        batch: &mut Batch,
    ) -> Result<(), Decision> {
        let Decision::Expire { offer_index } = decision else {
            return self.assign_revision(id_key, std::iter::empty(), false, batch);
        };
        let offer = &mut offers[offer_index];
        self.assign_revision(None, std::iter::once(offer.candidate.offer_id), true, batch)?;
        offer.apply_expiry(self.revision);
        self.window.record_state(offer.candidate.offer_id, &offer.candidate.state);
        Ok(())
    }

    /// The ids come before the offers, because the retry of a committed request conflicts with its own writes.
    #[inline(always)]
    fn check_ids(
        &mut self,
        validated_at: Revision,
        id_key: Option<IdKey>,
        other_key: Option<IdKey>,
    ) -> Result<Mark, Decision> {
        let mark = self.window.find_mark(validated_at)?;
        id_key.map_or(Ok(()), |key| self.window.check_id(key, mark))?;
        other_key.map_or(Ok(()), |key| self.window.check_id(key, mark))?;
        Ok(mark)
    }

    #[inline(always)]
    fn commit_candidate(
        &mut self,
        header: &KeyHeader,
        offers: &mut [ResolvedOffer],
        batch: &mut Batch,
    ) -> Result<(), Decision> {
        if header.id_key.is_none() && offers.is_empty() && header.kind == KeyKind::CloseOffers {
            return Ok(());
        }
        let mark = self.check_ids(header.validated_at, header.id_key, header.member_key)?;
        match header.kind {
            KeyKind::Reject { is_permanent: true } => return Err(Decision::Reject { offer_index: 0 }),
            KeyKind::Reject { is_permanent: false } => return Err(Decision::LogRejection { offer_index: 0 }),
            KeyKind::Cancel { min_close_time } => {
                self.check_fill_horizon(&offers[0], min_close_time, batch)?
            }
            KeyKind::Put { offer_key, .. } => self.window.check_id(offer_key, mark)?,
            KeyKind::Operations | KeyKind::CloseOffers | KeyKind::Edit { .. } => {}
        }
        let mut field_versions = FieldVersions::default();
        for (offer_index, offer) in offers.iter_mut().enumerate() {
            field_versions = self.resolve_offer(header, offer, offer_index, mark, batch)?;
        }
        let changed_offers = offers.iter().filter(|offer| offer.is_changed).map(|offer| &offer.candidate);
        if header.id_key.is_none() && changed_offers.clone().next().is_none() {
            return Ok(());
        }
        let closes_offers = matches!(header.kind, KeyKind::Cancel { .. } | KeyKind::CloseOffers);
        self.assign_revision(
            header.id_key,
            changed_offers.clone().map(|offer| offer.offer_id),
            closes_offers,
            batch,
        )?;
        // No candidate has a validation of an offer from before its post, so the window needs no post.
        for offer in changed_offers.filter(|offer| !matches!(offer.operation, StateOperation::Post)) {
            self.window.record_state(offer.offer_id, &offer.state);
        }
        batch.member_keys.extend(header.member_key);
        match header.kind {
            KeyKind::Edit { replaced_terms } => {
                self.edits.record_edit(self.revision, replaced_terms, field_versions)
            }
            KeyKind::Put { offer_key, terms, .. } => self.record_put(offer_key, terms.into(), &offers[0]),
            KeyKind::Cancel { .. } if offers[0].is_late_cancel() => {
                self.window.record_id(IdKey::for_closed_offer(offers[0].candidate.offer_id))
            }
            _ => {}
        }
        Ok(())
    }

    fn record_put(&mut self, offer_key: IdKey, terms: PartialTerms, offer: &ResolvedOffer) {
        let StateOperation::Put(put) = offer.candidate.operation else {
            return self.window.record_id(offer_key);
        };
        if put.is_adoption {
            self.window.record_id(offer_key);
            self.last_adoption_revision = self.revision;
        }
        if offer.is_changed {
            self.edits.record_edit(self.revision, terms, FieldVersions::default());
        }
    }

    /// See [`folkring_wire::certification::CandidateKind::Cancel`].
    #[inline(always)]
    fn check_fill_horizon(
        &self,
        ResolvedOffer { candidate: offer, .. }: &ResolvedOffer,
        min_close_time: UnixMillis,
        batch: &Batch,
    ) -> Result<(), Decision> {
        let min_close_revision =
            if offer.state.is_open() { offer.validated_at.next() } else { offer.state.version };
        let retention_time = self.time_floors.compute_retention_time(min_close_revision, min_close_time);
        if retention_time < batch.conditions.fill_horizon { Err(Decision::Revalidate) } else { Ok(()) }
    }

    /// Applies the operation to the newest state of `offer`, without recording anything. Returns the versions of the terms to
    /// which it was applied.
    #[inline(always)]
    fn resolve_offer(
        &mut self,
        header: &KeyHeader,
        offer: &mut ResolvedOffer,
        offer_index: usize,
        mark: Mark,
        batch: &mut Batch,
    ) -> Result<FieldVersions, Decision> {
        let (offer_id, validated_terms_version) =
            (offer.candidate.offer_id, offer.candidate.state.terms_version);
        if !matches!(offer.candidate.operation, StateOperation::Post)
            && let Some(update) = self.window.find_update(offer_id, mark, offer.candidate.validated_at)?
        {
            let newest = update.apply_to(&offer.candidate.state);
            self.findings.updates.push((
                offer_index,
                offer_id,
                Update::from_states(&offer.candidate.state, &newest),
            ));
            offer.set_newest_state(newest);
            if matches!(header.kind, KeyKind::Put { .. }) {
                self.compare_newest_terms(&header.kind, offer, validated_terms_version)?;
            }
        }
        let terms_version = offer.candidate.state.terms_version;
        self.apply_operation(offer, offer_index, batch)?;
        if terms_version == validated_terms_version {
            return Ok([terms_version; 2]);
        }
        self.inherit_terms(header, offer, terms_version, validated_terms_version, batch)
    }

    #[inline(always)]
    fn apply_operation(
        &self,
        offer: &mut ResolvedOffer,
        offer_index: usize,
        batch: &Batch,
    ) -> Result<(), Decision> {
        let time = select_offer_time(&batch.conditions.times, &offer.candidate).map_err(|expiry| {
            if expiry == Expiry::Due {
                return Decision::Expire { offer_index };
            }
            let is_leg = matches!(offer.candidate.operation, StateOperation::Spend { .. });
            Decision::Refuse(Refusal::ExpiryUnconfirmed { leg_index: is_leg.then_some(offer_index as u8) })
        })?;
        if let Err(cause) = offer.apply_operation(self.revision.next(), time) {
            return Err(
                match offer.candidate.state.is_rejection_permanent(&offer.candidate.operation, &cause) {
                    true => Decision::Reject { offer_index },
                    false => Decision::LogRejection { offer_index },
                },
            );
        }
        let state = &offer.candidate.state;
        let has_new_terms = offer.is_changed && state.terms_version == state.version;
        if state.expires_at.is_some_and(|time| self.disputed_times.contains(&time)) && has_new_terms {
            self.is_rewind_required.set(true);
            return Err(Decision::Revalidate);
        }
        Ok(())
    }

    /// For an offer that was edited after its validation, last at `terms_version`.
    #[cold]
    fn inherit_terms(
        &mut self,
        header: &KeyHeader,
        offer: &ResolvedOffer,
        terms_version: Revision,
        validated_terms_version: Revision,
        batch: &mut Batch,
    ) -> Result<FieldVersions, Decision> {
        let own_terms = match (header.kind, offer.candidate.operation) {
            // It names a version newer than its validation, so its price was checked against other terms.
            (_, StateOperation::Spend { .. }) => return Err(Decision::Revalidate),
            (KeyKind::CloseOffers | KeyKind::Put { .. }, _) => return Ok([terms_version; 2]),
            (KeyKind::Edit { replaced_terms }, _) => replaced_terms,
            _ => PartialTerms::default(),
        };
        // A validation from before an adoption lacks the key. An identity needs it, and so does the cancel of a closed offer.
        let needs_key = own_terms.identity.is_some()
            || !offer.is_changed && offer.candidate.operation == StateOperation::Cancel;
        let may_lack_key = needs_key && offer.candidate.validated_at < self.last_adoption_revision;
        if may_lack_key || batch.inherited_bytes >= MAX_INHERITED_BYTES {
            return Err(Decision::Revalidate);
        }
        let (newer_terms, field_versions) = self.edits.find_terms(terms_version, validated_terms_version)?;
        let mut copy_field = |newer: Option<&[u8]>, own: Option<&[u8]>| {
            let inherited = newer.filter(|_| own.is_none())?;
            batch.inherited_bytes += inherited.len();
            Some(inherited.to_vec())
        };
        self.findings.identity = copy_field(newer_terms.identity, own_terms.identity);
        self.findings.wants = copy_field(newer_terms.wants, own_terms.wants);
        Ok(field_versions)
    }

    /// Takes the next revision for a transaction that records `id_key` and changes `offer_ids`.
    #[inline(always)]
    fn assign_revision(
        &mut self,
        id_key: Option<IdKey>,
        offer_ids: impl Iterator<Item = OfferId> + Clone,
        closes_offers: bool,
        batch: &mut Batch,
    ) -> Result<(), Decision> {
        let conditions = batch.conditions;
        let get_shard_index = |slot: Slot| conditions.slot_owners[slot.index()].index();
        if batch.has_refusal {
            let slots = offer_ids.clone().map(OfferId::slot).chain(id_key.map(IdKey::slot));
            let mut refusals = slots.filter_map(|slot| conditions.shard_refusals[get_shard_index(slot)]);
            if let Some(refusal) = refusals.find(|&refusal| !(closes_offers && refusal == Refusal::DiskFull))
            {
                return Err(Decision::Refuse(refusal));
            }
        }
        let revision = self.revision.next();
        let mut record_slot = |slot: Slot| {
            batch.shard_revisions[get_shard_index(slot)] = revision;
            self.slot_loads[slot.index()] = self.slot_loads[slot.index()].saturating_add(1);
        };
        offer_ids.for_each(|offer_id| record_slot(offer_id.slot()));
        if let Some(key) = id_key {
            record_slot(key.slot());
            self.window.record_id(key);
        }
        self.revision = revision;
        Ok(())
    }
}
