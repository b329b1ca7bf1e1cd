//! Planned stops and restarts, and the probes on which an orchestrator waits between them.

use std::io::ErrorKind;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use folkring_client::v1::Outcome;
use folkring_client::{Client, ClientOptions, Operation};
use folkring_deployment::directory::ClusterDirectory;
use folkring_host::restart_lease::LeaseHolder;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use super::{EXECUTABLE, Hosts};
use crate::api::{Api, TIMEOUT, create_post, wait_until};
use crate::support::*;
use crate::workload::Workload;

/// With these, no stall of the test's host fails a write.
const LONG_TIMEOUTS: &str = "--set request_timeout_ms=60000 --set validation_timeout_ms=30000 \
    --set proposal_queue_timeout_ms=30000 --set fence_timeout_ms=30000";

impl Hosts {
    fn connect_api(&self, index: usize) -> Api {
        let access = self.directory.read_admin_access().unwrap();
        Api::new(&access.endpoints[index], &access.token)
    }

    fn send_signal(&self, index: usize, signal: Signal) {
        kill_process(Pid::from_child(self.supervisors[index].as_ref().unwrap()), signal).unwrap();
    }

    fn wait_for_exit(&mut self, index: usize) {
        wait_until(|| self.supervisors[index].as_mut().unwrap().try_wait().unwrap().is_some());
        assert!(self.supervisors[index].take().unwrap().wait().unwrap().success());
    }

    /// Returns the reason why the machine is not ready.
    fn check_ready(&self, index: usize) -> Result<(), String> {
        let output = self.build_machine_command(index).arg("--check-ready").output().unwrap();
        output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
    }

    fn count_supervisor_starts(&self, index: usize) -> usize {
        self.count_log_lines(index, "supervisor started")
    }

    fn count_log_lines(&self, index: usize, text: &str) -> usize {
        let log = std::fs::read_to_string(self.get_path("data", index).join("logs/supervisor.log")).unwrap();
        log.matches(text).count()
    }
}

fn is_success(api: &Api, path: &str) -> bool {
    api.build_get(path).call().is_ok_and(|response| response.status() == 200)
}

#[test]
fn replacements_that_wait_only_for_a_probe_lose_no_write() {
    let mut hosts = Hosts::start_with_command("cluster init --set withdrawal_notice_ms=0");
    let workload = Workload::start(&hosts.directory);
    for index in 0..3 {
        hosts.stop_machine(index);
        copy_directory(&hosts.get_path("data", index), &hosts.get_path("old-data", index));
        hosts.start_machine(index);
        wait_until(|| hosts.check_ready(index).is_ok());
    }
    for is_rollback in [true, false] {
        workload.wait_for_progress();
        for index in 0..3 {
            hosts.erase_machine(index);
            if is_rollback {
                copy_directory(&hosts.get_path("old-data", index), &hosts.get_path("data", index));
            }
            hosts.start_machine(index);
            let api = hosts.connect_api(index);
            wait_until(|| {
                if index == 1 { hosts.check_ready(index).is_ok() } else { is_success(&api, "/readyz") }
            });
        }
    }
    workload.verify_results();
}

#[test]
fn machine_with_a_failing_replica_is_healthy_but_not_ready_and_can_be_restarted_by_its_id() {
    let mut hosts = Hosts::start_with_command("cluster init --set withdrawal_notice_ms=0");
    let status = super::fail_nodes(&mut hosts, |node| node.shard_id == Some(1));
    let node_id = status.machines[0].nodes.iter().find(|node| node.shard_id == Some(1)).unwrap().node_id;
    let (api, problem) = (hosts.connect_api(0), format!("shard {node_id}: no answer"));
    wait_until(|| is_success(&api, "/healthz") && hosts.check_ready(1).is_ok());
    wait_until(|| api.get("/readyz").body["message"].as_str().unwrap().contains(&problem));
    wait_until(|| hosts.check_ready(0).unwrap_err().contains(&problem));

    assert_command_fails(&hosts.directory, "cluster restart 1 --timeout 1s", "no machine was restarted");
    assert_command_fails(&hosts.directory, "cluster restart 0", "restarted nodes keep exiting");
    assert_eq!([0, 1].map(|index| hosts.count_supervisor_starts(index)), [3, 1]);
    std::fs::remove_file(hosts.get_path("data", 0).join(format!("node-{node_id}"))).unwrap();
    wait_until(|| is_success(&api, "/readyz"));
}

