//! History that was committed after the log time had been set back below the fill horizon.

use std::sync::Arc;

use folkring_book::Revision;
use folkring_shard::restore::ClusterRestore;
use folkring_storage::FileSystem;
use folkring_wire::ClusterMap;
use folkring_wire::batch::{CommittedBatch, Control, Position};
use folkring_wire::query::{ScanItems, ScanTable};

use crate::cluster::{Cluster, RETENTION_MS, create_map, create_settings};
use crate::movement::export_chunks;

#[track_caller]
fn assert_lists_fills_after(cluster: &mut Cluster, fill_horizon: u64, revision: Revision) {
    let pages = cluster.scan_table(0, cluster.get_revision(), ScanTable::Fills { fill_horizon });
    let mut revisions = Vec::from_iter(pages.into_iter().flat_map(|page| match page {
        ScanItems::Fills(fills) => fills.into_iter().map(|fill| fill.revision),
        _ => panic!("the scan returned {page:?}"),
    }));
    revisions.sort();
    let mut expected = Vec::from_iter(cluster.get_model().fills.iter().map(|fill| fill.revision));
    expected.retain(|&other| other > revision);
    assert!(!expected.is_empty());
    assert_eq!(revisions, expected);
}

#[test]
fn fills_after_a_time_floor_survive_compactions_a_restart_and_a_restore() {
    let mut source = Cluster::with_history(6, create_settings());
    let (rewind_revision, peak_time) = (source.get_revision(), source.generator.log_time);
    let chunks = export_chunks(&mut source, rewind_revision).0;
    source.commit_batch(0, Some(Control::FillHorizon(peak_time)));
    let archived_index = source.log.len();
    source.generator.log_time -= 600_000;
    source.commit_map(|map| map.extension.time_floors.add_floor(rewind_revision, peak_time));
    source.commit_transactions(1_500);
    source.run_for(3 * RETENTION_MS);
    assert!(source.count_events("shard_history_compactions") > 0);
    source.restart_all();
    assert_lists_fills_after(&mut source, peak_time, rewind_revision);

    let mut target = Cluster::new(6, ClusterMap { epoch: 1, ..create_map(1) }, create_settings());
    for replica in target.map.shards[0].replicas {
        let disks = vec![target.disks[&replica].clone() as Arc<dyn FileSystem>];
        let mut restore = ClusterRestore::new(target.map.clone(), &target.settings, disks).unwrap();
        chunks.iter().for_each(|(slot, chunk)| restore.import_chunk(*slot, chunk).unwrap());
        restore.add_time_floor(rewind_revision, peak_time);
        for batch in &source.log[archived_index..] {
            let batch = CommittedBatch { control: Some(Control::FillHorizon(peak_time)), ..batch.clone() };
            restore.apply_batch(&batch, rewind_revision, source.get_revision()).unwrap();
        }
        restore.write_checkpoints(source.get_revision()).unwrap();
    }
    target.generator = source.generator.clone();
    (target.generator.position, target.generator.log_time) = (Position::from_epoch(1), peak_time + 1_000);
    target.start_log();
    assert_lists_fills_after(&mut target, peak_time, rewind_revision);
}
