//! The conversion of the history runs of release 0.1.0, which removes its input as it proceeds.

use std::process::Command;
use std::sync::Arc;

use folkring_deployment::directory::ClusterDirectory;
use folkring_protocol::Node;
use folkring_role::NodeConfig;
use folkring_shard::Shard;
use folkring_storage::{FileSystem, MemoryFileSystem};

use crate::support::list_files;

#[test]
fn power_loss_at_any_step_of_the_conversion_loses_no_history() {
    let directory = tempfile::tempdir().unwrap();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/fixtures/cluster-0.1.0.tar.gz");
    assert!(Command::new("tar").args(["-xzf", archive]).current_dir(&directory).status().unwrap().success());
    let fixture = ClusterDirectory::new(directory.path());
    let map = fixture.read_map().unwrap();
    let settings = Arc::new(fixture.read_config().unwrap().build_settings(&map).unwrap());
    let mut converted_count = 0;
    for shard in map.shards.iter() {
        let hashes = shard.replicas.map(|node_id| {
            let disk = Arc::new(MemoryFileSystem::new(node_id.0.into()));
            for path in
                list_files(&fixture.get_machine(map.nodes[&node_id].machine_id).node_directory(node_id))
            {
                let file = disk.create_file(path.file_name().unwrap().to_str().unwrap()).unwrap();
                file.write_at(0, &std::fs::read(path).unwrap()).and_then(|()| file.sync()).unwrap();
            }
            disk.sync_directory().unwrap();
            let count_old_runs =
                || disk.list_files().unwrap().iter().filter(|name| name.contains("history-")).count();
            let open_replica = || {
                let (map, settings, file_system) = (map.clone(), settings.clone(), disk.clone());
                let config =
                    NodeConfig { node_id, map, settings, file_system, seed: 0, is_first_start: false };
                Node::open(config).map(|mut node| node.as_role::<Shard>().unwrap().0.get_state_hash().1)
            };
            converted_count += count_old_runs();
            let (snapshot, expected) = (disk.take_snapshot(), open_replica().unwrap());
            for operation_count in 0.. {
                disk.restore_snapshot(&snapshot);
                disk.crash_after_operations(operation_count);
                let has_opened = open_replica().is_ok();
                disk.clear_pending_failures();
                disk.lose_power();
                assert_eq!((open_replica().unwrap(), count_old_runs()), (expected, 0));
                if has_opened {
                    break;
                }
            }
            expected
        });
        assert_eq!(hashes, [hashes[0]; 3]);
    }
    assert!(converted_count > 0);
}
