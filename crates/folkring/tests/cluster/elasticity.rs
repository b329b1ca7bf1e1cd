//! Changes of the cluster's shape while loops clear.

use folkring_deployment::directory::ClusterDirectory;
use folkring_deployment::local::Fault;
use folkring_wire::{MachineId, Role, ShardId};
use serde_json::json;

use crate::api::{Api, wait_until};
use crate::support::*;
use crate::workload::Workload;

#[test]
fn moves_slots_to_another_shard() {
    // A move ends with a checkpoint, which commits only after the retention.
    let cluster = start_custom_cluster(3, &["revision_retention_ms=3000"]);
    let (workload, directory) = (Workload::start(cluster.directory()), cluster.directory());
    assert_command_fails(directory, "cluster move-slots 0 1023 --shard-id 9", "9");
    run_command(directory, "cluster move-slots 0 1023 --shard-id 1").unwrap();
    wait_until(|| directory.read_map().unwrap().slot_owners[..1024] == [ShardId(1); 1024]);
    workload.verify_results();
}

#[test]
fn replaces_a_machine_with_an_added_one() {
    let cluster = start_cluster();
    let (workload, directory) = (Workload::start(cluster.directory()), cluster.directory());
    let old_machine = wait_until_healthy(directory).machines.remove(0);
    assert_eq!(run_command(directory, "cluster add-machines --count 1").unwrap()["machine_ids"], json!([3]));
    run_command(directory, "cluster remove-machine 0").unwrap();
    wait_for_status(directory, |status| status.is_healthy() && status.machines[0].machine_id == 1);
    wait_until(|| !old_machine.nodes.iter().filter_map(|node| node.pid).any(is_running));
    // Clearing now depends on the added machine.
    cluster.inject_fault(&[1], Fault::Kill).unwrap();
    workload.verify_results();
    run_command(directory, "cluster stop").unwrap();
    wait_until(|| !is_running(old_machine.pid.unwrap()));
}

#[test]
fn drains_a_machine_and_resumes_it() {
    let cluster = start_custom_cluster(4, &[]);
    let (workload, directory) = (Workload::start(cluster.directory()), cluster.directory());
    let old_nodes = wait_until_healthy(directory).machines.remove(0).nodes;
    run_command(directory, "cluster drain-machine 0").unwrap();
    wait_for_status(directory, |status| status.is_healthy() && status.machines[0].nodes.len() == 1);
    wait_until(|| {
        !old_nodes.iter().filter(|node| node.role != "gateway").filter_map(|node| node.pid).any(is_running)
    });
    run_command(directory, "cluster resume-machine 0").unwrap();
    run_command(directory, "cluster drain-machine 3").unwrap();
    wait_for_status(directory, |status| status.is_healthy() && status.machines[3].nodes.len() == 1);
    workload.verify_results();
}

/// Drains machine 1, calls `after_drain`, and moves other replicas to that machine.
fn assert_replaced_replicas_are_deleted(directory: &ClusterDirectory, after_drain: impl FnOnce()) {
    let machine = directory.get_machine(MachineId(1));
    wait_until_healthy(directory);
    let map = directory.read_map().unwrap();
    let replicas = machine.list_nodes(&map).filter(|(_, role)| matches!(role, Role::Shard(_)));
    let old_paths = Vec::from_iter(replicas.map(|(node_id, _)| machine.node_directory(node_id)));
    run_command(directory, "cluster drain-machine 1").unwrap();
    wait_for_status(directory, |status| status.is_healthy() && status.machines[1].nodes.len() == 1);
    assert!(!old_paths.is_empty() && old_paths.iter().all(|path| path.exists()), "{old_paths:?}");
    after_drain();
    run_command(directory, "cluster resume-machine 1").unwrap();
    run_command(directory, "cluster drain-machine 0").unwrap();
    wait_for_status(directory, |status| {
        status.machines[1].nodes.iter().any(|node| node.role == "shard" && node.healthy)
    });
    assert!(!old_paths.iter().any(|path| path.exists()), "one of {old_paths:?} still exists");
}

#[test]
fn machine_deletes_its_replaced_replicas_before_it_copies_new_ones() {
    assert_replaced_replicas_are_deleted(start_custom_cluster(4, &[]).directory(), || {});
}

#[test]
fn restarted_machine_deletes_its_replaced_replicas_after_a_log_recovery() {
    let cluster = start_custom_cluster(4, &[]);
    let directory = cluster.directory();
    Api::for_gateway(&cluster, 0).post_offer(json!({}));
    wait_until_healthy(directory);
    cluster.inject_fault(&[0, 1, 2, 3], Fault::Kill).unwrap();
    cluster.recover_machines(&[0, 1, 3]).unwrap();
    wait_until(|| {
        run_command(directory, "cluster accept-surviving-disks --lost-machine 2 --confirm").is_ok()
    });
    cluster.recover_machines(&[2]).unwrap();
    assert_replaced_replicas_are_deleted(directory, || {
        run_command(directory, "cluster restart 1").unwrap();
    });
}

#[test]
fn replaces_a_destroyed_machine_without_an_operator() {
    let cluster = start_custom_cluster(4, &["replacement_delay_ms=2000"]);
    let (workload, directory) = (Workload::start(cluster.directory()), cluster.directory());
    cluster.inject_fault(&[0], Fault::Destroy).unwrap();
    assert!(!directory.get_machine(MachineId(0)).data_directory.exists());
    wait_for_status(directory, |status| {
        status.list_nodes().all(|node| node.healthy || !["shard", "sequencer"].contains(&node.role.as_str()))
    });
    cluster.inject_fault(&[1], Fault::Kill).unwrap();
    workload.verify_results();
}

#[test]
fn restarts_every_machine_in_turn() {
    let cluster = start_cluster();
    let (workload, directory) = (Workload::start(cluster.directory()), cluster.directory());
    let old_status = wait_until_healthy(directory);
    assert_eq!(run_command(directory, "cluster restart").unwrap()["restarted_machine_count"], 3);
    assert!(!old_status.list_nodes().filter_map(|node| node.pid).any(is_running));
    cluster.inject_fault(&[0], Fault::Kill).unwrap();
    wait_for_status(directory, |status| !status.is_healthy());
    assert_command_fails(directory, "cluster restart --timeout 1s", "not healthy");
    workload.verify_results();
}
