//! All machines start with clocks that are a year ahead, which may be downtime or a wrong time source.

use std::time::SystemTime;

use folkring_deployment::local::LocalCluster;
use folkring_host::status::ClusterState;
use serde_json::{Value, json};

use crate::api::{Api, create_proposal, wait_until};
use crate::preload::OffsetClock;
use crate::support::*;

const DAY_S: i64 = 86_400;
const YEAR_S: i64 = 365 * DAY_S;

fn format_offset_time(offset_s: i64) -> String {
    let time_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64 + offset_s;
    folkring_csv::format_time(time_s as u64 * 1_000)
}

/// Returns a ring of offers that expire in 30 days, and the admin's API.
fn start_inside_jump(cluster: &LocalCluster, clock: &OffsetClock) -> (Vec<Value>, Api) {
    let api =
        Api::for_gateway(cluster, 0).with_token(&cluster.directory().read_admin_access().unwrap().token);
    let ring = api.post_ring(3, json!({ "expires_at": format_offset_time(30 * DAY_S) }));
    cluster.stop().unwrap();
    clock.start_machines(cluster);
    let refusal = api.post("/v1/proposals", create_proposal(&ring, 40)).expect_error(
        503,
        "EXPIRY_UNCONFIRMED",
        "confirm-time",
    );
    assert_eq!((&refusal["outcome"], &refusal["leg_index"]), (&json!("REFUSED"), &json!(0)));
    (ring, api)
}

fn read_jump_metric(api: &Api) -> i64 {
    let metrics = api.build_get("/metrics/cluster").call().unwrap().body_mut().read_to_string().unwrap();
    let lines = metrics.lines().filter(|line| line.contains("sequencer_unconfirmed_time_jump_s"));
    lines.filter_map(|line| line.rsplit(' ').next()?.parse().ok()).max().unwrap_or(0)
}

#[test]
fn offers_survive_a_start_with_fast_clocks_and_a_later_step_to_that_time() {
    let (cluster, clock) = (start_cluster(), OffsetClock::new(YEAR_S));
    let (ring, api) = start_inside_jump(&cluster, &clock);
    cluster.stop().unwrap();
    clock.start_machines(&cluster);
    for _ in 0..2 {
        clock.set_offset(YEAR_S);
        wait_for_status(cluster.directory(), |status| status.problems.concat().contains("confirm-time"));
        wait_until(|| read_jump_metric(&api) > YEAR_S - 60);
        assert_eq!(api.post("/v1/proposals", create_proposal(&ring, 1)).body["reason"], "EXPIRY_UNCONFIRMED");
        clock.set_offset(0);
        wait_for_status(cluster.directory(), |status| status.state == ClusterState::Healthy);
        wait_until(|| read_jump_metric(&api) == 0);
    }
    let receipt = api.clear_loop(&ring, 40);
    assert!(receipt["committed_at"].as_str().unwrap() < format_offset_time(60).as_str(), "{receipt}");
}

#[test]
fn cluster_serves_after_long_downtime_and_an_operator_can_confirm_it() {
    let (cluster, clock) = (start_cluster(), OffsetClock::new(YEAR_S));
    let (ring, api) = start_inside_jump(&cluster, &clock);
    let receipt = api.clear_loop(&api.post_ring(3, json!({})), 40);
    assert!(
        receipt["committed_at"].as_str().unwrap() > format_offset_time(YEAR_S - 60).as_str(),
        "{receipt}"
    );
    let new_offer = api.post_offer(json!({ "expires_at": format_offset_time(YEAR_S + 2) }));
    wait_until(|| api.get_offer(&new_offer)["status"] == "EXPIRED");
    let report = run_command(cluster.directory(), "solve --until-idle").unwrap();
    assert!(report["reason_counts"]["EXPIRY_UNCONFIRMED"].as_u64() > Some(0), "{report}");
    assert_eq!(
        api.change_offer(&ring[0], "cancel", json!({})).expect_success()["offer"]["status"],
        "CANCELLED"
    );
    assert_eq!(api.get_offer(&ring[1])["status"], "OPEN");

    run_command(cluster.directory(), "cluster confirm-time").unwrap();
    wait_until(|| api.get_offer(&ring[1])["status"] == "EXPIRED");
    wait_for_status(cluster.directory(), |status| status.state == ClusterState::Healthy);
}
