//! Upgrades on real processes. One binary plays each release, by stating other cluster versions.
//! `tools/check_rolling_upgrade.py` does the same with two binaries.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;

use folkring_deployment::directory::ClusterDirectory;
use folkring_deployment::local::LocalCluster;
use folkring_host::bundle::SavedMap;
use folkring_host::status::ClusterState;
use folkring_host::transport::{Listener, bind_tcp};
use folkring_wire::build::TEST_VERSIONS_VARIABLE;
use folkring_wire::version::SUPPORTED_VERSIONS;
use folkring_wire::{MachineId, Role};
use serde_json::{Value, json};
use tokio::io::AsyncReadExt;

use crate::api::{Api, wait_until};
use crate::support::*;
use crate::workload::Workload;

const OLD_VERSION: u8 = SUPPORTED_VERSIONS.newest.0;
const NEW_VERSION: u8 = OLD_VERSION + 1;

/// The oldest and the newest cluster version.
#[derive(Clone, Copy)]
struct Release(u8, u8);

const OLD: Release = Release(OLD_VERSION, OLD_VERSION);
const NEW: Release = Release(OLD_VERSION, NEW_VERSION);
const NEXT_BUT_ONE: Release = Release(NEW_VERSION, NEW_VERSION + 1);

impl Release {
    fn build_command(self, directory: &ClusterDirectory, arguments: &str) -> Command {
        let mut command = build_command(arguments);
        command.args(["--json", "--directory"]).arg(directory.path());
        command.env(TEST_VERSIONS_VARIABLE, format!("{}-{}", self.0, self.1));
        command
    }

    fn run_command(self, directory: &ClusterDirectory, arguments: &str) -> Result<Value, String> {
        let output = self.build_command(directory, arguments).output().unwrap();
        match output.status.success() {
            true => Ok(serde_json::from_slice(&output.stdout).unwrap()),
            false => Err(String::from_utf8(output.stderr).unwrap()),
        }
    }

    #[track_caller]
    fn assert_refusal(self, directory: &ClusterDirectory, arguments: &str, expected_text: &str) {
        let message = self.run_command(directory, arguments).unwrap_err();
        assert!(message.contains(expected_text), "{message:?} does not contain {expected_text:?}");
    }

    /// Starts the stopped machines with this release, and waits until every node is healthy.
    fn start_machines(self, directory: &ClusterDirectory) -> Value {
        self.run_command(directory, "cluster start").unwrap();
        let mut status = Value::Null;
        wait_until(|| {
            status = self.run_command(directory, "cluster status").unwrap();
            let machines = status["machines"].as_array().unwrap().iter();
            machines
                .flat_map(|machine| machine["nodes"].as_array().unwrap())
                .all(|node| node["healthy"] == true)
        });
        status
    }

    fn install_on_machines(self, cluster: &LocalCluster, machine_ids: &[u32]) {
        for &machine_id in machine_ids {
            stop_machine(cluster.directory(), machine_id);
            let status = self.start_machines(cluster.directory());
            assert_eq!(status["machines"][machine_id as usize]["max_cluster_version"], self.1);
        }
    }
}

fn stop_machine(directory: &ClusterDirectory, machine_id: u32) {
    let machine = directory.get_machine(MachineId(machine_id));
    let pids = machine.read_processes().into_values().filter_map(|state| state.pid);
    let pids = Vec::from_iter(pids.chain(machine.find_supervisor().map(|pid| pid.as_raw_pid() as u32)));
    send_sigkill(*pids.last().unwrap());
    wait_until(|| !pids.iter().copied().any(is_running) && machine.find_supervisor().is_none());
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    list_files(directory).into_iter().map(|path| (path.clone(), std::fs::read(path).unwrap())).collect()
}

