//! Nothing is shown or spent that the loss of the sequencers' logs can drop, and a shard without a majority stops neither the
//! feed nor the recovery.

use folkring_book::{
    Effect, Offer, OfferTerms, Operation, Proposal, Put, RejectionReason, Revision, VersionCheck,
    WriteRequest, WriteResult,
};
use folkring_gateway::{ReadRequest, ReadResponse};
use folkring_sim::{CrashKind, MILLISECOND, MessageFate, Microseconds, SECOND, SimulationConfig, Workload};
use folkring_storage::FileSystem;
use folkring_wire::admin::AdminCommand;
use folkring_wire::map::TokenIdentity;
use folkring_wire::query::{Scan, ScanItems, ScanTable};
use folkring_wire::{Message, NodeId, Role, ShardId};

use crate::fixture::{
    Fixture, carries_candidates, carries_log, expect_commit, expect_rejection, run_configured_scenario,
    run_scenario,
};
use crate::surviving_disks::{block_log, lose_log, recover_from_shards};

/// The first ends before the leader writes hints, the second before it fences the shard, and the third after that.
const STALL_DURATIONS: [Microseconds; 3] = [100 * MILLISECOND, SECOND, 3 * SECOND];

/// Commits a cancel of the first offer that its shard does not receive, and returns its revision.
fn commit_unsynced_cancel(fixture: &mut Fixture) -> Revision {
    fixture.run_for(SECOND);
    block_log(fixture, fixture.get_replicas().into());
    let (operation, revision) = (fixture.build_cancel(), fixture.cluster.log.get_last_revision());
    let cancel = fixture.workload.create_request(operation);
    // With a fixed gateway there is one attempt, so no retry repeats a dropped cancel.
    let gateway = fixture.gateways[0];
    fixture.submit_write(&cancel, Some(gateway));
    fixture.run_for(20 * MILLISECOND);
    assert_eq!(fixture.cluster.log.get_last_revision(), revision.next());
    revision.next()
}

/// The proxies and gateways fail too, so that no request is in flight afterwards.
pub fn lose_all_logs_and_recover(fixture: &mut Fixture) {
    let sequencers = fixture.cluster.list_nodes(Role::Sequencer);
    fixture.cycle_cluster_power();
    lose_log(fixture, &sequencers);
    recover_from_shards(fixture);
}

pub fn read_first_offer(fixture: &mut Fixture) -> Offer {
    let read = fixture.build_read(None);
    let Ok(ReadResponse::Offers { offers, .. }) = fixture.execute_read(read, None) else {
        panic!("the offers were not read");
    };
    offers[0].clone()
}

pub fn post_to_other_shards(fixture: &mut Fixture, duration: Microseconds) {
    for _ in 0..duration / (100 * MILLISECOND) {
        for offer_index in [1, 2] {
            let operation = Operation::Post(Workload::create_terms(fixture.offers[offer_index].member_id, 1));
            fixture.commit_operation(operation);
        }
        fixture.run_for(100 * MILLISECOND);
    }
}

#[test]
fn rejection_is_final_after_the_loss_of_all_logs() {
    for (duration, has_filter) in
        STALL_DURATIONS.into_iter().flat_map(|duration| [(duration, true), (duration, false)])
    {
        run_configured_scenario(
            |config| config.settings.stale_filter_entries *= usize::from(has_filter),
            |fixture| {
                // Without a UUIDv7 the proxy would wait for the stalled shard before it could decide.
                fixture.workload.id_time_ms = Some(fixture.cluster.get_true_time());
                let operation = fixture.proposal.operation.clone();
                fixture.proposal = fixture.workload.create_request(operation);
                commit_unsynced_cancel(fixture);
                let request_index = fixture.submit_proposal(Some(fixture.gateways[1]));
                fixture.run_for(duration);
                let is_rejected =
                    matches!(fixture.clients.get_result(request_index), Some(WriteResult::Rejected(_)));
                lose_all_logs_and_recover(fixture);
                let result = fixture.execute_proposal(None);
                assert!(
                    !is_rejected || matches!(result, WriteResult::Rejected(_)),
                    "a rejected loop gave {result:?}"
                );
                assert!(is_rejected || duration < SECOND, "the rejection waited for the stalled shard");
            },
        );
    }
}

