//! Every later version must open the clusters in `fixtures/`, so a fixture is never regenerated.
//!
//! `tools/generate_fixture.py` creates one with the binary of any release. Add one after each format change.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use folkring_deployment::directory::ClusterDirectory;
use folkring_deployment::local::{Fault, LocalCluster};
use folkring_host::bundle::SavedMap;
use folkring_host::files::read_json;
use folkring_host::transport::frame::decode_frames;
use folkring_wire::{ClusterMap, MachineId};
use serde::Deserialize;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::api::{Api, merge_fields, parse_u64};
use crate::backup::destroy_cluster;
use crate::support::*;

/// What the fixture's clients received.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Results {
    /// The path, body and result of each write.
    writes: Vec<(String, Value, Value)>,
    /// The path and body of each write that was in flight at a power loss.
    unresolved_writes: Vec<(String, Value)>,
    /// The last version of each offer, with its member's fills.
    offers: Vec<(Value, Value)>,
    /// Each with the HTTP status of its requests.
    tokens: Vec<(String, u16)>,
    receipt_position: u64,
}

/// `path` must have a query. A page of archived history can be short.
fn list_all_pages(api: &Api, path: &str, field: &str) -> Value {
    let (mut items, mut page) = (Vec::new(), api.get(path).expect_success());
    loop {
        items.extend_from_slice(page[field].as_array().unwrap());
        match page["next_page_token"].as_str().unwrap_or_default() {
            "" => return items.into(),
            token => page = api.get(&format!("{path}&page_token={token}")).expect_success(),
        }
    }
}

fn read_stream(api: &Api, path: &str, field: &str, mut position: u64) -> Vec<Value> {
    let (mut items, revision) = (Vec::new(), api.get_revision());
    while position < revision {
        let page = api.get(&format!("{path}?after_revision={position}")).expect_success();
        items.extend_from_slice(page[field].as_array().unwrap());
        position = parse_u64(&page["last_revision"]);
    }
    items
}

fn get_fixture_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cluster/fixtures")
}

fn extract_fixture(name: impl AsRef<Path>) -> (TempDir, ClusterDirectory) {
    let (archive, temporary_directory) = (get_fixture_directory().join(name), tempfile::tempdir().unwrap());
    eprintln!("fixture {}", archive.display());
    assert!(
        Command::new("tar")
            .arg("-xzf")
            .arg(archive)
            .current_dir(&temporary_directory)
            .status()
            .unwrap()
            .success()
    );
    let fixture = ClusterDirectory::new(temporary_directory.path());
    (temporary_directory, fixture)
}

fn find_history_archive(fixture: &ClusterDirectory) -> Option<String> {
    let path = fixture.path().join("history");
    path.exists().then(|| path.display().to_string())
}

fn read_newest_map(directory: &ClusterDirectory) -> Arc<ClusterMap> {
    let maps =
        ALL_MACHINES.iter().map(|&index| directory.get_machine(MachineId(index)).read_map().unwrap().map);
    maps.max_by_key(|map| map.version).unwrap()
}

/// Makes `map`, with the ports of `own_map`, the only saved map. The maps in the stored log keep the fixture's ports.
fn install_map(directory: &ClusterDirectory, mut map: Arc<ClusterMap>, own_map: &ClusterMap) {
    for (&machine_id, machine) in &mut Arc::make_mut(&mut map).machines {
        machine.address = own_map.machines[&machine_id].address.clone();
        SavedMap::remove_files(&directory.get_machine(machine_id).data_directory).unwrap();
    }
    let (bundle, cluster_id) = (directory.get_bundle(), directory.read_config().unwrap().cluster_id);
    SavedMap::remove_files(&bundle.path).unwrap();
    SavedMap { cluster_id, map }.write_if_newer(&bundle.path).unwrap();
}

