//! Restarts of sequencers that need no operator, and similar ones that must still wait.

mod rolling;

use folkring_sim::{CrashKind, MILLISECOND, MessageFate, SECOND};
use folkring_storage::MemoryDiskSnapshot;
use folkring_wire::NodeId;

use crate::fixture::{Fixture, expect_commit, run_configured_scenario, run_scenario};

fn stop_machine_of(fixture: &mut Fixture, node_id: NodeId) {
    for node_id in fixture.cluster.list_machine_nodes(fixture.get_machine(node_id)) {
        fixture.cluster.crash_node(node_id, CrashKind::PowerLoss);
    }
}

fn restart_process(fixture: &mut Fixture, node_id: NodeId) {
    fixture.cluster.crash_node(node_id, CrashKind::Kill);
    fixture.cluster.restart_node(node_id);
}

/// Returns a copy of the disk from before the rebuild.
fn rebuild_sequencer(fixture: &mut Fixture, node_id: NodeId) -> MemoryDiskSnapshot {
    let snapshot = fixture.cluster.hosts[&node_id].disk.take_snapshot();
    fixture.cycle_power([node_id]);
    fixture.cluster.get_damaged_disk(node_id).wipe_disk();
    fixture.wait_until_healthy();
    snapshot
}

#[test]
fn six_machines_commit_after_one_dies_and_the_leader_loses_power() {
    run_configured_scenario(
        |config| config.machine_count = 6,
        |fixture| {
            let sequencers = fixture.list_sequencers();
            stop_machine_of(fixture, sequencers[1]);
            fixture.cycle_power([sequencers[0]]);
            fixture.assert_loop_cleared_once();
        },
    );
}

#[test]
fn three_machines_commit_after_one_dies_and_the_other_sequencers_restart_under_their_supervisors() {
    run_scenario(|fixture| {
        let sequencers = fixture.list_sequencers();
        stop_machine_of(fixture, sequencers[2]);
        for restarted in [&sequencers[..1], &sequencers[1..2], &sequencers[..2]] {
            fixture.run_workload(20, MILLISECOND);
            restarted.iter().for_each(|&node_id| restart_process(fixture, node_id));
            fixture.post_offers(1);
        }
        fixture.assert_loop_cleared_once();
    });
}

#[test]
fn disk_that_is_rolled_back_under_a_running_supervisor_forms_no_majority() {
    for damaged_index in 0..2 {
        run_scenario(|fixture| {
            let sequencers = fixture.list_sequencers();
            let (damaged, intact) = (sequencers[damaged_index], sequencers[1 - damaged_index]);
            let snapshot = fixture.cluster.hosts[&damaged].disk.take_snapshot();
            fixture.isolate_node(sequencers[2]);
            let original = expect_commit(fixture.execute_proposal(None));
            fixture.cluster.crash_node(intact, CrashKind::Kill);
            restart_process(fixture, damaged);
            fixture.cluster.get_damaged_disk(damaged).restore_snapshot(&snapshot);
            fixture.isolate_node(intact);
            // The second process finds the disk exactly as the first one left it.
            for _ in 0..2 {
                fixture.run_for(3 * SECOND);
                assert_eq!(fixture.cluster.find_leader(), None);
                restart_process(fixture, damaged);
            }
            fixture.cluster.clear_faults();
            assert_eq!(expect_commit(fixture.execute_proposal(None)), original);
            fixture.assert_branch_reached("sequencer_durable_marks_refused");
        });
    }
}

#[test]
fn cluster_restarts_with_one_disk_copy_from_before_a_rebuild() {
    for (damaged_index, rebuild_count) in [(0, 1), (1, 1), (2, 2)] {
        run_scenario(|fixture| {
            let damaged = fixture.list_sequencers()[damaged_index];
            let snapshots: Vec<_> = (0..rebuild_count).map(|_| rebuild_sequencer(fixture, damaged)).collect();
            let original = expect_commit(fixture.execute_proposal(None));
            for snapshot in &snapshots {
                fixture.cycle_cluster_power();
                fixture.cluster.get_damaged_disk(damaged).restore_snapshot(snapshot);
                fixture.wait_until_healthy();
                assert_eq!(expect_commit(fixture.execute_proposal(None)), original);
            }
            fixture.assert_branch_reached("sequencer_successor_ids_adopted");
        });
    }
}

#[test]
fn leader_forgets_what_the_adopted_id_had_acknowledged() {
    run_scenario(|fixture| {
        let damaged = fixture.list_sequencers()[1];
        let snapshot = rebuild_sequencer(fixture, damaged);
        fixture.cycle_power([damaged]);
        fixture.cluster.get_damaged_disk(damaged).restore_snapshot(&snapshot);
        let deadline = fixture.cluster.now + SECOND;
        while fixture.cluster.get_process_counter(damaged, "sequencer_successor_ids_adopted") == 0 {
            assert!(fixture.cluster.now < deadline, "node {damaged} has adopted no id");
            fixture.run_events(1);
        }
        // The leader's next heartbeat reaches the new id before any message from it reaches the leader.
        fixture.intercept_messages(MessageFate::Drop, move |envelope| envelope.from == damaged);
        fixture.run_for(SECOND);
        fixture.assert_loop_cleared_once();
    });
}

/// The membership on the old disk names the rebuilt sequencer's former id.
#[test]
fn cluster_restarts_with_one_disk_copy_from_before_the_rebuild_of_another_sequencer() {
    run_scenario(|fixture| {
        let sequencers = fixture.list_sequencers();
        let snapshot = fixture.cluster.hosts[&sequencers[0]].disk.take_snapshot();
        rebuild_sequencer(fixture, sequencers[1]);
        expect_commit(fixture.execute_proposal(None));
        fixture.cycle_cluster_power();
        fixture.cluster.get_damaged_disk(sequencers[0]).restore_snapshot(&snapshot);
        fixture.wait_until_healthy();
        fixture.assert_loop_cleared_once();
        assert!(!fixture.cluster.collect_counters().contains_key("sequencer_successor_ids_adopted"));
    });
}

/// During joint consensus the rebuilt sequencer also asks its former id for a vote, and so receives its own messages.
#[test]
fn operator_accepts_the_disks_after_a_power_loss_at_the_end_of_a_rebuild() {
    run_scenario(|fixture| {
        let sequencers = fixture.list_sequencers();
        fixture.cycle_power([sequencers[0]]);
        fixture.cluster.get_damaged_disk(sequencers[0]).wipe_disk();
        let deadline = fixture.cluster.now + 10 * SECOND;
        while fixture
            .cluster
            .get_status(sequencers[0])
            .is_none_or(|status| !status.detail.contains("is changing"))
        {
            assert!(fixture.cluster.now < deadline, "node {} has not become a voter", sequencers[0]);
            fixture.run_events(1);
        }
        fixture.cycle_power([sequencers[1], sequencers[2]]);
        fixture.run_for(3 * SECOND);
        assert_eq!(fixture.cluster.find_leader(), None);
        fixture.cluster.accept_surviving_disks();
        fixture.assert_loop_cleared_once();
    });
}
