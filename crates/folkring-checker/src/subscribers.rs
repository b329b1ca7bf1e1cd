//! Checks that every subscriber received the same gapless sequence, and selects the one to replay.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;

use crate::Error;
use crate::event::{Excerpt, FeedEvent, Transaction};
use crate::feed::{ReferenceFeed, SubscriberKey, visit_feed_events};
use crate::generations::{GenerationStart, find_generation_start};
use crate::history::Recording;
use crate::partition::CHUNK_REVISION_COUNT;
use crate::report::{Report, ViolationKind};
use crate::timeline::Timeline;

#[derive(Default)]
struct Subscriber {
    id: u32,
    /// The last revision that it received or subscribed after.
    position: Option<u64>,
    /// The revisions whose contents it recorded.
    transaction_count: u64,
    last_received_at_us: u64,
    generation_starts: Vec<GenerationStart>,
}

impl Subscriber {
    fn check_event(&mut self, event: &FeedEvent, timeline: &mut Timeline, report: &mut Report) {
        let (received_at_us, first_revision, last_revision) = match *event {
            FeedEvent::Subscribe { after_revision, .. } => {
                if let Some(last_revision) = self.position.replace(after_revision)
                    && find_generation_start(last_revision, after_revision) == Some(after_revision)
                {
                    self.generation_starts.push(GenerationStart {
                        start_revision: after_revision,
                        last_revision,
                        last_received_at_us: self.last_received_at_us,
                    });
                }
                return;
            }
            FeedEvent::Transaction(Transaction { received_at_us, revision, .. }) => {
                (received_at_us, revision, revision)
            }
            FeedEvent::Range { received_at_us, first_revision, last_revision, .. }
            | FeedEvent::Excerpt(Excerpt { received_at_us, first_revision, last_revision, .. }) => {
                (received_at_us, first_revision, last_revision)
            }
        };
        self.last_received_at_us = received_at_us;
        timeline.add_observation(received_at_us, last_revision);
        if !matches!(event, FeedEvent::Range { .. }) {
            self.transaction_count +=
                last_revision.saturating_sub(first_revision).min(CHUNK_REVISION_COUNT) + 1;
        }
        let id = self.id;
        if let FeedEvent::Excerpt(Excerpt { is_ordered: false, .. }) = event {
            let message = format!(
                "subscriber {id} received revisions {first_revision} to {last_revision} out of order"
            );
            report.add_violation(ViolationKind::VersionRegression, message);
        }
        if let Some(position) = self.position.replace(last_revision)
            && Some(first_revision) != position.checked_add(1)
        {
            let kind = if first_revision > position {
                ViolationKind::FeedGap
            } else {
                ViolationKind::VersionRegression
            };
            let message = format!("subscriber {id} received revision {first_revision} after {position}");
            report.add_violation(kind, message);
        }
    }
}

/// Returns the feed of the subscriber that recorded the most transactions.
pub(crate) fn check_subscribers<'a>(
    recording: &'a Recording<'a>,
    timelines: &mut [Timeline],
    report: &mut Report,
) -> Result<ReferenceFeed<'a>, Error> {
    let mut subscribers: FxHashMap<SubscriberKey, Subscriber> = FxHashMap::default();
    visit_feed_events(recording, |history_index, event| {
        let id = event.subscriber_id();
        let initial = Subscriber { id, ..Subscriber::default() };
        let subscriber = subscribers.entry((history_index, id)).or_insert(initial);
        subscriber.check_event(&event, &mut timelines[history_index], report);
    })?;
    let transaction_counts = subscribers.iter().map(|(&key, subscriber)| (subscriber.transaction_count, key));
    let (transaction_count, subscriber_key) =
        transaction_counts.max_by_key(|&(count, key)| (count, Reverse(key))).unwrap_or_default();
    report.counts.transaction_count = transaction_count;
    let generation_starts = subscribers
        .get(&subscriber_key)
        .map_or_else(Vec::new, |subscriber| subscriber.generation_starts.clone());
    let feed = ReferenceFeed { recording, subscriber_key, generation_starts };
    if subscribers.values().filter(|subscriber| subscriber.transaction_count > 0).count() > 1 {
        feed.compare_subscribers(report)?;
    }
    Ok(feed)
}
