//! Follows a striped log: one inner subscriber per stripe takes the place of this subscriber's own links.
//!
//! Each delivers its stripe's part of every entry, and fails over within the stripe. Any one part names the stripes that
//! have transactions in the entry, and the entry is passed on when their parts have arrived. So a stripe that takes no
//! bodies delays nothing, and the commit that one stripe reports confirms the uncommitted parts of the others.

use std::collections::BTreeMap;

use folkring_role::Context;
use folkring_wire::batch::{CommittedBatch, Control, LogGeneration, Position, merge_feed_blocks};
use folkring_wire::map::{LogSource, ServiceState, StripeId};
use folkring_wire::stripe::merge_transactions;
use folkring_wire::{Instant, Message, NodeId};

use super::{GapPolicy, StreamEvent, Subscriber};

/// After this many `stream_timeout`s without any log server, the subscriber also turns to the sequencers. They have the
/// entries without bodies, and take the health reports without which the controller would replace no log server.
const FALLBACK_TIMEOUT_COUNT: u32 = 4;

#[derive(Default)]
pub(super) struct Stripes {
    pub(super) subscribers: BTreeMap<StripeId, Subscriber>,
    /// The map version from which `subscribers` was derived.
    map_version: Option<u64>,
    /// When any log server last responded.
    heard_at: Instant,
    /// Since when a committed entry has lacked a part.
    blocked_since: Option<Instant>,
    /// The newest generation that a stripe has shown at a gap.
    generation: LogGeneration,
}

impl Stripes {
    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Subscriber> {
        self.subscribers.values_mut()
    }

    /// The consumers of a zone prefer the same log server, which can then merge their reports.
    pub(super) fn get_upstream(&self, context: &Context) -> Option<NodeId> {
        let preferred = context.get_own_spec().and_then(|spec| spec.log_sources.first()?.as_relay());
        let preferred =
            preferred.and_then(|source| self.subscribers.get(&context.map().get_stripe_of(source)?));
        preferred.into_iter().chain(self.subscribers.values()).find_map(|stripe| stripe.get_upstream(context))
    }

    /// Returns the entry of which `part` is a part, or the stripes whose parts are missing.
    fn merge_entry(&self, part: &CommittedBatch) -> Result<CommittedBatch, Vec<StripeId>> {
        let Some(Control::Part(stripe_ids)) = part.control else { return Ok(part.clone()) };
        let find_part = |stripe_id| self.subscribers.get(&stripe_id)?.find_part(part.position);
        let Some(parts) = stripe_ids.iter().map(find_part).collect::<Option<Vec<_>>>() else {
            return Err(stripe_ids.iter().filter(|&stripe_id| find_part(stripe_id).is_none()).collect());
        };
        // A log server whose map lacks this node sends its transactions.
        let transactions = match parts.iter().any(|part| part.has_feed_blocks()) {
            true => merge_feed_blocks(parts),
            false => merge_transactions(parts.iter().map(|part| &part.transactions)),
        };
        Ok(CommittedBatch { transactions, control: None, ..*part })
    }

    fn expect_parts(&mut self, context: &Context, stripe_ids: &[StripeId], index: u64) {
        for (_, stripe) in self.subscribers.iter_mut().filter(|(stripe_id, _)| stripe_ids.contains(stripe_id))
        {
            stripe.expect_index(context, index);
        }
    }
}

/// The methods of an inner subscriber.
impl Subscriber {
    fn get_first_part(&self) -> Option<&CommittedBatch> {
        if let StreamEvent::Batch(part) = self.events.front()? { Some(part) } else { None }
    }

    /// The part at `position`, whether or not this stripe knows that it is committed.
    fn find_part(&self, position: Position) -> Option<&CommittedBatch> {
        self.get_first_part()
            .filter(|part| part.position == position)
            .or_else(|| self.tail.find_batch(position))
    }

    /// Discards everything up to `position`, which is committed.
    fn advance_to(&mut self, position: Position) {
        while self.events.front().is_some_and(|event| match event {
            StreamEvent::Batch(part) => part.position.index <= position.index,
            StreamEvent::Started(start) => start.index <= position.index,
            StreamEvent::Truncated => true,
        }) {
            self.take_event();
        }
        if self.position.is_some_and(|own| own.index < position.index) {
            self.position = Some(position);
            self.tail.remove_committed(position);
        }
    }

    /// Whether this stripe has skipped the entry after `index`.
    fn has_gap_after(&self, index: u64) -> bool {
        match self.events.front() {
            Some(StreamEvent::Batch(part)) => part.previous.index > index,
            // A second `TooOld` can have cleared the position since then.
            Some(StreamEvent::Started(start)) => start.index > index,
            _ => self.get_index() > index,
        }
    }
}

