//! While a shard is down, the reads of the whole cluster wait for the hints that a witness stores for it.

use std::cell::Cell;
use std::rc::Rc;

use folkring_gateway::{ReadRequest, ReadResponse};
use folkring_sim::{CrashKind, Envelope, MILLISECOND, MessageFate, SECOND, Simulation, SimulationConfig};
use folkring_wire::admin::AdminCommand;
use folkring_wire::codec::encode_value;
use folkring_wire::hints::HintMessage;
use folkring_wire::{ClusterMap, Message, NodeId};

use super::{block_log, commit_large_posts, create_fixture, lose_all_logs, recover_from_shards};
use crate::fixture::{Fixture, carries_log};

/// Makes the first offer's shard lag as the destination of the second offer's slot, so that its hints grow with that slot.
fn create_fixture_with_lagging_destination() -> Fixture {
    let mut fixture = create_fixture();
    let (lagging, slot) = (fixture.get_replicas(), fixture.offers[1].offer_id.slot());
    let shard_id = fixture.cluster.map.get_slot_owner(fixture.offers[0].offer_id.slot());
    fixture.stall_machine_logs();
    block_log(&mut fixture, lagging.into());
    let command = AdminCommand::MoveSlots { first_slot: slot, last_slot: slot, shard_id };
    fixture.execute_read(ReadRequest::Admin(command), None).unwrap();
    fixture
}

/// Commits a post on the second offer's shard, and reads that offer at the newest revision.
#[track_caller]
fn assert_read_succeeds_after_a_write(fixture: &mut Fixture) {
    commit_large_posts(fixture, 1);
    let read = ReadRequest::Offers { offer_ids: vec![fixture.offers[1].offer_id], revision: None };
    assert_eq!(fixture.execute_read(read, None).err(), None);
}

/// Keeps the log from the first offer's shard, and returns the count of the bytes of later hints.
fn count_hint_bytes(fixture: &mut Fixture) -> Rc<Cell<usize>> {
    let (lagging, byte_count) = (fixture.get_replicas(), Rc::new(Cell::new(0)));
    let recorded_count = byte_count.clone();
    fixture.intercept_messages(MessageFate::Drop, move |envelope| {
        if matches!(envelope.message, Message::FetchedLog { .. }) && !lagging.contains(&envelope.to) {
            recorded_count.set(recorded_count.get() + encode_value(&envelope.message).len());
        }
        carries_log(&envelope.message) && lagging.contains(&envelope.to)
    });
    byte_count
}

/// The simulator charges no time for reading the log of the whole outage, so this test counts what that read yields.
#[test]
fn new_leader_does_not_read_the_hints_again_that_the_witness_holds() {
    let fixture = &mut create_fixture_with_lagging_destination();
    commit_large_posts(fixture, 50);
    fixture.run_for(20 * SECOND);
    let byte_count = count_hint_bytes(fixture);
    fixture.change_leader();
    fixture.run_for(SECOND);
    assert_read_succeeds_after_a_write(fixture);
    assert!(byte_count.get() < 100_000, "the new leader sent {} bytes of hints", byte_count.get());
}

/// The first posts follow the start of the move within one collection, and the others follow the shard's last own write.
#[test]
fn hints_include_the_slots_that_move_to_the_lagging_shard() {
    let fixture = &mut create_fixture_with_lagging_destination();
    let byte_count = count_hint_bytes(fixture);
    for _ in 0..2 {
        commit_large_posts(fixture, 5);
        fixture.run_for(2 * SECOND);
        assert!(byte_count.take() > 3 * 5 * 19_000, "a witness replica lacks a post");
        let witness = fixture.cluster.map.shards[1].replicas[0];
        assert!(fixture.cluster.get_process_counter(witness, "shard_hint_files") > 0);
    }
}

