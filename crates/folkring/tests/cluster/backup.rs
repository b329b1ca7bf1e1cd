//! Backup, log archiving and restore, through the command line.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use folkring_backup::{Archive, Source, write_snapshot};
use folkring_client::{Client, ClientOptions};
use folkring_deployment::directory::ClusterDirectory;
use folkring_deployment::local::LocalCluster;
use folkring_host::token::Role;
use serde_json::{Value, json};

use crate::api::{Api, create_post, create_proposal, parse_u64, wait_until};
use crate::support::*;
use crate::workload::Workload;

/// Kills the archiver when the test ends.
pub struct Archiver(pub std::process::Child);

impl Archiver {
    pub fn start(cluster: &LocalCluster, location: &str) -> Self {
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
pub fn wait_until_archived(cluster: &LocalCluster, location: &str) -> Vec<Value> {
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
pub fn destroy_cluster(cluster: &LocalCluster) {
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

#[test]
fn follower_writes_no_log_while_its_file_system_is_unmounted() {
    let (cluster, temporary) = (start_cluster(), tempfile::tempdir().unwrap());
    let [mount_point, unmounted] = ["mount", "unmounted"].map(|name| temporary.path().join(name));
    let (location, api) = (format!("{}/backups", mount_point.display()), Api::for_gateway(&cluster, 0));
    api.post_offer(json!({}));
    let mut command = build_command(&format!("backup {location} --follow --interval-ms 100 --directory"));
    let mut archiver =
        Archiver(command.arg(cluster.directory().path()).stderr(Stdio::piped()).spawn().unwrap());
    let mut lines = std::io::BufRead::lines(std::io::BufReader::new(archiver.0.stderr.take().unwrap()));
    assert!(lines.next().unwrap().unwrap().contains("Wrote a snapshot"));

    std::fs::rename(&mount_point, &unmounted).and_then(|()| std::fs::create_dir(&mount_point)).unwrap();
    api.clear_loop(&api.post_ring(3, json!({})), 40);
    let line = lines.next().unwrap().unwrap();
    assert!(line.contains("is its file system mounted?"), "{line}");
    std::fs::remove_dir(&mount_point).and_then(|()| std::fs::rename(&unmounted, &mount_point)).unwrap();
    api.post_offer(json!({}));
    assert_eq!(wait_until_archived(&cluster, &location).len(), 1);
}

#[test]
fn follower_does_not_switch_to_the_archive_that_an_unmount_uncovers() {
    let (cluster, temporary) = (start_cluster(), tempfile::tempdir().unwrap());
    let [mount_point, covered, unmounted] =
        ["mount", "covered", "unmounted"].map(|name| temporary.path().join(name));
    let (location, api) = (format!("{}/backups", mount_point.display()), Api::for_gateway(&cluster, 0));
    api.post_offer(json!({}));
    run_command(cluster.directory(), &format!("backup {location}")).unwrap();
    let expected_files = list_sorted_files(&mount_point);
    std::fs::rename(&mount_point, &covered).unwrap();
    let mut command = build_command(&format!("backup {location} --follow --interval-ms 100 --directory"));
    let mut archiver =
        Archiver(command.arg(cluster.directory().path()).stderr(Stdio::piped()).spawn().unwrap());
    let mut lines = std::io::BufRead::lines(std::io::BufReader::new(archiver.0.stderr.take().unwrap()));
    assert!(lines.any(|line| line.unwrap().contains("Wrote a snapshot")));

    std::fs::rename(&mount_point, &unmounted).and_then(|()| std::fs::rename(&covered, &mount_point)).unwrap();
    api.post_offer(json!({}));
    for line in lines.by_ref().take(10).map(Result::unwrap) {
        assert!(line.starts_with("Retrying"), "{line}");
    }
    assert_eq!(list_sorted_files(&mount_point), expected_files);
    std::fs::rename(&mount_point, &covered).and_then(|()| std::fs::rename(&unmounted, &mount_point)).unwrap();
    assert_eq!(wait_until_archived(&cluster, &location).len(), 1);
}

#[test]
fn follower_moves_to_an_archive_that_is_mounted_over_its_working_directory() {
    const SCRIPT: &str = r#"
        mkdir mount && mount -t tmpfs none mount && cd mount || exit
        "$0" backup archive --follow --interval-ms 100 --directory "$1" & follower=$!
        trap 'kill $follower; wait $follower; exit $?' EXIT
        read line; mount --bind ../real "$PWD"; read line"#;
    let build_namespace_command = || {
        let mut command = std::process::Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c"]);
        command
    };
    if !build_namespace_command().arg("true").status().is_ok_and(|status| status.success()) {
        return eprintln!("skipped, because this user cannot create a mount namespace");
    }
    let (cluster, temporary) = (start_cluster(), tempfile::tempdir().unwrap());
    let location = format!("{}/real/archive", temporary.path().display());
    run_command(cluster.directory(), &format!("backup {location}")).unwrap();
    let mut command = build_namespace_command();
    command.args([SCRIPT, env!("CARGO_BIN_EXE_folkring")]).arg(cluster.directory().path());
    let mut shell =
        command.current_dir(&temporary).stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = std::io::BufRead::lines(std::io::BufReader::new(shell.stderr.take().unwrap()));
    assert!(lines.next().unwrap().unwrap().contains("Wrote a snapshot"));

    std::io::Write::write_all(shell.stdin.as_mut().unwrap(), b"\n").unwrap();
    Api::for_gateway(&cluster, 0).post_offer(json!({}));
    wait_until_archived(&cluster, &location);
    // This closes the shell's input.
    assert!(shell.wait().unwrap().success(), "{:?}", Vec::from_iter(lines));
}

/// Archives a snapshot and then four loops, each in other log objects. Returns their receipts.
pub fn archive_loops(cluster: &LocalCluster, location: &str) -> Vec<Value> {
    let api = Api::for_gateway(cluster, 0);
    api.post_offer(json!({}));
    let _archiver = Archiver::start(cluster, location);
    wait_until_archived(cluster, location);
    let clear_loop = |_| {
        let receipt = api.clear_loop(&api.post_ring(3, json!({})), 40);
        wait_until_archived(cluster, location);
        receipt
    };
    (0..4).map(clear_loop).collect()
}

fn list_sorted_files(directory: &Path) -> Vec<PathBuf> {
    let mut paths = list_files(directory);
    paths.sort_unstable();
    paths
}

/// Restores into a temporary directory, without starting the cluster.
pub fn run_restore(arguments: &str) -> Result<Value, String> {
    let target = tempfile::tempdir().unwrap();
    run_command(&ClusterDirectory::new(target.path().join("new")), &format!("restore {arguments} --shards 2"))
}

#[test]
fn no_restore_accepts_the_receipt_positions_or_offer_ids_of_another() {
    let (cluster, temporary) = (start_cluster(), tempfile::tempdir().unwrap());
    let [archive, copy] = ["archive", "copy"].map(|name| temporary.path().join(name));
    run_command(cluster.directory(), &format!("backup {}", archive.display())).unwrap();
    copy_directory(&archive, &copy);
    let (mut epochs, mut earlier_offers) = (Vec::new(), Vec::<Value>::new());
    for source in [&archive, &archive, &copy] {
        destroy_cluster(&cluster);
        let restore = format!("restore {} --shards 2", source.display());
        epochs.push(run_command(cluster.directory(), &restore).unwrap()["epoch"].take());
        run_command(cluster.directory(), "cluster start").unwrap();
        let api = Api::for_gateway(&cluster, 0);
        let offer = api.post_offer(json!({ "member_id": 1 }));
        for earlier in &earlier_offers {
            let receipts =
                api.get(&format!("/v1/receipts?after_revision={}", parse_u64(&earlier["version"])));
            assert_ne!(receipts.status, 200, "{receipts:?}");
            api.change_offer(earlier, "cancel", json!({})).expect_error(404, "OFFER_NOT_FOUND", "");
        }
        assert_eq!(api.get_offer(&offer), offer);
        earlier_offers.push(offer);
    }
    assert_ne!(epochs[0], epochs[1]);
}

#[test]
fn restore_names_a_gap_or_damage_and_falls_back_to_an_older_snapshot() {
    let (cluster, archive) = (start_cluster(), tempfile::tempdir().unwrap());
    let location = archive.path().to_str().unwrap();
    let last_revision = archive_loops(&cluster, location)[3]["revision"].clone();
    let log_object = &list_sorted_files(&archive.path().join("log"))[1];
    let (after, last) = log_object.file_name().unwrap().to_str().unwrap().split_once('-').unwrap();
    let [safe_revision, gap_end] = [after, last].map(|text| text.parse::<u64>().unwrap());
    let (contents, advice) = (std::fs::read(log_object).unwrap(), format!("--revision {safe_revision}"));
    let assert_restore_fails = |expected_cause: &str| {
        let message = run_restore(location).unwrap_err();
        assert!(message.contains(expected_cause) && message.contains(&format!("{advice} ")), "{message}");
    };

    std::fs::remove_file(log_object).unwrap();
    assert_restore_fails(&format!("revisions {} to {gap_end}", safe_revision + 1));
    let listing = run_command(cluster.directory(), &format!("backup {location} --list")).unwrap();
    assert_eq!(parse_u64(&listing["gaps"][0]["last_revision"]), gap_end);
    assert_eq!(listing["disconnected_ranges"][0]["last_revision"], last_revision);
    std::fs::write(log_object, "damaged contents").unwrap();
    assert_restore_fails("checksum");
    let restored = run_restore(&format!("{location} {advice}")).unwrap();
    assert_eq!((parse_u64(&restored["revision"]), &restored["epoch"]), (safe_revision, &json!(1)));

    let expected = run_command(cluster.directory(), &format!("backup {location}")).unwrap();
    std::fs::write(list_sorted_files(&archive.path().join("snapshots")).pop().unwrap(), "").unwrap();
    std::fs::remove_file(log_object).unwrap();
    assert_restore_fails("truncated");
    std::fs::write(log_object, contents).unwrap();
    let restored = run_restore(location).unwrap();
    assert_eq!((&restored["revision"], &restored["state_hash"]), (&last_revision, &expected["state_hash"]));
    assert!(restored["snapshot_errors"][0].as_str().unwrap().contains("truncated"));
}

#[test]
fn restores_the_state_at_a_time() {
    let (cluster, archive) = (start_cluster(), tempfile::tempdir().unwrap());
    let location = archive.path().to_str().unwrap();
    let receipts = archive_loops(&cluster, location);
    let restore_time = |time: &Value| run_restore(&format!("{location} --time {}", time.as_str().unwrap()));
    let range = &wait_until_archived(&cluster, location)[0];
    for (time, expected) in [
        (&range["first_time"], &range["first_revision"]),
        (&receipts[1]["committed_at"], &receipts[1]["revision"]),
        (&receipts[2]["committed_at"], &receipts[2]["revision"]),
    ] {
        assert_eq!(&restore_time(time).unwrap()["revision"], expected, "{time}");
    }
    assert!(restore_time(&json!("2001-01-01")).unwrap_err().contains("before the archive's oldest"));
    // A transaction that is not in the archive can have the time of the last one that is.
    assert_eq!(range["last_time"], receipts[3]["committed_at"]);
    for time in [&range["last_time"], &json!("2999-01-01")] {
        let message = restore_time(time).unwrap_err();
        assert!(
            message.contains(&format!("--revision {} ", parse_u64(&receipts[3]["revision"]))),
            "{message}"
        );
    }
}

#[test]
fn snapshot_outlasts_max_pin_and_restores_every_offer_and_receipt() {
    let cluster = start_custom_cluster(3, &["revision_retention_ms=4000", "max_pin_ms=4000"]);
    let (api, temporary) = (Api::for_gateway(&cluster, 0), tempfile::tempdir().unwrap());
    let location = temporary.path().to_str().unwrap();
    let rings: Vec<_> = (0..12).map(|_| api.post_ring(3, json!({}))).collect();
    // Changes slots that have been copied and others, and then delays the backup until its revision has expired.
    let expire_revision = || {
        let path = format!("/v1/snapshot?revision={}", api.get_revision());
        for ring in &rings {
            api.clear_loop(&Vec::from_iter(ring.iter().map(|offer| api.get_offer(offer))), 10);
            api.post_offer(json!({}));
        }
        wait_until(|| (0..3).all(|index| Api::for_gateway(&cluster, index).get(&path).status == 410));
    };
    let completed_slot_count = std::cell::Cell::new(0);
    let report_slots = |slot_count| {
        completed_slot_count.update(|count| count + slot_count);
        if [1024, 2560].contains(&completed_slot_count.get()) {
            expire_revision();
        }
    };
    let manifest = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let options = ClientOptions::new(vec![api.endpoint.clone()], api.token.clone(), None);
        let source = Source::new(Client::connect(options).await.unwrap()).await.unwrap();
        let archive = Archive::open_for_cluster(location, &source.cluster_id).await.unwrap();
        write_snapshot(&source, &archive, &source.start_snapshot().await.unwrap(), report_slots)
            .await
            .unwrap()
    });
    assert_eq!(manifest.revision.0, api.get_revision());

    let read_state = || {
        [("snapshot", "offers"), ("fills", "fills"), ("receipts?after_revision=0", "receipts")].map(
            |(path, field)| {
                let page = Api::for_gateway(&cluster, 0).get(&format!("/v1/{path}")).expect_success();
                assert_eq!(page["next_page_token"].as_str().unwrap_or_default(), "");
                page[field].as_array().unwrap().clone()
            },
        )
    };
    let expected = read_state();
    assert_eq!(expected.each_ref().map(Vec::len), [60, 72, 24]);
    destroy_cluster(&cluster);
    run_command(cluster.directory(), &format!("restore {location} --shards 3")).unwrap();
    run_command(cluster.directory(), "cluster start").unwrap();
    assert_eq!(read_state(), expected);

    // With these revisions, a restore would apply no log to the slots that were copied first.
    let manifest_path = list_files(&temporary.path().join("manifests")).pop().unwrap();
    let mut damaged: Value = serde_json::from_slice(&std::fs::read(&manifest_path).unwrap()).unwrap();
    for segment in damaged["earlier_segments"].as_array_mut().unwrap() {
        segment["revision"] = json!(manifest.revision);
    }
    std::fs::write(manifest_path, damaged.to_string()).unwrap();
    let message = run_restore(location).unwrap_err();
    assert!(message.contains("checksum"), "{message}");
}

#[test]
fn reports_the_age_of_the_last_backup_at_every_gateway() {
    let (cluster, temporary) = (start_cluster(), tempfile::tempdir().unwrap());
    let location = format!("{}/archive", temporary.path().display());
    let fetch_age_s = |gateway_index| -> Option<f64> {
        let metrics = Api::for_gateway(&cluster, gateway_index).get("/metrics/cluster").expect_success();
        metrics
            .as_str()?
            .lines()
            .find_map(|line| line.strip_prefix("folkring_backup_age_seconds "))?
            .parse()
            .ok()
    };
    wait_until(|| fetch_age_s(0) == Some(f64::INFINITY));
    let before_snapshot = std::time::Instant::now();
    run_command(cluster.directory(), &format!("backup {location}")).unwrap();
    let is_recent = |age_s| age_s < before_snapshot.elapsed().as_secs_f64();
    wait_until(|| (0..3).all(|gateway_index| fetch_age_s(gateway_index).is_some_and(is_recent)));

    // An archiver keeps the age low even if nothing is written.
    let after_snapshot = std::time::Instant::now();
    let has_later_backup =
        || after_snapshot.elapsed().as_secs_f64() > fetch_age_s(0).unwrap_or(f64::INFINITY);
    assert!(!has_later_backup());
    let _archiver = Archiver::start(&cluster, &location);
    wait_until(has_later_backup);
}

#[test]
fn error_for_a_position_from_before_a_restore_names_the_restored_revision() {
    let (cluster, temporary) = (start_cluster(), tempfile::tempdir().unwrap());
    let (api, directory) = (Api::for_gateway(&cluster, 0), cluster.directory());
    let location = temporary.path().join("archive");
    api.clear_loop(&api.post_ring(3, json!({})), 10);
    let revision =
        parse_u64(&run_command(directory, &format!("backup {}", location.display())).unwrap()["revision"]);
    let lost_revision = parse_u64(&api.clear_loop(&api.post_ring(3, json!({})), 10)["revision"]);
    destroy_cluster(&cluster);
    run_command(directory, &format!("restore {} --shards 2", location.display())).unwrap();
    run_command(directory, "cluster start").unwrap();

    let (api, expected) =
        (Api::for_gateway(&cluster, 0), format!("restore of the cluster to revision {revision},"));
    for route in ["snapshot?revision", "changes?after_revision"] {
        for position in [revision - 1, revision, lost_revision] {
            api.get(&format!("/v1/{route}={position}")).expect_error(410, "REVISION_EXPIRED", &expected);
        }
    }
    for route in ["receipts?after_revision", "fills/stream?after_revision"] {
        api.get(&format!("/v1/{route}={lost_revision}")).expect_error(410, "REVISION_EXPIRED", &expected);
        api.get(&format!("/v1/{route}={revision}")).expect_success();
    }
    for command in ["receipts", "watch"] {
        let message =
            run_command(directory, &format!("{command} --after-revision {lost_revision}")).unwrap_err();
        assert!(message.contains(&expected) && !message.contains("more recent"), "{message}");
    }
}
