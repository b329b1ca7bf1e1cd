//! The planned load on the command line, and write gateways on real processes.

use folkring_deployment::directory::ClusterDirectory;
use folkring_deployment::local::{LocalCluster, LocalClusterOptions};
use folkring_wire::MachineId;
use folkring_wire::map::Load;
use serde_json::Value;

use crate::api::{Api, wait_until};
use crate::support::*;

#[test]
fn init_stores_the_expected_load_and_the_cores_in_the_map() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = ClusterDirectory::new(temporary.path());
    let hosts = Vec::from_iter((1..60).map(|index| format!("host{index}.example"))).join(" ");
    let command = format!("cluster init first.example/cores=16 {hosts} --cores 2");
    assert_command_fails(&directory, &format!("{command} --write-gateways 61"), "60 machines are too few");
    assert_command_fails(&directory, &format!("{command} --requests-per-s {}", u64::MAX), "--requests-per-s");
    run_command(
        &directory,
        &format!("{command} --requests-per-s 170000 --offers 40000000 --feeds 10 --write-gateways 7"),
    )
    .unwrap();
    let map = directory.read_map().unwrap();
    assert_eq!(
        map.layout().plan.load,
        Load { requests_per_s: 170_000, open_offer_count: 40_000_000, feed_count: 10 }
    );
    assert_eq!([0, 1].map(|index| map.get_core_count(MachineId(index))), [16, 2]);
    assert_eq!((map.list_write_gateways().len(), map.layout().storage_group_count), (7, 3));
}

#[test]
fn feed_gateway_takes_the_index_of_a_drained_write_gateway() {
    let options = LocalClusterOptions {
        executable: env!("CARGO_BIN_EXE_folkring").into(),
        machine_count: 13,
        shard_count: 1,
        // No gateway loses its job because the test host stalls.
        settings: SETTINGS.iter().chain(&["health_timeout_ms=30000"]).map(ToString::to_string).collect(),
        ..Default::default()
    };
    let cluster = LocalCluster::start_temporary(&options).unwrap();
    let api = Api::for_gateway(&cluster, 6);
    let list_endpoints =
        |field: &str| api.get("/v1/gateways").expect_success()[field].as_array().unwrap().clone();
    let (writers, readers) = (list_endpoints("write_endpoints"), list_endpoints("read_endpoints"));
    assert_eq!(writers.len() + readers.len(), list_endpoints("endpoints").len());

    let map = cluster.directory().read_map().unwrap();
    let machine_id = map.nodes[&map.list_write_gateways()[0]].machine_id;
    let get_job = || {
        let status: Value = api.get("/v1/cluster").expect_success();
        status["machines"][machine_id.0 as usize]["nodes"][0]["job"].clone()
    };
    assert_eq!(get_job(), "write gateway");
    run_command(cluster.directory(), &format!("cluster drain-machine {machine_id}")).unwrap();
    wait_until(|| list_endpoints("write_endpoints")[0] != writers[0]);
    let successors = list_endpoints("write_endpoints");
    assert!(!successors.contains(&writers[0]) && successors[1..3] == writers[1..3], "{successors:?}");
    assert_eq!(get_job(), "feed gateway");
}