/// The posts commit before the next extension of the hints, so the new leader must send them.
#[test]
fn hints_that_take_a_second_to_arrive_do_not_saturate_the_link() {
    let fixture = &mut create_fixture_with_lagging_destination();
    commit_large_posts(fixture, 1);
    fixture.run_for(SECOND);
    commit_large_posts(fixture, 50);
    let byte_count = count_hint_bytes(fixture);
    fixture.change_leader();
    let (lagging, replicas) = (fixture.get_replicas(), super::list_replicas(fixture));
    let witnesses = Vec::from_iter(replicas.into_iter().filter(|replica| !lagging.contains(replica)));
    while byte_count.get() < 500_000 {
        fixture.run_events(1);
        assert!(fixture.cluster.now < 60 * SECOND, "the new leader sends no hints");
    }
    witnesses.iter().for_each(|&replica| fixture.cluster.set_paused(replica, true));
    fixture.run_for(SECOND * 9 / 10);
    witnesses.iter().for_each(|&replica| fixture.cluster.set_paused(replica, false));
    assert_read_succeeds_after_a_write(fixture);
    assert!(byte_count.get() < 3_500_000, "the new leader sent {} bytes of hints", byte_count.get());
}

/// The first storage group lags with a pending cancel, and the leader's hints reach only one of the two others.
#[test]
fn reads_wait_only_once_for_a_storage_group_that_stores_no_hints() {
    let mut config = SimulationConfig::new(0, 12, 12);
    config.topology.plan.storage_group_count = Some(3);
    let fixture = &mut Fixture::new(config);
    let shards = fixture.cluster.map.shards.clone();
    let list_group_nodes = |shard_index: usize| {
        let machine_ids = shards[shard_index].replicas.map(|replica| fixture.get_machine(replica));
        machine_ids.map(|machine_id| fixture.cluster.list_machine_nodes(machine_id)).concat()
    };
    let lagging = list_group_nodes(0);
    let witness_index = shards.iter().position(|shard| !lagging.contains(&shard.replicas[0])).unwrap();
    let unreachable = list_group_nodes(witness_index);
    assert!(shards.iter().filter(|shard| unreachable.contains(&shard.replicas[0])).count() >= 4);
    let replicas = super::list_replicas(fixture);
    fixture.run_for(SECOND);
    fixture.stall_machine_logs();
    fixture.intercept_messages(MessageFate::Drop, move |envelope| match &envelope.message {
        Message::Hint(_) => unreachable.contains(&envelope.to) && replicas.contains(&envelope.to),
        message => carries_log(message) && lagging.contains(&envelope.to) && replicas.contains(&envelope.to),
    });
    let (operation, previous_revision) = (fixture.build_cancel(), fixture.cluster.log.get_last_revision());
    let cancel = fixture.workload.create_request(operation);
    fixture.submit_write(&cancel, None);
    fixture.run_for(2 * SECOND);
    assert_eq!(fixture.cluster.log.get_last_revision(), previous_revision.next());
    let (offer_id, start_time) = (fixture.offers[witness_index].offer_id, fixture.cluster.now);
    let read = ReadRequest::Offers { offer_ids: vec![offer_id], revision: None };
    assert_eq!(fixture.execute_read(read, None).err(), None);
    assert!(fixture.cluster.now < start_time + SECOND / 10, "the read waited for a second witness timeout");
    fixture.recover_and_verify();
}

/// The first shard lags, and the second is its witness. The log is truncated, so each replica of the third copies a peer.
fn verify_recovery_after_rebuilds(hint_fate: MessageFate, before_rebuilds: impl FnOnce(&mut Fixture)) {
    let mut config = SimulationConfig::new(0, 3, 3);
    let settings = &mut config.settings;
    (settings.max_log_bytes, settings.sequencer_segment_bytes, settings.stream_buffer_bytes) =
        (100_000, 10_000, 10_000);
    let fixture = &mut Fixture::new(config);
    for _ in 0..30 {
        commit_large_posts(fixture, 1);
    }
    fixture.run_for(2 * SECOND);
    fixture.assert_branch_reached("sequencer_log_truncations");
    fixture.intercept_messages(hint_fate, |envelope| matches!(envelope.message, Message::Hint(_)));
    let (lagging, rebuilt) = (fixture.get_replicas(), fixture.cluster.map.shards[2].replicas);
    lagging.iter().for_each(|&replica| fixture.cluster.crash_node(replica, CrashKind::Kill));
    fixture.run_for(2 * SECOND);
    commit_large_posts(fixture, 1);
    fixture.run_for(SECOND);
    before_rebuilds(fixture);
    for replica in rebuilt {
        fixture.cycle_power([replica]);
        fixture.cluster.get_damaged_disk(replica).wipe_disk();
        fixture.wait_until("the replica is rebuilt", |simulation| {
            simulation.cluster.get_status(replica).is_some_and(|status| status.is_healthy)
        });
        fixture.run_for(SECOND);
    }
    lose_all_logs(fixture);
    fixture.cluster.clear_faults();
    fixture.run_for(2 * SECOND);
    recover_from_shards(fixture);
    fixture.recover_and_verify();
}

