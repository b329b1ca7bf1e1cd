//! Reads in progress. A read first fixes its revision, through the leader unless the caller names one that
//! is known to be stable, and then asks any replica that has applied it.
//!
//! A read at such a revision still asks the leader for the revocation version, because a gateway that is cut off cannot
//! tell whether its caller's token was revoked.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use folkring_book::{KeyHash, RequestKey, Revision, WriteResult};
use folkring_role::Context;
use folkring_role::lease::REVOCATION_DELAY;
use folkring_wire::map::REPLICA_COUNT;
use folkring_wire::query::{ShardQuery, ShardReply};
use folkring_wire::stream::FetchReply;
use folkring_wire::task::{Response, Task};
use folkring_wire::{Instant, Message, NodeId};

use crate::calls::{Call, CallRequest, Calls};
use crate::{GatewayOutput, PageKey, ReadError, ReadRequest, ReadResponse};

type ReadResult = Result<ReadResponse, ReadError>;

struct Read {
    ticket: u64,
    request: ReadRequest,
    deadline: Instant,
    /// The response so far, once the revision is fixed.
    response: Option<ReadResponse>,
    /// One node's final answer, which stands if no other node gives a better one.
    fallback: Option<ReadResult>,
    /// The replicas that no longer have the read's revision.
    expired_replicas: BTreeSet<NodeId>,
}

impl Read {
    /// Returns whether a majority of `replica`'s shard lacks the revision. One replica that was just rebuilt has no older ones.
    fn record_expiry(&mut self, context: &Context, replica: NodeId) -> bool {
        self.expired_replicas.insert(replica);
        let get_role = |node_id| context.map().nodes.get(node_id).map(|spec| spec.role);
        let peers = self.expired_replicas.iter().filter(|&other| get_role(other) == get_role(&replica));
        peers.count() > REPLICA_COUNT / 2
    }
}

#[derive(Default)]
pub(crate) struct Reads {
    /// By read id, which is also the order of the deadlines.
    reads: BTreeMap<u64, Read>,
    last_read_id: u64,
    calls: Calls,
    /// By read id: revisions that came with a revocation version which the map lacks. A read waits for that map, so
    /// that the front end can check the caller's token against it.
    deferred_responses: BTreeMap<u64, Response>,
    polled_map_version: u64,
    /// The results of revocations, each with the time at which every older rejection lease has ended.
    revocation_results: VecDeque<(Instant, GatewayOutput)>,
    /// The newest revision known to be committed and stable.
    pub(crate) commit_revision: Revision,
    pub(crate) outputs: Vec<GatewayOutput>,
}

impl Reads {
    /// Returns the read's id with a task if the read continues with the proxy's response to that task.
    pub(crate) fn start_read(
        &mut self,
        context: &mut Context,
        ticket: u64,
        request: ReadRequest,
    ) -> Option<(u64, Task)> {
        let read_id = self.insert_read(context, ticket, request)?;
        match &self.reads[&read_id].request {
            ReadRequest::Proposal { subject, proposal_id } => {
                return Some((read_id, Task::LookUpResult(RequestKey::new(subject, None, proposal_id))));
            }
            ReadRequest::Key { member_id, offer_key } => {
                return Some((read_id, Task::LookUpKey(KeyHash::new(*member_id, offer_key.as_bytes()))));
            }
            ReadRequest::Revocations => return Some((read_id, Task::ReadRevocationVersion)),
            &ReadRequest::CancelSuspendedOffers(since, member_id) => {
                return Some((read_id, Task::CancelSuspendedOffers(since, member_id)));
            }
            ReadRequest::ClusterStatus => self.calls.start_call(context, read_id, CallRequest::Status),
            ReadRequest::Admin(command) => {
                self.calls.start_call(context, read_id, CallRequest::Admin(command.clone()))
            }
            ReadRequest::Receipts { .. } => return Some((read_id, Task::ReadRevision)),
            request => {
                let task = match request.get_named_revision() {
                    Some(revision) if revision <= self.commit_revision => Task::ReadRevocationVersion,
                    _ => Task::ReadRevision,
                };
                return Some((read_id, task));
            }
        }
        None
    }

