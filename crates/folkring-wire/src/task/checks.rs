//! The checks that the validation of a task needs.

use folkring_book::{OfferId, Operation, RequestKey, Revision};

use super::Task;
use crate::Settings;
use crate::reply_size::DEFAULT_WANT_LIMIT;
use crate::validation::Check;

/// It has the slot and the time of `key`, so both move and expire together.
pub fn build_completion_key(key: RequestKey) -> RequestKey {
    RequestKey { high: !key.high, low: !key.low, ..key }
}

impl Task {
    /// No other task than a write reads an offer's wants.
    #[inline]
    pub fn compute_want_limit(&self) -> usize {
        if let Self::Write(write) = self { write.compute_want_limit() } else { DEFAULT_WANT_LIMIT }
    }

    /// Whether the task must observe everything that was acknowledged before it arrived, although the
    /// certifier cannot check that.
    #[inline]
    pub fn needs_read_revision(&self) -> bool {
        match self {
            Self::Write(write) => match &write.request.operation {
                Operation::CancelAll { .. } => true,
                operation => operation.is_dry_run(),
            },
            Self::LookUpResult(_)
            | Self::LookUpKey(_)
            | Self::ReadRevision
            | Self::ReadRevocationVersion
            | Self::CancelSuspendedOffers(..) => true,
            Self::Expire(_) => false,
        }
    }

    /// A cancel-all needs both of its ids checked at one revision. With a reservation from a shard and an older
    /// absence of the completion, a retry would close offers that were posted after the result. Likewise, an
    /// adoption needs its key and its offer at one revision, and a count of open offers needs that of the id.
    #[inline]
    pub fn can_use_cache(&self) -> bool {
        let Self::Write(write) = self else { return !matches!(self, Self::CancelSuspendedOffers(..)) };
        match &write.request.operation {
            _ if write.counts_open_offers => false,
            Operation::CancelAll { .. } => false,
            Operation::Put(put) => put.adopt_offer_id.is_none(),
            _ => true,
        }
    }

    /// Visits each offer of a write, with the newest revision that the write names for it.
    #[inline]
    pub fn visit_named_offers(&self, mut visit: impl FnMut(OfferId, Revision)) {
        let Self::Write(write) = self else { return };
        match write.request.operation {
            Operation::Post(_) | Operation::Put(_) | Operation::CancelAll { .. } => {}
            Operation::Edit { offer_id, .. }
            | Operation::Fill { offer_id, .. }
            | Operation::ReopenableCancel { offer_id, .. }
            | Operation::Cancel { offer_id, .. } => visit(offer_id, offer_id.post_revision()),
            Operation::Propose(ref proposal) => {
                proposal.legs.iter().for_each(|leg| visit(leg.offer_id, leg.version))
            }
        }
    }

    /// Visits the check of the request id, if there is one, and then those of the offers.
    #[inline(always)]
    pub fn visit_checks(&self, settings: &Settings, mut visit: impl FnMut(Check)) {
        let write = match self {
            Self::Write(write) => write,
            Self::LookUpResult(key) => return visit(Check::Id(*key)),
            Self::LookUpKey(key) => return visit(Check::Key { key: *key, reopen: None }),
            // An expiry needs only the state, which the answer for a leg has without all the wants.
            Self::Expire(offer_ids) => {
                return offer_ids.iter().for_each(|&offer_id| visit(Check::Leg { offer_id, want_index: 0 }));
            }
            &Self::CancelSuspendedOffers(_, member_id) => {
                return visit(Check::OpenOffers { member_id, limit: settings.cancel_all_chunk_size });
            }
            Self::ReadRevision | Self::ReadRevocationVersion => return,
        };
        visit(match &write.request.operation {
            // A dry run has no id to check. Its first leg or its key fills index 0, so that it needs no further shard.
            Operation::Propose(proposal) if proposal.dry_run && !proposal.legs.is_empty() => {
                Check::Leg { offer_id: proposal.legs[0].offer_id, want_index: proposal.legs[0].want_index }
            }
            Operation::Put(put) if put.dry_run => Check::Key { key: put.compute_key_hash(), reopen: None },
            _ => Check::Id(write.digest.key),
        });
        match write.request.operation {
            Operation::Post(_) => {}
            Operation::Edit { offer_id, .. }
            | Operation::Fill { offer_id, .. }
            | Operation::ReopenableCancel { offer_id, .. }
            | Operation::Cancel { offer_id, .. } => {
                visit(Check::Offer(offer_id));
            }
            Operation::Put(ref put) => {
                visit(Check::Key { key: put.compute_key_hash(), reopen: Some(put.reopen) });
                put.adopt_offer_id.into_iter().map(Check::Offer).for_each(&mut visit);
            }
            Operation::CancelAll { member_id } => {
                visit(Check::OpenOffers { member_id, limit: settings.cancel_all_chunk_size });
                visit(Check::Id(build_completion_key(write.digest.key)));
            }
            Operation::Propose(ref proposal) => {
                for leg in &proposal.legs {
                    visit(Check::Leg { offer_id: leg.offer_id, want_index: leg.want_index });
                }
            }
        }
        if write.counts_open_offers
            && let Some(member_id) = write.request.operation.member_id()
        {
            visit(Check::OpenOfferCount(member_id));
        }
    }
}
