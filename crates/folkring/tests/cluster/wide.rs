//! The operation of a cluster with stripes and cache partitions.

use folkring_deployment::directory::ClusterDirectory;
use folkring_deployment::local::Fault;
use folkring_host::status::ClusterStatus;
use serde_json::json;

use crate::api::Api;
use crate::backup::destroy_cluster;
use crate::support::*;
use crate::workload::Workload;

fn count_job(status: &ClusterStatus, job: &str) -> usize {
    status.list_nodes().filter(|node| node.job == job).count()
}

#[track_caller]
fn wait_for_width(directory: &ClusterDirectory, stripe_count: usize, partition_count: usize) {
    wait_for_status(directory, |status| {
        [count_job(status, "log server"), count_job(status, "cache")]
            == [3 * stripe_count, 2 * partition_count]
            && status.layout.is_some_and(|layout| !layout.is_changing)
            && status.is_healthy()
    });
}

#[track_caller]
fn change_width(directory: &ClusterDirectory, stripe_count: usize, partition_count: usize) {
    let command = format!("cluster set-layout --stripes {stripe_count} --cache-partitions {partition_count}");
    run_command(directory, &command).unwrap();
    wait_for_width(directory, stripe_count, partition_count);
}

#[test]
fn widens_and_narrows_while_loops_clear() {
    // A stripe is removed only after the retention.
    let cluster = start_custom_cluster(3, &["revision_retention_ms=3000"]);
    let (workload, directory) = (Workload::start(cluster.directory()), cluster.directory());
    assert_command_fails(directory, "cluster set-layout", "name a value");
    assert_command_fails(directory, "cluster set-layout --stripes 65", "--stripes 65 is outside");
    assert_command_fails(directory, "cluster start --stripes 2", "set-layout");
    change_width(directory, 2, 1);
    workload.wait_for_progress();
    let status = Api::for_gateway(&cluster, 0).get("/v1/cluster").expect_success();
    assert_eq!([&status["layout"]["stripe_count"], &status["layout"]["cache_partition_count"]], [2, 1]);
    run_command(directory, "cluster set-layout --stripes auto --cache-partitions auto").unwrap();
    wait_for_width(directory, 0, 0);
    workload.verify_results();
}

#[test]
fn drains_and_replaces_log_servers_and_caches() {
    let cluster = start_custom_cluster(4, &[]);
    let (workload, directory) = (Workload::start(cluster.directory()), cluster.directory());
    change_width(directory, 1, 2);
    let has_log_server =
        |nodes: &[folkring_host::status::NodeStatus]| nodes.iter().any(|node| node.stripe_id.is_some());
    let machines = wait_until_healthy(directory).machines;
    let index = machines.iter().position(|machine| has_log_server(&machine.nodes)).unwrap();
    run_command(directory, &format!("cluster drain-machine {index}")).unwrap();
    wait_for_status(directory, |status| status.machines[index].nodes.len() == 1);
    wait_for_width(directory, 1, 2);
    // The stripe now depends on the successor.
    cluster.inject_fault(&[(index as u32 + 1) % 4], Fault::Kill).unwrap();
    workload.verify_results();
}

#[test]
fn backup_of_a_wide_cluster_is_restored_with_another_width() {
    let (cluster, archive) = (start_cluster(), tempfile::tempdir().unwrap());
    let (directory, location) = (cluster.directory(), archive.path().display());
    change_width(directory, 2, 0);
    let api = Api::for_gateway(&cluster, 0);
    let archiver = crate::backup::Archiver::start(&cluster, &location.to_string());
    crate::backup::wait_until_archived(&cluster, &location.to_string());
    let offers = api.post_ring(3, json!({}));
    crate::backup::wait_until_archived(&cluster, &location.to_string());
    drop(archiver);
    destroy_cluster(&cluster);
    run_command(directory, &format!("restore {location} --shards 2 --stripes 1 --cache-partitions 2"))
        .unwrap();
    run_command(directory, "cluster start").unwrap();
    wait_for_width(directory, 1, 2);
    let proposal = crate::api::create_proposal(&offers, 40);
    assert_eq!(
        Api::for_gateway(&cluster, 0).post("/v1/proposals", &proposal).expect_success()["outcome"],
        "COMMITTED"
    );
}
