//! `cluster accept-surviving-disks` when only the shards have the end of the log.

use std::time::{Duration, Instant};

use folkring_deployment::directory::ClusterDirectory;
use folkring_deployment::fetch_cluster_status;
use folkring_deployment::local::Fault;
use folkring_host::status::NodeStatus;
use folkring_wire::{MachineId, Role};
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
        api.get("/v1/changes?after_revision=1").expect_error(
            410,
            "REVISION_EXPIRED",
            "download a new snapshot",
        );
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

/// Machine 1 has the only copy of an acknowledged post, and is absent during the recovery.
#[test]
fn absent_machine_stops_the_command_until_it_is_declared_lost_and_then_returns_empty() {
    let cluster = start_cluster();
    let (api, directory) = (Api::for_gateway(&cluster, 0), cluster.directory());
    run_command(directory, "cluster add-machines --count 1").unwrap();
    let [emptied, lost] = [0, 1].map(|machine_id| directory.get_machine(MachineId(machine_id)));
    let kept_offer = api.post_offer(json!({}));
    let has_kept_offer = |node: &NodeStatus| node.role != "shard" || node.revision > 0;
    wait_for_status(directory, |status| status.is_healthy() && status.list_nodes().all(has_kept_offer));
    let map = directory.read_map().unwrap();
    let replicas = lost.list_nodes(&map).filter(|(_, role)| matches!(role, Role::Shard(_)));
    let old_paths = Vec::from_iter(replicas.map(|(node_id, _)| lost.node_directory(node_id)));
    // A replica stores its position within `shard_tick_ms`.
    std::thread::sleep(Duration::from_secs(1));
    cluster.inject_fault(&[2], Fault::Kill).unwrap();
    let dropped_offer = commit_write(&api, "/v1/offers", &create_post(json!({})))["offer"].take();
    cluster.inject_fault(&[0, 1, 3], Fault::Kill).unwrap();
    std::fs::remove_dir_all(&emptied.data_directory).unwrap();
    cluster.recover_machines(&[0, 2]).unwrap();

    let wait_for_error = |options: &str, expected: &str| {
        wait_until(|| {
            let message = run_command(directory, &format!("cluster accept-surviving-disks {options}"));
            message.inspect_err(|message| eprint!("{message}")).unwrap_err().contains(expected)
        })
    };
    wait_for_error("--confirm", "machines [1, 3] do not answer");
    // Machine 3 is a spare.
    wait_for_error("--confirm --lost-machine 1", "machines [3] do not answer");
    let command = "cluster accept-surviving-disks --lost-machine 1 --lost-machine 3";
    let preview =
        build_command(command).args(["--json", "--directory"]).arg(directory.path()).output().unwrap();
    assert!(!preview.status.success());
    let preview: Value = serde_json::from_slice(&preview.stdout).unwrap();
    assert_eq!((&preview["revision"], &preview["confirmed"]), (&kept_offer["version"], &json!(false)));
    assert!(!fetch_cluster_status(directory).unwrap().has_leader());
    let result = run_command(directory, &format!("{command} --confirm")).unwrap();
    assert_eq!((&result["revision"], &result["time"]), (&preview["revision"], &preview["time"]));
    let new_offer = commit_write(&api, "/v1/offers", &create_post(json!({})))["offer"].take();

    assert!(!old_paths.is_empty() && old_paths.iter().all(|path| path.exists()), "{old_paths:?}");
    cluster.recover_machines(&[1, 3]).unwrap();
    wait_until_healthy(directory);
    assert!(!old_paths.iter().any(|path| path.exists()), "one of {old_paths:?} still exists");
    // Machine 1 now serves its share of the majorities.
    cluster.inject_fault(&[2], Fault::Kill).unwrap();
    let api = Api::for_gateway(&cluster, 1);
    commit_write(&api, "/v1/offers", &create_post(json!({})));
    let offer_ids =
        [&kept_offer, &dropped_offer, &new_offer].map(|offer| offer["offer_id"].as_str().unwrap());
    let offers = api.get(&format!("/v1/offers?offer_ids={}", offer_ids.join(","))).expect_success();
    assert_eq!(offers["offers"], json!([kept_offer, new_offer]));
    assert_no_panic(directory.path());
}
