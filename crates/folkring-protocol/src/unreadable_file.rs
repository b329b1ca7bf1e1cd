//! Stands in for the role of a node that cannot read one of its files, and decides whether the file counts as corrupt.
//!
//! A read error can be transient and affect a whole disk or all nodes at once, as in an outage of a storage network. So the
//! node gives up its data only if the read keeps failing while each new file can be read back, and while the leader finds the
//! other holders of that data healthy. In every case the process then exits, and the next one opens the role.

use std::sync::Arc;

use folkring_role::{Context, DiskCompletion, DiskLane, Pacer, RoleMachine};
use folkring_shard::Shard;
use folkring_storage::{FileSystem, Result};
use folkring_wire::status::{ClusterStatus, RoleStatus};
use folkring_wire::{Instant, Message, NodeId, Role};

use crate::read_monitor::{FAILED_READ_NAME, FailedRead};

/// In `health_timeout`s since the start. By the first, the leader has dropped each report from before this node's failure,
/// so two nodes cannot rely on each other. At the second, the role gets another try, since it may rarely need the file.
const FIRST_REQUEST_TIMEOUT_COUNT: u32 = 2;
const DEADLINE_TIMEOUT_COUNT: u32 = 3;
const REPLACEMENT_NAME: &str = "corrupt.tmp";
/// Longer than the header of a record file, and not a valid one.
const CORRUPT_CONTENTS: [u8; 64] = [0xff; 64];

enum Decision {
    Retry {
        has_disk_failed: bool,
    },
    /// With the last part of the reason.
    Exit(&'static str),
}

pub struct UnreadableFile {
    file_system: Arc<dyn FileSystem>,
    failure: FailedRead,
    are_peers_healthy: bool,
    /// A new file has failed too in this process, so the error may be intermittent and says nothing about one file.
    has_disk_failed: bool,
    is_reading: bool,
    retry_pacer: Pacer,
}

impl UnreadableFile {
    pub fn new(file_system: Arc<dyn FileSystem>, failure: FailedRead) -> Self {
        Self {
            file_system,
            failure,
            are_peers_healthy: false,
            has_disk_failed: false,
            is_reading: false,
            retry_pacer: Pacer::default(),
        }
    }

    fn describe_failure(&self) -> String {
        let FailedRead { file_name, offset, error, .. } = &self.failure;
        format!("cannot read file {file_name} at offset {offset}: {error}")
    }
}

/// Whether a majority of the sequencers is healthy, and so is each other replica and machine log of this node's shards.
fn are_peers_healthy(context: &Context, status: &ClusterStatus) -> bool {
    let map = context.map();
    let is_healthy = |node_id| status.nodes.iter().any(|node| node.node_id == node_id && node.is_healthy);
    let is_own = |replica| replica == context.node_id || map.is_machine_log_of(context.node_id, replica);
    let own_shards = map.shards.iter().filter(|shard| shard.replicas.into_iter().any(is_own));
    let mut peers = own_shards.flat_map(|shard| shard.replicas).filter(|&replica| !is_own(replica));
    let healthy_count = map.list_nodes(Role::Sequencer).filter(|&sequencer| is_healthy(sequencer)).count();
    2 * healthy_count > map.list_nodes(Role::Sequencer).count()
        && peers.all(|peer| is_healthy(peer) && map.find_machine_log(peer).is_none_or(is_healthy))
}

/// Fails unless the disk returns the new file without the page cache.
fn write_replacement(file_system: &dyn FileSystem) -> Result<()> {
    let replacement = file_system.create_file(REPLACEMENT_NAME)?;
    replacement.write_at(0, &CORRUPT_CONTENTS)?;
    replacement.sync()?;
    Ok(replacement.read_uncached_at(0, &mut [0; CORRUPT_CONTENTS.len()])?)
}

/// Makes the next start recover as from a corruption of `file_name`. Call it after [`write_replacement`].
fn abandon_file(file_system: &Arc<dyn FileSystem>, file_name: &str) -> Result<()> {
    if Shard::abandon_file_set(file_system, file_name)? {
        return Ok(());
    }
    file_system.rename_file(REPLACEMENT_NAME, file_name)?;
    Ok(file_system.sync_directory()?)
}

impl RoleMachine for UnreadableFile {
    fn handle_message(&mut self, context: &mut Context, from: NodeId, message: Message) {
        if let Message::Status { tag, status } = message
            && (tag, status.leader) == (context.incarnation, Some(from))
        {
            self.are_peers_healthy = are_peers_healthy(context, &status);
        }
    }

    fn handle_disk_completion(&mut self, context: &mut Context, completion: DiskCompletion) {
        match *completion.downcast::<Result<Decision>>().expect("the only job returns a Decision") {
            Ok(Decision::Retry { has_disk_failed }) => {
                (self.is_reading, self.has_disk_failed) = (false, has_disk_failed)
            }
            Ok(Decision::Exit(decision)) => {
                context.stop_node(format!("{}; {decision}", self.describe_failure()))
            }
            Err(error) => context.stop_node(format!("{}; {error}", self.describe_failure())),
        }
    }

    fn poll(&mut self, context: &mut Context) {
        if !self.retry_pacer.poll_periodic(context, context.settings.health_interval()) {
            return;
        }
        let [is_request_due, is_overdue] = [FIRST_REQUEST_TIMEOUT_COUNT, DEADLINE_TIMEOUT_COUNT]
            .map(|count| context.now >= Instant::default() + context.settings.health_timeout() * count);
        let (map, node_id) = (context.map().clone(), context.node_id);
        for sequencer in map.list_nodes(Role::Sequencer).filter(|&sequencer| sequencer != node_id) {
            // An empty report only requests a newer map, which may name other peers.
            let request = match is_request_due {
                true => Message::GetStatus { tag: context.incarnation },
                false => Message::Health { map_version: map.version, nodes: Vec::new() },
            };
            context.send_message(sequencer, request);
        }
        if std::mem::replace(&mut self.is_reading, true) {
            return;
        }
        let (file_system, failure) = (self.file_system.clone(), self.failure.clone());
        let are_peers_healthy = std::mem::take(&mut self.are_peers_healthy);
        let has_disk_failed = self.has_disk_failed;
        context.run_disk_job(DiskLane::Background, move || -> Result<Decision> {
            // In the opposite order, an outage that ends between the two reads would look like a damaged file.
            let has_disk_failed = has_disk_failed || write_replacement(&*file_system).is_err();
            let decision = if !failure.is_persistent(&*file_system) {
                "the error has ended"
            } else if are_peers_healthy && !has_disk_failed {
                abandon_file(&file_system, &failure.file_name)?;
                "recovering from the other nodes"
            } else if is_overdue && has_disk_failed {
                "keeping the data, because the disk fails for a new file too"
            } else if is_overdue {
                "keeping the data until the other nodes that have it are healthy"
            } else {
                return Ok(Decision::Retry { has_disk_failed });
            };
            file_system.remove_file(FAILED_READ_NAME)?;
            file_system.remove_file(REPLACEMENT_NAME)?;
            Ok(Decision::Exit(decision))
        });
    }

    fn get_status(&self, _context: &Context) -> RoleStatus {
        RoleStatus::from_problem(Default::default(), Some(&self.describe_failure()))
    }

    fn get_health_recipient(&self, _context: &Context) -> Option<NodeId> {
        None
    }
}
