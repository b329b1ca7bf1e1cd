//! How often a replica writes its history to the disk.

use folkring_protocol::Settings;

use crate::cluster::{Cluster, create_map, create_settings};

#[test]
fn history_is_written_once_and_survives_power_loss_while_it_is_buffered() {
    let settings =
        Settings { shard_memtable_bytes: 8 << 10, shard_checkpoint_log_bytes: 32 << 10, ..create_settings() };
    let mut cluster = Cluster::new(4, create_map(1), settings);
    cluster.generator.permanent_id_share = 0.0;
    cluster.start_log();
    cluster.commit_transactions(700);
    let [written_bytes, stored_bytes] =
        ["shard_history_written_bytes", "shard_history_bytes"].map(|name| cluster.count_events(name));
    assert!(
        (1..=stored_bytes).contains(&written_bytes),
        "{written_bytes} bytes written, {stored_bytes} stored"
    );
    while cluster.count_events("shard_checkpoints") < 6
        || cluster.count_events("shard_history_buffered_bytes") == 0
    {
        cluster.commit_transactions(20);
    }
    cluster.restart_all();
    cluster.assert_all_current();
}