/// The machine logs keep the first attempt, which a recovery would commit as long as no shard knows the new term.
#[test]
fn loop_is_not_rejected_as_expired_before_a_shard_knows_the_term_that_replaced_it() {
    run_scenario(|fixture| {
        fixture.run_for(SECOND);
        let now_ms = fixture.cluster.get_true_time();
        fixture.workload.id_time_ms = Some(now_ms);
        let terms = Workload::create_terms(fixture.offers[0].member_id, 100);
        let post = Operation::Post(OfferTerms { expires_at: Some(now_ms + 3_000), ..terms });
        let Effect::Offer(expiring) = fixture.commit_operation(post) else { unreachable!() };
        fixture.offers[0] = expiring;
        let operation = Operation::Propose(Workload::create_proposal(&fixture.offers, 10));
        fixture.proposal = fixture.workload.create_request(operation);
        fixture.run_for(SECOND);
        // Each proxy learns that the offers are stable.
        for gateway in fixture.gateways.clone() {
            let read = fixture.build_read(None);
            fixture.execute_read(read, Some(gateway)).unwrap();
        }

        let (leader, gateway) = (fixture.list_sequencers()[0], fixture.gateways[0]);
        fixture.intercept_messages(MessageFate::Drop, |envelope| {
            matches!(envelope.message, Message::Sequencer(_))
        });
        fixture.submit_proposal(Some(gateway));
        fixture.run_for(50 * MILLISECOND);
        fixture.cluster.crash_node(leader, CrashKind::PowerLoss);
        let replicas = fixture.cluster.map.shards.iter().flat_map(|shard| shard.replicas);
        let storage_nodes = Vec::from_iter(replicas.chain(fixture.list_machine_logs()));
        for drops_candidates in [true, false] {
            let storage_nodes = storage_nodes.clone();
            fixture.intercept_messages(MessageFate::Drop, move |envelope| {
                carries_log(&envelope.message) && storage_nodes.contains(&envelope.to)
                    || drops_candidates && carries_candidates(envelope)
            });
            fixture.run_for(3 * SECOND);
        }
        let request_index = fixture.submit_proposal(Some(gateway));
        fixture.run_for(SECOND);
        let retry_result = fixture.clients.get_result(request_index).cloned();
        assert!(!matches!(retry_result, Some(WriteResult::Rejected(_))), "the retry gave {retry_result:?}");
        fixture.cluster.clear_faults();
        assert_eq!(expect_rejection(fixture.execute_proposal(None)), RejectionReason::OfferClosed);
    });
}

#[test]
fn loop_that_was_rejected_as_expired_does_not_commit_after_lost_logs_and_slow_clocks() {
    for is_storage_stalled in [true, false] {
        run_scenario(|fixture| {
            let now_ms = fixture.cluster.get_true_time();
            let terms = Workload::create_terms(fixture.offers[0].member_id, 100);
            let post = Operation::Post(OfferTerms { expires_at: Some(now_ms + 2_000), ..terms });
            let Effect::Offer(expiring) = fixture.commit_operation(post) else { unreachable!() };
            fixture.offers[0] = expiring;
            fixture.run_for(1_900 * MILLISECOND);
            fixture.workload.id_time_ms = Some(fixture.cluster.get_true_time());
            let operation = Operation::Propose(Workload::create_proposal(&fixture.offers, 10));
            fixture.proposal = fixture.workload.create_request(operation);
            let replicas = fixture.cluster.map.shards.iter().flat_map(|shard| shard.replicas);
            let storage_nodes = Vec::from_iter(replicas.chain(fixture.list_machine_logs()));
            fixture.intercept_messages(MessageFate::Drop, move |envelope| {
                is_storage_stalled && carries_log(&envelope.message) && storage_nodes.contains(&envelope.to)
                    || matches!(envelope.message, Message::ExpiryDue(_))
            });
            fixture.run_for(150 * MILLISECOND);
            let request_index = fixture.submit_proposal(Some(fixture.gateways[0]));
            fixture.run_for(100 * MILLISECOND);
            let is_rejected =
                matches!(fixture.clients.get_result(request_index), Some(WriteResult::Rejected(_)));
            assert!(
                is_rejected || is_storage_stalled,
                "the loop was not rejected although the shards were running"
            );

            let sequencers = fixture.cluster.list_nodes(Role::Sequencer);
            fixture.cycle_cluster_power();
            lose_log(fixture, &sequencers);
            fixture.cluster.step_all_clocks(-300_000);
            recover_from_shards(fixture);
            let result = fixture.execute_proposal(None);
            assert!(
                !is_rejected || matches!(result, WriteResult::Rejected(_)),
                "a rejected loop gave {result:?}"
            );
        });
    }
}

