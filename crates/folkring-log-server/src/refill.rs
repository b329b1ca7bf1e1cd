//! Refills a disk that may be old or empty, which a log server cannot tell.
//!
//! The server compares every retained entry with its disk, and copies the bodies of its stripe that it lacks. The stream
//! shows the entries after its start, and it reads the earlier ones from a sequencer.
//!
//! An earlier process may also have confirmed a body that is not ordered yet. So the server reads the commit index
//! linearizably, and is healthy only once it has compared every entry that can name a body from before that index.

use std::time::Duration;

use folkring_role::{Context, Pacer};
use folkring_wire::batch::CommittedBatch;
use folkring_wire::certification::VerdictBatch;
use folkring_wire::map::ServiceState;
use folkring_wire::order::{Order, OrderedBody};
use folkring_wire::stream::{FetchReply, FetchRequest};
use folkring_wire::validation::BatchName;
use folkring_wire::{Instant, Message, Role};

use crate::LogServer;
use crate::retention::Bounds;

/// At most this much is requested from the peers at a time.
const MAX_REQUESTED_BYTES: u64 = 4 << 20;

/// What is known about the bodies that earlier processes have confirmed.
#[derive(Clone, Copy, Default, PartialEq)]
enum EarlierBodies {
    #[default]
    Unknown,
    /// Their `base_index` is below `horizon`, and no entry after `last_index` names any.
    Bounded(Bounds),
}

#[derive(Default)]
pub(crate) struct Refill {
    earlier_bodies: EarlierBodies,
    read_count: u64,
    read_pacer: Pacer,
    /// The entries up to this index have been compared with the disk.
    index: u64,
    /// The stream shows the entries after this index.
    end_index: u64,
    /// In log order, each with the index of its entry.
    missing_bodies: Vec<(u64, OrderedBody)>,
    /// The replies that made no progress, or never came. It selects the sequencer.
    failure_count: usize,
    is_awaiting_reply: bool,
    next_request_at: Instant,
}

impl Refill {
    pub fn new(is_first_start: bool) -> Self {
        let earlier_bodies =
            if is_first_start { EarlierBodies::Bounded(Bounds::default()) } else { EarlierBodies::Unknown };
        Self { earlier_bodies, ..Self::default() }
    }

    /// `stream_index` is the last entry of the stream that was compared.
    pub fn is_complete(&self, stream_index: u64) -> bool {
        matches!(self.earlier_bodies, EarlierBodies::Bounded(earlier) if earlier.last_index <= stream_index)
            && self.index >= self.end_index
            && self.missing_bodies.is_empty()
    }

    pub fn handle_commit_index(&mut self, context: &Context, reply: &VerdictBatch) {
        if self.earlier_bodies == EarlierBodies::Unknown && reply.name.incarnation == context.incarnation {
            // The read has committed an entry of its own, so `commit_index` exceeds every earlier `base_index`.
            self.earlier_bodies =
                EarlierBodies::Bounded(Bounds { horizon: reply.commit_index, last_index: u64::MAX });
        }
    }

    /// The lowest `last_index` counts, because that of a deposed leader can be far beyond the end of its successor's log.
    pub fn record_bounds(&mut self, bounds: Bounds) {
        if let EarlierBodies::Bounded(earlier) = &mut self.earlier_bodies
            && earlier.horizon <= bounds.horizon
        {
            earlier.last_index = earlier.last_index.min(bounds.last_index);
        }
    }

    fn count_missing_bytes(&self) -> u64 {
        self.missing_bodies.iter().map(|(_, ordered)| u64::from(ordered.name.byte_count)).sum()
    }
}

impl LogServer {
    /// The stream continues after `index`, and the map is at least as new as that entry.
    pub(crate) fn extend_refill(&mut self, context: &Context, index: u64) {
        self.refill.end_index = index;
        let stripe = context.map().wide().stripes.get(&self.stripe_id);
        if stripe.is_some_and(|stripe| stripe.state == ServiceState::Joining) {
            self.refill.index = index;
        }
    }

