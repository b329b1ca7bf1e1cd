//! Writes that commit between an import's comparison and its own writes.

use folkring_client::{Client, ClientOptions};
use folkring_csv::{Import, ImportMode, OfferFile};

use super::*;

async fn prepare_import(
    cluster: &LocalCluster,
    subject: &str,
    rows: &str,
    mode: ImportMode,
) -> (Import, Client) {
    let token = cluster.create_token(Role::Trader, subject, None).unwrap();
    let options = ClientOptions::new(cluster.get_access().unwrap().endpoints, token, None);
    let client = Client::connect(options).await.unwrap();
    let file = OfferFile::read(format!("{HEADER}\n{rows}").as_bytes(), Default::default()).unwrap();
    (Import::prepare(file, &client, mode).await.unwrap(), client)
}

/// All imports compare their files with the cluster before any writes. Returns the messages of those that fail.
async fn import_concurrently(cluster: &LocalCluster, files: [&str; 3]) -> Vec<String> {
    let mut imports = Vec::new();
    for (subject, rows) in ["shop", "shop", "operator"].into_iter().zip(files) {
        let (import, client) = prepare_import(cluster, subject, rows, ImportMode::Add).await;
        imports.push(async move { import.write_offers(&[client], drop).await });
    }
    let results = futures::future::join_all(imports).await;
    results.into_iter().filter_map(|result| Some(result.err()?.to_string())).collect()
}

#[tokio::test]
async fn concurrent_imports_post_an_offer_once_whatever_their_subjects_and_row_orders_are() {
    let cluster = start_cluster();
    let (rows, reversed_rows) = ("a,1,2,9,3,1,1\na,1,2,9,4,1,1\n", "a,1,2,9,4,1,1\na,1,2,9,3,1,1\n");
    assert_eq!(import_concurrently(&cluster, [rows, rows, reversed_rows]).await, [""; 0]);
    assert_eq!(list_open_offers(&Api::for_gateway(&cluster, 0)).len(), 1);
}

#[tokio::test]
async fn one_of_concurrent_imports_with_different_terms_posts_and_the_others_fail() {
    let cluster = start_cluster();
    let errors =
        import_concurrently(&cluster, ["a,1,2,5,3,1,1\n", "a,1,2,6,3,1,1\n", "a,1,2,7,3,1,1\n"]).await;
    let offers = list_open_offers(&Api::for_gateway(&cluster, 0));
    assert_eq!((offers.len(), errors.len()), (1, 2), "{errors:?}");
    let expected = format!("has given offer {} other terms", parse_u64(&offers[0]["offer_id"]));
    assert!(errors.iter().all(|error| error.contains("row 2") && error.contains(&expected)), "{errors:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn sync_respects_fills_and_cancels_after_its_comparison() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let format_rows = |quantity| {
        ["partial", "filled", "cancelled"].map(|key| format!("{key},1,2,{quantity},3,1,1\n")).concat()
    };
    import_rows(&cluster, &format_rows(10), "").unwrap();
    let (import, client) = prepare_import(&cluster, "shop", &format_rows(20), ImportMode::Sync).await;
    fill_offer(&api, &get_keyed_offer(&api, "partial"), 4);
    fill_offer(&api, &get_keyed_offer(&api, "filled"), 10);
    cancel_offer(&api, &get_keyed_offer(&api, "cancelled"));
    let report = import.write_offers(&[client], drop).await.unwrap();
    assert_eq!([report.updated_count, report.added_count, report.closed_count], [1, 1, 1]);
    assert_eq!(
        Vec::from_iter(list_open_offers(&api).iter().map(|offer| parse_u64(&offer["quantity"]))),
        [24, 20]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn adoption_does_not_revert_an_edit_after_its_comparison() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    let offer = post_box(&api, 100);
    let (import, client) = prepare_import(&cluster, "shop", "box,1,1,100,2,1,1\n", ImportMode::Add).await;
    api.change_offer(&offer, "edit", json!({ "quantity": 50 })).expect_success();
    assert!(import.write_offers(&[client], drop).await.unwrap_err().to_string().contains("other terms"));
    assert_eq!(parse_u64(&api.get_offer(&offer)["quantity"]), 50);
}

#[tokio::test]
async fn row_that_a_suspension_left_unchecked_is_not_posted_after_a_resume() {
    let cluster = start_cluster();
    import_rows(&cluster, "omitted,1,1,5,2,1,1\n", "").unwrap();
    run_command(cluster.directory(), "member suspend 1").unwrap();
    let (import, client) = prepare_import(&cluster, "shop", "new,1,1,5,2,1,1\n", ImportMode::Add).await;
    run_command(cluster.directory(), "member resume 1").unwrap();
    let report = import.write_offers(&[client], drop).await.unwrap();
    assert_eq!((report.added_count, report.refused_count), (0, 1));
}
