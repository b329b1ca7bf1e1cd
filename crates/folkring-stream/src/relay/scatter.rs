//! Splits a validation round among a relay's children, and returns their replies in one message.

use std::collections::BTreeMap;

use folkring_role::Context;
use folkring_wire::validation::{BatchName, ValidationPart, ValidationReply};
use folkring_wire::{Instant, Message, NodeId};

pub(crate) type PartsByHop = BTreeMap<NodeId, Vec<ValidationPart>>;

pub fn group_parts(context: &Context, parts: Vec<ValidationPart>) -> PartsByHop {
    let mut parts_by_hop = PartsByHop::new();
    for part in parts {
        parts_by_hop
            .entry(context.map().get_validation_hop(context.node_id, part.replica))
            .or_default()
            .push(part);
    }
    parts_by_hop
}

pub fn send_parts(context: &mut Context, round: BatchName, parts_by_hop: PartsByHop) {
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
        send_parts(context, round, group_parts(context, parts));
    }

    pub(super) fn add_replies(&mut self, context: &Context, round: BatchName, replies: Vec<ValidationReply>) {
        let Some(gather) = self.gathers.get_mut(&round) else { return };
        gather.missing_count = gather.missing_count.saturating_sub(replies.len());
        gather.replies.extend(replies);
        gather.flush_at = gather.flush_at.min(context.now + context.get_gather_timeout());
    }

    pub(super) fn poll(&mut self, context: &mut Context) {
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
