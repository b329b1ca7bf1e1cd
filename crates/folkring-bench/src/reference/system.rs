//! The serial reference as a system under test.

use std::sync::Arc;

use anyhow::Result;
use folkring_checker::event::Operation;
use futures::stream::{self, BoxStream, StreamExt};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::ReferenceBook;
use crate::system::{
    FeedFrame, Link, Reader, Request, Response, ResponseSender, Sender, SnapshotChunk, System,
};

/// A [`ReferenceBook`] behind the [`System`] trait. It keeps its whole feed in memory.
#[derive(Clone, Default)]
pub struct ReferenceSystem {
    book: Arc<Mutex<ReferenceBook>>,
    pub(super) frames: watch::Sender<Vec<FeedFrame>>,
}

impl ReferenceSystem {
    /// Executes `batch`, publishes its changes in the feed and returns the responses.
    pub fn execute_batch(&self, batch: &[Request<'_>]) -> Vec<Response> {
        let mut book = self.book.lock();
        let responses = batch.iter().map(|request| book.execute_request(request)).collect();
        self.frames.send_modify(|frames| frames.push(book.take_frame()));
        responses
    }

    /// Whether `operation` is a proposal that would clear now.
    pub fn is_clearable(&self, operation: &Operation) -> bool {
        let Operation::Propose { legs, version_check } = operation else { return false };
        self.book.lock().check_loop(legs, *version_check).is_ok()
    }
}

struct ReferenceLink(ReferenceSystem, ResponseSender);

impl Link for ReferenceLink {
    fn submit_batch(&mut self, batch: &[Request<'_>]) {
        let Self(system, responses) = self;
        responses.send_responses(system.execute_batch(batch));
    }
}

impl System for ReferenceSystem {
    fn open_link(&self, _senders: &[Sender], responses: ResponseSender) -> Result<Box<dyn Link>> {
        Ok(Box::new(ReferenceLink(self.clone(), responses)))
    }

    fn follow_feed(&self, reader: Reader, after_revision: u64) -> BoxStream<'static, Result<FeedFrame>> {
        let read_frame = move |(mut receiver, after_revision): (watch::Receiver<Vec<FeedFrame>>, u64)| async move {
            let frames = receiver
                .wait_for(|frames| frames.last().is_some_and(|frame| frame.last_revision > after_revision))
                .await
                .ok()?;
            let unread = &frames[frames.partition_point(|frame| frame.last_revision <= after_revision)..];
            let offers = unread.iter().filter(|_| reader.needs_offers).flat_map(|frame| &frame.offers);
            let offers = offers.filter(|offer| offer.version > after_revision).cloned().collect();
            let last_revision = unread.last()?.last_revision;
            drop(frames);
            Some((Ok(FeedFrame { after_revision, last_revision, offers }), (receiver, last_revision)))
        };
        stream::unfold((self.frames.subscribe(), after_revision), read_frame).boxed()
    }

    fn read_snapshot(
        &self,
        reader: Reader,
        _minimum_revision: Option<u64>,
    ) -> BoxStream<'static, Result<SnapshotChunk>> {
        let book = self.book.lock();
        let offers = if reader.needs_offers { book.list_open_offers().collect() } else { Vec::new() };
        stream::iter([Ok(SnapshotChunk { revision: book.get_revision(), offers })]).boxed()
    }
}
