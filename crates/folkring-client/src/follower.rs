//! Follows the receipts, or all fills, by reading the page after the last revision again and again.

use std::time::Duration;

use folkring_api::MAX_PAGE_SIZE;
use folkring_api::v1;
use futures::FutureExt;
use futures::future::BoxFuture;

use crate::{Client, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const PAGE_SIZE: u32 = MAX_PAGE_SIZE as u32;

/// Returns the entries after a revision, and the revision up to which they are complete.
type ReadPage<T> = fn(&Client, u64) -> BoxFuture<'_, Result<(Vec<T>, u64)>>;

pub type ReceiptFollower = Follower<v1::Receipt>;

/// Delivers every entry once, in revision order. To resume after a restart, save [`Self::position`] atomically with the
/// effects of processing a page.
pub struct Follower<T> {
    client: Client,
    position: u64,
    read_page: ReadPage<T>,
    /// If this is `false`, an outage longer than the request timeout is an error.
    pub waits_during_outage: bool,
}

impl Client {
    /// Follows the receipts of loops cleared after `after_revision`; 0 starts at the first.
    pub fn follow_receipts(&self, after_revision: u64) -> ReceiptFollower {
        Follower::new(self, after_revision, |client, after_revision| {
            let page = client.list_receipts(v1::ListReceiptsRequest { after_revision, page_size: PAGE_SIZE });
            page.map(|page| page.map(|page| (page.receipts, page.last_revision))).boxed()
        })
    }

    /// Follows every fill after `after_revision`, owners' fills included.
    pub fn follow_fills(&self, after_revision: u64) -> Follower<v1::FillRecord> {
        Follower::new(self, after_revision, |client, after_revision| {
            let page =
                client.read_fill_stream(v1::ReadFillStreamRequest { after_revision, page_size: PAGE_SIZE });
            page.map(|page| page.map(|page| (page.fills, page.last_revision))).boxed()
        })
    }
}

impl<T> Follower<T> {
    fn new(client: &Client, position: u64, read_page: ReadPage<T>) -> Self {
        Self { client: client.clone(), position, read_page, waits_during_outage: true }
    }

    /// Every entry up to this revision has been returned.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// Waits until the position advances and returns the entries that it passed, possibly none.
    /// Cancellation or an error leaves the position unchanged.
    pub async fn next_page(&mut self) -> Result<Vec<T>> {
        loop {
            match (self.read_page)(&self.client, self.position).await {
                Ok((entries, last_revision)) if last_revision > self.position => {
                    self.position = last_revision;
                    return Ok(entries);
                }
                Err(error) if !(self.waits_during_outage && error.is_outage()) => return Err(error),
                _ => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    }
}
