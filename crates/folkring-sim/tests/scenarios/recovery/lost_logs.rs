//! `accept-surviving-disks` succeeds whenever the storage disks are intact, whatever the shards lack.

mod repeated;
mod replaced_replicas;
mod slow_links;
mod witnesses;

use std::cell::Cell;
use std::rc::Rc;

use folkring_book::{
    Effect, MemberId, OfferTerms, Operation, Revision,
    limits::{MAX_QUANTITY, MAX_WANT_COUNT},
};
use folkring_gateway::ReadRequest;
use folkring_sim::{
    Cluster, CrashKind, Envelope, MILLISECOND, MessageFate, SECOND, SimulationConfig, Workload,
    create_machine_address,
};
use folkring_wire::admin::AdminCommand;
use folkring_wire::batch::Control;
use folkring_wire::codec::encode_value;
use folkring_wire::hints::HintMessage;
use folkring_wire::stream::{FetchReply, FetchRequest, PublisherMessage};
use folkring_wire::{ClusterMap, Message, NodeId, Role};

use crate::fixture::{
    Fixture, carries_candidates, carries_log, expect_commit, run_configured_scenario, run_scenario,
};

/// Empties the disks of all sequencers and the relays' buffers, and ends the faults of the network.
fn lose_all_logs(fixture: &mut Fixture) {
    let mut nodes = fixture.cluster.map.nodes.clone();
    nodes.retain(|_, spec| matches!(spec.role, Role::Sequencer | Role::Relay(_) | Role::MachineLog));
    fixture.cycle_power(nodes.into_keys());
    for node_id in fixture.cluster.list_nodes(Role::Sequencer) {
        fixture.cluster.get_damaged_disk(node_id).wipe_disk();
    }
    fixture.cluster.network.clear_faults();
    fixture.run_for(2 * SECOND);
}

#[track_caller]
fn recover_from_shards(fixture: &mut Fixture) {
    fixture.execute_disk_acceptance().unwrap().unwrap();
    fixture.cluster.clear_faults();
    fixture.wait_until_healthy();
}

fn block_log(fixture: &mut Fixture, node_ids: Vec<NodeId>) {
    fixture.intercept_messages(MessageFate::Drop, move |envelope| {
        carries_log(&envelope.message) && node_ids.contains(&envelope.to)
    });
}

fn list_replicas(fixture: &Fixture) -> Vec<NodeId> {
    fixture.cluster.map.shards.iter().flat_map(|shard| shard.replicas).collect()
}

pub(super) fn build_large_post(member_id: MemberId) -> Operation {
    let wants = crate::large_replies::build_large_wants(MAX_QUANTITY);
    Operation::Post(OfferTerms { wants, ..Workload::create_terms(member_id, 1) })
}

/// Commits posts with more than 25 MiB of log on the shard of the second offer.
fn post_large_offers(fixture: &mut Fixture) {
    const MIN_WANT_BYTES: usize = 19;
    commit_large_posts(fixture, (25_usize << 20).div_ceil(MIN_WANT_BYTES * MAX_WANT_COUNT));
}

/// Each post has about 20 KB, and belongs to the member of the second offer.
fn commit_large_posts(fixture: &mut Fixture, post_count: usize) {
    for group in vec![fixture.offers[1].member_id; post_count].chunks(100) {
        let submit_post = |&member_id| {
            let request = fixture.workload.create_request(build_large_post(member_id));
            fixture.submit_write(&request, None)
        };
        for request_index in Vec::from_iter(group.iter().map(submit_post)) {
            expect_commit(fixture.wait_for_result(request_index));
        }
    }
}

/// The first seed, with UUIDv7 ids so that a lagging shard need not validate them.
fn create_fixture() -> Fixture {
    let mut config = SimulationConfig::new(0, 3, 3);
    let settings = &mut config.settings;
    (settings.window_entries, settings.stream_window_bytes, settings.stream_buffer_bytes) =
        (1 << 14, 1 << 27, 1 << 27);
    let mut fixture = Fixture::new(config);
    fixture.workload.id_time_ms = Some(fixture.cluster.get_true_time());
    fixture.run_for(SECOND);
    fixture
}

