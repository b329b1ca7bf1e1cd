//! The machines of a cluster whose directory is on this host: their resource use and their faults.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use folkring_book::OfferId;
use folkring_deployment::directory::ClusterDirectory;
use folkring_deployment::local::{self, LocalCluster};
use folkring_deployment::{fetch_cluster_status, restart_machines};
use folkring_host::status::{ClusterStatus, MachineStatus};
use folkring_wire::MachineId;
use parking_lot::Mutex;

use super::fault_socket::request_fault;
use crate::servers::{FaultTargets, LEADER_ROLE, MAP_VERSION_GAUGE, NodeSample, Servers};
use crate::workload::{Fault, FaultKind, FaultTarget};

pub struct ClusterMachines {
    directory: ClusterDirectory,
    local: Option<LocalCluster>,
    /// Receives the faults instead of `local`.
    fault_socket: Option<PathBuf>,
    /// The latest observation. A status query waits for dead nodes, which would delay a fault.
    observation: Mutex<Option<(ClusterStatus, Vec<NodeSample>)>>,
    /// The samples before those. Roles move, so the busiest node is the one that has used the most CPU time since.
    earlier_samples: Mutex<Vec<NodeSample>>,
    destroyed_machine_ids: Mutex<BTreeSet<u32>>,
}

impl ClusterMachines {
    pub fn open(directory: ClusterDirectory) -> Result<Self> {
        let local =
            directory.read_map()?.is_local.then(|| LocalCluster::open(directory.clone())).transpose()?;
        Ok(Self {
            directory,
            local,
            fault_socket: None,
            observation: Mutex::default(),
            earlier_samples: Mutex::default(),
            destroyed_machine_ids: Mutex::default(),
        })
    }

    /// Keeps a temporary cluster running until the result is dropped.
    pub fn from_local(cluster: LocalCluster) -> Result<Self> {
        let machines = Self::open(cluster.directory().clone())?;
        Ok(Self { local: Some(cluster), ..machines })
    }

    pub fn with_fault_socket(self, fault_socket: Option<PathBuf>) -> Self {
        Self { fault_socket, ..self }
    }

    pub fn directory(&self) -> &ClusterDirectory {
        &self.directory
    }

    fn get_local(&self) -> Result<&LocalCluster> {
        self.local.as_ref().context("faults can be injected only into a local cluster")
    }

    fn observe_nodes(&self) -> Result<(ClusterStatus, Vec<NodeSample>)> {
        let processes = self.local.as_ref().map(LocalCluster::get_usage).transpose()?.unwrap_or_default();
        let status = fetch_cluster_status(&self.directory)?;
        let nodes = status
            .machines
            .iter()
            .flat_map(|machine| machine.nodes.iter().map(|node| (machine.machine_id, node)));
        let samples = nodes.filter_map(|(machine_id, node)| {
            let mut counters = node.counters.clone();
            let reported = counters
                .remove("cpu_us")
                .map(|cpu_us| cpu_us as f64 / 1e6)
                .zip(counters.remove("resident_bytes"));
            let process = processes.iter().find(|process| process.node_id == node.node_id);
            let (cpu_s, resident_bytes) =
                process.map(|process| (process.cpu_seconds, process.resident_bytes)).or(reported)?;
            counters.extend(node.is_leader.then(|| (MAP_VERSION_GAUGE.to_owned(), status.map_version)));
            let role = if node.is_leader { LEADER_ROLE.to_owned() } else { node.role.clone() };
            Some(NodeSample {
                node_id: node.node_id.into(),
                machine_id,
                role,
                cpu_s,
                resident_bytes,
                counters,
            })
        });
        let samples = samples.collect();
        Ok((status, samples))
    }
}

impl Servers for ClusterMachines {
    fn sample_nodes(&self) -> Result<Vec<NodeSample>> {
        let observation = self.observe_nodes()?;
        let samples = observation.1.clone();
        if let Some((_, previous_samples)) = self.observation.lock().replace(observation) {
            *self.earlier_samples.lock() = previous_samples;
        }
        Ok(samples)
    }

