//! A recovery does not continue from replicas that were replaced while their machines were down, unless the operator
//! declares every absent machine lost.

use std::collections::BTreeSet;

use folkring_gateway::ReadRequest;
use folkring_sim::{CrashKind, Envelope, MessageFate, SECOND, SimulationConfig};
use folkring_wire::admin::AdminCommand;
use folkring_wire::recovery::{AcceptanceRequest, RecoveryRequest};
use folkring_wire::{MachineId, Message, Role, ShardId};

use super::{list_replicas, recover_from_shards};
use crate::fixture::{Fixture, expect_commit, run_scenario};
use crate::surviving_disks::lose_log;

fn create_fixture() -> Fixture {
    let mut config = SimulationConfig::new(0, 3, 3);
    // At this planned load, no sequencer shares a machine with a replica.
    config.add_storage_relays(1);
    config.topology.plan.storage_group_count = Some(1);
    // A slot move takes one retention period.
    (config.settings.replacement_delay_ms, config.settings.revision_retention_ms) = (2_000, 30_000);
    let mut fixture = Fixture::new(config);
    fixture.run_for(SECOND);
    fixture
}

fn list_storage_machines(fixture: &Fixture) -> BTreeSet<MachineId> {
    list_replicas(fixture).into_iter().map(|replica| fixture.get_machine(replica)).collect()
}

fn stop_machines(fixture: &mut Fixture, machine_ids: &BTreeSet<MachineId>) {
    for &machine_id in machine_ids {
        for node_id in fixture.cluster.list_machine_nodes(machine_id) {
            fixture.cluster.crash_node(node_id, CrashKind::PowerLoss);
        }
    }
}

fn start_machines(fixture: &mut Fixture, machine_ids: &BTreeSet<MachineId>) {
    for &machine_id in machine_ids {
        for node_id in fixture.cluster.list_machine_nodes(machine_id) {
            fixture.cluster.restart_node(node_id);
        }
    }
    fixture.run_for(2 * SECOND);
}

/// Stops all machines, and starts those of the sequencers with empty logs and the first map. Returns the other machines.
fn lose_sequencer_machines(fixture: &mut Fixture) -> BTreeSet<MachineId> {
    let machine_ids = fixture.cluster.map.machines.keys().copied().collect();
    stop_machines(fixture, &machine_ids);
    let mut emptied_machines = BTreeSet::new();
    for node_id in fixture.cluster.list_nodes(Role::Sequencer) {
        let machine_id = fixture.get_machine(node_id);
        fixture.cluster.get_damaged_disk(node_id).wipe_disk();
        fixture.cluster.reset_machine_map(machine_id);
        emptied_machines.insert(machine_id);
    }
    start_machines(fixture, &emptied_machines);
    &machine_ids - &emptied_machines
}

/// Two storage machines are replaced, and a loop is acknowledged. After the loss of the logs, only those two and the
/// sequencers run. Returns the stopped machines.
fn start_only_replaced_replicas(fixture: &mut Fixture) -> BTreeSet<MachineId> {
    let replaced_machines = list_storage_machines(fixture).into_iter().take(2).collect();
    stop_machines(fixture, &replaced_machines);
    while !list_storage_machines(fixture).is_disjoint(&replaced_machines) {
        fixture.run_for(SECOND);
        assert!(fixture.cluster.now < 60 * SECOND, "the replicas are not replaced");
    }
    expect_commit(fixture.execute_proposal(None));
    fixture.run_for(SECOND);
    let stopped_machines = lose_sequencer_machines(fixture);
    assert!(stopped_machines.is_superset(&(&list_storage_machines(fixture) | &replaced_machines)));
    start_machines(fixture, &replaced_machines);
    &stopped_machines - &replaced_machines
}

#[track_caller]
fn assert_refusal_names(fixture: &mut Fixture, absent_machines: &BTreeSet<MachineId>) {
    let error = fixture.execute_disk_acceptance().unwrap().unwrap_err();
    let machine_numbers = Vec::from_iter(absent_machines.iter().map(|machine_id| machine_id.0));
    assert!(error.starts_with(&format!("machines {machine_numbers:?} do not answer")), "{error}");
}

