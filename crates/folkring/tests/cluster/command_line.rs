//! The command line's error output, and CSV files through a real cluster.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use folkring_api::MAX_PAGE_SIZE;
use folkring_book::Revision;
use folkring_client::{Client, ClientOptions, LiveBook, Operation, v1};
use folkring_deployment::local::Fault;
use folkring_host::token::Role;
use futures::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::api::{Api, parse_u64, wait_until};
use crate::support::{
    assert_command_fails, build_command, list_files, run_command, start_cluster, wait_until_healthy,
};

#[test]
fn usage_errors_print_one_json_object() {
    for (arguments, expected_text) in [
        ("--json missing", "missing"),
        ("import --json", "<FILE>"),
        ("cluster start --machines many --json", "many"),
        ("--json", "subcommand"),
    ] {
        let output = build_command(arguments).output().unwrap();
        let result: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!((output.status.code(), &result["error"]), (Some(2), &Value::Bool(true)));
        assert!(result["message"].as_str().unwrap().contains(expected_text), "{result}");
    }
    assert_eq!(build_command("import -- first --json").output().unwrap().stdout, b"");
}

#[test]
fn imports_offers_of_two_members_with_one_reference_once_each() {
    let (cluster, directory) = (start_cluster(), tempfile::tempdir().unwrap());
    let path = directory.path().join("offers.csv");
    let header = "offer_ref,member_id,give_good,quantity,want_good,limit_give,limit_receive,offer_id";
    std::fs::write(&path, format!("{header}\na,1,2,3,4,5,6,70\na,2,2,3,4,5,6,71\n")).unwrap();
    let run_with_file =
        |command| run_command(cluster.directory(), &format!("{command} {}", path.display())).unwrap();
    assert_eq!(run_with_file("import")["added_count"], 2);
    assert_eq!(run_with_file("export")["offer_count"], 2);

    let build_piped_command = |arguments| {
        let mut command = build_command(arguments);
        command.arg(cluster.directory().path()).stdin(File::open(&path).unwrap());
        command
    };
    let output = build_piped_command("import - --directory").output().unwrap();
    assert_eq!(output.stdout, b"Imported 2 offers: 0 new, 2 imported before.\n");
    let output = build_piped_command("export - --directory").output().unwrap();
    assert_eq!(output.stdout, std::fs::read(&path).unwrap());
}

#[test]
fn refuses_future_revisions_and_an_unnecessary_disk_acceptance() {
    let cluster = start_cluster();
    for arguments in ["receipts --after-revision 9", "watch --after-revision 9", "offer get 1 --revision 9"] {
        assert_command_fails(
            cluster.directory(),
            arguments,
            "error: revision 9 is beyond the commit revision 0",
        );
    }
    assert_command_fails(cluster.directory(), "cluster accept-surviving-disks --confirm", "is the leader");
}

#[test]
fn interrupted_export_keeps_the_old_file_and_leaves_no_other() {
    let (cluster, directory) = (start_cluster(), tempfile::tempdir().unwrap());
    let path = directory.path().join("offers.csv");
    std::fs::write(&path, "old").unwrap();
    // The remaining gateway accepts the connection, but cannot complete a read.
    cluster.inject_fault(&[1, 2], Fault::Kill).unwrap();
    let mut command = build_command("export --directory");
    let mut export = command.args([cluster.directory().path(), &path]).stderr(Stdio::null()).spawn().unwrap();
    wait_until(|| list_files(directory.path()).len() == 2);
    kill_process(Pid::from_child(&export), Signal::INT).unwrap();
    assert_eq!(export.wait().unwrap().code(), Some(1));
    assert_eq!(std::fs::read_to_string(&path).unwrap(), "old");
    assert_eq!(list_files(directory.path()), [path]);
}

#[test]
fn status_shows_a_slot_move_in_progress() {
    let cluster = start_cluster();
    // The move cannot end within the test, because the cluster retains the revision before this post for an hour.
    Api::for_gateway(&cluster, 0).post_offer(json!({}));
    run_command(cluster.directory(), "cluster move-slots 0 4095 --shard-id 1").unwrap();
    let expected = serde_json::json!({ "slot_counts": [2048, 2048], "moving_slot_count": 2048 });
    assert_eq!(run_command(cluster.directory(), "cluster status").unwrap()["slots"], expected);
}

#[test]
fn solve_reports_a_complete_search_only_after_its_final_sweep() {
    let cluster = start_cluster();
    Api::for_gateway(&cluster, 0).post_ring(3, serde_json::json!({}));
    let run_solve = |arguments| run_command(cluster.directory(), arguments).unwrap();
    // If the process stalls, the search can end before the timer is observed.
    let stopped = run_solve("solve --until-idle --duration-s 0");
    assert!(stopped["truncated_search_count"] != 0 || stopped["cleared_count"] == 1, "{stopped}");
    assert_eq!(stopped["is_complete"], stopped["truncated_search_count"] == 0);
    let finished = run_solve("solve --until-idle");
    assert_eq!(finished["is_complete"], true);
    assert!(finished["truncated_search_count"] == 0 && finished["open_offer_count"] == 0, "{finished}");
}