    /// Needs no leader. The stream that first requested the page has confirmed its token and `key.revision`.
    pub(crate) fn start_page_read(&mut self, context: &mut Context, ticket: u64, key: PageKey) {
        self.commit_revision = self.commit_revision.max(key.revision);
        let request = ReadRequest::Scan { scan: key.scan, revision: Some(key.revision) };
        if let Some(read_id) = self.insert_read(context, ticket, request) {
            self.read_at_revision(context, read_id, key.revision);
        }
    }

    /// Returns the read's id, or `None` if it is refused.
    fn insert_read(&mut self, context: &Context, ticket: u64, request: ReadRequest) -> Option<u64> {
        if self.reads.len() >= context.settings.max_pending_reads {
            self.outputs.push(GatewayOutput::Read { ticket, result: Err(ReadError::Overloaded) });
            return None;
        }
        self.last_read_id += 1;
        let deadline = context.now + context.settings.request_timeout();
        self.reads.insert(
            self.last_read_id,
            Read {
                ticket,
                request,
                deadline,
                response: None,
                fallback: None,
                expired_replicas: BTreeSet::new(),
            },
        );
        Some(self.last_read_id)
    }

    pub(crate) fn handle_proxy_response(&mut self, context: &mut Context, read_id: u64, response: Response) {
        let Some(read) = self.reads.get(&read_id) else { return };
        let result = match (response, &read.request) {
            (response @ Response::Revision { revocation_version, .. }, _)
                if revocation_version > context.map().get_admission_version() =>
            {
                context.count_event("gateway_reads_deferred_for_revocations");
                return drop(self.deferred_responses.insert(read_id, response));
            }
            (Response::Revision { commit_revision, .. }, ReadRequest::Revocations) => {
                Ok(ReadResponse::Revision(commit_revision))
            }
            (Response::Revision { .. }, ReadRequest::CancelSuspendedOffers(..)) => {
                Ok(ReadResponse::CancelSuspendedOffers { was_resumed: false })
            }
            (Response::MemberResumed(_), _) => Ok(ReadResponse::CancelSuspendedOffers { was_resumed: true }),
            (Response::Revision { commit_revision, .. }, request) => {
                self.commit_revision = self.commit_revision.max(commit_revision);
                let revision = request.get_named_revision().unwrap_or(commit_revision);
                if revision <= self.commit_revision {
                    let is_receipts = matches!(request, ReadRequest::Receipts { .. });
                    return self.read_at_revision(
                        context,
                        read_id,
                        if is_receipts { commit_revision } else { revision },
                    );
                }
                Err(ReadError::FutureRevision { revision, commit_revision })
            }
            (Response::Key { revision, offer }, _) => {
                self.commit_revision = self.commit_revision.max(revision);
                Ok(ReadResponse::Key { revision, offer })
            }
            (Response::ResultNotFound, _) => Ok(ReadResponse::Proposal(None)),
            (Response::Write(WriteResult::Refused(folkring_book::Refusal::ArchiveUnavailable)), _) => Err(
                ReadError::ArchiveUnavailable("the result of the proposal could not be loaded".to_owned()),
            ),
            (Response::Write(WriteResult::Refused(_)), _) => Err(ReadError::Unavailable),
            (Response::Write(result), ReadRequest::Proposal { .. }) => {
                Ok(ReadResponse::Proposal(Some(Box::new(result))))
            }
            (Response::Write(_) | Response::TooManyWants { .. }, _) => Err(ReadError::Unavailable),
        };
        self.finish_read(read_id, result);
    }

