//! A cluster from `cluster init`: TCP with mutual TLS between machines, and TLS for clients, all on loopback.

mod bootstrap;
#[allow(dead_code, reason = "these tests use only a part of the console tests' helpers")]
#[path = "../api/console/browser.rs"]
mod browser;
mod earlier_release;
mod kept_credentials;
mod load_balancers;
mod removed_machine;
mod restarts;

use std::net::{Ipv4Addr, TcpListener};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU8, Ordering};

use folkring_client::{Connector, v1};
use folkring_deployment::directory::{ClientAccess, ClusterDirectory};
use folkring_deployment::fetch_cluster_status;
use folkring_host::files::read_json;
use folkring_host::machine::ProcessTable;
use folkring_host::status::{ClusterState, ClusterStatus, NodeStatus};
use serde_json::{Value, json};

use crate::api::{Api, TIMEOUT, parse_u64, wait_until};
use crate::support::*;
use crate::workload::Workload;

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_folkring");
const PORTS_PER_MACHINE: u16 = 100;
/// Starts above the addresses of the role driver's tests.
static NEXT_ADDRESS_BYTE: AtomicU8 = AtomicU8::new(100);

/// A loopback address of its own keeps a cluster's ports apart from those of concurrent tests.
fn allocate_address() -> Ipv4Addr {
    let [.., high, low] = std::process::id().to_be_bytes();
    Ipv4Addr::new(127, high | 1, low, NEXT_ADDRESS_BYTE.fetch_add(1, Ordering::Relaxed))
}

/// Each host has its own copy of the bundle and its own data directory.
struct Hosts {
    directory: ClusterDirectory,
    address: Ipv4Addr,
    base_port: u16,
    supervisors: [Option<Child>; 4],
    _temporary: tempfile::TempDir,
}

impl Hosts {
    fn create() -> Self {
        Self::create_with_command("cluster init --loopback-tls")
    }

    fn create_with_command(command: &str) -> Self {
        let address = allocate_address();
        let is_free =
            |&first: &u16| (first..first + 400).all(|port| TcpListener::bind((address, port)).is_ok());
        let base_port = (10_000..16_000).step_by(400).find(is_free).unwrap();
        let temporary = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::new(temporary.path());
        let hosts =
            Self { directory, address, base_port, supervisors: Default::default(), _temporary: temporary };
        let list = [0, 1, 2].map(|index| hosts.format_host(index)).join(" ");
        let arguments = format!("{command} {list} --shards 2 --set {}", SETTINGS.join(" --set "));
        run_command(&hosts.directory, &arguments).unwrap();
        hosts.distribute_bundle();
        (0..4).for_each(|index| hosts.install_executable(index, EXECUTABLE));
        hosts
    }

    fn start() -> Self {
        Self::start_with_command("cluster init --loopback-tls")
    }

    fn start_with_command(command: &str) -> Self {
        Self::create_with_command(command).start_all_machines()
    }

    fn start_all_machines(mut self) -> Self {
        for index in 0..3 {
            assert!(self.initialize_machine(index));
            self.start_machine(index);
        }
        wait_until_healthy(&self.directory);
        self
    }

    fn format_host(&self, index: u16) -> String {
        format!("{}:{}/rack-{}", self.address, self.base_port + index * PORTS_PER_MACHINE, index % 3)
    }

    fn get_path(&self, name: &str, index: usize) -> PathBuf {
        self.directory.path().join(format!("host-{index}-{name}"))
    }

    fn distribute_bundle(&self) {
        (0..4).for_each(|index| {
            copy_directory(&self.directory.get_bundle().path, &self.get_path("bundle", index))
        });
    }

    /// Replaces the symbolic link through which the host runs its supervisor.
    fn install_executable(&self, index: usize, target: &str) {
        let (link, staged_link) = (self.get_path("executable", index), self.get_path("staged", index));
        std::os::unix::fs::symlink(target, &staged_link).unwrap();
        std::fs::rename(staged_link, link).unwrap();
    }

    fn build_machine_command(&self, index: usize) -> Command {
        let mut command = Command::new(self.get_path("executable", index));
        command.env_clear().stdin(Stdio::null());
        let machine_id = self.directory.read_map().unwrap().get_first_machine_id().0 as usize + index;
        command.args(["machine", "--json", "--machine-id", &machine_id.to_string(), "--bundle"]);
        command.arg(self.get_path("bundle", index)).arg("--data-directory").arg(self.get_path("data", index));
        command
    }

