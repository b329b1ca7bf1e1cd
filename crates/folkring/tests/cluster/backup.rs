//! Backup, log archiving and restore, through the command line.

use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use folkring_server::directory::ClusterDirectory;
use folkring_server::local::LocalCluster;
use folkring_server::token::Role;
use serde_json::{Value, json};

use crate::api::{Api, create_post, create_proposal, parse_u64, wait_until};
use crate::support::*;
use crate::workload::Workload;

/// Kills the archiver when the test ends.
struct Archiver(std::process::Child);

impl Archiver {
    fn start(cluster: &LocalCluster, location: &str) -> Self {
        let mut command = build_command(&format!("backup {location} --follow --interval-ms 100 --directory"));
        Self(command.arg(cluster.directory().path()).stderr(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Archiver {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

/// Returns the restorable ranges once they include the cluster's current revision.
fn wait_until_archived(cluster: &LocalCluster, location: &str) -> Vec<Value> {
    let (revision, mut ranges) = (Api::for_gateway(cluster, 0).get_revision(), Vec::new());
    wait_until(|| {
        let result =
            run_command(cluster.directory(), &format!("backup {location} --list")).unwrap_or_default();
        ranges = result["ranges"].as_array().cloned().unwrap_or_default();
        ranges.last().is_some_and(|range| parse_u64(&range["last_revision"]) >= revision)
    });
    ranges
}

/// Stops `cluster` and empties its directory, whose cleanup guard then also covers a restored cluster.
fn destroy_cluster(cluster: &LocalCluster) {
    cluster.stop().unwrap();
    let paths = cluster.directory().path().read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.is_dir()).for_each(|path| std::fs::remove_dir_all(path).unwrap());
}

#[test]
fn restores_an_archived_revision_to_another_cluster_size() {
    let (cluster, temporary) = (start_cluster(), tempfile::tempdir().unwrap());
    let [log_archive, snapshot_archive, new_archive] =
        ["a", "b", "c"].map(|name| format!("{}/{name}", temporary.path().display()));
    let (directory, api) = (cluster.directory(), Api::for_gateway(&cluster, 0));
    let workload = Workload::start(directory);
    let post = create_post(json!({ "client_reference": "before the snapshot" }));
    let post_result = api.post("/v1/offers", &post).expect_success();

    // The second archiver continues where the killed one stopped.
    let archiver = Archiver::start(&cluster, &log_archive);
    wait_until_archived(&cluster, &log_archive);
    drop(archiver);
    let proposal = create_proposal(&api.post_ring(3, json!({})), 40);
    let proposal_result = api.post("/v1/proposals", &proposal).expect_success();
    let archiver = Archiver::start(&cluster, &log_archive);
    let expected = run_command(directory, &format!("backup {snapshot_archive}")).unwrap();
    let later_offer = api.post_offer(json!({}));
    workload.verify_results();
    assert_eq!(wait_until_archived(&cluster, &log_archive).len(), 1);
    drop(archiver);

    assert_command_fails(directory, &format!("restore {log_archive}"), "already contains a cluster");
    destroy_cluster(&cluster);
    assert_command_fails(directory, &format!("restore {log_archive} --revision 1"), "not in the archive");
    let revision = parse_u64(&expected["revision"]);
    let restored = run_command(
        directory,
        &format!("restore {log_archive} --revision {revision} --machines 4 --shards 3"),
    )
    .unwrap();
    assert_eq!(restored["state_hash"], expected["state_hash"]);
    run_command(directory, "cluster start").unwrap();
    assert_command_fails(directory, &format!("backup {log_archive}"), "use another location");
    assert_eq!(
        run_command(directory, &format!("backup {new_archive}")).unwrap()["state_hash"],
        expected["state_hash"]
    );

    let api = Api::for_gateway(&cluster, 0);
    assert_eq!(api.post("/v1/offers", &post).expect_success(), post_result);
    assert_eq!(api.post("/v1/proposals", &proposal).expect_success(), proposal_result);
    let later_path = format!("/v1/offers?offer_ids={}", parse_u64(&later_offer["offer_id"]));
    assert_eq!(api.get(&later_path).expect_success()["offers"], json!([]));
    for path in
        [format!("/v1/snapshot?revision={revision}"), format!("/v1/changes?after_revision={revision}")]
    {
        api.get(&path).expect_error(410, "REVISION_EXPIRED", "revision");
    }
    let cancelled = api.change_offer(&post_result["offer"], "cancel", json!({})).expect_success();
    assert!(parse_u64(&cancelled["revision"]) > parse_u64(&later_offer["version"]));
    api.get(&format!("/v1/receipts?after_revision={revision}")).expect_success();
    api.get(&format!("/v1/receipts?after_revision={}", revision + 1)).expect_error(
        410,
        "REVISION_EXPIRED",
        "revision",
    );
    Workload::start(directory).verify_results();
}

#[test]
fn refuses_other_roles_and_damaged_archives() {
    let (cluster, temporary) = (start_cluster(), tempfile::tempdir().unwrap());
    let (archive, token_file) = (temporary.path().join("archive"), temporary.path().join("token"));
    let backup = format!("backup {}", archive.display());
    std::fs::write(&token_file, cluster.create_token(Role::Trader, "trader", None).unwrap()).unwrap();
    assert_command_fails(
        cluster.directory(),
        &format!("{backup} --token-file {}", token_file.display()),
        "PERMISSION_DENIED",
    );
    run_command(cluster.directory(), &backup).unwrap();
    for path in list_files(&archive) {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600, "{}", path.display());
    }

    let (part, target) =
        (&list_files(&archive.join("snapshots"))[0], ClusterDirectory::new(temporary.path().join("new")));
    std::fs::write(part, "damaged contents").unwrap();
    assert_command_fails(&target, &format!("restore {}", archive.display()), "checksum");
    std::fs::remove_file(part).unwrap();
    assert_command_fails(&target, &format!("restore {}", archive.display()), "cannot read snapshots/");
    assert!(list_files(target.path()).is_empty());
}
