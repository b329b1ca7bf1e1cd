//! A cluster whose zones subscribe to followers, and whose machine logs receive slices.

use std::cell::Cell;
use std::rc::Rc;

use folkring_gateway::ReadRequest;
use folkring_sim::{BudgetRun, CrashKind, MILLISECOND, MessageFate, SECOND, Simulation, SimulationConfig};
use folkring_wire::admin::AdminCommand;
use folkring_wire::codec::encode_value;
use folkring_wire::stream::PublisherMessage;
use folkring_wire::{Message, Role, ShardId};

use crate::fixture::{Fixture, carries_log, run_configured_scenario};

fn configure_nine_groups(config: &mut SimulationConfig) {
    config.machine_count = 54;
    (config.topology.plan.storage_group_count, config.topology.shard_count) = (Some(9), Some(9));
    config.settings.revision_retention_ms = 500;
}

/// A write that waited for a heartbeat or a timeout would take longer.
#[track_caller]
fn assert_writes_are_prompt(fixture: &mut Fixture) {
    for _ in 0..10 {
        let latency = fixture.measure_write_latency();
        assert!(latency < 15 * MILLISECOND, "latency is {latency} us");
    }
}

#[test]
fn followers_publish_each_entry_without_waiting_for_the_next_one() {
    run_configured_scenario(configure_nine_groups, |fixture| {
        for _ in 0..2 {
            let leader = fixture.cluster.find_leader().unwrap();
            fixture.intercept_messages(MessageFate::Drop, move |envelope| {
                envelope.from == leader && carries_log(&envelope.message)
            });
            fixture.run_for(SECOND);
            assert_writes_are_prompt(fixture);
            fixture.change_leader();
            fixture.cluster.clear_faults();
            fixture.wait_until_healthy();
        }
    });
}

#[test]
fn zones_leave_followers_that_receive_no_commit_notices() {
    run_configured_scenario(configure_nine_groups, |fixture| {
        fixture.intercept_messages(MessageFate::Drop, |envelope| {
            matches!(envelope.message, Message::CommitNotice(_))
        });
        fixture.run_for(3 * SECOND);
        assert_writes_are_prompt(fixture);
    });
}

#[test]
fn storage_relays_forward_entries_before_their_commit() {
    for relay_count in [1, 3] {
        run_configured_scenario(
            |config| config.add_storage_relays(relay_count),
            |fixture| {
                let relays = fixture.cluster.list_nodes(Role::STORAGE_RELAY);
                assert_eq!(relays.len(), 3 * relay_count);
                fixture.run_for(SECOND);
                let machine_logs = fixture.cluster.list_nodes(Role::MachineLog);
                fixture.intercept_messages(MessageFate::Drop, move |envelope| match &envelope.message {
                    Message::FromPublisher(PublisherMessage::Tail { .. })
                        if relays.contains(&envelope.from) =>
                    {
                        false
                    }
                    message => {
                        machine_logs.contains(&envelope.to) && matches!(message, Message::FromPublisher(_))
                    }
                });
                let latency = fixture.measure_write_latency();
                assert!(latency < 15 * MILLISECOND, "latency is {latency} us");
            },
        );
    }
}

#[test]
fn writes_continue_with_any_number_of_failed_storage_relays() {
    run_configured_scenario(
        |config| config.add_storage_relays(3),
        |fixture| {
            for relay in fixture.cluster.list_nodes(Role::STORAGE_RELAY) {
                fixture.cluster.crash_node(relay, CrashKind::PowerLoss);
                fixture.run_for(3 * SECOND / 2);
                assert_writes_are_prompt(fixture);
            }
        },
    );
}

#[test]
fn relays_widen_their_slices_for_a_slot_that_moves_to_another_storage_group() {
    assert_slot_moves_without_disk_reads(configure_nine_groups);
}

#[test]
fn lower_storage_relays_widen_their_slices_too() {
    assert_slot_moves_without_disk_reads(|config| {
        config.add_storage_relays(3);
        (config.settings.revision_retention_ms, config.settings.min_projected_bytes) = (500, 0);
    });
}

fn assert_slot_moves_without_disk_reads(configure: fn(&mut SimulationConfig)) {
    run_configured_scenario(configure, |fixture| {
        let slot = fixture.offers[0].offer_id.slot();
        let shard_id = ShardId(
            (fixture.cluster.map.get_slot_owner(slot).0 + 1) % fixture.cluster.map.shards.len() as u16,
        );
        // A read of a sequencer's disk would conceal a slice that is too narrow.
        fixture.intercept_messages(MessageFate::Drop, |envelope| {
            matches!(envelope.message, Message::FetchLog { .. })
        });
        let command = AdminCommand::MoveSlots { first_slot: slot, last_slot: slot, shard_id };
        fixture.execute_read(ReadRequest::Admin(command), None).unwrap();
        fixture.run_workload(100, 20 * MILLISECOND);
        fixture.wait_until("the slot has moved", |simulation| {
            simulation.cluster.map.get_slot_owner(slot) == shard_id
        });
        fixture.assert_loop_cleared_once();
        assert_writes_are_prompt(fixture);
    });
}

#[test]
fn stalled_follower_of_the_single_chain_adds_little_to_the_bytes_that_the_leader_sends() {
    let mut config = BudgetRun::build_config(30);
    config.settings.single_chain_bytes_per_s = 0;
    // As at scale 15, the budget is a quarter of the log's rate.
    config.settings.catch_up_bytes_per_s = 100_000;
    let mut run = BudgetRun::from_simulation(Simulation::new(config), 0.25);
    let (leader, sent_bytes) = (run.simulation.cluster.find_leader().unwrap(), Rc::new(Cell::new(0)));
    let counter = sent_bytes.clone();
    run.simulation.cluster.network.set_filter(move |envelope| {
        if envelope.from == leader && matches!(envelope.message, Message::Sequencer(_)) {
            counter.set(counter.get() + encode_value(&envelope.message).len());
        }
        MessageFate::Deliver
    });
    run.measure_traffic(SECOND);
    let usual_bytes = sent_bytes.take() as f64;
    let followers =
        run.simulation.cluster.list_nodes(Role::Sequencer).into_iter().filter(|&node_id| node_id != leader);
    for follower in followers {
        for (is_paused, duration) in [(true, 200 * MILLISECOND), (false, 800 * MILLISECOND)] {
            run.simulation.cluster.set_paused(follower, is_paused);
            let report = run.measure_traffic(duration);
            assert!(*report.latencies.last().unwrap() < 200 * MILLISECOND, "{report}");
        }
        let copy_count = sent_bytes.take() as f64 / usual_bytes;
        assert!(copy_count < 1.5, "the leader sent {copy_count} copies when {follower} stalled");
    }
}

#[test]
fn storage_relays_report_to_each_leader_directly_unless_they_cannot_reach_it() {
    run_configured_scenario(
        |config| config.add_storage_relays(3),
        |fixture| {
            for is_leader_reachable in [true, true, false] {
                let (leader, relays) =
                    (fixture.list_sequencers()[0], fixture.cluster.list_nodes(Role::STORAGE_RELAY));
                fixture.intercept_messages(MessageFate::Drop, move |envelope| {
                    let is_indirect_report =
                        matches!(envelope.message, Message::Durable(_)) && envelope.to != leader;
                    relays.contains(&envelope.from)
                        && if is_leader_reachable { is_indirect_report } else { envelope.to == leader }
                });
                fixture.run_for(SECOND);
                assert_writes_are_prompt(fixture);
                fixture.change_leader();
                fixture.cluster.clear_faults();
                fixture.wait_until_healthy();
            }
        },
    );
}
