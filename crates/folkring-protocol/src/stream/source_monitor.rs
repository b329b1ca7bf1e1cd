//! Finds out whether an alternate relay has the log earlier than a subscriber's source delivers it.
//!
//! The alternate reports its last index, and the monitor measures how long the source takes to deliver that one.

use std::time::Duration;

use crate::route::RouteSelector;
use crate::{Context, Instant, Message, NodeId};

/// Comparisons stop when the log has not grown for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// Each tier needs this many more votes than the one above, so that only the children of a slow relay move.
const VOTES_PER_TIER: u32 = 4;
/// Healthy relays in different zones can be this many entries apart.
const MAX_INDEX_DIFFERENCE: u64 = 2;

#[derive(Default)]
pub(super) struct SourceMonitor {
    selector: RouteSelector,
    /// The relays with which `log_sources` starts in the map with `map_version`.
    relays: Vec<NodeId>,
    map_version: Option<u64>,
    /// The relays between the leader and the subscriber.
    pub(super) depth: u8,
    /// The subscriber's last index, and when it was reached.
    last_advance: (u64, Instant),
    /// What the alternate reported, until the source has delivered it.
    awaited_index: Option<u64>,
    previous_lag_entry_count: u64,
}

impl SourceMonitor {
    /// An index into `log_sources`.
    pub(super) fn get_source_index(&self) -> usize {
        self.selector.get_current_index(&self.relays)
    }

    pub(super) fn handle_reply(
        &mut self,
        context: &Context,
        from: NodeId,
        tag: u64,
        index: u64,
        own_index: u64,
    ) {
        if tag != self.selector.tag() {
            return;
        }
        let lag_entry_count = index.saturating_sub(own_index);
        // A lag that shrinks needs no switch: a relay further up has made one, and is catching up.
        if (1..std::mem::replace(&mut self.previous_lag_entry_count, lag_entry_count))
            .contains(&lag_entry_count)
        {
            self.selector.cancel_probe();
        } else if index + MAX_INDEX_DIFFERENCE >= own_index {
            self.selector.record_arrival(context.now, from);
        }
        self.awaited_index = Some(index);
    }

    /// `own_index` is `None` for a subscriber that must keep its source.
    pub(super) fn poll(&mut self, context: &mut Context, own_index: Option<u64>) {
        self.update_relays(context);
        let Some((own_index, &source)) = own_index.zip(self.relays.get(self.get_source_index())) else {
            return self.selector.cancel_probe();
        };
        if self.awaited_index.take_if(|index| *index <= own_index).is_some() {
            self.selector.record_arrival(context.now, source);
        }
        let vote_count = VOTES_PER_TIER * u32::from(self.depth.max(1));
        self.selector.evaluate_probe(context, &self.relays, vote_count, "stream_slow_source_switches");
        if own_index != self.last_advance.0 {
            self.last_advance = (own_index, context.now);
        }
        if context.now < self.last_advance.1 + IDLE_TIMEOUT
            && let Some([_, alternate]) = self.selector.start_probe(context.now, &self.relays)
        {
            self.awaited_index = None;
            context.send_message(alternate, Message::GetLogIndex { tag: self.selector.tag() });
        }
    }

    fn update_relays(&mut self, context: &Context) {
        if self.map_version.replace(context.map().version) != Some(context.map().version) {
            let sources = context.get_own_spec().into_iter().flat_map(|spec| &spec.log_sources);
            self.relays = sources.map_while(|source| source.as_relay()).collect();
        }
    }
}
