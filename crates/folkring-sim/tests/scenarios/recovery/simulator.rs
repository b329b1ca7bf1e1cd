//! The simulator's own network and reference log, whose mistakes would be blamed on the servers.

use folkring_book::{MemberId, Operation};
use folkring_sim::{CrashKind, MILLISECOND, SECOND, SimulationConfig, Workload};
use folkring_wire::Role;
use folkring_wire::map::RelayTier;

use crate::fixture::{Fixture, run_scenario};

#[test]
fn reference_log_has_a_dropped_entry_that_only_zone_relays_received() {
    let mut config = SimulationConfig::new(0, 28, 1);
    let plan = &mut config.topology.plan;
    (plan.storage_group_count, plan.write_gateway_count, plan.load.feed_count) = (Some(1), Some(4), 0);
    let fixture = &mut Fixture::new(config);
    // A proxy validates a post with a UUIDv7 id from its cache alone.
    fixture.workload.id_time_ms = Some(fixture.cluster.get_true_time());
    fixture.run_for(2 * SECOND);
    for node_id in [&fixture.get_replicas()[..], &fixture.list_machine_logs()].concat() {
        fixture.cluster.crash_node(node_id, CrashKind::PowerLoss);
    }
    fixture.run_for(5 * SECOND);
    let revision = fixture.cluster.log.get_last_revision().next();
    let post = fixture.workload.create_request(Operation::Post(Workload::create_terms(MemberId(1), 1)));
    let (gateway, relay) = (fixture.gateways[0], fixture.cluster.list_nodes(Role::Relay(RelayTier::Zone))[0]);
    fixture.submit_write(&post, Some(gateway));
    fixture.run_for(100 * MILLISECOND);
    assert_eq!(fixture.cluster.get_status(relay).unwrap().revision, revision);
    assert!(fixture.cluster.log.find_transaction(revision).is_none(), "a whole batch was sent");

    fixture.cycle_cluster_power();
    for node_id in fixture.cluster.list_nodes(Role::Sequencer) {
        fixture.cluster.get_damaged_disk(node_id).wipe_disk();
    }
    fixture.run_for(2 * SECOND);
    fixture.execute_disk_acceptance().unwrap().unwrap();
    fixture.recover_and_verify();
    assert_eq!(Vec::from_iter(fixture.cluster.log.dropped_revisions()), [&revision]);
}

#[test]
fn transmission_under_a_bandwidth_limit_ends_soon_after_the_faults() {
    run_scenario(|fixture| {
        let machine_id = fixture.get_machine(fixture.list_sequencers()[2]);
        // One message now takes several minutes.
        fixture.cluster.network.limit_bandwidth(machine_id, 1e-6);
        fixture.run_for(SECOND);
        fixture.cluster.clear_faults();
        fixture.run_for(5 * SECOND);
        assert!(fixture.wait_until_healthy() < 5 * SECOND);
    });
}
