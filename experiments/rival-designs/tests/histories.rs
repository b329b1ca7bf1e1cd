//! Both designs must give correct answers under contention, or their figures mean nothing.

use std::process::Command;

#[test]
fn both_designs_clear_contended_loops_without_a_violation() {
    let workload = concat!(env!("CARGO_MANIFEST_DIR"), "/../../benchmarks/workloads/hot-herd.toml");
    for design in ["serial", "two-phase"] {
        let output = Command::new(env!("CARGO_BIN_EXE_folkring-rivals"))
            .args(["bench", design, workload, "--json", "--scale=0.02", "--duration-s=3", "--warmup-s=0"])
            .args(["--shard-count=3", "--feed-count=2", "--ideal-cleared-per-s=1"])
            .output()
            .unwrap();
        assert!(output.status.success(), "{design}: {}", String::from_utf8_lossy(&output.stderr));
        let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        assert!(report["check"]["counts"]["cleared_count"].as_u64() > Some(0), "{design}: {report}");
    }
}
