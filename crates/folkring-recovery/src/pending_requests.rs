//! Keeps a request from being repeated while it or its reply is still in transit.
//!
//! Either can take longer than any fixed timeout on a slow link, which their copies would then saturate. So a small probe
//! follows the request on the same connection. The request is lost only if the probe's reply arrives first.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use folkring_wire::NodeId;
use folkring_wire::recovery::{RecoveryReply, RecoveryRequest};

#[derive(Default)]
pub(crate) struct PendingRequests {
    request_count: u64,
    /// By replica.
    request_numbers: BTreeMap<NodeId, u64>,
}

impl PendingRequests {
    /// Returns whether a request may be sent to `replica`, and then counts it as pending.
    pub fn try_start_request(&mut self, replica: NodeId) -> bool {
        let Entry::Vacant(entry) = self.request_numbers.entry(replica) else { return false };
        self.request_count += 1;
        entry.insert(self.request_count);
        true
    }

    pub fn record_reply(&mut self, replica: NodeId, reply: &RecoveryReply) {
        let has_ended = match reply {
            RecoveryReply::Paused(_) | RecoveryReply::Map { .. } => false,
            RecoveryReply::Probed { request_number } => {
                self.request_numbers.get(&replica) == Some(request_number)
            }
            _ => true,
        };
        if has_ended {
            self.request_numbers.remove(&replica);
        }
    }

    pub fn list_probes(&self) -> impl Iterator<Item = (NodeId, RecoveryRequest)> {
        self.request_numbers
            .iter()
            .map(|(&replica, &request_number)| (replica, RecoveryRequest::Probe { request_number }))
    }
}
