//! Clusters whose machines run two builds: rolling forward and back, and `finalize-upgrade` with its races.

mod invalid_batches;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use folkring_gateway::{ReadError, ReadRequest};
use folkring_sim::{
    CrashKind, Envelope, MILLISECOND, MessageFate, SECOND, SimulationConfig, create_machine_address,
};
use folkring_wire::admin::AdminCommand;
use folkring_wire::codec::{decode_value, encode_value};
use folkring_wire::order::Order;
use folkring_wire::status::{NodeHealth, NodeStatus};
use folkring_wire::stream::PublisherMessage;
use folkring_wire::version::{ClusterVersion, SUPPORTED_VERSIONS, VersionRange};
use folkring_wire::{MachineId, Message, Role};

use crate::fixture::{Fixture, force_wide_layout, run_configured_scenario};

const OLD_VERSION: ClusterVersion = SUPPORTED_VERSIONS.oldest;
/// In a build with a single version, it has the formats and rules of `OLD_VERSION`.
const NEW_VERSION: ClusterVersion = ClusterVersion(OLD_VERSION.0 + 1);
const OLD_BUILD: VersionRange = VersionRange { oldest: OLD_VERSION, newest: OLD_VERSION };
const NEW_BUILD: VersionRange = VersionRange { oldest: OLD_VERSION, newest: NEW_VERSION };

fn run_on_old_build(scenario: impl FnMut(&mut Fixture)) {
    let configure = |config: &mut SimulationConfig| {
        (config.machine_count, config.initial_build, config.encodes_messages) = (5, OLD_BUILD, true);
        config.settings.hash_comparison_interval_ms = 500;
    };
    run_configured_scenario(configure, scenario);
}

fn list_machines(fixture: &Fixture) -> Vec<MachineId> {
    fixture.cluster.map.machines.keys().copied().collect()
}

/// Returns a new machine that has only a gateway.
fn add_spare(fixture: &mut Fixture) -> MachineId {
    let index = fixture.cluster.map.machines.len();
    let command =
        AdminCommand::AddMachines { addresses: vec![create_machine_address(index)], core_counts: Vec::new() };
    let machine_id = MachineId(index as u32);
    let gateway = fixture.gateways[0];
    for command in [command, AdminCommand::DrainMachine { machine_id }] {
        fixture.execute_read(ReadRequest::Admin(command), Some(gateway)).unwrap();
    }
    fixture.wait_until_healthy();
    machine_id
}

/// Installs `build` on one machine at a time under load, and waits until the leader has their reports.
fn roll_machines(fixture: &mut Fixture, machine_ids: &[MachineId], build: VersionRange) {
    for &machine_id in machine_ids {
        fixture.cluster.install_build(machine_id, build);
        fixture.run_workload(10, 10 * MILLISECOND);
        fixture.wait_until_healthy();
    }
    fixture.run_for(2 * SECOND);
}

fn request_finalization(fixture: &mut Fixture, version: ClusterVersion) -> Result<(), String> {
    let leader_machine = fixture.get_machine(fixture.list_sequencers()[0]);
    let mut gateways = fixture.cluster.list_nodes(Role::Gateway).into_iter();
    let gateway = gateways.find(|&node_id| {
        fixture.cluster.is_running(node_id) && fixture.get_machine(node_id) != leader_machine
    });
    match fixture.execute_read(ReadRequest::Admin(AdminCommand::FinalizeUpgrade { version }), gateway) {
        Ok(_) => Ok(()),
        Err(ReadError::InvalidCommand(reason)) => Err(reason),
        Err(error) => panic!("the command returned {error:?}"),
    }
}

fn wait_for_outcome(fixture: &mut Fixture) -> ClusterVersion {
    fixture.wait_until("the attempt has ended", |simulation| {
        simulation.cluster.map.extension.finalization.is_none()
    });
    fixture.run_for(2 * SECOND);
    fixture.cluster.map.cluster_version()
}

fn is_machine_running(fixture: &Fixture, machine_id: MachineId) -> bool {
    fixture
        .cluster
        .list_machine_nodes(machine_id)
        .into_iter()
        .any(|node_id| fixture.cluster.is_running(node_id))
}