#[test]
fn hint_is_kept_although_its_witness_had_no_data_to_log() {
    for delay in (0..4).map(|index| index * 250 * MILLISECOND) {
        run_scenario(|fixture| {
            // The replicas of two machines then sync for themselves.
            let machine_logs = fixture.list_machine_logs();
            machine_logs[..2]
                .iter()
                .for_each(|&node_id| fixture.cluster.crash_node(node_id, CrashKind::PowerLoss));
            fixture.run_for(SECOND + delay);
            block_log(fixture, fixture.get_replicas().into());
            let (operation, revision) =
                (fixture.build_cancel(), fixture.cluster.log.get_last_revision().next());
            let (cancel, gateway) = (fixture.workload.create_request(operation), fixture.gateways[0]);
            fixture.submit_write(&cancel, Some(gateway));
            fixture.wait_until("the cancel commits", |simulation| {
                simulation.cluster.log.get_last_revision() == revision
            });
            let read = ReadRequest::Offers { offer_ids: Vec::new(), revision: Some(revision) };
            fixture.execute_read(read, None).expect("the cancel becomes stable");
            fixture.cycle_cluster_power();
            let absent_machine = fixture.get_machine(machine_logs[2]);
            for replica in fixture.cluster.map.clone().shards.iter().flat_map(|shard| shard.replicas) {
                if fixture.get_machine(replica) == absent_machine {
                    fixture.cluster.crash_node(replica, CrashKind::PowerLoss);
                }
            }
            let sequencers = fixture.cluster.list_nodes(Role::Sequencer);
            lose_log(fixture, &sequencers);
            fixture.execute_disk_acceptance().unwrap().unwrap();
            fixture.post_offers(3);
            assert_eq!(read_first_offer(fixture).version, revision);
        });
    }
}

#[test]
fn replica_that_missed_the_recovery_shows_no_dropped_write() {
    run_scenario(|fixture| {
        let [first, second, absent] = fixture.get_replicas();
        fixture.run_for(SECOND);
        fixture.stall_machine_logs();
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            matches!(envelope.message, Message::Hint(_))
                || carries_log(&envelope.message) && [first, second].contains(&envelope.to)
        });
        let operation = fixture.build_cancel();
        let (cancel, gateway) = (fixture.workload.create_request(operation), fixture.gateways[0]);
        fixture.submit_write(&cancel, Some(gateway));
        fixture.run_for(SECOND);
        let revision = fixture.cluster.log.get_last_revision();
        let sequencers = fixture.cluster.list_nodes(Role::Sequencer);
        fixture.cycle_cluster_power();
        fixture.cluster.crash_node(absent, CrashKind::PowerLoss);
        lose_log(fixture, &sequencers);
        fixture.execute_disk_acceptance().unwrap().unwrap();
        fixture.post_offers(3);
        assert_eq!(read_first_offer(fixture), fixture.offers[0], "the cancel was not dropped");

        // The replica returns, and learns of nothing but queries.
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            envelope.to == absent && !matches!(envelope.message, Message::Query { .. })
        });
        fixture.cluster.restart_node(absent);
        fixture.run_for(10 * SECOND);
        assert!(fixture.cluster.get_logged_revision(absent) >= Some(revision));
        for gateway in fixture.gateways.clone() {
            let read = fixture.build_read(Some(revision));
            let result = fixture.execute_read(read, Some(gateway));
            let Ok(ReadResponse::Offers { offers, .. }) = result else { panic!("the read gave {result:?}") };
            assert_eq!(offers[0], fixture.offers[0], "gateway {gateway} shows the dropped cancel");
        }
    });
}

