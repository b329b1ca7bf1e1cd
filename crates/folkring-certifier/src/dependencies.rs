//! A transaction survives the loss of the log if any of its shards has it, and the others must then be able to apply it.
//! So if one that touches several slots depends on an unstable version, the leader must copy that version's transaction into
//! the same entry, or the candidate waits. See `journal/bugs/stable-revision.md`.

use folkring_book::{OfferId, Revision, Slot};
use folkring_keys::Decision;

use crate::{Batch, Certifier};

impl Certifier {
    /// `versions` are those that a transaction replaces, or else the one that causes its rejection.
    pub(crate) fn check_dependencies(
        &mut self,
        id_slot: Option<Slot>,
        versions: impl Iterator<Item = (OfferId, Revision)> + Clone,
        has_hidden_dependencies: bool,
        batch: &Batch,
    ) -> Result<(), Decision> {
        let (Some(durability), move_start) = (batch.conditions.durability, self.move_start_revision) else {
            return Ok(());
        };
        let is_stable =
            |slot: Slot, version| durability.is_stable(batch.conditions.slot_owners[slot.index()], version);
        // The result of a cancel or a put also depends on earlier writes to offers that it leaves unchanged, and a cancel-all
        // does not even name those.
        if let Some(slot) = id_slot.filter(|&slot| has_hidden_dependencies && !is_stable(slot, move_start)) {
            return Err(Decision::AwaitVersion(OfferId::new(move_start, slot), move_start));
        }
        let mut slots = versions.clone().map(|(offer_id, _)| offer_id.slot()).chain(id_slot);
        let first_slot = slots.next();
        let has_several_slots = slots.any(|slot| Some(slot) != first_slot);
        for (offer_id, version) in versions {
            if (has_several_slots || version <= move_start) && !is_stable(offer_id.slot(), version) {
                if !self.can_copy_dependencies {
                    return Err(Decision::AwaitVersion(offer_id, version));
                }
                self.unstable_versions.push(version);
            }
        }
        Ok(())
    }
}
