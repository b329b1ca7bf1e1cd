//! Faults on the machines of a local cluster. `journal/local-faults.md` compares them with real ones.

use std::sync::PoisonError;

use anyhow::{Result, ensure};
use folkring_host::fault::{ActiveFaults, Fault};
use folkring_host::files::{remove_directory, write_unsynced_file};
use folkring_host::machine::{Machine, RELOAD_SIGNAL};
use folkring_wire::MachineId;
use rustix::process::Signal;

use super::LocalCluster;
use super::lifecycle::{signal_machines, wait_for_supervisors};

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
