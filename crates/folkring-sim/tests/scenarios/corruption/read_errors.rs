//! Reads that fail with `EIO`, permanently on one machine or transiently on all.

use folkring_sim::{CrashKind, SECOND};
use folkring_storage::FileSystem;
use folkring_wire::{MachineId, NodeId, Role};

use crate::fixture::{Fixture, run_configured_scenario, run_scenario};

/// Makes `offset` unreadable in each file whose name ends with `suffix`.
fn fail_reads(disk: &folkring_storage::MemoryFileSystem, suffix: &str, offset: u64) {
    for name in disk.list_files().unwrap().iter().filter(|name| name.ends_with(suffix)) {
        disk.fail_reads_at(name, offset).unwrap();
    }
}

fn has_new_generation(fixture: &Fixture, replica: NodeId) -> bool {
    fixture.cluster.hosts[&replica].disk.open_file("active-generation").is_ok()
}

#[test]
fn replicas_sequencer_and_machine_log_with_unreadable_sectors_recover_from_their_peers() {
    for offset in [0, 50] {
        run_scenario(|fixture| {
            fixture.assert_loop_cleared_once();
            fixture.run_for(SECOND);
            for node_id in fixture.cluster.list_machine_nodes(MachineId(2)) {
                fixture.cluster.crash_node(node_id, CrashKind::Kill);
                fail_reads(fixture.cluster.get_damaged_disk(node_id), ".log", offset);
                fixture.cluster.restart_node(node_id);
            }
            fixture.wait_until_healthy();
            fixture.assert_branch_reached("sequencer_corrupt_log_erased");
            fixture.assert_branch_reached("machine_log_corrupt_at_start");
            for node_id in fixture.cluster.list_machine_nodes(MachineId(0)) {
                fixture.cluster.crash_node(node_id, CrashKind::Kill);
            }
            fixture.post_offers(3);
        });
    }
}

#[test]
fn replica_with_an_unreadable_checkpoint_recovers_from_its_peers() {
    for offset in [0, 50] {
        run_configured_scenario(
            |config| {
                (config.settings.shard_checkpoint_log_bytes, config.settings.revision_retention_ms) =
                    (1_024, 1_000)
            },
            |fixture| {
                let replica = fixture.get_replicas()[0];
                for _ in 0..10 {
                    fixture.post_offers(30);
                    fixture.run_for(SECOND / 2);
                }
                fixture.cluster.crash_node(replica, CrashKind::Kill);
                assert!(!has_new_generation(fixture, replica));
                let disk = fixture.cluster.get_damaged_disk(replica);
                assert!(disk.open_file("g0.checkpoint").is_ok(), "replica {replica} has no checkpoint");
                fail_reads(disk, ".checkpoint", offset);
                fixture.cluster.restart_node(replica);
                fixture.wait_until_healthy();
                assert!(has_new_generation(fixture, replica));
            },
        );
    }
}

/// The simulator also checks that no node with only a faulty disk erases its log.
#[test]
fn transient_read_error_on_all_holders_of_the_data_discards_nothing() {
    let selectors: [fn(Role) -> bool; 4] = [
        |_| true,
        |role| role == Role::Sequencer,
        |role| role == Role::MachineLog,
        |role| matches!(role, Role::Shard(_)),
    ];
    for is_selected in selectors {
        run_scenario(|fixture| {
            fixture.assert_loop_cleared_once();
            fixture.run_for(SECOND);
            let hosts = fixture.cluster.hosts.iter().filter(|(_, host)| is_selected(host.role));
            let node_ids = Vec::from_iter(hosts.map(|(&node_id, _)| node_id));
            for &node_id in &node_ids {
                fixture.cluster.crash_node(node_id, CrashKind::Kill);
                fail_reads(fixture.cluster.get_faulty_disk(node_id), "", 0);
                fixture.cluster.restart_node(node_id);
            }
            fixture.run_for(20 * SECOND);
            assert!(!fixture.cluster.is_healthy());
            node_ids
                .iter()
                .for_each(|&node_id| fixture.cluster.get_faulty_disk(node_id).clear_read_failures());
            fixture.wait_until_healthy();
            assert!(!node_ids.iter().any(|&node_id| has_new_generation(fixture, node_id)));
            fixture.assert_loop_cleared_once();
        });
    }
}

/// Without its log, the first machine's sequencer could not vote after the second machine's restart.
#[test]
fn machine_whose_reads_all_fail_for_30_seconds_keeps_its_files_although_its_peers_are_healthy() {
    run_scenario(|fixture| {
        fixture.assert_loop_cleared_once();
        fixture.run_for(SECOND);
        let [node_ids, other_ids] = [0, 1].map(|index| fixture.cluster.list_machine_nodes(MachineId(index)));
        for &node_id in &node_ids {
            fixture.cluster.crash_node(node_id, CrashKind::Kill);
            fixture.cluster.get_faulty_disk(node_id).fail_all_reads();
            fixture.cluster.restart_node(node_id);
        }
        fixture.run_for(27 * SECOND);
        fixture.cycle_power(other_ids);
        fixture.run_for(3 * SECOND);
        node_ids.iter().for_each(|&node_id| fixture.cluster.get_faulty_disk(node_id).clear_read_failures());
        fixture.wait_until_healthy();
        assert!(!node_ids.iter().any(|&node_id| has_new_generation(fixture, node_id)));
        fixture.assert_loop_cleared_once();
    });
}

/// A start reads only the footer of a run, but each process would then repeat the merge.
#[test]
fn replica_whose_merge_reads_an_unreadable_sector_recovers_from_its_peers() {
    run_configured_scenario(
        |config| {
            (config.settings.shard_memtable_bytes, config.settings.shard_checkpoint_log_bytes) =
                (1_024, 1_024)
        },
        |fixture| {
            let replica = fixture.get_replicas()[0];
            for round in 0..40 {
                fixture.post_offers(30);
                fixture.run_for(SECOND / 2);
                if round == 5 {
                    fail_reads(fixture.cluster.get_damaged_disk(replica), ".run", 50);
                }
            }
            fixture.wait_until_healthy();
            assert!(has_new_generation(fixture, replica));
            let start_count = fixture.cluster.hosts[&replica].start_count;
            fixture.post_offers(30);
            fixture.run_for(3 * SECOND);
            assert_eq!(fixture.cluster.hosts[&replica].start_count, start_count);
        },
    );
}