/// The posts are acknowledged while they are only unconfirmed entries of the machine logs.
#[test]
fn machine_logs_that_are_25_mib_ahead_of_their_replicas_are_recovered() {
    let fixture = &mut create_fixture();
    let (replicas, machine_logs) = (list_replicas(fixture), fixture.list_machine_logs());
    fixture.intercept_messages(MessageFate::Drop, move |envelope| match envelope.message {
        Message::FromPublisher(PublisherMessage::Tail { .. }) => false,
        ref message => {
            carries_log(message) && (replicas.contains(&envelope.to) || machine_logs.contains(&envelope.to))
        }
    });
    post_large_offers(fixture);
    lose_all_logs(fixture);
    recover_from_shards(fixture);
    assert_eq!(fixture.cluster.log.dropped_revisions().len(), 0);
    fixture.recover_and_verify();
}

#[test]
fn excerpt_and_first_snapshot_of_25_mib_are_sent_in_pages() {
    let fixture = &mut create_fixture();
    let shards = fixture.cluster.map.shards.clone();
    fixture.stall_machine_logs();
    // The excerpts also have what the one lagging replica of each other shard lacks.
    block_log(
        fixture,
        [&shards[0].replicas[..], &shards[1].replicas[..1], &shards[2].replicas[..1]].concat(),
    );
    fixture.submit_proposal(None);
    fixture.run_for(100 * MILLISECOND);
    let revision = fixture.cluster.log.get_last_revision();
    assert!(fixture.cluster.log.find_transaction(revision).unwrap().receipt.is_some());
    post_large_offers(fixture);
    lose_all_logs(fixture);
    fixture.intercept_messages(MessageFate::Drop, |envelope| {
        matches!(envelope.message, Message::Sequencer(_) | Message::RecoveryReply { .. })
            && encode_value(&envelope.message).len() > 4 << 20
    });
    fixture.execute_disk_acceptance().unwrap().unwrap();
    assert_eq!(expect_commit(fixture.execute_proposal(None)).revision, revision);
    fixture.recover_and_verify();
}

/// Restarts the replicas of the other shards from checkpoints, after which they no longer know earlier positions.
fn forget_positions(fixture: &mut Fixture) {
    let lagging = fixture.get_replicas();
    let replicas = Vec::from_iter(list_replicas(fixture).into_iter().filter(|id| !lagging.contains(id)));
    let count_checkpoints = |fixture: &Fixture| {
        Vec::from_iter(
            replicas.iter().map(|&id| fixture.cluster.get_process_counter(id, "shard_checkpoints")),
        )
    };
    // The first checkpoint may have begun earlier.
    let initial_counts = count_checkpoints(fixture);
    while count_checkpoints(fixture).iter().zip(&initial_counts).any(|(&count, initial)| count < initial + 2)
    {
        for member_id in [fixture.offers[1].member_id, fixture.offers[2].member_id] {
            let Effect::Offer(offer) = fixture.commit_operation(build_large_post(member_id)) else {
                unreachable!()
            };
            fixture.commit_operation(Operation::Cancel { member_id, offer_id: offer.offer_id });
        }
    }
    fixture.cycle_power(replicas);
}

fn checkpoint_often(config: &mut SimulationConfig) {
    (config.settings.shard_checkpoint_log_bytes, config.settings.revision_retention_ms) = (1, 500);
}

#[test]
fn unconfirmed_write_is_kept_when_only_the_terms_of_other_shards_show_its_commit() {
    for changes_leader in [false, true] {
        run_configured_scenario(checkpoint_often, |fixture| {
            fixture.run_for(SECOND);
            let replicas = fixture.get_replicas();
            block_log(fixture, replicas.into());
            let expected = fixture.cancel_first_offer();
            fixture.stall_machine_logs();
            if changes_leader {
                fixture.change_leader();
            }
            forget_positions(fixture);
            lose_all_logs(fixture);
            recover_from_shards(fixture);
            assert_eq!(fixture.cancel_first_offer(), expected);
        });
    }
}

