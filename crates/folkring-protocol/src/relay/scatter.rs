//! Splits a validation round among a relay's children, and returns their replies in one message.
//!
//! When a `StorageGroup` relay fails, its counterparts in the other zones receive half as many rounds again. They then
//! forward several rounds at once, which share a write to each child. See `journal/log-distribution.md`.

use std::collections::BTreeMap;

use crate::map::RelayTier;
use crate::validation::{BatchName, ValidationPart, ValidationReply};
use crate::{Context, Instant, Message, NodeId, Role};

/// Messages to children for the proxies of other zones. A failed relay causes six per tick, a failed machine two.
const MAX_FOREIGN_MESSAGES_PER_INTERVAL: u32 = 5;
/// They are counted over this many ticks.
const PERIOD_INTERVAL_COUNT: u32 = 8;
/// Above that limit, a round waits for others for half a tick divided by this.
const DELAY_DIVISOR: u32 = 8;

pub(crate) type PartsByHop = BTreeMap<NodeId, Vec<ValidationPart>>;

pub(crate) fn group_parts(context: &Context, parts: Vec<ValidationPart>) -> PartsByHop {
    let mut parts_by_hop = PartsByHop::new();
    for part in parts {
        parts_by_hop
            .entry(context.map().get_validation_hop(context.node_id, part.replica))
            .or_default()
            .push(part);
    }
    parts_by_hop
}

pub(crate) fn send_parts(context: &mut Context, round: BatchName, parts_by_hop: PartsByHop) {
    for (hop, parts) in parts_by_hop {
        context.send_message(hop, Message::Validate { round, parts });
    }
}

struct Gather {
    requester: NodeId,
    missing_count: usize,
    replies: Vec<ValidationReply>,
    /// When `replies` is sent even though some are missing.
    flush_at: Instant,
    expires_at: Instant,
}

#[derive(Default)]
pub(super) struct ValidationScatter {
    gathers: BTreeMap<BatchName, Gather>,
    unsent_rounds: Vec<(BatchName, Vec<ValidationPart>)>,
    send_at: Option<Instant>,
    period_end: Instant,
    foreign_message_count: u32,
    /// The previous period exceeded `MAX_FOREIGN_MESSAGES_PER_INTERVAL`.
    is_paced: bool,
}

impl ValidationScatter {
    pub(super) fn forward_parts(
        &mut self,
        context: &mut Context,
        from: NodeId,
        round: BatchName,
        parts: Vec<ValidationPart>,
    ) {
        let gather = self.gathers.entry(round).or_insert(Gather {
            requester: from,
            missing_count: 0,
            replies: Vec::new(),
            flush_at: Instant::NEVER,
            expires_at: context.now + context.settings.validation_timeout(),
        });
        gather.missing_count += parts.len();
        if self.is_paced {
            self.send_at.get_or_insert(context.now + context.get_gather_timeout() / DELAY_DIVISOR);
            self.unsent_rounds.push((round, parts))
        } else {
            self.send_round(context, round, parts)
        }
    }

    fn send_round(&mut self, context: &mut Context, round: BatchName, parts: Vec<ValidationPart>) {
        let parts_by_hop = group_parts(context, parts);
        let message_count = parts_by_hop.len();
        send_parts(context, round, parts_by_hop);
        if context.get_own_spec().is_none_or(|spec| spec.role != Role::Relay(RelayTier::StorageGroup)) {
            return;
        }
        if context.now >= self.period_end {
            self.period_end = context.now + context.get_tick_length() * PERIOD_INTERVAL_COUNT;
            self.is_paced = std::mem::take(&mut self.foreign_message_count)
                > MAX_FOREIGN_MESSAGES_PER_INTERVAL * PERIOD_INTERVAL_COUNT;
            if self.is_paced {
                context.count_event("relay_paced_periods");
            }
        }
        if context.map().get_zone(round.proxy) != context.map().get_zone(context.node_id) {
            self.foreign_message_count += message_count as u32;
        }
    }

    pub(super) fn add_replies(&mut self, context: &Context, round: BatchName, replies: Vec<ValidationReply>) {
        let Some(gather) = self.gathers.get_mut(&round) else { return };
        gather.missing_count = gather.missing_count.saturating_sub(replies.len());
        gather.replies.extend(replies);
        gather.flush_at = gather.flush_at.min(context.now + context.get_gather_timeout());
    }

    pub(super) fn poll(&mut self, context: &mut Context) {
        if self.send_at.take_if(|time| context.is_due(*time)).is_some() {
            for (round, parts) in std::mem::take(&mut self.unsent_rounds) {
                self.send_round(context, round, parts);
            }
        }
        self.gathers.retain(|&round, gather| {
            if gather.missing_count == 0 || context.is_due(gather.flush_at) {
                gather.flush_at = Instant::NEVER;
                let replies = std::mem::take(&mut gather.replies);
                context.send_message(gather.requester, Message::Validated { round, replies });
            }
            gather.missing_count > 0 && context.now < gather.expires_at
        });
    }
}