#[test]
fn restart_changes_nothing_if_one_machine_could_not_start_again() {
    let hosts = Hosts::start();
    hosts.install_executable(2, "/nonexistent");
    assert_command_fails(&hosts.directory, "cluster restart", "cannot execute");
    hosts.send_signal(2, Signal::USR2);
    wait_until(|| hosts.count_log_lines(2, "the machine does not restart") > 0);
    hosts.install_executable(2, EXECUTABLE);
    std::fs::remove_dir_all(hosts.get_path("bundle", 1)).unwrap();
    assert_command_fails(&hosts.directory, "cluster restart", "cannot start this machine");
    assert_eq!([0, 1, 2].map(|index| hosts.count_supervisor_starts(index)), [1; 3]);

    hosts.distribute_bundle();
    let result = run_command(&hosts.directory, "cluster restart").unwrap();
    assert_eq!(result["waves"].as_array().unwrap().len(), 3);
    assert_eq!([0, 1, 2].map(|index| hosts.count_supervisor_starts(index)), [2; 3]);
}

#[test]
fn status_shows_the_restarted_machines_as_soon_as_the_restart_returns() {
    // The leader's reports then lag the machines by seconds, and a stall of the test's host expires none.
    let hosts =
        Hosts::start_with_command("cluster init --set health_interval_ms=2000 --set health_timeout_ms=60000");
    run_command(&hosts.directory, "cluster settings --set max_pin_ms=3600001").unwrap();
    hosts.distribute_bundle();
    for (machine_ids, is_difference_expected) in [("0", true), ("1 2", false)] {
        run_command(&hosts.directory, &format!("cluster restart {machine_ids}")).unwrap();
        let status = folkring_deployment::fetch_cluster_status(&hosts.directory).unwrap();
        assert_eq!(
            status.summary.contains("different settings"),
            is_difference_expected,
            "{:?}",
            status.problems
        );
        assert!(!status.summary.contains("machines down"), "{:?}", status.problems);
    }
}

#[test]
fn restart_excludes_a_second_one_and_can_be_repeated_after_an_interruption() {
    let hosts = Hosts::start_with_command("cluster init");
    let workload = Workload::start(&hosts.directory);
    // After a health check, each wave lasts for `withdrawal_notice_ms`.
    (0..3).for_each(|index| wait_until(|| is_success(&hosts.connect_api(index), "/healthz")));
    let mut restart = super::RunningCommand::spawn(&hosts.directory, "cluster restart");
    wait_until(|| (0..3).any(|index| hosts.count_log_lines(index, "supervisor stopping") > 0));
    assert_command_fails(&hosts.directory, "cluster restart", "another `cluster restart`");
    restart.process.kill().unwrap();
    restart.process.wait().unwrap();
    assert_eq!(run_command(&hosts.directory, "cluster restart").unwrap()["restarted_machine_count"], 3);
    assert!((0..3).map(|index| hosts.count_supervisor_starts(index)).sum::<usize>() >= 7);
    workload.verify_results();
}

/// Resumes the supervisor of machine 0 also after a failed assertion, so that it can stop.
struct SupervisorPause<'a>(&'a Hosts);

impl<'a> SupervisorPause<'a> {
    fn begin(hosts: &'a Hosts) -> Self {
        hosts.send_signal(0, Signal::STOP);
        Self(hosts)
    }
}

