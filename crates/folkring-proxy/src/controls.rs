//! Applies the map's [`Controls`] to a validated write.
//!
//! The id comes first, so the retry of a committed write gets its result. A refusal follows a round trip to the leader and
//! another validation, because this proxy's map can lack an acknowledged resume, and its cache an acknowledged write.
//!
//! Under a quota of open offers, a shard counts the member's offers. The proxy adds the posts of its open batch. The
//! leader returns a post if another batch has created an offer of the member since that count. See `journal/quotas.md`.
//!
//! A suspension's cancel is decided under a map that lists the member. The leader returns such a batch once it has proposed
//! the resume, so the cancel cannot follow that in the log, however late it arrives.

use folkring_book::{MemberId, Operation, Refusal};
use folkring_role::Context;
use folkring_wire::map::Controls;
use folkring_wire::task::{Response, Task};
use folkring_wire::validation::Answer;

use crate::Proxy;
use crate::decision::Decision;
use crate::put::will_create_offer;
use crate::request::{Request, RequestState};

/// The offers of one member if all candidates of a batch commit.
#[derive(Default)]
pub(crate) struct OfferTally {
    /// The highest that a validation has reported.
    open_count: u64,
    created_count: u64,
}

impl RequestState {
    /// Returns whether that has added a check, so that the observations so far are incomplete.
    pub(crate) fn enable_offer_count(&mut self, controls: &Controls) -> bool {
        let (Some(_), Task::Write(write)) = (controls.open_offers_per_member, &mut self.task) else {
            return false;
        };
        matches!(write.request.operation, Operation::Post(_) | Operation::Put(_))
            && !std::mem::replace(&mut write.counts_open_offers, true)
    }

    /// The member and its open offers, if the write creates an offer and a quota has required that count.
    #[inline]
    pub(crate) fn get_offer_count(&self) -> Option<(MemberId, u64)> {
        let (Task::Write(write), &Answer::OpenOfferCount(count)) =
            (&self.task, &self.observations.last()?.answer)
        else {
            return None;
        };
        let creates_offer = match &write.request.operation {
            Operation::Put(put) => will_create_offer(put, self),
            _ => true,
        };
        write.request.operation.member_id().filter(|_| creates_offer).map(|member_id| (member_id, count))
    }

    /// Why the candidate of a write that the book's rules allow may not commit.
    fn find_candidate_refusal(&self, controls: &Controls) -> Option<Refusal> {
        if let Some((limit, (member_id, count))) = controls.open_offers_per_member.zip(self.get_offer_count())
        {
            return (count >= limit.into()).then_some(Refusal::OpenOffersExceeded { member_id, limit });
        }
        // A suspended member has open offers until their cancel commits.
        if controls.suspended_members.is_empty() {
            return None;
        }
        self.observations[1..].iter().zip(0..).find_map(|(observation, leg_index)| match observation.answer {
            Answer::Leg { terms, .. } if controls.is_suspended(terms.member_id) => {
                Some(Refusal::MemberSuspended { member_id: terms.member_id, leg_index: Some(leg_index) })
            }
            _ => None,
        })
    }

    /// Replaces `decision`, which the book's rules have given, if the controls forbid the write.
    #[inline]
    pub(crate) fn apply_controls(&self, controls: &Controls, decision: Decision) -> Decision {
        let write = match (&self.task, &decision) {
            (Task::Write(write), _) => write,
            (&Task::CancelSuspendedOffers(since, member_id), Decision::Certify)
                if !controls.is_suspended(member_id) =>
            {
                return Decision::Respond(Response::MemberResumed(since));
            }
            _ => return decision,
        };
        let is_new = matches!(self.observations[0].answer, Answer::IdAbsent);
        let refusal = controls.find_refusal(&write.request).filter(|_| is_new).or_else(|| match decision {
            Decision::Certify => self.find_candidate_refusal(controls),
            _ => None,
        });
        match (refusal, self.read_revision) {
            (None, _) => decision,
            (Some(_), None) => Decision::ReadRevision,
            (Some(refusal), Some(_)) => Decision::Refuse(refusal),
        }
    }
}

impl Proxy {
    /// A post that would exceed its member's quota together with the open batch is instead validated again after that
    /// batch's verdicts.
    #[inline]
    pub(crate) fn submit_candidate(&mut self, context: &mut Context, request: Request) {
        if let Some(limit) = context.map().controls().open_offers_per_member
            && let Some((member_id, open_count)) = request.get_offer_count()
        {
            let rivals = &mut self.submitter.open_batch(context).rivals;
            let tally = rivals.offer_tallies.entry(member_id).or_default();
            tally.open_count = tally.open_count.max(open_count);
            if tally.open_count + tally.created_count >= limit.into() {
                return rivals.requests.push(request);
            }
            tally.created_count += 1;
        }
        self.submitter.add_candidate_or_rival(context, &mut self.responder.pool, request);
    }
}
