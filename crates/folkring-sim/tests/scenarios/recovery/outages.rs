//! Writes continue without an operator after faults that leave a majority of the sequencers and of each shard.

use folkring_book::{MemberId, Operation, WriteResult};
use folkring_gateway::ReadRequest;
use folkring_sim::{CrashKind, MILLISECOND, MessageFate, SECOND, SimulationConfig, Workload};
use folkring_wire::admin::AdminCommand;
use folkring_wire::hints::HintMessage;
use folkring_wire::map::RelayTier;
use folkring_wire::{Message, Role};

use crate::fixture::{Fixture, carries_log};

/// Attempts 10 posts once each, at intervals of 100 ms, and returns how many commit.
fn count_committed_posts(fixture: &mut Fixture) -> usize {
    let attempt_post = |_: &usize| {
        let post = fixture.workload.create_request(Operation::Post(Workload::create_terms(MemberId(1), 1)));
        let gateway = fixture.gateways.iter().copied().find(|&gateway| fixture.cluster.is_running(gateway));
        fixture.run_for(100 * MILLISECOND);
        matches!(fixture.execute_write(&post, gateway), WriteResult::Committed(_))
    };
    (0..10).filter(attempt_post).count()
}

/// Health reports pass through the relays too, so most machines are silent at first.
#[test]
fn writes_continue_and_relays_are_replaced_after_the_loss_of_a_whole_tier() {
    for tier in [RelayTier::Zone, RelayTier::Feed, RelayTier::StorageGroup] {
        let mut config = SimulationConfig::new(0, 40, 1);
        let plan = &mut config.topology.plan;
        (plan.storage_group_count, plan.write_gateway_count, plan.load.feed_count) = (Some(1), Some(4), 0);
        match tier {
            RelayTier::Feed => config.machine_count = 100,
            RelayTier::StorageGroup => config.add_storage_relays(1),
            _ => {}
        }
        (config.settings.replacement_delay_ms, config.settings.revocation_timeout_ms) = (5_000, 2_000);
        let fixture = &mut Fixture::new(config);
        fixture.run_for(2 * SECOND);
        let relays = fixture.cluster.list_nodes(Role::Relay(tier));
        assert!(relays.len() >= 3, "{tier:?}");
        relays.iter().for_each(|&relay| fixture.cluster.crash_node(relay, CrashKind::PowerLoss));
        fixture.run_for(4 * SECOND);
        assert!(relays.iter().all(|relay| fixture.cluster.map.is_node_in_service(*relay)));
        assert_eq!(count_committed_posts(fixture), 10, "posts commit without relays of tier {tier:?}");
        fixture.wait_until("the relays are replaced", |simulation| {
            relays.iter().all(|relay| !simulation.cluster.map.nodes.contains_key(relay))
        });
        assert_eq!(count_committed_posts(fixture), 10, "posts commit with new relays of tier {tier:?}");
        fixture.recover_and_verify();
    }
}

/// The replacement delay ends at about the time when the gateways have found another source.
#[test]
fn writes_continue_after_the_loss_of_all_zone_relays_with_a_short_replacement_delay() {
    let mut config = SimulationConfig::new(0, 40, 1);
    let plan = &mut config.topology.plan;
    (plan.storage_group_count, plan.write_gateway_count, plan.load.feed_count) = (Some(1), Some(4), 0);
    (config.settings.replacement_delay_ms, config.settings.revocation_timeout_ms) = (2_000, 2_000);
    let fixture = &mut Fixture::new(config);
    fixture.run_for(2 * SECOND);
    let relays = fixture.cluster.list_nodes(Role::Relay(RelayTier::Zone));
    assert_eq!(relays.len(), 3);
    for relay in relays {
        fixture.cluster.crash_node(relay, CrashKind::PowerLoss);
    }
    fixture.run_for(15 * SECOND);
    assert_eq!(count_committed_posts(fixture), 10, "posts commit after the loss of all zone relays");
}

#[test]
fn leader_that_the_only_proxy_cannot_reach_hands_over() {
    let mut config = SimulationConfig::new(0, 18, 1);
    config.topology.plan.proxy_count = Some(1);
    let fixture = &mut Fixture::new(config);
    let [proxy] = fixture.cluster.list_nodes(Role::Proxy)[..] else { panic!("the map has a standby proxy") };
    let leader = fixture.list_sequencers()[0];
    fixture.cluster.network.blocked_connections.extend([(proxy, leader), (leader, proxy)]);
    fixture.run_for(4 * SECOND);
    assert_eq!(count_committed_posts(fixture), 10);
}

/// A leader with a full disk accepts writes briefly before each attempt to truncate its log, so no post is retried.
#[test]
fn leader_with_a_full_disk_hands_over_once() {
    let mut config = SimulationConfig::new(0, 3, 1);
    (config.settings.sequencer_segment_bytes, config.settings.revision_retention_ms) = (100_000, 3_000);
    let fixture = &mut Fixture::new(config);
    // This is enough log for a truncation, which is due after `revision_retention_ms`.
    for _ in 0..12 {
        fixture.commit_operation(super::lost_logs::build_large_post(MemberId(1)));
    }
    fixture.run_for(SECOND);
    let leader = fixture.list_sequencers()[0];
    fixture.cluster.get_faulty_disk(leader).set_capacity(0);
    fixture.wait_until("a log truncation fails", |simulation| {
        simulation.cluster.get_process_counter(leader, "sequencer_truncations_postponed") > 0
    });
    fixture.run_for(5 * SECOND);
    assert_eq!(count_committed_posts(fixture), 10, "posts commit while two sequencers have disk space");
    assert_eq!(fixture.cluster.collect_counters()["sequencer_handovers"], 1);
    fixture.recover_and_verify();
}