#[test]
fn logs_are_recovered_after_all_replicas_of_a_shard_were_rebuilt_during_the_outage_of_another() {
    verify_recovery_after_rebuilds(MessageFate::Deliver, |_| ());
}

/// Release 0.2.0 stored no hints.
#[test]
#[should_panic(expected = "no log still lists the loops between them")]
fn known_issue_recovery_is_refused_if_a_shard_is_behind_the_other_logs_and_has_no_hints() {
    verify_recovery_after_rebuilds(MessageFate::Drop, |_| ());
}

/// The witness has hints, but the next one is delayed until the third shard has lost the only logs of a later revision.
#[test]
#[should_panic(expected = "no log still lists the loops between them")]
fn known_issue_recovery_is_refused_if_all_replicas_of_a_shard_are_rebuilt_between_two_hints() {
    verify_recovery_after_rebuilds(MessageFate::Deliver, |fixture| {
        fixture.run_for(20 * SECOND);
        let witness = fixture.cluster.map.shards[1].replicas[0];
        assert!(fixture.cluster.get_process_counter(witness, "shard_hint_files") > 0);
        block_hints(fixture, |_| true);
        commit_large_posts(fixture, 1);
    });
}

/// Each of three shards has a storage group of its own. The log is truncated, so a successor copies a peer.
fn create_fixture_with_truncated_log(configure: impl FnOnce(&mut SimulationConfig)) -> Fixture {
    let mut config = SimulationConfig::new(0, 18, 3);
    config.topology.plan.storage_group_count = Some(3);
    let settings = &mut config.settings;
    (settings.max_log_bytes, settings.sequencer_segment_bytes, settings.stream_buffer_bytes) =
        (100_000, 10_000, 10_000);
    configure(&mut config);
    let mut fixture = Fixture::new(config);
    // The first checkpoint can precede the replicas' first reports, and then retains every slice. The second drops them.
    for post_count in [20, 10] {
        (0..post_count).for_each(|_| commit_large_posts(&mut fixture, 1));
        fixture.run_for(2 * SECOND);
    }
    fixture.assert_branch_reached("sequencer_log_truncations");
    fixture
}

/// The replicas of the first shard, each after its machine log.
fn list_first_storage_nodes(fixture: &Fixture) -> Vec<NodeId> {
    let list_nodes = |replica| {
        let mut node_ids = fixture.list_machine_logs();
        node_ids.retain(|&node_id| fixture.get_machine(node_id) == fixture.get_machine(replica));
        node_ids.push(replica);
        node_ids
    };
    fixture.get_replicas().map(list_nodes).concat()
}

/// The first shard is down, and lags by one post to the second.
fn create_fixture_with_spares(configure: impl FnOnce(&mut SimulationConfig)) -> Fixture {
    let mut fixture = create_fixture_with_truncated_log(configure);
    for node_id in list_first_storage_nodes(&fixture) {
        fixture.cluster.crash_node(node_id, CrashKind::Kill);
    }
    commit_large_posts(&mut fixture, 1);
    fixture
}

fn drain_machines(fixture: &mut Fixture, replicas: &[NodeId]) {
    for machine_id in Vec::from_iter(replicas.iter().map(|&replica| fixture.get_machine(replica))) {
        fixture.execute_read(ReadRequest::Admin(AdminCommand::DrainMachine { machine_id }), None).unwrap();
    }
}

fn are_removed(map: &ClusterMap, replicas: &[NodeId]) -> bool {
    replicas.iter().all(|replica| !map.nodes.contains_key(replica))
}

