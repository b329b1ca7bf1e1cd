//! Faults on the machines of a local cluster. `journal/local-faults.md` compares them with real ones.

use std::collections::BTreeMap;
use std::sync::PoisonError;

use anyhow::{Result, ensure};
use folkring_protocol::MachineId;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use super::LocalCluster;
use super::lifecycle::{signal_machines, wait_for_supervisors};
use crate::files::{remove_directory, write_unsynced_file};
use crate::machine::{Machine, RELOAD_SIGNAL};

/// Network faults affect the links between nodes of different machines. Only `Delay` and `BandwidthLimit` also
/// affect clients' connections.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub enum Fault {
    /// SIGKILL of all processes. Peers see their connections close, and unsynced writes survive.
    Kill,
    /// The machine falls silent without closing its connections, and restarts without its unsynced writes.
    PowerLoss,
    /// SIGSTOP of all processes.
    Pause,
    /// Each sync takes the time of two operations at `iops`.
    SlowDisk { iops: u32 },
    /// This share of the machine's writes waits for a retransmission.
    PacketLoss { percent: f64 },
    /// Everything that the machine sends arrives this much later.
    Delay { milliseconds: f64 },
    /// The machine sends at most this rate in total, and receives at most this rate.
    BandwidthLimit { mbit_per_s: f64 },
    /// The machines with this fault reach only each other.
    Partition,
    /// The machines with this fault receive from the others but cannot send to them.
    OneWayPartition,
    /// The machine falls silent and loses its data directory.
    Destroy,
}

/// The current fault of each faulty machine.
pub(crate) type ActiveFaults = BTreeMap<MachineId, Fault>;

impl LocalCluster {
    /// Applies `fault` to the machines until [`Self::recover_machines`].
    pub fn inject_fault(&self, machine_ids: &[u32], fault: Fault) -> Result<()> {
        ensure!(
            !matches!(
                fault,
                Fault::PowerLoss
                    | Fault::SlowDisk { .. }
                    | Fault::Delay { .. }
                    | Fault::BandwidthLimit { .. }
            ) || self.directory.read_config()?.fault_injection,
            "{fault:?} needs a cluster that was started with --fault-injection"
        );
        let machines = self.select_machines(machine_ids)?;
        let mut faults = self.faults.lock().unwrap_or_else(PoisonError::into_inner);
        for machine in &machines {
            // A machine without power stays so, whatever else happens to it.
            if !matches!(faults.get(&machine.machine_id), Some(Fault::PowerLoss | Fault::Destroy)) {
                faults.insert(machine.machine_id, fault);
            }
        }
        match fault {
            Fault::Kill => kill_machines(&machines),
            // The frozen processes are killed on recovery. Killing them now would notify their peers.
            Fault::Pause | Fault::PowerLoss | Fault::Destroy => {
                signal_machines(&machines, Signal::STOP);
                let mut destroyed = machines.iter().filter(|_| fault == Fault::Destroy);
                destroyed.try_for_each(|machine| remove_directory(&machine.data_directory))
            }
            _ => self.publish_faults(&faults),
        }
    }

    /// Ends any fault on the machines and starts those that are stopped, without waiting for their nodes.
    pub fn recover_machines(&self, machine_ids: &[u32]) -> Result<()> {
        let machines = self.select_machines(machine_ids)?;
        let mut faults = self.faults.lock().unwrap_or_else(PoisonError::into_inner);
        let mut frozen = machines.clone();
        frozen.retain(|machine| {
            matches!(faults.remove(&machine.machine_id), Some(Fault::PowerLoss | Fault::Destroy))
        });
        kill_machines(&frozen)?;
        self.publish_faults(&faults)?;
        signal_machines(&machines, Signal::CONT);
        for machine in machines.iter().filter(|machine| machine.find_supervisor().is_none()) {
            self.spawn_supervisor(machine)?;
        }
        wait_for_supervisors(&machines, true)
    }

    fn select_machines(&self, machine_ids: &[u32]) -> Result<Vec<Machine>> {
        let select_machine = |&machine_id| {
            let machine = self.directory.get_machine(MachineId(machine_id));
            ensure!(machine.run_directory.exists(), "the cluster has no machine_id {machine_id}");
            Ok(machine)
        };
        machine_ids.iter().map(select_machine).collect()
    }

    fn publish_faults(&self, faults: &ActiveFaults) -> Result<()> {
        let (machines, contents) = (self.directory.list_machines(), serde_json::to_vec(faults)?);
        machines.iter().try_for_each(|machine| write_unsynced_file(&machine.faults_file(), &contents))?;
        signal_machines(&machines, RELOAD_SIGNAL);
        Ok(())
    }
}

fn kill_machines(machines: &[Machine]) -> Result<()> {
    signal_machines(machines, Signal::KILL);
    wait_for_supervisors(machines, false)
}
