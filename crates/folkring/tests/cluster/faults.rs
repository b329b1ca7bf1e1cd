//! Crashes and network faults while loops clear. A killed node loses its unsynced writes.

use folkring_client::v1;
use folkring_deployment::local::Fault;
use folkring_host::token::Role;
use serde_json::json;

use crate::api::{Api, wait_until};
use crate::support::*;
use crate::workload::Workload;

/// The cluster must clear while the leader's machine has `fault`, and heal afterward.
fn assert_clearing_continues(fault: Fault) {
    let cluster = start_cluster();
    let workload = Workload::start(cluster.directory());
    let machine_id = find_leader_machine(cluster.directory());
    cluster.inject_fault(&[machine_id], fault).unwrap();
    workload.wait_for_progress();
    cluster.recover_machines(&[machine_id]).unwrap();
    wait_until_healthy(cluster.directory());
    workload.verify_results();
}

#[test]
fn clears_while_leader_machine_is_killed() {
    assert_clearing_continues(Fault::Kill);
}

#[test]
fn clears_while_leader_machine_has_no_power() {
    assert_clearing_continues(Fault::PowerLoss);
}

#[test]
fn clears_while_leader_machine_is_paused() {
    assert_clearing_continues(Fault::Pause);
}

#[test]
fn clears_while_leader_machine_is_partitioned() {
    assert_clearing_continues(Fault::Partition);
}

#[test]
fn clears_while_leader_machine_cannot_send() {
    assert_clearing_continues(Fault::OneWayPartition);
}

#[test]
fn clears_while_leader_machine_loses_packets() {
    assert_clearing_continues(Fault::PacketLoss { percent: 5.0 });
}

#[test]
fn clears_while_leader_machine_is_delayed() {
    assert_clearing_continues(Fault::Delay { milliseconds: 60.0 });
}

#[test]
fn clears_while_leader_machine_has_a_bandwidth_limit() {
    assert_clearing_continues(Fault::BandwidthLimit { mbit_per_s: 2.0 });
}

#[test]
fn delay_and_bandwidth_limit_apply_to_clients() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    // The gateway refuses this body without asking another node. It takes 400 ms at 2 Mbit/s.
    let body = " ".repeat(100_000);
    for fault in [Fault::Delay { milliseconds: 400.0 }, Fault::BandwidthLimit { mbit_per_s: 2.0 }] {
        cluster.inject_fault(&[0], fault).unwrap();
        let is_slow = |_| {
            let start = std::time::Instant::now();
            assert_eq!(api.post("/v1/offers", &body).status, 400);
            start.elapsed().as_millis() >= 390
        };
        wait_until(|| (0..3).all(is_slow));
    }
}

#[test]
fn clears_while_leader_machine_has_a_slow_disk() {
    assert_clearing_continues(Fault::SlowDisk { iops: 1 });
}

#[test]
fn restarts_each_killed_leader() {
    let cluster = start_cluster();
    let workload = Workload::start(cluster.directory());
    for _ in 0..3 {
        let leader = wait_until_healthy(cluster.directory())
            .list_nodes()
            .find(|node| node.is_leader)
            .cloned()
            .unwrap();
        send_sigkill(leader.pid.unwrap());
        workload.wait_for_progress();
        wait_for_status(cluster.directory(), |status| {
            status.list_nodes().all(|node| node.pid.is_some() && node.pid != leader.pid)
        });
    }
    workload.verify_results();
}

#[test]
fn keeps_loops_and_feed_positions_when_all_machines_are_killed() {
    let cluster = start_cluster();
    let (workload, api) = (Workload::start(cluster.directory()), Api::for_gateway(&cluster, 0));
    let revision = api.get_revision();
    let read_feed = |api: &Api| -> Vec<_> {
        let has_offers = |event: &serde_json::Value| event["offers"].get(0).is_some();
        api.follow_changes(10).filter(has_offers).take(revision as usize - 10).collect()
    };
    let expected_events = read_feed(&api);
    for _ in 0..3 {
        cluster.inject_fault(ALL_MACHINES, Fault::Kill).unwrap();
        run_command(cluster.directory(), "cluster start").unwrap();
        workload.wait_for_progress();
    }
    assert_eq!(read_feed(&Api::for_gateway(&cluster, 1)), expected_events);
    workload.verify_results();
}

