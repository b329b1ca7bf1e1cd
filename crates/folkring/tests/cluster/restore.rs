//! Backups and restores that meet expired history, a newer map, lost objects or an interruption.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use folkring_backup::{Archive, Source, write_snapshot};
use folkring_book::Revision;
use folkring_client::{Client, ClientOptions, v1};
use folkring_deployment::directory::ClusterDirectory;
use folkring_deployment::local::LocalCluster;
use folkring_wire::backup::BackupRequest;
use folkring_wire::batch::{CommittedBatch, Control};
use folkring_wire::codec::{decode_value, encode_value};
use serde_json::{Value, json};

use crate::api::{Api, parse_u64, wait_until};
use crate::backup::{Archiver, destroy_cluster, run_restore, wait_until_archived};
use crate::support::*;

async fn connect_client(api: &Api) -> Client {
    Client::connect(ClientOptions::new(vec![api.endpoint.clone()], api.token.clone(), None)).await.unwrap()
}

fn list_field(cluster: &LocalCluster, path: &str, field: &str) -> Value {
    Api::for_gateway(cluster, 0).get(path).expect_success()[field].take()
}

fn start_restored_cluster(cluster: &LocalCluster, location: &str) {
    destroy_cluster(cluster);
    run_command(cluster.directory(), &format!("restore {location} --shards 2")).unwrap();
    run_command(cluster.directory(), "cluster start").unwrap();
}

const BACKUP_FORMAT_VERSION: u8 = folkring_wire::version::SUPPORTED_VERSIONS.newest.backup_format();

fn encode_log_request(format_version: u8) -> Vec<u8> {
    encode_value(&(BackupRequest::Log { after_revision: Revision(0) }, format_version))
}

#[test]
fn log_for_a_backup_has_only_the_controls_of_a_map_and_needs_the_current_format() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    api.post_offer(json!({}));
    run_command(cluster.directory(), "token revoke --subject fleet").unwrap();
    api.post_offer(json!({}));
    let request = encode_log_request(BACKUP_FORMAT_VERSION);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(connect_client(&api));
    let old_request = v1::ReadBackupRequest { request: encode_log_request(3) };
    let call = client
        .call_with_retry(old_request, |mut stub, request| async move { stub.read_backup(request).await });
    assert!(runtime.block_on(call).unwrap_err().to_string().contains("format_version 3"));
    // A follower answers with what it has applied.
    wait_until(|| {
        let request = v1::ReadBackupRequest { request: request.clone() };
        let call = client
            .call_with_retry(request, |mut stub, request| async move { stub.read_backup(request).await });
        let batches: Vec<CommittedBatch> = decode_value(&runtime.block_on(call).unwrap().data);
        for batch in batches.iter().filter(|batch| batch.control.is_some()) {
            let has_only_controls =
                matches!(&batch.control, Some(Control::Map(map)) if **map == map.extract_controls());
            assert!(has_only_controls && batch.transactions.is_empty(), "{batch:?} has another control");
        }
        batches.last().is_some_and(|batch| batch.position.revision == Revision(2))
    });
}

#[test]
fn restore_keeps_expired_offers_hidden_whether_a_snapshot_or_the_log_has_the_horizon() {
    let cluster =
        start_custom_cluster(3, &["fill_retention_ms=2000", "revision_retention_ms=4000", "max_pin_ms=4000"]);
    let (api, temporary) = (Api::for_gateway(&cluster, 0), tempfile::tempdir().unwrap());
    let [log_archive, snapshot_archive] =
        ["a", "b"].map(|name| format!("{}/{name}", temporary.path().display()));
    let archiver = Archiver::start(&cluster, &log_archive);
    wait_until_archived(&cluster, &log_archive);
    let offer = api.post_offer(json!({}));
    api.change_offer(&offer, "cancel", json!({})).expect_success();
    let path = format!("/v1/offers?offer_ids={}", parse_u64(&offer["offer_id"]));
    wait_until(|| {
        (0..3).all(|index| Api::for_gateway(&cluster, index).get(&path).body["offers"] == json!([]))
    });
    api.post_offer(json!({}));
    wait_until_archived(&cluster, &log_archive);
    drop(archiver);
    run_command(cluster.directory(), &format!("backup {snapshot_archive}")).unwrap();
    for location in [log_archive, snapshot_archive] {
        start_restored_cluster(&cluster, &location);
        assert_eq!(list_field(&cluster, &path, "offers"), json!([]), "{location}");
    }
}