/// Returns a stopped cluster with the fixture's state, but its own identity and ports.
fn install_fixture(fixture: &ClusterDirectory) -> LocalCluster {
    let (cluster, fixture_config) = (start_cluster(), fixture.read_config().unwrap());
    cluster.stop().unwrap();
    let directory = cluster.directory();
    let (mut config, own_map) = (directory.read_config().unwrap(), directory.read_map().unwrap());
    config.settings = fixture_config.settings;
    config.archive = find_history_archive(fixture);
    // A fixture sets this only to prolong its slot move until the power loss.
    config.settings.remove("shard_step_count");
    // The fixture keeps its short `revision_retention_ms`, for which a slot move waits.
    config.assign_settings(&["replacement_delay_ms=3600000".into()]).unwrap();
    config.token_public_keys.splice(..0, fixture_config.token_public_keys);
    directory.get_bundle().write_config(&config).unwrap();
    for &machine_id in own_map.machines.keys() {
        let data_directory = directory.get_machine(machine_id).data_directory;
        fs::remove_dir_all(&data_directory).unwrap();
        copy_directory(&fixture.get_machine(machine_id).data_directory, &data_directory);
    }
    install_map(directory, read_newest_map(fixture), &own_map);
    cluster
}

/// Releases up to 0.2.0 returned receipts without these fields.
fn add_neighbours(result: &mut Value) {
    let Some(Value::Array(fills)) = result.pointer_mut("/receipt/fills") else { return };
    let (member_ids, count) =
        (Vec::from_iter(fills.iter().map(|fill| fill["member_id"].clone())), fills.len());
    for (index, fill) in fills.iter_mut().enumerate() {
        fill["give_to_member_id"] = member_ids[(index + 1) % count].clone();
        fill["receive_from_member_id"] = member_ids[(index + count - 1) % count].clone();
    }
}

fn start_and_verify_cluster(cluster: &LocalCluster, results_path: &Path) {
    // A later map derives from the one in the stored log, so it names the fixture's ports and not these.
    let api = Api::for_gateway(cluster, 0);
    run_command(cluster.directory(), "cluster start").unwrap();
    wait_for_status(cluster.directory(), |status| {
        status.is_healthy() && status.slots.as_ref().is_some_and(|slots| slots.moving_slot_count == 0)
    });
    let mut expected: Results = read_json(results_path).unwrap();
    expected.writes.iter_mut().for_each(|(_, _, result)| add_neighbours(result));
    let revision = api.get_revision();
    for (path, body, result) in &expected.writes {
        assert_eq!(&api.post(path, body).expect_success(), result);
    }
    assert_eq!(api.get_revision(), revision);
    let resolved =
        expected.unresolved_writes.iter().map(|(path, body)| api.post(path, body).expect_success());
    let results = expected.writes.iter().map(|(_, _, result)| result.clone()).chain(resolved);
    let mut receipts = Vec::from_iter(
        results.filter_map(|result| result.get("receipt").filter(|receipt| receipt.is_object()).cloned()),
    );
    receipts.sort_by_key(|receipt| parse_u64(&receipt["revision"]));
    for position in [0, expected.receipt_position] {
        receipts.retain(|receipt| parse_u64(&receipt["revision"]) > position);
        assert!(!receipts.is_empty());
        assert_eq!(read_stream(&api, "/v1/receipts", "receipts", position), receipts);
    }
    for (token, status) in &expected.tokens {
        assert_eq!(api.with_token(token).get("/v1/offers").status, *status);
    }
    verify_offers(&api, &expected);
    // The command follows the cluster's list of gateways.
    if api.get("/v1/gateways").expect_success()["endpoints"][0] == api.endpoint {
        verify_import(cluster, &expected);
    }
    let cancel = api.change_offer(&expected.offers[0].0, "cancel", json!({ "request_id": "new" }));
    assert_eq!(cancel.expect_success()["offer"]["status"], "CANCELLED");
    assert_no_panic(cluster.directory().path());
}

