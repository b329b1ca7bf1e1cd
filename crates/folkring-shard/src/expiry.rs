//! Tells a proxy which offers are due to expire. The certifier decides by the log time, and a notice of an offer that
//! is not due would hold up the others, so this module never reads the wall clock.
//!
//! Millions of offers can be due at one instant. They are already unfillable, so their status may change slowly:
//!
//! - The rate of notices is bounded, and so is the number of reported offers that are still open. The log that closes
//!   them is the acknowledgement, so the rate falls once that takes longer than a `shard_tick`.
//! - A notice takes offers from both ends of those that are due, so an offer that expires before or after such an
//!   instant does not wait behind it.
//! - One replica sends. Another one does so only after the earliest due offer has stayed open for a while.

mod after_jump;

use std::collections::VecDeque;

use folkring_book::{OfferId, UnixMillis};
use folkring_role::Context;
use folkring_shard_state::state::ShardState;
use folkring_wire::map::ExpiryTimes;
use folkring_wire::status::EARLIEST_EXPIRY_GAUGE;
use folkring_wire::{Instant, Message};
use rustc_hash::FxHashSet;

use self::after_jump::AfterJumpScan;

/// In `shard_tick`s: the delay between two replicas, and before a replica repeats a notice.
const RETRY_TICK_COUNT: u32 = 3;
/// After this many `shard_tick`s, a replica that has taken over checks whether an earlier one sends again.
const TAKEOVER_TICK_COUNT: u32 = 20;
/// Notices per `shard_tick` while more offers are due than one holds.
const BACKLOG_NOTICE_COUNT: u32 = 8;
/// The shards divide this rate. Each adds the rate at which its offers receive an `expires_at`, so a steady load
/// forms no backlog.
const CLUSTER_OFFERS_PER_S: usize = 32_000;
const MIN_SHARD_OFFERS_PER_S: usize = 4_000;
const MAX_NOTICE_OFFER_COUNT: usize = 512;
const MAX_OUTSTANDING_OFFER_COUNT: usize = 8 * MAX_NOTICE_OFFER_COUNT;
/// After a timeout all three replicas repeat their notices, which must not add to the load that caused it.
const STALLED_WINDOW_DIVISOR: usize = 8;

type ExpiryKey = (UnixMillis, OfferId);

#[derive(Debug, Default)]
pub struct ExpiryNotifier {
    next_check_at: Instant,
    /// The index of the last applied entry, and when it was first seen. An idle log has few entries, so the log time is
    /// extrapolated from then on.
    last_entry: (u64, Instant),
    /// The earliest due offer, and the time at which this replica takes over if it is still open.
    watched: Option<(ExpiryKey, Instant)>,
    sends_until: Instant,
    rate_limiter: RateLimiter,
    /// Reported offers, oldest first, with the time after which each is reported again.
    outstanding: VecDeque<(ExpiryKey, Instant)>,
    outstanding_expiries: FxHashSet<ExpiryKey>,
    /// No reported offer has closed since the last timeout.
    is_stalled: bool,
    target_index: usize,
    after_jump_scan: AfterJumpScan,
}

/// A token bucket of offers.
#[derive(Debug, Default)]
struct RateLimiter {
    available_count: usize,
    refilled_at: Instant,
    expiry_insert_count: u64,
    /// The offers that received an `expires_at` in about the last `RETRY_TICK_COUNT` ticks.
    recent_insert_count: f64,
    /// The most reported offers that may still be open.
    window_count: usize,
}

impl RateLimiter {
    fn refill_tokens(&mut self, context: &Context, state: &ShardState) {
        let rate = (CLUSTER_OFFERS_PER_S / context.map().shards.len().max(1)).max(MIN_SHARD_OFFERS_PER_S);
        let elapsed = context.now.duration_since(std::mem::replace(&mut self.refilled_at, context.now));
        let insert_count = state.offers.expiry_insert_count();
        let new_count =
            insert_count.saturating_sub(std::mem::replace(&mut self.expiry_insert_count, insert_count));
        // All shards begin a mass expiry at the same instant, so each stores the tokens of at most one check.
        let (elapsed_s, tick_s) = (elapsed.as_secs_f64(), context.settings.shard_tick().as_secs_f64());
        let stored_count = (self.available_count as f64 + elapsed_s * rate as f64).min(tick_s * rate as f64);
        let new_count = new_count as f64 * (tick_s / elapsed_s).min(1.0);
        self.available_count = (stored_count + new_count) as usize;
        let decay = (1.0 - elapsed_s / tick_s / f64::from(RETRY_TICK_COUNT)).max(0.0);
        self.recent_insert_count = self.recent_insert_count * decay + new_count;
        self.window_count =
            ((tick_s * rate as f64 + self.recent_insert_count) as usize).min(MAX_OUTSTANDING_OFFER_COUNT);
    }
}

/// The start of the `tick_count`th `shard_tick` from now.
fn find_tick_start(context: &Context, tick_count: u32) -> Instant {
    let tick = context.settings.shard_tick();
    tick_count.checked_sub(1).map_or(context.now, |count| context.now.round_up(tick) + tick * count)
}