#[test]
fn unconfirmed_write_is_dropped_when_only_the_terms_of_other_shards_show_its_replacement() {
    run_configured_scenario(checkpoint_often, |fixture| {
        let (replicas, leader) = (fixture.get_replicas(), fixture.list_sequencers()[0]);
        fixture.run_for(SECOND);
        // The machine logs sync a cancel that no follower receives.
        fixture.intercept_messages(MessageFate::Drop, |envelope| {
            matches!(envelope.message, Message::Sequencer(_))
        });
        let (operation, gateway) = (fixture.build_cancel(), fixture.gateways[0]);
        let cancel = fixture.workload.create_request(operation);
        fixture.submit_write(&cancel, Some(gateway));
        fixture.run_for(50 * MILLISECOND);
        fixture.stall_machine_logs();
        fixture.cluster.crash_node(leader, CrashKind::PowerLoss);
        let frontends = [fixture.cluster.list_nodes(Role::Proxy), fixture.gateways.clone()].concat();
        fixture.cycle_power(frontends);
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            carries_log(&envelope.message) && replicas.contains(&envelope.to) || carries_candidates(envelope)
        });
        fixture.wait_until("a leader is elected", |simulation| simulation.cluster.find_leader().is_some());
        block_log(fixture, replicas.into());
        forget_positions(fixture);
        fixture.cluster.restart_node(leader);
        lose_all_logs(fixture);
        recover_from_shards(fixture);
        fixture.assert_loop_cleared_once();
    });
}

#[test]
fn new_shard_that_is_far_behind_needs_no_loops() {
    run_configured_scenario(
        |config| {
            (config.machine_count, config.topology.shard_count) = (9, Some(1));
            config.topology.core_counts = vec![4; 9];
            config.topology.plan.storage_group_count = Some(2);
            checkpoint_often(config);
            let settings = &mut config.settings;
            (settings.shard_segment_bytes, settings.stream_buffer_bytes, settings.fetch_bytes) =
                (500, 500, 500);
        },
        |fixture| {
            let old_replicas = fixture.get_replicas();
            for _ in 0..10 {
                fixture.post_offers(10);
                fixture.run_for(300 * MILLISECOND);
            }
            // The new replicas read the log from its start, and receive only its first entries.
            fixture.intercept_messages(MessageFate::Drop, |envelope| {
                matches!(
                    envelope.message,
                    Message::FetchLog { request: FetchRequest::AfterIndex { index: 1.., .. }, .. }
                )
            });
            let addresses = (9..12).map(create_machine_address).collect();
            let command = AdminCommand::AddMachines { addresses, core_counts: Vec::new() };
            fixture.execute_read(ReadRequest::Admin(command), None).unwrap();
            fixture.wait_until("a shard is added", |simulation| simulation.cluster.map.shards.len() > 1);
            fixture.run_for(3 * SECOND);
            let get_revision = |node_id| fixture.cluster.get_status(node_id).unwrap().revision;
            assert!(get_revision(fixture.cluster.map.shards[1].replicas[0]) < get_revision(old_replicas[0]));
            lose_all_logs(fixture);
            recover_from_shards(fixture);
            fixture.assert_loop_cleared_once();
        },
    );
}

#[test]
fn generation_that_reached_no_shard_keeps_its_revisions() {
    run_scenario(|fixture| {
        let mut start_revisions = Vec::new();
        for _ in 0..3 {
            lose_all_logs(fixture);
            let replicas = list_replicas(fixture);
            block_log(fixture, replicas);
            fixture.execute_disk_acceptance().unwrap().unwrap();
            fixture
                .wait_until("a leader is elected", |simulation| simulation.cluster.find_leader().is_some());
            start_revisions
                .push(fixture.cluster.get_status(fixture.list_sequencers()[0]).unwrap().revision.0);
        }
        assert!(
            start_revisions.is_sorted_by(|earlier, later| earlier + (1 << 32) <= *later),
            "{start_revisions:?}"
        );
    });
}

