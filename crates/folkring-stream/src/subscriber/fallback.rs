//! Lets a node below relays subscribe to a sequencer while all of those relays are silent.
//!
//! Health reports travel through the log's source. Without this, the loss of one level of relays would silence every
//! machine below it, and the controller replaces nothing while most machines are silent.

use folkring_role::Context;
use folkring_wire::map::LogSource;

use super::Subscriber;

/// A node waits for this many `stream_timeout`s per level of relays above it. The level directly below the failed one
/// then supplies the lower ones again before they turn to the sequencers too.
const TIMEOUT_COUNT_PER_LEVEL: u32 = 4;

impl Subscriber {
    /// The additional alternate source, once it is due.
    pub(super) fn select_fallback_source(&self, context: &Context) -> Option<LogSource> {
        let (map, spec) = (context.map(), context.get_own_spec().filter(|spec| spec.has_fallback_source())?);
        let get_parent = |node_id: &_| map.nodes.get(node_id)?.log_sources.first()?.as_relay();
        let level_count =
            std::iter::successors(get_parent(&context.node_id), get_parent).take(map.nodes.len()).count();
        let delay = context.settings.stream_timeout() * TIMEOUT_COUNT_PER_LEVEL * level_count as u32;
        let follower_count = map.list_nodes(folkring_wire::Role::Sequencer).count().saturating_sub(1);
        // Each rotation over the alternates tries another follower.
        let rank = (context.node_id.0 as usize + self.alternate_index / spec.log_sources.len())
            .checked_rem(follower_count)?;
        (context.now >= self.relay_heard_at + delay).then_some(LogSource::Follower(rank))
    }
}
