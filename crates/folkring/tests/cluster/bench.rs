//! `folkring bench` on real processes. These tests assert what was checked, never how fast it ran.

use serde_json::Value;

use crate::support::{build_command, start_cluster};

pub const WORKLOAD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../benchmarks/workloads/hot-herd.toml");

/// Runs a small workload and returns its report, whose history must pass the check.
#[track_caller]
fn run_bench(arguments: &[&str]) -> Value {
    let mut command = build_command("bench --json --quiet --scale 0.003 --warmup-s 0 --feed-count 6");
    let output = command.arg(WORKLOAD).args(arguments).output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["passed"], output.status.success(), "{report}");
    assert_eq!(report["measured"]["max_safety_violations"], 0.0, "{}", report["check"]);
    assert_eq!(report["check"]["unverified_count"], 0, "{}", report["check"]);
    assert!(report["check"]["counts"]["cleared_count"].as_u64().unwrap() > 0, "{report}");
    report
}

#[test]
fn bench_verifies_a_named_cluster_over_grpc_and_http() {
    let cluster = start_cluster();
    let common =
        ["--directory", cluster.directory().path().to_str().unwrap(), "--exclusive", "--duration-s=3"];
    let first = run_bench(&common);
    let second = run_bench(&[&common[..], &["--http", "--text-ids", "--same-terms"]].concat());
    assert_eq!(first["measured"].as_object().unwrap().len(), 11);
    assert_eq!(first["servers"]["roles"]["shard"]["node_count"], 6);
    assert_eq!(second["book"]["existing_offer_count"], first["book"]["final_offer_count"]);
    assert!(second["reason_counts"]["INVALID_ARGUMENT"].is_null(), "{}", second["reason_counts"]);
}

#[test]
fn bench_ends_when_its_stop_file_exists_and_reports_the_shorter_duration() {
    let stop_file = tempfile::NamedTempFile::new().unwrap();
    let path = stop_file.path().to_str().unwrap();
    let report =
        run_bench(&["--shards=2", "--duration-s=3600", "--ideal-cleared-per-s=1", "--stop-file", path]);
    let duration_s = report["duration_s"].as_f64().unwrap();
    assert!((1.0..60.0).contains(&duration_s), "{duration_s}");
    assert!(report["timeline"]["cleared"].as_array().unwrap().len() as f64 <= duration_s);
}

#[test]
fn bench_injects_every_temporary_fault_without_a_violation() {
    let faults = [
        ("packet_loss", "busiest_shard_leader"),
        ("delay", "busiest_proxy"),
        ("bandwidth_limit", "busiest_coordinator"),
        ("slow_disk", "busiest_coordinator"),
        ("pause", "busiest_feed_server"),
        ("one_way_partition", "random"),
        ("partition", "failure_domain"),
        ("power_loss", "all"),
    ];
    let tables = faults.iter().zip(1..).map(|((kind, target), start_s)| {
        format!(
            "{{kind='{kind}', target='{target}', start_s={start_s}, duration_s=0.8, magnitude=15, \
             recovery_origin='end', max_recovery_ms=1000}}"
        )
    });
    let assignment = format!("faults=[{}]", tables.collect::<Vec<_>>().join(","));
    let expiry = "--override=events=[{kind='bulk_expiry', start_s=1, duration_s=2, fraction=0.2}]";
    let report = run_bench(&["--shards=2", "--duration-s=10", "--override", &assignment, expiry]);
    for (index, (kind, _)) in faults.into_iter().enumerate() {
        let fault = &report["faults"][index];
        assert!(
            fault["kind"] == kind && fault["error"].is_null() && fault["machine_ids"][0].is_u64(),
            "{fault}"
        );
    }
}
