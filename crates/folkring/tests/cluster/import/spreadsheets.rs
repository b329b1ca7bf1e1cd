//! Files whose references a spreadsheet has changed.

use super::*;

#[test]
fn changed_reference_is_an_error_for_open_and_closed_offers_with_and_without_a_key() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let changes = [
        ("4", "4.0"),
        ("00417", "417"),
        ("1000000000000000", "1E+15"),
        ("1234567890123456789", "1234567890123450000"),
        ("MAR1", "1-Mar"),
        ("2030-01-31", "1/31/2030"),
        ("café", "cafÃ©"),
        ("-a", "#NAME?"),
        ("box", "Box"),
    ];
    for (index, (reference, saved_reference)) in changes.into_iter().enumerate() {
        match index % 2 {
            0 => drop(import_rows(&cluster, &format!("{reference},1,1,100,2,1,1\n"), "").unwrap()),
            _ => drop(api.post_offer(json!({ "member_id": 1, "client_reference": reference }))),
        }
        let offer = list_open_offers(&api).remove(0);
        // The price has changed too.
        let rows = format!("new,2,1,5,2,1,1\n{saved_reference},1,1,100,2,1,7\n");
        for _ in 0..2 {
            let revision = api.get_revision();
            for option in ["", "--sync"] {
                let message = import_rows(&cluster, &rows, option).unwrap_err();
                assert!(
                    message.contains("row 3, column offer_ref") && message.contains("as text"),
                    "{message}"
                );
            }
            assert_eq!(api.get_revision(), revision);
            cancel_offer(&api, &offer);
        }
    }
}

#[test]
fn similar_references_are_two_offers_if_the_file_has_both_or_states_that() {
    let cluster = start_cluster();
    import_rows(&cluster, "1.1,1,1,5,2,1,1\n2.1,1,1,5,2,1,1\n", "").unwrap();
    assert_eq!(import_rows(&cluster, "1.1,1,1,5,2,1,1\n1.10,1,1,6,2,1,1\n", "").unwrap()["added_count"], 1);
    let rows = "2.10,1,1,5,2,1,1\n2.100,1,1,5,2,1,1\n";
    assert!(import_rows(&cluster, rows, "").unwrap_err().contains("--exact-references"));
    assert_eq!(import_rows(&cluster, rows, "--exact-references").unwrap()["added_count"], 2);
}
