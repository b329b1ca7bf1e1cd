//! Applies the faults that [`crate::local::LocalCluster`] has recorded for this node's machine.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use anyhow::Result;
use folkring_protocol::{ClusterMap, MachineId};
use folkring_storage::VolatileFileSystem;
use tokio::signal::unix::{Signal, signal};

use crate::files::read_json;
use crate::local::{ActiveFaults, Fault};
use crate::machine::{Machine, RELOAD_SIGNAL};
use crate::transport::Transport;

/// An emulated slow disk charges each sync a write and a flush.
const OPERATIONS_PER_SYNC: u64 = 2;

pub struct FaultInjector {
    machine: Machine,
    file_system: Option<Arc<VolatileFileSystem>>,
    reload: Signal,
    /// The map for which the faults were last applied.
    map_version: Option<u64>,
}

impl FaultInjector {
    pub fn new(machine: &Machine, file_system: Option<Arc<VolatileFileSystem>>) -> Result<Self> {
        let reload = signal(RELOAD_SIGNAL.as_raw().into())?;
        Ok(Self { machine: machine.clone(), file_system, reload, map_version: None })
    }

    pub fn poll_faults(&mut self, task: &mut Context, map: &ClusterMap, transport: &mut Transport) {
        if !map.is_local {
            return;
        }
        while let Poll::Ready(Some(())) = self.reload.poll_recv(task) {
            self.map_version = None;
        }
        if self.map_version.replace(map.version) == Some(map.version) {
            return;
        }
        let faults: ActiveFaults = read_json(&self.machine.faults_file()).unwrap_or_default();
        let own_machine = self.machine.machine_id;
        let probabilities = (map.nodes.iter())
            .map(|(&node_id, node)| (node_id, get_loss_probability(&faults, own_machine, node.machine_id)));
        transport
            .set_loss_probabilities(probabilities.filter(|&(_, probability)| probability > 0.0).collect());
        if let Some(file_system) = &self.file_system {
            file_system.set_sync_delay(match faults.get(&own_machine) {
                Some(&Fault::SlowDisk { iops }) => Duration::from_secs(OPERATIONS_PER_SYNC) / iops.max(1),
                _ => Duration::ZERO,
            });
        }
    }
}

fn get_loss_probability(faults: &ActiveFaults, sender: MachineId, receiver: MachineId) -> f64 {
    match (faults.get(&sender), faults.get(&receiver)) {
        _ if sender == receiver => 0.0,
        (Some(Fault::Partition), Some(Fault::Partition))
        | (Some(Fault::OneWayPartition), Some(Fault::OneWayPartition)) => 0.0,
        (Some(Fault::Partition | Fault::OneWayPartition), _) | (_, Some(Fault::Partition)) => 1.0,
        (Some(Fault::PacketLoss { percent }), _) => percent / 100.0,
        _ => 0.0,
    }
}
