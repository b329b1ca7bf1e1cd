//! A resume that arrives while a suspension's command still cancels offers.

use folkring_deployment::local::LocalCluster;
use folkring_wire::build::TEST_VERSIONS_VARIABLE;
use serde_json::json;

use crate::api::{Api, wait_until};
use crate::backup::destroy_cluster;
use crate::controls::{count_open_offers, get_post_reason, post_until_decided};
use crate::support::*;

/// With one offer in each transaction, the cancel takes many round trips.
const CHUNK_SETTING: &str = "cancel_all_chunk_size=1";
const OFFER_COUNT: usize = 200;

fn post_offers(api: &Api, member_id: u64) {
    (0..OFFER_COUNT).for_each(|_| assert_eq!(get_post_reason(api, member_id), "REASON_UNSPECIFIED"));
}

fn verify_suspensions(cluster: &LocalCluster) {
    let (api, directory) = (Api::for_gateway(cluster, 0), cluster.directory());
    post_offers(&api, 7);
    let new_offer = std::thread::scope(|scope| {
        let suspension = scope.spawn(|| run_command(directory, "member suspend 7"));
        while get_post_reason(&api, 7) != "MEMBER_SUSPENDED" {}
        post_until_decided(&api, "/v1/members/7/resume", &json!({}));
        let new_offer = api.post_offer(json!({ "member_id": 7 }));
        match suspension.join().unwrap() {
            Ok(_) => assert_eq!(count_open_offers(&api, 7), 1, "only the offer after the resume is open"),
            Err(message) => assert!(message.contains("resumed after this suspension"), "{message}"),
        }
        new_offer
    });
    assert_eq!(api.get_offer(&new_offer), new_offer);

    post_offers(&api, 8);
    wait_until(|| run_command(directory, "member suspend 8").is_ok());
    assert_eq!(count_open_offers(&api, 8), 0);
}

#[test]
fn suspension_closes_no_offer_that_follows_a_resume() {
    verify_suspensions(&start_custom_cluster(3, &[CHUNK_SETTING]));
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build can emulate another release")]
fn suspension_closes_no_offer_that_follows_a_resume_under_cluster_version_1() {
    let cluster = start_cluster();
    destroy_cluster(&cluster);
    let mut start = build_command(&format!("cluster start --shards 2 --set {CHUNK_SETTING} --directory"));
    let output = start.arg(cluster.directory().path()).env(TEST_VERSIONS_VARIABLE, "1-1").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    wait_until_healthy(cluster.directory());
    assert_eq!(run_command(cluster.directory(), "cluster status").unwrap()["cluster_version"], 1);
    verify_suspensions(&cluster);
}