#[test]
fn time_of_a_snapshot_without_the_log_after_it_is_refused() {
    let (cluster, archive) = (start_cluster(), tempfile::tempdir().unwrap());
    let (api, location) = (Api::for_gateway(&cluster, 0), archive.path().to_str().unwrap());
    let ring = api.post_ring(3, json!({}));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let source = Source::new(connect_client(&api).await).await.unwrap();
        let archive = Archive::open_for_cluster(location, &source.cluster_id).await.unwrap();
        let start = source.start_snapshot().await.unwrap();
        // The snapshot lacks this loop, although it is copied later.
        api.clear_loop(&ring, 40);
        write_snapshot(&source, &archive, &start, |_| ()).await.unwrap()
    });
    let listing = run_command(cluster.directory(), &format!("backup {location} --list")).unwrap();
    let time = listing["ranges"][0]["last_time"].as_str().unwrap();
    let message = run_restore(&format!("{location} --time {time}")).unwrap_err();
    assert!(message.contains("--revision 3 "), "{message}");
}

fn compile_preload_library(name: &str, output_directory: &Path) -> PathBuf {
    let source = format!("{}/tests/cluster/{name}.c", env!("CARGO_MANIFEST_DIR"));
    let library = output_directory.join(format!("{name}.so"));
    let mut command = Command::new("cc");
    assert!(
        command.args(["-shared", "-fPIC", &source, "-ldl", "-o"]).arg(&library).status().unwrap().success()
    );
    library
}

/// Starts a follower whose listing of `prefix` blocks, and requires that it continues the archive `archive` in `directory`.
fn assert_log_is_copied_during_a_listing(cluster: &LocalCluster, directory: &Path, prefix: &str) {
    let (api, location) = (Api::for_gateway(cluster, 0), format!("{}/archive", directory.display()));
    let block_file = directory.join("block");
    std::fs::write(&block_file, "").unwrap();
    let mut command = build_command(&format!("backup {location} --follow --interval-ms 100 --directory"));
    command.arg(cluster.directory().path()).env("BLOCK_FILE", &block_file).stderr(Stdio::null());
    command.env("BLOCK_PATH", format!("/archive/{prefix}"));
    command.env("LD_PRELOAD", compile_preload_library("block_listing", directory));
    let _archiver = Archiver(command.spawn().unwrap());
    api.post_offer(json!({}));
    wait_until_archived(cluster, &location);
    std::fs::remove_file(block_file).unwrap();
    api.post_offer(json!({}));
    assert_eq!(wait_until_archived(cluster, &location).len(), 1);
    assert_eq!(list_files(&directory.join("archive/manifests")).len(), 1);
}

#[test]
fn follower_copies_the_log_while_it_lists_the_archive() {
    let (cluster, temporary) = (start_cluster(), tempfile::tempdir().unwrap());
    run_command(cluster.directory(), &format!("backup {}/archive", temporary.path().display())).unwrap();
    assert_log_is_copied_during_a_listing(&cluster, temporary.path(), "manifests");
}

