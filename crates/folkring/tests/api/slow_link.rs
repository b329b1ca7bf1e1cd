//! A client whose link is slow but loses nothing completes its transfers.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use folkring_api::encode_write;
use folkring_book::{Good, MemberId, OfferTerms, Operation, Revision, Want};
use folkring_client::replica::BookReplica;
use folkring_client::v1::{self, Outcome};
use folkring_client::{BookUpdate, Client, ClientOptions};
use folkring_deployment::local::LocalCluster;
use serde_json::json;

use crate::feed::draw_large_wants;
use crate::support::*;

/// One direction of a link, which all connections of a client share.
struct Link {
    byte_duration: Duration,
    idle_time: Mutex<Instant>,
    /// These are made unusable in responses, so that discovery does not bypass the link.
    hidden_endpoints: Vec<String>,
}

impl Link {
    fn forward_bytes(&self, mut source: &TcpStream, mut destination: &TcpStream) -> std::io::Result<()> {
        destination.set_nodelay(true)?;
        let mut buffer = [0; 4096];
        while let byte_count @ 1.. = source.read(&mut buffer)? {
            let chunk = &mut buffer[..byte_count];
            for index in 0..byte_count {
                if self.hidden_endpoints.iter().any(|url| chunk[index..].starts_with(url.as_bytes())) {
                    chunk[index] = b'x';
                }
            }
            let mut idle_time = self.idle_time.lock().unwrap();
            // The allowance compensates for late wakeups of this thread.
            let start_time = (*idle_time).max(Instant::now() - Duration::from_millis(100));
            let end_time = start_time + self.byte_duration * byte_count as u32;
            *idle_time = end_time;
            drop(idle_time);
            std::thread::sleep(end_time - Instant::now());
            destination.write_all(chunk)?;
        }
        Ok(())
    }
}

async fn connect_over_slow_link(cluster: &LocalCluster, kbit_per_s: u32, request_timeout_us: u64) -> Client {
    let byte_duration = Duration::from_millis(8) / kbit_per_s;
    let access = cluster.get_access().unwrap();
    let links = [Vec::new(), access.endpoints.clone()].map(|hidden_endpoints| {
        Arc::new(Link { byte_duration, idle_time: Instant::now().into(), hidden_endpoints })
    });
    let start_proxy = |endpoint: String| {
        let (listener, links) = (TcpListener::bind("127.0.0.1:0").unwrap(), links.clone());
        let proxy_endpoint = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let Ok(gateway) = TcpStream::connect(endpoint.trim_start_matches("http://")) else { return };
                let sockets = Arc::new([client, gateway]);
                for (index, link) in links.clone().into_iter().enumerate() {
                    let sockets = sockets.clone();
                    std::thread::spawn(move || {
                        let _ = link.forward_bytes(&sockets[index], &sockets[1 - index]);
                        sockets.iter().for_each(|socket| drop(socket.shutdown(Shutdown::Both)));
                    });
                }
            }
        });
        proxy_endpoint
    };
    let endpoints = access.endpoints.into_iter().map(start_proxy).collect();
    let mut options = ClientOptions::new(endpoints, access.token, None);
    options.retry.request_timeout_us = request_timeout_us;
    Client::connect(options).await.unwrap()
}

async fn connect_directly(cluster: &LocalCluster) -> Client {
    let access = cluster.get_access().unwrap();
    Client::connect(ClientOptions::new(access.endpoints, access.token, None)).await.unwrap()
}

/// Each offer has about 2 kB.
async fn post_large_offers(client: &Client, offer_count: u64) -> Vec<v1::WriteResult> {
    let post_offer = |index| {
        let wants = draw_large_wants(index, 100).into_iter().map(|want| Want {
            good: Good(want.good),
            limit_give: want.limit_give,
            limit_receive: want.limit_receive,
        });
        let terms = OfferTerms {
            member_id: MemberId(index),
            quantity: 9,
            wants: wants.collect(),
            ..Default::default()
        };
        client.write(encode_write(&"large".into(), &Operation::Post(terms)))
    };
    let results = futures::future::join_all((1..=offer_count).map(post_offer)).await;
    assert_eq!(results.iter().find(|result| result.outcome() != Outcome::Committed), None);
    results
}