#[test]
fn upload_of_a_replica_that_missed_the_recovery_brings_back_no_dropped_fill() {
    let configure = |config: &mut SimulationConfig| {
        config.shrink_retention();
        (config.has_archive, config.settings.local_history_bytes) = (true, 1);
    };
    run_configured_scenario(configure, |fixture| {
        let ([first, second, absent], member_id) = (fixture.get_replicas(), fixture.offers[0].member_id);
        let add_history = |fixture: &mut Fixture| {
            for _ in 0..100 {
                fixture.commit_operation(Operation::Post(Workload::create_terms(member_id, 1)));
            }
        };
        add_history(fixture);
        fixture.stall_machine_logs();
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            matches!(envelope.message, Message::Hint(_) | Message::Shard(_))
                || carries_log(&envelope.message) && [first, second].contains(&envelope.to)
        });
        let operation = fixture.build_fill(1);
        let (fill, gateway) = (fixture.workload.create_request(operation), fixture.gateways[0]);
        fixture.submit_write(&fill, Some(gateway));
        fixture.run_for(20 * SECOND);
        assert!(fixture.cluster.get_process_counter(absent, "shard_archive_uploads") > 0);

        fixture.cluster.set_paused(absent, true);
        let sequencers = fixture.cluster.list_nodes(Role::Sequencer);
        let other_nodes =
            Vec::from_iter(fixture.cluster.map.nodes.keys().copied().filter(|&id| id != absent));
        fixture.cycle_power(other_nodes);
        lose_log(fixture, &sequencers);
        fixture.execute_disk_acceptance().unwrap().unwrap();
        fixture.post_offers(3);
        fixture.run_for(2 * SECOND);
        // The replica answers its peers before it learns of the recovery.
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            envelope.to == absent && !matches!(envelope.message, Message::Shard(_))
        });
        fixture.cluster.set_paused(absent, false);
        fixture.run_for(3 * SECOND);
        fixture.cluster.clear_faults();
        for _ in 0..2 {
            add_history(fixture);
            fixture.run_for(20 * SECOND);
        }
        let scan = Scan::new(ScanTable::MemberFills(member_id.into()), 100);
        let result = fixture.execute_read(ReadRequest::Scan { scan, revision: None }, None);
        let Ok(ReadResponse::Scan { items, .. }) = result else { panic!("the scan gave {result:?}") };
        assert_eq!(items, ScanItems::Fills(Vec::new()), "the dropped fill is listed");
    });
}

#[test]
fn write_that_a_read_or_the_feed_has_shown_survives_the_loss_of_all_logs() {
    for duration in STALL_DURATIONS {
        run_scenario(|fixture| {
            let revision = commit_unsynced_cancel(fixture);
            let after_revision = Revision(revision.0 - 1);
            fixture.run_for(duration - 50 * MILLISECOND);
            let simulation = &mut **fixture;
            let read_ids = [ReadRequest::Revision, ReadRequest::Log { after_revision }]
                .map(|read| simulation.clients.submit_read(&mut simulation.cluster, read, None));
            fixture.run_for(50 * MILLISECOND);
            let is_shown = read_ids.map(|read_id| match fixture.clients.get_read_result(read_id) {
                Some(Ok(ReadResponse::Revision(shown))) => *shown >= revision,
                Some(Ok(ReadResponse::Log(batches))) => !batches.is_empty(),
                _ => false,
            });
            lose_all_logs_and_recover(fixture);
            let version = read_first_offer(fixture).version;
            assert!(
                is_shown == [false; 2] || version == revision,
                "version {revision} went back to {version}"
            );
            assert!(is_shown == [true; 2] || duration < SECOND, "the reads waited for the stalled shard");
        });
    }
}

