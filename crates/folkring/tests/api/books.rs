//! The clients' replicas of the book must not pass an outdated state off as current.

use std::num::NonZeroUsize;
use std::time::Duration;

use folkring_book::Revision;
use folkring_client::{BookUpdate, Client, ClientOptions, LiveBook};
use folkring_deployment::local::{Fault, LocalCluster, LocalClusterOptions};
use folkring_solver::{LoopFinder, StopCondition};
use futures::FutureExt;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::listings::create_large_terms;
use crate::support::*;

mod freshness;
mod steady_writes;

async fn wait_for_book(book: &LiveBook, is_available: bool) {
    let wait = async {
        while book.read().is_ok() != is_available {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let result = tokio::time::timeout(TIMEOUT, wait).await;
    assert!(result.is_ok(), "the book did not reach is_available = {is_available}");
}

#[tokio::test(flavor = "multi_thread")]
async fn book_fails_throughout_an_outage_although_a_gateway_accepts_its_feed() {
    let executable = env!("CARGO_BIN_EXE_folkring").into();
    let options =
        LocalClusterOptions { executable, shard_count: 1, fault_injection: true, ..Default::default() };
    let cluster = LocalCluster::start_temporary(&options).unwrap();
    let api = Api::for_gateway(&cluster, 0);
    let mut options = ClientOptions::new(vec![api.endpoint.clone()], api.token.clone(), None);
    options.retry.request_timeout_us = 5_000_000;
    let client = Client::connect(options).await.unwrap();
    let book = LiveBook::open(&client).await.unwrap();

    cluster.inject_fault(&[1, 2], Fault::Kill).unwrap();
    wait_for_book(&book, false).await;
    for _ in 0..300 {
        assert!(book.read().is_err(), "the book answered during the outage");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    cluster.recover_machines(&[1, 2]).unwrap();
    wait_for_book(&book, true).await;
}

#[tokio::test]
async fn reused_finder_is_idle_only_after_the_writes_that_precede_the_call() {
    let cluster = start_cluster(&[]);
    let api = Api::for_gateway(&cluster, 0);
    let options = ClientOptions::new(vec![api.endpoint.clone()], api.token.clone(), None);
    let finder = LoopFinder::open(&Client::connect(options).await.unwrap(), NonZeroUsize::MIN).await.unwrap();
    for _ in 0..5 {
        assert!(finder.find_loops(NonZeroUsize::MAX, StopCondition::Idle).await.unwrap().is_empty());
        // These calls block the runtime's only thread, so the finder receives nothing meanwhile.
        api.post_ring(3, json!({}));
        assert_eq!(finder.find_loops(NonZeroUsize::MAX, StopCondition::Idle).await.unwrap().len(), 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn finder_is_not_idle_if_a_truncated_search_hides_a_loop() {
    let cluster = start_cluster(&[]);
    let api = Api::for_gateway(&cluster, 0);
    let options = ClientOptions::new(vec![api.endpoint.clone()], api.token.clone(), None);
    let client = Client::connect(options).await.unwrap();
    let post_offer = |member_id: u32, want_good: u32, give_good: u32, limit_give: u32| {
        let wants = json!([{ "good": want_good, "limit_give": limit_give, "limit_receive": 100 }]);
        api.post_offer(
            json!({ "member_id": member_id, "give_good": give_good, "quantity": 1_000_000, "wants": wants }),
        )
    };
    // The best paths from good 1 to good 8 have seven legs, but only six members.
    let mut conflicting_offers = Vec::new();
    for good in 1..8 {
        conflicting_offers = (0..24).map(|index| post_offer(1 + index % 6, good, good + 1, 99)).collect();
    }
    for goods in [1, 12, 13, 14, 15, 16, 17, 8].windows(2) {
        post_offer(100 + goods[0], goods[0], goods[1], 97);
    }
    post_offer(100, 8, 1, 130);
    // These offers equalize the estimated values, so that only the previous one starts a long search.
    for good in (1..=8).chain(12..=17) {
        post_offer(100, good, 20, 100);
        post_offer(100, 20, good, 100);
    }
    let finder = LoopFinder::open(&client, NonZeroUsize::MIN).await.unwrap();
    let error = finder.find_loops(NonZeroUsize::MAX, StopCondition::Idle).await.unwrap_err();
    assert!(error.message.contains("step limit") && !error.is_transient(), "{error}");

    conflicting_offers
        .iter()
        .for_each(|offer| drop(api.change_offer(offer, "cancel", json!({})).expect_success()));
    assert_eq!(finder.find_loops(NonZeroUsize::MAX, StopCondition::Idle).await.unwrap().len(), 1);
    assert!(finder.find_loops(NonZeroUsize::MAX, StopCondition::Idle).await.unwrap().is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn finder_that_stops_when_idle_reports_an_outage_during_its_download() {
    let cluster = start_cluster(&[]);
    let api = Api::for_gateway(&cluster, 0);
    api.post_ring(3, json!({}));
    let mut options = ClientOptions::new(vec![api.endpoint.clone()], api.token.clone(), None);
    options.retry.request_timeout_us = 3_000_000;
    let client = Client::connect(options).await.unwrap();
    let status = tokio::task::block_in_place(|| cluster.get_status()).unwrap();
    // The download cannot finish while the shards are paused.
    let pids = status.list_nodes().filter(|node| node.role == "shard").filter_map(|node| node.pid);
    pids.for_each(|pid| kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::STOP).unwrap());
    let finder = LoopFinder::open(&client, NonZeroUsize::MIN).await.unwrap();
    let call = tokio::spawn(async move { finder.find_loops(NonZeroUsize::MAX, StopCondition::Idle).await });
    // The call reads the revision first, and afterwards depends on the feed alone.
    tokio::time::sleep(Duration::from_millis(500)).await;
    cluster.inject_fault(&[0, 1, 2], Fault::Kill).unwrap();
    let result = tokio::time::timeout(TIMEOUT, call).await.map(Result::unwrap);
    assert!(result.expect("find_loops must return within TIMEOUT").unwrap_err().is_outage());
}

async fn assert_finder_omits_an_offer_cancelled_during_a_pause(has_cancelled_call: bool) {
    let cluster = start_cluster(&[]);
    let api = Api::for_gateway(&cluster, 0);
    let options = ClientOptions::new(vec![api.endpoint.clone()], api.token.clone(), None);
    let client = Client::connect(options).await.unwrap();
    let finder = LoopFinder::open(&client, NonZeroUsize::MIN).await.unwrap();
    assert!(finder.find_loops(NonZeroUsize::MAX, StopCondition::Idle).await.unwrap().is_empty());
    // This book follows the finder's gateway, so each write that it has received is a frame of its own.
    let book = LiveBook::open(&client).await.unwrap();
    let (unrelated, offers) =
        (api.post_offer(json!({ "give_good": 9, "quantity": 1000 })), api.post_ring(3, json!({})));
    let send_frames = async |frame_count| {
        for _ in 0..frame_count {
            let result = api.change_offer(&unrelated, "fill", json!({ "quantity": 1 })).expect_success();
            book.wait_for_revision(Revision(parse_u64(&result["revision"]))).await.unwrap();
        }
    };
    if has_cancelled_call {
        send_frames(300).await;
        drop(finder.find_loops(NonZeroUsize::MAX, StopCondition::Idle).now_or_never());
    }
    send_frames(600).await;
    let cancelled = api.change_offer(&offers[0], "cancel", json!({})).expect_success();
    book.wait_for_revision(Revision(parse_u64(&cancelled["revision"]))).await.unwrap();
    if has_cancelled_call {
        // A call that can end idle reads the revision by itself, so this one waits for the loop of a replacement.
        api.post_offer(json!({ "give_good": offers[0]["give_good"], "wants": offers[0]["wants"] }));
        let loops = finder.find_loops(NonZeroUsize::MIN, StopCondition::Never).await.unwrap();
        assert!(loops[0].iter().all(|leg| leg.offer_id.0 != parse_u64(&offers[0]["offer_id"])), "{loops:?}");
    }
    assert!(finder.find_loops(NonZeroUsize::MAX, StopCondition::Idle).await.unwrap().is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn finder_that_was_not_called_for_many_frames_returns_no_cancelled_offer() {
    assert_finder_omits_an_offer_cancelled_during_a_pause(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn finder_returns_no_cancelled_offer_after_a_cancelled_call_and_a_pause() {
    assert_finder_omits_an_offer_cancelled_during_a_pause(true).await;
}

/// Blocks the runtime's only thread until neither the log nor a gateway has an earlier position.
fn expire_feed_positions(cluster: &LocalCluster) {
    let api = Api::for_gateway(cluster, 0);
    let restart_machines = || {
        cluster.inject_fault(&[0, 1, 2], Fault::Kill).unwrap();
        cluster.recover_machines(&[0, 1, 2]).unwrap();
        wait_until(|| api.build_get("/v1/offers").call().is_ok_and(|response| response.status() == 200));
    };
    restart_machines();
    let post_large_offer = || drop(api.post("/v1/offers", create_post(create_large_terms(1))));
    (0..50).for_each(|_| post_large_offer());
    restart_machines();
    for gateway in (0..3).map(|index| Api::for_gateway(cluster, index)) {
        wait_until(|| {
            post_large_offer();
            gateway
                .build_get("/v1/changes?after_revision=0")
                .call()
                .is_ok_and(|response| response.status() == 410)
        });
    }
}

#[tokio::test]
async fn follower_reports_a_new_download_that_exceeds_the_request_timeout() {
    let cluster = start_cluster(&["revision_retention_ms=200", "sequencer_segment_bytes=1000000"]);
    let api = Api::for_gateway(&cluster, 0);
    let mut options = ClientOptions::new(vec![api.endpoint.clone()], api.token.clone(), None);
    options.retry.request_timeout_us = 0;
    let mut updates = Client::connect(options).await.unwrap().follow_book();
    while updates.recv().await.unwrap().is_err() {}

    expire_feed_positions(&cluster);
    loop {
        match updates.recv().await.unwrap() {
            Err(error) if error.message.contains("no new snapshot") => break assert!(error.is_transient()),
            update => {
                assert!(!matches!(update, Ok(BookUpdate::Snapshot(_))), "no error preceded the snapshot")
            }
        }
    }
}