/// Release 0.2.0 writes no `end.json`, and does not update one.
#[test]
fn follower_copies_the_log_while_it_lists_an_archive_whose_end_record_is_missing_or_stale() {
    let settings = ["revision_retention_ms=4000", "sequencer_segment_bytes=8192", "replica_log_bytes=8192"];
    let (cluster, temporary) = (start_custom_cluster(3, &settings), tempfile::tempdir().unwrap());
    let (api, location) = (Api::for_gateway(&cluster, 0), format!("{}/archive", temporary.path().display()));
    let end_path = temporary.path().join("archive/end.json");
    run_command(cluster.directory(), &format!("backup {location}")).unwrap();
    let stale_record = std::fs::read(&end_path).unwrap();
    let archiver = Archiver::start(&cluster, &location);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(connect_client(&api));
    wait_until(|| {
        (0..20).for_each(|_| drop(api.post_offer(json!({}))));
        let request = encode_log_request(BACKUP_FORMAT_VERSION);
        let call = client
            .call_with_retry(v1::ReadBackupRequest { request }, |mut stub, request| async move {
                stub.read_backup(request).await
            });
        runtime.block_on(call).is_err_and(|error| error.reason == v1::Reason::RevisionExpired)
    });
    wait_until_archived(&cluster, &location);
    drop(archiver);

    std::fs::remove_file(&end_path).unwrap();
    api.post_offer(json!({}));
    assert_log_is_copied_during_a_listing(&cluster, temporary.path(), "log");
    std::fs::write(&end_path, stale_record).unwrap();
    api.post_offer(json!({}));
    assert_log_is_copied_during_a_listing(&cluster, temporary.path(), "log");
}

/// Runs `restore`, and kills it before its rename number `rename_number` outside the staging directory. Returns whether
/// it ended before that.
fn run_restore_until_rename(
    directory: &ClusterDirectory,
    location: &str,
    library: &Path,
    rename_number: u32,
) -> bool {
    let mut command = build_command(&format!("restore {location} --shards 1 --directory"));
    command.arg(directory.path()).env("LD_PRELOAD", library).env("KILL_AT_RENAME", rename_number.to_string());
    let output = command.output().unwrap();
    assert!(output.status.code().is_none_or(|code| code == 0), "{output:?}");
    output.status.success()
}

#[test]
fn killed_restore_leaves_no_cluster_and_can_be_repeated() {
    let (cluster, temporary) = (start_cluster(), tempfile::tempdir().unwrap());
    let location = format!("{}/archive", temporary.path().display());
    let library = compile_preload_library("kill_at_rename", temporary.path());
    let (directory, offer) = (cluster.directory(), Api::for_gateway(&cluster, 0).post_offer(json!({})));
    run_command(directory, &format!("backup {location}")).unwrap();
    destroy_cluster(&cluster);
    let mut rename_number = 1;
    while !run_restore_until_rename(directory, &location, &library, rename_number) {
        if rename_number > 1 {
            assert_command_fails(directory, "cluster start", "run `folkring restore` again");
        }
        rename_number += 1;
    }
    assert!(rename_number > 3, "the 3 replicas moved in fewer than {rename_number} renames");
    assert_command_fails(directory, &format!("restore {location}"), "already contains a cluster");
    run_command(directory, "cluster start").unwrap();
    assert_eq!(Api::for_gateway(&cluster, 0).get_offer(&offer), offer);
}

#[test]
fn refused_restore_uses_no_epoch() {
    let (cluster, archive) = (start_cluster(), tempfile::tempdir().unwrap());
    let location = archive.path().to_str().unwrap();
    run_command(cluster.directory(), &format!("backup {location}")).unwrap();
    assert!(
        run_restore(&format!("{location} --set request_timeout_ms=1")).unwrap_err().contains("cannot work")
    );
    // This restore fails only when it writes the new cluster's keys.
    let target = tempfile::tempdir().unwrap();
    std::fs::write(target.path().join("secrets"), "").unwrap();
    assert_command_fails(
        &ClusterDirectory::new(target.path()),
        &format!("restore {location} --shards 1"),
        "secrets",
    );
    assert_eq!(run_restore(location).unwrap()["epoch"], 1);
}