/// The first offer's shard lags with a pending cancel. Of the other two shards, only one receives hints on a majority.
#[test]
fn reads_continue_when_the_leader_cannot_reach_the_first_witness() {
    for (unreachable_index, down_count) in [(1, 0), (1, 1), (2, 0), (2, 1)] {
        let fixture = &mut Fixture::new(SimulationConfig::new(0, 3, 3));
        let (map, lagging) = (fixture.cluster.map.clone(), fixture.get_replicas());
        let offer_id = fixture.offers[unreachable_index].offer_id;
        let unreachable = *map.get_replicas(map.get_slot_owner(offer_id.slot()));
        for &replica in &unreachable[..down_count] {
            fixture.cluster.crash_node(replica, CrashKind::PowerLoss);
        }
        fixture.run_for((1 + down_count as u64) * SECOND);
        fixture.stall_machine_logs();
        fixture.intercept_messages(MessageFate::Drop, move |envelope| match &envelope.message {
            Message::Hint(_) => unreachable[..2].contains(&envelope.to),
            message => carries_log(message) && lagging.contains(&envelope.to),
        });
        let (operation, previous_revision) =
            (fixture.build_cancel(), fixture.cluster.log.get_last_revision());
        let cancel = fixture.workload.create_request(operation);
        fixture.submit_write(&cancel, None);
        fixture.run_for(2 * SECOND);
        assert_eq!(fixture.cluster.log.get_last_revision(), previous_revision.next());
        let read = ReadRequest::Offers { offer_ids: vec![offer_id], revision: None };
        assert_eq!(fixture.execute_read(read, None).err(), None);
        fixture.recover_and_verify();
    }
}

/// Each shard confirms its hints only after the other has become the witness.
#[test]
fn reads_continue_when_every_witness_is_slow() {
    let fixture = &mut Fixture::new(SimulationConfig::new(0, 3, 3));
    let (lagging, offer_id) = (fixture.get_replicas(), fixture.offers[1].offer_id);
    fixture.run_for(SECOND);
    fixture.stall_machine_logs();
    let mut first_witness = Vec::new();
    fixture.cluster.network.set_filter(move |envelope| match &envelope.message {
        Message::Hint(HintMessage::Collect(_))
            if first_witness.len() < 3 && !first_witness.contains(&envelope.to) =>
        {
            first_witness.push(envelope.to);
            MessageFate::Deliver
        }
        Message::Hint(HintMessage::Held(_)) if first_witness.contains(&envelope.from) => MessageFate::Hold,
        Message::Hint(HintMessage::Held(_)) => MessageFate::Drop,
        message if carries_log(message) && lagging.contains(&envelope.to) => MessageFate::Drop,
        _ => MessageFate::Deliver,
    });
    let operation = fixture.build_cancel();
    let cancel = fixture.workload.create_request(operation);
    fixture.submit_write(&cancel, None);
    fixture.run_for(1_700 * MILLISECOND);
    let late_replies = fixture.cluster.network.take_held_messages();
    fixture.intercept_messages(MessageFate::Drop, move |envelope| {
        matches!(envelope.message, Message::Hint(_))
            || carries_log(&envelope.message) && lagging.contains(&envelope.to)
    });
    late_replies.into_iter().for_each(|envelope| fixture.cluster.deliver_message(envelope));
    let read = ReadRequest::Offers { offer_ids: vec![offer_id], revision: None };
    assert_eq!(fixture.execute_read(read, None).err(), None);
}

#[test]
fn shard_is_repaired_when_two_replicas_fail_while_the_third_is_drained() {
    let mut config = SimulationConfig::new(0, 12, 1);
    (config.topology.plan.storage_group_count, config.settings.replacement_delay_ms) = (Some(1), 3_000);
    let fixture = &mut Fixture::new(config);
    let replicas = fixture.get_replicas();
    let command = AdminCommand::DrainMachine { machine_id: fixture.get_machine(replicas[0]) };
    fixture.execute_read(ReadRequest::Admin(command), None).unwrap();
    replicas[1..].iter().for_each(|&replica| fixture.cluster.crash_node(replica, CrashKind::PowerLoss));
    fixture.wait_until("all three replicas are replaced", |simulation| {
        replicas.iter().all(|replica| !simulation.cluster.map.nodes.contains_key(replica))
    });
    fixture.assert_loop_cleared_once();
    fixture.recover_and_verify();
}

#[test]
fn leader_stays_while_most_disks_are_nearly_full() {
    for full_count in [2, 3] {
        let fixture = &mut Fixture::new(SimulationConfig::new(0, 3, 1));
        let (sequencers, capacity) =
            (fixture.list_sequencers(), fixture.cluster.config.settings.sequencer_reserved_bytes);
        for &node_id in sequencers[..full_count].iter().rev() {
            fixture.cluster.get_faulty_disk(node_id).set_capacity(capacity);
            fixture.run_for(2 * SECOND);
        }
        assert_eq!(fixture.cluster.collect_counters().get("sequencer_handovers"), None);
        assert_eq!(count_committed_posts(fixture), 10);
    }
}