/// The last write is older than `revision_retention_ms`, so no predecessor stays for its old revisions.
fn verify_recovery_after_idle_drains(shard_index: usize, hint_fate_during_drains: MessageFate) {
    let fixture = &mut create_fixture_with_spares(|config| config.settings.revision_retention_ms = 4_000);
    fixture.run_for(8 * SECOND);
    let is_hint = |envelope: &Envelope| matches!(envelope.message, Message::Hint(_));
    fixture.intercept_messages(hint_fate_during_drains, is_hint);
    fixture.run_for(SECOND);
    let replicas = fixture.cluster.map.shards[shard_index].replicas;
    drain_machines(fixture, &replicas);
    if hint_fate_during_drains != MessageFate::Drop {
        let role = fixture.cluster.map.nodes[&replicas[0]].role;
        fixture.wait_until("the successors have copied the replicas", |Simulation { cluster, .. }| {
            let statuses = cluster.map.list_nodes(role).filter_map(|node_id| cluster.get_status(node_id));
            statuses.filter(|status| status.is_healthy).count() == 2 * replicas.len()
        });
        fixture.run_for(200 * MILLISECOND);
        assert_eq!(fixture.cluster.map.shards[shard_index].replicas, replicas);
        fixture.intercept_messages(MessageFate::Drop, is_hint);
    }
    fixture.wait_until("all replicas are replaced", |simulation| {
        are_removed(&simulation.cluster.map, &replicas)
    });
    fixture.assert_branch_reached("shard_rebuilds");
    fixture.run_for(100 * MILLISECOND);
    recover_with_all_nodes(fixture);
}

fn recover_with_all_nodes(fixture: &mut Fixture) {
    lose_all_logs(fixture);
    fixture.cycle_cluster_power();
    fixture.cluster.clear_faults();
    fixture.run_for(2 * SECOND);
    recover_from_shards(fixture);
    fixture.recover_and_verify();
}

#[test]
fn logs_are_recovered_if_all_replicas_of_a_shard_were_replaced_after_the_last_hint() {
    verify_recovery_after_idle_drains(2, MessageFate::Drop);
}

/// The predecessors' hints are deleted, so the successors must have received theirs while they joined.
#[test]
fn logs_are_recovered_if_all_replicas_of_the_witness_were_replaced_after_the_last_hint() {
    verify_recovery_after_idle_drains(1, MessageFate::Deliver);
}

/// Two replicas are replaced during writes. The third has the only older log, and loses its disk with the sequencers.
#[test]
fn logs_are_recovered_if_the_last_old_log_of_a_shard_is_lost_before_the_next_hint() {
    for delay_ms in [0, 50, 100, 150, 200] {
        let fixture = &mut create_fixture_with_spares(|config| config.settings.health_interval_ms = 40);
        fixture.run_for(SECOND + delay_ms * MILLISECOND);
        let [drained @ .., last] = fixture.cluster.map.shards[2].replicas;
        drain_machines(fixture, &drained);
        while !are_removed(&fixture.cluster.map, &drained) {
            commit_large_posts(fixture, 1);
            assert!(fixture.cluster.now < 60 * SECOND, "the replicas are not replaced");
        }
        fixture.run_for(30 * MILLISECOND);
        fixture.cycle_power([last]);
        fixture.cluster.get_damaged_disk(last).wipe_disk();
        recover_with_all_nodes(fixture);
    }
}

/// No transaction is missing, but only the deleted predecessors had the maps that began the drain.
#[test]
fn logs_are_recovered_if_the_witness_was_stalled_during_an_idle_drain() {
    for has_later_write in [false, true] {
        let fixture = &mut create_fixture_with_spares(|config| config.settings.revision_retention_ms = 4_000);
        fixture.run_for(8 * SECOND);
        let [witnesses, replicas] = [1, 2].map(|index| fixture.cluster.map.shards[index].replicas);
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            matches!(envelope.message, Message::Hint(_))
                || carries_log(&envelope.message) && witnesses.contains(&envelope.to)
        });
        replace_replicas(fixture, &replicas);
        if has_later_write {
            post_to_third_shard(fixture);
        }
        fixture.run_for(100 * MILLISECOND);
        recover_with_all_nodes(fixture);
    }
}

fn replace_replicas(fixture: &mut Fixture, replicas: &[NodeId]) {
    drain_machines(fixture, replicas);
    fixture
        .wait_until("all replicas are replaced", |simulation| are_removed(&simulation.cluster.map, replicas));
}

fn post_to_third_shard(fixture: &mut Fixture) {
    let operation = super::build_large_post(fixture.offers[2].member_id);
    fixture.commit_operation(operation);
}

fn block_hints(fixture: &mut Fixture, is_blocked: impl Fn(NodeId) -> bool + 'static) {
    fixture.intercept_messages(MessageFate::Drop, move |envelope| {
        matches!(envelope.message, Message::Hint(HintMessage::Collect(_))) && is_blocked(envelope.to)
    });
}

