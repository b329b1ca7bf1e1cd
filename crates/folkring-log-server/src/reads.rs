//! Completes the catch-up reads of the sequencers, whose disks have only orders, with the bodies of all stripes.

use std::collections::BTreeMap;

use folkring_role::background::OVERDUE_SHARE_FACTOR;
use folkring_role::{Context, DiskLane};
use folkring_storage::Result;
use folkring_wire::batch::slice_batches;
use folkring_wire::order::{BodyName, Order, OrderedBody};
use folkring_wire::stream::FetchReply;
use folkring_wire::stripe::{Body, JoinRequest};
use folkring_wire::{Instant, Message};

use crate::parts::build_part;
use crate::{Completion, LogServer};

/// Further reads are dropped, and their requesters try again after a timeout.
const MAX_READ_COUNT: usize = 32;

pub(crate) struct LogRead {
    request: JoinRequest,
    /// In log order, each with the offset of its entry.
    missing_bodies: Vec<(usize, OrderedBody)>,
    bodies: BTreeMap<BodyName, Body>,
    deadline: Instant,
}

impl LogServer {
    /// Writes wait for the entries that are not stable, such as a witness's hints, so only the reads of older ones are paced.
    pub(crate) fn handle_read(&mut self, context: &mut Context, request: JoinRequest) {
        let JoinRequest { entries, slots, .. } = &request;
        if entries
            .first()
            .is_none_or(|first| first.position.revision > self.relay.subscriber.stable_revision())
        {
            return self.start_read(context, request);
        }
        let body_bytes: usize =
            entries.iter().map(|entry| Order::count_body_bytes(&entry.transactions)).sum();
        // The bodies are received, and whole entries are sent again. A replica must finish while its machine log still buffers
        // the later entries.
        let byte_count =
            if slots.is_some() { body_bytes / OVERDUE_SHARE_FACTOR as usize } else { 2 * body_bytes };
        if !self.waiting_reads.try_push(byte_count, request) {
            context.count_event("log_server_reads_dropped");
        }
    }

    fn start_read(&mut self, context: &mut Context, request: JoinRequest) {
        let JoinRequest { requester, tag, ref entries, .. } = request;
        // A follower can retain more of the log than the leader.
        if let Some(last) = entries.iter().rfind(|entry| entry.position.index <= self.retention.first_index())
        {
            let reply = FetchReply::Truncated { oldest: last.position };
            return context.send_message(requester, Message::FetchedLog { tag, reply });
        }
        if self.reads.len() + self.join_count >= MAX_READ_COUNT {
            return context.count_event("log_server_reads_dropped");
        }
        let missing_bodies = Vec::from_iter(entries.iter().enumerate().flat_map(|(offset, entry)| {
            let order = Order::decode(&entry.transactions).unwrap_or_default();
            order.bodies.into_iter().map(move |ordered| (offset, ordered))
        }));
        let (bodies, deadline) = (BTreeMap::new(), context.now + context.settings.stream_timeout() * 3);
        self.reads.push(LogRead { request, missing_bodies, bodies, deadline });
    }

    pub(crate) fn poll_reads(&mut self, context: &mut Context) {
        while let Some(request) = self.waiting_reads.take_due_read(context) {
            self.start_read(context, request);
        }
        let stable_revision = self.relay.subscriber.stable_revision();
        let is_finished = |read: &mut LogRead| {
            read.missing_bodies.retain(|(_, ordered)| {
                let body = self.store.get_cached_body(&ordered.name);
                let body = body.or_else(|| self.fetcher.request_body(context, ordered));
                body.map(|body| read.bodies.insert(ordered.name, body)).is_none()
            });
            read.missing_bodies.first().is_none_or(|(_, ordered)| {
                self.fetcher.is_gone(context, ordered, stable_revision) || context.is_due(read.deadline)
            })
        };
        for read in Vec::from_iter(self.reads.extract_if(.., is_finished)) {
            let LogRead { request, missing_bodies, bodies, .. } = read;
            let JoinRequest { requester, tag, mut entries, slots } = request;
            // The entries before a slow or lost body are still progress.
            if let Some(&(offset, ref ordered)) = missing_bodies.first() {
                context.count_event("log_server_incomplete_reads");
                if offset == 0 && self.fetcher.is_gone(context, ordered, stable_revision) {
                    let reply = FetchReply::Truncated { oldest: entries[0].position };
                    context.send_message(requester, Message::FetchedLog { tag, reply });
                }
                entries.truncate(offset);
            }
            if entries.is_empty() {
                continue;
            }
            context.count_event("log_server_reads_served");
            self.join_count += 1;
            context.run_disk_job(DiskLane::Read, move || -> Result<_> {
                let join_entry = |entry| {
                    build_part(entry, None, |ordered| bodies.get(&ordered.name).cloned())
                        .expect("every body of entries has arrived")
                };
                let batches = Vec::from_iter(entries.iter().map(join_entry));
                let batches = slots.map(|slots| slice_batches(&batches, &slots)).unwrap_or(batches);
                let reply = Message::FetchedLog { tag, reply: FetchReply::Batches(batches) };
                Ok(Completion::Joined { requester, reply: Box::new(reply) })
            });
        }
    }
}