    fn read_at_revision(&mut self, context: &mut Context, read_id: u64, revision: Revision) {
        let read = self.reads.get_mut(&read_id).expect("read_id names a read");
        if revision < Revision::from_epoch(context.map().epoch)
            && !matches!(read.request, ReadRequest::Receipts { .. })
        {
            // Only the shards know the restored revision. Any of them refuses this lookup with it.
            let query = ShardQuery::Offers(vec![folkring_book::OfferId(0)]);
            return self.calls.start_call(context, read_id, CallRequest::Query { revision, query });
        }
        let (response, call) = read.request.plan_read(context.map(), revision);
        read.response = Some(response);
        self.continue_read(context, read_id, call);
    }

    fn continue_read(&mut self, context: &mut Context, read_id: u64, next_call: Option<CallRequest>) {
        if let Some(request) = next_call {
            self.calls.start_call(context, read_id, request);
        }
        if !self.calls.has_calls(read_id) {
            let read = self.reads.get_mut(&read_id).expect("read_id names a read");
            let mut response = read.response.take().expect("a read at a revision has a response");
            read.request.finish_response(&mut response);
            self.finish_read(read_id, Ok(response));
        }
    }

    fn finish_read(&mut self, read_id: u64, result: ReadResult) {
        self.deferred_responses.remove(&read_id);
        if let Some(read) = self.reads.remove(&read_id) {
            self.outputs.push(GatewayOutput::Read { ticket: read.ticket, result });
        }
    }

    /// Handles the reply to the call `tag`.
    pub(crate) fn handle_reply(&mut self, context: &mut Context, from: NodeId, tag: u64, message: Message) {
        let Some(call) = self.calls.take_call(tag) else { return };
        self.calls.record_reply(context, &call, from);
        let Some(read) = self.reads.get_mut(&call.read_id) else { return };
        let revision = match call.request {
            CallRequest::Query { query: ShardQuery::Receipts { after_revision, .. }, .. } => after_revision,
            CallRequest::Query { revision, .. } | CallRequest::Log { after_revision: revision, .. } => {
                revision
            }
            CallRequest::Status | CallRequest::Admin(_) => Revision(0),
        };
        let build_expired =
            |oldest_revision| Some(Err(ReadError::RevisionExpired { revision, oldest_revision }));
        let fallback = match message {
            Message::QueryReply { reply: ShardReply::Unavailable, .. } => None,
            Message::QueryReply { reply: ShardReply::ArchiveUnavailable(reason), .. } => {
                Some(Err(ReadError::ArchiveUnavailable(reason)))
            }
            Message::QueryReply { reply: ShardReply::RevisionExpired { oldest_revision }, .. } => {
                build_expired(oldest_revision).filter(|_| read.record_expiry(context, from))
            }
            Message::QueryReply {
                reply: ShardReply::Restored { restored_revision, next_position }, ..
            } => {
                call.cancel_query(context, tag, Some(from));
                let error = ReadError::Restored { revision, restored_revision, next_position };
                return self.finish_read(call.read_id, Err(error));
            }
            Message::QueryReply { reply: ShardReply::FillsExpired { fill_horizon, time_floors }, .. } => {
                call.cancel_query(context, tag, Some(from));
                return self
                    .finish_read(call.read_id, Err(ReadError::FillsExpired { fill_horizon, time_floors }));
            }
            Message::QueryReply { reply: ShardReply::TooManyWants, .. } => {
                call.cancel_query(context, tag, Some(from));
                return self.calls.split_lookup(context, call);
            }
            Message::QueryReply { reply: ShardReply::NeedsArchive, .. } => {
                call.cancel_query(context, tag, Some(from));
                return self.calls.defer_archive_query(context, call);
            }
            // A replica that has no history yet does not know the restore.
            Message::QueryReply { .. } if read.response.is_none() => None,
            Message::QueryReply { reply, .. } => {
                call.cancel_query(context, tag, Some(from));
                let response = read.response.as_mut().expect("a read at a revision has a response");
                let next_call = read.request.merge_reply(response, reply);
                return self.continue_read(context, call.read_id, next_call);
            }
            Message::FetchedLog { reply: FetchReply::Truncated { oldest }, .. } => {
                build_expired(oldest.revision)
            }
            Message::FetchedLog { reply: FetchReply::Batches(batches), .. } => {
                if !batches.is_empty() || revision >= self.commit_revision {
                    return self.finish_read(call.read_id, Ok(ReadResponse::Log(batches)));
                }
                None
            }
            Message::Status { status, .. } => {
                status.leader.inspect(|&leader| self.calls.set_leader(leader));
                if status.leader.is_none_or(|leader| leader == from) {
                    return self.finish_read(call.read_id, Ok(ReadResponse::ClusterStatus(status)));
                }
                Some(Ok(ReadResponse::ClusterStatus(status)))
            }
            Message::AdminReply { result, .. } => {
                let result = result.map(|map_version| ReadResponse::Admin { map_version });
                let is_revocation =
                    matches!(&call.request, CallRequest::Admin(command) if command.is_revocation());
                let is_delayed = is_revocation && result.is_ok();
                self.finish_read(call.read_id, result.map_err(ReadError::InvalidCommand));
                let output = self.outputs.pop_if(|_| is_delayed);
                return self
                    .revocation_results
                    .extend(output.map(|output| (context.now + REVOCATION_DELAY, output)));
            }
            _ => None,
        };
        self.try_next_node(context, from, tag, call, fallback);
    }