    fn is_single_host(&self) -> bool {
        self.local.is_some()
    }

    /// `destroy` deletes a machine's data, so a cluster must have been created for fault injection.
    fn can_inject_faults(&self) -> bool {
        self.fault_socket.is_some()
            || (self.local.is_some()
                && self.directory.read_config().is_ok_and(|config| config.fault_injection))
    }

    fn select_targets(&self, fault: &Fault, random_value: u64) -> Result<FaultTargets> {
        // Several hosts are sampled so rarely that the roles may have moved.
        let observation = self.observation.lock().clone().filter(|_| self.is_single_host());
        let (mut status, mut samples) = observation.map_or_else(|| self.observe_nodes(), Ok)?;
        subtract_cpu_times(&mut samples, &self.earlier_samples.lock());
        status.machines.retain(|machine| !self.destroyed_machine_ids.lock().contains(&machine.machine_id));
        ensure!(!status.machines.is_empty(), "every machine has been destroyed");
        let machines = select_machines(&status.machines, &samples, fault.target, random_value);
        let shard_ids: BTreeSet<u32> =
            machines.iter().flat_map(|machine| &machine.nodes).filter_map(|node| node.shard_id).collect();
        let map = self.directory.read_map()?;
        let is_faulted_slot: Vec<bool> =
            map.slot_owners.iter().map(|shard_id| shard_ids.contains(&shard_id.0.into())).collect();
        Ok(FaultTargets {
            machine_ids: machines.iter().map(|machine| machine.machine_id).collect(),
            offer_filter: Some(Box::new(move |offer_id| is_faulted_slot[OfferId(offer_id).slot().index()])),
        })
    }

    fn start_fault(&self, fault: &Fault, machine_ids: &[u32]) -> Result<()> {
        if fault.kind == FaultKind::Destroy {
            self.destroyed_machine_ids.lock().extend(machine_ids);
        }
        if let Some(path) = self.fault_socket.as_ref().filter(|_| fault.kind != FaultKind::Restart) {
            return request_fault(path, Some(fault), machine_ids);
        }
        let local_fault = match fault.kind {
            FaultKind::PowerLoss => local::Fault::PowerLoss,
            FaultKind::Pause => local::Fault::Pause,
            FaultKind::SlowDisk => local::Fault::SlowDisk { iops: fault.magnitude as u32 },
            FaultKind::PacketLoss => local::Fault::PacketLoss { percent: fault.magnitude },
            FaultKind::Delay => local::Fault::Delay { milliseconds: fault.magnitude },
            FaultKind::BandwidthLimit => local::Fault::BandwidthLimit { mbit_per_s: fault.magnitude },
            FaultKind::Partition => local::Fault::Partition,
            FaultKind::OneWayPartition => local::Fault::OneWayPartition,
            FaultKind::Destroy => local::Fault::Destroy,
            FaultKind::Restart => {
                let machine_ids = Vec::from_iter(machine_ids.iter().copied().map(MachineId));
                let timeout = Duration::from_secs_f64(fault.duration_s);
                return restart_machines(&self.directory, &machine_ids, timeout, |_| {}, &|_| {}).map(drop);
            }
        };
        self.get_local()?.inject_fault(machine_ids, local_fault)
    }

    fn end_fault(&self, machine_ids: &[u32]) -> Result<()> {
        let mut machine_ids = machine_ids.to_vec();
        machine_ids.retain(|machine_id| !self.destroyed_machine_ids.lock().contains(machine_id));
        match &self.fault_socket {
            Some(path) => request_fault(path, None, &machine_ids),
            None => self.get_local()?.recover_machines(&machine_ids),
        }
    }
}