    fn initialize_machine(&self, index: usize) -> bool {
        let output = self.build_machine_command(index).arg("--initialize").output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["initialized"].as_bool().unwrap()
    }

    fn start_machine(&mut self, index: usize) {
        self.supervisors[index] =
            Some(self.build_machine_command(index).stdout(Stdio::null()).spawn().unwrap());
    }

    fn stop_machine(&mut self, index: usize) {
        if let Some(mut supervisor) = self.supervisors[index].take() {
            let pid = rustix::process::Pid::from_child(&supervisor);
            rustix::process::kill_process(pid, rustix::process::Signal::TERM).unwrap();
            supervisor.wait().unwrap();
        }
    }

    fn erase_machine(&mut self, index: usize) {
        self.stop_machine(index);
        std::fs::remove_dir_all(self.get_path("data", index)).unwrap();
    }
}

impl Drop for Hosts {
    fn drop(&mut self) {
        (0..4).for_each(|index| self.stop_machine(index));
    }
}

#[tokio::main(flavor = "current_thread")]
async fn is_accepted(access: &ClientAccess) -> bool {
    let connector = Connector::new(&access.token, access.ca_certificate_pem.as_deref()).unwrap();
    let mut stub = connector.create_stub(&access.endpoints[0]).unwrap();
    stub.get_identity(v1::GetIdentityRequest {}).await.is_ok()
}

#[test]
fn clears_over_tls_and_replaces_a_disk_and_a_host() {
    let mut hosts = Hosts::start();
    let (workload, directory) = (Workload::start(&hosts.directory), &hosts.directory.clone());
    let access = directory.read_admin_access().unwrap();
    let plaintext_endpoints = vec![access.endpoints[0].replace("https:", "http:")];
    assert!(!is_accepted(&ClientAccess { endpoints: plaintext_endpoints, ..access }));

    hosts.erase_machine(0);
    workload.wait_for_progress();
    assert!(!hosts.initialize_machine(0));
    hosts.start_machine(0);

    let added = run_command(directory, &format!("cluster add-machines {}", hosts.format_host(3))).unwrap();
    assert_eq!(added["machine_ids"], json!([3]));
    hosts.distribute_bundle();
    hosts.start_machine(3);
    wait_until_healthy(&ClusterDirectory::new(hosts.get_path("bundle", 1)));
    run_command(directory, "cluster remove-machine 0").unwrap();
    wait_for_status(directory, |status| status.is_healthy() && status.machines[0].machine_id == 1);
    // A bundle that does not know of the removal offers the removed machine's certificate at random.
    for _ in 0..20 {
        let outdated_bundle = tempfile::tempdir().unwrap();
        copy_directory(&hosts.get_path("bundle", 2), outdated_bundle.path());
        let status = fetch_cluster_status(&ClusterDirectory::new(outdated_bundle.path())).unwrap();
        assert_eq!(status.machines[0].machine_id, 1, "{:?}", status.problems);
    }
    hosts.stop_machine(0);
    hosts.stop_machine(1);
    workload.verify_results();
}

#[test]
fn command_and_gateway_agree_on_x25519_in_one_round_trip() {
    let hosts = Hosts::create();
    let listener = TcpListener::bind((hosts.address, hosts.base_port)).unwrap();
    let arguments = format!("market status --endpoint https://{}", listener.local_addr().unwrap());
    let credentials = hosts.directory.get_bundle().read_credentials(folkring_wire::MachineId(0)).unwrap();
    // A stall of the test's host can outlast the client's timeout for a handshake.
    wait_until(|| {
        let _command = RunningCommand::spawn(&hosts.directory, &arguments);
        let mut connection = rustls::ServerConnection::new(credentials.gateway_config()).unwrap();
        let is_complete = connection.complete_io(&mut listener.accept().unwrap().0).is_ok();
        if is_complete {
            assert_eq!(
                connection.negotiated_key_exchange_group().unwrap().name(),
                rustls::NamedGroup::X25519
            );
            assert_eq!(connection.handshake_kind(), Some(rustls::HandshakeKind::Full));
        }
        is_complete
    });
}

