//! `import --sync`.

use super::*;

/// The key and the remainder of each open offer of member 1, by key.
fn list_remainders(api: &Api) -> Vec<String> {
    let format_offer = |offer: &Value| {
        let remainder = parse_u64(&offer["quantity"]) - parse_u64(&offer["filled_quantity"]);
        format!("{} {remainder}", offer["offer_key"].as_str().unwrap_or("-"))
    };
    let mut remainders = Vec::from_iter(list_open_offers(api).iter().map(format_offer));
    remainders.sort();
    remainders
}

fn format_rows(rows: &[(&str, u64)]) -> String {
    rows.iter().map(|(reference, quantity)| format!("{reference},1,1,{quantity},2,1,1\n")).collect()
}

fn list_counts<const N: usize>(result: &Value, names: [&str; N]) -> [u64; N] {
    names.map(|name| result[format!("{name}_count")].as_u64().unwrap())
}

#[test]
fn sync_restocks_cancels_and_reopens_but_keeps_what_the_owner_cancelled() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let first_rows = format_rows(&["same", "partial", "filled", "cancelled", "removed"].map(|key| (key, 10)));
    import_rows(&cluster, &format!("{first_rows}other,2,1,10,2,1,1\n"), "--sync").unwrap();
    api.post_offer(json!({ "member_id": 1, "quantity": 7 }));
    fill_offer(&api, &get_keyed_offer(&api, "partial"), 4);
    fill_offer(&api, &get_keyed_offer(&api, "filled"), 10);
    cancel_offer(&api, &get_keyed_offer(&api, "cancelled"));

    let rows = format_rows(&[("same", 10), ("partial", 10), ("filled", 10), ("cancelled", 11), ("new", 1)]);
    let revision = api.get_revision();
    let plan = import_rows(&cluster, &rows, "--sync --dry-run").unwrap();
    let names = ["offer", "unchanged", "changed", "reopened", "closed", "absent", "cancelled"];
    assert_eq!((list_counts(&plan, names), api.get_revision()), ([5, 1, 1, 1, 1, 1, 1], revision));
    let difference = json!({ "field": "quantity", "old_value": "6", "new_value": "10" });
    assert_eq!(plan["changes"][0]["differences"], json!([difference]));
    assert_eq!(plan["cancelled_offers"][0]["offer_ref"], "removed");
    for expected_counts in [[5, 2, 1, 1, 1], [5, 0, 0, 1, 0]] {
        let report = import_rows(&cluster, &rows, "--sync").unwrap();
        assert_eq!(
            list_counts(&report, ["offer", "added", "updated", "closed", "cancelled"]),
            expected_counts
        );
        let closed = &report["closed_offers"][0];
        assert_eq!((&closed["row_number"], &closed["status"]), (&json!(5), &json!("CANCELLED")));
        assert_eq!(list_remainders(&api), ["- 7", "filled 10", "new 1", "partial 10", "same 10"]);
    }
    assert_eq!(api.get("/v1/members/2/offers/other").expect_success()["offer"]["status"], "OPEN");

    import_rows(&cluster, &format_rows(&[("removed", 3), ("same", 0), ("unknown", 0)]), "--sync").unwrap();
    assert_eq!(list_remainders(&api), ["- 7", "removed 3"]);
    let report = import_rows(&cluster, &format_rows(&[("same", 2)]), "--update").unwrap();
    assert_eq!(list_counts(&report, ["added", "closed"]), [0, 1]);
    let message = import_rows(&cluster, &format_rows(&[("same", 0)]), "--update").unwrap_err();
    assert!(message.contains("row 2, column quantity: 0 is valid only with --sync"), "{message}");
}

