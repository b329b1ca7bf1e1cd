//! What `cluster status` and the metrics say about a cluster whose nodes are all healthy.

use folkring_deployment::directory::ClusterDirectory;
use folkring_deployment::local::Fault;
use folkring_host::status::ClusterState;
use folkring_host::token::Role;
use serde_json::json;

use crate::api::{Api, create_proposal, wait_until};
use crate::support::*;

/// The test host's own free space must not be a problem.
const NO_RESERVE: &str = "disk_reserve_bytes=0";

/// Runs `cluster status --check`, directly and through a gateway, until its output has each of `expected_texts`.
#[track_caller]
fn wait_for_check(directory: &ClusterDirectory, expected_code: i32, expected_texts: &[&str]) {
    let endpoint = &directory.read_endpoints().unwrap()[0];
    for options in [String::new(), format!(" --endpoint {endpoint}")] {
        wait_until(|| {
            let mut command = build_command(&format!("cluster status --check{options} --directory"));
            let output = command.arg(directory.path()).output().unwrap();
            let text = String::from_utf8(output.stdout).unwrap();
            println!("{text}");
            output.status.code() == Some(expected_code)
                && expected_texts.iter().all(|part| text.contains(part))
        });
    }
}

#[test]
fn names_full_disks_and_different_settings() {
    let cluster = start_custom_cluster(3, &[NO_RESERVE]);
    let directory = cluster.directory();
    wait_for_check(directory, 0, &["Cluster:   healthy, ", env!("CARGO_PKG_VERSION")]);

    run_command(directory, &format!("cluster settings --set disk_reserve_bytes={}", 1_u64 << 60)).unwrap();
    run_command(directory, "cluster restart 1").unwrap();
    let difference =
        "disk_reserve_bytes differs between machines: 0 on machines 0, 2; 1152921504606846976 on machine 1";
    wait_for_check(
        directory,
        1,
        &["degraded (full disks, different settings)", "disk of machine 1 is full", difference],
    );

    run_command(directory, "cluster restart 0 2").unwrap();
    let headline = "Cluster:   refusing writes (full disks), 18 of 18 nodes healthy";
    wait_for_check(directory, 1, &[headline, "shard 1 on machines 0, 1, 2 has a full disk"]);
    // The restart can still cause an election, and a new leader first lacks the reports.
    wait_until(|| {
        run_command(directory, "cluster status").is_ok_and(|status| status["state"] == "refusing_writes")
    });
    let expected_line = r#"folkring_disk_full_in_seconds{machine_id="2",host="127.0.0.1"} 0.0"#;
    wait_until(|| {
        let metrics = Api::for_gateway(&cluster, 0).get("/metrics/cluster").expect_success();
        metrics.as_str().unwrap().lines().any(|line| line == expected_line)
    });
}

#[test]
fn names_the_machines_that_share_a_failure_domain_after_a_replacement() {
    // Machines 0 and 3 are in one failure domain.
    let cluster = start_custom_cluster(4, &[NO_RESERVE]);
    let directory = cluster.directory();
    wait_for_status(directory, |status| status.state == ClusterState::Healthy);
    run_command(directory, "cluster remove-machine 2").unwrap();
    let expected_texts = [
        "Cluster:   degraded (a majority in one failure domain), ",
        "\"zone-0\" holds 2 of 3 sequencers, on machines 0, 3",
        "\"zone-0\" holds a majority of the replicas of 2 of 2 shards, on machines 0, 3",
    ];
    wait_for_check(directory, 1, &expected_texts);
}

#[test]
fn refuses_settings_that_cannot_work_and_changes_nothing() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = &ClusterDirectory::new(temporary.path());
    let assert_refusal = |command: &str| {
        let arguments = format!("{command} --set election_timeout_ms=1");
        assert_command_fails(directory, &arguments, "election_timeout_ms=1 cannot work");
    };
    let initialization = "cluster init 127.0.0.1,127.0.0.2,127.0.0.3";
    assert_refusal(initialization);
    assert_refusal("cluster start");
    run_command(directory, initialization).unwrap();
    let settings = run_command(directory, "cluster settings").unwrap();
    assert_refusal("cluster settings");
    assert_eq!(run_command(directory, "cluster settings").unwrap(), settings);
}

