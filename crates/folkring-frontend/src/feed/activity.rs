//! Recent loops and hot offers for the console. Both are computed on request from what the feed retains anyway.
//! Loops that it no longer has, or never had after a restart, are found through the fleet statistics.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use folkring_api::v1::{self, Reason};
use folkring_book::{Receipt, Revision, Subject};
use folkring_feed::frame::Frame;
use folkring_feed::visibility::Visibility;
use folkring_gateway::{ReadRequest, ReadResponse};
use folkring_statistics::RECENT_LOOP_COUNT;
use folkring_wire::batch::CommittedBatch;
use rustc_hash::FxHashMap;

use crate::Service;
use crate::auth::Caller;
use crate::error::ApiResult;

const RETAINED_BATCH_COUNT: usize = 64;
const LISTED_LOOP_COUNT: usize = 8;
const LISTED_OFFER_COUNT: usize = 8;
const SAMPLED_CHANGE_COUNT: usize = 10_000;
const SAMPLED_FRAME_COUNT: usize = 2_000;

/// The latest batches that contain a loop, newest first.
#[derive(Default)]
pub struct RecentLoops(VecDeque<CommittedBatch>);

impl RecentLoops {
    pub fn push_batch(&mut self, batch: CommittedBatch) {
        self.0.truncate(RETAINED_BATCH_COUNT - 1);
        self.0.push_front(batch);
    }
}

impl Service {
    pub async fn get_activity(&self, caller: &Caller, _: v1::GetActivityRequest) -> ApiResult<v1::Activity> {
        caller.check_book_access()?;
        self.confirm_caller(caller).await?;
        if !self.core.view.borrow().map.wide().write_gateways_follow_log {
            // This makes the gateway receive the log for a while, so that the next request finds changes.
            let _ =
                self.core.try_read(ReadRequest::Log { after_revision: self.feed.get_last_revision() }).await;
        }
        let batches = self.feed.recent_loops.lock().0.clone();
        let frames =
            Vec::from_iter(self.feed.ring.borrow().list_newest_frames().take(SAMPLED_FRAME_COUNT).cloned());
        let solver = caller.is_solver().then_some(&caller.subject);
        let is_visible = |receipt: &Receipt| solver.is_none_or(|solver| receipt.solver == *solver);
        let receipts = batches.iter().flat_map(|batch| list_receipts(batch).into_iter().rev());
        let mut receipts = Vec::from_iter(receipts.filter(is_visible).take(LISTED_LOOP_COUNT));
        if receipts.is_empty() {
            receipts.extend(self.read_older_loops(solver).await?.into_iter().filter(is_visible));
        }
        let recent_loops = receipts.iter().map(Into::into).collect();
        Ok(v1::Activity { recent_loops, hot_offers: list_hot_offers(&frames) })
    }

    async fn read_older_loops(&self, solver: Option<&Subject>) -> ApiResult<Vec<Receipt>> {
        let fleets = self.statistics.fetch_statistics(solver.cloned()).await?.totals.fleets;
        let revisions =
            BTreeSet::from_iter(fleets.into_values().flat_map(|counts| counts.recent_loop_revisions));
        let mut all_receipts = Vec::new();
        for revision in revisions.into_iter().rev().take(RECENT_LOOP_COUNT) {
            let request = ReadRequest::Receipts {
                after_revision: Revision(revision - 1),
                limit: 1,
                includes_owner_fills: false,
            };
            match self.core.submit_read(request).await {
                Ok(ReadResponse::Receipts { receipts, .. }) => all_receipts.extend(receipts),
                // `fill_retention_ms` has deleted this receipt, and the remaining ones are older.
                Err(error) if error.reason == Reason::RevisionExpired => break,
                Err(error) => return Err(error),
                Ok(_) => unreachable!("the core answers a read with the variant of the same name"),
            }
        }
        // A read past a receipt that `fill_retention_ms` has deleted returns the next one.
        all_receipts.dedup_by_key(|receipt| receipt.revision);
        Ok(all_receipts)
    }
}

fn list_receipts(batch: &CommittedBatch) -> Vec<Receipt> {
    batch.decode_transactions().filter_map(|transaction| transaction.build_receipt(batch.log_time)).collect()
}

fn list_hot_offers(newest_frames: &[Arc<Frame>]) -> Vec<v1::HotOffer> {
    let changes = newest_frames
        .iter()
        .flat_map(|frame| frame.decode_changes(Visibility::WithoutReferences).into_iter().rev());
    let mut change_counts = FxHashMap::<u64, u32>::default();
    for change in changes.take(SAMPLED_CHANGE_COUNT) {
        *change_counts.entry(change.offer_id().0).or_default() += 1;
    }
    let mut offers: Vec<_> = change_counts
        .into_iter()
        .map(|(offer_id, change_count)| v1::HotOffer { offer_id, change_count })
        .collect();
    offers.sort_unstable_by_key(|offer| Reverse((offer.change_count, offer.offer_id)));
    offers.truncate(LISTED_OFFER_COUNT);
    offers
}
