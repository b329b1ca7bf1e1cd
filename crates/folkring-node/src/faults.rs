//! Applies the faults that a `LocalCluster` or `benchmarks/multi_host.py` has recorded for this node's machine.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use anyhow::Result;
use folkring_host::fault::{ActiveFaults, Fault};
use folkring_host::files::read_json;
use folkring_host::machine::{Machine, RELOAD_SIGNAL};
use folkring_host::transport::Transport;
use folkring_host::transport::shaping::{Interface, Route, set_client_routes};
use folkring_storage::VolatileFileSystem;
use folkring_wire::{ClusterMap, MachineId};
use tokio::signal::unix::{Signal, signal};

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
        if file_system.is_some() {
            set_client_routes(Route::default(), Route::default());
        }
        Ok(Self { machine: machine.clone(), file_system, reload, map_version: None })
    }

    pub fn poll_faults(&mut self, task: &mut Context, map: &ClusterMap, transport: &mut Transport) {
        if !map.is_local && self.file_system.is_none() {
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
            self.shape_routes(&faults, map, transport);
        }
    }

    fn shape_routes(&self, faults: &ActiveFaults, map: &ClusterMap, transport: &mut Transport) {
        let own_machine = self.machine.machine_id;
        let delay = match faults.get(&own_machine) {
            Some(Fault::Delay { milliseconds }) => Duration::from_secs_f64(milliseconds / 1e3),
            _ => Duration::ZERO,
        };
        let [egress, ingress] =
            ["egress", "ingress"].map(|direction| self.open_interfaces(faults, direction));
        let build_route = |receiver: Option<&MachineId>| {
            let interfaces = [egress.get(&own_machine), receiver.and_then(|receiver| ingress.get(receiver))];
            Route { delay, interfaces: interfaces.into_iter().flatten().cloned().collect() }
        };
        let peers = map.nodes.iter().filter(|(_, node)| node.machine_id != own_machine);
        let routes = peers.map(|(&node_id, node)| (node_id, build_route(Some(&node.machine_id))));
        transport.set_routes(routes.filter(|(_, route)| !route.is_unimpaired()).collect());
        let interfaces = Vec::from_iter(ingress.get(&own_machine).cloned());
        set_client_routes(build_route(None), Route { delay: Duration::ZERO, interfaces });
    }

    /// Opens one direction of each machine that has a bandwidth limit.
    fn open_interfaces(&self, faults: &ActiveFaults, direction: &str) -> BTreeMap<MachineId, Arc<Interface>> {
        let open_interface = |(&machine_id, &fault)| {
            let Fault::BandwidthLimit { mbit_per_s } = fault else { return None };
            let path = self.machine.run_directory.with_file_name(format!("{direction}-{machine_id}"));
            let interface = Interface::open(&path, mbit_per_s)
                .inspect_err(|error| tracing::error!(%error, ?path, "cannot emulate the bandwidth limit"));
            Some((machine_id, Arc::new(interface.ok()?)))
        };
        faults.iter().filter_map(open_interface).collect()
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
