//! Reads from the sequencers' disks the batches that the subscriber's sources no longer hold in memory.
//!
//! On a slow link a reply can take longer than the timeout. So a late reply still counts, and the timeout grows, because
//! the replies to repeated requests delay the next useful one.

use std::collections::VecDeque;
use std::time::Duration;

use folkring_role::Context;
use folkring_wire::stream::{FetchReply, FetchRequest};
use folkring_wire::{Instant, Message, Role};

use super::{GapPolicy, StreamEvent, Subscriber};

const MAX_UNANSWERED_COUNT: usize = 64;
/// The bounds of an attempt's timeout, in `stream_timeout`s.
const MIN_TIMEOUT_COUNT: u32 = 4;
const MAX_TIMEOUT_COUNT: u32 = 128;

struct FetchAttempt {
    tag: u64,
    after_index: u64,
    sent_at: Instant,
}

#[derive(Default)]
pub(super) struct FetchAttempts {
    /// Oldest first. All have the same `after_index`.
    unanswered: VecDeque<FetchAttempt>,
    /// The index to which the last useful reply advanced the stream, and that reply's latency.
    last_progress: Option<(u64, Duration)>,
}

impl FetchAttempts {
    /// Returns the timeout of `attempt`, which doubles after each unanswered rotation through the sequencers.
    fn record_attempt(
        &mut self,
        context: &Context,
        attempt: FetchAttempt,
        sequencer_count: usize,
    ) -> Duration {
        self.unanswered.retain(|earlier| earlier.after_index == attempt.after_index);
        if self.unanswered.len() == MAX_UNANSWERED_COUNT {
            self.unanswered.pop_front();
        }
        let progress = self.last_progress.filter(|&(index, _)| index == attempt.after_index);
        let (latency, unit) =
            (progress.map_or(Duration::ZERO, |(_, latency)| latency), context.settings.stream_timeout());
        let backoff_factor = 2_u32.saturating_pow((self.unanswered.len() / sequencer_count) as u32);
        self.unanswered.push_back(attempt);
        (2 * latency)
            .max(unit * MIN_TIMEOUT_COUNT)
            .saturating_mul(backoff_factor)
            .min(unit * MAX_TIMEOUT_COUNT)
    }

    fn take_attempt(&mut self, tag: u64) -> Option<FetchAttempt> {
        self.unanswered.remove(self.unanswered.iter().position(|attempt| attempt.tag == tag)?)
    }
}

pub(super) struct Fetch {
    tag: u64,
    deadline: Instant,
    failure_count: usize,
    is_truncated: bool,
}

impl Subscriber {
    pub fn is_fetching(&self, tag: u64) -> bool {
        self.fetch_attempts.unanswered.iter().any(|attempt| attempt.tag == tag)
    }

    pub(super) fn handle_fetch_reply(&mut self, context: &mut Context, tag: u64, reply: FetchReply) {
        let previous_index = self.get_index();
        let attempt =
            self.fetch_attempts.take_attempt(tag).filter(|attempt| attempt.after_index == previous_index);
        let is_truncated = matches!(reply, FetchReply::Truncated { .. });
        if let (Some(attempt), FetchReply::Batches(batches)) = (attempt, reply)
            && self.accept_batches(context, batches) > previous_index
        {
            // The next poll subscribes again, and returns here if the gap remains.
            self.fetch = None;
            self.fetch_attempts.last_progress =
                Some((self.get_index(), context.now.duration_since(attempt.sent_at)));
        } else if let Some(fetch) = self.fetch.take_if(|fetch| fetch.tag == tag) {
            self.retry_fetch(context, &Fetch { is_truncated: is_truncated || fetch.is_truncated, ..fetch });
        }
    }

    fn retry_fetch(&mut self, context: &mut Context, failed: &Fetch) {
        self.fetch_source_index += 1;
        self.send_fetch(context, failed.failure_count + 1, failed.is_truncated);
    }

    pub(super) fn send_fetch(&mut self, context: &mut Context, failure_count: usize, is_truncated: bool) {
        let sequencers: Vec<_> = context.map().list_nodes(Role::Sequencer).collect();
        let Some(position) = self.position.filter(|_| failure_count <= sequencers.len()) else { return };
        let tag = self.allocate_id();
        let mut timeout = context.settings.stream_timeout();
        if failure_count < sequencers.len() {
            context.count_event("stream_fetches");
            let slice = self.shard_id.zip(self.slots.clone());
            let request = FetchRequest::AfterIndex { index: position.index, slice };
            // The leader has the least spare CPU, so each rotation ends with it.
            let is_leader =
                self.leader.leader() == Some(sequencers[self.fetch_source_index % sequencers.len()]);
            self.fetch_source_index += usize::from(is_leader && failure_count == 0);
            let source = sequencers[self.fetch_source_index % sequencers.len()];
            context.send_message(source, Message::FetchLog { tag, request });
            let attempt = FetchAttempt { tag, after_index: position.index, sent_at: context.now };
            timeout = self.fetch_attempts.record_attempt(context, attempt, sequencers.len());
        } else if is_truncated {
            context.count_event("stream_truncated");
            match self.gap_policy {
                GapPolicy::Fetch => self.events.push_back(StreamEvent::Truncated),
                GapPolicy::Skip => self.position = None,
            }
        }
        // Once every sequencer has failed, this entry only delays the next subscription.
        self.fetch = Some(Fetch { tag, deadline: context.now + timeout, failure_count, is_truncated });
    }

    pub(super) fn poll_fetch(&mut self, context: &mut Context) {
        if let Some(fetch) = self.fetch.take_if(|fetch| context.now >= fetch.deadline) {
            self.retry_fetch(context, &fetch);
        }
        if let Some(fetch) = &self.fetch {
            context.request_poll(fetch.deadline);
        }
    }
}
