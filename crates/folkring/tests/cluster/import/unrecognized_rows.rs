//! Rows that may belong to an offer which the import cannot match them with. See `journal/import-on-keys.md`.

use super::*;

/// The import refuses `text` with `expected_cause` and writes nothing, and posts its row with `--exact-references`.
fn assert_row_is_ambiguous(cluster: &LocalCluster, text: &str, expected_cause: &str) {
    let expected = export_text(cluster, "");
    let error = format!("{:?}", import_text(cluster, text, "").unwrap_err());
    assert!(error.contains(expected_cause), "{error}");
    assert_eq!(export_text(cluster, ""), expected);
    assert_eq!(import_text(cluster, text, "--exact-references").unwrap()["added_count"], 1);
    assert_eq!(import_text(cluster, text, "").unwrap()["added_count"], 0);
}

#[test]
fn value_that_a_spreadsheet_computed_from_a_reference_is_not_a_new_reference() {
    let cluster = start_cluster();
    for (member_id, reference, value) in [(1, "1 1/2", "1.5"), (2, "+1-555-100", "-654"), (3, "=B1", "x")] {
        let format_file = |reference| format!("{HEADER}\n{reference},{member_id},1,5,2,1,1\n");
        assert_eq!(import_text(&cluster, &format_file(reference), "").unwrap()["added_count"], 1);
        assert_row_is_ambiguous(&cluster, &format_file(value), "a spreadsheet has computed");
    }
}

/// A spreadsheet keeps 15 digits, and one trailing zero proves nothing without the cluster's offers.
#[test]
fn only_long_member_id_that_was_rounded_is_not_a_new_member() {
    let cluster = start_cluster();
    let format_file = |member_id: u64| format!("{HEADER}\nbox,{member_id},1,5,2,1,1\n");
    for (exact_id, rounded_id) in
        [(1234567890123459, 1234567890123450), (223456789012344500, 223456789012345000)]
    {
        assert_eq!(import_text(&cluster, &format_file(exact_id), "").unwrap()["added_count"], 1);
        assert_row_is_ambiguous(&cluster, &format_file(rounded_id), &format!("may be {exact_id}"));
    }
    assert_eq!(import_text(&cluster, &format_file(1234567890123470), "").unwrap()["added_count"], 1);
}

#[test]
fn row_with_the_id_of_an_unkeyed_offer_is_not_posted_after_the_retention() {
    let cluster =
        start_custom_cluster(3, &["fill_retention_ms=2000", "revision_retention_ms=4000", "max_pin_ms=4000"]);
    let api = Api::for_gateway(&cluster, 0);
    let offer = post_box(&api, 5);
    let text = format!("{HEADER},offer_id\nbox,1,1,5,2,1,1,{}\n", parse_u64(&offer["offer_id"]));
    cancel_offer(&api, &offer);
    wait_for_removal(&api, &offer);
    assert_row_is_ambiguous(&cluster, &text, "before fill_retention_ms removed it");
}
