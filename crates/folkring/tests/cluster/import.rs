//! Imports of files whose rows correct open offers.

mod concurrency;
mod controls;
mod releases;
mod spreadsheets;
mod sync;
mod unrecognized_rows;

use folkring_book::MemberId;
use folkring_deployment::local::LocalCluster;
use folkring_host::token::Role;
use serde_json::{Value, json};

use crate::api::{Api, parse_u64, wait_until};
use crate::support::{run_command, start_cluster, start_custom_cluster};

const HEADER: &str = "offer_ref,member_id,give_good,quantity,want_good,limit_give,limit_receive";

fn import_text(cluster: &LocalCluster, text: &str, options: &str) -> Result<Value, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    run_command(cluster.directory(), format!("import {} {options}", file.path().display()).trim_end())
}

fn import_rows(cluster: &LocalCluster, rows: &str, options: &str) -> Result<Value, String> {
    import_text(cluster, &format!("{HEADER},expires_at\n{rows}"), options)
}

/// Returns the file's text without quotation marks.
fn export_text(cluster: &LocalCluster, options: &str) -> String {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("export.csv");
    run_command(cluster.directory(), format!("export {} {options}", path.display()).trim_end()).unwrap();
    std::fs::read_to_string(&path).unwrap().replace('"', "")
}

fn get_keyed_offer(api: &Api, offer_key: &str) -> Value {
    api.get(&format!("/v1/members/1/offers/{offer_key}")).expect_success()["offer"].clone()
}

fn fill_offer(api: &Api, offer: &Value, quantity: u64) {
    api.change_offer(offer, "fill", json!({ "quantity": quantity })).expect_success();
}

fn cancel_offer(api: &Api, offer: &Value) {
    api.change_offer(offer, "cancel", json!({})).expect_success();
}

/// Returns once `fill_retention_ms` has removed the closed `offer`.
fn wait_for_removal(api: &Api, offer: &Value) {
    let path = format!("/v1/offers?offer_ids={}", parse_u64(&offer["offer_id"]));
    wait_until(|| api.get(&path).expect_success()["offers"] == json!([]));
    // Every replica that answers from now on has applied the horizon.
    api.post_offer(json!({ "member_id": 999 }));
}

fn list_open_offers(api: &Api) -> Vec<Value> {
    api.get("/v1/members/1/offers").expect_success()["offers"].as_array().unwrap().clone()
}

fn post_box(api: &Api, quantity: u64) -> Value {
    api.post_offer(json!({ "member_id": 1, "client_reference": "box", "quantity": quantity }))
}

#[test]
fn corrected_row_is_refused_or_edits_its_open_offer() {
    let (cluster, token_file) = (start_cluster(), tempfile::NamedTempFile::new().unwrap());
    let api = Api::for_gateway(&cluster, 0);
    let (original, corrected) = ("a,1,2,100,3,1,1,2999-01-01\n", "a,1,2,80,3,1,2\n");
    import_rows(&cluster, original, "").unwrap();
    let offer = list_open_offers(&api).remove(0);
    api.change_offer(&offer, "fill", json!({ "quantity": 30 })).expect_success();

    let (rows, revision) = (format!("b,2,2,5,3,1,1\n{corrected}"), api.get_revision());
    let message = import_rows(&cluster, &rows, "").unwrap_err();
    let expected = format!(
        "row 3, offer_ref \"a\" of member 1, open offer {}: quantity 100 -> 80",
        parse_u64(&offer["offer_id"])
    );
    assert!(message.contains(&expected) && message.contains("--update"), "{message}");
    let plan = import_rows(&cluster, &rows, "--update --dry-run").unwrap();
    assert_eq!((&plan["absent_count"], &plan["changes"][0]["offer_id"]), (&json!(1), &offer["offer_id"]));
    assert_eq!(
        plan["changes"][0]["differences"][2],
        json!({ "field": "wants", "old_value": "3:1:1", "new_value": "3:1:2" })
    );
    let message = import_rows(&cluster, "b,2,2,5,3,1,1\na,1,9,80,3,1,2", "--update").unwrap_err();
    assert!(message.contains("row 3, column give_good"), "{message}");
    let message = import_rows(&cluster, &original.replace('a', "A"), "--update").unwrap_err();
    assert!(message.contains("\"A\" differs from \"a\" of open offer"), "{message}");
    assert_eq!(api.get_revision(), revision);

    std::fs::write(&token_file, cluster.create_token(Role::Trader, "member", Some(1)).unwrap()).unwrap();
    let options = format!("--update --token-file {}", token_file.path().display());
    for (row, quantity) in [(corrected, 80), (original, 100)].repeat(2) {
        assert_eq!(import_rows(&cluster, row, "--update").unwrap()["updated_count"], 1);
        assert_eq!(import_rows(&cluster, row, &options).unwrap()["updated_count"], 0);
        let [edited] = &list_open_offers(&api)[..] else { panic!("the member has several offers") };
        assert_eq!((&edited["offer_id"], parse_u64(&edited["quantity"])), (&offer["offer_id"], quantity));
        assert_eq!(
            (parse_u64(&edited["filled_quantity"]), edited["expires_at"].is_null()),
            (30, row == corrected)
        );
    }
    api.change_offer(&offer, "cancel", json!({})).expect_success();
    for row in [original, corrected] {
        assert_eq!(import_rows(&cluster, row, "").unwrap()["added_count"], 0);
    }
    assert!(list_open_offers(&api).is_empty());
}