#[test]
fn restore_notices_the_loss_of_the_last_snapshot_or_of_the_end_record() {
    let (cluster, archive) = (start_cluster(), tempfile::tempdir().unwrap());
    let location = archive.path().to_str().unwrap();
    for _ in 0..2 {
        Api::for_gateway(&cluster, 0).post_offer(json!({}));
        run_command(cluster.directory(), &format!("backup {location}")).unwrap();
    }
    for (name, expected_cause) in
        [(format!("manifests/{:020}.json", 2), "revisions 2 to 2"), ("end.json".to_owned(), "end.json")]
    {
        std::fs::remove_file(archive.path().join(name)).unwrap();
        let message = run_restore(location).unwrap_err();
        assert!(message.contains(expected_cause) && message.contains("--revision 1 "), "{message}");
    }
    assert_eq!(run_restore(&format!("{location} --revision 1")).unwrap()["offer_count"], 1);
}

#[test]
fn restore_notices_the_loss_of_the_last_log_object_and_a_follower_replaces_it() {
    let (cluster, archive) = (start_cluster(), tempfile::tempdir().unwrap());
    let location = archive.path().to_str().unwrap();
    let archiver = Archiver::start(&cluster, location);
    // The archiver has finished with an object when it writes the next one.
    for _ in 0..3 {
        wait_until_archived(&cluster, location);
        Api::for_gateway(&cluster, 0).post_offer(json!({}));
    }
    wait_until_archived(&cluster, location);
    drop(archiver);
    for revision in [2, 3] {
        std::fs::remove_file(archive.path().join(format!("log/{:020}-{revision:020}", revision - 1)))
            .unwrap();
    }
    let message = run_restore(location).unwrap_err();
    assert!(message.contains("revisions 2 to ") && message.contains("--revision 1 "), "{message}");
    let _archiver = Archiver::start(&cluster, location);
    wait_until_archived(&cluster, location);
    assert_eq!(run_restore(location).unwrap()["offer_count"], 3);
}

#[test]
fn follower_copies_the_log_before_a_snapshot_that_was_written_while_it_was_stopped() {
    let (cluster, archive) = (start_cluster(), tempfile::tempdir().unwrap());
    let (api, location) = (Api::for_gateway(&cluster, 0), archive.path().to_str().unwrap());
    for _ in 0..3 {
        api.post_ring(3, json!({}));
        run_command(cluster.directory(), &format!("backup {location}")).unwrap();
    }
    assert_eq!(wait_until_archived(&cluster, location).len(), 3);
    api.post_offer(json!({}));
    let _archiver = Archiver::start(&cluster, location);
    wait_until(|| wait_until_archived(&cluster, location).len() == 1);
    assert_eq!(run_restore(&format!("{location} --revision 5")).unwrap()["offer_count"], 5);
}

#[test]
fn changed_end_record_does_not_hide_the_loss_of_the_last_snapshot() {
    let (cluster, archive) = (start_cluster(), tempfile::tempdir().unwrap());
    let (location, end_path) = (archive.path().to_str().unwrap(), archive.path().join("end.json"));
    for _ in 0..2 {
        Api::for_gateway(&cluster, 0).post_offer(json!({}));
        run_command(cluster.directory(), &format!("backup {location}")).unwrap();
    }
    let mut record: Value = serde_json::from_slice(&std::fs::read(&end_path).unwrap()).unwrap();
    record["revision"] = json!(0);
    std::fs::write(end_path, record.to_string()).unwrap();
    std::fs::remove_file(archive.path().join(format!("manifests/{:020}.json", 2))).unwrap();
    let message = run_restore(location).unwrap_err();
    assert!(message.contains("end.json") && message.contains("--revision 1 "), "{message}");
}

