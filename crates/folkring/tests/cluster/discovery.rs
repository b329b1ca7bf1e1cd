//! Clients that are suspended while every gateway that they know is closed.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::api::{Api, wait_until};
use crate::support::*;

/// Returns the next line of `watch`, which is an error unless the command succeeds.
fn resume_watch_after_replacing_all_machines(has_explicit_endpoint: bool) -> Result<Value, Value> {
    let cluster = start_cluster();
    let (directory, api) = (cluster.directory(), Api::for_gateway(&cluster, 0));
    let old_status = wait_until_healthy(directory);
    let mut command = build_command("watch --json --after-revision 0 --count 2 --directory");
    command.arg(directory.path()).args(has_explicit_endpoint.then(|| format!("--endpoint={}", api.endpoint)));
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    api.post_offer(json!({}));
    lines.next().unwrap().unwrap();

    kill_process(Pid::from_child(&child), Signal::STOP).unwrap();
    run_command(directory, "cluster add-machines --count 3").unwrap();
    wait_until_healthy(directory);
    for machine_id in ALL_MACHINES {
        run_command(directory, &format!("cluster remove-machine {machine_id}")).unwrap();
    }
    wait_until(|| !old_status.list_nodes().filter_map(|node| node.pid).any(is_running));
    let post =
        run_command(directory, "offer post --member-id 1 --give-good 1 --quantity 1 --want 2:1:1").unwrap();
    kill_process(Pid::from_child(&child), Signal::CONT).unwrap();
    wait_until(|| child.try_wait().unwrap().is_some());
    let event: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
    if !child.wait().unwrap().success() {
        return Err(event);
    }
    assert_eq!(event["revision"], post["revision"]);
    Ok(event)
}

#[test]
fn suspended_command_finds_the_new_gateways_in_the_cluster_directory() {
    resume_watch_after_replacing_all_machines(false).unwrap();
}

/// Nothing listens at any address that it knows, so it has nobody to ask.
#[test]
fn suspended_command_with_only_explicit_endpoints_reports_that_they_are_unavailable() {
    let error = resume_watch_after_replacing_all_machines(true).unwrap_err();
    let message = error["message"].as_str().unwrap();
    assert!(
        message.starts_with("UNAVAILABLE: gateway ") && message.matches("os error").count() <= 1,
        "{message}"
    );
}
