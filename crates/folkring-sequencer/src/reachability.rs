//! Detects a leader that has a Raft quorum but that other nodes cannot reach.
//!
//! Raft keeps such a leader indefinitely, although nothing can be acknowledged. The affected nodes keep
//! sending `FindLeader`, so a follower that receives those messages is better connected than the leader.

use std::collections::BTreeMap;

use folkring_role::Context;
use folkring_wire::{Instant, NodeId, Role};

const MAX_BACKOFF_EXPONENT: u32 = 6;

struct Search {
    started_at: Instant,
    last_heard: Instant,
}

#[derive(Default)]
pub(crate) struct LeaderReachability {
    term: u64,
    searches: BTreeMap<NodeId, Search>,
    /// The fault may be on the searching machines, and then no new leader helps. Each request doubles the
    /// delay before the next, because a change of leader restarts the controller's timers.
    request_count: u32,
    last_request_at: Instant,
}

impl LeaderReachability {
    /// Records a `FindLeader` that arrived while a leader of `term` was known. Returns whether this
    /// follower should request leadership.
    pub fn record_search(&mut self, context: &Context, term: u64, from: NodeId) -> bool {
        let (now, timeout) = (context.now, context.settings.health_timeout());
        // A search repeats every two heartbeats for as long as the leader does not answer.
        let max_gap = context.settings.stream_heartbeat() * 3;
        self.searches.retain(|_, search| self.term == term && now <= search.last_heard + max_gap);
        self.term = term;
        self.searches.entry(from).or_insert(Search { started_at: now, last_heard: now }).last_heard = now;
        if now > self.last_request_at + timeout * (4 << MAX_BACKOFF_EXPONENT) {
            self.request_count = 0;
        }
        let delay = timeout * (1 << self.request_count.min(MAX_BACKOFF_EXPONENT));
        let overdue = self.searches.iter().filter(|(_, search)| now >= search.started_at + delay);
        let is_overdue = |proxy| overdue.clone().any(|(&node_id, _)| node_id == proxy);
        let are_all_proxies_overdue = context.map().list_nodes(Role::Proxy).all(is_overdue);
        let mut machine_ids =
            overdue.filter_map(|(node_id, _)| Some(context.map().nodes.get(node_id)?.machine_id));
        // The cluster works without any one machine, unless that has its only proxy.
        let is_due = are_all_proxies_overdue
            || machine_ids.next().is_some_and(|first| machine_ids.any(|other| other != first));
        if is_due {
            self.searches.clear();
            (self.request_count, self.last_request_at) = (self.request_count + 1, now);
        }
        is_due
    }
}
