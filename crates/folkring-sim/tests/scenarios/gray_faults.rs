//! The faults and the event of `gray-faults.toml`: machines that are slow rather than dead, and a mass expiry.

use folkring_book::OfferStatus;
use folkring_sim::{MILLISECOND, SECOND};
use folkring_wire::Role;

use crate::fixture::{Fixture, run_scenario};

/// Every write passes the leader, so its machine's fault must show in the latency.
fn assert_fault_slows_writes(fixture: &mut Fixture, min_latency: u64) {
    let start = fixture.cluster.now;
    fixture.post_offers(1);
    assert!(fixture.cluster.now - start >= min_latency, "latency is {} us", fixture.cluster.now - start);
    fixture.run_workload(100, 5 * MILLISECOND);
}

#[test]
fn writes_commit_while_the_leader_machine_is_delayed() {
    run_scenario(|fixture| {
        let machine_id = fixture.get_machine(fixture.list_sequencers()[0]);
        fixture.cluster.network.machine_delays.insert(machine_id, 60 * MILLISECOND);
        // A takeover can end the delay after its timeout of 40 ms.
        assert_fault_slows_writes(fixture, 40 * MILLISECOND);
    });
}

#[test]
fn writes_commit_while_the_leader_machine_has_a_bandwidth_limit() {
    run_scenario(|fixture| {
        let machine_id = fixture.get_machine(fixture.list_sequencers()[0]);
        // 100 bytes take 16 ms.
        fixture.cluster.network.limit_bandwidth(machine_id, 0.05);
        assert_fault_slows_writes(fixture, 16 * MILLISECOND);
    });
}

#[test]
fn loop_clears_once_while_the_busiest_proxy_is_delayed() {
    run_scenario(|fixture| {
        let proxy = fixture.cluster.find_busiest_proxy().unwrap();
        let count_requests =
            |node_id| fixture.cluster.get_process_counter(node_id, "proxy_validated_requests");
        let request_counts = fixture.cluster.list_nodes(Role::Proxy).into_iter().map(count_requests);
        assert!(count_requests(proxy) > 0 && request_counts.max() == Some(count_requests(proxy)));
        let machine_id = fixture.get_machine(proxy);
        fixture.cluster.network.machine_delays.insert(machine_id, 60 * MILLISECOND);
        fixture.assert_loop_cleared_once();
    });
}

#[test]
fn loop_clears_once_while_many_offers_expire() {
    run_scenario(|fixture| {
        for request_index in fixture.submit_expiring_offers(500, 3 * SECOND, 0) {
            fixture.wait_for_result(request_index);
        }
        let count_expired = |simulation: &folkring_sim::Simulation| {
            simulation
                .cluster
                .log
                .offers
                .values()
                .flatten()
                .filter(|offer| offer.status == OfferStatus::Expired)
                .count()
        };
        fixture.run_for(2 * SECOND);
        fixture.wait_until("an offer has expired", |simulation| count_expired(simulation) > 0);
        fixture.assert_loop_cleared_once();
        fixture.wait_until("all offers have expired", |simulation| count_expired(simulation) == 500);
    });
}
