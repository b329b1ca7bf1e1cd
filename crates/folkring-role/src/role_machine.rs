//! What every role implements, and what it is opened with.

use std::sync::Arc;

use folkring_storage::FileSystem;
use folkring_wire::status::RoleStatus;
use folkring_wire::{ClusterMap, Message, NodeId, Settings};

use crate::{Context, DiskCompletion};

/// The inputs of one role. `handle_*` methods record input; `poll` does the batched work.
pub trait RoleMachine: std::any::Any + Send {
    fn handle_message(&mut self, context: &mut Context, from: NodeId, message: Message);

    fn handle_disk_completion(&mut self, _context: &mut Context, _completion: DiskCompletion) {}

    /// A hint that the connection to `peer` was closed or refused. Roles also detect silent failures.
    fn handle_link_down(&mut self, _context: &mut Context, _peer: NodeId) {}

    fn poll(&mut self, context: &mut Context);

    /// Runs before each health report, for values that are too costly to record as they change.
    fn publish_counters(&self, _context: &mut Context) {}

    fn get_status(&self, context: &Context) -> RoleStatus;

    /// The next node toward the leader. The leader returns its own id.
    fn get_health_recipient(&self, context: &Context) -> Option<NodeId>;
}

pub struct NodeConfig {
    pub node_id: NodeId,
    /// The newest saved map.
    pub map: Arc<ClusterMap>,
    pub settings: Arc<Settings>,
    pub file_system: Arc<dyn FileSystem>,
    /// Must differ for every process start: it is the incarnation and seeds all random choices.
    pub seed: u64,
    /// True only for a node's first process in a new cluster. An empty disk does not imply it.
    pub is_first_start: bool,
}