    /// Another node may retain more history, or know more, than `from`, which gave `fallback`.
    fn try_next_node(
        &mut self,
        context: &Context,
        from: NodeId,
        tag: u64,
        call: Call,
        fallback: Option<ReadResult>,
    ) {
        let read = self.reads.get_mut(&call.read_id).expect("the call's read is open");
        read.fallback = fallback.or(read.fallback.take());
        if from != call.get_current_node() {
            // A late failure of an earlier attempt does not end the current one.
            return self.calls.insert_call(tag, call);
        }
        match read.fallback.take_if(|_| call.has_tried_every_node()) {
            Some(result) => self.finish_read(call.read_id, result),
            None => self.calls.retry_call(context, tag, call),
        }
    }

    pub(crate) fn handle_leader(&mut self, context: &Context, from: NodeId, leader: NodeId) {
        self.calls.set_leader(leader);
        if from != leader {
            self.calls.retry_calls_to(context, from, |request| matches!(request, CallRequest::Admin(_)));
        }
    }

    pub(crate) fn handle_link_down(&mut self, context: &Context, peer: NodeId) {
        self.calls.retry_calls_to(context, peer, |_| true);
    }

    pub(crate) fn poll(&mut self, context: &mut Context) {
        if std::mem::replace(&mut self.polled_map_version, context.map().version) != context.map().version {
            for (read_id, response) in std::mem::take(&mut self.deferred_responses) {
                self.handle_proxy_response(context, read_id, response);
            }
        }
        while let Some((_, output)) = self.revocation_results.pop_front_if(|(time, _)| context.is_due(*time))
        {
            self.outputs.push(output);
        }
        let read_count = self.reads.len();
        while let Some(mut oldest) = self.reads.first_entry()
            && context.is_due(oldest.get().deadline)
        {
            let (read_id, read) = (*oldest.key(), oldest.get_mut());
            let result = match read.response.take() {
                // A scan of sparse slots would otherwise time out at the same point on every retry.
                Some(page @ ReadResponse::Scan { next_cursor: Some(_), .. }) => Ok(page),
                _ => read.fallback.take().unwrap_or(Err(ReadError::Unavailable)),
            };
            self.finish_read(read_id, result);
        }
        if self.reads.len() < read_count {
            self.calls.drop_waiting_queries(|read_id| self.reads.contains_key(&read_id));
        }
        self.calls.poll(context, |read_id| self.reads.contains_key(&read_id));
    }
}
