//! Checks the acknowledgement rule, which no client can observe: the sequencers' log repairs a shard that
//! was acknowledged too early, unless that log is lost as well.

use folkring_book::Revision;
use folkring_protocol::{NodeId, Role};

use super::Cluster;

impl Cluster {
    /// Requires that a majority of each touched shard has reported `revision` as durable.
    pub(crate) fn verify_acknowledgement(&self, revision: Revision) {
        let has_reported = |replica: &&NodeId| {
            self.hosts.get(replica).is_some_and(|host| host.reported_revision >= revision)
        };
        let transaction = self.log.find_transaction(revision);
        for &slot in &transaction
            .unwrap_or_else(|| panic!("revision {revision} was acknowledged before it was published"))
            .slots
        {
            let is_durable = self.map_history.iter().any(|map| {
                map.get_replicas(map.get_slot_owner(slot)).iter().filter(has_reported).count() >= 2
            });
            assert!(
                is_durable,
                "revision {revision} was acknowledged before slot {slot} was durable on a majority"
            );
        }
    }

    /// Requires that a node that has just started discards its files only after a fault has damaged them.
    pub(super) fn verify_discarded_files(&self, node_id: NodeId) {
        let host = &self.hosts[&node_id];
        let has_counted = |name| self.get_process_counter(node_id, name) > 0;
        let has_discarded = has_counted("sequencer_corrupt_log_erased")
            || has_counted("shard_corrupt_at_start")
            || host.has_started && has_counted("sequencer_started_without_log");
        assert!(
            host.has_lost_synced_data || !has_discarded,
            "node {node_id} ({:?}) discarded undamaged files",
            host.role
        );
    }

    /// Requires that a replica with an undamaged disk has recovered every transaction that it reported.
    pub(super) fn verify_recovered_replica(&self, node_id: NodeId) {
        let host = &self.hosts[&node_id];
        let (Role::Shard(shard_id), Some(status)) = (host.role, self.get_status(node_id)) else { return };
        if host.has_lost_synced_data {
            return;
        }
        let was_always_owned =
            |&slot| self.map_history.iter().all(|map| map.get_slot_owner(slot) == shard_id);
        let reported =
            self.log.transactions.iter().take_while(|logged| logged.revision <= host.reported_revision);
        let lost = reported
            .skip_while(|logged| logged.revision <= status.revision)
            .find(|transaction| transaction.slots.iter().any(was_always_owned));
        assert!(lost.is_none(), "replica {node_id} lost a transaction that it reported as durable\n{lost:?}");
    }
}
