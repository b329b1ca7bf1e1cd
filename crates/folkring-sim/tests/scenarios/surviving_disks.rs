//! Accepting the surviving disks loses nothing that a running voter holds, also if the voters disagree on
//! the membership.

use folkring_protocol::{NodeId, Role, admin::AdminCommand, gateway::ReadRequest};
use folkring_sim::{CrashKind, MILLISECOND, SECOND};

use crate::fixture::{Fixture, expect_commit, run_configured_scenario};

/// Replaces the leader while one follower is down. Once the successor has the status `detail`, commits the loop,
/// stops the former leader and empties the other follower. Only the successor then runs and has the loop.
fn accept_disks_during_replacement(fixture: &mut Fixture, detail: &str) {
    let [replaced, wiped, lagging]: [NodeId; 3] = fixture.list_sequencers().try_into().unwrap();
    fixture.cluster.crash_node(lagging, CrashKind::PowerLoss);
    let command = AdminCommand::DrainMachine { machine_id: fixture.get_machine(replaced) };
    fixture.execute_read(ReadRequest::Admin(command), None).unwrap();
    fixture.wait_until("nodes join", |simulation| !simulation.cluster.map.joining_nodes.is_empty());
    let successor = fixture.cluster.list_nodes(Role::Sequencer)[3];
    assert!((0..10_000).any(|_| {
        fixture.run_for(MILLISECOND);
        fixture.cluster.get_status(successor).is_some_and(|status| status.detail == detail)
    }));
    let original = expect_commit(fixture.execute_proposal(None));
    fixture.cluster.crash_node(replaced, CrashKind::PowerLoss);
    fixture.cycle_power([wiped, lagging]);
    fixture.cluster.get_damaged_disk(wiped).wipe_disk();
    fixture.run_for(3 * SECOND);
    fixture.execute_disk_acceptance().unwrap().unwrap();
    // The other two are a majority in the lagging follower's membership.
    fixture.isolate_node(successor);
    fixture.run_for(3 * SECOND);
    assert_eq!(fixture.cluster.find_leader(), None);
    fixture.cluster.network.clear_faults();
    assert_eq!(expect_commit(fixture.execute_proposal(None)), original);
    fixture.post_offers(1);
}

#[test]
fn voter_that_missed_a_membership_change_does_not_outvote_the_complete_log() {
    run_configured_scenario(
        |config| config.machine_count = 4,
        |fixture| accept_disks_during_replacement(fixture, ""),
    );
}

#[test]
fn outgoing_voters_do_not_outvote_the_complete_log() {
    run_configured_scenario(
        |config| config.machine_count = 4,
        |fixture| accept_disks_during_replacement(fixture, "the set of voters is changing"),
    );
}