impl Drop for SupervisorPause<'_> {
    fn drop(&mut self) {
        self.0.send_signal(0, Signal::CONT);
    }
}

#[test]
fn restart_excludes_one_from_another_directory_until_it_ends() {
    let hosts = Hosts::start_with_command("cluster init --set withdrawal_notice_ms=0");
    let other_path = tempfile::tempdir().unwrap();
    let other_directory = ClusterDirectory::new(other_path.path());
    copy_directory(&hosts.directory.get_bundle().path, &other_directory.get_bundle().path);
    // The first command cannot end while the machine's supervisor is paused.
    let pause = SupervisorPause::begin(&hosts);
    let mut restart = super::RunningCommand::spawn(&hosts.directory, "cluster restart 0");
    let (operator, holder) = (
        other_directory.open_operator().unwrap(),
        LeaseHolder::for_directory(other_directory.path()).unwrap(),
    );
    wait_until(|| operator.renew_restart_lease(&holder, Duration::ZERO).unwrap().is_some());
    let result = run_command(&other_directory, "cluster restart 1");
    drop(pause);
    let expected =
        format!("another `cluster restart` is running from {} on", hosts.directory.path().display());
    assert!(format!("{result:?}").contains(&expected), "{result:?}");
    assert!(restart.process.wait().unwrap().success());
    assert_eq!(hosts.count_supervisor_starts(1), 1);
    run_command(&other_directory, "cluster restart 1").unwrap();
}

async fn connect_without_retries(hosts: &Hosts, client_index: usize) -> Client {
    let access = hosts.directory.read_admin_access().unwrap();
    let mut options = ClientOptions::new(access.endpoints, access.token, None);
    options.client_index = Some(client_index);
    (options.retry.request_timeout_us, options.retry.attempt_timeout_us) = (0, TIMEOUT.as_micros() as u64);
    Client::connect(options).await.unwrap()
}

async fn post_offer(client: &Client) {
    let result = client.write(Operation::Post(serde_json::from_value(create_post(json!({}))).unwrap())).await;
    assert_eq!(result.outcome(), Outcome::Committed, "{result:?}");
}

/// The clients' connections need a thread of their own to close while `stop_machine` blocks.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn client_without_a_stream_fails_no_attempt_after_its_gateway_has_stopped() {
    let mut hosts = Hosts::start_with_command(&format!("cluster init {LONG_TIMEOUTS}"));
    let clients = futures::future::join_all((0..3).map(|index| connect_without_retries(&hosts, index))).await;
    hosts.stop_machine(0);
    futures::future::join_all(clients.iter().map(post_offer)).await;
}

#[tokio::main(flavor = "current_thread")]
async fn post_through_streams(hosts: &Hosts, client_index: usize, record_commit: impl Fn() -> bool) {
    let client = connect_without_retries(hosts, client_index).await;
    let post_offers = async || loop {
        post_offer(&client).await;
        if !record_commit() {
            return;
        }
    };
    futures::future::join_all((0..8).map(|_| post_offers())).await;
}

/// Posts over persistent connections, and moves to the next gateway only when a connection is refused.
fn post_through_http(hosts: &Hosts, mut index: usize, record_commit: impl Fn() -> bool) {
    let apis = [0, 1, 2].map(|index| hosts.connect_api(index));
    loop {
        match apis[index].build_post("/v1/offers").send(create_post(json!({})).to_string()) {
            Err(ureq::Error::Io(error)) if error.kind() == ErrorKind::ConnectionRefused => {
                index = (index + 1) % 3
            }
            response => {
                crate::api::Reply::from(response.unwrap()).expect_success();
                if !record_commit() {
                    return;
                }
            }
        }
    }
}

