//! A client whose clock is wrong. The simulator's scenarios cover the clocks of the servers.

use std::process::Command;
use std::time::SystemTime;

use serde_json::{Value, json};

use crate::api::{Api, create_post};
use crate::support::*;

const OFFSET_S: i64 = -25 * 60 * 60;

#[test]
fn client_whose_clock_is_a_day_slow_takes_the_time_of_its_ids_from_the_gateway() {
    let (cluster, library_directory) = (start_cluster(), tempfile::tempdir().unwrap());
    let library = library_directory.path().join("clock_offset.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/clock_offset.c");
    let arguments = ["-shared", "-fPIC", &format!("-DOFFSET_S={OFFSET_S}"), source, "-o"];
    assert!(Command::new("cc").args(arguments).arg(&library).status().unwrap().success());

    let time_ms = (SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64 + OFFSET_S) * 1_000;
    let request_id = format!("{:08x}-{:04x}-7000-8000-000000000000", time_ms >> 16, time_ms as u16);
    let post = create_post(json!({ "request_id": request_id }));
    let result = Api::for_gateway(&cluster, 0).post("/v1/offers", &post).body;
    assert_eq!(result["reason"], "ID_EXPIRED", "{result}");
    assert!(result["message"].as_str().unwrap().contains("clock"), "{result}");

    for (arguments, expected) in
        [("offer cancel-all --member-id 1", "COMMITTED"), ("propose 4097:1:1 4098:1:1 4099:1:1", "REJECTED")]
    {
        let mut command = build_command(arguments);
        command.args(["--json", "--directory"]).arg(cluster.directory().path()).env("LD_PRELOAD", &library);
        let output = command.output().unwrap();
        let result: Value = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
        assert_eq!(result["outcome"], expected, "{result}");
    }
}
