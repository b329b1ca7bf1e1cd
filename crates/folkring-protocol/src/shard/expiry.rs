//! Tells a proxy which offers are due to expire. The certifier decides by the log time, so a wrong clock
//! here only wastes requests.
//!
//! The three replicas act at increasing delays. While the first one works, the others find nothing.

mod rewound;

use folkring_book::{OfferId, UnixMillis};

use self::rewound::RewoundExpiryScan;
use super::state::ShardState;
use crate::{Context, Instant, Message};

/// In `shard_tick`s: the delay between two replicas, and before a replica repeats its notices.
const RETRY_TICK_COUNT: u32 = 3;
/// Notices per `shard_tick` while more offers are due than one holds.
const BACKLOG_NOTICE_COUNT: u32 = 8;

#[derive(Debug, Default)]
pub struct ExpiryNotifier {
    next_check_at: Instant,
    next_retry_at: Instant,
    /// Earlier expiries were reported since the last retry.
    cursor: (UnixMillis, OfferId),
    /// The first offer of the last notice that started at the earliest expiry.
    first_reported: Option<OfferId>,
    target_index: usize,
    rewound_scan: RewoundExpiryScan,
}

impl ExpiryNotifier {
    pub fn poll(&mut self, context: &mut Context, state: &ShardState) {
        self.rewound_scan.poll(context, state);
        if state.offers.list_expiries(Default::default()).next().is_none()
            || !context.is_due(self.next_check_at)
        {
            return;
        }
        let (tick, limit) = (context.settings.shard_tick(), context.settings.shard_step_count);
        if context.now >= self.next_retry_at {
            self.cursor = Default::default();
        }
        let replicas = context.map().shards.get(state.shard_id.index()).map(|shard| shard.replicas);
        let rank = replicas.iter().flatten().position(|&replica| replica == context.node_id).unwrap_or(0);
        let delay_ms = (tick * RETRY_TICK_COUNT * rank as u32).as_millis() as u64;
        let due_time = context.wall_clock.max(state.metadata.log_time).saturating_sub(delay_ms);
        let expiries = state.offers.list_expiries(self.cursor).take_while(|expiry| expiry.0 <= due_time);
        let due: Vec<_> = expiries.take(limit).collect();
        self.next_check_at =
            context.now.round_up(if due.len() == limit { tick / BACKLOG_NOTICE_COUNT } else { tick });
        context.request_poll(self.next_check_at);

        let (Some(&(_, first_id)), Some(&(last_time, last_id))) = (due.first(), due.last()) else { return };
        if std::mem::replace(&mut self.cursor, (last_time, OfferId(last_id.0 + 1))) == Default::default() {
            self.next_retry_at = context.now.round_up(tick) + tick * (RETRY_TICK_COUNT - 1);
            if self.first_reported.replace(first_id) == Some(first_id) {
                context.count_event("shard_expiry_retries");
                self.target_index += 1;
            }
        }
        let targets = context.get_own_spec().map_or(&[][..], |spec| &spec.request_targets);
        if let Some(index) = self.target_index.checked_rem(targets.len()) {
            let offer_ids = due.into_iter().map(|(_, offer_id)| offer_id).collect();
            context.send_message(targets[index], Message::ExpiryDue(offer_ids));
        }
    }
}