/// The other shards have truncated the loop from their logs, and two leaders have written hints.
#[test]
fn shard_that_is_behind_the_retention_receives_its_loop_after_the_loss_of_all_logs() {
    for has_loop in [true, false] {
        run_configured_scenario(SimulationConfig::shrink_retention, |fixture| {
            fixture.run_for(SECOND);
            block_log(fixture, fixture.get_replicas().into());
            let revision = fixture.cluster.log.get_last_revision().next();
            if has_loop {
                fixture.submit_proposal(Some(fixture.gateways[0]));
                fixture.run_for(20 * MILLISECOND);
            }
            post_to_other_shards(fixture, 10 * SECOND);
            fixture.change_leader();
            post_to_other_shards(fixture, 10 * SECOND);
            lose_all_logs_and_recover(fixture);
            assert_eq!(expect_commit(fixture.execute_proposal(None)).revision == revision, has_loop);
            fixture.assert_loop_cleared_once();
        });
    }
}

/// Release 0.2.0 wrote no hints, so no disk shows whether the truncated log had a loop of the lagging shard.
#[test]
#[should_panic(expected = "no log still lists the loops between them")]
fn known_issue_recovery_refuses_a_shard_that_fell_behind_the_retention_without_hints() {
    run_configured_scenario(SimulationConfig::shrink_retention, |fixture| {
        fixture.run_for(SECOND);
        let replicas = fixture.get_replicas();
        fixture.stall_machine_logs();
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            matches!(envelope.message, Message::Hint(_))
                || carries_log(&envelope.message) && replicas.contains(&envelope.to)
        });
        post_to_other_shards(fixture, 10 * SECOND);
        lose_all_logs_and_recover(fixture);
    });
}

#[test]
fn hints_survive_the_loss_of_one_witness_disk_and_are_deleted_when_the_shard_has_caught_up() {
    run_scenario(|fixture| {
        let revision = commit_unsynced_cancel(fixture);
        fixture.run_for(SECOND);
        let list_witnesses = |fixture: &Fixture| -> Vec<NodeId> {
            let replicas = fixture.cluster.map.shards.iter().flat_map(|shard| shard.replicas);
            replicas
                .filter(|&replica| fixture.cluster.get_process_counter(replica, "shard_hint_files") > 0)
                .collect()
        };
        let witnesses = list_witnesses(fixture);
        assert_eq!(witnesses.len(), 3);
        fixture.cluster.crash_node(witnesses[0], CrashKind::PowerLoss);
        fixture.cluster.get_damaged_disk(witnesses[0]).wipe_disk();
        lose_all_logs_and_recover(fixture);
        assert_eq!(read_first_offer(fixture).version, revision);
        fixture.run_for(5 * SECOND);
        for witness in witnesses {
            let names = fixture.cluster.hosts[&witness].disk.list_files().unwrap();
            assert!(!names.iter().any(|name| name.starts_with("hints-")), "{names:?}");
        }
    });
}

#[test]
fn acknowledged_revocation_survives_the_loss_of_all_logs() {
    for is_stalled in [true, false] {
        run_scenario(|fixture| {
            let token = TokenIdentity {
                token_id: "0",
                subject: "leaked",
                issued_at: 0,
                expires_at: u64::MAX,
                revocation_version: 0,
            };
            // Only the sequencers learn the new map.
            let sequencers = fixture.list_sequencers();
            if is_stalled {
                fixture.intercept_messages(MessageFate::Drop, move |envelope| {
                    matches!(
                        envelope.message,
                        Message::FromPublisher(_)
                            | Message::FetchedLog { .. }
                            | Message::Map(_)
                            | Message::RequestedMap(_)
                    ) && !sequencers.contains(&envelope.to)
                });
            }
            let command =
                AdminCommand::RevokeToken { token_id: token.token_id.into(), expires_at: token.expires_at };
            let is_acknowledged = fixture.execute_read(ReadRequest::Admin(command), None).is_ok();
            assert_eq!(is_acknowledged, !is_stalled);
            if is_acknowledged {
                lose_all_logs_and_recover(fixture);
                assert!(fixture.cluster.map.is_token_revoked(token));
            }
        });
    }
}

