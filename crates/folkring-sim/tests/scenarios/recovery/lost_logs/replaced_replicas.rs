//! A recovery does not continue from replicas that were replaced while their machines were down.

use std::collections::BTreeSet;

use folkring_protocol::{MachineId, Role};
use folkring_sim::{CrashKind, SECOND, SimulationConfig};

use super::{list_replicas, recover_from_shards};
use crate::fixture::{Fixture, expect_commit};

fn create_fixture() -> Fixture {
    let mut config = SimulationConfig::new(0, 3, 3);
    // At this planned load, no sequencer shares a machine with a replica.
    config.add_storage_relays(1);
    config.topology.plan.storage_group_count = Some(1);
    config.settings.replacement_delay_ms = 2_000;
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

#[test]
fn recovery_from_two_replaced_replicas_is_refused_until_the_other_machines_run() {
    let fixture = &mut create_fixture();
    let stopped_machines = start_only_replaced_replicas(fixture);
    let error = fixture.execute_disk_acceptance().unwrap().unwrap_err();
    let machine_numbers = Vec::from_iter(stopped_machines.iter().map(|machine_id| machine_id.0));
    assert!(error.starts_with(&format!("machines {machine_numbers:?} do not answer")), "{error}");
    start_machines(fixture, &stopped_machines);
    recover_from_shards(fixture);
    assert_eq!(fixture.cluster.log.dropped_revisions().len(), 0);
    fixture.recover_and_verify();
}

/// No running machine has a trace of the replacement, so they are in the same state as if the absent ones were lost for good.
#[test]
#[should_panic(expected = "the replaced replicas were accepted")]
fn known_issue_replaced_replicas_are_accepted_if_every_other_running_machine_has_lost_its_map() {
    let fixture = &mut create_fixture();
    let emptied_machines = &start_only_replaced_replicas(fixture) - &list_storage_machines(fixture);
    emptied_machines.iter().for_each(|&machine_id| fixture.cluster.reset_machine_map(machine_id));
    start_machines(fixture, &emptied_machines);
    assert!(fixture.execute_disk_acceptance().unwrap().is_err(), "the replaced replicas were accepted");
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
    recover_from_shards(fixture);
    assert_eq!(fixture.cluster.log.dropped_revisions().len(), 0);
    fixture.recover_and_verify();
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