/// The second shard has timed out, so the third is the witness. Only the predecessors' logs show that the last post is no
/// loop of the lagging shard.
#[test]
fn logs_are_recovered_if_the_witness_stored_no_hint_during_a_drain_after_a_write() {
    let fixture = &mut create_fixture_with_spares(|_| {});
    let [replicas, witnesses] = [1, 2].map(|index| fixture.cluster.map.shards[index].replicas);
    block_hints(fixture, move |node_id| replicas.contains(&node_id));
    fixture.change_leader();
    fixture.run_for(3 * SECOND);
    block_hints(fixture, move |node_id| witnesses.contains(&node_id));
    commit_large_posts(fixture, 1);
    let (start_time, [drained @ .., last]) = (fixture.cluster.now, replicas);
    replace_replicas(fixture, &drained);
    assert!(fixture.cluster.now < start_time + 10 * SECOND, "the drain waited for another witness");
    fixture.run_for(100 * MILLISECOND);
    fixture.cycle_power([last]);
    fixture.cluster.get_damaged_disk(last).wipe_disk();
    recover_with_all_nodes(fixture);
}

/// The first shard is down, and a read has shown its last cancel, which only the hints on the second shard have.
fn create_fixture_with_hinted_cancel() -> Fixture {
    let mut fixture =
        create_fixture_with_truncated_log(|config| config.settings.revision_retention_ms = 4_000);
    let node_ids = list_first_storage_nodes(&fixture);
    block_log(&mut fixture, node_ids.clone());
    let (operation, revision) = (fixture.build_cancel(), fixture.cluster.log.get_last_revision().next());
    let (cancel, gateway) = (fixture.workload.create_request(operation), fixture.gateways[0]);
    fixture.submit_write(&cancel, Some(gateway));
    fixture.run_for(50 * MILLISECOND);
    node_ids.into_iter().for_each(|node_id| fixture.cluster.crash_node(node_id, CrashKind::Kill));
    fixture.run_for(SECOND);
    let response = fixture.execute_read(ReadRequest::Revision, None);
    assert!(matches!(response, Ok(ReadResponse::Revision(shown)) if shown == revision), "{response:?}");
    fixture
}

#[test]
fn witness_is_not_replaced_until_its_successors_have_the_hints() {
    let fixture = &mut create_fixture_with_hinted_cancel();
    let witnesses = fixture.cluster.map.shards[1].replicas;
    block_hints(fixture, move |node_id| !witnesses.contains(&node_id));
    drain_machines(fixture, &witnesses);
    fixture.run_for(10 * SECOND);
    fixture.assert_branch_reached("shard_rebuilds");
    recover_with_all_nodes(fixture);
    assert_eq!(fixture.cluster.log.dropped_revisions().len(), 0);
}

/// The sequencers have the whole log, so the replica needs no rebuild, and no extension of the hints is due.
#[test]
fn witness_replica_with_a_new_disk_receives_its_hints_again() {
    let fixture = &mut create_fixture();
    fixture.stall_machine_logs();
    block_log(fixture, fixture.get_replicas().into());
    commit_large_posts(fixture, 1);
    let replica = fixture.cluster.map.shards[1].replicas[0];
    fixture.run_for(2 * SECOND);
    assert_eq!(fixture.cluster.get_process_counter(replica, "shard_hint_files"), 1);
    fixture.cycle_power([replica]);
    fixture.cluster.get_damaged_disk(replica).wipe_disk();
    fixture.run_for(3 * SECOND);
    assert_eq!(fixture.cluster.get_process_counter(replica, "shard_hint_files"), 1);
}

/// No read waits for a hint, but the other shards truncate their logs.
#[test]
fn witness_that_stores_no_periodic_extension_times_out() {
    let fixture = &mut create_fixture_with_spares(|config| {
        config.shrink_retention();
        config.settings.revision_retention_ms = 4_000;
    });
    fixture.run_for(SECOND);
    let witnesses = fixture.cluster.map.shards[1].replicas;
    block_hints(fixture, move |node_id| witnesses.contains(&node_id));
    for _ in 0..50 {
        commit_large_posts(fixture, 3);
        fixture.run_for(200 * MILLISECOND);
    }
    recover_with_all_nodes(fixture);
}