fn roll_forward_back_and_forward(fixture: &mut Fixture) {
    let machine_ids = list_machines(fixture);
    roll_machines(fixture, &machine_ids, NEW_BUILD);
    assert_eq!(fixture.cluster.map.cluster_version(), OLD_VERSION);
    roll_machines(fixture, &machine_ids, OLD_BUILD);
    roll_machines(fixture, &machine_ids[..2], NEW_BUILD);
    fixture.run_workload(30, MILLISECOND);
    fixture.cycle_cluster_power();
    fixture.wait_until_healthy();
    roll_machines(fixture, &machine_ids[2..], NEW_BUILD);
    request_finalization(fixture, NEW_VERSION).unwrap();
    fixture.run_workload(200, 10 * MILLISECOND);
    assert_eq!(wait_for_outcome(fixture), NEW_VERSION);
    let map_version = fixture.cluster.map.version;
    request_finalization(fixture, NEW_VERSION).unwrap();
    assert_eq!(fixture.cluster.map.version, map_version);
    fixture.cycle_cluster_power();
    fixture.assert_loop_cleared_once();
}

#[test]
fn cluster_rolls_forward_back_and_forward_and_then_finalizes() {
    run_on_old_build(roll_forward_back_and_forward);
}

#[test]
fn wide_cluster_rolls_forward_back_and_forward_and_then_finalizes() {
    force_wide_layout(|| run_on_old_build(roll_forward_back_and_forward));
}

#[test]
fn finalization_is_refused_while_a_spare_is_old_or_absent_or_the_command_is_old() {
    run_on_old_build(|fixture| {
        let spare = add_spare(fixture);
        let others =
            Vec::from_iter(list_machines(fixture).into_iter().filter(|&machine_id| machine_id != spare));
        roll_machines(fixture, &others, NEW_BUILD);
        let reason = request_finalization(fixture, NEW_VERSION).unwrap_err();
        assert!(reason.contains(&format!("on machine {spare} does not support cluster version")), "{reason}");
        let reason = request_finalization(fixture, OLD_VERSION).unwrap_err();
        assert!(reason.contains("is newer than this command"), "{reason}");

        roll_machines(fixture, &[spare], NEW_BUILD);
        for node_id in fixture.cluster.list_machine_nodes(spare) {
            fixture.cluster.crash_node(node_id, CrashKind::PowerLoss);
        }
        fixture.run_for(3 * SECOND);
        let reason = request_finalization(fixture, NEW_VERSION).unwrap_err();
        assert!(reason.contains(&format!("no node reports from machine {spare},")), "{reason}");
        assert_eq!(fixture.cluster.map.extension.finalization, None);
    });
}

/// The leader still has the machine's report of the new build when the command arrives.
#[test]
fn rollback_just_before_the_command_withdraws_the_finalization_and_releases_the_promises() {
    run_on_old_build(|fixture| {
        let spare = add_spare(fixture);
        let machine_ids = list_machines(fixture);
        roll_machines(fixture, &machine_ids, NEW_BUILD);
        fixture.cluster.install_build(spare, OLD_BUILD);
        request_finalization(fixture, NEW_VERSION).unwrap();
        assert_eq!(wait_for_outcome(fixture), OLD_VERSION);
        fixture.assert_branch_reached("upgrade_finalizations_withdrawn");
        roll_machines(fixture, &machine_ids, OLD_BUILD);
    });
}

#[test]
fn machine_either_rolls_back_or_refuses_the_old_build_at_any_time_of_a_finalization() {
    let mut outcomes = Vec::new();
    for delay in [0, 2, 100, 400, 2_000].map(|delay_ms| delay_ms * MILLISECOND) {
        run_on_old_build(|fixture| {
            let machine_ids = list_machines(fixture);
            machine_ids.iter().for_each(|&machine_id| fixture.cluster.install_build(machine_id, NEW_BUILD));
            fixture.wait_until_healthy();
            fixture.run_for(2 * SECOND);
            let sequencers = fixture.list_sequencers();
            let machine_id = fixture.get_machine(sequencers[fixture.cluster.config.seed as usize % 2]);
            let command = ReadRequest::Admin(AdminCommand::FinalizeUpgrade { version: NEW_VERSION });
            let simulation = &mut **fixture;
            simulation.clients.submit_read(&mut simulation.cluster, command, None);
            fixture.run_for(delay);
            fixture.cluster.install_build(machine_id, OLD_BUILD);
            fixture.run_for(SECOND);
            let has_rolled_back = is_machine_running(fixture, machine_id);
            let version = wait_for_outcome(fixture);
            assert!(!has_rolled_back || version == OLD_VERSION, "an old build runs in a finalized cluster");
            outcomes.push((has_rolled_back, version));
            fixture.cluster.install_build(machine_id, NEW_BUILD);
        });
    }
    for expected in [(true, OLD_VERSION), (false, OLD_VERSION), (false, NEW_VERSION)] {
        assert!(outcomes.contains(&expected), "no run ended with {expected:?}");
    }
}

