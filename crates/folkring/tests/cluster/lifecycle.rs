//! `cluster start`, `status` and `stop`, supervisors, and temporary clusters.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use folkring_deployment::directory::ClusterDirectory;
use folkring_deployment::local::Fault;
use serde_json::{Value, json};

use crate::api::{Api, wait_until};
use crate::support::*;
use crate::workload::Workload;

/// A directory for `cluster start`, whose cluster stops at the end of the test.
struct TestDirectory {
    directory: ClusterDirectory,
    _parent: tempfile::TempDir,
}

impl TestDirectory {
    fn new(name: &str) -> Self {
        let parent = tempfile::tempdir().unwrap();
        Self { directory: ClusterDirectory::new(parent.path().join(name)), _parent: parent }
    }
}

impl Drop for TestDirectory {
    fn drop(&mut self) {
        let _ = run_command(&self.directory, "cluster stop");
    }
}

#[test]
fn starts_stops_and_restarts_on_the_same_ports() {
    // The name exceeds the length limit of a Unix socket's path.
    let test_directory = TestDirectory::new(&"long name ".repeat(20));
    let directory = &test_directory.directory;
    assert_command_fails(directory, "cluster status", "folkring cluster start");
    let started = run_command(directory, "cluster start").unwrap();
    let token = std::fs::read_to_string(started["token_file"].as_str().unwrap()).unwrap();
    let connect_gateway = |index: usize| Api::new(started["endpoints"][index].as_str().unwrap(), &token);
    let offer = connect_gateway(0).post_offer(json!({}));

    let status = wait_until_healthy(directory);
    assert_eq!(status.list_nodes().filter(|node| node.shard_id.is_some()).count(), 3 * 8);
    assert_eq!(status.list_nodes().filter(|node| node.is_leader).count(), 1);
    let pids = list_pids(&status);
    assert_eq!(pids.iter().filter(|&&pid| is_running(pid)).count(), 3 + status.list_nodes().count());
    run_command(directory, "cluster start --machines 3 --shards 8").unwrap();
    assert_eq!(list_pids(&wait_until_healthy(directory)), pids);
    assert_command_fails(directory, "cluster start --shards 4", "has 8 shards");

    assert_eq!(run_command(directory, "cluster stop").unwrap()["stopped_machine_count"], 3);
    assert!(!status.list_nodes().filter_map(|node| node.pid).any(is_running));
    assert_eq!(run_command(directory, "cluster status").unwrap()["machines"][0]["pid"], Value::Null);
    assert_eq!(run_command(directory, "cluster start").unwrap()["endpoints"], started["endpoints"]);
    assert_eq!(connect_gateway(2).get_offer(&offer), offer);
}

#[test]
fn refuses_invalid_options_without_creating_a_cluster() {
    let test_directory = TestDirectory::new("cluster");
    for (arguments, expected_text) in [
        ("cluster start --machines 2", "machine count 2"),
        ("cluster start --machines 4000000000", "machine count 4000000000"),
        ("cluster start --shards 0", "shard count 0"),
        ("cluster start --set missing=1", "missing"),
        ("cluster start --set request_timeout_ms=soon", "request_timeout_ms=soon"),
        ("cluster start --set id_retention_ms=0", "must be positive"),
        ("cluster start --set request_timeout_ms", "name=value"),
        ("cluster init localhost localhost localhost", "base ports 7400 and 7400"),
    ] {
        assert_command_fails(&test_directory.directory, arguments, expected_text);
        assert!(!test_directory.directory.get_bundle().exists());
    }
}

#[test]
fn reports_a_gateway_port_that_is_in_use() {
    let cluster = start_cluster();
    cluster.stop().unwrap();
    let address = cluster.get_access().unwrap().endpoints[0].replace("http://", "");
    let listener = std::net::TcpListener::bind(address).unwrap();
    let expected_text = format!("cannot listen on port {}", listener.local_addr().unwrap().port());
    assert_command_fails(cluster.directory(), "cluster start", &expected_text);
    drop(listener);
    run_command(cluster.directory(), "cluster start").unwrap();
}

#[test]
fn allows_one_supervisor_and_ends_its_nodes_with_it() {
    let cluster = start_cluster();
    assert_command_fails(cluster.directory(), "machine --machine-id 0", "another supervisor");
    let machine = wait_until_healthy(cluster.directory()).machines.remove(0);
    send_sigkill(machine.pid.unwrap());
    wait_until(|| !machine.nodes.iter().any(|node| is_running(node.pid.unwrap())));
}

#[test]
fn refuses_to_start_a_copy_of_a_running_cluster() {
    let (cluster, copy) = (start_cluster(), TestDirectory::new(""));
    copy_directory(&cluster.directory().get_bundle().path, &copy.directory.get_bundle().path);
    assert_command_fails(&copy.directory, "cluster start", "running from another directory");
}

