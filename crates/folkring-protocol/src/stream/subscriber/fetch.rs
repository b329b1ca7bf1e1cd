//! Reads from the sequencers' disks the batches that the subscriber's sources no longer hold in memory.

use super::{StreamEvent, Subscriber};
use crate::stream::{FetchReply, FetchRequest};
use crate::{Context, Instant, Message, Role};

pub(super) struct Fetch {
    tag: u64,
    deadline: Instant,
    failure_count: usize,
    is_truncated: bool,
}

impl Subscriber {
    pub fn is_fetching(&self, tag: u64) -> bool {
        self.fetch.as_ref().is_some_and(|fetch| fetch.tag == tag)
    }

    pub(super) fn handle_fetch_reply(&mut self, context: &mut Context, tag: u64, reply: FetchReply) {
        let Some(fetch) = self.fetch.take_if(|fetch| fetch.tag == tag) else { return };
        let previous_index = self.get_index();
        match reply {
            // After progress, the next poll subscribes again and returns here if the gap remains.
            FetchReply::Batches(batches) => {
                if self.accept_batches(context, batches) == previous_index {
                    self.retry_fetch(context, &fetch);
                }
            }
            FetchReply::Truncated { .. } => self.retry_fetch(context, &Fetch { is_truncated: true, ..fetch }),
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
            timeout *= 4;
        } else if is_truncated {
            context.count_event("stream_truncated");
            self.events.push_back(StreamEvent::Truncated);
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