#[test]
fn restart_changes_nothing_if_no_sequencer_answers() {
    let hosts = Hosts::create();
    assert_command_fails(
        &hosts.directory,
        "cluster restart --timeout 1s",
        "no sequencer answers, and nothing was changed",
    );
}

#[test]
fn restart_ends_if_nodes_leave_the_machine_meanwhile() {
    let mut hosts = Hosts::start();
    let directory = &hosts.directory.clone();
    run_command(directory, &format!("cluster add-machines {}", hosts.format_host(3))).unwrap();
    hosts.distribute_bundle();
    hosts.start_machine(3);
    wait_until_healthy(directory);
    // This program passes the check, so the supervisor exits during the restart.
    hosts.install_executable(0, "/bin/true");
    let mut restart = RunningCommand::spawn(directory, "cluster restart 0");
    wait_until(|| hosts.supervisors[0].as_mut().unwrap().try_wait().unwrap().is_some());
    hosts.supervisors[0] = None;
    hosts.install_executable(0, EXECUTABLE);

    run_command(directory, "cluster drain-machine 0").unwrap();
    wait_for_status(directory, |status| status.machines[0].nodes.iter().all(|node| node.role == "gateway"));
    hosts.distribute_bundle();
    hosts.start_machine(0);
    wait_until(|| restart.process.try_wait().unwrap().is_some());
    assert!(restart.process.wait().unwrap().success(), "{:?}", std::fs::read_to_string(&restart.output));
}

/// Replaces the directories of the selected nodes of machine 0 with files, and returns the status once its
/// supervisor has recorded their exits and the leader no longer lists them as healthy.
fn fail_nodes(hosts: &mut Hosts, is_selected: fn(&NodeStatus) -> bool) -> ClusterStatus {
    let nodes = wait_until_healthy(&hosts.directory).machines.swap_remove(0).nodes;
    hosts.stop_machine(0);
    for node in nodes.iter().filter(|node| is_selected(node)) {
        let node_directory = hosts.get_path("data", 0).join(format!("node-{}", node.node_id));
        std::fs::remove_dir_all(&node_directory).unwrap();
        std::fs::write(node_directory, "").unwrap();
    }
    hosts.start_machine(0);
    let processes_file = hosts.get_path("data", 0).join("run/processes.json");
    wait_until(|| std::fs::read_to_string(&processes_file).unwrap().contains("cannot open"));
    wait_for_status(&hosts.directory, |status| {
        status.has_leader() && status.machines[0].nodes.iter().all(|node| node.healthy != is_selected(node))
    })
}

#[test]
fn status_shows_why_a_node_exits() {
    let mut hosts = Hosts::start();
    fail_nodes(&mut hosts, |node| node.shard_id == Some(0));
    let status =
        wait_for_status(&hosts.directory, |status| status.describe_problems(20).contains("cannot open"));
    let node = status.machines[0].nodes.iter().find(|node| node.shard_id == Some(0)).unwrap();
    assert!(node.failure_count > 0 && node.last_error.as_ref().unwrap().contains("cannot open"), "{node:?}");
}

#[test]
fn status_shows_the_exit_reasons_if_no_node_of_the_machine_runs() {
    let mut hosts = Hosts::start();
    fail_nodes(&mut hosts, |_| true);
    let has_exit_reason = |status: &ClusterStatus| status.describe_problems(20).contains("cannot open");
    let status = wait_for_status(&hosts.directory, has_exit_reason);
    assert!(status.machines[0].nodes.iter().all(|node| !node.healthy), "{status:?}");

    hosts.stop_machine(1);
    wait_for_status(&hosts.directory, |status| !status.has_leader() && has_exit_reason(status));
    hosts.stop_machine(0);
    wait_for_status(&hosts.directory, |status| {
        status.machines[2].version.is_some() && !has_exit_reason(status)
    });
}

#[test]
fn never_founds_a_cluster_from_empty_directories() {
    let mut hosts = Hosts::create();
    (0..3).for_each(|index| hosts.start_machine(index));
    let status = wait_for_status(&hosts.directory, |status| {
        let uptimes = status.list_nodes().filter_map(|node| node.counters.get("uptime_us"));
        uptimes.filter(|&&uptime_us| uptime_us > 3_000_000).count() >= 3
    });
    assert!(!status.has_leader());
    assert!(status.problems.join("\n").contains("--initialize"), "{:?}", status.problems);
}