#[test]
fn stops_when_the_directory_disappears() {
    let (original, moved) = (TestDirectory::new("cluster"), TestDirectory::new("cluster"));
    run_command(&original.directory, "cluster start --shards 1").unwrap();
    let pids = list_pids(&wait_until_healthy(&original.directory));
    std::fs::rename(original.directory.path(), moved.directory.path()).unwrap();
    wait_until(|| !pids.iter().copied().any(is_running));
}

#[test]
fn starts_thirty_machines_with_sixty_four_shards() {
    let test_directory = TestDirectory::new("cluster");
    run_command(&test_directory.directory, "cluster start --machines 30 --shards 64").unwrap();
    Workload::start(&test_directory.directory).verify_results();
}

#[test]
fn keeps_files_private_and_secrets_out_of_logs() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    api.post_offer(json!({}));
    cluster.stop().unwrap();
    for path in list_files(cluster.directory().path()) {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{}", path.display());
        if path.parent().unwrap().ends_with("logs") {
            for line in std::fs::read_to_string(path).unwrap().lines() {
                assert!(serde_json::from_str::<Value>(line).unwrap()["level"].is_string());
                assert!(
                    ![api.token.as_str(), "k4.secret", "PRIVATE KEY"].iter().any(|text| line.contains(text))
                );
            }
        }
    }
}

#[test]
fn creates_and_revokes_a_token() {
    let cluster = start_cluster();
    let issued =
        run_command(cluster.directory(), "token create --role trader --subject a --member-id 5").unwrap();
    let api = Api::for_gateway(&cluster, 0).with_token(issued["token"].as_str().unwrap());
    assert_eq!(
        [5, 6].map(|member_id| api.get(&format!("/v1/members/{member_id}/offers")).status),
        [200, 403]
    );
    assert_command_fails(cluster.directory(), "token revoke --token-id 123", "hexadecimal");
    let arguments = format!("token revoke --token-id {}", issued["token_id"].as_str().unwrap());
    run_command(cluster.directory(), &arguments).unwrap();
    wait_until(|| api.get("/v1/members/5/offers").status == 401);
}

#[test]
fn removes_a_temporary_cluster_with_a_paused_machine() {
    let cluster = start_cluster();
    let (directory, pids) = (cluster.directory().clone(), list_pids(&cluster.get_status().unwrap()));
    assert_eq!(cluster.get_usage().unwrap().len(), pids.len() - 3);
    cluster.inject_fault(&[0], Fault::Pause).unwrap();
    drop(cluster);
    assert!(!directory.path().exists());
    wait_until(|| !pids.iter().copied().any(is_running));
}

/// The guard sees only that its pipe closes, which is all that SIGKILL of the owner does.
#[test]
fn removes_a_temporary_cluster_whose_owner_dies_during_the_start() {
    let parent = tempfile::tempdir().unwrap();
    let mut command = build_command("cleanup-guard");
    let mut guard =
        command.env("TMPDIR", parent.path()).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let name = BufReader::new(guard.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let directory = ClusterDirectory::new(parent.path().join(name));
    let mut owner = (build_command("cluster start --directory").arg(directory.path()))
        .stdin(guard.stdin.take().unwrap())
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    wait_until(|| directory.list_machines().iter().any(|machine| machine.find_supervisor().is_some()));
    owner.kill().unwrap();
    owner.wait().unwrap();
    assert!(guard.wait().unwrap().success());
    assert_eq!(parent.path().read_dir().unwrap().count(), 0);
}

/// `fork` runs the handlers of `pthread_atfork` on the calling thread, and `posix_spawn` does not.
#[test]
fn starts_each_supervisor_in_its_own_session_without_forking_the_caller() {
    unsafe extern "C" {
        safe fn pthread_atfork(
            prepare: Option<extern "C" fn()>,
            parent: Option<extern "C" fn()>,
            child: Option<extern "C" fn()>,
        ) -> std::ffi::c_int;
    }
    thread_local!(static FORK_COUNT: std::cell::Cell<u32> = const { std::cell::Cell::new(0) });
    extern "C" fn count_fork() {
        FORK_COUNT.set(FORK_COUNT.get() + 1);
    }
    assert_eq!(pthread_atfork(Some(count_fork), None, None), 0);

    let cluster = start_cluster();
    cluster.inject_fault(&[0], Fault::Kill).unwrap();
    cluster.recover_machines(&[0]).unwrap();
    for machine in cluster.directory().list_machines() {
        let pid = machine.find_supervisor().unwrap();
        assert_eq!(rustix::process::getsid(Some(pid)), Ok(pid));
    }
    assert_eq!(FORK_COUNT.get(), 0);
}