/// A file with the fixture's offers, open and closed, adopts them and posts nothing.
fn verify_import(cluster: &LocalCluster, expected: &Results) {
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut text = "offer_ref,member_id,give_good,quantity,lot_size,minimum_fill,expires_at,offer_id,\
                    want_good,limit_give,limit_receive\n"
        .to_owned();
    for (number, (offer, _)) in (1..).zip(&expected.offers) {
        let fields = [
            "client_reference",
            "member_id",
            "give_good",
            "quantity",
            "lot_size",
            "minimum_fill",
            "expires_at",
        ];
        let cells = fields.map(|field| offer[field].to_string()).join(",");
        for want in offer["wants"].as_array().unwrap() {
            text += &format!(
                "{cells},{number},{},{},{}\n",
                want["good"], want["limit_give"], want["limit_receive"]
            );
        }
    }
    fs::write(&file, text).unwrap();
    let report = run_command(cluster.directory(), &format!("import {}", file.path().display())).unwrap();
    assert_eq!([&report["offer_count"], &report["added_count"]], [expected.offers.len(), 0]);
    for (offer, _) in expected.offers.iter().take(3) {
        let (member_id, key) = (parse_u64(&offer["member_id"]), offer["client_reference"].as_str().unwrap());
        let found = Api::for_gateway(cluster, 0).get(&format!("/v1/members/{member_id}/offers/{key}"));
        assert_eq!(found.expect_success()["offer"]["offer_id"], offer["offer_id"]);
    }
}

fn verify_offers(api: &Api, expected: &Results) {
    let streamed_fills = read_stream(api, "/v1/fills/stream", "fills", 0);
    assert!(streamed_fills.iter().any(|fill| fill["proposal_id"] == ""));
    let listed_fills = list_all_pages(api, "/v1/fills?page_size=1000", "fills");
    assert!(listed_fills.as_array().unwrap().iter().all(|fill| streamed_fills.contains(fill)));
    for (offer, fills) in &expected.offers {
        // Earlier releases listed fills without these fields. The stream takes the neighbours from the receipts.
        let add_reference = |fill: &Value| {
            let mut fill =
                merge_fields(fill.clone(), json!({ "client_reference": offer["client_reference"] }));
            let is_same =
                |other: &&Value| ["revision", "offer_id"].iter().all(|name| other[name] == fill[name]);
            if let Some(streamed) = streamed_fills.iter().find(is_same).filter(|_| fill["proposal_id"] != "")
            {
                for name in ["give_to_member_id", "receive_from_member_id"] {
                    fill[name] = parse_u64(&streamed[name]).to_string().into();
                }
            }
            fill
        };
        let fills = &Value::from_iter(fills.as_array().unwrap().iter().map(add_reference));
        assert_eq!(&api.get_offer(offer), offer);
        let path = format!("/v1/members/{}", parse_u64(&offer["member_id"]));
        assert_eq!(&list_all_pages(api, &format!("{path}/fills?page_size=100"), "fills"), fills);
        assert_eq!(list_all_pages(api, &format!("{path}/offers?status=all"), "offers"), json!([offer]));
        let newest_first = Value::from_iter(fills.as_array().unwrap().iter().rev().cloned());
        assert_eq!(list_all_pages(api, &format!("{path}/fills?order=newest"), "fills"), newest_first);
        let streamed = streamed_fills.iter().filter(|fill| fill["offer_id"] == offer["offer_id"]);
        assert_eq!(&Value::from_iter(streamed.cloned()), fills);
    }
}

