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
use folkring_protocol::Node;
use folkring_role::NodeConfig;
use folkring_wire::status::{NodeHealth, NodeStatus, RoleStatus};
use folkring_wire::{ClusterMap, Message, NodeId, Role, Settings};
use rustix::process::Pid;
use tokio_util::sync::CancellationToken;

use crate::Envelope;

/// Like [`Node::open`].
pub fn open_node(config: NodeConfig, cluster_id: u128) -> Result<Node> {
    let (map, settings, node_id) = (config.map.clone(), config.settings.clone(), config.node_id);
    Ok(run_with_reports(cluster_id, node_id, map, settings, || Node::open(config))??)
}

fn run_with_reports<T>(
    cluster_id: u128,
    node_id: NodeId,
    map: Arc<ClusterMap>,
    settings: Arc<Settings>,
    open_files: impl FnOnce() -> T,
) -> Result<T> {
    let (Role::Shard(_), Some(machine_log)) = (map.nodes[&node_id].role, map.find_machine_log(node_id))
    else {
        return Ok(open_files());
    };
    let identity = Identity { cluster_id, epoch: map.epoch, node_id, incarnation: rand::random() };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let thread_id = rustix::thread::gettid();
    let cancellation = &CancellationToken::new();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            runtime.block_on(cancellation.run_until_cancelled(report_progress(
                thread_id,
                identity,
                machine_log,
                map,
                settings,
            )))
        });
        let _guard = cancellation.drop_guard_ref();
        Ok(open_files())
    })
}

/// A thread's time on a CPU, its time in the run queue and its number of time slices.
fn read_scheduler_statistics(thread_id: Pid) -> Option<Vec<u8>> {
    std::fs::read(format!("/proc/self/task/{}/schedstat", thread_id.as_raw_pid())).ok()
}

async fn report_progress(
    thread_id: Pid,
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
        let statistics = read_scheduler_statistics(thread_id);
        let run_transport = poll_fn(|task| {
            while transport.poll_receive(task, Instant::now(), |_: Event<Envelope>| {}) {}
            transport.poll_flush(task, resolve_address);
            Poll::<()>::Pending
        });
        let _ = tokio::time::timeout(settings.health_interval(), run_transport).await;
        if statistics.is_none() || statistics != read_scheduler_statistics(thread_id) {
            // With a lower `map_version`, the machine log could reply with a map.
            let message = Message::Health { map_version: u64::MAX, nodes: vec![health.clone()] };
            transport.send_message(machine_log, message.channel(), &Envelope::Protocol(message));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use folkring_host::addresses::format_socket_name;
    use folkring_host::transport::Listener;
    use folkring_topology::plan_cluster;

    use super::*;

    #[test]
    fn machine_log_receives_an_unhealthy_report_while_its_replica_opens() {
        let map = Arc::new(plan_cluster(vec![Default::default(); 3], &Default::default()).unwrap());
        let (cluster_id, replica) = (rand::random(), map.shards[0].replicas[0]);
        let node_id = map.find_machine_log(replica).unwrap();
        let receive_report = async {
            let listener = Listener::bind_local(&format_socket_name(cluster_id, node_id)).unwrap();
            let identity = Identity { cluster_id, epoch: 0, node_id, incarnation: 1 };
            let (mut transport, mut reports) = (Transport::start(identity, None, vec![listener]), Vec::new());
            let deadline = Instant::now() + Duration::from_secs(30);
            while reports.is_empty() && Instant::now() < deadline {
                let mut handle_event = |event| {
                    if let Event::Message {
                        message: Envelope::Protocol(Message::Health { nodes, .. }), ..
                    } = event
                    {
                        reports = nodes;
                    }
                };
                poll_fn(|task| Poll::Ready(transport.poll_receive(task, Instant::now(), &mut handle_event)))
                    .await;
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            reports
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let settings = Arc::new(Settings { health_interval_ms: 20, ..Settings::default() });
        let reports =
            run_with_reports(cluster_id, replica, map, settings, || runtime.block_on(receive_report))
                .unwrap();
        assert_eq!(
            Vec::from_iter(reports.iter().map(|report| (report.node_id, report.is_healthy))),
            [(replica, false)]
        );
    }
}
