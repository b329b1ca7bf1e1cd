//! Slot moves and the replacement of nodes.

use folkring_book::{RejectionReason, WriteResult};
use folkring_gateway::ReadRequest;
use folkring_sim::{CrashKind, MILLISECOND, MessageFate, SECOND, SimulationConfig};
use folkring_wire::admin::AdminCommand;
use folkring_wire::query::{Scan, ScanTable};
use folkring_wire::{Message, Role, ShardId};

use crate::fixture::{Fixture, carries_candidates, expect_commit, expect_rejection, run_configured_scenario};

/// A move ends when its destination has the versions of one retention period.
fn shorten_slot_moves(config: &mut SimulationConfig) {
    config.settings.revision_retention_ms = 5_000;
}

/// Starts to move the slots of the first offer and of the proposal id to their next shards.
fn start_slot_moves(fixture: &mut Fixture) {
    for slot in [fixture.offers[0].offer_id.slot(), fixture.proposal.compute_key().slot] {
        wait_for_slot_moves(fixture);
        start_slot_move(fixture, slot);
    }
}

fn start_slot_move(fixture: &mut Fixture, slot: folkring_book::Slot) {
    let shard_id = ShardId((fixture.cluster.map.get_slot_owner(slot).0 + 1) % 3);
    let command = AdminCommand::MoveSlots { first_slot: slot, last_slot: slot, shard_id };
    fixture.execute_read(ReadRequest::Admin(command), None).unwrap();
}

fn wait_for_slot_moves(fixture: &mut Fixture) {
    fixture.wait_until("slot moves are complete", |simulation| simulation.cluster.map.slot_moves.is_empty());
}

#[test]
fn slot_move_completes_with_the_default_retention() {
    run_configured_scenario(
        |_| {},
        |fixture| {
            start_slot_move(fixture, fixture.offers[0].offer_id.slot());
            let retention = fixture.cluster.config.settings.revision_retention_ms * MILLISECOND;
            fixture.run_workload(200, 20 * MILLISECOND);
            fixture.run_for(retention);
            wait_for_slot_moves(fixture);
            fixture.assert_loop_cleared_once();
        },
    );
}

#[test]
fn former_owner_of_a_slot_rejects_nothing_for_a_proxy_with_an_old_map() {
    run_configured_scenario(shorten_slot_moves, |fixture| {
        let proxies = fixture.cluster.list_nodes(Role::Proxy);
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            proxies.contains(&envelope.to)
                && matches!(envelope.message, Message::Map(_) | Message::RequestedMap(_))
        });
        start_slot_moves(fixture);
        wait_for_slot_moves(fixture);
        fixture.run_for(SECOND);
        assert!(!matches!(fixture.execute_proposal(Some(fixture.gateways[0])), WriteResult::Rejected(_)));
        fixture.cluster.clear_faults();
        fixture.assert_loop_cleared_once();
    });
}

#[test]
fn validation_from_before_a_slot_move_cannot_override_a_cancel() {
    run_configured_scenario(shorten_slot_moves, |fixture| {
        fixture.intercept_messages(MessageFate::Hold, carries_candidates);
        fixture.submit_proposal(Some(fixture.gateways[0]));
        fixture.run_for(20 * MILLISECOND);
        let old_candidates = fixture.cluster.network.take_held_messages();
        fixture.cycle_power([fixture.gateways.clone(), fixture.cluster.list_nodes(Role::Proxy)].concat());
        fixture.wait_until_healthy();
        start_slot_moves(fixture);
        wait_for_slot_moves(fixture);
        fixture.cancel_first_offer();
        old_candidates.into_iter().for_each(|envelope| fixture.cluster.deliver_message(envelope));
        fixture.run_for(SECOND);
        assert_eq!(expect_rejection(fixture.execute_proposal(None)), RejectionReason::OfferClosed);
    });
}

#[test]
fn snapshot_is_unchanged_by_a_leader_change_during_a_slot_move() {
    run_configured_scenario(shorten_slot_moves, |fixture| {
        start_slot_moves(fixture);
        fixture.run_for(4 * SECOND);
        fixture.post_offers(1);
        let revision = Some(fixture.cluster.log.get_last_revision());
        let request = ReadRequest::Scan { scan: Scan::new(ScanTable::Offers, 2), revision };
        let original = fixture.execute_read(request.clone(), None).unwrap();
        expect_commit(fixture.execute_proposal(None));
        fixture.change_leader();
        wait_for_slot_moves(fixture);
        for gateway in fixture.gateways.clone() {
            assert_eq!(fixture.execute_read(request.clone(), Some(gateway)).unwrap(), original);
        }
    });
}

#[test]
fn slot_move_survives_a_cluster_power_loss_at_any_time() {
    for seed in 0..40 {
        let mut config = SimulationConfig::new(seed, 3, 3);
        config.settings.revision_retention_ms = 200;
        let mut fixture = Fixture::new(config);
        expect_commit(fixture.execute_proposal(None));
        start_slot_moves(&mut fixture);
        fixture.run_for(seed * seed * seed * 25);
        fixture.cycle_cluster_power();
        wait_for_slot_moves(&mut fixture);
        fixture.wait_until_healthy();
        fixture.assert_loop_cleared_once();
        fixture.recover_and_verify();
    }
}

#[test]
fn leader_that_is_isolated_during_a_membership_change_adopts_the_committed_members() {
    for seed in 0..12 {
        let mut config = SimulationConfig::new(seed, 6, 1);
        config.shrink_retention();
        config.settings.replacement_delay_ms = 1_500;
        let mut fixture = Fixture::new(config);
        let sequencers = fixture.list_sequencers();
        for node_id in fixture.cluster.list_machine_nodes(fixture.get_machine(sequencers[2])) {
            fixture.cluster.crash_node(node_id, CrashKind::PowerLoss);
        }
        let deadline = fixture.cluster.now + 30 * SECOND;
        while fixture.cluster.map.list_nodes(Role::Sequencer).all(|node_id| sequencers.contains(&node_id)) {
            assert!(fixture.run_next_event(deadline), "no sequencer was added");
        }
        fixture.run_for(seed * seed * seed * 200);
        fixture.isolate_node(sequencers[0]);
        fixture.run_workload(100, 20 * MILLISECOND);
        fixture.cluster.network.clear_faults();
        fixture.wait_until("the dead sequencer is replaced", |simulation| {
            !simulation.cluster.map.nodes.contains_key(&sequencers[2])
        });
        fixture.assert_loop_cleared_once();
        fixture.recover_and_verify();
    }
}

#[test]
fn replicas_of_an_idle_shard_are_replaced_one_after_another() {
    run_configured_scenario(
        |config| (config.machine_count, config.settings.replacement_delay_ms) = (9, 3_000),
        |fixture| {
            expect_commit(fixture.execute_proposal(None));
            for replica in fixture.get_replicas() {
                for node_id in fixture.cluster.list_machine_nodes(fixture.get_machine(replica)) {
                    fixture.cluster.crash_node(node_id, CrashKind::PowerLoss);
                }
                fixture.wait_until("every shard has three healthy replicas", |simulation| {
                    let mut replicas = simulation.cluster.map.shards.iter().flat_map(|shard| shard.replicas);
                    replicas.all(|replica| {
                        simulation.cluster.get_status(replica).is_some_and(|status| status.is_healthy)
                    })
                });
            }
            fixture.assert_loop_cleared_once();
        },
    );
}
