//! Keys across backups, restores and retention, and on the command line.

use folkring_backup::{Archive, Source, write_snapshot};
use folkring_client::{Client, ClientOptions};
use serde_json::{Value, json};

use crate::api::{Api, parse_u64, wait_until};
use crate::backup::{Archiver, destroy_cluster, wait_until_archived};
use crate::support::*;

fn build_path(offer_key: &str) -> String {
    format!("/v1/members/7/offers/{offer_key}")
}

/// Creates an open, a cancelled, a reopenable and a reopened key, and one with a late cancel, whose names start with `prefix`.
fn create_keys(api: &Api, prefix: &str) {
    let put_key =
        |name: &str, fields| api.put_offer(&build_path(&format!("{prefix}-{name}")), fields).expect_success();
    put_key("open", json!({}));
    for (name, allow_reopen) in
        [("cancelled", false), ("reopenable", true), ("reopened", true), ("reopened", false)]
    {
        let offer = put_key(name, json!({ "reopen": true }))["offer"].take();
        api.change_offer(&offer, "cancel", json!({ "allow_reopen": allow_reopen })).expect_success();
    }
    let offer = put_key("filled", json!({}))["offer"].take();
    api.change_offer(&offer, "fill", json!({ "quantity": 100 })).expect_success();
    api.change_offer(&offer, "cancel", json!({})).expect_success();
}

fn read_keys(api: &Api, prefix: &str) -> [(Value, Value); 5] {
    ["open", "cancelled", "reopenable", "reopened", "filled"].map(|name| {
        let path = build_path(&format!("{prefix}-{name}"));
        let mut result = api
            .put_offer(&path, json!({ "reopen_unless_cancelled": true, "dry_run": true }))
            .expect_success();
        (result["put_result"].take(), api.get(&path).expect_success()["offer"].take())
    })
}

#[test]
fn restore_keeps_the_keys_of_its_snapshot_and_of_its_log() {
    let (cluster, archive) = (start_cluster(), tempfile::tempdir().unwrap());
    let (api, location) = (Api::for_gateway(&cluster, 0), archive.path().to_str().unwrap());
    create_keys(&api, "snapshot");
    let archiver = Archiver::start(&cluster, location);
    wait_until_archived(&cluster, location);
    create_keys(&api, "log");
    let (expected, revision) =
        (["snapshot", "log"].map(|prefix| read_keys(&api, prefix)), api.get_revision());
    assert_eq!(
        expected[0].each_ref().map(|key| &key.0),
        ["UNCHANGED", "CLOSED", "CREATED", "CLOSED", "CLOSED"]
    );
    api.put_offer(&build_path("late"), json!({})).expect_success();
    api.post("/v1/members/7/cancel-all", json!({ "request_id": "late" })).expect_success();
    wait_until_archived(&cluster, location);
    drop(archiver);

    destroy_cluster(&cluster);
    run_command(cluster.directory(), &format!("restore {location} --shards 3 --revision {revision}"))
        .unwrap();
    run_command(cluster.directory(), "cluster start").unwrap();
    let api = Api::for_gateway(&cluster, 0);
    assert_eq!(["snapshot", "log"].map(|prefix| read_keys(&api, prefix)), expected);
    api.get(&build_path("late")).expect_error(404, "NOT_FOUND", "late");
    // The new epoch's offer takes precedence over the restored one.
    let offer = api.put_offer(&build_path("snapshot-cancelled"), json!({ "reopen": true })).expect_success()
        ["offer"]
        .take();
    let cancelled = api.change_offer(&offer, "cancel", json!({})).expect_success()["offer"].take();
    assert_eq!(api.get(&build_path("snapshot-cancelled")).expect_success()["offer"], cancelled);
}

#[test]
fn snapshot_omits_a_key_that_closed_while_it_was_copied() {
    let (cluster, archive) = (start_cluster(), tempfile::tempdir().unwrap());
    let (api, location) = (Api::for_gateway(&cluster, 0), archive.path().to_str().unwrap());
    create_keys(&api, "early");
    let expected = read_keys(&api, "early");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let options = ClientOptions::new(vec![api.endpoint.clone()], api.token.clone(), None);
        let source = Source::new(Client::connect(options).await.unwrap()).await.unwrap();
        let archive = Archive::open_for_cluster(location, &source.cluster_id).await.unwrap();
        let start = source.start_snapshot().await.unwrap();
        create_keys(&api, "late");
        write_snapshot(&source, &archive, &start, |_| ()).await.unwrap()
    });
    destroy_cluster(&cluster);
    run_command(cluster.directory(), &format!("restore {location} --shards 2")).unwrap();
    run_command(cluster.directory(), "cluster start").unwrap();
    let api = Api::for_gateway(&cluster, 0);
    assert_eq!(read_keys(&api, "early"), expected);
    api.get(&build_path("late-cancelled")).expect_error(404, "NOT_FOUND", "late-cancelled");
}

#[test]
fn key_stays_closed_after_retention_has_deleted_its_offer() {
    let cluster = start_custom_cluster(3, &["fill_retention_ms=2000", "revision_retention_ms=2000"]);
    let (api, path) = (Api::for_gateway(&cluster, 0), build_path("key"));
    let run_offer_command =
        |arguments: &str| run_command(cluster.directory(), &format!("offer {arguments} --member-id 7"));
    let put = "put key --give-good 1 --quantity 5 --want 2:1:1";
    assert!(run_offer_command("get --offer-key key").unwrap_err().contains("no offer with offer_key"));
    let offer_id = parse_u64(&run_offer_command(put).unwrap()["offer"]["offer_id"]);
    let cancelled = run_offer_command(&format!("cancel {offer_id} --allow-reopen")).unwrap()["offer"].take();
    wait_until(|| api.put_offer(&path, json!({})).expect_success()["offer"]["wants"] == json!([]));
    wait_until(|| api.get(&format!("/v1/offers?offer_ids={offer_id}")).body["offers"] == json!([]));

    let result = run_offer_command(put).unwrap();
    assert_eq!(result["put_result"], "CLOSED");
    for offer in [&result["offer"], &run_offer_command("get --offer-key key").unwrap()["offer"]] {
        for field in ["offer_id", "version", "member_id", "status", "offer_key"] {
            assert_eq!(offer[field], cancelled[field], "{field}");
        }
    }
    assert_eq!(
        run_offer_command(&format!("{put} --reopen-unless-cancelled")).unwrap()["put_result"],
        "CREATED"
    );
}
