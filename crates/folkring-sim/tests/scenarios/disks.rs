//! Nodes that return with an empty, old, corrupt or failing disk.

use folkring_book::{Effect, Offer, Operation, Slot, WriteResult};
use folkring_gateway::ReadRequest;
use folkring_sim::{CrashKind, MILLISECOND, MessageFate, SECOND, SimulationConfig, Workload};
use folkring_storage::{FileSystem, MemoryDiskSnapshot};
use folkring_wire::admin::AdminCommand;
use folkring_wire::{Message, ShardId};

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
fn slot_move_needs_less_free_space_than_the_history_of_its_source() {
    const RESERVE_BYTES: u64 = 20_000;
    let mut config = SimulationConfig::new(0, 3, 3);
    config.shrink_retention();
    (config.settings.disk_reserve_bytes, config.settings.shard_checkpoint_log_bytes) =
        (RESERVE_BYTES, 10_000);
    let fixture = &mut Fixture::new(config);
    let Offer { member_id, offer_id, .. } = fixture.offers[0];
    for index in 0..3_000 {
        let Effect::Offer(offer) =
            fixture.commit_operation(Operation::Post(Workload::create_terms(member_id, 1)))
        else {
            unreachable!()
        };
        fixture.commit_operation(Operation::Cancel { member_id, offer_id: offer.offer_id });
        for replica in fixture.get_replicas().into_iter().filter(|_| index % 100 == 0) {
            let disk = &fixture.cluster.hosts[&replica].disk;
            disk.set_capacity(disk.get_used_bytes() + 7 * RESERVE_BYTES);
        }
    }
    let (slot, replica) = (offer_id.slot(), fixture.get_replicas()[0]);
    let (map, used_bytes) =
        (fixture.cluster.map.clone(), fixture.cluster.hosts[&replica].disk.get_used_bytes());
    assert!(used_bytes > 10 * RESERVE_BYTES, "the history has only {used_bytes} bytes");
    let source = map.get_slot_owner(slot);
    let empty_slot =
        (0..).map(Slot).find(|&other| other != slot && map.get_slot_owner(other) == source).unwrap();
    let command = AdminCommand::MoveSlots {
        first_slot: empty_slot,
        last_slot: empty_slot,
        shard_id: ShardId((source.0 + 1) % 3),
    };
    let count_written_bytes =
        |fixture: &mut Fixture| fixture.cluster.get_process_counter(replica, "shard_history_written_bytes");
    let initial_bytes = count_written_bytes(fixture);
    fixture.execute_read(ReadRequest::Admin(command), None).unwrap();
    for _ in 0..2_000 {
        fixture.run_for(50 * MILLISECOND);
        let free_bytes = fixture.cluster.hosts[&replica].disk.get_free_bytes().unwrap();
        assert!(free_bytes >= RESERVE_BYTES, "only {free_bytes} bytes are free");
    }
    assert!(count_written_bytes(fixture) - initial_bytes > used_bytes / 2, "the history was not rewritten");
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
