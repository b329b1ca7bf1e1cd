//! Routes the changes of each frame to the event streams of their members.
//!
//! A frame is decoded once, and wakes only the streams that it concerns. A fill or a cancel names no member, so the
//! dispatcher knows the open offers of every member that has a stream. See `journal/member-events.md`.

use std::sync::Arc;
use std::time::Duration;

use folkring_book::{MemberId, OfferChange, OfferId, OfferStatus, Revision};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use crate::frame::get_version;
use crate::ring::{Lookup, Ring};
use crate::visibility::Visibility;

/// A stream that leaves changes unread for this long loses them, and reads them from the feed when it continues. So all
/// inboxes together hold at most the changes of this time.
const MAX_UNREAD_TIME: Duration = Duration::from_secs(2);

/// Never reused.
pub type InboxId = u64;

struct Inbox {
    /// One entry per frame, which the member's streams share.
    changes: Vec<Arc<[OfferChange]>>,
    unread_since: Option<Instant>,
    notify: Arc<Notify>,
}

struct Member {
    offer_ids: FxHashSet<OfferId>,
    inboxes: FxHashMap<InboxId, Inbox>,
}

/// Returns whether `change` is one of the member's, whose open offers before it are `offer_ids`, and updates those.
pub fn track_change(member_id: MemberId, offer_ids: &mut FxHashSet<OfferId>, change: &OfferChange) -> bool {
    let (is_own, status) = match change {
        OfferChange::Whole(offer) => (offer.member_id == member_id, offer.status),
        OfferChange::Progress { offer_id, status, .. } => (offer_ids.contains(offer_id), *status),
    };
    match (is_own, status) {
        (false, _) => {}
        (true, OfferStatus::Open) => _ = offer_ids.insert(change.offer_id()),
        (true, _) => _ = offer_ids.remove(&change.offer_id()),
    }
    is_own
}

#[derive(Default)]
pub struct MemberDispatcher {
    /// Every change up to this revision is in the inboxes, and `members` has the offers that were open then.
    revision: Revision,
    members: FxHashMap<MemberId, Member>,
    owners: FxHashMap<OfferId, MemberId>,
    last_inbox_id: InboxId,
    /// Whether a task calls [`Self::dispatch_frames`].
    pub is_running: bool,
}

impl MemberDispatcher {
    pub fn dispatch_frames(&mut self, ring: &watch::Receiver<Ring>) {
        while !self.members.is_empty() {
            let lookup = ring.borrow().find_frame_after(self.revision);
            match lookup {
                Lookup::Frame { frame, .. } => {
                    self.dispatch_changes(frame.decode_changes(Visibility::WithReferences));
                    self.revision = frame.last_revision;
                }
                Lookup::Current => return,
                Lookup::TooOld | Lookup::TooNew => self.remove_inboxes(|_| true),
            }
        }
        self.revision = ring.borrow().last_revision.unwrap_or_default();
    }

    fn dispatch_changes(&mut self, changes: Vec<OfferChange>) {
        let mut changes_by_member = FxHashMap::<_, Vec<_>>::default();
        for change in changes.into_iter().filter(|change| get_version(change) > self.revision) {
            let offer_id = change.offer_id();
            let owner = match &change {
                OfferChange::Whole(offer) => Some(offer.member_id),
                OfferChange::Progress { .. } => self.owners.get(&offer_id).copied(),
            };
            let Some((member_id, member)) = owner.and_then(|id| Some((id, self.members.get_mut(&id)?)))
            else {
                continue;
            };
            track_change(member_id, &mut member.offer_ids, &change);
            match member.offer_ids.contains(&offer_id) {
                true => self.owners.insert(offer_id, member_id),
                false => self.owners.remove(&offer_id),
            };
            changes_by_member.entry(member_id).or_default().push(change);
        }
        let now = Instant::now();
        for (member_id, changes) in changes_by_member {
            let (changes, member) = (Arc::<[_]>::from(changes), self.members.get_mut(&member_id));
            for inbox in member.into_iter().flat_map(|member| member.inboxes.values_mut()) {
                inbox.changes.push(changes.clone());
                inbox.unread_since.get_or_insert(now);
                inbox.notify.notify_one();
            }
        }
    }

