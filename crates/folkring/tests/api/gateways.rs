//! A cluster with more gateways than a client uses. Such gateways also exchange snapshot pages.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use folkring_api::columns::decode_offers;
use folkring_api::v1::{self, Outcome};
use folkring_book::{Revision, SLOT_COUNT};
use folkring_client::{Client, ClientOptions, LiveBook, Operation};
use folkring_deployment::local::{Fault, LocalCluster, LocalClusterOptions};
use futures::TryStreamExt;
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
        minimum_revision = Some(post_offers(&client, POSTS_PER_ROUND).await);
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
    assert!(clients.iter().any(|(_, client)| client.statistics().hedged_write_count.load(Relaxed) > 0));
    let wait_for_move = async {
        while clients.iter().all(|(_, client)| client.statistics().write_move_count.load(Relaxed) == 0) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait_for_move).await.unwrap();
    assert!(clients.iter().any(|(_, client)| client.statistics().feed_move_count.load(Relaxed) > 0));
    assert_eq!(clients.iter().map(|(book, _)| book.read().unwrap().len()).max(), Some(2 * clients.len()));
}

async fn post_offers(client: &Client, offer_count: usize) -> u64 {
    let create_operation = || Operation::Post(from_value(create_post(json!({}))).unwrap());
    let results = join_all((0..offer_count).map(|_| client.write(create_operation()))).await;
    assert!(results.iter().all(|result| result.outcome() == Outcome::Committed), "{results:?}");
    results.iter().map(|result| result.revision).max().unwrap()
}

#[tokio::test]
async fn download_yields_each_offer_of_one_revision_once_although_a_gateway_hangs() {
    let cluster = start_cluster(&[]);
    let api = Api::for_gateway(&cluster, 0);
    let client = Client::connect(ClientOptions::new(vec![api.endpoint], api.token, None)).await.unwrap();
    let revision = post_offers(&client, 1_000).await;
    let mut download = client.download_chunks(Default::default());
    let mut chunks = vec![download.try_next().await.unwrap().unwrap()];
    post_offers(&client, 100).await;
    cluster.inject_fault(&[2], Fault::Pause).unwrap();
    chunks.extend(download.try_collect::<Vec<_>>().await.unwrap());

    assert!(chunks.iter().all(|chunk| chunk.revision == revision));
    assert!(chunks.is_sorted_by_key(|chunk| chunk.completed_slot_count));
    assert_eq!(chunks.last().unwrap().completed_slot_count as usize, SLOT_COUNT);
    let offers = chunks.iter().flat_map(|chunk| decode_offers(&chunk.columns).unwrap());
    let offer_ids = Vec::from_iter(offers.map(|offer| offer.offer_id));
    assert_eq!((offer_ids.len(), BTreeSet::from_iter(&offer_ids).len()), (1_000, 1_000));
}

#[tokio::test]
async fn feed_of_a_client_without_writes_leaves_a_late_gateway_without_a_gap() {
    let executable = env!("CARGO_BIN_EXE_folkring").into();
    let options =
        LocalClusterOptions { executable, shard_count: 1, fault_injection: true, ..Default::default() };
    let cluster = LocalCluster::start_temporary(&options).unwrap();
    let api = Api::for_gateway(&cluster, 0);
    let options =
        ClientOptions { client_index: Some(0), ..ClientOptions::new(vec![api.endpoint], api.token, None) };
    let (writer, reader) =
        (Client::connect(options.clone()).await.unwrap(), Client::connect(options).await.unwrap());
    let post_forever = async {
        loop {
            post_offers(&writer, 1).await;
        }
    };
    let follow_feed = async {
        let (mut feed, mut change_count) = (reader.follow_feed(Some(0)), 0);
        let mut read_frames = async || {
            for _ in 0..20 {
                let frame = feed.next_frame().await.unwrap();
                change_count += decode_offers(&frame.columns).unwrap().len() as u64;
                assert_eq!(change_count, frame.last_revision);
            }
            reader.statistics().feed_move_count.load(Relaxed)
        };
        let move_count = read_frames().await;
        // Client 0 follows gateway 1. This delay is too short to count as silence.
        cluster.inject_fault(&[1], Fault::Delay { milliseconds: 150.0 }).unwrap();
        while move_count == 0 && read_frames().await == 0 {}
        read_frames().await;
    };
    tokio::select! {
        () = post_forever => {}
        result = tokio::time::timeout(Duration::from_secs(60), follow_feed) => result.unwrap(),
    }
}

#[tokio::test]
async fn read_that_timed_out_is_repeated_with_a_smaller_page() {
    let cluster = start_cluster(&[]);
    let api = Api::for_gateway(&cluster, 0);
    let mut options = ClientOptions::new(vec![api.endpoint], api.token, None);
    options.retry.request_timeout_us = TIMEOUT.as_micros() as u64;
    let client = Client::connect(options).await.unwrap();
    post_offers(&client, 200).await;
    cluster.inject_fault(&[0, 1, 2], Fault::Pause).unwrap();
    let mut read =
        Box::pin(client.get_snapshot(v1::GetSnapshotRequest { page_size: 400, ..Default::default() }));
    // The first attempt starts in the first of these waits, so it has timed out after the second.
    for _ in 0..2 {
        assert!(tokio::time::timeout(Duration::from_millis(2_100), &mut read).await.is_err());
    }
    cluster.recover_machines(&[0, 1, 2]).unwrap();
    assert!((1..=100).contains(&read.await.unwrap().offers.len()));
}
