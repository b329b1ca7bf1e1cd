//! Imports of files whose rows correct open offers.

mod equal_offers;
mod random_histories;

use std::sync::atomic::Ordering::Relaxed;

use folkring_book::MemberId;
use folkring_client::{Client, ClientOptions};
use folkring_csv::{Import, OfferFile};
use folkring_deployment::local::LocalCluster;
use folkring_host::token::Role;
use serde_json::{Value, json};

use crate::api::{Api, Reply, parse_u64};
use crate::support::{run_command, start_cluster};

fn import_rows(cluster: &LocalCluster, rows: &str, options: &str) -> Result<Value, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    let header = "offer_ref,member_id,give_good,quantity,want_good,limit_give,limit_receive,expires_at";
    std::fs::write(&file, format!("{header}\n{rows}")).unwrap();
    run_command(cluster.directory(), format!("import {} {options}", file.path().display()).trim_end())
}

fn list_open_offers(api: &Api) -> Vec<Value> {
    api.get("/v1/members/1/offers").expect_success()["offers"].as_array().unwrap().clone()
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

    // After the first edit, each finds that an earlier post or edit has taken its request id.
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

/// Imports rows of member 1 with the reference `box`. Each is an `offer_id` and a `quantity`.
fn import_boxes(cluster: &LocalCluster, rows: &[(u64, u64)], options: &str) -> Result<Value, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    let header = "offer_ref,member_id,give_good,quantity,want_good,limit_give,limit_receive,offer_id";
    let format_row = |(offer_id, quantity): &(u64, u64)| format!("box,1,1,{quantity},2,1,1,{offer_id}\n");
    std::fs::write(&file, format!("{header}\n{}", String::from_iter(rows.iter().map(format_row)))).unwrap();
    run_command(cluster.directory(), format!("import {} {options}", file.path().display()).trim_end())
}

fn post_box(api: &Api, quantity: u64) -> Value {
    api.post_offer(json!({ "member_id": 1, "client_reference": "box", "quantity": quantity }))
}

fn list_open_quantities(api: &Api) -> Vec<u64> {
    list_open_offers(api).iter().map(|offer| parse_u64(&offer["quantity"])).collect()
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
fn identical_rows_get_one_offer_each_whoever_posted_the_earlier_ones() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let mut rows = vec![(parse_u64(&post_box(&api, 100)["offer_id"]), 100)];
    for offer_id in 1..4 {
        rows.insert(rows.len() / 2, (offer_id, 100));
        for expected_count in [1, 0] {
            assert_eq!(import_boxes(&cluster, &rows, "").unwrap()["added_count"], expected_count);
            assert_eq!(list_open_quantities(&api), vec![100; rows.len()]);
        }
    }
    // The edit takes the first request id of the terms with quantity 7.
    import_boxes(&cluster, &[(parse_u64(&list_open_offers(&api)[0]["offer_id"]), 7)], "--update").unwrap();
    let rows = [(1, 7), (2, 7), (3, 100), (4, 100), (5, 100)];
    assert_eq!(import_boxes(&cluster, &rows, "").unwrap()["added_count"], 1);
    assert_eq!(list_open_quantities(&api), [7, 100, 100, 100, 7]);
}

#[test]
fn row_edits_no_other_offer_than_the_one_that_its_offer_id_names() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let offers = [100, 5, 6].map(|quantity| post_box(&api, quantity));
    let [cancelled_id, first_id, _] = offers.each_ref().map(|offer| parse_u64(&offer["offer_id"]));
    api.change_offer(&offers[0], "cancel", json!({})).expect_success();
    // The corrected terms equal those of an offer that the file omits.
    import_boxes(&cluster, &[(first_id, 6)], "--update").unwrap();
    assert_eq!(list_open_quantities(&api), [6, 6]);
    api.change_offer(&offers[2], "cancel", json!({})).expect_success();

    import_boxes(&cluster, &[(cancelled_id, 100)], "--update").unwrap();
    assert!(import_boxes(&cluster, &[(1, 100)], "--update").unwrap_err().contains("ambiguous"));
    assert_eq!(list_open_quantities(&api), [6]);
    import_boxes(&cluster, &[(cancelled_id, 120)], "--update").unwrap();
    assert!(import_boxes(&cluster, &[(cancelled_id, 130)], "--update").unwrap_err().contains("ambiguous"));
    assert_eq!(list_open_quantities(&api), [6, 120]);
}

