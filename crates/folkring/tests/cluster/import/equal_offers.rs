//! Imports among offers of one member that have or had the same reference and terms.

use serde_json::{Value, json};

use super::{
    edit_and_cancel_offer, import_boxes, import_released_rows, list_open_offers, list_open_quantities,
    post_as_release_0_2_0, post_box, update_from_text,
};
use crate::api::{Api, parse_u64};
use crate::support::start_cluster;

fn get_offer_id(offer: &Value) -> u64 {
    parse_u64(&offer["offer_id"])
}

#[test]
fn edit_id_beyond_the_numbers_of_former_siblings_is_found() {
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
fn offer_that_was_corrected_twice_to_the_same_terms_counts_for_one_row() {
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
fn offer_counts_for_one_row_after_its_wants_are_reordered() {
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

#[test]
fn closed_offer_stands_for_the_last_terms_that_an_import_gave_it() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let offer = post_box(&api, 5);
    for quantity in [10, 20, 10] {
        import_boxes(&cluster, &[(get_offer_id(&offer), quantity)], "--update").unwrap();
    }
    edit_and_cancel_offer(&api, &offer);
    import_boxes(&cluster, &[(1, 20), (2, 10)], "").unwrap();
    assert_eq!(list_open_quantities(&api), [20]);
}

#[test]
fn row_is_not_posted_again_after_its_offer_has_closed_with_the_terms_of_a_sibling() {
    let (cluster, rows) = (start_cluster(), [(1, 6), (2, 20)]);
    let api = Api::for_gateway(&cluster, 0);
    import_boxes(&cluster, &rows[..1], "").unwrap();
    import_boxes(&cluster, &rows, "").unwrap();
    list_open_offers(&api).iter().for_each(|offer| edit_and_cancel_offer(&api, offer));
    assert_eq!(import_boxes(&cluster, &rows, "").unwrap()["added_count"], 0);
}

#[test]
fn row_corrects_the_offer_that_it_names_although_a_new_row_has_its_old_terms() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let rows = [(get_offer_id(&post_box(&api, 10)), 20), (1, 10)];
    assert!(import_boxes(&cluster, &rows, "").unwrap_err().contains("quantity 10 -> 20"));
    import_boxes(&cluster, &rows, "--update").unwrap();
    assert_eq!(list_open_quantities(&api), [20, 10]);
}

#[test]
fn new_row_is_posted_although_the_offer_of_another_row_has_closed_with_its_terms() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    import_boxes(&cluster, &[(1, 10)], "").unwrap();
    let offer = list_open_offers(&api).remove(0);
    edit_and_cancel_offer(&api, &offer);
    import_boxes(&cluster, &[(get_offer_id(&offer), 10), (1, 6)], "").unwrap();
    assert_eq!(list_open_quantities(&api), [6]);
}

#[test]
fn search_passes_the_largest_gaps_that_interrupted_edits_can_leave() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    for id_suffix in ["", "-3", "-7", "-15"] {
        edit_and_cancel_offer(&api, &post_as_release_0_2_0(&api, id_suffix).expect_success()["offer"]);
    }
    assert_eq!(import_released_rows(&cluster, 5)["added_count"], 1);
}

#[test]
fn requests_for_equal_offers_that_were_corrected_away_and_back_grow_linearly() {
    const OFFER_COUNT: u64 = 60;
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    import_boxes(&cluster, &Vec::from_iter((1..=OFFER_COUNT).map(|number| (number, 10))), "").unwrap();
    let offers = list_open_offers(&api);
    for (quantity, new_row) in [(20, None), (10, None), (10, Some((1, 10)))] {
        let rows = Vec::from_iter(offers.iter().map(|offer| (get_offer_id(offer), quantity)).chain(new_row));
        import_boxes(&cluster, &rows, "--update").unwrap();
        assert_eq!(list_open_quantities(&api), vec![quantity; rows.len()]);
    }
    let count_writes = |gateway_index| -> u64 {
        let metrics = Api::for_gateway(&cluster, gateway_index).get("/metrics").expect_success();
        let lines =
            metrics.as_str().unwrap().lines().filter(|line| line.starts_with("folkring_writes_total{"));
        lines.map(|line| line.rsplit_once(' ').unwrap().1.parse::<u64>().unwrap()).sum()
    };
    let write_count: u64 = (0..cluster.get_access().unwrap().endpoints.len()).map(count_writes).sum();
    assert!((3 * OFFER_COUNT..25 * OFFER_COUNT).contains(&write_count), "write_count is {write_count}");
}
