//! Decides when old revisions expire: after `revision_retention`, unless a backup or a copy reads them.

use std::collections::BTreeMap;

use folkring_book::{Revision, UnixMillis};
use folkring_role::Context;
use folkring_shard_state::state::ShardState;
use folkring_wire::{Instant, Settings};

const MAX_PIN_COUNT: usize = 64;
/// A pin outlasts this many `shard_wait_timeout`s without a read.
pub const PIN_TIMEOUT_COUNT: u32 = 60;

#[derive(Debug)]
struct Pin {
    created_at: Instant,
    renewed_at: Instant,
}

/// Its clock advances with the log time during recovery, and continues from there at the rate of the monotonic clock.
#[derive(Debug, Default)]
pub struct Retention {
    clock_offset_ms: u64,
    replayed_log_time: UnixMillis,
    next_mark_ms: u64,
    has_backlog: bool,
    pins: BTreeMap<Revision, Pin>,
}

impl Retention {
    pub fn pin_revision(&mut self, context: &Context, state: &ShardState, revision: Revision) {
        if revision >= state.offers.oldest_revision() {
            let new_pin = Pin { created_at: context.now, renewed_at: context.now };
            self.pins.entry(revision).or_insert(new_pin).renewed_at = context.now;
        }
        // Each round of a copy leaves a pin that is no longer read.
        if self.pins.len() > MAX_PIN_COUNT
            && let Some((&unused, _)) = self.pins.iter().min_by_key(|(_, pin)| pin.renewed_at)
        {
            self.pins.remove(&unused);
        }
    }

    /// Call it after each batch that recovery replays.
    pub fn collect_during_replay(&mut self, settings: &Settings, state: &mut ShardState) {
        let previous_time = std::mem::replace(&mut self.replayed_log_time, state.metadata.log_time);
        self.clock_offset_ms += state.metadata.log_time.saturating_sub(previous_time);
        if self.mark_revision(settings, state, self.clock_offset_ms) {
            while collect_garbage(settings, state, self.clock_offset_ms, None) {}
        }
    }

    /// Returns whether a mark was due.
    fn mark_revision(&mut self, settings: &Settings, state: &mut ShardState, clock_ms: u64) -> bool {
        let is_due = clock_ms >= self.next_mark_ms;
        if is_due {
            self.next_mark_ms = clock_ms + settings.shard_tick_ms / 2;
            state.offers.mark_revision(state.revision(), clock_ms);
        }
        is_due
    }

    pub fn poll(
        &mut self,
        context: &mut Context,
        state: &mut ShardState,
        checkpoint_revision: Option<Revision>,
    ) {
        let (settings, now) = (&context.settings, context.now);
        let clock_ms = self.clock_offset_ms + now.0 / 1000;
        if !self.mark_revision(settings, state, clock_ms) && !self.has_backlog {
            return;
        }
        state.offers.free_cleared_slot();
        self.pins.retain(|_, pin| now < pin.renewed_at + settings.shard_wait_timeout() * PIN_TIMEOUT_COUNT);
        let oldest_pin = self.pins.iter().find(|(_, pin)| now < pin.created_at + settings.max_pin());
        let pinned_revision =
            oldest_pin.map(|(&revision, _)| revision).into_iter().chain(checkpoint_revision).min();
        self.has_backlog = collect_garbage(settings, state, clock_ms, pinned_revision);
        // This was the leader's clock time when it logged the id horizon. The log time can be far ahead of it.
        let clock_time = state.metadata.horizons.id_time.saturating_add(settings.id_retention_ms);
        state.metadata.deleted_ids.limit_unrecorded_times(clock_time);
        state.metadata.slots.prune_first_revisions(state.offers.oldest_revision());
        if self.has_backlog {
            context.request_poll(now);
        }
    }
}

fn collect_garbage(
    settings: &Settings,
    state: &mut ShardState,
    clock_ms: u64,
    pinned_revision: Option<Revision>,
) -> bool {
    let cutoff_ms = clock_ms.checked_sub(settings.revision_retention_ms);
    cutoff_ms.is_some_and(|cutoff_ms| state.offers.collect_garbage(cutoff_ms, pinned_revision))
}
