//! Every later version must open the clusters in `fixtures/`, so a fixture is never regenerated.
//!
//! A fixture holds the nodes' files, the map, the settings and the results that clients received, but no key.
//! After a format change, add one with `cargo test -p folkring --test cluster -- --ignored generates_fixture`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use folkring_server::bundle::SavedMap;
use folkring_server::directory::ClusterDirectory;
use folkring_server::local::LocalCluster;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::api::{Api, allocate_id, create_post, create_proposal, merge_fields, parse_u64};
use crate::support::*;

/// Small limits produce every kind of file, and no history expires however old the fixture becomes.
const FIXTURE_SETTINGS: &[&str] = &[
    "revision_retention_ms=2000",
    "id_retention_ms=3000000000000",
    "sequencer_segment_bytes=8192",
    "shard_segment_bytes=8192",
    "shard_checkpoint_log_bytes=4096",
    "shard_memtable_bytes=8192",
];

#[derive(Default, Deserialize, Serialize)]
struct Results {
    /// The path, body and result of each write.
    writes: Vec<(String, Value, Value)>,
    /// The last version of each offer, with its member's fills.
    offers: Vec<(Value, Value)>,
}

impl Results {
    fn record_write(&mut self, api: &Api, path: &str, body: Value) -> Value {
        let result = api.post(path, &body).expect_success();
        self.writes.push((path.to_owned(), body, result.clone()));
        result
    }

    /// Clears a loop, and then edits, fills and cancels one of its offers each.
    fn record_loop(&mut self, api: &Api) {
        let offers = [0, 1, 2].map(|good| {
            let wants =
                [(good + 2) % 3, 9].map(|good| json!({ "good": good, "limit_give": 2, "limit_receive": 1 }));
            let terms = json!({
                "give_good": good, "wants": wants[..1 + good % 2], "lot_size": 5, "minimum_fill": 10,
                "client_reference": format!("offer-{good}"), "expires_at": "2200-01-01T00:00:00Z",
            });
            self.record_write(api, "/v1/offers", create_post(terms))["offer"].take()
        });
        self.record_write(api, "/v1/proposals", create_proposal(&offers, 10));
        let changes =
            [("edit", json!({ "quantity": 50 })), ("fill", json!({ "quantity": 20 })), ("cancel", json!({}))];
        for (offer, (action, fields)) in offers.iter().zip(changes) {
            let body = json!({ "request_id": allocate_id().to_string(), "member_id": offer["member_id"] });
            let path = format!("/v1/offers/{}/{action}", parse_u64(&offer["offer_id"]));
            let offer = self.record_write(api, &path, merge_fields(body, fields))["offer"].take();
            let fills = list_fills(api, &offer);
            self.offers.push((offer, fills));
        }
    }
}

fn list_fills(api: &Api, offer: &Value) -> Value {
    api.get(&format!("/v1/members/{}/fills", parse_u64(&offer["member_id"]))).expect_success()["fills"].take()
}

fn read_fill_stream(api: &Api) -> Vec<Value> {
    let (mut fills, mut position, revision) = (Vec::new(), 0, api.get_revision());
    while position < revision {
        let page = api.get(&format!("/v1/fills/stream?after_revision={position}")).expect_success();
        fills.extend_from_slice(page["fills"].as_array().unwrap());
        position = parse_u64(&page["last_revision"]);
    }
    fills
}

fn get_fixture_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cluster/fixtures")
}

/// Replaces the state of the stopped `cluster`, which keeps its own identity, keys and ports.
fn install_fixture(cluster: &LocalCluster, fixture: &ClusterDirectory) {
    let bundle = cluster.directory().get_bundle();
    let mut config = bundle.read_config().unwrap();
    config.settings = fixture.read_config().unwrap().settings;
    config.assign_settings(&SETTINGS.map(String::from)).unwrap();
    bundle.write_config(&config).unwrap();
    let own_map = cluster.directory().read_map().unwrap();
    let mut map = fixture.read_map().unwrap();
    for (&machine_id, machine) in &mut Arc::make_mut(&mut map).machines {
        machine.address = own_map.machines[&machine_id].address.clone();
        let data_directory = cluster.directory().get_machine(machine_id).data_directory;
        fs::remove_dir_all(&data_directory).unwrap();
        copy_directory(&fixture.get_machine(machine_id).data_directory, &data_directory);
    }
    fs::remove_file(bundle.path.join("map")).unwrap();
    SavedMap { cluster_id: config.cluster_id, map }.write_if_newer(&bundle.path).unwrap();
}