#[test]
fn sync_adopts_offers_without_keys_and_replaces_one_that_gives_another_good() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let references = ["good", "empty", "filled", "cancelled", "partial"];
    let offers =
        references.map(|reference| api.post_offer(json!({ "member_id": 1, "client_reference": reference })));
    fill_offer(&api, &offers[2], 100);
    cancel_offer(&api, &offers[3]);
    fill_offer(&api, &offers[4], 30);
    let rows =
        format_rows(&[("empty", 0), ("filled", 5), ("cancelled", 5), ("partial", 5)]) + "good,1,9,5,2,1,1\n";
    import_rows(&cluster, &rows, "--sync").unwrap();
    assert_eq!(list_remainders(&api), ["filled 5", "good 5", "partial 5"]);
    assert_eq!(get_keyed_offer(&api, "partial")["offer_id"], offers[4]["offer_id"]);
    assert_eq!(get_keyed_offer(&api, "good")["give_good"], 9);
    import_rows(&cluster, &format_rows(&[("empty", 2), ("good", 3)]), "--sync").unwrap();
    assert_eq!(list_remainders(&api), ["empty 2", "good 3"]);
}

#[test]
fn sync_of_many_members_cancels_only_their_offers_and_does_not_reopen_an_expired_row() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let format_members = |prefix, member_count| {
        let rows = (1..=member_count).map(|member_id| format!("{prefix}{member_id},{member_id},1,5,2,1,1\n"));
        String::from_iter(rows) + "expired,1,1,5,2,1,1,2020-01-01\n"
    };
    import_rows(&cluster, &format_members("old", 400), "").unwrap();
    wait_until(|| get_keyed_offer(&api, "expired")["status"] == "EXPIRED");
    let report = import_rows(&cluster, &format_members("new", 300), "--sync").unwrap();
    assert_eq!(list_counts(&report, ["added", "cancelled", "closed"]), [300, 300, 1]);
    let text = export_text(&cluster, "");
    assert_eq!([text.matches("old").count(), text.matches("new").count()], [100, 300]);
}

#[test]
fn sync_does_not_restock_a_filled_offer_without_a_term_for_which_the_file_has_no_column() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    import_text(&cluster, &format!("{HEADER},minimum_fill\na,1,1,5,2,1,1,5\n"), "").unwrap();
    fill_offer(&api, &get_keyed_offer(&api, "a"), 5);
    let message = import_rows(&cluster, &format_rows(&[("a", 5)]), "--sync").unwrap_err();
    assert!(message.contains("column minimum_fill: the file lacks this column"), "{message}");
}

#[test]
fn keys_decide_after_the_retention_has_removed_their_offers() {
    let cluster = start_custom_cluster(3, &["fill_retention_ms=2000", "revision_retention_ms=1000"]);
    let api = Api::for_gateway(&cluster, 0);
    let rows = format_rows(&[("filled", 5), ("cancelled", 5)]);
    import_rows(&cluster, &rows, "").unwrap();
    fill_offer(&api, &get_keyed_offer(&api, "filled"), 5);
    let offer = get_keyed_offer(&api, "cancelled");
    cancel_offer(&api, &offer);
    wait_for_removal(&api, &offer);
    for (options, expected_counts) in [("--dry-run", [2, 0]), ("--dry-run --sync", [1, 1])] {
        let plan = import_rows(&cluster, &rows, options).unwrap();
        assert_eq!(list_counts(&plan, ["closed", "absent"]), expected_counts);
    }
    assert_eq!(import_rows(&cluster, &rows, "--update").unwrap()["closed_count"], 2);
    import_rows(&cluster, &rows, "--sync").unwrap();
    assert_eq!(list_remainders(&api), ["filled 5"]);
}

#[test]
fn sync_does_not_reopen_an_offer_that_its_owner_cancelled_after_the_last_fill() {
    let cluster = start_cluster();
    let (api, rows) = (Api::for_gateway(&cluster, 0), format_rows(&[("late", 10)]));
    import_rows(&cluster, &rows, "--sync").unwrap();
    let offer = get_keyed_offer(&api, "late");
    fill_offer(&api, &offer, 10);
    cancel_offer(&api, &offer);
    for options in ["--sync --dry-run", "--sync"] {
        let report = import_rows(&cluster, &rows, options).unwrap();
        assert_eq!(report["closed_offers"][0]["status"], "FILLED", "{options}: {report}");
    }
    assert!(list_remainders(&api).is_empty());
}
