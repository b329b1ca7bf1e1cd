//! Obtains ordered bodies from whoever has them: this server's disk, the servers of their stripe, or their proxy.

use std::collections::{BTreeMap, BTreeSet};

use folkring_book::Revision;
use folkring_role::Context;
use folkring_wire::map::StripeId;
use folkring_wire::order::{BodyName, OrderedBody};
use folkring_wire::stripe::Body;
use folkring_wire::{Instant, NodeId};

use crate::store::FetchedBodies;

/// Further requests are ignored until bodies have expired. Callers repeat their requests.
const MAX_BYTES: usize = 256 << 20;
/// One message requests bodies of at most about this size.
const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// The timeout of a request doubles after each round through the holders, this many times.
const MAX_BACKOFF_COUNT: u32 = 5;

struct Request {
    stripe_id: StripeId,
    proxy: NodeId,
    body: Option<Body>,
    expires_at: Instant,
    /// The nodes that were asked in this round.
    asked_nodes: Vec<NodeId>,
    awaited_node: Option<NodeId>,
    /// The nodes that have answered that they lack the body.
    lacking_nodes: BTreeSet<NodeId>,
    round_count: u32,
    retry_at: Instant,
}

#[derive(Default)]
pub(crate) struct BodyFetcher {
    requests: BTreeMap<BodyName, Request>,
    byte_count: usize,
    /// These are asked last, because their last request timed out.
    silent_nodes: BTreeSet<NodeId>,
}

impl BodyFetcher {
    /// Returns the body if it has arrived. It is fetched or held for a while after each call, so that replicas which
    /// catch up together share it.
    pub fn request_body(&mut self, context: &Context, ordered: &OrderedBody) -> Option<Body> {
        if !self.requests.contains_key(&ordered.name) {
            (self.byte_count < MAX_BYTES).then_some(())?;
            self.byte_count += ordered.name.byte_count as usize;
        }
        let request = self.requests.entry(ordered.name).or_insert(Request {
            stripe_id: ordered.stripe_id,
            proxy: ordered.batch_name.proxy,
            body: None,
            expires_at: context.now,
            asked_nodes: Vec::new(),
            awaited_node: None,
            lacking_nodes: BTreeSet::new(),
            round_count: 0,
            retry_at: context.now,
        });
        request.expires_at = context.now + context.settings.stream_timeout() * 4;
        request.body.clone()
    }

    /// Whether the body's entry is stable and no server of its stripe has the body, so that a wait is useless. The shards
    /// have that entry. A body that is not stable may still come from its proxy, or else needs a recovery.
    pub fn is_gone(&self, context: &Context, ordered: &OrderedBody, stable_revision: Revision) -> bool {
        let Some(request) = self.requests.get(&ordered.name) else { return false };
        let servers = context.map().list_stripe_sources(context.node_id, ordered.stripe_id);
        request.body.is_none()
            && ordered.outcomes.previous_revision.0 + ordered.transaction_count <= stable_revision.0
            && servers.iter().all(|server| request.lacking_nodes.contains(server))
    }

    pub fn handle_reply(&mut self, context: &Context, from: NodeId, bodies: FetchedBodies) {
        self.silent_nodes.remove(&from);
        for (name, body) in bodies {
            let Some(request) = self.requests.get_mut(&name).filter(|request| request.body.is_none()) else {
                continue;
            };
            request.body = body.filter(|body| body.compute_name(name.base_index) == name);
            request.lacking_nodes.insert(from);
            if request.awaited_node.take_if(|awaited| *awaited == from).is_some() {
                request.retry_at = context.now;
            }
        }
    }

    /// Returns the requests that are due, each with its recipient. That can be this server.
    pub fn take_due_requests(&mut self, context: &mut Context) -> Vec<(NodeId, Vec<BodyName>)> {
        let mut messages = BTreeMap::<NodeId, (usize, Vec<BodyName>)>::new();
        let mut full_messages = Vec::new();
        self.requests.retain(|&name, request| {
            if context.now >= request.expires_at {
                self.byte_count -= name.byte_count as usize;
                return false;
            }
            if request.body.is_some() || !context.is_due(request.retry_at) {
                return true;
            }
            self.silent_nodes.extend(request.awaited_node);
            let backoff_factor = 1 << request.round_count.min(MAX_BACKOFF_COUNT);
            request.retry_at = context.now + context.get_silence_timeout() * backoff_factor;
            context.request_poll(request.retry_at);
            request.awaited_node = request.select_holder(context, &self.silent_nodes);
            let Some(holder) = request.awaited_node else {
                request.asked_nodes.clear();
                request.round_count += 1;
                return true;
            };
            request.asked_nodes.push(holder);
            let message = messages.entry(holder).or_default();
            message.0 += name.byte_count as usize;
            message.1.push(name);
            if message.0 >= MAX_MESSAGE_BYTES {
                full_messages.push((holder, std::mem::take(message).1));
            }
            true
        });
        full_messages.extend(messages.into_iter().map(|(holder, (_, names))| (holder, names)));
        full_messages.retain(|(_, names)| !names.is_empty());
        full_messages
    }
}

impl Request {
    fn select_holder(&self, context: &Context, silent_nodes: &BTreeSet<NodeId>) -> Option<NodeId> {
        let (map, own_id) = (context.map(), context.node_id);
        let own_disk = (map.get_stripe_of(own_id) == Some(self.stripe_id)).then_some(own_id);
        let holders = own_disk.into_iter().chain(map.list_stripe_sources(own_id, self.stripe_id));
        (holders.chain(map.nodes.contains_key(&self.proxy).then_some(self.proxy)))
            .filter(|holder| !self.asked_nodes.contains(holder))
            .min_by_key(|holder| *holder != own_id && silent_nodes.contains(holder))
    }
}
