//! The recent writes of one offer, as a leader knows them that receives no state with an `EXACT` leg.

use smallvec::SmallVec;

use crate::wide_path::book::Offer;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Write {
    /// A short leg, which states only the resulting total.
    Leg { filled_quantity: u8 },
    /// A full candidate. The leader sees wants only in the edit that replaces them, so `state.wants_version` is 0.
    Full { state: Offer, replaces_wants: bool },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Chain {
    /// `writes` has every write after this revision.
    pub floor: u8,
    /// Each with its revision, in ascending order.
    pub writes: SmallVec<[(u8, Write); 4]>,
}

impl Chain {
    pub fn has_write_after(&self, revision: u8) -> bool {
        self.writes.last().is_some_and(|&(last, _)| last > revision)
    }

    /// Returns the newest state of an offer that was `validated` at `validated_at`, or `None` if that is unknown.
    /// With `is_complete`, no write since then has been evicted.
    pub fn resolve_state(&self, validated: Offer, validated_at: u8, is_complete: bool) -> Option<Offer> {
        let newer = self.writes.iter().rev().take_while(|&&(revision, _)| revision > validated_at);
        let full_state = newer.clone().find_map(|&(_, write)| match write {
            Write::Full { state, .. } => Some(state),
            Write::Leg { .. } => None,
        });
        let mut state = full_state.or(is_complete.then_some(validated))?;
        if let Some(&(revision, Write::Leg { filled_quantity })) = newer.clone().next() {
            (state.version, state.filled_quantity) = (revision, filled_quantity);
        }
        let wants_version = newer.clone().find_map(|&(revision, write)| {
            matches!(write, Write::Full { replaces_wants: true, .. }).then_some(revision)
        });
        let has_validated_wants = is_complete || state.terms_version == validated.terms_version;
        state.wants_version = wants_version.or(has_validated_wants.then_some(validated.wants_version))?;
        Some(state)
    }
}
