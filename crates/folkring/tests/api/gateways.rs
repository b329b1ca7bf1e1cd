//! A cluster with more gateways than a client uses. Such gateways also exchange snapshot pages.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use folkring_api::v1::{self, Outcome};
use folkring_book::Revision;
use folkring_client::{Client, ClientOptions, LiveBook, Operation};
use folkring_deployment::local::{Fault, LocalCluster, LocalClusterOptions};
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
    let options = ClientOptions {
        max_gateway_count: 1,
        client_index: Some(5),
        ..ClientOptions::new(vec![api.endpoint], api.token, None)
    };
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

#[tokio::test(flavor = "multi_thread")]
async fn writes_and_replica_leave_a_paused_gateway_before_an_attempt_times_out() {
    let cluster = start_cluster(&[]);
    let api = Api::for_gateway(&cluster, 0);
    let mut options = ClientOptions::new(vec![api.endpoint], api.token, None);
    let list =
        Client::connect(options.clone()).await.unwrap().list_gateways(Default::default()).await.unwrap();
    options.retry.attempt_timeout_us = 3_600_000_000;
    let mut clients = Vec::new();
    for client_index in 0..list.endpoints.len() {
        let client = Client::connect(ClientOptions { client_index: Some(client_index), ..options.clone() })
            .await
            .unwrap();
        clients.push((LiveBook::open(&client).await.unwrap(), client));
    }
    for is_paused in [false, true] {
        if is_paused {
            cluster.inject_fault(&[2], Fault::Pause).unwrap();
        }
        let post_and_wait = async |(book, client): &(LiveBook, Client)| {
            let result = client.write(Operation::Post(from_value(create_post(json!({}))).unwrap())).await;
            assert_eq!(result.outcome(), Outcome::Committed, "{}", result.message);
            book.wait_for_revision(Revision(result.revision)).await.unwrap();
        };
        tokio::time::timeout(Duration::from_secs(60), join_all(clients.iter().map(post_and_wait)))
            .await
            .unwrap();
    }
    assert!(clients.iter().any(|(_, client)| client.statistics().write_move_count.load(Relaxed) > 0));
    assert!(clients.iter().any(|(_, client)| client.statistics().feed_move_count.load(Relaxed) > 0));
    assert_eq!(clients.iter().map(|(book, _)| book.read().unwrap().len()).max(), Some(2 * clients.len()));
}
