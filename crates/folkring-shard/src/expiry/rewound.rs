//! Finds the offers that were due to expire, and were still open, when the log time was set back.
//!
//! Their `expires_at` is in the future again, so the [`super::ExpiryNotifier`] does not report them. This scan
//! repeats after each change of the cluster map until a whole pass finds none.

use folkring_book::{OfferId, Revision, UnixMillis};
use folkring_role::{Context, Pacer};
use folkring_shard_state::state::ShardState;
use folkring_wire::Message;

#[derive(Debug, Default)]
pub struct RewoundExpiryScan {
    pacer: Pacer,
    map_version: u64,
    /// Where the pass continues. `None` after a pass that found no offer.
    cursor: Option<(UnixMillis, OfferId)>,
    has_found_offer: bool,
    pass_count: usize,
}

impl RewoundExpiryScan {
    pub fn poll(&mut self, context: &mut Context, state: &ShardState) {
        let last_revision = context.map().extension.time_rewinds.get_last_revision();
        if last_revision.is_none_or(|revision| state.revision() < revision) {
            return;
        }
        let map = context.map().clone();
        if std::mem::replace(&mut self.map_version, map.version) != map.version {
            self.cursor = Some(Default::default());
        }
        let (tick, limit) = (context.settings.shard_tick(), context.settings.shard_step_count);
        let Some(cursor) = self.cursor.filter(|_| self.pacer.poll_periodic(context, tick)) else { return };
        let rewinds = &map.extension.time_rewinds;
        let end_time = rewinds.find_peak_time(Revision(0));
        let expiries = state.offers.list_expiries(cursor).take_while(|expiry| expiry.0 <= end_time);
        let mut offer_ids = Vec::new();
        self.cursor = None;
        for (expires_at, offer_id) in expiries.take(limit) {
            self.cursor = Some((expires_at, OfferId(offer_id.0 + 1)));
            let record = state.offers.get_offer(offer_id).expect("an offer with an expiry is open");
            let is_owned = map.get_slot_owner(offer_id.slot()) == state.shard_id;
            if is_owned && expires_at <= rewinds.find_peak_time(record.to_state().version) {
                offer_ids.push(offer_id);
            }
        }
        if self.cursor.is_none() && std::mem::take(&mut self.has_found_offer) {
            (self.cursor, self.pass_count) = (Some(Default::default()), self.pass_count + 1);
        }
        if offer_ids.is_empty() {
            return;
        }
        self.has_found_offer = true;
        let targets = context.get_own_spec().map_or(&[][..], |spec| &spec.request_targets);
        if let Some(index) = self.pass_count.checked_rem(targets.len()) {
            context.send_message(targets[index], Message::ExpiryDue(offer_ids));
        }
    }
}