/// Exports the open offers, and returns the file's text without quotation marks.
fn export_text(cluster: &LocalCluster) -> String {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("offers.csv");
    run_command(cluster.directory(), &format!("export {}", path.display())).unwrap();
    std::fs::read_to_string(&path).unwrap().replace('"', "")
}

fn update_from_text(cluster: &LocalCluster, text: &str) -> Result<Value, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    run_command(cluster.directory(), &format!("import {} --update", file.path().display()))
}

#[test]
fn reference_that_a_spreadsheet_has_changed_is_an_error_for_an_open_and_a_closed_offer() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    for (reference, saved_reference, needs_offer_id) in
        [("00417", "417", false), ("4006381333931", "4.00638E+12", false), ("box", "Box", true)]
    {
        let offer = api.post_offer(json!({ "member_id": 1, "client_reference": reference }));
        if needs_offer_id {
            api.post_offer(json!({ "member_id": 2, "client_reference": reference }));
        }
        let text =
            export_text(&cluster).replace(&format!("{reference},1,"), &format!("{saved_reference},1,"));
        for _ in 0..2 {
            assert!(update_from_text(&cluster, &text).unwrap_err().contains("column offer_ref"), "{text}");
            api.change_offer(&offer, "cancel", json!({})).expect_success();
        }
    }
}

#[test]
fn corrected_remainder_is_not_posted_after_its_offer_has_closed_with_other_terms() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let offer = post_box(&api, 100);
    api.change_offer(&offer, "fill", json!({ "quantity": 30 })).expect_success();
    let text = export_text(&cluster).replace(",2,1,1", ",2,1,3");
    assert_eq!(update_from_text(&cluster, &text).unwrap()["updated_count"], 1);
    api.change_offer(&offer, "edit", json!({ "lot_size": 2 })).expect_success();
    api.change_offer(&offer, "cancel", json!({})).expect_success();
    assert_eq!(update_from_text(&cluster, &text).unwrap()["added_count"], 0);
}

#[test]
fn correction_of_a_remainder_uses_the_request_id_of_the_total() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let offer = post_box(&api, 100);
    let total_text = export_text(&cluster).replace(",2,1,1", ",2,1,3");
    api.change_offer(&offer, "fill", json!({ "quantity": 30 })).expect_success();
    let remainder_text = export_text(&cluster).replace(",2,1,1", ",2,1,3");
    assert_eq!(update_from_text(&cluster, &remainder_text).unwrap()["updated_count"], 1);
    api.change_offer(&offer, "edit", json!({ "lot_size": 2 })).expect_success();
    api.change_offer(&offer, "cancel", json!({})).expect_success();
    assert_eq!(update_from_text(&cluster, &total_text).unwrap()["added_count"], 0);
}

#[test]
fn exported_remainder_is_not_posted_after_its_offer_has_closed_with_another_total() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let offer = post_box(&api, 100);
    api.change_offer(&offer, "fill", json!({ "quantity": 30 })).expect_success();
    let text_without_ids = export_text(&cluster);
    api.post_offer(json!({ "member_id": 2, "client_reference": "box" }));
    let text_with_ids = export_text(&cluster);
    api.change_offer(&offer, "edit", json!({ "quantity": 80 })).expect_success();
    api.change_offer(&offer, "cancel", json!({})).expect_success();
    assert_eq!(update_from_text(&cluster, &text_with_ids).unwrap()["added_count"], 0);
    let message = update_from_text(&cluster, &text_without_ids).unwrap_err();
    assert!(message.contains("row 2, column filled_quantity"), "{message}");
    assert!(list_open_offers(&api).is_empty());
}

