//! Decides the candidates of a [`KeyBatch`] in order, against the writes that their validation could not have seen.
//!
//! The rules are those of the server's certifier. These parts of it are missing, because they concern a whole batch or a
//! rare candidate: the id and fill horizons, a rewound or unstable log time, and full disks.

mod table;
mod window;

use folkring_book::{OfferId, OfferState, Revision, SLOT_COUNT, Slot, StateOperation, UnixMillis};

use self::window::{Evicted, Mark, RecentEdits, Window};
use crate::candidate::{IdKey, Terms};
use crate::keys::{Form, KeyBatch, decode_tag};
use crate::offer_codec::take_operation;
use crate::outcome::{Decision, OutcomeWriter, Outcomes, Update};
use crate::values::ValueReader;

/// A small candidate can inherit large terms. Beyond this size per batch it is validated again, which bounds the entry.
const MAX_INHERITED_BYTES: usize = 256 << 10;

/// The conditions under which one batch is certified.
pub struct Conditions<'a> {
    pub log_time: UnixMillis,
    /// By slot: the index of its shard.
    pub slot_owners: &'a [u16; SLOT_COUNT],
    /// By shard.
    pub is_fenced: &'a [bool],
}

/// One candidate's part of the columns.
struct Keys<'a> {
    id_keys: &'a [IdKey],
    /// Those that a commit records.
    recorded_keys: &'a [IdKey],
    offer_ids: &'a [OfferId],
    validated_at: Revision,
    mark: Mark,
}

/// The state of one leader in one term.
pub struct Certifier {
    revision: Revision,
    window: Window,
    edits: RecentEdits,
    /// By shard: the last revision that touches it.
    pub shard_revisions: Vec<Revision>,
    /// By slot: the number of writes, which wraps.
    pub slot_loads: Box<[u32; SLOT_COUNT]>,
    inherited_bytes: usize,
    has_fenced_shard: bool,
    outcomes: OutcomeWriter,
    offer_ids: Vec<OfferId>,
    integers: Vec<u64>,
    /// These three describe the current candidate.
    operations: Vec<(OfferState, StateOperation)>,
    updates: Vec<(usize, OfferId, Update)>,
    inherited_terms: Option<Terms>,
}

impl From<Evicted> for Decision {
    fn from(_: Evicted) -> Self {
        Self::Revalidate
    }
}

impl Certifier {
    /// `revision` is the last one in the log, committed or not. Validations from before it must be repeated.
    pub fn new(window_entry_count: usize, shard_count: usize, revision: Revision) -> Self {
        Self {
            revision,
            window: Window::new(window_entry_count),
            edits: RecentEdits::new(window_entry_count * 4),
            shard_revisions: vec![Revision(0); shard_count],
            slot_loads: Box::new([0; SLOT_COUNT]),
            inherited_bytes: 0,
            offer_ids: Vec::new(),
            integers: Vec::new(),
            has_fenced_shard: false,
            outcomes: OutcomeWriter::default(),
            operations: Vec::new(),
            updates: Vec::new(),
            inherited_terms: None,
        }
    }

    pub fn certify_batch(&mut self, batch: &KeyBatch, conditions: &Conditions) -> Outcomes {
        self.outcomes.previous_revision = self.revision;
        self.window.add_mark(self.revision);
        let Some(mark) =
            self.window.find_mark(batch.validated_at).filter(|_| conditions.log_time <= batch.valid_until)
        else {
            batch.tags.iter().for_each(|_| self.outcomes.append_exception(Decision::Revalidate, &[], None));
            return self.outcomes.take_outcomes();
        };
        let (mut all_offer_ids, mut integers) =
            (std::mem::take(&mut self.offer_ids), std::mem::take(&mut self.integers));
        all_offer_ids.clear();
        all_offer_ids.extend(batch.list_offer_ids());
        self.window.prefetch_keys(&batch.id_keys, &all_offer_ids, mark);
        let (mut id_keys, mut offer_ids, mut values) =
            (&batch.id_keys[..], &all_offer_ids[..], batch.values.create_reader(&mut integers));
        (self.inherited_bytes, self.has_fenced_shard) = (0, conditions.is_fenced.contains(&true));
        for &tag in &batch.tags {
            let (form, (id_count, recorded_id_count), offer_count) = decode_tag(tag, &mut values);
            let keys = &Keys {
                recorded_keys: &id_keys[..recorded_id_count],
                id_keys: id_keys.split_off(..id_count).expect("the column has id_count keys"),
                offer_ids: offer_ids.split_off(..offer_count).expect("the column has offer_count ids"),
                validated_at: batch.validated_at,
                mark,
            };
            let result = match form {
                Form::Short => self.certify_short(keys, &mut values, conditions),
                Form::Full | Form::FullWithTerms => self.certify_full(keys, form, &mut values, conditions),
                Form::CheckId => self.check_ids(keys).and(Err(Decision::Reject)),
            };
            if result.is_ok() && self.updates.is_empty() {
                self.outcomes.usual_count += 1;
                continue;
            }
            let (decision, terms) = (result.err().unwrap_or(Decision::Commit), self.inherited_terms.take());
            self.outcomes.append_exception(decision, &self.updates, terms.as_ref());
            self.updates.clear();
        }
        (self.offer_ids, self.integers) = (all_offer_ids, integers);
        self.outcomes.take_outcomes()
    }

    /// The ids come before the offers, because the retry of a committed request conflicts with its own writes.
    #[inline(always)]
    fn check_ids(&self, keys: &Keys) -> Result<(), Decision> {
        let is_written = keys.id_keys.iter().any(|&key| self.window.may_have_id(key, keys.mark));
        if is_written { Err(Decision::Revalidate) } else { Ok(()) }
    }

