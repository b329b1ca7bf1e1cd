//! Completes the fills that releases up to 0.2.0 stored without their neighbours, from their loops' receipts.
//!
//! Such a fill lacks its solver, and so the slot of its receipt. Every shard must search, so one read takes all the
//! revisions that probably share their blocks. See `journal/neighbours-of-fills.md`.

use folkring_book::{MemberFill, Revision};
use folkring_gateway::{ReadRequest, ReadResponse};
use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;

use super::read_core;
use crate::Service;
use crate::error::ApiResult;

/// The revisions of one read are in one aligned range of this length.
const REVISIONS_PER_READ: u64 = 1 << 17;
const MAX_RECEIPTS_PER_READ: usize = 1024;
const CONCURRENT_READ_COUNT: usize = 8;

fn lacks_neighbours(record: &MemberFill) -> bool {
    record.proposal_id.is_some() && record.neighbours.is_none()
}

impl Service {
    /// A fill whose receipt has passed `fill_retention_ms` since it was read stays without neighbours.
    pub(super) async fn add_neighbours(&self, fills: &mut [MemberFill]) -> ApiResult<()> {
        let incomplete_fills = fills.iter().filter(|record| lacks_neighbours(record));
        let mut revisions = Vec::from_iter(incomplete_fills.map(|record| record.revision));
        revisions.sort_unstable();
        revisions.dedup();
        let ranges =
            revisions.chunk_by(|left, right| left.0 / REVISIONS_PER_READ == right.0 / REVISIONS_PER_READ);
        let steps =
            Vec::from_iter(ranges.flat_map(|range| range.chunks(MAX_RECEIPTS_PER_READ)).map(<[_]>::to_vec));
        let read_step = async |revisions: Vec<Revision>| {
            read_core!(let ReadResponse::Receipts { receipts, .. } = self, ReadRequest::ReceiptsAt(revisions));
            let records = receipts.iter().flat_map(|receipt| receipt.list_member_fills());
            ApiResult::Ok(Vec::from_iter(
                records.map(|record| ((record.revision, record.fill.offer_id), record.neighbours)),
            ))
        };
        let entries =
            stream::iter(steps).map(read_step).buffer_unordered(CONCURRENT_READ_COUNT).try_concat().await?;
        let neighbours = FxHashMap::from_iter(entries);
        for record in fills.iter_mut().filter(|record| lacks_neighbours(record)) {
            record.neighbours = neighbours.get(&(record.revision, record.fill.offer_id)).copied().flatten();
        }
        Ok(())
    }
}