/// A node that has restarted since `earlier_samples` keeps its time.
fn subtract_cpu_times(samples: &mut [NodeSample], earlier_samples: &[NodeSample]) {
    for sample in samples {
        let earlier = earlier_samples.iter().find(|earlier| earlier.node_id == sample.node_id);
        sample.cpu_s -=
            earlier.map(|earlier| earlier.cpu_s).filter(|&cpu_s| cpu_s <= sample.cpu_s).unwrap_or(0.0);
    }
}

fn select_machines<'a>(
    machines: &'a [MachineStatus],
    samples: &[NodeSample],
    target: FaultTarget,
    random_value: u64,
) -> Vec<&'a MachineStatus> {
    let sum_cpu_ms = |machine: &MachineStatus, role: Option<&str>| -> u64 {
        let nodes = samples.iter().filter(|node| {
            node.machine_id == machine.machine_id && role.is_none_or(|role| role == node.role)
        });
        nodes.map(|node| 1 + (node.cpu_s * 1e3) as u64).sum()
    };
    let find_busiest = |role| {
        Vec::from_iter(
            machines
                .iter()
                .max_by_key(|machine| (sum_cpu_ms(machine, Some(role)), sum_cpu_ms(machine, None))),
        )
    };
    // A zone holds one replica of each shard and a minority of the sequencers.
    let list_domain = |member: &MachineStatus| {
        let mut domain = Vec::from_iter(machines.iter().filter(|machine| machine.zone == member.zone));
        let max_count = (machines.len() / 3).max(1);
        if target == FaultTarget::CoordinatorDomain {
            domain.sort_by_key(|machine| machine.machine_id != member.machine_id);
        }
        domain.truncate(max_count);
        domain
    };
    let random_machine = &machines[random_value as usize % machines.len()];
    match target {
        FaultTarget::Random => vec![random_machine],
        FaultTarget::BusiestCoordinator if samples.iter().any(|node| node.role == LEADER_ROLE) => {
            find_busiest(LEADER_ROLE)
        }
        // The sample was taken during an election.
        FaultTarget::BusiestCoordinator => find_busiest("sequencer"),
        // Shards have no leader.
        FaultTarget::BusiestShardLeader => find_busiest("shard"),
        FaultTarget::BusiestProxy => find_busiest("proxy"),
        FaultTarget::BusiestFeedServer => find_busiest("gateway"),
        FaultTarget::BusiestLogServer => find_busiest("log_server"),
        FaultTarget::BusiestCache => find_busiest("cache"),
        FaultTarget::FailureDomain => list_domain(random_machine),
        FaultTarget::CoordinatorDomain => {
            list_domain(select_machines(machines, samples, FaultTarget::BusiestCoordinator, random_value)[0])
        }
        FaultTarget::All => machines.iter().collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn coordinator_domain_is_a_third_of_the_machines_that_includes_the_leader() {
        let machines = [0, 1, 2, 3, 4, 5, 6].map(|machine_id| MachineStatus {
            machine_id,
            zone: machine_id as u8 % 3,
            ..MachineStatus::default()
        });
        let samples = [NodeSample { machine_id: 6, role: LEADER_ROLE.into(), ..NodeSample::default() }];
        let selected = select_machines(&machines, &samples, FaultTarget::CoordinatorDomain, 1);
        assert_eq!(Vec::from_iter(selected.iter().map(|machine| machine.machine_id)), [6, 0]);
    }

    #[test]
    fn busiest_proxy_is_the_one_that_is_busy_now() {
        let machines = [0, 1].map(|machine_id| MachineStatus { machine_id, ..MachineStatus::default() });
        let create_samples = |cpu_times_s: [f64; 2]| {
            [0, 1].map(|machine_id| NodeSample {
                node_id: machine_id.into(),
                machine_id,
                role: "proxy".into(),
                cpu_s: cpu_times_s[machine_id as usize],
                ..NodeSample::default()
            })
        };
        let mut samples = create_samples([50.1, 11.0]);
        subtract_cpu_times(&mut samples, &create_samples([50.0, 10.0]));
        assert_eq!(select_machines(&machines, &samples, FaultTarget::BusiestProxy, 0)[0].machine_id, 1);
    }
}
