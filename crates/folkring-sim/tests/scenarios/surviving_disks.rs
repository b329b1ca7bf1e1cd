//! Accepting the surviving disks loses nothing that a running voter or a shard holds, also if the voters disagree on
//! the membership.

use folkring_book::{Effect, Operation, Revision, VersionCheck, WriteResult};
use folkring_gateway::{ReadRequest, ReadResponse};
use folkring_sim::{CrashKind, MILLISECOND, MessageFate, SECOND, Simulation, SimulationConfig};
use folkring_wire::admin::AdminCommand;
use folkring_wire::batch::LogGeneration;
use folkring_wire::map::TokenIdentity;
use folkring_wire::stream::PublisherMessage;
use folkring_wire::{Message, NodeId, Role, ShardId};

use crate::fixture::{
    Fixture, carries_candidates, carries_log, expect_commit, run_configured_scenario, run_scenario,
};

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

/// Stops one follower, and returns the other sequencers.
fn stop_follower(fixture: &mut Fixture) -> Vec<NodeId> {
    let mut sequencers = fixture.list_sequencers();
    fixture.cluster.crash_node(sequencers.pop().unwrap(), CrashKind::PowerLoss);
    sequencers
}

/// Empties the disks of `lost` and the relays' buffers, so that only the shards have the end of the log.
pub fn lose_log(fixture: &mut Fixture, lost: &[NodeId]) {
    let mut nodes = fixture.cluster.map.nodes.clone();
    nodes.retain(|_, spec| matches!(spec.role, Role::Sequencer | Role::Relay(_) | Role::MachineLog));
    fixture.cycle_power(nodes.into_keys());
    lost.iter().for_each(|&node_id| fixture.cluster.get_damaged_disk(node_id).wipe_disk());
    fixture.cluster.network.clear_faults();
    fixture.run_for(2 * SECOND);
}

pub fn recover_from_shards(fixture: &mut Fixture) {
    assert_eq!(fixture.execute_disk_acceptance().unwrap().unwrap().generation, LogGeneration(1));
    fixture.wait_until_healthy();
}

pub fn block_log(fixture: &mut Fixture, replicas: Vec<NodeId>) {
    fixture.stall_machine_logs();
    fixture.intercept_messages(MessageFate::Drop, move |envelope| {
        carries_log(&envelope.message) && replicas.contains(&envelope.to)
    });
}

#[test]
fn acknowledged_writes_that_only_the_shards_have_are_kept() {
    for has_survivor in [true, false] {
        run_scenario(|fixture| {
            let lost = if has_survivor { stop_follower(fixture) } else { fixture.list_sequencers() };
            let original = expect_commit(fixture.execute_proposal(None));
            fixture.run_workload(200, MILLISECOND);
            lose_log(fixture, &lost);
            let last_revision = fixture.cluster.log.get_last_revision();
            recover_from_shards(fixture);
            assert_eq!(expect_commit(fixture.execute_proposal(None)), original);
            assert!(fixture.post_offers(1)[0].version > last_revision);
            fixture.cycle_cluster_power();
        });
    }
}

#[test]
fn one_or_two_erased_sequencers_elect_no_leader_until_the_disks_are_accepted() {
    for erased_count in [1, 2] {
        run_scenario(|fixture| {
            let original = expect_commit(fixture.execute_proposal(None));
            let sequencers = fixture.list_sequencers();
            lose_log(fixture, &sequencers[..erased_count]);
            fixture.run_for(SECOND);
            assert_eq!(fixture.cluster.find_leader(), None);
            fixture.execute_disk_acceptance().unwrap().unwrap();
            assert!(fixture.wait_until_healthy() <= 5 * SECOND);
            assert_eq!(expect_commit(fixture.execute_proposal(None)), original);
        });
    }
}

#[test]
fn shards_reveal_that_a_majority_of_sequencers_lacks_acknowledged_writes() {
    run_scenario(|fixture| {
        let [missing, rolled_back] = stop_follower(fixture)[..] else { unreachable!() };
        let old_disk = fixture.cluster.hosts[&rolled_back].disk.take_snapshot();
        let original = expect_commit(fixture.execute_proposal(None));
        fixture.cycle_power(fixture.list_sequencers());
        fixture.cluster.crash_node(missing, CrashKind::PowerLoss);
        fixture.cluster.get_damaged_disk(rolled_back).restore_snapshot(&old_disk);
        fixture.run_for(2 * SECOND);
        fixture.execute_disk_acceptance().unwrap().unwrap();
        assert_eq!(expect_commit(fixture.execute_proposal(None)), original);
        fixture.assert_branch_reached("sequencer_log_generations_started");
    });
}

