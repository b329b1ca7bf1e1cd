//! Checks the acknowledgement rule, which no client can observe: the sequencers' log repairs a shard that
//! was acknowledged too early, unless that log is lost as well.

use folkring_book::Revision;
use folkring_machine_log::MachineLog;
use folkring_sequencer::Sequencer;
use folkring_shard::Shard;
use folkring_wire::batch::Position;
use folkring_wire::report::DurableReport;
use folkring_wire::{NodeId, Role};

use super::{Cluster, Host};

impl Cluster {
    pub(super) fn observe_report(&mut self, sender: NodeId, report: &DurableReport) {
        let Host { role, machine_id, .. } = self.hosts[&sender];
        let host = self.get_host(report.replica);
        if sender == report.replica {
            host.reported_revision = host.reported_revision.max(report.durable_revision);
            host.disk_end = report.map_version.map(|map_version| (report.get_position(), map_version));
        } else if (role, machine_id) == (Role::MachineLog, host.machine_id)
            && report.durable_revision > host.reported_revision
        {
            // Otherwise it passes on the replica's own report, which can include empty slices that nobody stores.
            host.logged_positions.push(report.get_position());
        }
    }

    pub(super) fn observe_commits(&mut self, node_id: NodeId) {
        let process = self.hosts.get_mut(&node_id).and_then(|host| host.process.as_mut());
        if let Some((sequencer, _)) = process.and_then(|process| process.node.as_role::<Sequencer>()) {
            self.log.observe_commits(self.now, sequencer);
        }
    }

    /// Whether the machine log has reported, for `host`, an entry that has or follows the transaction at `revision`.
    fn has_logged(&self, host: &Host, revision: Revision) -> bool {
        let mut positions = host.logged_positions.iter().rev();
        positions.any(|&position| {
            position.revision >= revision && self.log.find_committed_prefix(position) >= revision
        })
    }

    /// Requires that a machine log with an undamaged disk still has what it reported beyond each replica's disk.
    pub(super) fn verify_recovered_machine_log(&mut self, node_id: NodeId) {
        for replica in self.list_machine_nodes(self.hosts[&node_id].machine_id) {
            let is_intact = [node_id, replica].iter().all(|id| !self.hosts[id].has_lost_synced_data);
            let disk_end =
                self.hosts[&replica].disk_end.filter(|_| is_intact && self.map.nodes.contains_key(&replica));
            let Some((position, map_version)) = disk_end else { continue };
            let process = self.get_host(node_id).process.as_mut().expect("node_id has just started");
            let Some((machine_log, _)) = process.node.as_role::<MachineLog>() else { return };
            let suffix = machine_log.read_suffix(replica, position, map_version);
            let end = suffix.entries.last().map_or(position, |last| last.batch.position);
            let next_revision = self.log.find_committed_prefix(end).max(position.revision).next();
            assert!(
                !self.has_logged(&self.hosts[&replica], next_revision),
                "machine log {node_id} lost revision {next_revision}, which it reported for replica {replica}"
            );
        }
    }

    /// Requires that a majority of each touched shard has reported `revision` as durable.
    pub(crate) fn verify_acknowledgement(&self, revision: Revision) {
        let has_reported = |replica: &&NodeId| {
            self.hosts
                .get(replica)
                .is_some_and(|host| host.reported_revision >= revision || self.has_logged(host, revision))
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
            || has_counted("machine_log_corrupt_at_start")
            || host.has_started && has_counted("sequencer_started_without_log");
        assert!(
            host.has_lost_synced_data || !has_discarded,
            "node {node_id} ({:?}) discarded undamaged files",
            host.role
        );
    }

    /// The end of a running replica's log, which it has applied as far as it is stable.
    pub fn get_logged_revision(&mut self, replica: NodeId) -> Option<Revision> {
        Some(self.get_log_end(replica)?.revision)
    }

    fn get_log_end(&mut self, replica: NodeId) -> Option<Position> {
        Some(self.get_host(replica).process.as_mut()?.node.as_role::<Shard>()?.0.get_log_end())
    }

    /// Requires that a replica with an undamaged disk has recovered every transaction that it reported.
    pub(super) fn verify_recovered_replica(&mut self, node_id: NodeId) {
        let (end, host) = (self.get_log_end(node_id), &self.hosts[&node_id]);
        let (Role::Shard(shard_id), Some(end)) = (host.role, end) else { return };
        if host.has_lost_synced_data || self.get_process_counter(node_id, "node_unreadable_files") > 0 {
            return;
        }
        // The replica may have deleted what a recovery has dropped, which the reference log does not know yet.
        let kept_revision = self.log.find_kept_revision(shard_id, end.index);
        let last_revision = kept_revision.into_iter().fold(host.reported_revision, Ord::min);
        let was_always_owned =
            |&slot| self.map_history.iter().all(|map| map.get_slot_owner(slot) == shard_id);
        let reported = self.log.transactions.iter().take_while(|logged| logged.revision <= last_revision);
        let lost = reported
            .skip_while(|logged| logged.revision <= end.revision)
            .find(|transaction| transaction.slots.iter().any(was_always_owned));
        assert!(lost.is_none(), "replica {node_id} lost a transaction that it reported as durable\n{lost:?}");
    }
}
