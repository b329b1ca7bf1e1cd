//! `cluster accept-surviving-disks` when only the shards have the end of the log.

use std::time::{Duration, Instant};

use folkring_deployment::directory::ClusterDirectory;
use folkring_host::status::NodeStatus;
use folkring_protocol::MachineId;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::api::{Api, TIMEOUT, create_post, create_proposal, parse_u64, wait_until};
use crate::support::*;

fn commit_write(api: &Api, path: &str, body: &Value) -> Value {
    let start = Instant::now();
    loop {
        let reply = api.post(path, body);
        if reply.status < 500 || start.elapsed() > TIMEOUT {
            return reply.expect_success();
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Returns the sequencers with their machine ids, the leader last.
fn list_sequencers(directory: &ClusterDirectory) -> Vec<(u32, NodeStatus)> {
    let machines = wait_until_healthy(directory).machines.into_iter();
    let nodes =
        machines.flat_map(|machine| machine.nodes.into_iter().map(move |node| (machine.machine_id, node)));
    let mut sequencers: Vec<_> = nodes.filter(|(_, node)| node.role == "sequencer").collect();
    sequencers.sort_by_key(|(_, node)| node.is_leader);
    sequencers
}

fn pause_process(pid: u32) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::STOP).unwrap();
}

/// Deletes the logs of all `sequencers` but the first, and accepts the surviving disks.
fn recover_without_logs(directory: &ClusterDirectory, sequencers: &[(u32, NodeStatus)]) {
    for (machine_id, node) in &sequencers[1..] {
        pause_process(node.pid.unwrap());
        let path = directory
            .get_machine(MachineId(*machine_id))
            .data_directory
            .join(format!("node-{}", node.node_id));
        wait_until(|| std::fs::remove_dir_all(&path).is_ok());
    }
    sequencers.iter().for_each(|(_, node)| send_sigkill(node.pid.unwrap()));

    // The command is refused until the sequencers have restarted.
    wait_until(|| {
        let result = run_command(directory, "cluster accept-surviving-disks --confirm");
        result.inspect_err(|message| eprint!("{message}")).is_ok()
    });
}

#[test]
fn keeps_acknowledged_writes_that_no_sequencer_has() {
    let cluster = start_cluster();
    let (api, directory) = (Api::for_gateway(&cluster, 0), cluster.directory());
    let sequencers = list_sequencers(directory);
    pause_process(sequencers[0].1.pid.unwrap());
    let mut writes = Vec::new();
    for _ in 0..10 {
        let offers = [(0, 2), (1, 0), (2, 1)].map(|(give_good, good)| {
            let wants = json!([{ "good": good, "limit_give": 1, "limit_receive": 1 }]);
            let post = create_post(json!({ "give_good": give_good, "wants": wants }));
            let offer = commit_write(&api, "/v1/offers", &post)["offer"].take();
            writes.push(("/v1/offers", post, "offer", offer.clone()));
            offer
        });
        let proposal = create_proposal(&offers, 3);
        let receipt = commit_write(&api, "/v1/proposals", &proposal)["receipt"].take();
        writes.push(("/v1/proposals", proposal, "receipt", receipt));
    }
    let last_revision = parse_u64(&writes.last().unwrap().3["revision"]);
    recover_without_logs(directory, &sequencers);
    let post = create_post(json!({}));
    let offer = commit_write(&api, "/v1/offers", &post)["offer"].take();
    assert!(parse_u64(&offer["version"]) > last_revision, "{offer} reuses a revision");
    writes.push(("/v1/offers", post, "offer", offer));
    for restarts_cluster in [false, true] {
        wait_until_healthy(directory);
        if restarts_cluster {
            run_command(directory, "cluster stop").unwrap();
            run_command(directory, "cluster start").unwrap();
        }
        let api = Api::for_gateway(&cluster, 0);
        for (path, body, field, expected) in &writes {
            assert_eq!(commit_write(&api, path, body)[field], *expected);
        }
        for fill in writes.iter().filter_map(|write| write.3["fills"].as_array()).flatten() {
            assert_eq!(api.get_offer(fill)["filled_quantity"], "3");
        }
        assert_eq!(api.get("/v1/changes?after_revision=1").body["reason"], "REVISION_EXPIRED");
    }
    assert_no_panic(directory.path());
}

#[test]
fn bench_verifies_the_writes_of_a_new_log_generation() {
    let cluster = start_cluster();
    let (api, directory) = (Api::for_gateway(&cluster, 0), cluster.directory());
    let sequencers = list_sequencers(directory);
    pause_process(sequencers[0].1.pid.unwrap());
    let mut command = build_command(
        "bench --json --quiet --exclusive --scale 0.003 --warmup-s 0 --duration-s 15 --feed-count 3",
    );
    command.arg(crate::bench::WORKLOAD).arg("--directory").arg(directory.path());
    let output = std::thread::scope(|scope| {
        let bench = scope.spawn(|| command.output().unwrap());
        wait_until(|| api.get("/v1/receipts?page_size=1").body["receipts"][0].is_object());
        recover_without_logs(directory, &sequencers);
        bench.join().unwrap()
    });
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let check = &report["check"];
    assert_eq!(check["violation_count"], 0, "{check}");
    // The initial book, the first book of the new generation and the final book all equal the replayed feed.
    assert_eq!(check["counts"]["snapshot_count"], 3, "{check}");
}