/// Starts to replace the first replica of the first offer's shard, and cancels that offer just before the controller
/// learns that the successor is ready. From the cancel on, the successor and the second replica lose the messages that
/// `is_lost` selects. Returns the successor and the effect of the cancel.
fn cancel_during_replacement(fixture: &mut Fixture, is_lost: fn(&Message) -> bool) -> (NodeId, Effect) {
    let (shard_id, [predecessor, lagging, _]) =
        (fixture.cluster.map.get_slot_owner(fixture.offers[0].offer_id.slot()), fixture.get_replicas());
    let command = AdminCommand::DrainMachine { machine_id: fixture.get_machine(predecessor) };
    fixture.execute_read(ReadRequest::Admin(command), None).unwrap();
    let find_successor = |cluster: &Cluster| cluster.map.list_nodes(Role::Shard(shard_id)).nth(3);
    fixture.wait_until("a successor joins", |simulation| find_successor(&simulation.cluster).is_some());
    let successor = find_successor(&fixture.cluster).unwrap();
    // The controller completes the replacement only when it has the successor's health report.
    let is_new_report = move |envelope: &Envelope| {
        envelope.from == successor && matches!(envelope.message, Message::Health { .. })
    };
    fixture.intercept_messages(MessageFate::Hold, is_new_report);
    fixture.wait_until("the successor is current", |simulation| {
        simulation.cluster.get_status(successor).is_some_and(|status| status.is_healthy)
    });
    fixture.run_for(SECOND);
    fixture.post_offers(3);
    fixture.run_for(600 * MILLISECOND);
    fixture.stall_machine_logs();
    let is_blocked =
        move |envelope: &Envelope| is_lost(&envelope.message) && [lagging, successor].contains(&envelope.to);
    fixture.cluster.network.set_filter(move |envelope| match envelope {
        _ if is_blocked(envelope) => MessageFate::Drop,
        _ if is_new_report(envelope) => MessageFate::Hold,
        _ => MessageFate::Deliver,
    });
    let effect = fixture.cancel_first_offer();
    fixture.cluster.release_held_messages();
    fixture.intercept_messages(MessageFate::Drop, is_blocked);
    (successor, effect)
}

#[test]
fn successor_does_not_stand_in_for_a_silent_replica_before_its_shard_has_applied_the_map() {
    run_configured_scenario(
        |config| config.machine_count = 4,
        |fixture| {
            let [_, lagging, silent] = fixture.get_replicas();
            let (successor, expected) = cancel_during_replacement(fixture, |_| false);
            let has_successor =
                move |map: &ClusterMap| map.shards.iter().any(|shard| shard.replicas.contains(&successor));
            fixture.intercept_messages(MessageFate::Drop, move |envelope| match &envelope.message {
                Message::FromPublisher(PublisherMessage::Batches { batches, .. })
                | Message::FetchedLog { reply: FetchReply::Batches(batches), .. } => {
                    [lagging, successor].contains(&envelope.to)
                        && batches.iter().any(
                            |batch| matches!(&batch.control, Some(Control::Map(map)) if has_successor(map)),
                        )
                }
                _ => false,
            });
            fixture.wait_until("the successor is a replica", |simulation| {
                has_successor(&simulation.cluster.map)
            });
            fixture.cluster.crash_node(silent, CrashKind::PowerLoss);
            lose_all_logs(fixture);
            let reason = fixture.execute_disk_acceptance().unwrap().unwrap_err();
            assert!(reason.contains(&format!("replica nodes [{silent}]")), "{reason}");
            fixture.cluster.restart_node(silent);
            recover_from_shards(fixture);
            assert_eq!(fixture.cancel_first_offer(), expected);
        },
    );
}