#[test]
fn finds_one_corrected_row_in_a_file_of_many_members_that_exceeds_the_buffers() {
    let cluster = start_cluster();
    let format_row = |member_id: u32, quantity| format!("{member_id:064},{member_id},2,{quantity},3,1,1\n");
    import_rows(&cluster, &(format_row(70_000, 6) + &format_row(9, 5)), "").unwrap();
    let rows: String = (2..120_000).map(|member_id| format_row(member_id, 5)).collect();
    assert!(import_rows(&cluster, &rows, "").unwrap_err().contains("row 70000,"));
    let plan = import_rows(&cluster, &rows, "--dry-run").unwrap();
    assert_eq!([&plan["changed_count"], &plan["unchanged_count"], &plan["absent_count"]], [1, 1, 119_996]);
    let report = import_rows(&cluster, &rows, "--update").unwrap();
    assert_eq!(
        [&report["offer_count"], &report["updated_count"], &report["added_count"]],
        [119_998, 1, 119_996]
    );
    assert_eq!(export_text(&cluster, "").lines().count(), 1 + 119_998);
}

#[test]
fn exported_remainder_does_not_replace_the_total_of_its_offer() {
    let (cluster, directory) = (start_cluster(), tempfile::tempdir().unwrap());
    let (api, path) = (Api::for_gateway(&cluster, 0), directory.path().join("offers.csv"));
    import_rows(&cluster, "a,1,2,100,3,1,1\n", "").unwrap();
    api.change_offer(&list_open_offers(&api)[0], "fill", json!({ "quantity": 60 })).expect_success();
    run_command(cluster.directory(), &format!("export {}", path.display())).unwrap();
    let exported = std::fs::read_to_string(&path).unwrap();
    let import_text = |text: &str| {
        std::fs::write(&path, text).unwrap();
        run_command(cluster.directory(), &format!("import {} --update", path.display()))
    };
    // The exported remainder is current at first, and then outdated.
    for _ in 0..2 {
        let expected = list_open_offers(&api);
        assert_eq!(import_text(&exported).unwrap()["updated_count"], 0);
        assert!(import_text(&exported.replace(",40,", ",35,")).unwrap_err().contains("write 100"));
        assert_eq!(list_open_offers(&api), expected);
        api.change_offer(&expected[0], "fill", json!({ "quantity": 10 })).expect_success();
    }
    assert_eq!(import_text(&exported.replace(",3,1,1,", ",3,1,7,")).unwrap()["updated_count"], 1);
    assert_eq!(parse_u64(&list_open_offers(&api)[0]["quantity"]), 100);

    // An export of release 0.1.0 has no column filled_quantity.
    let message = import_rows(&cluster, "a,1,2,20,3,1,1\n", "--update").unwrap_err();
    assert!(message.contains("row 2, column quantity") && message.contains("write 100"), "{message}");
    assert_eq!(import_rows(&cluster, "a,1,2,100,3,1,2\n", "--update").unwrap()["updated_count"], 1);
}

#[test]
fn closed_offer_is_not_posted_again_whoever_posted_it() {
    let (cluster, token_file) = (start_cluster(), tempfile::NamedTempFile::new().unwrap());
    let api = Api::for_gateway(&cluster, 0);
    let format_row = |member_id| format!("r{member_id},{member_id},2,100,3,1,1\n");
    std::fs::write(&token_file, cluster.create_token(Role::Trader, "member", Some(1)).unwrap()).unwrap();
    import_rows(&cluster, &format_row(1), &format!("--token-file {}", token_file.path().display())).unwrap();
    api.change_offer(&list_open_offers(&api)[0], "fill", json!({ "quantity": 100 })).expect_success();
    for member_count in [1, 300] {
        let member_ids = (1..).filter(|&member_id| MemberId(member_id).slot() == MemberId(1).slot());
        let rows: String = member_ids.take(member_count).map(format_row).collect();
        assert_eq!(import_rows(&cluster, &rows, "--dry-run").unwrap()["closed_count"], 1);
        assert_eq!(import_rows(&cluster, &rows, "").unwrap()["added_count"], member_count - 1);
        assert!(list_open_offers(&api).is_empty());
    }
}

#[test]
fn export_of_cancelled_offers_with_one_reference_and_equal_remainders_posts_nothing() {
    let (cluster, directory) = (start_cluster(), tempfile::tempdir().unwrap());
    let (api, path) = (Api::for_gateway(&cluster, 0), directory.path().join("offers.csv"));
    let offers = [70, 100].map(|quantity| post_box(&api, quantity));
    api.change_offer(&offers[1], "fill", json!({ "quantity": 30 })).expect_success();
    run_command(cluster.directory(), &format!("export {}", path.display())).unwrap();
    for offer in &offers {
        api.change_offer(offer, "cancel", json!({})).expect_success();
        let report = run_command(cluster.directory(), &format!("import {}", path.display())).unwrap();
        assert_eq!((&report["offer_count"], &report["added_count"]), (&json!(2), &json!(0)));
    }
    assert!(list_open_offers(&api).is_empty());
}