    /// Call it with each committed entry.
    pub(crate) fn compare_with_disk(&mut self, entry: &CommittedBatch) {
        let bodies = Order::decode(&entry.transactions).unwrap_or_default().bodies.into_iter();
        let missing = bodies.filter(|ordered| {
            ordered.stripe_id == self.stripe_id
                && !self.store.is_synced(&ordered.name)
                && !self.store.is_syncing(&ordered.name)
        });
        self.refill.missing_bodies.extend(missing.map(|ordered| (entry.position.index, ordered)));
    }

    pub(crate) fn handle_orders(&mut self, context: &Context, reply: FetchReply) {
        let FetchReply::Batches(entries) = reply else { return };
        let (previous_index, previous_bytes) = (self.refill.index, self.refill.count_missing_bytes());
        for entry in &entries {
            if entry.previous.index == self.refill.index {
                self.compare_with_disk(entry);
                self.refill.index = entry.position.index;
            }
        }
        if self.refill.index > previous_index {
            let byte_count = self.refill.count_missing_bytes() - previous_bytes;
            let pause_s = byte_count as f64 / context.settings.catch_up_bytes_per_s as f64;
            self.refill.next_request_at = context.now + Duration::from_secs_f64(pause_s);
            self.refill.is_awaiting_reply = false;
        }
    }

    pub(crate) fn poll_refill(&mut self, context: &mut Context) {
        self.read_commit_index(context);
        self.copy_missing_bodies(context);
        let refill = &mut self.refill;
        refill.index = refill.index.max(self.retention.first_index());
        if refill.index < refill.end_index
            && refill.count_missing_bytes() < MAX_REQUESTED_BYTES
            && context.is_due(refill.next_request_at)
        {
            refill.failure_count += usize::from(std::mem::replace(&mut refill.is_awaiting_reply, true));
            let mut sequencers = Vec::from_iter(context.map().list_nodes(Role::Sequencer));
            let count = sequencers.len();
            sequencers.rotate_left(context.node_id.0 as usize % count);
            sequencers.sort_by_key(|&sequencer| Some(sequencer) == self.leader.leader());
            let request = FetchRequest::Orders { after_index: refill.index };
            context.send_message(
                sequencers[refill.failure_count % count],
                Message::FetchLog { tag: 0, request },
            );
            refill.next_request_at = context.now + context.settings.stream_timeout();
            context.request_poll(refill.next_request_at);
        }
    }

    /// A batch without candidates is a linearizable read.
    fn read_commit_index(&mut self, context: &mut Context) {
        if self.refill.earlier_bodies == EarlierBodies::Unknown
            && let Some(leader) = self.leader.leader()
            && self.refill.read_pacer.poll_periodic(context, context.settings.stream_timeout())
        {
            self.refill.read_count += 1;
            let (proxy, incarnation) = (context.node_id, context.incarnation);
            let message = Message::Certify {
                name: BatchName { proxy, incarnation, sequence: self.refill.read_count },
                term: self.leader.term(),
                tick: Default::default(),
                map_version: context.map().version,
                positions: Vec::new(),
                demand: Default::default(),
                candidates: Default::default(),
            };
            context.send_message(leader, message);
        }
    }

    fn copy_missing_bodies(&mut self, context: &mut Context) {
        let Self { refill, store, fetcher, retention, relay, .. } = self;
        let (mut requested_bytes, stable_revision) = (0, relay.subscriber.stable_revision());
        refill.missing_bodies.retain(|(index, ordered)| {
            let name = ordered.name;
            let is_missing = *index > retention.first_index()
                && !store.is_synced(&name)
                && !fetcher.is_gone(context, ordered, stable_revision);
            if is_missing
                && !store.is_syncing(&name)
                && !store.is_disk_full()
                && requested_bytes < MAX_REQUESTED_BYTES
            {
                requested_bytes += u64::from(name.byte_count);
                if let Some(body) =
                    store.get_cached_body(&name).or_else(|| fetcher.request_body(context, ordered))
                {
                    context.count_event("log_server_refilled_bodies");
                    store.add_body(context, name, body);
                }
            }
            is_missing
        });
    }
}
