//! Discovery, statistics, metrics, and the examples in the manual.

use std::process::Command;

use folkring_host::token::Role;
use serde_json::{Value, json};

use crate::support::*;

#[test]
fn lists_gateways_and_nodes() {
    let api = Api::for_admin();
    let list = api.get("/v1/gateways").expect_success();
    for field in ["endpoints", "write_endpoints", "read_endpoints"] {
        assert_eq!(list[field], json!(CLUSTER.get_access().unwrap().endpoints), "{field}");
    }
    assert_eq!(list["zones"], json!([0, 1, 2]));
    wait_until(|| {
        let status = api.get("/v1/cluster").expect_success();
        let nodes = status["machines"]
            .as_array()
            .unwrap()
            .iter()
            .flat_map(|machine| machine["nodes"].as_array().unwrap());
        nodes.clone().all(|node| node["healthy"] == true)
            && nodes.filter(|node| node["is_leader"] == true).count() == 1
    });
}

#[test]
fn counts_fleet_results_and_exports_every_metric_that_monitoring_files_use() {
    let admin = Api::for_admin();
    let solver = admin.with_token(&CLUSTER.create_token(Role::Solver, r#"fleet "7"\"#, None).unwrap());
    let offers = admin.post_ring(3, json!({}));
    solver.clear_loop(&offers, 1);
    for _ in 0..3 {
        solver.post("/v1/proposals", create_proposal(&offers, 1)).expect_error(
            409,
            "STALE_VERSION",
            "version",
        );
    }
    let mut fleets = solver.get("/v1/fleets").expect_success()["fleets"].take();
    assert_eq!(fleets[0]["latency_counts"].take().as_array().unwrap().iter().map(parse_u64).sum::<u64>(), 1);
    assert!(parse_u64(&fleets[0]["latency_sum_us"].take()) > 0);
    let expected = json!([{
        "subject": r#"fleet "7"\"#, "proposal_count": "4", "cleared_count": "1", "win_rate": 0.25,
        "reason_counts": { "STALE_VERSION": "3" }, "feed_lag_revisions": "0", "feed_stream_count": 0,
        "latency_counts": null, "latency_sum_us": null,
    }]);
    assert_eq!(fleets, expected);

    let fetch_metrics = |path| admin.get(path).expect_success().as_str().unwrap().to_owned();
    // Node counters arrive with the health reports, which a new leader lacks for up to `health_interval_ms`.
    let mut text = String::new();
    wait_until(|| {
        text = fetch_metrics("/metrics/cluster");
        text.lines().any(|line| line == "folkring_cluster_leaders 1")
            && text.contains("folkring_cluster_fleet_cleared_total{")
    });
    text += &fetch_metrics("/metrics");
    assert!(text.contains(r#"folkring_fleet_proposals_total{subject="fleet \"7\"\\"} 4"#), "{text}");
    let queries =
        ["deploy/prometheus-alerts.yml", "deploy/grafana-dashboard.json"].map(read_project_file).concat();
    let words = queries.split(|character: char| !character.is_alphanumeric() && character != '_');
    for name in words.filter(|word| word.starts_with("folkring_")) {
        assert!(
            text.lines().any(|line| line.split([' ', '{']).next() == Some(name)),
            "metric {name} is not exported"
        );
    }
}

#[test]
fn lists_an_added_machine_as_a_scrape_target() {
    let cluster = start_cluster(&[]);
    let monitor = Api::for_gateway(&cluster, 0)
        .with_token(&cluster.create_token(Role::Monitor, "scraper", None).unwrap());
    let mut command = Command::new(env!("CARGO_BIN_EXE_folkring"));
    command.env_clear().args(["cluster", "add-machines", "--count", "1", "--directory"]);
    assert!(command.arg(cluster.directory().path()).output().unwrap().status.success());
    let address = cluster.get_access().unwrap().endpoints[3].replace("http://", "");
    let expected = json!({ "targets": [address], "labels": { "__scheme__": "http", "machine_id": "3" } });
    wait_until(|| monitor.get("/metrics/targets").expect_success()[3] == expected);
    assert_eq!(monitor.get("/metrics/cluster/targets").expect_success().as_array().unwrap().len(), 3);
}

#[test]
fn runs_curl_examples_of_manual() {
    let manual = read_project_file("docs/api.md");
    let script: String =
        manual.split("```bash\n").skip(1).map(|block| block.split_once("```").unwrap().0).collect();
    let api = Api::for_role(Role::Admin, None);
    let output = Command::new("bash")
        .args(["-eu", "-c", &script])
        .env("URL", api.endpoint)
        .env("TOKEN", api.token)
        .env("no_proxy", "*")
        .output()
        .unwrap();
    let stdout = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{stdout}{}", String::from_utf8_lossy(&output.stderr));
    let documents: Vec<Value> = serde_json::Deserializer::from_str(&stdout.replace("data: ", ""))
        .into_iter()
        .map(Result::unwrap)
        .collect();
    let [cleared, fills, event] = &documents[..] else { panic!("expected three documents in {stdout}") };
    assert_eq!(cleared["outcome"], "COMMITTED");
    assert_eq!(fills["fills"][0]["revision"], cleared["revision"]);
    assert!(parse_u64(&event["revision"]) <= parse_u64(&cleared["revision"]));
}