#[test]
fn machines_can_be_changed_while_no_shard_has_a_majority() {
    run_configured_scenario(
        |config| config.machine_count = 4,
        |fixture| {
            // The proxies' caches can then validate the fill.
            fixture.run_for(SECOND);
            fixture.workload.id_time_ms = Some(fixture.cluster.get_true_time());
            let replicas = Vec::from_iter(fixture.cluster.map.shards.iter().flat_map(|shard| shard.replicas));
            replicas.iter().for_each(|&replica| fixture.cluster.crash_node(replica, CrashKind::Kill));
            let operation = fixture.build_fill(1);
            let fill = fixture.workload.create_request(operation);
            fixture.stall_machine_logs();
            fixture.submit_write(&fill, None);
            fixture.run_for(100 * MILLISECOND);
            // The front end confirms the caller's token first.
            fixture.execute_read(ReadRequest::Revocations, None).unwrap();
            let command = AdminCommand::DrainMachine { machine_id: fixture.get_machine(replicas[0]) };
            fixture.execute_read(ReadRequest::Admin(command), None).unwrap();
        },
    );
}

/// The first fill reaches no shard, and the second only the destination of the move.
#[test]
fn fill_after_the_start_of_a_slot_move_does_not_survive_without_the_one_before() {
    // A move ends only after the retention.
    let configure = |config: &mut SimulationConfig| config.settings.revision_retention_ms = 10_000;
    run_configured_scenario(configure, |fixture| {
        fixture.run_for(SECOND);
        let (replicas, slot, gateway) =
            (fixture.get_replicas(), fixture.offers[0].offer_id.slot(), fixture.gateways[0]);
        let shard_id = ShardId((fixture.cluster.map.get_slot_owner(slot).0 + 1) % 3);
        fixture.stall_machine_logs();
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            carries_log(&envelope.message) && replicas.contains(&envelope.to)
                || matches!(envelope.message, Message::Hint(_) | Message::Shard(_))
        });
        fixture.workload.id_time_ms = Some(fixture.cluster.get_true_time());
        let submit_fill = |fixture: &mut Fixture| {
            let operation = fixture.build_fill(1);
            let fill = fixture.workload.create_request(operation);
            fixture.submit_write(&fill, Some(gateway));
            fixture.run_for(400 * MILLISECOND);
        };
        submit_fill(fixture);
        let command = AdminCommand::MoveSlots { first_slot: slot, last_slot: slot, shard_id };
        fixture.execute_read(ReadRequest::Admin(command), None).unwrap();
        submit_fill(fixture);
        lose_all_logs_and_recover(fixture);
        assert_eq!(read_first_offer(fixture).filled_quantity, 0);
    });
}

/// Submits one operation before and one after the start of a move of the first offer's slot, while its shard stores nothing.
/// Returns the second request when the logs are recovered and the slot has moved.
fn lose_logs_after_slot_move(fixture: &mut Fixture, operations: [Operation; 2]) -> WriteRequest {
    fixture.run_for(SECOND);
    let (replicas, slot, gateway) =
        (fixture.get_replicas(), fixture.offers[0].offer_id.slot(), fixture.gateways[0]);
    let shard_id = ShardId((fixture.cluster.map.get_slot_owner(slot).0 + 1) % 3);
    fixture.stall_machine_logs();
    replicas.iter().for_each(|&replica| fixture.cluster.set_disk_stalled(replica, true));
    fixture.intercept_messages(MessageFate::Drop, |envelope| {
        matches!(envelope.message, Message::Hint(_) | Message::Shard(_))
    });
    let [first, second] = operations.map(|operation| fixture.workload.create_request(operation));
    fixture.submit_write(&first, Some(gateway));
    fixture.run_for(400 * MILLISECOND);
    let command = AdminCommand::MoveSlots { first_slot: slot, last_slot: slot, shard_id };
    fixture.execute_read(ReadRequest::Admin(command), None).unwrap();
    fixture.submit_write(&second, Some(gateway));
    fixture.run_for(400 * MILLISECOND);
    fixture.cycle_cluster_power();
    replicas.iter().for_each(|&replica| fixture.cluster.set_disk_stalled(replica, false));
    lose_all_logs_and_recover(fixture);
    fixture.cluster.clear_faults();
    fixture.wait_until("the slot has moved", |simulation| simulation.cluster.map.slot_moves.is_empty());
    second
}