#[test]
fn shards_that_have_stored_nothing_yet_continue_but_a_shard_that_lost_two_disks_is_refused() {
    for (seed, (unused_shard_count, wiped_count)) in (0..).zip([(1, 0), (1, 1), (3, 0), (1, 2)]) {
        let mut simulation = Simulation::new(SimulationConfig::new(seed, 3, 3));
        let map = simulation.cluster.map.clone();
        let replicas =
            Vec::from_iter(map.shards.iter().take(unused_shard_count).flat_map(|shard| shard.replicas));
        simulation
            .cluster
            .network
            .intercept_messages(MessageFate::Drop, move |envelope| replicas.contains(&envelope.to));
        simulation.run_for(SECOND);
        simulation.submit_expiring_offers(20, 1_000 * SECOND, 0);
        simulation.run_for(SECOND);
        assert_eq!(simulation.cluster.log.get_last_revision().0 > 0, unused_shard_count == 1);

        map.nodes.keys().for_each(|&node_id| simulation.cluster.crash_node(node_id, CrashKind::PowerLoss));
        for node_id in
            map.list_nodes(Role::Sequencer).chain(map.shards[0].replicas.into_iter().take(wiped_count))
        {
            simulation.cluster.get_damaged_disk(node_id).wipe_disk();
        }
        // The machine logs would otherwise supply the log after the restart.
        simulation.cluster.clear_faults();
        simulation
            .cluster
            .network
            .intercept_messages(MessageFate::Drop, |envelope| carries_log(&envelope.message));
        simulation.run_for(2 * SECOND);
        let result = simulation.execute_disk_acceptance().unwrap();
        if wiped_count == 2 {
            assert!(result.unwrap_err().contains("no replica of shard 0 has its data"));
            continue;
        }
        result.unwrap();
        simulation.cluster.clear_faults();
        simulation.wait_until_healthy();
        simulation.post_offers(3);
        simulation.recover_and_verify();
    }
}

#[test]
fn loop_that_one_shard_lacks_is_completed() {
    run_scenario(|fixture| {
        let lost = stop_follower(fixture);
        block_log(fixture, fixture.get_replicas().into());
        let request_index = fixture.submit_proposal(None);
        fixture.run_for(100 * MILLISECOND);
        let revision = fixture.cluster.log.get_last_revision();
        lose_log(fixture, &lost);
        assert_eq!(fixture.clients.get_result(request_index), None);
        recover_from_shards(fixture);
        assert_eq!(expect_commit(fixture.execute_proposal(None)).revision, revision);
        fixture.assert_loop_cleared_once();
    });
}

#[test]
fn loop_that_spent_a_version_which_its_shard_lacks_is_completed() {
    run_scenario(|fixture| {
        let lost = stop_follower(fixture);
        block_log(fixture, fixture.get_replicas().into());
        let operation = fixture.build_fill(1);
        let fill = fixture.workload.create_request(operation);
        fixture.submit_write(&fill, None);
        fixture.run_for(50 * MILLISECOND);
        let Operation::Propose(proposal) = &mut fixture.proposal.operation else { unreachable!() };
        proposal.version_check = VersionCheck::SameTerms;
        fixture.submit_proposal(None);
        fixture.run_for(50 * MILLISECOND);
        lose_log(fixture, &lost);
        recover_from_shards(fixture);
        expect_commit(fixture.execute_write(&fill, None));
        expect_commit(fixture.execute_proposal(None));
        let offer = fixture.cluster.log.find_offer(fixture.offers[0].offer_id).unwrap();
        assert_eq!(offer.filled_quantity, 11);
    });
}

#[test]
fn command_is_refused_while_silent_replicas_may_have_the_only_copy() {
    run_scenario(|fixture| {
        let (lost, [lagging, emptied, silent]) = (stop_follower(fixture), fixture.get_replicas());
        block_log(fixture, vec![lagging]);
        let Effect::Offer(cancelled) = fixture.cancel_first_offer() else { unreachable!() };
        fixture.cluster.crash_node(silent, CrashKind::PowerLoss);
        fixture.cycle_power([emptied]);
        fixture.cluster.get_damaged_disk(emptied).wipe_disk();
        lose_log(fixture, &lost);
        let reason = fixture.execute_disk_acceptance().unwrap().unwrap_err();
        assert!(reason.contains(&format!("replica nodes [{silent}]")), "{reason}");
        fixture.cluster.restart_node(silent);
        recover_from_shards(fixture);
        assert_eq!(fixture.cluster.log.find_offer(cancelled.offer_id), Some(&cancelled));
        assert!(matches!(fixture.execute_proposal(None), WriteResult::Rejected(_)));
    });
}

