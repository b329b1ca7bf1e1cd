//! Reads of thousands of offers with 1,024 wants, which together exceed the queue of a link between nodes.

use folkring_api::v1::Outcome;
use folkring_client::{Client, ClientOptions, Operation};
use futures::{StreamExt, stream};
use serde_json::{Value, from_value, json};

use crate::listings::create_large_terms;
use crate::support::*;

/// Posts `offer_count` large offers of member 1, fills each once, and returns their ids.
#[tokio::main(flavor = "current_thread")]
async fn post_and_fill_offers(api: &Api, offer_count: usize) -> Vec<u64> {
    let options = ClientOptions::new(vec![api.endpoint.clone()], api.token.clone(), None);
    let client = Client::connect(options).await.unwrap();
    let terms = merge_fields(create_large_terms(1), json!({ "client_reference": "large", "request_id": "" }));
    let post = Operation::Post(from_value(create_post(terms)).unwrap());
    let commit_write = async |operation| {
        let result = client.write(operation).await;
        assert_eq!(result.outcome(), Outcome::Committed, "{}", result.message);
        result.offer.unwrap().offer_id
    };
    let post_and_fill = async |_| {
        let fill = json!({ "member_id": 1, "offer_id": commit_write(post.clone()).await.to_string(), "quantity": 1 });
        commit_write(Operation::Fill(from_value(fill).unwrap())).await
    };
    stream::iter(0..offer_count).map(post_and_fill).buffered(30).collect().await
}

#[test]
fn lists_the_fills_of_more_large_offers_than_a_link_can_queue() {
    const OFFER_COUNT: usize = 3000;
    let cluster = start_cluster(&[]);
    let api = Api::for_gateway(&cluster, 0);
    post_and_fill_offers(&api, OFFER_COUNT);
    for path in ["/v1/fills/stream", "/v1/fills", "/v1/members/1/fills"] {
        let page = api.get(&format!("{path}?page_size=10000")).expect_success();
        let fills = page["fills"].as_array().unwrap();
        assert_eq!(
            fills.iter().filter(|fill| fill["client_reference"] == "large").count(),
            OFFER_COUNT,
            "{path}"
        );
    }
}

/// Each lookup fails at 1,000,000 wants, so it holds up to 24 MB but never has a response.
#[test]
fn counts_the_steps_of_concurrent_lookups_toward_the_limit_of_their_subject() {
    const LOOKUP_COUNT: usize = 32;
    let cluster = start_cluster(&[]);
    let api = Api::for_gateway(&cluster, 0);
    let offer_ids = post_and_fill_offers(&api, 1000);
    let body = json!({ "offer_ids": Value::from_iter(offer_ids.iter().map(u64::to_string)) });
    let look_up_offers = || api.post("/v1/offers/lookup", &body).status;
    let statuses = std::thread::scope(|scope| {
        [(); LOOKUP_COUNT].map(|()| scope.spawn(look_up_offers)).map(|thread| thread.join().unwrap())
    });
    assert!(
        statuses.contains(&429) && statuses.iter().all(|status| [413, 429].contains(status)),
        "{statuses:?}"
    );
    assert_eq!(look_up_offers(), 413);
}