#[tokio::test(flavor = "multi_thread")]
async fn batch_commits_although_its_transfer_outlasts_the_request_timeout() {
    let cluster = start_cluster(&[]);
    post_large_offers(&connect_over_slow_link(&cluster, 250, 5_000_000).await, 120).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn feed_delivers_a_frame_whose_transfer_outlasts_the_silence_timeout() {
    let cluster = start_cluster(&["revision_retention_ms=3600000"]);
    // The frame has about 20 kB, and takes 5 s.
    Api::for_gateway(&cluster, 0).post_offer(json!({ "wants": draw_large_wants(0, 1024) }));
    let mut feed = connect_over_slow_link(&cluster, 32, 15_000_000).await.follow_feed(Some(0));
    let mut change_count = 0;
    while change_count == 0 {
        change_count = feed.next_frame().await.unwrap().change_count;
    }
    assert_eq!(change_count, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn book_is_exact_although_its_download_outlasts_the_retention_of_revisions() {
    let cluster = start_cluster(&["revision_retention_ms=3000"]);
    let (api, client) = (Api::for_gateway(&cluster, 0), connect_directly(&cluster).await);
    let mut results = post_large_offers(&client, 2_000).await.into_iter();
    let mut expected = client.download_replica(Default::default()).await.unwrap();
    let mut feed = client.follow_feed(Some(expected.revision().0));
    let mut updates = connect_over_slow_link(&cluster, 2_000, 30_000_000).await.follow_book();
    let (mut changes, deadline) = (Vec::new(), Instant::now() + TIMEOUT);
    let actions =
        [("cancel", json!({})), ("fill", json!({ "quantity": 2 })), ("edit", json!({ "quantity": 5 }))];
    while updates.is_empty() {
        assert!(Instant::now() < deadline, "no book arrived within {TIMEOUT:?}");
        for ((action, fields), result) in actions.iter().zip(&mut results) {
            api.change_offer(&json!(result.offer), action, fields.clone()).expect_success();
        }
        let revision = parse_u64(&api.post_offer(json!({}))["version"]);
        while feed.position() < Some(revision) {
            changes.extend(
                folkring_api::columns::decode_changes(&feed.next_frame().await.unwrap().columns).unwrap(),
            );
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let BookUpdate::Snapshot(book) = updates.recv().await.unwrap().unwrap() else {
        panic!("the first update is a frame")
    };
    let is_included = |version: Revision| version <= book.revision();
    changes.retain(|change| match change {
        folkring_book::OfferChange::Whole(offer) => is_included(offer.version),
        folkring_book::OfferChange::Progress { version, .. } => is_included(*version),
    });
    expected.apply_frame(&changes, book.revision());
    let list_states = |book: &BookReplica| {
        let states =
            book.iter().map(|(_, offer)| (offer.offer_id, offer.version, offer.remaining_quantity()));
        std::collections::BTreeSet::from_iter(states)
    };
    assert_eq!(list_states(&book).symmetric_difference(&list_states(&expected)).next(), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn read_returns_a_response_whose_transfer_outlasts_the_request_timeout() {
    let cluster = start_cluster(&[]);
    let results = post_large_offers(&connect_directly(&cluster).await, 500).await;
    let offer_ids = results.into_iter().map(|result| result.offer.unwrap().offer_id).collect();
    let client = connect_over_slow_link(&cluster, 1_000, 5_000_000).await;
    let response = client.get_offers(v1::GetOffersRequest { offer_ids, ..Default::default() }).await;
    assert_eq!(response.unwrap().offers.len(), 500);
}

#[tokio::test(flavor = "multi_thread")]
async fn keepalive_does_not_close_a_connection_that_receives_a_response() {
    let cluster = start_cluster(&[]);
    // The response has about 250 kB, and takes 20 s.
    let results = post_large_offers(&connect_directly(&cluster).await, 100).await;
    let offer_ids = results.into_iter().map(|result| result.offer.unwrap().offer_id).collect();
    let client = connect_over_slow_link(&cluster, 100, 10_000_000).await;
    let response = client.get_offers(v1::GetOffersRequest { offer_ids, ..Default::default() }).await;
    assert_eq!(response.unwrap().offers.len(), 100);
}
