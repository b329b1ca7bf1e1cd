//! No transaction may contradict a halt, a suspension or a quota of open offers that was certainly in force.
//!
//! The feed names an offer's member only in a post or an edit. So offers that predate the history belong to no member here,
//! which can hide a violation but cannot cause one.

use std::ops::RangeInclusive;

use rustc_hash::FxHashMap;

use crate::Error;
use crate::event::{Control, OfferState, Partition, Restriction, Status, Transaction};
use crate::format::BlockKind;
use crate::replay::ReplayInput;
use crate::report::{Report, ViolationKind};

#[derive(Default)]
struct OpenOffers {
    owners: FxHashMap<u64, u64>,
    counts: FxHashMap<u64, u64>,
}

impl OpenOffers {
    fn get_count(&self, member_id: u64) -> u64 {
        self.counts.get(&member_id).copied().unwrap_or(0)
    }

    /// Returns the member that has one more open offer.
    fn apply_change(&mut self, state: &OfferState) -> Option<u64> {
        if state.status != Status::Open {
            *self.counts.get_mut(&self.owners.remove(&state.offer_id)?)? -= 1;
            return None;
        }
        let member_id = state.terms.as_ref()?.member_id;
        let is_new = self.owners.insert(state.offer_id, member_id).is_none();
        *self.counts.entry(member_id).or_default() += u64::from(is_new);
        is_new.then_some(member_id)
    }
}

pub(crate) fn check_restrictions(input: ReplayInput, report: &mut Report) -> Result<(), Error> {
    let mut periods: Vec<(RangeInclusive<u64>, Control)> = Vec::new();
    for block in input.recording.list_blocks(BlockKind::Restriction) {
        let timeline = &input.timelines[block.history_index];
        block.visit_events(|_, Restriction { control, acknowledged_at_us, lifted_at_us }| {
            if input.partition != Partition::WHOLE && control != Control::Halt {
                report.add_unverified(format!("{control:?} needs a history with the whole book"));
            } else if let Some(revision) = timeline.find_later_bound(acknowledged_at_us) {
                periods.push((revision + 1..=timeline.find_observed_revision(lifted_at_us), control));
            }
        })?;
    }
    if periods.is_empty() {
        return Ok(());
    }
    let (mut open_offers, mut last_revision) = (OpenOffers::default(), None);
    input.feed.visit_transactions(|transaction| {
        // The changes before a new log generation may be missing.
        if last_revision.replace(transaction.revision) != Some(transaction.revision - 1) {
            open_offers = OpenOffers::default();
        }
        let controls = periods.iter().filter(|(revisions, _)| revisions.contains(&transaction.revision));
        check_transaction(transaction, controls.map(|&(_, control)| control), &mut open_offers, report);
    })
}

fn check_transaction(
    transaction: &Transaction,
    controls: impl Iterator<Item = Control>,
    open_offers: &mut OpenOffers,
    report: &mut Report,
) {
    let controls = Vec::from_iter(controls.map(|control| match control {
        Control::Suspension { member_id } => (control, open_offers.get_count(member_id)),
        _ => (control, 0),
    }));
    let changes = transaction.offers.iter();
    let posting_member = changes.clone().filter_map(|state| open_offers.apply_change(state)).last();
    for (control, earlier_offer_count) in controls {
        let (kind, is_violated) = match control {
            Control::Halt => (
                ViolationKind::HaltIgnored,
                changes.clone().any(|state| matches!(state.status, Status::Open | Status::Filled)),
            ),
            Control::Suspension { member_id } => {
                (ViolationKind::SuspensionIgnored, earlier_offer_count + open_offers.get_count(member_id) > 0)
            }
            Control::OpenOfferQuota { limit } => (
                ViolationKind::QuotaExceeded,
                posting_member.is_some_and(|member_id| open_offers.get_count(member_id) > limit),
            ),
        };
        if is_violated {
            report.add_violation(kind, format!("the book contradicts {control:?} at {transaction:?}"));
        }
    }
}
