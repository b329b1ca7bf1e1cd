//! Imports among offers of one member that have or had the same reference and terms.

use folkring_client::{Client, ClientOptions};
use folkring_csv::{Import, OfferFile};
use serde_json::{Value, json};

use super::{
    edit_and_cancel_offer, export_text, format_released_row, import_boxes, import_released_rows,
    list_open_offers, list_open_quantities, post_as_release_0_2_0, post_box, update_from_text,
};
use crate::api::{Api, parse_u64};
use crate::support::start_cluster;

const HEADER: &str = "offer_ref,member_id,give_good,quantity,want_good,limit_give,limit_receive,offer_id";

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

#[tokio::test]
async fn paused_import_does_not_repeat_the_edits_of_a_concurrent_one() {
    let cluster = start_cluster();
    let (api, access) = (Api::for_gateway(&cluster, 0), cluster.get_access().unwrap());
    let client = Client::connect(ClientOptions::new(access.endpoints, access.token, None)).await.unwrap();
    let offers = [10; 5].map(|quantity| post_box(&api, quantity));
    // The last import finds used ids of its terms.
    for quantity in [20, 30, 20] {
        let rows = offers.iter().map(|offer| format!("box,1,1,{quantity},2,1,1,{}\n", get_offer_id(offer)));
        let text = format!("{HEADER}\n{}", String::from_iter(rows));
        let prepare_import = async || {
            let file = OfferFile::read(text.as_bytes(), Default::default()).unwrap();
            Import::prepare(file, &client, true).await.unwrap()
        };
        let paused_import = prepare_import().await;
        prepare_import().await.write_offers(&client, drop).await.unwrap();
        api.change_offer(&offers[3], "edit", json!({ "quantity": 7 })).expect_success();
        paused_import.write_offers(&client, drop).await.unwrap();
        assert_eq!(list_open_quantities(&api), [quantity, quantity, quantity, 7, quantity]);
    }
}

#[test]
fn row_is_not_posted_again_after_the_owner_gave_its_offer_the_terms_of_a_closed_sibling() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let first_text = format!("{HEADER},filled_quantity\nbox,1,1,6,2,1,1,1,3\n");
    let text = format!("{first_text}box,1,1,20,2,1,1,2,0\n");
    for text in [&first_text, &text] {
        update_from_text(&cluster, text).unwrap();
    }
    let offers = list_open_offers(&api);
    api.change_offer(&offers[1], "edit", json!({ "quantity": 6 })).expect_success();
    for offer in &offers {
        api.change_offer(offer, "cancel", json!({})).expect_success();
        assert_eq!(update_from_text(&cluster, &text).unwrap()["added_count"], 0);
    }
}

#[test]
fn new_row_is_posted_after_an_import_corrected_its_terms_to_those_of_a_closed_sibling() {
    let (cluster, rows) = (start_cluster(), [(1, 6), (2, 20)]);
    let api = Api::for_gateway(&cluster, 0);
    edit_and_cancel_offer(&api, &post_box(&api, 6));
    import_boxes(&cluster, &rows, "").unwrap();
    import_boxes(&cluster, &[(get_offer_id(&list_open_offers(&api)[0]), 6)], "--update").unwrap();
    import_boxes(&cluster, &rows, "").unwrap();
    assert_eq!(list_open_quantities(&api), [6, 20]);
}

#[test]
fn remainder_is_not_posted_after_its_offer_has_closed_with_the_terms_of_a_sibling() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let offers = [50, 100].map(|quantity| post_box(&api, quantity));
    api.change_offer(&offers[1], "fill", json!({ "quantity": 30 })).expect_success();
    let text = export_text(&cluster);
    for (offer, quantity) in offers.iter().zip([40, 50]) {
        api.change_offer(offer, "edit", json!({ "quantity": quantity })).expect_success();
        api.change_offer(offer, "cancel", json!({})).expect_success();
    }
    update_from_text(&cluster, &text).unwrap();
    assert_eq!(list_open_quantities(&api), [50]);
}

#[test]
fn row_corrects_its_offer_although_each_row_has_the_terms_of_some_open_offer() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let offers = [10, 10, 20].map(|quantity| post_box(&api, quantity));
    api.change_offer(&offers[1], "cancel", json!({})).expect_success();
    let rows = [(get_offer_id(&offers[0]), 20), (get_offer_id(&offers[1]), 10)];
    import_boxes(&cluster, &rows, "--update").unwrap();
    assert_eq!(list_open_quantities(&api), [20, 20]);
}

