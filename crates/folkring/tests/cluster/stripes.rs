//! A cluster whose bodies are on two stripes of log servers. Each machine has one server of each.

use folkring_deployment::local::{Fault, LocalCluster, LocalClusterOptions};
use folkring_wire::MachineId;
use folkring_wire::map::WidePlan;

use crate::support::*;
use crate::workload::Workload;

/// Returns once the workload clears loops through the log servers.
fn start_striped_workload() -> (LocalCluster, Workload) {
    let options = LocalClusterOptions {
        executable: env!("CARGO_BIN_EXE_folkring").into(),
        machine_count: 3,
        shard_count: 2,
        settings: SETTINGS.map(String::from).into(),
        fault_injection: true,
        wide_plan: WidePlan { stripe_count: Some(2), ..WidePlan::default() },
        ..LocalClusterOptions::default()
    };
    let cluster = LocalCluster::start_temporary(&options).unwrap();
    wait_until_healthy(cluster.directory());
    let workload = Workload::start(cluster.directory());
    wait_for_counter(&cluster, "log_server_carried_bodies");
    (cluster, workload)
}

fn wait_for_counter(cluster: &LocalCluster, name: &str) {
    wait_for_status(cluster.directory(), |status| {
        status.list_nodes().any(|node| node.counters.get(name).is_some_and(|&count| count > 0))
    });
}

#[test]
fn clears_while_the_leaders_machine_is_killed_and_refills_its_empty_disk() {
    let (cluster, workload) = start_striped_workload();
    let machine_id = find_leader_machine(cluster.directory());
    cluster.inject_fault(&[machine_id], Fault::Kill).unwrap();
    workload.wait_for_progress();
    std::fs::remove_dir_all(&cluster.directory().get_machine(MachineId(machine_id)).data_directory).unwrap();
    run_command(cluster.directory(), "cluster start").unwrap();
    wait_until_healthy(cluster.directory());
    wait_for_counter(&cluster, "log_server_refilled_bodies");
    workload.verify_results();
}

#[test]
fn keeps_loops_when_all_machines_lose_power() {
    let (cluster, workload) = start_striped_workload();
    for _ in 0..2 {
        cluster.inject_fault(ALL_MACHINES, Fault::PowerLoss).unwrap();
        cluster.recover_machines(ALL_MACHINES).unwrap();
        workload.wait_for_progress();
        wait_until_healthy(cluster.directory());
        wait_for_counter(&cluster, "log_server_carried_bodies");
    }
    workload.verify_results();
}
