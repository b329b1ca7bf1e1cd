//! Checks that every subscriber received the same gapless sequence, and selects the one to replay.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Error;
use crate::event::{Excerpt, FeedEvent, OfferState, Transaction};
use crate::format::BlockKind;
use crate::history::Recording;
use crate::report::{Report, ViolationKind};
use crate::timeline::Timeline;

/// Machines compare their feeds, and divide the revisions among themselves, in chunks of this length.
pub(crate) const CHUNK_REVISION_COUNT: u64 = 1 << 14;

/// A history index and a subscriber id.
type SubscriberKey = (usize, u32);

/// The digest of the transactions from a first to a last revision within one chunk.
pub(crate) type ChunkDigests = BTreeMap<(u64, u64), u64>;

#[derive(Default)]
struct Subscriber {
    position: Option<u64>,
    transaction_count: u64,
}

/// The transactions of the subscriber that recorded the most.
pub(crate) struct ReferenceFeed<'a> {
    recording: &'a Recording<'a>,
    subscriber_key: SubscriberKey,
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
            if let FeedEvent::Transaction(Transaction { subscriber_id, .. })
            | FeedEvent::Excerpt(Excerpt { subscriber_id, .. }) = event
                && (history_index, subscriber_id) == self.subscriber_key
            {
                visit_event(event);
            }
        })
    }

    /// Compares the transactions that the other subscribers recorded with the reference.
    fn compare_subscribers(&self, report: &mut Report) -> Result<(), Error> {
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

/// Visits a transaction for each revision of `excerpt`, which ends with its chunk at the latest.
fn expand_excerpt(excerpt: &Excerpt, mut visit_transaction: impl FnMut(&Transaction)) -> Result<(), Error> {
    let &Excerpt { subscriber_id, received_at_us, first_revision, last_revision, .. } = excerpt;
    let end_revision = last_revision.min(first_revision | (CHUNK_REVISION_COUNT - 1)).saturating_add(1);
    let mut transaction =
        Transaction { subscriber_id, received_at_us, revision: first_revision, offers: Default::default() };
    let mut visit_until = |transaction: &mut Transaction, revision: u64| {
        while transaction.revision < revision.min(end_revision) {
            visit_transaction(transaction);
            transaction.offers.clear();
            transaction.revision += 1;
        }
    };
    let mut remainder = &excerpt.encoded_entries[..];
    while !remainder.is_empty() {
        let entry: OfferState;
        (entry, remainder) = postcard::take_from_bytes(remainder)?;
        visit_until(&mut transaction, entry.version);
        transaction.offers.push(entry);
    }
    visit_until(&mut transaction, end_revision);
    Ok(())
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

fn visit_feed_events(
    recording: &Recording,
    mut visit_event: impl FnMut(usize, FeedEvent),
) -> Result<(), Error> {
    recording
        .list_blocks(BlockKind::Feed)
        .into_iter()
        .try_for_each(|block| block.visit_events(|_, event| visit_event(block.history_index, event)))
}

pub(crate) fn check_subscribers<'a>(
    recording: &'a Recording<'a>,
    timelines: &mut [Timeline],
    report: &mut Report,
) -> Result<ReferenceFeed<'a>, Error> {
    let mut subscribers: FxHashMap<SubscriberKey, Subscriber> = FxHashMap::default();
    visit_feed_events(recording, |history_index, event| {
        let (subscriber_id, received_at_us, first, last) = match event {
            FeedEvent::Subscribe { subscriber_id, after_revision } => {
                subscribers.entry((history_index, subscriber_id)).or_default().position =
                    Some(after_revision);
                return;
            }
            FeedEvent::Range { subscriber_id, received_at_us, first_revision, last_revision } => {
                (subscriber_id, received_at_us, first_revision, last_revision)
            }
            FeedEvent::Transaction(Transaction { subscriber_id, received_at_us, revision, .. }) => {
                (subscriber_id, received_at_us, revision, revision)
            }
            FeedEvent::Excerpt(Excerpt {
                subscriber_id,
                received_at_us,
                first_revision: first,
                last_revision: last,
                is_ordered,
                ..
            }) => {
                if !is_ordered {
                    let message = format!(
                        "subscriber {subscriber_id} received revisions {first} to {last} out of order"
                    );
                    report.add_violation(ViolationKind::VersionRegression, message);
                }
                (subscriber_id, received_at_us, first, last)
            }
        };
        timelines[history_index].add_observation(received_at_us, last);
        let subscriber = subscribers.entry((history_index, subscriber_id)).or_default();
        if !matches!(event, FeedEvent::Range { .. }) {
            subscriber.transaction_count += last.saturating_sub(first).min(CHUNK_REVISION_COUNT) + 1;
        }
        if let Some(position) = subscriber.position.replace(last)
            && Some(first) != position.checked_add(1)
        {
            let kind =
                if first > position { ViolationKind::FeedGap } else { ViolationKind::VersionRegression };
            report.add_violation(
                kind,
                format!("subscriber {subscriber_id} received revision {first} after {position}"),
            );
        }
    })?;
    let transaction_counts = subscribers.iter().map(|(&key, subscriber)| (subscriber.transaction_count, key));
    let (transaction_count, subscriber_key) =
        transaction_counts.min_by_key(|&(count, key)| (!count, key)).unwrap_or_default();
    report.counts.transaction_count = transaction_count;
    let feed = ReferenceFeed { recording, subscriber_key };
    if subscribers.values().filter(|subscriber| subscriber.transaction_count > 0).count() > 1 {
        feed.compare_subscribers(report)?;
    }
    Ok(feed)
}
