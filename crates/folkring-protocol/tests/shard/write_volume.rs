//! History runs that stay in memory until they are merged.

use folkring_wire::Settings;

use crate::cluster::{Cluster, create_map, create_settings};

fn start_cluster(shard_memtable_bytes: usize, shard_checkpoint_log_bytes: u64) -> Cluster {
    let settings = Settings { shard_memtable_bytes, shard_checkpoint_log_bytes, ..create_settings() };
    let mut cluster = Cluster::new(4, create_map(1), settings);
    cluster.generator.permanent_id_share = 0.0;
    cluster.start_log();
    cluster
}

#[test]
fn history_is_written_once() {
    let mut cluster = start_cluster(16 << 10, 128 << 10);
    cluster.commit_transactions(1_500);
    let [written_bytes, stored_bytes] =
        ["shard_history_written_bytes", "shard_history_bytes"].map(|name| cluster.count_events(name));
    assert!(
        (1..=stored_bytes).contains(&written_bytes),
        "{written_bytes} bytes written, {stored_bytes} stored"
    );
    assert!(cluster.count_events("shard_history_compactions") > 0);
}

#[test]
fn buffered_history_survives_a_power_loss_after_a_checkpoint() {
    let mut cluster = start_cluster(8 << 10, 16 << 10);
    while cluster.count_events("shard_checkpoints") < 6
        || cluster.count_events("shard_history_buffered_bytes") == 0
    {
        assert!(cluster.get_revision().0 < 5_000, "no run was buffered after a checkpoint");
        cluster.commit_transactions(20);
        cluster.run_for(100);
    }
    cluster.restart_all();
    cluster.assert_all_current();
}