/// The methods of the outer subscriber.
impl Subscriber {
    /// Returns the message unless it is for an inner subscriber.
    pub(super) fn route_to_stripe(
        &mut self,
        context: &mut Context,
        from: NodeId,
        message: Message,
    ) -> Option<Message> {
        let stripe = (matches!(message, Message::FromPublisher(_) | Message::SourceProbed { .. }))
            .then(|| self.stripes.subscribers.get_mut(&context.map().get_stripe_of(from)?));
        let Some(stripe) = stripe.flatten() else { return Some(message) };
        stripe.handle_message(context, from, message);
        self.merge_stripes(context);
        None
    }

    /// Returns whether the stripes replace this subscriber's own links.
    pub(super) fn poll_stripes(&mut self, context: &mut Context) -> bool {
        if self.is_inner {
            return false;
        }
        if self.stripes.map_version.replace(context.map().version) != Some(context.map().version) {
            self.update_stripes(context);
        }
        if self.stripes.subscribers.is_empty() {
            return false;
        }
        self.poll_fetch(context);
        let progress = (self.events.len(), self.stable_revision);
        self.merge_stripes(context);
        if (self.events.len(), self.stable_revision) != progress {
            context.request_poll(context.now);
        }
        self.stripes.iter_mut().for_each(|stripe| stripe.poll(context));
        if self.stripes.get_upstream(context).is_some() {
            self.stripes.heard_at = context.now;
            self.drop_links();
        }
        !context.is_due(self.stripes.heard_at + context.settings.stream_timeout() * FALLBACK_TIMEOUT_COUNT)
    }

    /// An entry can name a stripe only after the map that has opened it, and this subscriber adopts that map first.
    fn update_stripes(&mut self, context: &Context) {
        let (map, node_id) = (context.map(), context.node_id);
        if !map.is_stripe_consumer(node_id) {
            self.stripes.subscribers.clear();
            return self.source_monitor.override_sources(None);
        }
        if self.stripes.subscribers.is_empty() {
            self.stripes.heard_at = context.now;
            self.drop_links();
        }
        self.source_monitor
            .override_sources(Some([LogSource::Follower(node_id.0 as usize), LogSource::Leader].into()));
        let stripes = map.wide().stripes.iter();
        let mut stripe_ids = Vec::from_iter(
            stripes.filter(|(_, spec)| spec.state != ServiceState::Joining).map(|(&id, _)| id),
        );
        // Until a stripe opens, each one publishes the whole log.
        if stripe_ids.is_empty() {
            stripe_ids
                .extend(map.nodes[&node_id].log_sources[0].as_relay().and_then(|id| map.get_stripe_of(id)));
        }
        self.stripes.subscribers.retain(|stripe_id, _| stripe_ids.contains(stripe_id));
        for stripe_id in stripe_ids {
            let last_id = self.allocate_id().rotate_left(u64::BITS / 2);
            let stripe = self.stripes.subscribers.entry(stripe_id).or_insert_with(|| Self {
                slots: self.slots.clone(),
                is_inner: true,
                last_id,
                ..Self::new(context, self.position, None, GapPolicy::Skip)
            });
            let sources = map.list_stripe_sources(node_id, stripe_id).into_iter().map(LogSource::Relay);
            stripe.source_monitor.override_sources(Some(sources.collect()));
        }
    }

    pub(super) fn merge_stripes(&mut self, context: &mut Context) {
        // Parts that stay queued are not acknowledged, which stops their sources at the window.
        let count_bytes =
            |event: &_| if let StreamEvent::Batch(batch) = event { batch.count_bytes() } else { 0 };
        let mut queued_bytes: usize = self.events.iter().map(count_bytes).sum();
        while let Some(position) = self.position.or_else(|| self.start_at_newest_stripe()) {
            self.stripes.iter_mut().for_each(|stripe| stripe.advance_to(position));
            if queued_bytes >= context.settings.stream_window_bytes / 2 {
                break;
            }
            let subscribers = self.stripes.subscribers.values();
            let mut parts = subscribers.filter_map(Self::get_first_part);
            let Some(part) = parts.find(|part| part.previous.index == position.index) else {
                self.stripes.blocked_since = None;
                self.merge_tails(context, position);
                let is_at_position = |stripe: &Self| {
                    stripe.position == Some(position) && stripe.get_upstream(context).is_some()
                };
                let subscribers = &self.stripes.subscribers;
                if subscribers.values().any(|stripe| stripe.has_gap_after(position.index))
                    && !subscribers.values().any(is_at_position)
                {
                    self.bridge_gap(context);
                }
                break;
            };
            let merged = self.tail.find_batch(part.position).cloned();
            match merged.map_or_else(|| self.stripes.merge_entry(part), Ok) {
                Ok(batch) => {
                    self.stripes.blocked_since = None;
                    queued_bytes += batch.count_bytes();
                    if self.accept_batches(context, vec![batch]) == position.index {
                        return;
                    }
                }
                Err(stripe_ids) => {
                    self.wait_for_parts(context, position.index, &stripe_ids);
                    break;
                }
            }
        }
        let Some(position) = self.position else { return };
        // A relay would send the stable revision of an entry's first part to all of its subscribers, just before the entry.
        let is_entry_imminent = self
            .stripes
            .blocked_since
            .is_some_and(|time| !context.is_due(time + context.get_gather_timeout()));
        for stripe in self.stripes.subscribers.values() {
            // One generation has only one log.
            if LogGeneration::from_index(stripe.get_index()) == LogGeneration::from_index(position.index)
                && !is_entry_imminent
            {
                self.stable_revision =
                    self.stable_revision.max(stripe.stable_revision.min(position.revision));
            }
            if stripe.position == Some(position) {
                self.current_at = self.current_at.max(stripe.current_at);
            }
        }
    }

