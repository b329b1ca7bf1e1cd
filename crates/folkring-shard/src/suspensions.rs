//! Finds suspended members that still have open offers, and asks a proxy to cancel those.
//!
//! The gateway that takes a suspension has its offers cancelled at once, but that gateway can fail, and a restore can end between the
//! two steps. The scan needs no record of unfinished suspensions, so it also holds across restarts and slot moves. A notice cannot do
//! harm, because the proxy decides under its own map.

use folkring_book::{MemberId, OfferId};
use folkring_role::{Context, Pacer};
use folkring_shard_state::state::ShardState;
use folkring_wire::Message;

/// Each needs a pass over the tags of its slot, which takes about 2 us at the base load.
const MEMBERS_PER_STEP: usize = 256;
const MAX_NOTICE_MEMBER_COUNT: usize = 16;

#[derive(Default)]
pub struct SuspensionScan {
    pacer: Pacer,
    /// Into the map's suspended members. A change of that list can delay a member until the next pass.
    next_index: usize,
    /// The members that had open offers in the last step, each with its oldest one.
    watched: Vec<(MemberId, OfferId)>,
    notice_count: usize,
}

impl SuspensionScan {
    pub fn poll(&mut self, context: &mut Context, state: &ShardState) {
        let Some(since) = context.cluster_version().since() else { return };
        if context.map().controls().suspended_members.is_empty()
            || !self.pacer.poll_periodic(context, context.settings.health_interval())
        {
            return;
        }
        let member_ids = self.find_stalled_members(&context.map().controls().suspended_members, state);
        let targets = context.get_own_spec().map_or(&[][..], |spec| &spec.request_targets);
        if let Some(index) = self.notice_count.checked_rem(targets.len()).filter(|_| !member_ids.is_empty()) {
            context.send_message(targets[index], Message::SuspensionsIncomplete(since, member_ids));
            context.count_event("shard_suspension_notices");
            self.notice_count += 1;
        }
    }

    /// Returns the members whose oldest open offer has outlasted a step, so that a running cancel gets no rival.
    fn find_stalled_members(&mut self, suspended_members: &[MemberId], state: &ShardState) -> Vec<MemberId> {
        let find_oldest_offer = |member_id| Some(state.offers.list_open_offers(member_id).next()?.offer_id());
        let stalled = self.watched.drain(..).filter(|&(member_id, offer_id)| {
            suspended_members.binary_search(&member_id).is_ok()
                && find_oldest_offer(member_id) == Some(offer_id)
        });
        let stalled = Vec::from_iter(stalled.map(|(member_id, _)| member_id));
        if self.next_index >= suspended_members.len() {
            self.next_index = 0;
        }
        let mut inspected_count = 0;
        while inspected_count < MEMBERS_PER_STEP
            && self.watched.len() < MAX_NOTICE_MEMBER_COUNT
            && let Some(&member_id) = suspended_members.get(self.next_index)
        {
            self.next_index += 1;
            if state.slots().owned.contains(member_id.slot()) {
                inspected_count += 1;
                self.watched.extend(find_oldest_offer(member_id).map(|offer_id| (member_id, offer_id)));
            }
        }
        stalled
    }
}