/// The destinations of a slot lag behind the log, and copy the slot from the only replica that has some owner's fills.
#[test]
fn dropped_write_is_not_kept_by_the_copy_of_a_moving_slot() {
    for memtable_bytes in [1 << 20, 1] {
        run_configured_scenario(
            |config| {
                (config.settings.shard_memtable_bytes, config.settings.revision_retention_ms) =
                    (memtable_bytes, 10_000)
            },
            |fixture| {
                let (lost, [first, second, ahead]) = (stop_follower(fixture), fixture.get_replicas());
                let slot = fixture.offers[0].offer_id.slot();
                let shard_id = ShardId((fixture.cluster.map.get_slot_owner(slot).0 + 1) % 3);
                let destinations = fixture.cluster.map.shards[shard_id.index()].replicas;
                let block_copies = |fixture: &mut Fixture, lagging: Vec<NodeId>, source: Option<NodeId>| {
                    fixture.intercept_messages(MessageFate::Drop, move |envelope| match &envelope.message {
                        Message::Shard(_) => {
                            destinations.contains(&envelope.to) && Some(envelope.from) != source
                        }
                        Message::Hint(_) => true,
                        message => carries_log(message) && lagging.contains(&envelope.to),
                    })
                };
                block_copies(fixture, Vec::new(), None);
                let command = AdminCommand::MoveSlots { first_slot: slot, last_slot: slot, shard_id };
                fixture.execute_read(ReadRequest::Admin(command), None).unwrap();
                fixture.run_for(SECOND);

                let lagging = [&destinations[..], &[first, second]].concat();
                fixture.stall_machine_logs();
                block_copies(fixture, lagging.clone(), None);
                for _ in 0..3 {
                    let operation = fixture.build_fill(1);
                    let fill = fixture.workload.create_request(operation);
                    fixture.submit_write(&fill, None);
                    fixture.run_for(100 * MILLISECOND);
                }
                block_copies(fixture, lagging, Some(ahead));
                fixture.run_for(2 * SECOND);
                fixture.cluster.crash_node(ahead, CrashKind::PowerLoss);
                lose_log(fixture, &lost);
                fixture.execute_disk_acceptance().unwrap().unwrap();
                fixture.cluster.restart_node(ahead);
                fixture.wait_until("the slot has moved", |simulation| {
                    simulation.cluster.map.get_slot_owner(slot) == shard_id
                });
                let read = ReadRequest::Receipts {
                    after_revision: Revision(0),
                    limit: 100,
                    includes_owner_fills: true,
                };
                let Ok(ReadResponse::Receipts { owner_fills, .. }) = fixture.execute_read(read, None) else {
                    panic!("the fills were not listed");
                };
                let offer = fixture.cluster.log.find_offer(fixture.offers[0].offer_id).unwrap();
                assert_eq!(owner_fills.len() as u64, offer.filled_quantity, "{owner_fills:?}");
            },
        );
    }
}

/// Only a replica that is down has an owner's fill. The proxy still holds its result when the new generation starts.
#[test]
fn dropped_write_is_neither_acknowledged_nor_kept_by_a_returning_replica() {
    run_configured_scenario(
        |config| config.settings.request_timeout_ms = 60_000,
        |fixture| {
            let (lost, [first, second, ahead]) = (stop_follower(fixture), fixture.get_replicas());
            fixture.stall_machine_logs();
            fixture.intercept_messages(MessageFate::Drop, move |envelope| {
                carries_log(&envelope.message) && [first, second].contains(&envelope.to)
                    || matches!(envelope.message, Message::Hint(_))
            });
            let operation = fixture.build_fill(1);
            let fill = fixture.workload.create_request(operation);
            fixture.clients.retry_policy.attempt_timeout_us = 60 * SECOND;
            let request_index = fixture.submit_write(&fill, None);
            fixture.run_for(300 * MILLISECOND);
            let revision = fixture.cluster.log.get_last_revision();
            fixture.cluster.crash_node(ahead, CrashKind::PowerLoss);
            lose_log(fixture, &lost);
            fixture.execute_disk_acceptance().unwrap().unwrap();
            assert!(expect_commit(fixture.wait_for_result(request_index)).revision > revision);
            fixture.assert_branch_reached("proxy_results_of_lost_log_revalidated");
            fixture.cluster.restart_node(ahead);
            fixture.wait_until_healthy();
            assert!(fixture.cluster.log.dropped_revisions().contains(&revision));
            // It needs a copy if its last stable position precedes those of the surveyed replicas.
            let names = ["shard_unapplied_slices_replaced", "shard_rebuilds"];
            assert_eq!(
                names.map(|name| fixture.cluster.get_process_counter(ahead, name)).iter().sum::<u64>(),
                1
            );
        },
    );
}