#[test]
fn cluster_rolls_forward_and_back_until_it_is_finalized() {
    let cluster = start_cluster();
    let (directory, api) = (cluster.directory(), Api::for_gateway(&cluster, 0));
    let workload = Workload::start(directory);
    assert_eq!(
        OLD.run_command(directory, "cluster finalize-upgrade").unwrap()["cluster_version"],
        OLD_VERSION
    );
    NEW.install_on_machines(&cluster, &[0, 1]);
    NEW.assert_refusal(directory, "cluster finalize-upgrade", "the release on machine 2 does not support");
    OLD.install_on_machines(&cluster, &[1]);
    workload.wait_for_progress();
    workload.verify_results();

    let offer = api.post_offer(json!({}));
    NEW.install_on_machines(&cluster, &[1, 2]);
    OLD.assert_refusal(directory, "cluster finalize-upgrade", "is newer than this command");
    for previous_version in [OLD_VERSION, NEW_VERSION] {
        let expected =
            json!({ "cluster_version": NEW_VERSION, "previous_cluster_version": previous_version });
        assert_eq!(NEW.run_command(directory, "cluster finalize-upgrade").unwrap(), expected);
    }
    let status = NEW.run_command(directory, "cluster status").unwrap();
    assert_eq!((&status["cluster_version"], &status["state"]), (&json!(NEW_VERSION), &json!("healthy")));
    wait_until(|| api.get("/v1/cluster").expect_success()["cluster_version"] == NEW_VERSION);
    wait_until(|| {
        api.get("/metrics/cluster")
            .body
            .as_str()
            .unwrap()
            .contains(&format!("folkring_cluster_version {NEW_VERSION}\n"))
    });
    assert_eq!(api.get_offer(&offer), offer);
    assert_no_panic(directory.path());
    NEW.run_command(directory, "cluster stop").unwrap();
}

#[test]
fn binary_that_is_too_old_or_too_new_is_refused_and_changes_no_file() {
    let cluster = start_cluster();
    let (directory, outdated) = (cluster.directory(), tempfile::tempdir().unwrap());
    copy_directory(&directory.get_bundle().path, outdated.path());
    let outdated = ClusterDirectory::new(outdated.path());
    NEXT_BUT_ONE.assert_refusal(directory, "cluster status", "is too new for cluster version");
    cluster.stop().unwrap();
    let files = read_files(directory.path());
    NEXT_BUT_ONE.assert_refusal(directory, "machine --machine-id 0", "is too new for cluster version");
    assert!(read_files(directory.path()) == files);

    NEW.start_machines(directory);
    NEW.run_command(directory, "cluster finalize-upgrade").unwrap();
    OLD.assert_refusal(&outdated, "cluster status", "is too old for cluster version");
    stop_machine(directory, 2);
    let data_directory = directory.get_machine(MachineId(2)).data_directory;
    let files = read_files(&data_directory);
    let arguments = format!("machine --machine-id 2 --data-directory {}", data_directory.display());
    OLD.assert_refusal(&outdated, &arguments, "cannot use");
    assert!(read_files(&data_directory) == files);

    // Only its peers can tell a machine with an empty disk and an outdated bundle.
    std::fs::remove_dir_all(&data_directory).unwrap();
    OLD.assert_refusal(&outdated, &arguments, "the cluster runs folkring");
    NEW.start_machines(directory);
    NEW.run_command(directory, "cluster stop").unwrap();
}

