//! Health reports of a shard replica that is still reading its checkpoint and replaying its log.
//!
//! On a large shard that can take longer than `replacement_delay`. The controller would take a silent replica for a
//! dead one, and start a copy that is slower than the rest of the replay. The reports stop while the opening thread
//! uses no CPU time, so a replica whose disk hangs is still replaced.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Instant;

use anyhow::Result;
use folkring_host::addresses::resolve_node_address;
use folkring_host::transport::{Event, Identity, Transport};
use folkring_protocol::status::{NodeHealth, NodeStatus, RoleStatus};
use folkring_protocol::{ClusterMap, Message, Node, NodeConfig, NodeId, Role, Settings};
use tokio_util::sync::CancellationToken;

use crate::Envelope;

/// Like [`Node::open`]. It must run on the main thread.
pub fn open_node(config: NodeConfig, cluster_id: u128) -> Result<Node> {
    let (map, settings, node_id) = (config.map.clone(), config.settings.clone(), config.node_id);
    let (Role::Shard(_), Some(machine_log)) = (map.nodes[&node_id].role, map.find_machine_log(node_id))
    else {
        return Ok(Node::open(config)?);
    };
    let identity = Identity { cluster_id, epoch: map.epoch, node_id, incarnation: rand::random() };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let cancellation = &CancellationToken::new();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            runtime.block_on(cancellation.run_until_cancelled(report_progress(
                identity,
                machine_log,
                map,
                settings,
            )))
        });
        let _guard = cancellation.drop_guard_ref();
        Ok(Node::open(config)?)
    })
}

/// The main thread's time on a CPU, its time in the run queue and its number of time slices.
fn read_scheduler_statistics() -> Option<Vec<u8>> {
    std::fs::read("/proc/self/schedstat").ok()
}

async fn report_progress(
    identity: Identity,
    machine_log: NodeId,
    map: Arc<ClusterMap>,
    settings: Arc<Settings>,
) {
    let Identity { cluster_id, node_id, .. } = identity;
    let role = RoleStatus::from_problem(Default::default(), Some("reading its checkpoint and its log"));
    let health =
        NodeHealth::new(&NodeStatus { node_id, map_version: map.version, role, ..Default::default() });
    let resolve_address =
        |peer| resolve_node_address(cluster_id, &map, Some(map.nodes[&node_id].machine_id), peer);
    let mut transport = Transport::start(identity, None, Vec::new());
    loop {
        let statistics = read_scheduler_statistics();
        let run_transport = poll_fn(|task| {
            while transport.poll_receive(task, Instant::now(), |_: Event<Envelope>| {}) {}
            transport.poll_flush(task, resolve_address);
            Poll::<()>::Pending
        });
        let _ = tokio::time::timeout(settings.health_interval(), run_transport).await;
        if statistics.is_none() || statistics != read_scheduler_statistics() {
            // With a lower `map_version`, the machine log could reply with a map.
            let message = Message::Health { map_version: u64::MAX, nodes: vec![health.clone()] };
            transport.send_message(machine_log, message.channel(), &Envelope::Protocol(message));
        }
    }
}