    /// The other stripes subscribe at the same position, rather than each at its own end.
    fn start_at_newest_stripe(&mut self) -> Option<Position> {
        let positions = self.stripes.subscribers.values().filter_map(|stripe| stripe.position);
        let Some(start) = positions.max_by_key(|position| position.index) else {
            // Nothing would take these events, and a stripe subscribes again only without any.
            self.stripes.iter_mut().for_each(|stripe| stripe.events.clear());
            return None;
        };
        for stripe in self.stripes.iter_mut().filter(|stripe| stripe.position.is_none()) {
            stripe.restart_with_slots(Some(start), stripe.slots.clone());
        }
        self.position = Some(start);
        self.tail.clear_batches();
        self.events.push_back(StreamEvent::Started(start));
        self.position
    }

    /// The committed entry after `index` lacks the parts of `stripe_ids`.
    fn wait_for_parts(&mut self, context: &mut Context, index: u64, stripe_ids: &[StripeId]) {
        self.stripes.expect_parts(context, stripe_ids, index + 1);
        let blocked_since = *self.stripes.blocked_since.get_or_insert(context.now);
        let stripes = || stripe_ids.iter().map(|stripe_id| self.stripes.subscribers.get(stripe_id));
        if stripes().any(|stripe| stripe.is_none_or(|stripe| stripe.has_gap_after(index))) {
            self.bridge_gap(context);
        } else if stripes().flatten().any(|stripe| stripe.get_upstream(context).is_none())
            && context.is_due(blocked_since + context.settings.stream_timeout())
        {
            // A log server of any stripe can build the entry, if the proxy still has the body.
            self.fetch_next_entries(context);
        }
    }

    fn bridge_gap(&mut self, context: &mut Context) {
        self.current_at = None;
        let newest_index = self.stripes.subscribers.values().map(Self::get_index).max().unwrap_or(0);
        let generation = LogGeneration::from_index(newest_index);
        if generation > self.stripes.generation {
            // The fetches of a lost body have gone unanswered, and their timeout has grown to many seconds.
            (self.stripes.generation, self.fetch, self.fetch_attempts) =
                (generation, None, Default::default());
        }
        match self.gap_policy {
            GapPolicy::Fetch => self.fetch_next_entries(context),
            GapPolicy::Skip => {
                context.count_event("stream_stripe_gaps_skipped");
                self.position = None;
                context.request_poll(context.now);
            }
        }
    }

    fn fetch_next_entries(&mut self, context: &mut Context) {
        if self.fetch.is_none() && self.events.is_empty() {
            self.send_fetch(context, 0, false);
        }
    }

    /// The tails of the stripes at `end` continue the committed log, and those of one term never conflict.
    fn merge_tails(&mut self, context: &Context, end: Position) {
        let subscribers = self.stripes.subscribers.values();
        let tails = Vec::from_iter(
            subscribers.filter(|stripe| stripe.position == Some(end)).map(|stripe| &stripe.tail),
        );
        for tail in &tails {
            if tail.terms().last_index > self.tail.terms().last_index {
                self.tail.update_terms(tail.terms().clone());
            }
        }
        let term = self.tail.terms().get_last_term();
        let tails = tails.into_iter().filter(|tail| tail.terms().get_last_term() == term);
        let Some(longest) = tails.max_by_key(|tail| tail.batches().len()) else { return };
        for part in longest.batches().iter().skip(self.tail.batches().len()) {
            match self.stripes.merge_entry(part) {
                Ok(batch) => self.tail.append_batch(end, batch),
                Err(stripe_ids) => {
                    let index = part.position.index;
                    return self.stripes.expect_parts(context, &stripe_ids, index);
                }
            }
        }
    }
}