/// Omits the slots that are being copied here. The leader refuses a whole notice if the owner of one offer has no majority.
fn list_owned_expiries<'a>(
    state: &'a ShardState,
    due_time: UnixMillis,
    scan: &'a AfterJumpScan,
) -> impl DoubleEndedIterator<Item = ExpiryKey> + 'a {
    let keys = state.offers.list_due_expiries(due_time).chain(scan.due_keys.iter().copied());
    keys.filter(|expiry| state.slots().owned.contains(expiry.1.slot()))
}

impl ExpiryNotifier {
    pub fn poll(&mut self, context: &mut Context, state: &ShardState) {
        if self.last_entry.0 != state.position().index {
            self.last_entry = (state.position().index, context.now);
        }
        let earliest = state.offers.list_expiries(Default::default()).next();
        context
            .set_gauge(EARLIEST_EXPIRY_GAUGE, earliest.map_or(0, |(expires_at, _)| expires_at / 1_000 + 1));
        if earliest.is_none() || !context.is_due(self.next_check_at) {
            return;
        }
        let log_time =
            state.metadata.log_time + context.now.duration_since(self.last_entry.1).as_millis() as u64;
        let times = ExpiryTimes::new(log_time, context.map().extension.time_jump);
        self.after_jump_scan.run_step(context, state, &times);
        let due_time = times.confirmed_time;
        let earliest_due = list_owned_expiries(state, due_time, &self.after_jump_scan).next();
        let has_backlog =
            self.update_sender(context, earliest_due) && self.send_notice(context, state, due_time);
        let interval = context.settings.shard_tick() / if has_backlog { BACKLOG_NOTICE_COUNT } else { 1 };
        self.next_check_at = context.now.round_up(interval);
        context.request_poll(self.next_check_at);
    }

    /// Returns whether this replica should send notices now.
    fn update_sender(&mut self, context: &Context, earliest_due: Option<ExpiryKey>) -> bool {
        let Some(earliest_due) = earliest_due else { return false };
        let mut shards = context.map().shards.iter();
        let rank =
            shards.find_map(|shard| shard.replicas.iter().position(|&id| id == context.node_id)).unwrap_or(0);
        self.watched.take_if(|(expiry, _)| *expiry != earliest_due);
        let takeover_at = find_tick_start(context, RETRY_TICK_COUNT * rank as u32);
        if context.now >= self.watched.get_or_insert((earliest_due, takeover_at)).1 {
            self.sends_until = find_tick_start(context, TAKEOVER_TICK_COUNT);
        }
        context.now < self.sends_until
    }

    /// Returns whether due offers remain unreported.
    fn send_notice(&mut self, context: &mut Context, state: &ShardState, due_time: UnixMillis) -> bool {
        self.update_outstanding(context, state);
        self.rate_limiter.refill_tokens(context, state);
        let window =
            self.rate_limiter.window_count.div_ceil(if self.is_stalled { STALLED_WINDOW_DIVISOR } else { 1 });
        let limit = (window.saturating_sub(self.outstanding.len()))
            .min(self.rate_limiter.available_count)
            .min(MAX_NOTICE_OFFER_COUNT.min(context.settings.shard_step_count));
        let (mut due, mut offer_ids) =
            (list_owned_expiries(state, due_time, &self.after_jump_scan), Vec::new());
        let retry_at = find_tick_start(context, RETRY_TICK_COUNT);
        while offer_ids.len() < limit {
            let is_unreported = |expiry: &ExpiryKey| self.outstanding_expiries.insert(*expiry);
            let next = if offer_ids.len() < limit.div_ceil(2) {
                due.find(is_unreported)
            } else {
                due.rfind(is_unreported)
            };
            let Some(expiry) = next else { break };
            self.outstanding.push_back((expiry, retry_at));
            offer_ids.push(expiry.1);
        }
        let offer_count = offer_ids.len();
        self.rate_limiter.available_count -= offer_count;
        let targets = context.get_own_spec().map_or(&[][..], |spec| &spec.request_targets);
        if let Some(index) = self.target_index.checked_rem(targets.len()).filter(|_| offer_count > 0) {
            context.send_message(targets[index], Message::ExpiryDue(offer_ids));
            context.add_to_counter("shard_reported_expiries", offer_count as u64);
        }
        offer_count == limit
    }

    /// Removes the offers that have closed. After a timeout it removes all, and selects the next proxy.
    fn update_outstanding(&mut self, context: &mut Context, state: &ShardState) {
        let is_open = |expiry: ExpiryKey| state.offers.list_expiries(expiry).next() == Some(expiry);
        while let Some((expiry, _)) = self.outstanding.pop_front_if(|(expiry, _)| !is_open(*expiry)) {
            self.outstanding_expiries.remove(&expiry);
            self.is_stalled = false;
        }
        if self.outstanding.front().is_some_and(|&(_, retry_at)| context.now >= retry_at) {
            context.count_event("shard_expiry_retries");
            self.outstanding.clear();
            self.outstanding_expiries.clear();
            (self.is_stalled, self.target_index) = (true, self.target_index + 1);
        }
    }
}