/// Restores `location` with `home_directory` as `HOME`, and returns the epoch number.
fn restore_with_home(location: &Path, home_directory: &Path) -> u64 {
    let target = tempfile::tempdir().unwrap();
    let mut command = build_command(&format!("restore {} --shards 1 --json --directory", location.display()));
    let output = command.arg(target.path().join("new")).env("HOME", home_directory).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice::<Value>(&output.stdout).unwrap()["epoch"].as_u64().unwrap()
}

#[test]
fn concurrent_restores_of_separate_and_copied_archives_on_one_host_get_different_epochs() {
    let (cluster, temporary) = (start_cluster(), tempfile::tempdir().unwrap());
    let [first, second, copy, home] =
        ["first", "second", "copy", "home"].map(|name| temporary.path().join(name));
    for location in [&first, &second] {
        run_command(cluster.directory(), &format!("backup {}", location.display())).unwrap();
    }
    copy_directory(&first, &copy);
    let mut epochs = std::thread::scope(|scope| {
        let threads =
            [&first, &second, &copy].map(|location| scope.spawn(|| restore_with_home(location, &home)));
        threads.map(|thread| thread.join().unwrap())
    });
    epochs.sort_unstable();
    assert_eq!(epochs, [1, 2, 3]);
    assert_eq!(restore_with_home(&first, &home), 4);
    // A file as `HOME` makes the record unwritable, and leaves only those of the archive.
    assert!(restore_with_home(&second, &first.join("archive.json")) <= 2);
}

/// Nothing connects two copies of an archive on two hosts, so only the random start within the epoch separates their restores.
#[test]
fn restores_of_two_copies_of_an_archive_on_two_hosts_start_at_different_revisions() {
    let (cluster, temporary) = (start_cluster(), tempfile::tempdir().unwrap());
    let [archive, copy] = ["archive", "copy"].map(|name| temporary.path().join(name));
    run_command(cluster.directory(), &format!("backup {}", archive.display())).unwrap();
    copy_directory(&archive, &copy);
    let [first, second] = [archive, copy].map(|path| {
        let directory = ClusterDirectory::new(path.with_extension("restored"));
        run_command(&directory, &format!("restore {} --shards 1", path.display())).unwrap();
        Revision::from_epoch(directory.read_map().unwrap().epoch)
    });
    assert_eq!([first.epoch(), second.epoch()], [1, 1]);
    assert_ne!(first, second);
}

/// The archive of the original cluster does not know the epochs of later generations, but the host's record does.
#[test]
fn restore_of_an_earlier_generation_exceeds_the_revisions_of_a_later_one() {
    let (cluster, temporary) = (start_cluster(), tempfile::tempdir().unwrap());
    let [first, second] = ["first", "second"].map(|name| format!("{}/{name}", temporary.path().display()));
    let restore_cluster = |location: &str| {
        destroy_cluster(&cluster);
        let mut command = build_command(&format!("restore {location} --shards 2 --directory"));
        let output = command.arg(cluster.directory().path()).env("HOME", temporary.path()).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        run_command(cluster.directory(), "cluster start").unwrap();
    };
    for location in [&first, &second] {
        Api::for_gateway(&cluster, 0).post_offer(json!({}));
        run_command(cluster.directory(), &format!("backup {location}")).unwrap();
        restore_cluster(location);
    }
    let earlier_offer = Api::for_gateway(&cluster, 0).post_offer(json!({}));
    restore_cluster(&first);
    let api = Api::for_gateway(&cluster, 0);
    let [earlier, revision] =
        [&earlier_offer, &api.post_offer(json!({}))].map(|offer| parse_u64(&offer["version"]));
    assert_ne!(api.get(&format!("/v1/receipts?after_revision={earlier}")).status, 200);
    api.change_offer(&earlier_offer, "cancel", json!({})).expect_error(404, "OFFER_NOT_FOUND", "");
    assert!(revision > earlier, "revision {revision} is below the earlier revision {earlier}");
}
