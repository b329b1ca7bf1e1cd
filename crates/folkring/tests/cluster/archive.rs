//! A cluster that moves its history to a directory or to a MinIO server, through the command line and HTTP.

use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use folkring_deployment::local::LocalCluster;
use folkring_host::status::ClusterStatus;
use folkring_wire::MachineId;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::api::{Api, create_post, create_proposal, parse_u64, wait_until};
use crate::support::*;

/// All history leaves the local disks within seconds.
const ARCHIVE_SETTINGS: &[&str] = &[
    "revision_retention_ms=2000",
    "shard_tick_ms=20",
    "shard_memtable_bytes=8192",
    "shard_segment_bytes=8192",
    "shard_checkpoint_log_bytes=4096",
    "sequencer_segment_bytes=8192",
    "replica_log_bytes=8192",
    "local_history_bytes=1",
];

struct ArchivedCluster {
    cluster: LocalCluster,
    /// For the commands, from which the nodes inherit it.
    environment: Vec<(&'static str, String)>,
    /// The path, body and result of each write, and the path, field and value of each read.
    writes: Vec<(String, Value, Value)>,
    reads: Vec<(String, &'static str, Value)>,
    /// A proposal that is first retried during the outage, and its result. A replica keeps the results that it has
    /// recently read in memory, so a further retry of one of `writes` may not need the archive.
    unretried_proposal: (Value, Value),
}

impl ArchivedCluster {
    /// Starts without an archive, clears two loops and cancels an offer of one.
    fn start(environment: Vec<(&'static str, String)>) -> Self {
        let cluster = start_custom_cluster(3, ARCHIVE_SETTINGS);
        let api = Api::for_gateway(&cluster, 0);
        let proposal = create_proposal(&api.post_ring(3, json!({})), 10);
        let unretried_proposal = (proposal.clone(), api.post("/v1/proposals", proposal).expect_success());
        let offers = api.post_ring(3, json!({}));
        let [offer_id, member_id] = ["offer_id", "member_id"].map(|field| parse_u64(&offers[0][field]));
        let writes = [
            ("/v1/offers".to_owned(), create_post(json!({}))),
            ("/v1/proposals".to_owned(), create_proposal(&offers, 10)),
            (
                format!("/v1/offers/{offer_id}/cancel"),
                json!({ "request_id": "cancel", "member_id": member_id }),
            ),
        ];
        let writes =
            writes.map(|(path, body)| (path.clone(), body.clone(), api.post(&path, body).expect_success()));
        let reads = [
            ("/v1/receipts?after_revision=0".to_owned(), "receipts"),
            (format!("/v1/members/{member_id}/fills"), "fills"),
            (format!("/v1/offers?offer_ids={offer_id}"), "offers"),
        ];
        let reads =
            reads.map(|(path, field)| (path.clone(), field, api.get(&path).expect_success()[field].take()));
        assert_eq!(reads.each_ref().map(|(_, _, items)| items.as_array().unwrap().len()), [2, 1, 1]);
        Self { cluster, environment, writes: writes.into(), reads: reads.into(), unretried_proposal }
    }

    /// Returns the error message if the command fails.
    fn run_command(&self, arguments: &str) -> Result<(), String> {
        let mut command = build_command(arguments);
        command.envs(self.environment.clone()).arg("--directory").arg(self.cluster.directory().path());
        let output = command.output().unwrap();
        if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
    }

    fn add_archive(&self, location: &str) {
        self.flush_and_stop();
        self.run_command(&format!("cluster start --archive {location}")).unwrap();
        self.wait_until_archived(1);
    }

    fn flush_and_stop(&self) {
        let api = Api::for_gateway(&self.cluster, 0);
        // These posts flush the first writes on every shard, so that those are in the first runs.
        wait_for_status(self.cluster.directory(), |status| {
            (0..50).for_each(|_| drop(api.post_offer(json!({}))));
            let mut replicas = status.list_nodes().filter(|node| node.shard_id.is_some());
            replicas.all(|node| node.counters.get("shard_history_flushes") >= Some(&2))
        });
        self.cluster.stop().unwrap();
    }

    /// Waits until every replica has found that it cannot use the archive.
    fn wait_for_outage(&self) -> ClusterStatus {
        let status = wait_for_status(self.cluster.directory(), |status| {
            let mut replicas = status.list_nodes().filter(|node| node.shard_id.is_some());
            replicas.all(|node| node.healthy && node.counters.get("shard_archive_failing") == Some(&1))
        });
        assert!(status.problems.iter().any(|problem| problem.contains("history archive fails")));
        status
    }

    /// Waits until each replica has evicted `min_eviction_count` runs since its start, and has no other.
    fn wait_until_archived(&self, min_eviction_count: u64) {
        let has_small_history = |counters: &std::collections::BTreeMap<String, u64>| {
            counters.get("shard_history_evictions").copied().unwrap_or(0) >= min_eviction_count
                && counters
                    .get("shard_history_bytes")
                    .is_some_and(|&byte_count| byte_count == counters["shard_id_index_bytes"])
        };
        wait_for_status(self.cluster.directory(), |status| {
            status
                .list_nodes()
                .filter(|node| node.shard_id.is_some())
                .all(|node| has_small_history(&node.counters))
        });
    }

    fn wait_for_archive(&self) {
        wait_for_status(self.cluster.directory(), |status| {
            status.is_healthy()
                && status.list_nodes().all(|node| node.counters.get("shard_archive_failing") != Some(&1))
        });
    }

    /// Once the status reports no outage, the first attempt of each request must succeed.
    fn assert_same_answers(&self) {
        self.wait_for_archive();
        let api = Api::for_gateway(&self.cluster, 0);
        for (path, body, expected) in &self.writes {
            assert_eq!(&api.post(path, body).expect_success(), expected);
        }
        for (path, field, expected) in &self.reads {
            assert_eq!(&api.get(path).expect_success()[field], expected);
        }
    }

    /// Call it before any read of old history, because a replica answers from the blocks that it has cached.
    fn assert_only_old_history_is_unavailable(&self) {
        let api = Api::for_gateway(&self.cluster, 0);
        self.wait_for_outage();
        for reply in [api.get(&self.reads[1].0), api.post("/v1/proposals", &self.unretried_proposal.0)] {
            let body = reply.body.to_string();
            assert!(reply.status == 503 && body.contains("archive is unavailable"), "{body}");
        }
        api.change_offer(&api.post_offer(json!({})), "cancel", json!({})).expect_success();
    }

    fn assert_rebuild_and_restore_keep_the_answers(&self, location: &str, backup_directory: &Path) {
        self.assert_same_answers();
        let directory = self.cluster.directory();
        self.cluster.stop().unwrap();
        std::fs::remove_dir_all(directory.get_machine(MachineId(1)).data_directory).unwrap();
        self.run_command("cluster start").unwrap();
        self.assert_same_answers();
        let (api, (proposal, expected)) = (Api::for_gateway(&self.cluster, 0), &self.unretried_proposal);
        assert_eq!(&api.post("/v1/proposals", proposal).expect_success(), expected);

        // A replica that restarted from an earlier checkpoint has its runs again, and a backup would contain them.
        self.wait_until_archived(0);
        self.run_command(&format!("backup {}", backup_directory.display())).unwrap();
        assert_no_panic(directory.path());
        crate::backup::destroy_cluster(&self.cluster);
        let restore = format!("restore {} --shards 3", backup_directory.display());
        assert!(self.run_command(&restore).unwrap_err().contains("--archive"));
        let mount_point = tempfile::tempdir().unwrap();
        let error =
            self.run_command(&format!("{restore} --archive {}", mount_point.path().display())).unwrap_err();
        assert!(error.contains("cannot be read at the --archive location"), "{error}");
        assert_eq!(mount_point.path().read_dir().unwrap().count(), 0, "a refused restore wrote to --archive");
        self.run_command(&format!("{restore} --archive {location}")).unwrap();
        self.run_command("cluster start").unwrap();
        self.assert_same_answers();
        assert_no_panic(directory.path());
    }
}

#[test]
fn history_in_a_directory_gives_the_same_answers() {
    let (cluster, temporary) = (ArchivedCluster::start(Vec::new()), tempfile::tempdir().unwrap());
    let [archive, moved, backup] = ["archive", "moved", "backup"].map(|name| temporary.path().join(name));
    std::fs::create_dir(&archive).unwrap();
    cluster.add_archive(archive.to_str().unwrap());
    for path in list_files(&archive) {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600, "{}", path.display());
    }
    let error =
        cluster.run_command(&format!("cluster settings --archive {}-2", archive.display())).unwrap_err();
    assert!(error.contains("is archived in"), "{error}");
    assert!(
        cluster.run_command("cluster settings --archive ftp://archive").unwrap_err().contains("s3://BUCKET")
    );

    std::fs::rename(&archive, &moved).unwrap();
    std::fs::write(&archive, "not a directory").unwrap();
    cluster.assert_only_old_history_is_unavailable();
    std::fs::remove_file(&archive).and_then(|()| std::fs::rename(&moved, &archive)).unwrap();
    cluster.assert_rebuild_and_restore_keep_the_answers(archive.to_str().unwrap(), &backup);
}

#[test]
fn nothing_is_written_beneath_the_mount_point_of_an_unmounted_archive() {
    let (cluster, temporary) = (ArchivedCluster::start(Vec::new()), tempfile::tempdir().unwrap());
    let [archive, unmounted] = ["archive", "unmounted"].map(|name| temporary.path().join(name));
    let api = Api::for_gateway(&cluster.cluster, 0);

    // The file system is mounted late, before the first upload.
    cluster.flush_and_stop();
    cluster.run_command(&format!("cluster settings --archive {}", archive.display())).unwrap();
    std::fs::rename(&archive, &unmounted).and_then(|()| std::fs::create_dir(&archive)).unwrap();
    cluster.run_command(&format!("cluster start --archive {}", archive.display())).unwrap();
    let status = cluster.wait_for_outage();
    assert!(status.list_nodes().all(|node| !node.counters.contains_key("shard_history_evictions")));
    std::fs::remove_dir(&archive).and_then(|()| std::fs::rename(&unmounted, &archive)).unwrap();
    cluster.wait_until_archived(1);
    cluster.wait_for_archive();

    // The directory disappears under running replicas, which have more to upload.
    std::fs::rename(&archive, &unmounted).unwrap();
    (0..300).for_each(|_| drop(api.post_offer(json!({}))));
    cluster.wait_for_outage();
    assert!(!archive.exists());
    std::fs::rename(&unmounted, &archive).unwrap();
    cluster.assert_same_answers();
}

struct MinioProcess(Child);

impl Drop for MinioProcess {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

#[test]
#[ignore = "needs minio"]
fn history_in_minio_gives_the_same_answers() {
    let temporary = tempfile::tempdir().unwrap();
    std::fs::create_dir_all(temporary.path().join("data/bucket")).unwrap();
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let mut command = Command::new("minio");
    command.args(["server", "--quiet", "--certs-dir", "certificates", "--address", &address, "data"]);
    command
        .env_clear()
        .envs(std::env::var_os("PATH").map(|path| ("PATH", path)))
        .env("HOME", temporary.path());
    command.envs([("MINIO_ROOT_USER", "test-key"), ("MINIO_ROOT_PASSWORD", "test-secret")]);
    command.envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")]);
    let minio = MinioProcess(command.current_dir(&temporary).stdout(Stdio::null()).spawn().unwrap());
    let health_url = format!("http://{address}/minio/health/cluster");
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    wait_until(|| agent.get(&health_url).call().is_ok());
    let cluster = ArchivedCluster::start(vec![
        ("AWS_ENDPOINT", format!("http://{address}")),
        ("AWS_ALLOW_HTTP", "true".into()),
        ("AWS_ACCESS_KEY_ID", "test-key".into()),
        ("AWS_SECRET_ACCESS_KEY", "test-secret".into()),
    ]);
    cluster.add_archive("s3://bucket/history");

    kill_process(Pid::from_child(&minio.0), Signal::STOP).unwrap();
    cluster.assert_only_old_history_is_unavailable();
    kill_process(Pid::from_child(&minio.0), Signal::CONT).unwrap();
    cluster
        .assert_rebuild_and_restore_keep_the_answers("s3://bucket/history", &temporary.path().join("backup"));
}