#[test]
fn backup_follows_a_finalization_and_the_old_release_restores_what_precedes_it() {
    let cluster = start_cluster();
    let (directory, api, temporary) =
        (cluster.directory(), Api::for_gateway(&cluster, 0), tempfile::tempdir().unwrap());
    let location = temporary.path().join("backups").display().to_string();
    let wait_for_backup = || {
        let revision = api.post_offer(json!({}))["version"].clone();
        wait_until(|| {
            let list = NEW.run_command(directory, &format!("backup {location} --list"));
            list.is_ok_and(|list| list["ranges"][0]["last_revision"] == revision)
        });
    };
    let restore_cluster = |release: Release, name: &str| {
        let restored = ClusterDirectory::new(temporary.path().join(name));
        release.run_command(&restored, &format!("restore {location}"))?;
        Ok::<_, String>(release.run_command(&restored, "cluster status")?["cluster_version"].clone())
    };
    let mut follower = NEW.build_command(directory, &format!("backup {location} --follow --interval-ms 100"));
    let _follower = ChildGuard(follower.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    wait_for_backup();
    NEW.install_on_machines(&cluster, ALL_MACHINES);
    OLD.run_command(directory, &format!("backup {location}")).unwrap();
    wait_for_backup();
    assert_eq!(
        [restore_cluster(OLD, "old"), restore_cluster(NEW, "new")],
        [Ok(json!(OLD_VERSION)), Ok(json!(OLD_VERSION))]
    );

    NEW.run_command(directory, "cluster finalize-upgrade").unwrap();
    wait_for_backup();
    wait_until(|| OLD.run_command(directory, &format!("backup {location} --list")).is_err());
    assert_eq!(restore_cluster(NEW, "finalized"), Ok(json!(NEW_VERSION)));
    assert!(restore_cluster(OLD, "refused").unwrap_err().contains("is too old for cluster version"));
    let access =
        format!("--endpoint {} --token-file {}", api.endpoint, directory.admin_token_file().display());
    OLD.assert_refusal(
        directory,
        &format!("backup {location}-2 {access}"),
        "run `folkring backup` of the cluster's release",
    );
    NEW.run_command(directory, "cluster stop").unwrap();
}

struct ChildGuard(std::process::Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn machine_ignores_and_reports_what_a_later_release_added_to_the_bundle() {
    let cluster = start_cluster();
    let (directory, path) = (cluster.directory(), cluster.directory().get_bundle().config_file());
    let mut config: Value = folkring_host::files::read_json(&path).unwrap();
    (config["later_field"], config["settings"]["later_setting_ms"]) = (json!(true), json!(5));
    folkring_host::files::write_json(&path, &config).unwrap();
    OLD.install_on_machines(&cluster, &[1]);
    let status = wait_until_healthy(directory);
    assert_eq!(status.state, ClusterState::Degraded);
    assert_eq!(
        status.problems,
        ["later_field, later_setting_ms in cluster.json: unknown to the release on machine 1, and ignored"]
    );

    run_command(directory, "cluster settings --set later_setting_ms=").unwrap();
    let config: Value = folkring_host::files::read_json(&path).unwrap();
    assert_eq!((&config["later_field"], config["settings"].get("later_setting_ms")), (&json!(true), None));
}

#[test]
fn version_names_the_release_and_the_cluster_versions() {
    let text = String::from_utf8(build_command("--version").output().unwrap().stdout).unwrap();
    assert_eq!(text, format!("folkring {} ({SUPPORTED_VERSIONS})\n", env!("FOLKRING_RELEASE")));
}

/// A node of release 0.2.0 reads the hello, and closes the connection. `tools/check_upgrade.py` uses that release's binary.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn commands_name_the_upgrade_steps_if_the_hosts_run_a_release_without_cluster_versions() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = ClusterDirectory::new(temporary.path());
    run_command(&directory, "cluster init 127.0.0.1:10000 127.0.0.1:10100 127.0.0.1:10200 --shards 2")
        .unwrap();
    let (bundle, mut saved) = (directory.get_bundle(), SavedMap::read(&directory.get_bundle().path).unwrap());
    let map = Arc::make_mut(&mut saved.map);
    // Only the sequencers remain, each on a port that this test holds.
    map.nodes.retain(|_, spec| spec.role == Role::Sequencer);
    map.version += 1;
    for spec in map.nodes.values() {
        let socket = bind_tcp(([127, 0, 0, 1], 0).into()).unwrap();
        let address = &mut map.machines.get_mut(&spec.machine_id).unwrap().address;
        address.base_port = socket.local_addr().unwrap().port() - spec.port_index;
        let listener = Listener::Remote(socket, bundle.read_credentials(spec.machine_id).unwrap());
        tokio::spawn(async move {
            while let Ok(accepted) = listener.accept().await {
                if let Ok((mut stream, _)) = accepted.authenticate_peer().await {
                    let _ = stream.read(&mut [0; 1_024]).await;
                }
            }
        });
    }
    saved.write_if_newer(&bundle.path).unwrap();
    for command in ["cluster status", "cluster restart"] {
        assert_command_fails(&directory, command, "stop `folkring machine` on every host");
    }
}
