//! Finds the offers that are due although a [`TimeJump`](folkring_wire::map::TimeJump) is unconfirmed, because their terms are
//! newer than it.
//!
//! The index of expiries mixes them with any number of older offers that must stay open, so each step reads a bounded part of it.

use std::collections::BTreeSet;

use folkring_book::OfferId;
use folkring_role::Context;
use folkring_shard_state::state::ShardState;
use folkring_wire::map::{Expiry, ExpiryTimes};

use super::ExpiryKey;

/// A step reads this many times `shard_step_count` offers.
const STEP_FACTOR: usize = 4;

#[derive(Debug, Default)]
pub struct AfterJumpScan {
    /// Where the pass continues.
    cursor: ExpiryKey,
    pub due_keys: BTreeSet<ExpiryKey>,
}

impl AfterJumpScan {
    pub fn run_step(&mut self, context: &Context, state: &ShardState, times: &ExpiryTimes) {
        let Some(jump) = context.map().extension.time_jump else { return *self = Self::default() };
        let is_due = |&(expires_at, offer_id): &ExpiryKey| {
            let offer = state.offers.get_offer(offer_id).map(|record| record.to_state());
            offer.is_some_and(|offer| {
                offer.expires_at == Some(expires_at) && times.classify_offer(&offer) == Expiry::Due
            })
        };
        self.due_keys.retain(is_due);
        let limit = context.settings.shard_step_count * STEP_FACTOR;
        if self.due_keys.len() >= limit {
            return;
        }
        let start = std::mem::take(&mut self.cursor).max((jump.to + 1, OfferId(0)));
        for (index, key) in
            state.offers.list_expiries(start).take_while(|key| key.0 <= times.log_time).enumerate()
        {
            if index == limit {
                self.cursor = key;
                break;
            }
            self.due_keys.extend(Some(key).filter(is_due));
        }
    }
}
