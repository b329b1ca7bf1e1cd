//! The `bulk_edit` and `bulk_cancel` events: additional operations on the offers of the largest owners.

use std::collections::VecDeque;

use folkring_checker::event::Operation;

use super::Context;
use super::dispatcher::Dispatcher;
use super::market::{GoodsPair, OfferTemplate, count_top_owners};
use super::replica::{OfferEntry, Replica};
use super::traders::TraderRequest;
use crate::measurements::Series;
use crate::schedule::ScheduledEvent;
use crate::workload::{EventKind, Random};

/// The replica is scanned for targets over this time before the event, so that no step is long.
const SCAN_DURATION_US: u64 = 1_000_000;
const REPOST_DURATION_US: u64 = 30_000_000;

pub(crate) struct BulkChange {
    event: ScheduledEvent,
    random: Random,
    scanned_pair_count: usize,
    candidates: Vec<OfferEntry>,
    /// Scheduled times and offers, in time order.
    changes: VecDeque<(u64, OfferEntry)>,
    reposts: VecDeque<(u64, OfferEntry)>,
}

impl BulkChange {
    pub fn new(event: ScheduledEvent, random: Random) -> Self {
        Self {
            event,
            random,
            scanned_pair_count: 0,
            candidates: Vec::new(),
            changes: VecDeque::new(),
            reposts: VecDeque::new(),
        }
    }

    /// The number of offers that were cancelled and are not yet posted again.
    pub fn count_pending_reposts(&self) -> usize {
        self.reposts.len().saturating_sub(self.changes.len())
    }

    pub fn advance_time(
        &mut self,
        now_us: u64,
        context: &Context,
        replica: &Replica,
        dispatcher: &mut Dispatcher,
    ) {
        let market = &context.market;
        if self.scanned_pair_count < market.count_pairs()
            && now_us + SCAN_DURATION_US > self.event.time_us.start
        {
            self.scan_replica(now_us, context, replica);
        }
        while let Some((scheduled_us, entry)) = self.changes.pop_front_if(|change| change.0 <= now_us) {
            let request = match self.event.kind {
                EventKind::BulkEdit => TraderRequest::new_edit(market, entry, None, &mut self.random),
                _ => TraderRequest::new_cancel(entry, Series::Cancel),
            };
            request.release_at(scheduled_us, dispatcher);
        }
        while let Some((scheduled_us, entry)) = self.reposts.pop_front_if(|repost| repost.0 <= now_us) {
            let template = OfferTemplate {
                member_id: entry.member_id,
                pair: entry.pair,
                total_lots: entry.remaining_lots,
                hot_rank: None,
            };
            let post = Operation::Post(market.draw_terms(template, &mut self.random));
            TraderRequest::new(post, Series::Post).release_at(scheduled_us, dispatcher);
        }
    }

    fn scan_replica(&mut self, now_us: u64, context: &Context, replica: &Replica) {
        let (time_us, fraction) = (self.event.time_us.clone(), self.event.fraction);
        let pair_count = context.market.count_pairs();
        let remaining_share = time_us.start.saturating_sub(now_us) as f64 / SCAN_DURATION_US as f64;
        let end_index = pair_count - (pair_count as f64 * remaining_share) as usize;
        // The margin covers the sampling error of the estimate; the surplus is dropped after sorting.
        let max_member_id = count_top_owners(&context.workload, fraction * 1.25);
        for index in std::mem::replace(&mut self.scanned_pair_count, end_index)..end_index {
            let entries = replica.get_offers(GoodsPair(index as u32));
            self.candidates.extend(entries.iter().filter(|entry| entry.member_id <= max_member_id));
        }
        if end_index < pair_count {
            return;
        }
        let mut targets = std::mem::take(&mut self.candidates);
        targets.sort_unstable_by_key(|entry| entry.member_id);
        targets.truncate(
            (context.workload.book.offer_count as f64 * fraction / context.worker_count as f64) as usize,
        );
        let spread_targets = |duration_us: u64, start_us: u64| {
            let times_us = (0..).map(|index| start_us + duration_us * index / targets.len().max(1) as u64);
            times_us.zip(targets.iter().copied()).collect()
        };
        self.changes = spread_targets(time_us.end - time_us.start, time_us.start);
        if self.event.kind == EventKind::BulkCancel {
            self.reposts = spread_targets(REPOST_DURATION_US, time_us.end);
        }
    }
}