#[test]
fn exported_row_is_not_posted_after_its_offer_has_closed_with_other_terms() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let offer = post_box(&api, 100);
    let total_text = export_text(&cluster, "").replace(",2,1,1", ",2,1,3");
    fill_offer(&api, &offer, 30);
    let remainder_text = export_text(&cluster, "").replace(",2,1,1", ",2,1,3");
    api.post_offer(json!({ "member_id": 2, "client_reference": "box" }));
    let text_with_ids = export_text(&cluster, "");
    api.change_offer(&offer, "edit", json!({ "quantity": 80, "lot_size": 2 })).expect_success();
    cancel_offer(&api, &offer);
    for text in [total_text, remainder_text, text_with_ids] {
        let report = import_text(&cluster, &text, "--update").unwrap();
        assert_eq!([&report["added_count"], &report["closed_count"]], [0, 1]);
        assert_eq!(report["closed_offers"][0]["offer_id"], offer["offer_id"]);
    }
    assert!(list_open_offers(&api).is_empty());
}

#[test]
fn update_does_not_clear_a_term_for_which_the_file_has_no_column() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let offer = api.post_offer(json!({ "member_id": 1, "client_reference": "box", "lot_size": 5 }));
    for option in ["--update", "--sync"] {
        let message = import_rows(&cluster, "box,1,1,50,2,1,1\n", option).unwrap_err();
        assert!(message.contains("row 2, column lot_size: the file lacks this column"), "{message}");
    }
    assert_eq!(list_open_offers(&api), [offer]);
}

#[test]
fn export_of_offers_with_one_reference_corrects_each_and_imports_into_another_cluster() {
    let [cluster, other_cluster] = [start_cluster(), start_cluster()];
    let api = Api::for_gateway(&cluster, 0);
    let offers = [70, 70, 90].map(|quantity| post_box(&api, quantity));
    let text = export_text(&cluster, "").replace(",90,", ",95,");
    assert_eq!(import_text(&other_cluster, &text, "").unwrap()["added_count"], 3);
    for expected_count in [1, 0] {
        let report = import_text(&cluster, &text, "--update").unwrap();
        assert_eq!([&report["added_count"], &report["updated_count"]], [0, expected_count]);
    }
    let edited = api.get_offer(&offers[2]);
    assert_eq!((parse_u64(&edited["quantity"]), &edited["client_reference"]), (95, &json!("box")));
    assert_eq!(edited["offer_key"], format!("box (offer {})", parse_u64(&edited["offer_id"])));
}

#[test]
fn row_does_not_edit_or_double_an_offer_whose_reference_is_the_key_of_another() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    import_rows(&cluster, "box,1,1,5,2,1,1\n", "").unwrap();
    fill_offer(&api, &get_keyed_offer(&api, "box"), 5);
    let offer = post_box(&api, 70);
    let text = export_text(&cluster, "");
    assert_eq!(import_text(&cluster, &text, "--sync").unwrap()["added_count"], 0);
    let message = import_text(&cluster, &text.replace(",70,", ",75,"), "--sync").unwrap_err();
    assert!(message.contains("is the key of offer"), "{message}");
    assert_eq!(list_open_offers(&api), [offer]);
}

#[test]
fn token_that_cannot_see_references_is_refused() {
    let (cluster, token_file) = (start_cluster(), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&token_file, cluster.create_token(Role::Solver, "fleet", None).unwrap()).unwrap();
    let rows = String::from_iter((1..300).map(|member_id| format!("r{member_id},{member_id},1,5,2,1,1\n")));
    import_rows(&cluster, &rows, "").unwrap();
    let options = format!("--dry-run --token-file {}", token_file.path().display());
    let message = import_rows(&cluster, &rows, &options).unwrap_err();
    assert!(message.contains("the token has the role solver"), "{message}");
}

#[test]
fn exported_fills_have_the_offer_ref_of_the_exported_offers() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    import_rows(&cluster, "'=key,1,1,5,2,1,1\n", "").unwrap();
    let keyed = list_open_offers(&api).remove(0);
    api.change_offer(&keyed, "edit", json!({ "client_reference": "other" })).expect_success();
    let offers = [keyed, post_box(&api, 5), api.post_offer(json!({ "member_id": 1 }))];
    offers.iter().for_each(|offer| fill_offer(&api, offer, 1));
    let (fills, open_offers) = (export_text(&cluster, "--fills"), export_text(&cluster, ""));
    let expected = ["offer_ref", "'=key", "box", offers[2]["offer_id"].as_str().unwrap()];
    assert_eq!(Vec::from_iter(fills.lines().filter_map(|line| line.rsplit(',').next())), expected);
    let mut references = Vec::from_iter(open_offers.lines().filter_map(|line| line.split(',').next()));
    references.sort_by_key(|reference| expected.iter().position(|other| other == reference));
    assert_eq!(references, expected);
}
