//! The stream of one member's changes.
//!
//! A stream reads the member's open offers at its position, and then the feed's frames until it is current. From there the
//! [dispatcher](folkring_feed::member_dispatcher) supplies it. If it falls behind, it begins again at its position.

use std::sync::Arc;
use std::time::Duration;

use async_stream::try_stream;
use bytes::Bytes;
use folkring_api::{ChangeEvent, v1};
use folkring_book::{MemberId, OfferChange, OfferId, OfferStatus, Revision};
use folkring_feed::frame::{FeedFormat, get_version, write_event};
use folkring_feed::member_dispatcher::{InboxId, track_change};
use folkring_feed::visibility::Visibility;
use folkring_gateway::{ReadError, ReadRequest, ReadResponse};
use folkring_wire::query::{OfferSelection, Scan, ScanItems, ScanTable};
use futures::Stream;
use rustc_hash::FxHashSet;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::subscription::Subscription;
use crate::Service;
use crate::auth::Caller;
use crate::error::ApiResult;
use crate::grpc_framing::encode_message;
use crate::metrics::GaugeGuard;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
const OFFERS_PER_PAGE: u32 = 1_000;

enum Source {
    /// With the member's open offers at the stream's position.
    Frames(FxHashSet<OfferId>),
    Inbox(InboxId),
}

struct MemberStream {
    service: Arc<Service>,
    member_id: MemberId,
    format: FeedFormat,
    /// Has the stream's position, also while the source is an inbox.
    subscription: Subscription,
    source: Source,
    notify: Arc<Notify>,
}

impl Service {
    /// Fails before the first event if the position has expired or is in the future.
    pub async fn stream_member_events(
        self: Arc<Self>,
        caller: Arc<Caller>,
        request: v1::StreamMemberEventsRequest,
        format: FeedFormat,
    ) -> ApiResult<impl Stream<Item = ApiResult<Bytes>>> {
        let (member_id, after_revision) = (MemberId(request.member_id), request.after_revision.map(Revision));
        caller.check_member_access(member_id)?;
        let guards =
            (self.fleets.admit_member_stream(&caller)?, GaugeGuard::new(&self.metrics.member_stream_count));
        self.start_member_dispatcher();
        // Boxed, like the restart below, so that the futures of an open stream stay small.
        let mut stream = Box::pin(async {
            let _permit = self.feed.member_start_permits.acquire().await;
            self.confirm_caller(&caller).await?;
            let subscription =
                Subscription::open(self.clone(), caller.clone(), after_revision, format, true).await?;
            let source = Source::Frames(self.list_open_offer_ids(member_id, subscription.position).await?);
            ApiResult::Ok(MemberStream {
                service: self.clone(),
                member_id,
                format,
                subscription,
                source,
                notify: Arc::default(),
            })
        })
        .await?;
        Ok(try_stream! {
            let _guards = guards;
            let mut events = after_revision.is_none().then(|| stream.encode_progress());
            loop {
                if let Some(events) = events {
                    self.authenticator.check_validity(&caller)?;
                    yield events;
                }
                events = Some(stream.read_events().await?);
            }
        })
    }

    /// The dispatcher counts as one feed, because the gateway decodes the log once for all members.
    fn start_member_dispatcher(self: &Arc<Self>) {
        if std::mem::replace(&mut self.feed.member_dispatcher.lock().is_running, true) {
            return;
        }
        let (service, guard) = (self.clone(), GaugeGuard::new(&self.metrics.feed_stream_count));
        tokio::spawn(async move {
            let (_guard, mut ring, mut next_check) = (guard, service.feed.ring.subscribe(), Instant::now());
            while ring.changed().await.is_ok() {
                let (mut dispatcher, now) = (service.feed.member_dispatcher.lock(), Instant::now());
                dispatcher.dispatch_frames(&ring);
                if now >= next_check {
                    next_check = now + PROGRESS_INTERVAL;
                    dispatcher.remove_stalled_inboxes(now);
                }
                dispatcher.is_running = service.metrics.member_stream_count.get() > 0;
                if !dispatcher.is_running {
                    return;
                }
            }
        });
    }

    /// A feed position outlasts a restart of the shards, unlike their old revisions. The member's closed offers then show
    /// which were open at `revision`.
    async fn list_open_offer_ids(
        &self,
        member_id: MemberId,
        revision: Revision,
    ) -> ApiResult<FxHashSet<OfferId>> {
        let selection = OfferSelection::from(member_id);
        Ok(match self.scan_offer_ids(selection, Some(revision), revision).await {
            Err(ReadError::RevisionExpired { .. }) => {
                self.scan_offer_ids(OfferSelection { includes_closed: true, ..selection }, None, revision)
                    .await?
            }
            result => result?,
        })
    }

