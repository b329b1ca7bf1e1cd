//! The reference feed, which the check replays, and the digests by which other feeds are compared with it.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Error;
use crate::event::{FeedEvent, OfferState, Transaction};
use crate::excerpt::expand_excerpt;
use crate::format::BlockKind;
use crate::generations::GenerationStart;
use crate::history::Recording;
use crate::partition::CHUNK_REVISION_COUNT;
use crate::report::{Report, ViolationKind};

/// A history index and a subscriber id.
pub(crate) type SubscriberKey = (usize, u32);

/// The digest of the transactions from a first to a last revision within one chunk.
pub(crate) type ChunkDigests = BTreeMap<(u64, u64), u64>;

/// The transactions of the subscriber that recorded the most.
pub(crate) struct ReferenceFeed<'a> {
    pub recording: &'a Recording<'a>,
    pub subscriber_key: SubscriberKey,
    pub generation_starts: Vec<GenerationStart>,
}

impl ReferenceFeed<'_> {
    /// Visits the transactions in increasing revision order, skipping any that go backward.
    pub fn visit_transactions(&self, mut visit_transaction: impl FnMut(&Transaction)) -> Result<(), Error> {
        let mut last_revision = 0;
        let mut visit_if_new = |transaction: &Transaction| {
            if transaction.revision > last_revision {
                last_revision = transaction.revision;
                visit_transaction(transaction);
            }
        };
        let mut result = Ok(());
        self.visit_events(|event| match event {
            FeedEvent::Transaction(transaction) => visit_if_new(&transaction),
            FeedEvent::Excerpt(excerpt) if result.is_ok() => {
                result = expand_excerpt(&excerpt, &mut visit_if_new)
            }
            _ => {}
        })?;
        result
    }

    fn visit_events(&self, mut visit_event: impl FnMut(FeedEvent)) -> Result<(), Error> {
        visit_feed_events(self.recording, |history_index, event| {
            if (history_index, event.subscriber_id()) == self.subscriber_key {
                visit_event(event);
            }
        })
    }

    /// Compares the transactions that the other subscribers recorded with the reference.
    pub fn compare_subscribers(&self, report: &mut Report) -> Result<(), Error> {
        let mut others = Vec::new();
        visit_feed_events(self.recording, |history_index, event| {
            if let FeedEvent::Transaction(transaction) = event
                && (history_index, transaction.subscriber_id) != self.subscriber_key
            {
                let Transaction { subscriber_id, revision, offers, .. } = transaction;
                others.push((revision, compute_digest(revision, &offers), subscriber_id));
            }
        })?;
        others.sort_unstable();
        let mut others = others.into_iter().peekable();
        self.visit_transactions(|transaction| {
            while let Some((revision, digest, subscriber_id)) =
                others.next_if(|other| other.0 <= transaction.revision)
            {
                if revision == transaction.revision && digest != compute_digest(revision, &transaction.offers)
                {
                    let message = format!("subscriber {subscriber_id} differs from {transaction:?}");
                    report.add_violation(ViolationKind::FeedFork, message);
                }
            }
        })
    }

    pub fn compute_chunk_digests(&self) -> Result<ChunkDigests, Error> {
        let mut chunks: Vec<((u64, u64), u64)> = Vec::new();
        self.visit_events(|event| {
            let (first, last, digest) = match event {
                FeedEvent::Transaction(Transaction { revision, offers, .. }) => {
                    (revision, revision, compute_digest(revision, &offers))
                }
                FeedEvent::Excerpt(excerpt) => {
                    (excerpt.first_revision, excerpt.last_revision, excerpt.digest)
                }
                _ => return,
            };
            match chunks.last_mut() {
                // A regression, which `check_subscribers` reports.
                Some(((_, end), _)) if first <= *end => {}
                Some(((_, end), sum)) if *end + 1 == first && first % CHUNK_REVISION_COUNT != 0 => {
                    (*end, *sum) = (last, sum.wrapping_add(digest));
                }
                _ => chunks.push(((first, last), digest)),
            }
        })?;
        Ok(chunks.into_iter().collect())
    }
}

/// Covers the fields that every feed encoding carries, in any order of the offers.
pub(crate) fn compute_digest(revision: u64, offers: &[OfferState]) -> u64 {
    let digests = offers.iter().map(|offer| {
        let hash =
            FxBuildHasher.hash_one((offer.offer_id, offer.version, offer.filled_quantity, offer.status));
        xxh3_64_with_seed(&hash.to_le_bytes(), revision)
    });
    digests.fold(0, u64::wrapping_add)
}

pub(crate) fn visit_feed_events(
    recording: &Recording,
    mut visit_event: impl FnMut(usize, FeedEvent),
) -> Result<(), Error> {
    recording
        .list_blocks(BlockKind::Feed)
        .into_iter()
        .try_for_each(|block| block.visit_events(|_, event| visit_event(block.history_index, event)))
}
