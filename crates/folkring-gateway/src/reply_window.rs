//! Bounds the bytes of the replies that one shard owes this gateway.
//!
//! A reply can be thousands of times as large as its query, and a link fails when its sender has queued 32 MiB. So a
//! query reserves the largest size of its reply, and waits here while the shard's window is full.
//!
//! Only a shard knows whether a query needs the archive, which can be slow. It reads the archive only for the queries in
//! one of its two windows, so they cannot block those in the other.

use std::collections::BTreeMap;

use folkring_book::Revision;
use folkring_book::limits::MAX_WANT_COUNT;
use folkring_wire::query::{MAX_REPLY_WANT_COUNT, ScanTable, ShardQuery};
use folkring_wire::{Settings, ShardId};

/// Upper bounds of encoded sizes. A record is a fill, or an offer without its wants.
const WANT_BYTES: usize = 24;
const RECORD_BYTES: usize = 256;
const RECEIPT_BYTES: usize = 1024;

/// Returns an upper bound of the size of the reply to `query`.
pub(crate) fn estimate_reply_bytes(query: &ShardQuery, settings: &Settings) -> usize {
    let measure_offers = |offer_count: usize, max_want_count: usize| {
        offer_count * RECORD_BYTES + max_want_count.min(offer_count * MAX_WANT_COUNT) * WANT_BYTES
    };
    let count_items = |limit: u32| (limit as usize).clamp(1, settings.shard_step_count);
    match query {
        ShardQuery::Offers(offer_ids) => measure_offers(offer_ids.len(), MAX_REPLY_WANT_COUNT),
        ShardQuery::OffersWithoutWants(offer_ids) => measure_offers(offer_ids.len(), 0),
        ShardQuery::Scan(scan)
            if matches!(scan.table, ScanTable::Fills { .. } | ScanTable::MemberFills(_)) =>
        {
            count_items(scan.limit) * RECORD_BYTES
        }
        ShardQuery::Scan(scan) => {
            measure_offers(count_items(scan.limit), settings.shard_step_count + MAX_WANT_COUNT)
        }
        ShardQuery::ReceiptsAt { revisions, .. } => revisions.len() * RECEIPT_BYTES,
        ShardQuery::Receipts { limit, .. } => count_items(*limit) * RECEIPT_BYTES,
    }
}

pub(crate) struct WaitingQuery {
    pub(crate) read_id: u64,
    pub(crate) revision: Revision,
    pub(crate) query: ShardQuery,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct WindowId {
    pub(crate) shard_id: ShardId,
    pub(crate) may_read_archive: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct Reservation {
    pub(crate) window_id: WindowId,
    pub(crate) reply_bytes: usize,
    /// One query at a time is sent without room, so that smaller ones cannot starve it.
    pub(crate) exceeds_window: bool,
}

#[derive(Default)]
pub(crate) struct ReplyWindow {
    /// By the queries that are sent and unanswered.
    reserved_bytes: usize,
    /// The reservations with `exceeds_window`, which `reserved_bytes` omits.
    excess_count: usize,
    /// By reservation and then by arrival. `max_pending_reads` bounds the reads that they belong to.
    waiting: BTreeMap<(usize, u64), WaitingQuery>,
    arrival_count: u64,
}

impl ReplyWindow {
    /// A query needs a multiple of its `reply_bytes` to be free, so slow large queries leave room for smaller ones.
    pub(crate) fn has_room(&self, window_id: WindowId, reply_bytes: usize) -> bool {
        let (window_bytes, headroom_factor) =
            if window_id.may_read_archive { (8 << 20, 2) } else { (16 << 20, 8) };
        self.reserved_bytes == 0 || self.reserved_bytes + headroom_factor * reply_bytes <= window_bytes
    }

    pub(crate) fn has_waiting_queries(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub(crate) fn add_reservation(&mut self, reservation: Reservation) {
        match reservation.exceeds_window {
            true => self.excess_count += 1,
            false => self.reserved_bytes += reservation.reply_bytes,
        }
    }

    pub(crate) fn release_reservation(&mut self, reservation: Reservation) {
        match reservation.exceeds_window {
            true => self.excess_count -= 1,
            false => self.reserved_bytes -= reservation.reply_bytes,
        }
    }

    pub(crate) fn defer_query(&mut self, reply_bytes: usize, query: WaitingQuery) {
        self.arrival_count += 1;
        self.waiting.insert((reply_bytes, self.arrival_count), query);
    }

    /// Returns the smallest waiting query if the window has room for it, or else the oldest if no query exceeds the window.
    ///
    /// Of equal queries for the archive it prefers the newest, which can still meet its deadline in an overload.
    pub(crate) fn take_ready_query(&mut self, window_id: WindowId) -> Option<(WaitingQuery, Reservation)> {
        let mut key = *self.waiting.keys().next()?;
        let exceeds_window = !self.has_room(window_id, key.0);
        if exceeds_window && self.excess_count > 0 {
            return None;
        }
        if exceeds_window {
            key = *self.waiting.keys().min_by_key(|(_, arrival_index)| arrival_index)?;
        } else if window_id.may_read_archive {
            key = *self.waiting.range(..=(key.0, u64::MAX)).next_back()?.0;
        }
        Some((self.waiting.remove(&key)?, Reservation { window_id, reply_bytes: key.0, exceeds_window }))
    }

    /// Removes the waiting queries of closed reads, and returns the read id of each.
    pub(crate) fn remove_closed_reads(&mut self, is_read_open: impl Fn(u64) -> bool) -> Vec<u64> {
        self.waiting
            .extract_if(.., |_, query| !is_read_open(query.read_id))
            .map(|(_, query)| query.read_id)
            .collect()
    }
}
