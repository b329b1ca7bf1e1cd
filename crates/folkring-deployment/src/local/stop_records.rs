//! Decides which sequencers of a local cluster get a [`StopRecord`] at a stop, and which keep it at a start.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use folkring_host::operator::{NodeReport, Operator};
use folkring_host::stop_record::StopRecord;
use folkring_wire::status::COMMIT_INDEX_GAUGE;
use folkring_wire::{ClusterMap, NodeId, Role};

use crate::directory::ClusterDirectory;

/// How long a stop waits for an election or a catch-up to end.
const HEALTH_TIMEOUT: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

fn locate_stop_record(directory: &ClusterDirectory, map: &ClusterMap, node_id: NodeId) -> StopRecord {
    StopRecord::new(&directory.get_machine(map.nodes[&node_id].machine_id), node_id)
}

/// The records to write once the cluster has stopped, each with its commit index. A sequencer that is still
/// catching up after `HEALTH_TIMEOUT` gets none.
pub fn list_stop_records(directory: &ClusterDirectory) -> Result<Vec<(StopRecord, u64)>> {
    let map = directory.read_map()?;
    let reports = fetch_healthy_reports(directory, &map)?;
    let records = reports.into_iter().filter_map(|(node_id, report)| {
        let (_, index) = report.status.counters.iter().find(|(name, _)| name == COMMIT_INDEX_GAUGE)?;
        Some((locate_stop_record(directory, &map, node_id), *index))
    });
    Ok(records.collect())
}

/// A start with every disk in place needs no evidence, so it keeps the stricter quorum.
pub fn remove_unneeded_stop_records(directory: &ClusterDirectory) -> Result<()> {
    let map = directory.read_map()?;
    let records: Vec<_> =
        map.list_nodes(Role::Sequencer).map(|node_id| locate_stop_record(directory, &map, node_id)).collect();
    if records.iter().all(|record| record.read_commit_index().is_some()) {
        records.iter().try_for_each(StopRecord::remove)?;
    }
    Ok(())
}

/// The reports of the healthy sequencers. It waits for the others, unless one of them cannot answer.
fn fetch_healthy_reports(
    directory: &ClusterDirectory,
    map: &Arc<ClusterMap>,
) -> Result<BTreeMap<NodeId, NodeReport>> {
    let operator = Operator::new(&directory.get_bundle(), map.clone())?;
    let sequencers: Vec<_> = map.list_nodes(Role::Sequencer).collect();
    let cannot_answer = |node_id| {
        let machine = directory.get_machine(map.nodes[node_id].machine_id);
        machine.find_supervisor().is_none() || machine.runs_other_wire_version()
    };
    let deadline = Instant::now() + HEALTH_TIMEOUT;
    loop {
        let mut reports = operator.fetch_reports(sequencers.iter().copied())?;
        reports.retain(|_, report| report.status.role.is_healthy);
        if reports.len() == sequencers.len()
            || Instant::now() >= deadline
            || sequencers.iter().any(cannot_answer)
        {
            return Ok(reports);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