#[test]
fn update_does_not_clear_a_term_for_which_the_file_has_no_column() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let offer = api.post_offer(json!({ "member_id": 1, "client_reference": "box", "lot_size": 5 }));
    let message = import_boxes(&cluster, &[(parse_u64(&offer["offer_id"]), 50)], "--update").unwrap_err();
    assert!(message.contains("row 2, column lot_size: the file lacks this column"), "{message}");
    assert_eq!(list_open_offers(&api), [offer]);
}

#[test]
fn new_row_with_earlier_terms_of_a_corrected_sibling_is_posted_once() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    import_boxes(&cluster, &[(1, 100)], "").unwrap();
    let offer_id = parse_u64(&list_open_offers(&api)[0]["offer_id"]);
    // A post wrote the quantity 100, and an edit writes 7.
    let files = [
        &[(offer_id, 7)][..],
        &[(offer_id, 7), (1, 100)],
        &[(offer_id, 8), (1, 100)],
        &[(offer_id, 8), (1, 100), (2, 7), (3, 8)],
    ];
    for rows in files.into_iter().flat_map(|rows| [rows; 2]) {
        import_boxes(&cluster, rows, "--update").unwrap();
        assert_eq!(list_open_quantities(&api), Vec::from_iter(rows.iter().map(|row| row.1)));
    }
}

/// The row for which [`post_as_release_0_2_0`] stands.
fn format_released_row(offer_id: u64) -> String {
    format!("a,1,0,5,1,3,4,{offer_id}\na,1,0,5,2,3,4,{offer_id}\n")
}

/// Sends the post of that release's import. `id_suffix` numbers identical rows from the second on.
fn post_as_release_0_2_0(api: &Api, id_suffix: &str) -> Reply {
    let wants = [1, 2].map(|good| json!({ "good": good, "limit_give": 3, "limit_receive": 4 }));
    let body = json!({
        "request_id": format!("csv-52e1862147f0cbc88c58{id_suffix}"), "client_reference": "a",
        "member_id": 1, "give_good": 0, "quantity": 5, "wants": wants,
    });
    api.post("/v1/offers", body)
}

fn import_released_rows(cluster: &LocalCluster, row_count: u64) -> Value {
    let header = "offer_ref,member_id,give_good,quantity,want_good,limit_give,limit_receive,offer_id";
    let rows = String::from_iter((1..=row_count).map(format_released_row));
    update_from_text(cluster, &format!("{header}\n{rows}")).unwrap()
}

fn edit_and_cancel_offer(api: &Api, offer: &Value) {
    api.change_offer(offer, "edit", json!({ "quantity": 6 })).expect_success();
    api.change_offer(offer, "cancel", json!({})).expect_success();
}

#[test]
fn row_that_release_0_2_0_imported_is_not_posted_again_after_an_edit_and_a_cancel() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    edit_and_cancel_offer(&api, &post_as_release_0_2_0(&api, "").expect_success()["offer"]);
    let revision = api.get_revision();
    assert_eq!(import_released_rows(&cluster, 1)["added_count"], 0);
    assert_eq!(api.get_revision(), revision);
    let report = import_rows(&cluster, "a,1,0,5,1,3,4\na,1,0,5,2,3,4\nb,1,0,9,1,3,4\n", "").unwrap();
    assert_eq!([&report["offer_count"], &report["added_count"]], [2, 1]);
    // The new row takes one revision for its post and one for the id of its terms.
    assert_eq!((list_open_quantities(&api), api.get_revision()), (vec![9], revision + 2));
}

#[test]
fn second_of_two_identical_rows_that_release_0_2_0_imported_is_not_posted_again() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    // The first row equals an offer that no import has posted, so its id stays unused.
    post_as_release_0_2_0(&api, "-unrelated").expect_success();
    edit_and_cancel_offer(&api, &post_as_release_0_2_0(&api, "-2").expect_success()["offer"]);
    assert_eq!(import_released_rows(&cluster, 2)["added_count"], 0);
    assert_eq!(import_released_rows(&cluster, 3)["added_count"], 1);
}

