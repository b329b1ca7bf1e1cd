//! Files that a release without keys has imported. `tools/check_upgrade.py` repeats this with such a release's binary.

use super::*;

const ROWS: &str = "a,1,0,5,1,3,4\na,1,0,5,2,3,4\n";
/// The ids under which the imports of releases 0.1.0 and 0.2.0, and of the following one, posted [`ROWS`].
const REQUEST_IDS: [&str; 2] = ["csv-52e1862147f0cbc88c58", "folkring-shared:a96faf705af16834e6c6-1"];

fn post_rows(api: &Api, request_id: &str) -> Value {
    let wants = [2, 1].map(|good| json!({ "good": good, "limit_give": 3, "limit_receive": 4 }));
    api.post_offer(json!({
        "request_id": request_id, "client_reference": "a", "member_id": 1, "give_good": 0, "quantity": 5, "wants": wants,
    }))
}

#[test]
fn open_offer_is_adopted_unchanged_also_after_an_edit_of_its_reference() {
    for (request_id, reference) in [(REQUEST_IDS[0], "a"), (REQUEST_IDS[0], "b"), (REQUEST_IDS[1], "b")] {
        let cluster = start_cluster();
        let api = Api::for_gateway(&cluster, 0);
        let offer = post_rows(&api, request_id);
        api.change_offer(&offer, "edit", json!({ "client_reference": reference })).expect_success();
        let report = import_rows(&cluster, ROWS, "").unwrap();
        assert_eq!([&report["offer_count"], &report["added_count"], &report["updated_count"]], [1, 0, 0]);
        let adopted = get_keyed_offer(&api, "a");
        assert_eq!([&adopted["offer_id"], &adopted["wants"]], [&offer["offer_id"], &offer["wants"]]);
        assert_eq!((&adopted["client_reference"], list_open_offers(&api).len()), (&json!(reference), 1));
    }
}

#[test]
fn imported_and_exported_files_with_different_references_share_their_offer_in_either_order() {
    let exported_rows = ROWS.replace('a', "b");
    for [first_rows, second_rows] in [[ROWS, &exported_rows], [&exported_rows, ROWS]] {
        let cluster = start_cluster();
        let api = Api::for_gateway(&cluster, 0);
        let offer = post_rows(&api, REQUEST_IDS[1]);
        api.change_offer(&offer, "edit", json!({ "client_reference": "b" })).expect_success();
        import_rows(&cluster, first_rows, "").unwrap();
        let expected = list_open_offers(&api);
        for option in ["", "--sync"] {
            assert_eq!(import_rows(&cluster, second_rows, option).unwrap()["added_count"], 0);
        }
        let message = import_rows(&cluster, &second_rows.replace(",5,", ",6,"), "--update").unwrap_err();
        assert!(message.contains("write that key"), "{message}");
        assert_eq!(list_open_offers(&api), expected);
        cancel_offer(&api, &offer);
        assert_eq!(import_rows(&cluster, second_rows, "--sync").unwrap()["closed_count"], 1);
    }
}

#[test]
fn sync_restocks_a_filled_offer_that_was_adopted_under_another_key() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let offer = post_rows(&api, REQUEST_IDS[1]);
    api.change_offer(&offer, "edit", json!({ "client_reference": "b" })).expect_success();
    import_rows(&cluster, &ROWS.replace('a', "b"), "").unwrap();
    fill_offer(&api, &offer, 5);
    for (option, added_count) in [("", 0), ("--sync", 1), ("--sync", 0)] {
        assert_eq!(import_rows(&cluster, ROWS, option).unwrap()["added_count"], added_count);
    }
}

#[test]
fn closed_offer_is_not_posted_again_after_an_edit() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let offer = post_rows(&api, REQUEST_IDS[0]);
    api.change_offer(&offer, "edit", json!({ "quantity": 6, "client_reference": "b" })).expect_success();
    cancel_offer(&api, &offer);
    for option in ["--dry-run", "", "--dry-run", "--update", "--sync"] {
        assert_eq!(import_rows(&cluster, ROWS, option).unwrap()["closed_count"], 1);
    }
    assert_eq!(get_keyed_offer(&api, "a")["offer_id"], offer["offer_id"]);
    assert!(list_open_offers(&api).is_empty());
}

#[test]
fn offer_that_the_retention_has_removed_is_not_posted_again() {
    for request_id in REQUEST_IDS {
        let cluster = start_custom_cluster(3, &["fill_retention_ms=2000", "revision_retention_ms=1000"]);
        let api = Api::for_gateway(&cluster, 0);
        let offer = post_rows(&api, request_id);
        cancel_offer(&api, &offer);
        wait_for_removal(&api, &offer);
        for (options, added_count) in [("", 1), ("--sync", 0)] {
            let report = import_rows(&cluster, &format!("{ROWS}new,1,0,5,1,3,4\n"), options).unwrap();
            assert_eq!([&report["closed_count"], &report["added_count"]], [1, added_count]);
        }
    }
}
