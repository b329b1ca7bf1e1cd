//! The requests of readiness probes and of a rolling restart.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use folkring_wire::{ClusterMap, NodeId, Role};

use super::{Envelope, Operator, REPLY_TIMEOUT};
use crate::machine::Machine;
use crate::readiness::NodeReadiness;
use crate::restart_lease::{LeaseHolder, find_excluding_holder};

impl Operator {
    /// Reaches only the nodes of `machine`, on which this process must run. It needs no certificate and no name lookup.
    pub fn for_own_machine(machine: &Machine, map: Arc<ClusterMap>) -> Result<Self> {
        Ok(Self {
            bundle: machine.bundle.clone(),
            config: machine.bundle.read_config()?,
            map,
            credentials: None,
            own_machine: Some(machine.machine_id),
            reply_timeout: REPLY_TIMEOUT,
        })
    }

    pub(crate) fn fetch_readiness(&self, nodes: Vec<NodeId>) -> Result<BTreeMap<NodeId, NodeReadiness>> {
        let replies = self.exchange_messages(nodes, &Envelope::GetReadiness, |_, _| false)?;
        let replies = replies.into_iter().filter_map(|(sender, reply)| match reply {
            Envelope::Readiness(readiness) => Some((sender, readiness)),
            _ => None,
        });
        Ok(replies.collect())
    }

    /// Asks each of `nodes` whether its machine could start from the binary and the bundle that are installed now.
    pub fn check_restarts(&self, nodes: Vec<NodeId>) -> Result<BTreeMap<NodeId, Result<(), String>>> {
        let replies = self.exchange_messages(nodes, &Envelope::CheckRestart, |_, _| false)?;
        let results = replies.into_iter().filter_map(|(sender, reply)| match reply {
            Envelope::RestartChecked(result) => Some((sender, result)),
            _ => None,
        });
        Ok(results.collect())
    }

    /// Returns the holder that excludes `holder`, if any. Cluster version 1 has no leases.
    pub fn renew_restart_lease(
        &self,
        holder: &LeaseHolder,
        duration: Duration,
    ) -> Result<Option<LeaseHolder>> {
        let Some(since) = self.map.cluster_version().since() else { return Ok(None) };
        let request = Envelope::RenewRestartLease(since, holder.clone(), duration);
        let replies = self.exchange_messages(self.map.list_nodes(Role::Sequencer), &request, |_, _| false)?;
        let results = replies.into_values().filter_map(|reply| match reply {
            Envelope::RestartLeaseRenewed(_, other_holder) => Some(other_holder),
            _ => None,
        });
        Ok(find_excluding_holder(results.collect()))
    }

    /// Restarts the machine of each of `nodes` whose supervisor is still one of `supervisor_ids`.
    pub fn request_restarts(&self, nodes: Vec<NodeId>, supervisor_ids: Vec<u64>) -> Result<()> {
        self.exchange_messages(nodes, &Envelope::RestartMachines { supervisor_ids }, |_, _| false).map(drop)
    }
}
