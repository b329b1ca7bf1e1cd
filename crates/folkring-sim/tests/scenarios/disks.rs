//! Nodes that return with an empty, old, corrupt or failing disk.

use folkring_book::WriteResult;
use folkring_protocol::Message;
use folkring_sim::{CrashKind, MILLISECOND, MessageFate, SECOND, SimulationConfig};
use folkring_storage::{FileSystem, MemoryDiskSnapshot};

use crate::fixture::{Fixture, expect_commit, run_configured_scenario, run_scenario};

/// Commits the loop on two of three sequencers, destroys it on one of them and isolates the other.
fn lose_one_copy(fixture: &mut Fixture, damaged_index: usize, is_wiped: bool) {
    let sequencers = fixture.list_sequencers();
    let (damaged, intact, lagging) =
        (sequencers[damaged_index], sequencers[1 - damaged_index], sequencers[2]);
    let snapshot = if is_wiped {
        MemoryDiskSnapshot::default()
    } else {
        fixture.cluster.hosts[&damaged].disk.take_snapshot()
    };
    fixture.isolate_node(lagging);
    let original = expect_commit(fixture.execute_proposal(None));
    fixture.isolate_node(intact);
    fixture.cycle_power([damaged]);
    fixture.cluster.get_damaged_disk(damaged).restore_snapshot(&snapshot);
    let revision = fixture.cluster.log.get_last_revision();
    fixture.run_workload(50, 100 * MILLISECOND);
    assert_eq!(fixture.cluster.log.get_last_revision(), revision);
    fixture.cluster.clear_faults();
    assert_eq!(expect_commit(fixture.execute_proposal(None)), original);
}

#[test]
fn sequencer_with_an_empty_disk_does_not_form_a_majority() {
    (0..2).for_each(|damaged_index| run_scenario(|fixture| lose_one_copy(fixture, damaged_index, true)));
}

#[test]
fn sequencer_with_an_old_disk_does_not_form_a_majority() {
    (0..2).for_each(|damaged_index| run_scenario(|fixture| lose_one_copy(fixture, damaged_index, false)));
}

#[test]
fn operator_can_accept_the_surviving_disks() {
    for is_replaced in [false, true] {
        run_scenario(|fixture| {
            let sequencers = fixture.list_sequencers();
            fixture.cluster.crash_node(sequencers[0], CrashKind::PowerLoss);
            if is_replaced {
                fixture.cluster.get_damaged_disk(sequencers[0]).wipe_disk();
                fixture.cluster.restart_node(sequencers[0]);
            }
            fixture.cycle_power([sequencers[1]]);
            assert!(!matches!(
                fixture.execute_proposal(Some(fixture.gateways[0])),
                WriteResult::Committed(_)
            ));
            let status = fixture.cluster.get_status(sequencers[2]).unwrap();
            assert!(status.detail.contains("accept-surviving-disks"), "{status:?}");
            fixture.cluster.accept_surviving_disks();
            fixture.assert_loop_cleared_once();
        });
    }
}

#[test]
fn durable_report_of_a_lost_disk_does_not_count_toward_a_majority() {
    run_scenario(|fixture| {
        let [wiped, slow, dead] = fixture.get_replicas();
        let [wiped, slow, dead] = [wiped, slow, dead]
            .map(|replica| [replica, fixture.cluster.map.find_machine_log(replica).unwrap()]);
        dead.iter().for_each(|&node_id| fixture.cluster.crash_node(node_id, CrashKind::Kill));
        slow.iter().for_each(|&node_id| fixture.cluster.set_disk_stalled(node_id, true));
        let snapshots = wiped.map(|node_id| fixture.cluster.hosts[&node_id].disk.take_snapshot());
        fixture.intercept_messages(MessageFate::DeliverAndHold, |envelope| {
            matches!(envelope.message, Message::Durable(_) | Message::Synced(_))
        });
        let request_index = fixture.submit_proposal(None);
        fixture.run_for(100 * MILLISECOND);
        fixture.cycle_power(wiped);
        for (node_id, snapshot) in wiped.into_iter().zip(&snapshots) {
            fixture.cluster.get_damaged_disk(node_id).restore_snapshot(snapshot);
            fixture.cluster.set_disk_stalled(node_id, true);
        }
        fixture.run_for(SECOND);
        fixture.cluster.release_held_messages();
        slow.iter().for_each(|&node_id| fixture.cluster.set_disk_stalled(node_id, false));
        fixture.run_for(SECOND);
        assert_eq!(fixture.clients.get_result(request_index), None);
    });
}

#[test]
fn failed_fsync_stops_the_node_before_it_acknowledges() {
    run_scenario(|fixture| {
        let node_ids =
            [&fixture.list_sequencers()[..], &fixture.get_replicas(), &fixture.list_machine_logs()].concat();
        node_ids.iter().for_each(|&node_id| fixture.cluster.get_faulty_disk(node_id).fail_next_sync());
        expect_commit(fixture.execute_proposal(None));
        fixture.wait_until_healthy();
        assert!(node_ids.iter().all(|node_id| fixture.cluster.hosts[node_id].start_count > 1));
        fixture.cycle_cluster_power();
        fixture.assert_loop_cleared_once();
    });
}

#[test]
fn node_with_corrupt_files_rebuilds_from_its_peers() {
    run_configured_scenario(SimulationConfig::shrink_retention, |fixture| {
        expect_commit(fixture.execute_proposal(None));
        fixture.run_workload(200, 10 * MILLISECOND);
        for node_id in [&fixture.list_sequencers()[..], &fixture.get_replicas()].concat() {
            fixture.cycle_power([node_id]);
            let disk = fixture.cluster.get_damaged_disk(node_id);
            disk.list_files().unwrap().iter().for_each(|name| disk.corrupt_byte(name, 60).unwrap());
            fixture.wait_until_healthy();
        }
        fixture.assert_loop_cleared_once();
    });
}

#[test]
fn crash_at_each_file_operation_of_a_checkpoint_or_its_installation_loses_nothing() {
    for operation_count in 0..60 {
        let mut config = SimulationConfig::new(operation_count, 3, 1);
        config.shrink_retention();
        let mut fixture = Fixture::new(config);
        let [leader, replica] = [fixture.list_sequencers()[0], fixture.get_replicas()[0]];
        // The isolated leader appends a divergent suffix, and then falls behind the others' truncation.
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            envelope.from == leader || envelope.to == replica
        });
        fixture.run_workload(150, 25 * MILLISECOND);
        fixture.cluster.network.clear_faults();
        for node_id in [leader, replica, fixture.get_replicas()[1]] {
            fixture.cluster.get_faulty_disk(node_id).crash_after_operations(operation_count);
        }
        fixture.run_workload(50, 25 * MILLISECOND);
        fixture.recover_and_verify();
        fixture.assert_branch_reached("simulated_node_stops");
    }
}
