//! Machines that return with an empty, old or corrupt data directory.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use folkring_deployment::local::{Fault, LocalCluster};
use folkring_host::status::ClusterStatus;
use folkring_wire::MachineId;

use crate::api::wait_until;
use crate::support::*;
use crate::workload::Workload;

/// Small segments and a short retention force recovery through checkpoints rather than the whole log.
const TRUNCATION_SETTINGS: &[&str] = &[
    "revision_retention_ms=3000",
    "replica_log_bytes=8192",
    "sequencer_segment_bytes=8192",
    "shard_segment_bytes=8192",
    "shard_checkpoint_log_bytes=8192",
    "shard_memtable_bytes=8192",
];

fn modify_stopped_machine(cluster: &LocalCluster, machine_id: u32, modify_directory: impl FnOnce(&Path)) {
    let status = wait_until_healthy(cluster.directory());
    cluster.inject_fault(&[machine_id], Fault::Kill).unwrap();
    wait_until(|| {
        !status.machines[machine_id as usize].nodes.iter().filter_map(|node| node.pid).any(is_running)
    });
    modify_directory(&cluster.directory().get_machine(MachineId(machine_id)).data_directory);
    run_command(cluster.directory(), "cluster start").unwrap();
}

/// Damages every machine in turn, so the final state can come only from recovered replicas.
fn assert_machines_recover(settings: &[&str], damage_directory: impl Fn(&Path)) {
    let cluster = start_custom_cluster(3, settings);
    let workload = Workload::start(cluster.directory());
    for &machine_id in ALL_MACHINES {
        modify_stopped_machine(&cluster, machine_id, |path| {
            copy_directory(path, &path.with_extension("old"))
        });
    }
    for &machine_id in ALL_MACHINES {
        workload.wait_for_progress();
        modify_stopped_machine(&cluster, machine_id, &damage_directory);
    }
    wait_until_healthy(cluster.directory());
    workload.verify_results();
}

fn empty_directory(path: &Path) {
    fs::remove_dir_all(path).unwrap();
}

fn roll_back_directory(path: &Path) {
    // A recursive removal would fail if a running node created a file meanwhile.
    fs::rename(path, path.with_extension("discarded")).unwrap();
    fs::rename(path.with_extension("old"), path).unwrap();
}

/// Returns once the supervisor has started the next process.
fn kill_sequencer(cluster: &LocalCluster, machine_id: u32) {
    let find_pid = |status: &ClusterStatus| {
        status.machines[machine_id as usize].nodes.iter().find(|node| node.role == "sequencer")?.pid
    };
    let pid = find_pid(&wait_for_status(cluster.directory(), |status| find_pid(status).is_some())).unwrap();
    send_sigkill(pid);
    wait_for_status(cluster.directory(), |status| find_pid(status).is_some_and(|other| other != pid));
}

#[test]
fn clears_while_one_machine_is_down_and_supervisors_restart_the_other_sequencers() {
    let cluster = start_cluster();
    let workload = Workload::start(cluster.directory());
    cluster.inject_fault(&[2], Fault::Kill).unwrap();
    for machine_id in [0, 1, 0] {
        kill_sequencer(&cluster, machine_id);
        workload.wait_for_progress();
    }
    workload.verify_results();
}

#[test]
fn recovers_emptied_machines() {
    assert_machines_recover(&[], empty_directory);
}

#[test]
fn recovers_emptied_machines_after_log_truncation() {
    assert_machines_recover(TRUNCATION_SETTINGS, empty_directory);
}

#[test]
fn recovers_rolled_back_machines() {
    assert_machines_recover(&[], roll_back_directory);
}

#[test]
fn recovers_rolled_back_machines_after_log_truncation() {
    assert_machines_recover(TRUNCATION_SETTINGS, roll_back_directory);
}

#[test]
fn recovers_machines_with_garbage_in_every_file() {
    assert_machines_recover(&[], |directory| {
        for path in list_files(directory) {
            let file = fs::File::options().write(true).open(path).unwrap();
            file.write_all_at(&[b'x'; 16], (file.metadata().unwrap().len() / 2).min(5000)).unwrap();
        }
    });
}

#[test]
fn recovers_machines_with_every_file_overwritten() {
    assert_machines_recover(TRUNCATION_SETTINGS, |directory| {
        list_files(directory).iter().for_each(|path| fs::write(path, [b'x'; 4096]).unwrap());
    });
}

#[test]
fn recovers_machines_with_every_file_truncated() {
    assert_machines_recover(&[], |directory| {
        for path in list_files(directory) {
            let file = fs::File::options().write(true).open(path).unwrap();
            file.set_len((file.metadata().unwrap().len() / 2).min(5000)).unwrap();
        }
    });
}

#[test]
fn recovers_machine_that_was_emptied_while_the_cluster_was_stopped() {
    let cluster = start_cluster();
    let workload = Workload::start(cluster.directory());
    for &machine_id in ALL_MACHINES {
        workload.wait_for_progress();
        run_command(cluster.directory(), "cluster stop").unwrap();
        empty_directory(&cluster.directory().get_machine(MachineId(machine_id)).data_directory);
        run_command(cluster.directory(), "cluster start").unwrap();
        wait_until_healthy(cluster.directory());
    }
    workload.verify_results();
}

#[test]
fn recovers_emptied_machine_after_a_stop_that_began_without_a_leader() {
    let cluster = start_cluster();
    let workload = Workload::start(cluster.directory());
    cluster.inject_fault(ALL_MACHINES, Fault::Kill).unwrap();
    cluster.recover_machines(ALL_MACHINES).unwrap();
    cluster.stop().unwrap();
    empty_directory(&cluster.directory().get_machine(MachineId(0)).data_directory);
    run_command(cluster.directory(), "cluster start").unwrap();
    workload.verify_results();
}

#[test]
fn refuses_start_with_one_emptied_and_one_rolled_back_machine() {
    let cluster = start_cluster();
    let workload = Workload::start(cluster.directory());
    modify_stopped_machine(&cluster, 1, |path| copy_directory(path, &path.with_extension("old")));
    wait_until_healthy(cluster.directory());
    workload.verify_results();
    run_command(cluster.directory(), "cluster stop").unwrap();
    empty_directory(&cluster.directory().get_machine(MachineId(0)).data_directory);
    roll_back_directory(&cluster.directory().get_machine(MachineId(1)).data_directory);
    assert_command_fails(cluster.directory(), "cluster start", "accept-surviving-disks");
}

#[test]
fn refuses_start_with_one_emptied_machine_and_one_rolled_back_before_the_stop() {
    let cluster = start_cluster();
    modify_stopped_machine(&cluster, 1, |path| copy_directory(path, &path.with_extension("old")));
    wait_until_healthy(cluster.directory());
    roll_back_directory(&cluster.directory().get_machine(MachineId(1)).data_directory);
    run_command(cluster.directory(), "cluster stop").unwrap();
    empty_directory(&cluster.directory().get_machine(MachineId(0)).data_directory);
    assert_command_fails(cluster.directory(), "cluster start", "accept-surviving-disks");
}