#[test]
fn opens_every_stored_cluster_and_restores_its_backup() {
    let (mut slot_move_count, mut backup_count, mut history_archive_count) = (0, 0, 0);
    for archive in list_files(&get_fixture_directory()) {
        let (_guard, fixture) = extract_fixture(archive);
        slot_move_count += read_newest_map(&fixture).slot_moves.len();
        let (cluster, backup) = (install_fixture(&fixture), fixture.path().join("backup"));
        start_and_verify_cluster(&cluster, &fixture.path().join("results.json"));
        if backup.exists() {
            backup_count += 1;
            destroy_cluster(&cluster);
            let options = "--shards 3 --set id_retention_ms=3000000000000";
            let mut restore = format!("restore {} {options}", backup.display());
            if let Some(location) = find_history_archive(&fixture) {
                history_archive_count += 1;
                assert_command_fails(cluster.directory(), &restore, "refers to archived history");
                restore += &format!(" --archive {location}");
            }
            run_command(cluster.directory(), &restore).unwrap();
            start_and_verify_cluster(&cluster, &fixture.path().join("backup-results.json"));
        }
    }
    assert!(slot_move_count > 0 && backup_count > 0 && history_archive_count > 0);
}

/// `history_upgrade.rs` interrupts the conversion of one replica at every step. This interrupts the whole cluster.
#[test]
fn repeated_power_loss_during_the_migration_loses_nothing() {
    let (_guard, fixture) = extract_fixture("cluster-0.1.0-slot-move.tar.gz");
    let cluster = install_fixture(&fixture);
    let own_map = cluster.directory().read_map().unwrap();
    for duration_ms in [5, 10, 20, 30, 50, 100, 200, 400, 600, 1_000] {
        cluster.recover_machines(ALL_MACHINES).unwrap();
        std::thread::sleep(Duration::from_millis(duration_ms));
        // With `fault_injection`, this discards the unsynced writes.
        cluster.inject_fault(ALL_MACHINES, Fault::Kill).unwrap();
        install_map(cluster.directory(), read_newest_map(cluster.directory()), &own_map);
    }
    start_and_verify_cluster(&cluster, &fixture.path().join("results.json"));
}

#[test]
fn map_of_format_2_is_replaced_by_one_that_names_another_cluster() {
    let (_guard, fixture) = extract_fixture("cluster-0.1.0-clean-stop.tar.gz");
    let machine = fixture.get_machine(MachineId(0));
    let saved = machine.read_map().unwrap();
    for directory in [&machine.bundle.path, &machine.data_directory] {
        assert!(saved.write_if_newer(directory).unwrap());
        assert!(!saved.write_if_newer(directory).unwrap());
        assert_eq!(SavedMap::read(directory).unwrap().map, saved.map);
        let mut cluster_ids = Vec::new();
        let bytes = fs::read(directory.join("map")).unwrap();
        decode_frames(&bytes, |old: SavedMap| cluster_ids.push(old.cluster_id)).unwrap();
        assert!(matches!(cluster_ids[..], [cluster_id] if cluster_id.is_nil()));
    }
}

/// `tools/check_upgrade.py` does the same with the binary of the previous release.
#[test]
fn machines_of_another_wire_version_restart_together_or_not_at_all() {
    let cluster = start_cluster();
    let (directory, api) = (cluster.directory(), Api::for_gateway(&cluster, 0));
    let (offer, old_pids) = (api.post_offer(json!({})), list_pids(&wait_until_healthy(directory)));
    let path = directory.get_machine(MachineId(1)).run_directory.join("processes.json");
    let mut table: serde_json::Map<String, Value> = read_json(&path).unwrap();
    table.remove("wire_version").unwrap();
    fs::write(path, json!(table).to_string()).unwrap();
    for command in ["cluster start", "cluster restart 1"] {
        assert_command_fails(directory, command, "restarts all machines together");
    }
    assert!(cluster.get_status().unwrap().problems[0].contains("restarts all machines together"));
    assert!(old_pids.iter().copied().all(is_running));
    assert_eq!(run_command(directory, "cluster restart").unwrap()["restarted_machine_count"], 3);
    assert!(list_pids(&wait_until_healthy(directory)).iter().all(|pid| !old_pids.contains(pid)));
    assert_eq!(Api::for_gateway(&cluster, 0).get_offer(&offer), offer);
}