#[test]
fn finalization_completes_after_a_power_loss_or_a_recovery_of_the_sequencers_logs() {
    for loses_logs in [false, true] {
        run_on_old_build(|fixture| {
            roll_machines(fixture, &list_machines(fixture), NEW_BUILD);
            request_finalization(fixture, NEW_VERSION).unwrap();
            assert!(fixture.cluster.map.extension.finalization.is_some());
            fixture.cycle_cluster_power();
            if loses_logs {
                for node_id in fixture.cluster.list_nodes(Role::Sequencer) {
                    fixture.cluster.get_damaged_disk(node_id).wipe_disk();
                }
                fixture.run_for(2 * SECOND);
                fixture.execute_disk_acceptance().expect("a sequencer answers").unwrap();
            }
            assert_eq!(wait_for_outcome(fixture), NEW_VERSION);
        });
    }
}

/// Replicas compare their hashes, so each must know the version at its log position however it got there.
#[test]
fn replica_keeps_the_cluster_version_in_its_checkpoint_and_passes_it_to_a_copy() {
    let configure = |config: &mut SimulationConfig| {
        config.shrink_retention();
        (config.initial_build, config.settings.shard_checkpoint_log_bytes) = (OLD_BUILD, 1 << 10);
    };
    run_configured_scenario(configure, |fixture| {
        let replicas = fixture.get_replicas();
        let list_versions = |fixture: &mut Fixture| {
            fixture.wait_until_healthy();
            fixture.run_for(SECOND);
            replicas
                .map(|replica| fixture.cluster.get_process_counter(replica, "shard_cluster_version") as u8)
        };
        roll_machines(fixture, &list_machines(fixture), NEW_BUILD);
        assert_eq!(list_versions(fixture), [OLD_VERSION.0; 3]);
        request_finalization(fixture, NEW_VERSION).unwrap();
        wait_for_outcome(fixture);
        fixture.run_workload(1_000, 10 * MILLISECOND);
        fixture.cluster.crash_node(replicas[1], CrashKind::PowerLoss);
        fixture.cluster.get_damaged_disk(replicas[1]).wipe_disk();
        fixture.cycle_power(replicas);
        assert_eq!(list_versions(fixture), [NEW_VERSION.0; 3]);
        fixture.assert_branch_reached("shard_rebuilds_started");
    });
}

#[test]
fn reports_and_messages_between_replicas_that_do_not_decode_stop_no_node() {
    run_on_old_build(|fixture| {
        let (garbage, [from, to, _]) = (vec![0xff_u8; 20], fixture.get_replicas());
        fixture.cluster.deliver_message(Envelope {
            from,
            to,
            message: Message::Shard(garbage.clone().into()),
        });
        // A report ends with its status.
        let status = NodeStatus { node_id: from, ..NodeStatus::default() };
        let mut bytes = encode_value(&NodeHealth::new(&status));
        let status_offset = bytes.len() - encode_value(&status).len();
        bytes[status_offset..].fill(0xff);
        let report: NodeHealth = decode_value(&bytes);
        assert!(report.decode_status().role.detail.contains("does not decode"));
        fixture.run_for(MILLISECOND);
        fixture.assert_branch_reached("undecodable_messages");

        let leader = fixture.change_leader();
        for term in 0..10 {
            let message = Message::LeaderState { term, state: garbage.clone().into() };
            fixture.cluster.deliver_message(Envelope { from, to: leader, message });
            fixture.run_for(MILLISECOND);
        }
        fixture.assert_loop_cleared_once();
    });
}

/// A log server may build an entry long after a finalization, or before its own map has that.
#[test]
fn each_order_states_the_cluster_version_by_which_the_leader_decided() {
    force_wide_layout(|| {
        run_on_old_build(|fixture| {
            let list_ordered_versions = |fixture: &mut Fixture| {
                let versions = Rc::new(RefCell::new(BTreeSet::new()));
                let recorded = versions.clone();
                fixture.cluster.network.set_filter(move |envelope| {
                    if let Message::FromPublisher(PublisherMessage::Tail { batches, .. }) = &envelope.message
                    {
                        let orders = batches.iter().filter_map(|batch| Order::decode(&batch.transactions));
                        let bodies = orders.flat_map(|order| order.bodies);
                        recorded.borrow_mut().extend(bodies.map(|body| body.outcomes.cluster_version));
                    }
                    MessageFate::Deliver
                });
                fixture.run_workload(50, MILLISECOND);
                Vec::from_iter(versions.take())
            };
            roll_machines(fixture, &list_machines(fixture), NEW_BUILD);
            assert_eq!(list_ordered_versions(fixture), [OLD_VERSION]);
            request_finalization(fixture, NEW_VERSION).unwrap();
            wait_for_outcome(fixture);
            assert_eq!(list_ordered_versions(fixture), [NEW_VERSION]);
        })
    });
}
