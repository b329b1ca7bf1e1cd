//! Rows that the import does not match with their offers. See `journal/import-on-keys.md`.

use super::*;

/// The import may refuse `text` or skip its row.
fn assert_import_posts_nothing(cluster: &LocalCluster, text: &str, cause: &str) {
    let expected = export_text(cluster, "");
    let result = import_text(cluster, text, "");
    if result.as_ref().is_ok_and(|report| report["added_count"] == 1) {
        assert_eq!(export_text(cluster, "").lines().count(), expected.lines().count() + 1);
        panic!("the import posted a new offer for {cause}");
    }
    assert_eq!(export_text(cluster, ""), expected, "{result:?}");
}

#[test]
#[should_panic(expected = "the import posted a new offer for the decimal spelling of a fraction")]
fn known_issue_fraction_that_became_a_decimal_is_not_a_new_reference() {
    let (cluster, text) = (start_cluster(), format!("{HEADER}\n1 1/2,1,1,5,2,1,1\n"));
    assert_eq!(import_text(&cluster, &text, "").unwrap()["added_count"], 1);
    assert_import_posts_nothing(
        &cluster,
        &text.replace("1 1/2", "1.5"),
        "the decimal spelling of a fraction",
    );
}

/// A spreadsheet keeps 15 digits, and the one trailing zero is too few for the check of rounded ids.
#[test]
#[should_panic(expected = "the import posted a new offer for a rounded member_id")]
fn known_issue_only_long_member_id_that_was_rounded_is_not_a_new_member() {
    let (cluster, text) = (start_cluster(), format!("{HEADER}\nbox,1234567890123453,1,5,2,1,1\n"));
    assert_eq!(import_text(&cluster, &text, "").unwrap()["added_count"], 1);
    let rounded_text = text.replace("1234567890123453", "1234567890123450");
    assert_import_posts_nothing(&cluster, &rounded_text, "a rounded member_id");
}

#[test]
#[should_panic(expected = "the import posted a new offer for the exported row of a removed offer")]
fn known_issue_exported_row_of_an_unkeyed_offer_is_not_posted_after_the_retention() {
    let cluster =
        start_custom_cluster(3, &["fill_retention_ms=2000", "revision_retention_ms=4000", "max_pin_ms=4000"]);
    let api = Api::for_gateway(&cluster, 0);
    let offer = post_box(&api, 5);
    let text = export_text(&cluster, "");
    assert_eq!(text.lines().count(), 2, "{text}");
    cancel_offer(&api, &offer);
    wait_for_removal(&api, &offer);
    assert_import_posts_nothing(&cluster, &text, "the exported row of a removed offer");
}