#[test]
fn refuses_the_data_directory_of_another_cluster() {
    let (mut first, second) = (Hosts::start(), Hosts::create());
    first.stop_machine(0);
    copy_directory(&first.get_path("data", 0), &second.directory.path().join("machine-0"));
    assert_command_fails(&second.directory, "machine --machine-id 0", "belongs to cluster");
    let list = [0, 1, 2].map(|index| first.format_host(index)).join(" ");
    assert_command_fails(&first.directory, &format!("cluster init {list}"), "already contains a cluster");
}

/// A command that runs until this value is dropped.
struct RunningCommand {
    process: Child,
    output: tempfile::NamedTempFile,
}

impl RunningCommand {
    fn spawn(directory: &ClusterDirectory, arguments: &str) -> Self {
        let (mut command, output) = (build_command(arguments), tempfile::NamedTempFile::new().unwrap());
        let [stdout, stderr] = [(); 2].map(|()| output.as_file().try_clone().unwrap());
        command.arg("--directory").arg(directory.path()).stdout(stdout).stderr(stderr);
        Self { process: command.spawn().unwrap(), output }
    }
}

impl Drop for RunningCommand {
    fn drop(&mut self) {
        let _ = (self.process.kill(), self.process.wait());
    }
}

fn assert_commands_report_a_new_offer(directory: &ClusterDirectory, commands: &mut [RunningCommand]) {
    let post = "offer post --member-id 1 --give-good 1 --quantity 1 --want 2:1:1";
    let read_output = |command: &RunningCommand| std::fs::read_to_string(&command.output).unwrap();
    let earlier_lengths = Vec::from_iter(commands.iter().map(|command| read_output(command).len()));
    let revision = parse_u64(&run_command(directory, post).unwrap()["revision"]).to_string();
    for (command, earlier_length) in commands.iter_mut().zip(earlier_lengths) {
        wait_until(|| {
            let (exit_status, output) = (command.process.try_wait().unwrap(), read_output(command));
            assert_eq!(exit_status, None, "{output}");
            let lines = output[earlier_length..].lines().filter(|line| !line.starts_with("Retrying"));
            lines
                .flat_map(|line| line.split(|character: char| !character.is_ascii_digit()))
                .any(|number| number == revision)
        });
    }
}

#[test]
fn rotates_certificates_and_token_keys() {
    let hosts = Hosts::start();
    let run_step = |step| {
        run_command(&hosts.directory, &format!("cluster rotate-keys {step}")).unwrap();
        hosts.distribute_bundle();
        run_command(&hosts.directory, "cluster restart").unwrap();
    };
    let old_access = hosts.directory.read_admin_access().unwrap();
    let archive = hosts.directory.path().join("archive");
    let followers = [
        format!("backup {} --follow --interval-ms 100", archive.display()),
        "watch --after-revision 0".to_owned(),
    ];
    let mut followers = followers.map(|arguments| RunningCommand::spawn(&hosts.directory, &arguments));
    assert_commands_report_a_new_offer(&hosts.directory, &mut followers);
    assert_command_fails(&hosts.directory, "cluster rotate-keys activate", "prepare");
    run_step("prepare");
    assert!(is_accepted(&old_access));
    assert_command_fails(&hosts.directory, "cluster rotate-keys finish", "activate");
    let workload = Workload::start(&hosts.directory);
    run_step("activate");
    workload.verify_results();
    run_step("finish");
    assert_commands_report_a_new_offer(&hosts.directory, &mut followers);

    let access = hosts.directory.read_admin_access().unwrap();
    assert!(is_accepted(&access));
    assert!(!is_accepted(&ClientAccess { token: old_access.token, ..access.clone() }));
    assert!(!is_accepted(&ClientAccess { ca_certificate_pem: old_access.ca_certificate_pem, ..access }));
}

