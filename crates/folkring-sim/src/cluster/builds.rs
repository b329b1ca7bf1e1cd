//! The build on each machine, with the refusals of the server's supervisor and handshake.
//!
//! Every node runs this build's code. An emulated build differs only in the cluster versions that it accepts.

use folkring_wire::version::{ClusterVersion, VersionRange};
use folkring_wire::{MachineId, NodeId};

use super::{Cluster, CrashKind};

impl Cluster {
    pub fn get_build(&self, machine_id: MachineId) -> VersionRange {
        self.builds.get(&machine_id).copied().unwrap_or(self.config.initial_build)
    }

    /// Restarts the machine's nodes with a build that supports `versions`. They stay down if its directory refuses that build.
    pub fn install_build(&mut self, machine_id: MachineId, versions: VersionRange) {
        self.builds.insert(machine_id, versions);
        for node_id in self.list_machine_nodes(machine_id) {
            self.crash_node(node_id, CrashKind::Kill);
            self.restart_node(node_id);
        }
    }

    /// The version that the machine's saved map requires of a build.
    pub fn get_required_version(&self, machine_id: MachineId) -> ClusterVersion {
        let promise = self.promises.get(&machine_id).map(|finalization| finalization.version);
        promise.unwrap_or(self.machine_maps[&machine_id].cluster_version())
    }

    /// Stores or releases the promise that belongs to the machine's saved map, and tells its running nodes.
    pub(super) fn update_promise(&mut self, machine_id: MachineId) {
        let versions = self.get_build(machine_id);
        let promise = self.machine_maps[&machine_id].find_supported_finalization(versions);
        self.promises.remove(&machine_id);
        self.promises.extend(promise.map(|finalization| (machine_id, finalization)));
        let hosts = self.hosts.values_mut().filter(|host| host.machine_id == machine_id);
        for process in hosts.filter_map(|host| host.process.as_mut()) {
            (process.node.context.supported_versions, process.node.context.promise) = (versions, promise);
        }
    }

    /// Whether the handshake fails, because the build of one node lacks the cluster version that the other knows.
    pub(super) fn have_version_conflict(&self, from: NodeId, to: NodeId) -> bool {
        let get_context = |node_id| Some(&self.hosts.get(&node_id)?.process.as_ref()?.node.context);
        !self.builds.is_empty()
            && get_context(from).zip(get_context(to)).is_some_and(|(sender, recipient)| {
                let version = sender.cluster_version().max(recipient.cluster_version());
                !(sender.supported_versions.contains(version)
                    && recipient.supported_versions.contains(version))
            })
    }
}
