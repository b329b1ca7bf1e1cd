//! A cluster with more gateways than a client uses. Such gateways also exchange snapshot pages.

use folkring_api::v1::{self, Outcome};
use folkring_client::{Client, ClientOptions, Operation};
use folkring_server::local::{Fault, LocalCluster, LocalClusterOptions};
use futures::future::join_all;
use serde_json::{from_value, json};

use crate::support::*;

const POSTS_PER_ROUND: usize = 50;

#[tokio::test]
async fn client_writes_and_downloads_after_losing_its_only_configured_gateway() {
    let executable = env!("CARGO_BIN_EXE_folkring").into();
    let options = LocalClusterOptions { executable, machine_count: 6, shard_count: 1, ..Default::default() };
    let cluster = LocalCluster::start_temporary(&options).unwrap();
    let api = Api::for_gateway(&cluster, 5);
    let options =
        ClientOptions { max_gateway_count: 1, ..ClientOptions::new(vec![api.endpoint], api.token, None) };
    let client = Client::connect(options).await.unwrap();
    let mut minimum_revision = None;
    for round_index in 0..20 {
        if round_index == 10 {
            cluster.inject_fault(&[5], Fault::Kill).unwrap();
        }
        let create_operation = || Operation::Post(from_value(create_post(json!({}))).unwrap());
        for result in join_all((0..POSTS_PER_ROUND).map(|_| client.write(create_operation()))).await {
            assert_eq!(result.outcome(), Outcome::Committed, "{}", result.message);
            minimum_revision = minimum_revision.max(Some(result.revision));
        }
    }
    let request = v1::StreamSnapshotRequest { minimum_revision, ..Default::default() };
    assert_eq!(client.download_replica(request).await.unwrap().len(), 20 * POSTS_PER_ROUND);
}
