//! Feeds on a gateway that has not received a revocation yet.

use folkring_host::token::Role;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::api::{Api, Reply, wait_until};
use crate::support::*;

#[test]
fn feed_that_reads_the_log_delivers_no_change_that_follows_its_revocation() {
    let cluster = start_cluster();
    Api::for_gateway(&cluster, 0).post_offer(json!({}));
    // A restarted gateway reads the first revisions from a sequencer.
    let status = wait_until_healthy(cluster.directory());
    let pids = Vec::from_iter(status.list_nodes().filter(|node| node.role == "gateway").map(|node| node.pid));
    pids.iter().for_each(|pid| send_sigkill(pid.unwrap()));
    wait_for_status(cluster.directory(), |status| status.list_nodes().all(|node| !pids.contains(&node.pid)));
    for (machine_index, subject) in ["first", "second", "third"].into_iter().enumerate() {
        let machine = wait_until_healthy(cluster.directory()).machines.swap_remove(machine_index);
        let sequencer = machine.nodes.iter().find(|node| node.role == "sequencer").unwrap();
        let pid = Pid::from_raw(sequencer.pid.unwrap() as i32).unwrap();
        let token = cluster.create_token(Role::Trader, subject, None).unwrap();
        let (api, admin) = (
            Api::for_gateway(&cluster, machine_index).with_token(&token),
            Api::for_gateway(&cluster, machine_index + 1),
        );
        let post = crate::api::create_post(json!({ "client_reference": format!("after-{subject}") }));
        kill_process(pid, Signal::STOP).unwrap();
        wait_until(|| admin.post("/v1/tokens/revoke", json!({ "subject": subject })).status == 200);
        wait_until(|| admin.post("/v1/offers", &post).status == 200);
        let Reply { body, .. } = api.get("/v1/changes?after_revision=0");
        kill_process(pid, Signal::CONT).unwrap();
        assert!(!body.to_string().contains(&format!("after-{subject}")), "{body}");
    }
}