#[test]
fn keeps_fleet_statistics_and_recent_loops_across_gateways_and_restarts() {
    let cluster = start_cluster();
    let tokens = ["own", "rival"].map(|subject| cluster.create_token(Role::Solver, subject, None).unwrap());
    let connect_solver = |fleet_index: usize, gateway_index| {
        Api::for_gateway(&cluster, gateway_index).with_token(&tokens[fleet_index])
    };
    let mut receipts = Vec::new();
    for gateway_index in 0..3 {
        let offers = Api::for_gateway(&cluster, 0).post_ring(3, json!({}));
        receipts.insert(0, connect_solver(0, gateway_index).clear_loop(&offers, 1));
        let reply = connect_solver(1, gateway_index).post("/v1/proposals", create_proposal(&offers, 1));
        reply.expect_error(409, "STALE_VERSION", "version");
    }
    let wait_for_counts = |gateway_index| {
        wait_until(|| {
            let list = Api::for_gateway(&cluster, gateway_index).get("/v1/fleets?whole_cluster=true").body;
            list["fleets"][0]["cleared_count"] == "3"
                && list["fleets"][1]["reason_counts"] == json!({ "STALE_VERSION": "3" })
        })
    };
    wait_for_counts(1);
    // Released clients add up the answers of all gateways.
    assert_eq!(connect_solver(0, 1).get("/v1/fleets").expect_success()["fleets"][0]["cleared_count"], "1");
    for (path, expected_text) in [
        ("/metrics", r#"folkring_fleet_clearing_duration_seconds_count{subject="own"} 1"#),
        ("/metrics/cluster", r#"folkring_cluster_fleet_clearing_duration_seconds_count{subject="own"} 3"#),
    ] {
        let metrics = connect_solver(0, 2).get(path).expect_success();
        let text = metrics.as_str().unwrap();
        assert!(text.contains(expected_text), "{text}");
        let allowed_texts = ["# ", r#"subject="own""#, "folkring_ready ", "folkring_revision "];
        assert_eq!(text.lines().find(|line| !allowed_texts.iter().any(|part| line.contains(part))), None);
    }

    cluster.inject_fault(&[0], Fault::Destroy).unwrap();
    wait_for_counts(2);
    cluster.recover_machines(&[0]).unwrap();
    wait_until_healthy(cluster.directory());
    wait_for_counts(0);
    run_command(cluster.directory(), "cluster stop").unwrap();
    run_command(cluster.directory(), "cluster start").unwrap();
    wait_for_counts(1);
    assert_eq!(run_command(cluster.directory(), "fleets").unwrap()["fleets"][0]["cleared_count"], "3");
    wait_until(|| connect_solver(0, 1).get("/v1/activity").body["recent_loops"] == json!(receipts));
}

/// With this `request_timeout_ms`, a gateway that waited for a sequencer's reply would never answer the command.
#[test]
fn gateway_reports_an_outage_without_waiting_for_the_silent_sequencers() {
    let cluster = start_custom_cluster(3, &["request_timeout_ms=600000"]);
    let (directory, status) = (cluster.directory(), wait_until_healthy(cluster.directory()));
    for sequencer in status.list_nodes().filter(|node| node.role == "sequencer") {
        let pid = rustix::process::Pid::from_raw(sequencer.pid.unwrap() as i32).unwrap();
        rustix::process::kill_process(pid, rustix::process::Signal::STOP).unwrap();
    }
    let status =
        run_command(directory, &format!("cluster status --endpoint {}", status.endpoints[0])).unwrap();
    assert_eq!(status["problems"][0], "no leader: 0 of 3 sequencers answered");
}

#[test]
fn idle_gateway_that_reaches_no_proxy_is_not_ready() {
    let cluster = start_cluster();
    let (api, status) = (Api::for_gateway(&cluster, 0), wait_until_healthy(cluster.directory()));
    let signal_proxies = |signal| {
        for proxy in status.list_nodes().filter(|node| node.role == "proxy") {
            let pid = rustix::process::Pid::from_raw(proxy.pid.unwrap() as i32).unwrap();
            rustix::process::kill_process(pid, signal).unwrap();
        }
    };
    wait_until(|| api.get("/healthz").status == 200);
    signal_proxies(rustix::process::Signal::STOP);
    // A reply of a proxy counts for one `health_interval_ms`.
    std::thread::sleep(std::time::Duration::from_secs(2));
    api.get("/healthz").expect_error(503, "UNAVAILABLE", "proxy");
    wait_for_check(cluster.directory(), 1, &["reaches no proxy that hears the leader"]);
    signal_proxies(rustix::process::Signal::CONT);
    wait_until(|| api.get("/healthz").status == 200);
}