#[test]
fn rotation_step_is_refused_until_every_running_machine_has_loaded_the_previous_one() {
    let hosts = Hosts::start();
    run_command(&hosts.directory, "cluster rotate-keys prepare").unwrap();
    for step in ["activate", "finish"] {
        let command = format!("cluster rotate-keys {step}");
        hosts.distribute_bundle();
        run_command(&hosts.directory, "cluster restart 0 2").unwrap();
        // One node of the remaining machine restarts, and thereby loads the bundle.
        let table: ProcessTable = read_json(&hosts.get_path("data", 1).join("run/processes.json")).unwrap();
        let start = std::time::Instant::now();
        send_sigkill(table.nodes.values().next_back().unwrap().pid.unwrap());
        wait_for_status(&hosts.directory, |status| {
            let uptime_us = status.machines[1].nodes.last().unwrap().counters.get("uptime_us");
            uptime_us.is_some_and(|&uptime_us| u128::from(uptime_us) < start.elapsed().as_micros())
        });
        assert_command_fails(&hosts.directory, &command, "machine 1 has not loaded the previous step");
        run_command(&hosts.directory, "cluster restart 1").unwrap();
        assert!(is_accepted(&hosts.directory.read_admin_access().unwrap()));
        run_command(&hosts.directory, &command).unwrap();
    }
}

#[test]
fn status_names_each_part_of_the_bundle_that_a_host_has_not_loaded() {
    let hosts = Hosts::start();
    let directory = &hosts.directory;
    let assert_differences_until_restart = |expected_names: &[&str]| {
        hosts.distribute_bundle();
        for (machine_ids, expected_names) in [("0 1", expected_names), ("2", &[])] {
            run_command(directory, &format!("cluster restart {machine_ids}")).unwrap();
            let status = wait_for_status(directory, |status| {
                let names = (status.problems.iter())
                    .filter_map(|problem| problem.strip_prefix("setting ")?.split(' ').next());
                status.is_healthy() && names.eq(expected_names.iter().copied())
            });
            assert!(expected_names.is_empty() || status.state != ClusterState::Healthy);
        }
    };
    let archive = directory.path().join("history");
    std::fs::create_dir(&archive).unwrap();
    run_command(directory, &format!("cluster settings --archive {}", archive.display())).unwrap();
    run_command(directory, "cluster rotate-keys prepare").unwrap();
    assert_differences_until_restart(&["archive", "ca.pem", "token_public_keys"]);
    run_command(directory, "cluster rotate-keys activate").unwrap();
    assert_differences_until_restart(&["certificate_issuer"]);
    run_command(directory, "cluster rotate-keys finish").unwrap();
    assert_differences_until_restart(&["ca.pem", "token_public_keys"]);
}

#[test]
fn restored_hosts_start_one_by_one_and_fill_a_host_without_data() {
    let (source, archive) = (start_cluster(), tempfile::tempdir().unwrap());
    let offer = crate::api::Api::for_gateway(&source, 0).post_offer(json!({}));
    run_command(source.directory(), &format!("backup {}", archive.path().display())).unwrap();
    drop(source);

    let mut hosts = Hosts::create_with_command(&format!("restore {}", archive.path().display()));
    for index in 0..3 {
        if index < 2 {
            std::fs::rename(
                hosts.directory.path().join(format!("machine-{index}")),
                hosts.get_path("data", index),
            )
            .unwrap();
        }
        assert!(hosts.initialize_machine(index) || index == 2);
        hosts.start_machine(index);
        let is_reporting = |node: &NodeStatus| node.role == "sequencer" && node.revision > 0;
        wait_for_status(&hosts.directory, |status| status.list_nodes().any(is_reporting));
    }
    wait_until_healthy(&hosts.directory);
    let access = hosts.directory.read_admin_access().unwrap();
    assert_eq!(crate::api::Api::new(&access.endpoints[2], &access.token).get_offer(&offer), offer);
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn console_works_over_tls_with_and_without_a_leader() {
    let mut hosts = Hosts::start();
    Workload::start(&hosts.directory).verify_results();
    let access = hosts.directory.read_admin_access().unwrap();
    let browser = browser::Browser::open_console(&Api::new(&access.endpoints[0], &access.token));
    assert_eq!(browser.run_script("return location.protocol", json!([])), "https:");
    for (selector, text) in
        [("header", "18 of 18 nodes healthy"), ("#loops", "good"), ("#fleets", "Win rate")]
    {
        browser.wait_for_text(selector, text);
    }
    (1..3).for_each(|index| hosts.stop_machine(index));
    browser.wait_for_text(
        "#problems",
        &format!("no node reports from machines 1 ({0}), 2 ({0})", hosts.address),
    );
}