#[test]
fn row_corrects_its_offer_although_imported_siblings_are_no_longer_listed() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    // The first import posts a block, and the second a single offer.
    for row_count in [2, 3] {
        import_boxes(&cluster, &[(1, 10), (2, 10), (3, 10)][..row_count], "").unwrap();
    }
    let offers = list_open_offers(&api);
    for offer in &offers[1..] {
        // Another reference removes the offer from the comparison at once, as `fill_retention_ms` does later.
        api.change_offer(offer, "edit", json!({ "client_reference": "other" })).expect_success();
        api.change_offer(offer, "cancel", json!({})).expect_success();
    }
    import_boxes(&cluster, &Vec::from_iter(offers.iter().map(get_offer_id).zip([20, 10, 10])), "--update")
        .unwrap();
    assert_eq!(list_open_quantities(&api), [20]);
}

#[test]
fn dry_run_pairs_a_row_with_the_closed_offer_that_no_other_row_names() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let offers = [10; 2].map(|quantity| post_box(&api, quantity));
    offers.iter().for_each(|offer| edit_and_cancel_offer(&api, offer));
    for offer in &offers {
        let plan = import_boxes(&cluster, &[(1, 6), (get_offer_id(offer), 30)], "--dry-run").unwrap();
        assert_eq!([&plan["closed_count"], &plan["absent_count"]], [1, 1]);
    }
}

/// An edit of release 0.2.0 leaves the numbers of `gap_length` identical rows unused if their offers have the terms. A post
/// stores the same id here. Returns the `added_count` of that row alone, after all offers have closed with other terms.
fn import_row_beyond_gap(gap_length: usize) -> Value {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let id_suffixes = (0..gap_length).map(|index| format!("-unrelated-{index}"));
    for id_suffix in id_suffixes.chain([format!("-{}", gap_length + 1)]) {
        edit_and_cancel_offer(&api, &post_as_release_0_2_0(&api, &id_suffix).expect_success()["offer"]);
    }
    import_released_rows(&cluster, 1)["added_count"].clone()
}

#[test]
fn write_of_release_0_2_0_is_found_beyond_the_numbers_of_former_siblings() {
    assert_eq!(import_row_beyond_gap(15), 0);
}

#[test]
#[should_panic(expected = "the row was posted again")]
fn known_issue_write_of_release_0_2_0_is_not_found_beyond_the_numbers_of_16_former_siblings() {
    assert_eq!(import_row_beyond_gap(16), 0, "the row was posted again");
}

/// Release 0.2.0 has edited an offer to the terms of a sibling's post, after `fill_count` fills. Returns the `added_count` of
/// both rows, after that offer has closed with other terms.
fn import_row_of_fallback_edit(fill_count: usize) -> Value {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let sibling = post_as_release_0_2_0(&api, "").expect_success()["offer"].clone();
    let offer = api.post_offer(
        json!({ "member_id": 1, "client_reference": "a", "give_good": 0, "quantity": 9, "wants": sibling["wants"] }),
    );
    for _ in 0..fill_count {
        api.change_offer(&offer, "fill", json!({ "quantity": 1 })).expect_success();
    }
    let request_id =
        format!("csv-52e1862147f0cbc88c58-v{}", parse_u64(&list_open_offers(&api)[1]["version"]));
    let body = json!({ "request_id": request_id, "member_id": 1, "quantity": 5 });
    api.post(&format!("/v1/offers/{}/edit", get_offer_id(&offer)), body).expect_success();
    edit_and_cancel_offer(&api, &offer);
    let rows = [&sibling, &offer].map(|offer| format_released_row(get_offer_id(offer))).concat();
    update_from_text(&cluster, &format!("{HEADER}\n{rows}")).unwrap()["added_count"].clone()
}

#[test]
fn fallback_edit_of_release_0_2_0_is_found() {
    assert_eq!(import_row_of_fallback_edit(0), 0);
}

#[test]
#[should_panic(expected = "the row was posted again")]
fn known_issue_fallback_edit_of_release_0_2_0_is_not_found_if_a_fill_preceded_it() {
    assert_eq!(import_row_of_fallback_edit(1), 0, "the row was posted again");
}

#[test]
#[should_panic(expected = "the new row was skipped")]
fn known_issue_release_0_2_0_skips_an_equal_row_after_an_offer_was_corrected_back() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    import_released_rows(&cluster, 1);
    api.change_offer(&list_open_offers(&api)[0], "edit", json!({ "quantity": 9 })).expect_success();
    assert_eq!(import_released_rows(&cluster, 1)["updated_count"], 1);
    post_as_release_0_2_0(&api, "-2");
    assert_eq!(list_open_quantities(&api), [5, 5], "the new row was skipped");
}
