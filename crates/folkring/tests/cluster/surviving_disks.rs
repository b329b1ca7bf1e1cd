//! `cluster accept-surviving-disks` when only the shards have the end of the log.

use std::time::{Duration, Instant};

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

#[test]
fn keeps_acknowledged_writes_that_no_sequencer_has() {
    let cluster = start_cluster();
    let (api, directory) = (Api::for_gateway(&cluster, 0), cluster.directory());
    let status = wait_until_healthy(directory);
    let nodes = status
        .machines
        .iter()
        .flat_map(|machine| machine.nodes.iter().map(|node| (machine.machine_id, node)));
    let mut sequencers: Vec<_> = nodes.filter(|(_, node)| node.role == "sequencer").collect();
    sequencers.sort_by_key(|(_, node)| node.is_leader);
    let pause_process = |pid: u32| kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::STOP).unwrap();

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