#[test]
fn release_0_2_0_does_not_post_an_imported_row_again_after_an_edit_and_a_cancel() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    assert_eq!(import_released_rows(&cluster, 2)["added_count"], 2);
    list_open_offers(&api).iter().for_each(|offer| edit_and_cancel_offer(&api, offer));
    for id_suffix in ["", "-2"] {
        assert_eq!(post_as_release_0_2_0(&api, id_suffix).body["reason"], "ID_CONFLICT");
    }
    // No offer counts twice, under the id of its post and under that of its terms.
    assert_eq!(import_released_rows(&cluster, 3)["added_count"], 1);
}

#[test]
fn edit_to_the_first_terms_of_a_sibling_is_not_posted_after_its_offer_has_closed() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    import_boxes(&cluster, &[(1, 10)], "").unwrap();
    let first_id = parse_u64(&list_open_offers(&api)[0]["offer_id"]);
    let second = post_box(&api, 20);
    let rows = [(first_id, 30), (parse_u64(&second["offer_id"]), 10)];
    assert_eq!(import_boxes(&cluster, &rows, "--update").unwrap()["updated_count"], 2);
    edit_and_cancel_offer(&api, &second);
    assert_eq!(import_boxes(&cluster, &rows, "--update").unwrap()["added_count"], 0);
}

/// Compares rows with one reference and these quantities with the cluster.
async fn prepare_import(cluster: &LocalCluster, subject: &str, quantities: &[u64]) -> (Import, Client) {
    let header = "offer_ref,member_id,give_good,quantity,want_good,limit_give,limit_receive,offer_id\n";
    let token = cluster.create_token(Role::Trader, subject, None).unwrap();
    let options = ClientOptions::new(cluster.get_access().unwrap().endpoints, token, None);
    let client = Client::connect(options).await.unwrap();
    let rows = (1..).zip(quantities).map(|(id, quantity)| format!("a,1,2,{quantity},3,1,1,{id}\n"));
    let text = header.to_owned() + &String::from_iter(rows);
    let file = OfferFile::read(text.as_bytes(), Default::default()).unwrap();
    (Import::prepare(file, &client, false).await.unwrap(), client)
}

fn list_sorted_quantities(cluster: &LocalCluster) -> Vec<u64> {
    let page = Api::for_gateway(cluster, 0).get("/v1/members/1/offers?page_size=10000").expect_success();
    let offers = page["offers"].as_array().unwrap();
    let mut quantities = Vec::from_iter(offers.iter().map(|offer| parse_u64(&offer["quantity"])));
    quantities.sort_unstable();
    quantities
}

#[tokio::test]
async fn offers_of_one_reference_share_their_round_trips() {
    let (cluster, quantities) = (start_cluster(), Vec::from_iter(1..=1_001));
    // The second import reads the posts of the first.
    for row_count in [1_000, 1_001] {
        let (import, client) = prepare_import(&cluster, "shop", &quantities[..row_count]).await;
        import.write_offers(&client, drop).await.unwrap();
        assert_eq!(list_sorted_quantities(&cluster), quantities[..row_count]);
        let message_count = client.statistics().write_message_count.load(Relaxed);
        assert!(message_count < 1_000, "message_count is {message_count}");
    }
}

#[tokio::test]
async fn import_of_one_reference_that_resumes_after_another_has_finished_posts_no_offer_twice() {
    let (cluster, quantities) = (start_cluster(), Vec::from_iter(1..=200));
    let (import, client) = prepare_import(&cluster, "shop", &quantities).await;
    let mut paused_import = Box::pin(import.write_offers(&client, drop));
    while list_sorted_quantities(&cluster).len() < 5 {
        assert!(futures::poll!(&mut paused_import).is_pending());
        tokio::task::yield_now().await;
    }
    let reversed = Vec::from_iter(quantities.iter().copied().rev());
    assert_eq!(
        import_concurrently(&cluster, &[("shop", &reversed), ("operator", &quantities)]).await,
        [""; 0]
    );
    assert_eq!(paused_import.await.unwrap().offer_count, 200);
    assert_eq!(list_sorted_quantities(&cluster), quantities);
}

