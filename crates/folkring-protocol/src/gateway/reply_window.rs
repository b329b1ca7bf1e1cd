//! Bounds the bytes of the replies that one shard owes this gateway.
//!
//! A reply can be thousands of times as large as its query, and a link fails when its sender has queued 32 MiB. So a
//! query reserves the largest size of its reply, and waits here while the shard's window is full.

use std::collections::BTreeMap;

use folkring_book::Revision;
use folkring_book::limits::MAX_WANT_COUNT;

use crate::Settings;
use crate::query::{MAX_REPLY_WANT_COUNT, ScanTable, ShardQuery};

const WINDOW_BYTES: usize = 24 << 20;
/// A query needs this many times its reservation to be free, so slow large queries leave room for smaller ones.
const HEADROOM_FACTOR: usize = 8;
/// Upper bounds of encoded sizes. A record is a fill, or an offer without its wants.
const WANT_BYTES: usize = 24;
const RECORD_BYTES: usize = 256;
const RECEIPT_BYTES: usize = 1024;

/// Returns an upper bound of the size of the reply to `query`.
pub(super) fn estimate_reply_bytes(query: &ShardQuery, settings: &Settings) -> usize {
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
        ShardQuery::Receipts { limit, .. } => count_items(*limit) * RECEIPT_BYTES,
    }
}

pub(super) struct WaitingQuery {
    pub(super) read_id: u64,
    pub(super) revision: Revision,
    pub(super) query: ShardQuery,
}

#[derive(Default)]
pub(super) struct ReplyWindow {
    /// By the queries that are sent and unanswered.
    pub(super) reserved_bytes: usize,
    /// By reservation and then by arrival. `max_pending_reads` bounds the reads that they belong to.
    waiting: BTreeMap<(usize, u64), WaitingQuery>,
    arrival_count: u64,
}

impl ReplyWindow {
    pub(super) fn has_room(&self, reply_bytes: usize) -> bool {
        self.reserved_bytes == 0 || self.reserved_bytes + HEADROOM_FACTOR * reply_bytes <= WINDOW_BYTES
    }

    pub(super) fn defer_query(&mut self, reply_bytes: usize, query: WaitingQuery) {
        self.arrival_count += 1;
        self.waiting.insert((reply_bytes, self.arrival_count), query);
    }

    /// Returns the smallest waiting query if the window has room for it.
    pub(super) fn take_ready_query(&mut self) -> Option<WaitingQuery> {
        let (&key, _) = self.waiting.first_key_value().filter(|(key, _)| self.has_room(key.0))?;
        self.waiting.remove(&key)
    }

    /// Removes the waiting queries of closed reads, and returns the read id of each.
    pub(super) fn remove_closed_reads(&mut self, is_read_open: impl Fn(u64) -> bool) -> Vec<u64> {
        self.waiting
            .extract_if(.., |_, query| !is_read_open(query.read_id))
            .map(|(_, query)| query.read_id)
            .collect()
    }
}