    /// Returns the selected offers at `read_revision` that were open at `open_revision`.
    async fn scan_offer_ids(
        &self,
        selection: OfferSelection,
        mut read_revision: Option<Revision>,
        open_revision: Revision,
    ) -> Result<FxHashSet<OfferId>, ReadError> {
        let (mut scan, mut offer_ids) =
            (Scan::new(ScanTable::MemberOffers(selection), OFFERS_PER_PAGE), FxHashSet::default());
        loop {
            let ReadResponse::Scan { revision, items: ScanItems::Offers(offers), next_cursor } =
                self.core.try_read(ReadRequest::Scan { scan, revision: read_revision }).await?
            else {
                unreachable!("an offer table holds offers")
            };
            let open_offers = offers.iter().filter(|offer| {
                offer.offer_id.post_revision() <= open_revision
                    && (offer.status == OfferStatus::Open || offer.version > open_revision)
            });
            offer_ids.extend(open_offers.map(|offer| offer.offer_id));
            let Some(cursor) = next_cursor else { return Ok(offer_ids) };
            (scan.cursor, read_revision) = (cursor, Some(revision));
        }
    }
}

/// Appends one event per transaction of `changes`.
fn append_events(events: &mut Vec<u8>, format: FeedFormat, changes: &[OfferChange]) {
    for offers in changes.chunk_by(|left, right| get_version(left) == get_version(right)) {
        append_event(events, format, get_version(&offers[0]), offers);
    }
}

fn append_event(events: &mut Vec<u8>, format: FeedFormat, revision: Revision, offers: &[OfferChange]) {
    if format == FeedFormat::ServerSentEvents {
        return write_event(
            events,
            format_args!("id: {revision}"),
            &ChangeEvent { revision, offers: offers.iter().collect() },
        );
    }
    events.extend(encode_message(&v1::ChangeEvent {
        revision: revision.0,
        offers: offers.iter().map(Into::into).collect(),
    }));
}

impl MemberStream {
    fn encode_progress(&self) -> Bytes {
        let mut event = Vec::new();
        append_event(&mut event, self.format, self.subscription.position, &[]);
        event.into()
    }

    /// Returns the next events, or a progress event after `PROGRESS_INTERVAL`.
    async fn read_events(&mut self) -> ApiResult<Bytes> {
        let progress_time = Instant::now() + PROGRESS_INTERVAL;
        loop {
            self.add_inbox_if_current();
            let events = match self.source {
                Source::Frames(_) => Box::pin(self.read_frame()).await?,
                Source::Inbox(inbox_id) => {
                    let _ = timeout_at(progress_time, self.notify.notified()).await;
                    self.read_inbox(inbox_id).await?
                }
            };
            if !events.is_empty() {
                return Ok(events);
            }
            if Instant::now() >= progress_time {
                self.subscription.take_heartbeat()?;
                return Ok(self.encode_progress());
            }
        }
    }

    fn add_inbox_if_current(&mut self) {
        let Subscription { ring, position, .. } = &self.subscription;
        let last_revision = ring.borrow().last_revision;
        if let Source::Frames(offer_ids) = &mut self.source
            && last_revision == Some(*position)
        {
            let mut dispatcher = self.service.feed.member_dispatcher.lock();
            dispatcher.dispatch_frames(ring);
            if let Some(inbox_id) = dispatcher.add_inbox(self.member_id, *position, offer_ids, &self.notify) {
                self.source = Source::Inbox(inbox_id);
            }
        }
    }

    async fn read_frame(&mut self) -> ApiResult<Bytes> {
        tokio::task::coop::consume_budget().await;
        let (position, frame) = self.subscription.read_whole_frame().await?;
        let Source::Frames(offer_ids) = &mut self.source else {
            unreachable!("only this source reads frames")
        };
        let (member_id, format) = (self.member_id, self.format);
        if !frame.concerns_member(member_id, offer_ids) {
            return Ok(Bytes::new());
        }
        let encode_events = || {
            let (mut events, mut changes) = (Vec::new(), frame.decode_changes(Visibility::WithReferences));
            changes.retain(|change| {
                get_version(change) > position && track_change(member_id, offer_ids, change)
            });
            append_events(&mut events, format, &changes);
            events.into()
        };
        Ok(self.subscription.pace_frame(encode_events).await)
    }

    async fn read_inbox(&mut self, inbox_id: InboxId) -> ApiResult<Bytes> {
        let (mut events, service) = (Vec::new(), &self.service);
        let unread = service.feed.member_dispatcher.lock().take_changes(self.member_id, inbox_id);
        if let Some((frames, revision)) = unread {
            frames.iter().for_each(|changes| append_events(&mut events, self.format, changes));
            self.subscription.position = revision;
        } else {
            let _permit = service.feed.member_start_permits.acquire().await;
            let listing = service.list_open_offer_ids(self.member_id, self.subscription.position);
            self.source = Source::Frames(Box::pin(listing).await?);
        }
        Ok(events.into())
    }
}

impl Drop for MemberStream {
    fn drop(&mut self) {
        if let Source::Inbox(inbox_id) = self.source {
            self.service.feed.member_dispatcher.lock().remove_inbox(self.member_id, inbox_id);
        }
    }
}