/// Each import has a subject and the quantities of its rows, which share one reference. All compare their files with the
/// cluster before any writes. Returns the messages of those that fail.
async fn import_concurrently(cluster: &LocalCluster, files: &[(&str, &[u64])]) -> Vec<String> {
    let mut imports = Vec::new();
    for (subject, quantities) in files {
        let (import, client) = prepare_import(cluster, subject, quantities).await;
        imports.push(async move { import.write_offers(&client, drop).await });
    }
    let results = futures::future::join_all(imports).await;
    results.into_iter().filter_map(|result| Some(result.err()?.to_string())).collect()
}

#[tokio::test]
async fn concurrent_imports_post_an_offer_once_whatever_their_subjects_are() {
    let cluster = start_cluster();
    let errors = import_concurrently(&cluster, &[("shop", &[9]), ("shop", &[9]), ("operator", &[9])]).await;
    assert_eq!((list_open_quantities(&Api::for_gateway(&cluster, 0)), errors), (vec![9], vec![]));
}

#[tokio::test]
async fn one_of_concurrent_imports_with_different_terms_posts_and_the_others_fail() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    // From the second round on, the reference has closed offers.
    for first in [10, 20, 30] {
        let files = [("shop", &[first][..]), ("shop", &[first + 1]), ("operator", &[first + 2])];
        let errors = import_concurrently(&cluster, &files).await;
        let offers = list_open_offers(&api);
        assert_eq!((offers.len(), errors.len()), (1, 2), "{errors:?}");
        let expected = format!("a concurrent import has posted offer {}", parse_u64(&offers[0]["offer_id"]));
        assert!(
            errors.iter().all(|error| error.contains("row 2") && error.contains(&expected)),
            "{errors:?}"
        );
        api.change_offer(&offers[0], "cancel", json!({})).expect_success();
    }
}

#[tokio::test]
async fn concurrent_imports_post_each_offer_of_a_shared_reference_once() {
    let cluster = start_cluster();
    let errors = import_concurrently(&cluster, &[("shop", &[5, 5, 6, 7]), ("operator", &[7, 6, 5, 5])]).await;
    let mut quantities = list_open_quantities(&Api::for_gateway(&cluster, 0));
    quantities.sort_unstable();
    assert_eq!((quantities, errors), (vec![5, 5, 6, 7], vec![]));
}

/// Like [`import_boxes`] with `--update`, through the library. Returns `added_count`.
async fn update_boxes(cluster: &LocalCluster, rows: &[(u64, u64)]) -> u64 {
    let header = "offer_ref,member_id,give_good,quantity,want_good,limit_give,limit_receive,offer_id\n";
    let rows = rows.iter().map(|(offer_id, quantity)| format!("box,1,1,{quantity},2,1,1,{offer_id}\n"));
    let (text, access) = (header.to_owned() + &String::from_iter(rows), cluster.get_access().unwrap());
    let client = Client::connect(ClientOptions::new(access.endpoints, access.token, None)).await.unwrap();
    let file = OfferFile::read(text.as_bytes(), Default::default()).unwrap();
    let import = Import::prepare(file, &client, true).await.unwrap();
    import.write_offers(&client, drop).await.unwrap().added_count
}

#[tokio::test]
async fn edit_to_the_terms_of_a_new_sibling_is_not_posted_after_its_offer_has_closed() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let offer = post_box(&api, 10);
    let rows = [(parse_u64(&offer["offer_id"]), 20), (2, 20)];
    assert_eq!(update_boxes(&cluster, &rows).await, 1);
    edit_and_cancel_offer(&api, &offer);
    assert_eq!(update_boxes(&cluster, &rows).await, 0);
}

#[tokio::test]
async fn offer_that_was_corrected_back_to_its_first_terms_counts_for_one_row() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    update_boxes(&cluster, &[(1, 10)]).await;
    let offer = list_open_offers(&api).remove(0);
    let offer_id = parse_u64(&offer["offer_id"]);
    for quantity in [20, 10] {
        update_boxes(&cluster, &[(offer_id, quantity)]).await;
    }
    edit_and_cancel_offer(&api, &offer);
    assert_eq!(update_boxes(&cluster, &[(offer_id, 10), (2, 10)]).await, 1, "the new row was skipped");
}