#[test]
fn recovery_from_two_replaced_replicas_is_refused_until_the_other_machines_run() {
    let fixture = &mut create_fixture();
    let stopped_machines = start_only_replaced_replicas(fixture);
    assert_refusal_names(fixture, &stopped_machines);
    start_machines(fixture, &stopped_machines);
    recover_from_shards(fixture);
    assert_eq!(fixture.cluster.log.dropped_revisions().len(), 0);
    fixture.recover_and_verify();
}

/// Like [`start_only_replaced_replicas`], but every machine runs except those of the current replicas, which it returns. No
/// running machine has a trace of the replacement.
fn start_all_but_current_replicas(fixture: &mut Fixture) -> BTreeSet<MachineId> {
    let emptied_machines = &start_only_replaced_replicas(fixture) - &list_storage_machines(fixture);
    emptied_machines.iter().for_each(|&machine_id| fixture.cluster.reset_machine_map(machine_id));
    start_machines(fixture, &emptied_machines);
    list_storage_machines(fixture)
}

#[test]
fn recovery_is_refused_for_absent_spares_that_have_become_replicas() {
    let fixture = &mut create_fixture();
    let storage_machines = start_all_but_current_replicas(fixture);
    assert_refusal_names(fixture, &storage_machines);
    start_machines(fixture, &storage_machines);
    recover_from_shards(fixture);
    assert_eq!(fixture.cluster.log.dropped_revisions().len(), 0);
    fixture.recover_and_verify();
}

#[test]
fn unconfirmed_command_shows_the_old_end_of_replaced_replicas_and_changes_nothing() {
    let fixture = &mut create_fixture();
    let (revision, time) = (fixture.cluster.log.get_last_revision(), fixture.cluster.get_true_time());
    let lost_machines = start_all_but_current_replicas(fixture);
    let request = fixture.cluster.build_acceptance_request();
    let request = AcceptanceRequest { lost_machines: lost_machines.clone(), is_confirmed: false, ..request };
    let end = fixture.execute_acceptance_request(&request).unwrap().unwrap().end;
    assert!(end.revision == revision && end.log_time.abs_diff(time) < 1_000, "{end:?} at {time}");
    start_machines(fixture, &lost_machines);
    assert_eq!(fixture.cluster.find_leader(), None);
    let acceptance = fixture.execute_disk_acceptance().unwrap().unwrap();
    assert_eq!((acceptance.generation.0, acceptance.end.revision), (1, revision.next()));
    fixture.assert_loop_cleared_once();
    fixture.recover_and_verify();
}

#[test]
fn map_of_the_operator_reveals_a_replacement_that_no_running_machine_knows() {
    let fixture = &mut create_fixture();
    let lost_machines = start_all_but_current_replicas(fixture);
    let request = AcceptanceRequest { map: fixture.cluster.map.clone(), lost_machines, is_confirmed: true };
    let error = fixture.execute_acceptance_request(&request).unwrap().unwrap_err();
    assert!(error.starts_with("no replica of shard 0 has its data"), "{error}");
}

#[test]
fn surviving_log_continues_only_if_it_has_the_newest_map() {
    for (version_increment, expected) in [(0, 0), (1, 1)] {
        run_scenario(|fixture| {
            let (mut map, sequencers) = ((*fixture.cluster.map).clone(), fixture.list_sequencers());
            map.version += version_increment;
            lose_log(fixture, &sequencers[..1]);
            let request = AcceptanceRequest { map: map.into(), ..fixture.cluster.build_acceptance_request() };
            assert_eq!(fixture.execute_acceptance_request(&request).unwrap().unwrap().generation.0, expected);
        });
    }
}

#[test]
fn unconfirmed_command_does_not_receive_the_result_of_a_confirmed_one() {
    let fixture = &mut create_fixture();
    lose_sequencer_machines(fixture);
    fixture.cluster.accept_surviving_disks();
    let request = AcceptanceRequest { is_confirmed: false, ..fixture.cluster.build_acceptance_request() };
    let error = fixture.execute_acceptance_request(&request).unwrap().unwrap_err();
    assert!(error.starts_with("an earlier command with other options"), "{error}");
}