#[test]
fn replicas_apply_no_more_of_the_lost_log_after_the_survey() {
    run_scenario(|fixture| {
        let (lost, replicas) = (stop_follower(fixture), fixture.get_replicas());
        block_log(fixture, replicas.into());
        let operation = fixture.build_fill(1);
        let fill = fixture.workload.create_request(operation);
        fixture.submit_write(&fill, None);
        fixture.run_for(100 * MILLISECOND);
        fixture.cycle_power(fixture.list_sequencers());
        lost.iter().for_each(|&node_id| fixture.cluster.get_damaged_disk(node_id).wipe_disk());
        fixture.run_for(2 * SECOND);
        fixture.execute_disk_acceptance().unwrap().unwrap();
        // The relays now deliver the fill, and the election is late.
        fixture.intercept_messages(MessageFate::Drop, |envelope| {
            matches!(envelope.message, Message::Sequencer(_))
        });
        fixture.run_for(SECOND);
    });
}

#[test]
fn committed_loop_that_only_the_sequencers_have_is_kept() {
    for lost_count in [1, 2] {
        run_scenario(|fixture| {
            let sequencers = fixture.list_sequencers();
            block_log(fixture, fixture.cluster.map.shards.iter().flat_map(|shard| shard.replicas).collect());
            fixture.submit_proposal(None);
            fixture.run_for(100 * MILLISECOND);
            let revision = fixture.cluster.log.get_last_revision();
            lose_log(fixture, &sequencers[..lost_count]);
            assert_eq!(fixture.cluster.find_leader(), None);
            let acceptance = fixture.execute_disk_acceptance().unwrap().unwrap();
            assert_eq!(acceptance.generation.0, lost_count as u64 - 1);
            assert_eq!(expect_commit(fixture.execute_proposal(None)).revision, revision);
        });
    }
}

#[test]
fn first_revocation_after_a_recovery_covers_tokens_that_name_a_lost_revocation() {
    run_scenario(|fixture| {
        let token = TokenIdentity {
            token_id: "0",
            subject: "leaked",
            issued_at: 0,
            expires_at: u64::MAX,
            // The issuer has seen a revocation that only the sequencers had.
            revocation_version: fixture.cluster.map.version + 1,
        };
        let lost = fixture.list_sequencers();
        lose_log(fixture, &lost);
        recover_from_shards(fixture);
        assert!(!fixture.cluster.map.is_token_revoked(token));
        let max_revocation_version = fixture.cluster.map.get_revocation_version();
        let command =
            AdminCommand::RevokeIssuedTokens { subject: token.subject.into(), max_revocation_version };
        fixture.execute_read(ReadRequest::Admin(command), None).unwrap();
        fixture.run_for(SECOND);
        assert!(fixture.cluster.map.is_token_revoked(token));
    });
}

#[test]
fn acknowledged_write_that_only_machine_logs_have_is_kept() {
    for knows_commit in [false, true] {
        run_scenario(|fixture| {
            let (sequencers, machine_logs) = (fixture.list_sequencers(), fixture.list_machine_logs());
            let replicas = Vec::from_iter(fixture.cluster.map.shards.iter().flat_map(|shard| shard.replicas));
            fixture.run_for(SECOND);
            fixture.intercept_messages(MessageFate::Drop, move |envelope| match envelope.message {
                Message::FromPublisher(PublisherMessage::Tail { .. }) => false,
                ref message => carries_log(message) && (!knows_commit || replicas.contains(&envelope.to)),
            });
            let original = expect_commit(fixture.execute_proposal(None));
            fixture.post_offers(1);
            fixture.cycle_cluster_power();
            fixture.cluster.crash_node(machine_logs[0], CrashKind::PowerLoss);
            sequencers.iter().for_each(|&node_id| fixture.cluster.get_damaged_disk(node_id).wipe_disk());
            fixture.cluster.network.clear_faults();
            fixture.run_for(2 * SECOND);
            for replica in fixture.get_replicas() {
                assert!(fixture.cluster.get_status(replica).unwrap().revision < original.revision);
            }
            fixture.execute_disk_acceptance().unwrap().unwrap();
            assert_eq!(expect_commit(fixture.execute_proposal(None)), original);
            fixture.assert_loop_cleared_once();
        });
    }
}