#[test]
fn edit_to_the_terms_of_omitted_rows_is_not_posted_after_its_offer_has_closed() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    // These posts reserve the first five ids of the terms with quantity 20.
    import_boxes(&cluster, &[1, 2, 3, 4, 5].map(|offer_id| (offer_id, 20)), "").unwrap();
    let mut rows =
        Vec::from_iter(list_open_offers(&api).iter().map(|offer| (parse_u64(&offer["offer_id"]), 30)));
    let offers = [10, 11].map(|quantity| post_box(&api, quantity));
    rows.extend(offers.iter().map(|offer| (parse_u64(&offer["offer_id"]), 20)));
    assert_eq!(import_boxes(&cluster, &rows, "--update").unwrap()["updated_count"], 7);
    offers.iter().for_each(|offer| edit_and_cancel_offer(&api, offer));
    assert_eq!(import_boxes(&cluster, &rows, "--update").unwrap()["added_count"], 0);
    rows.push((1, 20));
    assert_eq!(import_boxes(&cluster, &rows, "--update").unwrap()["added_count"], 1);
}

#[test]
#[should_panic(expected = "the row was posted again")]
fn known_issue_release_0_2_0_posts_a_row_of_an_interrupted_import_again_after_an_edit_and_a_cancel() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    // The current import sends this post, and is interrupted before it reserves the id of the terms.
    let wants = [1, 2].map(|good| json!({ "good": good, "limit_give": 3, "limit_receive": 4 }));
    let body = json!({
        "request_id": "folkring-shared:a96faf705af16834e6c6-1", "client_reference": "a",
        "member_id": 1, "give_good": 0, "quantity": 5, "wants": wants,
    });
    edit_and_cancel_offer(&api, &api.post("/v1/offers", body).expect_success()["offer"]);
    post_as_release_0_2_0(&api, "");
    assert!(list_open_offers(&api).is_empty(), "the row was posted again");
}

#[test]
fn offer_of_release_0_2_0_that_was_corrected_back_to_its_first_terms_counts_for_one_row() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let offer = post_as_release_0_2_0(&api, "").expect_success()["offer"].clone();
    api.change_offer(&offer, "edit", json!({ "quantity": 9 })).expect_success();
    let header = "offer_ref,member_id,give_good,quantity,want_good,limit_give,limit_receive,offer_id";
    let text = format!("{header}\n{}", format_released_row(parse_u64(&offer["offer_id"])));
    assert_eq!(update_from_text(&cluster, &text).unwrap()["updated_count"], 1);
    edit_and_cancel_offer(&api, &offer);
    assert_eq!(import_released_rows(&cluster, 2)["added_count"], 1, "the new row was skipped");
}

#[test]
fn edit_is_not_posted_again_although_the_edit_of_a_sibling_left_a_lower_id_unused() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let offers = ["", "-2", "-unrelated"]
        .map(|suffix| post_as_release_0_2_0(&api, suffix).expect_success()["offer"].clone());
    for offer in [&offers[0], &offers[2]] {
        api.change_offer(offer, "edit", json!({ "quantity": 9 })).expect_success();
    }
    // The first offer has id 1 already, so id 3 stays unused, and the last offer takes id 4.
    let header = "offer_ref,member_id,give_good,quantity,want_good,limit_give,limit_receive,offer_id";
    let rows = offers.iter().map(|offer| format_released_row(parse_u64(&offer["offer_id"])));
    let text = format!("{header}\n{}", String::from_iter(rows));
    assert_eq!(update_from_text(&cluster, &text).unwrap()["updated_count"], 2);
    offers.iter().for_each(|offer| edit_and_cancel_offer(&api, offer));
    assert_eq!(update_from_text(&cluster, &text).unwrap()["added_count"], 0);
}