#[tokio::test(flavor = "multi_thread")]
async fn stopped_solve_reports_every_loop_that_it_cleared() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let options = ClientOptions::new(vec![api.endpoint.clone()], api.token.clone(), None);
    let client = Client::connect(options).await.unwrap();
    let posts = (0..15_000).map(|index: u32| v1::PostOfferRequest {
        request_id: format!("post-{index}"),
        member_id: index.into(),
        give_good: index,
        quantity: 1,
        wants: vec![v1::Want { good: index / 3 * 3 + (index + 1) % 3, limit_give: 1, limit_receive: 1 }],
        ..Default::default()
    });
    for batch in Vec::from_iter(posts).chunks(1000) {
        let results = join_all(batch.iter().map(|post| client.write(Operation::Post(post.clone())))).await;
        assert!(results.iter().all(|result| result.outcome() == v1::Outcome::Committed));
    }
    let start_revision = api.get_revision();
    let book = LiveBook::open(&client).await.unwrap();
    let mut command = build_command("solve --json --thread-count 1 --directory");
    let child = command.arg(cluster.directory().path()).stdout(Stdio::piped()).spawn().unwrap();
    book.wait_for_revision(Revision(start_revision + 1)).await.unwrap();
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    let report: Value = serde_json::from_slice(&child.wait_with_output().unwrap().stdout).unwrap();
    let cleared_count = report["cleared_count"].as_u64().unwrap();
    let max_count = cleared_count + report["unknown_count"].as_u64().unwrap_or(0);
    let loop_count = api.get_revision() - start_revision;
    assert!((cleared_count..=max_count).contains(&loop_count), "{loop_count} loops cleared: {report}");
}

#[test]
fn watch_prints_the_events_of_the_change_feed() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let offer = api.post_offer(json!({ "client_reference": "box" }));
    api.change_offer(&offer, "fill", json!({ "quantity": 1 })).expect_success();
    for (after_revision, expected) in api.follow_changes(0).take(2).enumerate() {
        let command = format!("watch --after-revision {after_revision} --count 1");
        assert_eq!(run_command(cluster.directory(), &command).unwrap(), expected);
    }
}

#[test]
fn receipts_fails_instead_of_waiting_for_a_shard_without_a_majority() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let offer = api.post_offer(json!({}));
    let machines = wait_until_healthy(cluster.directory()).machines;
    let nodes = machines[1..].iter().flat_map(|machine| &machine.nodes);
    let pids = Vec::from_iter(
        nodes.filter(|node| ["shard", "relay"].contains(&&*node.role)).filter_map(|node| node.pid),
    );
    let send_signal = |signal| {
        pids.iter().for_each(|&pid| kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap());
    };
    send_signal(Signal::STOP);
    assert_eq!(api.change_offer(&offer, "cancel", json!({})).body["outcome"], "UNKNOWN");
    let mut command = build_command("receipts --directory");
    let mut child =
        command.arg(cluster.directory().path()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    wait_until(|| child.try_wait().unwrap().is_some());
    send_signal(Signal::CONT);
    let message = String::from_utf8(child.wait_with_output().unwrap().stderr).unwrap();
    assert!(message.contains("UNAVAILABLE"), "{message}");
}

#[tokio::test(flavor = "multi_thread")]
async fn fills_prints_one_json_object_if_it_fails_after_its_first_page() {
    let (cluster, token_file) = (start_cluster(), tempfile::NamedTempFile::new().unwrap());
    let api = Api::for_gateway(&cluster, 0);
    let offer = api.post_offer(json!({ "member_id": 1, "quantity": 1_000_000 }));
    let offer_id = parse_u64(&offer["offer_id"]);
    let fill = v1::FillOfferRequest { member_id: 1, offer_id, quantity: 1, ..Default::default() };
    let options = ClientOptions::new(vec![api.endpoint.clone()], api.token.clone(), None);
    let client = Client::connect(ClientOptions { max_pending_write_count: 512, ..options }).await.unwrap();
    for result in join_all((0..=MAX_PAGE_SIZE).map(|_| client.write(Operation::Fill(fill.clone())))).await {
        assert_eq!(result.outcome(), v1::Outcome::Committed, "{}", result.message);
    }
    std::fs::write(&token_file, cluster.create_token(Role::Trader, "mirror", None).unwrap()).unwrap();
    let arguments = format!("fills --json --token-file {} --directory", token_file.path().display());
    let mut command = build_command(&arguments);
    let mut child =
        command.arg(cluster.directory().path()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    // The first page exceeds the pipe's capacity, so the command cannot read the second one yet.
    let mut stdout = BufReader::new(child.stdout.take().unwrap());
    stdout.fill_buf().unwrap();
    api.post("/v1/tokens/revoke", json!({ "subject": "mirror" })).expect_success();

    let result: Value = serde_json::from_reader(stdout).unwrap();
    assert_eq!((child.wait().unwrap().code(), &result["error"]), (Some(1), &json!(true)));
    assert!(result["message"].as_str().unwrap().contains("revoked"), "{}", result["message"]);
    assert_eq!(result["last_revision"], result["fills"].as_array().unwrap().last().unwrap()["revision"]);
}

#[test]
fn watch_resumes_while_every_shard_is_stopped() {
    let cluster = start_cluster();
    let offer = Api::for_gateway(&cluster, 0).post_offer(json!({}));
    let status = wait_until_healthy(cluster.directory());
    let send_signal = |signal| {
        for node in status.list_nodes().filter(|node| node.role == "shard") {
            kill_process(Pid::from_raw(node.pid.unwrap() as i32).unwrap(), signal).unwrap();
        }
    };
    send_signal(Signal::STOP);
    let result = run_command(cluster.directory(), "watch --after-revision 0 --count 1");
    send_signal(Signal::CONT);
    assert_eq!(result.unwrap()["revision"], offer["version"]);
}