/// The cancel is acknowledged by the replica that is being replaced and by one whose disk is then lost.
#[test]
fn replica_is_not_replaced_while_it_is_one_of_two_holders_of_an_acknowledged_write() {
    run_configured_scenario(
        |config| config.machine_count = 4,
        |fixture| {
            let [predecessor, _, wiped] = fixture.get_replicas();
            let (_, expected) = cancel_during_replacement(fixture, carries_log);
            let deadline = fixture.cluster.now + SECOND;
            fixture.wait_until("the replica is replaced, or a second has passed", |simulation| {
                !simulation.cluster.map.nodes.contains_key(&predecessor) || simulation.cluster.now >= deadline
            });
            fixture.cycle_power([wiped]);
            fixture.cluster.get_damaged_disk(wiped).wipe_disk();
            lose_all_logs(fixture);
            recover_from_shards(fixture);
            assert_eq!(fixture.cancel_first_offer(), expected);
        },
    );
}

/// A fill commits on two sequencers and reaches only the replicas of the first one's machine. That machine is down when the
/// second sequencer starts from an older disk.
#[test]
fn revision_that_only_an_absent_machine_has_is_not_issued_again() {
    run_scenario(|fixture| {
        let [absent, rolled_back, lagging]: [NodeId; 3] = fixture.list_sequencers().try_into().unwrap();
        let absent_nodes = fixture.cluster.list_machine_nodes(fixture.get_machine(absent));
        fixture.run_for(SECOND);
        fixture.cluster.crash_node(lagging, CrashKind::PowerLoss);
        let old_disk = fixture.cluster.hosts[&rolled_back].disk.take_snapshot();
        let mut storage_nodes = [list_replicas(fixture), fixture.list_machine_logs()].concat();
        storage_nodes.retain(|node_id| !absent_nodes.contains(node_id));
        block_log(fixture, storage_nodes);
        let (operation, lost_revision) =
            (fixture.build_fill(1), fixture.cluster.log.get_last_revision().next());
        let fill = fixture.workload.create_request(operation);
        fixture.submit_write(&fill, None);
        fixture.run_for(400 * MILLISECOND);
        assert_eq!(fixture.cluster.log.get_last_revision(), lost_revision);
        fixture.cycle_cluster_power();
        absent_nodes.iter().for_each(|&node_id| fixture.cluster.crash_node(node_id, CrashKind::PowerLoss));
        fixture.cluster.get_damaged_disk(rolled_back).restore_snapshot(&old_disk);
        fixture.cluster.network.clear_faults();
        fixture.run_for(2 * SECOND);
        let absent_machine = fixture.get_machine(absent);
        fixture.accept_disks_without([absent_machine]).unwrap().unwrap();
        assert!(expect_commit(fixture.execute_write(&fill, None)).revision > lost_revision);
        fixture.cluster.clear_faults();
        fixture.wait_until_healthy();
    });
}

/// No write waits for the destination of a move, so only the periodic extension writes its hints. They must still reach the
/// part of the log that the other shards retain.
#[test]
fn hints_for_the_destination_of_a_move_catch_up_within_one_extension() {
    let fixture = &mut create_fixture();
    let (lagging, member_id, slot) =
        (fixture.get_replicas(), fixture.offers[1].member_id, fixture.offers[1].offer_id.slot());
    let shard_id = fixture.cluster.map.get_slot_owner(fixture.offers[0].offer_id.slot());
    let hinted_revision = Rc::new(Cell::new(Revision(0)));
    let recorded_revision = hinted_revision.clone();
    fixture.stall_machine_logs();
    fixture.intercept_messages(MessageFate::Drop, move |envelope| {
        if let Message::Hint(HintMessage::Held(ranges)) = &envelope.message {
            let ranges = ranges.iter().filter(|range| range.shard_id == shard_id);
            recorded_revision
                .set(ranges.map(|range| range.last.revision).fold(recorded_revision.get(), Ord::max));
        }
        carries_log(&envelope.message) && lagging.contains(&envelope.to)
    });
    let command = AdminCommand::MoveSlots { first_slot: slot, last_slot: slot, shard_id };
    fixture.execute_read(ReadRequest::Admin(command), None).unwrap();
    fixture.commit_operation(build_large_post(member_id));
    fixture.run_for(SECOND);
    // This is 6 MB, and one write of hints has 4 MiB.
    for _ in 0..3 {
        let submit_post = |_| {
            let request = fixture.workload.create_request(build_large_post(member_id));
            fixture.submit_write(&request, None)
        };
        for request_index in Vec::from_iter((0..100).map(submit_post)) {
            expect_commit(fixture.wait_for_result(request_index));
        }
    }
    let extension_interval = fixture.cluster.config.settings.revision_retention_ms / 4 * MILLISECOND;
    fixture.run_for(extension_interval + SECOND);
    assert_eq!(hinted_revision.get(), fixture.cluster.log.get_last_revision());
}

