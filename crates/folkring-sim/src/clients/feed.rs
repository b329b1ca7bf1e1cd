//! Feed subscribers, which change gateways and resume by revision.

use folkring_book::Revision;
use folkring_checker::event::{Event, FeedEvent};
use folkring_client_core::cursor::FeedCursor;
use folkring_gateway::{ReadError, ReadRequest, ReadResponse};
use folkring_wire::NodeId;
use folkring_wire::batch::CommittedBatch;
use rand::RngExt;

use super::{Clients, Purpose, Timer, select_gateway};
use crate::committed_log::list_feed_changes;
use crate::{Cluster, MILLISECOND, Microseconds, cluster::Input, history::convert_transaction};

const CHECK_INTERVAL: Microseconds = 300 * MILLISECOND;

pub struct Subscriber {
    /// Subscriber 0 of the history is the committed log.
    subscriber_id: u32,
    gateway: NodeId,
    is_pinned: bool,
    cursor: FeedCursor,
}

impl Subscriber {
    fn get_position(&self) -> Revision {
        Revision(self.cursor.position().unwrap_or(0))
    }

    /// Records the transactions after the position, unless a gap precedes them.
    fn receive_batch(&mut self, batch: &CommittedBatch, now: Microseconds, events: &mut Vec<Event>) {
        let position = self.get_position();
        let after_revision = batch.previous.revision.max(position);
        if self.cursor.handle_frame(after_revision.0, batch.position.revision.0, now).is_ok() {
            let mut changes = list_feed_changes(batch);
            if batch.has_feed_blocks() {
                (after_revision.0 + 1..batch.position.revision.0)
                    .for_each(|revision| _ = changes.entry(Revision(revision)).or_default());
            }
            for (&revision, changes) in changes.range(position.next()..) {
                events.push(convert_transaction(self.subscriber_id, now, revision, changes));
            }
        }
    }
}

impl Clients {
    /// Adds a subscriber that starts before the first transaction.
    pub fn add_subscriber(&mut self, cluster: &mut Cluster) {
        let subscriber_index = self.subscribers.len();
        let (gateway, cursor) = (select_gateway(cluster), FeedCursor::new(Some(0)));
        self.subscribers.push(Subscriber {
            subscriber_id: subscriber_index as u32 + 1,
            gateway,
            is_pinned: false,
            cursor,
        });
        self.timers.schedule_event(cluster.now, Timer::CheckSubscriber(subscriber_index));
    }

    /// The existing subscribers stay at `gateway`.
    pub fn pin_subscribers(&mut self, gateway: NodeId) {
        for subscriber in &mut self.subscribers {
            (subscriber.gateway, subscriber.is_pinned) = (gateway, true);
        }
    }

    pub(crate) fn have_subscribers_reached(&self, revision: Revision) -> bool {
        self.subscribers.iter().all(|subscriber| subscriber.get_position() >= revision)
    }

    pub(super) fn handle_batch(&mut self, cluster: &Cluster, gateway: NodeId, batch: &CommittedBatch) {
        for subscriber in self.subscribers.iter_mut().filter(|subscriber| subscriber.gateway == gateway) {
            subscriber.receive_batch(batch, cluster.now, &mut self.events);
        }
    }

    pub(super) fn check_subscriber(&mut self, cluster: &mut Cluster, subscriber_index: usize) {
        self.timers.schedule_event(cluster.now + CHECK_INTERVAL, Timer::CheckSubscriber(subscriber_index));
        let subscriber = &mut self.subscribers[subscriber_index];
        if subscriber.cursor.deadline_us() <= cluster.now || cluster.random.random_bool(0.1) {
            if !subscriber.is_pinned {
                subscriber.gateway = select_gateway(cluster);
            }
            subscriber.cursor.handle_subscribe(cluster.now);
        }
        self.request_catch_up(cluster, subscriber_index);
    }

    fn request_catch_up(&mut self, cluster: &mut Cluster, subscriber_index: usize) {
        let subscriber = &self.subscribers[subscriber_index];
        let (gateway, after_revision) = (subscriber.gateway, subscriber.get_position());
        if after_revision < cluster.log.get_last_revision() {
            let create_input = |ticket| Input::Read(ticket, ReadRequest::Log { after_revision });
            self.call_gateway(
                cluster,
                Some(gateway),
                Purpose::FeedCatchUp { subscriber_index },
                create_input,
            );
        }
    }

    pub(super) fn handle_catch_up(
        &mut self,
        cluster: &mut Cluster,
        subscriber_index: usize,
        result: Result<ReadResponse, ReadError>,
    ) {
        let subscriber = &mut self.subscribers[subscriber_index];
        let previous_position = subscriber.get_position();
        match result {
            Ok(ReadResponse::Log(batches)) => {
                for batch in &batches {
                    assert!(batch.previous.revision <= subscriber.get_position(), "a log read has a gap");
                    subscriber.receive_batch(batch, cluster.now, &mut self.events);
                }
            }
            Err(ReadError::RevisionExpired { oldest_revision, .. })
                if oldest_revision > previous_position =>
            {
                cluster.count_event("simulated_expired_subscriptions");
                subscriber.cursor = FeedCursor::new(Some(oldest_revision.0));
                let (subscriber_id, after_revision) = (subscriber.subscriber_id, oldest_revision.0);
                self.events.push(Event::Feed(FeedEvent::Subscribe { subscriber_id, after_revision }));
            }
            _ => {}
        }
        if subscriber.get_position() > previous_position {
            self.request_catch_up(cluster, subscriber_index);
        }
    }
}
