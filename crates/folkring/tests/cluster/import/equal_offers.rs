//! Open bugs of `import` among offers of one member that have or had the same reference and terms.

use serde_json::{Value, json};

use super::{edit_and_cancel_offer, import_boxes, list_open_offers, post_box, update_from_text};
use crate::api::{Api, parse_u64};
use crate::support::start_cluster;

fn get_offer_id(offer: &Value) -> u64 {
    parse_u64(&offer["offer_id"])
}

#[test]
#[should_panic(expected = "the cancelled offer was posted again")]
fn known_issue_edit_id_beyond_the_numbers_of_former_siblings_is_not_found() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    import_boxes(&cluster, &[(1, 20)], "").unwrap();
    let offers =
        [list_open_offers(&api).remove(0), post_box(&api, 10), post_box(&api, 20), post_box(&api, 20)];
    let import_quantities = |quantities: [u64; 4]| {
        let rows = Vec::from_iter(offers.iter().map(get_offer_id).zip(quantities));
        import_boxes(&cluster, &rows, "--update").unwrap()
    };
    import_quantities([20; 4]);
    edit_and_cancel_offer(&api, &offers[1]);
    assert_eq!(import_quantities([20, 20, 30, 30])["added_count"], 0, "the cancelled offer was posted again");
}

#[test]
#[should_panic(expected = "the new row was skipped")]
fn known_issue_offer_that_was_corrected_twice_to_the_same_terms_counts_for_two_rows() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let offers = [10; 3].map(|quantity| post_box(&api, quantity));
    let mut rows = Vec::from_iter(offers.iter().map(|offer| (get_offer_id(offer), 20)));
    import_boxes(&cluster, &rows, "--update").unwrap();
    api.change_offer(&offers[1], "edit", json!({ "quantity": 30 })).expect_success();
    import_boxes(&cluster, &rows, "--update").unwrap();
    edit_and_cancel_offer(&api, &offers[1]);
    rows.push((1, 20));
    assert_eq!(
        import_boxes(&cluster, &rows, "--update").unwrap()["added_count"],
        1,
        "the new row was skipped"
    );
}

#[test]
#[should_panic(expected = "the new row was skipped")]
fn known_issue_offer_counts_for_two_rows_after_its_wants_are_reordered() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let import_offers = |rows: &[(u64, u64)], goods: [u32; 2]| {
        let mut text =
            "offer_ref,member_id,give_good,quantity,want_good,limit_give,limit_receive,offer_id\n".to_owned();
        for (offer_id, quantity) in rows {
            text.extend(goods.map(|good| format!("box,1,1,{quantity},{good},1,1,{offer_id}\n")));
        }
        update_from_text(&cluster, &text).unwrap()
    };
    import_offers(&[(1, 10)], [2, 3]);
    let offer = list_open_offers(&api).remove(0);
    for quantity in [20, 10] {
        import_offers(&[(get_offer_id(&offer), quantity)], [2, 3]);
    }
    edit_and_cancel_offer(&api, &offer);
    let report = import_offers(&[(get_offer_id(&offer), 10), (2, 10)], [3, 2]);
    assert_eq!(report["added_count"], 1, "the new row was skipped");
}