#[test]
fn write_of_a_generation_that_only_absent_replicas_have_followed_is_dropped() {
    let fixture = &mut create_fixture();
    let shards = fixture.cluster.map.shards.clone();
    lose_all_logs(fixture);
    block_log(fixture, shards.iter().flat_map(|shard| shard.replicas[1..].to_vec()).collect());
    fixture.execute_disk_acceptance().unwrap().unwrap();
    // The post must arrive before the shards are fenced.
    fixture.run_for(SECOND);
    fixture.workload.id_time_ms = Some(fixture.cluster.get_true_time());
    let post = fixture.workload.create_request(Operation::Post(Workload::create_terms(MemberId(1), 1)));
    fixture.submit_write(&post, None);
    fixture.run_for(SECOND);
    let lost_revision = fixture.cluster.get_status(fixture.list_sequencers()[0]).unwrap().revision;
    assert!(fixture.cluster.log.find_transaction(lost_revision).is_some());
    shards.iter().for_each(|shard| fixture.cluster.crash_node(shard.replicas[0], CrashKind::PowerLoss));
    lose_all_logs(fixture);
    recover_from_shards(fixture);
    assert!(expect_commit(fixture.execute_write(&post, None)).revision > lost_revision);
    fixture.recover_and_verify();
}

#[test]
fn generation_starts_if_a_majority_of_one_shard_has_disk_space() {
    run_scenario(|fixture| {
        let (expected, shards) = (fixture.cancel_first_offer(), fixture.cluster.map.shards.clone());
        lose_all_logs(fixture);
        for &replica in shards.iter().flat_map(|shard| &shard.replicas[..2]) {
            fixture.cluster.get_faulty_disk(replica).set_capacity(0);
        }
        let reason = fixture.execute_disk_acceptance().unwrap().unwrap_err();
        assert!(reason.contains("are full"), "{reason}");
        let capacity = folkring_storage::MemoryFileSystem::DEFAULT_CAPACITY_BYTES;
        shards
            .iter()
            .for_each(|shard| fixture.cluster.get_faulty_disk(shard.replicas[1]).set_capacity(capacity));
        recover_from_shards(fixture);
        assert_eq!(fixture.cancel_first_offer(), expected);
    });
}