#[test]
fn opens_every_stored_cluster() {
    let archives = list_files(&get_fixture_directory());
    assert!(!archives.is_empty());
    for archive in archives {
        let fixture = tempfile::tempdir().unwrap();
        assert!(
            Command::new("tar").arg("-xzf").arg(archive).current_dir(&fixture).status().unwrap().success()
        );
        let cluster = start_cluster();
        // The migrated map derives from the one in the stored log, so it names the fixture's ports and not these.
        let api = Api::for_gateway(&cluster, 0);
        cluster.stop().unwrap();
        install_fixture(&cluster, &ClusterDirectory::new(fixture.path()));
        run_command(cluster.directory(), "cluster start").unwrap();
        wait_until_healthy(cluster.directory());

        let expected: Results =
            serde_json::from_slice(&fs::read(fixture.path().join("results.json")).unwrap()).unwrap();
        for (path, body, result) in &expected.writes {
            assert_eq!(&api.post(path, body).expect_success(), result);
        }
        let streamed_fills = read_fill_stream(&api);
        assert!(streamed_fills.iter().any(|fill| fill["proposal_id"] == ""));
        for (offer, fills) in &expected.offers {
            // Release 0.1.0 listed fills without this field.
            let add_reference = |fill: &Value| {
                merge_fields(fill.clone(), json!({ "client_reference": offer["client_reference"] }))
            };
            let fills = &Value::from_iter(fills.as_array().unwrap().iter().map(add_reference));
            assert_eq!((&api.get_offer(offer), &list_fills(&api, offer)), (offer, fills));
            let path = format!("/v1/members/{}", parse_u64(&offer["member_id"]));
            assert_eq!(
                api.get(&format!("{path}/offers?status=all")).expect_success()["offers"],
                json!([offer])
            );
            let newest_first = Value::from_iter(fills.as_array().unwrap().iter().rev().cloned());
            assert_eq!(
                api.get(&format!("{path}/fills?order=newest")).expect_success()["fills"],
                newest_first
            );
            let streamed = streamed_fills.iter().filter(|fill| fill["offer_id"] == offer["offer_id"]);
            assert_eq!(&Value::from_iter(streamed.cloned()), fills);
        }
        let cancel = api.change_offer(&expected.offers[0].0, "cancel", json!({ "request_id": "new" }));
        assert_eq!(cancel.expect_success()["offer"]["status"], "CANCELLED");
        assert_no_panic(cluster.directory().path());
    }
}

#[test]
#[ignore = "writes a fixture into the source tree"]
fn generates_fixture() {
    let archive = get_fixture_directory().join(concat!("cluster-", env!("CARGO_PKG_VERSION"), ".tar.gz"));
    assert!(!archive.exists(), "{} exists, and must not be regenerated", archive.display());
    let cluster = crate::api::start_cluster(FIXTURE_SETTINGS);
    let (api, directory) = (Api::for_gateway(&cluster, 0), cluster.directory().path());
    let has_file = |suffix| list_files(directory).iter().any(|path| path.to_string_lossy().ends_with(suffix));
    let mut results = Results::default();
    while !["sequencer.checkpoint", "g0.checkpoint", ".run"].into_iter().all(has_file) {
        results.record_loop(&api);
        std::thread::sleep(std::time::Duration::from_millis(200));
    }
    // This loop is only in the logs.
    results.record_loop(&api);
    cluster.stop().unwrap();
    fs::write(directory.join("results.json"), json!(results).to_string()).unwrap();
    let script = r#"tar -czf "$0" results.json bundle/cluster.json bundle/map machine-*/node-*"#;
    assert!(
        Command::new("sh")
            .args(["-c", script])
            .arg(archive)
            .current_dir(directory)
            .status()
            .unwrap()
            .success()
    );
}