#[test]
fn rolling_restart_fails_no_attempt_and_changes_no_map() {
    let hosts = &Hosts::start_with_command(&format!("cluster init {LONG_TIMEOUTS}"));
    let map_version = wait_until_healthy(&hosts.directory).map_version;
    let (commit_counts, is_running) = (&[const { AtomicUsize::new(0) }; 6], &AtomicBool::new(true));
    let result = std::thread::scope(|scope| {
        for (index, commit_count) in commit_counts.iter().enumerate() {
            let record_commit = || {
                commit_count.fetch_add(1, Ordering::Relaxed);
                is_running.load(Ordering::Relaxed)
            };
            scope.spawn(move || match index {
                0..3 => post_through_streams(hosts, index, record_commit),
                _ => post_through_http(hosts, index - 3, record_commit),
            });
        }
        wait_until(|| commit_counts.iter().all(|count| count.load(Ordering::Relaxed) > 0));
        let result = run_command(&hosts.directory, "cluster restart");
        is_running.store(false, Ordering::Relaxed);
        result
    });
    assert_eq!(result.unwrap()["restarted_machine_count"], 3);
    assert_eq!(wait_until_healthy(&hosts.directory).map_version, map_version);
}

#[test]
fn stopping_gateway_fails_its_health_checks_and_ends_its_feeds_but_still_serves() {
    let mut hosts = Hosts::start_with_command("cluster init --set withdrawal_notice_ms=3600000");
    let api = hosts.connect_api(0);
    wait_until(|| is_success(&api, "/readyz"));
    let mut events = api.follow_changes(api.get_revision());
    hosts.send_signal(0, Signal::TERM);
    let error = events.find(|event| event["reason"].is_string()).unwrap();
    assert_eq!((&error["reason"], events.next()), (&json!("UNAVAILABLE"), None));
    for path in ["/healthz", "/readyz"] {
        api.get(path).expect_error(503, "UNAVAILABLE", "stopping");
    }
    wait_until(|| hosts.check_ready(0).unwrap_err().contains("stopping"));
    hosts.connect_api(0).post_offer(json!({}));
    hosts.send_signal(0, Signal::INT);
    hosts.wait_for_exit(0);
}

#[test]
fn stopping_leader_hands_over_without_a_takeover() {
    let mut hosts = Hosts::start_with_command("cluster init --set election_timeout_ms=2000");
    let index = find_leader_machine(&hosts.directory) as usize;
    let log_directory = hosts.get_path("data", index).join("logs");
    let count_resignations = || {
        let logs = list_files(&log_directory).into_iter().map(|path| std::fs::read_to_string(path).unwrap());
        logs.map(|log| log.matches("no longer the leader").count()).sum::<usize>()
    };
    let previous_count = count_resignations();
    hosts.stop_machine(index);
    assert_eq!(count_resignations(), previous_count + 1);
    wait_until(|| {
        hosts.connect_api((index + 1) % 3).post("/v1/offers", create_post(json!({}))).status == 200
    });
}

#[test]
fn whole_cluster_stops_under_load_although_a_gateway_hangs_and_becomes_ready_again() {
    let mut hosts =
        Hosts::start_with_command("cluster init --set withdrawal_notice_ms=0 --set request_timeout_ms=2000");
    let workload = Workload::start(&hosts.directory);
    let processes: super::ProcessTable =
        super::read_json(&hosts.get_path("data", 0).join("run/processes.json")).unwrap();
    let nodes = wait_until_healthy(&hosts.directory).machines.swap_remove(0).nodes;
    let gateway = folkring_wire::NodeId(nodes.iter().find(|node| node.role == "gateway").unwrap().node_id);
    kill_process(Pid::from_raw(processes.nodes[&gateway].pid.unwrap() as i32).unwrap(), Signal::STOP)
        .unwrap();
    (0..3).for_each(|index| hosts.send_signal(index, Signal::TERM));
    (0..3).for_each(|index| hosts.wait_for_exit(index));
    assert!(hosts.check_ready(0).unwrap_err().contains("no node answers"));
    (0..3).for_each(|index| hosts.start_machine(index));
    wait_until(|| (0..3).all(|index| hosts.check_ready(index).is_ok()));
    workload.verify_results();
}