#[test]
fn entries_of_a_machine_log_that_missed_an_election_are_dropped() {
    run_scenario(|fixture| {
        let (sequencers, machine_logs) = (fixture.list_sequencers(), fixture.list_machine_logs());
        let outdated = fixture.cluster.list_machine_nodes(fixture.get_machine(machine_logs[0]));
        fixture.run_for(SECOND);
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            matches!(envelope.message, Message::Sequencer(_))
                || machine_logs[1..].contains(&envelope.to) && carries_log(&envelope.message)
        });
        fixture.run_workload(60, 3 * MILLISECOND);
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            outdated.contains(&envelope.to) && carries_log(&envelope.message) || carries_candidates(envelope)
        });
        fixture.change_leader();
        fixture.run_for(100 * MILLISECOND);
        let revision = fixture.cluster.log.get_last_revision();
        lose_log(fixture, &sequencers);
        recover_from_shards(fixture);
        assert!(fixture.cluster.log.find_transaction(revision.next()).is_none());
    });
}

#[test]
fn command_is_refused_while_the_only_intact_machine_log_is_silent() {
    run_scenario(|fixture| {
        let (sequencers, machine_logs) = (fixture.list_sequencers(), fixture.list_machine_logs());
        fixture.cluster.set_disk_stalled(machine_logs[0], true);
        fixture.cancel_first_offer();
        fixture.cycle_cluster_power();
        fixture.cluster.crash_node(machine_logs[1], CrashKind::PowerLoss);
        for &node_id in sequencers.iter().chain(&machine_logs[2..]) {
            fixture.cluster.get_damaged_disk(node_id).wipe_disk();
        }
        fixture.run_for(2 * SECOND);
        let reason = fixture.execute_disk_acceptance().unwrap().unwrap_err();
        assert!(reason.contains("do not answer"), "{reason}");
        fixture.cluster.clear_faults();
        recover_from_shards(fixture);
        assert!(matches!(fixture.execute_proposal(None), WriteResult::Rejected(_)));
    });
}

/// Cancels an offer whose shard has that write only as an unconfirmed entry of its machine logs. The other shards then
/// continue beyond every machine log's disk.
fn cancel_without_confirmation(fixture: &mut Fixture) -> Effect {
    let replicas = fixture.get_replicas();
    fixture.run_for(SECOND);
    fixture.intercept_messages(MessageFate::Drop, move |envelope| {
        carries_log(&envelope.message) && replicas.contains(&envelope.to)
    });
    let effect = fixture.cancel_first_offer();
    fixture.stall_machine_logs();
    fixture.run_for(SECOND);
    effect
}

#[test]
fn replica_that_is_ahead_of_every_machine_log_proves_that_an_unconfirmed_write_has_committed() {
    run_scenario(|fixture| {
        let sequencers = fixture.list_sequencers();
        let expected = cancel_without_confirmation(fixture);
        lose_log(fixture, &sequencers);
        recover_from_shards(fixture);
        assert_eq!(fixture.cancel_first_offer(), expected);
    });
}

#[test]
fn retained_slice_of_a_restarted_sequencer_proves_that_an_unconfirmed_write_has_committed() {
    run_configured_scenario(folkring_sim::SimulationConfig::shrink_retention, |fixture| {
        let (sequencers, shards) = (fixture.list_sequencers(), fixture.cluster.map.shards.clone());
        fixture.run_for(SECOND);
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            carries_log(&envelope.message) && shards.iter().any(|shard| shard.replicas.contains(&envelope.to))
        });
        let expected = fixture.cancel_first_offer();
        fixture.stall_machine_logs();
        // The sequencers truncate their logs beyond the cancel.
        for _ in 0..300 {
            fixture.execute_read(ReadRequest::Revision, None).unwrap();
            fixture.run_for(20 * MILLISECOND);
        }
        lose_log(fixture, &sequencers[1..]);
        recover_from_shards(fixture);
        assert_eq!(fixture.cancel_first_offer(), expected);
    });
}

#[test]
fn unconfirmed_write_is_kept_after_every_replica_has_forgotten_its_position() {
    run_scenario(|fixture| {
        let sequencers = fixture.list_sequencers();
        let expected = cancel_without_confirmation(fixture);
        // Each read adds an entry, until no replica remembers the position of the cancel.
        for _ in 0..1_100 {
            fixture.execute_read(ReadRequest::Revision, None).unwrap();
        }
        lose_log(fixture, &sequencers);
        recover_from_shards(fixture);
        assert_eq!(fixture.cancel_first_offer(), expected);
    });
}