#[test]
fn node_ids_of_a_lost_map_are_not_issued_again() {
    run_configured_scenario(
        |config| config.machine_count = 4,
        |fixture| {
            let map = fixture.cluster.map.clone();
            let machine_ids = fixture.get_replicas().map(|replica| fixture.get_machine(replica));
            let drain_machine = |fixture: &mut Fixture, machine_id| {
                let next_node_id = fixture.cluster.map.next_node_id;
                let command = AdminCommand::DrainMachine { machine_id };
                fixture.execute_read(ReadRequest::Admin(command), None).unwrap();
                fixture.wait_until("nodes join", |simulation| {
                    simulation.cluster.map.next_node_id > next_node_id
                });
            };
            fixture.run_for(SECOND);
            let (replicas, first_lost_id) = (list_replicas(fixture), map.next_node_id);
            fixture.intercept_messages(MessageFate::Drop, move |envelope| {
                carries_log(&envelope.message)
                    && (replicas.contains(&envelope.to) || envelope.to >= first_lost_id)
            });
            drain_machine(fixture, machine_ids[0]);
            // Only the fourth machine keeps the map with the joining nodes, and it is down during the recovery.
            let lost_ids = first_lost_id..fixture.cluster.map.next_node_id;
            for node_id in Vec::from_iter(fixture.cluster.hosts.keys().copied()) {
                fixture.cluster.crash_node(node_id, CrashKind::PowerLoss);
            }
            machine_ids.into_iter().for_each(|machine_id| fixture.cluster.reset_machine_map(machine_id));
            map.list_nodes(Role::Sequencer).for_each(|id| fixture.cluster.get_damaged_disk(id).wipe_disk());
            for node_id in
                machine_ids.map(|machine_id| fixture.cluster.list_machine_nodes(machine_id)).concat()
            {
                fixture.cluster.restart_node(node_id);
            }
            let absent_machine = map.machines.keys().copied().find(|id| !machine_ids.contains(id));
            fixture.cluster.map = map;
            fixture.run_for(2 * SECOND);
            fixture.accept_disks_without(absent_machine).unwrap().unwrap();
            fixture.run_for(2 * SECOND);
            fixture.cluster.clear_faults();
            fixture.wait_until_healthy();
            let next_node_id = fixture.cluster.map.next_node_id;
            assert!(
                !lost_ids.is_empty() && next_node_id >= lost_ids.end,
                "{next_node_id} after {lost_ids:?}"
            );
            drain_machine(fixture, machine_ids[1]);
        },
    );
}

#[test]
fn unconfirmed_write_is_kept_after_its_machine_logs_have_missed_4100_elections() {
    let mut config = SimulationConfig::new(0, 3, 3);
    checkpoint_often(&mut config);
    (config.settings.election_timeout_ms, config.settings.replacement_delay_ms) = (32, u32::MAX.into());
    let fixture = &mut Fixture::new(config);
    fixture.run_for(SECOND);
    block_log(fixture, fixture.get_replicas().into());
    let expected = fixture.cancel_first_offer();
    fixture.stall_machine_logs();
    // Only the sequencers run during the elections, which keeps the test short.
    let mut others = fixture.cluster.map.nodes.clone();
    others.retain(|_, spec| spec.role != Role::Sequencer);
    others.keys().for_each(|&node_id| fixture.cluster.crash_node(node_id, CrashKind::PowerLoss));
    for _ in 0..4_100 {
        let sequencers = fixture.list_sequencers();
        let links = sequencers[1..].iter().map(|&follower| (sequencers[0], follower));
        fixture.cluster.network.blocked_connections = links.collect();
        fixture.wait_until("another sequencer leads", |simulation| {
            simulation.cluster.find_leader().is_some_and(|leader| leader != sequencers[0])
        });
    }
    fixture.cluster.network.blocked_connections.clear();
    others.keys().for_each(|&node_id| fixture.cluster.restart_node(node_id));
    fixture.run_for(3 * SECOND);
    forget_positions(fixture);
    lose_all_logs(fixture);
    recover_from_shards(fixture);
    assert_eq!(fixture.cancel_first_offer(), expected);
}

/// No shard can take hints while all lag, and each then advances by a different distance.
#[test]
fn loop_is_completed_after_all_shards_have_lagged() {
    run_configured_scenario(checkpoint_often, |fixture| {
        fixture.run_for(SECOND);
        fixture.stall_machine_logs();
        block_log(fixture, list_replicas(fixture));
        fixture.submit_proposal(None);
        fixture.run_for(100 * MILLISECOND);
        let revision = fixture.cluster.log.get_last_revision();
        fixture.run_for(5 * SECOND);
        let read = fixture.build_read(None);
        assert!(fixture.execute_read(read, None).is_err());
        block_log(fixture, fixture.get_replicas().into());
        forget_positions(fixture);
        lose_all_logs(fixture);
        recover_from_shards(fixture);
        assert_eq!(expect_commit(fixture.execute_proposal(None)).revision, revision);
        fixture.assert_loop_cleared_once();
    });
}