    /// Takes `offer_ids`, the member's open offers at `position`. Returns `None` unless that is the dispatcher's revision.
    pub fn add_inbox(
        &mut self,
        member_id: MemberId,
        position: Revision,
        offer_ids: &mut FxHashSet<OfferId>,
        notify: &Arc<Notify>,
    ) -> Option<InboxId> {
        if position != self.revision {
            return None;
        }
        let offer_ids = std::mem::take(offer_ids);
        let member = self.members.entry(member_id).or_insert_with(|| {
            self.owners.extend(offer_ids.iter().map(|&offer_id| (offer_id, member_id)));
            Member { offer_ids, inboxes: FxHashMap::default() }
        });
        self.last_inbox_id += 1;
        let inbox = Inbox { changes: Vec::new(), unread_since: None, notify: notify.clone() };
        member.inboxes.insert(self.last_inbox_id, inbox);
        Some(self.last_inbox_id)
    }

    /// Returns the unread changes and the revision up to which they are complete, or `None` if the inbox was removed.
    pub fn take_changes(
        &mut self,
        member_id: MemberId,
        inbox_id: InboxId,
    ) -> Option<(Vec<Arc<[OfferChange]>>, Revision)> {
        let inbox = self.members.get_mut(&member_id)?.inboxes.get_mut(&inbox_id)?;
        inbox.unread_since = None;
        Some((std::mem::take(&mut inbox.changes), self.revision))
    }

    pub fn remove_inbox(&mut self, member_id: MemberId, inbox_id: InboxId) {
        let Some(member) = self.members.get_mut(&member_id) else { return };
        member.inboxes.remove(&inbox_id).inspect(|inbox| inbox.notify.notify_one());
        if member.inboxes.is_empty() {
            member.offer_ids.iter().for_each(|offer_id| _ = self.owners.remove(offer_id));
            self.members.remove(&member_id);
        }
    }

    pub fn remove_stalled_inboxes(&mut self, now: Instant) {
        self.remove_inboxes(|inbox| inbox.unread_since.is_some_and(|time| now >= time + MAX_UNREAD_TIME));
    }

    fn remove_inboxes(&mut self, is_selected: impl Fn(&Inbox) -> bool) {
        let selected = self.members.iter().flat_map(|(&member_id, member)| {
            let inboxes = member.inboxes.iter().filter(|(_, inbox)| is_selected(inbox));
            inboxes.map(move |(&inbox_id, _)| (member_id, inbox_id))
        });
        for (member_id, inbox_id) in Vec::from_iter(selected) {
            self.remove_inbox(member_id, inbox_id);
        }
    }
}

#[cfg(test)]
mod tests {
    use folkring_book::Offer;

    use super::*;

    #[test]
    fn routes_changes_by_owner_and_forgets_the_offers_of_a_stalled_stream() {
        let (mut dispatcher, notify) = (MemberDispatcher::default(), Arc::default());
        let [first, second] = [1, 2].map(|id| {
            let mut offer_ids = FxHashSet::from_iter([OfferId(id)]);
            assert_eq!(dispatcher.add_inbox(MemberId(id), Revision(1), &mut offer_ids, &notify), None);
            dispatcher.add_inbox(MemberId(id), Revision(0), &mut offer_ids, &notify).unwrap()
        });
        let build_progress = |id, status| OfferChange::Progress {
            offer_id: OfferId(id),
            version: Revision(5),
            filled_quantity: 1,
            status,
        };
        let post =
            Offer { offer_id: OfferId(7), version: Revision(4), member_id: MemberId(1), ..Offer::default() };
        let expected = [OfferChange::Whole(post), build_progress(7, OfferStatus::Filled)];
        let others = [build_progress(2, OfferStatus::Open), build_progress(3, OfferStatus::Open)];
        dispatcher.dispatch_changes([expected.clone(), others].concat());
        assert_eq!(dispatcher.take_changes(MemberId(1), first).unwrap().0.concat(), expected);

        dispatcher.remove_stalled_inboxes(Instant::now() + MAX_UNREAD_TIME);
        assert!(dispatcher.take_changes(MemberId(2), second).is_none());
        assert_eq!(Vec::from_iter(dispatcher.owners.keys()), [&OfferId(1)]);
    }
}