#[test]
fn machine_that_answers_or_does_not_exist_cannot_be_declared_lost() {
    let fixture = &mut create_fixture();
    let stopped_machines = lose_sequencer_machines(fixture);
    start_machines(fixture, &stopped_machines);
    for (machine_id, expected) in [(7, "names a machine that answers"), (700, "is not in cluster map")] {
        let error = fixture.accept_disks_without([MachineId(machine_id)]).unwrap().unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn lost_machine_returns_without_the_nodes_that_had_its_data() {
    let fixture = &mut create_fixture();
    let (old_map, machine_log) = (fixture.cluster.map.clone(), fixture.list_machine_logs()[0]);
    let node_ids = [machine_log, fixture.list_sequencers()[0]];
    let lost_machines = BTreeSet::from(node_ids.map(|node_id| fixture.get_machine(node_id)));
    let stopped_machines = lose_sequencer_machines(fixture);
    stop_machines(fixture, &lost_machines);
    start_machines(fixture, &(&stopped_machines - &lost_machines));
    fixture.accept_disks_without(lost_machines.clone()).unwrap().unwrap();
    fixture.wait_until("a leader is elected", |simulation| simulation.cluster.find_leader().is_some());
    // The machines return before the controller replaces their nodes.
    fixture.cluster.clear_faults();
    fixture.wait_until_healthy();
    let map = fixture.cluster.map.clone();
    let list_placements = |map: &folkring_wire::ClusterMap| {
        BTreeSet::from_iter(map.nodes.values().map(|spec| (spec.machine_id, spec.role)))
    };
    assert_eq!(list_placements(&map), list_placements(&old_map));
    for (node_id, spec) in &old_map.nodes {
        let has_data = matches!(spec.role, Role::Sequencer | Role::Shard(_) | Role::MachineLog);
        let expected = !(has_data && lost_machines.contains(&spec.machine_id));
        assert_eq!(fixture.cluster.is_running(*node_id), expected, "node {node_id}: {spec:?}");
    }
    fixture.assert_loop_cleared_once();
    fixture.recover_and_verify();
}

/// Lost machines that have a quorum of the lost log elect a leader, which sends its map to the nodes that are silent for it.
#[test]
fn node_answers_a_map_of_an_earlier_generation_with_its_own() {
    let fixture = &mut create_fixture();
    let old_map = fixture.cluster.map.clone();
    let stopped_machines = lose_sequencer_machines(fixture);
    start_machines(fixture, &stopped_machines);
    recover_from_shards(fixture);
    let (from, to) = (fixture.list_sequencers()[0], fixture.gateways[0]);
    fixture.intercept_messages(MessageFate::Hold, move |envelope| {
        envelope.to == from && matches!(envelope.message, Message::Map(_))
    });
    fixture.cluster.deliver_message(Envelope { from, to, message: Message::Map(old_map) });
    fixture.run_for(SECOND);
    assert_eq!(fixture.cluster.network.take_held_messages().len(), 1);
}

#[test]
fn node_that_is_asked_for_its_map_requests_a_newer_one() {
    let fixture = &mut create_fixture();
    let (from, to) = (fixture.list_sequencers()[0], fixture.gateways[0]);
    for expected in [0, 1] {
        fixture.intercept_messages(MessageFate::Hold, move |envelope| {
            (envelope.from, envelope.to) == (to, from)
                && matches!(&envelope.message, Message::Health { nodes, .. } if nodes.is_empty())
        });
        let request = RecoveryRequest::ReadMap { map_version: fixture.cluster.map.version + expected };
        fixture.cluster.deliver_message(Envelope {
            from,
            to,
            message: Message::Recover { attempt_id: 0, request },
        });
        fixture.run_for(SECOND);
        assert_eq!(fixture.cluster.network.take_held_messages().len() as u64, expected);
    }
}

/// A real node cannot open a connection to a node that its map lacks.
#[test]
fn requested_map_returns_on_the_connection_of_its_request() {
    let fixture = &mut create_fixture();
    let (from, to) = (fixture.list_sequencers()[0], fixture.gateways[0]);
    fixture.intercept_messages(MessageFate::Hold, |envelope| {
        matches!(envelope.message, Message::Map(_) | Message::RequestedMap(_))
    });
    let message = Message::Health { map_version: 0, nodes: Vec::new() };
    let expected = message.channel();
    fixture.cluster.deliver_message(Envelope { from, to, message });
    fixture.run_for(SECOND);
    let replies = fixture.cluster.network.take_held_messages();
    assert_eq!(Vec::from_iter(replies.iter().map(|reply| reply.message.channel())), [expected]);
}

/// While no shard has a majority, the command is acknowledged although only machines without replicas have its map.
#[test]
fn slot_move_that_no_replica_has_seen_is_kept() {
    let fixture = &mut create_fixture();
    let slot = fixture.offers[0].offer_id.slot();
    let shard_id = ShardId((fixture.cluster.map.get_slot_owner(slot).0 + 1) % 3);
    let storage_machines = list_storage_machines(fixture);
    stop_machines(fixture, &storage_machines);
    let command = AdminCommand::MoveSlots { first_slot: slot, last_slot: slot, shard_id };
    fixture.execute_read(ReadRequest::Admin(command), None).unwrap();
    // The command precedes the random exchange of maps between the nodes.
    fixture.intercept_messages(MessageFate::Drop, |envelope| {
        matches!(envelope.message, Message::Map(_) | Message::RequestedMap(_))
    });
    let stopped_machines = lose_sequencer_machines(fixture);
    start_machines(fixture, &stopped_machines);
    recover_from_shards(fixture);
    fixture.recover_and_verify();
    assert_eq!(fixture.cluster.map.get_slot_owner(slot), shard_id);
}

fn verify_recovery_without(
    select_absent_machines: impl Fn(&Fixture, &BTreeSet<MachineId>) -> BTreeSet<MachineId>,
) {
    let fixture = &mut create_fixture();
    expect_commit(fixture.execute_proposal(None));
    let stopped_machines = lose_sequencer_machines(fixture);
    let absent_machines = select_absent_machines(fixture, &stopped_machines);
    stop_machines(fixture, &absent_machines);
    start_machines(fixture, &(&stopped_machines - &absent_machines));
    fixture.run_for(2 * SECOND);
    assert_refusal_names(fixture, &absent_machines);
    fixture.accept_disks_without(absent_machines).unwrap().unwrap();
    let mut gateways = fixture.gateways.clone();
    gateways.retain(|&gateway| fixture.cluster.is_running(gateway));
    if !gateways.is_empty() {
        // The read is attempted once, on any of them.
        fixture.wait_until("the running gateways serve", |simulation| {
            gateways.iter().all(|&gateway| {
                simulation.cluster.get_status(gateway).is_some_and(|status| status.is_healthy)
            })
        });
        fixture.assert_loop_cleared_once();
    }
    fixture.cluster.clear_faults();
    fixture.wait_until_healthy();
    assert_eq!(fixture.cluster.log.dropped_revisions().len(), 0);
    fixture.recover_and_verify();
}

#[test]
fn logs_are_recovered_without_three_of_five_sequencers() {
    verify_recovery_without(|fixture, _| {
        let sequencers = fixture.cluster.list_nodes(Role::Sequencer);
        sequencers[..3].iter().map(|&node_id| fixture.get_machine(node_id)).collect()
    });
}

#[test]
fn logs_are_recovered_without_one_zone() {
    verify_recovery_without(|fixture, _| {
        let machines = fixture.cluster.map.machines.iter();
        machines.filter(|(_, machine)| machine.zone == 2).map(|(&machine_id, _)| machine_id).collect()
    });
}

#[test]
fn logs_are_recovered_without_a_storage_machine_and_two_machines_of_different_zones() {
    verify_recovery_without(|fixture, stopped_machines| {
        let storage_machines = list_storage_machines(fixture);
        (stopped_machines - &storage_machines)
            .into_iter()
            .rev()
            .take(2)
            .chain(storage_machines.first().copied())
            .collect()
    });
}

#[test]
fn logs_are_recovered_with_only_the_sequencers_and_all_replicas() {
    verify_recovery_without(|fixture, stopped_machines| stopped_machines - &list_storage_machines(fixture));
}