/// The first cancel reaches no shard. The second changes no offer, but the destination of the move would store its result.
#[test]
fn cancel_after_the_start_of_a_slot_move_does_not_survive_without_an_earlier_cancel() {
    // A move takes one retention period.
    let configure = |config: &mut SimulationConfig| config.settings.revision_retention_ms = 4_000;
    for is_cancel_all in [true, false] {
        run_configured_scenario(configure, |fixture| {
            let second_operation = match is_cancel_all {
                true => Operation::CancelAll { member_id: fixture.offers[0].member_id },
                false => fixture.build_cancel(),
            };
            let second = lose_logs_after_slot_move(fixture, [fixture.build_cancel(), second_operation]);
            expect_commit(fixture.execute_write(&second, None));
            assert_eq!(read_first_offer(fixture).status, folkring_book::OfferStatus::Cancelled);
        });
    }
}

/// The first put reaches no shard. The second changes no offer, but the destination of the move would store its result.
#[test]
fn unchanged_put_after_the_start_of_a_slot_move_does_not_survive_without_an_earlier_put() {
    // A move takes one retention period.
    let configure = |config: &mut SimulationConfig| config.settings.revision_retention_ms = 4_000;
    run_configured_scenario(configure, |fixture| {
        let member_id = fixture.offers[0].member_id;
        let build_put = |quantity| {
            let terms = Workload::create_terms(member_id, quantity);
            Operation::Put(Box::new(Put { offer_key: "key".into(), terms, ..Put::default() }))
        };
        let Effect::Put(_, offer) = fixture.commit_operation(build_put(100)) else { unreachable!() };
        fixture.offers[0] = offer;
        let second = lose_logs_after_slot_move(fixture, [build_put(200), build_put(200)]);
        let Effect::Put(_, expected) = expect_commit(fixture.execute_write(&second, None)).effect else {
            unreachable!()
        };
        assert_eq!((expected.quantity, read_first_offer(fixture)), (200, expected));
    });
}

#[test]
fn concurrent_loops_on_one_hot_offer_all_clear_with_few_attempts() {
    const LOOP_COUNT: u64 = 60;
    run_scenario(|fixture| {
        let proposal = Proposal {
            version_check: VersionCheck::SameTerms,
            ..Workload::create_proposal(&fixture.offers, 1)
        };
        let count_candidates = |fixture: &Fixture| fixture.cluster.collect_counters()["sequencer_candidates"];
        let initial_count = count_candidates(fixture);
        let request_indexes = Vec::from_iter((0..LOOP_COUNT).map(|index| {
            let request = fixture.workload.create_request(Operation::Propose(proposal.clone()));
            let gateway = fixture.gateways[index as usize % fixture.gateways.len()];
            fixture.submit_write(&request, Some(gateway))
        }));
        request_indexes.into_iter().for_each(|index| drop(expect_commit(fixture.wait_for_result(index))));
        assert_eq!(read_first_offer(fixture).filled_quantity, LOOP_COUNT);
        let candidate_count = count_candidates(fixture) - initial_count;
        assert!(candidate_count < 2 * LOOP_COUNT, "the leader certified {candidate_count} candidates");
    });
}