#[test]
fn waits_for_the_operator_when_too_few_sequencers_are_certain() {
    let cluster = start_cluster();
    let (workload, directory) = (Workload::start(cluster.directory()), cluster.directory());
    cluster.inject_fault(ALL_MACHINES, Fault::Kill).unwrap();
    cluster.recover_machines(&[0, 1]).unwrap();
    let status = wait_for_status(directory, |status| {
        let problems = status.problems.join("\n");
        problems.contains("2 of 3 sequencers answered") && problems.contains("accept-surviving-disks")
    });
    assert!(!status.has_leader());
    assert_command_fails(directory, "cluster accept-surviving-disks --confirm", "machines [2] do not answer");
    assert_command_fails(directory, "cluster accept-surviving-disks --lost-machine 2", "--confirm");
    run_command(directory, "cluster accept-surviving-disks --lost-machine 2 --confirm").unwrap();
    workload.verify_results();
}

#[test]
fn clears_after_the_loss_of_a_failure_domain_and_the_restart_of_another_sequencer() {
    let cluster = start_custom_cluster(6, &[]);
    let (workload, directory) = (Workload::start(cluster.directory()), cluster.directory());
    let machines = wait_until_healthy(directory).machines;
    let (lost, others): (Vec<_>, Vec<_>) = (machines.iter())
        .filter(|machine| machine.nodes.iter().any(|node| node.role == "sequencer"))
        .partition(|machine| machine.zone == 0);
    assert_eq!((lost.len(), others.len()), (2, 3));
    cluster
        .inject_fault(&Vec::from_iter(lost.iter().map(|machine| machine.machine_id)), Fault::Kill)
        .unwrap();
    wait_for_status(directory, |status| {
        // One entry starts the joint membership, and another ends it.
        let counts = status.list_nodes().filter_map(|node| node.counters.get("sequencer_membership_changes"));
        counts.sum::<u64>() >= 2 && !status.problems.join("\n").contains("sequencer")
    });
    cluster.inject_fault(&[others[0].machine_id], Fault::Kill).unwrap();
    wait_for_status(directory, |status| status.problems.join("\n").contains("the next restart or failure"));
    cluster.recover_machines(&[others[0].machine_id]).unwrap();
    workload.wait_for_progress();
    run_command(directory, "cluster start").unwrap();
    wait_until_healthy(directory);
    workload.verify_results();
}

/// The gateway could still read the replicas on its own machine, but it may lack a token revocation.
#[tokio::test]
async fn partitioned_gateway_refuses_a_snapshot_at_a_known_revision() {
    let cluster = start_custom_cluster(3, &["revocation_timeout_ms=3000"]);
    let api = Api::for_gateway(&cluster, 0);
    cluster.inject_fault(&[0], Fault::Partition).unwrap();
    wait_until(|| api.get("/v1/offers?offer_ids=1&revision=0").status == 503);
    let request = v1::StreamSnapshotRequest { revision: Some(0), ..Default::default() };
    assert_eq!(
        api.create_stub().stream_snapshot(request).await.unwrap_err().code(),
        tonic::Code::Unavailable
    );
}

/// The gateway accepts the requests during a partition, and could complete them after it.
#[test]
fn lagging_gateway_fails_the_writes_and_reads_of_a_revoked_token() {
    let cluster = start_cluster();
    let token = cluster.create_token(Role::Admin, "leaked", None).unwrap();
    let api = Api::for_gateway(&cluster, 2).with_token(&token);
    api.get("/v1/members/1/offers").expect_success();
    cluster.inject_fault(&[2], Fault::Partition).unwrap();
    Api::for_gateway(&cluster, 0).post("/v1/tokens/revoke", json!({ "subject": "leaked" })).expect_success();
    std::thread::scope(|scope| {
        let requests = [
            scope.spawn(|| api.get("/v1/members/1/offers")),
            scope.spawn(|| api.get("/v1/proposals/unknown")),
            scope.spawn(|| api.post("/v1/members/1/cancel-all", json!({ "request_id": "revoked" }))),
            scope.spawn(|| api.post("/v1/tokens/revoke", json!({ "subject": "admin" }))),
        ];
        std::thread::sleep(std::time::Duration::from_millis(300));
        cluster.recover_machines(&[2]).unwrap();
        let statuses = requests.map(|request| request.join().unwrap().status);
        assert!(statuses.iter().all(|status| [401, 503, 504].contains(status)), "{statuses:?}");
    });
    wait_until_healthy(cluster.directory());
    assert_eq!(Api::for_gateway(&cluster, 0).get_revision(), 0);
}