    #[inline(always)]
    fn certify_short(
        &mut self,
        keys: &Keys,
        values: &mut ValueReader,
        conditions: &Conditions,
    ) -> Result<(), Decision> {
        let filled_quantities = values.take_integers(keys.offer_ids.len());
        self.check_ids(keys)?;
        for (offer_index, &offer_id) in keys.offer_ids.iter().enumerate() {
            if let Some(update) = self.window.find_update(offer_id, keys.mark, keys.validated_at)? {
                self.updates.push((offer_index, offer_id, update));
                return Err(Decision::Reject);
            }
        }
        let revision =
            self.assign_revision(keys.recorded_keys, keys.offer_ids.iter().copied(), conditions)?;
        for (&offer_id, &filled_quantity) in keys.offer_ids.iter().zip(filled_quantities) {
            self.window.record_leg(offer_id, revision, filled_quantity);
        }
        Ok(())
    }

    fn certify_full(
        &mut self,
        keys: &Keys,
        form: Form,
        values: &mut ValueReader,
        conditions: &Conditions,
    ) -> Result<(), Decision> {
        let mut operations = std::mem::take(&mut self.operations);
        operations.clear();
        operations.extend(
            keys.offer_ids.iter().map(|&offer_id| take_operation(values, offer_id, keys.validated_at)),
        );
        let terms = if form == Form::FullWithTerms { Terms::take_from(values) } else { Terms::default() };
        let result = self.commit_operations(keys, &mut operations, terms, conditions);
        self.operations = operations;
        result
    }

    /// Replaces each state in `operations` by the operation's result.
    #[inline(always)]
    fn commit_operations(
        &mut self,
        keys: &Keys,
        operations: &mut [(OfferState, StateOperation)],
        terms: Terms,
        conditions: &Conditions,
    ) -> Result<(), Decision> {
        self.check_ids(keys)?;
        let (revision, mut previous_terms_version) = (self.revision.next(), Revision(0));
        let is_only_offer = operations.len() == 1;
        for (offer_index, (&offer_id, (state, operation))) in
            keys.offer_ids.iter().zip(&mut *operations).enumerate()
        {
            let validated_terms_version = state.terms_version;
            // A state has been current since its version.
            if let Some(update) =
                self.window.find_update(offer_id, keys.mark, keys.validated_at.max(state.version))?
            {
                *state = update.apply_to(*state);
                self.updates.push((offer_index, offer_id, update));
            }
            previous_terms_version = state.terms_version;
            match state.apply_operation(operation, revision, conditions.log_time) {
                Ok(next) => *state = next.unwrap_or(*state),
                Err(cause) if state.is_rejection_permanent(operation, &cause) => {
                    return Err(Decision::Reject);
                }
                Err(_) => {
                    self.assign_revision(&keys.id_keys[..1], std::iter::empty(), conditions)?;
                    return Err(Decision::LogRejection);
                }
            }
            if previous_terms_version != validated_terms_version {
                match operation {
                    // It names a version newer than its validation, so its price was checked against other terms.
                    StateOperation::Spend { .. } => return Err(Decision::Revalidate),
                    _ if is_only_offer => {
                        self.inherit_terms(previous_terms_version, validated_terms_version, &terms)?
                    }
                    _ => {}
                }
            }
        }
        let offers = keys.offer_ids.iter().zip(&*operations);
        let changes = offers.filter(|(_, (state, _))| state.version == revision);
        if keys.id_keys.is_empty() && changes.clone().next().is_none() {
            return Err(Decision::Skip);
        }
        self.assign_revision(keys.recorded_keys, changes.clone().map(|(&offer_id, _)| offer_id), conditions)?;
        changes.for_each(|(&offer_id, (state, _))| self.window.record_state(offer_id, state));
        if let [(_, StateOperation::Edit(_))] = operations {
            self.edits.record_edit(revision, previous_terms_version, terms);
        }
        Ok(())
    }

    #[cold]
    fn inherit_terms(
        &mut self,
        terms_version: Revision,
        validated_version: Revision,
        own: &Terms,
    ) -> Result<(), Decision> {
        let terms = self.edits.collect_terms(terms_version, validated_version, own)?;
        if self.inherited_bytes + terms.count_bytes() > MAX_INHERITED_BYTES {
            return Err(Decision::Revalidate);
        }
        self.inherited_bytes += terms.count_bytes();
        self.inherited_terms = Some(terms).filter(|terms| *terms != Terms::default());
        Ok(())
    }

    /// Takes the next revision for a transaction that records `id_keys` and changes `offer_ids`.
    #[inline(always)]
    fn assign_revision(
        &mut self,
        id_keys: &[IdKey],
        offer_ids: impl Iterator<Item = OfferId> + Clone,
        conditions: &Conditions,
    ) -> Result<Revision, Decision> {
        let mut slots = id_keys.iter().map(|key| key.slot()).chain(offer_ids.clone().map(OfferId::slot));
        let get_shard_index = |slot: Slot| usize::from(conditions.slot_owners[slot.index()]);
        if self.has_fenced_shard && slots.any(|slot| conditions.is_fenced[get_shard_index(slot)]) {
            return Err(Decision::Refuse);
        }
        self.revision = self.revision.next();
        let mut record_slot = |slot: Slot| {
            self.shard_revisions[get_shard_index(slot)] = self.revision;
            let load = &mut self.slot_loads[slot.index()];
            *load = load.wrapping_add(1);
        };
        offer_ids.for_each(|offer_id| record_slot(offer_id.slot()));
        for &key in id_keys {
            record_slot(key.slot());
            self.window.record_id(key);
        }
        Ok(self.revision)
    }
}
