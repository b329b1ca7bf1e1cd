//! Access to the server processes of a system under test: their resource use, and fault injection.

use std::collections::BTreeMap;

use anyhow::{Result, bail};

pub use crate::generator::OfferFilter;
use crate::workload::Fault;

/// The role under which the sequencer that leads is reported.
pub(crate) const LEADER_ROLE: &str = "leader";
/// Among the leader's counters.
pub(crate) const MAP_VERSION_GAUGE: &str = "map_version";

/// The cumulative resource use of one server process.
#[derive(Clone, Debug, Default)]
pub struct NodeSample {
    /// Identifies the process among the samples of a run.
    pub node_id: u64,
    pub machine_id: u32,
    pub role: String,
    pub cpu_s: f64,
    pub resident_bytes: u64,
    /// Monotonic counters. The report shows their increase by role.
    pub counters: BTreeMap<String, u64>,
}

/// The machines that a fault affects.
pub struct FaultTargets {
    pub machine_ids: Vec<u32>,
    /// Accepts the offers whose shard has a replica on those machines. `None` accepts all.
    pub offer_filter: Option<OfferFilter>,
}

/// Every method may block. It is called on a thread that has entered a Tokio runtime but does not drive it.
pub trait Servers: Send + Sync {
    /// Called about once per second.
    fn sample_nodes(&self) -> Result<Vec<NodeSample>>;

    /// Whether all machines are emulated on one host.
    fn is_single_host(&self) -> bool {
        true
    }

    /// If `false`, a run lists `faults` in its ignored keys.
    fn can_inject_faults(&self) -> bool {
        false
    }

    /// Resolves `fault.target`, shortly before the fault starts. `random_value` decides a random choice.
    fn select_targets(&self, fault: &Fault, _random_value: u64) -> Result<FaultTargets> {
        bail!("target {:?} is not supported", fault.target)
    }

    fn start_fault(&self, fault: &Fault, _machine_ids: &[u32]) -> Result<()> {
        bail!("fault {:?} is not supported", fault.kind)
    }

    /// Restarts, resumes or reconnects the machines. It is not called after `destroy`.
    fn end_fault(&self, _machine_ids: &[u32]) -> Result<()> {
        Ok(())
    }
}
